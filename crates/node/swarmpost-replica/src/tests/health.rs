//! Disks that fail while the node runs, and leaders that are only partly well.

use swarmpost_base::ShardId;
use swarmpost_wire::report::{CopyHealth, Wait};

use super::cluster::{Cluster, GROUP, ms, note, secs};
use crate::wire::{Body, Position};
use crate::{Lead, ReadError};

fn is_failing(cluster: &Cluster, id: u32) -> bool {
    cluster.report(id, GROUP).is_some_and(|copy| matches!(copy.health, CopyHealth::Failing(_)))
}

fn delete_files(cluster: &mut Cluster, id: u32, picks: impl Fn(&str) -> bool) {
    cluster.counts_copies = false;
    let data = &cluster.machines[&id].data;
    data.files()
        .iter()
        .filter(|(path, _)| picks(path))
        .for_each(|(path, _)| data.shared().remove(path).unwrap());
}

#[test]
fn a_copy_whose_fsync_hangs_reports_a_failing_disk_and_no_progress_until_it_ends() {
    let mut cluster = Cluster::new(5, 5);
    cluster.machine(2).sync_time = secs(8);
    let index = cluster.save();
    cluster.run(secs(6));
    assert!(is_failing(&cluster, 2) && cluster.report(2, GROUP).unwrap().synced < index);
    cluster.run(secs(3));
    let copy = cluster.report(2, GROUP).unwrap();
    assert_eq!((copy.health, copy.synced), (CopyHealth::Current, index));
}

#[test]
fn errors_that_pass_on_every_disk_at_once_are_reported_as_a_failing_disk_and_damage_nothing() {
    for is_busy in [false, true] {
        let mut cluster = Cluster::new(5, 5);
        let index = cluster.save_many(GROUP, 100, 2000);
        cluster.run(secs(3));
        cluster.machines.values().for_each(|machine| machine.data.fail_everything(true));
        for id in 1..=5 {
            let read = cluster.act(id, |replicas, _| replicas.entries(GROUP, index - 50, index, 0));
            assert_eq!(read, Err(ReadError::Absent));
        }
        if is_busy {
            cluster.propose_at(1, GROUP, 0).unwrap();
        }
        cluster.run(secs(4));
        assert!((1..=5).all(|id| is_failing(&cluster, id)));
        cluster.machines.values().for_each(|machine| machine.data.fail_everything(false));
        cluster.assert_heals();
        cluster.until("health", secs(2), |cluster| !(1..=5).any(|id| is_failing(cluster, id)));
        for metric in ["damaged_entries", "entries_repaired_total", "snapshots_installed_total"] {
            assert_eq!(cluster.total(metric), 0, "{metric}");
        }
    }
}

#[test]
fn files_that_are_deleted_under_each_idle_member_in_turn_are_refilled() {
    let mut cluster = Cluster::new(5, 5);
    cluster.save();
    for id in 1..=5 {
        cluster.run(secs(3));
        delete_files(&mut cluster, id, |_| true);
        cluster.until("the loss to be seen", secs(2), |cluster| !cluster.node(id).is_current(GROUP));
        cluster.until("a refill", secs(5), |cluster| cluster.node(id).is_current(GROUP));
    }
    cluster.power_off(1..=5);
    cluster.start(1..=5);
    cluster.assert_heals();
}

#[test]
fn a_write_to_a_deleted_file_is_not_acknowledged() {
    let mut cluster = Cluster::new(5, 5);
    cluster.kill([4, 5]);
    cluster.save();
    delete_files(&mut cluster, 3, |_| true);
    let index = cluster.propose_at(1, GROUP, 0).unwrap();
    cluster.run(secs(5));
    assert!(!cluster.is_acknowledged(GROUP, index));
}

#[test]
fn lost_segments_are_found_and_repaired_within_seconds() {
    let mut cluster = Cluster::new(5, 5);
    (0..50).for_each(|_| _ = cluster.save_many(GROUP, 100, 100));
    cluster.run(secs(15));
    let segments: Vec<_> = cluster.machines[&2]
        .data
        .files()
        .into_iter()
        .filter(|(path, _)| path.ends_with(".segment"))
        .collect();
    delete_files(&mut cluster, 2, |path| {
        segments[1..segments.len() - 2].iter().any(|(lost, _)| lost == path)
    });
    cluster.until("a first repair", secs(10), |cluster| cluster.metric(2, "entries_repaired_total") > 0);
    let time =
        cluster.until("the rest", secs(5), |cluster| cluster.metric(2, "entries_repaired_total") > 3000);
    println!("3,000 entries were repaired in {time:?}");
    cluster.run(secs(2));
    let log = cluster.node(2).log(GROUP).unwrap();
    assert!((log.first_index()..=log.last_index()).all(|index| log.entry(index).is_ok()));
}

#[test]
fn stray_files_and_folders_stop_nothing_and_are_left_alone() {
    let mut cluster = Cluster::new(5, 5);
    cluster.kill([2]);
    let (data, strays) =
        (cluster.machines[&2].data.shared(), ["groups/0/old/base", "groups/0/base.bak", "groups/7/notes"]);
    strays.iter().for_each(|path| data.replace(path, b"stray").unwrap());
    cluster.start([2]);
    cluster.assert_heals();
    assert!(cluster.report(2, ShardId(7)).is_none());
    assert!(strays.iter().all(|path| data.read(path).unwrap().is_some()));
}

#[test]
fn entries_and_snapshots_go_only_to_members() {
    let mut cluster = Cluster::new(5, 6);
    let position = Position { index: cluster.save(), term: 2 };
    let answers = cluster.hold(|note| matches!(note.body, Body::Fetched { .. } | Body::FetchedSnapshot(_)));
    for asker in [6, 2] {
        cluster.deliver_note(asker, 1, &note(Body::Fetch(position)));
        cluster.deliver_note(asker, 1, &note(Body::FetchSnapshot { offset: 0 }));
    }
    cluster.run(ms(10));
    assert_eq!(answers.take().iter().map(|(_, to, _)| *to).collect::<Vec<_>>(), [2, 2]);
}

#[test]
fn the_scrub_reaches_a_quiet_shard_beside_a_busy_one_and_goes_on_after_each_restart() {
    let mut cluster = Cluster::new(5, 5);
    let quiet = ShardId(1);
    cluster.found(quiet, 1..=5);
    (0..4).for_each(|_| _ = cluster.save_many(quiet, 50, 20_000));
    let index = cluster.save_many(quiet, 1, 0);
    (0..4).for_each(|_| _ = cluster.save_many(quiet, 10, 20_000));
    cluster.run(secs(2));
    let (path, offset) = super::disks::place(&cluster, 2, quiet, index);
    cluster.machines[&2].data.flip_bit(&path, offset);
    // Each life leaves the scrub three seconds, in which the first shard grows faster than it is read.
    for _ in 0..4 {
        cluster.kill([2]);
        cluster.applies = false;
        cluster.start([2]);
        cluster.run(secs(9));
        for _ in 0..16 {
            (0..15).for_each(|_| _ = cluster.propose_at(1, GROUP, 20_000).unwrap());
            cluster.run(ms(250));
        }
        if cluster.metric(2, "entries_repaired_total") == 1 {
            return;
        }
    }
    panic!("the scrub never got there");
}

/// Proposes every 10 ms for up to `seconds`, and returns how many milliseconds node 1 went on leading.
fn time_in_the_lead(cluster: &mut Cluster, seconds: u64) -> u64 {
    let leads = |cluster: &mut Cluster| {
        cluster.propose_at(1, GROUP, 0).ok();
        cluster.run(ms(10));
        !(2..=5).any(|id| matches!(cluster.lead(id), Lead::Here { .. }))
    };
    10 * (0..100 * seconds).take_while(|_| leads(cluster)).count() as u64
}

#[test]
fn a_leader_whose_disk_stalls_or_that_can_only_send_or_only_hear_is_replaced_within_two_seconds() {
    let faults: [fn(&mut Cluster); 3] = [
        |cluster| cluster.machine(1).sync_time = secs(60),
        |cluster| cluster.cut.extend((2..=5).map(|id| (id, 1))),
        |cluster| cluster.cut.extend((2..=5).map(|id| (1, id))),
    ];
    for (name, fault) in ["its disk stalls", "it can only send", "it can only hear"].iter().zip(faults) {
        let mut cluster = Cluster::new(5, 5);
        fault(&mut cluster);
        let time = time_in_the_lead(&mut cluster, 5);
        println!("{name}: {time} ms");
        assert!(time <= 1500, "{name}: {time} ms");
        cluster.save();
    }
}

#[test]
fn a_leader_that_is_as_slow_as_the_rest_keeps_the_lead() {
    let mut cluster = Cluster::new(5, 5);
    cluster.machines.values_mut().for_each(|machine| machine.sync_time = ms(2400));
    cluster.machine(1).sync_time = ms(2500);
    assert_eq!(time_in_the_lead(&mut cluster, 10), 10_000);
    assert_eq!(cluster.total("handovers_total"), 0);
}

#[test]
fn a_copy_that_is_opened_again_on_a_full_disk_is_reported_as_full_and_not_as_failing() {
    let mut cluster = Cluster::new(5, 5);
    cluster.machines[&2].data.fail_syncs(1);
    cluster.save();
    cluster.until("the failure", secs(1), |cluster| is_failing(cluster, 2));
    cluster.machines[&2].data.set_capacity(Some(cluster.machines[&2].data.used_bytes()));
    cluster.run(secs(3));
    assert_eq!(cluster.report(2, GROUP).unwrap().health, CopyHealth::Waiting(Wait::DiskFull));
}

#[test]
fn a_leader_whose_fsyncs_are_only_out_of_step_with_the_rest_keeps_the_lead() {
    let mut cluster = Cluster::new(5, 5);
    cluster.one_way = ms(40);
    cluster.machines.values_mut().for_each(|machine| machine.sync_time = ms(1200));
    cluster.machine(1).sync_time = ms(1250);
    cluster.counts_copies = false;
    assert_eq!(time_in_the_lead(&mut cluster, 40), 40_000);
    assert_eq!(cluster.total("handovers_total"), 0);
}
