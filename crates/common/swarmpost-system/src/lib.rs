//! What differs between Unix and Windows, for a worker's files, clock and terminal. `unix.rs` documents each function.

pub mod text;
#[cfg_attr(unix, path = "unix.rs")]
#[cfg_attr(windows, path = "windows.rs")]
mod this;

pub use this::*;

/// A file's device and its number there.
pub type FileId = (u64, u64);
