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
const ITEM_OVERHEAD_BYTES: usize = 256;

/// A ledger, a mailbox, a lane and a number. Under one ledger what they name never changes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key(Generation, MailboxId, u8, u64);

impl Key {
    pub fn new(generation: Generation, mailbox: &MailboxId, lane: Lane, number: u64) -> Self {
        Self(generation, *mailbox, lane as u8, number)
    }

    fn after(self, count: usize) -> Self {
        Self(self.0, self.1, self.2, self.3 + count as u64)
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
    pub slots: Runs<Slot>,
    pub places: Table<IdKey, Option<Place>>,
    pub bodies: Runs<Body>,
}

impl Default for Cache {
    fn default() -> Self {
        let bytes = |body: &Body| match body {
            Body::Read(item) => ITEM_OVERHEAD_BYTES + item.body.len(),
            _ => ITEM_OVERHEAD_BYTES,
        };
        Self {
            slots: Runs::new(SLOTS_MAX, |_| 1),
            places: Table::new(PLACES_MAX),
            bodies: Runs::new(BODY_BYTES_MAX, bytes),
        }
    }
}

/// Values for consecutive numbers, kept and dropped together as one job read them. So they may share its buffer.
///
/// A new run replaces those that start within it, and hides the rest of one in which it starts.
pub struct Runs<V> {
    table: Table<Key, Vec<V>>,
    weigh: fn(&V) -> usize,
}

impl<V> Runs<V> {
    fn new(weight_max: usize, weigh: fn(&V) -> usize) -> Self {
        Self { table: Table::new(weight_max), weigh }
    }

    /// The first key of the run that would have `key`, the run, and the place of `key` in it.
    fn locate(&self, key: &Key) -> Option<(Key, &[V], usize)> {
        let (first, kept) = self.table.values.range(..=key).next_back()?;
        let place = usize::try_from(key.3.checked_sub(first.3)?).ok()?;
        (first.after(place) == *key).then_some((*first, &kept.value, place))
    }

    pub fn get(&self, key: &Key) -> Option<&V> {
        self.locate(key).and_then(|(_, run, place)| run.get(place))
    }

    pub fn extend(&mut self, values: impl IntoIterator<Item = (Key, V)>) {
        let mut values = values.into_iter().peekable();
        while let Some((first, value)) = values.next() {
            let mut run = vec![value];
            while let Some((_, value)) = values.next_if(|(key, _)| *key == first.after(run.len())) {
                run.push(value);
            }
            while let Some((&inside, _)) = self.table.values.range(first..first.after(run.len())).next() {
                self.table.remove(&inside);
            }
            let weight = run.iter().map(self.weigh).sum();
            self.table.insert(first, run, weight);
        }
    }

    pub fn insert(&mut self, key: Key, value: V) {
        self.extend([(key, value)]);
    }

    /// A run counts as sent with its last value.
    pub fn note_sent(&mut self, key: &Key) {
        if let Some((first, ..)) = self.locate(key).filter(|(_, run, place)| place + 1 == run.len()) {
            self.table.note_sent(&first);
        }
    }
}

impl Runs<Body> {
    /// Has the next reader of `key` go to the log.
    pub fn remove(&mut self, key: &Key) {
        let Some((first, _, place)) = self.locate(key) else { return };
        if let Some(body) = self.table.values.get_mut(&first).and_then(|kept| kept.value.get_mut(place)) {
            *body = Body::OnlyInLog;
        }
    }
}

/// A map of bounded weight. What has been sent goes before what was read ahead, and the oldest of each first.
pub struct Table<K, V> {
    values: BTreeMap<K, Kept<V>>,
    ranks: BTreeMap<Rank, K>,
    weight: usize,
    weight_max: usize,
    inserted: u64,
}

struct Kept<V> {
    value: V,
    weight: usize,
    rank: Rank,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    is_unsent: bool,
    arrival: u64,
}

impl<K: Ord + Copy, V> Table<K, V> {
    fn new(weight_max: usize) -> Self {
        Self { values: BTreeMap::new(), ranks: BTreeMap::new(), weight: 0, weight_max, inserted: 0 }
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.values.get(key).map(|kept| &kept.value)
    }

    pub fn insert(&mut self, key: K, value: V, weight: usize) {
        self.remove(&key);
        self.weight += weight;
        while self.weight > self.weight_max
            && let Some((_, &first)) = self.ranks.first_key_value()
        {
            self.remove(&first);
        }
        self.inserted += 1;
        let rank = Rank { is_unsent: true, arrival: self.inserted };
        self.ranks.insert(rank, key);
        self.values.insert(key, Kept { value, weight, rank });
    }

    fn remove(&mut self, key: &K) {
        if let Some(Kept { weight, rank, .. }) = self.values.remove(key) {
            self.weight -= weight;
            self.ranks.remove(&rank);
        }
    }

    fn note_sent(&mut self, key: &K) {
        if let Some(Kept { rank, .. }) = self.values.get_mut(key).filter(|kept| kept.rank.is_unsent) {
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
        let mut table = Table::new(3);
        (1..=3).for_each(|key| table.insert(key, (), 1));
        table.note_sent(&2);
        table.insert(4, (), 1);
        assert!(table.values.keys().eq(&[1, 3, 4]));
        table.insert(5, (), 1);
        assert!(table.values.keys().eq(&[3, 4, 5]));
    }

    #[test]
    fn a_run_answers_for_its_own_numbers_alone() {
        let key = |mailbox, number| {
            Key::new(Generation(1), &MailboxId(swarmpost_base::PublicKey([mailbox; 32])), Lane::Main, number)
        };
        let mut runs = Runs::new(100, |_| 1);
        runs.extend([3, 4, 5, 7].map(|number| (key(1, number), number)));
        let found = |mailbox| Vec::from_iter((1..9).filter_map(|number| runs.get(&key(mailbox, number))));
        assert_eq!([0, 1, 2].map(found), [vec![], vec![&3, &4, &5, &7], vec![]]);
        assert_eq!((runs.get(&key(1, 4)), runs.table.values.len()), (Some(&4), 2));
        runs.extend((2..=9).map(|number| (key(1, number), number)));
        assert_eq!((runs.get(&key(1, 8)), runs.table.weight), (Some(&8), 8));
    }
}
