//! A new file or folder gets the access list of the folder that it is in. See [`crate::make_private`].

#![expect(missing_docs, reason = "unix.rs has them")]
#![expect(unsafe_code, reason = "std does not wrap these calls")]

use std::fs::{self, File, Metadata, OpenOptions};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::os::windows::ffi::OsStrExt;
use std::os::windows::fs::OpenOptionsExt;
use std::os::windows::io::{AsHandle, AsRawHandle};
use std::path::Path;
use std::ptr::null_mut;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use winapi_util::file::information;
use windows_sys::Win32::Foundation::{HANDLE_FLAG_INHERIT, SetHandleInformation};
use windows_sys::Win32::Storage::FileSystem::{FILE_FLAG_BACKUP_SEMANTICS, GetDiskFreeSpaceExW};
use windows_sys::Win32::System::Console::SetConsoleOutputCP;

use crate::FileId;

/// Windows locks no folder.
const FOLDER_LOCK: &str = "folder.lock";
const UTF8_CODE_PAGE: u32 = 65001;

/// Unlike Unix's, these move the file's position.
pub trait FileExt {
    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<usize>;
    fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()>;
    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
}

impl FileExt for File {
    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<usize> {
        at(self, offset)?.read(bytes)
    }

    fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        at(self, offset)?.read_exact(bytes)
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        at(self, offset)?.write_all(bytes)
    }
}

fn at(mut file: &File, offset: u64) -> io::Result<&File> {
    file.seek(SeekFrom::Start(offset)).map(|_| file)
}

pub fn private() -> OpenOptions {
    let mut options = OpenOptions::new();
    options.write(true).create(true).truncate(false);
    options
}

pub fn create_private_folders(path: &Path) -> io::Result<()> {
    fs::create_dir_all(path)
}

pub fn is_open_to_others(_: &Metadata) -> Option<bool> {
    None
}

pub fn folder_lock(folder: &Path) -> io::Result<File> {
    private().read(true).open(folder.join(FOLDER_LOCK))
}

pub fn lock_shared(file: &File) -> io::Result<()> {
    file.unlock().ok();
    file.lock_shared()
}

/// Only NTFS syncs a folder, and only one that may be written to.
pub fn sync(path: &Path) -> io::Result<()> {
    let opened = File::options().write(true).custom_flags(FILE_FLAG_BACKUP_SEMANTICS).open(path);
    opened.and_then(|file| file.sync_all()).or_else(|error| if path.is_dir() { Ok(()) } else { Err(error) })
}

pub fn id_of(path: &Path) -> Option<FileId> {
    let facts = information(File::options().access_mode(0).open(path).ok()?).ok()?;
    Some((facts.volume_serial_number(), facts.file_index()))
}

pub fn names_of(file: &File) -> io::Result<u64> {
    Ok(information(file)?.number_of_links())
}

pub fn free_bytes(folder: &Path) -> io::Result<u64> {
    let (name, mut free) =
        (Vec::from_iter(std::path::absolute(folder)?.join("").as_os_str().encode_wide().chain([0])), 0);
    // SAFETY: the name ends in a zero, and the totals may be null.
    let has_worked = unsafe { GetDiskFreeSpaceExW(name.as_ptr(), &mut free, null_mut(), null_mut()) } != 0;
    if has_worked { Ok(free) } else { Err(io::Error::last_os_error()) }
}

pub fn is_name_refused(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::InvalidFilename | ErrorKind::InvalidInput)
}

pub fn is_pipe(_: &Metadata) -> bool {
    false
}

pub fn as_file(stream: &impl AsHandle) -> io::Result<File> {
    Ok(stream.as_handle().try_clone_to_owned()?.into())
}

pub fn speak_utf8() {
    // SAFETY: it takes no pointer.
    unsafe { SetConsoleOutputCP(UTF8_CODE_PAGE) };
}

pub fn keep_files_from_children() {
    for handle in [io::stdin().as_raw_handle(), io::stdout().as_raw_handle(), io::stderr().as_raw_handle()] {
        // SAFETY: it only fails for a handle that is not open.
        unsafe { SetHandleInformation(handle, HANDLE_FLAG_INHERIT, 0) };
    }
}

/// `Instant` counts sleep here. It starts well above zero, which callers take for long ago.
pub fn uptime() -> Duration {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    Duration::from_hours(24) + START.elapsed()
}
