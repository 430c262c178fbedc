//! Whatever is damaged, a log that opens never calls a wrong entry committed.

#[expect(dead_code, reason = "a damaged log cannot be read whole, so `all_entries` is of no use here")]
mod common;

use std::collections::BTreeMap;

use common::{CONFIG, create, entry, open, snapshot, state, sync};
use rand::{RngExt, SeedableRng};
use swarmpost_base::Random;
use swarmpost_disk::{Disk, MemoryDisk};
use swarmpost_log::{Entry, Log};

#[derive(Clone, Copy, Debug)]
enum Harm {
    Delete,
    Truncate(u64),
    Zero(u64, u64),
    Flip(u64),
    Break(u64),
}

fn harm(disk: &MemoryDisk, path: &str, harm: Harm) {
    let Ok(file) = disk.open(path) else { return };
    match harm {
        Harm::Delete => disk.remove(path).and_then(|()| disk.sync_folder("log")).unwrap(),
        Harm::Truncate(size) => drop(file.truncate(size).and_then(|()| file.sync())),
        Harm::Zero(start, end) => {
            file.write_at(&vec![0; (end - start) as usize], start).and_then(|()| file.sync()).ok();
        }
        Harm::Flip(offset) => disk.flip_bit(path, offset),
        Harm::Break(offset) => disk.break_sector(path, offset),
    }
}

fn draw_harm(disk: &MemoryDisk, random: &mut Random) -> (String, Harm) {
    let files = disk.files();
    let segments: Vec<_> = files.iter().filter(|(path, _)| path.ends_with("segment")).cloned().collect();
    let files = if segments.is_empty() || random.random_bool(0.2) { files } else { segments };
    let (path, size) = files[random.random_range(files.len().saturating_sub(5)..files.len())].clone();
    let at = if random.random_bool(0.4) { 0 } else { random.random_range(0..size.max(1)) };
    let harms = [Harm::Delete, Harm::Truncate(at), Harm::Zero(at, size), Harm::Flip(at), Harm::Break(at)];
    (path, harms[random.random_range(0..harms.len())])
}

/// Appends, overrides, commits, compacts and resets. `truth` is the group's log, committed up to `committed`.
fn live(
    log: &mut Log,
    truth: &mut BTreeMap<u64, Entry>,
    committed: &mut u64,
    term: &mut u64,
    random: &mut Random,
) {
    for _ in 0..random.random_range(2..16) {
        if random.random_bool(0.4) {
            *term += 1;
            let last = *truth.last_key_value().unwrap().0;
            truth.split_off(&(random.random_range(*committed..=last) + 1));
        }
        for _ in 0..random.random_range(1..4) {
            let index = truth.last_key_value().unwrap().0 + 1;
            truth.insert(index, entry(index, *term, random.random_range(1..700)));
        }
        let last = *truth.last_key_value().unwrap().0;
        if random.random_bool(0.4) {
            *committed = random.random_range(*committed..=last);
        }
        if random.random_bool(0.3) {
            continue;
        }
        let first = (log.first_index()..=last).find(|at| log.term(*at).ok() != Some(truth[at].term)).unwrap();
        let entries: Vec<_> = truth.range(first..).map(|(_, entry)| entry.clone()).collect();
        log.append(&entries, state(*term, *committed)).unwrap();
        if random.random_bool(0.2) && *committed >= log.first_index() {
            let index = random.random_range(log.first_index()..=(*committed).min(log.first_index() + 2));
            log.compact(snapshot(index, truth[&index].term)).unwrap();
        } else if random.random_bool(0.02) {
            log.reset(snapshot(*committed, truth[committed].term), state(*term, *committed)).unwrap();
        }
        if random.random_bool(0.8) {
            sync(log).unwrap();
        }
    }
    sync(log).unwrap();
    if random.random_bool(0.5) {
        log.settle();
    }
}

fn run(seed: u64, harms_max: usize) -> Result<(), (&'static str, String)> {
    let (disk, mut random) = (MemoryDisk::new(), Random::seed_from_u64(seed));
    let (mut truth, mut committed, mut term) = (BTreeMap::from([(1, entry(1, 1, 1))]), 1, 1);
    let mut log = create(&disk);
    for life in 0..3 {
        live(&mut log, &mut truth, &mut committed, &mut term, &mut random);
        drop(log);
        disk.torn_power_cut(&mut random);
        let harms: Vec<_> =
            (0..random.random_range(1..=harms_max)).map(|_| draw_harm(&disk, &mut random)).collect();
        harms.iter().for_each(|(path, what)| harm(&disk, path, *what));
        let Ok(Some(opened)) = Log::open(disk.shared(), "log", CONFIG) else { return Ok(()) };
        log = opened;
        let story =
            |index| format!("seed {seed}, life {life}, index {index}, cut {}: {harms:?}", log.cut_tail());
        let indexes = log.first_index()..=log.hard_state().commit;
        if let Some(at) = indexes.clone().find(|at| log.entry(*at).is_ok_and(|found| found != truth[at])) {
            return Err(("wrong entry", story(at)));
        }
        if let Some(at) = indexes.clone().find(|at| log.term(*at).unwrap() != truth[at].term) {
            return Err(("wrong term", story(at)));
        }
        if log.hard_state().commit > committed {
            return Err(("wrong commit", story(committed)));
        }
        for index in log.damaged().into_iter().filter(|index| indexes.contains(index)) {
            log.repair(&truth[&index]).unwrap();
        }
    }
    Ok(())
}

fn assert_sound(harms_max: usize) {
    let mut found = BTreeMap::<_, Vec<_>>::new();
    for (kind, story) in (0..20_000).filter_map(|seed| run(seed, harms_max).err()) {
        found.entry(kind).or_default().push(story);
    }
    let found: Vec<_> = found.iter().map(|(kind, all)| (kind, all.len(), &all[..all.len().min(8)])).collect();
    assert!(found.is_empty(), "{found:#?}");
}

#[test]
fn one_harm_at_a_time_makes_no_wrong_entry_committed() {
    assert_sound(1);
}

#[test]
fn two_harms_at_a_time_make_no_wrong_entry_committed() {
    assert_sound(2);
}

#[test]
fn a_lost_overriding_segment_and_a_bad_opening_bring_no_overridden_entry_back() {
    let disk = MemoryDisk::new();
    let mut log = create(&disk);
    log.append(&[entry(2, 1, 100), entry(3, 1, 100), entry(4, 1, 100)], state(1, 2)).unwrap();
    log.append(&[entry(4, 2, 100), entry(5, 3, 2000)], state(3, 5)).unwrap();
    log.append(&[entry(6, 3, 100)], state(3, 6)).unwrap();
    log.compact(snapshot(2, 1)).unwrap();
    sync(&mut log).unwrap();
    assert_eq!(open(&disk).entry(4).unwrap().term, 2);

    disk.remove("log/1-00000002-4.segment").unwrap();
    disk.flip_bit("log/1-00000003-6.segment", 0);
    let Ok(Some(log)) = Log::open(disk.shared(), "log", CONFIG) else { return };
    let (commit, cut, found) =
        (log.hard_state().commit, log.cut_tail(), log.entry(4).map(|entry| entry.term));
    assert!(
        commit < 4 || log.term(4).unwrap() == 2,
        "commit {commit}, cut {cut}, entry 4 has term {found:?}"
    );
}
