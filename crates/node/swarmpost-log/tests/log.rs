//! What a log promises, case by case.

mod common;

use common::*;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use swarmpost_disk::{Disk, MemoryDisk, PAGE_BYTES};
use swarmpost_log::{Config, Entry, Error, HardState, Log, Snapshot};

/// Several segments and terms, with a suffix overridden and a prefix compacted.
fn filled(disk: &MemoryDisk) -> Log {
    let mut log = create(disk);
    for (first, term) in [(2, 1), (5, 2), (8, 2), (9, 3), (12, 3), (15, 6), (18, 7)] {
        let entries: Vec<_> = (first..first + 3).map(|index| entry(index, term, 250)).collect();
        log.append(&entries, state(term, first - 1)).unwrap();
        sync(&mut log).unwrap();
    }
    log.compact(snapshot(3, 1)).unwrap();
    sync(&mut log).unwrap();
    log.settle();
    log
}

fn scrub_and_repair(log: &mut Log, peer: &Log) -> usize {
    while !log.scrub(600).finished {}
    let damaged = log.damaged();
    for &index in &damaged {
        assert!(matches!(log.entry(index), Err(Error::Damaged(found)) if found == index));
        assert_eq!(log.term(index).unwrap(), peer.term(index).unwrap());
        log.repair(&peer.entry(index).unwrap()).unwrap();
    }
    sync(log).unwrap();
    damaged.len()
}

fn assert_same(log: &Log, peer: &Log, case: &str) {
    assert_eq!(all_entries(log), all_entries(peer), "{case}");
    assert_eq!((log.hard_state(), log.snapshot()), (peer.hard_state(), peer.snapshot()), "{case}");
}

#[test]
fn a_flipped_bit_anywhere_is_never_served_never_cuts_an_entry_and_is_repaired() {
    let original = MemoryDisk::new();
    let peer = filled(&original);
    let mut repairs = 0;
    for (path, size) in original.files() {
        for offset in 0..size {
            let disk = original.copy();
            disk.flip_bit(&path, offset);
            let mut log = open(&disk);
            repairs += scrub_and_repair(&mut log, &peer);
            disk.power_cut();
            assert_same(&open(&disk), &peer, &format!("{path} at {offset}"));
        }
    }
    assert_eq!(repairs, 17 * (250 + 30), "one for each byte of each live entry");
}

#[test]
fn random_bytes_over_any_part_of_a_file_never_panic_or_yield_a_wrong_entry() {
    let original = MemoryDisk::new();
    let peer = filled(&original);
    let files = original.files();
    for seed in 0..3000 {
        let (disk, mut random) = (original.copy(), StdRng::seed_from_u64(seed));
        let (path, size) = &files[random.random_range(0..files.len())];
        let junk: Vec<u8> = (0..random.random_range(1..1500)).map(|_| random.random()).collect();
        disk.open(path).unwrap().write_at(&junk, random.random_range(0..*size)).unwrap();
        match Log::open(disk.shared(), "log", CONFIG) {
            Err(Error::Unreadable(_)) => assert_eq!(path, "log/base"),
            opened => {
                let mut log = opened.unwrap().unwrap();
                scrub_and_repair(&mut log, &peer);
                assert!(all_entries(&peer).starts_with(&all_entries(&log)), "seed {seed}");
                assert!(log.cut_tail() || log.last_index() == peer.last_index(), "seed {seed}");
            }
        }
    }
}

#[test]
fn a_lost_segment_is_refilled_from_a_peer() {
    let original = MemoryDisk::new();
    let peer = filled(&original);
    let segments: Vec<_> =
        original.files().into_iter().filter(|(path, _)| path.ends_with("segment")).collect();
    for (path, _) in &segments[..segments.len() - 1] {
        let disk = original.copy();
        disk.remove(path).unwrap();
        let mut log = open(&disk);
        assert!(scrub_and_repair(&mut log, &peer) > 0);
        assert_same(&log, &peer, path);
    }
}

#[test]
fn a_repair_with_another_terms_entry_is_refused() {
    let mut log = filled(&MemoryDisk::new());
    assert!(matches!(log.repair(&entry(9, 2, 250)), Err(Error::Invalid(_))));
}

#[test]
fn the_scrub_writes_a_damaged_base_again() {
    let disk = MemoryDisk::new();
    let mut log = filled(&disk);
    let whole = disk.shared().read("log/base").unwrap();
    disk.flip_bit("log/base", 5);
    assert!(log.scrub(u64::MAX).finished);
    sync(&mut log).unwrap();
    assert_eq!(disk.shared().read("log/base").unwrap(), whole);
}

#[test]
fn a_failed_sync_refuses_every_change_and_reopening_saves_what_it_lost() {
    let disk = MemoryDisk::new();
    let mut log = create(&disk);
    let ticket = log.append(&[entry(2, 1, 100)], state(1, 1)).unwrap();
    disk.fail_syncs(1);
    assert!(matches!(sync(&mut log), Err(Error::Failed)));
    assert!(log.synced() < ticket && log.begin_sync().is_none());
    assert!(matches!(log.append(&[entry(3, 1, 100)], state(1, 1)), Err(Error::Failed)));
    assert_eq!(open(&disk).last_index(), 2);
    disk.power_cut();
    assert_eq!(all_entries(&open(&disk)), [entry(2, 1, 100)]);
}

#[test]
fn a_full_disk_that_copies_on_write_opens_with_just_what_is_on_its_medium() {
    for has_failed in [false, true] {
        let disk = MemoryDisk::new();
        let mut log = create(&disk);
        log.append(&[entry(2, 1, 100)], state(1, 1)).unwrap();
        disk.fail_syncs(has_failed.into());
        assert!(!has_failed || sync(&mut log).is_err());
        disk.copy_on_write();
        disk.set_capacity(Some(disk.used_bytes()));
        if has_failed {
            assert!(matches!(Log::open(disk.shared(), "log", CONFIG), Err(Error::Full)));
        }
        let found = all_entries(&open(&disk));
        assert_eq!(found.is_empty(), has_failed);
        disk.power_cut();
        assert_eq!(all_entries(&open(&disk)), found);
    }
}

#[test]
fn one_sync_covers_all_earlier_appends_and_none_made_while_it_runs() {
    let mut log = create(&MemoryDisk::new());
    log.append(&[entry(2, 1, 9)], state(1, 1)).unwrap();
    let covered = log.append(&[entry(3, 1, 9)], state(1, 1)).unwrap();
    let job = log.begin_sync().unwrap();
    let later = log.append(&[entry(4, 1, 9)], state(1, 1)).unwrap();
    assert!(log.begin_sync().is_none());
    assert_eq!(log.end_sync(job()).unwrap(), covered);
    assert_eq!(sync(&mut log).unwrap(), later);
    log.set_commit(4);
    assert!(log.begin_sync().is_none(), "a commit alone is never worth a sync");
}

#[test]
fn gaps_and_changes_to_committed_entries_are_refused() {
    let mut log = filled(&MemoryDisk::new());
    for index in [17, 22] {
        assert!(matches!(log.append(&[entry(index, 8, 1)], state(8, 17)), Err(Error::Invalid(_))));
    }
    assert!(matches!(log.compact(snapshot(18, 7)), Err(Error::Invalid(_))));
    assert!(matches!(log.entry(3), Err(Error::Compacted)));
    assert!(matches!(log.entry(21), Err(Error::Unavailable)));
    assert_eq!(log.entries(4..21, 600).unwrap().len(), 2);
    assert_eq!(log.entries(4..21, 0).unwrap().len(), 1);
}

#[test]
fn compacting_everything_frees_the_disk_and_destroying_leaves_nothing() {
    let disk = MemoryDisk::new();
    let mut log = filled(&disk);
    log.set_commit(20);
    log.compact(snapshot(20, 7)).unwrap();
    assert!(disk.used_bytes() > 4000, "nothing goes before the snapshot is durable");
    sync(&mut log).unwrap();
    assert!(disk.used_bytes() < 200);
    Log::destroy(disk.shared(), "log")().unwrap();
    disk.power_cut();
    assert!(disk.files().is_empty() && Log::open(disk.shared(), "log", CONFIG).unwrap().is_none());
}

#[test]
fn a_slice_is_checked_on_its_own() {
    let disk = MemoryDisk::new();
    let mut log = create(&disk);
    let batch = entry(2, 1, 1000);
    log.append(std::slice::from_ref(&batch), state(1, 1)).unwrap();
    disk.flip_bit("log/1-00000001-2.segment", 900);
    assert_eq!(log.read_slice(&batch.slice(10..500)).unwrap(), batch.data[10..500]);
    assert!(matches!(log.read_slice(&batch.slice(500..1000)), Err(Error::Damaged(2))));
    log.repair(&batch).unwrap();
    assert_eq!(log.read_slice(&batch.slice(500..1000)).unwrap(), batch.data[500..]);
}

#[test]
fn a_record_inside_a_message_is_not_taken_for_one() {
    let (other, disk) = (MemoryDisk::new(), MemoryDisk::new());
    filled(&other);
    let data = other.shared().read("log/1-00000001-2.segment").unwrap().unwrap().into();
    let mut log = create(&disk);
    let header_offset = log.size_bytes();
    log.append(&[Entry { index: 2, term: 1, kind: 0, data }], state(1, 1)).unwrap();
    sync(&mut log).unwrap();
    log.settle();
    disk.flip_bit("log/1-00000001-2.segment", header_offset);
    let log = open(&disk);
    assert_eq!((log.last_index(), log.damaged()), (2, vec![2]));
}

#[test]
fn lone_entries_of_a_kibibyte_take_under_a_tenth_more_on_disk() {
    let disk = MemoryDisk::new();
    let config = Config { segment_bytes: 1 << 20 };
    let mut log = Log::create(disk.shared(), "log", config, 1, snapshot(1, 1), state(1, 1)).unwrap();
    for index in 2..5002 {
        log.append(&[entry(index, 1, 1024)], state(1, index - 1)).unwrap();
        sync(&mut log).unwrap();
    }
    assert!(disk.used_bytes() * 10 < 5000 * 1024 * 11, "{}", disk.used_bytes());
}

#[test]
fn an_abandoned_writes_entry_does_not_complete_the_batch_that_took_its_place() {
    let path = "log/1-00000001-2.segment";
    let (abandoned, disk) = (MemoryDisk::new(), MemoryDisk::new());
    let mut log = create(&abandoned);
    let entry_end = log.size_bytes() as usize + 30 + 100;
    log.append(&[Entry { data: vec![0; 100].into(), ..entry(2, 1, 0) }], state(1, 1)).unwrap();
    create(&disk).append(&[entry(2, 1, 100)], state(1, 1)).unwrap();
    let stale = abandoned.shared().read(path).unwrap().unwrap();
    disk.open(path).unwrap().write_at(&stale[..entry_end], 0).unwrap();
    let log = open(&disk);
    assert_eq!((log.last_index(), log.cut_tail()), (1, true));
}

/// Three segments of several pages each, in batches of two entries, and a base whose copies do not share all pages.
fn paged(disk: &MemoryDisk) -> Log {
    let config = Config { segment_bytes: 20_000 };
    let snapshot = Snapshot { data: vec![7; 10_000].into(), ..snapshot(1, 1) };
    let mut log = Log::create(disk.shared(), "log", config, 1, snapshot, state(1, 1)).unwrap();
    for first in (2..80).step_by(2) {
        log.append(&[entry(first, 1, 700), entry(first + 1, 1, 700)], state(1, first - 1)).unwrap();
        sync(&mut log).unwrap();
    }
    log.settle();
    log
}

#[test]
fn an_unreadable_sector_anywhere_is_damage_and_only_one_at_the_very_end_cuts_the_log() {
    const PAGE: u64 = PAGE_BYTES as u64;
    let original = MemoryDisk::new();
    let peer = paged(&original);
    let files = original.files();
    let (tail, tail_bytes) = files.iter().rfind(|(path, _)| path.ends_with("segment")).unwrap();
    let (mut repairs, mut cuts, mut unreadable) = (0, 0, 0);
    for (path, size) in &files {
        for offset in (0..*size).step_by(PAGE_BYTES) {
            let (disk, case) = (original.copy(), format!("{path} at {offset}"));
            disk.break_sector(path, offset);
            let mut log = match Log::open(disk.shared(), "log", CONFIG) {
                Err(Error::Unreadable(_)) => {
                    assert_eq!((path.as_str(), offset / PAGE), ("log/base", size / 2 / PAGE));
                    unreadable += 1;
                    continue;
                }
                opened => opened.expect(&case).unwrap(),
            };
            repairs += scrub_and_repair(&mut log, &peer);
            assert_eq!(log.cut_tail(), path == tail && offset / PAGE == tail_bytes / PAGE, "{case}");
            cuts += usize::from(log.cut_tail());
            let missing = peer.entries(log.last_index() + 1..peer.last_index() + 1, u64::MAX).unwrap();
            log.append(&missing, peer.hard_state().clone()).expect(&case);
            sync(&mut log).unwrap();
            disk.power_cut();
            assert_same(&open(&disk), &peer, &case);
        }
    }
    assert!(repairs > 70 && cuts == 1 && unreadable == 1, "{repairs} {cuts} {unreadable}");
}

#[test]
fn a_change_of_the_hard_state_that_damage_has_hidden_is_never_passed_over() {
    let disk = MemoryDisk::new();
    let mut log = create(&disk);
    let changed = HardState { extra: "new members".into(), ..state(1, 1) };
    log.append(&[entry(2, 1, 100)], state(1, 1)).unwrap();
    log.append(&[entry(3, 1, 2000)], changed.clone()).unwrap();
    let closed_bytes = log.size_bytes();
    log.append(&[entry(4, 1, 100)], changed.clone()).unwrap();
    sync(&mut log).unwrap();
    log.settle();
    disk.flip_bit("log/1-00000002-4.segment", 0);
    assert_eq!(open(&disk).hard_state(), &changed);
    disk.flip_bit("log/1-00000001-2.segment", closed_bytes - 1);
    assert!(matches!(Log::open(disk.shared(), "log", CONFIG), Err(Error::Unreadable(_))));
}

#[test]
fn a_cut_that_brings_back_overridden_entries_does_not_call_them_committed() {
    let disk = MemoryDisk::new();
    let mut log = create(&disk);
    log.append(&[entry(2, 1, 100), entry(3, 1, 100), entry(4, 1, 100)], state(1, 2)).unwrap();
    log.append(&[entry(4, 2, 100)], state(2, 4)).unwrap();
    sync(&mut log).unwrap();
    // This puts the commit index in the base.
    log.compact(snapshot(2, 1)).unwrap();
    sync(&mut log).unwrap();
    assert_eq!(open(&disk).hard_state().commit, 4);

    disk.break_sector("log/1-00000002-4.segment", 0);
    for _ in 0..2 {
        let log = open(&disk);
        assert_eq!((log.cut_tail(), log.term(4).unwrap()), (true, 1));
        assert_eq!(log.hard_state(), &state(2, 2));
        disk.power_cut();
    }
}

#[test]
fn a_log_that_is_copied_over_another_is_refused_and_left_as_it_is() {
    let [old, new] = [250, 100].map(|bytes| {
        let disk = MemoryDisk::new();
        let mut log = Log::create(disk.shared(), "log", CONFIG, bytes, snapshot(0, 0), state(1, 0)).unwrap();
        for index in 1..40 {
            log.append(&[entry(index, 1, bytes as usize)], state(1, index - 1)).unwrap();
            sync(&mut log).unwrap();
        }
        disk
    });
    old.any_durable(|path, bytes| new.shared().replace(path, bytes).is_err());
    let files = new.files();
    assert!(matches!(Log::open(new.shared(), "log", CONFIG), Err(Error::Unreadable(_))));
    assert_eq!(new.files(), files);
}

#[test]
fn a_reading_joins_neighbours_and_leaves_out_what_is_damaged_until_it_is_patched() {
    let (disk, peer) = (MemoryDisk::new(), filled(&MemoryDisk::new()));
    let mut log = filled(&disk);
    let before = disk.read_count();
    assert_eq!(log.reading(0..100).run(), all_entries(&peer));
    let segments = disk.files().into_iter().filter(|(name, _)| name.ends_with(".segment"));
    assert!(disk.read_count() - before <= 2 * segments.clone().count() as u64);
    assert_eq!(log.reading(4..100).run_within(1), [peer.entry(4).unwrap()]);

    let (name, bytes) = segments.clone().nth(1).unwrap();
    disk.flip_bit(&name, bytes / 2);
    let intact = log.reading(0..100).run();
    assert_eq!(scrub_and_repair(&mut log, &peer), 1);
    assert_eq!(intact.len() + 1, all_entries(&peer).len());
    assert!(intact.iter().all(|entry| *entry == peer.entry(entry.index).unwrap()));
    assert_eq!(log.reading(0..100).run(), all_entries(&peer));
}

#[test]
fn a_reading_that_a_cut_or_a_compaction_overtakes_gives_only_what_was_asked_for() {
    let mut log = filled(&MemoryDisk::new());
    let (asked, reading) = (all_entries(&log), log.reading(0..100));
    log.append(&[entry(19, 8, 100), entry(20, 8, 100)], state(8, 18)).unwrap();
    log.compact(snapshot(14, 3)).unwrap();
    sync(&mut log).unwrap();
    let read = reading.run();
    assert!((1..asked.len()).contains(&read.len()) && read.iter().all(|entry| asked.contains(entry)));
}
