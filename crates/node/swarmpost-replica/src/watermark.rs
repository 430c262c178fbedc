//! Proof that a disk has not gone back in time: in memory that outlives the process but not a reboot, and after a clean
//! stop in a note on the disk too.

use std::collections::BTreeMap;
use std::{io, sync::Arc};

use serde::{Deserialize, Serialize};
use swarmpost_base::{ShardId, codec};
use swarmpost_disk::{Disk, File};
use swarmpost_log::{Log, with_checksum, without_checksum};

use crate::GroupId;
use crate::identity::Identity;
use crate::rule::Standing;
use crate::wire::Position;

const VERSION: u8 = 2;
const PATH: &str = "watermarks";
/// Each group has a slot at a fixed place: a CRC-32 of the rest, the version, the proof, and zeros.
const SLOT_BYTES: usize = 128;
const NOTES_PATH: &str = "stopped";

/// How a copy stands, provided that its log meets the watermark.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Proof {
    pub identity: Identity,
    pub standing: Standing,
    pub mark: Watermark,
}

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
    /// The watermarks that the last process left, for copies that have yet to open.
    inherited: BTreeMap<GroupId, Proof>,
    notes: BTreeMap<GroupId, Proof>,
    /// The notes of copies that have yet to open.
    unused_notes: BTreeMap<GroupId, Proof>,
}

impl Watermarks {
    /// Reads the file and the notes, and erases the watermarks of groups that are not on the disk.
    pub fn open(
        data: &Arc<dyn Disk>,
        runtime: &Arc<dyn Disk>,
        is_on_disk: impl Fn(GroupId) -> bool,
    ) -> io::Result<Self> {
        let (file, bytes) = match runtime.read(PATH)? {
            Some(bytes) => (runtime.open(PATH)?, bytes),
            None => (runtime.create(PATH)?, Vec::new()),
        };
        // Release 0.1.0's watermarks are passed over. They name no incarnation, so nothing tells a leftover from the last.
        let mut inherited: BTreeMap<_, _> = slots(&bytes).collect();
        inherited.retain(|group, _| is_on_disk(*group));
        let mut notes = read_notes(data).unwrap_or_default();
        notes.retain(|group, _| is_on_disk(*group));
        file.truncate(0)?;
        let watermarks = Self { file, inherited, unused_notes: notes.clone(), notes };
        watermarks.inherited.values().try_for_each(|proof| watermarks.write(proof))?;
        Ok(watermarks)
    }

    /// The watermark and the note that the last process left. Each serves one opening.
    pub fn take_inherited(&mut self, group: GroupId) -> (Option<Proof>, Option<Proof>) {
        (self.inherited.remove(&group), self.unused_notes.remove(&group))
    }

    /// The notes that were on the disk at the start.
    pub fn notes(&self) -> &BTreeMap<GroupId, Proof> {
        &self.notes
    }

    pub fn write(&self, proof: &Proof) -> io::Result<()> {
        let mut slot = [0; SLOT_BYTES];
        let encoded = codec::encode_versioned(VERSION, proof);
        slot[4..][..encoded.len()].copy_from_slice(&encoded);
        let checksum = crc32fast::hash(&slot[4..]);
        slot[..4].copy_from_slice(&checksum.to_le_bytes());
        self.file.write_at(&slot, offset(proof.identity.group))
    }

    pub fn erase(&mut self, group: GroupId) -> io::Result<()> {
        self.take_inherited(group);
        self.file.write_at(&[0; SLOT_BYTES], offset(group))
    }
}

/// Blocks.
pub fn write_notes(data: &Arc<dyn Disk>, notes: &BTreeMap<GroupId, Proof>) -> io::Result<()> {
    data.replace(NOTES_PATH, &with_checksum(codec::encode_versioned(VERSION, notes)))
}

/// Notes that cannot be read only leave their copies suspects.
fn read_notes(data: &Arc<dyn Disk>) -> Option<BTreeMap<GroupId, Proof>> {
    codec::decode_versioned(VERSION, without_checksum(&data.read(NOTES_PATH).ok()??)?).ok()
}

fn offset(group: GroupId) -> u64 {
    u64::from(group.0) * SLOT_BYTES as u64
}

/// The intact slots.
fn slots(bytes: &[u8]) -> impl Iterator<Item = (GroupId, Proof)> {
    (0..).map(ShardId).zip(bytes.chunks_exact(SLOT_BYTES)).filter_map(move |(group, slot)| {
        let (checksum, rest) = slot.split_first_chunk()?;
        let ((found, value), _) = codec::decode_prefix::<(u8, Proof)>(rest).ok()?;
        (u32::from_le_bytes(*checksum) == crc32fast::hash(rest) && found == VERSION).then_some((group, value))
    })
}
