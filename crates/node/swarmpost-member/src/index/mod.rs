//! The sorted table in which a member finds mail. It is disposable: everything in it follows from the logs.

mod fjall;
mod memory;
mod throttle;

use std::{
    io,
    ops::{Range, RangeInclusive},
    panic::RefUnwindSafe,
    sync::Arc,
};

use bytes::Bytes;

pub use self::{fjall::FjallIndex, memory::MemoryIndex};

/// Rows are read in blocks, each of which ends with the row that brings it to this size. A cheap disk reads that as quickly
/// as one page, and it holds about 600 slots.
pub(crate) const BLOCK_BYTES: usize = 16 << 10;

/// A key and its value.
pub type Row = (Vec<u8>, Vec<u8>);

/// Adds a file's next piece to the buffer, or returns `None` from its end on.
pub type Pieces<'a> = &'a mut dyn FnMut(&mut Vec<u8>) -> Option<()>;

/// Says from a key and its value that nobody will read the row again.
pub type Obsolete = Arc<dyn Fn(&[u8], &[u8]) -> bool + Send + Sync + RefUnwindSafe>;

/// A sorted table of bytes, and some files beside it. It is damaged if a read of the table fails, or anything fails with `InvalidData`.
///
/// Reads may be made from any thread at any time. The calls that change it run as jobs, one at a time.
pub trait Index: Send + Sync {
    /// The value under `key`.
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>>;
    /// Shows `visit` the rows within `keys`, in order, until it returns `false`.
    fn scan(
        &self,
        keys: RangeInclusive<&[u8]>,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> io::Result<()>;
    /// Writes `rows`, which are sorted and distinct, durably and all or none. Blocks.
    fn write(&self, rows: &mut dyn Iterator<Item = Row>) -> io::Result<()>;
    /// Lets the index drop `obsolete` rows whenever it suits it, in place of the last such rule.
    fn forget(&self, obsolete: Obsolete);
    /// Drops the obsolete rows now. Blocks.
    fn shrink(&self) -> io::Result<()>;
    /// Writes a file, or leaves none. It is not synced, so whoever reads it must check it. Blocks.
    fn write_file(&self, name: &str, pieces: Pieces<'_>) -> io::Result<()>;
    /// Part of a file. Blocks.
    fn read_file(&self, name: &str, range: Range<u64>) -> io::Result<Vec<u8>>;
    /// Deletes the files whose names are not `wanted`. Blocks.
    fn retain_files(&self, wanted: &dyn Fn(&str) -> bool) -> io::Result<()>;
    /// Replaces the checkpoint, durably and all or none. Blocks.
    fn write_checkpoint(&self, bytes: &[u8]) -> io::Result<()>;
    /// The last checkpoint, if there is one. Blocks.
    fn read_checkpoint(&self) -> io::Result<Option<Vec<u8>>>;
    /// Drops every row and file, even if the index is damaged. Blocks.
    fn clear(&self) -> io::Result<()>;
    /// The process is about to end, so writes need no longer leave the disk to others.
    fn hurry(&self) {}
    /// How many items are worth one write.
    fn batch_items(&self) -> usize;
}
