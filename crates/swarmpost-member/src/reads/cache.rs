//! What jobs have read from the disk, shared by everyone who reads the same mailbox.

use std::collections::BTreeMap;

use swarmpost_base::MailboxId;
use swarmpost_wire::mail::{Item, ItemId, Lane};

use crate::ledger::keys::Generation;
use crate::ledger::{Place, Saved, Slot};

const SLOTS_MAX: usize = 16 * 1024;
const PLACES_MAX: usize = 4096;
const BODY_BYTES_MAX: usize = 8 << 20;
/// About what the table spends on an item, beside its body.
const ITEM_OVERHEAD_BYTES: usize = 384;

/// A ledger, a mailbox, a lane and a number. Under one ledger what they name never changes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key(Generation, MailboxId, u8, u64);

impl Key {
    pub fn new(generation: Generation, mailbox: &MailboxId, lane: Lane, number: u64) -> Self {
        Self(generation, *mailbox, lane as u8, number)
    }
}

/// What the index says of an ID holds only until the ledger's next batch.
pub type IdKey = (Generation, Saved, MailboxId, ItemId);

pub enum Body {
    Read(Item),
    /// A job did not find it intact in its file of heads.
    OnlyInLog,
    /// A job did not find it intact in the log.
    InDoubt,
}

pub struct Cache {
    pub slots: Table<Key, Slot>,
    pub places: Table<IdKey, Option<Place>>,
    pub bodies: Table<Key, Body>,
}

impl Default for Cache {
    fn default() -> Self {
        let bytes = |body: &Body| match body {
            Body::Read(item) => ITEM_OVERHEAD_BYTES + item.body.len(),
            _ => ITEM_OVERHEAD_BYTES,
        };
        Self {
            slots: Table::new(SLOTS_MAX, |_| 1),
            places: Table::new(PLACES_MAX, |_| 1),
            bodies: Table::new(BODY_BYTES_MAX, bytes),
        }
    }
}

/// A map of bounded weight. What has been sent goes before what was read ahead, and the oldest of each first.
pub struct Table<K, V> {
    values: BTreeMap<K, (V, Rank)>,
    ranks: BTreeMap<Rank, K>,
    weigh: fn(&V) -> usize,
    weight: usize,
    weight_max: usize,
    inserted: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    is_unsent: bool,
    arrival: u64,
}

impl<K: Ord + Copy, V> Table<K, V> {
    fn new(weight_max: usize, weigh: fn(&V) -> usize) -> Self {
        Self { values: BTreeMap::new(), ranks: BTreeMap::new(), weigh, weight: 0, weight_max, inserted: 0 }
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.values.get(key).map(|(value, _)| value)
    }

    pub fn insert(&mut self, key: K, value: V) {
        self.remove(&key);
        self.weight += (self.weigh)(&value);
        while self.weight > self.weight_max
            && let Some((_, &first)) = self.ranks.first_key_value()
        {
            self.remove(&first);
        }
        self.inserted += 1;
        let rank = Rank { is_unsent: true, arrival: self.inserted };
        self.ranks.insert(rank, key);
        self.values.insert(key, (value, rank));
    }

    pub fn remove(&mut self, key: &K) {
        if let Some((value, rank)) = self.values.remove(key) {
            self.weight -= (self.weigh)(&value);
            self.ranks.remove(&rank);
        }
    }

    pub fn note_sent(&mut self, key: &K) {
        if let Some((_, rank)) = self.values.get_mut(key).filter(|(_, rank)| rank.is_unsent) {
            self.ranks.remove(rank);
            rank.is_unsent = false;
            self.ranks.insert(*rank, *key);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_has_been_sent_makes_way_before_what_was_read_ahead() {
        let mut table = Table::new(3, |()| 1);
        (1..=3).for_each(|key| table.insert(key, ()));
        table.note_sent(&2);
        table.insert(4, ());
        assert!(table.values.keys().eq(&[1, 3, 4]));
        table.insert(5, ());
        assert!(table.values.keys().eq(&[3, 4, 5]));
    }
}
