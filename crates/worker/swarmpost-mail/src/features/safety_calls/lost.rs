//! After a loss, a device sends again the order and the answer that are in force, and not all that it once sent.

use rand::RngExt;
use swarmpost_base::{MailboxId, MessageId, PublicKey, WallTime, codec};
use swarmpost_envelope::Address;
use swarmpost_map::{Map, WorkerMap};
use swarmpost_store::Record;

use super::replies::Given;
use super::versions::Version;
use super::{CALLS, Call, Label, SafetyCalls, Wording, subject, words_of};
use crate::table::{Kind, Table};
use crate::{Entry, MessageRef, Result};

/// By call: the turn and name of the last answer that this device saved, and so has a stub for.
const IN_CUSTODY: Table<Option<(u64, u32)>> = Table::new(Kind::AnswerInCustody);
/// By call: the turn of the last "safe" that this device has known of.
const LAST_SAFE_TURN: Table<u64> = Table::new(Kind::LastSafeTurn);
/// An answer is dated by the clock of the device that gave it.
const CLOCK_ERROR_MAX: std::time::Duration = std::time::Duration::from_hours(48);
/// In place of an order that was only spoken.
const SPOKEN_WORDS: &str = "The spoken order could not be sent again. Ask for it.";

/// A reply's ID is random up to here. Seals follow, which end at the next three: on its being a reply, on its call, and
/// on its answer. So the ID in a stub shows its sender what was lost, though they cannot open that.
const RANDOM_END: usize = 7;
const REPLY_END: usize = 9;
const CALL_END: usize = 13;

impl SafetyCalls<'_> {
    pub(super) fn new_reply_id(self, call: &Call, given: Option<&Given>) -> MessageId {
        self.reply_id(
            MessageId(self.0.random(|random| random.random())),
            Some(call),
            given.and_then(Given::turn_and_name),
        )
    }

    fn reply_id(
        self,
        MessageId(mut id): MessageId,
        call: Option<&Call>,
        answer: Option<(u64, u32)>,
    ) -> MessageId {
        let seals = [
            (RANDOM_END..REPLY_END, Vec::new()),
            (REPLY_END..CALL_END, codec::encode(&call.map(Call::key))),
            (CALL_END..id.len(), codec::encode(&answer)),
        ];
        for (place, of) in seals {
            let seal =
                self.0.identity().derive_secret("swarmpost 9 reply", &[&id[..place.start], &of].concat());
            id[place.clone()].copy_from_slice(&seal[..place.len()]);
        }
        MessageId(id)
    }

    /// Hears that a notice is lost. If it was a reply, the one in force is queued. Returns whether the notice is to go
    /// again as it was sealed.
    pub(crate) fn take_lost_notice(self, mailbox: &MailboxId, id: MessageId) -> Result<bool> {
        if self.reply_id(id, None, None).0[..REPLY_END] != id.0[..REPLY_END] {
            return Ok(true);
        }
        let is_its_call = |call: &Call| {
            call.caller.mailbox() == *mailbox
                && self.reply_id(id, Some(call), None).0[..CALL_END] == id.0[..CALL_END]
        };
        let Some(call) = CALLS.all(self.0)?.into_iter().find(is_its_call) else { return Ok(true) };
        if self.unsent(&call)?.is_none_or(|unsent| unsent.reply.word.given().is_none()) {
            self.reply_again(&call)?;
        }
        let is_it = |answer| self.reply_id(id, Some(&call), Some(answer)) == id;
        Ok(self.with_details_elsewhere(&call)?.into_iter().any(is_it))
    }

    /// The turns and names of the answers whose note or position only their sealed copies may have: those that stand in
    /// a call that has been deleted, and the earlier words of a call for help whose last lack either.
    fn with_details_elsewhere(self, call: &Call) -> Result<Vec<(u64, u32)>> {
        let stripped = call.answers.0.iter().filter(|_| call.is_partial).filter_map(Given::turn_and_name);
        let last_safe = LAST_SAFE_TURN.get(self.0, &subject(call.key()))?.unwrap_or(0);
        let need = call.answers.in_force().filter(|given| given.needs_help && !given.has_all_details());
        let earlier = need
            .into_iter()
            .flat_map(|need| need.named().filter(move |(turn, _)| last_safe < *turn && *turn < need.turn()));
        Ok(stripped.chain(earlier).collect())
    }

    pub(super) fn note_safe_turn(self, call: &Call) -> Result<()> {
        let safe = call.answers.0.iter().filter(|given| !given.needs_help);
        let Some(turn) = safe.map(Given::turn).max() else { return Ok(()) };
        LAST_SAFE_TURN.put(self.0, &subject(call.key()), &turn)
    }

    fn reply_again(self, call: &Call) -> Result<()> {
        self.queue_reply(call, call.answers.in_force().cloned())?;
        // Otherwise it keeps its wait, in which another device's later call for help may come.
        if !self.0.devices().has_peers()? {
            self.send_at_once(call)?;
        }
        self.withhold_if_revoked(call)
    }

    pub(super) fn note_in_custody(self, key: super::CallKey, given: &Given) -> Result<()> {
        IN_CUSTODY.put(self.0, &subject(key), &given.turn_and_name())
    }

    /// Hears that the map or the worker's mail is up to date. A device that has peers waits for what they have to tell.
    pub(crate) fn review_answers_if_alone(self, map: Option<&Map>) -> Result<()> {
        if self.0.devices().has_peers()? { Ok(()) } else { self.review_answers(map) }
    }

    /// Queues again each call for help that a loss may have taken, if a copy or a backup brought it. The device that has
    /// its stub may never connect again.
    pub(super) fn review_answers(self, map: Option<&Map>) -> Result<()> {
        let tx = self.0;
        for call in CALLS.all(tx)? {
            let Some(in_force) = call.answers.in_force() else { continue };
            let unsent = self.unsent(&call)?.and_then(|unsent| unsent.reply.word.given().cloned());
            let is_due = match unsent {
                Some(unsent) if call.answers.0.iter().any(|given| given.replaces(&unsent)) => true,
                Some(unsent) if unsent.needs_help => false,
                _ => {
                    in_force.needs_help
                        && IN_CUSTODY.get(tx, &subject(call.key()))? != Some(in_force.turn_and_name())
                        && self
                            .last_loss(map, &call.caller.mailbox())?
                            .is_some_and(|at| in_force.at < at + CLOCK_ERROR_MAX)
                        && self.is_in_need()?
                }
            };
            if is_due {
                self.reply_again(&call)?;
            }
        }
        Ok(())
    }

    /// When a mailbox's shard went on after its last loss, by this `map` or else the stored one.
    fn last_loss(self, map: Option<&Map>, mailbox: &MailboxId) -> Result<Option<WallTime>> {
        let of = |map: &Map| {
            let start = map.epochs(map.shard_of(mailbox)).last_loss()?.start?;
            Some(WallTime((u64::from(start.at.0) + 1) * 1000))
        };
        Ok(match map {
            Some(map) => of(map),
            None => self.0.stored_map()?.and_then(|bytes| of(WorkerMap::from_bytes(&bytes).ok()?.map()?)),
        })
    }

    /// Whether an order is dated before a loss of its group's posts. Its place among those then says nothing of when it
    /// was first saved.
    pub(super) fn may_have_been_lost(self, record: &Record, version: Version) -> Result<bool> {
        Ok(version.step().is_some()
            && self.last_loss(None, &record.mailbox)?.is_some_and(|at| version.time() < at))
    }

    /// Returns whether a lost letter may go again. An order that no longer stands does not, and the words in force are
    /// posted instead, unless this device has those in its custody.
    pub(crate) fn prepare_resend(self, record: &Record) -> Result<bool> {
        let Some((call, version)) = self.call_of(record)? else { return Ok(true) };
        let (call, mut all) = (self.as_saved(call)?, Vec::new());
        for other in CALLS.all(self.0)? {
            if other.group == call.group && other.posts.last().is_some_and(|(last, _)| *last > version) {
                all.push(self.as_saved(other)?);
            }
        }
        let order = self.order(&call)?;
        let latest = match self.replacement(&call, &order, &all)? {
            Some(number) => all.iter().find(|it| it.number == number).unwrap_or(&call),
            None if order.has_superseded(version) => &call,
            None => return Ok(true),
        };
        self.post_in_force(latest, true).map(|()| false)
    }

    /// Hears that a lost letter cannot go again, since its file has been deleted. An order's words still can.
    pub(crate) fn stand_in_for(self, record: &Record) -> Result<()> {
        match self.call_of(record)? {
            Some((call, _)) if self.prepare_resend(record)? => {
                self.post_in_force(&self.as_saved(call)?, false)
            }
            _ => Ok(()),
        }
    }

    /// A call without the posts that wait for their first saving, since those may yet be cancelled.
    fn as_saved(self, call: Call) -> Result<Call> {
        let mut posts = Vec::new();
        for &(version, id) in &call.posts {
            let is_new = self.queued_at(&call, id)?.is_some_and(|place| place >= 0);
            posts.extend((!is_new).then_some((version, id)));
        }
        Ok(Call { posts, ..call })
    }

    /// A post's place in the outbox, which is negative if it was lost.
    fn queued_at(self, call: &Call, id: MessageId) -> Result<Option<i64>> {
        let Some(row) = self.0.row_of(&call.group, MessageRef { author: call.caller, id })? else {
            return Ok(None);
        };
        Ok(self.0.db.outbox().get(row)?.map(|queued| queued.place))
    }

    fn post_in_force(self, call: &Call, trusts_custody: bool) -> Result<()> {
        let (tx, order) = (self.0, self.order(call)?);
        let Some(post) = order.post() else { return Ok(()) };
        let mut is_queued = false;
        for (version, id) in self.get(call.key())?.map(|whole| whole.posts).unwrap_or_default() {
            is_queued |= version == order.version() && self.queued_at(call, id)?.is_some();
        }
        if is_queued || trusts_custody && tx.stub_of(post.row)?.is_some() {
            return Ok(());
        }
        let label = Label::later(call, &order, order.version());
        tx.unless_rejected(|| self.repeat_what_is_here(&call.group, label, post)).map(drop)
    }

    /// [`SafetyCalls::repeat`], without the recording if that is not on this device.
    pub(super) fn repeat_what_is_here(self, group: &PublicKey, label: Label, post: &Entry) -> Result<()> {
        if self.0.can_be_sent(post.row, &self.0.listed(post.row)?.record)? {
            return self.repeat(group, label, post);
        }
        let text = Some(words_of(&post.message.text)).filter(|text| !text.is_empty());
        self.post(group, label, Wording { text: text.unwrap_or(SPOKEN_WORDS), voice: None })
    }

    /// Whether a letter belongs to a roll call.
    pub(crate) fn has_letter(self, record: &Record) -> Result<bool> {
        Ok(self.call_of(record)?.is_some())
    }

    /// The call that a letter belongs to, and its version.
    fn call_of(self, record: &Record) -> Result<Option<(Call, Version)>> {
        let Some(Label { id, version, .. }) = Label::of(record) else { return Ok(None) };
        Ok(self.get((Address(record.from), id))?.map(|call| (call, version)))
    }
}
