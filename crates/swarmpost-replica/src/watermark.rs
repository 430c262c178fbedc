//! Proof that a disk has not gone back in time, kept in memory that outlives the process but not a reboot.

use std::collections::BTreeMap;
use std::{io, sync::Arc};

use serde::{Deserialize, Serialize};
use swarmpost_base::{ShardId, codec};
use swarmpost_disk::{Disk, File};
use swarmpost_log::Log;

use crate::GroupId;
use crate::wire::Position;

const VERSION: u8 = 1;
const PATH: &str = "watermarks";
/// Each group has a slot at a fixed place: a CRC-32 of the rest, the version, the watermark, and zeros.
const SLOT_BYTES: usize = 64;

/// Everything that a copy had fsynced before it last replied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermark {
    pub term: u64,
    pub vote: u64,
    pub last: Position,
    pub config_index: u64,
}

impl Watermark {
    /// Whether `log`, whose configuration has `config_index`, has forgotten none of this.
    pub fn is_met_by(&self, log: &Log, config_index: u64) -> bool {
        let state = log.hard_state();
        let remembers_vote =
            state.term > self.term || (state.term == self.term && [0, state.vote].contains(&self.vote));
        let holds_entries = self.last.index < log.snapshot().index
            || log.term(self.last.index).is_ok_and(|term| term == self.last.term);
        remembers_vote && holds_entries && config_index >= self.config_index
    }
}

/// The watermarks of all groups, in one file.
pub struct Watermarks {
    file: Arc<dyn File>,
    /// What the last process left, for copies that have yet to open.
    inherited: BTreeMap<GroupId, Watermark>,
}

impl Watermarks {
    /// Reads the file, and erases the watermarks of groups that are not on the disk.
    pub fn open(runtime: &Arc<dyn Disk>, is_on_disk: impl Fn(GroupId) -> bool) -> io::Result<Self> {
        let (file, bytes) = match runtime.read(PATH)? {
            Some(bytes) => (runtime.open(PATH)?, bytes),
            None => (runtime.create(PATH)?, Vec::new()),
        };
        let mut watermarks = Self { file, inherited: BTreeMap::new() };
        for (slot, group) in bytes.chunks_exact(SLOT_BYTES).zip((0..).map(ShardId)) {
            match decode(slot) {
                Some(watermark) if is_on_disk(group) => drop(watermarks.inherited.insert(group, watermark)),
                Some(_) => watermarks.erase(group)?,
                None => {}
            }
        }
        Ok(watermarks)
    }

    pub fn take_inherited(&mut self, group: GroupId) -> Option<Watermark> {
        self.inherited.remove(&group)
    }

    pub fn write(&self, group: GroupId, watermark: &Watermark) -> io::Result<()> {
        let mut slot = [0; SLOT_BYTES];
        let encoded = codec::encode_versioned(VERSION, watermark);
        slot[4..][..encoded.len()].copy_from_slice(&encoded);
        let checksum = crc32fast::hash(&slot[4..]);
        slot[..4].copy_from_slice(&checksum.to_le_bytes());
        self.file.write_at(&slot, offset(group))
    }

    pub fn erase(&mut self, group: GroupId) -> io::Result<()> {
        self.inherited.remove(&group);
        self.file.write_at(&[0; SLOT_BYTES], offset(group))
    }
}

fn offset(group: GroupId) -> u64 {
    u64::from(group.0) * SLOT_BYTES as u64
}

fn decode(slot: &[u8]) -> Option<Watermark> {
    let (checksum, rest) = slot.split_first_chunk()?;
    let ((version, watermark), _) = codec::decode_prefix::<(u8, Watermark)>(rest).ok()?;
    (u32::from_le_bytes(*checksum) == crc32fast::hash(rest) && version == VERSION).then_some(watermark)
}
