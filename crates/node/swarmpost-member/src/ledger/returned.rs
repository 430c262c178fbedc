//! The lost mail that has come back. A shard forgets an ID with its mail, and a late hand-over would then revive that mail.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, MessageId};
use xxhash_rust::xxh3::xxh3_64;

/// More than a full shard has. After a loss any sender can call its mail a resend, so there must be a limit. Mail past it may come twice.
const COUNT_MAX: usize = 1 << 20;

/// Stands for a message in its mailbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Print([u8; 8]);

impl Print {
    pub fn of(mailbox: &MailboxId, id: MessageId) -> Self {
        Self(xxh3_64(&[&mailbox.0.0[..], &id.0].concat()).to_le_bytes())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Returned {
    /// The log index at which each came back.
    indexes: BTreeMap<Print, u64>,
    /// The log index of the last change.
    changed_at: u64,
}

impl Returned {
    pub fn index_of(&self, print: Print) -> Option<u64> {
        self.indexes.get(&print).copied()
    }

    pub fn is_empty(&self) -> bool {
        self.indexes.is_empty()
    }

    pub(super) fn has_changed_since(&self, index: u64) -> bool {
        self.changed_at > index
    }

    pub(super) fn add(&mut self, at: u64, heads: Vec<(Print, u64)>) {
        let room = COUNT_MAX.saturating_sub(self.indexes.len());
        self.indexes.extend(heads.into_iter().take(room));
        self.changed_at = self.changed_at.max(at);
    }

    /// Keeps those whose log indexes pass.
    pub(super) fn retain(&mut self, at: u64, stays: impl Fn(u64) -> bool) {
        if !self.indexes.values().all(|&index| stays(index)) {
            self.indexes.retain(|_, index| stays(*index));
            self.changed_at = at;
        }
    }
}
