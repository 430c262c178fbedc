//! Finds the rows in a SQLite file page by page: <https://www.sqlite.org/fileformat2.html#b_tree_pages>.
//!
//! SQLite itself reaches a row only through the header, the schema and every page above it. Here nothing is trusted,
//! and nothing is needed but the row's own page. What comes out may be rubbish, which its checksum will show.

mod log;
#[cfg(test)]
mod stand_in;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::fs::File;
use std::path::Path;

use swarmpost_system::FileExt;

use rusqlite::types::ValueRef;

pub(crate) use log::Log;

pub(crate) const PAGE_BYTES: usize = 4096;
/// Far above the largest row, which is the map. It bounds what a wrong length can cost.
const ROW_BYTES_MAX: usize = 16 << 20;

/// Pages of a table without row IDs are index pages, and those above the leaves hold rows too.
const INDEX_BRANCH: u8 = 2;
const INDEX_LEAF: u8 = 10;
const TABLE_LEAF: u8 = 13;

/// A damaged store's files, which are only read.
pub(crate) struct Wreck {
    file: Option<File>,
    log: Option<Log>,
}

/// What may be one row.
pub(crate) struct Cell {
    row_id: Option<i64>,
    payload: Vec<u8>,
}

impl Wreck {
    pub(crate) fn new(store: &Path, log: &Path) -> std::io::Result<Self> {
        Ok(Self { file: store.exists().then(|| File::open(store)).transpose()?, log: Log::read(log) })
    }

    /// Whether some pages may be older than others.
    pub(crate) fn is_mixed(&self) -> bool {
        self.log.as_ref().is_some_and(|log| log.damaged)
    }

    pub(crate) fn cells(&self) -> impl Iterator<Item = Cell> {
        let bytes = self.file.as_ref().and_then(|file| file.metadata().ok()).map_or(0, |facts| facts.len());
        // Page 1 holds only the schema.
        let in_file = 2..=bytes.div_ceil(PAGE_BYTES as u64) as u32;
        let numbers: BTreeSet<u32> = in_file.chain(self.log.iter().flat_map(Log::pages)).collect();
        numbers.into_iter().filter_map(|number| self.page(number)).flat_map(|page| self.cells_of(&page))
    }

    /// A page that is cut short is filled with zeros. One that the disk cannot read is passed over.
    fn page(&self, number: u32) -> Option<Vec<u8>> {
        let in_file = || Some((self.file.as_ref()?, u64::from(number.checked_sub(1)?) * PAGE_BYTES as u64));
        let (file, offset) = self.log.as_ref().and_then(|log| log.find(number)).or_else(in_file)?;
        let mut page = vec![0; PAGE_BYTES];
        (file.read_at(&mut page, offset).ok()? > 0).then_some(page)
    }

    fn cells_of(&self, page: &[u8]) -> Vec<Cell> {
        let (header_bytes, child_bytes) = match page[0] {
            INDEX_BRANCH => (12, 4),
            INDEX_LEAF | TABLE_LEAF => (8, 0),
            _ => return Vec::new(),
        };
        let pointers = page[header_bytes..].chunks_exact(2).take(number(&page[3..5]) as usize);
        let cells = pointers.filter_map(|pointer| page.get(number(pointer) as usize + child_bytes..));
        cells.filter_map(|cell| self.cell(cell, page[0] == TABLE_LEAF)).collect()
    }

    fn cell(&self, mut bytes: &[u8], has_row_id: bool) -> Option<Cell> {
        let len = usize::try_from(varint(&mut bytes)?).ok().filter(|len| *len <= ROW_BYTES_MAX)?;
        let row_id = if has_row_id { Some(varint(&mut bytes)? as i64) } else { None };
        let most = if has_row_id { PAGE_BYTES - 35 } else { (PAGE_BYTES - 12) * 64 / 255 - 23 };
        if len <= most {
            return Some(Cell { row_id, payload: bytes.get(..len)?.to_vec() });
        }
        let least = (PAGE_BYTES - 12) * 32 / 255 - 23;
        let here =
            Some(least + (len - least) % (PAGE_BYTES - 4)).filter(|here| *here <= most).unwrap_or(least);
        let (mut payload, mut next) = (bytes.get(..here)?.to_vec(), word(bytes.get(here..here + 4)?, 0));
        while payload.len() < len {
            let page = self.page(next)?;
            payload.extend(&page[4..]);
            next = word(&page, 0);
        }
        payload.truncate(len);
        Some(Cell { row_id, payload })
    }
}

impl swarmpost_store::Cell for Cell {
    /// Its columns, if it has the shape of a row and only the types that the store uses.
    fn values(&self) -> Option<Vec<ValueRef<'_>>> {
        let header_bytes = usize::try_from(varint(&mut &self.payload[..])?).ok()?;
        let (mut header, mut body) = self.payload.split_at_checked(header_bytes)?;
        varint(&mut header)?;
        let mut values = Vec::new();
        while !header.is_empty() {
            values.push(match usize::try_from(varint(&mut header)?).ok()? {
                // An integer key is stored once, as the row's ID.
                0 => self.row_id.filter(|_| values.is_empty()).map_or(ValueRef::Null, ValueRef::Integer),
                kind @ 1..=6 => {
                    let bytes = body.split_off(..[1, 2, 3, 4, 6, 8][kind - 1])?;
                    let spare_bits = 64 - 8 * bytes.len();
                    ValueRef::Integer(((number(bytes) << spare_bits) as i64) >> spare_bits)
                }
                kind @ (8 | 9) => ValueRef::Integer(kind as i64 - 8),
                kind @ 12.. if kind % 2 == 0 => ValueRef::Blob(body.split_off(..(kind - 12) / 2)?),
                kind @ 13.. => ValueRef::Text(body.split_off(..(kind - 13) / 2)?),
                _ => return None,
            });
        }
        Some(values)
    }
}

fn varint(bytes: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for _ in 0..8 {
        let byte = *bytes.split_off_first()?;
        value = value << 7 | u64::from(byte & 0x7f);
        if byte < 0x80 {
            return Some(value);
        }
    }
    Some(value << 8 | u64::from(*bytes.split_off_first()?))
}

fn number(big_endian: &[u8]) -> u64 {
    big_endian.iter().fold(0, |value, &byte| value << 8 | u64::from(byte))
}

pub(crate) fn word(bytes: &[u8], at: usize) -> u32 {
    number(&bytes[at..at + 4]) as u32
}
