//! What a device does while it stands in a read guard's line, and where it stands.

use super::*;

/// At a guard that lags badly, these take over half a minute.
const CROWD: usize = 440;

fn crowd_read_guards(world: &mut World) {
    relays(world, Duty::Read).into_iter().for_each(|guard| world.crowd(guard, CROWD));
    world.run(SECOND);
}

fn is_in_line(world: &mut World, worker: Worker) -> bool {
    world.with_engine(worker, |engine, now| engine.wait_in_line(now.moment)).is_some()
}

#[test]
fn idle_pollers_do_not_stand_in_front_of_a_follower_when_all_lose_their_links() {
    let mut world = world(6004, 6, 5);
    let far = Profile { rtt: Duration::from_millis(400), ..LAN };
    let (alice, bob) = (worker_on(&mut world, far), writer(&mut world));
    let pollers = [(); 80].map(|()| world.add_worker());
    for poller in pollers {
        world.set_receive(poller, Receive::Poll(5 * MINUTE));
        world.set_profile(poller, LAN);
    }
    world.run(5 * SECOND);
    crowd_read_guards(&mut world);
    // By now their lag has brought the guards down to their least rate.
    world.run(10 * SECOND);
    pollers.into_iter().chain([alice]).for_each(|worker| world.cut_links(worker));
    let id = text(&mut world, bob, alice);
    wait(&mut world, "her mail", 5 * SECOND, |world| delivered(world, alice).contains(&id));
}

#[test]
fn a_device_that_has_never_had_a_map_sends_while_it_is_in_line() {
    for seed in 6010..6016 {
        let mut world = world(seed, 9, 5);
        let bob = worker_on(&mut world, LAN);
        crowd_read_guards(&mut world);
        let alice = world.add_worker();
        world.set_profile(alice, Profile { loss: 0.0, ..Profile::MOBILE });
        let id = text(&mut world, alice, bob);
        wait(&mut world, "her text", 8 * SECOND, |world| is_saved(world, alice, id));
        wait(&mut world, "her turn", 2 * MINUTE, |world| has_caught_up(world, alice));
    }
}

#[test]
fn every_second_in_line_is_progress_until_the_guard_falls_silent() {
    let mut world = world(6015, 6, 5);
    let alice = worker_on(&mut world, LAN);
    world.set_online(alice, false);
    world.run(5 * MINUTE);
    crowd_read_guards(&mut world);
    world.set_online(alice, true);
    world.run(2 * SECOND);
    let has_progress = |world: &mut World| {
        let before = world.engine(alice).steps();
        world.run(SECOND);
        world.engine(alice).steps() > before
    };
    assert!((0..20).all(|_| has_progress(&mut world)) && is_in_line(&mut world, alice));
    relays(&world, Duty::Read).into_iter().for_each(|guard| world.power_cut(guard));
    world.run(20 * SECOND);
    assert!(!has_progress(&mut world));
}
