//! Whatever fails, and for however long, it costs under 300 kB in the first minute and 1 MB an hour after that.

use swarmpost_map::NodeRole;
use swarmpost_radio::Direction;

use super::resuming::{Scene, follower_of};
use super::*;

fn spent(world: &mut World, worker: Worker) -> u64 {
    let traffic = world.traffic(worker);
    traffic.up_bytes + traffic.down_bytes
}

/// Runs 61 minutes, with `meddle` once a second.
#[track_caller]
fn assert_bounded(world: &mut World, worker: Worker, meddle: impl FnMut(&mut World)) {
    assert_within(world, worker, [300_000, 1_000_000], meddle);
}

/// The same, with other bounds for the first minute and the hour.
#[track_caller]
fn assert_within(world: &mut World, worker: Worker, bounds: [u64; 2], mut meddle: impl FnMut(&mut World)) {
    let [first, rest] = [60, 3600].map(|seconds| {
        let before = spent(world, worker);
        for _ in 0..seconds {
            meddle(world);
            world.run(SECOND);
        }
        spent(world, worker) - before
    });
    println!("{first} bytes in the first minute, and {rest} in the next hour");
    assert!(first < bounds[0] && rest < bounds[1], "{first}, then {rest}");
}

/// A follower, and somebody to write to who is away.
fn scene(seed: u64, relays: usize) -> (World, Worker, Worker) {
    let mut world = world(seed, relays, 5);
    let (alice, bob) = (worker_on(&mut world, Profile::MOBILE), writer(&mut world));
    world.set_online(bob, false);
    (world, alice, bob)
}

#[test]
fn a_revoked_invite() {
    let (mut world, alice, bob) = scene(900, 9);
    world.add_pass();
    world.insist(world.revocation(1));
    world.run(2 * SECOND);
    text(&mut world, alice, bob);
    assert_bounded(&mut world, alice, |_| {});
}

/// Any cut may be the last, so the five seconds take a dial every four.
#[test]
#[should_panic(expected = "beyond 1 MB an hour")]
fn open_n520_links_that_are_cut_after_their_first_answer() {
    let (mut world, alice, _) = scene(901, 9);
    assert_bounded(&mut world, alice, |world| world.cut_links(alice));
    let bob = writer(&mut world);
    let id = text(&mut world, bob, alice);
    wait(&mut world, "mail", 90 * SECOND, |world| delivered(world, alice) == [id]);
}

#[test]
fn links_that_are_cut_after_their_first_answer_cost_no_more_than_they_did() {
    let (mut world, alice, _) = scene(901, 9);
    world.allow_spending(alice, FOLLOWERS_DIALS);
    assert_within(&mut world, alice, [240_000, 4_800_000], |world| world.cut_links(alice));
    let bob = writer(&mut world);
    let id = text(&mut world, bob, alice);
    wait(&mut world, "mail", 90 * SECOND, |world| delivered(world, alice) == [id]);
}

/// Kills or pauses `nodes` for an hour. A waiting text must be saved within `limit` of their return.
fn outage(seed: u64, nodes: fn(&World) -> Vec<swarmpost_base::NodeId>, is_pause: bool, limit: Duration) {
    let (mut world, alice, bob) = scene(seed, 9);
    let nodes = nodes(&world);
    nodes.iter().for_each(|&node| if is_pause { world.set_paused(node, true) } else { world.kill(node) });
    let id = text(&mut world, alice, bob);
    file(&mut world, alice, bob, 100_000);
    assert_bounded(&mut world, alice, |_| {});
    nodes.iter().for_each(|&node| if is_pause { world.set_paused(node, false) } else { world.start(node) });
    let took = wait(&mut world, "the send", limit, |world| is_saved(world, alice, id));
    println!("saved after {took:?}");
    await_outbox(&mut world, alice, 90 * SECOND);
}

#[test]
fn middles_that_are_down() {
    let middles =
        |world: &World| world.network().map.relays_with(Duty::Middle).map(|(node, _)| node).collect();
    outage(902, middles, false, 15 * SECOND);
}

#[test]
fn relays_that_are_down() {
    outage(903, |world| world.nodes(NodeRole::Relay), false, 15 * SECOND);
}

#[test]
fn relays_that_are_frozen() {
    outage(904, |world| world.nodes(NodeRole::Relay), true, 15 * SECOND);
}

#[test]
fn a_sender_on_tcp_resumes_within_fifteen_seconds_of_frozen_relays_waking() {
    for (seed, seconds) in (990..).zip([15, 20, 30, 30, 45, 100, 100, 400, 1000]) {
        let (mut world, alice, bob) = scene(seed, 9);
        world.set_online(alice, false);
        world.set_receive(alice, Receive::Manual);
        world.set_profile(alice, LAN);
        world.link_of(alice).block_udp(Direction::Up, true);
        let relays = world.nodes(NodeRole::Relay);
        relays.iter().for_each(|&relay| world.set_paused(relay, true));
        let id = text(&mut world, alice, bob);
        world.set_online(alice, true);
        world.run(seconds * SECOND);
        relays.iter().for_each(|&relay| world.set_paused(relay, false));
        let took = wait(&mut world, "the send", 15 * SECOND, |world| is_saved(world, alice, id));
        println!("saved {took:?} after {seconds} s");
    }
}

#[test]
fn a_sync_ends_within_fifteen_seconds_of_frozen_relays_waking() {
    let late = (1000..1060).filter(|&seed| {
        let (mut world, alice, bob) = scene(seed, 6);
        world.set_online(alice, false);
        world.set_receive(alice, Receive::Manual);
        world.set_profile(alice, LAN);
        world.crash_worker(alice);
        let relays = world.nodes(NodeRole::Relay);
        relays.iter().for_each(|&relay| world.set_paused(relay, true));
        let id = text(&mut world, alice, bob);
        world.set_online(alice, true);
        world.with_engine(alice, |engine, now| engine.fetch(now.moment));
        world.run(Duration::from_millis(10_000 + 1370 * (seed - 1000)));
        tracing::debug!("WAKE {seed}");
        relays.iter().for_each(|&relay| world.set_paused(relay, false));
        world.run(15 * SECOND);
        !(is_saved(&world, alice, id) && world.engine(alice).is_fetched().unwrap())
    });
    assert_eq!(Vec::from_iter(late), [0; 0]);
}

#[test]
fn a_swarm_without_a_quorum() {
    outage(905, |world| world.nodes(NodeRole::Storage)[..3].to_vec(), false, 90 * SECOND);
}

#[test]
fn a_link_that_is_down() {
    let (mut world, alice, bob) = scene(906, 9);
    world.set_dark(alice, true);
    let id = text(&mut world, alice, bob);
    assert_bounded(&mut world, alice, |_| {});
    world.set_dark(alice, false);
    wait(&mut world, "the send", 15 * SECOND, |world| is_saved(world, alice, id));
}

#[test]
fn a_follower_is_not_called_connected_while_every_relay_is_frozen() {
    let (mut world, alice, _) = scene(907, 9);
    let relays = world.nodes(NodeRole::Relay);
    relays.iter().for_each(|&relay| world.set_paused(relay, true));
    wait(&mut world, "it to notice", 8 * SECOND, |world| world.engine(alice).link().is_none());
    for _ in 0..300 {
        world.run(SECOND);
        assert!(world.engine(alice).link().is_none());
    }
    relays.iter().for_each(|&relay| world.set_paused(relay, false));
    wait(&mut world, "a link", 15 * SECOND, |world| world.engine(alice).link().is_some());
}

/// A follower of ten groups, on TCP, with a text and a file to send, probes every obstacle at once.
fn assert_probes_bounded(mut world: World, fault: impl FnOnce(&mut World)) {
    let Scene { alice, bob, .. } = follower_of(&mut world, 10);
    world.set_online(bob, false);
    world.link_of(alice).block_udp(Direction::Up, true);
    world.cut_links(alice);
    world.run(MINUTE);
    fault(&mut world);
    text(&mut world, alice, bob);
    file(&mut world, alice, bob, 20_000);
    assert_bounded(&mut world, alice, |_| {});
}

#[test]
fn all_probes_together_while_a_swarm_is_down() {
    for count in [3, 5] {
        assert_probes_bounded(world(980, 9, 5), |world| {
            world.nodes(NodeRole::Storage)[..count].iter().for_each(|&node| world.kill(node));
        });
    }
}

#[test]
fn all_probes_together_while_relays_are_down() {
    for duties in [&[Duty::Middle][..], &[Duty::Read, Duty::Send, Duty::Middle]] {
        assert_probes_bounded(world(981, 9, 5), |world| {
            let nodes: Vec<_> = duties.iter().flat_map(|&duty| relays(world, duty)).collect();
            nodes.into_iter().for_each(|node| world.kill(node));
        });
    }
}

#[test]
fn all_probes_together_over_udp_while_the_middles_are_down() {
    for (seed, has_mail, count) in [(984, true, 30), (982, false, 9), (982, true, 9), (983, true, 9)] {
        let mut world = world(seed, count, 5);
        let Scene { alice, bob, .. } = follower_of(&mut world, 10);
        world.set_online(bob, false);
        relays(&world, Duty::Middle).into_iter().for_each(|node| world.kill(node));
        if has_mail {
            text(&mut world, alice, bob);
            file(&mut world, alice, bob, 20_000);
        }
        assert_bounded(&mut world, alice, |_| {});
    }
}

#[test]
fn all_probes_together_while_several_swarms_are_down() {
    let world = world_of(982, Layout { storage: 20, shards: 16, ..Layout::default() });
    assert_probes_bounded(world, |world| {
        world.nodes(NodeRole::Storage).into_iter().for_each(|node| world.kill(node))
    });
}

#[test]
fn all_probes_together_while_members_run_and_cannot_reach_each_other() {
    assert_probes_bounded(world(983, 9, 5), |world| {
        let members = world.nodes(NodeRole::Storage);
        (1..5).for_each(|place| world.partition(&members[..place], &members[place..=place]));
    });
}

/// Their hosts still accept connections.
#[test]
fn relays_that_are_frozen_while_a_follower_is_on_tcp() {
    let (mut world, alice, _) = scene(908, 9);
    world.link_of(alice).block_udp(Direction::Up, true);
    world.cut_links(alice);
    world.run(MINUTE);
    world.nodes(NodeRole::Relay).into_iter().for_each(|relay| world.set_paused(relay, true));
    assert_bounded(&mut world, alice, |_| {});
}
