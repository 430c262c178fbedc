//! Sent mail, read marks and timers on their way to the worker's other devices.
//!
//! Nothing here says when to write. The engine does, at times that no send decides.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use rand::RngExt;
use serde::{Deserialize, Serialize};
use swarmpost_base::{MessageId, PublicKey, WallTime, codec};
use swarmpost_envelope::Timer;
use swarmpost_store::{Listed, Record, Setting, To};
use swarmpost_wire::mail::{Cursor, Fetch, Item, NotSaved, Op, Page, Refusal, Reply};

use super::change::{self, Change, Changes};
use super::long_texts::long_text_bytes;
use super::pieces::{BATCH_BYTES_MAX, CopyKeys, Unfinished};
use super::{Devices, Tally};
use crate::features::safety_calls::{CallId, CallKey, Shared};
use crate::letters::stored;
use crate::social::{Answered, Task, TaskName};
use crate::table::{Kind, Table};
use crate::{Error, Result, Row};

const STATE: Setting<State> = Setting::new("copies");
/// Set while the last write was refused. The next is then an empty one, which shows cheaply whether there is room.
const REFUSED: Setting<()> = Setting::new("copies refused");
/// By place in [`State::queue`]. It names what to tell, so a message that is deleted meanwhile leaves nothing here.
const QUEUE: Table<Owed> = Table::new(Kind::OwedCopy);
/// A batch ends with the change that passes this.
const BATCH_BYTES: usize = 24 * 1024;
/// A longer text stays behind, as a file does.
pub(super) const LONG_TEXT_BYTES_MAX: usize = BATCH_BYTES_MAX - 2 * BATCH_BYTES;
/// After a write, an empty one is due in so many milliseconds. So a write does not show that there was news.
const COVER_GAPS: Range<u64> = 0..30 * 60 * 1000;
/// What is told again to a device that has missed some, and what a newly linked one gets of the history.
pub(super) const RECENT_MESSAGES_MAX: u32 = 4096;
const RECENT_AGE_MAX: Duration = Duration::from_hours(35 * 24);
const HISTORY_BYTES_MAX: usize = 256 * 1024;

#[derive(Default, Serialize, Deserialize)]
struct State {
    queue: (u32, u32),
    /// The key that the next three are for.
    key: Option<PublicKey>,
    cursor: Cursor,
    unfinished: Unfinished,
    /// The last item of each of this device's writes that it has yet to read back, with the write's number.
    unmet: Vec<(MessageId, u32)>,
    writes: u32,
    salt: [u8; 16],
    cover_at: WallTime,
}

/// New variants go at the end.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Owed {
    Sent(Row),
    Read(PublicKey, MessageId),
    Timer(PublicKey),
    Missed,
    /// For one new device.
    History([u8; 8], Row),
    LateTimer(PublicKey, MessageId, Timer),
    Answer(CallKey),
    Need(CallId, swarmpost_envelope::Address),
    Moves(swarmpost_envelope::Address),
}

impl Devices<'_> {
    /// Hears that a message has been saved. Other devices find posts, and notes to oneself, in their mailboxes.
    pub(crate) fn note_saved(self, row: Row) -> Result<()> {
        let is_owed = self.has_peers()?
            && self.0.intact(row)?.is_some_and(|it| self.is_direct(&it) && stored::rules(&it).is_copied);
        self.owe(is_owed.then_some(Owed::Sent(row)))
    }

    pub(crate) fn note_timer(self, conversation: &PublicKey) -> Result<()> {
        self.owe(self.has_peers()?.then_some(Owed::Timer(*conversation)))
    }

    /// Hears that somebody has signed devices out. Their word of it may be dropped before another device has fetched it.
    pub(crate) fn note_moves(self, person: swarmpost_envelope::Address) -> Result<()> {
        let is_owed = self.has_peers()? && person != self.0.identity().address();
        self.owe(is_owed.then_some(Owed::Moves(person)))
    }

    /// Hears that the answer to a roll call has been saved.
    pub(crate) fn note_answer(self, call: CallKey) -> Result<()> {
        self.owe(self.has_peers()?.then_some(Owed::Answer(call)))
    }

    /// Hears that somebody has asked for help in one of the worker's roll calls, or taken that back.
    pub(crate) fn note_need(self, call: CallId, person: swarmpost_envelope::Address) -> Result<()> {
        self.owe(self.has_peers()?.then_some(Owed::Need(call, person)))
    }

    fn owed_of_safety_calls(self) -> Result<Vec<Owed>> {
        let calls = self.0.safety_calls();
        let needs = calls.askers()?.into_iter().map(|(call, person)| Owed::Need(call, person));
        Ok(calls.answered()?.into_iter().map(Owed::Answer).chain(needs).collect())
    }

    /// Runs `mark`, by which a person has read some of a conversation.
    pub(crate) fn noting_reads(
        self,
        conversation: &PublicKey,
        mark: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        if !self.has_peers()? {
            return mark();
        }
        let unread = || self.0.db.carrying().unread_ids(conversation).map(BTreeSet::from_iter);
        let (before, (), after) = (unread()?, mark()?, unread()?);
        self.owe(before.difference(&after).map(|id| Owed::Read(*conversation, *id)))
    }

    /// Has what was sent and read here lately told again.
    pub(super) fn owe_recent(self) -> Result<()> {
        let (tx, since, mut owed) = (self.0, self.in_step_since()?, Vec::new());
        for listed in self.latest()? {
            let Listed { row, conversation, phase, unread, record, .. } = listed?;
            if tx.wall() - record.stored_at > RECENT_AGE_MAX {
                continue;
            } else if record.to.is_none() {
                owed.extend((!unread).then_some(Owed::Read(conversation, record.id)));
            } else if record.stored_at >= since && self.is_direct(&record) && self.is_saved(row, phase)? {
                owed.push(Owed::Sent(row));
            }
        }
        owed.extend(self.owed_of_safety_calls()?);
        // A conversation with a timer often has no messages left.
        for key in tx.timers().subjects()? {
            owed.extend(tx.timers().in_force(&key)?.map(|_| Owed::Timer(key)));
        }
        self.owe(owed.into_iter().rev())
    }

    /// Has the latest messages, without their files, sent to a device that is being linked.
    pub(super) fn owe_history(self, device: [u8; 8]) -> Result<()> {
        let (mut owed, mut bytes) = (Vec::new(), 0);
        for listed in self.latest()? {
            let Listed { row, phase, record, .. } = listed?;
            bytes += codec::encoded_len(&record) + long_text_bytes(&record).unwrap_or(0);
            if bytes > HISTORY_BYTES_MAX {
                break;
            } else if record.to.is_none() || self.is_saved(row, phase)? {
                owed.push(Owed::History(device, row));
            }
        }
        owed.extend(self.owed_of_safety_calls()?);
        self.owe(owed.into_iter().rev())
    }

    /// Gives a new device that history, with no swarm between them.
    #[cfg(test)]
    pub(crate) fn hand_history(self, to: Devices) -> Result<()> {
        let mut place = self.state()?.queue.1;
        to.note_added(Some([7; 8])).and_then(|()| self.owe_history([7; 8]))?;
        while place < self.state()?.queue.1 {
            let (changes, next) = self.batch(place..self.state()?.queue.1)?;
            to.take_batch(&changes.0)?;
            place = next;
        }
        Ok(())
    }

    pub(super) fn owes_copies(self) -> Result<bool> {
        self.state().map(|state| state.queue.0 != state.queue.1)
    }

    pub(crate) fn read_task(self) -> Result<Option<Task>> {
        let (keys, state) = (self.copy_keys()?, self.state()?);
        let op = Op::Fetch(Fetch { cursor: state.cursor, ..Fetch::default() });
        let task = Task::other(TaskName::ReadCopies, keys.mailbox(), op, Some(keys.reader), state.writes);
        Ok((self.has_peers()? || self.former_keys()?.is_some()).then_some(task))
    }

    /// The next batch, which is empty if only cover is due.
    pub(crate) fn write_task(self) -> Result<Option<Task>> {
        let (state, now) = (self.state()?, self.0.wall());
        let is_cover_due = !(1..COVER_GAPS.end).contains(&state.cover_at.0.saturating_sub(now.0));
        if !self.has_peers()? || self.former_keys()?.is_some() || !self.owes_copies()? && !is_cover_due {
            return Ok(None);
        }
        let last = if self.0.setting(REFUSED)?.is_some() { state.queue.0 } else { state.queue.1 };
        let (keys, (changes, end)) = (self.copy_keys()?, self.batch(state.queue.0..last)?);
        let op = Op::Send(keys.cut(state.salt, &changes.0));
        self.0.set_setting(STATE, &state)?;
        Ok(Some(Task::unrepeatable(TaskName::WriteCopies, keys.mailbox(), op, end)))
    }

    /// The first of what is owed at `places`, and the place after it.
    fn batch(self, places: Range<u32>) -> Result<(Changes, u32)> {
        let (tx, mut changes, mut end) = (self.0, Changes::default(), places.start);
        let (mut marks, mut mark_bytes) = (BTreeMap::<_, Vec<_>>::new(), 0);
        let (mut audience, mut told) = (None, BTreeSet::new());
        for place in places {
            let owed = QUEUE.get(tx, &place.to_le_bytes())?;
            let only_for = if let Some(Owed::History(device, _)) = owed { Some(device) } else { None };
            if changes.0.len() + mark_bytes > BATCH_BYTES || audience.is_some_and(|it| it != only_for) {
                break;
            } else if let (None, Some(device)) = (audience.replace(only_for), only_for) {
                changes.push(&Change::OnlyFor(device));
            }
            end = place + 1;
            match owed {
                Some(Owed::Sent(row) | Owed::History(_, row)) => {
                    let Some(listed) = self.sound(row)? else { continue };
                    // History is older than what its device has been handed by then.
                    let listed = Listed { new: false, phase: swarmpost_store::Phase::Done, ..listed };
                    let from = swarmpost_envelope::Address(listed.record.from);
                    if only_for.is_some() && told.insert((true, listed.conversation)) {
                        self.carry_conversation(listed.conversation, &mut changes)?;
                    }
                    // So that no reader takes the message for one that has missed a timer.
                    if let Some(off) =
                        tx.timers().in_force(&listed.conversation)?.filter(|it| it.seconds == 0)
                        && told.insert((true, listed.conversation))
                    {
                        changes.push(&Change::Timer(listed.conversation, off));
                    }
                    if only_for.is_some() && told.insert((false, from.0)) {
                        self.carry_moves(from, &mut changes)?;
                    }
                    let is_long_text = stored::manifest(&listed.record)
                        .is_some_and(|it| it.text_bytes > 0 && it.sealed_bytes() <= LONG_TEXT_BYTES_MAX);
                    self.carry(listed, Change::Message, is_long_text && only_for.is_none(), &mut changes)?;
                }
                Some(Owed::Read(conversation, id)) => {
                    let ids = marks.entry(conversation).or_default();
                    mark_bytes += if ids.is_empty() { 56 } else { 16 };
                    ids.push(id);
                }
                Some(Owed::Timer(key)) => {
                    tx.timers()
                        .in_force(&key)?
                        .into_iter()
                        .for_each(|it| changes.push(&Change::Timer(key, it)));
                }
                Some(Owed::LateTimer(key, id, timer)) => changes.push(&Change::LateTimer(key, id, timer)),
                Some(Owed::Answer(call)) => {
                    tx.safety_calls()
                        .share(call)?
                        .into_iter()
                        .for_each(|it| changes.push(&Change::SafetyCall(it)));
                }
                Some(Owed::Need(call, person)) => {
                    // Their replies are weighed by these.
                    self.carry_moves(person, &mut changes)?;
                    for shared in tx.safety_calls().share_heard(call, person)? {
                        changes.push(&Change::SafetyCall(shared));
                    }
                }
                Some(Owed::Moves(person)) => self.carry_moves(person, &mut changes)?,
                Some(Owed::Missed) => changes.push(&Change::Missed),
                None => {}
            }
        }
        marks.into_iter().for_each(|(conversation, ids)| changes.push(&Change::Read(conversation, ids)));
        Ok((changes, end))
    }

    /// Takes the answer to either task, unless it is one that any task takes alike.
    pub(crate) fn take_reply(self, task: &Task, reply: &Reply) -> Result<Option<Answered>> {
        match (&task.request.op, reply) {
            _ if task.request.mailbox != self.mailbox()? => {}
            (Op::Send(items), Reply::Sent { rest: None, .. }) => self.note_written(items, task.doubts())?,
            // The rest would not fit next time either.
            (
                Op::Send(_),
                Reply::Sent { rest: Some(NotSaved::Refused(refusal)), .. } | Reply::Declined(refusal),
            ) if crate::is_want_of_room(refusal) => {
                return self.0.set_setting(REFUSED, &()).map(|()| Some(Answered::Refused));
            }
            (Op::Send(_), Reply::Sent { saved: 1.., .. }) => return Ok(Some(Answered::Again)),
            (Op::Fetch(_), Reply::Page(page)) => self.take_page(page, task.doubts())?,
            (Op::Fetch(_), Reply::Declined(Refusal::Diverged)) => {
                self.0.set_setting(STATE, &State { key: None, ..self.state()? })?;
                self.mend_loss()?;
            }
            _ => return Ok(None),
        }
        Ok(Some(Answered::Done))
    }

    fn note_written(self, items: &[Item], end: u32) -> Result<()> {
        let (tx, mut state) = (self.0, self.state()?);
        tx.db.remove_setting(REFUSED)?;
        (state.queue.0..end).try_for_each(|place| QUEUE.remove(tx, &place.to_le_bytes()))?;
        (state.queue.0, state.writes) = (end.max(state.queue.0), state.writes + 1);
        state.unmet.extend(items.last().map(|item| (item.id, state.writes)));
        state.unmet.truncate(RECENT_MESSAGES_MAX as usize);
        (state.salt, state.cover_at) =
            tx.random(|random| (random.random(), WallTime(tx.wall().0 + random.random_range(COVER_GAPS))));
        tx.set_setting(STATE, &state)
    }

    /// The fetch began once so many `writes` had been saved.
    fn take_page(self, page: &Page, writes: u32) -> Result<()> {
        let (keys, mut state, mut batches) = (self.copy_keys()?, self.state()?, Vec::new());
        if page.after != state.cursor.number {
            return Ok(());
        }
        for item in &page.items {
            let is_own = state.unmet.extract_if(.., |(id, _)| *id == item.id).count() > 0;
            batches.extend(keys.join(&mut state.unfinished, item).filter(|_| !is_own));
        }
        let unmet = state.unmet.extract_if(.., |(_, number)| page.end && *number <= writes).count();
        let is_read_out = page.end && self.former_keys()?.is_some();
        let key = state.key.filter(|_| !is_read_out);
        self.0.set_setting(STATE, &State { key, cursor: page.cursor(), ..state })?;
        batches.iter().try_for_each(|batch| self.take_batch(batch))?;
        if page.end && !is_read_out {
            self.0.safety_calls().align_answers()?;
        }
        if unmet > 0 { self.mend_loss() } else { self.owe((page.gone() > 0).then_some(Owed::Missed)) }
    }

    /// Copies have no custody, since a resend would go beside that of its message. Each device tells the others again.
    fn mend_loss(self) -> Result<()> {
        self.owe([Owed::Missed]).and_then(|()| self.owe_recent())
    }

    /// Only history for this very device may bring other people's mail, and nothing here brings keys.
    fn take_batch(self, batch: &[u8]) -> Result<()> {
        let mut changes = change::decode(batch);
        let is_history = match changes.first() {
            Some(Change::OnlyFor(device)) if Some(*device) != self.own_id()? => return Ok(()),
            first => matches!(first, Some(Change::OnlyFor(_))),
        };
        for change in changes.iter().filter(|_| !is_history) {
            // A thief can write copies too, so only the swarm's lock counts.
            if let Change::Moves(person, moves, _) = change
                && moves.latest() > self.0.locks().moves(person)?.latest()
            {
                self.0.groups().hear_sign_out(*person, None)?;
            }
        }
        changes.retain(|change| match change {
            Change::Message(carried) => is_history || self.is_direct(&carried.record),
            Change::Part { .. }
            | Change::Read(..)
            | Change::Timer(..)
            | Change::LateTimer(..)
            | Change::SafetyCall(Shared::Call(_) | Shared::Judged(..) | Shared::Heard(..))
            | Change::Missed => true,
            Change::OnlyFor(_) | Change::Conversation(..) | Change::Moves(..) | Change::OfFeature(_) => {
                is_history
            }
            Change::LongText(_, of, _) => is_history || of.author == self.0.identity().address(),
            _ => false,
        });
        let untimed = Vec::from_iter(changes.iter().filter_map(|change| match change {
            Change::Message(it) if !is_history && it.timer.is_none() => {
                Some((it.conversation, it.record.id, it.record.written_at))
            }
            _ => None,
        }));
        self.apply_all(changes, &mut Tally::default())?;
        for (key, id, written_at) in untimed {
            if let Some(timer) = self.missed_timer(&key, written_at)? {
                self.0.timers().add_late(&key, id, timer)?;
                self.owe([Owed::LateTimer(key, id, timer)])?;
            }
        }
        Ok(())
    }

    fn owe(self, all: impl IntoIterator<Item = Owed>) -> Result<()> {
        let mut all = all.into_iter().peekable();
        if all.peek().is_none() {
            return Ok(());
        }
        let mut state = self.state()?;
        for owed in all {
            QUEUE.put(self.0, &state.queue.1.to_le_bytes(), &owed)?;
            state.queue.1 += 1;
        }
        self.0.set_setting(STATE, &state)
    }

    fn is_direct(self, record: &Record) -> bool {
        matches!(record.to, Some(To::Person)) && record.mailbox != self.0.identity().mailbox()
    }

    /// The last stored first.
    fn latest(self) -> Result<impl Iterator<Item = Result<Listed>>> {
        let rows = self.0.db.carrying().last_rows(RECENT_MESSAGES_MAX)?;
        Ok(rows.into_iter().filter_map(move |row| self.sound(row).transpose()))
    }

    /// A letter that is to be copied. A damaged one must not stop the engine. Nor must a text that fits no batch, and has lost its parts with its file.
    fn sound(self, row: Row) -> Result<Option<Listed>> {
        match self.0.listed(row) {
            Err(Error::Damaged(_) | Error::NoMessage) => Ok(None),
            listed => Ok(Some(listed?).filter(|it| {
                stored::rules(&it.record).is_copied && codec::encoded_len(&it.record) <= LONG_TEXT_BYTES_MAX
            })),
        }
    }

    pub(crate) fn mailbox(self) -> Result<swarmpost_base::MailboxId> {
        Ok(self.copy_keys()?.mailbox())
    }

    fn copy_keys(self) -> Result<CopyKeys> {
        Ok(CopyKeys::of(self.former_keys()?.unwrap_or(self.0.keys()?).latest()))
    }

    /// Notes the key that is about to be left, in case this device has read nothing under it yet.
    pub(crate) fn before_sign_out(self) -> Result<()> {
        if self.has_peers()? { self.0.set_setting(STATE, &self.state()?) } else { Ok(()) }
    }

    /// The keys from before a sign-out, until their mailbox has been read once more for a lost device's last copies.
    fn former_keys(self) -> Result<Option<swarmpost_envelope::DeviceKeys>> {
        let Some(key) = self.0.setting(STATE)?.and_then(|state| state.key) else { return Ok(None) };
        Ok(self.0.keys()?.before_last_move().filter(|keys| keys.latest().address().0 == key))
    }

    pub(crate) fn last_read(self) -> Result<Option<(TaskName, crate::social::Urgency)>> {
        Ok(self.former_keys()?.map(|_| (TaskName::ReadCopies, crate::social::Urgency::Optional)))
    }

    /// Whether this device has been added, and has read no copies yet. Its mailboxes are then read first, so that
    /// history adds only what they no longer hold.
    pub fn is_new(self) -> Result<bool> {
        Ok(self.0.setting(STATE)?.is_none_or(|state| state.writes == 0 && state.cursor.number == 0))
    }

    fn state(self) -> Result<State> {
        let (state, key) = (self.0.setting(STATE)?.unwrap_or_default(), Some(self.key()?));
        if state.key == key || self.former_keys()?.is_some() {
            return Ok(state);
        }
        let (State { queue, writes, .. }, salt) = (state, self.0.random(|random| random.random()));
        Ok(State { queue, key, writes, salt, ..State::default() })
    }
}
