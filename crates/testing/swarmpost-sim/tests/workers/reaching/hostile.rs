//! Links that work, but are very slow, throttle UDP or cut flows.

use rand::{RngExt, SeedableRng, rngs::StdRng};
use swarmpost_radio::{Direction, LinkSpec, Span};

use super::*;

const CELL: LinkSpec =
    Profile { rtt: Duration::from_millis(400), up_kbit: 200, down_kbit: 400, loss: 0.01 }.spec();

/// What a worker who last synced on a fast link took, on this one, for a text each way and any files.
struct Return {
    took: Duration,
    bytes: u64,
    dials: u32,
    is_tcp: bool,
}

fn come_back(
    seed: u64,
    link: LinkSpec,
    has_udp: bool,
    [up_bytes, down_bytes]: [usize; 2],
    receive: Receive,
) -> Return {
    let mut world = world(seed, 9, 5);
    let (alice, bob) = (worker_on(&mut world, LAN), writer(&mut world));
    world.set_online(alice, false);
    world.crash_worker(alice);
    world.set_online(alice, false);
    world.set_receive(alice, receive);
    world.set_profile(alice, link);
    world.link_of(alice).block_udp(Direction::Up, !has_udp);
    let (mut up, mut down) = (vec![text(&mut world, alice, bob)], vec![text(&mut world, bob, alice)]);
    up.extend((up_bytes > 0).then(|| file(&mut world, alice, bob, up_bytes).0));
    down.extend((down_bytes > 0).then(|| file(&mut world, bob, alice, down_bytes).0));
    await_outbox(&mut world, bob, MINUTE);
    let before = world.traffic(alice);
    world.set_online(alice, true);
    world.with_engine(alice, |engine, now| engine.fetch(now.moment));
    let took = wait(&mut world, "all mail", 10 * MINUTE, |world| {
        up.iter().all(|id| is_saved(world, alice, *id)) && delivered(world, alice) == down
    });
    let (after, is_tcp) = (world.traffic(alice), world.engine(alice).link().is_some_and(|link| link.tcp));
    let bytes = after.up_bytes + after.down_bytes - before.up_bytes - before.down_bytes;
    Return { took, bytes, dials: after.attempts - before.attempts, is_tcp }
}

/// Three seeds, for a follower and for `sync`.
fn returns(name: &str, link: LinkSpec, has_udp: bool, files: [usize; 2]) -> Vec<Return> {
    let runs = (900..903).flat_map(|seed| {
        [Receive::Push, Receive::Manual].map(|it| come_back(seed, link, has_udp, files, it))
    });
    let runs = Vec::from_iter(runs);
    let figures = Vec::from_iter(runs.iter().map(|run| (run.took.as_secs(), run.bytes / 1000, run.dials)));
    println!("{name}: seconds, kB and dials: {figures:?}");
    runs
}

fn assert_returns(
    name: &str,
    link: LinkSpec,
    has_udp: bool,
    files: [usize; 2],
    seconds: u32,
    bytes: u64,
) -> Vec<Return> {
    let runs = returns(name, link, has_udp, files);
    assert!(runs.iter().all(|run| run.took <= seconds * SECOND && run.bytes <= bytes), "{name}");
    runs
}

fn slow(rtt: f64, kbit: f64, queue: f64) -> LinkSpec {
    let (rtt, queue) = (Span::fixed(rtt), Some(Span::fixed(queue)));
    LinkSpec { rtt, up_kbit: kbit, down_kbit: kbit, queue, ..LinkSpec::default() }
}

#[test]
fn a_link_far_thinner_than_the_last_is_not_crowded_by_its_own_dials() {
    assert_returns("2G by TCP", slow(1.3, 18.0, 2.0), false, [0, 0], 30, 60_000);
    assert_returns("9.6 kbit/s by TCP", slow(1.0, 9.6, 20.0), false, [0, 0], 70, 110_000);
    assert_returns("9.6 kbit/s", slow(1.0, 9.6, 20.0), true, [0, 0], 40, 70_000);
    assert_returns("2.4 kbit/s", slow(1.0, 2.4, 30.0), true, [0, 0], 150, 80_000);
}

#[test]
fn a_very_long_round_trip_is_waited_for() {
    for (rtt, has_udp) in [(5, false), (13, false), (5, true), (13, true), (25, true)] {
        let name = format!("{rtt} s, with UDP: {has_udp}");
        assert_returns(&name, slow(rtt.into(), 200.0, 1.0), has_udp, [0, 0], 12 * rtt, 200_000);
    }
}

#[test]
fn udp_that_works_badly_is_left_for_tcp() {
    for (name, link, files) in [
        ("32 kbit/s, down", LinkSpec { udp_kbit: 32.0, ..CELL }, [0, 600_000]),
        ("32 kbit/s, up", LinkSpec { udp_kbit: 32.0, ..CELL }, [300_000, 0]),
        ("8 kbit/s", LinkSpec { udp_kbit: 8.0, ..CELL }, [0, 300_000]),
        ("128 kbit/s", LinkSpec { udp_kbit: 128.0, ..CELL }, [0, 600_000]),
        ("256 kbit/s of 4,000", LinkSpec { udp_kbit: 256.0, ..Profile::MOBILE.into() }, [0, 4_000_000]),
    ] {
        assert_returns(name, link, true, files, 45, (files[0] + files[1]) as u64 * 7 / 4);
    }
}

#[test]
fn udp_that_is_policed_is_left_for_tcp() {
    let link = LinkSpec { udp_kbit: 32.0, udp_policed: true, ..slow(0.1, 4000.0, 0.5) };
    let took = on_seeds(0..200, |seed| come_back(seed, link, true, [200_000, 500_000], Receive::Manual).took);
    assert_spread(took.iter().map(Duration::as_secs_f64), 13.0, &[(45.0, 0)]);
}

#[test]
fn udp_that_barely_moves_is_found_out_by_its_handshake() {
    let runs = returns("8 kbit/s", LinkSpec { udp_kbit: 8.0, ..CELL }, true, [0, 300_000]);
    assert_spread(runs.iter().map(|run| run.took.as_secs_f64()), 22.0, &[]);
}

#[test]
fn a_link_that_is_only_slow_stays_with_quic() {
    let policed = LinkSpec { queue: Some(Span::fixed(0.0)), ..CELL };
    for (name, link) in [("edge", Profile::EDGE.into()), ("geo", Profile::GEO.into()), ("policed", policed)] {
        let runs = assert_returns(name, link, true, [100_000, 400_000], 60, 1_000_000);
        assert!(runs.iter().all(|run| !run.is_tcp), "{name}");
    }
}

#[test]
fn files_cross_a_network_that_cuts_every_flow() {
    let cut = |udp_flow_bytes, tcp_flow_bytes| LinkSpec { udp_flow_bytes, tcp_flow_bytes, ..CELL };
    let mut runs = Vec::new();
    for (name, link, has_udp) in [
        ("UDP at 100 kB", cut(Some(100_000), None), true),
        ("UDP at 20 kB", cut(Some(20_000), None), true),
        ("both at 20 kB", cut(Some(20_000), Some(20_000)), true),
        ("both at 60 kB", cut(Some(60_000), Some(60_000)), true),
        ("TCP at 16 kB, and no UDP", cut(None, Some(16_000)), false),
        ("TCP at 100 kB, and no UDP", cut(None, Some(100_000)), false),
        ("UDP at 50 kB, and no TCP", cut(Some(50_000), Some(0)), true),
        ("UDP at 20 kB, and no TCP", cut(Some(20_000), Some(0)), true),
    ] {
        // Each move to another port costs full packets both ways.
        let bytes = if link.tcp_flow_bytes == Some(0) { 1_500_000 } else { 800_000 };
        for (way, files) in [("up", [300_000, 0]), ("down", [0, 300_000])] {
            runs.extend(
                returns(&format!("{name}, {way}"), link, has_udp, files).into_iter().map(|run| (run, bytes)),
            );
        }
    }
    // See journal/decisions/link/limits-and-luck.md.
    assert_spread(runs.iter().map(|(run, _)| run.took.as_secs_f64()), 35.5, &[(90.0, 0)]);
    assert_spread(runs.iter().map(|(run, limit)| run.bytes as f64 / f64::from(*limit)), 0.665, &[(1.0, 0)]);
}

#[test]
#[should_panic(expected = "N521")]
fn open_n521_a_file_costs_under_twice_its_size_where_every_flow_is_cut() {
    let link = LinkSpec { udp_flow_bytes: Some(20_000), tcp_flow_bytes: Some(0), ..CELL };
    let bytes = Vec::from_iter(returns("cut", link, true, [0, 300_000]).iter().map(|run| run.bytes));
    assert!(bytes.iter().all(|&bytes| bytes < 600_000), "N521: {bytes:?}");
}

#[test]
fn behind_a_proxy_new_mail_waits_for_no_long_texts_and_a_backlog_for_no_file() {
    let (mut world, alice, bob) = stalls::behind_slow_proxy(904, [1e6, 50_000.0]);
    world.set_online(alice, false);
    let (to, mut noise) = (world.address(alice), StdRng::seed_from_u64(1));
    let mut backlog = Vec::new();
    for bytes in [[40; 600].as_slice(), &[4000; 300]].concat() {
        let letters = String::from_iter((0..bytes).map(|_| noise.random_range('!'..='~')));
        backlog.push(world.queue(bob, to, Message::text(letters)));
    }
    file(&mut world, bob, alice, 3_000_000);
    await_outbox(&mut world, bob, 5 * MINUTE);
    let start = world.time();
    world.set_online(alice, true);
    world.run(10 * SECOND);
    while delivered(&world, alice).len() < backlog.len() {
        let id = text(&mut world, bob, alice);
        await_outbox(&mut world, bob, MINUTE);
        let shows = |event: &Event| matches!(event, Event::Shown { id: shown, .. } | Event::Delivered { id: shown, .. } if *shown == id);
        wait(&mut world, "the text", 5 * SECOND, |world| world.events(alice).iter().any(shows));
        world.run(SECOND);
    }
    // The texts are 1.2 MB.
    assert!(world.time() - start < 36 * SECOND, "{:?}", world.time() - start);
}
