//! What a member keeps in memory for each mailbox.

use serde::{Deserialize, Serialize};
use swarmpost_base::MailboxId;

use crate::record::Lanes;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mailbox {
    pub id: MailboxId,
    pub lanes: Lanes<Sequence>,
    /// The number of the newest part that a head has claimed. Later ones belong to uploads under way.
    pub last_claimed_part: u64,
    /// Whether the index's copy of this is out of date.
    #[serde(skip)]
    pub changed: bool,
}

impl Mailbox {
    /// A mailbox that holds nothing, having once held `gone` items.
    pub fn new(id: MailboxId, gone: Lanes<u64>) -> Self {
        let lanes =
            Lanes::from_fn(|lane| Sequence { last: gone[lane], gone: gone[lane], ..Sequence::default() });
        Self { id, lanes, last_claimed_part: 0, changed: false }
    }

    /// What counts against its quota.
    pub fn bytes(&self) -> u64 {
        self.lanes.main.bytes + self.lanes.bulk.bytes
    }
}

/// One lane of one mailbox. It holds the items numbered `gone + 1` to `last`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sequence {
    pub last: u64,
    /// How many have expired or been dropped.
    pub gone: u64,
    /// The size of the bodies held.
    pub bytes: u64,
    /// The log index of the oldest item held, if there is one.
    pub oldest_index: u64,
    /// The slots that end at `last` and are not yet in the index.
    #[serde(skip)]
    pub recent: Vec<Slot>,
}

impl Sequence {
    /// The number of the last slot that is in the index.
    pub fn last_indexed(&self) -> u64 {
        self.last - self.recent.len() as u64
    }

    pub fn push(&mut self, slot: Slot) {
        if self.last == self.gone {
            self.oldest_index = slot.index;
        }
        self.last += 1;
        self.bytes += u64::from(slot.bytes);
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
}

/// Where the item with some ID is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// Its log index.
    pub index: u64,
    /// Its number in its lane.
    pub number: u64,
}
