//! What differs between Unix and Windows, for a worker's files, clock and terminal. `unix.rs` documents each function.

#[cfg(windows)]
mod access_list;
pub mod text;
#[cfg_attr(unix, path = "unix.rs")]
#[cfg_attr(windows, path = "windows.rs")]
mod this;

#[cfg(windows)]
pub use access_list::{is_own, make_private};
pub use this::*;

/// A file's device and its number there.
pub type FileId = (u64, u64);
