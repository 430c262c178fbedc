//! Invitations: sending them until they are answered, and taking up those that come.

use std::collections::BTreeSet;
use std::time::Duration;

use swarmpost_base::limits::BATCH_ITEMS_MAX;
use swarmpost_base::{MailboxId, MessageId, PublicKey, SigningKey, WallTime, codec};
use swarmpost_envelope::Address;
use swarmpost_group::tracker::{REPEAT_AFTER, Standing, Tracker};
use swarmpost_group::{Charter, Entry, MembershipId};
use swarmpost_store::Keys;
use swarmpost_wire::mail::{ItemId, Op};

use super::notices::{Answer, Notice, Outgoing, Rank};
use super::{Groups, Kept, Task, TaskName, staff};
use crate::Result;
use crate::social::is_request;

const ANSWERS_MAX: usize = 16;

impl Groups<'_> {
    pub(super) fn invite(
        self,
        kept: &Kept,
        person: Address,
        membership: MembershipId,
        rank: Rank,
    ) -> Result<()> {
        let answer = self.answer_id(kept, person, membership);
        self.notify_as(rank, &kept.key(), person, self.invitation(kept, person, membership, answer))
    }

    /// An answer to an earlier invitation says nothing of this one.
    pub(super) fn invite_again(
        self,
        kept: &Kept,
        person: Address,
        membership: MembershipId,
        rank: Rank,
    ) -> Result<()> {
        self.notify_as(
            rank,
            &kept.key(),
            person,
            self.invitation(kept, person, membership, self.0.random_id()),
        )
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
        kept.answers
            .drain(..)
            .try_for_each(|answer| self.add_notice(&key, &Outgoing::Answer(answer), Rank::Word))?;
        self.put(kept)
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
                self.notify_as(Rank::OneOfCrowd, &key, to, *notice)?;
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

    pub(super) fn hear_invite(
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

    fn answers_mailbox(self) -> MailboxId {
        MailboxId(SigningKey::from_seed(self.0.identity().derive_secret("swarmpost 2 answers", &[])).public())
    }
}
