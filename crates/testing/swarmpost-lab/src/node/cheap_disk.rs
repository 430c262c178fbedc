//! A disk with one queue and a limit on its operations and bytes.
//!
//! The index is a library that does its own I/O, so no wrapper around the node's disks could see it. This program
//! therefore defines the C library's calls for reading, writing and syncing, and the linker prefers these.
#![allow(unsafe_code)]

use std::{
    ffi::{c_int, c_void},
    fs,
    path::{Path, PathBuf},
    sync::{Mutex, OnceLock},
    thread,
    time::{Duration, Instant},
};

use libc::{iovec, off64_t, size_t, ssize_t, syscall};
use tokio::sync::watch;

use super::Conditions;
use crate::{lock, scenario::DiskSpec};

/// A larger read or write is several operations.
const OPERATION_BYTES_MAX: usize = 128 * 1024;

static DISK: OnceLock<CheapDisk> = OnceLock::new();

struct CheapDisk {
    folders: Vec<PathBuf>,
    conditions: watch::Receiver<Conditions>,
    /// When the queue will be empty.
    free_at: Mutex<Instant>,
}

/// From now on, files in `folders` are as slow as the conditions say.
pub fn install(folders: &[&Path], conditions: watch::Receiver<Conditions>) -> std::io::Result<()> {
    let folders =
        folders.iter().map(|folder| fs::create_dir_all(folder).and_then(|()| folder.canonicalize()));
    let folders = folders.collect::<Result<_, _>>()?;
    DISK.get_or_init(|| CheapDisk { folders, conditions, free_at: Instant::now().into() });
    Ok(())
}

/// Blocks for the time that moving `bytes` takes, behind whatever is queued. A sync moves none.
fn charge(file: c_int, bytes: impl FnOnce() -> usize) {
    let Some((disk, limits)) = DISK.get().and_then(|disk| Some((disk, disk.conditions.borrow().disk?)))
    else {
        return;
    };
    let is_on_disk = |path: PathBuf| disk.folders.iter().any(|folder| path.starts_with(folder));
    if !is_file_or_folder(file) || !fs::read_link(format!("/proc/self/fd/{file}")).is_ok_and(is_on_disk) {
        return;
    }
    let done_at = {
        let mut free_at = lock(&disk.free_at);
        *free_at = (*free_at).max(Instant::now()) + cost(limits, bytes());
        *free_at
    };
    thread::sleep(done_at.saturating_duration_since(Instant::now()));
}

/// Most calls are on sockets, and looking up a name would add much to their cost.
fn is_file_or_folder(file: c_int) -> bool {
    // SAFETY: zeros are a valid `stat`, and the call writes only to that.
    let status = unsafe {
        let mut status: libc::stat = std::mem::zeroed();
        libc::fstat(file, &mut status);
        status
    };
    matches!(status.st_mode & libc::S_IFMT, libc::S_IFREG | libc::S_IFDIR)
}

fn cost(limits: DiskSpec, bytes: usize) -> Duration {
    let seconds = |bytes: usize| (1.0 / limits.iops).max(bytes as f64 / (limits.mb_per_second * 1e6));
    let whole = bytes.saturating_sub(1) / OPERATION_BYTES_MAX;
    Duration::from_secs_f64(
        whole as f64 * seconds(OPERATION_BYTES_MAX) + seconds(bytes - whole * OPERATION_BYTES_MAX),
    )
}

/// Defines a call that is charged and then made. A read is charged for what it returns, since callers ask for more
/// than a short file holds.
macro_rules! charged {
    ($(fn $name:ident($file:ident $(, $argument:ident: $kind:ty)*) -> $result:ty = $number:ident, $when:ident $bytes:expr;)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($file: c_int $(, $argument: $kind)*) -> $result {
            // SAFETY: the caller keeps the C function's contract, which is the system call's.
            let call = || unsafe { syscall(libc::$number, $file $(, $argument)*) };
            charged!(@$when $file, call, $bytes) as $result
        }
    )*};
    (@before $file:ident, $call:ident, $bytes:expr) => {{
        charge($file, || $bytes);
        $call()
    }};
    (@after $file:ident, $call:ident, $bytes:expr) => {{
        let read = $call();
        if read > 0 {
            charge($file, || read as usize);
        }
        read
    }};
}

charged! {
    fn read(file, buffer: *mut c_void, bytes: size_t) -> ssize_t = SYS_read, after ();
    fn pread64(file, buffer: *mut c_void, bytes: size_t, at: off64_t) -> ssize_t = SYS_pread64, after ();
    fn readv(file, buffers: *const iovec, count: c_int) -> ssize_t = SYS_readv, after ();
    fn write(file, buffer: *const c_void, bytes: size_t) -> ssize_t = SYS_write, before bytes;
    fn pwrite64(file, buffer: *const c_void, bytes: size_t, at: off64_t) -> ssize_t = SYS_pwrite64, before bytes;
    fn writev(file, buffers: *const iovec, count: c_int) -> ssize_t = SYS_writev,
        // SAFETY: the caller passes `count` buffers.
        before unsafe { std::slice::from_raw_parts(buffers, count as usize) }.iter().map(|one| one.iov_len).sum();
    fn fsync(file) -> c_int = SYS_fsync, before 0;
    fn fdatasync(file) -> c_int = SYS_fdatasync, before 0;
}

#[cfg(test)]
mod tests {
    use std::{io::Write, os::unix::fs::FileExt};

    use super::*;

    const LIMITS: DiskSpec = DiskSpec { iops: 100.0, mb_per_second: 1.0 };

    #[test]
    fn an_operation_costs_the_greater_of_its_turn_and_its_bytes() {
        let milliseconds = [0, 9000, 20_000, 131_072, 131_073].map(|bytes| cost(LIMITS, bytes).as_millis());
        assert_eq!(milliseconds, [10, 10, 20, 131, 141]);
    }

    #[test]
    fn every_read_write_and_sync_in_the_folder_waits_in_one_queue() {
        let folder = tempfile::tempdir().unwrap();
        let (_changes, conditions) =
            watch::channel(Conditions { disk: Some(LIMITS), ..Conditions::default() });
        install(&[folder.path()], conditions).unwrap();
        let queue_end = || *lock(&DISK.get().unwrap().free_at);
        let (mut file, path) =
            (fs::File::create_new(folder.path().join("a")).unwrap(), folder.path().join("a"));
        let is_charged = |work: &mut dyn FnMut()| {
            let start = Instant::now();
            work();
            (start + Duration::from_millis(10)..=Instant::now()).contains(&queue_end())
        };
        assert!(is_charged(&mut || file.write_all(b"text").unwrap()));
        assert!(is_charged(&mut || file.write_all_at(b"text", 4).unwrap()));
        assert!(is_charged(&mut || file.read_exact_at(&mut [0; 4], 0).unwrap()));
        assert!(is_charged(&mut || drop(fs::read(&path).unwrap())));
        assert!(is_charged(&mut || file.sync_all().unwrap()));
        assert!(is_charged(&mut || file.sync_data().unwrap()));
        assert!(!is_charged(&mut || tempfile::tempfile().unwrap().write_all(b"elsewhere").unwrap()));

        let start = Instant::now();
        thread::scope(|scope| (0..8).for_each(|_| drop(scope.spawn(|| file.sync_data().unwrap()))));
        assert!(start.elapsed() >= Duration::from_millis(80));
    }
}
