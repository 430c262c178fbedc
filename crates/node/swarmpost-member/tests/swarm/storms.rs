//! A crowd of readers at a member that is short of CPU.

use std::time::Duration;

use swarmpost_base::NodeId;
use swarmpost_disk::MemoryDisk;
use swarmpost_onion::{Keyring, PeelError};
use swarmpost_service::Event;
use swarmpost_wire::mail::{Fetch, ItemKind, Op, Refusal, Reply};
use swarmpost_wire::peer::{CircuitId, Forward, QUEUE_WAIT_MAX};

use crate::fleet::{Fleet, MIDDLE, SECOND};
use crate::worker::{Mail, Owner, pages, saved, sized, text, texts};

const LEADER: NodeId = NodeId(1);
/// About 320 reads a second.
const TURN: Duration = Duration::from_millis(50);

fn starved() -> (Fleet, Owner) {
    let (mut fleet, group) = (Fleet::new(5), Owner::new(1));
    fleet.store(LEADER, &group, &texts(1..=3));
    fleet.node(LEADER).full_turn = TURN;
    (fleet, group)
}

fn crowd(fleet: &mut Fleet, group: &Owner, readers: usize) -> Vec<CircuitId> {
    (0..readers)
        .map(|_| fleet.begin(LEADER, group, Op::Fetch(Fetch { limit: Some(3), ..group.fetch() })))
        .collect()
}

fn is_served(fleet: &Fleet, reader: CircuitId) -> bool {
    pages(&fleet.stream(reader).replies, 0)
        .is_ok_and(|pages| pages.iter().any(|page| page.items == texts(1..=3)))
}

#[test]
fn a_crowd_is_told_to_wait_and_all_are_served_in_order_with_no_election() {
    let (mut fleet, group) = starved();
    let term = fleet.copy(LEADER).unwrap().leads_in_term;
    let readers = crowd(&mut fleet, &group, 2000);
    fleet.run_for(4 * TURN);
    assert!(readers.iter().all(|&reader| fleet.stream(reader).is_queued || fleet.stream(reader).ended));
    fleet.run_for(3 * SECOND);
    let served: Vec<_> = readers.iter().map(|&reader| is_served(&fleet, reader)).collect();
    assert!(served[0] && !served[1999] && served.is_sorted_by(|earlier, later| earlier >= later));
    fleet.run_for(5 * SECOND);
    assert!(readers.iter().all(|&reader| is_served(&fleet, reader)));
    assert_eq!(fleet.metric(LEADER, "member_onions_queued"), 0);
    assert_eq!(fleet.copy(LEADER).unwrap().leads_in_term, term);
}

/// This fleet has no agent, so only jobs write the record.
#[test]
fn jobs_record_a_crowds_onions_and_a_restart_opens_none_again_that_was_started() {
    let (mut fleet, group) = starved();
    let keys = MemoryDisk::new();
    fleet.node(LEADER).keyring = Keyring::open(keys.shared(), &mut fleet.random).unwrap();
    crowd(&mut fleet, &group, 2000);
    fleet.run_until("the crowd is peeled", |fleet| fleet.metric(LEADER, "member_onions_total") > 2000);
    // Each has a mailbox of its own, so none waits for the crowd.
    for round in 0..3 {
        let owners = (0..20).map(|number| Owner::new(2 + 20 * round + number));
        let readers =
            Vec::from_iter(owners.map(|owner| fleet.begin(LEADER, &owner, Op::Fetch(owner.fetch()))));
        let peeled = fleet.metric(LEADER, "member_onions_total");
        fleet.run_until("they join the lines", |fleet| {
            fleet.metric(LEADER, "member_onions_total") == peeled + 20
        });
        let mut restarted = Keyring::open(keys.copy().shared(), &mut fleet.random).unwrap();
        for reader in readers {
            let Forward::Open { header, payload, .. } = fleet.stream(reader).opening.clone() else {
                panic!()
            };
            assert_eq!(
                restarted.peel_member(&header, payload, &mut fleet.random).err(),
                Some(PeelError::Replayed)
            );
            assert!(matches!(fleet.replies(reader)[..], [Reply::Page(_)]));
        }
    }
}

#[test]
fn a_reader_that_is_served_at_once_gets_no_receipt() {
    let (mut fleet, group) = starved();
    let readers = crowd(&mut fleet, &group, 10);
    fleet.run_for(SECOND);
    assert!(readers.iter().all(|&reader| is_served(&fleet, reader) && !fleet.stream(reader).is_queued));
}

#[test]
fn sends_pass_a_crowd_and_so_do_its_neighbours_reads() {
    let (mut fleet, group) = starved();
    let (ada, began) = (Owner::new(2), fleet.now);
    crowd(&mut fleet, &group, 2000);
    let send = fleet.begin(LEADER, &ada, Op::Send(vec![text(1)]));
    assert_eq!(fleet.replies(send), [saved(1)]);
    assert!(fleet.now - began < 6 * TURN && !fleet.stream(send).is_queued);

    fleet.run_until("the crowd is peeled", |fleet| fleet.metric(LEADER, "member_onions_total") > 2000);
    let began = fleet.now;
    assert_eq!(fleet.read(LEADER, &ada, 0), Mail::of(vec![text(1)]));
    assert!(fleet.now - began < 6 * TURN && fleet.metric(LEADER, "member_onions_queued") > 1000);
}

#[test]
fn reads_keep_a_share_in_a_flood_of_sends_and_each_send_hears_within_a_second() {
    let (mut fleet, group) = starved();
    let (ada, began) = (Owner::new(2), fleet.now);
    let sends: Vec<_> =
        (0..3000).map(|number| fleet.begin(LEADER, &ada, Op::Send(vec![text(number)]))).collect();
    let reader = crowd(&mut fleet, &group, 1)[0];
    fleet.replies(reader);
    assert!(is_served(&fleet, reader) && fleet.now - began < 6 * TURN);

    fleet.run_for(SECOND - (fleet.now - began));
    let streams = || sends.iter().map(|&send| fleet.stream(send));
    assert!(streams().all(|send| send.ended && !send.is_queued));
    let taken = streams().filter(|send| send.replies == [saved(1)]).count();
    assert!(taken > 500 && streams().any(|send| send.is_turned_away), "{taken}");
    assert_eq!(fleet.read(LEADER, &ada, 0).unwrap().items.len(), taken);
}

#[test]
fn a_surge_over_many_mailboxes_is_peeled_only_as_it_is_served_and_leaves_a_short_queue() {
    let (mut fleet, _) = starved();
    let (owners, mut readers) = (Vec::from_iter((2..250).map(Owner::new)), Vec::new());
    let peeled = fleet.metric(LEADER, "member_onions_total");
    // Three times what the member can serve, for five seconds.
    for turn in 0..100 {
        let asking = owners.iter().cycle().skip(48 * turn).take(48);
        readers.extend(asking.map(|owner| fleet.begin(LEADER, owner, Op::Fetch(owner.fetch()))));
        fleet.run_for(TURN);
    }
    let served =
        readers.iter().filter(|&&reader| matches!(fleet.stream(reader).replies[..], [Reply::Page(_)]));
    let (served, peeled) = (served.count() as u64, fleet.metric(LEADER, "member_onions_total") - peeled);
    assert!(served >= 1500 && peeled <= served + 200, "{served} of {peeled}");
    fleet.run_for(3 * SECOND);
    assert!(readers.iter().all(|&reader| fleet.stream(reader).ended));
}

#[test]
#[should_panic(expected = "a surge outlasts its end")]
fn open_k31_a_member_is_prompt_again_five_seconds_after_a_surge_at_one_mailbox() {
    let (mut fleet, group) = starved();
    // Three times what the member can serve, for ten seconds.
    for _ in 0..200 {
        crowd(&mut fleet, &group, 48);
        fleet.run_for(TURN);
    }
    fleet.run_for(5 * SECOND);
    let reader = crowd(&mut fleet, &group, 1)[0];
    fleet.run_for(SECOND);
    assert!(is_served(&fleet, reader), "a surge outlasts its end");
}

#[test]
fn readers_who_have_left_cost_no_peeling() {
    let (mut fleet, group) = starved();
    let peeled = fleet.metric(LEADER, "member_onions_total");
    crowd(&mut fleet, &group, 500).into_iter().for_each(|reader| fleet.forward(reader, Forward::Close));
    fleet.run_for(SECOND);
    crowd(&mut fleet, &group, 500);
    fleet.post(LEADER, Event::PeerDown(MIDDLE));
    fleet.run_for(SECOND);
    assert_eq!(fleet.metric(LEADER, "member_onions_total"), peeled);
    assert_eq!(fleet.metric(LEADER, "member_onions_queued"), 0);
}

#[test]
fn the_queue_is_bounded_in_length_and_in_time_and_a_full_one_still_takes_others() {
    let (mut fleet, group) = starved();
    let readers = crowd(&mut fleet, &group, 15_000);
    fleet.run_for(TURN / 2);
    assert!(fleet.stream(readers[14_999]).is_turned_away && !fleet.stream(readers[10_000]).ended);
    assert!(fleet.metric(LEADER, "member_onions_total") < 100);
    assert_eq!(fleet.send(LEADER, &Owner::new(2), vec![text(1)]), saved(1));

    fleet.run_for(QUEUE_WAIT_MAX + SECOND);
    assert!(readers.iter().all(|&reader| fleet.stream(reader).ended) && is_served(&fleet, readers[5000]));
    assert!(matches!(fleet.stream(readers[10_000]).replies[..], [Reply::Declined(Refusal::Busy { .. })]));
}

#[test]
fn a_starved_member_with_no_quorum_keeps_its_crowd_waiting_and_a_healthy_one_sends_it_away() {
    let served_after_a_cut = |turn| {
        let (mut fleet, group) = starved();
        fleet.node(LEADER).full_turn = turn;
        fleet.isolated.insert(LEADER);
        fleet.run_for(3 * SECOND);
        let readers = Vec::from_iter((0..600).map(|_| fleet.begin(LEADER, &group, Op::Fetch(group.fetch()))));
        fleet.run_for(6 * SECOND);
        fleet.isolated.clear();
        fleet.run_for(QUEUE_WAIT_MAX);
        assert!(readers.iter().all(|&reader| fleet.stream(reader).ended));
        readers.iter().filter(|&&reader| is_served(&fleet, reader)).count()
    };
    assert_eq!(served_after_a_cut(Duration::ZERO), 0);
    // One turn's share is lost for each second of the cut and of the election, where it would be each turn's.
    let served = served_after_a_cut(2 * TURN);
    assert!(served >= 600 - 8 * 16, "{served}");
}

fn follow(fleet: &mut Fleet, group: &Owner) -> CircuitId {
    fleet.begin(LEADER, group, Op::Fetch(Fetch { follow: true, ..group.fetch() }))
}

fn has_post(fleet: &Fleet, reader: CircuitId, number: u32) -> bool {
    let has_it = |reply: &Reply| matches!(reply, Reply::Page(page) if page.items.contains(&text(number)));
    fleet.stream(reader).replies.iter().any(has_it)
}

#[test]
fn a_post_passes_the_backlogs_that_a_crowd_has_credit_for() {
    let (mut fleet, group) = (Fleet::new(5), Owner::new(1));
    let backlog = (1..=128).map(|number| sized(number, ItemKind::Head { parts: 0 }, 4096));
    fleet.store(LEADER, &group, &Vec::from_iter(backlog));
    let follower = follow(&mut fleet, &group);
    fleet.run_for(SECOND);
    fleet.streams.stalled = true;
    let readers = Vec::from_iter((0..80).map(|_| fleet.begin(LEADER, &group, Op::Fetch(group.fetch()))));
    fleet.run_for(SECOND);
    fleet.node(LEADER).full_turn = TURN;
    readers.iter().for_each(|&reader| fleet.forward(reader, Forward::Credit(1 << 20)));

    let began = fleet.now;
    fleet.begin(LEADER, &group, Op::Send(vec![text(129)]));
    fleet.run_until("the post is pushed", |fleet| has_post(fleet, follower, 129));
    assert!(fleet.now - began < 8 * TURN, "{:?}", fleet.now - began);
    fleet.run_for(4 * SECOND);
    assert!(readers.iter().all(|&reader| fleet.stream(reader).ended) && has_post(&fleet, readers[79], 129));
}

#[test]
fn a_post_to_a_crowd_does_not_stop_a_neighbours_read() {
    let (mut fleet, group) = (Fleet::new(5), Owner::new(1));
    let followers = Vec::from_iter((0..4000).map(|_| follow(&mut fleet, &group)));
    fleet.run_for(SECOND);
    fleet.node(LEADER).full_turn = TURN;
    assert_eq!(fleet.send(LEADER, &group, vec![text(1)]), saved(1));
    let began = fleet.now;
    assert_eq!(fleet.read(LEADER, &Owner::new(2), 0), Mail::of(vec![]));
    assert!(fleet.now - began < 8 * TURN, "{:?}", fleet.now - began);
    fleet.run_for(2 * SECOND);
    assert!(followers.iter().all(|&follower| has_post(&fleet, follower, 1)));
}

/// Each such turn writes to the replay record.
#[test]
fn few_turns_peel_while_a_crowd_waits_and_keeps_coming() {
    let ((mut fleet, group), turn) = (starved(), Duration::from_millis(5));
    fleet.node(LEADER).full_turn = turn;
    let (mut readers, mut peeled) = (crowd(&mut fleet, &group, 500), Vec::new());
    for _ in 0..100 {
        readers.extend(crowd(&mut fleet, &group, 16));
        fleet.run_for(turn);
        peeled.push(fleet.metric(LEADER, "member_onions_total"));
    }
    peeled.dedup();
    assert!(peeled.len() < 20, "{peeled:?}");
    fleet.run_for(SECOND / 4);
    assert!(readers.iter().all(|&reader| is_served(&fleet, reader)));
}
