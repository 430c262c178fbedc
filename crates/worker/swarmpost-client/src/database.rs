//! The store's file: how it is made, opened and shared on a disk.

use std::cell::Cell;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rusqlite::{Connection, MAIN_DB, OpenFlags, config::DbConfig};
use swarmpost_base::system_random;
use swarmpost_envelope::Identity;
use swarmpost_mail::Disk;
use swarmpost_system::{FileId, id_of, lock_shared};

use crate::home::{at, with_suffixes};
use crate::overwriting::{Overwriting, has_foreign_log};
use crate::owner::Reign;
use crate::wreck::PAGE_BYTES;
use crate::{Downloads, Error, Home, Result, Store, machine, wiping};

/// How long to wait for the transaction of a tool, such as one for backups.
const BUSY_TIMEOUT: Duration = Duration::from_secs(30);
/// Together, long enough for an earlier release's brief command to end.
const UPGRADE_TRIES: u32 = 100;
const UPGRADE_GAP: Duration = Duration::from_millis(50);
/// It fills only with use. With less, a catch-up writes the same pages of the indexes over and over.
const PAGE_CACHE_KIB: i32 = 8192;
/// One process may hold thousands of these stores.
const SCRATCH_PAGE_CACHE_KIB: i32 = 256;
/// The log is cut back to this after a large file has passed through it.
const LOG_BYTES_KEPT: u32 = 8 << 20;
/// What a store that cannot shrink may waste: 4 MiB.
const UNUSED_PAGES_MAX: i64 = 1024;

/// How a store on disk is used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum StoreMode {
    /// Every commit is fsynced, and other processes may call the core.
    #[default]
    Shared,
    /// For load tests: one process only, and no fsync. It survives a crash of the process, but not a power cut.
    Scratch,
}

/// A home's folder.
struct Folder {
    /// With any lock on it.
    _open: File,
    path: PathBuf,
    /// When its `downloads` had last changed, and their size then. Each file of a catch-up may ask.
    copied: Cell<Option<(SystemTime, u64)>>,
    /// The store's files, and which each was when it was opened.
    files: [(PathBuf, Option<FileId>); 3],
    /// SQLite follows a link to the main file, and keeps its log beside that.
    log: PathBuf,
    /// Only for a store that others may use.
    overwriting: Option<Overwriting>,
    _machine: Option<File>,
    reign: Reign,
}

impl Disk for Folder {
    fn check_owner(&self) -> Result<()> {
        if self.reign.is_over() { Err(Error::HomeInUse(self.path.clone())) } else { Ok(()) }
    }

    fn is_in_place(&self) -> bool {
        self.files.iter().all(|(path, id)| id.is_none() || id_of(path) == *id)
            && !self.overwriting.as_ref().is_some_and(Overwriting::has_happened)
    }

    fn is_durable(&self) -> bool {
        self.overwriting.is_some()
    }

    fn has_empty_log(&self) -> bool {
        self.is_durable() && self.log.metadata().is_ok_and(|facts| facts.len() == 0)
    }

    fn has_spent_log(&self) -> bool {
        let (main, changed) = (&self.files[0].0, |path: &Path| path.metadata().ok()?.modified().ok());
        // The times only spare most commits the question.
        self.has_empty_log()
            || self.is_durable()
                && changed(main) >= changed(&self.log)
                && self.is_in_place()
                && is_log_moved(main).unwrap_or(false)
    }

    fn free_bytes(&self) -> u64 {
        swarmpost_system::free_bytes(&self.files[0].0.with_file_name("")).unwrap_or(u64::MAX)
    }

    fn birth(&self) -> Option<u128> {
        let facts = self.files[0].0.metadata().ok()?;
        let born = facts.created().ok().and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok());
        born.map(|since| since.as_nanos()).or_else(|| Some(id_of(&self.files[0].0)?.1.into()))
    }

    fn keeps_copies(&self) -> bool {
        !Home::has_passphrase(&self.path)
    }

    fn copied_bytes(&self) -> u64 {
        let downloads = Downloads::of(&self.path);
        let Ok(changed) = downloads.path().metadata().and_then(|facts| facts.modified()) else { return 0 };
        let known = self.copied.get().filter(|(then, _)| *then == changed).map(|(_, bytes)| bytes);
        let bytes = known.unwrap_or_else(|| downloads.files().iter().map(|(_, bytes)| bytes).sum());
        self.copied.set(Some((changed, bytes)));
        bytes
    }
}

/// A new store with no tables yet. The caller syncs the file once it is filled and closed.
pub(crate) fn create(path: &Path, identity: Identity) -> Result<Store> {
    let connection = Connection::open_with_flags_and_vfs(path, OpenFlags::default(), wiping::file_system())?;
    connection.pragma_update(None, "page_size", PAGE_BYTES as u32)?;
    // Without the vacuum, the room of a deleted file would never go back to the disk.
    connection
        .execute_batch("PRAGMA auto_vacuum = FULL; PRAGMA synchronous = OFF; PRAGMA journal_mode = WAL")?;
    Store::around(connection, identity, &mut system_random())
}

/// Opens a store, and keeps `folder` open for as long.
pub(crate) fn open(path: &Path, identity: Identity, mode: StoreMode, folder: File) -> Result<Store> {
    // SQLite would take an empty file for a new store, and delete its log.
    if !path.metadata().is_ok_and(|facts| facts.len() > 0) {
        return Err(Error::Damaged("its file is missing or empty".into()));
    }
    let _machine = if mode == StoreMode::Shared { machine::claim(&path.with_file_name(""))? } else { None };
    let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    let connection = match mode {
        StoreMode::Shared => Connection::open_with_flags_and_vfs(path, flags, wiping::file_system())?,
        StoreMode::Scratch => Connection::open_with_flags(path, flags)?,
    };
    connection.busy_timeout(BUSY_TIMEOUT)?;
    let is_file_writable = !connection.is_readonly(MAIN_DB)?;
    let (pragmas, cache_kib) = match mode {
        // On macOS a plain fsync stops at the drive's cache.
        StoreMode::Shared => ("PRAGMA synchronous = FULL; PRAGMA fullfsync = ON", PAGE_CACHE_KIB),
        StoreMode::Scratch => {
            ("PRAGMA locking_mode = EXCLUSIVE; PRAGMA synchronous = OFF", SCRATCH_PAGE_CACHE_KIB)
        }
    };
    connection.execute_batch(&format!(
        "{pragmas}; PRAGMA cache_size = -{cache_kib}; PRAGMA journal_size_limit = {LOG_BYTES_KEPT}"
    ))?;
    let is_older = pragma(&connection, "user_version")? < 3;
    // SQLite takes a damaged write version for a later SQLite's, and silently turns read-only.
    if is_file_writable && connection.is_readonly(MAIN_DB)? {
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
        return Err(Error::Damaged("its header forbids writing".into()));
    }
    // The first read has opened the log. The program may change its working folder.
    let whole_path = std::path::absolute(path).map_err(at(path))?;
    if mode == StoreMode::Shared && has_foreign_log(&connection, &whole_path) {
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
        return Err(Error::Replaced);
    }
    let [_, log, memory] = with_suffixes(&path.canonicalize().map_err(at(path))?);
    let files = [whole_path.clone(), log.clone(), memory].map(|file| {
        let id = id_of(&file);
        (file, id)
    });
    let upgrading = match mode {
        StoreMode::Shared => lock_for_upgrade(&connection, &folder, &path.with_file_name(""))?,
        StoreMode::Scratch => None,
    };
    let reign = Reign::in_force(&whole_path.with_file_name(""));
    let overwriting = (mode == StoreMode::Shared).then(|| Overwriting::watch(whole_path));
    let folder = Folder {
        log,
        overwriting,
        _open: folder,
        path: path.with_file_name(""),
        copied: Cell::default(),
        files,
        _machine,
        reign,
    };
    let free_bytes = folder.free_bytes();
    let store = Store::open(connection, identity, Box::new(folder), &mut system_random())?;
    upgrading.map_or(Ok(()), |folder| lock_shared(&folder)).map_err(at(path))?;
    if let Err(error) = start_vacuuming(&store, is_older, free_bytes) {
        tracing::warn!(%error, "the store will reuse the room of deleted files, but not give it back");
    }
    Ok(store)
}

/// Runs `work` while no process is inside a write. It does not wait for one that is.
pub(crate) fn between_writes<T>(path: &Path, work: impl FnOnce() -> T) -> Result<T> {
    let connection = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_WRITE)?;
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    connection.busy_timeout(Duration::ZERO)?;
    connection.execute_batch("BEGIN IMMEDIATE")?;
    Ok(work())
}

/// See [`has_foreign_log`]. It changes neither file.
pub(crate) fn is_log_foreign(path: &Path) -> Result<bool> {
    let connection = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
    Ok(has_foreign_log(&connection, &std::path::absolute(path).map_err(at(path))?))
}

/// Whether SQLite has moved all of the log into the main file, and synced that. A connection cannot ask in a transaction.
fn is_log_moved(path: &Path) -> rusqlite::Result<bool> {
    let connection = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
    let (pages, moved): (i64, i64) = connection
        .query_row("PRAGMA wal_checkpoint(NOOP)", [], |found| Ok((found.get(1)?, found.get(2)?)))?;
    // Both are -1 if it cannot tell.
    Ok(pages >= 0 && pages == moved)
}

/// If the store is an earlier release's, trades the shared lock on its folder for the only one, and returns that.
///
/// A program of that release could not go on with the upgraded store, and would not say so.
fn lock_for_upgrade(connection: &Connection, folder: &File, path: &Path) -> Result<Option<File>> {
    for _ in 0..UPGRADE_TRIES {
        if !(1..i64::from(Store::VERSION)).contains(&pragma(connection, "user_version")?) {
            return Ok(None);
        }
        folder.unlock().map_err(at(path))?;
        if folder.try_lock().is_ok() {
            return folder.try_clone().map(Some).map_err(at(path));
        }
        // The other may be of this release, and about to upgrade it. Then this waits until it has.
        std::thread::sleep(UPGRADE_GAP);
        folder.lock_shared().map_err(at(path))?;
    }
    Err(Error::OlderProgram(path.to_owned()))
}

fn pragma(connection: &Connection, name: &str) -> Result<i64> {
    Ok(connection.pragma_query_value(None, name, |found| found.get(0))?)
}

/// A store from before version 3 can only learn to shrink by being rewritten, which takes room for two copies.
fn start_vacuuming(store: &Store, just_upgraded: bool, free_bytes: u64) -> Result<()> {
    let connection = store.database().connection();
    let unused = pragma(connection, "freelist_count")?;
    let used_bytes = (pragma(connection, "page_count")? - unused).unsigned_abs() * PAGE_BYTES as u64;
    let is_due = pragma(connection, "auto_vacuum")? == 0 && (just_upgraded || unused > UNUSED_PAGES_MAX);
    if !is_due || free_bytes < 3 * used_bytes {
        return Ok(());
    }
    let vacuumed = connection.execute_batch("PRAGMA temp_store = FILE; PRAGMA auto_vacuum = FULL; VACUUM");
    connection.execute_batch("PRAGMA temp_store = MEMORY").and(vacuumed)?;
    Ok(store.database().empty_log()?)
}
