//! Small logs on a disk in memory.

use bytes::Bytes;
use swarmpost_disk::MemoryDisk;
use swarmpost_log::{Config, Entry, HardState, Log, Result, Snapshot, Ticket};

pub const CONFIG: Config = Config { segment_bytes: 2000 };

pub fn create(disk: &MemoryDisk) -> Log {
    let mut log = Log::create(disk.shared(), "log", CONFIG, 77, snapshot(1, 1), state(1, 1)).unwrap();
    sync(&mut log).unwrap();
    log
}

pub fn open(disk: &MemoryDisk) -> Log {
    Log::open(disk.shared(), "log", CONFIG).unwrap().expect("a log")
}

pub fn sync(log: &mut Log) -> Result<Ticket> {
    log.begin_sync().map_or(Ok(log.synced()), |job| log.end_sync(job()))
}

pub fn entry(index: u64, term: u64, bytes: usize) -> Entry {
    let data = (0..bytes as u64).map(|place| (place * 7 + index * 31 + term) as u8).collect();
    Entry { index, term, kind: index as u8 % 3, data }
}

pub fn snapshot(index: u64, term: u64) -> Snapshot {
    Snapshot { index, term, data: format!("as of {index}").into() }
}

pub fn state(term: u64, commit: u64) -> HardState {
    HardState { term, vote: term % 5, commit, extra: Bytes::from(vec![term as u8 / 3; 4]) }
}

pub fn all_entries(log: &Log) -> Vec<Entry> {
    log.entries(log.first_index()..log.last_index() + 1, u64::MAX).unwrap()
}
