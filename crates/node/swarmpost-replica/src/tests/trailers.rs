//! A swarm whose groups all have one leader: what it spares itself, and what that costs when a member fails.

use std::time::Duration;

use swarmpost_base::ShardId;

use super::cluster::{Cluster, ms, secs};
use crate::{Freshness, GroupId, Lead, Topics};

const GROUPS: u32 = 12;
/// An entry's size is its topic.
const MAIL: usize = 40;

/// Six voters, 20 ms each way. Node 1 leads every group, and is 60 ms from nodes 5 and 6.
fn swarm() -> Cluster {
    let mut cluster = Cluster::empty(1, 6, 5);
    (cluster.has_topics, cluster.one_way) = (true, ms(20));
    cluster.detours = [(1, 5), (5, 1), (1, 6), (6, 1)].map(|pair| (pair, ms(40))).into();
    for group in (0..GROUPS).map(ShardId) {
        cluster.found(group, 1..=6);
        cluster.plan(group, 1..=6, Some(1));
    }
    cluster.run(secs(10));
    cluster
}

fn time_to_save(cluster: &mut Cluster, group: GroupId) -> Duration {
    let start = cluster.now;
    cluster.save_many(group, 1, MAIL);
    cluster.now - start
}

/// The frames of ten seconds, in each tenth of which `act` is called.
fn frames(cluster: &mut Cluster, mut act: impl FnMut(&mut Cluster, u32)) -> u64 {
    let before = cluster.total("frames_sent_total");
    for step in 0..100 {
        act(cluster, step);
        cluster.run(ms(100));
    }
    cluster.total("frames_sent_total") - before
}

#[test]
fn a_quiet_swarm_sends_half_the_frames() {
    let mut cluster = swarm();
    let idle = frames(&mut cluster, |_, _| {});
    let sending = frames(&mut cluster, |cluster, step| {
        cluster.propose_at(1, ShardId(step % GROUPS), MAIL).unwrap();
    });
    cluster.until("every copy", ms(750), |cluster| {
        (1..=6).all(|id| (0..GROUPS).all(|group| cluster.has_everything(id, ShardId(group))))
    });
    // With every member pulsing every other, and sent each entry at once, they are 1,210 and 1,840.
    assert!(idle <= 550 && sending <= 1050, "{idle} frames idle, {sending} sending");
}

#[test]
fn a_near_follower_that_hangs_delays_one_entry_by_a_round_trip_and_no_more() {
    for hung in 2..=4 {
        let mut cluster = swarm();
        assert!(time_to_save(&mut cluster, ShardId(0)) <= ms(45));
        cluster.machine(hung).sync_time = secs(60);
        cluster.run(ms(210));
        assert!(time_to_save(&mut cluster, ShardId(1)) <= ms(40 + 40 + 120 + 8));
        for step in 0..40 {
            assert!(time_to_save(&mut cluster, ShardId(step % GROUPS)) <= ms(120 + 8));
        }
    }
}

#[test]
fn a_follower_with_a_slow_disk_is_left_to_trail() {
    let mut cluster = swarm();
    cluster.detours.clear();
    cluster.run(secs(10));
    cluster.machine(2).sync_time = ms(150);
    let waits = (0..200).map(|step| time_to_save(&mut cluster, ShardId(step % GROUPS)));
    assert_eq!(waits.filter(|wait| *wait > ms(45)).count(), 1);
}

/// The longest that any group takes to save an entry after `strike`, which falls `phase` after each group's last.
fn gap_after(phase: Duration, strike: fn(&mut Cluster)) -> Duration {
    let mut cluster = swarm();
    cluster.run(phase);
    (0..GROUPS).for_each(|group| _ = cluster.propose_at(1, ShardId(group), MAIL).unwrap());
    cluster.run(ms(45));
    strike(&mut cluster);
    let (start, mut proposed) = (cluster.now, std::collections::BTreeMap::new());
    cluster.until("every group to save", secs(5), |cluster| {
        for group in (0..GROUPS).map(ShardId) {
            let is_refusing = |id| cluster.node(id).lead(cluster.time(), group) == Lead::NoQuorum;
            assert!(!cluster.running().into_iter().any(is_refusing), "a send would have been refused");
            if let Some(leader) = cluster.leader(group).filter(|_| !proposed.contains_key(&group)) {
                proposed.insert(group, cluster.propose_at(leader, group, MAIL).unwrap());
            }
        }
        proposed.iter().filter(|(group, index)| cluster.is_acknowledged(**group, **index)).count()
            == GROUPS as usize
    });
    cluster.now - start
}

#[test]
fn the_loss_of_the_one_leader_costs_an_election_and_no_refusal() {
    let worst = |strike| (0..5).map(|step| gap_after(ms(450 * step + 10), strike)).max().unwrap();
    let (killed, paused) = (worst(|cluster| cluster.kill([1])), worst(|cluster| cluster.pause(1)));
    let both = worst(|cluster| [1, 2].into_iter().for_each(|id| cluster.pause(id)));
    // That is what they are if nobody trails or rests.
    assert!(killed <= ms(510) && paused <= ms(1700) && both <= ms(1700), "{killed:?} {paused:?} {both:?}");
}

#[test]
fn a_resting_follower_that_is_cut_off_knows_it_as_soon_as_it_gives_the_leader_up() {
    for step in 0..8 {
        let mut cluster = swarm();
        cluster.run(ms(270 * step));
        cluster.isolate(&[3]);
        cluster.until("a refusal", ms(1250), |cluster| cluster.lead(3) == Lead::NoQuorum);
    }
}

#[test]
fn a_fetch_at_a_trailer_waits_for_no_pulse() {
    let (mut cluster, group) = (swarm(), ShardId(0));
    cluster.run(ms(10));
    let index = cluster.save_many(group, 1, MAIL);
    assert!(cluster.node(6).last_index(group) < Some(index));
    let since = cluster.now;
    cluster.until("the proof", ms(120 + 8), |cluster| {
        let applied = cluster.machines[&6].applied[&group];
        let freshness =
            cluster.act(6, |replicas, now| replicas.freshness_since(now, group, applied, since, |_| true));
        assert!(freshness != Freshness::Fresh || applied >= index, "a fetch missed what was saved before it");
        freshness == Freshness::Fresh
    });
}

#[test]
fn a_subscriber_at_a_trailer_is_sent_its_mail_at_once() {
    let (mut cluster, group) = (swarm(), ShardId(0));
    for round in 0..12 {
        cluster.act(6, |replicas, now| replicas.follow(now, group, Topics::of(MAIL as u8)));
        cluster.run(ms(170));
        let index = cluster.propose_at(1, group, MAIL).unwrap();
        cluster.run(ms(62));
        assert!(round == 0 || cluster.node(6).last_index(group) == Some(index));
    }
}

#[test]
fn a_leader_keeps_a_proof_for_routine_polls_and_loses_it_with_its_quorum() {
    let (mut cluster, group) = (swarm(), ShardId(0));
    let poll = |cluster: &mut Cluster| {
        let applied = cluster.machines[&1].applied[&group];
        cluster.act(1, |replicas, now| replicas.has_proof_about(now, group, applied, Topics::of(0), |_| true))
    };
    assert!(!poll(&mut cluster));
    for _ in 0..5 {
        cluster.run(ms(3300));
        assert!(poll(&mut cluster));
    }
    cluster.isolate(&[1, 2, 3]);
    cluster.run(ms(2001));
    assert!(!poll(&mut cluster));
}
