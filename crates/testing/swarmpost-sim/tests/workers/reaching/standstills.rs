//! Every node stands still while a crowd is waking.

use rand::{RngExt, SeedableRng, rngs::StdRng};
use swarmpost_wire::peer::{Forward, PeerFrame};

use super::*;

const WAKERS: u32 = 60;
const STEP: Duration = Duration::from_millis(50);
const HOP_FAILURE: f64 = 0.02;

/// For each waker, how long after the stall it had all its mail.
fn waits_after(seed: u64, stall: Duration) -> Vec<Duration> {
    let mut world = world(seed, 9, 10);
    world.allow_groups();
    let (alice, bob) = (worker_on(&mut world, Profile::MOBILE), writer(&mut world));
    let (people, admin) = ([world.address(alice)], world.address(bob));
    world.command(alice, |tx| tx.add_contact("admin", &admin)).unwrap();
    let mut all = vec![people[0].0];
    for number in 0..6 {
        all.push(world.command(bob, |tx| tx.create_group(&format!("team {number}"))).unwrap());
        world.command(bob, |tx| tx.add_members(&all[number + 1], &people)).unwrap();
    }
    world.sync(&[bob]);
    world.sync(&[bob, alice]);
    world.set_online(alice, false);
    let home = world.back_up_home(alice);
    for to in all.iter().flat_map(|to| [to; 3]) {
        world.command(bob, |tx| tx.post(to, Message::text("news"), None)).unwrap();
    }
    world.sync(&[bob]);
    let mut random = StdRng::seed_from_u64(seed);
    world.filter_frames(move |_, _, frame| {
        !matches!(frame, PeerFrame::Forward(_, Forward::Open { .. })) || !random.random_bool(HOP_FAILURE)
    });
    // They wake in the second and a half before it.
    let wake = |number: u32| {
        let (waker, mut random) =
            (world.restore_home(&home), StdRng::seed_from_u64(seed << 8 | u64::from(number)));
        world.set_profile(waker, Profile::MOBILE);
        world.filter_onions(waker, move |_, _| !random.random_bool(HOP_FAILURE));
        world.set_receive(
            waker,
            if number.is_multiple_of(2) { Receive::Push } else { Receive::Poll(5 * MINUTE) },
        );
        world.set_online(waker, true);
        world.run(STEP / 2);
        waker
    };
    let mut wakers = Vec::from_iter((0..WAKERS).map(wake));
    let nodes = [NodeRole::Relay, NodeRole::Storage].map(|role| world.nodes(role)).concat();
    nodes.iter().for_each(|&node| world.set_paused(node, true));
    world.run(stall);
    nodes.iter().for_each(|&node| world.set_paused(node, false));
    let (end, mut waits) = (world.time(), Vec::new());
    while !wakers.is_empty() && world.time() < end + MINUTE {
        world.run(STEP);
        let done = wakers.extract_if(.., |waker| delivered(&world, *waker).len() == 3 * all.len());
        waits.extend(done.map(|_| world.time() - end));
    }
    assert!(wakers.is_empty());
    waits
}

#[test]
fn wakers_have_their_mail_three_seconds_after_every_node_has_stalled() {
    let runs = (4341..).zip([1, 2, 3, 3, 3, 3]);
    let mut waits = Vec::from_iter(runs.flat_map(|(seed, stall)| waits_after(seed, stall * SECOND)));
    waits.sort();
    // A few meet a lost request or packet afterwards.
    let slowest = &waits[waits.len() * 98 / 100..];
    assert!(slowest[0] <= 3 * SECOND && slowest.iter().all(|wait| *wait < 8 * SECOND), "{slowest:?}");
}
