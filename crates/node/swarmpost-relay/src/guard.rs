//! The first hop: passes each onion to a middle, fails over to its spare routes, and paces replies to the worker's link.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use swarmpost_base::limits::{CIRCUIT_WINDOW_BYTES, PAYLOAD_BYTES_MAX, REPLY_FRAME_BYTES_MAX, ROUTES_MAX};
use swarmpost_base::{Moment, NodeId};
use swarmpost_map::Duty;
use swarmpost_service::{Action, Context, LinkAction, stall_limit};
use swarmpost_wire::link::{Breakage, Down, LinkId, Onion, Route, StreamId};
use swarmpost_wire::peer::{Back, CircuitId, Forward, Reach};

use crate::circuits::{Leg, forward, legs_with};
use crate::{NEVER, links::Allowance, peers::Peers, spare_timer::SpareTimer};

/// A worker opens 512 at most, and some that it has given up may not have ended here.
const STREAMS_PER_LINK_MAX: usize = 768;
const UNANSWERED_MAX: usize = 32_768;
const UNANSWERED_BYTES_MAX: usize = 64 << 20;
/// A link may have only this part of what is left free of those two, so a few links leave room for the rest.
const LINK_SHARE_DIVISOR: usize = 4;
/// Past this, the source with the most waiting loses its fullest link, so slow readers cannot exhaust the relay.
const QUEUED_BYTES_MAX: u64 = 512 << 20;
const WINDOW_BYTES_MAX: u32 = 2 << 20;
const CREDIT_STEP_BYTES: u32 = 32 * 1024;
const BUSY: Breakage = Breakage::Busy { retry_after_ms: 250 };
/// Workers give up sooner. This only frees what a vanished one left behind.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(30);
/// Each onion earns one point and each timed spare costs this many, so overload cannot double itself.
const SPARE_COST: u32 = 5;
const SPARE_DEBT_MAX: u32 = 50 * SPARE_COST;

type StreamKey = (LinkId, StreamId);

#[derive(Default)]
pub struct Guard {
    streams: BTreeMap<StreamKey, Stream>,
    loads: BTreeMap<LinkId, Load>,
    legs: BTreeMap<Leg, Attempt>,
    timers: BTreeSet<(Moment, StreamKey)>,
    spare_timer: SpareTimer,
    spare_debt: u32,
    unanswered_bytes: usize,
    queued_bytes: u64,
    circuit_base: u64,
    circuits_total: u64,
    spares_total: u64,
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
}

struct Attempt {
    stream: StreamKey,
    route: u8,
    sent_at: Moment,
}

enum Stream {
    Asking(Asking),
    Flowing(Flow),
    /// The last reply is with the transport, which has yet to take this many bytes.
    Ending(u32),
}

struct Asking {
    payload: Bytes,
    /// Routes not yet tried, with their places, last first.
    untried: Vec<(u8, Route)>,
    legs: Vec<Leg>,
    has_left: bool,
    /// No route is tried after this. Only a stall takes so long, and the mail may have come and gone meanwhile.
    stale_at: Moment,
    timer: Moment,
}

struct Flow {
    leg: Leg,
    window_bytes: u32,
    queued_bytes: u32,
    /// Drained, but not yet given back as credit.
    owed_bytes: u32,
    /// Drained since the window last grew.
    drained_bytes: u32,
}

impl Stream {
    fn queued_bytes(&self) -> u64 {
        match self {
            Self::Asking(_) => 0,
            Self::Flowing(Flow { queued_bytes, .. }) | Self::Ending(queued_bytes) => (*queued_bytes).into(),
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
        load.streams += 1;
        load.unanswered += 1;
        load.unanswered_bytes += onion.payload.len();
        self.spare_debt = self.spare_debt.saturating_sub(1);
        self.unanswered_bytes += onion.payload.len();
        let untried =
            onion.routes.into_iter().enumerate().map(|(place, route)| (place as u8, route)).rev().collect();
        let stale_at = cx.now.moment + stall_limit(cx.network.roster.policy.retention);
        let asking = Asking {
            payload: onion.payload,
            untried,
            legs: Vec::new(),
            has_left: false,
            stale_at,
            timer: NEVER,
        };
        self.streams.insert(key, Stream::Asking(asking));
        self.try_next_route(cx, peers, key);
    }

    pub fn on_back(&mut self, cx: &mut Context<'_>, peers: &mut Peers, leg: Leg, frame: Back) {
        let Back::Reply { sealed, last } = frame else { return self.leg_failed(cx, peers, leg) };
        let Some(&Attempt { stream: key, route, sent_at }) = self.legs.get(&leg) else { return };
        if let Some(Stream::Asking(asking)) = self.streams.get_mut(&key) {
            self.spare_timer.observe(
                asking.payload.len(),
                (cx.now.moment - sent_at).saturating_sub(peers.round_trip(leg.0)),
            );
            asking.legs.retain(|&other| other != leg);
            let flow = Flow {
                leg,
                window_bytes: CIRCUIT_WINDOW_BYTES,
                queued_bytes: 0,
                owed_bytes: 0,
                drained_bytes: 0,
            };
            let asked = self.streams.insert(key, Stream::Flowing(flow)).expect("found above");
            self.release(cx, key, asked);
        }
        let Some(stream) = self.streams.get_mut(&key) else { return };
        let Stream::Flowing(flow) = stream else { return };
        // A member may finish the frame that uses up its credit, and a middle may add its own last word.
        if sealed.len() > REPLY_FRAME_BYTES_MAX
            || flow.queued_bytes > flow.window_bytes + REPLY_FRAME_BYTES_MAX as u32
        {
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
            Stream::Flowing(flow) => flow.drain(cx, bytes),
            Stream::Ending(left) => {
                *left -= bytes;
                if *left == 0 {
                    self.forget(cx, key);
                }
            }
        }
    }

    /// Drops a stream without a word to the worker.
    pub fn forget(&mut self, cx: &mut Context<'_>, key: StreamKey) {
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
        self.loads.remove(&link);
    }

    pub fn on_peer_lost(
        &mut self,
        cx: &mut Context<'_>,
        peers: &mut Peers,
        node: NodeId,
        still_connected: bool,
    ) {
        for leg in legs_with(&self.legs, node).collect::<Vec<_>>() {
            self.leg_failed(cx, peers, leg);
            if still_connected {
                forward(cx, leg, Forward::Close);
            }
        }
    }

    /// Sends the spares that are due, and returns when the next is.
    pub fn run_timers(&mut self, cx: &mut Context<'_>, peers: &mut Peers) -> Moment {
        while let Some(&(at, key)) = self.timers.first() {
            if at > cx.now.moment {
                return at;
            }
            let Some(Stream::Asking(asking)) = self.streams.get_mut(&key) else {
                unreachable!("timers end with the asking")
            };
            if asking.untried.is_empty() {
                self.break_stream(cx, key, Breakage::Lost);
                continue;
            }
            if self.spare_debt >= SPARE_DEBT_MAX {
                asking.untried.clear();
            } else {
                self.spare_debt += SPARE_COST;
            }
            self.try_next_route(cx, peers, key);
        }
        NEVER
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
        let mut by_source = BTreeMap::new();
        by_link.iter().for_each(|(link, bytes)| *by_source.entry(link.source()).or_insert(0) += bytes);
        by_link
            .into_iter()
            .max_by_key(|&(link, bytes)| (by_source[&link.source()], bytes))
            .map(|(link, _)| link)
    }

    pub fn uses(&self, node: NodeId) -> bool {
        legs_with(&self.legs, node).next().is_some()
    }

    pub fn unanswered(&self) -> usize {
        self.timers.len()
    }

    pub fn metrics(&self) -> [(&'static str, u64); 5] {
        [
            ("guard_streams", self.streams.len() as u64),
            ("guard_queued_bytes", self.queued_bytes),
            ("guard_circuits_opened_total", self.circuits_total),
            ("guard_spare_routes_total", self.spares_total),
            ("guard_onions_pushed_back_total", self.busy_total),
        ]
    }

    /// Sends the payload by the next usable route. With none left, waits for those under way or gives up.
    fn try_next_route(&mut self, cx: &mut Context<'_>, peers: &mut Peers, key: StreamKey) {
        let Some(Stream::Asking(asking)) = self.streams.get_mut(&key) else { return };
        let now = cx.now.moment;
        if now >= asking.stale_at {
            asking.untried.clear();
        }
        let mut wait = ANSWER_WAIT_MAX;
        // Such a middle would say that the swarm is out, and the worker would believe it.
        let is_dead_end = |middle| peers.reach(middle) == Reach::Nothing && self.reach > Reach::Nothing;
        let usable = |&(_, Route { middle, .. }): &(u8, Route)| {
            may_be_middle(cx, middle) && peers.usable(middle) && !is_dead_end(middle)
        };
        if let Some((route, Route { middle, header })) =
            std::iter::from_fn(|| asking.untried.pop()).find(usable)
        {
            self.circuits_total += 1;
            let leg = (middle, CircuitId(self.circuit_base + self.circuits_total));
            self.legs.insert(leg, Attempt { stream: key, route, sent_at: now });
            asking.legs.push(leg);
            peers.expect(middle, now);
            let is_hedge = asking.legs.len() > 1;
            forward(cx, leg, Forward::Open { header, payload: asking.payload.clone(), is_hedge });
            if !asking.untried.is_empty() {
                wait = peers.round_trip(middle) + self.spare_timer.wait(asking.payload.len());
            }
            if std::mem::replace(&mut asking.has_left, true) {
                self.spares_total += 1;
                down(cx, key, Down::Spare);
            } else if !asking.untried.is_empty() {
                down(
                    cx,
                    key,
                    Down::Taken { spare_after_ms: wait.as_millis().try_into().unwrap_or(u16::MAX) },
                );
            }
        } else if asking.legs.is_empty() {
            let why = if asking.has_left { Breakage::Lost } else { Breakage::NoRoute };
            return self.break_stream(cx, key, why);
        }
        self.timers.remove(&(asking.timer, key));
        asking.timer = now + wait;
        self.timers.insert((asking.timer, key));
    }

    fn leg_failed(&mut self, cx: &mut Context<'_>, peers: &mut Peers, leg: Leg) {
        let Some(Attempt { stream: key, .. }) = self.legs.remove(&leg) else { return };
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
                self.unanswered_bytes -= asking.payload.len();
                self.loads.entry(key.0).and_modify(|load| {
                    load.unanswered -= 1;
                    load.unanswered_bytes -= asking.payload.len();
                });
                &asking.legs[..]
            }
            Stream::Flowing(flow) => std::slice::from_ref(&flow.leg),
            Stream::Ending(_) => &[],
        };
        for &leg in legs {
            if self.legs.remove(&leg).is_some() {
                forward(cx, leg, Forward::Close);
            }
        }
    }
}

impl Flow {
    fn drain(&mut self, cx: &mut Context<'_>, bytes: u32) {
        self.queued_bytes -= bytes;
        self.owed_bytes += bytes;
        self.drained_bytes = self.drained_bytes.saturating_add(bytes);
        // A link that has emptied its queue after taking a whole window is waiting for the member, so the window doubles.
        if self.queued_bytes == 0 && self.drained_bytes >= self.window_bytes {
            let growth = self.window_bytes.min(WINDOW_BYTES_MAX - self.window_bytes);
            self.window_bytes += growth;
            self.owed_bytes += growth;
            self.drained_bytes = 0;
        }
        if self.owed_bytes >= CREDIT_STEP_BYTES {
            forward(cx, self.leg, Forward::Credit(std::mem::take(&mut self.owed_bytes)));
        }
    }
}

/// A worker cannot use a guard to reach anything else.
fn may_be_middle(cx: &Context<'_>, node: NodeId) -> bool {
    cx.network.roster.duty(node) == Some(Duty::Middle)
}

fn down(cx: &mut Context<'_>, (link, stream): StreamKey, frame: Down) {
    cx.out.push(Action::Link(link, LinkAction::Down(stream, frame)));
}
