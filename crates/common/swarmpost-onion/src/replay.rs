//! The headers that one onion key has opened.

use std::{io, sync::Arc};

use fastbloom::BloomFilter;
use swarmpost_disk::{Disk, File, PAGE_BYTES};

use crate::layer::HeaderName;

const VERSION: [u8; 8] = *b"replay\0\x01";
const FIRST_FILTER_ONIONS: u64 = 8192;
/// A key is replaced at this many, and then gets only the onions of old maps. So further filters are small.
pub const DOUBLING_ONIONS_MAX: u64 = 1 << 22;
/// A false alarm costs a worker one retry.
const FALSE_ALARM_RATE: f64 = 1e-5;
const READ_BYTES: u64 = 256 * 1024;
/// A start refills the filters with at most this many tags. Each costs a quarter of a microsecond.
const TAGS_PER_SNAPSHOT: u64 = if cfg!(test) { 10_000 } else { 1 << 20 };
const SNAPSHOT_VERSION: u64 = 2;
/// Holds room for the tags of refused onions, so that a node can still say that its disk is full.
const RESERVE_PATH: &str = "reserve";
const RESERVE_BYTES: usize = 128 * 1024;

/// A growing chain of Bloom filters, a file of tags to refill them from, and a snapshot that spares most of the refilling.
///
/// A power cut may forget the tags since the file was last synced. Reply keys are salted for that case.
pub struct ReplayRecord {
    disk: Arc<dyn Disk>,
    path: String,
    filters: Vec<BloomFilter>,
    count: u64,
    capacity: u64,
    file: Arc<dyn File>,
    file_bytes: u64,
    unwritten: Vec<u8>,
    count_at_snapshot: u64,
}

impl ReplayRecord {
    pub fn create(disk: Arc<dyn Disk>, path: String) -> io::Result<Self> {
        let file = disk.create(&path)?;
        Ok(Self::empty(disk, path, file))
    }

    pub fn open(disk: Arc<dyn Disk>, path: String) -> io::Result<Self> {
        let mut record = match disk.open(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                // A new key's file has its name synced with the key.
                return Self::create(disk, path).inspect(|record| _ = record.disk.sync_folder(""));
            }
            file => Self::empty(disk, path, file?),
        };
        let size = record.file.size()? / 8 * 8;
        if size > 0 {
            record.unwritten.clear();
            record.file_bytes = size;
        }
        let refill_from = record.read_snapshot().unwrap_or_else(|| {
            (record.filters, record.count, record.capacity) = (Vec::new(), 0, 0);
            VERSION.len() as u64
        });
        record.count_at_snapshot = record.count;
        for offset in (refill_from..size).step_by(READ_BYTES as usize) {
            let mut tags = vec![0; READ_BYTES.min(size - offset) as usize];
            record.file.read_at(&mut tags, offset)?;
            tags.as_chunks().0.iter().for_each(|&tag| record.remember(u64::from_le_bytes(tag)));
        }
        Ok(record)
    }

    fn empty(disk: Arc<dyn Disk>, path: String, file: Arc<dyn File>) -> Self {
        Self {
            disk,
            path,
            filters: Vec::new(),
            count: 0,
            capacity: 0,
            file,
            file_bytes: 0,
            unwritten: VERSION.to_vec(),
            count_at_snapshot: 0,
        }
    }

    /// Leftovers waste only space, and are replaced when their serial comes round again.
    pub fn remove(self) {
        let _ = self.disk.remove(&self.snapshot_path());
        let _ = self.disk.remove(&self.path);
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn contains(&self, name: &HeaderName) -> bool {
        self.holds(tag(name))
    }

    fn holds(&self, tag: u64) -> bool {
        self.filters.iter().any(|filter| filter.contains_hash(tag))
    }

    pub fn insert(&mut self, name: &HeaderName) {
        self.remember(tag(name));
        self.unwritten.extend_from_slice(&tag(name).to_le_bytes());
    }

    /// Writes new tags out. Those that a full disk refuses are still remembered until the node stops.
    pub fn write_out(&mut self) {
        if !self.unwritten.is_empty() && self.file.write_at(&self.unwritten, self.file_bytes).is_ok() {
            self.file_bytes += self.unwritten.len() as u64;
        }
        self.unwritten.truncate(if self.file_bytes == 0 { VERSION.len() } else { 0 });
        if self.count - self.count_at_snapshot >= TAGS_PER_SNAPSHOT {
            self.count_at_snapshot = self.count;
            // Without one, a start is only slower.
            let _ = self.write_snapshot();
        }
    }

    /// As [`Self::write_out`], for any thread. A write that fails leaves zeros in the file, which match no onion.
    pub fn write_later(&mut self) -> Option<impl FnOnce() + Send + use<>> {
        (!self.unwritten.is_empty()).then_some(())?;
        let (tags, file, offset) = (std::mem::take(&mut self.unwritten), self.file.clone(), self.file_bytes);
        self.file_bytes += tags.len() as u64;
        Some(move || drop(file.write_at(&tags, offset)))
    }

    /// Appends the tags of those of `names` that it holds, and returns the file to sync. Their first write may have failed.
    pub fn write_again(&mut self, names: &[HeaderName]) -> io::Result<Option<Arc<dyn File>>> {
        let tags = Vec::from_iter(
            names.iter().filter(|name| self.contains(name)).map(|name| tag(name).to_le_bytes()),
        );
        if tags.is_empty() {
            return Ok(None);
        }
        let bytes = [if self.file_bytes == 0 { &VERSION[..] } else { &[] }, tags.as_flattened()].concat();
        self.file.write_at(&bytes, self.file_bytes)?;
        self.file_bytes += bytes.len() as u64;
        Ok(Some(self.file.clone()))
    }

    fn snapshot_path(&self) -> String {
        format!("{}.filters", self.path)
    }

    /// Little-endian words: the version, the count, the length of the file of tags, and each filter. Then their hash.
    fn write_snapshot(&self) -> io::Result<()> {
        let (file, mut hasher, mut offset) =
            (self.disk.create(&self.snapshot_path())?, blake3::Hasher::new(), 0);
        let header = [SNAPSHOT_VERSION, self.count, self.file_bytes];
        let parts = std::iter::once(&header[..]).chain(self.filters.iter().map(BloomFilter::as_slice));
        for words in parts.flat_map(|part| part.chunks(READ_BYTES as usize / 8)) {
            let bytes: Vec<_> = words.iter().map(|word| word.to_le_bytes()).collect();
            hasher.update(bytes.as_flattened());
            file.write_at(bytes.as_flattened(), offset)?;
            offset += bytes.as_flattened().len() as u64;
        }
        file.write_at(hasher.finalize().as_bytes(), offset)
    }

    /// Returns how much of the file of tags the snapshot covers. After `None`, the filters must be cleared.
    fn read_snapshot(&mut self) -> Option<u64> {
        let (file, mut hasher, mut offset) =
            (self.disk.open(&self.snapshot_path()).ok()?, blake3::Hasher::new(), 0);
        let mut read = |count: usize| {
            let mut words = Vec::with_capacity(count);
            while words.len() < count {
                let mut bytes = vec![[0; 8]; (count - words.len()).min(READ_BYTES as usize / 8)];
                file.read_at(bytes.as_flattened_mut(), offset).ok()?;
                hasher.update(bytes.as_flattened());
                offset += bytes.as_flattened().len() as u64;
                words.extend(bytes.into_iter().map(u64::from_le_bytes));
            }
            Some(words)
        };
        let [SNAPSHOT_VERSION, count, covered] = read(3)?[..] else { return None };
        // A damaged count ends at the first filter that the file is too short for.
        while self.capacity < count {
            let shape = self.next_filter();
            self.filters
                .push(BloomFilter::from_vec(read(shape.as_slice().len())?).hashes(shape.num_hashes()));
        }
        self.count = count;
        let (mut hash, mut last_tag) = ([0; blake3::OUT_LEN], [0; 8]);
        file.read_at(&mut hash, offset).ok()?;
        self.file.read_at(&mut last_tag, covered.checked_sub(8)?).ok()?;
        // The last tag shows that the snapshot is of this file, and that the library still picks the same bits.
        (hasher.finalize() == hash && self.holds(u64::from_le_bytes(last_tag))).then_some(covered)
    }

    /// An empty filter, which is counted in the capacity at once.
    fn next_filter(&mut self) -> BloomFilter {
        let is_doubling = self.capacity < DOUBLING_ONIONS_MAX;
        let onions = if is_doubling { self.capacity.max(FIRST_FILTER_ONIONS) } else { self.capacity / 8 };
        self.capacity += onions;
        BloomFilter::with_false_pos(FALSE_ALARM_RATE).expected_items(onions as usize)
    }

    fn remember(&mut self, tag: u64) {
        if self.count == self.capacity {
            let filter = self.next_filter();
            self.filters.push(filter);
        }
        self.filters.last_mut().expect("pushed above").insert_hash(tag);
        self.count += 1;
    }
}

pub fn fill_reserve(disk: &dyn Disk) -> io::Result<()> {
    if disk.size(RESERVE_PATH).is_ok_and(|size| size == RESERVE_BYTES as u64) {
        return Ok(());
    }
    // Not zeros, which some file systems do not store.
    let mut filling = vec![0; RESERVE_BYTES];
    blake3::Hasher::new().finalize_xof().fill(&mut filling);
    disk.open(RESERVE_PATH).or_else(|_| disk.create(RESERVE_PATH))?.write_at(&filling, 0)
}

pub fn spend_reserve(disk: &dyn Disk, tags: usize) -> io::Result<()> {
    let bytes = ((1 + tags) * size_of::<u64>()).next_multiple_of(PAGE_BYTES);
    disk.open(RESERVE_PATH)?.truncate(disk.size(RESERVE_PATH)?.saturating_sub(bytes as u64))
}

fn tag(name: &HeaderName) -> u64 {
    u64::from_le_bytes(*name.first_chunk().expect("a name has 16 bytes"))
}

#[cfg(test)]
mod tests {
    use swarmpost_disk::MemoryDisk;

    use super::*;

    fn name(number: u64) -> HeaderName {
        *blake3::hash(&number.to_le_bytes()).as_bytes().first_chunk().unwrap()
    }

    #[test]
    fn the_onions_of_old_maps_do_not_double_a_worn_keys_memory() {
        let mut record = ReplayRecord::create(MemoryDisk::new().shared(), "tags".into()).unwrap();
        let (onions, mut bytes) = (DOUBLING_ONIONS_MAX * 11 / 10, 0);
        while record.capacity < onions {
            bytes += size_of_val(record.next_filter().as_slice()) as u64;
        }
        assert!(bytes * 10 < onions * 32, "{bytes}");
    }

    #[test]
    fn a_start_refills_only_what_the_snapshot_lacks_and_everything_if_that_is_damaged() {
        let (disk, total) = (MemoryDisk::new().shared(), TAGS_PER_SNAPSHOT * 7 / 2);
        let mut record = ReplayRecord::create(disk.clone(), "tags".into()).unwrap();
        for number in 0..total {
            record.insert(&name(number));
            record.write_out();
        }
        let refilled = || {
            let record = ReplayRecord::open(disk.clone(), "tags".into()).unwrap();
            assert!(record.count == total && (0..total).all(|number| record.contains(&name(number))));
            assert!(!record.contains(&name(total)));
            record.count - record.count_at_snapshot
        };
        assert_eq!(refilled(), TAGS_PER_SNAPSHOT / 2);
        for offset in [5000, 8] {
            disk.open("tags.filters").unwrap().write_at(&[0xf7; 8], offset).unwrap();
            assert_eq!(refilled(), total);
        }
    }
}
