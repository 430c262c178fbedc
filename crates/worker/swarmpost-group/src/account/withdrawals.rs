//! The messages that a worker has withdrawn. A fact is never removed, so they share a fixed number, which keep the latest.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

const SHARES: u8 = 128;
/// So many fit a slot of 384 bytes.
const MESSAGES_MAX: usize = 16;

/// One share of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Withdrawals {
    /// Which.
    pub share: u8,
    /// Each message's keyed hash, with the version of its last withdrawal.
    latest: BTreeMap<[u8; 16], u64>,
}

impl Withdrawals {
    /// That one message has been withdrawn.
    pub fn of(message: [u8; 16], version: u64) -> Self {
        Self { share: message[0] % SHARES, latest: [(message, version)].into() }
    }

    /// Their keyed hashes.
    pub fn messages(&self) -> impl Iterator<Item = [u8; 16]> {
        self.latest.keys().copied()
    }

    /// The latest of what both say.
    pub fn merged(&self, other: &Self) -> Self {
        let mut all = Vec::from_iter(self.latest.iter().chain(&other.latest));
        all.sort_by_key(|&(message, version)| Reverse((version, message)));
        let mut latest = BTreeMap::new();
        for (message, version) in all {
            if latest.len() < MESSAGES_MAX {
                latest.entry(*message).or_insert(*version);
            }
        }
        Self { share: self.share, latest }
    }
}
