//! What a node keeps of a group that it has given up, so that "gave it up" never looks like "wiped".

use std::collections::BTreeMap;
use std::{io, sync::Arc};

use serde::{Deserialize, Serialize};
use swarmpost_base::{ShardId, codec};
use swarmpost_disk::{Disk, is_unreadable};
use swarmpost_log::{with_checksum, without_checksum};

use crate::gaps::Gaps;
use crate::identity::{History, Identity};
use crate::membership::Membership;
use crate::wire::{Position, Whereabouts};
use crate::{GroupId, Settings};

const VERSION: u8 = 3;
/// Releases 0.2.0 to 0.4.0 recorded no gaps.
const GAPLESS_VERSION: u8 = 2;
/// Release 0.1.0 recorded no identity.
const UNNAMED_VERSION: u8 = 1;
const FOLDER: &str = "tombstones";

/// The configuration that left this node out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tombstone {
    pub identity: Identity,
    pub membership: Membership,
    /// A committed entry no older than that configuration.
    pub commit: Position,
    pub gaps: Gaps,
}

impl Tombstone {
    /// This node's readable tombstones. A damaged one makes it a bad disk for that group, like any other loss.
    pub fn read_all(settings: &Settings, disk: &Arc<dyn Disk>) -> io::Result<BTreeMap<GroupId, Self>> {
        let mut tombstones = BTreeMap::new();
        for group in numbered(disk, FOLDER)? {
            let bytes = match disk.read(&path(group)) {
                Err(error) if is_unreadable(&error) || error.kind() == io::ErrorKind::IsADirectory => None,
                bytes => bytes?,
            };
            let Some(bytes) = bytes.as_deref().and_then(without_checksum) else { continue };
            let tombstone = match codec::decode_versioned::<(Membership, _)>(UNNAMED_VERSION, bytes) {
                // It is from another node's disk.
                Ok((membership, _)) if membership.contains(settings.me) => None,
                Ok((membership, commit)) => {
                    let identity = Identity::new(settings, group, History::default());
                    // If the disk is too full for this, the next start tries again.
                    Some(Self { identity, membership, commit, gaps: Gaps::default() })
                        .inspect(|named| drop(named.write(disk)))
                }
                Err(_) => codec::decode_versioned(GAPLESS_VERSION, bytes)
                    .map(|(identity, membership, commit)| Self {
                        identity,
                        membership,
                        commit,
                        gaps: Gaps::default(),
                    })
                    .or_else(|_| codec::decode_versioned(VERSION, bytes))
                    .ok(),
            };
            let own = tombstone.filter(|found| found.identity.why_foreign(settings, group).is_none());
            tombstones.extend(own.map(|tombstone| (group, tombstone)));
        }
        Ok(tombstones)
    }

    /// Blocks.
    pub fn write(&self, disk: &Arc<dyn Disk>) -> io::Result<()> {
        disk.replace(&path(self.identity.group), &with_checksum(codec::encode_versioned(VERSION, self)))
    }

    /// Blocks.
    pub fn remove(&self, disk: &Arc<dyn Disk>) -> io::Result<()> {
        match disk.remove(&path(self.identity.group)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => disk.sync_folder(FOLDER),
        }
    }

    /// Whether the group was given up under that configuration of `history`, or a later one.
    pub fn buries(&self, history: History, config_index: u64) -> bool {
        self.identity.history.number > history.number
            || (self.identity.history == history && self.membership.index >= config_index)
    }

    /// Whether the log that was given up cannot have had, or come to have, this committed entry.
    pub fn contradicts(&self, history: History, Position { index, term }: Position) -> bool {
        history == self.identity.history
            && (self.gaps.contains(term)
                || (1..term).contains(&self.commit.term) && index <= self.commit.index)
    }

    pub fn whereabouts(&self) -> Whereabouts {
        Whereabouts { membership: self.membership.clone(), commit: self.commit, holds: false, last: None }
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
