//! Disappearing messages. Each letter carries its conversation's timer, and the one that was set last wins.

mod ends;
mod hooks;
mod listed;
mod readers;
mod setters;
mod shared_setters;
mod telling;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use swarmpost_base::{MessageId, PublicKey, WallTime};
use swarmpost_envelope::{Address, Timer};
use swarmpost_group::account::{Fact, Subject};
use swarmpost_store::{Loss, Record, Setting};

pub(crate) use self::hooks::Hooks;
pub(crate) use self::shared_setters::Setters;
use crate::social::Doubt;
use crate::table::{Kind, Table};
use crate::{Error, Result, Row, State, Tx};

const TIMERS: Table<Timer> = Table::new(Kind::Timer);
/// Whose they are, since a timer may be all that is known of an address.
const SUBJECTS: Table<PublicKey> = Table::new(Kind::TimerSubject);
const TIMED: Table<Timed> = Table::new(Kind::Timed);
/// Those of them that have yet to be read, or to leave the outbox.
const UNSTARTED: Table<Row> = Table::new(Kind::Unstarted);
/// No message is due before it.
const NEXT: Setting<Option<WallTime>> = Setting::new("next expiry");
/// Whether some message's time is up, and it waits for a reader.
const OVERDUE: Setting<bool> = Setting::new("has overdue mail");
/// How long a message waits for word of who set its timer. A device that has no network must still erase it.
const WORD_WAIT: std::time::Duration = std::time::Duration::from_secs(10);
/// What deleting a message takes of the store's log, and what each part of its file adds.
const DELETING_BYTES: u64 = 64 << 10;
const DELETING_PART_BYTES: u64 = 1 << 10;
/// A conversation's timer, and when its mailbox first had a letter with that, by the swarm's clock.
const ANNOUNCED: Table<(Timer, WallTime)> = Table::new(Kind::TimerAnnounced);
/// The "off" under which a message was written, since a timer may be on again by the time that it leaves.
const UNTIMED: Table<(MessageId, Timer)> = Table::new(Kind::Untimed);
/// The timer under which a message was written that has yet to be packed.
const UNQUEUED: Table<Option<Timer>> = Table::new(Kind::UnqueuedTimer);
/// Each change is dated after the one that it replaces, so one fast clock dates all later ones ahead, and they must count.
/// The limit only leaves room for a next date.
const AHEAD_SECONDS_MAX: u64 = 500 * 365 * 24 * 60 * 60;
/// The date of a timer that is only its message's. It is past that limit in every release, so no conversation takes it.
const OWN: u64 = u64::MAX;
const STAYS: Timer = Timer { set_at: OWN, seconds: 0 };

#[derive(Serialize, Deserialize)]
struct Timed {
    row: Row,
    /// After a repair, a lost message's row may be another's.
    id: MessageId,
    timer: Timer,
    ends_at: Option<WallTime>,
}

fn subject(row: Row) -> [u8; 8] {
    row.0.to_le_bytes()
}

impl Tx<'_> {
    /// Has a conversation's messages from now on disappear after so many seconds, or with 0 stay.
    /// In a group it is an admin's change, which all members get with the group's record.
    pub fn set_timer(&self, conversation: &PublicKey, seconds: u32) -> Result<()> {
        let after = self.timers().for_new_mail(conversation)?.map_or(0, |old| old.set_at + 1);
        let timer = Timer { set_at: after.max(self.wall().0 / 1000), seconds };
        if self.admin_of(conversation)?.is_some() {
            return self.groups().set_timer(conversation, timer);
        }
        self.decide(Fact::Timer(self.timers().hash(conversation), timer))?;
        self.timers().set(conversation, timer)
    }

    /// The seconds after which a conversation's new messages disappear.
    pub fn timer(&self, conversation: &PublicKey) -> Result<Option<u32>> {
        Ok(self
            .timers()
            .for_new_mail(conversation)?
            .map(|timer| timer.seconds)
            .filter(|seconds| *seconds > 0))
    }

    /// When [`Tx::erase_expired`] may next have work.
    pub fn next_expiry(&self) -> Result<Option<WallTime>> {
        Ok(self.setting(NEXT)?.flatten())
    }

    /// Deletes the messages whose time is up, or as many as a nearly full disk allows at once. Returns [`Tx::next_expiry`].
    pub fn erase_expired(&self) -> Result<Option<WallTime>> {
        match self.next_expiry()? {
            Some(at) if at <= self.wall() => {}
            later => return Ok(later),
        }
        self.timers().undo_forged()?;
        let (timers, mut all) = (self.timers(), TIMED.all(self)?);
        let due = Vec::from_iter(all.extract_if(.., |it| it.ends_at.is_some_and(|at| at <= self.wall())));
        let (mut ends, mut is_overdue) = (Vec::from_iter(all.iter().filter_map(|it| it.ends_at)), false);
        let untaken = timers.untaken(due.iter().map(|it| it.row).min().unwrap_or(Row(i64::MAX)))?;
        let failures = self.unreported_failures()?;
        let cost =
            |row| Ok(DELETING_BYTES + DELETING_PART_BYTES * u64::from(self.db.files().parts_held(row)?));
        let wanted = due.iter().map(|it| cost(it.row)).sum::<Result<u64>>()?;
        let (room, mut taken) = (if due.len() > 1 { self.proven_free_bytes(wanted) } else { wanted }, 0);
        for timed @ Timed { row, id, ends_at, .. } in due {
            if self.db.messages().id(row)? != Some(id) || timers.goes_with_another(row)? {
                timers.forget(row)?;
            } else if let Some(until) = ends_at.map(|at| at + WORD_WAIT).filter(|until| *until > self.wall())
                && timers.awaits_word_of_setter(&timed)?
            {
                ends.push(until);
            } else if let Some(until) = timers.awaits_reader(&untaken, row, ends_at.unwrap_or_default())? {
                ends.push(until);
                is_overdue = true;
            } else if self.db.outbox().get(row)?.is_some() || failures.contains(&row) {
                timers.add(Timed { ends_at: None, ..timed })?;
            } else if taken > 0 && taken + cost(row)? > room {
                ends.extend(ends_at);
            } else {
                taken += cost(row)?;
                timers.note_erasing(&untaken, row).and_then(|()| self.delete(row))?;
            }
        }
        let next = ends.into_iter().min();
        self.set_setting(OVERDUE, &is_overdue)?;
        self.set_setting(NEXT, &next).map(|()| next)
    }

    /// Starts a received message's timer, if what a person has been shown of it is all of its text.
    pub fn note_text_shown(&self, row: Row) -> Result<()> {
        if UNSTARTED.get(self, &subject(row))?.is_none() {
            return Ok(());
        }
        let entry = self.entry(row)?;
        let is_readable = match entry.state {
            // The worker wrote it.
            _ if entry.from == self.identity().address() => !entry.outgoing,
            // With that loss, its swarm has yet to be asked.
            State::Lost => entry.loss != Some(Loss::Elsewhere) || self.has_synced()?,
            State::Held { .. } if self.is_withdrawn(row)? => true,
            State::Held { .. } if entry.text_bytes > 0 => self.text_apart(row, entry.id)?.is_some(),
            // Of a bare file, nothing has been read yet.
            State::Held { .. } => !entry.message.text.is_empty() || entry.preview.is_some(),
            state => state == State::Delivered,
        };
        if is_readable { self.timers().start(row) } else { Ok(()) }
    }

    pub(crate) fn timers(&self) -> Timers<'_> {
        Timers(self)
    }
}

/// What the rest of this crate needs of timers.
#[derive(Clone, Copy)]
pub(crate) struct Timers<'a>(&'a Tx<'a>);

impl Timers<'_> {
    /// A message's own, in seconds.
    pub(crate) fn of(self, row: Row, id: MessageId) -> Result<Option<u32>> {
        Ok(self.timed(row, id)?.map(|timed| timed.timer.seconds))
    }

    /// What a message's letter says. One that was written before the first timer says that it stays, since it may be overtaken.
    pub(crate) fn to_send(self, row: Row, record: &Record) -> Result<Option<Timer>> {
        match (self.timed(row, record.id)?, UNTIMED.get(self.0, &subject(row))?) {
            (Some(timed), _) => Ok(Some(timed.timer)),
            (None, Some((id, off))) if id == record.id => Ok(Some(off)),
            _ => Ok(self.in_force(&record.mailbox.0)?.map(|now| if now.seconds == 0 { now } else { STAYS })),
        }
    }

    pub(crate) fn note_queued(self, row: Row, conversation: &PublicKey, id: MessageId) -> Result<()> {
        self.adopt_setters(conversation)?;
        let known = self.in_force(conversation)?;
        if let Some(timer) = known {
            self.list(conversation, timer).and_then(|()| self.check_setter(conversation, timer))?;
        }
        let known = self.for_new_mail(conversation)?;
        self.note_if_early(row, id, known)?;
        self.give(row, id, known)
    }

    pub(crate) fn note_unqueued(self, unqueued: u64, conversation: &PublicKey) -> Result<()> {
        // A new device knows no timers yet.
        if self.0.groups().awaits_list()? {
            return Ok(());
        }
        UNQUEUED.put(self.0, &unqueued.to_le_bytes(), &self.for_new_mail(conversation)?)
    }

    /// Gives that timer to the message's row, if it has been queued.
    pub(crate) fn end_unqueued(self, unqueued: u64, row: Option<Row>) -> Result<()> {
        let (tx, subject) = (self.0, unqueued.to_le_bytes());
        if let Some((row, timer)) = row.zip(UNQUEUED.get(tx, &subject)?) {
            self.forget(row).and_then(|()| self.give(row, tx.listed(row)?.record.id, timer))?;
        }
        UNQUEUED.remove(tx, &subject)
    }

    /// Has a queued message last at most so many `seconds`, and leaves its conversation's timer alone.
    pub(crate) fn limit(self, row: Row, seconds: u32) -> Result<()> {
        let id = self.0.listed(row)?.record.id;
        if self.0.db.outbox().get(row)?.is_none() || self.of(row, id)?.is_some_and(|own| own <= seconds) {
            return Ok(());
        }
        self.forget(row).and_then(|()| self.give(row, id, Some(Timer { set_at: OWN, seconds })))
    }

    fn give(self, row: Row, id: MessageId, timer: Option<Timer>) -> Result<()> {
        match timer {
            None => Ok(()),
            Some(off @ Timer { seconds: 0, .. }) => UNTIMED.put(self.0, &subject(row), &(id, off)),
            Some(timer) => self.add(Timed { row, id, timer, ends_at: None }),
        }
    }

    /// A message gets the timer that it has `brought`, which is what its author saw. A newcomer's has none, and gets
    /// the one in force if an earlier letter in its mailbox had that, unless it says that it was written before.
    pub(crate) fn note_received(
        self,
        row: Row,
        conversation: &PublicKey,
        (record, number): (&Record, u64),
        brought: Option<Timer>,
        endorser: Option<PublicKey>,
    ) -> Result<()> {
        if let Some(timer) = brought {
            self.adopt_setters(conversation).and_then(|()| self.hear(conversation, record, number, timer))?;
            self.note_endorser(conversation, (Address(record.from), record.id), endorser)?;
            self.0.weigh_timer(&Subject::Timer(self.hash(conversation)))?;
        }
        self.note_announced(conversation, brought, record.saved_at)?;
        let in_force = self.in_force(conversation)?;
        let earlier = ANNOUNCED
            .get(self.0, &conversation.0)?
            .filter(|(it, at)| Some(*it) == in_force && Some(*at) <= record.saved_at)
            .filter(|(it, _)| it.set_at <= record.written_at.0 / 1000);
        let timer = brought.or(earlier.map(|(timer, _)| timer)).filter(|timer| timer.seconds > 0);
        if let Some((timer, end)) = self.kept_end(conversation, record)? {
            self.resume(row, record.id, timer, end)
        } else if let Some(timer) = timer {
            self.add(Timed { row, id: record.id, timer, ends_at: None })
                .and_then(|()| self.start_if_read(row))
        } else {
            Ok(())
        }
    }

    pub(crate) fn note_announced(
        self,
        conversation: &PublicKey,
        brought: Option<Timer>,
        saved_at: Option<WallTime>,
    ) -> Result<()> {
        let Some((timer, at)) = brought.zip(saved_at) else { return Ok(()) };
        let is_first =
            ANNOUNCED.get(self.0, &conversation.0)?.is_none_or(|(it, then)| it != timer || at < then);
        if is_first && brought == self.in_force(conversation)? {
            ANNOUNCED.put(self.0, &conversation.0, &(timer, at))?;
        }
        Ok(())
    }

    /// Takes a letter's timer for its conversation, if it is the latest.
    fn hear(self, conversation: &PublicKey, record: &Record, number: u64, timer: Timer) -> Result<()> {
        let (tx, known) = (self.0, self.in_force(conversation)?);
        // The list may have had it first, from a device that has fetched this same letter.
        let before = if known == Some(timer) { TIMERS.get(tx, &conversation.0)? } else { known };
        if Some(timer) <= before || timer.set_at > tx.wall().0 / 1000 + AHEAD_SECONDS_MAX {
            return self.note_bearer(conversation, record, timer);
        }
        // One that is still being checked counts, until it is undone.
        let saved_at = record.saved_at.unwrap_or(record.stored_at);
        if let Some(Doubt::Revoked | Doubt::SignedOut) =
            tx.staff().doubt(&Address(record.from), record.id, saved_at)?
        {
            // Members who have yet to hear of the theft will write under it.
            return self.note_setter(conversation, record, before, timer);
        }
        if tx.admin_of(conversation)?.is_none()
            || tx.admins(conversation)?.contains(&Address(record.from))
            || tx.groups().stepped_down_after(conversation, &Address(record.from), number)?
        {
            self.put(conversation, timer)?;
            self.list_unless_request(conversation, timer)?;
            self.note_setter(conversation, record, before, timer)?;
        }
        Ok(())
    }

    fn set(self, conversation: &PublicKey, timer: Timer) -> Result<()> {
        self.0.devices().note_timer(conversation)?;
        self.put(conversation, timer)?;
        self.list(conversation, timer)?;
        self.tell(conversation)
    }

    /// Hears that a decision has been made again, for the conversation with this hash.
    pub(crate) fn set_again(self, of: &[u8; 32], timer: Timer) -> Result<()> {
        let conversation = SUBJECTS.all(self.0)?.into_iter().find(|key| self.hash(key) == *of);
        conversation.map_or(Ok(()), |conversation| self.set(&conversation, timer))
    }

    pub(crate) fn in_force(self, conversation: &PublicKey) -> Result<Option<Timer>> {
        Ok(TIMERS.get(self.0, &conversation.0)?.max(self.listed(conversation)?))
    }

    /// The same, unless the worker has queued another for a group.
    fn for_new_mail(self, conversation: &PublicKey) -> Result<Option<Timer>> {
        Ok(self.in_force(conversation)?.max(self.0.groups().timer_to_be(conversation)?))
    }

    /// Every conversation, and every other address that has a timer.
    pub(crate) fn subjects(self) -> Result<BTreeSet<PublicKey>> {
        Ok(self.0.every_about()?.into_iter().map(|(key, _)| key).chain(SUBJECTS.all(self.0)?).collect())
    }

    /// Starts a timer on a sent message that has none.
    pub(crate) fn add_late(self, conversation: &PublicKey, id: MessageId, timer: Timer) -> Result<()> {
        match self.0.find(conversation, id, true)? {
            Some(row) if timer.seconds > 0 && self.timed(row, id)?.is_none() => {
                self.add(Timed { row, id, timer, ends_at: None }).and_then(|()| self.start(row))
            }
            _ => Ok(()),
        }
    }

    /// Takes the timer that another of the worker's devices has for a conversation.
    pub(crate) fn merge(self, conversation: &PublicKey, timer: Timer) -> Result<()> {
        let is_later = Some(timer) >= self.in_force(conversation)?
            && timer.set_at <= self.0.wall().0 / 1000 + AHEAD_SECONDS_MAX;
        if is_later { self.put(conversation, timer) } else { Ok(()) }
    }

    /// A message's timer, and its end if it is running.
    pub(crate) fn countdown(self, row: Row, id: MessageId) -> Result<Option<(Timer, Option<WallTime>)>> {
        Ok(self.timed(row, id)?.map(|timed| (timed.timer, timed.ends_at)))
    }

    /// Gives a message the timer that it had in another store. That store's clock cannot make it last longer.
    pub(crate) fn resume(
        self,
        row: Row,
        id: MessageId,
        timer: Timer,
        ends_at: Option<WallTime>,
    ) -> Result<()> {
        let timed = Timed { row, id, timer, ends_at: None };
        self.keep_end(&timed).and_then(|()| self.add(timed))?;
        ends_at.map_or_else(|| self.start_if_read(row), |at| self.start_to_end_by(row, at))
    }

    /// Starts a message's timer, if it has one that is not running.
    pub(crate) fn start(self, row: Row) -> Result<()> {
        self.start_to_end_by(row, WallTime(u64::MAX))
    }

    fn start_to_end_by(self, row: Row, latest: WallTime) -> Result<()> {
        let tx = self.0;
        let Some(timed) = TIMED.get(tx, &subject(row))? else { return Ok(()) };
        if timed.ends_at.is_some_and(|end| end <= latest) {
            return Ok(());
        }
        let at = WallTime(tx.wall().0 + u64::from(timed.timer.seconds) * 1000).min(latest);
        tx.set_setting(NEXT, &Some(tx.next_expiry()?.map_or(at, |next| next.min(at))))?;
        let timed = Timed { ends_at: Some(at), ..timed };
        self.keep_end(&timed)?;
        TIMED.put(tx, &subject(row), &timed)?;
        UNSTARTED.remove(tx, &subject(row))
    }

    /// Starts those of all the messages that have been read.
    pub(crate) fn start_read(self) -> Result<()> {
        UNSTARTED.all(self.0)?.into_iter().try_for_each(|row| self.start_if_read(row))
    }

    pub(crate) fn forget(self, row: Row) -> Result<()> {
        TIMED.remove(self.0, &subject(row))?;
        UNTIMED.remove(self.0, &subject(row))?;
        UNSTARTED.remove(self.0, &subject(row))
    }

    pub(crate) fn forget_conversation(self, conversation: &PublicKey) -> Result<()> {
        SUBJECTS.remove(self.0, &conversation.0)?;
        ANNOUNCED.remove(self.0, &conversation.0)?;
        setters::CHECKED.remove(self.0, &conversation.0)?;
        setters::SETTERS.remove(self.0, &conversation.0)?;
        shared_setters::ENDORSERS.remove(self.0, &conversation.0)?;
        TIMERS.remove(self.0, &conversation.0)
    }

    /// Hears that what some message has waited for may have happened.
    pub(crate) fn review_overdue(self) -> Result<()> {
        if self.0.setting(OVERDUE)? == Some(true) { self.mend() } else { Ok(()) }
    }

    /// A repair may have lost the note of what is due.
    pub(crate) fn mend(self) -> Result<()> {
        if TIMED.is_empty(self.0)? { Ok(()) } else { self.0.set_setting(NEXT, &Some(WallTime(0))) }
    }

    pub(crate) fn start_if_read(self, row: Row) -> Result<()> {
        let listed = match self.0.listed(row) {
            Err(Error::NoMessage | Error::Damaged(_)) => return Ok(()),
            listed => listed?,
        };
        let is_read = listed.record.to.is_none() && !listed.unread;
        if is_read { self.0.note_text_shown(row) } else { Ok(()) }
    }

    /// Hears that a message's parts have come. If they hold its text, no read mark from before was for that.
    pub(crate) fn note_whole(self, row: Row) -> Result<()> {
        match UNSTARTED.get(self.0, &subject(row))? {
            None => Ok(()),
            Some(_) if self.0.entry(row)?.text_bytes > 0 => Ok(self.0.db.messages().mark_one_unread(row)?),
            Some(_) => self.start_if_read(row),
        }
    }

    /// A hidden letter is read as it arrives, and must not vanish before the message that it is about has been read.
    fn goes_with_another(self, row: Row) -> Result<bool> {
        let tx = self.0;
        if !tx.is_hidden(row)? {
            return Ok(false);
        }
        let Some((conversation, record)) = tx.db.messages().conversation(row)?.zip(tx.intact(row)?) else {
            return Ok(false);
        };
        Ok(tx.subject_of_hidden(&conversation, &record)?.is_some())
    }

    fn put(self, conversation: &PublicKey, timer: Timer) -> Result<()> {
        SUBJECTS.put(self.0, &conversation.0, conversation)?;
        TIMERS.put(self.0, &conversation.0, &timer)
    }

    fn timed(self, row: Row, id: MessageId) -> Result<Option<Timed>> {
        Ok(TIMED.get(self.0, &subject(row))?.filter(|timed| timed.id == id))
    }

    fn add(self, timed: Timed) -> Result<()> {
        TIMED.put(self.0, &subject(timed.row), &timed)?;
        UNSTARTED.put(self.0, &subject(timed.row), &timed.row)
    }
}
