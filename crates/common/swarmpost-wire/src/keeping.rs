//! What a swarm itself says of a record: when it took it, and what its mirrors in other swarms have shown.

use serde::{Deserialize, Serialize};
use swarmpost_base::{Extra, MailboxId, codec};

use crate::mail::Era;
use crate::record::RecordId;

/// In a put. Only then does its answer have a [`RECEIPT`].
pub const WANTS_RECEIPT: Extra<()> = Extra::new(25);
/// In that answer: for the record in force.
pub const RECEIPT: Extra<Receipt> = Extra::new(25);

/// How a swarm keeps the record in force. The last page of an answer has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keeping {
    /// For that record.
    pub receipt: Receipt,
    /// The era in which the record is known to lack no removal that was called done.
    pub whole_in: Option<Era>,
    /// Whether it has shut somebody out, and no mirror has heard so yet. The swarm's loss would then undo that unnoticed.
    pub awaits_mirror: bool,
}

/// Orders the eras of one shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Age {
    /// As [`Era::maps`].
    pub maps: u64,
    /// The number of the history of the shard's log.
    pub history: u64,
}

/// A leader's word that a record was in force in an era. Of two rivals, the one from the earlier era is the real one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The record.
    pub record: RecordId,
    /// The era.
    pub age: Age,
    mac: [u8; 16],
}

impl Receipt {
    /// Makes one with a `key` that only storage nodes have.
    pub fn new(key: &[u8; 32], mailbox: &MailboxId, record: RecordId, age: Age) -> Self {
        let key = blake3::derive_key("swarmpost 5 record receipt", key);
        let mac = blake3::keyed_hash(&key, &codec::encode(&(mailbox, record, age)));
        Self { record, age, mac: *mac.as_bytes().first_chunk().expect("a hash has 32 bytes") }
    }

    /// Whether it was made with `key`, for this mailbox.
    pub fn is_made_with(&self, key: &[u8; 32], mailbox: &MailboxId) -> bool {
        // Hashes are compared in constant time.
        blake3::hash(&self.mac) == blake3::hash(&Self::new(key, mailbox, self.record, self.age).mac)
    }
}
