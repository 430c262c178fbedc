//! Telling a dead guard from a bad link. Run with `--nocapture` for the figures.

use super::*;

const SLOW_LINKS: [Profile; 2] = [Profile::GEO, Profile::EDGE];

fn guards_in_use(world: &World, worker: Worker) -> [Option<swarmpost_base::NodeId>; 2] {
    Duty::GUARDS.map(|duty| world.engine(worker).link_for(duty).map(|link| link.guard))
}

#[test]
fn an_hour_of_outages_is_ridden_out_on_the_same_links() {
    let runs = on_seeds(700..732, |seed| bytes_up_in_an_hour_of_outages(seed) as f64);
    let [satellite, edge] = [0, 1].map(|link| runs.iter().copied().skip(link).step_by(2));
    assert_spread(satellite, 86_000.0, &[(88_000.0, 5), (102_000.0, 0)]);
    assert_spread(edge, 93_500.0, &[(96_000.0, 5), (110_000.0, 0)]);
}

#[test]
#[should_panic(expected = "misses the target")]
fn open_n521_an_hour_of_outages_is_ridden_out_for_few_bytes() {
    assert_always_within((700..702).map(bytes_up_in_an_hour_of_outages), 59_999);
}

#[test]
fn a_late_answer_to_a_knock_after_each_outage_sets_off_no_rounds_of_witnesses() {
    assert_spread(on_seeds(732..736, |seed| bytes_up_in_an_hour_of_outages(seed) as f64), 75_000.0, &[]);
}

fn bytes_up_in_an_hour_of_outages(seed: u64) -> u64 {
    let (mut world, profile) = (world(seed, 9, 5), SLOW_LINKS[seed as usize % 2]);
    let (alice, bob) = (worker_on(&mut world, profile), writer(&mut world));
    let (guards, before) = (guards_in_use(&world, alice), world.traffic(alice));
    while world.time() < 60 * MINUTE {
        for (is_dark, spell) in [(true, 8 * SECOND..20 * SECOND), (false, 40 * SECOND..80 * SECOND)] {
            let spell = world.random().random_range(spell);
            world.set_dark(alice, is_dark);
            world.run(spell);
        }
    }
    let after = world.traffic(alice);
    let (dials, bytes) = (after.attempts - before.attempts, after.up_bytes - before.up_bytes);
    println!("{dials} dials, and {bytes} bytes of probes");
    assert!(dials <= 8 && guards_in_use(&world, alice) == guards);
    let id = text(&mut world, bob, alice);
    wait(&mut world, "the message", 5 * SECOND, |world| delivered(world, alice) == [id]);
    bytes
}

#[test]
fn no_guard_is_given_up_when_a_download_is_throttled_or_blacked_out_with_or_without_statistics() {
    let counts = on_seeds(710..870, |seed| {
        let mut given_up = 0;
        let (mut world, profile) = (world(seed, 9, 5), SLOW_LINKS[seed as usize % 2]);
        let (alice, bob) = (worker_on(&mut world, profile), writer(&mut world));
        if seed % 4 >= 2 {
            world.hide_link_statistics(alice);
        }
        for _ in 0..5 {
            let (guards, (id, _)) = (guards_in_use(&world, alice), file(&mut world, bob, alice, 400_000));
            world.run(3 * SECOND);
            let (kbit, blackout) =
                (world.random().random_range(20..=60), world.random().random_range(2 * SECOND..4 * SECOND));
            world.set_profile(alice, Profile { up_kbit: kbit, down_kbit: kbit, ..profile });
            world.run(15 * SECOND);
            world.set_profile(alice, profile);
            world.set_dark(alice, true);
            world.run(blackout);
            world.set_dark(alice, false);
            wait(&mut world, "the file", 2 * MINUTE, |world| delivered(world, alice).contains(&id));
            given_up += usize::from(guards_in_use(&world, alice) != guards);
        }
        given_up
    });
    assert!(counts[..20].iter().sum::<usize>() <= 1, "in the first 100 downloads of {counts:?}");
    // A worker who gives up one guard often gives up the next too, so workers are counted. See journal/decisions/link/limits-and-luck.md.
    let workers = counts.iter().filter(|given_up| **given_up > 0).count();
    println!("{workers} workers in 160");
    assert!(workers <= 4);
}

#[test]
fn a_follower_without_packet_statistics_still_has_mail_within_five_seconds_of_its_guard_hanging() {
    for phase in 0..8 {
        let mut world = world_of(740 + phase, Layout::default());
        let profile = Profile { rtt: Duration::from_millis(2), loss: 0.0, ..Profile::MOBILE };
        let (alice, bob) = (worker_on(&mut world, profile), writer(&mut world));
        world.hide_link_statistics(alice);
        world.run(MINUTE + phase as u32 * SECOND / 2);
        world.set_paused(guards_in_use(&world, alice)[0].unwrap(), true);
        let id = text(&mut world, bob, alice);
        wait(&mut world, "the send", 10 * SECOND, |world| is_saved(world, bob, id));
        wait(&mut world, "the message", 5 * SECOND, |world| delivered(world, alice) == [id]);
    }
}

/// Seconds from the death of `dead` read guards in mid-download, the one in use among them, to a reply by another.
fn failovers(seed: u64, profile: Profile, dead: usize) -> Vec<f64> {
    let mut world = world(seed, 15, 5);
    let (alice, bob) = (worker_on(&mut world, profile), writer(&mut world));
    let mut waits = Vec::new();
    for _ in 0..10 {
        let (id, _) = file(&mut world, bob, alice, profile.down_kbit as usize * 1000);
        await_outbox(&mut world, bob, MINUTE);
        let pause = world.random().random_range(3 * SECOND..5 * SECOND);
        world.run(pause);
        let readers: Vec<_> = world.network().map.relays_with(Duty::Read).map(|(node, _)| node).collect();
        let mut guards = world.engine(alice).guards().to_vec();
        guards.retain(|guard| readers.contains(guard));
        guards.truncate(dead);
        guards.iter().for_each(|&guard| world.set_paused(guard, true));
        let seen = world.events(alice).len();
        let is_new = |event: &Event| matches!(event, Event::Path { hops, .. } if !guards.contains(&hops[0]));
        let took =
            wait(&mut world, "a reply", MINUTE, |world| world.events(alice)[seen..].iter().any(is_new));
        waits.push(took.as_secs_f64());
        wait(&mut world, "the file", MINUTE, |world| delivered(world, alice).contains(&id));
        guards.iter().for_each(|&guard| world.set_paused(guard, false));
        world.run(MINUTE);
    }
    waits
}

/// The median of [`failovers`] on a satellite link that loses nothing.
fn usual_failover(dead: usize) -> f64 {
    let mut waits = failovers(765, Profile { loss: 0.0, ..Profile::GEO }, dead);
    waits.sort_by(f64::total_cmp);
    waits[waits.len() / 2]
}

#[test]
fn a_second_dead_guard_costs_a_download_on_a_satellite_no_round_trip() {
    let (one, two) = (usual_failover(1), usual_failover(2));
    assert!(two < one + 0.6, "{two} s, against {one}");
}

#[test]
fn a_stranger_is_asked_as_soon_as_its_handshake_ends_if_all_guards_have_just_died() {
    let took = usual_failover(3);
    assert!(took < 4.8, "{took} s");
}

#[test]
#[ignore = "it only prints figures"]
fn how_long_a_failover_takes() {
    let cell = Profile { rtt: Duration::from_millis(650), up_kbit: 28, down_kbit: 70, loss: 0.02 };
    for (name, profile) in [("geo", Profile::GEO), ("edge", Profile::EDGE), ("cell", cell)] {
        for dead in 1..=3 {
            let mut waits: Vec<_> = (760..764).flat_map(|seed| failovers(seed, profile, dead)).collect();
            waits.sort_by(f64::total_cmp);
            println!(
                "{name}, {dead} dead: median {:.2}, p90 {:.2}, worst {:.2}",
                waits[19], waits[35], waits[39]
            );
        }
    }
}

#[test]
fn an_idle_hour_costs_40_kb_on_a_calm_link_and_300_on_one_that_keeps_dropping_out() {
    for (seed, (is_flapping, limit)) in (750..).zip([(false, 40_000), (true, 300_000)]) {
        let mut world = world(seed, 9, 5);
        let alice = worker_on(&mut world, Profile::GEO);
        world.run(10 * SECOND);
        let (before, end) = (world.traffic(alice), world.time() + 60 * MINUTE);
        while world.time() < end {
            for (is_dark, spell) in [(true, 8 * SECOND..20 * SECOND), (false, 40 * SECOND..80 * SECOND)] {
                let spell = world.random().random_range(spell).min(end.saturating_sub(world.time()));
                world.set_dark(alice, is_dark && is_flapping);
                world.run(spell);
            }
        }
        let after = world.traffic(alice);
        let bytes = after.up_bytes + after.down_bytes - before.up_bytes - before.down_bytes;
        println!("{bytes} bytes");
        assert!(bytes <= limit, "{bytes} bytes");
    }
}
