//! One relay, driven event by event. Nodes 1 to 5 store mail, and 6 to 9 relay. The others have the duty that this one needs of them.

mod branches;
mod crowded_fleet;
mod full_links;
mod roll_calls;
mod storms;

use std::time::Duration;

use bytes::Bytes;
use rand::SeedableRng;
use swarmpost_base::limits::{CIRCUIT_WINDOW_BYTES, REPLY_FRAME_BYTES_MAX};
use swarmpost_base::{MailboxId, Moment, NodeId, Now, PublicKey, Random, WallTime};
use swarmpost_disk::MemoryDisk;
use swarmpost_map::{Duty, Pass, testing::TestNetwork};
use swarmpost_onion::{Hop, Keyring, MiddleFailure, Path, ReadError, ReplyReader};
use swarmpost_relay::Relay;
use swarmpost_service::{Action, Context, Event, JobId, LinkAction, LinkEvent, Role};
use swarmpost_wire::link::{Breakage, Down, Hello, LinkId, Notice, Onion, Priority, Route, StreamId};
use swarmpost_wire::mail::{Op, Request};
use swarmpost_wire::peer::{Back, CircuitId, Forward, Isolated, PeerFrame, Reach};

const ME: NodeId = NodeId(6);
const LINK: LinkId = LinkId(1);

struct Bench {
    relay: Relay,
    network: TestNetwork,
    keyring: Keyring,
    random: Random,
    now: Moment,
    circuits: u64,
}

#[derive(Debug, Default)]
struct Output {
    sent: Vec<(u32, PeerFrame)>,
    downs: Vec<Down>,
    notices: Vec<Notice>,
    closed: bool,
    all_clear: Option<bool>,
}

impl Output {
    fn opened(&self) -> Vec<(u32, CircuitId)> {
        let open = |(node, frame): &(u32, PeerFrame)| match frame {
            PeerFrame::Forward(circuit, Forward::Open { .. } | Forward::OpenSend { .. }) => {
                Some((*node, *circuit))
            }
            _ => None,
        };
        self.sent.iter().filter_map(open).collect()
    }
}

impl Bench {
    /// A relay with one worker connected.
    fn new() -> Self {
        let mut random = Random::seed_from_u64(1);
        let keyring = Keyring::open(MemoryDisk::new().shared(), &mut random).unwrap();
        let mut bench = Self {
            relay: Relay::new(&mut random),
            network: TestNetwork::new(4, 1, 5, 4),
            keyring,
            random,
            now: Moment(0),
            circuits: 0,
        };
        bench.serve_as(Duty::Read);
        // A guard that has just started says so too.
        bench.wait(4010);
        let hello = Hello {
            pass: bench.network.invite.pass,
            duty: Duty::Read,
            map_version: Some(0),
            is_returning: false,
        };
        let greeted = bench.event(Event::Link(LINK, LinkEvent::Opened(hello)));
        assert!(matches!(greeted.notices[..], [Notice::Welcome { .. }, Notice::Map(_)]));
        bench
    }

    fn serve_as(&mut self, duty: Duty) {
        let others = if duty == Duty::Middle { Duty::Send } else { Duty::Middle };
        self.set_duties([duty, others, others, others]);
    }

    fn set_duties(&mut self, duties: [Duty; 4]) {
        for (node, duty) in (ME.0..).map(NodeId).zip(duties) {
            if self.network.network.roster.duty(node) != Some(duty) {
                self.network.change(|_, roster| {
                    roster.hosts.get_mut(&roster.nodes[&node].host).unwrap().duty = Some(duty)
                });
            }
        }
    }

    fn greet(&mut self, link: u64, pass: Pass, duty: Duty, map_version: Option<u64>) -> Output {
        self.event(Event::Link(
            LinkId(link),
            LinkEvent::Opened(Hello { pass, duty, map_version, is_returning: false }),
        ))
    }

    fn actions(&mut self, act: impl FnOnce(&mut Relay, &mut Context<'_>)) -> Vec<Action> {
        let mut out = Vec::new();
        let cx = &mut Context {
            now: Now::new(self.now, WallTime(0)),
            me: ME,
            network: &self.network.network,
            keyring: &mut self.keyring,
            random: &mut self.random,
            last_job: &mut JobId(0),
            out: &mut out,
        };
        act(&mut self.relay, cx);
        self.relay.flush(cx);
        out
    }

    fn step(&mut self, act: impl FnOnce(&mut Relay, &mut Context<'_>)) -> Output {
        let mut output = Output::default();
        for action in self.actions(act) {
            match action {
                Action::Send(node, _, frame) => output.sent.push((node.0, frame)),
                Action::Link(_, LinkAction::Down(_, frame)) => output.downs.push(frame),
                Action::Link(_, LinkAction::Notice(notice)) => output.notices.push(notice),
                Action::Link(_, LinkAction::Close) => output.closed = true,
                Action::AllClear(is_given) => output.all_clear = Some(is_given),
                Action::KeepLine => assert_eq!(self.network.network.roster.duty(ME), Some(Duty::Read)),
                _ => panic!("a relay does nothing else"),
            }
        }
        output
    }

    fn event(&mut self, event: Event) -> Output {
        self.step(|relay, cx| relay.handle(cx, event))
    }

    fn wait(&mut self, millis: u64) -> Output {
        let mut all = Output::default();
        for _ in 0..millis / 10 {
            self.now = self.now + Duration::from_millis(10);
            let output = self.step(|_, _| {});
            all.sent.extend(output.sent);
            all.downs.extend(output.downs);
            all.notices.extend(output.notices);
        }
        all
    }

    fn ask(&mut self, stream: u64, middles: &[u32]) -> Output {
        let routes =
            middles.iter().map(|&middle| Route { middle: NodeId(middle), header: Bytes::new() }).collect();
        self.event(Event::Link(
            LINK,
            LinkEvent::Onion(
                StreamId(stream),
                Onion { priority: Priority::Newest, twice: false, routes, payload: vec![0; 512].into() },
            ),
        ))
    }

    fn reply(&mut self, (node, circuit): (u32, CircuitId), bytes: usize, last: bool) -> Output {
        self.event(Event::Peer(
            NodeId(node),
            PeerFrame::Back(circuit, Back::Reply { sealed: vec![0; bytes].into(), last }),
        ))
    }

    fn drain(&mut self, stream: u64, bytes: usize) -> Output {
        self.event(Event::Link(LINK, LinkEvent::Drained(StreamId(stream), bytes as u32)))
    }

    /// Makes this relay the middle of an onion from `guard` to `member`.
    fn pass_on(&mut self, guard: u32, member: u32) -> (Output, ReplyReader) {
        self.pass_on_as(guard, member, false)
    }

    fn pass_on_as(&mut self, guard: u32, member: u32, is_hedge: bool) -> (Output, ReplyReader) {
        self.serve_as(Duty::Middle);
        self.offer_onion(guard, member, is_hedge)
    }

    fn offer_onion(&mut self, guard: u32, member: u32, is_hedge: bool) -> (Output, ReplyReader) {
        self.circuits += 1;
        let key = self.keyring.newest();
        let path = Path { middle: Hop { node: ME, key }, member: Hop { node: NodeId(member), key } };
        let request = Request { mailbox: MailboxId(PublicKey([1; 32])), op: Op::Probe(Vec::new()) };
        let (mut onion, reader) =
            swarmpost_onion::seal(&request, None, &[path], false, &mut self.random).unwrap();
        let open = Forward::Open { header: onion.routes.remove(0).header, payload: onion.payload, is_hedge };
        (self.event(Event::Peer(NodeId(guard), PeerFrame::Forward(CircuitId(self.circuits), open))), reader)
    }

    /// The worker comes back after `new_keys` onion keys have been published.
    fn come_back(&mut self, new_keys: u32) -> Output {
        let hello = Hello {
            pass: self.network.invite.pass,
            duty: Duty::Read,
            map_version: Some(self.network.network.map.version),
            is_returning: false,
        };
        self.event(Event::Link(LINK, LinkEvent::Closed));
        let key = self.keyring.newest();
        self.network.change(|map, _| {
            map.onion_keys.extend((0..new_keys).map(|node| (NodeId(100 + node), vec![key])))
        });
        self.step(|relay, cx| {
            relay.handle(cx, Event::Link(LINK, LinkEvent::Opened(hello)));
            relay.network_changed(cx);
        })
    }

    fn metric(&self, name: &str) -> u64 {
        let report = self.relay.report(Now::new(self.now, WallTime(0)));
        report.metrics.iter().find(|metric| metric.0 == name).unwrap().1
    }
}

fn failure_in(output: &Output, reader: &mut ReplyReader) -> ReadError {
    let sealed = output.sent.iter().find_map(|(_, frame)| match frame {
        PeerFrame::Back(_, Back::Reply { sealed, last: true }) => Some(sealed),
        _ => None,
    });
    reader.read(0, sealed.unwrap()).unwrap_err()
}

#[test]
fn a_link_needs_a_pass_and_closes_when_it_is_revoked() {
    let mut bench = Bench::new();
    let refused = bench.event(Event::Link(
        LinkId(2),
        LinkEvent::Opened(Hello {
            pass: Pass([0; 16]),
            duty: Duty::Read,
            map_version: Some(0),
            is_returning: false,
        }),
    ));
    assert!(refused.closed && refused.notices == [Notice::BadPass]);
    bench.network.change(|_, roster| roster.passes.clear());
    let revoked = bench.step(|relay, cx| relay.network_changed(cx));
    assert!(revoked.closed && revoked.notices == [Notice::BadPass]);
    assert!(bench.ask(1, &[7]).sent.is_empty());
}

#[test]
fn a_guard_reaches_only_middles() {
    let mut bench = Bench::new();
    bench.set_duties([Duty::Read, Duty::Read, Duty::Send, Duty::Middle]);
    for others in [[1, ME.0, 99], [7, 8, 7]] {
        let output = bench.ask(1, &others);
        assert!(output.sent.is_empty());
        assert_eq!(output.downs, [Down::Broken(Breakage::NoRoute)]);
    }
}

#[test]
fn a_relay_takes_workers_only_for_its_own_duty_and_a_middle_takes_none() {
    for (mine, wanted) in Duty::ALL.into_iter().flat_map(|mine| Duty::ALL.map(|wanted| (mine, wanted))) {
        let mut bench = Bench::new();
        bench.event(Event::Link(LINK, LinkEvent::Closed));
        bench.serve_as(mine);
        let greeted = bench.greet(LINK.0, bench.network.invite.pass, wanted, Some(0));
        let is_taken = !bench.ask(1, &[7]).sent.is_empty();
        match greeted.notices[..] {
            [Notice::WrongDuty] => assert!(mine == Duty::Middle && greeted.closed && !is_taken),
            [Notice::WrongDuty, Notice::Map(_)] => {
                assert!(mine != Duty::Middle && mine != wanted && greeted.closed && !is_taken)
            }
            [Notice::Welcome { .. }, Notice::Map(_)] => {
                assert!(mine != Duty::Middle && mine == wanted && is_taken)
            }
            _ => panic!("{greeted:?}"),
        }
    }
}

#[test]
fn only_a_middle_peels_an_onion_and_only_from_a_guard() {
    for (mine, from) in Duty::ALL.into_iter().flat_map(|mine| Duty::ALL.map(|from| (mine, from))) {
        let mut bench = Bench::new();
        bench.set_duties([mine, from, from, from]);
        let is_passed_on = !bench.offer_onion(7, 1, false).0.sent.is_empty();
        assert_eq!(is_passed_on, mine == Duty::Middle && from != Duty::Middle, "{mine} from {from}");
    }
}

#[test]
fn a_pass_made_for_one_relay_buys_only_its_map_and_nothing_elsewhere() {
    let mut bench = Bench::new();
    let [mine, other] = [ME, NodeId(7)].map(|node| {
        bench.network.invite.pass.for_relay(bench.network.network.roster.nodes[&node].contact.key)
    });
    let greeted = bench.greet(2, mine, Duty::Read, Some(0));
    assert!(greeted.closed && matches!(greeted.notices[..], [Notice::WrongDuty, Notice::Map(_)]));
    assert_eq!(bench.greet(3, other, Duty::Read, Some(0)).notices, [Notice::BadPass]);
}

#[test]
fn a_send_link_gets_a_map_only_if_it_asks_and_then_no_other() {
    let mut bench = Bench::new();
    bench.event(Event::Link(LINK, LinkEvent::Closed));
    bench.serve_as(Duty::Send);
    let pass = bench.network.invite.pass;
    assert!(matches!(bench.greet(1, pass, Duty::Send, None).notices[..], [Notice::Welcome { .. }]));
    assert!(matches!(
        bench.greet(2, pass, Duty::Send, Some(0)).notices[..],
        [Notice::Welcome { .. }, Notice::Map(_)]
    ));
    bench.network.change(|map, _| _ = map.onion_keys.pop_first());
    assert!(bench.step(|relay, cx| relay.network_changed(cx)).notices.is_empty());
    assert!(bench.wait(20_000).notices.is_empty());
}

#[test]
fn a_full_send_guard_closes_its_longest_silent_link_and_no_busy_one() {
    let mut bench = Bench::new();
    bench.event(Event::Link(LINK, LinkEvent::Closed));
    bench.serve_as(Duty::Send);
    let pass = bench.network.invite.pass;
    (1..=50_000).for_each(|link| _ = bench.greet(link, pass, Duty::Send, None));
    assert!(matches!(bench.greet(50_001, pass, Duty::Send, None).notices[..], [Notice::GoAway { .. }]));
    bench.now = bench.now + Duration::from_secs(60);
    assert_eq!(bench.ask(1, &[7]).opened().len(), 1);
    assert!(matches!(
        bench.greet(50_002, pass, Duty::Send, None).notices[..],
        [Notice::Idle, Notice::Welcome { .. }]
    ));
    assert_eq!((bench.metric("worker_links"), bench.ask(2, &[7]).opened().len()), (50_000, 1));
}

#[test]
fn silence_sends_the_spare_and_the_first_reply_wins() {
    let mut bench = Bench::new();
    let first = bench.ask(1, &[7, 8]).opened()[0];
    let waited = bench.wait(700);
    assert_eq!(waited.downs, [Down::Spare]);
    let won = bench.reply(waited.opened()[0], 128, true);
    assert!(matches!(won.downs[..], [Down::Reply { route: 1, last: true, .. }]));
    assert_eq!(won.sent, [(7, PeerFrame::Forward(first.1, Forward::Close))]);
    assert!(bench.reply(first, 128, true).downs.is_empty());
    bench.drain(1, 128);
    assert_eq!((bench.metric("guard_streams"), bench.metric("guard_queued_bytes")), (0, 0));
}

#[test]
fn the_spare_timer_follows_the_replies_seen() {
    let mut bench = Bench::new();
    for stream in 0..32 {
        let leg = bench.ask(stream, &[7]).opened()[0];
        bench.wait(50);
        bench.reply(leg, 128, true);
    }
    bench.ask(32, &[7, 8]);
    assert!(bench.wait(60).downs.is_empty());
    assert_eq!(bench.wait(20).downs, [Down::Spare]);
}

#[test]
fn a_receipt_says_when_the_spare_will_leave_and_an_onion_without_one_gets_none() {
    let mut bench = Bench::new();
    assert!(bench.ask(1, &[7]).downs.is_empty());
    let [Down::Taken { spare_after_ms }] = bench.ask(2, &[7, 8]).downs[..] else { panic!("no receipt") };
    assert!(bench.wait(u64::from(spare_after_ms) - 10).downs.is_empty());
    assert_eq!(bench.wait(20).downs, [Down::Spare]);
}

#[test]
fn a_guard_that_wakes_from_a_long_stall_sends_no_spare() {
    for loses_middle in [false, true] {
        let mut bench = Bench::new();
        bench.ask(1, &[7, 8]);
        bench.now = bench.now + Duration::from_secs(10);
        let woken =
            if loses_middle { bench.event(Event::PeerDown(NodeId(7))) } else { bench.step(|_, _| ()) };
        assert_eq!(woken.opened(), []);
    }
}

#[test]
fn spares_have_a_budget() {
    let mut bench = Bench::new();
    (0..200).for_each(|stream| drop(bench.ask(stream, &[7, 8])));
    assert_eq!(bench.wait(700).opened().len(), 50);
}

#[test]
fn a_dead_middle_is_passed_over_at_once() {
    let mut bench = Bench::new();
    bench.ask(1, &[7, 8]);
    assert_eq!(bench.event(Event::PeerDown(NodeId(7))).opened()[0].0, 8);
    let skipped = bench.ask(2, &[7, 9]);
    assert!(matches!(skipped.downs[..], [Down::Taken { .. }]) && skipped.opened()[0].0 == 9);
    assert_eq!(bench.event(Event::PeerDown(NodeId(8))).downs, [Down::Broken(Breakage::Lost)]);
}

#[test]
fn credit_follows_the_link_and_is_enforced() {
    let mut bench = Bench::new();
    let leg = bench.ask(1, &[7]).opened()[0];
    let window_frames = CIRCUIT_WINDOW_BYTES as usize / REPLY_FRAME_BYTES_MAX;
    (0..window_frames).for_each(|_| assert!(bench.reply(leg, REPLY_FRAME_BYTES_MAX, false).sent.is_empty()));
    assert_eq!(bench.drain(1, 40_000).sent, [(7, PeerFrame::Forward(leg.1, Forward::Credit(40_000)))]);
    let flood: Vec<_> =
        (0..window_frames).flat_map(|_| bench.reply(leg, REPLY_FRAME_BYTES_MAX, false).downs).collect();
    assert!(flood.len() < window_frames && flood.last() == Some(&Down::Broken(Breakage::Lost)));
    bench.event(Event::Link(LINK, LinkEvent::Closed));
    assert_eq!((bench.metric("guard_streams"), bench.metric("guard_queued_bytes")), (0, 0));
}

#[test]
fn a_link_past_its_stream_limit_is_pushed_back() {
    let mut bench = Bench::new();
    (0..768).for_each(|stream| assert!(bench.ask(stream, &[7]).downs.is_empty()));
    assert!(matches!(bench.ask(768, &[7]).downs[..], [Down::Broken(Breakage::Busy { .. })]));
}

#[test]
fn a_middle_joins_only_a_relay_to_a_storage_node() {
    let mut bench = Bench::new();
    assert!(bench.pass_on(2, 1).0.sent.is_empty());
    for not_storage in [8, 99] {
        let (output, mut reader) = bench.pass_on(7, not_storage);
        assert_eq!(failure_in(&output, &mut reader), ReadError::Middle(MiddleFailure::Unreachable));
    }
}

#[test]
fn a_middle_passes_nothing_to_a_lost_member_once_a_loss_has_been_accepted() {
    let mut bench = Bench::new();
    let set_state = |bench: &mut Bench, state| {
        bench.network.change(|_, roster| roster.nodes.get_mut(&NodeId(1)).unwrap().state = state);
    };
    set_state(&mut bench, swarmpost_map::NodeState::Lost);
    assert_eq!(bench.pass_on(7, 1).0.opened().len(), 1);
    bench.network.change(|_, roster| roster.shards[0].history = 7);
    let (output, mut reader) = bench.pass_on(7, 1);
    assert_eq!(failure_in(&output, &mut reader), ReadError::Middle(MiddleFailure::Unreachable));
    set_state(&mut bench, swarmpost_map::NodeState::Active);
    assert_eq!(bench.pass_on(7, 1).0.opened().len(), 1);
}

#[test]
fn a_middle_reports_a_member_that_falls_silent_until_it_speaks_again() {
    let mut bench = Bench::new();
    let (output, mut reader) = bench.pass_on(7, 1);
    assert_eq!(output.opened()[0].0, 1);
    let waited = bench.wait(5500);
    assert!(waited.sent.contains(&(1, PeerFrame::Ping)));
    assert_eq!(failure_in(&waited, &mut reader), ReadError::Middle(MiddleFailure::Lost));
    let (output, mut reader) = bench.pass_on(7, 1);
    assert_eq!(failure_in(&output, &mut reader), ReadError::Middle(MiddleFailure::Unreachable));
    bench.event(Event::Peer(NodeId(1), PeerFrame::Pong));
    assert_eq!(bench.pass_on(7, 1).0.opened().len(), 1);
}

#[test]
fn a_large_map_update_follows_the_first_reply() {
    let mut bench = Bench::new();
    assert!(matches!(bench.come_back(400).notices[..], [Notice::Welcome { .. }]));
    let leg = bench.ask(1, &[7]).opened()[0];
    assert!(bench.wait(300).notices.is_empty() && bench.reply(leg, 100, true).notices.is_empty());
    assert!(matches!(bench.drain(1, 100).notices[..], [Notice::Map(_)]));
    assert!(bench.wait(2000).notices.is_empty());
}

#[test]
fn a_large_map_update_waits_a_second_at_most_and_a_small_one_not_at_all() {
    let mut bench = Bench::new();
    bench.come_back(400);
    assert!(matches!(bench.wait(1000).notices[..], [Notice::Map(_)]));
    assert!(matches!(Bench::new().come_back(1).notices[..], [Notice::Welcome { .. }, Notice::Map(_)]));
}

#[test]
fn a_guard_that_stops_first_sends_the_map_that_it_was_holding_back() {
    let mut bench = Bench::new();
    let mut change = |node| {
        let key = bench.keyring.newest();
        bench.network.change(|map, _| _ = map.onion_keys.insert(NodeId(node), vec![key]));
        bench.step(|relay, cx| relay.network_changed(cx)).notices
    };
    change(100);
    assert!(change(101).is_empty(), "it is not held back");
    // With nothing to answer, it would exit at once.
    bench.ask(1, &[7]);
    assert!(matches!(bench.event(Event::Stop).notices[..], [Notice::Map(_), Notice::GoAway { .. }]));
}

#[test]
fn a_middle_pushes_back_for_a_member_that_is_behind_and_for_no_other() {
    let mut bench = Bench::new();
    let legs: Vec<_> = (0..32).map(|_| bench.pass_on(7, 1).0.opened()[0]).collect();
    bench.wait(1000);
    let (output, mut reader) = bench.pass_on(7, 1);
    assert_eq!(failure_in(&output, &mut reader), ReadError::Middle(MiddleFailure::Busy));
    assert!(bench.pass_on_as(7, 1, true).0.sent.is_empty());
    assert_eq!(bench.pass_on(7, 2).0.opened().len(), 1);
    bench.reply(legs[0], 128, false);
    assert_eq!(bench.pass_on(7, 1).0.opened().len(), 1);
}

/// A middle between node 7, a guard with this duty, and member 1.
fn middle_for(duty: Duty) -> Bench {
    let mut bench = Bench::new();
    bench.set_duties([Duty::Middle, duty, duty, duty]);
    bench
}

fn tell(bench: &mut Bench, (member, circuit): (u32, CircuitId), word: Back) -> Output {
    bench.event(Event::Peer(NodeId(member), PeerFrame::Back(circuit, word)))
}

#[test]
fn a_middle_seals_one_receipt_in_the_smallest_frame_and_later_frames_keep_their_lengths() {
    let mut bench = middle_for(Duty::Read);
    let [(queued, mut reader), (prompt, _)] =
        [(); 2].map(|()| bench.offer_onion(7, 1, false)).map(|(output, reader)| (output.opened()[0], reader));
    let [(7, PeerFrame::Back(_, Back::Reply { sealed, last: false }))] =
        &tell(&mut bench, queued, Back::Queued).sent[..]
    else {
        panic!("no receipt was passed on")
    };
    assert_eq!((sealed.len(), reader.read(0, sealed), reader.is_queued()), (128, Ok(Vec::new()), true));
    assert_eq!(reader.read(0, sealed), Err(ReadError::Damaged), "a guard may repeat it");
    let lengths = [queued, prompt].map(|leg| match &bench.reply(leg, 95, false).sent[..] {
        [(7, PeerFrame::Back(_, Back::Reply { sealed, .. }))] => sealed.len(),
        other => panic!("{other:?}"),
    });
    assert_eq!(lengths, [128, 128]);
    assert!([queued, prompt].iter().all(|&leg| tell(&mut bench, leg, Back::Queued).sent.is_empty()));
}

#[test]
fn a_send_guard_never_sees_a_receipt() {
    let mut bench = middle_for(Duty::Send);
    let (output, _) = bench.offer_onion(7, 1, false);
    assert!(matches!(output.sent[..], [(1, PeerFrame::Forward(_, Forward::OpenSend { .. }))]));
    assert!(tell(&mut bench, output.opened()[0], Back::Queued).sent.is_empty());
}

#[test]
fn a_middle_leaves_push_back_to_a_member_that_sends_receipts() {
    let mut bench = middle_for(Duty::Read);
    for _ in 0..100 {
        let leg = bench.offer_onion(7, 1, false).0.opened()[0];
        tell(&mut bench, leg, Back::Queued);
    }
    bench.wait(1000);
    let ((alone, mut reader), (hedge, _)) = (bench.offer_onion(7, 1, false), bench.offer_onion(7, 1, true));
    let refused = tell(&mut bench, alone.opened()[0], Back::Busy);
    assert_eq!(failure_in(&refused, &mut reader), ReadError::Middle(MiddleFailure::MemberBusy));
    assert!(tell(&mut bench, hedge.opened()[0], Back::Busy).sent.is_empty());
}

#[test]
fn a_guard_with_too_much_unanswered_pushes_back_until_an_answer_comes() {
    let mut bench = Bench::new();
    let first = bench.ask(0, &[7]).opened()[0];
    let hello = Hello {
        pass: bench.network.invite.pass,
        duty: Duty::Read,
        map_version: Some(0),
        is_returning: false,
    };
    let routes = vec![Route { middle: NodeId(7), header: Bytes::new() }];
    let onion = Onion { priority: Priority::Newest, twice: false, routes, payload: vec![0; 512].into() };
    for link in (2..=32_768).map(LinkId) {
        bench.event(Event::Link(link, LinkEvent::Opened(hello.clone())));
        assert!(
            bench.event(Event::Link(link, LinkEvent::Onion(StreamId(0), onion.clone()))).downs.is_empty()
        );
    }
    assert!(matches!(bench.ask(1, &[7]).downs[..], [Down::Broken(Breakage::Busy { .. })]));
    bench.reply(first, 128, true);
    assert_eq!(bench.ask(2, &[7]).opened().len(), 1);
}

/// As when relays are short of CPU: the middle answers its pings, and far too few onions.
#[test]
fn a_guard_whose_onions_have_waited_for_seconds_pushes_back() {
    let mut bench = Bench::new();
    let hello = Hello {
        pass: bench.network.invite.pass,
        duty: Duty::Read,
        map_version: Some(0),
        is_returning: false,
    };
    let routes = vec![Route { middle: NodeId(7), header: Bytes::new() }];
    let onion = Onion { priority: Priority::Newest, twice: false, routes, payload: vec![0; 512].into() };
    for link in (2..16_000).map(LinkId) {
        bench.event(Event::Link(link, LinkEvent::Opened(hello.clone())));
        bench.event(Event::Link(link, LinkEvent::Onion(StreamId(0), onion.clone())));
    }
    for _ in 0..4 {
        bench.wait(500);
        bench.event(Event::Peer(NodeId(7), PeerFrame::Pong));
    }
    let output = bench.ask(1, &[7]);
    assert!(output.opened().is_empty(), "a guard that is seconds behind takes more");
    assert!(matches!(output.downs[..], [Down::Broken(Breakage::Busy { .. })]));
}

#[test]
fn a_reply_meant_for_a_relays_last_life_reaches_no_worker_of_this_one() {
    let mut bench = Bench::new();
    let mut open_circuits = || {
        bench.relay = Relay::new(&mut bench.random);
        bench.serve_as(Duty::Read);
        let hello = Hello {
            pass: bench.network.invite.pass,
            duty: Duty::Read,
            map_version: Some(0),
            is_returning: false,
        };
        bench.event(Event::Link(LINK, LinkEvent::Opened(hello)));
        [bench.ask(1, &[7]).opened()[0], bench.pass_on(8, 1).0.opened()[0]]
    };
    let (old, _) = (open_circuits(), open_circuits());
    for leg in old {
        let output = bench.reply(leg, 128, true);
        assert!(output.downs.is_empty());
        assert!(output.sent.iter().all(|(_, frame)| !matches!(frame, PeerFrame::Back(..))));
    }
}

#[test]
fn only_a_spare_beside_an_open_route_is_marked_as_a_hedge() {
    let is_hedge = |output: Output| {
        output
            .sent
            .iter()
            .any(|sent| matches!(sent.1, PeerFrame::Forward(_, Forward::Open { is_hedge: true, .. })))
    };
    let mut bench = Bench::new();
    assert!(!is_hedge(bench.ask(1, &[7, 8])));
    assert!(is_hedge(bench.wait(400)));
    bench.ask(2, &[9, 8]);
    let failed_over = bench.event(Event::PeerDown(NodeId(9)));
    assert!(failed_over.opened().len() == 1 && !is_hedge(failed_over));
}

#[test]
fn a_few_links_cannot_take_all_of_a_guards_room_for_unanswered_onions() {
    for (links, payload_bytes) in [(8, 144 * 1024), (44, 128)] {
        let mut bench = Bench::new();
        let routes = vec![Route { middle: NodeId(7), header: Bytes::new() }];
        let payload = vec![0; payload_bytes].into();
        let onion = Onion { priority: Priority::Newest, twice: false, routes, payload };
        for link in 2..2 + links {
            bench.greet(link, bench.network.invite.pass, Duty::Read, None);
            for stream in (0..768).map(StreamId) {
                bench.event(Event::Link(LinkId(link), LinkEvent::Onion(stream, onion.clone())));
            }
        }
        (0..100).for_each(|stream| assert_eq!(bench.ask(stream, &[7]).opened().len(), 1));
        assert!(bench.metric("turned_away_total") > 0);
    }
}

#[test]
fn a_full_middle_ends_the_oldest_circuit_of_the_guard_with_the_most() {
    let mut bench = Bench::new();
    bench.relay = Relay::with_circuits_max(100, &mut bench.random);
    bench.set_duties([Duty::Middle, Duty::Read, Duty::Read, Duty::Send]);
    let mut subscribe = |guard| loop {
        let (output, reader) = bench.offer_onion(guard, 1, false);
        if let [leg] = output.opened()[..] {
            bench.reply(leg, 95, false);
            break (leg, reader);
        }
    };
    let held = Vec::from_iter([7; 10].into_iter().chain([8; 90]).map(&mut subscribe));
    for (guard, ((_, oldest), _)) in [9, 7, 8].into_iter().zip(&held[10..]) {
        let output = bench.offer_onion(guard, 1, false).0;
        assert_eq!(output.opened().len(), 1, "a new onion was turned away");
        assert!(output.sent.contains(&(1, PeerFrame::Forward(*oldest, Forward::Close))));
        assert!(matches!(output.sent[..], [(8, PeerFrame::Back(_, Back::Reply { last: true, .. })), ..]));
    }
    assert_eq!((bench.metric("middle_circuits"), bench.metric("turned_away_total")), (100, 3));
}

#[test]
fn one_address_cannot_take_all_of_a_guards_links() {
    for duty in Duty::GUARDS {
        let mut bench = Bench::new();
        bench.serve_as(duty);
        let (pass, mut links) = (bench.network.invite.pass, 1..);
        let mut greet =
            |source| bench.greet(LinkId::from_source(source, links.next().unwrap()).0, pass, duty, None);
        let is_welcome = |greeted: &Output| matches!(greeted.notices[..], [.., Notice::Welcome { .. }]);
        assert!((2..=50_000).all(|_| is_welcome(&greet(7))));
        for source in [8, 8, 9] {
            let greeted = greet(source);
            assert!(is_welcome(&greeted) && greeted.closed, "idle links keep a worker out");
            // Dialling again wins it no place back.
            assert!(matches!(greet(7).notices[..], [Notice::GoAway { .. }]));
        }
    }
}

#[test]
fn a_read_guard_that_is_full_of_idle_links_from_as_many_addresses_takes_a_newcomer() {
    let mut bench = Bench::new();
    let pass = bench.network.invite.pass;
    let greet =
        |bench: &mut Bench, link| bench.greet(LinkId::from_source(link, link).0, pass, Duty::Read, None);
    (2..=50_000).for_each(|link| _ = greet(&mut bench, link));
    bench.now = bench.now + Duration::from_secs(600);
    let greeted = greet(&mut bench, 50_001);
    assert!(matches!(greeted.notices[..], [.., Notice::Welcome { .. }]), "idle links keep a worker out");
    // Each that is sent away dials again. The newcomer keeps its place until all have had their turn.
    let newcomer = LinkId::from_source(50_001, 50_001);
    for source in 1..50_000 {
        bench.now = bench.now + Duration::from_micros(1);
        assert!(bench.greet(LinkId::from_source(source, 60_000 + source).0, pass, Duty::Read, None).closed);
    }
    bench.event(Event::PeerUp(NodeId(7)));
    let routes = vec![Route { middle: NodeId(7), header: Bytes::new() }];
    let onion = Onion { priority: Priority::Newest, twice: false, routes, payload: Bytes::new() };
    let asked = bench.event(Event::Link(newcomer, LinkEvent::Onion(StreamId(0), onion)));
    assert_eq!((asked.opened().len(), bench.metric("worker_links")), (1, 50_000));
}

#[test]
fn unread_replies_on_many_links_of_one_address_close_no_other_workers_download() {
    let mut bench = Bench::new();
    bench.event(Event::PeerUp(NodeId(7)));
    let pass = bench.network.invite.pass;
    let mut leave_unread = |link: LinkId, frames| {
        bench.greet(link.0, pass, Duty::Read, None);
        let routes = vec![Route { middle: NodeId(7), header: Bytes::new() }];
        let onion = Onion { priority: Priority::Newest, twice: false, routes, payload: Bytes::new() };
        let leg = bench.event(Event::Link(link, LinkEvent::Onion(StreamId(0), onion))).opened()[0];
        (0..frames).for_each(|_| _ = bench.reply(leg, 16 << 10, false));
        leg
    };
    let honest = leave_unread(LinkId::from_source(1, 1), 11);
    (2..3400).for_each(|link| _ = leave_unread(LinkId::from_source(2, link), 10));
    assert!(matches!(bench.reply(honest, 100, true).downs[..], [Down::Reply { .. }]));
}

#[test]
fn a_read_guard_that_has_just_started_says_so_before_its_welcome() {
    let mut bench = Bench::new();
    bench.relay = Relay::new(&mut bench.random);
    bench.wait(1510);
    let notices = bench.greet(2, bench.network.invite.pass, Duty::Read, None).notices;
    assert!(matches!(notices[..], [Notice::Started { ago_ms: 1500 }, Notice::Welcome { .. }]));
}

#[test]
fn a_watch_ends_when_a_middle_has_news_or_is_lost_and_only_a_read_guard_keeps_one() {
    let watch = |stream| Event::Link(LINK, LinkEvent::Onion(StreamId(stream), Onion::watch()));
    let mut bench = Bench::new();
    let news = [Event::Peer(NodeId(7), PeerFrame::Reach(Reach::Most)), Event::PeerDown(NodeId(8))];
    for (stream, news) in (1..).zip(news) {
        let opened = bench.event(watch(stream));
        assert!(opened.sent.is_empty() && matches!(opened.downs[..], [Down::Taken { .. }]));
        assert_eq!(bench.wait(60_000).downs, []);
        assert_eq!(bench.event(news).downs, [Down::Broken(Breakage::Lost)]);
    }
    bench.serve_as(Duty::Send);
    bench.greet(LINK.0, bench.network.invite.pass, Duty::Send, None);
    assert_eq!(bench.event(watch(3)).downs, [Down::Broken(Breakage::NoRoute)]);
}

#[test]
fn a_middle_says_that_it_reaches_all_only_while_it_does() {
    let mut bench = Bench::new();
    bench.set_duties([Duty::Middle, Duty::Middle, Duty::Middle, Duty::Send]);
    let told = |output: Output| {
        output
            .sent
            .into_iter()
            .find_map(|it| if let PeerFrame::Reach(reach) = it.1 { Some(reach) } else { None })
    };
    assert!((1..=2).all(|node| told(bench.event(Event::PeerUp(NodeId(node)))).is_none()));
    assert_eq!(told(bench.event(Event::PeerUp(NodeId(3)))), Some(Reach::All));
    assert_eq!(told(bench.event(Event::PeerUp(NodeId(9)))), Some(Reach::All));
    // The other two have never connected.
    assert_eq!(told(bench.event(Event::PeerDown(NodeId(1)))), Some(Reach::Most));
    assert_eq!(told(bench.event(Event::PeerUp(NodeId(1)))), Some(Reach::All));
    let isolated = PeerFrame::Member(swarmpost_base::codec::encode(&Isolated(true)).into());
    assert_eq!(told(bench.event(Event::Peer(NodeId(2), isolated))), Some(Reach::Most));
}

#[test]
fn a_guard_gives_the_all_clear_by_most_middles_and_not_again_soon_after_taking_it_back() {
    let mut bench = Bench::new();
    let says = |node, reach| Event::Peer(NodeId(node), PeerFrame::Reach(reach));
    (7..=9).for_each(|node| _ = bench.event(Event::PeerUp(NodeId(node))));
    assert_eq!(bench.event(says(7, Reach::All)).all_clear, None);
    for (reach, is_given) in [(Reach::All, true), (Reach::Most, false)] {
        let output = bench.event(says(8, reach));
        assert_eq!((output.all_clear, output.notices), (Some(is_given), vec![Notice::AllClear(is_given)]));
    }
    // Its handshake may have begun before that.
    assert_eq!(
        bench.greet(2, bench.network.invite.pass, Duty::Read, None).notices[0],
        Notice::AllClear(false)
    );
    assert_eq!(bench.event(says(8, Reach::All)).notices, []);
    assert_eq!(bench.wait(9900).notices, []);
    assert_eq!(bench.wait(200).notices, [Notice::AllClear(true), Notice::AllClear(true)]);
}

#[test]
fn a_middle_tells_the_guards_when_a_swarm_that_it_called_out_is_back() {
    let mut bench = Bench::new();
    bench.set_duties([Duty::Middle, Duty::Read, Duty::Read, Duty::Read]);
    let isolated = |node, it| {
        Event::Peer(NodeId(node), PeerFrame::Member(swarmpost_base::codec::encode(&Isolated(it)).into()))
    };
    let told = |output: Output| output.sent.iter().filter(|it| matches!(it.1, PeerFrame::Reach(_))).count();
    assert_eq!(told(bench.event(Event::PeerDown(NodeId(1)))), 0);
    assert!((2..=5).all(|node| told(bench.event(isolated(node, true))) == 0));
    let (output, mut reader) = bench.offer_onion(7, 1, false);
    failure_in(&output, &mut reader);
    assert!(reader.is_swarm_out());
    assert_eq!(told(bench.event(isolated(2, false))), 3);
    assert_eq!(told(bench.event(isolated(3, false))), 0);
}

impl Bench {
    /// An onion from a worker who has sent nothing before.
    fn ask_anew(&mut self, link: u64, priority: Priority, middles: &[u32]) -> Output {
        self.greet(link, self.network.invite.pass, Duty::Read, None);
        self.ask_on(link, 0, priority, middles)
    }

    /// The payload names the link.
    fn ask_on(&mut self, link: u64, stream: u64, priority: Priority, middles: &[u32]) -> Output {
        let routes = middles.iter().map(|&middle| Route { middle: NodeId(middle), header: Bytes::new() });
        let payload = link.to_le_bytes().to_vec().into();
        let onion = Onion { priority, twice: false, routes: routes.collect(), payload };
        self.event(Event::Link(LinkId(link), LinkEvent::Onion(StreamId(stream), onion)))
    }

    fn pong(&mut self, middle: u32) -> Output {
        self.event(Event::Peer(NodeId(middle), PeerFrame::Pong))
    }

    /// Middle 7 is near, and has left 64 onions and the pings among them unanswered for 200 ms.
    fn with_late_middle() -> Self {
        let mut bench = Self::new();
        bench.event(Event::PeerUp(NodeId(7)));
        bench.pong(7);
        (0..64).for_each(|stream| assert_eq!(bench.ask(stream, &[7]).opened().len(), 1));
        bench.wait(200);
        bench
    }
}

fn told_ms(output: &Output) -> u16 {
    let [Down::Taken { spare_after_ms }] = output.downs[..] else { panic!("{output:?}") };
    spare_after_ms
}

#[test]
fn onions_wait_for_a_late_middle_and_leave_with_the_urgent_first_and_a_flood_last() {
    let mut bench = Bench::with_late_middle();
    assert!(told_ms(&bench.ask(64, &[7])) > 1000);
    let priorities = [Priority::Part, Priority::Backlog, Priority::Group, Priority::Newest, Priority::Text];
    for (link, priority) in (2..).zip(priorities) {
        let output = bench.ask_anew(link, priority, &[7]);
        assert!(output.opened().is_empty() && told_ms(&output) > 1000);
    }
    let link_of = |(_, frame): (u32, PeerFrame)| match frame {
        PeerFrame::Forward(_, Forward::Open { payload, .. }) => Some(payload[0]),
        _ => None,
    };
    assert_eq!(Vec::from_iter(bench.pong(7).sent.into_iter().filter_map(link_of)), [6, 5, 4, 3, 2, 0]);
}

#[test]
fn an_onion_passes_a_late_middle_by_its_other_route() {
    assert_eq!(Bench::with_late_middle().ask(64, &[7, 8]).opened()[0].0, 8);
}

#[test]
fn an_urgent_onion_is_pushed_back_after_two_seconds_and_a_backlog_waits_on() {
    let mut bench = Bench::with_late_middle();
    bench.ask_anew(2, Priority::Backlog, &[7]);
    bench.ask_anew(3, Priority::Text, &[7]);
    bench.wait(1000);
    // The middle is alive.
    bench.event(Event::Peer(NodeId(7), PeerFrame::Reach(Reach::Most)));
    assert_eq!(bench.wait(990).downs, []);
    assert_eq!(bench.wait(10).downs, [Down::Broken(Breakage::Busy { retry_after_ms: 1000 })]);
    assert_eq!(bench.pong(7).opened().len(), 1);
}

#[test]
fn a_long_line_has_each_link_told_once_to_rest_and_keeps_what_was_on_its_way() {
    let mut bench = Bench::with_late_middle();
    bench.wait(500);
    let told = bench.ask_anew(2, Priority::Text, &[7]);
    assert_eq!(told.downs, [Down::Broken(Breakage::Busy { retry_after_ms: 1000 })]);
    assert!(told_ms(&bench.ask_on(2, 1, Priority::Text, &[7])) > 2000);
    assert_eq!(bench.pong(7).opened().len(), 1);
}

#[test]
fn onions_that_wait_for_a_middle_that_is_lost_are_told_so_and_one_that_is_given_up_never_leaves() {
    let mut bench = Bench::with_late_middle();
    bench.ask_anew(2, Priority::Text, &[7]);
    bench.event(Event::Link(LinkId(2), LinkEvent::Cancelled(StreamId(0))));
    assert_eq!(bench.pong(7).opened(), []);
    let mut bench = Bench::with_late_middle();
    bench.ask_anew(2, Priority::Text, &[7]);
    assert_eq!(bench.event(Event::PeerDown(NodeId(7))).downs.last(), Some(&Down::Broken(Breakage::NoRoute)));
    assert_eq!(bench.metric("guard_streams"), 0);
}

/// Middle 7 takes so many onions a second, behind a round trip that has grown from nothing to `rtt_ms`. Each of 3,000 workers
/// asks once a second. Returns how many it has served in the last 5 s of 20, and its longest queue then, in ms.
fn offer_3000_a_second(per_second: u64, rtt_ms: u64) -> (u64, u64) {
    let mut bench = Bench::new();
    bench.event(Event::PeerUp(NodeId(7)));
    bench.pong(7);
    (2..3002).for_each(|link| drop(bench.greet(link, bench.network.invite.pass, Duty::Read, None)));
    let (mut coming, mut free_at) = (std::collections::VecDeque::new(), bench.now);
    let (mut served, mut longest) = (0, Duration::ZERO);
    for step in 0..60_000 {
        bench.now = bench.now + Duration::from_secs(1) / 3000;
        let mut sent = bench.ask_on(2 + step % 3000, step / 3000, Priority::Text, &[7]).sent;
        while let Some((_, frame)) = coming.pop_front_if(|(at, _)| *at <= bench.now) {
            served += u64::from(step >= 45_000 && frame != PeerFrame::Pong);
            sent.extend(bench.event(Event::Peer(NodeId(7), frame)).sent);
        }
        for (_, frame) in sent {
            free_at = free_at.max(bench.now);
            let answer = match frame {
                PeerFrame::Forward(circuit, Forward::Open { .. }) => {
                    free_at = free_at + Duration::from_micros(1_000_000 / per_second);
                    PeerFrame::Back(circuit, Back::Reply { sealed: vec![0; 128].into(), last: true })
                }
                PeerFrame::Ping => PeerFrame::Pong,
                _ => continue,
            };
            coming.push_back((free_at + Duration::from_millis(rtt_ms), answer));
        }
        longest = if step < 45_000 { Duration::ZERO } else { longest.max(free_at - bench.now) };
    }
    (served, longest.as_millis() as u64)
}

#[test]
fn a_middle_that_is_offered_three_times_its_rate_stays_busy_with_a_short_queue() {
    for rtt_ms in [0, 100] {
        let (served, queue_ms) = offer_3000_a_second(1000, rtt_ms);
        assert!(served >= 4950 && queue_ms <= 300, "{served} {queue_ms}");
    }
}

#[test]
fn a_path_that_has_only_grown_longer_is_soon_given_all_that_comes() {
    let (served, _) = offer_3000_a_second(20_000, 900);
    assert!(served >= 14_500, "{served}");
}

/// Forty workers ask at once. The middle is alive, and answers the first `answered` after 100 ms.
fn ask_as_a_crowd(answered: usize) -> (Bench, Output) {
    let mut bench = Bench::new();
    bench.event(Event::PeerUp(NodeId(7)));
    bench.pong(7);
    let legs =
        Vec::from_iter((2..42).map(|link| bench.ask_anew(link, Priority::Newest, &[7, 8]).opened()[0]));
    bench.wait(100);
    bench.event(Event::Peer(NodeId(7), PeerFrame::Reach(Reach::Most)));
    legs[..answered].iter().for_each(|&leg| drop(bench.reply(leg, 128, true)));
    let output = bench.wait(250);
    (bench, output)
}

#[test]
fn when_all_onions_are_slow_their_workers_are_told_to_wait_and_a_lone_loss_still_gets_its_spare() {
    assert_eq!(ask_as_a_crowd(39).1.downs, [Down::Spare]);
    let (mut bench, output) = ask_as_a_crowd(0);
    // The first few have too few before them to tell.
    assert_eq!(output.opened().len(), 8);
    assert_eq!(output.downs[8..], vec![Down::Taken { spare_after_ms: 1400 }; 32]);
    let mut spares_in = |seconds| -> usize {
        let second = |_| {
            [7, 8].into_iter().for_each(|middle| drop(bench.pong(middle)));
            bench.wait(1000).opened().len()
        };
        (0..seconds).map(second).sum()
    };
    assert_eq!([spares_in(7), spares_in(3)], [0, 32]);
}

#[test]
fn a_crowd_that_waits_for_a_silent_middle_gets_its_spares() {
    let mut bench = Bench::new();
    (2..42).for_each(|link| drop(bench.ask_anew(link, Priority::Newest, &[7, 8])));
    assert_eq!(bench.wait(350).opened().len(), 40);
}

#[test]
fn a_guard_that_lags_tells_a_link_that_keeps_asking_to_rest_and_refuses_no_waker() {
    let mut bench = Bench::new();
    let ask = |bench: &mut Bench, stream, lag_ms| {
        bench.event(Event::Link(LINK, LinkEvent::Lagging(Duration::from_millis(lag_ms))));
        let output = bench.ask(stream, &[7]);
        output.opened().into_iter().for_each(|leg| drop(bench.reply(leg, 128, true)));
        output.downs == [Down::Broken(Breakage::Busy { retry_after_ms: 1000 })]
    };
    assert!((0..100).all(|stream| !ask(&mut bench, stream, 5000)));
    bench.wait(1500);
    assert!((100..200).all(|stream| !ask(&mut bench, stream, 100)));
    assert_eq!((200..300).filter(|&stream| ask(&mut bench, stream, 1000)).count(), 1);
}
