//! Finding a guard, and keeping it.

mod appointments;
mod carrying;
mod evidence;
mod five_seconds;
mod floods;
mod hostile;
mod laggards;
mod lines;
mod resuming;
mod returns;
mod sites;
mod stalls;
mod standstills;

use std::collections::{BTreeMap, BTreeSet};

use swarmpost_base::{Moment, NodeId, limits::ONION_KEY_PERIOD};
use swarmpost_map::NodeRole;

use super::*;

const LAN: Profile = Profile { rtt: Duration::from_millis(2), loss: 0.0, ..Profile::MOBILE };
/// An hour of a dial every 3.9 s, each with its first request, as the simulator prices them.
const FOLLOWERS_DIALS: u64 = 10_500_000;

fn guards(world: &World, worker: Worker) -> BTreeSet<NodeId> {
    world.engine(worker).guards().iter().copied().collect()
}

fn guards_for(world: &World, worker: Worker, duty: Duty) -> BTreeSet<NodeId> {
    relays(world, duty).into_iter().filter(|relay| guards(world, worker).contains(relay)).collect()
}

fn guard(world: &World, worker: Worker, duty: Duty) -> NodeId {
    world.engine(worker).link_for(duty).expect("it has that link").guard
}

fn relays(world: &World, duty: Duty) -> Vec<NodeId> {
    world.network().map.relays_with(duty).map(|(relay, _)| relay).collect()
}

fn last_path(world: &World, worker: Worker) -> [NodeId; 3] {
    let hops = |event: &Event| if let Event::Path { hops, .. } = event { Some(*hops) } else { None };
    world.events(worker).iter().rev().find_map(hops).expect("it has been answered")
}

#[test]
fn w4_a_worker_returns_unaided_after_its_guards_half_the_fleet_and_every_onion_key_are_gone() {
    let mut world = world(4, 12, 10);
    let (alice, bob) = (worker_on(&mut world, Profile::GEO), writer(&mut world));
    let kept = text(&mut world, bob, alice);
    wait(&mut world, "a first message", 10 * SECOND, |world| delivered(world, alice) == [kept]);
    [alice, bob].into_iter().for_each(|worker| world.set_online(worker, false));
    let (old_guards, old_keys) = (guards(&world, alice), world.network().map.onion_keys.clone());

    let other_relay = world.nodes(NodeRole::Relay).into_iter().find(|relay| !old_guards.contains(relay));
    let storage = world.nodes(NodeRole::Storage);
    let leaving: Vec<_> =
        old_guards.iter().copied().chain(other_relay).chain(storage.into_iter().step_by(2)).collect();
    for role in [[NodeRole::Relay; 7].as_slice(), &[NodeRole::Storage; 5]].concat() {
        world.join(role);
    }
    world.run(MINUTE);
    leaving.iter().for_each(|&node| world.retire(node));
    wait(&mut world, "them to leave", 20 * MINUTE, |world| {
        leaving.iter().all(|&node| !world.is_running(node))
    });
    leaving.iter().for_each(|&node| world.destroy(node));
    for _ in 0..3 {
        world.leap(ONION_KEY_PERIOD);
        world.run(2 * MINUTE);
    }
    let map = &world.network().map;
    assert!(old_keys.iter().all(|(node, old)| {
        map.onion_key(*node).is_none_or(|new| new.serial.wrapping_sub(old[0].serial) >= 2)
    }));

    let id = text(&mut world, alice, bob);
    world.set_online(alice, true);
    wait(&mut world, "the send", 30 * SECOND, |world| is_saved(world, alice, id));
    assert!(guards(&world, alice).is_disjoint(&old_guards));
    assert_eq!(world.engine(alice).store().read(world.wall(), |tx| tx.new_messages(9)).unwrap()[0].id, kept);
}

#[test]
fn w5_without_the_directory_old_workers_carry_on_and_a_new_one_starts_from_any_guard() {
    let mut world = world(5, 6, 5);
    let alice = worker_on(&mut world, Profile::MOBILE);
    world.nodes(NodeRole::Directory).into_iter().for_each(|node| world.power_cut(node));
    world.run(MINUTE);
    let relays = world.nodes(NodeRole::Relay);
    for only in Duty::GUARDS.map(|duty| self::relays(&world, duty)).concat() {
        let others: Vec<_> = relays.iter().copied().filter(|&relay| relay != only).collect();
        others.iter().for_each(|&relay| world.set_paused(relay, true));
        let newcomer = world.add_worker();
        world.set_profile(newcomer, Profile::MOBILE);
        wait(&mut world, "a map", MINUTE, |world| world.engine(newcomer).map().version() > 0);
        others.iter().for_each(|&relay| world.set_paused(relay, false));
        let (there, back) = (text(&mut world, newcomer, alice), text(&mut world, alice, newcomer));
        wait(&mut world, "both", MINUTE, |world| {
            delivered(world, alice).contains(&there) && delivered(world, newcomer) == [back]
        });
    }
}

#[test]
fn w7_an_hour_without_a_link_costs_few_attempts_and_no_guard() {
    for extra in [0, 20, 40] {
        let mut world = world(7 + u64::from(extra), 15, 5);
        let (alice, bob) = (worker_on(&mut world, Profile::GEO), writer(&mut world));
        let (before, attempts) = (guards(&world, alice), world.traffic(alice).attempts);
        world.set_dark(alice, true);
        let id = text(&mut world, alice, bob);
        world.run(60 * MINUTE + extra * SECOND);
        world.set_dark(alice, false);
        wait(&mut world, "the send", 90 * SECOND, |world| is_saved(world, alice, id));
        world.run(MINUTE);
        let attempts = world.traffic(alice).attempts - attempts;
        assert!(attempts <= 100, "{attempts} attempts");
        assert_eq!(guards(&world, alice), before);
    }
}

#[test]
fn w10_a_paused_guard_is_left_within_a_few_round_trips_when_a_request_is_waiting() {
    let mut world = world(10, 6, 5);
    let (alice, bob) = (worker_on(&mut world, Profile::GEO), world.add_worker());
    let (paused, before) = (guard(&world, alice, Duty::Send), guards(&world, alice));
    world.set_paused(paused, true);
    let id = text(&mut world, alice, bob);
    wait(&mut world, "the send", 8 * Profile::GEO.rtt, |world| is_saved(world, alice, id));
    world.run(2 * MINUTE);
    world.set_paused(paused, false);
    world.run(10 * SECOND);
    assert_eq!((delivered(&world, bob), guards(&world, alice)), (vec![id], before));
}

#[test]
fn w10_a_paused_guard_is_left_within_a_minute_when_idle() {
    let mut world = world(11, 6, 5);
    let (alice, bob) = (worker_on(&mut world, Profile::GEO), writer(&mut world));
    world.run(25 * SECOND);
    let paused = guard(&world, alice, Duty::Read);
    world.set_paused(paused, true);
    let id = text(&mut world, bob, alice);
    // A reply can pass the guard's welcome, and a link is reported only after that.
    wait(&mut world, "the message and the link", MINUTE, |world| {
        delivered(world, alice) == [id] && world.engine(alice).link_for(Duty::Read).is_some()
    });
    assert_ne!(guard(&world, alice, Duty::Read), paused);
}

#[test]
fn a_worker_whose_guards_are_all_down_takes_one_new_guard_for_each_duty() {
    let mut world = world(40, 15, 5);
    let (alice, bob) = (worker_on(&mut world, Profile::MOBILE), writer(&mut world));
    let before = guards(&world, alice);
    before.iter().for_each(|&guard| world.power_cut(guard));
    let (there, back) = (text(&mut world, alice, bob), text(&mut world, bob, alice));
    wait(&mut world, "both ways", 20 * SECOND, |world| {
        is_saved(world, alice, there) && delivered(world, alice) == [back]
    });
    let after = guards(&world, alice);
    assert_eq!(
        Duty::GUARDS.map(|duty| guards_for(&world, alice, duty).intersection(&before).count()),
        [2, 2]
    );
    world.crash_worker(alice);
    assert_eq!(guards(&world, alice), after);
}

#[test]
fn each_request_takes_a_guard_of_its_kind_and_middles_are_used_evenly() {
    let mut world = world(41, 15, 5);
    let (alice, bob) = (worker_on(&mut world, Profile::MOBILE), writer(&mut world));
    for _ in 0..200 {
        text(&mut world, alice, bob);
        await_outbox(&mut world, alice, 10 * SECOND);
    }
    let mut uses = BTreeMap::new();
    for event in world.events(alice) {
        let &Event::Path { mailbox, duty, hops: [guard, middle, _], .. } = event else { continue };
        assert_eq!(duty == Duty::Read, mailbox == world.address(alice).mailbox());
        assert!(guards_for(&world, alice, duty).contains(&guard));
        *uses.entry(middle).or_insert(0) += 1;
    }
    assert!(uses.keys().eq(&relays(&world, Duty::Middle)));
    assert!(uses.values().all(|count| (20..60).contains(count)), "{uses:?}");
}

#[test]
fn a_worker_that_only_sends_or_only_fetches_dials_once_and_one_that_stays_keeps_a_send_link() {
    let mut world = world(42, 9, 5);
    let (alice, bob) = (worker_on(&mut world, Profile { loss: 0.0, ..Profile::GEO }), writer(&mut world));
    let mut dials_on_waking = |receive, is_sending: bool, is_fetching: bool| {
        world.set_online(alice, false);
        world.set_receive(alice, receive);
        let id = is_sending.then(|| text(&mut world, alice, bob));
        let before = world.traffic(alice).attempts;
        world.set_online(alice, true);
        if is_fetching {
            world.with_engine(alice, |engine, now| engine.fetch(now.moment));
            world.run(MINUTE);
        }
        wait(&mut world, "the send", 4 * SECOND, |world| id.is_none_or(|id| is_saved(world, alice, id)));
        world.traffic(alice).attempts - before
    };
    assert_eq!(dials_on_waking(Receive::Manual, true, false), 1);
    assert_eq!(dials_on_waking(Receive::Manual, false, true), 1);
    assert_eq!(dials_on_waking(Receive::Push, false, true), 2);
}

/// For a worker that wakes with one text: when its first read leaves, when the text does, and when its send guard lets it in.
fn read_and_send_on_waking(world: &mut World, from: Worker, to: Worker) -> [Moment; 3] {
    world.set_online(from, false);
    world.run(MINUTE);
    let (id, seen) = (text(world, from, to), world.events(from).len());
    world.set_online(from, true);
    let woke = world.time();
    world.wait_for("a send link", 6 * SECOND, |world| world.engine(from).link_for(Duty::Send).is_some());
    let (welcomed, left) = (Moment(0) + world.time(), 6 * SECOND - (world.time() - woke));
    wait(world, "the send", left, |world| is_saved(world, from, id));
    world.run(SECOND);
    let [read, send] = Duty::GUARDS.map(|wanted| {
        let started = |event: &Event| match event {
            Event::Path { duty, started, .. } if *duty == wanted => Some(*started),
            _ => None,
        };
        world.events(from)[seen..].iter().find_map(started).unwrap()
    });
    [read, send, welcomed]
}

/// A worker, somebody in the same swarm, and somebody in another.
fn near_and_far() -> (World, [Worker; 3]) {
    let mut world = world(43, 6, 10);
    let alice = worker_on(&mut world, Profile { loss: 0.0, ..Profile::MOBILE });
    let others: Vec<_> = (0..30).map(|_| writer(&mut world)).collect();
    let map = world.network().map.clone();
    let swarm = |worker| map.placement(map.shard_of(&world.address(worker).mailbox())).swarm;
    let (near, far): (Vec<_>, Vec<_>) = others.iter().partition(|&&other| swarm(other) == swarm(alice));
    (world, [alice, near[0], far[0]])
}

/// The two handshakes share the link, so one ends a little after the other.
#[test]
#[should_panic(expected = "misses the target")]
fn open_n521_a_send_to_another_swarm_leaves_with_the_first_read() {
    assert_far_send_lags_within(Duration::from_millis(5));
}

#[test]
fn a_send_to_another_swarm_leaves_just_behind_the_first_read() {
    assert_far_send_lags_within(Duration::from_millis(25));
}

fn assert_far_send_lags_within(limit: Duration) {
    let (mut world, [alice, _, far]) = near_and_far();
    let lags = (0..20).map(|_| read_and_send_on_waking(&mut world, alice, far));
    assert_always_within(lags.map(|[read, send, _]| send - read), limit);
}

#[test]
fn a_send_is_put_off_only_if_it_would_reach_the_senders_own_swarm_together_with_its_fetch() {
    let (mut world, [alice, near, far]) = near_and_far();
    for _ in 0..20 {
        // It leaves with the handshake's last packet, a round trip before the guard's welcome.
        let [_, send, welcomed] = read_and_send_on_waking(&mut world, alice, far);
        assert!(send + Profile::MOBILE.rtt <= welcomed + Duration::from_millis(5));
    }
    let gaps: Vec<_> = (0..20)
        .map(|_| read_and_send_on_waking(&mut world, alice, near))
        .map(|[read, send, _]| send.max(read) - read)
        .collect();
    let (least, most) = (*gaps.iter().min().unwrap(), *gaps.iter().max().unwrap());
    assert!(least >= Duration::from_millis(250) && most > least + SECOND, "{gaps:?}");
}

#[test]
fn a_reader_whose_shard_moves_to_nodes_that_have_just_joined_is_redirected_only_once() {
    let mut world = world_of(3, Layout { storage: 5, shards: 24, ..Layout::default() });
    let readers: Vec<_> = (0..12).map(|_| world.add_worker()).collect();
    world.run(Duration::from_secs(15));
    for _ in 0..10 {
        world.join(NodeRole::Storage);
    }
    world.run(Duration::from_secs(20));
    let redirects = |reader: &Worker| {
        let causes = world.events(*reader).iter().filter_map(|event| match event {
            Event::FetchFailed { cause, .. } => Some(cause),
            _ => None,
        });
        causes.filter(|cause| cause.contains("other nodes")).count()
    };
    assert!(world.network().map.swarms.len() > 1);
    let redirects: Vec<_> = readers.iter().map(redirects).collect();
    assert!(redirects.iter().all(|count| *count <= 1), "{redirects:?}");
}

#[test]
fn an_idle_follower_has_new_mail_within_five_seconds_of_any_hop_falling_silent() {
    for (hop, phase) in (0..3).flat_map(|hop| (0..8).map(move |phase| (hop, phase))) {
        let mut world = world_of(50 + phase, Layout { relays: 6, ..Layout::default() });
        let (alice, bob) = (worker_on(&mut world, LAN), writer(&mut world));
        world.run(MINUTE + phase as u32 * SECOND / 2);
        world.set_paused(last_path(&world, alice)[hop], true);
        let id = text(&mut world, bob, alice);
        wait(&mut world, "the send", 10 * SECOND, |world| is_saved(world, bob, id));
        wait(&mut world, "the message", 5 * SECOND, |world| delivered(world, alice) == [id]);
    }
}

fn cut_off(world: &mut World, relay: NodeId) {
    let mut others =
        [NodeRole::Relay, NodeRole::Storage, NodeRole::Directory].map(|role| world.nodes(role)).concat();
    others.retain(|&node| node != relay);
    world.partition(&[relay], &others);
}

#[test]
fn a_follower_leaves_a_guard_that_reaches_no_other_node() {
    for (seed, relays) in (60..68).zip([6, 12].into_iter().cycle()) {
        let mut world = world_of(seed, Layout { relays, ..Layout::default() });
        let (alice, bob) = (worker_on(&mut world, LAN), writer(&mut world));
        world.run(MINUTE + (seed % 4) as u32 * SECOND / 2);
        let (stranded, before) = (guard(&world, alice, Duty::Read), guards(&world, alice));
        cut_off(&mut world, stranded);
        let id = text(&mut world, bob, alice);
        wait(&mut world, "the send", 15 * SECOND, |world| is_saved(world, bob, id));
        wait(&mut world, "the message", 5 * SECOND, |world| delivered(world, alice) == [id]);
        assert_eq!(guards(&world, alice), before);
    }
}

#[test]
fn a_sender_whose_only_live_guard_reaches_no_other_node_takes_a_new_one() {
    let mut world = world(70, 15, 5);
    let (alice, bob) = (worker_on(&mut world, Profile::MOBILE), writer(&mut world));
    world.set_receive(alice, Receive::Manual);
    let stranded = guard(&world, alice, Duty::Send);
    guards_for(&world, alice, Duty::Send)
        .into_iter()
        .filter(|&guard| guard != stranded)
        .for_each(|guard| world.power_cut(guard));
    cut_off(&mut world, stranded);
    let id = text(&mut world, alice, bob);
    wait(&mut world, "the send", 30 * SECOND, |world| is_saved(world, alice, id));
}

#[test]
fn a_worker_whose_middles_are_both_down_keeps_its_guards_and_dials_seldom() {
    let mut world = world(71, 6, 5);
    let (alice, bob) = (worker_on(&mut world, Profile::MOBILE), writer(&mut world));
    let (before, attempts) = (guards(&world, alice), world.traffic(alice).attempts);
    let middles = relays(&world, Duty::Middle);
    middles.iter().for_each(|&middle| world.kill(middle));
    let id = text(&mut world, alice, bob);
    world.run(20 * MINUTE);
    let attempts = world.traffic(alice).attempts - attempts;
    assert!(attempts <= 100, "{attempts} attempts");
    world.start(middles[0]);
    wait(&mut world, "the send", 90 * SECOND, |world| is_saved(world, alice, id));
    assert_eq!(guards(&world, alice), before);
}

#[test]
fn a_worker_tries_every_relay_before_any_twice() {
    for seed in 80..100 {
        let mut world = world(seed, 21, 5);
        let (alice, bob) = (worker_on(&mut world, Profile::MOBILE), writer(&mut world));
        let mut relays = relays(&world, Duty::Send);
        relays.sort_by_key(|relay| !guards(&world, alice).contains(relay));
        relays[..6].iter().for_each(|&relay| world.power_cut(relay));
        let id = text(&mut world, alice, bob);
        wait(&mut world, "the send", 30 * SECOND, |world| is_saved(world, alice, id));
    }
}

#[test]
fn a_follower_gets_round_a_middle_that_reaches_no_member() {
    for seed in 100..124 {
        let mut world = world_of(seed, Layout { relays: 6, ..Layout::default() });
        let (alice, bob) = (worker_on(&mut world, LAN), writer(&mut world));
        // Other followers keep that middle watching every member, so that it soon fails each request at once.
        (0..8).for_each(|_| _ = world.add_worker());
        world.run(10 * SECOND + (seed % 4) as u32 * SECOND / 2);
        let [_, middle, _] = last_path(&world, alice);
        world.partition(&[middle], &world.nodes(NodeRole::Storage));
        let id = text(&mut world, bob, alice);
        wait(&mut world, "the send", 10 * SECOND, |world| is_saved(world, bob, id));
        wait(&mut world, "the message", 5 * SECOND, |world| delivered(world, alice) == [id]);
    }
}

#[test]
fn a_sound_guard_is_kept_while_it_searches_for_the_last_live_middle() {
    for seed in 400..420 {
        let mut world = world(seed, 39, 5);
        let (alice, bob) = (worker_on(&mut world, Profile::MOBILE), writer(&mut world));
        let before = guards(&world, alice);
        relays(&world, Duty::Middle)[1..].iter().for_each(|&middle| world.kill(middle));
        let id = text(&mut world, alice, bob);
        wait(&mut world, "the send", MINUTE, |world| is_saved(world, alice, id));
        assert_eq!(guards(&world, alice), before);
    }
}

#[test]
fn a_worker_with_one_live_guard_sends_as_soon_as_a_middle_is_back() {
    for (seed, outage) in (500..520).flat_map(|seed| [(seed, MINUTE), (seed, 3 * MINUTE)]) {
        let mut world = world(seed, 6, 5);
        let (alice, bob) = (worker_on(&mut world, Profile::MOBILE), writer(&mut world));
        let (kept, middle) = (guard(&world, alice, Duty::Send), relays(&world, Duty::Middle)[0]);
        world
            .nodes(NodeRole::Relay)
            .into_iter()
            .filter(|&relay| relay != kept)
            .for_each(|relay| world.kill(relay));
        let id = text(&mut world, alice, bob);
        world.run(outage);
        world.start(middle);
        wait(&mut world, "the send", 3 * MINUTE, |world| is_saved(world, alice, id));
    }
}

#[test]
fn guards_that_fall_silent_just_after_a_middle_was_lost_are_replaced_as_quickly_as_ever() {
    for (seed, gap_ms) in (600..610).flat_map(|seed| [100, 200, 300].map(|gap_ms| (seed, gap_ms))) {
        let mut world = world(seed, 15, 5);
        let (alice, bob) = (worker_on(&mut world, Profile::MOBILE), writer(&mut world));
        world.run(10 * SECOND);
        world.kill(last_path(&world, alice)[1]);
        world.run(Duration::from_millis(gap_ms));
        guards(&world, alice).into_iter().for_each(|guard| world.set_paused(guard, true));
        let id = text(&mut world, alice, bob);
        wait(&mut world, "the send", 20 * SECOND, |world| is_saved(world, alice, id));
    }
}

#[test]
fn a_send_guard_that_hung_long_ago_does_not_make_a_dead_read_guard_look_like_an_outage() {
    for (phase, had_outage) in (0..8).flat_map(|phase| [(phase, false), (phase, true)]) {
        let mut world = world_of(800 + phase, Layout { relays: 9, ..Layout::default() });
        let (alice, bob) = (worker_on(&mut world, LAN), writer(&mut world));
        world.set_dark(alice, had_outage);
        world.run(15 * SECOND);
        world.set_dark(alice, false);
        world.run(10 * SECOND);
        world.set_paused(guard(&world, alice, Duty::Send), true);
        world.run(MINUTE + phase as u32 * SECOND / 2);
        world.set_paused(guard(&world, alice, Duty::Read), true);
        let id = text(&mut world, bob, alice);
        wait(&mut world, "the send", 10 * SECOND, |world| is_saved(world, bob, id));
        wait(&mut world, "the message", 5 * SECOND, |world| delivered(world, alice) == [id]);
    }
}

#[test]
fn a_relay_of_another_duty_that_came_back_first_does_not_hide_a_guards_return() {
    for seed in 840..850 {
        let mut world = world(seed, 6, 5);
        let (alice, bob) = (worker_on(&mut world, Profile::MOBILE), writer(&mut world));
        [alice, bob].into_iter().for_each(|worker| world.set_online(worker, false));
        let [read, send] = Duty::GUARDS.map(|duty| relays(&world, duty));
        read.iter().chain(&send).for_each(|&guard| world.power_cut(guard));
        let id = text(&mut world, alice, bob);
        world.set_online(alice, true);
        for (guard, pause) in [(read[0], 3 * SECOND), (send[0], 2 * MINUTE)] {
            world.run(pause);
            world.start(guard);
        }
        wait(&mut world, "the send", 15 * SECOND, |world| is_saved(world, alice, id));
    }
}
