//! Conversations and messages as the command line and the chat page show them. The field names are their JSON.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use data_encoding::HEXLOWER;
use serde::{Deserialize, Serialize};
use swarmpost_base::{PublicKey, WallTime};
use swarmpost_envelope::Address;
use swarmpost_wire::mail::Refusal;

use crate::people::contacts::About;

use super::{Doubt, InputError, Leaving, Membership, NAME_MOVED, Quote, Receipt, Revised};
use crate::{Entry, Kind, Loss, Result, Row, State, Tx};

/// Counting further would make the list slow, and tell nobody anything.
const UNREAD_MAX: u32 = 100;
/// Anyone can make identities, and a flood of them must not make the list slow.
const UNNAMED_MAX: u32 = 1000;
const PREVIEW_CHARACTERS: usize = 100;
const ID_TAKEN: &str = "another of your devices has sent a different message under that ID";

/// A person or a group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Conversation {
    /// Its key, for [`parse_key`].
    pub key: String,
    /// Absent for a person who is neither a contact nor a colleague.
    pub name: Option<String>,
    /// If the organisation has revoked the person's address, the name that it had.
    pub revoked: Option<String>,
    /// Absent for a group.
    pub address: Option<String>,
    /// Whether a stranger started it, and the worker has neither answered nor added them.
    pub request: bool,
    /// For a group, the address of the admin who brought the worker in.
    pub inviter: Option<String>,
    /// See [`Tx::timer`].
    pub disappears_after: Option<u32>,
    /// See [`Tx::is_timer_unconfirmed`].
    pub timer_unconfirmed: bool,
    /// Whether the person is blocked.
    pub blocked: bool,
    /// Messages after [`Tx::mark_read`], up to 100.
    pub unread: u32,
    /// Whether an unread message is urgent. A stranger's never is.
    pub urgent: bool,
    /// The latest message, with only the start of its text, and no quote.
    pub last: Option<Line>,
    /// Present for a group.
    pub group: Option<GroupSummary>,
}

/// A group, as this device knows it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupSummary {
    /// The first admin's address.
    pub admin: String,
    /// Every admin's.
    pub admins: Vec<String>,
    /// Whether this worker may change it.
    pub you_are_admin: bool,
    /// The addresses of the members who may post announcements and call rolls, and can change nothing.
    pub posters: Vec<String>,
    /// Whether it is a team or an all-staff list, whose only admin is its registrar.
    pub is_registrars: bool,
    /// See [`Tx::may_call_roll`].
    pub may_call_roll: bool,
    /// Whether only admins and posters may post.
    pub announce: bool,
    /// Whether this worker may post.
    pub may_post: bool,
    /// Whether this worker is still in it.
    pub state: Membership,
    /// How many are in it.
    pub member_count: u32,
    /// Their addresses, unless there are over 200.
    pub members: Vec<String>,
    /// How many of this worker's changes are not yet in force.
    pub changes_waiting: u32,
    /// See [`Tx::questions`].
    pub questions: Vec<String>,
    /// See [`Tx::leaving`].
    pub leaving: Leaving,
    /// Whether posts wait for this admin's [`Tx::vouch_for_group`].
    pub asks_your_word: bool,
    /// Whether this worker's posts wait for an admin or for late news, unless [`Tx::join_group`] lets them go.
    pub awaits_admins: bool,
    /// The last urgent post among those, if there is one.
    pub urgent_waits: Option<Row>,
    /// Whether the worker has asked to leave, and is still in until this device has sent that.
    pub leave_waits: bool,
    /// Why posts cannot go for now.
    pub waiting: Option<String>,
}

/// One message.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Line {
    /// Its number on this device.
    pub row: Row,
    /// The sender's label for it, or else its ID in hexadecimal. Two senders may use the same label.
    pub id: String,
    /// Left out for a message. Only the outbox lists the kinds that are hidden.
    #[serde(default, skip_serializing_if = "is_message")]
    pub kind: Kind,
    /// The sender's address.
    pub from: String,
    /// The sender's name, if they are a contact or a colleague, and there is no `doubt`.
    pub from_name: Option<String>,
    /// Why it may not be from the person whose address it bears.
    pub doubt: Option<Doubt>,
    /// The name that it would have borne but for that.
    pub doubted_name: Option<String>,
    /// For an outgoing message to a person, their address.
    pub to: Option<String>,
    /// That person's name, if they are a contact.
    pub to_name: Option<String>,
    /// For a post, the group's name.
    pub group: Option<String>,
    /// See [`Conversation::request`].
    pub request: bool,
    /// As the sender wrote it: escape it before showing it.
    pub text: String,
    /// Whether its sender marked it urgent, and there is no `doubt`.
    pub urgent: bool,
    /// Whether it is a roll call's post, which is answered and changed as a roll call.
    pub is_order: bool,
    /// Whether its words no longer stand. A roll call's order keeps its `text`, and any other message loses it.
    pub superseded: bool,
    /// Whether that is because its author has withdrawn it. It then has no `file` either.
    pub withdrawn: bool,
    /// The start of its text, if a correction has replaced that.
    pub former_text: Option<String>,
    /// The correction or withdrawal that stands in its place, if that is on this device.
    pub revised_by: Option<Row>,
    /// For a correction or a withdrawal, the message that it changes.
    pub revises: Option<Revised>,
    /// Whether to offer [`Tx::correct`] and [`Tx::withdraw`].
    pub may_revise: bool,
    /// For a reply, the message that it answers.
    pub reply_to: Option<Quote>,
    /// The seconds that it stays once it is read, or has left the outbox.
    pub disappears_after: Option<u32>,
    /// By the sender's clock.
    pub written_at: WallTime,
    /// How far it has come.
    pub state: LineState,
    /// For mail between two people, what is known beyond that. Received mail has only the worker's own "Got it".
    pub receipt: Option<Receipt>,
    /// Whether to offer [`Tx::acknowledge`].
    pub may_acknowledge: bool,
    /// Whether to offer [`Tx::resend_lost`], since it has expired, or is a lost file whose text has been corrected.
    pub may_resend: bool,
    /// If it was saved and has been sent again: how far that has come, until it is saved too.
    pub resend: Option<LineState>,
    /// Whether it is in the outbox because the network has lost it.
    pub sending_again: bool,
    /// Why its latest delivery was refused or has failed, or that it may have been delivered although it was cancelled.
    pub reason: Option<String>,
    /// Its file; or its text, if that is long and not here yet.
    pub file: Option<File>,
}

fn is_message(kind: &Kind) -> bool {
    *kind == Kind::Message
}

/// [`State`], in the words that workers see.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LineState {
    /// Somebody else's.
    Received,
    /// On this device, or on its way.
    Queued,
    /// See [`State::Unknown`].
    Unknown,
    /// See [`State::Refused`].
    Refused,
    /// See [`State::Saved`].
    Saved,
    /// See [`State::Cancelled`]; or [`State::Abandoned`], if the line has a reason.
    Cancelled,
    /// See [`State::Failed`].
    Failed,
}

/// An attachment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct File {
    /// Safe to join to a folder: it is never a path, hidden, or empty.
    pub name: String,
    /// The size of the whole message.
    pub bytes: u64,
    /// About how much of it has been saved, or received.
    pub done_bytes: u64,
    /// Whether it can be opened.
    pub state: FileState,
    /// Why it is lost, if that is known.
    pub reason: Option<String>,
    /// It is lost only because it has not unpacked, which may be tried again.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_unpack: bool,
    /// When the swarm drops it, if it is waiting.
    pub expires_at: Option<WallTime>,
    /// Whether there is an [`Entry::preview`] of it.
    pub preview: bool,
}

/// Where an attachment is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FileState {
    /// On this device.
    Here,
    /// On its way.
    Fetching,
    /// In the swarm, until [`Tx::request_attachment`].
    Waiting,
    /// Expired, or not what its head announced.
    Lost,
    /// Removed by [`Tx::delete_file`].
    Deleted,
}

impl Line {
    /// How far its latest delivery has come.
    pub fn latest_state(&self) -> LineState {
        self.resend.unwrap_or(self.state)
    }
}

impl LineState {
    pub(crate) fn of(state: &State) -> Self {
        match state {
            State::Queued | State::Sending => Self::Queued,
            State::Unknown => Self::Unknown,
            State::Refused(_) => Self::Refused,
            State::Saved => Self::Saved,
            State::Cancelled | State::Abandoned => Self::Cancelled,
            State::Failed => Self::Failed,
            State::Delivered | State::Downloading | State::Held { .. } | State::Lost => Self::Received,
        }
    }

    /// Whether the message is in the outbox.
    pub fn is_unsent(self) -> bool {
        matches!(self, Self::Queued | Self::Unknown | Self::Refused)
    }
}

/// Reads a [`Conversation::key`].
pub fn parse_key(text: &str) -> Result<PublicKey> {
    let bytes = HEXLOWER.decode(text.as_bytes()).ok().and_then(|bytes| bytes.try_into().ok());
    Ok(PublicKey(bytes.ok_or_else(|| InputError::UnknownName(text.to_owned()))?))
}

impl Tx<'_> {
    /// Every contact and group, and the 1,000 other people who wrote or were written to last. Whoever has unread mail is
    /// listed too, but of strangers only the latest 1,000. The latest comes first.
    pub fn conversations(&self) -> Result<Vec<Conversation>> {
        self.conversations_with(UNNAMED_MAX)
    }

    /// [`Tx::conversations`], however many strangers there are.
    pub fn all_conversations(&self) -> Result<Vec<Conversation>> {
        self.conversations_with(u32::MAX)
    }

    fn conversations_with(&self, unnamed: u32) -> Result<Vec<Conversation>> {
        let mut chosen = BTreeMap::from_iter(self.db.display().conversations(unnamed)?);
        let mut strangers = 0;
        for (key, about) in self.db.display().unread_unnamed()? {
            let is_stranger = self.is_request(&key, &about)?;
            strangers += u32::from(is_stranger);
            if !is_stranger || strangers <= unnamed {
                chosen.insert(key, about);
            }
        }
        let mut all = Vec::new();
        for (key, about) in chosen {
            all.push((self.db.display().last(&key)?, self.conversation(key, about)?));
        }
        all.retain(|(_, one)| one.name.is_some() || one.blocked || one.last.is_some());
        all.sort_by_cached_key(|(last, one)| (Reverse(*last), one.name.as_deref().map(str::to_lowercase)));
        Ok(all.into_iter().map(|(_, one)| one).collect())
    }

    fn conversation(&self, key: PublicKey, about: About) -> Result<Conversation> {
        let unread = self.db.messages().unread_count(&key, UNREAD_MAX)?;
        let last = self.thread(&key, None, 1)?.pop().map(|entry| self.brief_line(entry));
        let group = about.group.map(|group| self.group_summary(&key, group)).transpose()?;
        let request = self.is_request(&key, &about)?;
        Ok(Conversation {
            key: HEXLOWER.encode(&key.0),
            address: group.is_none().then(|| self.address_text(&Address(key))).transpose()?,
            request,
            inviter: about.group.map(|group| self.address_text(&group.admin)).transpose()?,
            urgent: self.has_unread_urgent(&key)?,
            name: if about.name.is_some() { about.name } else { self.staff().name_of(&Address(key))? },
            revoked: self.staff().former_name(&Address(key))?,
            disappears_after: self.timer(&key)?,
            timer_unconfirmed: self.is_timer_unconfirmed(&key)?,
            blocked: about.blocked,
            unread,
            last: last.transpose()?,
            group,
        })
    }

    /// A message as it now stands, with its names filled in, and all of its text if that is on the device.
    pub fn line(&self, entry: Entry) -> Result<Line> {
        let line = self.as_it_stands(&entry, self.line_as_written(&entry)?)?;
        Ok(Line { reply_to: if line.withdrawn { None } else { self.quote_in(&entry)? }, ..line })
    }

    /// The same with only the start of its text, and no quote.
    pub(super) fn brief_line(&self, mut entry: Entry) -> Result<Line> {
        entry.message.text = entry.message.text.chars().take(PREVIEW_CHARACTERS).collect();
        self.as_it_stands(&entry, self.line_of_head(&entry)?)
    }

    /// Adds what other letters say of it.
    fn as_it_stands(&self, entry: &Entry, mut line: Line) -> Result<Line> {
        self.mark_revisions(entry, &mut line)?;
        self.mark_receipt(entry, &mut line)?;
        Ok(line)
    }

    /// [`Tx::line`], whatever its author has said since. It is not for showing.
    pub fn line_as_written(&self, entry: &Entry) -> Result<Line> {
        let (long_text, has_file) = (entry.text_bytes > 0, entry.message.file_name.is_some());
        let alone = if long_text { self.text_apart(entry.row, entry.id)? } else { None };
        let mut line = self.line_of_head(entry)?;
        if long_text && line.file.as_ref().is_some_and(|file| file.state == FileState::Here) {
            if line.text.is_empty() {
                line.text = self.content(line.row)?.text;
            }
            line.file = line.file.filter(|_| has_file);
        } else if let Some(text) = alone {
            (line.text, line.file) = (text, line.file.filter(|_| has_file));
        }
        Ok(line)
    }

    /// The name of a contact or a colleague.
    pub fn name_of(&self, person: &Address) -> Result<Option<String>> {
        let chosen = self.about(&person.0)?.and_then(|about| about.name);
        if chosen.is_some() { Ok(chosen) } else { self.staff().name_of(person) }
    }

    /// The same for a list or a log, where a revoked colleague must not be a bare address.
    pub fn name_even_revoked(&self, person: &Address) -> Result<Option<String>> {
        match self.name_of(person)? {
            None => Ok(self.staff().former_name(person)?.map(|name| format!("{name} (revoked)"))),
            name => Ok(name),
        }
    }

    fn line_of_head(&self, entry: &Entry) -> Result<Line> {
        let about = self.about(&entry.conversation)?.unwrap_or_default();
        let request = !entry.outgoing && self.is_request(&entry.conversation, &about)?;
        let to_person = entry.outgoing && about.group.is_none() && entry.conversation == entry.mailbox.0;
        let latest = entry.latest_state().clone();
        let is_waiting = about.group.is_some() && LineState::of(&latest).is_unsent();
        let hold = if is_waiting { self.groups().hold(&entry.conversation)? } else { None };
        let mut file =
            File::of(entry, entry.parts == 0 || self.db.files().parts_held(entry.row)? == entry.parts);
        let is_unjoined = about.group.is_some_and(|group| group.membership == Membership::Invited);
        if let Some(file) = file.as_mut().filter(|_| is_unjoined && entry.loss == Some(Loss::Barred)) {
            file.reason = Some("it comes once you have joined that group".into());
        }
        let sending_again =
            entry.resend.is_some() && self.db.outbox().get(entry.row)?.is_some_and(|it| it.place < 0);
        let doubt = if entry.outgoing { None } else { self.doubt_to_show(entry)? };
        let former = self.staff().former_name(&entry.from)?;
        // What a colleague wrote before they were revoked is no stranger's.
        let request = request && !(about.group.is_none() && former.is_some() && doubt.is_none());
        let name = self.name_of(&entry.from)?.or(former);
        let (from_name, doubted_name) = if doubt.is_none() { (name, None) } else { (None, name) };
        let superseded = self.safety_calls().is_superseded(entry)?;
        Ok(Line {
            file,
            sending_again,
            row: entry.row,
            kind: entry.message.kind,
            id: entry.message.label.clone().unwrap_or_else(|| HEXLOWER.encode(&entry.id.0)),
            from: self.address_text(&entry.from)?,
            from_name,
            doubt,
            doubted_name,
            to: to_person.then(|| self.address_text(&Address(entry.conversation))).transpose()?,
            to_name: if to_person { self.name_of(&Address(entry.conversation))? } else { None },
            group: about.group.and(about.name),
            request,
            text: entry.message.text.clone(),
            urgent: entry.message.urgent && doubt.is_none(),
            is_order: self.safety_calls().is_order(entry)?,
            superseded,
            withdrawn: false,
            former_text: None,
            revised_by: None,
            revises: None,
            may_revise: false,
            reply_to: None,
            receipt: None,
            may_acknowledge: false,
            may_resend: false,
            disappears_after: self.timers().of(entry.row, entry.id)?,
            written_at: entry.stamp.written_at,
            state: LineState::of(&entry.state),
            resend: entry.resend.as_ref().map(|delivery| LineState::of(&delivery.state)),
            reason: match latest {
                _ if hold.is_some() => hold,
                State::Queued
                    if self.wall() - entry.stored_at > USUAL_WAIT && !self.are_names_settled()? =>
                {
                    Some(AWAITS_LIST.to_owned())
                }
                State::Unknown if sending_again && self.awaits_allowance(entry.row)? => {
                    Some(AWAITS_ALLOWANCE.to_owned())
                }
                State::Unknown if sending_again => Some(match self.outgoing().last_refusal(entry.row)? {
                    Some(refusal @ Refusal::Revoked) => format!("{LOST}, and {refusal}"),
                    _ => LOST.to_owned(),
                }),
                State::Unknown => self.outgoing().last_refusal(entry.row)?.map(|it| it.to_string()),
                State::Failed if entry.loss == Some(Loss::GivenUp) => {
                    Some(if entry.file_deleted { LOST_AND_DELETED } else { LOST_OR_EXPIRED }.to_owned())
                }
                State::Failed if entry.loss == Some(Loss::NameMoved) => Some(NAME_MOVED.to_owned()),
                State::Failed if entry.loss == Some(Loss::NameMovedSince) => {
                    Some(format!("{NAME_MOVED}. An earlier attempt may have been delivered"))
                }
                State::Failed if entry.loss.is_some() => Some(ID_TAKEN.to_owned()),
                // No swarm said that: it is how a held post is kept.
                State::Refused(Refusal::NotOwner) if is_waiting => Some(WAS_HELD.to_owned()),
                State::Refused(refusal @ Refusal::MailboxFull) if about.group.is_some() => {
                    Some(format!("{refusal}; {GROUP_FULL}"))
                }
                State::Refused(refusal) => Some(refusal.to_string()),
                State::Abandoned => Some("it may have been delivered".to_owned()),
                _ => None,
            },
        })
    }
}

/// A message that has waited no longer needs no excuse.
const USUAL_WAIT: std::time::Duration = std::time::Duration::from_secs(3);
const AWAITS_LIST: &str = "after an upgrade, it goes once this device has fetched your contacts and groups";
const GROUP_FULL: &str = "a group gets room as its posts expire, when an admin removes a member, or when the operator raises the quota";
const WAS_HELD: &str = "it had to wait for the group's keys, and is tried again at the next sync";
const LOST: &str = "the network lost it";
const AWAITS_ALLOWANCE: &str = "the network lost it, and low-data mode allows such files 1 MB a day";
const LOST_OR_EXPIRED: &str = "the network lost it, unless it had expired by then";
const LOST_AND_DELETED: &str = "the network lost it, and its file is no longer on this device";

impl File {
    fn of(entry: &Entry, whole: bool) -> Option<Self> {
        let name = entry
            .message
            .file_name
            .as_deref()
            .or((entry.parts > 0 || entry.file_deleted).then_some("long message"))?;
        let (state, expires_at) = match entry.state {
            _ if entry.file_deleted => (FileState::Deleted, None),
            State::Downloading => (FileState::Fetching, None),
            State::Held { expires_at } => (FileState::Waiting, Some(expires_at)),
            State::Failed if whole && entry.loss.is_some() => (FileState::Here, None),
            State::Lost | State::Failed => (FileState::Lost, None),
            _ if !whole => (FileState::Lost, None),
            _ => (FileState::Here, None),
        };
        // A long text counts only where it stands in for a file.
        let caption_bytes = match entry.message.file_name {
            Some(_) => entry.message.text.len().max(entry.text_bytes as usize),
            None => 0,
        };
        let bytes = entry.bytes.saturating_sub(caption_bytes as u64);
        let done_bytes = match entry.state {
            State::Saved | State::Delivered => bytes,
            _ => bytes * u64::from(entry.parts_done) / u64::from(entry.parts.max(1)),
        };
        Some(Self {
            name: safe_file_name(name),
            bytes,
            done_bytes,
            state,
            reason: entry
                .loss
                .or((entry.state == State::Saved).then_some(Loss::Elsewhere))
                .filter(|_| state == FileState::Lost)
                .map(|loss| match loss {
                    // The swarm gives the same answer after an expiry, a drop and a loss.
                    Loss::Gone => "its swarm no longer has it",
                    Loss::Expired => "it expired",
                    Loss::Dropped => "another of your devices dropped it",
                    Loss::GivenUp => "its swarm lost it; it comes if its sender's device sends it again",
                    Loss::Wrong => "it is not what its sender announced",
                    Loss::Untried => "Swarmpost ended three times while unpacking it; saving it tries again",
                    Loss::Barred => "you are no longer in that group",
                    Loss::Elsewhere => "it is not on this device; a backup from one that has it brings it",
                    Loss::IdTaken => ID_TAKEN,
                    Loss::NameMoved | Loss::NameMovedSince => NAME_MOVED,
                    Loss::Damaged => "it was damaged on this device",
                })
                .map(str::to_owned),
            may_unpack: whole && entry.parts > 0 && matches!(entry.loss, Some(Loss::Wrong | Loss::Untried)),
            expires_at,
            preview: entry.preview.is_some(),
        })
    }
}

/// Also drops the marks that reverse text, which can pass `gpj.exe` off as `exe.jpg`.
pub(crate) fn safe_file_name(name: &str) -> String {
    let last = name.rsplit(['/', '\\']).next().unwrap_or_default();
    let last = last.replace(
        |c: char| c.is_control() || matches!(c, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}'),
        "",
    );
    let options = sanitize_filename::Options { windows: true, truncate: true, replacement: "_" };
    let sanitize = |name: &str| sanitize_filename::sanitize_with_options(name, options.clone()).into_owned();
    let last = last.trim_start_matches(['.', '-', ' ']);
    // The library replaces all of a name that starts with a word which Windows reserves, such as `con.pdf`.
    let is_reserved = last.len() > 1 && sanitize(last) == "_";
    let safe = if is_reserved { sanitize(&format!("_{last}")) } else { sanitize(last) };
    if safe.is_empty() { "file".to_owned() } else { safe }
}
