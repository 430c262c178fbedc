//! Getting what was deleted out of the store's files.
//!
//! A commit only adds to the log, and the old pages stay for as long as anybody reads a view that has them. So a
//! deletion leaves a mark, and whichever process ends its transaction last finishes the job, even after a crash.

use rusqlite::{OptionalExtension, ffi};

use crate::{Database, Error, Result, Setting, Transaction};

/// Each sealing of it differs, which tells one deletion from the next.
const MARK: Setting<()> = Setting::new("erasing");
/// Others' usual transactions fit into this.
const READER_WAIT_MS: u32 = 500;

impl Transaction<'_> {
    /// Notes that this transaction deletes something which must not stay in the files.
    pub fn erase_after_commit(&self) -> Result<()> {
        self.set_setting(MARK, &())
    }

    /// Whether [`Database::finish_erasing`] has caught up with every deletion.
    pub fn is_erased(&self) -> Result<bool> {
        Ok(self.database.erasing_mark()?.is_none())
    }
}

impl Database {
    /// Overwrites what has been deleted, if that is still to do. It fails at once while another transaction is open.
    pub fn finish_erasing(&self, has_spent_log: impl Fn() -> bool) -> Result<()> {
        let Some(mark) = self.erasing_mark()? else { return Ok(()) };
        let sql = "DELETE FROM settings WHERE name = ? AND sealed = ?";
        self.with_patience(0, || {
            self.empty_log()?;
            self.write_counted(has_spent_log, |tx| tx.run(sql, (MARK.to_string(), mark)))
        })
    }

    /// Empties the log after a short wait for other transactions, or else leaves that to whichever of them ends last.
    pub fn empty_log_soon(&self, has_spent_log: impl Fn() -> bool) -> Result<()> {
        // A reader that has outlasted one wait may be suspended, and must not cost each commit another.
        let wait_ms = if self.erasing_mark()?.is_some() { 0 } else { READER_WAIT_MS };
        self.with_patience(wait_ms, || self.empty_log()).or_else(|_| {
            self.write_counted(&has_spent_log, |tx| tx.erase_after_commit())?;
            self.finish_erasing(has_spent_log)
        })
    }

    /// Only a writer can know that its commit will be the first in the log.
    pub(crate) fn write_counted(
        &self,
        has_spent_log: impl Fn() -> bool,
        work: impl FnOnce(&Transaction) -> Result<()>,
    ) -> Result<()> {
        let tx = self.write()?;
        if has_spent_log() {
            tx.count_log()?;
        }
        work(&tx).and_then(|()| tx.commit())
    }

    pub(crate) fn with_patience(&self, wait_ms: u32, work: impl FnOnce() -> Result<()>) -> Result<()> {
        let usual: u32 = self.connection.pragma_query_value(None, "busy_timeout", |found| found.get(0))?;
        self.connection.pragma_update(None, "busy_timeout", wait_ms)?;
        let result = work();
        self.connection.pragma_update(None, "busy_timeout", usual)?;
        result
    }

    /// Moves all commits into the main file, and empties the log.
    pub fn empty_log(&self) -> Result<()> {
        // A checkpoint that others have held up says so in its row, and not as an error.
        // The web app's SQLite has no such log, and gives no row.
        match self
            .connection
            .query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |found| found.get(0))
            .optional()?
        {
            Some(true) => {
                Err(Error::Sql(rusqlite::Error::SqliteFailure(ffi::Error::new(ffi::SQLITE_BUSY), None)))
            }
            Some(false) | None => Ok(()),
        }
    }

    fn erasing_mark(&self) -> Result<Option<Vec<u8>>> {
        let mut query = self.connection.prepare_cached("SELECT sealed FROM settings WHERE name = ?")?;
        Ok(query.query_row([MARK.to_string()], |found| found.get(0)).optional()?)
    }
}
