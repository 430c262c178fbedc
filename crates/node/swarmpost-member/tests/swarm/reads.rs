//! Pages, credit, freshness and push.

use swarmpost_base::limits::{CIRCUIT_WINDOW_BYTES, REPLY_FRAME_BYTES_MAX};
use swarmpost_base::{NodeId, padding::padded_len};
use swarmpost_member::Index;
use swarmpost_service::Event;
use swarmpost_wire::mail::{Fetch, Item, Lane, Op, PartRange, Refusal, Reply};
use swarmpost_wire::peer::{CircuitId, Forward};

use crate::fleet::{Fleet, MIDDLE, SECOND};
use crate::worker::{Mail, Owner, head, id, pages, part, text, texts};

const LEADER: NodeId = NodeId(1);
const FOLLOWER: NodeId = NodeId(2);

fn subscribe(fleet: &mut Fleet, member: NodeId, owner: &Owner) -> CircuitId {
    let circuit = fleet.begin(member, owner, Op::Fetch(Fetch { follow: true, ..owner.fetch() }));
    fleet.run_until("the first page comes", |fleet| !fleet.stream(circuit).replies.is_empty());
    circuit
}

fn received(fleet: &Fleet, circuit: CircuitId) -> Vec<Item> {
    pages(&fleet.stream(circuit).replies, 0).unwrap().into_iter().flat_map(|page| page.items).collect()
}

#[test]
fn an_acknowledgment_an_empty_poll_and_a_redirect_each_fill_one_smallest_frame() {
    let (mut fleet, ada) = (Fleet::new(10), Owner::new(1));
    fleet.store(LEADER, &ada, &[text(1)]);
    let poll = Op::Fetch(Fetch { cursor: fleet.cursor(&ada, 1), ..ada.fetch() });
    let requests = [(1, poll.clone()), (7, poll), (1, Op::Send(vec![text(2)]))];
    for (member, op) in requests {
        let circuit = fleet.begin(NodeId(member), &ada, op);
        fleet.replies(circuit);
        assert_eq!(fleet.stream(circuit).frame_bytes, [padded_len(0)]);
    }
}

#[test]
fn a_middle_with_subscriptions_hears_from_the_member_once_before_each_ping_would_be_due() {
    let mut fleet = Fleet::new(5);
    let circuits = [1, 2].map(|owner| subscribe(&mut fleet, FOLLOWER, &Owner::new(owner)));
    fleet.run_for(2 * SECOND);
    assert_eq!(circuits.map(|circuit| fleet.stream(circuit).is_queued), [true, false]);
    assert!(circuits.iter().all(|&circuit| !fleet.stream(circuit).ended));
}

#[test]
fn a_backlog_stops_at_the_window_and_resumes_with_credit() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    fleet.store(LEADER, &ada, &texts(1..=2000));
    fleet.streams.stalled = true;
    let circuit = fleet.begin(FOLLOWER, &ada, Op::Fetch(ada.fetch()));
    fleet.run_for(10 * SECOND);
    let sent: usize = fleet.stream(circuit).frame_bytes.iter().sum();
    assert!(sent.abs_diff(CIRCUIT_WINDOW_BYTES as usize) < REPLY_FRAME_BYTES_MAX, "{sent}");

    fleet.streams.stalled = false;
    fleet.forward(circuit, Forward::Credit(sent as u32));
    let pages = pages(&fleet.replies(circuit), 0).unwrap();
    assert!(pages.iter().all(|page| page.items.len() <= 32 && page.remaining == 2000 - page.next()));
    assert_eq!(received(&fleet, circuit), texts(1..=2000));
    let sent: usize = fleet.stream(circuit).frame_bytes.iter().sum();
    assert!(sent < 2000 * (256 + 24), "{sent}");
}

#[test]
fn parts_take_no_place_among_the_heads_and_cannot_be_fetched_by_number() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    fleet.store(LEADER, &ada, &[part(1, 1), text(2), part(1, 0), head(1, 2)]);
    let page = fleet.pages(FOLLOWER, &ada, ada.fetch()).unwrap().remove(0);
    assert_eq!((page.next(), page.items), (2, vec![text(2), head(1, 2)]));
    let mut bytes = swarmpost_base::codec::encode(&ada.fetch()).to_vec();
    assert_eq!(std::mem::replace(&mut bytes[0], Lane::Bulk as u8), Lane::Main as u8);
    assert!(swarmpost_base::codec::decode::<Fetch>(&bytes).is_err());
}

#[test]
fn a_part_resumes_where_the_link_was_cut() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    fleet.store(LEADER, &ada, &[part(1, 0), part(1, 1)]);
    let range = |count, skip_bytes| PartRange { id: id(1), first: 0, count, skip_bytes };
    let circuit = fleet.begin(FOLLOWER, &ada, Op::Parts(vec![range(2, 4001), range(1, u16::MAX)]));
    let from = |index, start: usize| Reply::Part {
        id: id(1),
        index,
        body: Some(part(1, index).body.slice(start..)),
    };
    assert_eq!(fleet.replies(circuit), [from(0, 4001), from(1, 0), from(0, 4096)]);
}

#[test]
fn a_member_that_is_cut_off_never_claims_the_end() {
    for (cut_off, other) in [(FOLLOWER, LEADER), (LEADER, FOLLOWER)] {
        let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
        fleet.store(LEADER, &ada, &[text(1)]);
        assert_eq!(fleet.read(cut_off, &ada, 0), Mail::of(vec![text(1)]));
        fleet.isolated.insert(cut_off);
        fleet.run_for(2 * SECOND);
        fleet.store(other, &ada, &[text(2)]);
        assert_eq!(fleet.read(cut_off, &ada, 0), Err(Refusal::NoQuorum));
        assert_eq!(fleet.read(cut_off, &ada, 2), Err(Refusal::NoQuorum), "a cursor from ahead is no error");
    }
}

#[test]
fn a_cursor_from_a_member_that_is_ahead_waits_for_this_one_to_catch_up() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    assert_eq!(fleet.read(FOLLOWER, &ada, 0), Mail::of(vec![]));
    fleet.isolated.insert(FOLLOWER);
    fleet.send(LEADER, &ada, texts(1..=3));
    let cursor = fleet.cursor(&ada, 2);
    fleet.isolated.clear();
    assert_eq!(fleet.pages(FOLLOWER, &ada, Fetch { cursor, ..ada.fetch() }).unwrap()[0].items, [text(3)]);
}

#[test]
fn every_subscriber_is_pushed_new_mail_across_a_change_of_leader() {
    let (mut fleet, group, other) = (Fleet::new(5), Owner::new(1), Owner::new(2));
    let readers: Vec<_> =
        (0..300).map(|reader| subscribe(&mut fleet, NodeId(2 + reader % 4), &group)).collect();
    let bystander = subscribe(&mut fleet, FOLLOWER, &other);
    fleet.run_for(30 * SECOND);
    fleet.send(LEADER, &group, vec![text(1)]);
    fleet.run_for(SECOND / 10);
    assert!(readers.iter().all(|&reader| received(&fleet, reader) == [text(1)]));

    fleet.kill(LEADER);
    fleet.store(FOLLOWER, &group, &[text(2)]);
    fleet.run_for(10 * SECOND);
    assert!(readers.iter().all(|&reader| received(&fleet, reader) == texts(1..=2)));
    assert_eq!(fleet.stream(bystander).frame_bytes.len(), 1, "an idle subscription costs no bytes");
}

#[test]
fn a_subscription_is_closed_within_three_seconds_of_losing_the_swarm_or_only_the_leader() {
    let cuts: [(NodeId, &[u32]); 3] = [(FOLLOWER, &[1, 3, 4, 5]), (LEADER, &[2, 3, 4, 5]), (FOLLOWER, &[1])];
    for ((member, lost), phase) in cuts.into_iter().flat_map(|cut| (0..16).map(move |phase| (cut, phase))) {
        let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
        let circuit = subscribe(&mut fleet, member, &ada);
        fleet.run_for(SECOND / 10 * phase);
        fleet.cut.extend(lost.iter().flat_map(|&peer| [(member, NodeId(peer)), (NodeId(peer), member)]));
        let start = fleet.now;
        assert_eq!(fleet.replies(circuit).last(), Some(&Reply::Declined(Refusal::NoQuorum)));
        assert!(fleet.now - start <= 3 * SECOND, "{member} without {lost:?}: {:?}", fleet.now - start);
    }
}

#[test]
fn a_subscription_outlasts_a_stall_of_its_own_member() {
    for (tenths, phase) in
        [9, 12, 15, 20].into_iter().flat_map(|tenths| (0..16).map(move |phase| (tenths, phase)))
    {
        for member in [LEADER, FOLLOWER] {
            let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
            let circuit = subscribe(&mut fleet, member, &ada);
            fleet.run_for(SECOND / 10 * phase);
            fleet.pause(member, SECOND / 10 * tenths);
            fleet.run_for(5 * SECOND);
            fleet.store(NodeId(3), &ada, &[text(1)]);
            assert!(!fleet.stream(circuit).ended, "{member} for {tenths} tenths, at phase {phase}");
            assert_eq!(received(&fleet, circuit), [text(1)]);
        }
    }
}

#[test]
fn a_subscription_outlasts_a_leader_that_falls_silent() {
    for phase in 0..16 {
        let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
        let circuit = subscribe(&mut fleet, FOLLOWER, &ada);
        fleet.run_for(SECOND / 10 * phase);
        fleet.isolated.insert(LEADER);
        fleet.run_for(5 * SECOND);
        fleet.store(FOLLOWER, &ada, &[text(1)]);
        assert_eq!(received(&fleet, circuit), [text(1)]);
    }
}

#[test]
fn a_stream_is_forgotten_when_it_is_closed_or_its_middle_goes() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    let [first, _] = [(); 2].map(|()| subscribe(&mut fleet, FOLLOWER, &ada));
    fleet.forward(first, Forward::Close);
    fleet.run_for(SECOND);
    assert_eq!(fleet.metric(FOLLOWER, "member_subscriptions"), 1);
    fleet.post(FOLLOWER, Event::PeerDown(MIDDLE));
    fleet.run_for(SECOND);
    assert_eq!(["member_subscriptions", "member_streams"].map(|name| fleet.metric(FOLLOWER, name)), [0, 0]);
}

#[test]
fn a_damaged_record_is_not_served_and_comes_back_from_a_peer() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    let mail = texts(0xabcd_0001..=0xabcd_0200);
    fleet.store(LEADER, &ada, &mail);
    fleet.kill(FOLLOWER);
    fleet.start(FOLLOWER);
    fleet.settle(&[LEADER, FOLLOWER]);
    let mut found = None;
    fleet.node(FOLLOWER).data.any_durable(|path, bytes| {
        found = bytes.windows(256).position(|window| window == mail[2].body).map(|at| (path.to_owned(), at));
        found.is_some()
    });
    let (path, offset) = found.unwrap();
    fleet.node(FOLLOWER).data.flip_bit(&path, offset as u64 + 9);
    // Its sound copy would be served otherwise.
    fleet.node(FOLLOWER).index.retain_files(&|_| false).unwrap();

    assert_eq!(fleet.read(FOLLOWER, &ada, 0), Err(Refusal::Damaged));
    fleet.run_for(5 * SECOND);
    assert_eq!(fleet.read(FOLLOWER, &ada, 0), Mail::of(mail));
}
