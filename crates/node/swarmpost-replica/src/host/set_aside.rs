//! The logs that this node has set aside, for an owner that can still make use of their entries.

use std::{io, sync::Arc};

use swarmpost_base::ShardId;
use swarmpost_disk::Disk;
use swarmpost_log::Log;

use super::Replicas;
use super::lifecycle::{Found, SET_ASIDE, look_in_folder};
use crate::{GroupId, Settings};

/// An empty file in the folder of a log that the owner has finished with.
pub const HANDED_OVER: &str = "handed-over";

/// The set-aside folder. It may go to any thread.
#[derive(Clone)]
pub struct SetAside {
    settings: Settings,
    disk: Arc<dyn Disk>,
}

impl Replicas {
    /// The set-aside folder.
    pub fn set_aside_logs(&self) -> SetAside {
        SetAside { settings: self.node.settings.clone(), disk: self.data.clone() }
    }
}

impl SetAside {
    /// The group and name of each log that has not been marked.
    pub fn unmarked(&self) -> Vec<(GroupId, String)> {
        let names = self.disk.list(SET_ASIDE).unwrap_or_default().into_iter();
        names
            .filter(|name| self.disk.size(&format!("{SET_ASIDE}/{name}/{HANDED_OVER}")).is_err())
            .filter_map(|name| Some((ShardId(name.split_once('-')?.0.parse().ok()?), name)))
            .collect()
    }

    /// Opens one, unless it is another network's, group's or node's. Blocks.
    pub fn open(&self, group: GroupId, name: &str) -> swarmpost_log::Result<Option<Box<Log>>> {
        Ok(match look_in_folder(&self.settings, self.disk.clone(), group, &format!("{SET_ASIDE}/{name}"))? {
            Found::Copy { log, .. } => Some(log),
            Found::Nothing | Found::Foreign(_) => None,
        })
    }

    /// Notes that the group has all that it wants of this log. Blocks.
    pub fn mark(&self, name: &str) -> io::Result<()> {
        self.disk.replace(&format!("{SET_ASIDE}/{name}/{HANDED_OVER}"), &[])
    }
}
