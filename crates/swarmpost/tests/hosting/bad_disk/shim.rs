//! Preloaded into a node, so that the shipped binary meets a bad disk.
//!
//! While the link named by `BAD_DISK` exists, it points to `hang`, for syncs that wait, or to the errno that writes give.
//! A `+` before that lets writes over existing bytes through.

use std::ffi::{c_char, c_int, c_void};
use std::fs::read_link;
use std::path::PathBuf;
use std::time::Duration;

unsafe extern "C" {
    fn dlsym(handle: *mut c_void, name: *const c_char) -> *mut c_void;
    fn __errno_location() -> *mut c_int;
}

const RTLD_NEXT: *mut c_void = -1isize as _;

/// The disk is the folder that holds the link. The runtime folder, which is in memory, is not on it.
fn fault(file: c_int) -> Option<String> {
    let link = PathBuf::from(std::env::var_os("BAD_DISK")?);
    let fault = read_link(&link).ok()?.into_os_string().into_string().ok()?;
    read_link(format!("/proc/self/fd/{file}")).ok()?.starts_with(link.parent()?).then_some(fault)
}

/// A full disk still takes a write over bytes that it has, unless its file system copies on write.
fn needs_no_room(file: c_int, end: u64) -> bool {
    fault(file).is_some_and(|fault| fault.starts_with('+'))
        && std::fs::metadata(format!("/proc/self/fd/{file}")).is_ok_and(|file| end <= file.len())
}

macro_rules! intercept {
    ($name:ident($file:ident $(, $argument:ident: $type:ty)*) -> $result:ty, hangs: $hangs:expr, fails: $fails:expr) => {
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($file: c_int $(, $argument: $type)*) -> $result {
            while $hangs && fault($file).as_deref() == Some("hang") {
                std::thread::sleep(Duration::from_millis(50));
            }
            unsafe {
                if let Some(errno) = fault($file).and_then(|fault| fault.parse().ok()).filter(|_| $fails) {
                    *__errno_location() = errno;
                    return -1;
                }
                let real = dlsym(RTLD_NEXT, concat!(stringify!($name), "\0").as_ptr().cast());
                std::mem::transmute::<*mut c_void, extern "C" fn(c_int $(, $type)*) -> $result>(real)($file $(, $argument)*)
            }
        }
    };
}

intercept!(fsync(file) -> c_int, hangs: true, fails: false);
intercept!(fdatasync(file) -> c_int, hangs: true, fails: false);
intercept!(write(file, bytes: *const c_void, count: usize) -> isize, hangs: false, fails: true);
intercept!(pwrite64(file, bytes: *const c_void, count: usize, offset: i64) -> isize, hangs: false,
    fails: !needs_no_room(file, offset as u64 + count as u64));
