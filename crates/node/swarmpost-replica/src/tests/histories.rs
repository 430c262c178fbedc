//! Accepted losses, and disks that hold another history, another node's copy or another network's.

use swarmpost_base::{NetworkId, ShardId};
use swarmpost_disk::MemoryDisk;

use super::cluster::{Cluster, GROUP, ids, ms, secs};
use crate::Lead;
use crate::wire::{Body, Note};

/// The contents of a disk's files under `folder`, by name.
fn files_in(disk: &MemoryDisk, folder: &str) -> Vec<(String, Vec<u8>)> {
    let disk = disk.shared();
    let read = |name: String| (name.clone(), disk.read(&format!("{folder}/{name}")).unwrap().unwrap());
    disk.list(folder).unwrap().into_iter().map(read).collect()
}

/// Node 5 is off, with more entries and later terms than the others. Node 1 has the best log left, and 3 and 4 are wiped.
fn stranded() -> (Cluster, u64) {
    let mut cluster = Cluster::new(5, 6);
    cluster.kill([2]);
    let kept = cluster.save();
    cluster.kill([1]);
    for _ in 0..3 {
        cluster.save_many(GROUP, 20, 0);
        let leader = cluster.leader(GROUP).unwrap();
        cluster.kill([leader]);
        cluster.start([leader]);
    }
    cluster.save();
    cluster.run(secs(2));
    cluster.kill([5]);
    cluster.wipe([3, 4]);
    cluster.declare_lost([5]);
    cluster.plan(GROUP, [1, 2, 3, 4, 6], None);
    cluster.start(1..=4);
    cluster.assert_waits();
    (cluster, kept)
}

#[test]
fn a_member_that_was_off_during_an_accepted_loss_cannot_come_back_and_win() {
    let (mut cluster, kept) = stranded();
    let saved = cluster.ledger[&(GROUP, kept)].clone();
    cluster.accept_loss(7, kept);
    cluster.assert_heals();
    assert_eq!(cluster.node(2).log(GROUP).unwrap().entry(kept).unwrap(), saved);

    // It has not heard of the loss, and finds the others without a leader.
    let old_log = files_in(&cluster.machines[&5].data, "groups/0");
    cluster.power_off([1, 2, 3, 4, 6]);
    cluster.plans.clear();
    cluster.lost.clear();
    cluster.start(1..=6);
    cluster.until("its refill", secs(5), |cluster| cluster.lead(5) == Lead::Absent);
    cluster.plan(GROUP, 1..=6, Some(5));
    cluster.until("its lead", secs(10), |cluster| cluster.leader(GROUP) == Some(5));
    cluster.assert_heals();
    assert_eq!(cluster.node(5).history(GROUP), cluster.node(1).history(GROUP));
    assert_eq!(files_in(&cluster.machines[&5].data, "set-aside/0-1"), old_log);
}

#[test]
fn the_same_order_twice_or_late_changes_nothing() {
    let (mut cluster, kept) = stranded();
    cluster.accept_loss(7, kept);
    let order = |cluster: &mut Cluster| {
        cluster
            .running()
            .into_iter()
            .for_each(|id| cluster.act(id, |replicas, _| replicas.accept_loss(GROUP, 7)));
    };
    for _ in 0..20 {
        cluster.run(ms(100));
        order(&mut cluster);
    }
    cluster.assert_heals();
    let history = cluster.node(1).history(GROUP).unwrap();
    assert!(history.number == 7 && history.mark != 0);
    cluster.wipe([2, 3, 4]);
    cluster.start([2, 3, 4]);
    cluster.run(secs(10));
    order(&mut cluster);
    cluster.assert_waits();
    assert_eq!(cluster.node(1).history(GROUP), Some(history));
}

#[test]
fn a_history_that_the_map_has_given_up_stays_down_when_its_disks_come_back() {
    let mut cluster = Cluster::new(5, 5);
    cluster.plans.entry(GROUP).or_default().history = 7;
    cluster.publish();
    cluster.run(secs(1));
    cluster.assert_waits();
    cluster.accept_loss(7, cluster.node(1).last_index(GROUP).unwrap());
    cluster.assert_heals();
}

#[test]
fn tombstones_and_copies_that_will_not_open_do_not_block_an_accepted_loss() {
    let mut cluster = Cluster::new(5, 7);
    let kept = cluster.save();
    cluster.run(ms(10));
    let backup = cluster.backup(1);
    cluster.plan(GROUP, [1, 2, 3, 6, 7], None);
    cluster.until("the move", secs(5), |cluster| cluster.is_settled(GROUP, &ids([1, 2, 3, 6, 7])));
    cluster.report_to_map(GROUP);
    // The only copy left counts 4 and 5 as voters, but they have tombstones, and node 2's disk fails.
    cluster.roll_back(1, &backup);
    cluster.wipe([3, 6, 7]);
    cluster.kill([2]);
    cluster.machines[&2].data.fail_everything(true);
    cluster.start([1, 2, 3, 6, 7]);
    cluster.plan(GROUP, [1, 3, 4, 5, 6], None);
    cluster.assert_waits();
    cluster.accept_loss(7, kept);
    cluster.save();
    assert_eq!(cluster.report(4, GROUP).unwrap().history, 7);
}

#[test]
fn a_group_with_no_copy_left_begins_again_empty_and_a_repeated_order_does_not_split_it() {
    let mut cluster = Cluster::new(5, 5);
    cluster.wipe(1..=5);
    cluster.start(1..=5);
    cluster.give_up_after(7, 0);
    cluster.act(1, |replicas, _| replicas.found_anew(GROUP, 7, "empty".into()));
    cluster.assert_heals();
    let history = cluster.node(1).history(GROUP);
    cluster.plan(GROUP, 1..=5, Some(2));
    cluster.wipe([1]);
    cluster.applies = false;
    cluster.start([1]);
    cluster.act(1, |replicas, _| replicas.found_anew(GROUP, 7, "empty".into()));
    cluster.run(secs(10));
    cluster.applies = true;
    assert!((1..=5).all(|id| cluster.node(id).history(GROUP) == history));
    cluster.assert_heals();
}

/// A disk of node 1 from another run of five nodes, with more entries and later terms.
fn disk_from_elsewhere(network: NetworkId) -> MemoryDisk {
    let mut other = Cluster::empty(2, 5, 5);
    other.kill(1..=5);
    other.network = network;
    other.start(1..=5);
    other.found(GROUP, 1..=5);
    for _ in 0..5 {
        other.save();
        other.power_off(1..=5);
        other.start(1..=5);
    }
    other.save_many(GROUP, 100, 0);
    other.run(secs(2));
    // With no torn write, which any opening would cut off.
    other.machines[&1].data.power_cut();
    other.backup(1)
}

#[test]
fn a_foreign_or_diverged_disk_stops_nobody_and_is_set_aside_untouched() {
    for (network, is_power_cut) in [([9; 8], false), ([9; 8], true), ([0; 8], false), ([0; 8], true)] {
        let mut cluster = Cluster::new(5, 5);
        cluster.save_many(GROUP, 20, 0);
        cluster.run(secs(2));
        let foreign = disk_from_elsewhere(NetworkId(network));
        cluster.roll_back(1, &foreign);
        if is_power_cut {
            cluster.power_off(1..=5);
            cluster.start(2..=5);
        }
        cluster.applies = false;
        cluster.start([1]);
        cluster.until("its refill", secs(5), |cluster| cluster.metric(1, "snapshots_installed_total") == 1);
        cluster.applies = true;
        cluster.assert_heals();
        assert_eq!((cluster.total("copies_set_aside"), cluster.metric(1, "copies_set_aside")), (1, 1));
        let (kept, given) =
            (files_in(&cluster.machines[&1].data, "set-aside/0-1"), files_in(&foreign, "groups/0"));
        // A log of this network is opened, and may record a term, before anything shows that it has diverged.
        let is_kept = |(name, bytes): &(String, Vec<u8>)| {
            kept.iter().any(|file| file.0 == *name && file.1.starts_with(bytes))
        };
        assert!(if network == [0; 8] { given.iter().all(is_kept) } else { kept == given });
    }
}

#[test]
fn disks_that_are_swapped_between_swarms_are_both_refilled() {
    let mut cluster = Cluster::new(5, 10);
    let other = ShardId(1);
    // Node 6 has a tombstone for the very shard that node 1 holds.
    cluster.found(other, 1..=5);
    for (group, first, then) in [(GROUP, 6..=10, 1..=5), (other, 1..=5, 6..=10)] {
        for voters in [first, then] {
            cluster.plan(group, voters.clone(), None);
            cluster.until("a move", secs(10), |cluster| cluster.is_settled(group, &ids(voters.clone())));
        }
        cluster.save_many(group, 5, 0);
    }
    let disks = [1, 6].map(|id| cluster.backup(id));
    cluster.roll_back(1, &disks[1]);
    cluster.roll_back(6, &disks[0]);
    cluster.start([1, 6]);
    cluster.until("both refills", secs(10), |cluster| {
        cluster.is_settled(GROUP, &ids(1..=5)) && cluster.is_settled(other, &ids(6..=10))
    });
    assert_eq!(files_in(&cluster.machines[&6].data, "set-aside/0-1"), files_in(&disks[0], "groups/0"));
}

#[test]
fn a_backup_from_when_a_new_history_had_one_voter_does_not_displace_the_others() {
    for (is_compacted, is_told) in [(false, true), (true, true), (false, false), (true, false)] {
        let (mut cluster, kept) = stranded();
        cluster.accept_loss(7, kept);
        cluster.lose(|_, _, note| matches!(note.body, Body::SnapshotPart(_)));
        cluster.run(secs(2));
        assert_eq!(cluster.node(1).voters(GROUP), ids([1]));
        let backup = cluster.backup(1);
        cluster.heal();
        cluster.assert_heals();
        let index = cluster.save_many(GROUP, 20, 0);
        cluster.run(secs(2));
        for id in cluster.running().into_iter().filter(|_| is_compacted) {
            cluster.act(id, |replicas, _| replicas.compact(GROUP, index, "state".into()));
        }
        cluster.roll_back(1, &backup);
        cluster.applies = false;
        // Each start raises its term, until that is the highest.
        cluster.isolate(&[1]);
        for _ in 0..5 {
            cluster.start([1]);
            cluster.run(secs(1));
            cluster.kill([1]);
        }
        cluster.heal();
        // At first nothing tells it that the group has grown, so it goes on leading.
        cluster.lose(|_, to, _| to == 1);
        cluster.start([1]);
        cluster.run(secs(2));
        cluster.lose(move |_, _, note| !is_told && matches!(note.body, Body::Where(_)));
        cluster.run(secs(10));
        cluster.heal();
        cluster.applies = true;
        let term = Some(cluster.ledger[&(GROUP, index)].term);
        assert!([2, 3, 4, 6].iter().all(|id| cluster.node(*id).term(GROUP, index) == term));
        cluster.assert_heals();
    }
}

#[test]
fn a_backup_from_the_future_that_a_whole_restore_gave_up_does_not_pass_for_a_match() {
    let mut cluster = Cluster::new(5, 5);
    let (kept, monday) = (cluster.save(), [1, 2, 3, 4, 5].map(|id| cluster.backup(id)));
    let reboot_and_save = |cluster: &mut Cluster, count| {
        cluster.power_off(1..=5);
        cluster.start(1..=5);
        cluster.save_many(GROUP, count, 0);
        cluster.run(secs(2));
    };
    reboot_and_save(&mut cluster, 10);
    cluster.power_off([5]);
    let tuesday = cluster.backup(5);
    (1..).zip(&monday).for_each(|(id, backup)| cluster.roll_back(id, backup));
    cluster.give_up_after(0, kept);
    reboot_and_save(&mut cluster, 20);
    cluster.roll_back(5, &tuesday);
    cluster.applies = false;
    cluster.start([5]);
    cluster.until("its refill", secs(5), |cluster| cluster.metric(5, "snapshots_installed_total") == 1);
    cluster.applies = true;
    cluster.assert_heals();
    assert_eq!((cluster.total("copies_set_aside"), cluster.metric(5, "copies_set_aside")), (1, 1));
}

/// Also returns a note by which the founder, now dead, offered to fill node 2.
fn founder_gone() -> (Cluster, Note) {
    let (mut cluster, kept) = stranded();
    let held = cluster.hold(|note| note.history.number > 0);
    cluster.accept_loss(7, kept);
    cluster.run(secs(3));
    cluster.kill([1]);
    let is_bid = |(from, to, note): &(u32, u32, Note)| {
        (*from, *to) == (1, 2) && matches!(note.body, Body::Heartbeat(_) | Body::Append(_))
    };
    let (.., bid) = held.take().into_iter().find(is_bid).expect("the founder has spoken");
    (cluster, bid)
}

#[test]
fn a_sealed_log_is_reported_through_restarts_and_is_taken_back_only_to_begin_a_history() {
    let (mut cluster, bid) = founder_gone();
    let end = cluster.report(2, GROUP).unwrap().last_usable;
    cluster.deliver_note(1, 2, &bid);
    for _ in 0..2 {
        cluster.run(secs(10));
        let report = cluster.report(2, GROUP).unwrap();
        assert!(cluster.node(2).log(GROUP).is_none() && report.health.is_stranded());
        assert_eq!((report.history, report.last_usable), (0, end));
        cluster.kill([2]);
        cluster.start([2]);
        assert!(cluster.report(2, GROUP).is_some(), "it passes for a node without a copy");
    }
    cluster.run(ms(50));
    cluster.give_up_after(9, end.unwrap().1);
    cluster.act(2, |replicas, _| replicas.go_on_alone(GROUP));
    cluster.until("it to be taken back", ms(50), |cluster| cluster.node(2).log(GROUP).is_some());
    // The history for which it made way has been given up in its turn.
    cluster.deliver_note(1, 2, &bid);
    cluster.run(ms(50));
    cluster.act(2, |replicas, _| replicas.go_on_alone(GROUP));
    cluster.run(ms(50));
    assert_eq!(cluster.node(2).history(GROUP).unwrap().number, 9);
}

#[test]
fn a_later_disk_costs_no_entry_though_the_restored_members_jump_to_its_very_term() {
    for (is_compacted, all_reboot) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut cluster = Cluster::new(5, 5);
        cluster.jumps_alike = true;
        let kept = cluster.save();
        cluster.run(secs(1));
        cluster.power_off(1..=5);
        let backups = Vec::from_iter((1..=5).map(|id| cluster.backup(id)));
        cluster.start(1..=5);
        cluster.run(secs(3));
        let lost = cluster.save_many(GROUP, 30, 100);
        cluster.run(secs(1));
        let term = cluster.node(5).term(GROUP, lost);
        if is_compacted {
            cluster.act(5, |replicas, _| replicas.compact(GROUP, lost, Default::default()));
            cluster.run(secs(1));
        }
        let future = cluster.backup(5);

        cluster.restore_all(&backups, kept);
        cluster.start(1..=5);
        cluster.run(secs(3));
        let saved = cluster.save_many(GROUP, 3, 100);
        cluster.run(secs(1));
        assert_eq!(cluster.node(1).term(GROUP, saved), term);
        let rebooted = if all_reboot { 1..=5 } else { 5..=5 };
        cluster.power_off(rebooted.clone());
        cluster.roll_back(5, &future);
        // It applies its own entries until it hears of the others.
        cluster.applies = false;
        cluster.start(rebooted);
        cluster.run(secs(10));
        assert_eq!((cluster.total("copies_set_aside"), cluster.metric(5, "copies_set_aside")), (1, 1));
        cluster.applies = true;
        cluster.assert_heals();
    }
}
