//! Full, failing, slow and damaged disks cost availability at most.

use std::{cell::Cell, rc::Rc};

use swarmpost_disk::{Disk, PAGE_BYTES};

use super::cluster::{Cluster, GROUP, ids, ms, secs};
use crate::wire::Body;
use crate::{Freshness, GroupId, Lead, ReadError};

fn fill(cluster: &mut Cluster, id: u32) {
    let disk = &cluster.machines[&id].data;
    disk.set_capacity(Some(disk.used_bytes()));
}

/// The file and offset of the data of the entry at `index`.
pub fn place(cluster: &Cluster, id: u32, group: GroupId, index: u64) -> (String, u64) {
    let mut copies =
        cluster.running().into_iter().filter_map(|holder| cluster.node(holder).log(group)?.entry(index).ok());
    let (disk, data) = (&cluster.machines[&id].data, copies.next_back().unwrap().data);
    let place = |(path, _): (String, u64)| {
        let offset =
            disk.shared().read(&path).unwrap()?.windows(data.len()).position(|window| window == data)?;
        Some((path, offset as u64))
    };
    disk.files().into_iter().find_map(place).unwrap()
}

/// Flips a bit in the data of the entry at `index`.
fn damage(cluster: &Cluster, id: u32, index: u64) {
    let (path, offset) = place(cluster, id, GROUP, index);
    cluster.machines[&id].data.flip_bit(&path, offset);
}

/// Makes the sector unreadable in which the data of the entry at `index` starts.
fn break_sector(cluster: &Cluster, id: u32, index: u64) {
    let (path, offset) = place(cluster, id, GROUP, index);
    cluster.machines[&id].data.break_sector(&path, offset);
}

/// Overwrites both copies of a log's base.
fn ruin(cluster: &Cluster, id: u32) {
    let base = cluster.machines[&id].data.open("groups/0/base").unwrap();
    base.write_at(&vec![0xff; base.size().unwrap() as usize], 0).unwrap();
}

fn entry(cluster: &mut Cluster, id: u32, index: u64) -> Result<bool, ReadError> {
    let entries = cluster.act(id, |replicas, _| replicas.entries(GROUP, index, index, 0))?;
    Ok(entries[0] == cluster.ledger[&(GROUP, index)])
}

#[test]
fn three_full_disks_stop_proposals_but_not_reads_and_room_brings_them_back() {
    let mut cluster = Cluster::new(5, 5);
    cluster.save();
    cluster.run(ms(10));
    [1, 2].into_iter().for_each(|id| fill(&mut cluster, id));
    cluster.run(secs(1));
    assert!(cluster.leader(GROUP).is_some_and(|leader| leader > 2), "a leader with a full disk hands over");
    cluster.save();
    let leader = cluster.leader(GROUP).unwrap();
    fill(&mut cluster, leader);
    let unwritten = cluster.propose_at(leader, GROUP, 0).unwrap();
    cluster.run(secs(10));
    assert!(!cluster.ledger.contains_key(&(GROUP, unwritten)));
    assert!((1..=5).all(|id| !cluster.node(id).has_room(cluster.time(), GROUP)));
    cluster.until("reads", secs(1), |cluster| (3..=5).all(|id| cluster.read(id, GROUP) == Freshness::Fresh));
    cluster.machines.values().for_each(|machine| machine.data.set_capacity(None));
    cluster.until("node 1", secs(5), |cluster| {
        cluster.leader(GROUP) == Some(1) && cluster.node(1).has_room(cluster.time(), GROUP)
    });
    cluster.save();
}

#[test]
fn a_leader_whose_write_is_refused_lets_the_others_save_the_entry_and_hands_over() {
    let mut cluster = Cluster::new(5, 5);
    fill(&mut cluster, 1);
    let index = cluster.propose_at(1, GROUP, 0).unwrap();
    cluster
        .until("another leader", ms(600), |cluster| cluster.leader(GROUP).is_some_and(|leader| leader != 1));
    assert!(cluster.ledger.contains_key(&(GROUP, index)));
}

#[test]
fn a_failed_fsync_is_never_acknowledged_and_makes_the_copy_a_suspect() {
    for failing in [1, 3] {
        let mut cluster = Cluster::new(5, 5);
        cluster.kill([4, 5]);
        cluster.machine(failing).data.fail_syncs(1);
        let index = cluster.propose_at(1, GROUP, 0).unwrap();
        cluster.run(ms(10));
        assert_eq!(cluster.lead(failing), Lead::Absent);
        cluster.kill([failing]);
        cluster.start([failing]);
        cluster.run(secs(10));
        assert!(!cluster.ledger.contains_key(&(GROUP, index)) && !cluster.node(failing).is_current(GROUP));
        cluster.start([4]);
        cluster.save();
        cluster.until("the barrier", secs(1), |cluster| cluster.node(failing).is_current(GROUP));
    }
}

#[test]
fn a_copy_whose_fsyncs_fail_for_a_while_comes_back_by_itself() {
    let mut cluster = Cluster::new(5, 5);
    cluster.machine(1).data.fail_syncs(3);
    cluster.propose_at(1, GROUP, 0).unwrap();
    cluster.run(ms(100));
    cluster.save();
    cluster.until("node 1", secs(10), |cluster| cluster.leader(GROUP) == Some(1));
}

#[test]
fn a_leader_whose_disk_hangs_hands_over() {
    let mut cluster = Cluster::new(5, 5);
    cluster.machine(1).sync_time = secs(600);
    cluster.propose_at(1, GROUP, 0).unwrap();
    cluster
        .until("another leader", secs(3), |cluster| cluster.leader(GROUP).is_some_and(|leader| leader != 1));
    cluster.save();
}

#[test]
fn a_damaged_entry_is_never_served_and_is_fetched_again_from_a_peer() {
    let mut cluster = Cluster::new(5, 5);
    let index = cluster.save_many(GROUP, 100, 2048) - 50;
    cluster.run(secs(2));
    (1..=4).for_each(|id| damage(&cluster, id, index));
    assert_eq!(entry(&mut cluster, 1, index), Err(ReadError::Damaged));
    cluster.until("the repair", secs(5), |cluster| entry(cluster, 1, index) == Ok(true));
    assert!(cluster.node(1).is_current(GROUP));
}

#[test]
fn a_damaged_entry_that_every_peer_has_compacted_is_replaced_by_their_snapshot() {
    let mut cluster = Cluster::new(5, 5);
    let last = cluster.save_many(GROUP, 100, 2048);
    cluster.run(secs(2));
    let state = bytes::Bytes::from(vec![7; 2_500_000]);
    (2..=5).for_each(|id| cluster.act(id, |replicas, _| replicas.compact(GROUP, last - 10, state.clone())));
    damage(&cluster, 1, last - 50);
    cluster
        .until("the snapshot", secs(1), |cluster| entry(cluster, 1, last - 50) == Err(ReadError::Compacted));
    assert_eq!(cluster.node(1).snapshot(GROUP).unwrap().data, state);
    assert_eq!(entry(&mut cluster, 1, last), Ok(true));
}

#[test]
fn a_leader_among_three_full_disks_stays_so_that_reads_go_on() {
    let mut cluster = Cluster::new(5, 5);
    (1..=3).for_each(|id| fill(&mut cluster, id));
    cluster.run(secs(10));
    cluster.until("reads", secs(1), |cluster| (1..=5).all(|id| cluster.read(id, GROUP) == Freshness::Fresh));
}

#[test]
fn the_scrub_repairs_damage_before_a_reader_meets_it() {
    let mut cluster = Cluster::new(5, 5);
    let index = cluster.save_many(GROUP, 1000, 2048) - 50;
    cluster.run(secs(2));
    damage(&cluster, 3, index);
    cluster.until("the repair", secs(15), |cluster| cluster.metric(3, "entries_repaired_total") == 1);
    assert_eq!(entry(&mut cluster, 3, index), Ok(true));
}

#[test]
fn a_leader_repairs_its_own_damage_to_finish_a_copy() {
    let mut cluster = Cluster::new(5, 6);
    let index = cluster.save_many(GROUP, 100, 2048) - 50;
    cluster.run(secs(2));
    damage(&cluster, 1, index);
    cluster.plan(GROUP, 1..=6, Some(1));
    cluster.until("the copy", secs(3), |cluster| cluster.has_everything(6, GROUP));
}

#[test]
fn damage_that_cuts_an_acknowledged_tail_removes_the_watermark() {
    let mut cluster = Cluster::new(5, 5);
    let index = cluster.save();
    cluster.run(ms(10));
    cluster.kill([2]);
    damage(&cluster, 2, index);
    cluster.isolate(&[2]);
    cluster.start([2]);
    cluster.run(ms(10));
    assert!(cluster.node(2).last_index(GROUP) < Some(index) && !cluster.node(2).is_current(GROUP));
    cluster.heal();
    cluster.until("node 2", secs(2), |cluster| {
        entry(cluster, 2, index) == Ok(true) && cluster.node(2).is_current(GROUP)
    });
}

#[test]
fn a_damaged_tail_that_no_peer_has_does_not_block_an_election_among_suspects() {
    let mut cluster = Cluster::new(5, 5);
    cluster.save();
    cluster.isolate(&[1]);
    cluster.propose_at(1, GROUP, 0).unwrap();
    let index = cluster.propose_at(1, GROUP, 0).unwrap();
    cluster.run(ms(10));
    cluster.propose_at(1, GROUP, 0).unwrap();
    cluster.run(ms(10));
    damage(&cluster, 1, index);
    cluster.power_off(1..=5);
    cluster.heal();
    cluster.start(1..=5);
    cluster.run(secs(1));
    assert_eq!(
        (entry(&mut cluster, 1, index), cluster.node(1).last_index(GROUP)),
        (Err(ReadError::Damaged), Some(index + 1))
    );
    cluster.save();
    cluster.until("node 1", secs(1), |cluster| {
        cluster.has_everything(1, GROUP) && cluster.node(1).is_current(GROUP)
    });
}

#[test]
fn an_unreadable_log_is_kept_until_a_leader_offers_a_new_one() {
    let mut cluster = Cluster::new(5, 5);
    cluster.save();
    cluster.power_off([2]);
    ruin(&cluster, 2);
    let files = cluster.machines[&2].data.files();
    cluster.isolate(&[2]);
    cluster.start([2]);
    cluster.run(secs(5));
    assert_eq!((cluster.lead(2), cluster.machines[&2].data.files()), (Lead::Absent, files));
    cluster.heal();
    cluster.until("node 2", secs(6), |cluster| {
        cluster.has_everything(2, GROUP) && cluster.node(2).is_current(GROUP)
    });
}

#[test]
fn an_unreadable_log_is_deleted_once_its_group_has_moved_away() {
    let mut cluster = Cluster::new(5, 6);
    cluster.power_off([2]);
    ruin(&cluster, 2);
    cluster.plan(GROUP, [1, 3, 4, 5, 6], Some(1));
    cluster.run(secs(2));
    cluster.start([2]);
    cluster.run(secs(2));
    assert!(cluster.report(2, GROUP).is_some());
    cluster.report_to_map(GROUP);
    cluster.run(secs(1));
    assert_eq!((cluster.report(2, GROUP), cluster.machines[&2].data.files()), (None, Vec::new()));
}

#[test]
fn an_unreadable_sector_inside_the_tail_is_fetched_again_and_cuts_nothing() {
    let mut cluster = Cluster::new(5, 5);
    let last = cluster.save_many(GROUP, 20, 2048);
    cluster.run(secs(2));
    cluster.kill([2]);
    break_sector(&cluster, 2, last - 10);
    cluster.isolate(&[2]);
    cluster.start([2]);
    cluster.run(ms(10));
    assert_eq!(entry(&mut cluster, 2, last - 10), Err(ReadError::Damaged));
    assert!(cluster.node(2).last_index(GROUP) == Some(last) && cluster.node(2).is_current(GROUP));
    cluster.heal();
    cluster.until("the repair", secs(2), |cluster| cluster.has_everything(2, GROUP));
}

#[test]
fn a_leader_whose_last_sector_goes_bad_under_it_comes_back_by_itself() {
    let mut cluster = Cluster::new(5, 5);
    let index = cluster.save();
    cluster.run(secs(2));
    cluster.counts_copies = false;
    break_sector(&cluster, 1, index);
    cluster.propose_at(1, GROUP, 0).unwrap();
    cluster.run(ms(100));
    cluster.save();
    cluster.until("node 1", secs(5), |cluster| cluster.leader(GROUP) == Some(1));
    assert_eq!(entry(&mut cluster, 1, index), Ok(true));
}

#[test]
fn an_unreadable_tombstone_does_not_keep_a_node_from_starting() {
    let mut cluster = Cluster::new(5, 6);
    cluster.plan(GROUP, [1, 3, 4, 5, 6], Some(1));
    cluster.run(secs(3));
    cluster.kill([2]);
    cluster.machines[&2].data.break_sector("tombstones/0", 0);
    cluster.start([2]);
    cluster.plan(GROUP, 1..=5, Some(1));
    cluster.until("node 2", secs(3), |cluster| cluster.is_settled(GROUP, &ids(1..=5)));
}

/// Node 2 has several segments, and then not a byte more, so that it misses the last entries.
fn with_a_disk_full_of_log() -> (Cluster, u64) {
    let mut cluster = Cluster::new(5, 6);
    for _ in 0..6 {
        cluster.save_many(GROUP, 40, 2048);
    }
    cluster.run(secs(2));
    fill(&mut cluster, 2);
    cluster.save();
    cluster.run(secs(2));
    let last = cluster.save();
    cluster.run(secs(2));
    (cluster, last)
}

#[test]
fn a_disk_that_its_log_has_filled_takes_a_snapshot_once_that_log_has_expired() {
    let (mut cluster, last) = with_a_disk_full_of_log();
    cluster.act(1, |replicas, _| replicas.compact(GROUP, last, "state".into()));
    cluster.save();
    cluster.until("node 2", secs(10), |cluster| cluster.has_everything(2, GROUP));
}

fn hand_lead_to_node_3(cluster: &mut Cluster) {
    cluster.plan(GROUP, 1..=5, Some(3));
    cluster.until("node 3", secs(20), |cluster| cluster.leader(GROUP) == Some(3));
    cluster.save();
    cluster.run(secs(2));
}

/// Expires the log up to `index` on all but node 2, and goes on saving for five minutes.
fn expire_on_the_others(cluster: &mut Cluster, index: u64) {
    for id in [1, 3, 4, 5] {
        cluster.act(id, |replicas, _| replicas.compact(GROUP, index, "state".into()));
    }
    for _ in 0..30 {
        cluster.save();
        cluster.run(secs(10));
    }
}

#[test]
fn a_disk_that_its_log_has_filled_frees_itself_under_the_same_leader() {
    let (mut cluster, last) = with_a_disk_full_of_log();
    cluster.save();
    cluster.run(secs(2));
    expire_on_the_others(&mut cluster, last);
    assert!(cluster.has_everything(2, GROUP), "{:?}", cluster.report(2, GROUP));
}

#[test]
fn a_disk_that_its_log_has_filled_frees_itself_after_a_change_of_leader() {
    let (mut cluster, last) = with_a_disk_full_of_log();
    hand_lead_to_node_3(&mut cluster);
    expire_on_the_others(&mut cluster, last);
    assert_eq!(cluster.node(3).snapshot(GROUP).unwrap().index, last);
    assert!(cluster.has_everything(2, GROUP), "{:?}", cluster.report(2, GROUP));
}

#[test]
fn a_disk_that_its_log_has_filled_frees_itself_after_a_reboot() {
    // The reboot lets it take the entries up to `last` into memory, where they stay.
    for unexpired in [0, 1] {
        let (mut cluster, last) = with_a_disk_full_of_log();
        cluster.power_off([2]);
        cluster.run(secs(2));
        cluster.start([2]);
        cluster.save();
        cluster.run(secs(5));
        expire_on_the_others(&mut cluster, last - unexpired);
        assert!(cluster.has_everything(2, GROUP), "{:?}", cluster.report(2, GROUP));
    }
}

#[test]
fn a_full_disk_keeps_its_log_while_any_of_it_is_live() {
    let (mut cluster, last) = with_a_disk_full_of_log();
    hand_lead_to_node_3(&mut cluster);
    let files = cluster.machines[&2].data.files();
    expire_on_the_others(&mut cluster, last - 3);
    assert_eq!(cluster.node(3).snapshot(GROUP).unwrap().index, last - 3);
    assert_eq!(cluster.machines[&2].data.files(), files);
    assert!(cluster.node(2).log(GROUP).unwrap().entry(last - 2).is_ok());
}

#[test]
fn a_disk_that_its_log_has_filled_is_emptied_once_the_group_has_moved_away() {
    let (mut cluster, _) = with_a_disk_full_of_log();
    cluster.plan(GROUP, [1, 3, 4, 5, 6], Some(1));
    cluster.until("the deletion", secs(20), |cluster| cluster.report(2, GROUP).is_none());
    let files = cluster.machines[&2].data.files();
    assert!(matches!(&files[..], [(path, _)] if path == "tombstones/0"), "{files:?}");
}

#[test]
fn an_unreadable_end_makes_the_copy_a_suspect_though_it_cost_no_entry() {
    let mut cluster = Cluster::new(5, 5);
    let index = cluster.save();
    cluster.run(secs(2));
    cluster.kill([2]);
    let (disk, (path, _)) = (cluster.machines[&2].data.clone(), place(&cluster, 2, GROUP, index));
    disk.open(&path).unwrap().write_at(b"anything", PAGE_BYTES as u64).unwrap();
    disk.break_sector(&path, PAGE_BYTES as u64);
    cluster.isolate(&[2]);
    cluster.start([2]);
    cluster.run(ms(10));
    assert!(cluster.node(2).last_index(GROUP) == Some(index) && !cluster.node(2).is_current(GROUP));
    cluster.heal();
    cluster.until("the barrier", secs(2), |cluster| cluster.node(2).is_current(GROUP));
}

/// Snapshots sent to node 2 in a minute.
fn snapshots_sent_to_node_2(cluster: &mut Cluster) -> usize {
    let count = Rc::new(Cell::new(0));
    let seen = count.clone();
    cluster.lose(move |_, to, note| {
        seen.set(seen.get() + usize::from(to == 2 && matches!(note.body, Body::SnapshotPart(_))));
        false
    });
    cluster.run(secs(60));
    count.get()
}

fn with_a_live_tail_that_is_not_known_to_be_committed() -> (Cluster, u64) {
    let mut cluster = Cluster::new(5, 6);
    for _ in 0..6 {
        cluster.save_many(GROUP, 40, 2048);
    }
    cluster.run(secs(2));
    // Node 2 writes these, but its disk fills and the power fails before it records that they are committed.
    let last = cluster.save_many(GROUP, 10, 2048);
    cluster.run(ms(2));
    fill(&mut cluster, 2);
    cluster.power_off([2]);
    fill(&mut cluster, 2);
    hand_lead_to_node_3(&mut cluster);
    cluster.start([2]);
    cluster.run(secs(5));
    assert_eq!(cluster.node(2).log(GROUP).unwrap().last_index(), last);
    for id in [1, 3, 4, 5] {
        cluster.act(id, |replicas, _| replicas.compact(GROUP, last - 5, "state".into()));
    }
    (cluster, last)
}

#[test]
fn a_full_member_that_is_offered_a_snapshot_keeps_its_live_tail() {
    let (mut cluster, last) = with_a_live_tail_that_is_not_known_to_be_committed();
    let files = cluster.machines[&2].data.files();
    cluster.run(secs(10));
    assert_eq!(cluster.machines[&2].data.files(), files);
    assert!(cluster.node(2).log(GROUP).unwrap().entry(last).is_ok());
}

#[test]
fn a_full_member_that_declines_a_snapshot_is_not_sent_it_for_ever() {
    let (mut cluster, last) = with_a_live_tail_that_is_not_known_to_be_committed();
    let sent = [(); 3].map(|()| snapshots_sent_to_node_2(&mut cluster));
    assert!(cluster.node(2).log(GROUP).unwrap().entry(last).is_ok());
    assert!(sent[2] == 0, "snapshots in each minute: {sent:?}");
}

#[test]
fn a_snapshot_that_cannot_fit_is_not_sent_for_ever() {
    let (mut cluster, last) = with_a_disk_full_of_log();
    hand_lead_to_node_3(&mut cluster);
    for id in [1, 3, 4, 5] {
        cluster.act(id, |replicas, _| replicas.compact(GROUP, last, vec![1; 900_000].into()));
    }
    let sent = [(); 3].map(|()| snapshots_sent_to_node_2(&mut cluster));
    assert!(sent[2] <= 2, "snapshots in each minute: {sent:?}");
}

#[test]
fn an_ex_leader_frees_its_full_disk() {
    for unexpired in 0..4 {
        let mut cluster = Cluster::new(5, 6);
        for _ in 0..6 {
            cluster.save_many(GROUP, 40, 2048);
        }
        cluster.run(secs(2));
        fill(&mut cluster, 1);
        let last = (0..5).map(|_| cluster.propose_at(1, GROUP, 100).unwrap()).last().unwrap();
        cluster.run(secs(10));
        cluster.save();
        cluster.run(secs(1));
        assert_ne!(cluster.leader(GROUP), Some(1));
        for id in 2..=5 {
            cluster.act(id, |replicas, _| replicas.compact(GROUP, last - unexpired, "state".into()));
        }
        cluster.until("node 1", secs(5), |cluster| {
            cluster.read(1, GROUP);
            cluster.has_everything(1, GROUP)
        });
    }
}

#[test]
fn a_damaged_entry_is_fetched_from_members_that_the_damage_hides() {
    let mut cluster = Cluster::new(5, 9);
    // Node 5 never records that this is committed, so it cannot search past it for the new members.
    cluster.lose(|_, _, note| matches!(note.body, Body::Appended { .. }));
    let [hidden, _] = [(); 2].map(|()| {
        let index = cluster.propose_at(1, GROUP, 100).unwrap();
        cluster.run(ms(10));
        index
    });
    cluster.power_off([5]);
    damage(&cluster, 5, hidden);
    cluster.heal();
    cluster.plan(GROUP, 5..=9, None);
    cluster.until("the move", secs(10), |cluster| (1..=4).all(|id| cluster.report(id, GROUP).is_none()));
    cluster.report_to_map(GROUP);
    cluster.power_off(1..=4);
    cluster.start([5]);
    cluster.until("node 5", secs(10), |cluster| cluster.is_settled(GROUP, &ids(5..=9)));
}

#[test]
fn a_leader_that_is_killed_and_starts_on_a_full_disk_learns_that_its_last_entry_was_committed() {
    for (away, saved_meanwhile) in [(ms(0), 0), (ms(100), 0), (ms(100), 3), (secs(5), 0), (secs(5), 3)] {
        let mut cluster = Cluster::new(5, 5);
        let index = cluster.save();
        cluster.kill([1]);
        cluster.machines[&1].data.set_capacity(Some(cluster.machines[&1].data.used_bytes()));
        cluster.run(away);
        (0..saved_meanwhile).for_each(|_| _ = cluster.save());
        cluster.start([1]);
        let awaited = format!("the commit, after {away:?} and {saved_meanwhile} entries");
        cluster.until(&awaited, secs(3), |cluster| cluster.node(1).committed(GROUP) >= Some(index));
    }
}
