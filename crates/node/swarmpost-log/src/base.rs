//! The base file: the snapshot, and which segments follow it. A folder without one holds no log.

use std::io;

use serde::{Deserialize, Serialize};
use swarmpost_base::codec;

use crate::folder::Folder;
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

    /// The first intact copy, or `None` if there is no base.
    pub fn read(folder: &Folder) -> Result<Option<Self>> {
        let file = match folder.open(BASE_NAME) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        let size = file.size()? as usize;
        for (offset, length) in [(0, size / 2), (size / 2, size - size / 2)] {
            let copy = folder.read_if_readable(&*file, offset, length)?;
            if let Some(intact) = copy.as_deref().and_then(record::without_checksum) {
                return codec::decode_versioned(FORMAT_VERSION, intact).map(Some).map_err(Error::Version);
            }
        }
        Err(Error::Unreadable("both copies of the base are damaged".into()))
    }

    /// Whether the file begins as this base does. That tells it from another log's, and from one that needs other segments.
    pub fn is_in_place(&self, folder: &Folder) -> bool {
        let start = codec::encode_versioned(FORMAT_VERSION, &(self.salt, self.epoch, self.first_segment));
        let mut found = vec![0; start.len()];
        folder.open(BASE_NAME).and_then(|file| file.read_at(&mut found, 0)).is_ok() && found == start
    }

    pub fn is_whole(bytes: &[u8]) -> bool {
        let (first, second) = bytes.split_at(bytes.len() / 2);
        first == second && record::without_checksum(first).is_some()
    }
}
