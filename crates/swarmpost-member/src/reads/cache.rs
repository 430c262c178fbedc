//! Recently read heads, shared by everyone who reads the same mailbox.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use swarmpost_wire::mail::Item;

use crate::ledger::keys::Generation;

const BYTES_MAX: usize = 4 << 20;
/// About what the table spends on an item, beside its body.
const ITEM_OVERHEAD_BYTES: usize = 128;

/// A ledger and a log index. Under one ledger an entry never changes.
pub type Key = (Generation, u64);

#[derive(Default)]
pub struct Cache {
    items: BTreeMap<Key, Item>,
    oldest_first: VecDeque<Key>,
    bytes: usize,
}

impl Cache {
    pub fn get(&self, key: Key) -> Option<Item> {
        self.items.get(&key).cloned()
    }

    pub fn insert(&mut self, key: Key, item: &Item) {
        // A copy, since the body may be a slice that keeps a far larger buffer alive.
        self.items.insert(key, Item { body: Bytes::copy_from_slice(&item.body), ..*item });
        self.oldest_first.push_back(key);
        self.bytes += item.body.len() + ITEM_OVERHEAD_BYTES;
        while self.bytes > BYTES_MAX
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.bytes -= self.items.remove(&oldest).map_or(0, |item| item.body.len() + ITEM_OVERHEAD_BYTES);
        }
    }
}
