//! Noticing that files have been deleted or replaced beneath an open log, or that the disk is failing to read them.

use std::io;

use super::Log;
use crate::base::BASE_NAME;
use crate::{Error, Result};

/// One check in this many lists the whole folder.
const CHECKS_PER_LISTING: u32 = 8;

impl Log {
    /// Fails for good if the last segment is not as this log left it. A lost base is written again, and the entries of a
    /// lost older segment become damaged. It reads no entry, so it may be called every second.
    pub fn check_files(&mut self) -> Result<()> {
        let checked = self.segments.last().map_or(Ok(()), |tail| self.folder.check_reaches(tail));
        let checked = checked.and_then(|()| self.look_for_lost_files());
        match checked {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                self.syncs.fail();
                return Err(Error::Io(error));
            }
            checked => *self.read_failure.get_mut() = checked.err().map(|error| error.to_string()),
        }
        Ok(())
    }

    /// Why the disk as a whole failed a read, until [`Log::check_files`] finds that it works again. That is not damage.
    pub fn read_failure(&self) -> Option<String> {
        self.read_failure.borrow().clone()
    }

    fn look_for_lost_files(&mut self) -> io::Result<()> {
        self.file_checks = self.file_checks.wrapping_add(1);
        if self.read_failure.get_mut().is_some() {
            self.folder.check_disk()?;
        }
        if self.file_checks % CHECKS_PER_LISTING == 1 && self.is_synced() {
            let names = self.folder.list()?;
            let is_lost = |name: String| names.binary_search(&name).is_err();
            let mut closed = self.segments.iter().zip(self.starts.windows(2));
            let lost = closed.find(|(segment, starts)| {
                let first = starts[0].max(self.first_index());
                is_lost(segment.name())
                    && (first..starts[1])
                        .any(|index| !self.patched.contains(&index) && !self.is_damaged(index))
            });
            if let Some((_, starts)) = lost {
                self.damage_ahead.set(Some(starts[0]));
                self.readers.get_mut().clear();
            }
            if is_lost(BASE_NAME.into()) {
                self.scrub_base();
            }
        }
        Ok(())
    }
}
