//! A crowd wakes at one guard. Answers are slow for everybody, and a few onions are lost.

use std::collections::BTreeMap;

use rand::RngExt;

use super::*;

const WAKERS: u64 = 600;
const ONIONS_EACH: u64 = 3;
/// As in the scenarios: at the middle or the member, and of a reply at the guard itself.
const LOSS_BEYOND: f64 = 0.04;
const LOSS_AT_GUARD: f64 = 0.01;
const WORKER_WAIT_MIN_MS: u64 = 900;

enum Due {
    Ask(u64),
    Frame(NodeId, PeerFrame),
}

#[derive(Clone, Copy, Default)]
struct Read {
    first_ms: u64,
    wait_ms: u64,
    gives_up_ms: u64,
    took_ms: Option<u64>,
}

#[derive(Debug)]
struct Figures {
    median_ms: u64,
    p99_ms: u64,
    /// Onions that reached a middle, for each read.
    load: f64,
}

/// An answer takes `least_ms`, and `mean_queue_ms` more on average. A worker asks again when it has waited as long as it was told.
fn storm(least_ms: u64, mean_queue_ms: f64) -> Figures {
    let (mut bench, mut fate) = (Bench::new(), Random::seed_from_u64(7));
    let mut reads = vec![Read { gives_up_ms: u64::MAX, ..Read::default() }; (WAKERS * ONIONS_EACH) as usize];
    let mut agenda = BTreeMap::<u64, Vec<Due>>::new();
    for (number, read) in (0..).zip(&mut reads) {
        read.first_ms = number / ONIONS_EACH * 1000 / WAKERS;
        agenda.entry(read.first_ms).or_default().push(Due::Ask(number));
    }
    (2..2 + WAKERS).for_each(|link| drop(bench.greet(link, bench.network.invite.pass, Duty::Read, None)));
    let (count, mut opened) = (reads.len() as u64, 0);
    for now_ms in 0..20_000 {
        bench.now = bench.now + Duration::from_millis(1);
        let mut due = agenda.remove(&now_ms).unwrap_or_default();
        let is_late = |(_, read): &(u64, &Read)| read.took_ms.is_none() && read.gives_up_ms == now_ms;
        due.extend((0..).zip(&reads).filter(is_late).map(|(number, _)| Due::Ask(number)));
        let events = Vec::from_iter(due.into_iter().map(|due| match due {
            Due::Frame(from, frame) => Event::Peer(from, frame),
            Due::Ask(number) => {
                let route =
                    |place| Route { middle: NodeId(7 + ((number + place) % 3) as u32), header: Bytes::new() };
                let (routes, payload) = (vec![route(0), route(1)], vec![0; 200].into());
                let onion = Onion { priority: Priority::Newest, twice: false, routes, payload };
                let stream = StreamId(now_ms * count + number);
                Event::Link(LinkId(2 + number / ONIONS_EACH), LinkEvent::Onion(stream, onion))
            }
        }));
        for action in bench.actions(|relay, cx| events.into_iter().for_each(|event| relay.handle(cx, event)))
        {
            let mut answer = |after_ms, from, frame| {
                agenda.entry(now_ms + after_ms).or_default().push(Due::Frame(from, frame))
            };
            match action {
                Action::Send(middle, _, PeerFrame::Ping) => answer(50, middle, PeerFrame::Pong),
                Action::Send(middle, _, PeerFrame::Forward(circuit, Forward::Open { .. })) => {
                    opened += 1;
                    let took_ms = least_ms + (-fate.random::<f64>().ln() * mean_queue_ms) as u64;
                    let reply = Back::Reply { sealed: vec![0; 128].into(), last: true };
                    if !fate.random_bool(LOSS_BEYOND) {
                        answer(took_ms, middle, PeerFrame::Back(circuit, reply));
                    }
                }
                Action::Link(_, LinkAction::Down(stream, down)) => {
                    let read = &mut reads[(stream.0 % count) as usize];
                    match down {
                        Down::Taken { spare_after_ms } => {
                            read.wait_ms = WORKER_WAIT_MIN_MS.max(u64::from(spare_after_ms) + 30)
                        }
                        Down::Spare => {}
                        _ if fate.random_bool(LOSS_AT_GUARD) => continue,
                        Down::Reply { .. } => _ = read.took_ms.get_or_insert(now_ms - read.first_ms),
                        Down::Broken(_) | Down::Delayed => panic!("{down:?}"),
                    }
                    read.gives_up_ms = now_ms + read.wait_ms;
                }
                _ => {}
            }
        }
    }
    let mut waits = Vec::from_iter(reads.iter().map(|read| read.took_ms.expect("it was answered")));
    waits.sort_unstable();
    Figures {
        median_ms: waits[waits.len() / 2],
        p99_ms: waits[waits.len() * 99 / 100],
        load: opened as f64 / count as f64,
    }
}

/// The floor is one slow answer's wait to know of the loss, and then another answer.
#[test]
fn a_loss_in_a_slow_crowd_costs_under_three_more_waits_and_the_crowd_does_not_repeat_itself() {
    for (least_ms, mean_queue_ms) in [(500, 200.0), (700, 400.0)] {
        let figures @ Figures { median_ms, p99_ms, load } = storm(least_ms, mean_queue_ms);
        assert!(p99_ms < 4 * median_ms && load < 1.15, "{figures:?}");
    }
}

/// Asks ten times a second for 4 s, with routes by middles 7 and 8. Returns the share of the later half that went by 7 first.
fn share_of_first_route(
    bench: &mut Bench,
    streams: &mut std::ops::RangeFrom<u64>,
    trips_ms: [u64; 2],
) -> f64 {
    let (mut agenda, mut firsts) = (BTreeMap::<u64, Vec<(u32, PeerFrame)>>::new(), Vec::new());
    for now_ms in (0..6000).step_by(10) {
        let mut sent = bench.wait(10).sent;
        for (middle, frame) in agenda.remove(&now_ms).unwrap_or_default() {
            sent.extend(bench.event(Event::Peer(NodeId(middle), frame)).sent);
        }
        if now_ms < 4000 && now_ms % 100 == 0 {
            let asked = bench.ask(streams.next().unwrap(), &[7, 8]);
            firsts.extend((now_ms >= 2000).then(|| asked.opened()[0].0));
            sent.extend(asked.sent);
        }
        for (middle, frame) in sent.into_iter().filter(|(middle, _)| *middle < 9) {
            let reply = Back::Reply { sealed: vec![0; 128].into(), last: true };
            let answer = match frame {
                PeerFrame::Ping => PeerFrame::Pong,
                PeerFrame::Forward(circuit, Forward::Open { .. }) => PeerFrame::Back(circuit, reply),
                _ => continue,
            };
            agenda.entry(now_ms + trips_ms[middle as usize - 7]).or_default().push((middle, answer));
        }
    }
    firsts.iter().filter(|&&middle| middle == 7).count() as f64 / firsts.len() as f64
}

#[test]
fn a_slow_middle_is_passed_over_while_it_is_slower_than_the_spare() {
    let (mut bench, mut streams) = (Bench::new(), 0..);
    let trips_ms = [[50, 50], [950, 50], [50, 50], [950, 950]];
    assert_eq!(
        trips_ms.map(|trips| share_of_first_route(&mut bench, &mut streams, trips)),
        [1.0, 0.0, 1.0, 1.0]
    );
}
