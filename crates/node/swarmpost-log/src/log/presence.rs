//! Noticing that files have been deleted or replaced beneath an open log, or that the disk is failing to read them.

use std::{io, sync::atomic::Ordering::Relaxed};

use super::Log;
use crate::{Error, Result};

impl Log {
    /// Fails for good if the last segment is not as this log left it. That is cheap enough to ask every second.
    ///
    /// If [`Log::survey`] has raised a doubt, a lost or replaced base is written again, and the entries of a lost older segment
    /// become damaged.
    pub fn check_files(&mut self) -> Result<()> {
        let checked = self.check_tail().and_then(|()| Ok(self.look_for_lost_files()?));
        self.read_failure.replace(checked.as_ref().err().map(ToString::to_string));
        checked.or_else(|error| self.syncs.check().map_err(|_| error))
    }

    /// Work for another thread, which looks at every file and reads no entry. The next [`Log::check_files`] judges any that has changed.
    pub fn survey(&self) -> impl FnOnce() + Send + use<> {
        let (folder, base, doubts) = (self.folder.clone(), self.base.clone(), self.doubts_files.clone());
        let (closed, tail) = (self.closed_stamps(), self.segments.last().copied());
        move || {
            let is_as_left = tail.is_none_or(|tail| folder.open(&tail.name()).is_ok())
                && base.is_in_place(&folder)
                && closed.iter().all(|(segment, stamp)| {
                    folder
                        .disk
                        .change_stamp(&folder.path(&segment.name()))
                        .is_ok_and(|now| Some(now) == *stamp)
                });
            doubts.fetch_or(!is_as_left, Relaxed);
        }
    }

    /// Also called before the last segment is opened again or closed, after which nothing would show that it was replaced.
    pub(super) fn check_tail(&mut self) -> Result<()> {
        let checked =
            self.segments.last().map_or(Ok(()), |tail| self.folder.check_reaches(tail, tail.size_bytes));
        if checked.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::NotFound) {
            self.syncs.fail();
        }
        checked.map_err(Error::Io)
    }

    /// Why the disk as a whole failed a read, until [`Log::check_files`] finds that it works again. That is not damage.
    pub fn read_failure(&self) -> Option<String> {
        self.read_failure.borrow().clone()
    }

    fn look_for_lost_files(&mut self) -> io::Result<()> {
        if self.read_failure.get_mut().is_some() {
            self.folder.check_disk()?;
        }
        // This log writes to the last segment itself, so no job could tell whose write has changed it.
        self.segments.len().checked_sub(1).into_iter().for_each(|tail| self.look_for_overwrite(tail));
        if self.doubts_files.swap(false, Relaxed) {
            // Its size alone does not show that the disk has become read-only.
            self.segments.last().map(|tail| self.folder.open(&tail.name())).transpose()?;
            let names = self.folder.list()?;
            let mut closed = self.segments.iter().zip(self.starts.windows(2));
            let lost = closed.find(|(segment, starts)| {
                let first = starts[0].max(self.first_index());
                names.binary_search(&segment.name()).is_err()
                    && (first..starts[1])
                        .any(|index| !self.patched.contains(&index) && !self.is_damaged(index))
            });
            if let Some((_, starts)) = lost {
                self.damage_ahead.set(Some(starts[0]));
                self.readers.get_mut().clear();
            }
            self.look_for_overwrites();
            // A busy log always has some fsync running, so only one that replaces the base is a reason not to look.
            if !self.syncs.is_replacing_base() && !self.base.is_in_place(&self.folder) {
                self.rewrite_base();
            }
        }
        Ok(())
    }
}
