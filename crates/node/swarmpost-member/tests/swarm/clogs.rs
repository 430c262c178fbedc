//! Followers at a member whose links cannot carry all that a crowd asks for. See N4820.

use std::time::Duration;

use swarmpost_base::NodeId;
use swarmpost_service::Event;
use swarmpost_wire::mail::{Cursor, Fetch, ItemKind, Op, Reply};
use swarmpost_wire::peer::{CircuitId, Forward};

use crate::fleet::{Fleet, MIDDLE, SECOND};
use crate::worker::{Mail, Owner, saved, sized, text};

const LEADER: NodeId = NodeId(1);
const MEMBER: NodeId = NodeId(2);
const TURN: Duration = Duration::from_millis(50);

/// A group with so many posts of 2 KiB, and a subscription at its end.
fn followed_group(posts: u32) -> (Fleet, Owner, CircuitId) {
    let (mut fleet, group) = (Fleet::new(5), Owner::new(1));
    let backlog = (1..=posts).map(|number| sized(number, ItemKind::Head { parts: 0 }, 2048));
    fleet.store(LEADER, &group, &Vec::from_iter(backlog));
    let follower = follow_from(&mut fleet, &group, Cursor::default());
    fleet.run_for(SECOND);
    (fleet, group, follower)
}

fn follow_from(fleet: &mut Fleet, group: &Owner, cursor: Cursor) -> CircuitId {
    fleet.begin(MEMBER, group, Op::Fetch(Fetch { cursor, follow: true, ..group.fetch() }))
}

fn crowd(fleet: &mut Fleet, group: &Owner, readers: usize) -> Vec<CircuitId> {
    Vec::from_iter((0..readers).map(|_| fleet.begin(MEMBER, group, Op::Fetch(group.fetch()))))
}

fn reached(fleet: &Fleet, reader: CircuitId) -> Cursor {
    let cursor = |reply: &Reply| if let Reply::Page(page) = reply { Some(page.cursor()) } else { None };
    fleet.stream(reader).replies.iter().rev().find_map(cursor).unwrap_or_default()
}

#[test]
fn a_clogged_link_carries_pushes_and_short_reads_and_the_crowd_once_it_clears() {
    let (mut fleet, group, follower) = followed_group(10);
    fleet.post(MEMBER, Event::PeerClogged(MIDDLE, true));
    let readers = crowd(&mut fleet, &group, 200);
    fleet.run_for(SECOND);
    let end = reached(&fleet, follower);
    fleet.send(LEADER, &group, vec![text(11)]);
    let resuming = follow_from(&mut fleet, &group, end);
    assert_eq!(fleet.read(MEMBER, &Owner::new(2), 0), Mail::of(vec![]));
    fleet.run_for(SECOND / 2);
    assert_eq!([follower, resuming].map(|reader| reached(&fleet, reader).number), [11, 11]);
    assert!(readers.iter().map(|&it| fleet.stream(it)).all(|it| it.is_queued && it.replies.is_empty()));

    fleet.post(MEMBER, Event::PeerClogged(MIDDLE, false));
    fleet.run_for(SECOND);
    assert!(readers.iter().all(|&reader| reached(&fleet, reader).number == 11));
}

#[test]
fn a_backlog_under_way_stands_still_while_its_link_is_clogged() {
    let (mut fleet, group, _) = followed_group(200);
    fleet.streams.stalled = true;
    let reader = crowd(&mut fleet, &group, 1)[0];
    fleet.run_for(SECOND);
    let before = reached(&fleet, reader).number;
    fleet.post(MEMBER, Event::PeerClogged(MIDDLE, true));
    fleet.forward(reader, Forward::Credit(1 << 20));
    fleet.run_for(5 * SECOND);
    assert!((1..200).contains(&before) && reached(&fleet, reader).number == before);
    fleet.post(MEMBER, Event::PeerClogged(MIDDLE, false));
    fleet.run_for(SECOND);
    assert_eq!(reached(&fleet, reader).number, 200);
}

#[test]
fn a_link_that_was_lost_while_clogged_serves_its_next_readers() {
    let (mut fleet, group, _) = followed_group(10);
    fleet.post(MEMBER, Event::PeerClogged(MIDDLE, true));
    fleet.post(MEMBER, Event::PeerDown(MIDDLE));
    assert_eq!(fleet.read(MEMBER, &group, 0).unwrap().items.len(), 10);
}

#[test]
fn reads_that_are_held_leave_room_in_the_queue_for_sends_and_short_reads() {
    let (mut fleet, group, _) = followed_group(10);
    fleet.post(MEMBER, Event::PeerClogged(MIDDLE, true));
    for _ in 0..30 {
        crowd(&mut fleet, &group, 1000);
        fleet.run_for(SECOND / 4);
    }
    assert!((10_000..15_000).contains(&fleet.metric(MEMBER, "member_onions_queued")));
    let ada = Owner::new(2);
    assert_eq!(fleet.send(MEMBER, &ada, vec![text(1)]), saved(1));
    assert_eq!(fleet.read(MEMBER, &ada, 0), Mail::of(vec![text(1)]));
}

#[test]
fn a_follower_that_comes_back_passes_a_crowd_of_followers_with_backlogs() {
    let (mut fleet, group, follower) = followed_group(6);
    fleet.node(MEMBER).full_turn = TURN;
    let peeled = fleet.metric(MEMBER, "member_onions_total") + 1000;
    (0..1000).for_each(|_| _ = follow_from(&mut fleet, &group, Cursor::default()));
    fleet.run_until("the crowd is peeled", |fleet| fleet.metric(MEMBER, "member_onions_total") == peeled);
    let end = reached(&fleet, follower);
    let resuming = follow_from(&mut fleet, &group, end);
    fleet.run_for(8 * TURN);
    assert_eq!(reached(&fleet, resuming), end);
    assert!(fleet.metric(MEMBER, "member_onions_queued") > 300);
}

#[test]
fn a_crowd_that_fills_the_uplink_ends_no_subscription_and_delays_no_post_for_long() {
    let (mut fleet, group, follower) = followed_group(6);
    // The member can write about 4.6 MB a second.
    (fleet.node(MEMBER).full_turn, fleet.node(MEMBER).uplink) = (TURN, Some(3_000_000));
    let (readers, began) = (crowd(&mut fleet, &group, 3000), fleet.now);
    let (mut post, mut longest) = (6, Duration::ZERO);
    while !readers.iter().all(|&reader| fleet.stream(reader).ended) {
        post += 1;
        fleet.send(LEADER, &group, vec![text(post)]);
        let saved_at = fleet.now;
        fleet.run_until("the post is pushed", |fleet| {
            fleet.stream(follower).ended || reached(fleet, follower).number == u64::from(post)
        });
        assert!(!fleet.stream(follower).ended, "it was closed after {:?}", fleet.now - began);
        longest = longest.max(fleet.now - saved_at);
        fleet.run_for(SECOND);
    }
    println!("{longest:?} {:?}", fleet.now - began);
    assert!(longest < 2 * SECOND, "{longest:?}");
    assert!(readers.iter().all(|&reader| reached(&fleet, reader).number >= 6));
}

/// A guard gives a read that has had no word to a second member, and both would serve it.
#[test]
fn every_reader_of_a_crowd_that_is_too_much_for_the_uplink_has_word_soon_and_the_uplink_stays_busy() {
    const UPLINK: u64 = 30_000_000;
    let (mut fleet, group, _) = followed_group(12);
    fleet.node(MEMBER).uplink = Some(UPLINK);
    let (began, mut readers, mut unheard) = (fleet.now, Vec::new(), Vec::new());
    let mut longest = Duration::ZERO;
    while readers.len() < 4000 || !unheard.is_empty() {
        // Twice what the uplink carries.
        let new = crowd(&mut fleet, &group, if readers.len() < 4000 { 25 } else { 0 });
        unheard.extend(new.iter().map(|&reader| (reader, fleet.now)));
        readers.extend(new);
        fleet.run_for(SECOND / 100);
        unheard.retain(|&(it, _)| !fleet.stream(it).is_queued && fleet.stream(it).replies.is_empty());
        longest = unheard.first().map_or(longest, |&(_, asked)| longest.max(fleet.now - asked));
    }
    fleet.run_until("all are served", |fleet| readers.iter().rev().all(|&it| fleet.stream(it).ended));
    assert!(readers.iter().all(|&reader| reached(&fleet, reader).number == 12));
    let bytes: usize = readers.iter().flat_map(|&reader| &fleet.stream(reader).frame_bytes).sum();
    let use_of_uplink = bytes as f64 / UPLINK as f64 / (fleet.now - began).as_secs_f64();
    println!("{longest:?} {use_of_uplink}");
    assert!(longest < SECOND / 2 && use_of_uplink > 0.9, "{longest:?} {use_of_uplink}");
}

#[test]
fn a_follower_with_a_backlog_passes_a_crowd_that_fetches_though_the_uplink_is_full() {
    let (mut fleet, group, _) = followed_group(12);
    fleet.node(MEMBER).uplink = Some(30_000_000);
    crowd(&mut fleet, &group, 6000);
    fleet.run_for(SECOND);
    let followers = [(); 20].map(|()| follow_from(&mut fleet, &group, Cursor::default()));
    fleet.run_for(SECOND);
    assert!(followers.iter().all(|&follower| reached(&fleet, follower).number == 12));
    assert!(fleet.metric(MEMBER, "member_onions_queued") > 2000);
}

/// A node hears of a clog a few turns late.
#[test]
fn a_link_that_has_cleared_gets_few_reads_in_its_first_turns_and_soon_a_whole_turns() {
    let (mut fleet, group, _) = followed_group(10);
    fleet.post(MEMBER, Event::PeerClogged(MIDDLE, true));
    let readers = crowd(&mut fleet, &group, 600);
    fleet.run_for(SECOND);
    fleet.node(MEMBER).full_turn = TURN;
    fleet.post(MEMBER, Event::PeerClogged(MIDDLE, false));
    let mut served_after = |turns: u32| {
        fleet.run_for(turns * TURN);
        readers.iter().filter(|&&reader| fleet.stream(reader).ended).count()
    };
    let [first, later, last] = [3, 17, 10].map(&mut served_after);
    assert!((1..=6).contains(&first) && last - later >= 150, "{first} {later} {last}");
}
