//! Where reads go in a swarm that has one leader.

use std::collections::BTreeSet;

use swarmpost_base::{NodeId, ShardId};
use swarmpost_map::NodeRole;

use super::*;

const SHARDS: u32 = 18;

/// Three swarms of six, their leaders, and 36 workers who are away.
fn quiet_swarms(receive: Receive) -> (World, BTreeSet<NodeId>, Vec<Worker>) {
    let mut world = world_of(1, Layout { storage: 18, shards: SHARDS, ..Layout::default() });
    let add = |_| {
        let worker = world.add_worker();
        world.set_online(worker, false);
        world.set_receive(worker, receive);
        worker
    };
    let workers = Vec::from_iter((0..36).map(add));
    world.run(30 * SECOND);
    let leaders = BTreeSet::from_iter((0..SHARDS).map(|shard| world.leader(ShardId(shard)).unwrap()));
    assert_eq!(leaders.len(), 3);
    (world, leaders, workers)
}

fn metric(world: &World, member: NodeId, name: &str) -> u64 {
    world.report(member).metrics.into_iter().find(|metric| metric.0 == name).unwrap().1
}

fn sum(world: &World, members: &BTreeSet<NodeId>, name: &str) -> u64 {
    members.iter().map(|&member| metric(world, member, name)).sum()
}

fn each(world: &World, name: &str) -> Vec<u64> {
    world.nodes(NodeRole::Storage).into_iter().map(|member| metric(world, member, name)).collect()
}

fn wake(world: &mut World, workers: &[Worker]) {
    workers.iter().for_each(|&worker| world.set_online(worker, true));
    world.wait_for("every catch-up", MINUTE, |world| workers.iter().all(|&it| has_caught_up(world, it)));
}

#[test]
fn a_crowds_catch_ups_are_spread_and_its_subscriptions_then_move_to_the_leader() {
    let (mut world, leaders, workers) = quiet_swarms(Receive::Push);
    wake(&mut world, &workers);
    let subscriptions = each(&world, "member_subscriptions");
    assert!(
        subscriptions.iter().sum::<u64>() == 36 && subscriptions.iter().all(|&count| count <= 7),
        "{subscriptions:?}"
    );
    world.run(370 * SECOND);
    assert_eq!(sum(&world, &leaders, "member_subscriptions"), 36);
    let onions = each(&world, "member_onions_total");
    world.run(60 * SECOND);
    assert_eq!(each(&world, "member_onions_total"), onions);
}

#[test]
fn polls_that_a_timer_starts_cost_the_members_no_frames() {
    let (mut world, leaders, workers) = quiet_swarms(Receive::Poll(5 * SECOND));
    let frames_of_20_seconds = |world: &mut World| {
        let before: u64 = each(world, "replica_frames_sent_total").iter().sum();
        world.run(20 * SECOND);
        each(world, "replica_frames_sent_total").iter().sum::<u64>() - before
    };
    let idle = frames_of_20_seconds(&mut world);
    wake(&mut world, &workers);
    world.run(10 * SECOND);
    let before = sum(&world, &leaders, "member_onions_total");
    let polled = frames_of_20_seconds(&mut world);
    let polls = sum(&world, &leaders, "member_onions_total") - before;
    // A headcount takes six.
    assert!(polls >= 4 * 36 && polled <= idle + polls, "{polls} polls, {polled} frames, {idle} when idle");
}

#[test]
fn a_group_is_not_followed_at_the_leader_to_which_the_workers_own_mailbox_will_move() {
    let (mut world, leaders, workers) = quiet_swarms(Receive::Push);
    let (worker, map) = (workers[0], world.network().map.clone());
    world.allow_groups();
    wake(&mut world, &[worker]);
    for name in (0..30).map(|number| format!("team {number}")) {
        world.command(worker, |tx| tx.create_group(&name)).unwrap();
    }
    world.run(400 * SECOND);
    let leader = map.placement(map.shard_of(&world.address(worker).mailbox())).leader;
    assert!(leaders.contains(&leader) && each(&world, "member_subscriptions").iter().sum::<u64>() > 30);
    assert_eq!(metric(&world, leader, "member_subscriptions"), 1);
}
