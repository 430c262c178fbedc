//! Numbers, reads and idle shards.

use swarmpost_map::NodeRole;
use swarmpost_wire::mail::Refusal;

use crate::*;

const DAY: Duration = Duration::from_hours(24);

#[test]
fn a_resend_through_any_member_and_any_leader_changes_nothing() {
    let (mut world, mailbox, members @ [a, b, ..]) = swarm::<5>();
    let item = [world.item(100)];
    let sends = members.map(|member| world.begin_send(member, &mailbox, &item));
    assert_eq!(sends.map(|send| world.finish_send(send)), [const { Sent::Saved }; 5]);
    world.kill(a);
    world.save(&mailbox, &item[0]);
    assert_eq!(world.read(b, &mailbox).ids[1..], [item[0].id]);
}

#[test]
fn a_duplicate_is_not_acknowledged_without_a_live_quorum() {
    let (mut world, mailbox, [a, b, c, d, e]) = swarm();
    let item = world.item(100);
    world.save(&mailbox, &item);
    world.partition(&[a, b], &[c, d, e]);
    assert_ne!(world.send(a, &mailbox, &[item]), Sent::Saved);
}

#[test]
fn a_member_that_is_cut_off_stops_saying_where_the_mailbox_ends() {
    let (mut world, mailbox, [others @ .., e]) = swarm::<5>();
    assert!(world.read(e, &mailbox).end);
    world.partition(&[e], &others);
    let item = world.item(100);
    assert_eq!(world.send(others[0], &mailbox, &[item]), Sent::Saved);
    assert_waits(&mut world, &mailbox, &[e]);
}

#[test]
fn a_read_index_that_was_long_on_its_way_is_not_fresh() {
    let (mut world, mailbox, [a, .., e]) = swarm::<5>();
    world.delay(a, e, seconds(1));
    world.begin_fetch(e, &mailbox, Cursor::default(), None, false);
    world.run(Duration::from_millis(500));
    // The answer reaches a suspended machine, and nothing after it does.
    world.set_paused(e, true);
    let members = world.members(&mailbox);
    world.filter_frames(move |from, to, _| to != e || !members.contains(&from));
    world.save_many(&mailbox, 1);
    world.run(seconds(6));
    world.set_paused(e, false);
    world.run(Duration::from_millis(50));
    assert!(!world.fetch(e, &mailbox, Cursor::default(), None).end);
}

#[test]
fn a_cursor_ahead_of_a_slow_member_is_not_an_error() {
    let (mut world, mailbox, [a, .., e]) = swarm::<5>();
    world.read(e, &mailbox);
    world.hold_jobs(e, true);
    let items = [world.item(100), world.item(100)];
    assert_eq!(world.send(a, &mailbox, &items), Sent::Saved);
    assert_eq!(world.fetch(a, &mailbox, Cursor::default(), Some(2)).next, 2);
    let fetch = world.begin_fetch(e, &mailbox, world.cursor(&mailbox, 2), None, true);
    world.run(Duration::from_millis(500));
    world.hold_jobs(e, false);
    world.run(seconds(1));
    assert_eq!((world.fetched(fetch).ids, world.fetched(fetch).refusal), (vec![items[1].id], None));
    assert_eq!(world.fetch(e, &mailbox, Cursor::untagged(4), None).refusal, Some(Refusal::Diverged));
}

#[test]
fn a_member_that_joins_after_a_resent_message_expired_numbers_mail_like_the_rest() {
    let (mut world, mailbox, [a, ..]) = swarm::<5>();
    let early = world.item(100);
    world.save(&mailbox, &early);
    world.save_many(&mailbox, 20);
    for leap in [DAY, 9 * DAY] {
        world.leap(leap);
        world.run(seconds(5));
    }
    world.save(&mailbox, &early);
    let late = world.save_many(&mailbox, 2);
    world.leap(7 * DAY);
    world.wait_for("expiry", seconds(60), |world| world.read(a, &mailbox).expired == 22);

    let newcomer = world.join(NodeRole::Storage);
    world.run(seconds(5));
    world.settle();
    let fetched = world.read(newcomer, &mailbox);
    assert_eq!((fetched.expired, fetched.ids), (22, late));
    world.heal();
}

#[test]
fn losing_a_node_wakes_every_idle_shard_that_it_led() {
    let (mut world, _, [a, ..]) = swarm_in::<5>(Layout { shards: 24, ..Layout::default() });
    world.run(seconds(30));
    assert!(world.report(a).shards.iter().filter(|copy| copy.leads_in_term.is_some()).count() > 1);
    world.power_cut(a);
    world.wait_for("new leaders", seconds(2), |world| {
        (0..24).all(|shard| world.leader(ShardId(shard)).is_some())
    });
}

#[test]
fn a_fetch_that_follows_a_send_never_ends_without_it() {
    let harms: [fn(&mut World, NodeId, &[NodeId]); 2] = [
        |world, node, others| world.partition(&[node], others),
        |world, node, _| world.hold_jobs(node, true),
    ];
    for harm in harms {
        let (mut world, mailbox, [others @ .., e]) = swarm::<5>();
        assert!(world.read(e, &mailbox).end);
        harm(&mut world, e, &others);
        let item = world.item(100);
        assert_eq!(world.send(others[0], &mailbox, std::slice::from_ref(&item)), Sent::Saved);
        let fetched = world.fetch(e, &mailbox, Cursor::default(), None);
        assert!(!fetched.end || fetched.ids.contains(&item.id), "it ended after {}", fetched.next);
    }
}

#[test]
fn a_member_that_is_behind_serves_no_page_of_mail_that_is_gone() {
    let policy = swarmpost_map::Policy { retention: seconds(20), ..Default::default() };
    let (mut world, mailbox, [others @ .., e]) = swarm_in::<5>(Layout { policy, ..Layout::default() });
    for _ in 0..4 {
        let item = world.item(7000);
        world.save(&mailbox, &item);
    }
    world.run(seconds(1));
    world.partition(&[e], &others);
    world.wait_for("expiry", seconds(60), |world| world.read(others[0], &mailbox).ids.is_empty());
    assert_eq!(world.fetch(e, &mailbox, Cursor::default(), None).ids, []);
}

/// The last two members are full and behind, and the leader is gone. Nobody can commit an entry.
fn assert_reads_go_on_past_two_full_disks<const N: usize>() {
    for dies_in_mid_send in [false, true] {
        let (mut world, mailbox, members) = swarm::<N>();
        let (busy, sound) = (world.mailbox_in(SHARD), &members[1..N - 2]);
        each(&mut world, &members[N - 2..], |world, node| world.set_free_space(node, Some(0)));
        let items: Vec<_> = (0..8).map(|_| world.item(3000)).collect();
        items.iter().for_each(|item| world.save(&mailbox, item));
        world.run(seconds(2));
        let last = world.item(3000);
        if dies_in_mid_send {
            assert_eq!(world.send(members[0], &busy, std::slice::from_ref(&last)), Sent::Saved);
        }
        world.power_cut(members[0]);
        for _ in 0..3 {
            world.run(seconds(20));
            for &member in sound {
                let fetched = world.fetch(member, &mailbox, Cursor::default(), None);
                assert!(fetched.end && fetched.ids.len() == 9, "{member} serves no read");
                let fetched = world.fetch(member, &busy, Cursor::default(), None);
                assert!(
                    !(dies_in_mid_send && fetched.end) || fetched.ids == [last.id],
                    "saved mail is missed"
                );
            }
        }
    }
}

#[test]
fn reads_go_on_when_the_leader_dies_beside_two_full_disks() {
    assert_reads_go_on_past_two_full_disks::<5>();
    assert_reads_go_on_past_two_full_disks::<6>();
}

/// A second is four round trips, which a read takes if its headcount asks the one that stalls.
#[test]
fn a_leader_that_keeps_stalling_does_not_keep_the_others_from_serving() {
    assert_served_beside_a_stalling_leader(seconds(8), seconds(1));
}

#[test]
#[should_panic(expected = "served in time")]
fn open_n521_the_others_serve_within_800_ms_beside_a_stalling_leader() {
    (8..28)
        .for_each(|from| assert_served_beside_a_stalling_leader(seconds(from), Duration::from_millis(800)));
}

/// One member is gone, and the preferred leader runs only for a moment between stalls.
fn assert_served_beside_a_stalling_leader(from: Duration, limit: Duration) {
    let served = [(900, 20), (1100, 20), (1100, 300), (1400, 20), (1400, 300), (2200, 20), (2200, 600)].map(
        |(stall, run)| {
            let node_delay = Duration::from_millis(20)..Duration::from_millis(120);
            let (mut world, mailbox, [leader, dead, rest @ ..]) =
                swarm_in::<5>(Layout { node_delay, ..Layout::default() });
            world.kill(dead);
            for began in (0..60_000).step_by(stall + run) {
                for (at, is_paused) in [(began, true), (began + stall, false)] {
                    world.after(Duration::from_millis(at as u64), move |world| {
                        world.set_paused(leader, is_paused)
                    });
                }
            }
            world.run(from);
            let ask = |turn: usize| {
                let item = world.item(100);
                let send = world.begin_send(rest[turn % 3], &mailbox, &[item]);
                let read = world.begin_fetch(rest[turn % 3], &mailbox, Cursor::default(), None, false);
                world.run(limit);
                [world.has_ended(send) && world.finish_send(send) == Sent::Saved, world.fetched(read).end]
            };
            let all = Vec::from_iter((0..40).map(ask));
            [0, 1].map(|kind| all.iter().filter(|it| it[kind]).count())
        },
    );
    assert!(served.as_flattened().iter().all(|&count| count >= 38), "served in time: {served:?}");
}
