//! The three outcomes, and what the leader checks.

use swarmpost_base::NodeId;
use swarmpost_service::{Event, Exit};
use swarmpost_wire::mail::{ItemKind, NotSaved, Op, Refusal, Reply};

use crate::fleet::{Fleet, SECOND, nodes};
use crate::worker::{Mail, Owner, head, part, refused_after, saved, sized, text, texts};

const LEADER: NodeId = NodeId(1);
const FOLLOWER: NodeId = NodeId(2);
const UNKNOWN: Reply = Reply::Sent { saved: 0, rest: Some(NotSaved::Unknown) };

#[test]
fn an_acknowledged_send_is_already_fsynced_on_three_members() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    for (number, member) in [(0xabcd_0001, LEADER), (0xabcd_0002, FOLLOWER)] {
        assert_eq!(fleet.send(member, &ada, vec![text(number)]), saved(1));
        let body = text(number).body;
        let holds = |_: &str, bytes: &[u8]| bytes.windows(body.len()).any(|window| window == body);
        assert!(fleet.nodes.values().filter(|node| node.data.any_durable(holds)).count() >= 3);
    }
}

#[test]
fn one_id_sent_through_every_member_at_once_is_stored_once() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    let racing = nodes([1, 1, 2, 3, 4, 5]).map(|member| fleet.begin(member, &ada, Op::Send(texts(1..=2))));
    for circuit in racing {
        assert_eq!(fleet.replies(circuit), [saved(2)]);
    }
    assert_eq!(fleet.send(LEADER, &ada, vec![text(3), text(3), text(1)]), saved(3));
    assert_eq!(fleet.read(LEADER, &ada, 0), Mail::of(texts(1..=3)));
}

#[test]
fn a_replayed_onion_is_not_answered_and_is_counted_as_such() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    let circuit = fleet.begin(LEADER, &ada, Op::Send(vec![text(1)]));
    fleet.replies(circuit);
    fleet.forward(circuit, fleet.stream(circuit).opening.clone());
    fleet.run_for(SECOND);
    assert_eq!(fleet.stream(circuit).replies, [saved(1)]);
    let counts = ["member_onions_replayed_total", "member_onions_unreadable_total"];
    assert_eq!(counts.map(|name| fleet.metric(LEADER, name)), [1, 0]);
}

#[test]
fn an_id_is_still_known_once_it_has_left_memory_for_the_index() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    fleet.store(LEADER, &ada, &texts(1..=200));
    fleet.store(LEADER, &ada, &texts(1..=200));
    assert_eq!(fleet.read(LEADER, &ada, 0), Mail::of(texts(1..=200)));
}

#[test]
fn with_two_members_left_a_send_is_refused_at_once_and_never_appears() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    nodes([3, 4, 5]).into_iter().for_each(|id| fleet.kill(id));
    fleet.run_for(SECOND);
    let start = fleet.now;
    for member in [LEADER, FOLLOWER] {
        assert_eq!(fleet.send(member, &ada, vec![text(1)]), refused_after(0, Refusal::NoQuorum));
    }
    assert!(fleet.now - start < SECOND / 10);
    nodes([3, 4, 5]).into_iter().for_each(|id| fleet.start(id));
    fleet.settle(&nodes([1, 2, 3, 4, 5]));
    assert_eq!(fleet.read(LEADER, &ada, 0), Mail::of(vec![]));
}

#[test]
fn a_leader_that_is_cut_off_acknowledges_neither_a_duplicate_nor_a_probe() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    fleet.store(LEADER, &ada, &[text(1)]);
    fleet.isolated.insert(LEADER);
    let duplicate = fleet.begin(LEADER, &ada, Op::Send(vec![text(1)]));
    let probe = fleet.begin(LEADER, &ada, Op::Probe(vec![text(1).item_id()]));
    assert_eq!(fleet.replies(duplicate), [UNKNOWN]);
    assert_eq!(fleet.replies(probe), [Reply::Declined(Refusal::NoQuorum)]);
}

#[test]
fn a_send_that_reached_a_log_is_unknown_and_not_refused() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    fleet.isolated.extend([LEADER, FOLLOWER]);
    let start = fleet.now;
    assert_eq!(fleet.send(FOLLOWER, &ada, vec![text(1)]), UNKNOWN);
    assert!(fleet.now - start < 5 * SECOND);
}

#[test]
fn a_send_in_flight_when_the_leader_dies_is_saved_by_the_next() {
    for delay_ms in 0..7 {
        let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
        let circuit = fleet.begin(FOLLOWER, &ada, Op::Send(texts(1..=2)));
        fleet.run_for(SECOND / 1000 * delay_ms);
        fleet.kill(LEADER);
        let killed = fleet.now;
        assert_eq!(fleet.replies(circuit), [saved(2)]);
        assert!(fleet.now - killed < SECOND / 2);
        fleet.run_for(SECOND);
        assert_eq!(fleet.read(FOLLOWER, &ada, 0), Mail::of(texts(1..=2)));
    }
}

#[test]
fn a_send_held_by_a_silent_leader_goes_to_the_next_as_soon_as_there_is_one() {
    for phase in 0..10 {
        let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
        fleet.isolated.insert(LEADER);
        fleet.run_for(SECOND / 10 * phase);
        let circuit = fleet.begin(FOLLOWER, &ada, Op::Send(vec![text(1)]));
        fleet.run_until("another leads", |fleet| {
            nodes([2, 3, 4, 5]).iter().any(|&id| fleet.copy(id).unwrap().leads_in_term.is_some())
        });
        let elected = fleet.now;
        assert_eq!(fleet.replies(circuit), [saved(1)]);
        assert!(fleet.now - elected < SECOND / 100, "{:?}", fleet.now - elected);
    }
}

#[test]
fn a_leader_that_stops_cleanly_fails_no_send() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    fleet.post(LEADER, Event::Stop);
    let mut circuits = vec![fleet.begin(LEADER, &ada, Op::Send(vec![text(0)]))];
    for number in 1..=30 {
        circuits.push(fleet.begin(FOLLOWER, &ada, Op::Send(vec![text(number)])));
        fleet.run_for(SECOND / 1000);
    }
    fleet.run_for(SECOND / 10);
    for circuit in circuits {
        assert_eq!(fleet.stream(circuit).replies, [saved(1)]);
    }
    fleet.run_until("the leader exits", |fleet| fleet.nodes[&LEADER].exit == Some(Exit::Stopped));
}

#[test]
fn a_head_is_refused_until_all_its_parts_are_there() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    let batch = vec![part(1, 2), part(1, 0), head(1, 3), text(2)];
    assert_eq!(fleet.send(LEADER, &ada, batch), refused_after(2, Refusal::PartsMissing));
    let names = [part(1, 0), part(1, 1), part(1, 2), head(1, 3), text(2)].map(|item| item.item_id());
    let probed = fleet.ask(FOLLOWER, &ada, Op::Probe(names.to_vec()));
    assert_eq!(probed, Reply::Probed(vec![true, false, true, false, false]));
    assert_eq!(fleet.send(LEADER, &ada, vec![part(1, 1), head(1, 3)]), saved(2));
    assert_eq!(fleet.read(LEADER, &ada, 0), Mail::of(vec![head(1, 3)]));
    assert_eq!(fleet.has_parts(FOLLOWER, &ada, 1, 4), [true, true, true, false]);
}

#[test]
fn sends_under_way_count_against_the_quota() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    fleet.change(|_, roster| roster.policy.mailbox_bytes_max = 3 * 256);
    let racing = [1, 2, 3, 4].map(|number| fleet.begin(LEADER, &ada, Op::Send(vec![text(number)])));
    let replies = racing.map(|circuit| fleet.replies(circuit).remove(0));
    assert_eq!(replies, [saved(1), saved(1), saved(1), refused_after(0, Refusal::MailboxFull)]);
    assert_eq!(fleet.send(LEADER, &ada, vec![text(1)]), saved(1), "a duplicate takes no room");
}

#[test]
fn a_new_quota_takes_hold_and_a_leader_with_an_older_map_keeps_it() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    fleet.store(LEADER, &ada, &[text(1)]);
    fleet.uninformed.extend(nodes([2, 3, 4, 5]));
    fleet.change(|_, roster| roster.policy.mailbox_bytes_max = 256);
    assert_eq!(fleet.send(LEADER, &ada, vec![text(2)]), refused_after(0, Refusal::MailboxFull));
    fleet.run_for(SECOND);
    fleet.kill(LEADER);
    fleet.run_for(SECOND);
    assert_eq!(fleet.send(FOLLOWER, &ada, vec![text(2)]), refused_after(0, Refusal::MailboxFull));
}

#[test]
fn a_drop_frees_the_quota_and_spares_the_parts_of_remaining_heads() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    fleet.change(|_, roster| roster.policy.mailbox_bytes_max = 3 * 4096 + 2 * 256);
    fleet.store(LEADER, &ada, &[part(1, 0), part(2, 0), head(1, 1), head(2, 1), part(3, 0)]);
    assert_eq!(fleet.send(LEADER, &ada, vec![head(3, 1)]), refused_after(0, Refusal::MailboxFull));

    assert_eq!(fleet.drop(FOLLOWER, &ada, 1), Reply::Dropped);
    assert_eq!(fleet.read(LEADER, &ada, 0), Mail::after_expired(1, vec![head(2, 1)]));
    assert_eq!([1, 2].map(|number| fleet.has_parts(LEADER, &ada, number, 1)), [[false], [true]]);

    assert_eq!(fleet.drop(LEADER, &ada, 2), Reply::Dropped);
    assert_eq!(fleet.send(LEADER, &ada, vec![head(3, 1), part(1, 0), head(1, 1)]), saved(3));
    assert_eq!(
        fleet.read(LEADER, &ada, 0),
        Mail::after_expired(2, vec![head(3, 1)]),
        "dropped mail stays gone"
    );
    assert_eq!(fleet.drop(LEADER, &ada, 4), Reply::Declined(Refusal::Diverged));
}

#[test]
fn only_the_owner_may_read_or_drop() {
    let (mut fleet, ada, stranger) = (Fleet::new(5), Owner::new(1), Owner::new(2));
    fleet.store(LEADER, &ada, &[text(1)]);
    for op in [Op::Fetch(ada.fetch()), Op::Drop { through: 1, cursor: fleet.cursor(&ada, 1) }] {
        let circuit = fleet.open(LEADER, ada.mailbox(), &stranger, op);
        assert_eq!(fleet.replies(circuit), [Reply::Declined(Refusal::NotOwner)]);
    }
    assert_eq!(fleet.read(LEADER, &ada, 0), Mail::of(vec![text(1)]));
}

#[test]
fn a_batch_past_any_limit_is_declined_whole() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    let bad_items = [
        sized(2, ItemKind::Head { parts: 0 }, 200),
        sized(2, ItemKind::Head { parts: 0 }, 0),
        sized(2, ItemKind::Head { parts: 0 }, 16 * 1024),
        sized(2, ItemKind::Part { index: 0 }, 64 * 1024),
        head(2, 1025),
        part(2, 1024),
    ];
    for batch in bad_items.map(|item| vec![text(1), item]).into_iter().chain([vec![], texts(1..=257)]) {
        assert_eq!(fleet.send(LEADER, &ada, batch), Reply::Declined(Refusal::Malformed));
    }
    assert_eq!(fleet.read(LEADER, &ada, 0), Mail::of(vec![]));
}

#[test]
fn a_node_without_the_shard_passes_a_send_on_and_sends_a_reader_elsewhere() {
    let (mut fleet, ada) = (Fleet::new(10), Owner::new(1));
    assert_eq!(fleet.send(NodeId(7), &ada, vec![text(1)]), saved(1));
    assert_eq!(fleet.read(NodeId(7), &ada, 0), Err(Refusal::Elsewhere(nodes([1, 2, 3, 4, 5]).to_vec())));
    fleet.kill(LEADER);
    fleet.run_for(SECOND);
    assert_eq!(fleet.send(NodeId(7), &ada, vec![text(2)]), saved(1));
}

#[test]
fn a_node_without_the_shard_follows_a_hint_at_once_and_remembers_it() {
    let (mut fleet, ada, stranger) = (Fleet::new(10), Owner::new(1), NodeId(7));
    fleet.uninformed.insert(stranger);
    fleet.change(|map, _| map.shards[0].leader = FOLLOWER);
    fleet.settle(&[FOLLOWER]);
    for (number, forwarded) in [(1, 2), (2, 3)] {
        let start = fleet.now;
        assert_eq!(fleet.send(stranger, &ada, vec![text(number)]), saved(1));
        assert!(fleet.now - start < SECOND / 100, "{:?}", fleet.now - start);
        assert_eq!(fleet.metric(stranger, "member_forwarded_total"), forwarded);
    }
}

#[test]
fn a_send_that_waited_out_a_long_stall_in_a_socket_is_not_stored() {
    let (mut fleet, ada, member) = (Fleet::new(5), Owner::new(1), NodeId(2));
    fleet.pause(member, 30 * SECOND);
    let stale = fleet.begin(member, &ada, Op::Send(vec![text(1)]));
    assert!(matches!(fleet.replies(stale)[..], [Reply::Declined(Refusal::Busy { .. })]));
    fleet.run_for(2 * SECOND);
    assert_eq!(fleet.send(member, &ada, vec![text(2)]), saved(1));
    assert_eq!(fleet.read(member, &ada, 0), Mail::of(vec![text(2)]));
}
