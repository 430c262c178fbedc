//! The sorted table in which a member finds mail. It is disposable: everything in it follows from the logs.

mod fjall;
mod memory;

use std::{io, ops::RangeInclusive, panic::RefUnwindSafe, sync::Arc};

use bytes::Bytes;

pub use self::{fjall::FjallIndex, memory::MemoryIndex};

/// A key and its value.
pub type Row = (Vec<u8>, Vec<u8>);

/// Says from a key and its value that nobody will read the row again.
pub type Obsolete = Arc<dyn Fn(&[u8], &[u8]) -> bool + Send + Sync + RefUnwindSafe>;

/// A sorted table of bytes. It is damaged if a read fails, or anything fails with `InvalidData`.
///
/// Reads are called inline. The calls that block run as jobs, one at a time.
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
    /// Drops every row, even if the index is damaged. Blocks.
    fn clear(&self) -> io::Result<()>;
    /// How many items are worth one write.
    fn batch_items(&self) -> usize;
}
