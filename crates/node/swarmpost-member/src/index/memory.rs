//! An index for simulations and tests.

use std::collections::BTreeMap;
use std::io;
use std::ops::{Bound, Range, RangeInclusive};
use std::sync::{Mutex, MutexGuard};

use bytes::Bytes;

use super::{Index, Obsolete, Row};

/// An index in memory. A clone is a separate copy, like an old disk's.
#[derive(Default)]
pub struct MemoryIndex(Mutex<Table>);

#[derive(Clone, Default)]
struct Table {
    rows: BTreeMap<Vec<u8>, Bytes>,
    files: BTreeMap<String, Bytes>,
    checkpoint: Option<Vec<u8>>,
    damaged: bool,
    full: bool,
    rows_scanned: u64,
}

impl MemoryIndex {
    /// Makes every read fail until the index is cleared.
    pub fn damage(&self) {
        self.table().damaged = true;
    }

    /// Whether the index can be neither written nor cleared, for lack of space.
    pub fn set_full(&self, full: bool) {
        self.table().full = full;
    }

    /// How many rows it holds.
    pub fn row_count(&self) -> usize {
        self.table().rows.len()
    }

    /// How many rows its scans have read.
    pub fn rows_scanned(&self) -> u64 {
        self.table().rows_scanned
    }

    /// The names and sizes of its files.
    pub fn files(&self) -> Vec<(String, u64)> {
        self.table().files.iter().map(|(name, bytes)| (name.clone(), bytes.len() as u64)).collect()
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.0.lock().expect("no holder of the lock panics")
    }

    fn writable(&self) -> io::Result<MutexGuard<'_, Table>> {
        let table = self.table();
        if table.full { Err(io::ErrorKind::StorageFull.into()) } else { Ok(table) }
    }

    fn readable(&self) -> io::Result<MutexGuard<'_, Table>> {
        let table = self.table();
        if table.damaged { Err(io::ErrorKind::InvalidData.into()) } else { Ok(table) }
    }
}

impl Clone for MemoryIndex {
    fn clone(&self) -> Self {
        Self(Mutex::new(self.table().clone()))
    }
}

impl Index for MemoryIndex {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        Ok(self.readable()?.rows.get(key).cloned())
    }

    fn scan(
        &self,
        keys: RangeInclusive<&[u8]>,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> io::Result<()> {
        let bounds = (Bound::Included(*keys.start()), Bound::Included(*keys.end()));
        let Table { rows, rows_scanned, .. } = &mut *self.readable()?;
        rows.range::<[u8], _>(bounds).inspect(|_| *rows_scanned += 1).all(|(key, value)| visit(key, value));
        Ok(())
    }

    fn write(&self, rows: &mut dyn Iterator<Item = Row>) -> io::Result<()> {
        let rows: Vec<_> = rows.collect();
        debug_assert!(rows.is_sorted_by(|earlier, later| earlier.0 < later.0));
        self.writable()?.rows.extend(rows.into_iter().map(|(key, value)| (key, value.into())));
        Ok(())
    }

    fn forget(&self, obsolete: Obsolete) {
        self.table().rows.retain(|key, value| !obsolete(key, value));
    }

    fn shrink(&self) -> io::Result<()> {
        Ok(())
    }

    fn write_file(&self, name: &str, pieces: super::Pieces<'_>) -> io::Result<()> {
        let mut bytes = Vec::new();
        while pieces(&mut bytes).is_some() {}
        self.writable()?.files.insert(name.to_owned(), bytes.into());
        Ok(())
    }

    fn read_file(&self, name: &str, range: Range<u64>) -> io::Result<Vec<u8>> {
        let table = self.readable()?;
        let file = table.files.get(name).ok_or(io::ErrorKind::NotFound)?;
        Ok(file.get(range.start as usize..range.end as usize).ok_or(io::ErrorKind::UnexpectedEof)?.to_vec())
    }

    fn retain_files(&self, wanted: &dyn Fn(&str) -> bool) -> io::Result<()> {
        self.table().files.retain(|name, _| wanted(name));
        Ok(())
    }

    fn write_checkpoint(&self, bytes: &[u8]) -> io::Result<()> {
        self.writable()?.checkpoint = Some(bytes.to_vec());
        Ok(())
    }

    fn read_checkpoint(&self) -> io::Result<Option<Vec<u8>>> {
        Ok(self.readable()?.checkpoint.clone())
    }

    fn clear(&self) -> io::Result<()> {
        *self.writable()? = Table::default();
        Ok(())
    }

    /// Few, so that short simulations read rows back from the index.
    fn batch_items(&self) -> usize {
        32
    }
}
