//! The headers that one onion key has opened.

use std::{io, sync::Arc};

use fastbloom::BloomFilter;
use swarmpost_disk::{Disk, File};

use crate::layer::HeaderName;

const VERSION: [u8; 8] = *b"replay\0\x01";
const FIRST_FILTER_ONIONS: u64 = 8192;
/// A false alarm costs a worker one retry.
const FALSE_ALARM_RATE: f64 = 1e-5;
const READ_BYTES: u64 = 256 * 1024;

/// A chain of Bloom filters, each as large as all before it, and a file of tags to refill them from.
///
/// The file is never synced, so a power cut may forget its end. Reply keys are salted for that case.
pub struct ReplayRecord {
    filters: Vec<BloomFilter>,
    count: u64,
    capacity: u64,
    file: Arc<dyn File>,
    file_bytes: u64,
    unwritten: Vec<u8>,
}

impl ReplayRecord {
    pub fn create(disk: &dyn Disk, path: &str) -> io::Result<Self> {
        Ok(Self::empty(disk.create(path)?))
    }

    pub fn open(disk: &dyn Disk, path: &str) -> io::Result<Self> {
        let mut record = match disk.open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Self::create(disk, path),
            file => Self::empty(file?),
        };
        let size = record.file.size()? / 8 * 8;
        if size > 0 {
            record.unwritten.clear();
            record.file_bytes = size;
        }
        for offset in (VERSION.len() as u64..size).step_by(READ_BYTES as usize) {
            let mut tags = vec![0; READ_BYTES.min(size - offset) as usize];
            record.file.read_at(&mut tags, offset)?;
            tags.as_chunks().0.iter().for_each(|&tag| record.remember(u64::from_le_bytes(tag)));
        }
        Ok(record)
    }

    fn empty(file: Arc<dyn File>) -> Self {
        Self { filters: Vec::new(), count: 0, capacity: 0, file, file_bytes: 0, unwritten: VERSION.to_vec() }
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn contains(&self, name: &HeaderName) -> bool {
        self.filters.iter().any(|filter| filter.contains_hash(tag(name)))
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
    }

    fn remember(&mut self, tag: u64) {
        if self.count == self.capacity {
            let onions = self.capacity.max(FIRST_FILTER_ONIONS);
            self.filters.push(BloomFilter::with_false_pos(FALSE_ALARM_RATE).expected_items(onions as usize));
            self.capacity += onions;
        }
        self.filters.last_mut().expect("pushed above").insert_hash(tag);
        self.count += 1;
    }
}

fn tag(name: &HeaderName) -> u64 {
    u64::from_le_bytes(*name.first_chunk().expect("a name has 16 bytes"))
}
