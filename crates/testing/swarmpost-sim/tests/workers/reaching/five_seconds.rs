//! Whatever has failed, a follower has new mail within five seconds of its swarm being in reach again.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use swarmpost_radio::Direction;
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

#[test]
fn a_read_is_lost_three_times_running() {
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
        world.allow_spending(alice, FOLLOWERS_DIALS);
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
        world.allow_spending(alice, FOLLOWERS_DIALS);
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

fn scene_over_tcp(seed: u64, relays: usize) -> (World, Worker) {
    let (mut world, alice) = scene(seed, relays, 5);
    world.link_of(alice).block_udp(Direction::Up, true);
    world.cut_links(alice);
    world.run(MINUTE);
    world.allow_spending(alice, FOLLOWERS_DIALS);
    (world, alice)
}

#[test]
fn its_guards_hang_again_and_again_while_it_is_on_tcp() {
    assert_all_within_five_seconds((0..4).flat_map(|seed| {
        let (mut world, alice) = scene_over_tcp(1090 + seed, 6);
        let (bob, guards) = (writer(&mut world), relays(&world, Duty::Read));
        (0..12).map(move |phase| {
            set_down(&mut world, &guards, true, true);
            world.run(length(9, phase));
            // A real guard hangs up on those whom it has not heard for so long.
            if phase % 2 == 1 {
                world.cut_links(alice);
            }
            set_down(&mut world, &guards, true, false);
            let delay = delay(&mut world, alice, bob);
            world.run(2 * SECOND);
            delay
        })
    }));
}

/// A hung relay's host answers a knock by TCP, so only a dial can tell that it is back.
#[test]
fn one_of_its_hung_guards_returns_while_it_is_on_tcp() {
    assert_all_within_five_seconds((0..18).map(|phase| {
        let (mut world, alice) = scene_over_tcp(1095 + u64::from(phase), 15);
        let guards = Vec::from_iter(guards_for(&world, alice, Duty::Read));
        let all = relays(&world, Duty::Read);
        set_down(&mut world, &all, true, true);
        world.run(length(200, 2 * phase));
        world.set_paused(guards[phase as usize % 3], false);
        fresh_delay(&mut world, alice)
    }));
}

#[test]
fn each_guard_restarts_between_a_handshake_and_its_welcome() {
    assert_all_within_five_seconds([false, true].into_iter().flat_map(|is_tcp| {
        (0..10).map(move |phase| {
            let (mut world, alice) = if is_tcp { scene_over_tcp(1120, 6) } else { scene(1120, 6, 5) };
            let (bob, guards) = (writer(&mut world), relays(&world, Duty::Read));
            world.set_profile(alice, Profile { loss: 0.0, ..Profile::MOBILE });
            world.cut_links(alice);
            for _ in 0..3 {
                let (dials, until) = (world.traffic(alice).attempts, world.time() + 4 * SECOND);
                while world.traffic(alice).attempts == dials && world.time() < until {
                    world.run(SECOND / 200);
                }
                world.run(Profile::MOBILE.rtt / 3 * phase);
                set_down(&mut world, &guards, false, true);
                set_down(&mut world, &guards, false, false);
            }
            delay(&mut world, alice, bob).saturating_sub(4 * Profile::MOBILE.rtt)
        })
    }));
}

/// It has no map, and so no guards.
#[test]
fn a_new_followers_first_relay_falls_silent_just_after_the_handshake() {
    assert_all_within_five_seconds((0..30).map(|phase| {
        let mut world = world_of(1130, Layout { relays: 6, ..Layout::default() });
        let (bob, relays) = (writer(&mut world), world.nodes(NodeRole::Relay));
        world.run(5 * SECOND);
        let alice = world.add_worker();
        world.set_online(alice, false);
        world.set_profile(alice, Profile { rtt: Duration::from_millis(20), ..LAN });
        world.set_online(alice, true);
        world.run(Duration::from_millis(2) * phase);
        relays.iter().for_each(|&relay| world.power_cut(relay));
        relays.iter().for_each(|&relay| world.start(relay));
        delay(&mut world, alice, bob)
    }));
}

#[test]
fn a_new_followers_first_relay_falls_silent_after_a_handshake_that_sat_through_a_hang() {
    assert_all_within_five_seconds((0..12).map(|phase: u32| {
        let mut world = world_of(1131, Layout { relays: 6, ..Layout::default() });
        let (bob, relays) = (writer(&mut world), world.nodes(NodeRole::Relay));
        world.run(5 * SECOND);
        let alice = world.add_worker();
        world.set_online(alice, false);
        world.set_profile(alice, Profile { rtt: Duration::from_millis(20), ..LAN });
        world.link_of(alice).block_udp(Direction::Up, phase < 6);
        set_down(&mut world, &relays, true, true);
        world.set_online(alice, true);
        world.run(10 * SECOND);
        let (first, mut others) = (relays[phase as usize % 6], relays.clone());
        others.retain(|&relay| relay != first);
        world.set_paused(first, false);
        world.run(Duration::from_millis(15));
        world.set_paused(first, true);
        world.run(SECOND / 4);
        set_down(&mut world, &others, true, false);
        delay(&mut world, alice, bob)
    }));
}

#[test]
fn the_seeds_that_once_kept_a_follower_waiting() {
    [62_176, 73_209].into_iter().for_each(|seed| assert_eq!(swarmpost_sim::run_seed(seed).failure, None));
}

/// All that middles pass to members vanishes, and neither end is told.
#[test]
fn a_spell_of_lost_reads_ends() {
    assert_all_within_five_seconds((0..16).map(|phase| {
        let (mut world, alice) = scene(1140 + u64::from(phase), 9, 5);
        let members = world.nodes(NodeRole::Storage);
        world.filter_frames(move |_, to, frame| {
            !(members.contains(&to) && matches!(frame, PeerFrame::Forward(_, Forward::Open { .. })))
        });
        world.cut_links(alice);
        world.run(length(if phase % 2 == 0 { 8 } else { 120 }, phase));
        world.filter_frames(|_, _, _| true);
        fresh_delay(&mut world, alice)
    }));
}

#[test]
fn one_of_more_than_eight_dead_swarms_returns() {
    let mut world = world_of(1160, Layout { storage: 72, shards: 64, ..Layout::default() });
    let Scene { alice, .. } = follower_of(&mut world, 60);
    let (all, map) = (world.nodes(NodeRole::Storage), world.network().map.clone());
    assert!(map.swarms.len() > 9, "{}", map.swarms.len());
    let own = map.members(map.shard_of(&world.address(alice).mailbox()));
    set_down(&mut world, &Vec::from_iter(all.into_iter().filter(|it| !own.contains(it))), false, true);
    assert_all_within_five_seconds((0..6).map(|phase| {
        set_down(&mut world, own, false, true);
        world.run(length(30, 2 * phase));
        set_down(&mut world, own, false, false);
        fresh_delay(&mut world, alice)
    }));
}

#[test]
fn a_follower_finds_the_one_guard_that_reaches_the_middles_again_within_seven_minutes() {
    for (seconds, returning) in [(30, 0), (300, 1), (300, 2), (1000, 0)] {
        let (mut world, alice) = scene(1170 + returning as u64, 9, 5);
        let (guards, middles) = (relays(&world, Duty::Read), relays(&world, Duty::Middle));
        world.partition(&guards, &middles);
        world.run(seconds * SECOND);
        world.rejoin(&guards[returning..][..1], &middles);
        let bob = writer(&mut world);
        let id = text(&mut world, bob, alice);
        wait(&mut world, "the text", 7 * MINUTE, |world| delivered(world, alice).contains(&id));
    }
}

#[test]
fn one_of_its_guards_reaches_the_middles_again() {
    assert_all_within_five_seconds((0..6).map(|phase| {
        let (mut world, alice) = scene(1170 + u64::from(phase), 9, 5);
        let (guards, middles) = (relays(&world, Duty::Read), relays(&world, Duty::Middle));
        world.partition(&guards, &middles);
        world.run(length(if phase < 3 { 30 } else { 300 }, phase));
        world.rejoin(&guards[phase as usize % 3..][..1], &middles);
        fresh_delay(&mut world, alice)
    }));
}

#[test]
fn a_swarm_returns_while_two_of_three_middles_are_cut_off_from_it() {
    assert_all_within_five_seconds((0..12).map(|phase| {
        let (mut world, alice) = scene(1200 + u64::from(phase), 9, 5);
        let members = world.nodes(NodeRole::Storage);
        world.partition(&relays(&world, Duty::Middle)[..2], &members);
        world.run(10 * SECOND);
        set_down(&mut world, &members[..3], false, true);
        world.run(length(40, phase));
        set_down(&mut world, &members[..3], false, false);
        fresh_delay(&mut world, alice)
    }));
}

/// A follower's reads are made again too soon for that, so it must keep a late one open.
#[test]
fn a_follower_still_hears_members_that_take_four_seconds_to_answer() {
    let (mut world, alice) = scene(1180, 9, 5);
    let bob = writer(&mut world);
    world.set_online(alice, false);
    let id = text(&mut world, bob, alice);
    await_outbox(&mut world, bob, MINUTE);
    let (members, held) = (world.nodes(NodeRole::Storage), Rc::new(RefCell::new(Vec::new())));
    let holding = held.clone();
    world.filter_frames(move |from, to, frame| {
        let is_held = members.contains(&to) && matches!(frame, PeerFrame::Forward(..));
        holding.borrow_mut().extend(is_held.then(|| (from, to, frame.clone())));
        !is_held
    });
    world.set_online(alice, true);
    let mut on_their_way = VecDeque::from(vec![Vec::new(); 40]);
    for _ in 0..300 {
        world.run(SECOND / 10);
        on_their_way.push_back(held.take());
        for (from, to, frame) in on_their_way.pop_front().unwrap() {
            world.inject(to, swarmpost_service::Event::Peer(from, frame));
        }
    }
    assert_eq!(delivered(&world, alice), [id]);
}

#[test]
fn guard_after_guard_hangs_in_the_middle_of_a_download_over_tcp() {
    let (mut world, alice) = scene_over_tcp(1190, 9);
    let bob = writer(&mut world);
    world.set_profile(alice, Profile { down_kbit: 400, ..LAN });
    file(&mut world, bob, alice, 5_000_000);
    await_outbox(&mut world, bob, MINUTE);
    assert_all_within_five_seconds((0..6).map(|_| {
        world.run(3 * SECOND);
        let hung = guard(&world, alice, Duty::Read);
        world.set_paused(hung, true);
        let delay = delay(&mut world, alice, bob);
        world.set_paused(hung, false);
        delay
    }));
}
