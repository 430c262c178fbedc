//! The file that bounds a restart's replay between two batches: when it is due, and its format.
//!
//! Batches must be large, so that a mailbox's heads lie together. Each checkpoint replaces the last, and merges nothing.

use std::{io, time::Duration};

use serde::{Serialize, de::DeserializeOwned};
use swarmpost_base::{Moment, codec};
use xxhash_rust::xxh3::xxh3_64;

use crate::index::Index;
use crate::ledger::Checkpoint;

const VERSION: u8 = 5;
const VERSION_WITHOUT_DROPS: u8 = 4;
/// A cheap disk reads this much log in under a second.
const LOG_BYTES: u64 = 8 << 20;
/// Short messages make one due this many times between two batches.
const PER_BATCH: usize = 8;
/// A disk that takes more log in this time also reads it sooner.
const INTERVAL_MIN: Duration = Duration::from_secs(5);

/// What has been applied since the last checkpoint or batch.
pub struct Checkpoints {
    items: usize,
    items_max: usize,
    bytes: u64,
    not_before: Moment,
}

impl Checkpoints {
    pub fn new(batch_items: usize) -> Self {
        Self { items: 0, items_max: batch_items / PER_BATCH, bytes: 0, not_before: Moment(0) }
    }

    pub fn note_applied(&mut self, items: usize, bytes: u64) {
        self.items += items;
        self.bytes += bytes;
    }

    pub fn note_written(&mut self, now: Moment) {
        (self.items, self.bytes, self.not_before) = (0, 0, now + INTERVAL_MIN);
    }

    pub fn due_at(&self) -> Option<Moment> {
        (self.items >= self.items_max || self.bytes >= LOG_BYTES).then_some(self.not_before)
    }
}

pub fn write(index: &dyn Index, checkpoints: &[Checkpoint]) -> io::Result<()> {
    let dropped = Vec::from_iter(checkpoints.iter().map(|checkpoint| &checkpoint.dropped));
    index.write_checkpoint(&seal(VERSION, &(checkpoints, dropped)))
}

/// None if the file is missing or damaged. The log has it all.
pub fn read(index: &dyn Index) -> Vec<Checkpoint> {
    let bytes = index.read_checkpoint().ok().flatten().unwrap_or_default();
    let Some((mut checkpoints, dropped)) = unseal::<(Vec<Checkpoint>, Vec<_>)>(VERSION, &bytes) else {
        return unseal(VERSION_WITHOUT_DROPS, &bytes).unwrap_or_default();
    };
    checkpoints.iter_mut().zip(dropped).for_each(|(checkpoint, dropped)| checkpoint.dropped = dropped);
    checkpoints
}

/// `value`, between a version and a checksum.
pub fn seal(version: u8, value: &impl Serialize) -> Vec<u8> {
    let mut bytes = codec::encode_versioned(version, value);
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes
}

pub fn unseal<T: DeserializeOwned>(version: u8, bytes: &[u8]) -> Option<T> {
    let intact = bytes.split_last_chunk().filter(|(content, sum)| xxh3_64(content).to_le_bytes() == **sum);
    codec::decode_versioned(version, intact?.0).ok()
}
