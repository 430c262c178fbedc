//! Both disks behave alike, and the one in memory loses exactly what a real one may.

use std::{io::ErrorKind, sync::Arc};

use rand::{SeedableRng, rngs::StdRng};
use swarmpost_disk::{MemoryDisk, PAGE_BYTES, RealDisk, is_unreadable};

#[test]
fn both_disks_keep_the_same_contract() {
    let folder = tempfile::tempdir().unwrap();
    for disk in [Arc::new(RealDisk::new(folder.path().join("new/data")).unwrap()), MemoryDisk::new().shared()]
    {
        assert_eq!(disk.read("a/b/c").unwrap(), None);
        assert!(disk.list("a").unwrap().is_empty());
        disk.replace("a/b/c", b"hello").unwrap();
        disk.replace("a/a", b"").unwrap();
        assert_eq!(disk.list("a").unwrap(), ["a", "b"]);
        let file = disk.open("a/b/c").unwrap();
        file.write_at(b"!", 6).unwrap();
        assert_eq!(disk.read("a/b/c").unwrap().unwrap(), b"hello\0!");
        file.truncate(2).unwrap();
        assert_eq!(file.read_at(&mut [0; 3], 0).unwrap_err().kind(), ErrorKind::UnexpectedEof);
        disk.remove("a/b/c").unwrap();
        disk.sync_folder("a/b").unwrap();
        assert_eq!(file.size().unwrap(), 2);
        assert_eq!(disk.remove("a/b/c").unwrap_err().kind(), ErrorKind::NotFound);
        assert!(disk.free_bytes().unwrap() > 0);
    }
}

#[test]
fn a_power_cut_drops_unsynced_bytes_and_names() {
    let memory = MemoryDisk::new();
    let disk = memory.shared();
    disk.replace("kept", b"old").unwrap();
    let kept = disk.open("kept").unwrap();
    kept.write_at(b"newer", 0).unwrap();
    disk.create("unnamed").unwrap().sync().unwrap();
    memory.power_cut();
    assert_eq!(disk.list("").unwrap(), ["kept"]);
    assert_eq!(disk.read("kept").unwrap().unwrap(), b"old");
    assert!(kept.sync().is_err());
}

#[test]
fn replace_leaves_the_old_bytes_or_the_new_wherever_the_power_fails() {
    let mut seen = std::collections::BTreeSet::new();
    for seed in 0..300 {
        let memory = MemoryDisk::new();
        let disk = memory.shared();
        disk.replace("file", &[1; 2000]).unwrap();
        memory.stop_after(Some(seed % 6));
        let finished = disk.replace("file", &[2; 3000]).is_ok();
        memory.torn_power_cut(&mut StdRng::seed_from_u64(seed));
        let bytes = disk.read("file").unwrap().unwrap();
        assert!(bytes == [2; 3000] || (bytes == [1; 2000] && !finished));
        seen.insert((finished, bytes[0]));
    }
    assert_eq!(seen.len(), 3);
}

#[test]
fn a_second_sync_does_not_save_what_a_failed_one_lost() {
    let memory = MemoryDisk::new();
    let disk = memory.shared();
    disk.replace("file", b"").unwrap();
    let file = disk.open("file").unwrap();
    file.write_at(b"abc", 0).unwrap();
    memory.fail_syncs(1);
    assert!(file.sync().is_err());
    file.sync().unwrap();
    assert_eq!(disk.read("file").unwrap().unwrap(), b"abc");
    memory.power_cut();
    assert_eq!(disk.read("file").unwrap().unwrap(), [0; 3]);
}

#[test]
fn a_full_disk_takes_part_of_a_write_and_a_backup_rolls_it_back() {
    let memory = MemoryDisk::new();
    let disk = memory.shared();
    disk.replace("file", b"ab").unwrap();
    let backup = memory.copy();
    memory.set_capacity(Some(4));
    assert_eq!(disk.open("file").unwrap().write_at(b"cdef", 2).unwrap_err().kind(), ErrorKind::StorageFull);
    assert_eq!(disk.read("file").unwrap().unwrap(), b"abcd");
    memory.restore(&backup);
    assert_eq!(disk.read("file").unwrap().unwrap(), b"ab");
}

#[test]
fn a_bad_sector_fails_its_page_until_that_is_written_whole_or_cut_off() {
    const PAGE: u64 = PAGE_BYTES as u64;
    let memory = MemoryDisk::new();
    let disk = memory.shared();
    disk.replace("file", &[1; 4 * PAGE_BYTES]).unwrap();
    memory.break_sector("file", PAGE + 600);
    memory.break_sector("file", 3 * PAGE);
    memory.power_cut();
    let file = disk.open("file").unwrap();
    file.read_at(&mut [0; PAGE_BYTES], 0).unwrap();
    let failures = [
        file.read_at(&mut [0; 2], PAGE - 1),
        file.write_at(&[2], PAGE),
        file.write_at(&[2], 2 * PAGE - 1),
        file.truncate(PAGE + 1),
    ];
    assert!(failures.iter().all(|result| result.as_ref().is_err_and(is_unreadable)));
    file.write_at(&[2; PAGE_BYTES], PAGE).unwrap();
    file.truncate(3 * PAGE).unwrap();
    file.write_at(&[3], 3 * PAGE).unwrap();
    let pages = disk.read("file").unwrap().unwrap().into_iter().step_by(PAGE_BYTES);
    assert_eq!(pages.collect::<Vec<_>>(), [1, 2, 1, 3]);
}
