//! A member's replies on their way out. Only a call for help leaves at once: a prompt reply would show a guard who read the order.

use std::time::Duration;

use rand::RngExt;
use serde::{Deserialize, Serialize};
use swarmpost_base::{MessageId, WallTime};
use swarmpost_envelope::Address;
use swarmpost_store::Setting;
use swarmpost_wire::mail::{Op, Refusal};

use super::replies::{Given, Word};
use super::{Answer, CALLS, Call, Reply, SafetyCallError, SafetyCalls, Version, subject};
use crate::Result;
use crate::social::{Task, TaskName, Urgency};
use crate::table::{Kind, Table};

/// By [`Call::key`]. A later answer takes the place of one that waits.
const UNSENT: Table<Unsent> = Table::new(Kind::UnsentReply);
/// The calls that the last answer was meant for, without those that it spread to. Empty if another device gave it.
pub(super) const LAST_ANSWERED: Setting<Vec<u32>> = Setting::new("roll calls last answered");
/// That of the last answer that this device gave.
const LAST_NAME: Setting<u32> = Setting::new("roll call answer last named");
/// A call for help also goes to the calls that were answered this lately.
const RECENT: Duration = Duration::from_hours(7 * 24);
const DELAY_MAX: Duration = Duration::from_mins(10);
/// As an [`Unsent::leaves_at`]: once the caller is not revoked.
const ON_REINSTATEMENT: WallTime = WallTime(u64::MAX);

#[derive(Serialize, Deserialize)]
pub(super) struct Unsent {
    to: Address,
    pub id: MessageId,
    pub reply: Reply,
    leaves_at: WallTime,
    pub refusal: Option<Refusal>,
}

/// An answer has one name in all the calls that it goes to.
#[derive(Clone, Copy)]
struct Stamp {
    name: u32,
    at: WallTime,
}

impl Call {
    /// A call for help that is repeated without a note or position keeps those that stand, under their own time.
    fn next_answer(&self, answer: &Answer, stamp: Stamp) -> Result<Given> {
        let new = self.answers.next(answer, stamp.name, stamp.at)?;
        Ok(match self.answers.in_force().filter(|told| told.needs_help && told.has_details()) {
            Some(told) if new.needs_help && !new.has_details() => {
                self.answers.next(&told.answer(), stamp.name, told.at)?
            }
            _ => new,
        })
    }
}

impl Unsent {
    /// When it leaves, unless it is due. A clock that is set back cannot make it wait longer.
    pub fn waits_until(&self, now: WallTime) -> Option<WallTime> {
        Some(self.leaves_at).filter(|at| now < *at && *at <= now + DELAY_MAX)
    }

    pub fn awaits_reinstatement(&self) -> bool {
        self.leaves_at == ON_REINSTATEMENT
    }

    fn subject(&self) -> Vec<u8> {
        subject((self.to, self.reply.call))
    }
}

impl SafetyCalls<'_> {
    /// Gives the worker's answer, or changes it.
    pub fn answer(self, number: u32, answer: &Answer) -> Result<()> {
        self.answer_each(vec![number], answer, None).map(drop)
    }

    /// The same for the [`super::SafetyCall::version`] that they were shown, since a correction may have come meanwhile.
    pub fn answer_version(self, number: u32, version: &str, answer: &Answer) -> Result<()> {
        let version = u64::from_str_radix(version, 16).map_err(|_| SafetyCallError::Unknown(number))?;
        self.answer_each(vec![number], answer, Some(Version(version))).map(drop)
    }

    /// The same for all calls that wait for an answer, or else those that were last answered. Returns their numbers.
    pub fn answer_current(self, answer: &Answer) -> Result<Vec<u32>> {
        let (mut open, mut answered, mut ended) = (Vec::new(), Vec::new(), None);
        // The last call whose order stood, unanswered, when the worker was moved out of its group.
        let mut left_standing = None;
        for call in self.all()? {
            let shown = self.describe(&call)?;
            if shown.open {
                open.push(call.number);
            } else if !self.0.staff().has_revoked(&call.caller)? {
                if !shown.yours
                    && (shown.closed || shown.replaced_by.is_some() || shown.ended)
                    && self.is_heeded(&call)?
                {
                    ended.get_or_insert(call.number);
                    if !shown.closed && shown.replaced_by.is_none() {
                        left_standing = left_standing.max(Some(call.number));
                    }
                }
                answered.extend(call.answers.in_force().map(|given| (call.number, given.clone())));
            }
        }
        if open.is_empty() && answered.is_empty() && self.bring_back_answered(answer)? {
            return self.answer_current(answer);
        }
        let mut last = self.0.setting(LAST_ANSWERED)?.unwrap_or_default();
        last.retain(|number| answered.iter().any(|it| it.0 == *number));
        // An answer that only spread to a call has no details.
        let likeliest = answered.iter().rev().max_by_key(|(_, given)| (given.at, given.has_details()));
        let ends_every_need = open.is_empty() && !answer.needs_help;
        let left_standing = left_standing.filter(|number| answered.iter().all(|it| it.0 < *number));
        let choices =
            [open, Vec::from_iter(left_standing), last, Vec::from_iter(likeliest.map(|it| it.0).or(ended))];
        let meant = self.answer_each(
            choices.into_iter().find(|it| !it.is_empty()).unwrap_or_default(),
            answer,
            None,
        )?;
        for call in self.all()?.into_iter().filter(|call| ends_every_need && call.answers.needs_help()) {
            self.give_unasked(&Answer::default(), self.stamp()?, call)?;
        }
        Ok(meant)
    }

    /// Lists the deleted call again that was last answered, if any. Otherwise its board would keep that answer for good.
    ///
    /// The worker cannot see whose it is, so that takes an answer without a note or position.
    fn bring_back_answered(self, answer: &Answer) -> Result<bool> {
        if !answer.note.trim().is_empty() || answer.position.is_some() {
            return Ok(false);
        }
        let tx = self.0;
        let (last, mut deleted) = (tx.setting(LAST_ANSWERED)?.unwrap_or_default(), Vec::new());
        for call in CALLS.all(self.0)?.into_iter().filter(|call| call.is_deleted) {
            if let Some(given) = call.answers.in_force()
                && !tx.staff().has_revoked(&call.caller)?
                && !tx.is_blocked(&call.caller.0)?
                && (given.needs_help && !answer.needs_help
                    || tx.wall() < given.at + RECENT && tx.groups().is_member(&call.group)?)
            {
                deleted.push(((last.contains(&call.number), given.at), call));
            }
        }
        let Some((_, call)) = deleted.into_iter().max_by_key(|(rank, _)| *rank) else { return Ok(false) };
        self.put(&Call { is_deleted: false, ..call }).map(|()| true)
    }

    fn answer_each(self, numbers: Vec<u32>, answer: &Answer, shown: Option<Version>) -> Result<Vec<u32>> {
        let stamp = self.stamp()?;
        numbers.iter().try_for_each(|number| self.spread(*number, answer, stamp, shown))?;
        numbers.iter().try_for_each(|number| self.hasten(&self.numbered(*number)?))?;
        self.0.set_setting(LAST_ANSWERED, &numbers)?;
        Ok(numbers)
    }

    /// The wait hides who answers just after an order. So it counts from the order, and whoever comes later has less of it
    /// or none: their visit may be short.
    fn hasten(self, call: &Call) -> Result<()> {
        let order = self.order(call)?;
        let (Some(unsent), Some(post)) = (self.unsent(call)?, order.post()) else { return Ok(()) };
        let (now, ends_at) = (self.0.wall(), post.saved_at.unwrap_or(post.stored_at) + DELAY_MAX);
        if unsent.awaits_reinstatement() || unsent.leaves_at <= ends_at {
            return Ok(());
        }
        let leaves_at =
            if ends_at <= now { 0 } else { self.0.random(|random| random.random_range(now.0..ends_at.0)) };
        self.put_unsent(&Unsent { leaves_at: WallTime(leaves_at), ..unsent })
    }

    /// No board may call them safe while they need help. So that goes to every open or recent call, even a deleted one,
    /// and any "safe" takes it back from all. A note or position goes only to the caller whom it was meant for.
    fn spread(self, number: u32, answer: &Answer, stamp: Stamp, shown: Option<Version>) -> Result<()> {
        let (tx, call) = (self.0, self.numbered(number)?);
        if call.caller == tx.identity().address() {
            return Err(SafetyCallError::Yours.into());
        }
        // They may have been reinstated since, and a call for help must be kept.
        if !(answer.needs_help && tx.access()? == crate::social::Access::Revoked) {
            tx.check_access()?;
        }
        let asked_at = |call: &Call| call.answers.in_force().filter(|it| it.needs_help).map(|it| it.at);
        let bare = Answer { needs_help: answer.needs_help, ..Answer::default() };
        let deleted =
            CALLS.all(tx)?.into_iter().filter(|it| it.is_deleted && it.answers.in_force().is_some());
        for other in self.all()?.into_iter().chain(deleted) {
            let is_meant = match other.answers.in_force() {
                _ if other.number == number => true,
                Some(given) if given.needs_help && !answer.needs_help => true,
                Some(given) if given.needs_help => asked_at(&other) == asked_at(&call),
                _ if !answer.needs_help => false,
                Some(_) => self.is_wrongly_safe(&other)?,
                None => self.is_heeded(&other)? && !self.order(&other)?.is_closed(),
            };
            let told =
                other.answers.in_force().filter(|given| given.needs_help && answer.needs_help).cloned();
            let unsent = self.unsent(&other)?.and_then(|unsent| unsent.reply.word.given().cloned());
            // It may have had a note, which went when its call was deleted here or on another device.
            let may_be_stripped =
                |told: &Given| other.is_deleted || !told.has_details() && unsent.as_ref() != Some(told);
            if other.number == number {
                // Only here have they read the words. A correction of another call still waits for them.
                let version = shown.map_or_else(|| self.order(&other).map(|it| it.to_name()), Ok)?;
                self.add_answer(other.next_answer(answer, stamp)?.under(version), other)?;
            } else if is_meant && other.caller == call.caller && !other.is_deleted {
                self.give(answer, stamp, other)?;
            } else if told.as_ref().is_some_and(may_be_stripped) {
                // One that has yet to leave is known to no other device, so no "safe" can have ended it.
                if !unsent.is_some_and(|given| given.needs_help)
                    && let Some(given) = other.answers.seconded(stamp.name)
                {
                    self.add_answer(given, other.clone())?;
                    self.withhold_if_revoked(&other)?;
                }
            } else if let Some(told) = told.filter(|told| told.has_details() || !is_meant) {
                // It stays under its own time, but is said again, to outrank a "safe" from a device that is behind.
                self.give_unasked(&told.answer(), Stamp { at: told.at, ..stamp }, other)?;
            } else if is_meant {
                self.give_unasked(&bare, stamp, other)?;
            }
        }
        Ok(())
    }

    /// Whoever has a revoked caller's device is not told. But if that was a mistake, their board must be right.
    fn give_unasked(self, answer: &Answer, stamp: Stamp, call: Call) -> Result<()> {
        self.give(answer, stamp, call.clone()).and_then(|()| self.withhold_if_revoked(&call))
    }

    pub(super) fn withhold_if_revoked(self, call: &Call) -> Result<()> {
        let staff = self.0.staff();
        let is_revoked = staff.has_revoked(&call.caller)? || staff.is_revoked_unlisted(&call.caller)?;
        if is_revoked { self.withhold(call) } else { Ok(()) }
    }

    pub(super) fn withhold(self, call: &Call) -> Result<()> {
        let Some(unsent) = self.unsent(call)? else { return Ok(()) };
        self.put_unsent(&Unsent { leaves_at: ON_REINSTATEMENT, ..unsent })
    }

    /// It may have waited for weeks, so it leaves only while it agrees with what the worker has said on other devices.
    pub(super) fn is_withheld(self, unsent: &Unsent) -> Result<bool> {
        let needs_help = unsent.reply.word.given().is_some_and(|given| given.needs_help);
        Ok(unsent.awaits_reinstatement()
            && (!self.0.staff().vouches_for(&unsent.to)? || needs_help != self.is_in_need()?))
    }

    /// Whether any call for help stands that the worker has not ended, in its own call or another that it went to.
    pub(super) fn is_in_need(self) -> Result<bool> {
        Ok(self.standing_need()?.is_some())
    }

    /// The latest of those.
    fn standing_need(self) -> Result<Option<Stamp>> {
        let calls = CALLS.all(self.0)?;
        let in_force = calls.iter().filter_map(|call| call.answers.in_force());
        let (needs, safe): (Vec<_>, Vec<_>) = in_force.partition(|given| given.needs_help);
        let standing = needs.iter().filter(|need| !safe.iter().any(|safe| safe.knows_of(need)));
        let latest = standing.max_by_key(|need| need.at);
        Ok(latest.map(|need| Stamp { name: need.turn_and_name().unwrap_or_default().1, at: need.at }))
    }

    /// Hears that this device has read all that the others have told it. One of them may have said "safe" before it
    /// knew of every call that the call for help went to, or have asked for help before it knew of every "safe".
    pub(crate) fn align_answers(self) -> Result<()> {
        self.review_answers(None)?;
        if let Some(need) = self.standing_need()? {
            return self.spread_late(need);
        }
        for call in CALLS.all(self.0)?.into_iter().filter(|call| call.answers.needs_help()) {
            // A "safe" that waited for a reinstatement could leave during the next need.
            let is_held = self.unsent(&call)?.is_some_and(|unsent| unsent.awaits_reinstatement());
            let staff = self.0.staff();
            if staff.vouches_for(&call.caller)? || !is_held && !staff.has_revoked(&call.caller)? {
                self.give(&Answer::default(), self.stamp()?, call)?;
            }
        }
        Ok(())
    }

    /// It keeps its name, so a "safe" that ends it anywhere ends it here too.
    fn spread_late(self, need: Stamp) -> Result<()> {
        for call in if self.0.wall() < need.at + RECENT { CALLS.all(self.0)? } else { Vec::new() } {
            // On 0.5.0 a "safe" ended no call for help in another call, so only the clocks can say which came last.
            let may_have_known = |safe: &Given| safe.may_be_released() && safe.at > need.at;
            if self.is_wrongly_safe(&call)? && !call.answers.in_force().is_some_and(may_have_known) {
                self.give_unasked(&Answer { needs_help: true, ..Answer::default() }, need, call)?;
            }
        }
        Ok(())
    }

    /// Whether a call for help must reach a board that has a "safe": that is recent and the board is no stranger's, or
    /// a correction has opened its call again.
    fn is_wrongly_safe(self, call: &Call) -> Result<bool> {
        let tx = self.0;
        let Some(safe) = call.answers.in_force().filter(|given| !given.needs_help) else { return Ok(false) };
        if tx.wall() < safe.at + RECENT {
            return Ok(
                tx.staff().has_revoked(&call.caller)? || !self.is_strangers(&call.group, &call.caller)?
            );
        }
        Ok(!call.is_deleted
            && !self.order(call)?.is_seen_in(call.answers.versions())
            && self.describe(call)?.open)
    }

    fn stamp(self) -> Result<Stamp> {
        let (tx, last) = (self.0, self.0.setting(LAST_NAME)?);
        let in_run = CALLS.all(tx)?.iter().find_map(|call| call.answers.in_force()?.name_after(last?));
        let name = in_run.unwrap_or_else(|| tx.random(|random| random.random()));
        tx.set_setting(LAST_NAME, &name).map(|()| Stamp { name, at: tx.wall() })
    }

    fn on_their_way(self) -> Result<Vec<Unsent>> {
        let mut all = Vec::new();
        for unsent in UNSENT.all(self.0)? {
            if !self.is_withheld(&unsent)? {
                all.push(unsent);
            }
        }
        Ok(all)
    }

    fn give(self, answer: &Answer, stamp: Stamp, call: Call) -> Result<()> {
        self.add_answer(call.next_answer(answer, stamp)?, call)
    }

    fn add_answer(self, given: Given, mut call: Call) -> Result<()> {
        let tx = self.0;
        call.answers.add(given.clone());
        self.put(&call)?;
        if self.order(&call)?.is_seen_in(call.answers.versions()) {
            self.rows(&call)?.into_iter().try_for_each(|row| tx.mark_one_read(row))?;
        }
        self.queue_reply(&call, Some(given))
    }

    /// Has every reply leave now, since the visit is about to end.
    pub fn send_now(self) -> Result<()> {
        self.send_due_by(WallTime(ON_REINSTATEMENT.0 - 1))
    }

    /// The same for those that were to leave by `time`, whatever the clock now says.
    pub fn send_due_by(self, time: WallTime) -> Result<()> {
        let mut waiting = UNSENT.all(self.0)?.into_iter().filter(|it| (1..=time.0).contains(&it.leaves_at.0));
        waiting.try_for_each(|unsent| self.put_unsent(&Unsent { leaves_at: WallTime(0), ..unsent }))
    }

    /// Whether any reply has been neither saved nor refused.
    pub fn has_unsent(self) -> Result<bool> {
        Ok(self.on_their_way()?.iter().any(|unsent| unsent.refusal.is_none()))
    }

    /// When the next reply falls due.
    pub fn next_due(self) -> Result<Option<WallTime>> {
        Ok(UNSENT.all(self.0)?.iter().filter_map(|unsent| unsent.waits_until(self.0.wall())).min())
    }

    /// For each answer that is not saved, why its swarm last refused it. Nobody is told of receipts.
    pub(crate) fn owed(self) -> Result<Vec<Option<Refusal>>> {
        let mut owed = Vec::new();
        for unsent in self.on_their_way()?.into_iter().filter(|it| it.reply.word.given().is_some()) {
            // One that a revoked caller's mailbox refuses is kept only in case they are reinstated.
            if unsent.refusal.is_none() || !self.0.staff().has_revoked(&unsent.to)? {
                owed.push(unsent.refusal);
            }
        }
        Ok(owed)
    }

    pub(crate) fn tasks(self) -> Result<Vec<(TaskName, Urgency)>> {
        let due = self.on_their_way()?.into_iter().filter(|it| it.waits_until(self.0.wall()).is_none());
        let urgency =
            |it: &Unsent| if it.reply.word.given().is_some() { Urgency::Plain } else { Urgency::Optional };
        Ok(due.map(|unsent| (TaskName::SafetyReply(unsent.id), urgency(&unsent))).collect())
    }

    pub(crate) fn task(self, id: MessageId) -> Result<Option<Task>> {
        let Some(Unsent { to, reply, .. }) = self.unsent_as(id)? else { return Ok(None) };
        let is_answer = reply.word.given().is_some();
        let op = Op::Send(vec![self.0.groups().seal_safety_reply(to, id, reply)?]);
        let mut task = Task::other(TaskName::SafetyReply(id), to.mailbox(), op, None, 0);
        task.is_answer = is_answer;
        Ok(Some(task))
    }

    /// Why its swarm last refused a reply.
    pub(crate) fn last_refusal(self, id: MessageId) -> Result<Option<Refusal>> {
        Ok(self.unsent_as(id)?.and_then(|unsent| unsent.refusal))
    }

    /// Hears that a reply is saved, or why not.
    pub(crate) fn take_outcome(self, id: MessageId, refusal: Option<&Refusal>) -> Result<()> {
        let (tx, Some(unsent)) = (self.0, self.unsent_as(id)?) else { return Ok(()) };
        if refusal.is_some() {
            return self.put_unsent(&Unsent { refusal: refusal.cloned(), ..unsent });
        }
        UNSENT.remove(tx, &unsent.subject())?;
        let Some(given) = unsent.reply.word.given() else { return Ok(()) };
        // A correction has come while the answer waited.
        if let Some(call) = self.get((unsent.to, unsent.reply.call))?
            && !self.order(&call)?.is_seen_in([given.version])
            && self.describe(&call)?.open
        {
            // The visit may be about to end, and the answer has just shown that the device is online.
            self.queue_reply(&call, None).and_then(|()| self.send_at_once(&call))?;
        }
        self.note_in_custody((unsent.to, unsent.reply.call), given)?;
        tx.devices().note_answer((unsent.to, unsent.reply.call))?;
        tx.groups().note_saved_safety_reply(unsent.to, id, unsent.reply)
    }

    pub(super) fn queue_reply(self, call: &Call, given: Option<Given>) -> Result<()> {
        let tx = self.0;
        let leaves_at = match self.unsent(call)? {
            _ if given.as_ref().is_some_and(|given| given.needs_help) => WallTime(0),
            Some(earlier) if given.is_none() && earlier.reply.word.given().is_some() => return Ok(()),
            Some(earlier) if !earlier.awaits_reinstatement() => earlier.leaves_at,
            _ => tx.wall() + tx.random(|random| random.random_range(Duration::ZERO..DELAY_MAX)),
        };
        let id = self.new_reply_id(call, given.as_ref());
        let word = match given {
            Some(given) if given.has_details() => Word::Salted(given, tx.random(|random| random.random())),
            Some(given) => Word::Answer(given),
            None => Word::receipt(self.order(call)?.to_name()),
        };
        let reply = Reply { call: call.id, word };
        self.put_unsent(&Unsent { to: call.caller, id, reply, leaves_at, refusal: None })
    }

    pub(super) fn send_at_once(self, call: &Call) -> Result<()> {
        let Some(unsent) = self.unsent(call)? else { return Ok(()) };
        self.put_unsent(&Unsent { leaves_at: WallTime(0), ..unsent })
    }

    pub(super) fn unsent(self, call: &Call) -> Result<Option<Unsent>> {
        UNSENT.get(self.0, &subject(call.key()))
    }

    fn unsent_as(self, id: MessageId) -> Result<Option<Unsent>> {
        Ok(UNSENT.all(self.0)?.into_iter().find(|unsent| unsent.id == id))
    }

    fn put_unsent(self, unsent: &Unsent) -> Result<()> {
        self.0.changes.borrow_mut().groups = true;
        UNSENT.put(self.0, &unsent.subject(), unsent)
    }
}
