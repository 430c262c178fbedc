//! Roll calls, in which a group's admin asks each member whether they are safe. `journal/decisions/device/roll-call.md` has the reasons.
//!
//! The order is an urgent post whose label names the call. Replies are notices to the admin's own mailbox.

mod board;
mod called;
mod carrying;
mod clocks;
mod heard;
mod job;
mod judging;
mod listing;
mod lost;
mod released;
mod replies;
mod sending;
#[cfg(test)]
mod tests;
mod versions;

use std::collections::BTreeSet;
use std::collections::btree_map::{BTreeMap, Entry};

use data_encoding::HEXLOWER;
use serde::{Deserialize, Serialize};
use swarmpost_base::{MessageId, PublicKey, WallTime};
use swarmpost_envelope::{Address, Destination, Message};
use swarmpost_store::{Body, Record, Setting};
use swarmpost_wire::mail::Room;

pub use board::{Board, BoardEntry, BoardVersion, Gap, Headcount, Safety};
pub(crate) use carrying::Shared;
pub(crate) use job::ReplyJob;
pub use listing::{AnswerState, OwnAnswer, SafetyCall};
use replies::Answers;
pub(crate) use replies::Reply;
pub use replies::{Answer, Position};
use versions::{Order, Step, Version, Void};

use crate::letters::take::Head;
use crate::social::{Doubt, GROUP_MEMBERS_MAX, InputError, Membership, is_request};
use crate::table::{Kind, Table};
use crate::{Draft, Error, MessageRef, Result, Row, Tx};

/// By [`Call::key`].
const CALLS: Table<Call> = Table::new(Kind::SafetyCall);
const LAST_NUMBER: Setting<u32> = Setting::new("roll calls");
/// See [`Label`].
const LABEL: &str = "roll-call-";
/// One leads the text, which is also read as a post. By [`Step`].
const HEADINGS: [&str; 3] = ["Roll call: ", "Roll call, corrected: ", "Roll call closed: "];
const CLOSING_WORDS: &str = "This order no longer stands, and needs no answer.";
/// So that the order travels in a head, which low-data mode never holds back.
const ORDER_BYTES_MAX: usize = 2000;
/// Anyone can make a group, and its calls must not flood the list. Older ones show once it is accepted.
const STRANGERS_CALLS_MAX: usize = 4;
/// It keeps the version of a post that was deleted by hand.
const WITHDRAWN: MessageId = MessageId([0; 16]);
/// The group of a call of the worker's that this device knows only from a call for help.
const UNKNOWN_GROUP: PublicKey = PublicKey([0; 32]);

/// Why a roll call, or an answer to one, was turned down.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs)]
pub enum SafetyCallError {
    #[error("a roll call's order has 1 to {ORDER_BYTES_MAX} bytes")]
    BadOrder,
    #[error("a note has at most {} bytes", replies::NOTE_BYTES_MAX)]
    LongNote,
    #[error(
        "a position is a latitude from -90 to 90 and a longitude from -180 to 180, with a space between or a decimal point, such as -1.68, 29.23"
    )]
    BadPosition,
    #[error("this device has no roll call {0}")]
    Unknown(u32),
    #[error("only whoever called that roll call can do that")]
    NotYours,
    #[error("you called that roll call yourself")]
    Yours,
    #[error("that roll call's order was cancelled or has disappeared; correct it with new words")]
    OrderGone,
    #[error("that order's recording is not on this device; fetch it, or correct the order")]
    VoiceGone,
    #[error("that roll call is closed; correct it to open it again")]
    Closed,
    #[error("roll call {0} has taken that one's place; correct that one to put it on top again")]
    Replaced(u32),
    #[error("this device never had that roll call's order; start a new roll call")]
    NeverHad,
}

impl From<SafetyCallError> for Error {
    fn from(error: SafetyCallError) -> Self {
        InputError::SafetyCall(error).into()
    }
}

/// An order in writing, in speech, or in both.
pub struct Wording<'a> {
    /// It may be empty beside a recording.
    pub text: &'a str,
    /// What [`Message::voice`] takes.
    pub voice: Option<&'a [u8]>,
}

impl<'a, T: AsRef<str> + ?Sized> From<&'a T> for Wording<'a> {
    fn from(text: &'a T) -> Self {
        Self { text: text.as_ref(), voice: None }
    }
}

/// Half is random, and half is the caller's seal on that. So any of their devices knows an answer that overtakes its call.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct CallId([u8; 16]);

/// A roll call, at either end. Its words stay in its posts, so that they are deleted as any are.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Call {
    number: u32,
    caller: Address,
    id: CallId,
    group: PublicKey,
    called_at: WallTime,
    /// The order, its corrections and their reminders, by version. A deleted call keeps the versions.
    posts: Vec<(Version, MessageId)>,
    is_deleted: bool,
    /// Whether replies have been deleted, so that nobody can be called silent.
    is_partial: bool,
    /// The worker's own. A deleted call keeps them without notes or positions, since its caller's board still shows one.
    answers: Answers,
}

pub(crate) type CallKey = (Address, CallId);

impl Call {
    fn key(&self) -> CallKey {
        (self.caller, self.id)
    }
}

fn subject((caller, id): CallKey) -> Vec<u8> {
    [&caller.as_bytes()[..], &id.0].concat()
}

/// What a post's label says: the call's ID, then `-` and some random bytes in all but its first post, then `@` and the version.
/// A closing's ends with `/` and the version that it closes.
struct Label {
    id: CallId,
    is_first: bool,
    version: Version,
    /// See [`Version::closed`].
    closes: Option<Version>,
}

impl Label {
    /// That of any post but a call's first.
    fn later(call: &Call, order: &Order, version: Version) -> Self {
        let closes = order.asking().next_back().and_then(|it| it.version.closed(version));
        Self { id: call.id, is_first: false, version, closes }
    }

    fn parse(label: Option<&str>, written_at: WallTime) -> Option<Self> {
        let (id, rest) = label?.strip_prefix(LABEL)?.split_at_checked(32)?;
        let id = CallId(HEXLOWER.decode(id.as_bytes()).ok()?.try_into().ok()?);
        let mut versions = rest.split(['@', '/']).skip(1).map(|hex| u64::from_str_radix(hex, 16).ok());
        let version = versions.next().flatten().map_or(Version::bare(written_at), Version);
        let closes = versions.next().flatten().and_then(|words| Version(words).closed(version));
        Some(Self { id, is_first: !rest.starts_with('-'), version, closes })
    }

    fn versions(&self) -> impl Iterator<Item = Version> {
        self.closes.into_iter().chain([self.version])
    }

    fn of(record: &Record) -> Option<Self> {
        let (Body::Chat { label, .. } | Body::FileDeleted { label, .. }) = &record.body else { return None };
        Self::parse(label.as_deref(), record.written_at)
    }
}

/// A post's text, less its heading.
fn words_of(text: &str) -> &str {
    HEADINGS.iter().find_map(|heading| text.strip_prefix(heading)).unwrap_or(text)
}

/// What the engine, the core and the rest of this crate need of roll calls.
#[derive(Clone, Copy)]
pub struct SafetyCalls<'a>(&'a Tx<'a>);

impl Tx<'_> {
    /// The way to them.
    pub fn safety_calls(&self) -> SafetyCalls<'_> {
        SafetyCalls(self)
    }
}

impl SafetyCalls<'_> {
    /// Queues an order for a group of which the worker is an admin or a poster. Returns the call's number.
    pub fn start<'a>(self, group: &PublicKey, order: impl Into<Wording<'a>>) -> Result<u32> {
        let id = self.sealed(self.0.random_id().0);
        self.note_start(id)?;
        let version = self.next_version(group, Step::Start)?;
        self.note_given(*group, id, version)?;
        self.post(group, Label { id, is_first: true, version, closes: None }, order.into())?;
        Ok(self.get((self.0.identity().address(), id))?.ok_or(InputError::NotAdmin)?.number)
    }

    /// Posts the order again, under the version that it has. Devices that have answered it, or know a later one, pass it over.
    pub fn remind(self, number: u32) -> Result<()> {
        let call = self.own_with_order(number)?;
        let shown = self.describe(&call)?;
        if shown.closed {
            return Err(SafetyCallError::Closed.into());
        } else if let Some(later) = shown.replaced_by {
            return Err(SafetyCallError::Replaced(later).into());
        }
        let order = self.order(&call)?;
        match order.post() {
            Some(post) if self.why_void(post)?.is_none() => {
                self.repeat(&call.group, Label::later(&call, &order, order.version()), post)
            }
            _ => Err(SafetyCallError::OrderGone.into()),
        }
    }

    /// Posts the words of an earlier post again, with its recording.
    fn repeat(self, group: &PublicKey, label: Label, post: &crate::Entry) -> Result<()> {
        let whole = match self.0.content(post.row) {
            Ok(whole) if !post.file_deleted => whole,
            Ok(_) | Err(Error::Incomplete) => return Err(SafetyCallError::VoiceGone.into()),
            Err(error) => return Err(error),
        };
        let voice = whole.is_voice().then_some(&whole.data[..]);
        self.post(group, label, Wording { text: words_of(&whole.text), voice })
    }

    /// Posts a new version of the order, which every member is asked to answer.
    pub fn correct<'a>(self, number: u32, order: impl Into<Wording<'a>>) -> Result<()> {
        self.advance(number, Step::Correction, order.into())
    }

    /// Takes the order off every member's screen. The board stays, and calls for help still reach it.
    pub fn close(self, number: u32) -> Result<()> {
        self.advance(number, Step::Closing, CLOSING_WORDS.into())
    }

    fn advance(self, number: u32, step: Step, words: Wording) -> Result<()> {
        let call = self.own_with_order(number)?;
        let version = self.next_version(&call.group, step)?;
        self.note_given(call.group, call.id, version)?;
        self.post(&call.group, Label::later(&call, &self.order(&call)?, version), words)
    }

    /// Whether members take the worker's orders in a group for roll calls, by what this device knows. The last record
    /// that somebody who has been removed can open still names them.
    pub fn are_heeded_in(self, group: &PublicKey) -> Result<bool> {
        let tx = self.0;
        Ok(tx.membership(group)? == Some(Membership::Active)
            && tx.speaks_for(group, &tx.identity().address())?)
    }

    /// Removes a call from this device, with its posts and the answers to it. An answer that waits to leave still does.
    pub fn delete(self, number: u32) -> Result<()> {
        let call = self.numbered(number)?;
        self.rows(&call)?.into_iter().try_for_each(|row| self.0.delete(row))?;
        self.forget(self.get(call.key())?.unwrap_or(call))
    }

    fn post(self, group: &PublicKey, label: Label, order: Wording) -> Result<()> {
        let Label { id, is_first, version, closes } = label;
        let spoken = order.voice.map(Message::voice).transpose();
        let spoken = spoken.map_err(|error| InputError::Unreadable(error.to_string()))?;
        let (tx, order) = (self.0, order.text.trim());
        if order.len() > ORDER_BYTES_MAX || order.is_empty() && spoken.is_none() {
            return Err(SafetyCallError::BadOrder.into());
        }
        tx.check_access()?;
        tx.groups().check_may_call_roll(group)?;
        let apart = (!is_first).then(|| format!("-{}", HEXLOWER.encode(&tx.random_id().0[..4])));
        let closes = closes.map(|it| format!("/{:x}", it.0)).unwrap_or_default();
        let label =
            format!("{LABEL}{}{}@{:x}{closes}", HEXLOWER.encode(&id.0), apart.unwrap_or_default(), version.0);
        let heading = HEADINGS[version.step().unwrap_or(Step::Start) as usize];
        let text = [heading, order].concat();
        let message = Message { label: Some(label), urgent: true, text, ..spoken.unwrap_or_default() };
        // Its ID is random, since a swarm can tell one that comes from a label.
        tx.queue(&Draft::new(Destination::Members(*group), message)).map(drop)
    }

    /// Hears of a message that has been queued, or received with this `head`.
    pub(crate) fn note_post(self, group: &PublicKey, record: &Record, head: Option<Head>) -> Result<()> {
        let (tx, Some(label)) = (self.0, Label::of(record)) else { return Ok(()) };
        let key @ (caller, _) = (Address(record.from), label.id);
        let (known, is_own) = (self.get(key)?, caller == tx.identity().address());
        if tx.group(group)?.is_none() {
            return Ok(());
        } else if !self.could_call(group, record, label.version, head.map(|head| head.arrival.number))? {
            return self.note_uncounted(group, &caller, &label);
        }
        let is_strangers = self.is_strangers(group, &caller)?;
        let is_first = known.as_ref().is_none_or(|call| call.is_deleted);
        // The worker's latest call is the one that commands mean. It may have waited for a link, or its clock be fast.
        let at = match record.saved_at.filter(|_| is_own) {
            Some(saved_at) => saved_at.min(label.version.time()),
            None => record.written_at,
        };
        let mut call = known.map_or_else(|| self.new_call(key, *group, at), Ok)?;
        (call.group, call.called_at, call.is_deleted) = (*group, call.called_at.min(at), false);
        let before = self.order(&call)?.in_force().map(|it| it.since);
        label.versions().for_each(|version| call.add_post((version, record.id)));
        self.put(&call)?;
        let order = self.order(&call)?;
        let is_news = (is_first || order.in_force().map(|it| it.since) != before) && !order.is_closed();
        if is_own {
            if label.is_first {
                self.note_outset(&call, head.map(|head| head.follows.record).filter(|record| *record > 0))?;
            }
            self.note_called(&call, self.members(&call)?.named)
        } else if is_news && !is_strangers && !tx.staff().doubts(record)? {
            // A receipt shows that the worker is online, so a stranger gets none.
            self.queue_reply(&call, None)
        } else {
            Ok(())
        }
    }

    /// Whether a post with this `number` counts in a call.
    fn could_call(
        self,
        group: &PublicKey,
        post: &Record,
        version: Version,
        number: Option<u64>,
    ) -> Result<bool> {
        let (tx, groups, caller) = (self.0, self.0.groups(), &Address(post.from));
        if tx.speaks_for(group, caller)? {
            return Ok(true);
        }
        let Some(number) = number else { return Ok(false) };
        // No post is shown that was stored after its author had gone. Their earlier words must not outlast this one.
        let has_gone = || {
            Ok::<_, Error>(
                CALLS.all(tx)?.iter().any(|call| (call.group, call.caller) == (*group, *caller))
                    && groups.departed(group)?.contains(caller)
                    && !tx.members(group, GROUP_MEMBERS_MAX)?.contains(caller)
                    && !groups.was_demoted_before(group, caller, number)?,
            )
        };
        Ok(groups.was_demoted_after(group, caller, number)?
            || has_gone()?
            || groups.was_demoted_before(group, caller, number)? && self.may_have_been_lost(post, version)?)
    }

    /// A group becomes a request if whoever added the worker is revoked, and its other admins are no strangers for that.
    fn is_strangers(self, group: &PublicKey, caller: &Address) -> Result<bool> {
        Ok(is_request(self.0, group)? && !self.0.is_contact(caller)?)
    }

    /// Hears that a message is about to be deleted. A call goes with its last post, unless a timer has ended the order.
    pub(crate) fn note_deleting(self, row: Row, record: &Record) -> Result<()> {
        let Some(label) = Label::of(record) else { return Ok(()) };
        let Some(mut call) = self.get((Address(record.from), label.id))? else { return Ok(()) };
        let (tx, is_last) = (self.0, self.rows(&call)? == [row]);
        let ends_at = tx.timers().countdown(row, record.id)?.and_then(|(_, at)| at);
        let is_asked = ends_at.is_none_or(|at| at > tx.wall());
        let why_void = self.why_void(&tx.entry(row)?)?;
        let is_cancelled = why_void == Some(Void::Cancelled);
        // Without its post, nothing would show that its version does not count.
        call.posts.retain(|(_, id)| why_void.is_none() || *id != record.id);
        // Only the post shows that a call is a signed-out device's.
        let doubt = tx.staff().doubt(&call.caller, record.id, record.saved_at.unwrap_or(record.stored_at))?;
        let is_thiefs = doubt == Some(Doubt::SignedOut)
            && call.caller != tx.identity().address()
            && call.answers.in_force().is_none();
        if !is_asked && !is_cancelled && !is_thiefs {
            return self.put(&call);
        }
        call.posts.iter_mut().filter(|(_, id)| *id == record.id).for_each(|(_, id)| *id = WITHDRAWN);
        let is_order = !is_cancelled && label.is_first;
        let is_unwanted = is_order || !call.is_partial && call.posts.iter().all(|(_, id)| *id == WITHDRAWN);
        if is_last && is_unwanted { self.forget(call) } else { self.put(&call) }
    }

    /// Hears that a whole conversation has been deleted.
    pub(crate) fn forget_all_in(self, group: &PublicKey) -> Result<()> {
        self.forget_uncounted(group)?;
        let mut calls =
            CALLS.all(self.0)?.into_iter().filter(|call| call.group == *group && !call.is_deleted);
        calls.try_for_each(|call| self.forget(call))
    }

    fn forget(self, call: Call) -> Result<()> {
        if call.caller == self.0.identity().address() {
            self.forget_replies(call.id)?;
        }
        let mut posts = Vec::from_iter(call.posts.iter().map(|(version, _)| (*version, WITHDRAWN)));
        posts.dedup();
        self.put(&Call { posts, is_deleted: true, is_partial: true, ..call })
    }

    fn new_call(self, (caller, id): CallKey, group: PublicKey, called_at: WallTime) -> Result<Call> {
        // A repair may have lost the count.
        let highest = || Ok::<_, Error>(CALLS.all(self.0)?.iter().map(|call| call.number).max().unwrap_or(0));
        let number = self.0.setting(LAST_NUMBER)?.map_or_else(highest, Ok)? + 1;
        self.0.set_setting(LAST_NUMBER, &number)?;
        self.adopt_board(id)?;
        if self.0.room()? == Room::Exhausted {
            self.note_no_room()?;
        }
        let (posts, answers) = Default::default();
        Ok(Call {
            number,
            caller,
            id,
            group,
            called_at,
            posts,
            answers,
            is_deleted: false,
            is_partial: false,
        })
    }

    fn sealed(self, mut id: [u8; 16]) -> CallId {
        let seal = self.0.identity().derive_secret("swarmpost 5 roll call", &id[..8]);
        id[8..].copy_from_slice(&seal[..8]);
        CallId(id)
    }

    /// Those of its posts that are on this device.
    fn rows(self, call: &Call) -> Result<Vec<Row>> {
        let row = |&(_, id)| self.0.row_of(&call.group, MessageRef { author: call.caller, id }).transpose();
        let rows = call.posts.iter().filter_map(row).collect::<Result<BTreeSet<_>>>()?;
        Ok(rows.into_iter().collect())
    }

    /// The latest first. One that was made here follows all of the worker's own that were known, whatever the clock said.
    fn all(self) -> Result<Vec<Call>> {
        let (mut all, mut placed, mut last_own) = (CALLS.all(self.0)?, BTreeMap::new(), WallTime(0));
        all.sort_by_key(|call| call.number);
        for call in all.into_iter().filter(|call| !call.is_deleted) {
            let mut place = call.called_at;
            if call.caller == self.0.identity().address() {
                last_own = last_own.max(place);
                if self.was_started_here(call.id)? {
                    place = last_own;
                }
            }
            placed.insert((place, call.number, subject(call.key())), call);
        }
        let (mut shown, mut room) = (Vec::new(), BTreeMap::new());
        for call in placed.into_values().rev() {
            let left = match room.entry((call.group, call.caller)) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(new) if self.is_strangers(&call.group, &call.caller)? => {
                    new.insert(STRANGERS_CALLS_MAX)
                }
                Entry::Vacant(new) => new.insert(usize::MAX),
            };
            if *left > 0 || call.answers.in_force().is_some() || call.caller == self.0.identity().address() {
                *left = left.saturating_sub(1);
                shown.push(call);
            }
        }
        Ok(shown)
    }

    fn numbered(self, number: u32) -> Result<Call> {
        Ok(self
            .all()?
            .into_iter()
            .find(|call| call.number == number)
            .ok_or(SafetyCallError::Unknown(number))?)
    }

    fn own(self, number: u32) -> Result<Call> {
        let call = self.numbered(number)?;
        if call.caller == self.0.identity().address() {
            Ok(call)
        } else {
            Err(SafetyCallError::NotYours.into())
        }
    }

    fn own_with_order(self, number: u32) -> Result<Call> {
        let call = self.own(number)?;
        if call.group == UNKNOWN_GROUP { Err(SafetyCallError::NeverHad.into()) } else { Ok(call) }
    }

    fn get(self, key: CallKey) -> Result<Option<Call>> {
        CALLS.get(self.0, &subject(key))
    }

    fn put(self, call: &Call) -> Result<()> {
        self.note_safe_turn(call)?;
        let answers = if call.is_deleted { call.answers.without_details() } else { call.answers.clone() };
        CALLS.put(self.0, &subject(call.key()), &Call { answers, ..call.clone() })
    }
}
