//! Mail that its owner has dropped. It stays in the log until it expires, so on a disk that is short of room it cannot all be free of the quota.

use serde::{Deserialize, Serialize};
use swarmpost_replica::Replicas;

/// It is counted in lots of this part of the quota, each until its newest head expires.
const LOTS_PER_QUOTA: u64 = 16;

/// The log index of each lot's newest head, and its bytes with their parts. Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dropped(Vec<(u64, u64)>);

impl Dropped {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether an empty mailbox may forget it. That can happen once in each batch of the index, so about 100 times in a retention.
    pub fn is_slight(&self, quota: u64) -> bool {
        self.bytes() <= quota / 1024
    }

    pub fn add(&mut self, index: u64, bytes: u64, quota: u64) {
        // Short messages are never refused for it, so only ever larger lots bound their number.
        let lot_bytes = self.bytes().max(quota) / LOTS_PER_QUOTA;
        let open = self.0.pop_if(|(_, bytes)| *bytes < lot_bytes).map_or(0, |(_, bytes)| bytes);
        self.0.push((index, open + bytes));
    }

    /// Says whether any of it has expired with the log up to `through`.
    pub fn expire(&mut self, through: u64) -> bool {
        self.0.drain(..self.0.partition_point(|(index, _)| *index <= through)).count() > 0
    }

    /// What counts against the quota, if `free_bytes` of it do not. None does while the disk has room to spare.
    pub fn excess(&self, free_bytes: u64, replicas: &Replicas) -> u64 {
        let excess = self.bytes().saturating_sub(free_bytes);
        if excess > 0 && replicas.is_half_full() { excess } else { 0 }
    }

    fn bytes(&self) -> u64 {
        self.0.iter().map(|(_, bytes)| bytes).sum()
    }
}

#[test]
fn a_steady_stream_is_counted_to_within_a_lot_in_few_lots() {
    for (quota, lots_max) in [(100_000, 17), (1000, 80)] {
        let mut dropped = Dropped::default();
        for index in 1..=5000 {
            dropped.add(index, 100, quota);
            dropped.expire(index.saturating_sub(1000));
            let on_disk = 100 * index.min(1000);
            assert!((on_disk..=on_disk + 7000).contains(&dropped.bytes()) && dropped.0.len() <= lots_max);
        }
    }
}
