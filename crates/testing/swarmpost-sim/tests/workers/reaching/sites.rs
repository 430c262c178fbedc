//! Workers leave a site that they can still reach, once it is cut off from the others or slow.

use super::*;

/// Three sites, a follower with both links open, and the nodes inside and outside the site of one of its guards.
fn scene(seed: u64, duty: Duty) -> (World, Worker, Vec<NodeId>, Vec<NodeId>) {
    let layout = Layout { directory: 3, relays: 9, storage: 12, sites: 3, shards: 4, ..Layout::default() };
    let mut world = world_of(seed, layout);
    let alice = worker_on(&mut world, LAN);
    world.run(MINUTE);
    let own = guard(&world, alice, duty);
    let inside = (0..3).map(|site| world.site(site)).find(|site| site.contains(&own)).unwrap();
    let outside = world.all_nodes().into_iter().filter(|node| !inside.contains(node)).collect();
    (world, alice, inside, outside)
}

#[test]
fn a_worker_whose_site_is_cut_off_sends_and_reads_within_ten_seconds() {
    let waits = Vec::from_iter((1300..1316).zip(Duty::GUARDS.into_iter().cycle()).map(|(seed, duty)| {
        let (mut world, alice, inside, outside) = scene(seed, duty);
        let bob = worker_on(&mut world, LAN);
        world.run(10 * SECOND);
        let before = guards(&world, alice);
        world.partition(&inside, &outside);
        let (there, back) = (text(&mut world, alice, bob), text(&mut world, bob, alice));
        let took = wait(&mut world, "both texts", 2 * MINUTE, |world| {
            delivered(world, bob).contains(&there) && delivered(world, alice).contains(&back)
        });
        assert_eq!(guards(&world, alice), before);
        took
    }));
    println!("{waits:?}");
    assert!(waits.iter().all(|&took| took <= 10 * SECOND));
}

#[test]
fn a_worker_that_returns_to_a_guard_in_a_cut_off_site_moves_on_at_once() {
    for (seed, duty) in (1320..1326).zip(Duty::GUARDS.into_iter().cycle()) {
        let (mut world, alice, inside, outside) = scene(seed, duty);
        let bob = writer(&mut world);
        world.set_online(alice, false);
        let waiting = text(&mut world, bob, alice);
        await_outbox(&mut world, bob, MINUTE);
        world.partition(&inside, &outside);
        world.run(MINUTE);
        let id = text(&mut world, alice, bob);
        world.set_online(alice, true);
        wait(&mut world, "both texts", 5 * SECOND, |world| {
            is_saved(world, alice, id) && delivered(world, alice).contains(&waiting)
        });
    }
}

#[test]
fn a_follower_leaves_a_guard_in_a_slow_site() {
    let (mut world, alice, inside, outside) = scene(1330, Duty::Read);
    for (&near, &far) in inside.iter().flat_map(|near| outside.iter().map(move |far| (near, far))) {
        world.delay(near, far, Duration::from_millis(450));
        world.delay(far, near, Duration::from_millis(450));
    }
    world.run(15 * SECOND);
    assert!(outside.contains(&guard(&world, alice, Duty::Read)));
}
