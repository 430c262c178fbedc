//! A crowded read guard has newcomers wait in line. Nobody else waits.

use swarmpost_radio::Direction;

use super::*;

/// At a guard that lags badly, these take about 20 s.
const CROWD: usize = 220;

/// Alice has been away for a while, and Bob has written to her.
fn absent(seed: u64, profile: Profile, by_tcp: bool) -> (World, Worker, Worker, MessageId) {
    let mut world = world(seed, 9, 5);
    let (alice, bob) = (worker_on(&mut world, profile), writer(&mut world));
    if by_tcp {
        move_to_tcp(&mut world, alice);
    }
    world.set_online(alice, false);
    let id = text(&mut world, bob, alice);
    world.run(5 * MINUTE);
    (world, alice, bob, id)
}

fn move_to_tcp(world: &mut World, worker: Worker) {
    [Direction::Up, Direction::Down].into_iter().for_each(|way| world.link_of(worker).block_udp(way, true));
    world.cut_links(worker);
    wait(world, "TCP", MINUTE, |world| world.engine(worker).link_for(Duty::Read).is_some_and(|it| it.tcp));
}

fn crowd_read_guards(world: &mut World, workers: usize) {
    relays(world, Duty::Read).into_iter().for_each(|guard| world.crowd(guard, workers));
    world.run(SECOND);
}

fn wait_in_line(world: &mut World, worker: Worker) -> Option<Duration> {
    world.with_engine(worker, |engine, now| engine.wait_in_line(now.moment))
}

#[test]
fn a_worker_in_line_keeps_quiet_knows_its_wait_and_has_its_mail_at_its_turn() {
    let links =
        [(Profile::MOBILE, false), (Profile::GEO, false), (Profile::EDGE, false), (Profile::MOBILE, true)];
    for (seed, (profile, by_tcp)) in (4220..).zip(links) {
        let (mut world, alice, _, id) = absent(seed, Profile { loss: 0.0, ..profile }, by_tcp);
        crowd_read_guards(&mut world, CROWD);
        let dials = world.traffic(alice).attempts;
        world.set_online(alice, true);
        world.run(4 * SECOND);
        let (before, packets) = (world.traffic(alice), world.link_of(alice).carried_packets()[0]);
        let steps = world.engine(alice).steps();
        world.run(10 * SECOND);
        let told = wait_in_line(&mut world, alice).expect("she is in line");
        assert!(
            world.link_of(alice).carried_packets()[0] - packets <= if by_tcp { 8 } else { 2 },
            "seed {seed}"
        );
        assert_eq!((world.traffic(alice).attempts, world.traffic(alice).onions), (dials + 1, before.onions));
        assert!(world.engine(alice).steps() > steps, "a command would give up");
        let took = wait(&mut world, "her mail", MINUTE, |world| delivered(world, alice).contains(&id));
        assert!(took > 2 * SECOND && took < told + 3 * SECOND + 4 * profile.rtt, "{took:?}, told {told:?}");
        assert_eq!(wait_in_line(&mut world, alice), None);
        assert_eq!(world.engine(alice).link_for(Duty::Read).unwrap().tcp, by_tcp);
    }
}

#[test]
fn lost_words_cost_a_worker_in_line_no_more_than_a_few_seconds() {
    for seed in 4230..4242 {
        let (mut world, alice, _, id) = absent(seed, Profile { loss: 0.15, ..Profile::MOBILE }, false);
        crowd_read_guards(&mut world, CROWD);
        world.set_online(alice, true);
        wait(&mut world, "her mail", 35 * SECOND, |world| delivered(world, alice).contains(&id));
    }
}

#[test]
fn a_worker_in_line_sends_at_once_even_to_its_own_swarm() {
    for (seed, by_tcp) in (4250..4258).zip([false, true].into_iter().cycle()) {
        let (mut world, alice, bob, _) = absent(seed, Profile::MOBILE, by_tcp);
        assert_eq!(world.network().map.swarms.len(), 1);
        crowd_read_guards(&mut world, CROWD);
        let queued = text(&mut world, alice, bob);
        world.set_online(alice, true);
        // It is put off once or twice, while the read seems near.
        wait(&mut world, "the queued text", 6 * SECOND, |world| is_saved(world, alice, queued));
        let later = text(&mut world, alice, bob);
        wait(&mut world, "a later text", 2 * SECOND, |world| is_saved(world, alice, later));
        assert!(wait_in_line(&mut world, alice).is_some());
    }
}

#[test]
fn a_write_to_the_own_swarm_is_still_put_off_from_the_read_at_the_workers_turn() {
    for (seed, by_tcp) in (4260..4268).zip([false, true].into_iter().cycle()) {
        let (mut world, alice, bob, _) = absent(seed, Profile { loss: 0.0, ..Profile::MOBILE }, by_tcp);
        crowd_read_guards(&mut world, CROWD);
        let first = text(&mut world, alice, bob);
        world.set_online(alice, true);
        wait(&mut world, "the send link", 10 * SECOND, |world| is_saved(world, alice, first));
        while wait_in_line(&mut world, alice).is_some() {
            world.run(Duration::from_millis(10));
        }
        let is_sent = std::rc::Rc::new(std::cell::Cell::new(false));
        let (seen, send_guards) = (is_sent.clone(), relays(&world, Duty::Send));
        world.filter_onions(alice, move |guard, _| {
            seen.set(seen.get() || send_guards.contains(&guard));
            true
        });
        let second = text(&mut world, alice, bob);
        world.run(Duration::from_millis(290));
        assert!(!is_sent.get(), "seed {seed}: it went with the read");
        wait(&mut world, "the text", 7 * SECOND, |world| is_saved(world, alice, second));
    }
}

#[test]
fn a_follower_keeps_its_five_seconds_in_a_crowd_even_if_its_guard_dies() {
    follower_loses_its_guard(false, |world| crowd_read_guards(world, 2 * CROWD));
}

#[test]
fn a_follower_on_tcp_that_loses_its_guard_passes_a_crowd_of_handshakes() {
    follower_loses_its_guard(true, |world| {
        relays(world, Duty::Read).into_iter().for_each(|guard| world.crowd_of_browsers(guard, 4 * CROWD));
        world.run(SECOND);
    });
}

fn follower_loses_its_guard(by_tcp: bool, crowd: impl Fn(&mut World)) {
    for phase in 0..12 {
        let mut world = world(4270 + u64::from(phase), 9, 5);
        let (alice, bob) = (worker_on(&mut world, LAN), writer(&mut world));
        if by_tcp {
            move_to_tcp(&mut world, alice);
        }
        let delay = |world: &mut World| {
            let id = text(world, bob, alice);
            wait(world, "the send", MINUTE, |world| is_saved(world, bob, id));
            wait(world, "the text", MINUTE, |world| delivered(world, alice).contains(&id))
        };
        delay(&mut world);
        crowd(&mut world);
        assert!(delay(&mut world) < SECOND);
        world.run(phase * SECOND / 3);
        let own = guard(&world, alice, Duty::Read);
        if phase % 2 == 0 {
            world.power_cut(own)
        } else {
            world.set_paused(own, true)
        }
        let took = delay(&mut world);
        assert!(took <= 5 * SECOND, "phase {phase}: {took:?}");
    }
}

#[test]
fn a_worker_in_line_goes_elsewhere_if_its_guard_dies() {
    for (seed, by_tcp) in (4290..4294).zip([false, true].into_iter().cycle()) {
        let (mut world, alice, _, id) = absent(seed, Profile::MOBILE, by_tcp);
        let own = world.engine(alice).guards()[0];
        world.crowd(own, 10 * CROWD);
        world.set_online(alice, true);
        world.run(5 * SECOND);
        assert!(wait_in_line(&mut world, alice).is_some());
        world.power_cut(own);
        wait(&mut world, "her mail", 20 * SECOND, |world| delivered(world, alice).contains(&id));
    }
}
