//! The logs that a group cannot use, but that may hold the last copy of something. Only the operator deletes them, unless
//! they were merely unchecked, or are only ends.

use std::io;
use std::sync::{Arc, Mutex};

use swarmpost_base::ShardId;
use swarmpost_disk::Disk;
use swarmpost_log::{Error, Log, if_readable};

use super::lifecycle::{Found, log_config, look_in_folder};
use crate::group::Overwritten;
use crate::{GroupId, History, Settings};

pub const SET_ASIDE: &str = "set-aside";
/// A file in the folder of a log whose group has all that it wants of it. It holds the owner's receipt, if there is one.
pub const MARK: &str = "handed-over";
/// The owner's note of what is left, while the group cannot take it all yet.
pub const PART_MARK: &str = "handed-over-in-part";
/// Ends the name of a log that would have been deleted, but for a cold start that it missed.
pub const UNCHECKED: &str = "-unchecked";
/// Ends the name of one that is only the [overwritten](Overwritten) end of another.
const END: &str = "-end";

/// The set-aside folder. It may go to any thread.
#[derive(Clone)]
pub struct SetAside {
    settings: Settings,
    disk: Arc<dyn Disk>,
    /// Opening a log tidies its folder, so jobs take turns at that.
    opening: Arc<Mutex<()>>,
}

impl SetAside {
    pub(super) fn new(settings: Settings, disk: Arc<dyn Disk>) -> Self {
        Self { settings, disk, opening: Arc::default() }
    }

    /// The group and name of each log.
    pub fn all(&self) -> impl Iterator<Item = (GroupId, String)> + use<> {
        let names = self.disk.list(SET_ASIDE).unwrap_or_default().into_iter();
        names.filter_map(|name| Some((group_of(&name)?, name)))
    }

    /// The group and name of each log that has not been marked.
    pub fn unmarked(&self) -> Vec<(GroupId, String)> {
        self.all().filter(|(_, name)| self.is_unmarked(name)).collect()
    }

    /// Whether one of those `counts`, or the folder cannot be listed.
    pub fn may_have_unmarked(&self, counts: impl Fn(&str) -> bool) -> bool {
        let Ok(names) = self.disk.list(SET_ASIDE) else { return true };
        names.iter().any(|name| group_of(name).is_some() && counts(name) && self.is_unmarked(name))
    }

    /// It may also have been deleted.
    pub fn is_unmarked(&self, name: &str) -> bool {
        let files = self.disk.list(&format!("{SET_ASIDE}/{name}"));
        !files.is_ok_and(|files| files.is_empty() || files.iter().any(|file| file == MARK))
    }

    /// Opens one, unless it is another network's, group's or node's. Blocks.
    pub fn open(&self, group: GroupId, name: &str) -> swarmpost_log::Result<Option<(Box<Log>, History)>> {
        let _turn = self.opening.lock();
        Ok(match look_in_folder(&self.settings, self.disk.clone(), group, &format!("{SET_ASIDE}/{name}"))? {
            Found::Copy { log, recorded, .. } => Some((log, recorded.identity.history)),
            Found::Nothing | Found::Foreign(_) => None,
        })
    }

    /// Whether a log is here only until it is known to hold nothing that its group has lost.
    pub fn is_unchecked(name: &str) -> bool {
        name.ends_with(UNCHECKED)
    }

    /// Whether a log is only the end of another, which no snapshot describes and which may never have been committed.
    pub fn is_end(name: &str) -> bool {
        name.ends_with(END)
    }

    /// Writes such a log. Blocks.
    pub(crate) fn keep_end(&self, group: GroupId, end: Overwritten, salt: u32) -> swarmpost_log::Result<()> {
        let _turn = self.opening.lock();
        let folder = format!("{SET_ASIDE}/{}-{salt}{END}", group.0);
        let config = log_config(&self.settings);
        let write = || {
            let mut log =
                Log::create(self.disk.clone(), &folder, config, salt, end.before, end.state.clone())?;
            log.append(&end.entries, end.state)?;
            while let Some(sync) = log.begin_sync() {
                log.end_sync(sync())?;
            }
            Ok(())
        };
        // It is tried again under another name.
        write().inspect_err(|_| {
            Log::destroy(self.disk.clone(), &folder)().and_then(|_| self.disk.remove_folder(&folder)).ok();
        })
    }

    /// Deletes a log of either kind. Blocks.
    pub fn delete(&self, name: &str) -> io::Result<()> {
        let _turn = self.opening.lock();
        let folder = format!("{SET_ASIDE}/{name}");
        Log::destroy(self.disk.clone(), &folder)()?;
        self.disk.remove_folder(&folder)
    }

    /// Keeps the owner's `note` of what the group cannot take yet. Blocks.
    pub fn mark_in_part(&self, name: &str, note: &[u8]) -> io::Result<()> {
        self.disk.replace(&format!("{SET_ASIDE}/{name}/{PART_MARK}"), note)
    }

    /// That note, unless it is damaged. Blocks.
    pub fn part_mark(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        let (folder, _turn) = (format!("{SET_ASIDE}/{name}"), self.opening.lock());
        Ok(if_readable(&self.disk, &folder, || self.disk.read(&format!("{folder}/{PART_MARK}")))?.flatten())
    }

    /// Notes that the group has all that it wants of this log. Blocks.
    pub fn mark(&self, name: &str, receipt: &[u8]) -> swarmpost_log::Result<()> {
        let path = format!("{SET_ASIDE}/{name}/{MARK}");
        match self.disk.replace(&path, receipt).map_err(Error::from) {
            // It may still take an empty file.
            Err(Error::Full) => Ok(self.disk.replace(&path, &[])?),
            result => result,
        }
    }

    /// The receipt in that mark. Blocks.
    pub fn receipt(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        self.disk.read(&format!("{SET_ASIDE}/{name}/{MARK}"))
    }

    /// Takes both marks away, since the group has lost what it took. Blocks.
    pub fn unmark(&self, name: &str) -> io::Result<()> {
        let folder = format!("{SET_ASIDE}/{name}");
        let files = self.disk.list(&folder)?;
        for mark in [PART_MARK, MARK].into_iter().filter(|mark| files.iter().any(|file| file == mark)) {
            self.disk.remove(&format!("{folder}/{mark}"))?;
            self.disk.sync_folder(&folder)?;
        }
        Ok(())
    }
}

fn group_of(name: &str) -> Option<GroupId> {
    Some(ShardId(name.split_once('-')?.0.parse().ok()?))
}
