//! The items that a mailbox stores, and how requests name them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::limits::{HEAD_BYTES_MAX, PART_BYTES_MAX, PARTS_MAX};
use swarmpost_base::padding::stored_len;
use swarmpost_base::{Extra, MessageId};

#[cfg(doc)]
use super::{Op, Refusal};

/// With [`Op::Parts`]: for each range, where its first part is cut off, if it is.
pub const PART_ENDS: Extra<Vec<Option<u16>>> = Extra::new(24);

/// A mailbox's two sequences.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    /// Small messages, and the heads of large ones.
    #[default]
    Main,
    /// The parts of large messages.
    Bulk,
}

/// One stored unit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Item {
    /// The message that it is, or belongs to.
    pub id: MessageId,
    /// Which piece of that message.
    pub kind: ItemKind,
    /// Sealed end to end, and of a padded length.
    pub body: Bytes,
}

impl Item {
    /// The name under which it is stored once.
    pub fn item_id(&self) -> ItemId {
        ItemId::new(self.id, self.kind)
    }

    pub(super) fn is_valid(&self) -> bool {
        let len = self.body.len();
        len == stored_len(len)
            && match self.kind {
                ItemKind::Head { parts } | ItemKind::LabelledHead { parts } => {
                    parts <= PARTS_MAX && len <= HEAD_BYTES_MAX
                }
                ItemKind::Part { index } => index < PARTS_MAX && len <= PART_BYTES_MAX,
            }
    }
}

/// Which piece of a message an item is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ItemKind {
    /// Goes in the main lane.
    Head {
        /// How many parts must be stored before it; 0 for a small message.
        parts: u16,
    },
    /// Goes in the bulk lane.
    Part {
        /// Its place in the message, from 0.
        index: u16,
    },
    /// In a request only: a head that is stored unless the mailbox has another under its label. See [`Refusal::IdTaken`].
    LabelledHead {
        /// As for [`ItemKind::Head`].
        parts: u16,
    },
}

impl ItemKind {
    /// The lane that holds such items.
    pub fn lane(self) -> Lane {
        match self {
            Self::Head { .. } | Self::LabelledHead { .. } => Lane::Main,
            Self::Part { .. } => Lane::Bulk,
        }
    }
}

/// Names an item within its mailbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ItemId {
    /// The message.
    pub id: MessageId,
    /// The part, or `None` for the head.
    pub part: Option<u16>,
}

impl ItemId {
    /// The name of one piece of message `id`.
    pub fn new(id: MessageId, kind: ItemKind) -> Self {
        let part = match kind {
            ItemKind::Head { .. } | ItemKind::LabelledHead { .. } => None,
            ItemKind::Part { index } => Some(index),
        };
        Self { id, part }
    }
}

/// A head that [`Op::Find`] asks after.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sought {
    /// Its ID.
    pub id: MessageId,
    /// Whether the first head under its label will do, if it is not there itself.
    pub is_labelled: bool,
}

/// A head that is saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Found {
    /// Its ID.
    pub id: MessageId,
    /// Whether the owner has dropped it. Nothing is stored under that ID again until it expires.
    pub is_dropped: bool,
}

/// Consecutive parts of one message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartRange {
    /// The message.
    pub id: MessageId,
    /// The first part wanted.
    pub first: u16,
    /// How many.
    pub count: u16,
    /// How much of the first part the reader already has. Its body is sent from there on.
    pub skip_bytes: u16,
}

impl PartRange {
    /// Whether it names some parts, and none that cannot be.
    pub fn is_valid(&self) -> bool {
        self.count > 0 && self.first.checked_add(self.count).is_some_and(|end| end <= PARTS_MAX)
    }
}
