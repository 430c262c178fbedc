//! Giving unused pages back to a disk that may be nearly full.
//!
//! SQLite shrinks a file by moving its last pages into the gaps, and those pass through its log. In one commit that would
//! take as much room as it gives. So a commit that frees much leaves the gaps, and later ones close them in steps.

use crate::{Database, Result, Transaction};

/// Moving these takes about as much room as storing a text does.
const STEP_PAGES_MIN: u32 = 32;
/// A rollback journal holds both places of a page that moves, and some of the pages that point to it.
const ROOM_BYTES_A_PAGE: u64 = 3 * 4096;
/// Values of `auto_vacuum`: each commit closes all gaps, or none.
const FULL: u32 = 1;
const INCREMENTAL: u32 = 2;

impl Transaction<'_> {
    /// Comes last before the commit. Returns whether that leaves pages for [`Database::shrink`].
    pub fn leave_large_gaps(&self) -> Result<bool> {
        self.leave_gaps_over(STEP_PAGES_MIN)
    }

    fn leave_gaps_over(&self, pages: u32) -> Result<bool> {
        let unused = self.database.pragma("freelist_count")?;
        if unused == 0 || !self.can_shrink()? {
            return Ok(false);
        }
        let mode = if unused > pages { INCREMENTAL } else { FULL };
        if self.database.pragma("auto_vacuum")? != mode {
            self.sql().pragma_update(None, "auto_vacuum", mode)?;
        }
        Ok(unused > pages)
    }

    /// One from before version 3 cannot, until it has been rewritten.
    pub(crate) fn can_shrink(&self) -> Result<bool> {
        Ok(self.database.pragma("auto_vacuum")? != 0)
    }

    /// Leaves the pages that `delete` frees as they are, until the store shrinks. Zeroing them takes their size in the log.
    pub(crate) fn without_zeroing(&self, delete: impl FnOnce() -> Result<()>) -> Result<()> {
        self.sql().pragma_update(None, "secure_delete", "FAST")?;
        let deleted = delete();
        self.sql().pragma_update(None, "secure_delete", true)?;
        deleted
    }
}

impl Database {
    /// Closes the gaps. `free_bytes` says how much room the disk has, up to the amount that it is given.
    pub fn shrink(
        &self,
        free_bytes: impl FnOnce(u64) -> u64,
        has_spent_log: impl Fn() -> bool,
    ) -> Result<()> {
        let wanted = u64::from(self.pragma("freelist_count")?) * ROOM_BYTES_A_PAGE;
        let room = free_bytes(wanted).min(wanted);
        let mut pages = (room / ROOM_BYTES_A_PAGE) as u32;
        if room == wanted && self.shrink_by(u32::MAX, &has_spent_log).is_ok() {
            return Ok(());
        }
        loop {
            // The main file is cut short only when its log is emptied.
            self.with_patience(0, || self.empty_log())?;
            if self.pragma("freelist_count")? == 0 {
                return Ok(());
            }
            pages = pages.max(STEP_PAGES_MIN);
            match self.shrink_by(pages, &has_spent_log) {
                // Each step makes room for a larger one.
                Ok(()) => pages += pages / 3,
                Err(_) if pages > STEP_PAGES_MIN => pages /= 4,
                Err(error) => return Err(error),
            }
        }
    }

    fn shrink_by(&self, pages: u32, has_spent_log: impl Fn() -> bool) -> Result<()> {
        self.write_counted(has_spent_log, |tx| {
            if tx.leave_gaps_over(pages)? {
                tx.sql().pragma(None, "incremental_vacuum", pages, |_| Ok(()))?;
            }
            Ok(())
        })
    }

    fn pragma(&self, name: &str) -> Result<u32> {
        Ok(self.connection.pragma_query_value(None, name, |found| found.get(0))?)
    }
}
