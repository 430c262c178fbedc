//! A network's signed bytes, kept in pages so that a new version encodes only the pages that it touches.
//!
//! Joined, they are what the codec makes of the whole, so signatures hold for every release.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bytes::Bytes;
use serde::Serialize;
use swarmpost_base::{HostId, NodeId, SwarmId, codec};

use crate::annex::Cell;

const PAGE_ROWS: u32 = 64;

/// A table's key. Pages are in the order of their keys.
pub(crate) trait Key: Copy + Ord + Serialize {
    /// The keys that share this one's page.
    fn page(self) -> RangeInclusive<Self>;
}

impl Key for u32 {
    fn page(self) -> RangeInclusive<Self> {
        self & !(PAGE_ROWS - 1)..=self | (PAGE_ROWS - 1)
    }
}

macro_rules! numbered_keys {
    ($($name:ident),*) => {$(
        impl Key for $name {
            fn page(self) -> RangeInclusive<Self> {
                Self(*self.0.page().start())..=Self(*self.0.page().end())
            }
        }
    )*};
}
numbered_keys!(NodeId, HostId, SwarmId);

impl Key for [u8; 8] {
    fn page(self) -> RangeInclusive<Self> {
        let (number, rest) = (u64::from_be_bytes(self), u64::MAX >> 5);
        (number & !rest).to_be_bytes()..=(number | rest).to_be_bytes()
    }
}

impl Key for Cell {
    fn page(self) -> RangeInclusive<Self> {
        let rest = u64::from(PAGE_ROWS - 1);
        (self.0, self.1 & !rest)..=(self.0, self.1 | rest)
    }
}

/// A collection that the codec writes as its length, and then its rows in order.
pub(crate) trait Rows<K> {
    fn count(&self) -> usize;
    fn row_keys(&self) -> impl Iterator<Item = K>;
    fn encode_rows(&self, keys: RangeInclusive<K>, bytes: &mut Vec<u8>);
}

impl<K: Key, V: Serialize> Rows<K> for BTreeMap<K, V> {
    fn count(&self) -> usize {
        self.len()
    }

    fn row_keys(&self) -> impl Iterator<Item = K> {
        self.keys().copied()
    }

    fn encode_rows(&self, keys: RangeInclusive<K>, bytes: &mut Vec<u8>) {
        self.range(keys).for_each(|row| codec::encode_onto(&row, bytes));
    }
}

impl<V: Serialize> Rows<u32> for Vec<V> {
    fn count(&self) -> usize {
        self.len()
    }

    fn row_keys(&self) -> impl Iterator<Item = u32> {
        0..self.len() as u32
    }

    fn encode_rows(&self, keys: RangeInclusive<u32>, bytes: &mut Vec<u8>) {
        let rows = self.iter().skip(*keys.start() as usize).take(PAGE_ROWS as usize);
        rows.for_each(|row| codec::encode_onto(row, bytes));
    }
}

/// One collection's encoding, by each page's first key. No page is empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Pages<K> {
    count: usize,
    pages: BTreeMap<K, Bytes>,
}

impl<K> Default for Pages<K> {
    fn default() -> Self {
        Self { count: 0, pages: BTreeMap::new() }
    }
}

impl<K: Key> Pages<K> {
    pub fn of(rows: &impl Rows<K>) -> Self {
        let mut pages = Self::default();
        pages.renew(rows, rows.row_keys());
        pages
    }

    /// Encodes again the pages that have `keys`. No other row may have changed.
    pub fn renew(&mut self, rows: &impl Rows<K>, keys: impl Iterator<Item = K>) {
        self.count = rows.count();
        let mut bytes = Vec::new();
        for first in keys.map(|key| *key.page().start()).collect::<BTreeSet<_>>() {
            bytes.clear();
            rows.encode_rows(first.page(), &mut bytes);
            match bytes.is_empty() {
                true => self.pages.remove(&first),
                false => self.pages.insert(first, Bytes::copy_from_slice(&bytes)),
            };
        }
    }

    pub fn write(&self, bytes: &mut Vec<u8>) {
        codec::encode_onto(&self.count, bytes);
        bytes.reserve(self.pages.values().map(Bytes::len).sum());
        self.pages.values().for_each(|page| bytes.extend_from_slice(page));
    }
}

/// The encodings of one table and of its stamps.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct TablePages<K> {
    pub rows: Pages<K>,
    pub horizon: u64,
    pub stamps: Pages<K>,
}

impl<K> Default for TablePages<K> {
    fn default() -> Self {
        Self { rows: Pages::default(), horizon: 0, stamps: Pages::default() }
    }
}

impl<K: Key> TablePages<K> {
    pub fn write_stamps(&self, bytes: &mut Vec<u8>) {
        codec::encode_onto(&self.horizon, bytes);
        self.stamps.write(bytes);
    }
}

/// Those of every table.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct NetworkPages {
    pub placements: TablePages<u32>,
    pub swarms: TablePages<SwarmId>,
    pub relays: TablePages<NodeId>,
    pub onion_keys: TablePages<NodeId>,
    pub nodes: TablePages<NodeId>,
    pub plans: TablePages<u32>,
    pub hosts: TablePages<HostId>,
    pub departed: TablePages<[u8; 8]>,
    pub map_annex: TablePages<Cell>,
    pub roster_annex: TablePages<Cell>,
}
