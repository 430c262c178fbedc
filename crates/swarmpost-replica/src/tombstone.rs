//! What a node keeps of a group that it has given up, so that "gave it up" never looks like "wiped".

use std::collections::BTreeMap;
use std::{io, sync::Arc};

use serde::{Deserialize, Serialize};
use swarmpost_base::{ShardId, codec};
use swarmpost_disk::{Disk, is_unreadable};

use crate::GroupId;
use crate::membership::Membership;
use crate::wire::{Position, Whereabouts};

const VERSION: u8 = 1;
const FOLDER: &str = "tombstones";

/// The configuration that left this node out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tombstone {
    pub membership: Membership,
    /// A committed entry no older than that configuration.
    pub commit: Position,
}

impl Tombstone {
    /// Every readable tombstone. A damaged one makes this node a bad disk for that group, like any other loss.
    pub fn read_all(disk: &Arc<dyn Disk>) -> io::Result<BTreeMap<GroupId, Self>> {
        let mut tombstones = BTreeMap::new();
        for group in numbered(disk, FOLDER)? {
            let bytes = match disk.read(&path(group)) {
                Err(error) if is_unreadable(&error) => None,
                bytes => bytes?,
            };
            tombstones.extend(bytes.and_then(|bytes| Some((group, Self::decode(&bytes)?))));
        }
        Ok(tombstones)
    }

    /// Blocks.
    pub fn write(&self, disk: &Arc<dyn Disk>, group: GroupId) -> io::Result<()> {
        let mut bytes = codec::encode_versioned(VERSION, self);
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        disk.replace(&path(group), &bytes)
    }

    pub fn whereabouts(&self) -> Whereabouts {
        Whereabouts { membership: self.membership.clone(), commit: self.commit, holds: false }
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (encoded, checksum) = bytes.split_last_chunk()?;
        let is_whole = u32::from_le_bytes(*checksum) == crc32fast::hash(encoded);
        codec::decode_versioned(VERSION, encoded).ok().filter(|_| is_whole)
    }
}

/// The groups after which names in `folder` are called.
pub fn numbered(disk: &Arc<dyn Disk>, folder: &str) -> io::Result<Vec<GroupId>> {
    let numbers = disk.list(folder)?.into_iter().filter_map(|name| name.parse().ok());
    Ok(numbers.filter(|number| *number < crate::GROUPS_MAX).map(ShardId).collect())
}

fn path(group: GroupId) -> String {
    format!("{FOLDER}/{}", group.0)
}
