//! A send takes one trip while the relays know of no outage, and an outage that they know of is still a refusal.

use swarmpost_base::NodeId;
use swarmpost_map::{NodeRole, Policy};
use swarmpost_radio::Direction;
use swarmpost_wire::mail::Refusal;

use super::*;

const CLEAN: Profile = Profile { loss: 0.0, ..Profile::MOBILE };
const REFUSED: [State; 1] = [State::Refused(Refusal::NoQuorum)];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Habit {
    Follows,
    /// Every 30 s.
    Polls,
    /// Its text leaves with a handshake's last packet.
    Wakes,
    WakesOnTcp,
    /// It stays online, and reads nothing.
    Idles,
}

const HABITS: [Habit; 5] = [Habit::Follows, Habit::Polls, Habit::Wakes, Habit::WakesOnTcp, Habit::Idles];

/// Each strikes so many members of one swarm, its leader first.
#[derive(Clone, Copy, Debug)]
enum Outage {
    Killed(usize),
    Frozen(usize),
    PowerCut(usize),
}

/// Senders whose send links have long been silent.
fn senders(world: &mut World, habits: &[Habit]) -> Vec<(Habit, Worker)> {
    let make = |&habit| {
        let worker = worker_on(world, CLEAN);
        match habit {
            Habit::Follows => {}
            Habit::Polls => world.set_receive(worker, Receive::Poll(30 * SECOND)),
            _ => world.set_receive(worker, Receive::Manual),
        }
        if matches!(habit, Habit::Wakes | Habit::WakesOnTcp) {
            world.set_online(worker, false);
            world.link_of(worker).block_udp(Direction::Up, habit == Habit::WakesOnTcp);
        }
        (habit, worker)
    };
    let senders = habits.iter().map(make).collect();
    world.run(75 * SECOND);
    senders
}

fn write(world: &mut World, from: Worker, to: Worker) -> MessageId {
    let id = text(world, from, to);
    world.set_online(from, true);
    id
}

/// Its leader first.
fn swarm_of(world: &World, worker: Worker) -> Vec<NodeId> {
    let map = &world.network().map;
    let shard = map.shard_of(&world.address(worker).mailbox());
    let mut members = map.members(shard).to_vec();
    members.sort_by_key(|&node| node != map.placement(shard).leader);
    members
}

fn strike(world: &mut World, worker: Worker, outage: Outage) {
    let members = swarm_of(world, worker);
    match outage {
        Outage::Killed(count) => members[..count].iter().for_each(|&node| world.kill(node)),
        Outage::Frozen(count) => members[..count].iter().for_each(|&node| world.set_paused(node, true)),
        Outage::PowerCut(count) => members[..count].iter().for_each(|&node| world.power_cut(node)),
    }
}

/// How many onions a send guard is given for one text.
fn onions_for_a_text(world: &mut World, from: Worker, to: Worker) -> usize {
    let (network, (sender, seen)) = (world.network().clone(), std::sync::mpsc::channel());
    world.filter_onions(from, move |guard, _| {
        sender.send(network.roster.duty(guard)).ok();
        true
    });
    let id = write(world, from, to);
    wait(world, "the text", MINUTE, |world| is_saved(world, from, id));
    seen.try_iter().filter(|&duty| duty == Some(Duty::Send)).count()
}

#[test]
fn a_lone_text_takes_one_onion_though_nodes_are_down() {
    // On about half of these, some sender's first route is by the dead middle.
    for seed in 1..9 {
        let mut world = world(seed, 9, 10);
        let bob = writer(&mut world);
        let middle = world.network().map.relays_with(Duty::Middle).next().unwrap().0;
        [middle, swarm_of(&world, bob)[4]].into_iter().for_each(|node| world.kill(node));
        for (habit, alice) in senders(&mut world, &HABITS[..4]) {
            assert_eq!(onions_for_a_text(&mut world, alice, bob), 1, "{habit:?}, seed {seed}");
        }
    }
}

/// What each sender is told of a text that it writes so long after an outage began.
fn told_in(seed: u64, outage: Outage, age: Duration, can_clear: bool) -> Vec<(Habit, Vec<State>)> {
    let mut world = world(seed, 6, 15);
    if !can_clear {
        world.force_all_clear(false);
    }
    let bob = writer(&mut world);
    let senders = senders(&mut world, &HABITS);
    let phase = world.random().random_range(Duration::ZERO..4 * SECOND);
    world.run(phase);
    strike(&mut world, bob, outage);
    world.run(age);
    let ids = Vec::from_iter(senders.iter().map(|&(_, alice)| write(&mut world, alice, bob)));
    world.run(40 * SECOND);
    senders.into_iter().zip(ids).map(|((habit, alice), id)| (habit, outcomes(&world, alice, id))).collect()
}

#[test]
fn an_outage_of_one_swarm_in_three_is_a_refusal_however_the_sender_listens() {
    let outages = [(Outage::Killed(3), 1), (Outage::PowerCut(3), 10), (Outage::Frozen(5), 10)];
    for (seed, (outage, age)) in (0..).zip(outages) {
        for (habit, told) in told_in(seed, outage, age * SECOND, true) {
            assert_eq!(told, REFUSED, "{outage:?}, {habit:?}");
        }
    }
}

#[test]
fn a_text_stays_queued_once_every_middle_of_a_quiet_network_has_frozen() {
    for (seed, relays) in [(5, 6), (6, 18)] {
        let mut world = world(seed, relays, 5);
        let bob = writer(&mut world);
        // A follower would have its guard ping the middles.
        let senders = senders(&mut world, &HABITS[2..]);
        let middles = Vec::from_iter(world.network().map.relays_with(Duty::Middle).map(|(node, _)| node));
        middles.iter().for_each(|&node| world.set_paused(node, true));
        world.run(10 * SECOND);
        let ids = Vec::from_iter(senders.iter().map(|&(_, alice)| write(&mut world, alice, bob)));
        world.run(40 * SECOND);
        for (&(habit, alice), &id) in senders.iter().zip(&ids) {
            assert_eq!(outcomes(&world, alice, id), [], "{relays} relays, {habit:?}");
        }
        middles.iter().for_each(|&node| world.set_paused(node, false));
        for ((_, alice), id) in senders.into_iter().zip(ids) {
            wait(&mut world, "the text", MINUTE, |world| is_saved(world, alice, id));
        }
    }
}

#[test]
#[ignore = "it prints the table in journal/decisions/link/one-trip-sends.md"]
fn share_of_unknown_by_the_age_of_an_outage() {
    for outage in [Outage::Killed(3), Outage::Killed(5), Outage::PowerCut(3), Outage::Frozen(5)] {
        for age in [0, 500, 2000, 4000, 6000, 8000].map(Duration::from_millis) {
            let unknown = [false, true].map(|can_clear| {
                let told = (0..4).flat_map(|seed| told_in(seed, outage, age, can_clear));
                told.filter(|(_, told)| told.contains(&State::Unknown)).count()
            });
            println!("{outage:?} {age:?}: unknown in 20, always probing and with the all-clear: {unknown:?}");
        }
    }
}

#[test]
fn while_any_swarm_is_out_a_guard_sees_a_probe_before_every_text() {
    let mut world = world(2, 6, 10);
    let (alice, bob) = (worker_on(&mut world, CLEAN), writer(&mut world));
    let carol = loop {
        let carol = writer(&mut world);
        if !swarm_of(&world, carol).contains(&swarm_of(&world, bob)[0]) {
            break carol;
        }
    };
    strike(&mut world, bob, Outage::Killed(3));
    world.run(SECOND);
    assert_eq!(onions_for_a_text(&mut world, alice, carol), 2);
    world.nodes(NodeRole::Storage).into_iter().for_each(|node| world.start(node));
    world.run(15 * SECOND);
    assert_eq!(onions_for_a_text(&mut world, alice, carol), 1);
}

#[test]
fn a_text_for_a_full_mailbox_stays_refused_when_a_later_process_finds_the_leader_dead() {
    let policy = Policy { mailbox_bytes_max: 8000, ..Policy::default() };
    let mut world = world_of(3, Layout { policy, ..Layout::default() });
    let [alice, bob, carol] = [(); 3].map(|()| writer(&mut world));
    (0..40).for_each(|_| _ = text(&mut world, carol, bob));
    world.run(5 * SECOND);
    world.set_online(carol, false);
    let id = text(&mut world, alice, bob);
    wait(&mut world, "a refusal", MINUTE, |world| !outcomes(world, alice, id).is_empty());
    world.set_online(alice, false);
    strike(&mut world, bob, Outage::Killed(1));
    world.crash_worker(alice);
    world.set_online(alice, true);
    world.run(20 * SECOND);
    assert!(!outcomes(&world, alice, id).contains(&State::Unknown));
}

#[test]
fn a_text_that_is_written_while_the_link_is_known_to_be_down_is_not_in_doubt() {
    let mut world = world(4, 6, 5);
    let (alice, bob) = (worker_on(&mut world, CLEAN), writer(&mut world));
    world.run(10 * SECOND);
    world.set_dark(alice, true);
    world.run(15 * SECOND);
    let id = text(&mut world, alice, bob);
    world.run(30 * SECOND);
    assert_eq!(outcomes(&world, alice, id), []);
}
