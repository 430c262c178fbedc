//! A log's files. The input's first byte picks one, and the rest replaces it.

use std::sync::LazyLock;

use swarmpost_disk::MemoryDisk;
use swarmpost_log::{Config, Entry, HardState, Log, Snapshot};

use super::Target;

const CONFIG: Config = Config { segment_bytes: 400 };
const LAST_INDEX: u64 = 12;

static DISK: LazyLock<MemoryDisk> = LazyLock::new(|| {
    let (disk, snapshot) = (MemoryDisk::new(), Snapshot { index: 1, term: 1, data: "state".into() });
    let mut log = Log::create(disk.shared(), "log", CONFIG, 7, snapshot, HardState::default()).unwrap();
    for entry in (2..=LAST_INDEX).map(entry) {
        let state = HardState { term: entry.term, vote: 1, commit: entry.index - 1, extra: "extra".into() };
        log.append(&[entry], state).unwrap();
        let job = log.begin_sync().unwrap();
        log.end_sync(job()).unwrap();
    }
    disk
});

fn entry(index: u64) -> Entry {
    Entry { index, term: 1 + index / 5, kind: 0, data: vec![index as u8; 40].into() }
}

pub struct Segments;

impl Target for Segments {
    fn samples() -> Vec<Vec<u8>> {
        let read = |(place, (path, _)): (u8, (String, u64))| {
            [vec![place], DISK.shared().read(&path).unwrap().unwrap()].concat()
        };
        (0..).zip(DISK.files()).map(read).collect()
    }

    fn run(input: &[u8]) -> bool {
        let Some((&place, bytes)) = input.split_first() else { return false };
        let (disk, files) = (DISK.copy().shared(), DISK.files());
        disk.replace(&files[usize::from(place) % files.len()].0, bytes).unwrap();
        let Ok(Some(mut log)) = Log::open(disk, "log", CONFIG) else { return false };
        let read: Vec<_> = (2..=LAST_INDEX).filter_map(|index| log.entry(index).ok()).collect();
        read.iter().for_each(|found| assert_eq!(*found, entry(found.index)));
        log.scrub(u64::MAX);
        read.len() as u64 == LAST_INDEX - 1
    }
}
