//! Tagged tables beside the map and the roster, so that a new field needs no new format.

use std::{collections::BTreeMap, marker::PhantomData};

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use swarmpost_base::codec::{self, DecodeError};

/// A column's tag, and the row.
pub(crate) type Cell = (u8, u64);

/// One tagged table of an [`Annex`], whose rows are `V`. `docs/protocol/map.md` lists the tags in use.
pub struct Column<V>(u8, PhantomData<V>);

impl<V> Column<V> {
    /// The column with `tag`, whose type then never changes.
    pub const fn new(tag: u8) -> Self {
        Self(tag, PhantomData)
    }
}

/// Signed with the rest, and patched row by row. Columns that a reader does not know are kept.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Annex(pub(crate) BTreeMap<Cell, Bytes>);

impl Annex {
    /// Whether it has no row, and so leaves the format as it was before there were annexes.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// One row's value.
    pub fn get<V: DeserializeOwned>(&self, column: Column<V>, row: u64) -> Option<V> {
        codec::decode(self.0.get(&(column.0, row))?).ok()
    }

    /// A column's rows, in order.
    pub fn rows<V: DeserializeOwned>(&self, column: Column<V>) -> impl Iterator<Item = (u64, V)> {
        let cells = self.0.range((column.0, 0)..=(column.0, u64::MAX));
        cells.filter_map(|(&(_, row), value)| Some((row, codec::decode(value).ok()?)))
    }

    /// Sets one row.
    pub fn set<V: Serialize>(&mut self, column: Column<V>, row: u64, value: &V) {
        self.0.insert((column.0, row), codec::encode(value).into());
    }

    /// Removes one row.
    pub fn remove<V>(&mut self, column: Column<V>, row: u64) {
        self.0.remove(&(column.0, row));
    }
}

/// Encodes `body` at `version`. If `tail` holds anything, it follows, and the version is one more.
///
/// So a fleet can be upgraded a node at a time, before anything new is used.
pub fn encode_with_tail<T: Serialize + Default + PartialEq>(
    version: u8,
    body: &impl Serialize,
    tail: &T,
) -> Vec<u8> {
    match *tail == T::default() {
        true => codec::encode_versioned(version, body),
        false => codec::encode_versioned(version + 1, &(body, tail)),
    }
}

/// Decodes what [`encode_with_tail`] wrote.
pub fn decode_with_tail<B: DeserializeOwned, T: DeserializeOwned + Default>(
    version: u8,
    bytes: &[u8],
) -> Result<(B, T), DecodeError> {
    match bytes.first() == Some(&version) {
        true => Ok((codec::decode_versioned(version, bytes)?, T::default())),
        false => codec::decode_versioned(version + 1, bytes),
    }
}
