//! Telling a dead guard from a bad link. Run with `--nocapture` for the figures.

use super::*;

const SLOW_LINKS: [Profile; 2] = [Profile::GEO, Profile::EDGE];

fn guards_in_use(world: &World, worker: Worker) -> [Option<swarmpost_base::NodeId>; 2] {
    Duty::GUARDS.map(|duty| world.engine(worker).link_for(duty).map(|link| link.guard))
}

#[test]
fn an_hour_of_outages_is_ridden_out_on_the_same_links_for_few_bytes() {
    for (seed, profile) in (700..).zip(SLOW_LINKS) {
        let mut world = world(seed, 9, 5);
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
        assert!(dials <= 8 && bytes < 60_000 && guards_in_use(&world, alice) == guards);
        let id = text(&mut world, bob, alice);
        wait(&mut world, "the message", 5 * SECOND, |world| delivered(world, alice) == [id]);
    }
}

#[test]
fn no_guard_is_given_up_when_a_download_is_throttled_or_blacked_out_with_or_without_statistics() {
    let mut given_up = 0;
    for seed in 710..730 {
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
    }
    println!("{given_up} in 100");
    assert!(given_up <= 1);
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
