//! A disk with one queue and a limit on its operations and bytes.
//!
//! The index is a library that does its own I/O, so no wrapper around the node's disks could see it. This program
//! therefore defines the C library's calls for reading, writing and syncing, and the linker prefers these.
#![allow(unsafe_code)]

use std::{
    collections::BTreeMap,
    ffi::{CStr, OsStr, c_char, c_int, c_void},
    fs,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::{Path, PathBuf},
    sync::{Mutex, OnceLock},
    thread,
    time::{Duration, Instant},
};

use libc::{iovec, off64_t, size_t, ssize_t, syscall};
use tokio::sync::watch;

use super::{Conditions, disk_queue::Queue};
use crate::{lock, scenario::DiskSpec};

/// A larger read or write is several operations.
const OPERATION_BYTES_MAX: usize = 128 * 1024;
/// Linux writes out what has been left unsynced for this long.
const WRITE_BACK_AGE: Duration = Duration::from_secs(30);

static DISK: OnceLock<CheapDisk> = OnceLock::new();

struct CheapDisk {
    folders: Vec<PathBuf>,
    conditions: watch::Receiver<Conditions>,
    queue: Queue,
    /// On a host's disk, each inode's buffered bytes, and when the first of them was written.
    unsynced: Option<Mutex<BTreeMap<u64, (usize, Instant)>>>,
}

#[derive(Clone, Copy)]
enum Operation {
    Read(usize),
    Write(usize),
    Sync,
    Delete,
}

/// From now on, files in `folders` are as slow as the conditions say. Processes with one `shared_queue` share the disk.
pub fn install(
    folders: &[&Path],
    shared_queue: Option<&Path>,
    conditions: watch::Receiver<Conditions>,
) -> std::io::Result<()> {
    let folders =
        folders.iter().map(|folder| fs::create_dir_all(folder).and_then(|()| folder.canonicalize()));
    let (folders, queue) = (folders.collect::<Result<_, _>>()?, Queue::open(shared_queue)?);
    let unsynced = shared_queue.map(|_| Mutex::default());
    let disk = DISK.get_or_init(|| CheapDisk { folders, conditions, queue, unsynced });
    thread::spawn(|| disk.write_back());
    Ok(())
}

impl CheapDisk {
    fn limits(&self) -> Option<DiskSpec> {
        self.conditions.borrow().disk
    }

    fn holds(&self, path: &Path) -> bool {
        self.folders.iter().any(|folder| path.starts_with(folder))
    }

    /// How long the caller's operation keeps the disk busy, if it goes there now.
    fn price(&self, limits: DiskSpec, inode: u64, operation: Operation) -> Option<Duration> {
        let take = || lock(self.unsynced.as_ref()?).remove(&inode);
        match (operation, &self.unsynced) {
            (Operation::Read(bytes), _) | (Operation::Write(bytes), None) => Some(cost(limits, bytes)),
            (Operation::Sync, None) => Some(cost(limits, 0)),
            (Operation::Delete, None) => None,
            (Operation::Write(bytes), Some(unsynced)) => {
                lock(unsynced).entry(inode).or_insert((0, Instant::now())).0 += bytes;
                None
            }
            (Operation::Sync, Some(_)) => {
                Some(cost(limits, 0) + take().map_or(Duration::ZERO, |(bytes, _)| cost(limits, bytes)))
            }
            (Operation::Delete, Some(_)) => {
                take();
                Some(cost(limits, 0))
            }
        }
    }

    /// Does the kernel's part, for as long as the process runs.
    fn write_back(&self) {
        while let Some(unsynced) = &self.unsynced {
            thread::sleep(Duration::from_secs(1));
            let is_old = |_: &u64, (_, since): &mut (usize, Instant)| since.elapsed() >= WRITE_BACK_AGE;
            let old = Vec::from_iter(lock(unsynced).extract_if(.., is_old));
            for (_, (bytes, _)) in old {
                self.limits().into_iter().for_each(|limits| self.queue.wait(cost(limits, bytes)));
            }
        }
    }
}

/// Blocks for the time that the operation takes, behind whatever is queued. `find` gives the file's path and inode.
fn charge(find: impl FnOnce() -> Option<(PathBuf, u64)>, operation: Operation) {
    if let Some(disk) = DISK.get()
        && let Some(limits) = disk.limits()
        && let Some((_, inode)) = find().filter(|(path, _)| disk.holds(path))
        && let Some(time) = disk.price(limits, inode, operation)
    {
        disk.queue.wait(time);
    }
}

/// Most calls are on sockets, and looking up a name would add much to their cost.
fn find_open(file: c_int) -> Option<(PathBuf, u64)> {
    // SAFETY: zeros are a valid `stat`, and the call writes only to that.
    let status = unsafe {
        let mut status: libc::stat = std::mem::zeroed();
        libc::fstat(file, &mut status);
        status
    };
    matches!(status.st_mode & libc::S_IFMT, libc::S_IFREG | libc::S_IFDIR).then_some(())?;
    Some((fs::read_link(format!("/proc/self/fd/{file}")).ok()?, status.st_ino))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn unlink(name: *const c_char) -> c_int {
    // SAFETY: the caller passes a C string.
    let path = Path::new(OsStr::from_bytes(unsafe { CStr::from_ptr(name) }.to_bytes()));
    charge(|| Some((path.canonicalize().ok()?, path.metadata().ok()?.ino())), Operation::Delete);
    // SAFETY: as above.
    unsafe { libc::unlinkat(libc::AT_FDCWD, name, 0) }
}

fn cost(limits: DiskSpec, bytes: usize) -> Duration {
    let seconds = |bytes: usize| (1.0 / limits.iops).max(bytes as f64 / (limits.mb_per_second * 1e6));
    let whole = bytes.saturating_sub(1) / OPERATION_BYTES_MAX;
    Duration::from_secs_f64(
        whole as f64 * seconds(OPERATION_BYTES_MAX) + seconds(bytes - whole * OPERATION_BYTES_MAX),
    )
}

/// # Safety
/// `buffers` points to `count` of them.
unsafe fn total_length(buffers: *const iovec, count: c_int) -> usize {
    // SAFETY: the caller has promised that.
    (0..count.max(0) as usize).map(|place| unsafe { (*buffers.add(place)).iov_len }).sum()
}

/// Defines a call that is charged and then made. A read is charged for what it returns, since callers ask for more
/// than a short file holds.
macro_rules! charged {
    ($(fn $name:ident($file:ident $(, $argument:ident: $kind:ty)*) -> $result:ty = $number:ident, $when:ident $operation:expr;)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($file: c_int $(, $argument: $kind)*) -> $result {
            // SAFETY: the caller keeps the C function's contract, which is the system call's.
            let call = || unsafe { syscall(libc::$number, $file $(, $argument)*) };
            charged!(@$when $file, call, $operation) as $result
        }
    )*};
    (@before $file:ident, $call:ident, $operation:expr) => {{
        charge(|| find_open($file), $operation);
        $call()
    }};
    (@after $file:ident, $call:ident, $operation:expr) => {{
        let read = $call();
        if read > 0 {
            charge(|| find_open($file), Operation::Read(read as usize));
        }
        read
    }};
}

charged! {
    fn read(file, buffer: *mut c_void, bytes: size_t) -> ssize_t = SYS_read, after ();
    fn pread64(file, buffer: *mut c_void, bytes: size_t, at: off64_t) -> ssize_t = SYS_pread64, after ();
    fn readv(file, buffers: *const iovec, count: c_int) -> ssize_t = SYS_readv, after ();
    fn write(file, buffer: *const c_void, bytes: size_t) -> ssize_t = SYS_write, before Operation::Write(bytes);
    fn pwrite64(file, buffer: *const c_void, bytes: size_t, at: off64_t) -> ssize_t = SYS_pwrite64, before Operation::Write(bytes);
    fn writev(file, buffers: *const iovec, count: c_int) -> ssize_t = SYS_writev,
        // SAFETY: the caller passes `count` buffers.
        before Operation::Write(unsafe { total_length(buffers, count) });
    fn fsync(file) -> c_int = SYS_fsync, before Operation::Sync;
    fn fdatasync(file) -> c_int = SYS_fdatasync, before Operation::Sync;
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
    fn on_a_hosts_disk_a_sync_pays_for_what_was_written_to_its_file() {
        let (_changes, conditions) = watch::channel(Conditions::default());
        let (queue, unsynced) = (Queue::open(None).unwrap(), Some(Mutex::default()));
        let disk = CheapDisk { folders: Vec::new(), conditions, queue, unsynced };
        let (write, sync) = (Operation::Write(20_000), Operation::Sync);
        let prices =
            [(1, write), (1, write), (2, write), (1, sync), (1, sync), (2, Operation::Delete), (2, sync)]
                .map(|(inode, operation)| disk.price(LIMITS, inode, operation).map(|time| time.as_millis()));
        assert_eq!(prices, [None, None, None, Some(50), Some(10), Some(10), Some(10)]);
    }

    #[test]
    fn every_read_write_and_sync_in_the_folder_waits_in_one_queue() {
        let folder = tempfile::tempdir().unwrap();
        let (_changes, conditions) =
            watch::channel(Conditions { disk: Some(LIMITS), ..Conditions::default() });
        install(&[folder.path()], None, conditions).unwrap();
        let queue_end = || DISK.get().unwrap().queue.free_at();
        let (mut file, path) =
            (fs::File::create_new(folder.path().join("a")).unwrap(), folder.path().join("a"));
        let is_charged = |work: &mut dyn FnMut()| {
            let start = Queue::now();
            work();
            (start + Duration::from_millis(10)..=Queue::now()).contains(&queue_end())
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
