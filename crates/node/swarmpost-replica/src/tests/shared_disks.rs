//! Ten members on one cheap disk. Each leads a group, so its mail waits for its own fsync.

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use rand::{RngExt, seq::IndexedRandom};
use swarmpost_base::ShardId;

use super::cheap_disk::BYTES_PER_SECOND;
use super::cluster::{Cluster, GROUP, ids, ms, secs};

const HOST: RangeInclusive<u32> = 1..=10;
/// These have fast disks. Each leads a group too, which the host's members can be given.
const ELSEWHERE: RangeInclusive<u32> = 11..=15;
const MEGABYTE: usize = 1_000_000;
/// The fleet's mail, with each size's weight.
const SIZES: [(usize, u32); 4] = [(300, 805), (3500, 110), (37_000, 40), (210_000, 45)];
/// Half of a calm send's p99 in `scenarios/shared-disk.toml`. Most of a send's time is spent on the way.
const ADDED_WAIT_MAX: Duration = ms(135);
/// For many copies that all begin at one instant. A send that waits so long for its disk is still saved in half a second.
const CROWDED_WAIT_MAX: Duration = ms(350);

fn voters(leader: u32) -> [u32; 3] {
    [leader, 11 + leader % 5, 11 + (leader + 1) % 5]
}

fn fill(cluster: &mut Cluster, group: ShardId, megabytes: usize) -> u64 {
    let fill = |_| {
        cluster.save_many(group, 20, 3500);
        cluster.save_many(group, 29, 32_000)
    };
    (0..megabytes).map(fill).last().unwrap_or(0)
}

/// `megabytes` says how much each node's group holds.
fn host(megabytes: impl Fn(u32) -> usize) -> Cluster {
    let mut cluster = Cluster::empty(1, 15, 3);
    cluster.kill(1..=15);
    cluster.segment_bytes = swarmpost_log::Config::default().segment_bytes;
    cluster.start(1..=15);
    for id in 1..=15 {
        cluster.found(ShardId(id), voters(id));
        cluster.plan(ShardId(id), voters(id), Some(id));
    }
    cluster.run(secs(3));
    (1..=15).for_each(|id| _ = fill(&mut cluster, ShardId(id), megabytes(id)));
    cluster.run(secs(2));
    cluster.one_way = ms(20);
    HOST.for_each(|id| cluster.machine(id).meter.turn_on());
    cluster
}

/// Sends each of `leaders` two messages a second until `is_done`. Returns the time that took, and the p99 wait.
fn send(
    cluster: &mut Cluster,
    leaders: RangeInclusive<u32>,
    is_done: impl Fn(&Cluster) -> bool,
) -> (f64, Duration) {
    let (began, mut sent) = (cluster.now, BTreeMap::new());
    while !is_done(cluster) {
        assert!(cluster.now - began < secs(120), "the work is starved");
        for id in leaders.clone() {
            if cluster.random.random_bool(0.01) {
                let (bytes, _) = SIZES.choose_weighted(&mut cluster.random, |(_, weight)| *weight).unwrap();
                let group = ShardId(id);
                let index =
                    cluster.leader(group).and_then(|leader| cluster.propose_at(leader, group, *bytes).ok());
                sent.insert((group, index.expect("a send is refused")), cluster.now);
            }
        }
        cluster.run(ms(5));
    }
    let seconds = (cluster.now - began).as_secs_f64();
    let saved =
        BTreeMap::from_iter(cluster.acknowledged.iter().map(|(at, group, index)| ((*group, *index), *at)));
    let mut waits =
        Vec::from_iter(sent.iter().map(|(key, at)| *saved.get(key).unwrap_or(&cluster.now) - *at));
    waits.sort();
    (seconds, waits[waits.len() * 99 / 100])
}

fn send_for(cluster: &mut Cluster, time: Duration) -> Duration {
    let end = cluster.now + time;
    send(cluster, HOST, |cluster| cluster.now >= end).1
}

/// Has the first few of the host's members join the groups that `leaders` lead, and the rest take mail meanwhile.
fn join(cluster: &mut Cluster, joiners: u32, leaders: RangeInclusive<u32>) -> (f64, Duration) {
    leaders
        .clone()
        .for_each(|id| cluster.plan(ShardId(id), voters(id).into_iter().chain(1..=joiners), Some(id)));
    let has_joined =
        |cluster: &Cluster, id| cluster.node(id).voters(ShardId(id)).len() == 3 + joiners as usize;
    send(cluster, joiners + 1..=10, |cluster| leaders.clone().all(|id| has_joined(cluster, id)))
}

#[test]
fn ten_scrubs_leave_the_disk_to_mail_and_still_read_27_gb_in_two_days() {
    let mut cluster = host(|id| if HOST.contains(&id) { 6 } else { 0 });
    let before_scrubs = send_for(&mut cluster, secs(3));
    cluster.until("the scrubs", secs(5), |cluster| cluster.metric(1, "scrubbed_bytes_total") > 0);
    let wait = send_for(&mut cluster, secs(20));
    let slowest = HOST.map(|id| cluster.metric(id, "scrubbed_bytes_total") / 20).min().unwrap();
    println!("p99 {before_scrubs:?}, and {wait:?} beside scrubs, of which the slowest read {slowest} B/s");
    assert!(wait < ADDED_WAIT_MAX, "{wait:?}");
    assert!(slowest >= 27_000_000_000 / (2 * 86_400), "{slowest} B/s");
}

/// Returns the share of the disk that the refills got, and the neighbours' p99 wait before and meanwhile.
fn refill(joiners: u32, megabytes: usize) -> (f64, Duration, Duration) {
    let mut cluster = host(|id| if HOST.contains(&id) { 4 } else { megabytes });
    let calm = send_for(&mut cluster, secs(8));
    let (seconds, wait) = join(&mut cluster, joiners, ELSEWHERE);
    let rate = (joiners as usize * 5 * megabytes * MEGABYTE) as f64 / seconds;
    println!("{joiners} filled at {rate:.0} B/s, with a p99 of {wait:?} against {calm:?}");
    (rate / BYTES_PER_SECOND, calm, wait)
}

#[test]
fn a_refill_gets_half_of_a_shared_disk_and_barely_delays_the_neighbours() {
    let (share, calm, wait) = refill(1, 12);
    assert!(wait < calm + ADDED_WAIT_MAX && share >= 0.5, "{wait:?} against {calm:?}, at {share}");
}

#[test]
fn five_refills_on_one_disk_yield_to_each_other() {
    let (share, _, wait) = refill(5, 3);
    assert!(wait < CROWDED_WAIT_MAX && share >= 0.4, "{wait:?}, at {share}");
}

#[test]
fn nine_long_refills_do_not_take_each_other_for_a_slow_disk() {
    let (share, _, wait) = refill(9, 10);
    assert!(wait < CROWDED_WAIT_MAX && share >= 0.4, "{wait:?}, at {share}");
}

#[test]
fn ten_members_that_send_copies_leave_their_disk_to_mail() {
    let mut cluster = host(|id| if HOST.contains(&id) { 6 } else { 0 });
    let calm = send_for(&mut cluster, secs(3));
    HOST.for_each(|id| {
        cluster.plan(ShardId(id), voters(id).into_iter().chain([11 + (id + 2) % 5]), Some(id))
    });
    let (seconds, wait) = send(&mut cluster, HOST, |cluster| {
        HOST.into_iter().all(|id| cluster.node(id).voters(ShardId(id)).len() == 4)
    });
    println!("60 MB sent in {seconds:.1} s, with a p99 of {wait:?} against {calm:?}");
    assert!(wait < CROWDED_WAIT_MAX, "{wait:?}");
    assert!(60e6 / seconds >= BYTES_PER_SECOND / 2.0, "{seconds} s");
}

#[test]
fn mail_does_not_wait_for_a_large_expiry_to_be_deleted() {
    let mut cluster = host(|id| if id == 1 { 60 } else { 0 });
    let (disk, group) = (cluster.machines[&1].data.clone(), ShardId(1));
    let committed = cluster.node(1).committed(group).unwrap();
    cluster.act(1, |replicas, _| replicas.compact(group, committed, "state".into()));
    cluster.save_many(group, 1, 0);
    assert!(disk.used_bytes() > 20 * MEGABYTE as u64, "the send waited for every deletion");
    cluster.until("the deletions", secs(3), |_| disk.used_bytes() < 9 * MEGABYTE as u64);
}

#[test]
fn a_fast_disk_is_filled_as_fast_as_the_senders_may_send() {
    let mut cluster = Cluster::new(5, 6);
    fill(&mut cluster, GROUP, 40);
    cluster.run(secs(2));
    cluster.one_way = ms(20);
    cluster.plan(GROUP, 1..=6, Some(1));
    let time = cluster.until("the copy", secs(9), |cluster| cluster.has_everything(6, GROUP));
    println!("40 MB in {time:?}");
    assert!(time < ms(1600), "{time:?}");
}

#[test]
fn a_copy_catches_up_with_a_busy_group_though_every_fsync_is_late() {
    let mut cluster = Cluster::new(5, 6);
    fill(&mut cluster, GROUP, 3);
    cluster.machines.values_mut().for_each(|machine| machine.sync_time = ms(200));
    cluster.run(secs(2));
    cluster.plan(GROUP, 1..=6, Some(1));
    let began = cluster.now;
    while cluster.node(1).voters(GROUP) != ids(1..=6) {
        assert!(cluster.now - began < secs(30), "the copy is starved");
        cluster.propose_at(1, GROUP, 30_000).unwrap();
        cluster.run(ms(50));
    }
}

#[test]
fn a_disk_whose_every_fsync_is_slow_still_gives_a_refill_a_quarter_of_its_rate() {
    let mut cluster = Cluster::new(5, 6);
    cluster.kill([6]);
    cluster.segment_bytes = swarmpost_log::Config::default().segment_bytes;
    cluster.start([6]);
    fill(&mut cluster, GROUP, 130);
    cluster.run(secs(2));
    cluster.machine(6).meter.turn_on();
    cluster.machine(6).meter.delay_syncs(ms(200));
    cluster.plan(GROUP, 1..=6, Some(1));
    cluster.run(secs(35));
    let held = |cluster: &Cluster| cluster.machines[&6].data.used_bytes() as f64;
    let before = held(&cluster);
    cluster.run(secs(15));
    let rate = (held(&cluster) - before) / 15.0;
    println!("{before} B in 35 s, and then {rate} B/s");
    assert!(rate >= BYTES_PER_SECOND / 4.0, "{rate} B/s");
}

#[test]
fn a_voter_is_not_held_to_the_pace_while_its_leader_takes_no_mail_without_it() {
    let mut cluster = Cluster::new(5, 5);
    cluster.isolate(&[5]);
    cluster.run(secs(3));
    fill(&mut cluster, GROUP, 8);
    cluster.run(secs(2));
    cluster.machine(5).sync_time = ms(200);
    cluster.heal();
    cluster.run(secs(2));
    cluster.kill([3, 4]);
    // Once the leader knows, it takes no proposal, so none is left waiting to show the need.
    cluster.until("the leader to notice", secs(1), |cluster| cluster.leader(GROUP).is_none());
    let began = cluster.now;
    cluster.save();
    assert!(cluster.now - began < secs(3), "{:?}", cluster.now - began);
}

#[test]
fn a_copy_that_mail_is_waiting_for_goes_before_those_of_other_groups() {
    let (mut cluster, awaited) = (Cluster::new(5, 5), ShardId(1));
    cluster.found(awaited, 1..=5);
    cluster.plan(awaited, 1..=5, Some(1));
    cluster.run(secs(2));
    cluster.isolate(&[5]);
    cluster.run(secs(3));
    fill(&mut cluster, GROUP, 40);
    fill(&mut cluster, awaited, 1);
    cluster.run(secs(2));
    cluster.one_way = ms(100);
    cluster.heal();
    cluster.lose(move |from, _, note| matches!(from, 3 | 4) && note.group == awaited);
    cluster.run(secs(1));
    cluster.save_many(awaited, 1, 0);
    assert!(!cluster.has_everything(5, GROUP), "the send waited for the other group's copy");
}

#[test]
fn a_voter_that_mail_is_waiting_for_is_not_held_to_the_pace() {
    let mut cluster = Cluster::new(5, 5);
    cluster.kill([5]);
    fill(&mut cluster, GROUP, 6);
    cluster.run(secs(2));
    cluster.machine(5).sync_time = ms(200);
    cluster.kill([3, 4]);
    cluster.start([5]);
    let began = cluster.now;
    cluster.save();
    assert!(cluster.now - began < secs(3), "{:?}", cluster.now - began);
}
