//! Backlogs that a guard holds until their frames are claimed.

use std::ops::Range;

use swarmpost_base::limits::BRANCH_BYTES_MAX;
use swarmpost_wire::link::{Claim, OnionName};

use super::*;

type Leg = (u32, CircuitId);

const FRAME_BYTES: usize = 4096;
const LOST: Down = Down::Broken(Breakage::Lost);

impl Bench {
    /// Has stream 1 ask, and its circuit branch. Returns the trunk and the branch.
    fn branch(&mut self) -> [Leg; 2] {
        let (node, trunk) = self.ask(1, &[7]).opened()[0];
        self.event(Event::Peer(NodeId(node), PeerFrame::Back(trunk.branch(), Back::Branch)));
        [(node, trunk), (node, trunk.branch())]
    }

    /// Each frame's bytes are its number. Frame `last` ends the branch.
    fn bring(&mut self, (node, circuit): Leg, frames: Range<u8>, last: u8) -> Output {
        let mut all = Output::default();
        for number in frames {
            let reply = Back::Reply { sealed: vec![number; FRAME_BYTES].into(), last: number == last };
            let output = self.event(Event::Peer(NodeId(node), PeerFrame::Back(circuit, reply)));
            all.sent.extend(output.sent);
            all.downs.extend(output.downs);
        }
        all
    }

    /// Each run is a first frame and an end.
    fn claim(&mut self, stream: u64, runs: &[[u16; 2]]) -> Output {
        let frames = runs.iter().map(|&[start, end]| start..end).collect();
        let onion = Onion::claiming(&Claim { onion: OnionName::of(&[0; 512]), frames }, Priority::Backlog);
        self.event(Event::Link(LINK, LinkEvent::Onion(StreamId(stream), onion)))
    }

    fn holds(&self) -> [u64; 2] {
        ["guard_streams", "guard_queued_bytes"].map(|name| self.metric(name))
    }
}

impl Output {
    fn frames(&self) -> Vec<(u8, bool)> {
        let frame = |down: &Down| match down {
            Down::Reply { sealed, last, .. } => Some((sealed[0], *last)),
            _ => None,
        };
        self.downs.iter().filter_map(frame).collect()
    }

    fn closes(&self, (node, circuit): Leg) -> bool {
        self.sent.contains(&(node, PeerFrame::Forward(circuit, Forward::Close)))
    }
}

#[test]
fn each_frame_goes_once_to_its_claim_though_the_trunk_has_ended() {
    let mut bench = Bench::new();
    let [trunk, branch] = bench.branch();
    bench.reply(trunk, 128, true);
    bench.drain(1, 128);
    assert_eq!(bench.bring(branch, 0..4, 5).downs, []);
    assert_eq!(bench.claim(2, &[[2, 3], [4, 5]]).frames(), [(2, false)]);
    assert_eq!(bench.claim(3, &[[2, 3]]).downs.last(), Some(&LOST));
    assert_eq!(bench.claim(4, &[[0, 2], [3, 4], [5, 6]]).frames(), [(0, false), (1, false), (3, false)]);
    assert_eq!(bench.bring(branch, 4..6, 5).frames(), [(4, true), (5, true)]);
    bench.drain(2, 2 * FRAME_BYTES);
    bench.drain(4, 4 * FRAME_BYTES);
    assert_eq!(bench.holds(), [0, 0]);
}

#[test]
fn a_member_hears_the_same_whatever_is_claimed_and_when() {
    let heard = [&[][..], &[[0, 100]], &[[90, 92]]].map(|runs| {
        let mut bench = Bench::new();
        let [_, branch] = bench.branch();
        let mut sent = bench.claim(2, runs).sent;
        sent.extend(bench.bring(branch, 0..50, 99).sent);
        sent.extend(bench.drain(2, 50 * FRAME_BYTES).sent);
        sent.extend(bench.bring(branch, 50..100, 99).sent);
        sent
    });
    assert!(heard[0].len() > 5 && heard[0] == heard[1] && heard[0] == heard[2]);
}

#[test]
fn a_claim_gets_what_came_before_the_middle_was_lost() {
    let mut bench = Bench::new();
    let [_, branch] = bench.branch();
    bench.bring(branch, 0..2, 9);
    bench.event(Event::PeerDown(NodeId(branch.0)));
    let output = bench.claim(2, &[[0, 10]]);
    assert_eq!((output.frames(), output.downs.last()), (vec![(0, false), (1, false)], Some(&LOST)));
    bench.drain(2, 2 * FRAME_BYTES);
    assert_eq!(bench.holds(), [0, 0]);
}

#[test]
fn a_branch_that_nobody_wants_is_closed_and_freed() {
    let ends: [fn(&mut Bench) -> Output; 4] = [
        |bench| bench.event(Event::Link(LINK, LinkEvent::Cancelled(StreamId(1)))),
        |bench| bench.event(Event::Link(LINK, LinkEvent::Closed)),
        |bench| bench.wait(30_010),
        |bench| {
            bench.claim(2, &[[8, 9]]);
            bench.event(Event::Link(LINK, LinkEvent::Cancelled(StreamId(2))))
        },
    ];
    for end in ends {
        let mut bench = Bench::new();
        let [_, branch] = bench.branch();
        bench.bring(branch, 0..3, 9);
        assert_eq!(bench.holds()[1], 3 * FRAME_BYTES as u64);
        assert!(end(&mut bench).closes(branch));
        assert_eq!(bench.holds()[1], 0);
    }
}

#[test]
fn a_branch_past_its_limit_or_without_a_trunk_is_closed() {
    let mut bench = Bench::new();
    let [_, branch] = bench.branch();
    let frames = (1..).find(|_| bench.reply(branch, REPLY_FRAME_BYTES_MAX, false).closes(branch));
    assert_eq!((frames, bench.holds()[1]), (Some(BRANCH_BYTES_MAX / REPLY_FRAME_BYTES_MAX + 1), 0));
    let stray = CircuitId(5).branch();
    assert!(bench.event(Event::Peer(NodeId(7), PeerFrame::Back(stray, Back::Branch))).closes((7, stray)));
}

#[test]
fn a_claim_that_makes_no_sense_is_broken_and_takes_nothing() {
    let mut bench = Bench::new();
    assert_eq!(bench.claim(9, &[[0, 1]]).downs, [LOST]);
    let [_, branch] = bench.branch();
    bench.bring(branch, 0..3, 2);
    for runs in [&[][..], &[[1, 1]], &[[2, 1]], &[[1, 2], [0, 1]], &[[0, u16::MAX]]] {
        assert_eq!(bench.claim(2, runs).downs, [LOST]);
    }
    assert_eq!(bench.claim(3, &[[0, 3]]).frames().len(), 3);
}

/// A second would repeat the nonces of the first.
#[test]
fn a_middle_gives_a_circuit_only_one_branch() {
    let mut bench = Bench::new();
    let (member, trunk) = bench.pass_on(7, 1).0.opened()[0];
    let mut hear = |frame| bench.event(Event::Peer(NodeId(member), PeerFrame::Back(trunk.branch(), frame)));
    assert!(hear(Back::Branch).sent.contains(&(7, PeerFrame::Back(CircuitId(1).branch(), Back::Branch))));
    hear(Back::Reply { sealed: Bytes::new(), last: true });
    assert!(hear(Back::Branch).closes((member, trunk.branch())));
}
