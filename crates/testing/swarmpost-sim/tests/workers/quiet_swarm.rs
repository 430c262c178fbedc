//! What reads cost a quiet swarm, and what a pause costs its sends.

use swarmpost_base::{NodeId, ShardId};
use swarmpost_map::NodeRole;

use super::*;

const SHARDS: u32 = 18;

/// Three swarms of six, and 36 workers who are away.
fn quiet_swarms(receive: Receive) -> (World, Vec<Worker>) {
    let mut world = world_of(1, Layout { storage: 18, shards: SHARDS, ..Layout::default() });
    let add = |_| {
        let worker = world.add_worker();
        world.set_online(worker, false);
        world.set_receive(worker, receive);
        worker
    };
    let workers = Vec::from_iter((0..36).map(add));
    world.run(30 * SECOND);
    (world, workers)
}

fn metric(world: &World, member: NodeId, name: &str) -> u64 {
    world.report(member).metrics.into_iter().find(|metric| metric.0 == name).unwrap().1
}

fn sum(world: &World, name: &str) -> u64 {
    world.nodes(NodeRole::Storage).into_iter().map(|member| metric(world, member, name)).sum()
}

fn wake(world: &mut World, workers: &[Worker]) {
    workers.iter().for_each(|&worker| world.set_online(worker, true));
    world.wait_for("every catch-up", MINUTE, |world| workers.iter().all(|&it| has_caught_up(world, it)));
}

#[test]
fn polls_that_a_timer_starts_need_no_headcounts() {
    assert_polls_share_proofs(SECOND, 18 * 36);
    assert_polls_share_proofs(5 * SECOND, 4 * 36);
}

fn assert_polls_share_proofs(interval: Duration, polls_min: u64) {
    let (mut world, workers) = quiet_swarms(Receive::Poll(interval));
    let frames_of_20_seconds = |world: &mut World| {
        let before = sum(world, "replica_frames_sent_total");
        world.run(20 * SECOND);
        sum(world, "replica_frames_sent_total") - before
    };
    let idle = frames_of_20_seconds(&mut world);
    wake(&mut world, &workers);
    world.run(10 * SECOND);
    let before = sum(&world, "member_onions_total");
    let polled = frames_of_20_seconds(&mut world);
    let polls = sum(&world, "member_onions_total") - before;
    // Members' proofs take 660 to 870 frames, however many poll. A headcount for each of 720 polls would take 4,320.
    assert!(polls >= polls_min && polled <= idle + 900, "{polls} polls, {polled} frames, {idle} when idle");
}

#[test]
fn a_leaders_pause_delays_under_one_send_in_a_hundred() {
    let (mut world, workers) = quiet_swarms(Receive::Manual);
    workers.iter().for_each(|&worker| world.set_online(worker, true));
    world.run(10 * SECOND);
    let (mut waiting, mut slow) = (std::collections::VecDeque::new(), 0);
    // Forty sends a second for 36 s. Each has a quarter of a second.
    for step in 0..1440 {
        if step == 400 {
            let leader = world.leader(ShardId(0)).unwrap();
            world.set_paused(leader, true);
            world.after(4 * SECOND, move |world| world.set_paused(leader, false));
        }
        let (from, to) = (workers[step % 36], workers[world.random().random_range(0..36)]);
        waiting.push_back((from, text(&mut world, from, to)));
        world.run(SECOND / 40);
        if let Some((from, id)) = waiting.pop_front_if(|_| step >= 9) {
            slow += usize::from(!is_saved(&world, from, id));
        }
    }
    assert!(slow <= 14, "{slow} sends were slow");
}
