use std::fs::{DirBuilder, File, Metadata, OpenOptions};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::{DirBuilderExt, FileTypeExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::Duration;

pub use std::os::unix::fs::FileExt;

use rustix::io::Errno;
use rustix::time::{ClockId, clock_gettime};

use crate::FileId;

/// Opens a file for writing. One that it makes is for this user alone.
pub fn private() -> OpenOptions {
    let mut options = OpenOptions::new();
    options.write(true).create(true).truncate(false).mode(0o600);
    options
}

/// Makes a folder and any above it, for this user alone.
pub fn create_private_folders(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

/// Whether other users may read a file, if that can be told.
pub fn is_open_to_others(facts: &Metadata) -> Option<bool> {
    Some(facts.mode() & 0o077 != 0)
}

/// Something to lock on behalf of a folder.
pub fn folder_lock(folder: &Path) -> io::Result<File> {
    File::open(folder)
}

/// Takes a shared lock, in place of any that `file` has.
pub fn lock_shared(file: &File) -> io::Result<()> {
    file.lock_shared()
}

/// Makes a file's contents durable, or a folder's names.
pub fn sync(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Which file is at `path` now.
pub fn id_of(path: &Path) -> Option<FileId> {
    path.metadata().ok().map(|facts| (facts.dev(), facts.ino()))
}

/// How many names a file has.
pub fn names_of(file: &File) -> io::Result<u64> {
    Ok(file.metadata()?.nlink())
}

/// The room that this user has on a folder's disk. A disk that gives no size is taken to have plenty.
pub fn free_bytes(folder: &Path) -> io::Result<u64> {
    let disk = rustix::fs::statvfs(folder)?;
    Ok(if disk.f_blocks == 0 { u64::MAX } else { disk.f_bavail.saturating_mul(disk.f_frsize) })
}

/// Some file systems take only short names, or only some characters.
pub fn is_name_refused(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::NAMETOOLONG | Errno::INVAL | Errno::ILSEQ))
}

/// Whether a path leads to a pipe.
pub fn is_pipe(facts: &Metadata) -> bool {
    facts.file_type().is_fifo()
}

/// A standard stream, as a file without a buffer.
pub fn as_file(stream: &impl AsFd) -> io::Result<File> {
    Ok(stream.as_fd().try_clone_to_owned()?.into())
}

/// Has the terminal read output as UTF-8.
pub fn speak_utf8() {}

/// Keeps what this process was lent, such as a pipe or the lock of `flock`, from children that may outlive it.
pub fn keep_files_from_children() {
    close_fds::set_fds_cloexec_threadsafe(3, &[]);
}

/// A clock that never goes back and counts sleep, so that a device which wakes knows that its polls are due.
pub fn uptime() -> Duration {
    #[cfg(any(target_os = "linux", target_os = "android"))]
    const CLOCK: ClockId = ClockId::Boottime;
    #[cfg(not(any(target_os = "linux", target_os = "android")))]
    const CLOCK: ClockId = ClockId::Monotonic;
    clock_gettime(CLOCK).try_into().unwrap_or_default()
}
