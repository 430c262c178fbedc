//! Notices a backup that is copied over an open store, which leaves the file's name and inode as they were.

use std::cell::Cell;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use rusqlite::{Connection, OpenFlags};

/// Watches the last row that the store's main file has used, which only a copy can lower.
pub(crate) struct Overwriting {
    path: PathBuf,
    /// When the file had last changed, and its size, at the last look.
    looked_at: Cell<Option<(SystemTime, u64)>>,
    last_row: Cell<i64>,
    has_happened: Cell<bool>,
}

impl Overwriting {
    pub(crate) fn watch(path: PathBuf) -> Self {
        let watch = Self {
            path,
            looked_at: Cell::default(),
            last_row: Cell::default(),
            has_happened: Cell::default(),
        };
        watch.has_happened();
        watch
    }

    pub(crate) fn has_happened(&self) -> bool {
        let facts = self.path.metadata().ok().and_then(|facts| Some((facts.modified().ok()?, facts.len())));
        // The file cannot be read while it is half written, and is tried again.
        if facts != self.looked_at.get()
            && let Ok(last_row) = last_row_in(&self.path)
        {
            self.looked_at.set(facts);
            self.has_happened.set(self.has_happened.get() || last_row < self.last_row.replace(last_row));
        }
        self.has_happened.get()
    }
}

/// Without the log, or any connection's cache. Only SQLite can close the file and keep this process's locks on it.
fn last_row_in(path: &Path) -> rusqlite::Result<i64> {
    let escaped =
        String::from_iter(path.as_os_str().as_encoded_bytes().iter().map(|byte| format!("%{byte:02x}")));
    let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI;
    let sql = "SELECT coalesce(max(count), 0) FROM tally WHERE name = 'last row'";
    Connection::open_with_flags(format!("file:{escaped}?immutable=1"), flags)?
        .query_row(sql, [], |found| found.get(0))
}
