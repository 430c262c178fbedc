//! Places in a mailbox's history, and the losses that divide it.

use serde::{Deserialize, Serialize};

/// Bytes that a leader drew for one item: see [`Tag::dated`]. Equal tags mean the same item, and the same items before it.
///
/// Items that were stored before there were tags have the default, all zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tag(pub [u8; 8]);

/// Random bytes that a shard drew when its operator last accepted a loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LossMark(pub [u8; 8]);

/// The time between two of a shard's losses. The default is that before the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Era {
    /// The start of the history of maps. A restore of every node begins a new one.
    pub maps: u64,
    /// The shard's mark.
    pub loss: Option<LossMark>,
}

impl Era {
    /// Whether a swarm in this era has had no loss that somebody who names `known` has yet to hear of.
    pub fn is_known_in(self, known: Self) -> bool {
        self.maps <= known.maps && self.loss == known.loss
    }
}

/// A place in one lane of one mailbox. It is valid at any member that has the same history. The default is the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// The number of the last item passed. Items are numbered from 1, without gaps.
    pub number: u64,
    /// That item's tag. It is not looked at once the item is gone.
    pub tag: Tag,
}

impl Cursor {
    /// The cursor just after item `number`, which was stored before there were tags.
    pub fn untagged(number: u64) -> Self {
        Self { number, tag: Tag::default() }
    }
}

/// Consecutive items of one history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Range {
    /// The number just before the first.
    pub after: u64,
    /// The cursor just after the last. Its tag vouches for them, and for all before them.
    pub through: Cursor,
}
