//! The first hop: passes each onion to a middle, fails over to its spare routes, and paces replies to the worker's link.

mod asking;
mod branches;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use swarmpost_base::limits::{PAYLOAD_BYTES_MAX, ROUTES_MAX};
use swarmpost_base::{Moment, NodeId};
use swarmpost_map::Duty;
use swarmpost_service::{Action, Context, LinkAction};
use swarmpost_wire::link::{Breakage, Down, LinkId, Onion, OnionName, StreamId};
use swarmpost_wire::peer::{Back, Forward, Reach};

use crate::circuits::{Leg, forward, legs_with};
use crate::congestion::Congestion;
use crate::habit::Habit;
use crate::lines::{Lines, Rank};
use crate::running_time::RunningTime;
use crate::throttle::Throttle;
use crate::{flow::Flow, links::Allowance, neighbours::Neighbours, peers::Peers, spare_timer::SpareTimer};
use asking::Asking;
use branches::Branches;

/// A worker opens 512 at most, and some that it has given up may not have ended here.
const STREAMS_PER_LINK_MAX: usize = 768;
const UNANSWERED_MAX: usize = 32_768;
const UNANSWERED_BYTES_MAX: usize = 64 << 20;
/// A link may have only this part of what is left free of those two, so a few links leave room for the rest.
const LINK_SHARE_DIVISOR: usize = 4;
/// Past this, the source with the most waiting loses its fullest link, so slow readers cannot exhaust the relay.
const QUEUED_BYTES_MAX: u64 = 512 << 20;
const BUSY: Breakage = Breakage::Busy { retry_after_ms: 250 };

pub type StreamKey = (LinkId, StreamId);

#[derive(Default)]
pub struct Guard {
    streams: BTreeMap<StreamKey, Stream>,
    loads: BTreeMap<LinkId, Load>,
    legs: BTreeMap<Leg, Attempt>,
    timers: BTreeSet<(Moment, StreamKey)>,
    branches: Branches,
    lines: Lines,
    /// The middles whose replies stand in line, or lately did.
    congested: BTreeMap<NodeId, Congestion>,
    pub throttle: Throttle,
    /// The clock of the next two.
    pub running: RunningTime,
    neighbours: Neighbours,
    spare_timer: SpareTimer,
    /// A crowd earns its spares before it needs them, so this goes below zero, by one for each recent onion at most.
    spare_debt: isize,
    unanswered_bytes: usize,
    queued_bytes: u64,
    circuit_base: u64,
    circuits_total: u64,
    spares_total: u64,
    excused_total: u64,
    busy_total: u64,
    /// Those of them that found the guard short of room, and not just their own link.
    pub crowded_total: u64,
    /// That of its best middle.
    pub reach: Reach,
}

/// What one link holds.
#[derive(Default)]
struct Load {
    streams: usize,
    unanswered: usize,
    unanswered_bytes: usize,
    habit: Habit,
}

struct Attempt {
    stream: StreamKey,
    route: u8,
    /// In running time.
    sent_at: Moment,
    /// Its place among all that went to its middle.
    place: u64,
}

enum Stream {
    Asking(Asking),
    Flowing(Flow),
    /// It waits for frames of a branch, and the transport has yet to take this many bytes of earlier ones.
    Claiming(OnionName, u32),
    /// The last reply is with the transport, which has yet to take this many bytes.
    Ending(u32),
}

impl Stream {
    fn queued_bytes(&self) -> u64 {
        match self {
            Self::Asking(_) => 0,
            Self::Flowing(Flow { queued_bytes, .. })
            | Self::Claiming(_, queued_bytes)
            | Self::Ending(queued_bytes) => (*queued_bytes).into(),
        }
    }
}

impl Guard {
    pub fn new(circuit_base: u64) -> Self {
        Self { circuit_base, ..Self::default() }
    }

    pub fn open(
        &mut self,
        cx: &mut Context<'_>,
        peers: &mut Peers,
        allowance: &mut Allowance,
        key: StreamKey,
        onion: Onion,
    ) {
        self.forget(cx, key);
        if onion.routes.len() > ROUTES_MAX || onion.payload.len() > PAYLOAD_BYTES_MAX {
            return down(cx, key, Down::Broken(Breakage::NoRoute));
        }
        let (unanswered, bytes) = (self.unanswered(), self.unanswered_bytes);
        let load = self.loads.entry(key.0).or_default();
        let is_past_share = unanswered + load.unanswered * LINK_SHARE_DIVISOR >= UNANSWERED_MAX
            || bytes + load.unanswered_bytes * LINK_SHARE_DIVISOR >= UNANSWERED_BYTES_MAX;
        if is_past_share || load.streams >= STREAMS_PER_LINK_MAX || !allowance.take(cx.now.moment) {
            self.busy_total += 1;
            let is_crowded = unanswered > UNANSWERED_MAX / 2 || bytes > UNANSWERED_BYTES_MAX / 2;
            self.crowded_total += u64::from(is_past_share && is_crowded);
            return down(cx, key, Down::Broken(BUSY));
        }
        let rank = Rank::new(load.unanswered, onion.priority);
        let must_rest = load.habit.note_onion(cx.now.moment, cx.random);
        load.streams += 1;
        load.unanswered += 1;
        load.unanswered_bytes += onion.payload.len();
        self.unanswered_bytes += onion.payload.len();
        self.streams.insert(key, Stream::Asking(Asking::new(cx, onion, rank)));
        if must_rest { self.push_back(cx, key) } else { self.admit(cx, peers, key) }
    }

    pub fn note_lag(&mut self, link: LinkId, lag: Duration) {
        self.loads.entry(link).and_modify(|load| load.habit.lag = lag);
    }

    pub fn on_back(&mut self, cx: &mut Context<'_>, peers: &mut Peers, leg: Leg, frame: Back) {
        let trunk = (leg.0, leg.1.trunk());
        if let (Back::Reply { .. }, Some(congestion)) = (&frame, self.congested.get_mut(&leg.0)) {
            congestion.note_frame(cx.now.moment, leg.1);
        }
        match frame {
            Back::Queued if cx.network.roster.duty(cx.me) == Some(Duty::Read) => {
                self.on_delay(cx, peers, leg)
            }
            Back::Branch if cx.network.roster.duty(leg.0) == Some(Duty::Middle) => {
                let key = self.note_answer(cx, peers, trunk).map(|(key, _)| key);
                self.open_branch(cx, key, (leg.0, leg.1.branch()));
            }
            Back::Reply { sealed, last } if leg == trunk => self.on_reply(cx, peers, leg, sealed, last),
            Back::Reply { sealed, last } => self.hold(cx, leg, sealed, last),
            // No middle gets to hold up a write.
            Back::Queued => {}
            Back::Reset | Back::Busy | Back::Branch => self.leg_failed(cx, peers, leg),
        }
    }

    /// Returns the leg's stream and route. If the stream was still asking, that route has won.
    fn note_answer(&mut self, cx: &mut Context<'_>, peers: &mut Peers, leg: Leg) -> Option<(StreamKey, u8)> {
        let &Attempt { stream: key, route, sent_at, place } = self.legs.get(&leg)?;
        if let Some(Stream::Asking(asking)) = self.streams.get_mut(&key) {
            self.spare_timer.observe(
                asking.payload.len(),
                (self.running.at(cx.now.moment) - sent_at).saturating_sub(peers.round_trip(leg.0)),
            );
            asking.legs.retain(|&other| other != leg);
            self.spare_debt = (self.spare_debt - 1).max(-self.neighbours.count().cast_signed());
            peers.note_reply(leg.0, place);
            let flow = Flow::new(leg, OnionName::of(&asking.payload));
            let asked = self.streams.insert(key, Stream::Flowing(flow)).expect("found above");
            self.release(cx, key, asked);
        }
        Some((key, route))
    }

    /// The middle has replies for this leg, which wait for its link to this guard. It is heard once for each frame, so that
    /// it cannot hold a read up for ever.
    fn on_delay(&mut self, cx: &mut Context<'_>, peers: &mut Peers, leg: Leg) {
        let is_open = self.legs.contains_key(&leg) || self.branches.legs.contains_key(&leg);
        if is_open && self.congested.entry(leg.0).or_default().note_waiting(leg.1) {
            match self.note_answer(cx, peers, leg) {
                Some((key, _)) => down(cx, key, Down::Delayed),
                None => self.delay_branch(cx, leg),
            }
        }
    }

    fn on_reply(&mut self, cx: &mut Context<'_>, peers: &mut Peers, leg: Leg, sealed: Bytes, last: bool) {
        let Some((key, route)) = self.note_answer(cx, peers, leg) else { return };
        let Some(stream) = self.streams.get_mut(&key) else { return };
        let Stream::Flowing(flow) = stream else { return };
        if !flow.allows(sealed.len()) {
            return self.break_stream(cx, key, Breakage::Lost);
        }
        flow.queued_bytes += sealed.len() as u32;
        self.queued_bytes += sealed.len() as u64;
        if last {
            *stream = Stream::Ending(flow.queued_bytes);
            self.legs.remove(&leg);
        }
        down(cx, key, Down::Reply { route, sealed, last });
    }

    pub fn drained(&mut self, cx: &mut Context<'_>, key: StreamKey, bytes: u32) {
        let Some(stream) = self.streams.get_mut(&key) else { return };
        let bytes = bytes.min(stream.queued_bytes() as u32);
        self.queued_bytes -= u64::from(bytes);
        match stream {
            Stream::Asking(_) => {}
            Stream::Flowing(flow) => flow.drain(cx, bytes, self.congested.contains_key(&flow.leg.0)),
            Stream::Claiming(_, left) => *left -= bytes,
            Stream::Ending(left) => {
                *left -= bytes;
                if *left == 0 {
                    self.forget(cx, key);
                }
            }
        }
    }

    /// The worker has given a stream up, and will not claim what it has not claimed of its branch.
    pub fn cancel(&mut self, cx: &mut Context<'_>, key: StreamKey) {
        if let Some(&Stream::Flowing(Flow { onion, .. })) = self.streams.get(&key) {
            self.drop_if_never_claimed(cx, (key.0, onion));
        }
        self.forget(cx, key);
    }

    /// Drops a stream without a word to the worker.
    fn forget(&mut self, cx: &mut Context<'_>, key: StreamKey) {
        if let Some(stream) = self.streams.remove(&key) {
            self.loads.entry(key.0).and_modify(|load| load.streams -= 1);
            self.release(cx, key, stream);
        }
    }

    pub fn forget_link(&mut self, cx: &mut Context<'_>, link: LinkId) {
        while let Some((&key, _)) =
            self.streams.range((link, StreamId(0))..=(link, StreamId(u64::MAX))).next()
        {
            self.forget(cx, key);
        }
        self.drop_branches(cx, link);
        self.loads.remove(&link);
    }

    pub fn on_peer_lost(
        &mut self,
        cx: &mut Context<'_>,
        peers: &mut Peers,
        node: NodeId,
        still_connected: bool,
    ) {
        for leg in self.legs_with(node).collect::<Vec<_>>() {
            self.leg_failed(cx, peers, leg);
            if still_connected {
                forward(cx, leg, Forward::Close);
            }
        }
    }

    /// The link to close, if replies that workers are not taking have outgrown their limit.
    pub fn link_to_shed(&self) -> Option<LinkId> {
        if self.queued_bytes <= QUEUED_BYTES_MAX {
            return None;
        }
        let mut by_link = BTreeMap::<LinkId, u64>::new();
        self.streams
            .iter()
            .for_each(|((link, _), stream)| *by_link.entry(*link).or_insert(0) += stream.queued_bytes());
        self.branches.held_bytes().for_each(|(link, bytes)| *by_link.entry(link).or_insert(0) += bytes);
        let mut by_source = BTreeMap::new();
        by_link.iter().for_each(|(link, bytes)| *by_source.entry(link.source()).or_insert(0) += bytes);
        by_link
            .into_iter()
            .max_by_key(|&(link, bytes)| (by_source[&link.source()], bytes))
            .map(|(link, _)| link)
    }

    pub fn uses(&self, node: NodeId) -> bool {
        self.legs_with(node).next().is_some()
    }

    fn legs_with(&self, node: NodeId) -> impl Iterator<Item = Leg> {
        legs_with(&self.legs, node).chain(legs_with(&self.branches.legs, node))
    }

    pub fn unanswered(&self) -> usize {
        self.timers.len()
    }

    pub fn metrics(&self) -> [(&'static str, u64); 7] {
        [
            ("guard_streams", self.streams.len() as u64),
            ("guard_queued_bytes", self.queued_bytes),
            ("guard_circuits_opened_total", self.circuits_total),
            ("guard_spare_routes_total", self.spares_total),
            ("guard_onions_held_total", self.lines.joined_total),
            ("guard_waits_extended_total", self.excused_total),
            ("guard_onions_pushed_back_total", self.busy_total),
        ]
    }

    fn leg_failed(&mut self, cx: &mut Context<'_>, peers: &mut Peers, leg: Leg) {
        let Some(Attempt { stream: key, .. }) = self.legs.remove(&leg) else {
            return self.end_branch(cx, leg);
        };
        match self.streams.get_mut(&key) {
            Some(Stream::Asking(asking)) => {
                asking.legs.retain(|&other| other != leg);
                self.try_next_route(cx, peers, key);
            }
            _ => self.break_stream(cx, key, Breakage::Lost),
        }
    }

    fn break_stream(&mut self, cx: &mut Context<'_>, key: StreamKey, why: Breakage) {
        down(cx, key, Down::Broken(why));
        match self.streams.get(&key).map_or(0, Stream::queued_bytes) {
            0 => self.forget(cx, key),
            // What is queued still reaches the worker, so it still counts against the limits.
            queued => {
                let broken =
                    self.streams.insert(key, Stream::Ending(queued as u32)).expect("it has bytes queued");
                self.release(cx, key, broken);
                self.queued_bytes += queued;
            }
        }
    }

    /// Closes a stream's circuits, and gives back what it was counted for.
    fn release(&mut self, cx: &mut Context<'_>, key: StreamKey, stream: Stream) {
        self.queued_bytes -= stream.queued_bytes();
        let legs = match &stream {
            Stream::Asking(asking) => {
                self.timers.remove(&(asking.timer, key));
                asking.ticket.into_iter().for_each(|ticket| self.lines.leave(ticket));
                if let Some((_, number)) = asking.left {
                    self.throttle.note_end(number);
                    self.neighbours.note_end(self.running.at(cx.now.moment), number);
                }
                self.unanswered_bytes -= asking.payload.len();
                self.loads.entry(key.0).and_modify(|load| {
                    load.unanswered -= 1;
                    load.unanswered_bytes -= asking.payload.len();
                });
                &asking.legs[..]
            }
            Stream::Flowing(flow) => std::slice::from_ref(&flow.leg),
            &Stream::Claiming(onion, _) => return self.withdraw(cx, (key.0, onion), key.1),
            Stream::Ending(_) => &[],
        };
        for &leg in legs {
            if self.legs.remove(&leg).is_some() {
                forward(cx, leg, Forward::Close);
            }
        }
    }
}

fn down(cx: &mut Context<'_>, (link, stream): StreamKey, frame: Down) {
    cx.out.push(Action::Link(link, LinkAction::Down(stream, frame)));
}
