//! One shard's checksummed, append-only segments: a Raft log that is also the message store.
//!
//! This crate owns what is in a log's folder and when it is durable. It does not know what entries mean, who votes, or
//! what time it is. The format is in `docs/protocol/storage.md`.

mod base;
mod folder;
mod log;
mod record;
mod recovery;
mod segment;
mod terms;

use std::{io, ops::Range};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use folder::if_readable;
pub use log::{Log, Reading, Scrubbed};
pub use record::{with_checksum, without_checksum};

/// The most entry data in one append.
pub const APPEND_BYTES_MAX: usize = 256 * 1024 * 1024;

/// One position in the log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// Its position.
    pub index: u64,
    /// The term of the leader that made it.
    pub term: u64,
    /// The caller's tag for `data`.
    pub kind: u8,
    /// The contents.
    pub data: Bytes,
}

impl Entry {
    /// Names part of `data`, so that [`Log::read_slice`] can read it without the rest.
    pub fn slice(&self, range: Range<usize>) -> Slice {
        let (start, length) = (range.start as u32, range.len() as u32);
        Slice { index: self.index, start, length, checksum: crc32fast::hash(&self.data[range]) }
    }
}

/// Part of an entry's data, with a checksum of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slice {
    /// The entry.
    pub index: u64,
    /// Where the part starts in the entry's data.
    pub start: u32,
    /// Its length in bytes.
    pub length: u32,
    /// Its CRC-32.
    pub checksum: u32,
}

/// What Raft must not forget besides its entries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HardState {
    /// The latest term seen.
    pub term: u64,
    /// Who got this member's vote in that term, or 0.
    pub vote: u64,
    /// The last index known to be committed.
    pub commit: u64,
    /// A few bytes of the caller's own that rarely change.
    pub extra: Bytes,
}

/// What stands in for every entry up to `index`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// The last entry that it covers.
    pub index: u64,
    /// That entry's term.
    pub term: u64,
    /// The caller's state as of that entry.
    pub data: Bytes,
}

/// How a log is laid out.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// A segment is closed once it is this large. It bounds the scan at a start, and the expired bytes kept.
    pub segment_bytes: u32,
}

impl Default for Config {
    fn default() -> Self {
        Self { segment_bytes: 8 * 1024 * 1024 }
    }
}

/// Names a change. It is durable once [`Log::synced`] has reached it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(pub u64);

/// Blocking disk work, to be run off the node's thread.
pub type Job = Box<dyn FnOnce() -> io::Result<Bytes> + Send>;

/// Why a log could not do what was asked.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The snapshot covers that index.
    #[error("the entry has been compacted")]
    Compacted,
    /// The log ends before that index.
    #[error("the entry is past the end of the log")]
    Unavailable,
    /// This entry cannot be read until it is repaired.
    #[error("entry {0} is damaged")]
    Damaged(u64),
    /// Too much is damaged to open the log. Destroy it and fill a new one from a peer.
    #[error("the log is unreadable: {0}")]
    Unreadable(String),
    /// Another release wrote the log. It must be left as it is.
    #[error("the log was written by another release: {0}")]
    Version(swarmpost_base::codec::DecodeError),
    /// Nothing was added, and the call may be made again.
    #[error("the disk is full")]
    Full,
    /// A sync failed, so the log no longer knows what is durable. Drop it and open it again.
    #[error("a sync has failed, and the log must be opened again")]
    Failed,
    /// The call breaks the log's rules, and changed nothing.
    #[error("invalid use of the log: {0}")]
    Invalid(&'static str),
    /// Any other failure of the disk.
    #[error(transparent)]
    Io(io::Error),
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::Full,
            _ => Self::Io(error),
        }
    }
}

/// The result of a call on a log.
pub type Result<T> = std::result::Result<T, Error>;
