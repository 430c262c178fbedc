//! Whatever has failed, a follower has new mail within five seconds of its swarm being in reach again.

use swarmpost_wire::peer::{Forward, PeerFrame};

use super::resuming::{Scene, follower_of};
use super::*;

/// How long after its being saved a text from `bob` is shown.
fn delay(world: &mut World, alice: Worker, bob: Worker) -> Duration {
    let id = text(world, bob, alice);
    wait(world, "the send", 2 * MINUTE, |world| is_saved(world, bob, id));
    wait(world, "the text", 2 * MINUTE, |world| delivered(world, alice).contains(&id))
}

#[track_caller]
fn assert_all_within_five_seconds(delays: impl Iterator<Item = Duration>) {
    let delays: Vec<_> = delays.collect();
    assert!(delays.iter().all(|delay| *delay <= 5 * SECOND), "over five seconds: {delays:?}");
}

/// An idle follower.
fn scene(seed: u64, relays: usize, storage: usize) -> (World, Worker) {
    let mut world = world(seed, relays, storage);
    let alice = worker_on(&mut world, LAN);
    world.run(10 * SECOND);
    (world, alice)
}

/// The same, from a writer who has no failures to back off from.
fn fresh_delay(world: &mut World, alice: Worker) -> Duration {
    let bob = writer(world);
    delay(world, alice, bob)
}

fn set_down(world: &mut World, nodes: &[NodeId], is_pause: bool, is_down: bool) {
    for &node in nodes {
        match (is_pause, is_down) {
            (true, _) => world.set_paused(node, is_down),
            (false, true) => world.kill(node),
            (false, false) => world.start(node),
        }
    }
}

/// An outage that ends at a different moment of the follower's tries each time.
fn length(seconds: u32, phase: u32) -> Duration {
    seconds * SECOND + phase * Duration::from_millis(530)
}

fn part_of_a_swarm_returns(down: usize, back: usize, is_pause: bool) {
    assert_all_within_five_seconds((0..12).map(|phase| {
        let (mut world, alice) = scene(910 + u64::from(phase), 9, 5);
        let mut members = world.nodes(NodeRole::Storage);
        members.rotate_left(phase as usize % 5);
        set_down(&mut world, &members[..down], is_pause, true);
        world.run(length(if phase % 4 == 0 { 500 } else { 40 }, phase));
        set_down(&mut world, &members[..back], is_pause, false);
        fresh_delay(&mut world, alice)
    }));
}

#[test]
fn three_members_of_a_dead_swarm_return() {
    part_of_a_swarm_returns(5, 3, false);
}

#[test]
fn three_members_of_a_hung_swarm_return() {
    part_of_a_swarm_returns(5, 3, true);
}

#[test]
fn one_of_three_dead_members_returns() {
    part_of_a_swarm_returns(3, 1, false);
}

#[test]
fn one_of_three_hung_members_returns() {
    part_of_a_swarm_returns(3, 1, true);
}

#[test]
fn three_members_of_a_scattered_swarm_meet_again() {
    assert_all_within_five_seconds((0..10).map(|phase| {
        let (mut world, alice) = scene(990 + u64::from(phase), 9, 5);
        let mut members = world.nodes(NodeRole::Storage);
        members.rotate_left(phase as usize % 5);
        (1..5).for_each(|place| world.partition(&members[..place], &members[place..=place]));
        world.run(length(60, phase));
        (1..3).for_each(|place| world.rejoin(&members[..place], &members[place..=place]));
        fresh_delay(&mut world, alice)
    }));
}

#[test]
fn one_of_several_dead_swarms_returns() {
    assert_all_within_five_seconds((0..6).map(|phase| {
        let mut world =
            world_of(925 + u64::from(phase), Layout { storage: 20, shards: 16, ..Layout::default() });
        let Scene { alice, .. } = follower_of(&mut world, 24);
        let (all, map) = (world.nodes(NodeRole::Storage), world.network().map.clone());
        assert!(map.swarms.len() >= 3);
        set_down(&mut world, &all, false, true);
        world.run(length(400, phase));
        let own = map.shard_of(&world.address(alice).mailbox());
        set_down(&mut world, map.members(own), false, false);
        fresh_delay(&mut world, alice)
    }));
}

/// Each of the follower's guard, middle and member, in turn, hangs together with one more relay.
#[test]
fn two_nodes_hang_together() {
    let cases = (0..3).flat_map(|hop| [Duty::Read, Duty::Middle].map(|duty| (hop, duty)));
    assert_all_within_five_seconds(cases.flat_map(|case| (0..8).map(move |phase| (case, phase))).map(
        |((hop, duty), phase)| {
            let mut world = world_of(930 + u64::from(phase), Layout { relays: 9, ..Layout::default() });
            let (alice, bob) = (worker_on(&mut world, LAN), writer(&mut world));
            world.run(length(60, phase));
            let path = last_path(&world, alice);
            let other = relays(&world, duty).into_iter().find(|relay| !path.contains(relay)).unwrap();
            let second = if hop == 0 && duty == Duty::Middle && phase % 2 == 0 { path[1] } else { other };
            set_down(&mut world, &[path[hop], second], true, true);
            delay(&mut world, alice, bob)
        },
    ));
}

/// Its member restarts, and the next `count` of its reads vanish between a middle and a member, spares and all.
fn reads_are_lost(count: usize, groups: usize) {
    assert_all_within_five_seconds((0..6).map(|phase| {
        let mut world = world(940 + phase, 9, 5);
        let Scene { alice, bob, groups } = follower_of(&mut world, groups);
        let own = world.address(alice).mailbox();
        let hops = |event: &Event| match event {
            Event::Path { hops, mailbox, .. } if *mailbox == own => Some(*hops),
            _ => None,
        };
        let [_, _, member] = world.events(alice).iter().rev().find_map(hops).unwrap();
        let (members, mut lost) = (world.nodes(NodeRole::Storage), Vec::new());
        world.filter_frames(move |_, to, frame| {
            let PeerFrame::Forward(_, Forward::Open { payload, .. }) = frame else { return true };
            if members.contains(&to) && lost.len() < count && !lost.contains(payload) {
                lost.push(payload.clone());
            }
            !lost.contains(payload)
        });
        world.kill(member);
        let id = text(&mut world, bob, alice);
        let mut saved_at = None;
        while !delivered(&world, alice).contains(&id) {
            for group in &groups {
                world.command(bob, |tx| tx.post(group, Message::text("x".repeat(2000)), None)).unwrap();
            }
            world.run(SECOND / 4);
            saved_at = saved_at.or(is_saved(&world, bob, id).then(|| world.time()));
            assert!(saved_at.is_none_or(|at| world.time() < at + MINUTE));
        }
        world.time() - saved_at.unwrap_or(world.time())
    }));
}

#[test]
fn a_read_is_lost_twice_running() {
    reads_are_lost(2, 0);
}

/// Each loss must be waited out, and a slow answer is not yet a lost one.
#[test]
#[should_panic(expected = "over five seconds")]
fn open_k29_a_read_is_lost_three_times_running() {
    reads_are_lost(3, 0);
}

#[test]
fn reads_are_lost_while_other_mailboxes_answer() {
    reads_are_lost(2, 5);
}

#[test]
fn a_spell_of_cut_links_ends() {
    assert_all_within_five_seconds((0..8).map(|phase| {
        let (mut world, alice) = scene(950, 9, 5);
        world.excuse_spending(alice);
        for _ in 0..90 + phase {
            world.run(SECOND);
            world.cut_links(alice);
        }
        fresh_delay(&mut world, alice)
    }));
}

fn relays_return(duties: &[Duty], is_pause: bool) {
    assert_all_within_five_seconds([20, 20, 100, 100, 300, 300, 900, 900].into_iter().zip(0..).map(
        |(seconds, phase)| {
            let (mut world, alice) = scene(960 + u64::from(phase), 9, 5);
            let nodes: Vec<_> = duties.iter().flat_map(|&duty| relays(&world, duty)).collect();
            set_down(&mut world, &nodes, is_pause, true);
            world.run(length(seconds, phase));
            set_down(&mut world, &nodes, is_pause, false);
            fresh_delay(&mut world, alice)
        },
    ));
}

#[test]
fn dead_middles_return() {
    relays_return(&[Duty::Middle], false);
}

#[test]
fn hung_middles_return() {
    relays_return(&[Duty::Middle], true);
}

#[test]
fn dead_guards_return() {
    relays_return(&[Duty::Read], false);
}

#[test]
fn hung_relays_return() {
    relays_return(&[Duty::Read, Duty::Send, Duty::Middle], true);
}

#[test]
fn its_own_link_returns() {
    assert_all_within_five_seconds([20, 20, 100, 100, 300, 300, 900, 900].into_iter().zip(0..).map(
        |(seconds, phase)| {
            let (mut world, alice) = scene(970 + u64::from(phase), 9, 5);
            let bob = writer(&mut world);
            world.set_dark(alice, true);
            world.run(length(seconds, phase));
            world.set_dark(alice, false);
            delay(&mut world, alice, bob)
        },
    ));
}

fn one_of_two_returns_while_its_twin_hangs(duty: Duty) {
    assert_all_within_five_seconds((0..40).map(|phase| {
        let mut world = world_of(1000 + u64::from(phase), Layout { relays: 6, ..Layout::default() });
        let (alice, bob) = (worker_on(&mut world, LAN), writer(&mut world));
        let mut pair = relays(&world, duty);
        pair.rotate_left(phase as usize % 2);
        world.run(10 * SECOND);
        world.set_paused(pair[0], true);
        world.kill(pair[1]);
        world.run(length(25, phase));
        world.start(pair[1]);
        if duty == Duty::Read { delay(&mut world, alice, bob) } else { fresh_delay(&mut world, alice) }
    }));
}

#[test]
fn a_guard_returns_while_its_twin_hangs() {
    one_of_two_returns_while_its_twin_hangs(Duty::Read);
}

#[test]
fn a_middle_returns_while_its_twin_hangs() {
    one_of_two_returns_while_its_twin_hangs(Duty::Middle);
}

/// Each guard has a request to finish, so it lives long enough to turn away the followers of the other.
#[test]
fn its_guards_stop_cleanly_together_and_return() {
    assert_all_within_five_seconds((0..6).map(|phase| {
        let mut world = world_of(1050 + phase, Layout { relays: 6, ..Layout::default() });
        let followers = [(); 6].map(|()| worker_on(&mut world, LAN));
        let bob = writer(&mut world);
        world.run(10 * SECOND);
        let (guards, middles) = (relays(&world, Duty::Read), relays(&world, Duty::Middle));
        set_down(&mut world, &middles, true, true);
        followers.iter().for_each(|&follower| world.cut_links(follower));
        world.run(SECOND / 4);
        guards.iter().for_each(|&guard| world.stop(guard));
        world.run(SECOND / 4);
        set_down(&mut world, &middles, true, false);
        guards.iter().for_each(|&guard| world.reboot_cleanly(guard));
        delay(&mut world, followers[0], bob)
    }));
}

#[test]
fn a_guard_restarts_in_the_middle_of_a_handshake() {
    assert_all_within_five_seconds((0..30).map(|phase| {
        let mut world = world_of(1060, Layout { relays: 6, ..Layout::default() });
        let (alice, bob) = (worker_on(&mut world, LAN), writer(&mut world));
        world.run(10 * SECOND);
        world.cut_links(alice);
        world.run(Duration::from_millis(2) * phase);
        for guard in relays(&world, Duty::Read) {
            world.kill(guard);
            world.start(guard);
        }
        delay(&mut world, alice, bob)
    }));
}

#[test]
fn a_swarm_returns_of_which_the_middles_reach_only_two() {
    assert_all_within_five_seconds((0..6).map(|phase| {
        let (mut world, alice) = scene(1070 + u64::from(phase), 9, 5);
        let mut members = world.nodes(NodeRole::Storage);
        members.rotate_left(phase as usize % 5);
        set_down(&mut world, &members[..3], false, true);
        world.partition(&members[..3], &relays(&world, Duty::Middle));
        world.run(length(40, phase));
        set_down(&mut world, &members[..3], false, false);
        fresh_delay(&mut world, alice)
    }));
}

#[test]
fn a_spell_ends_in_which_no_link_lasted_until_its_first_answer() {
    assert_all_within_five_seconds((0..4).map(|phase| {
        let (mut world, alice) = scene(1080, 9, 5);
        let bob = writer(&mut world);
        world.excuse_spending(alice);
        let end = world.time() + length(300, phase);
        while world.time() < end {
            world.run(SECOND / 200);
            if world.engine(alice).link().is_some() {
                world.cut_links(alice);
            }
        }
        delay(&mut world, alice, bob)
    }));
}
