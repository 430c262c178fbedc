//! One mailbox as a reader's stream sees it. What is not in memory is a [`Want`], and the stream waits for a job.

use std::time::Duration;

use swarmpost_base::{MailboxId, Moment, Now, ShardId, WallTime};
use swarmpost_replica::{Freshness, ReadError, Replicas};
use swarmpost_wire::keeping::Age;
use swarmpost_wire::mail::{Cursor, Item, ItemId, Lane, LossMark, Refusal, Room};
use swarmpost_wire::record::Turn;

use super::cache::{Body, Cache, Key};
use super::jobs::{Want, item_in};
use super::task::{Failure, Next};
use crate::awaited::oldest_awaited_record;
use crate::clock::ShardTime;
use crate::command::{Command, topic};
use crate::ledger::{Fault, Ledger, Place, Slot};
use crate::loan::Loan;

/// How far before and after the calendar's time a tag's may lie. The calendar stands still while a swarm is down.
const DATE_ERRORS: [Duration; 2] = [Duration::from_hours(14 * 24), Duration::from_hours(24)];

/// One mailbox, at a member that is current.
pub struct Source<'a> {
    pub now: Now,
    pub time: ShardTime,
    /// When the request came.
    pub asked_at: Moment,
    /// Whether the reader has waited as long as it should for a read index.
    pub overdue: bool,
    /// See [`crate::shard::Shard::awaits_locks`].
    pub awaits_locks: bool,
    pub age: Age,
    pub loan: Option<&'a Loan>,
    pub shard: ShardId,
    pub mailbox: &'a MailboxId,
    pub ledger: &'a Ledger,
    pub replicas: &'a mut Replicas,
    pub cache: &'a mut Cache,
}

/// Where an item is.
#[derive(Clone, Copy)]
pub struct Stored {
    pub lane: Lane,
    pub number: u64,
    /// Its log index.
    pub index: u64,
    /// The size of its body.
    pub bytes: u32,
}

impl Stored {
    pub fn in_slot(lane: Lane, number: u64, Slot { index, bytes, .. }: Slot) -> Self {
        Self { lane, number, index, bytes }
    }

    pub fn part(Place { index, number, bytes }: Place) -> Self {
        Self { lane: Lane::Bulk, number, index, bytes }
    }
}

/// That memory cannot tell.
pub struct Cold;

impl Source<'_> {
    /// The freshness rule: only `Fresh` lets a page say "that is the end".
    pub fn freshness(&mut self) -> Freshness {
        let is_wanted = |entry: &[u8]| Command::concerns(entry, |mailbox| mailbox == *self.mailbox);
        self.replicas.freshness_about(
            self.now,
            self.shard,
            self.ledger.applied(),
            topic(self.mailbox),
            is_wanted,
        )
    }

    /// Whether [`Source::freshness`] needs no new proof.
    pub fn has_recent_proof(&mut self) -> bool {
        let is_wanted = |entry: &[u8]| Command::concerns(entry, |mailbox| mailbox == *self.mailbox);
        let applied = self.ledger.applied();
        self.replicas.has_proof_about(self.now, self.shard, applied, topic(self.mailbox), is_wanted)
    }

    /// Whether this copy holds all that had been saved when the reader asked. If not yet, the reader should wait.
    pub fn is_certain(&mut self) -> Result<bool, Failure> {
        // A member that says that the locks are not back must not merely be behind.
        let is_wanted =
            |entry: &[u8]| self.awaits_locks || Command::concerns(entry, |mailbox| mailbox == *self.mailbox);
        match self.replicas.freshness_since(
            self.now,
            self.shard,
            self.ledger.applied(),
            self.asked_at,
            is_wanted,
        ) {
            Freshness::Fresh => Ok(true),
            freshness => self.await_freshness(freshness).map(|_| false),
        }
    }

    /// Whether nothing is in doubt but further mail. All that this copy holds is then in its place for good.
    pub fn lacks_at_most_mail(&mut self) -> bool {
        let is_wanted = |entry: &[u8]| {
            !matches!(Command::decode(entry), Ok(Command::Mail(_)))
                && Command::concerns(entry, |mailbox| mailbox == *self.mailbox)
        };
        let applied = self.ledger.applied();
        self.replicas.freshness_since(self.now, self.shard, applied, self.asked_at, is_wanted)
            == Freshness::Fresh
    }

    pub fn once_certain(&mut self, next: Next) -> Result<Next, Failure> {
        Ok(if self.is_certain()? { next } else { Next::AwaitFreshness })
    }

    pub fn loss(&self) -> Option<LossMark> {
        crate::custody::loss_mark(self.replicas.history(self.shard)?, self.ledger.custody())
    }

    pub fn room(&self) -> Room {
        let (mailbox, rules) = (self.ledger.mailbox(self.mailbox), self.ledger.rules());
        mailbox.zip(rules).map_or(Room::Enough, |(it, rules)| it.room(rules.mailbox_bytes_max, self.replicas))
    }

    pub fn is_hopeless(&self, freshness: Freshness) -> bool {
        self.overdue || freshness == Freshness::Unavailable
    }

    pub fn await_freshness(&self, freshness: Freshness) -> Result<Next, Failure> {
        if self.is_hopeless(freshness) {
            Err(Failure::Refused(Refusal::NoQuorum))
        } else {
            Ok(Next::AwaitFreshness)
        }
    }

    /// How long a head has waited at least, and how long one is kept.
    pub fn age_and_life(&self, slot: &Slot) -> (Duration, Duration) {
        let age = self.ledger.calendar().stored_by(slot.index).map(|stored| self.time - stored);
        (
            age.unwrap_or_default(),
            self.ledger.rules().map(|rules| rules.lifetime(Lane::Main)).unwrap_or_default(),
        )
    }

    /// When a head was saved. If its tag is an earlier release's, this is the latest that the calendar allows.
    pub fn saved_at(&self, slot: &Slot) -> WallTime {
        let age = self.age_and_life(slot).0.as_millis() as u64;
        let (latest, date) = (WallTime(self.now.wall.0.saturating_sub(age)), slot.tag.date());
        let is_near = latest - date <= DATE_ERRORS[0] && date - latest <= DATE_ERRORS[1];
        if is_near || self.is_handed_over(slot) { date } else { latest }
    }

    /// Whether a head has come back from a member's old log. One in 64 of the tags that 0.5.0 drew has that mark by chance.
    pub fn is_handed_over(&self, slot: &Slot) -> bool {
        slot.tag.is_handed_over()
            && slot.tag.credible_date(self.now.wall).is_some()
            && self.ledger.custody().is_some_and(|custody| !custody.epochs.listed().is_empty())
    }

    pub fn known_slot(&self, lane: Lane, number: u64) -> Option<Slot> {
        let cached = || self.cache.slots.get(&Key::new(self.ledger.generation(), self.mailbox, lane, number));
        self.ledger.recent_slot(self.mailbox, lane, number).or_else(|| cached().copied())
    }

    /// The slot of an item that the lane holds. Those up to `through` will be needed next.
    pub fn slot(&self, lane: Lane, number: u64, through: u64) -> Result<Slot, Failure> {
        self.known_slot(lane, number).ok_or(Failure::Cold(Want::Slots(lane, number, through)))
    }

    /// As [`Ledger::accepts`].
    pub fn accepts(&self, lane: Lane, cursor: Cursor) -> Result<bool, Failure> {
        let Cursor { number, tag } = cursor;
        Ok(number <= self.ledger.gone(self.mailbox, lane)
            || (number <= self.ledger.last(self.mailbox, lane)
                && self.slot(lane, number, number)?.tag == tag))
    }

    /// The number of the oldest record whose posts the mailbox holds, or may yet be handed.
    pub fn oldest_record(&self) -> Result<u32, Failure> {
        let is_open = self
            .ledger
            .custody()
            .is_some_and(|it| it.epochs.awaits_hand_over(swarmpost_map::Date::of(self.now.wall)));
        let awaited = oldest_awaited_record(self.ledger.held(self.mailbox), is_open);
        let oldest = self.ledger.gone(self.mailbox, Lane::Main) + 1;
        if oldest > self.ledger.last(self.mailbox, Lane::Main) {
            return Ok(awaited);
        }
        Ok(awaited.min(self.slot(Lane::Main, oldest, oldest)?.record))
    }

    /// Where records came into force, from `latest` back to `since`. It gives at `most` so many.
    pub fn turns(&self, latest: u32, since: u32, most: usize) -> Result<Vec<Turn>, Failure> {
        let record_of = |number| Ok::<_, Failure>(self.slot(Lane::Main, number, number)?.record);
        let (gone, last) =
            (self.ledger.gone(self.mailbox, Lane::Main), self.ledger.last(self.mailbox, Lane::Main));
        let (mut turns, mut turn) = (Vec::new(), Turn { record: latest, first: last + 1 });
        while turn.record >= since.max(1) && turns.len() < most {
            // Most turns are near the end, which is in memory. So the search goes back in steps that double.
            let (mut before, mut step) = (gone, 1);
            while before + 1 < turn.first {
                let number = turn.first.saturating_sub(step).max(before.midpoint(turn.first));
                if record_of(number)? >= turn.record {
                    turn.first = number
                } else {
                    before = number
                }
                step = step.saturating_mul(2);
            }
            turns.push(turn);
            if before == gone {
                break;
            }
            turn = Turn { record: record_of(before)?, first: before };
        }
        Ok(turns)
    }

    /// Where a part is, if the mailbox holds it.
    pub fn find_part(&self, part: ItemId) -> Result<Option<Stored>, Cold> {
        let place = match (self.ledger.recent_place(self.mailbox, part), self.ledger.saved()) {
            (None, Some(saved)) if self.ledger.mailbox(self.mailbox).is_some() => {
                *self.cache.places.get(&(self.ledger.generation(), saved, *self.mailbox, part)).ok_or(Cold)?
            }
            (place, _) => place,
        };
        let gone = self.ledger.gone(self.mailbox, Lane::Bulk);
        Ok(place.filter(|place| place.number > gone).map(Stored::part))
    }

    pub fn key(&self, item: &Stored) -> Key {
        Key::new(self.ledger.generation(), self.mailbox, item.lane, item.number)
    }

    pub fn has_read(&self, item: &Stored) -> bool {
        self.recent_head(item).is_some()
            || matches!(self.cache.bodies.get(&self.key(item)), Some(Body::Read(_)))
    }

    fn recent_head(&self, item: &Stored) -> Option<&Item> {
        self.ledger.recent_head(self.mailbox, item.number).filter(|_| item.lane == Lane::Main)
    }

    /// An item, unless it has to be read.
    pub fn item(&mut self, stored: &Stored) -> Result<Option<Item>, Failure> {
        if let Some(head) = self.recent_head(stored) {
            return Ok(Some(head.clone()));
        }
        let key = self.key(stored);
        let is_in_doubt = match self.cache.bodies.get(&key) {
            Some(Body::Read(item)) => return Ok(Some(item.clone())),
            Some(Body::InDoubt) => true,
            _ if self.replicas.is_in_memory(self.shard, stored.index) => false,
            _ => return Ok(None),
        };
        // Only the log itself can tell damage from the rest, so that one read is made on this thread.
        self.cache.bodies.remove(&key);
        let entries = self.replicas.entries(self.shard, stored.index, stored.index, 0);
        let entries = entries.map_err(|error| match error {
            ReadError::Damaged => Failure::Refused(Refusal::Damaged),
            // The ledger has yet to replay the expiry, or the copy has just gone.
            ReadError::Compacted | ReadError::Absent => Failure::Refused(Refusal::NoQuorum),
        })?;
        let item = entries.first().and_then(|entry| item_in(&entry.data, self.mailbox, stored));
        let item = item.ok_or(Fault::Mismatch)?;
        if is_in_doubt {
            self.cache.bodies.insert(key, Body::Read(item.clone()));
        }
        Ok(Some(item))
    }

    pub fn note_sent(&mut self, item: &Stored) {
        let key = self.key(item);
        self.cache.slots.note_sent(&key);
        self.cache.bodies.note_sent(&key);
    }
}
