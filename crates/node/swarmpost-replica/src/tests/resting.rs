//! A quiet swarm: what it spares itself, and that a failure costs it no more for that.

use std::time::Duration;

use swarmpost_base::{NodeId, ShardId};

use super::cluster::{Cluster, ms, secs};
use crate::{Freshness, GroupId, Lead, Topics};

const GROUPS: u32 = 12;
/// An entry's size is its topic.
const MAIL: usize = 40;

/// Six voters, 20 ms each way. Each leads two groups. Node 1 is 60 ms from nodes 5 and 6.
fn swarm() -> Cluster {
    let mut cluster = Cluster::empty(1, 6, 5);
    (cluster.has_topics, cluster.one_way) = (true, ms(20));
    cluster.detours = [(1, 5), (5, 1), (1, 6), (6, 1)].map(|pair| (pair, ms(40))).into();
    for group in (0..GROUPS).map(ShardId) {
        cluster.found(group, 1..=6);
        cluster.plan(group, 1..=6, Some(1 + group.0 % 6));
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
fn a_quiet_swarm_sends_fewer_frames() {
    let mut cluster = swarm();
    let idle = frames(&mut cluster, |_, _| {});
    let sending = frames(&mut cluster, |cluster, step| {
        let group = ShardId(step * 7919 % 101 % GROUPS);
        cluster.propose_at(cluster.leader(group).unwrap(), group, MAIL).unwrap();
    });
    cluster.until("every copy", ms(750), |cluster| {
        (1..=6).all(|id| (0..GROUPS).all(|group| cluster.has_everything(id, ShardId(group))))
    });
    // With every member pulsing every other, an idle swarm sends 1,210. Five appends and their answers are a send's floor.
    assert!(idle <= 450 && sending <= idle + 1010, "{idle} frames idle, {sending} sending");
}

#[test]
fn a_follower_whose_disk_hangs_delays_no_entry() {
    for hung in 2..=6 {
        let mut cluster = swarm();
        cluster.detours.clear();
        cluster.machine(hung).sync_time = secs(60);
        assert!((0..40).all(|_| time_to_save(&mut cluster, ShardId(0)) <= ms(45)));
    }
}

#[test]
fn all_give_up_any_silent_members_as_soon_as_if_each_watched_every_other() {
    let singles = (1..=6).map(|id| vec![id]);
    for silent in singles.chain([vec![1, 2], vec![6, 1], vec![2, 5], vec![3, 4, 5]]) {
        for step in 0..8 {
            let mut cluster = swarm();
            cluster.run(ms(270 * step));
            silent.iter().for_each(|id| cluster.pause(*id));
            // Their last frames take up to 60 ms.
            cluster.run(ms(1200 + 60 + 2));
            for (id, group) in (1..=6).flat_map(|id| (0..GROUPS).map(move |group| (id, ShardId(group)))) {
                let lead = cluster.node(id).lead(cluster.time(), group);
                let awaits_silent = silent.iter().any(|silent| lead == Lead::At(NodeId(*silent)));
                assert!(silent.contains(&id) || !awaits_silent, "{id} still follows one of {silent:?}");
            }
        }
    }
}

#[test]
fn a_pause_that_ends_in_time_costs_no_election() {
    for (id, step) in (1..=6).flat_map(|id| (0..8).map(move |step| (id, step))) {
        let mut cluster = swarm();
        cluster.run(ms(270 * step));
        let before = cluster.total("campaigns_total");
        cluster.pause(id);
        cluster.run(ms(850));
        cluster.resume(id);
        cluster.run(secs(5));
        assert_eq!(cluster.total("campaigns_total"), before);
    }
}

/// The longest that any group takes to save an entry after `strike`, which falls `phase` after each group's last.
fn gap_after(phase: Duration, strike: fn(&mut Cluster)) -> Duration {
    let mut cluster = swarm();
    cluster.run(phase);
    (0..GROUPS).for_each(|group| _ = cluster.propose_at(1 + group % 6, ShardId(group), MAIL).unwrap());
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
fn the_loss_of_a_leader_costs_an_election_and_no_refusal() {
    let worst = |strike| (0..5).map(|step| gap_after(ms(450 * step + 10), strike)).max().unwrap();
    let (killed, paused) = (worst(|cluster| cluster.kill([1])), worst(|cluster| cluster.pause(1)));
    let both = worst(|cluster| [1, 2].into_iter().for_each(|id| cluster.pause(id)));
    // That is what they are if nobody rests.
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
fn a_fetch_at_a_resting_follower_takes_one_round_trip() {
    for step in 0..8 {
        let (mut cluster, group) = (swarm(), ShardId(1));
        cluster.run(ms(270 * step));
        let since = cluster.now;
        cluster.until("the proof", ms(40 + 4), |cluster| {
            let applied = cluster.machines[&4].applied[&group];
            cluster.act(4, |replicas, now| replicas.freshness_since(now, group, applied, since, |_| true))
                == Freshness::Fresh
        });
    }
}

#[test]
fn a_fetch_at_the_furthest_follower_finds_what_was_just_saved_and_waits_for_no_pulse() {
    assert_proof_after_a_save(ms(10), ms(120 + 8));
    // With no pulse on its way, a headcount shows the entry, and the leader is then asked how that has fared.
    (0..16).for_each(|step| assert_proof_after_a_save(ms(135 * step), ms(40 + 120 + 8)));
}

fn assert_proof_after_a_save(phase: Duration, limit: Duration) {
    let (mut cluster, group) = (swarm(), ShardId(0));
    cluster.run(phase);
    let index = cluster.save_many(group, 1, MAIL);
    assert!(cluster.node(6).last_index(group) < Some(index));
    let since = cluster.now;
    cluster.until("the proof", limit, |cluster| {
        let applied = cluster.machines[&6].applied[&group];
        let freshness =
            cluster.act(6, |replicas, now| replicas.freshness_since(now, group, applied, since, |_| true));
        assert!(freshness != Freshness::Fresh || applied >= index, "a fetch missed what was saved before it");
        freshness == Freshness::Fresh
    });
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

#[test]
fn a_busy_node_with_many_groups_fsyncs_each_every_32_ms() {
    let mut cluster = swarm();
    cluster.counts_copies = false;
    let mut syncs_of_a_second = || {
        let before = cluster.metric(2, "syncs_total");
        for group in (0..3000).map(|step| ShardId(step % GROUPS)) {
            cluster.propose_at(1 + group.0 % 6, group, MAIL).unwrap();
            cluster.run(ms(u64::from(group.0 % 3 == 0)));
        }
        cluster.metric(2, "syncs_total") - before
    };
    let syncs = [(); 2].map(|()| syncs_of_a_second())[1];
    assert!((360..=400).contains(&syncs), "{syncs} fsyncs");
}
