//! Mail that stops though the guard still answers.

use rand::{RngExt, SeedableRng, rngs::StdRng};
use swarmpost_client::social::GROUPS_MAX;
use swarmpost_radio::{Direction, LinkSpec};
use swarmpost_wire::peer::{Back, PeerFrame};

use super::*;

#[test]
fn a_guard_whose_large_frames_stop_is_left() {
    for seed in 820..825 {
        let mut world = world(seed, 9, 5);
        let (alice, bob) = (worker_on(&mut world, Profile::MOBILE), writer(&mut world));
        let stalled = guard(&world, alice, Duty::Read);
        let mut stopped = Vec::new();
        world.filter_frames(move |from, to, frame| {
            let PeerFrame::Back(circuit, Back::Reply { sealed, .. }) = frame else { return true };
            stopped.extend((to == stalled && sealed.len() > 1100).then_some((from, *circuit)));
            to != stalled || !stopped.contains(&(from, *circuit))
        });
        let (id, _) = file(&mut world, bob, alice, 30_000);
        wait(&mut world, "the send", 10 * SECOND, |world| is_saved(world, bob, id));
        wait(&mut world, "the file", 15 * SECOND, |world| delivered(world, alice) == [id]);
    }
}

#[test]
fn a_follower_in_as_many_groups_as_it_may_be_has_each_post_within_five_seconds_even_of_its_guard_dying() {
    let mut world = world(830, 9, 5);
    world.allow_groups();
    // Asking a new guard for them all takes 134 kB.
    let office = Profile { up_kbit: 20_000, down_kbit: 20_000, ..LAN };
    let (alice, bob) = (worker_on(&mut world, office), writer(&mut world));
    let (people, admin) = ([world.address(alice)], world.address(bob));
    world.command(alice, |tx| tx.add_contact("admin", &admin)).unwrap();
    let create = |number| {
        let group = world.command(bob, |tx| tx.create_group(&format!("team {number}"))).unwrap();
        world.command(bob, |tx| tx.add_members(&group, &people)).map(|()| group).unwrap()
    };
    let groups: Vec<_> = (0..GROUPS_MAX).map(create).collect();
    world.sync(&[bob]);
    world.sync(&[bob, alice]);
    for (round, groups) in groups.chunks(50).enumerate() {
        world.run(7 * SECOND);
        if round == 4 {
            world.set_paused(guard(&world, alice, Duty::Read), true);
        }
        let mut post =
            |group| world.command(bob, |tx| tx.entry(tx.post(group, Message::text("news"), None)?));
        let ids: Vec<_> = groups.iter().map(|group| post(group).unwrap().id).collect();
        wait(&mut world, "the posts", 10 * SECOND, |world| ids.iter().all(|id| is_saved(world, bob, *id)));
        wait(&mut world, "each", 5 * SECOND, |world| {
            ids.iter().all(|id| delivered(world, alice).contains(id))
        });
    }
}

#[test]
fn a_follower_of_a_thousand_mailboxes_reads_them_all_and_its_own_at_once() {
    let mut world = world_of(831, Layout::default());
    let office = Profile { up_kbit: 20_000, down_kbit: 20_000, ..LAN };
    let (gateway, bob) = (worker_on(&mut world, office), writer(&mut world));
    let owners: Vec<_> = (0..1000).map(|_| swarmpost_client::Identity::generate(world.random())).collect();
    world.command(gateway, |tx| owners.iter().try_for_each(|owner| tx.start_reading(owner))).unwrap();
    world.run(10 * SECOND);
    let own = text(&mut world, bob, gateway);
    wait(&mut world, "its own", 2 * SECOND, |world| delivered(world, gateway) == [own]);
    owners.iter().for_each(|owner| _ = world.queue(bob, owner.address(), Message::text("news")));
    await_outbox(&mut world, bob, MINUTE);
    wait(&mut world, "all", 65 * SECOND, |world| delivered(world, gateway).len() == 1001);
}

#[test]
fn a_link_that_begins_to_lose_full_packets_is_left_for_tcp() {
    for seed in 832..836 {
        let mut world = world(seed, 9, 5);
        let (alice, bob) = (worker_on(&mut world, Profile::MOBILE), writer(&mut world));
        world.run(5 * SECOND);
        world.set_profile(alice, LinkSpec { mtu: Some(1100), ..Profile::MOBILE.into() });
        let before = world.traffic(alice).up_bytes;
        let (down, _) = file(&mut world, bob, alice, 3000);
        // A worker that only reads is told by its guard.
        let up = (seed % 2 == 0).then(|| file(&mut world, alice, bob, 100_000).0);
        wait(&mut world, "both", 20 * SECOND, |world| {
            delivered(world, alice) == [down] && up.is_none_or(|id| is_saved(world, alice, id))
        });
        let spent = world.traffic(alice).up_bytes - before;
        assert!(spent < 300_000, "{spent} bytes");
    }
}

#[test]
fn a_device_that_left_quic_comes_back_to_it_when_tcp_carries_no_data() {
    for seed in 840..846 {
        let mut world = world(seed, 9, 5);
        let (alice, bob) = (worker_on(&mut world, Profile::MOBILE), writer(&mut world));
        world.run(5 * SECOND);
        world.set_profile(alice, LinkSpec { mtu: Some(1100), ..Profile::MOBILE.into() });
        let (first, _) = file(&mut world, bob, alice, 3000);
        wait(&mut world, "a file by TCP", 20 * SECOND, |world| delivered(world, alice) == [first]);
        world.set_profile(alice, Profile::MOBILE);
        world.link_of(alice).lose_full_segments();
        let (down, _) = file(&mut world, bob, alice, 30_000);
        let up = (seed % 2 == 0).then(|| file(&mut world, alice, bob, 30_000).0);
        wait(&mut world, "both", 30 * SECOND, |world| {
            delivered(world, alice) == [first, down] && up.is_none_or(|id| is_saved(world, alice, id))
        });
    }
}

#[test]
fn tcp_is_used_where_a_quic_handshake_passes_and_its_flow_is_then_dropped() {
    let mut world = world(836, 9, 5);
    let (alice, bob) = (worker_on(&mut world, Profile::MOBILE), writer(&mut world));
    world.set_online(alice, false);
    world.link_of(alice).cut_udp_flows();
    let (there, back) = (text(&mut world, alice, bob), text(&mut world, bob, alice));
    world.set_online(alice, true);
    wait(&mut world, "both", 20 * SECOND, |world| {
        is_saved(world, alice, there) && delivered(world, alice) == [back]
    });
}

#[test]
fn a_round_trip_that_was_long_a_minute_ago_does_not_delay_a_change_of_guard() {
    let mut world = world_of(837, Layout { relays: 9, ..Layout::default() });
    let alice = worker_on(&mut world, Profile { rtt: 4 * SECOND, ..LAN });
    let bob = writer(&mut world);
    world.set_profile(alice, LAN);
    world.run(MINUTE);
    let calm = text(&mut world, bob, alice);
    wait(&mut world, "a first text", SECOND, |world| delivered(world, alice) == [calm]);
    world.set_paused(guard(&world, alice, Duty::Read), true);
    let id = text(&mut world, bob, alice);
    wait(&mut world, "the send", 10 * SECOND, |world| is_saved(world, bob, id));
    wait(&mut world, "the message", 5 * SECOND, |world| delivered(world, alice) == [calm, id]);
}

/// A worker on a quick link to a proxy with these rates, in bytes a second up and down, and a friend.
pub(super) fn behind_slow_proxy(seed: u64, rates: [f64; 2]) -> (World, Worker, Worker) {
    let mut world = world(seed, 9, 5);
    let office = Profile { up_kbit: 20_000, down_kbit: 20_000, ..LAN };
    let (alice, bob) = (worker_on(&mut world, office), writer(&mut world));
    world.link_of(alice).use_slow_proxy(rates);
    world.cut_links(alice);
    world.run(MINUTE);
    (world, alice, bob)
}

#[test]
fn files_get_out_through_a_proxy_that_buffers_however_slow_it_is() {
    for (rate, bytes_max) in [(2000, 100_000), (1000, 200_000), (500, 300_000)] {
        let (mut world, alice, bob) = behind_slow_proxy(860, [f64::from(rate), 1e6]);
        let (before, (id, _)) = (world.traffic(alice).up_bytes, file(&mut world, alice, bob, 40_000));
        let took =
            wait(&mut world, "the file", 2 * 40_000 / rate * SECOND, |world| is_saved(world, alice, id));
        let sent = world.traffic(alice).up_bytes - before;
        assert!(sent < bytes_max, "{sent} bytes in {took:?}, at {rate} a second");
    }
}

#[test]
fn files_come_in_through_a_proxy_that_buffers_without_dial_after_dial() {
    for rate in [4000, 2000] {
        let (mut world, alice, bob) = behind_slow_proxy(861, [1e6, f64::from(rate)]);
        let (before, (id, _)) = (world.traffic(alice).attempts, file(&mut world, bob, alice, 100_000));
        let took = wait(&mut world, "the file", 2 * 100_000 / rate * SECOND, |world| {
            delivered(world, alice) == [id]
        });
        let dials = world.traffic(alice).attempts - before;
        assert!(dials <= 4, "{dials} dials in {took:?}, at {rate} a second");
    }
}

#[test]
fn new_mail_does_not_wait_for_a_file_that_a_proxy_holds_and_the_link_stays_full() {
    for rate in [25_000, 50_000, 200_000] {
        let (mut world, alice, bob) = behind_slow_proxy(869, [1e6, f64::from(rate)]);
        let (big, _) = file(&mut world, bob, alice, 30 * rate as usize);
        await_outbox(&mut world, bob, MINUTE);
        let start = world.time();
        for _ in 0..3 {
            let id = text(&mut world, bob, alice);
            await_outbox(&mut world, bob, MINUTE);
            wait(&mut world, "the text", 5 * SECOND, |world| delivered(world, alice).contains(&id));
            world.run(2 * SECOND);
        }
        let left = 36 * SECOND - (world.time() - start);
        wait(&mut world, "the file", left, |world| delivered(world, alice).contains(&big));
    }
}

#[test]
fn new_mail_does_not_wait_for_a_backlog_that_a_proxy_holds_and_the_link_stays_full() {
    for (rate, count, bytes) in [(50_000, 400, 4000), (20_000, 1500, 270), (200_000, 1500, 4000)] {
        let (mut world, alice, bob) = behind_slow_proxy(870, [1e6, f64::from(rate)]);
        world.set_online(alice, false);
        let (to, mut noise) = (world.address(alice), StdRng::seed_from_u64(1));
        let mut backlog = Vec::new();
        for _ in 0..count {
            let letters = String::from_iter((0..bytes).map(|_| noise.random_range('!'..='~')));
            backlog.push(world.queue(bob, to, Message::text(letters)));
        }
        await_outbox(&mut world, bob, 5 * MINUTE);
        let (start, before) = (world.time(), world.traffic(alice).down_bytes);
        world.set_online(alice, true);
        world.run(8 * SECOND);
        for _ in 0..3 {
            let id = text(&mut world, bob, alice);
            await_outbox(&mut world, bob, MINUTE);
            let shows = |event: &Event| matches!(event, Event::Shown { id: shown, .. } if *shown == id);
            let is_shown = |world: &World| world.events(alice).iter().any(shows);
            wait(&mut world, "the text", 5 * SECOND, is_shown);
            world.run(2 * SECOND);
        }
        assert!(delivered(&world, alice).len() < count, "the backlog is in too soon to show anything");
        wait(&mut world, "the backlog", 2 * MINUTE, |world| delivered(world, alice).len() == count + 3);
        assert_eq!(delivered(&world, alice)[..count], backlog);
        let floor = (world.traffic(alice).down_bytes - before) as u32 * SECOND / rate;
        assert!(world.time() - start < floor * 5 / 4, "{:?}, against {floor:?}", world.time() - start);
    }
}

/// `sync` gives up after 30 s without progress. The uplink carries a packet a second, and holds back at most `queue`.
fn assert_steady_progress_on_a_very_thin_link(rtt: Duration, queue: Duration) {
    for seed in 862..868 {
        let mut world = world(seed, 9, 5);
        let (alice, bob) = (worker_on(&mut world, LAN), writer(&mut world));
        world.set_online(alice, false);
        world.set_receive(alice, Receive::Manual);
        world.set_profile(alice, Profile { rtt, up_kbit: 10, down_kbit: 20, loss: 0.0 });
        world.link_of(alice).shorten_queues(queue);
        world.crash_worker(alice);
        let (id, _) = file(&mut world, alice, bob, 65_000);
        world.set_online(alice, true);
        world.with_engine(alice, |engine, now| engine.fetch(now.moment));
        let mut seen = 0;
        while !is_saved(&world, alice, id) {
            let steps = |world: &World| world.engine(alice).link().map_or(seen, |link| link.upload_steps);
            wait(&mut world, "progress", 30 * SECOND, |world| {
                steps(world) > seen || is_saved(world, alice, id)
            });
            seen = steps(&world);
        }
    }
}

#[test]
fn an_upload_over_a_very_thin_link_shows_steady_progress() {
    assert_steady_progress_on_a_very_thin_link(3 * SECOND / 2, 4 * SECOND);
}

#[test]
fn an_upload_shows_steady_progress_though_the_modem_queues_less_than_a_packet() {
    assert_steady_progress_on_a_very_thin_link(3 * SECOND / 2, SECOND / 2);
}

/// On this round trip TCP wins the dial, and its own timeouts leave the gaps.
#[test]
#[should_panic(expected = "waited 30s for progress")]
fn open_n167_an_upload_over_tcp_shows_steady_progress_behind_such_a_modem() {
    for millis in [600, 500, 700, 800, 1300] {
        assert_steady_progress_on_a_very_thin_link(Duration::from_millis(millis), SECOND / 2);
    }
}

#[test]
fn a_slow_handshake_is_progress_before_there_is_a_link_to_report() {
    let mut world = world(870, 9, 5);
    let alice = world.add_worker();
    world.set_profile(alice, Profile { rtt: 4 * SECOND, loss: 0.0, ..Profile::AWFUL });
    wait(&mut world, "a step", MINUTE, |world| world.engine(alice).steps() > 0);
    assert_eq!(world.engine(alice).link(), None);
}

#[test]
fn a_sender_keeps_to_quic_through_a_burst_of_loss_if_udp_has_just_worked() {
    let mut world = world(869, 9, 5);
    let (alice, bob) = (worker_on(&mut world, Profile { loss: 0.0, ..Profile::AWFUL }), writer(&mut world));
    world.set_online(alice, false);
    world.set_receive(alice, Receive::Manual);
    world.run(SECOND);
    world.link_of(alice).block_udp(Direction::Up, true);
    let id = text(&mut world, alice, bob);
    world.set_online(alice, true);
    world.run(4 * SECOND);
    world.link_of(alice).block_udp(Direction::Up, false);
    wait(&mut world, "the text", MINUTE, |world| is_saved(world, alice, id));
    assert!(!world.engine(alice).link_for(Duty::Send).unwrap().tcp);
}

#[test]
fn an_idle_follower_spends_under_40_kb_an_hour_however_long_its_round_trip() {
    for millis in [600, 1000, 1500, 2500] {
        let mut world = world(868, 9, 5);
        let alice =
            worker_on(&mut world, Profile { rtt: Duration::from_millis(millis), loss: 0.0, ..Profile::GEO });
        world.run(MINUTE);
        let before = world.traffic(alice);
        world.run(20 * MINUTE);
        let after = world.traffic(alice);
        let hourly = 3 * (after.up_bytes + after.down_bytes - before.up_bytes - before.down_bytes);
        assert!(hourly < 40_000, "{hourly} bytes an hour at {millis} ms");
    }
}

/// The silence is taken for a download that stands still. The guard answers each probe, which once restarted the read's timer.
#[test]
fn a_request_that_is_lost_behind_a_download_on_tcp_is_made_again() {
    let waits = [(Profile::GEO, false), (Profile::MOBILE, true)].map(|(profile, has_lost_guard)| {
        let mut world = world(1, 6, 5);
        let (alice, bob) = (world.add_worker(), writer(&mut world));
        world.set_profile(alice, Profile { loss: 0.0, ..profile });
        world.link_of(alice).block_udp(Direction::Up, true);
        world.set_receive(alice, Receive::Poll(30 * SECOND));
        wait(&mut world, "a first link", MINUTE, |world| has_caught_up(world, alice));
        if has_lost_guard {
            // After this, a standstill is given longer before any probe.
            let (id, _) = file(&mut world, bob, alice, 2_000_000);
            world.wait_for("a download", MINUTE, |world| world.traffic(alice).down_bytes > 1_000_000);
            world.set_paused(guard(&world, alice, Duty::Read), true);
            wait(&mut world, "the large file", MINUTE, |world| delivered(world, alice).contains(&id));
        }
        let mut is_first = true;
        world.filter_onions(alice, move |_, onion| {
            onion.priority != swarmpost_wire::link::Priority::Part || !std::mem::take(&mut is_first)
        });
        let ids = [50_000, 12_000].map(|bytes| file(&mut world, bob, alice, bytes).0);
        let began = world.time();
        world.run_until(5 * MINUTE, |world| ids.iter().all(|id| delivered(world, alice).contains(id)));
        world.time() - began
    });
    assert!(waits.iter().all(|&wait| wait < 50 * SECOND), "{waits:?}");
}

#[test]
fn a_worker_that_waits_for_its_own_disk_fetches_nothing_twice() {
    let mut world = world(1, 6, 5);
    let office = Profile { up_kbit: 20_000, down_kbit: 20_000, ..LAN };
    let (alice, bob) = (worker_on(&mut world, office), writer(&mut world));
    let (id, _) = file(&mut world, bob, alice, 4_000_000);
    world.wait_for("a download", MINUTE, |world| world.traffic(alice).down_bytes > 1_500_000);
    world.stall_worker(alice, 4 * SECOND);
    wait(&mut world, "the file", MINUTE, |world| delivered(world, alice) == [id]);
    let bytes = world.traffic(alice).down_bytes;
    assert!(bytes < 4_400_000, "{bytes}");
}

#[test]
fn a_worker_that_always_wakes_late_still_makes_a_lost_request_again() {
    let mut world = world(1, 6, 5);
    let (alice, bob) = (worker_on(&mut world, LAN), writer(&mut world));
    let mut is_first = true;
    world.filter_onions(alice, move |_, onion| {
        onion.priority != swarmpost_wire::link::Priority::Part || !std::mem::take(&mut is_first)
    });
    let (id, _) = file(&mut world, bob, alice, 200_000);
    (0..20).for_each(|_| world.stall_worker(alice, 3 * SECOND));
    assert_eq!(delivered(&world, alice), [id]);
}
