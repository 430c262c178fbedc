//! A log that always has an fsync running still notices what other programs do to its files.

#[expect(dead_code, reason = "no log is opened again here")]
mod common;

use common::{create, entry, state, sync};
use swarmpost_disk::{Disk, MemoryDisk};
use swarmpost_log::Log;

/// Deletes the first file whose name ends so, and has the log look while an fsync runs.
fn lose_a_file(disk: &MemoryDisk, ending: &str) -> Log {
    let mut log = create(disk);
    for index in 2..20 {
        log.append(&[entry(index, 1, 500)], state(1, index)).unwrap();
    }
    sync(&mut log).unwrap();
    let (path, _) = disk.files().into_iter().find(|(path, _)| path.ends_with(ending)).unwrap();
    disk.remove(&path).unwrap();
    log.append(&[entry(20, 1, 10)], state(1, 20)).unwrap();
    let running = log.begin_sync().unwrap();
    log.survey()();
    log.check_files().unwrap();
    log.end_sync(running()).unwrap();
    log
}

#[test]
fn a_deleted_segment_is_noticed() {
    assert!(lose_a_file(&MemoryDisk::new(), "segment").suspects_damage());
}

#[test]
fn a_deleted_base_is_written_again() {
    let disk = MemoryDisk::new();
    sync(&mut lose_a_file(&disk, "base")).unwrap();
    assert!(disk.size("log/base").is_ok());
}
