//! Invitations, leaves and answers: sending them apart from a person's mail, and acting on those that come.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmpost_base::limits::BATCH_ITEMS_MAX;
use swarmpost_base::padding::padded_len;
use swarmpost_base::{MailboxId, MessageId, PublicKey, SigningKey, WallTime, codec};
use swarmpost_envelope::{Address, Content, Destination, Opened, Postscript, Stamp};
use swarmpost_group::tracker::{REPEAT_AFTER, Standing, Tracker};
use swarmpost_group::{Charter, Entry, MembershipId, PostedNote};
use swarmpost_store::Keys;
use swarmpost_wire::mail::{Era, Item, ItemId, ItemKind, Op, Refusal};

use super::claims::{Letter, Mark};
use super::{GroupEventKind, Groups, Kept, Task, TaskName};
use crate::Result;
use crate::features::safety_calls::Reply;
use crate::groups::staff;
use crate::social::{Grant, Membership, is_request};

const VERSION: u8 = 2;
/// What grants are filed under.
const GRANTS: PublicKey = PublicKey([1; 32]);
const ANSWERS_MAX: usize = 16;

/// New variants go at the end.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Notice {
    Invite {
        charter: Charter,
        name: String,
        membership: MembershipId,
        answer: Option<Answer>,
    },
    Leave {
        group: PublicKey,
        membership: MembershipId,
    },
    /// To someone who is removed from a released group, and may know nothing of its record.
    Removed {
        group: PublicKey,
    },
    /// From one admin to another: the record lacks nothing that the sender knew before this era.
    Vouch {
        group: PublicKey,
        era: Era,
    },
    /// To an admin, from a member who has seen a loss that began no era after this one.
    AskToVouch {
        group: PublicKey,
        era: Era,
        token: MessageId,
    },
    /// The answer: the record lacks nothing that the sender knew when these requests had come.
    Vouched {
        group: PublicKey,
        tokens: Vec<MessageId>,
    },
    /// No group's affair, but it is sent in the same way.
    Staff(staff::Notice),
    /// These letters came from the device that has signed the others out.
    Claim(Vec<Mark>),
    /// To a device that waits to be linked.
    Grant(Box<Grant>),
    /// To whoever has called a roll call.
    SafetyReply(Reply),
    /// From 0.6.0, to a group whose record took no note.
    Note(PostedNote),
}

/// Where an inviter looks for an answer: an empty item, in a mailbox that only they can link to themselves.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Answer(MailboxId, MessageId);

/// The sealed column of `notices`.
#[derive(Serialize, Deserialize)]
enum Outgoing {
    Notice(Address, MessageId, Box<Notice>),
    Answer(Answer),
    /// Queued by 0.6.0.
    Note(MessageId, PostedNote),
}

impl Outgoing {
    fn invitation(&self) -> Option<(Address, MembershipId, Answer)> {
        let Self::Notice(to, _, notice) = self else { return None };
        let Notice::Invite { membership, answer, .. } = **notice else { return None };
        Some((*to, membership, answer?))
    }
}

impl Groups<'_> {
    pub(super) fn invite(self, kept: &Kept, person: Address, membership: MembershipId) -> Result<()> {
        let answer = self.answer_id(kept, person, membership);
        self.notify(&kept.key(), person, self.invitation(kept, person, membership, answer))
    }

    /// An answer to an earlier invitation says nothing of this one.
    pub(super) fn invite_again(self, kept: &Kept, person: Address, membership: MembershipId) -> Result<()> {
        self.notify(&kept.key(), person, self.invitation(kept, person, membership, self.0.random_id()))
    }

    /// Keeps an invitation as if this device had just sent it.
    pub(super) fn await_answer(self, kept: &Kept, person: Address, membership: MembershipId) -> Result<()> {
        let notice = self.invitation(kept, person, membership, self.answer_id(kept, person, membership));
        let outgoing = Outgoing::Notice(person, self.0.random_id(), notice.into());
        Ok(self.0.db.groups().add_sent_notice(&kept.key(), &outgoing, self.0.wall())?)
    }

    fn invitation(self, kept: &Kept, person: Address, membership: MembershipId, answer: MessageId) -> Notice {
        let answer = (person != self.0.identity().address()).then(|| Answer(self.answers_mailbox(), answer));
        let Entry { charter, name, .. } = kept.tracker.entry.clone();
        Notice::Invite { charter, name, membership, answer }
    }

    /// The same on all of the worker's devices.
    fn answer_id(self, kept: &Kept, person: Address, membership: MembershipId) -> MessageId {
        let secret = self
            .0
            .identity()
            .derive_secret("swarmpost 4 answer", &codec::encode(&(kept.key(), person, membership)));
        MessageId(*secret.first_chunk().expect("a secret has 32 bytes"))
    }

    pub(super) fn notify(self, key: &PublicKey, to: Address, notice: Notice) -> Result<()> {
        let id = self.0.random_id();
        if to == self.0.identity().address() {
            self.0.db.sent().expect_echo(&to.0, id)?;
        }
        self.add_notice(key, &Outgoing::Notice(to, id, notice.into()))
    }

    pub(crate) fn send_grant(self, to: Address, grant: Grant) -> Result<()> {
        self.notify(&GRANTS, to, Notice::Grant(grant.into()))
    }

    /// Whether the keys for a new device have yet to be saved in its mailbox.
    pub fn has_unsent_grant(self) -> Result<bool> {
        Ok(self.0.db.groups().unsent_notices(Some(&GRANTS))? > 0)
    }

    /// Answers a group's invitations, once the device has tried them and the worker's list has what came of that.
    /// An answer shows that the worker is online, so a stranger gets none.
    pub(super) fn answer(self, kept: &mut Kept) -> Result<()> {
        if kept.answers.is_empty()
            || kept.tracker.standing() == Standing::Invited
            || kept.tracker.trouble.is_some()
            || kept.tracker.is_in_doubt()
            || is_request(self.0, &kept.key())?
        {
            return Ok(());
        }
        let key = kept.key();
        kept.answers.drain(..).try_for_each(|answer| self.add_notice(&key, &Outgoing::Answer(answer)))?;
        self.put(kept)
    }

    /// The first `limit` notices that are to be sent.
    pub(super) fn notice_places(self, limit: usize) -> Result<Vec<i64>> {
        Ok(self.0.db.groups().notices_to_send(limit)?)
    }

    /// Whom a notice invites, if it is an invitation.
    pub(super) fn invitee(self, place: i64) -> Result<Option<Address>> {
        Ok(match self.0.db.groups().notice(place)? {
            Some((_, Outgoing::Notice(to, _, notice))) if matches!(*notice, Notice::Invite { .. }) => {
                Some(to)
            }
            _ => None,
        })
    }

    pub(super) fn notice_task(self, place: i64) -> Result<Option<Task>> {
        let mut is_repeatable = true;
        let (mailbox, item) = match self.0.db.groups().notice(place)? {
            Some((_, Outgoing::Notice(to, id, notice))) => {
                // The worker may be back by then. Their tracker repeats a leave for as long as it is meant.
                // Nobody waits for a grant by then.
                is_repeatable = !matches!(*notice, Notice::Leave { .. } | Notice::Grant(_));
                (to.mailbox(), self.seal_notice(Destination::Person(to), id, &notice)?)
            }
            Some((_, Outgoing::Answer(Answer(mailbox, id)))) => {
                (mailbox, Item { id, kind: ItemKind::Head { parts: 0 }, body: vec![0; padded_len(0)].into() })
            }
            // The tracker puts it on the record instead.
            Some((key, Outgoing::Note(..))) => {
                self.0.db.groups().remove_notice(place)?;
                return self.update(&key, |kept| kept.tracker.doubt()).map(|()| None);
            }
            None => return Ok(None),
        };
        Ok(Some(Task {
            is_repeatable,
            ..Task::new(TaskName::Notice(place), mailbox, Op::Send(vec![item]), None)
        }))
    }

    fn seal_notice(self, to: Destination, id: MessageId, notice: &Notice) -> Result<Item> {
        let content = Content::Group(codec::encode_versioned(VERSION, notice).into());
        let has_checked_address = self.0.is_written_with_check(&self.0.identity().address())?;
        let stamp = Stamp { has_checked_address, ..Stamp::default() };
        // A reply counts only under a key that the lock has. Other notices wait for a claim.
        let is_moving = matches!(notice, Notice::SafetyReply(_)) && self.0.is_signing_out()?;
        let postscript = Postscript { is_moving, ..Postscript::default() };
        Ok(swarmpost_envelope::seal_letter(&self.0.keys()?, &to, postscript, id, stamp, &content)?)
    }

    pub(crate) fn seal_safety_reply(self, to: Address, id: MessageId, reply: Reply) -> Result<Item> {
        self.seal_notice(Destination::Person(to), id, &Notice::SafetyReply(reply))
    }

    pub(crate) fn note_saved_safety_reply(self, to: Address, id: MessageId, reply: Reply) -> Result<()> {
        self.note_saved(to, id, &codec::encode_versioned(VERSION, &Notice::SafetyReply(reply)))
    }

    pub(super) fn notice_answered(self, place: i64, refusal: Option<&Refusal>) -> Result<()> {
        let (groups, is_saved) = (self.0.db.groups(), refusal.is_none());
        let notice = groups.notice::<Outgoing>(place)?;
        if is_saved && let Some((key, Outgoing::Notice(to, id, notice))) = &notice {
            self.0.db.sent().saved(&to.0, *id)?;
            if let Notice::Invite { answer: Some(_), .. } = **notice {
                self.check_newcomer(key, *to)?;
            }
            // An invitation is sent again instead, and only if it has no answer.
            if !matches!(
                **notice,
                Notice::Invite { answer: Some(_), .. }
                    | Notice::Staff(_)
                    | Notice::Claim(_)
                    | Notice::Grant(_)
            ) {
                self.note_saved(*to, *id, &codec::encode_versioned(VERSION, notice))?;
            }
        }
        Ok(match notice {
            Some(_) if let Some(refusal) = refusal => groups.refuse_notice(place, refusal),
            Some((_, outgoing)) if outgoing.invitation().is_some() => {
                groups.notice_sent(place, self.0.wall())
            }
            _ => groups.remove_notice(place),
        }?)
    }

    /// Nobody is left there to tell. They may be reinstated, so an invitation goes again as unanswered ones do. That takes
    /// a week, so its admin is told.
    pub(super) fn notice_met_revocation(self, place: i64) -> Result<()> {
        let (tx, groups) = (self.0, self.0.db.groups());
        let invitee = self.invitee(place)?.filter(|to| *to != tx.identity().address());
        let Some((person, (key, _))) = invitee.zip(groups.notice::<Outgoing>(place)?) else {
            return Ok(groups.remove_notice(place)?);
        };
        groups.notice_sent(place, tx.wall())?;
        let is_own_ruling = tx.staff().is_registrar()? && tx.colleague(&person)?.is_some();
        if is_own_ruling || !self.with_any(&BTreeSet::from([person]))?.contains(&key) {
            return Ok(());
        }
        let name = tx.name_or_address(&person)?;
        let why = format!(
            "{name} is revoked, and got no invitation. Remove them, or add them again once they are reinstated"
        );
        self.log(&key, GroupEventKind::Rejected, Some(why))
    }

    /// Makes every unanswered invitation due to be sent again.
    pub(super) fn repeat_invitations(self) -> Result<()> {
        let (groups, now) = (self.0.db.groups(), self.0.wall());
        let long_ago = WallTime(now.0.saturating_sub(REPEAT_AFTER.as_millis() as u64));
        let places = groups.notices_sent_ago(now, Duration::ZERO, u32::MAX as usize)?;
        Ok(places.into_iter().try_for_each(|place| groups.notice_sent(place, long_ago))?)
    }

    /// Asks which of the invitations that were sent a while ago have been answered.
    pub(super) fn answers_task(self) -> Result<Option<Task>> {
        let (mut places, mut ids) = (Vec::new(), Vec::new());
        for place in self.0.db.groups().notices_sent_ago(self.0.wall(), REPEAT_AFTER, BATCH_ITEMS_MAX)? {
            if let Some((.., Answer(_, id))) =
                self.0.db.groups().notice::<Outgoing>(place)?.and_then(|(_, sent)| sent.invitation())
            {
                places.push(place);
                ids.push(ItemId { id, part: None });
            }
        }
        let task = Task::new(TaskName::Answers, self.answers_mailbox(), Op::Probe(ids), None);
        Ok((!places.is_empty()).then_some(Task { places, ..task }))
    }

    /// Sends again each unanswered invitation, unless its membership is known to be gone.
    pub(super) fn take_answers(self, places: &[i64], answered: &[bool]) -> Result<()> {
        let (groups, mut memberships) = (self.0.db.groups(), None);
        for (&place, &is_answered) in places.iter().zip(answered) {
            let Some((key, outgoing)) = groups.notice::<Outgoing>(place)? else { continue };
            groups.remove_notice(place)?;
            let Some((person, membership, _)) = outgoing.invitation().filter(|_| !is_answered) else {
                continue;
            };
            if memberships.as_ref().is_none_or(|(of, _)| *of != key) {
                memberships = Some((key, self.memberships(&key)?));
            }
            let is_admitted = memberships.as_ref().is_some_and(|(_, memberships)| {
                memberships.as_ref().is_none_or(|memberships| memberships.contains(&(person, membership)))
            });
            if let Outgoing::Notice(to, _, notice) = outgoing
                && is_admitted
            {
                self.notify(&key, to, *notice)?;
            }
        }
        Ok(())
    }

    /// Who is known to be in a group. A former admin does not know, and so goes on inviting.
    fn memberships(self, key: &PublicKey) -> Result<Option<BTreeSet<(Address, MembershipId)>>> {
        let (tracker, me) = (self.get(key)?.map(|kept| kept.tracker), self.0.keys()?);
        let group =
            tracker.zip(Some(self.archive(key)?)).and_then(|(tracker, archive)| tracker.group(&archive, &me));
        Ok(match group {
            Some(group) if group.state.closed => Some(BTreeSet::new()),
            group => group.and_then(|group| group.roster()).map(BTreeSet::from_iter),
        })
    }

    /// [`Groups::hear`], unless the letter may be from a device that has been signed out. Then it waits to be claimed.
    pub(crate) fn hear_letter(
        self,
        mailbox: &MailboxId,
        id: MessageId,
        saved_at: Option<WallTime>,
        letter: &Opened,
        notice: &[u8],
    ) -> Result<()> {
        let (from, endorser) = (letter.from, letter.endorser);
        let decoded = codec::decode_versioned(VERSION, notice);
        if let Ok(Notice::Leave { group, .. }) = &decoded {
            self.check_leave_notice(group, from)?;
        }
        let is_endorsed = self.0.staff().is_endorsed(&from, endorser)?;
        match decoded {
            // A posted note only holds posts, so it counts whoever wrote it, as when it is first read.
            _ if *mailbox != self.0.identity().mailbox() => return self.hear(mailbox, from, notice),
            Ok(Notice::Claim(marks)) => {
                return endorser.map_or(Ok(()), |key| self.hear_claim(from, key, &marks));
            }
            // These rest on an invite's code, on the swarm's lock, or on a registrar, whom no sign-out limits.
            Ok(Notice::Staff(_)) => return self.hear(mailbox, from, notice),
            Ok(Notice::SafetyReply(reply)) => {
                let (saved_at, is_new) =
                    (saved_at.unwrap_or(self.0.wall()), self.0.first_sight(mailbox, id)?);
                for key in [endorser].into_iter().chain(letter.former_endorser.map(Some)) {
                    self.0.safety_calls().hear(from, reply.clone(), saved_at, key, is_new)?;
                }
                if is_endorsed {
                    return Ok(());
                }
            }
            _ if is_endorsed => return self.hear(mailbox, from, notice),
            // No claim may come, if it was the lost device that sent it.
            Ok(Notice::Invite { charter, name, membership, .. }) => {
                self.hear_invite(from, charter, &name, membership, None, true)?;
            }
            _ => {}
        }
        self.keep_doubted(from, Letter { id, endorser, notice: notice.into() })
    }

    /// Acts on a notice. Hearing one twice does no harm, and one that is malformed or out of place is ignored.
    pub(crate) fn hear(self, mailbox: &MailboxId, from: Address, notice: &[u8]) -> Result<()> {
        match codec::decode_versioned(VERSION, notice) {
            Ok(Notice::Note(note)) => self.hear_posted_note(mailbox, from, note),
            Ok(_) if *mailbox != self.0.identity().mailbox() => Ok(()),
            Ok(Notice::Invite { charter, name, membership, answer }) => {
                self.hear_invite(from, charter, &name, membership, answer, false)
            }
            Ok(Notice::Leave { group, membership }) => self.hear_leave(from, &group, membership),
            Ok(Notice::Removed { group }) => self.hear_out(from, &group, Membership::Removed),
            Ok(Notice::Vouch { group, era }) => self.hear_word(from, &group, era),
            Ok(Notice::AskToVouch { group, era, token }) => self.hear_ask(from, group, era, token),
            Ok(Notice::Vouched { group, tokens }) => self.hear_answer(from, &group, &tokens),
            Ok(Notice::Staff(notice)) => self.0.staff().hear(from, notice),
            Ok(Notice::Claim(_)) => Ok(()),
            Ok(Notice::Grant(grant)) => self.0.devices().hear_grant(from, &grant),
            Ok(Notice::SafetyReply(reply)) => self.0.safety_calls().hear_claimed(from, reply),
            Err(_) => self.hear_released(mailbox, from, notice),
        }
    }

    fn hear_invite(
        self,
        from: Address,
        charter: Charter,
        name: &str,
        membership: MembershipId,
        answer: Option<Answer>,
        is_doubted: bool,
    ) -> Result<()> {
        let (tx, key) = (self.0, charter.conversation());
        let is_blocked = tx.about(&from.0)?.is_some_and(|about| about.blocked);
        // A founder who signed two mailboxes for one group, or another group's, must not disturb what is there.
        let is_taken = tx
            .db
            .mailboxes()
            .find(&charter.mailbox)?
            .is_some_and(|read| !matches!(read.keys, Keys::Group(of) if of == key));
        let mut kept = match self.get(&key)? {
            _ if is_blocked || !charter.is_authentic() => return Ok(()),
            Some(kept) if kept.tracker.entry.charter.mailbox == charter.mailbox => kept,
            None if !is_taken => match self.first_standing(&key, from, membership)? {
                Some(standing) => {
                    self.set_invitation_doubted(&key, is_doubted)?;
                    let mut tracker = Tracker::new(charter, name, standing, tx.wall());
                    tracker.offer(membership);
                    if standing == Standing::Leaving {
                        tracker.begin_leaving();
                    }
                    Kept::new(tracker, from)
                }
                None => return Ok(()),
            },
            _ => return Ok(()),
        };
        let is_new = !kept.tracker.entry.memberships.contains(&membership);
        if kept.tracker.offer(membership) {
            // An invitation that goes unanswered comes again.
            kept.answers.clear();
        }
        // Anyone who has seen the charter can send one, to learn when a member of a trusted group is online.
        let admins = kept.tracker.view.iter().flat_map(|view| &view.state.admins).map(|admin| admin.address);
        let is_known = !is_doubted
            && (tx.is_contact(&from)? || admins.chain([kept.inviter]).any(|person| person == from));
        if is_known && kept.answers.len() < ANSWERS_MAX {
            kept.answers.extend(answer.filter(|answer| !kept.answers.contains(answer)));
        }
        if is_known && kept.tracker.entry.left.contains(&membership) && tx.keys()?.moved().is_some() {
            // They may have taken the worker's leave for a thief's. The record shows that, and it is then made again.
            kept.tracker.doubt_going(false);
        }
        if is_known && is_new && tx.keys()?.moved().is_some() && from != tx.identity().address() {
            // They may have sealed the leaf to a key that signed-out devices have.
            self.tell(from, staff::Notice::Moved { group: Some(key) })?;
        }
        let is_vouched_for = !is_doubted && tx.is_contact(&from)? && is_request(tx, &key)?;
        if is_vouched_for || !is_doubted && from == kept.inviter {
            self.set_invitation_doubted(&key, false)?;
        }
        if is_vouched_for {
            kept.inviter = from;
        }
        self.put(&mut kept)?;
        if is_vouched_for { self.trust(&from) } else { Ok(()) }
    }

    fn add_notice(self, key: &PublicKey, outgoing: &Outgoing) -> Result<()> {
        self.0.changes.borrow_mut().groups = true;
        Ok(self.0.db.groups().add_notice(key, outgoing)?)
    }

    fn answers_mailbox(self) -> MailboxId {
        MailboxId(SigningKey::from_seed(self.0.identity().derive_secret("swarmpost 2 answers", &[])).public())
    }
}
