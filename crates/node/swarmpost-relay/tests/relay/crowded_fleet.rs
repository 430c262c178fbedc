//! A large fleet whose machines are all full, so that every peer is late and none has much from this relay.

use std::collections::{BTreeMap, VecDeque};

use super::*;

const PEERS: std::ops::Range<u32> = 100..160;
const TRIP_MS: u64 = 80;
const ANSWER_MS: u64 = 400;

impl Bench {
    fn add_peers_like(&mut self, model: u32) {
        self.network.change(|map, roster| {
            let record = roster.nodes[&NodeId(model)].clone();
            PEERS.for_each(|node| drop(roster.nodes.insert(NodeId(node), record.clone())));
            if map.relays.contains_key(&NodeId(model)) {
                map.relays.extend(PEERS.map(|node| (NodeId(node), record.relay(Duty::Middle))));
            }
        });
    }
}

/// 600 workers wake in a second, and each reads its own mailbox and five groups. Somebody sends a text every 100 ms.
/// All middles share one queue. Returns the longest wait of each priority.
fn wake(onions_per_second: u64) -> BTreeMap<Priority, u64> {
    let mut bench = Bench::new();
    bench.add_peers_like(7);
    PEERS.for_each(|middle| drop(bench.event(Event::PeerUp(NodeId(middle)))));
    bench.wait(TRIP_MS);
    PEERS.for_each(|middle| drop(bench.pong(middle)));
    (2..602).for_each(|link| drop(bench.greet(link, bench.network.invite.pass, Duty::Read, None)));
    let reads = (0..3600).map(|it| {
        (it / 6 * 1000 / 600, 2 + it / 6, if it % 6 == 0 { Priority::Newest } else { Priority::Group })
    });
    let mut asks = Vec::from_iter(reads.chain((0..100).map(|it| (it * 100, LINK.0, Priority::Text))));
    asks.sort();
    let mut unasked = VecDeque::from_iter((0..).zip(asks.clone()));
    let (mut agenda, mut free_at_us) = (BTreeMap::<u64, Vec<Event>>::new(), 0);
    let mut longest = BTreeMap::new();
    for now_ms in 0..15_000 {
        bench.now = bench.now + Duration::from_millis(1);
        let mut events = agenda.remove(&now_ms).unwrap_or_default();
        while let Some((stream, (_, link, priority))) = unasked.pop_front_if(|(_, (due, ..))| *due <= now_ms)
        {
            let middle = NodeId(rand::RngExt::random_range(&mut bench.random, PEERS));
            let (routes, payload) = (vec![Route { middle, header: Bytes::new() }], vec![0; 200].into());
            let onion = Onion { priority, twice: false, routes, payload };
            events.push(Event::Link(LinkId(link), LinkEvent::Onion(StreamId(stream), onion)));
        }
        for action in bench.actions(|relay, cx| events.into_iter().for_each(|event| relay.handle(cx, event)))
        {
            free_at_us = free_at_us.max(now_ms * 1000);
            let (middle, after_ms, frame) = match action {
                Action::Send(middle, _, PeerFrame::Ping) => (middle, TRIP_MS, PeerFrame::Pong),
                Action::Send(middle, _, PeerFrame::Forward(circuit, Forward::Open { .. })) => {
                    free_at_us += 1_000_000 / onions_per_second;
                    (
                        middle,
                        ANSWER_MS,
                        PeerFrame::Back(circuit, Back::Reply { sealed: vec![0; 128].into(), last: true }),
                    )
                }
                Action::Link(_, LinkAction::Down(stream, Down::Reply { .. })) => {
                    let (asked_ms, _, priority) = asks[stream.0 as usize];
                    let wait = longest.entry(priority).or_default();
                    *wait = (now_ms - asked_ms).max(*wait);
                    continue;
                }
                Action::Link(_, LinkAction::Down(_, Down::Broken(why))) => panic!("{why:?} at {now_ms} ms"),
                _ => continue,
            };
            agenda.entry(free_at_us / 1000 + after_ms).or_default().push(Event::Peer(middle, frame));
        }
    }
    assert_eq!(bench.metric("guard_circuits_opened_total"), asks.len() as u64);
    longest
}

#[test]
fn a_crowd_waits_at_its_guard_where_texts_and_newest_mail_pass_it_and_the_fleet_stays_busy() {
    let longest = wake(400);
    let floor_ms = 3700 * 1000 / 400 + ANSWER_MS - 1000;
    assert!(longest[&Priority::Group] < floor_ms * 11 / 10, "{longest:?}");
    assert!(longest[&Priority::Newest] < 1500 && longest[&Priority::Text] < 800, "{longest:?}");
}

#[test]
fn a_fleet_with_room_holds_nobody_up_for_long() {
    let longest = wake(10_000);
    assert!(longest.values().all(|&wait| wait < ANSWER_MS + 2 * TRIP_MS), "{longest:?}");
}

/// Returns how long a middle waits for a silent member, while its other members answer pings after `others_ms`.
fn patience_ms(others_ms: u64) -> u64 {
    let mut bench = middle_for(Duty::Read);
    bench.add_peers_like(1);
    let mut pongs = VecDeque::new();
    for (now_ms, member) in (0..20_000).step_by(50).zip(PEERS.cycle()) {
        let member = if now_ms == 5000 { 1 } else { member };
        let mut sent = bench.offer_onion(7, member, false).0.sent;
        sent.extend(bench.wait(50).sent);
        while let Some((_, node)) = pongs.pop_front_if(|(due, _)| *due <= now_ms) {
            sent.extend(bench.pong(node).sent);
        }
        for (node, frame) in sent {
            match frame {
                PeerFrame::Ping if node != 1 => pongs.push_back((now_ms + others_ms, node)),
                PeerFrame::Back(CircuitId(101), _) => return now_ms - 5000,
                _ => {}
            }
        }
    }
    panic!("it waits for ever");
}

#[test]
fn a_silent_member_is_given_longer_only_while_the_others_are_late_too() {
    let waits = [100, 1000].map(patience_ms);
    assert!(waits[0] < 4000 && (6000..7000).contains(&waits[1]), "{waits:?}");
}
