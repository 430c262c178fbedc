//! The slow and the cut-off site of `scenarios/site-fire.toml`, on a smaller fleet and the simulated clock.

use std::collections::BTreeMap;

use swarmpost_base::ShardId;

use super::*;

const SHARDS: u32 = 10;
const ONLINE: usize = 40;
const WAVE: usize = 10;
const BACKLOG: usize = 800;
/// Each online worker sends this often.
const SEND_GAP: Duration = Duration::from_secs(2);
const STEP: Duration = Duration::from_millis(50);
const STRIKE: Duration = Duration::from_secs(30);

type Strike = fn(&mut World, swarmpost_base::NodeId, swarmpost_base::NodeId);

/// Each in order.
struct Waits {
    sends: Vec<Duration>,
    catch_ups: Vec<Duration>,
}

fn percentile(waits: &[Duration], percent: usize) -> Duration {
    waits[(waits.len() * percent).div_ceil(100) - 1]
}

/// Strikes every link out of one site, two seconds after a wave of workers has begun to return.
fn wave(seed: u64, sites: usize, strike: Strike) -> Waits {
    let node_delay = Duration::from_millis(10)..Duration::from_millis(100);
    let (relays, storage, segment_bytes) = (3 * sites, 6 * sites, 1 << 20);
    let layout = Layout {
        directory: 5,
        relays,
        storage,
        sites,
        shards: SHARDS,
        node_delay,
        segment_bytes,
        ..Layout::default()
    };
    let mut world = world_of(seed, layout);
    let online = [(); ONLINE].map(|()| worker_on(&mut world, Profile::MOBILE));
    let away = [(); WAVE].map(|()| worker_on(&mut world, Profile::GEO));
    let sender = writer(&mut world);
    for worker in away {
        world.set_online(worker, false);
        (0..BACKLOG).for_each(|_| _ = text(&mut world, sender, worker));
    }
    await_outbox(&mut world, sender, 10 * MINUTE);
    away.into_iter().for_each(|worker| world.set_online(worker, true));
    let woke = world.time();
    world.run(2 * SECOND);
    let inside = world.site(seed as usize % sites);
    for far in world.all_nodes().into_iter().filter(|node| !inside.contains(node)) {
        inside.iter().for_each(|&near| strike(&mut world, near, far));
    }

    let (struck, mut waits) = (world.time(), Waits { sends: Vec::new(), catch_ups: Vec::new() });
    let (mut behind, mut unsaved, mut sent) = (away.to_vec(), BTreeMap::new(), Vec::new());
    for step in 0.. {
        let now = world.time();
        assert!(now - struck < 2 * MINUTE, "some workers still wait");
        if now - struck < STRIKE {
            let turns = SEND_GAP.as_millis() / STEP.as_millis();
            for place in (step % turns as usize..ONLINE).step_by(turns as usize) {
                let id = text(&mut world, online[place], online[(place + 1 + step / ONLINE) % ONLINE]);
                unsaved.insert(id, (online[place], now));
                sent.push((online[place], id));
            }
        } else if unsaved.is_empty() && behind.is_empty() {
            break;
        } else {
            world.heal_network();
        }
        world.run(STEP);
        let saved = unsaved.extract_if(.., |id, (worker, _)| is_saved(&world, *worker, *id));
        waits.sends.extend(saved.map(|(_, (_, queued))| world.time() - queued));
        let done = behind.extract_if(.., |worker| delivered(&world, *worker).len() == BACKLOG);
        waits.catch_ups.extend(done.map(|_| world.time() - woke));
    }
    world.heal();
    // Only a new epoch can call saved mail lost, and so have it sent again.
    assert!((0..SHARDS).all(|shard| world.network().map.epochs(ShardId(shard)).listed().is_empty()));
    assert!(sent.into_iter().all(|(worker, id)| outcomes(&world, worker, id).last() == Some(&State::Saved)));
    waits.sends.sort();
    waits
}

fn measure(seed: u64, sites: usize) -> [Waits; 3] {
    let slow: Strike = |world, near, far| {
        world.delay(near, far, Duration::from_millis(450));
        world.delay(far, near, Duration::from_millis(450));
    };
    let cut: Strike = |world, near, far| world.partition(&[near], &[far]);
    [("calm", (|_, _, _| {}) as Strike), ("slow", slow), ("cut off", cut)].map(|(name, strike)| {
        let waits = wave(seed, sites, strike);
        let [median, p90, p99, worst] = [50, 90, 99, 100].map(|percent| percentile(&waits.sends, percent));
        let last = percentile(&waits.catch_ups, 100);
        println!(
            "{sites} sites, {name}: sends {median:?} {p90:?} {p99:?} {worst:?}; the last catch-up {last:?}"
        );
        waits
    })
}

fn assert_waits_are_short(seed: u64, sites: usize) {
    let [calm, slow, cut] = measure(seed, sites);
    for struck in [slow, cut] {
        assert!(percentile(&struck.sends, 99) <= 10 * SECOND && percentile(&struck.sends, 100) <= MINUTE);
        assert!(percentile(&struck.catch_ups, 99) <= percentile(&calm.catch_ups, 99) + 15 * SECOND);
    }
}

#[test]
fn a_slow_or_cut_off_site_delays_sends_and_catch_ups_by_seconds_and_nothing_is_sent_again() {
    assert_waits_are_short(1400, 3);
}

#[test]
fn so_it_does_among_five_sites() {
    assert_waits_are_short(1401, 5);
}

#[test]
fn so_it_does_among_eight_sites() {
    assert_waits_are_short(1402, 8);
}
