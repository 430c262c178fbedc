//! SQLite's own file system, except that it overwrites what it gives back to the disk.
//!
//! Every record passes through the store's log, which SQLite only cuts short or unlinks, and shrinking the store leaves
//! copies of its last pages. Those blocks would outlast a deletion, and the home's key would still open them.

#![expect(unsafe_code, reason = "SQLite takes a file system only as tables of C functions")]

use std::ffi::{CStr, OsStr, c_char, c_int};
use std::fs::File;
use std::sync::{Once, OnceLock};

use rusqlite::ffi::{self, SQLITE_OK, sqlite3_file, sqlite3_io_methods, sqlite3_vfs};
use swarmpost_system::FileExt;

const NAME: &CStr = c"swarmpost-wiping";
/// SQLite writes no more at once.
static ZEROS: [u8; 1 << 16] = [0; 1 << 16];
/// What a disk writes whole or not at all. It covers a log's header and its first frame's.
const SECTOR_BYTES: u64 = 512;

/// SQLite's methods for a file, and ours. A store's main file has other methods than its log.
static METHODS: [OnceLock<(sqlite3_io_methods, sqlite3_io_methods)>; 2] = [const { OnceLock::new() }; 2];

/// The name to open a store with.
pub(crate) fn file_system() -> &'static CStr {
    static REGISTER: Once = Once::new();
    REGISTER.call_once(|| {
        let ours = sqlite3_vfs { zName: NAME.as_ptr(), xOpen: Some(open), xDelete: Some(delete), ..usual() };
        // SAFETY: the table is whole, and is never freed.
        unsafe { ffi::sqlite3_vfs_register(Box::leak(Box::new(ours)), 0) };
    });
    NAME
}

fn usual() -> sqlite3_vfs {
    // SAFETY: SQLite always has a default file system, which is static.
    unsafe { *ffi::sqlite3_vfs_find(std::ptr::null()) }
}

unsafe extern "C" fn open(
    system: *mut sqlite3_vfs,
    name: *const c_char,
    file: *mut sqlite3_file,
    flags: c_int,
    granted: *mut c_int,
) -> c_int {
    // SAFETY: the arguments are SQLite's, and it leaves a file's methods null or valid.
    unsafe {
        let result =
            usual().xOpen.map_or(ffi::SQLITE_CANTOPEN, |open| open(system, name, file, flags, granted));
        if let Some(&usual) = (*file).pMethods.as_ref() {
            let methods = &METHODS[usize::from(flags & ffi::SQLITE_OPEN_MAIN_DB == 0)];
            (*file).pMethods =
                &methods.get_or_init(|| (usual, sqlite3_io_methods { xTruncate: Some(truncate), ..usual })).1;
        }
        result
    }
}

unsafe extern "C" fn truncate(file: *mut sqlite3_file, len: i64) -> c_int {
    // The two sets of methods differ only in their locks.
    let Some(&(
        sqlite3_io_methods {
            xFileSize: Some(size),
            xWrite: Some(write),
            xSync: Some(sync),
            xTruncate: Some(cut),
            ..
        },
        _,
    )) = METHODS.iter().find_map(OnceLock::get)
    else {
        return ffi::SQLITE_IOERR_TRUNCATE;
    };
    let mut end = 0;
    // SAFETY: the file is open, and these are its own methods.
    unsafe {
        size(file, &mut end);
        wipe(
            len as u64..end as u64,
            |zeros, at| write(file, zeros.as_ptr().cast(), zeros.len() as c_int, at as i64) == SQLITE_OK,
            || sync(file, ffi::SQLITE_SYNC_FULL) == SQLITE_OK,
        );
        cut(file, len)
    }
}

unsafe extern "C" fn delete(system: *mut sqlite3_vfs, name: *const c_char, syncs_folder: c_int) -> c_int {
    // SAFETY: SQLite passes a C string, which on Windows is UTF-8.
    let path = unsafe { OsStr::from_encoded_bytes_unchecked(CStr::from_ptr(name).to_bytes()) };
    // It is a log or a journal, so closing it releases none of SQLite's locks.
    if let Ok((facts, file)) =
        File::options().write(true).open(path).and_then(|file| Ok((file.metadata()?, file)))
    {
        wipe(0..facts.len(), |zeros, at| file.write_all_at(zeros, at).is_ok(), || file.sync_data().is_ok());
    }
    // SAFETY: the arguments are SQLite's.
    usual().xDelete.map_or(ffi::SQLITE_IOERR_DELETE, |delete| unsafe { delete(system, name, syncs_folder) })
}

/// Overwrites a file's end. It stops at a failure, since giving room back must still work on a disk that has none.
fn wipe(range: std::ops::Range<u64>, write: impl Fn(&[u8], u64) -> bool, sync: impl Fn() -> bool) {
    let fill = |from: u64, to: u64| {
        let mut starts = (from..to).step_by(ZEROS.len());
        from >= to || starts.all(|at| write(&ZEROS[..ZEROS.len().min((to - at) as usize)], at)) && sync()
    };
    // After a power cut, a log that had kept its start and lost its end would undo later commits.
    let header_end = if range.start == 0 { range.end.min(SECTOR_BYTES) } else { range.start };
    _ = fill(range.start, header_end) && fill(header_end, range.end);
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    #[test]
    fn a_logs_header_is_gone_from_the_disk_before_any_frame_is_touched() {
        let steps = RefCell::new(Vec::new());
        let note = |step| {
            steps.borrow_mut().push(step);
            true
        };
        wipe(0..70_000, |zeros, at| note(Some(at..at + zeros.len() as u64)), || note(None));
        assert_eq!(steps.take(), [Some(0..512), None, Some(512..66_048), Some(66_048..70_000), None]);
    }

    #[test]
    fn a_log_holds_only_zeros_when_it_is_unlinked() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("db");
        let connection =
            rusqlite::Connection::open_with_flags_and_vfs(path, Default::default(), file_system()).unwrap();
        connection.execute_batch("PRAGMA journal_mode = WAL; CREATE TABLE secret (text)").unwrap();
        let log = File::open(folder.path().join("db-wal")).unwrap();
        drop(connection);
        let mut bytes = vec![1; log.metadata().unwrap().len() as usize];
        log.read_exact_at(&mut bytes, 0).unwrap();
        assert!(bytes.len() > 4096 && bytes.iter().all(|byte| *byte == 0));
    }
}
