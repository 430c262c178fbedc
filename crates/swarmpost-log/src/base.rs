//! The base file: the snapshot, and which segments follow it. A folder without one holds no log.

use serde::{Deserialize, Serialize};
use swarmpost_base::codec;

use crate::record::{self, Position};
use crate::{Error, HardState, Result, Snapshot};

/// Covers every file in the folder.
const FORMAT_VERSION: u8 = 1;
pub const BASE_NAME: &str = "base";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Base {
    pub salt: u32,
    /// The number of the first segment after the last reset. Segments of any other epoch are leftovers.
    pub epoch: u64,
    pub first_segment: u64,
    /// The end of the log when this was written, which is synced before the base replaces the last one.
    pub synced: Position,
    /// The hard state at that position.
    pub hard_state: HardState,
    pub snapshot: Snapshot,
}

impl Base {
    /// Two copies, since no peer can repair a base.
    pub fn encode(&self) -> Vec<u8> {
        record::with_checksum(codec::encode_versioned(FORMAT_VERSION, self)).repeat(2)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let (first, second) = bytes.split_at(bytes.len() / 2);
        let intact = record::without_checksum(first).or_else(|| record::without_checksum(second));
        let intact = intact.ok_or_else(|| Error::Unreadable("both copies of the base are damaged".into()))?;
        codec::decode_versioned(FORMAT_VERSION, intact).map_err(Error::Version)
    }

    pub fn is_whole(bytes: &[u8]) -> bool {
        let (first, second) = bytes.split_at(bytes.len() / 2);
        first == second && record::without_checksum(first).is_some()
    }
}
