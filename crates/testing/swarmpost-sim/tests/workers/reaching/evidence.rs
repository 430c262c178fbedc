//! Faults in which something answers a knock, and no handshake ends. After them mail moves as after a plain outage.

use swarmpost_radio::Direction;

use super::*;

const REDIRECTION: &[u8] = b"HTTP/1.1 302 Found\r\nLocation: /\r\n\r\n";
const LINK: Profile = Profile { rtt: Duration::from_millis(300), loss: 0.0, ..Profile::MOBILE };

fn long_text(world: &mut World, from: Worker, to: Worker) -> MessageId {
    let (to, text) =
        (world.address(to), String::from_iter((0..3000).map(|_| world.random().random_range('!'..='~'))));
    world.queue(from, to, Message::text(text))
}

fn block_udp(world: &mut World, worker: Worker) {
    [Direction::Up, Direction::Down].into_iter().for_each(|way| world.link_of(worker).block_udp(way, true));
}

/// How long after a spell of weak signal a follower has a waiting text, and has sent one that it queued meanwhile.
fn after_weak_signal(seed: u64, spell: Duration) -> [Duration; 2] {
    let mut world = world(seed, 9, 5);
    let (alice, bob) = (worker_on(&mut world, LINK), writer(&mut world));
    world.allow_spending(alice, FOLLOWERS_DIALS);
    world.link_of(alice).lose_packets_over(700);
    let (incoming, outgoing) = (long_text(&mut world, bob, alice), long_text(&mut world, alice, bob));
    world.run(spell);
    assert!(delivered(&world, alice).is_empty(), "the spell has stopped nothing");
    world.link_of(alice).lose_packets_over(usize::MAX);
    let read = wait(&mut world, "her mail", 2 * MINUTE, |world| delivered(world, alice).contains(&incoming));
    [read, read + wait(&mut world, "her text", 2 * MINUTE, |world| is_saved(world, alice, outgoing))]
}

#[test]
fn after_a_spell_that_loses_only_full_packets_mail_moves_both_ways() {
    let runs =
        Vec::from_iter((0..10).map(|run| after_weak_signal(6006 + run, (25 + 9 * run as u32) * SECOND)));
    println!("{runs:.1?}");
    assert!(runs.iter().all(|&[read, sent]| read <= 5 * SECOND && sent <= 15 * SECOND), "{runs:.1?}");
}

#[test]
fn after_an_outage_behind_a_portal_queued_mail_leaves_within_fifteen_seconds() {
    assert_that_mail_leaves_soon_after_a_box(REDIRECTION, [1, 3, 5, 7]);
}

#[test]
#[should_panic(expected = "beyond 1 MB an hour")]
fn open_n6013_behind_a_box_that_hangs_up_retries_keep_their_budget_and_mail_leaves_soon_after() {
    assert_that_mail_leaves_soon_after_a_box(&[], [0, 2, 4, 6]);
}

fn assert_that_mail_leaves_soon_after_a_box(answer: &'static [u8], runs: [u32; 4]) {
    for run in runs {
        let mut world = world(6013 + u64::from(run), 9, 5);
        let (alice, bob) = (worker_on(&mut world, LINK), writer(&mut world));
        block_udp(&mut world, alice);
        world.cut_links(alice);
        wait(&mut world, "TCP", MINUTE, |world| world.engine(alice).link_for(Duty::Read).is_some());
        world.run(5 * SECOND);
        world.link_of(alice).set_portal(Some(answer));
        world.cut_links(alice);
        let id = text(&mut world, alice, bob);
        world.run((28 + 13 * run) * SECOND);
        world.link_of(alice).set_portal(None);
        let took = wait(&mut world, "her text", 2 * MINUTE, |world| is_saved(world, alice, id));
        println!("{took:?}");
        assert!(took <= 15 * SECOND, "run {run} left late: {took:?}");
    }
}

#[test]
fn a_portal_costs_a_sender_no_more_than_its_budget() {
    let mut world = world(6113, 9, 5);
    let (alice, bob) = (worker_on(&mut world, LINK), writer(&mut world));
    world.set_receive(alice, Receive::Manual);
    world.set_online(alice, false);
    block_udp(&mut world, alice);
    world.link_of(alice).set_portal(Some(REDIRECTION));
    text(&mut world, alice, bob);
    world.set_online(alice, true);
    let mut spent_in = |time| {
        let before = world.traffic(alice);
        world.run(time);
        let after = world.traffic(alice);
        after.up_bytes + after.down_bytes - before.up_bytes - before.down_bytes
    };
    let (first_minute, next_hour) = (spent_in(MINUTE), spent_in(60 * MINUTE));
    assert!(first_minute < 300_000 && next_hour < 1_000_000, "{first_minute}, and then {next_hour}");
}
