//! Notices a backup that is copied over a store that is open, or was at a crash, which leaves the file's name and inode as they were.

use std::cell::Cell;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use rusqlite::{Connection, OpenFlags};
use swarmpost_store::Age;

/// Watches the age of the store's main file, which only a copy can lower.
pub(crate) struct Overwriting {
    path: PathBuf,
    /// When the file had last changed, and its size, at the last look.
    looked_at: Cell<Option<(SystemTime, u64)>>,
    age: Cell<Age>,
    has_happened: Cell<bool>,
}

impl Overwriting {
    pub(crate) fn watch(path: PathBuf) -> Self {
        let watch =
            Self { path, looked_at: Cell::default(), age: Cell::default(), has_happened: Cell::default() };
        watch.has_happened();
        watch
    }

    pub(crate) fn has_happened(&self) -> bool {
        let facts = self.path.metadata().ok().and_then(|facts| Some((facts.modified().ok()?, facts.len())));
        // The file cannot be read while it is half written, and is tried again.
        if facts != self.looked_at.get()
            && let Ok(age) = age_alone(&self.path)
        {
            self.looked_at.set(facts);
            self.has_happened.set(self.has_happened.get() || age.is_behind(self.age.replace(age)));
        }
        self.has_happened.get()
    }
}

/// Whether the log that `connection` has opened certainly continues another file than the one at `path`.
pub(crate) fn has_foreign_log(connection: &Connection, path: &Path) -> bool {
    // While one view is open, nothing later is moved into the main file.
    let Ok(view) = connection.unchecked_transaction() else { return false };
    matches!((Age::of(&view), age_alone(path)), (Ok(whole), Ok(alone)) if !alone.leads_to(whole))
}

/// Without the log, or any connection's cache. Only SQLite can close the file and keep this process's locks on it.
fn age_alone(path: &Path) -> swarmpost_store::Result<Age> {
    let escaped =
        String::from_iter(path.as_os_str().as_encoded_bytes().iter().map(|byte| format!("%{byte:02x}")));
    let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI;
    Age::of(&Connection::open_with_flags(format!("file:{escaped}?immutable=1"), flags)?)
}
