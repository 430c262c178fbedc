//! A **deposit** is a sealed copy of a mailbox's lock. Directory nodes keep them, so that no loss of swarms undoes a lock.
//!
//! It opens only to whoever knows the address, and so could fetch the lock anyway. The directory learns no mailbox from it.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, ShardId, codec, crypto::Cipher};

use crate::peer::PeerFrame;
use crate::record::SignedRecord;

const VERSION: u8 = 1;

/// The ticket of an empty answer that nobody asked for: the operator has added deposits, so the shard should ask again.
pub const NEWS: u64 = 0;

/// The same lock always makes the same one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Deposit {
    name: [u8; 16],
    sealed: Bytes,
}

impl Deposit {
    /// Seals a mailbox's lock.
    pub fn new(mailbox: &MailboxId, lock: &SignedRecord) -> Self {
        Self { name: name(mailbox), sealed: cipher(mailbox).seal([0; 12], &[], codec::encode(lock)).into() }
    }

    /// That lock, unless this is damaged or another mailbox's.
    pub fn open(&self, mailbox: &MailboxId) -> Option<SignedRecord> {
        codec::decode(&cipher(mailbox).open([0; 12], &[], &self.sealed)?).ok()
    }
}

fn name(mailbox: &MailboxId) -> [u8; 16] {
    *blake3::derive_key("swarmpost 6 deposit name", mailbox.as_bytes())
        .first_chunk()
        .expect("a hash has 32 bytes")
}

/// A repeated nonce shows only that two deposits are equal, which is what they are compared for.
fn cipher(mailbox: &MailboxId) -> Cipher {
    Cipher::aes_256_gcm_siv(&blake3::derive_key("swarmpost 6 deposit key", mailbox.as_bytes()))
}

/// Some of one shard's. A mailbox may have several, since only a leader that knows it can merge them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deposits(pub BTreeSet<Deposit>);

impl Deposits {
    /// One mailbox's.
    pub fn of(&self, mailbox: &MailboxId) -> impl Iterator<Item = &Deposit> + use<'_> {
        (!self.0.is_empty()).then(|| name(mailbox)).into_iter().flat_map(|name| self.named(name))
    }

    /// Whether any is for the same mailbox as `other`.
    pub fn has_mailbox_of(&self, other: &Deposit) -> bool {
        self.named(other.name).next().is_some()
    }

    /// Tells these from any others.
    pub fn digest(&self) -> u64 {
        u64::from_le_bytes(
            *blake3::hash(&codec::encode(self)).as_bytes().first_chunk().expect("a hash has 32 bytes"),
        )
    }

    /// Removes one mailbox's.
    pub fn forget(&mut self, mailbox: &MailboxId) {
        Vec::from_iter(self.of(mailbox).cloned()).iter().for_each(|one| _ = self.0.remove(one));
    }

    fn named(&self, name: [u8; 16]) -> impl Iterator<Item = &Deposit> {
        self.0.range(Deposit { name, sealed: Bytes::new() }..).take_while(move |one| one.name == name)
    }
}

/// What a shard's leader asks a directory node to do. It may be nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// Locks that the shard has committed.
    pub add: Vec<Deposit>,
    /// Deposits that those have taken in.
    pub remove: Vec<Deposit>,
}

/// What a directory node has on its disk for one shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stock {
    /// All of them.
    pub deposits: Deposits,
    /// If so, it takes none for a new mailbox.
    pub is_full: bool,
}

/// A leader's [`Change`], or the [`Stock`] that answers it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slip<T> {
    /// The leader's.
    pub shard: ShardId,
    /// An answer has its question's.
    pub ticket: u64,
    /// What it says.
    pub body: T,
}

impl<T: Serialize + serde::de::DeserializeOwned> Slip<T> {
    /// The frame that carries it.
    pub fn frame(&self) -> PeerFrame {
        PeerFrame::Deposits(codec::encode_versioned(VERSION, self).into())
    }

    /// Reads that frame's payload.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        codec::decode_versioned(VERSION, bytes).ok()
    }
}
