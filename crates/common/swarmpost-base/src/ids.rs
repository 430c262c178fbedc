//! Names for nodes, shards, mailboxes and messages.

use std::{cmp::Ordering, fmt};

use serde::{Deserialize, Serialize};

use crate::PublicKey;

macro_rules! numbered {
    ($(#[$doc:meta])* $name:ident, $prefix:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub u32);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(&format!(concat!($prefix, "{}"), self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }
    };
}

numbered!(
    /// A node, numbered from 1 by the directory when it is admitted. Numbers are never reused.
    NodeId, "n"
);
numbered!(
    /// A failure domain. Nodes on one host share a role and never share a swarm.
    HostId, "h"
);
numbered!(
    /// A fixed slice of the mailbox key space, and the Raft log that holds it.
    ShardId, "shard"
);
numbered!(
    /// Five to seven storage nodes that hold the same shards.
    SwarmId, "swarm"
);

/// Tells one network's data from another's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NetworkId(pub [u8; 8]);

/// A mailbox, named by the key that may read it. It has no `Display`, so that it cannot reach a log.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MailboxId(pub PublicKey);

impl MailboxId {
    /// The key's bytes.
    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0.0
    }
}

impl fmt::Debug for MailboxId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("MailboxId(..)")
    }
}

/// What makes a resend harmless. Random, or keyed so that it reveals nothing; unique within a mailbox.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MessageId(pub [u8; 16]);

/// The order of the bytes, without a call to `memcmp` at each step of a search.
impl Ord for MessageId {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        u128::from_be_bytes(self.0).cmp(&u128::from_be_bytes(other.0))
    }
}

impl PartialOrd for MessageId {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl MessageId {
    /// Its last bytes, by which a reader can tell urgent mail before it has any of it.
    pub fn mark(self) -> [u8; 6] {
        *self.0.last_chunk().expect("an ID has 16 bytes")
    }

    /// How much of a labelled message's ID depends on the label alone.
    pub const LABEL_BYTES: usize = 8;
    /// How much of it depends on the label and on what the message says. The rest stands for its packing.
    pub const CONTENT_BYTES: usize = Self::LABEL_BYTES + 5;

    /// Whether two labelled IDs stand for one message, however each is packed.
    pub fn says_same(self, other: Self) -> bool {
        self.0[..Self::CONTENT_BYTES] == other.0[..Self::CONTENT_BYTES]
    }

    /// All IDs that have this one's label, if it has one.
    pub fn under_same_label(self) -> std::ops::RangeInclusive<Self> {
        let [first, last] = [0, u8::MAX].map(|byte| {
            let mut id = self;
            id.0[Self::LABEL_BYTES..].fill(byte);
            id
        });
        first..=last
    }
}

impl fmt::Debug for MessageId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        data_encoding::HEXLOWER.encode_write(&self.0, f)
    }
}
