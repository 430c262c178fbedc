//! Measures the log on a real disk: `measure fill FOLDER ENTRIES ENTRY_BYTES`, then `measure open FOLDER`.

use std::{error::Error, sync::Arc, time::Instant};

use bytes::Bytes;
use rand::RngExt;
use swarmpost_disk::{Disk, RealDisk};
use swarmpost_log::{Config, Entry, HardState, Log, Snapshot};

/// About a member's share of the shards.
const LOGS: u64 = 14;
const BATCH_ENTRIES: u64 = 32;
const READS: u32 = 10_000;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match &arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["fill", folder, entries, bytes] => {
            fill(Arc::new(RealDisk::new(folder)?), entries.parse()?, bytes.parse()?)
        }
        ["open", folder] => open(Arc::new(RealDisk::new(folder)?)),
        _ => Err("usage: measure fill FOLDER ENTRIES ENTRY_BYTES | measure open FOLDER".into()),
    }
}

fn fill(disk: Arc<dyn Disk>, entries: u64, entry_bytes: usize) -> Result<(), Box<dyn Error>> {
    let data: Bytes = rand::random_iter().take(entry_bytes).collect();
    let (mut written, mut appending) = (0, std::time::Duration::ZERO);
    for number in 0..LOGS {
        let (snapshot, state) = (Snapshot::default(), HardState::default());
        let mut log = Log::create(
            disk.clone(),
            &number.to_string(),
            Config::default(),
            rand::random(),
            snapshot,
            state,
        )?;
        while log.last_index() < entries / LOGS {
            let commit = log.last_index();
            let entry = |place| Entry { index: commit + place, term: 1, kind: 0, data: data.clone() };
            let batch: Vec<_> = (1..=BATCH_ENTRIES).map(entry).collect();
            let start = Instant::now();
            log.append(&batch, HardState { term: 1, commit, ..HardState::default() })?;
            appending += start.elapsed();
            if let Some(job) = log.begin_sync() {
                log.end_sync(job())?;
            }
        }
        written += log.last_index() as u32;
    }
    println!("{written} entries, {:?} to append each", appending / written);
    Ok(())
}

fn open(disk: Arc<dyn Disk>) -> Result<(), Box<dyn Error>> {
    let start = Instant::now();
    let mut logs = Vec::new();
    for folder in disk.list("")? {
        logs.extend(Log::open(disk.clone(), &folder, Config::default())?);
    }
    println!("opened {} bytes in {:?}", logs.iter().map(Log::size_bytes).sum::<u64>(), start.elapsed());
    let (start, mut random) = (Instant::now(), rand::rng());
    for log in logs.iter().cycle().take(READS as usize) {
        log.entry(random.random_range(log.first_index()..=log.last_index()))?;
    }
    println!("{:?} for each random read", start.elapsed() / READS);
    Ok(())
}
