//! What a member keeps in memory for each mailbox.

use std::{collections::VecDeque, ops::Range, time::Duration};

use serde::{Deserialize, Serialize};
use swarmpost_base::MailboxId;
use swarmpost_replica::Replicas;
use swarmpost_wire::mail::{Item, Room, Tag};

use super::heads::HeadCopy;
use super::{Dropped, Lease};
use crate::clock::ShardTime;
use crate::command::Lanes;

/// Earlier ones count as dropped. Each takes an absence of the whole retention by the device that drops.
const LAPSES_MAX: usize = 16;

pub type Lapses = Vec<Range<u64>>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mailbox {
    pub id: MailboxId,
    pub lanes: Lanes<Sequence>,
    /// The number of the newest part that a head has claimed. Later ones belong to uploads under way.
    pub last_claimed_part: u64,
    pub unclaimed: Unclaimed,
    pub lease: Option<Box<Lease>>,
    /// The numbers just before the heads that expired, and that a later drop has passed. Oldest first, and stored apart.
    #[serde(skip)]
    pub lapses: Lapses,
    /// Stored apart too, and not in a snapshot, since the log that follows one has all of it.
    #[serde(skip)]
    pub dropped: Dropped,
    /// Whether the index's copy of this is out of date.
    #[serde(skip)]
    pub changed: bool,
}

impl Mailbox {
    pub fn new(id: MailboxId) -> Self {
        Self {
            id,
            lanes: Lanes::default(),
            last_claimed_part: 0,
            unclaimed: Unclaimed::default(),
            lease: None,
            lapses: Lapses::new(),
            dropped: Dropped::default(),
            changed: false,
        }
    }

    /// A copy with no slots or heads.
    pub fn counters(&self) -> Self {
        let counters = |lane| Sequence { recent: Vec::new(), heads: VecDeque::new(), ..self.lanes[lane] };
        Self {
            lanes: Lanes::from_fn(counters),
            lease: self.lease.clone(),
            lapses: self.lapses.clone(),
            dropped: self.dropped.clone(),
            ..*self
        }
    }

    /// Before a drop moves [`Sequence::dropped`] past the heads that have expired since the last.
    pub fn note_lapse(&mut self) {
        let Sequence { dropped, gone, .. } = self.lanes.main;
        if dropped < gone {
            self.lapses.push(dropped..gone);
            self.lapses.drain(..self.lapses.len().saturating_sub(LAPSES_MAX));
        }
    }

    /// What counts against its quota: heads, and the parts that they claim. An unfinished upload does not.
    pub fn bytes(&self) -> u64 {
        self.lanes.main.bytes
    }

    /// How it stands to its quota. Dropped mail keeps no short message out.
    pub fn room(&self, quota: u64, replicas: &Replicas) -> Room {
        let with_dropped = Room::of(self.bytes() + self.dropped.excess(quota, replicas), quota);
        Room::of(self.bytes(), quota).max(with_dropped.min(Room::OnlyShort))
    }

    /// Stops counting what it holds against its quota.
    pub fn forgive(&mut self) {
        self.dropped = Dropped::default();
        let main = &mut self.lanes.main;
        (main.forgiven, main.bytes, self.unclaimed) = (main.last, 0, Unclaimed::default());
    }
}

/// The parts that a mailbox has taken in one day, less those that heads have claimed.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Unclaimed {
    day_ends: ShardTime,
    bytes: u64,
}

impl Unclaimed {
    pub fn bytes_at(&self, time: ShardTime) -> u64 {
        if time < self.day_ends { self.bytes } else { 0 }
    }

    pub fn add(&mut self, time: ShardTime, day: Duration, bytes: u32) {
        if time >= self.day_ends {
            *self = Self { day_ends: time + day, bytes: 0 };
        }
        self.bytes += u64::from(bytes);
    }

    pub fn claim(&mut self, bytes: u32) {
        self.bytes = self.bytes.saturating_sub(bytes.into());
    }
}

/// One lane of one mailbox. It holds the items numbered `gone + 1` to `last`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sequence {
    pub last: u64,
    /// How many have expired or been dropped.
    pub gone: u64,
    /// The number of the last item that the owner dropped.
    pub dropped: u64,
    /// Items up to this number count against no quota.
    pub forgiven: u64,
    /// The sum of [`Slot::charge`] for the other items held.
    pub bytes: u64,
    /// The log index of the oldest item held, if there is one.
    pub oldest_index: u64,
    /// The slots that end at `last` and are not yet in the index.
    #[serde(skip)]
    pub recent: Vec<Slot>,
    /// The heads of the last of those, for the next file of heads.
    #[serde(skip)]
    pub heads: VecDeque<Item>,
}

impl Sequence {
    /// The number of the last slot that is in the index.
    pub fn last_indexed(&self) -> u64 {
        self.last - self.recent.len() as u64
    }

    /// Frees all but the last `count` heads.
    pub fn keep_heads(&mut self, count: usize) {
        if count < self.heads.len() {
            self.heads = self.heads.split_off(self.heads.len() - count);
        }
    }

    pub fn push(&mut self, slot: Slot) {
        if self.last == self.gone {
            self.oldest_index = slot.index;
        }
        self.last += 1;
        if self.last > self.forgiven {
            self.bytes += slot.charge();
        }
        self.recent.push(slot);
    }
}

/// What a lane knows of one item without reading it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    /// Its log index.
    pub index: u64,
    /// The size of its body.
    pub bytes: u32,
    /// The number of its oldest part, or 0 if it has none.
    pub first_part: u64,
    /// The size of its parts' bodies.
    pub part_bytes: u32,
    pub tag: Tag,
    /// The number of the mailbox's record when it was stored.
    pub record: u32,
    /// The index notes this once for each run of slots.
    #[serde(skip)]
    pub copy: Option<HeadCopy>,
}

impl Slot {
    /// Its size with its parts.
    pub fn charge(&self) -> u64 {
        u64::from(self.bytes) + u64::from(self.part_bytes)
    }
}

/// Where the item with some ID is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// Its log index.
    pub index: u64,
    /// Its number in its lane.
    pub number: u64,
    /// The size of its body.
    pub bytes: u32,
}
