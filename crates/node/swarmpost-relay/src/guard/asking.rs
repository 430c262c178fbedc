//! An onion until its first reply: its wait for room at a middle, its routes, and what its worker is told meanwhile.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use swarmpost_base::{Moment, NodeId};
use swarmpost_map::Duty;
use swarmpost_service::{Context, stall_limit};
use swarmpost_wire::link::{Breakage, Down, Onion, Route};
use swarmpost_wire::peer::{CircuitId, Forward, Reach};

use super::{Attempt, Guard, Stream, StreamKey, UNANSWERED_BYTES_MAX, UNANSWERED_MAX, down};
use crate::circuits::{Leg, forward};
use crate::congestion::Congestion;
use crate::habit::REST_MS;
use crate::lines::{Gate, Rank, Ticket};
use crate::{NEVER, pace::work, peers::Peers};

/// Workers give up sooner. This only frees what a vanished one left behind.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(30);
/// Each answer earns one point and each timed spare costs this many, so overload cannot double itself.
const SPARE_COST: isize = 5;
const SPARE_DEBT_MAX: isize = 50 * SPARE_COST;
/// How soon an onion with no spare is looked at again: before its reader would ask anew. It is also the least that is
/// added to an announced wait, since a busy guard is itself late.
const REVIEW_AFTER: Duration = Duration::from_millis(700);
const REVIEW_GAP_MAX: Duration = Duration::from_millis(1500);
/// An excused onion is looked at again after this part of its age, so that its spare leaves soon after the excuse ends.
const LOOKS_PER_AGE: u32 = 8;
/// Waiting for the throttle costs less than asking again. No worker heeds a wait of over 20 s.
const THROTTLE_WAIT_MAX: Duration = Duration::from_secs(15);

pub struct Asking {
    pub payload: Bytes,
    rank: Rank,
    /// Routes not yet tried, with their places, last first.
    untried: Vec<(u8, Route)>,
    pub legs: Vec<Leg>,
    /// While it waits for room.
    pub ticket: Option<Ticket>,
    was_throttled: bool,
    /// When it first left, and its number among its neighbours.
    pub left: Option<(Moment, usize)>,
    /// No route is tried after this. Only a stall takes so long, and the mail may have come and gone meanwhile.
    stale_at: Moment,
    /// When its worker must next be told that it is excused.
    tell_at: Moment,
    pub timer: Moment,
}

impl Asking {
    pub fn new(cx: &Context<'_>, onion: Onion, rank: Rank) -> Self {
        let routes = onion.routes.into_iter().enumerate();
        Self {
            payload: onion.payload,
            rank,
            untried: routes.map(|(place, route)| (place as u8, route)).rev().collect(),
            legs: Vec::new(),
            ticket: None,
            was_throttled: false,
            left: None,
            stale_at: cx.now.moment + stall_limit(cx.network.roster.policy.retention),
            tell_at: Moment::default(),
            timer: NEVER,
        }
    }
}

impl Guard {
    /// Starts a new onion, unless it must wait for the throttle. A text never does.
    pub(super) fn admit(&mut self, cx: &mut Context<'_>, peers: &mut Peers, key: StreamKey) {
        let is_crowded = self.is_crowded();
        let Some(Stream::Asking(asking)) = self.streams.get_mut(&key) else { return };
        let rank = asking.rank;
        if rank.is_text() || self.throttle.has_room() && self.lines.work_ahead(Gate::Throttle, rank) == 0 {
            return self.start(cx, peers, key);
        }
        if is_crowded && !rank.is_urgent() {
            return self.push_back(cx, key);
        }
        asking.ticket = Some(self.lines.join(Gate::Throttle, rank, key, 1));
        asking.was_throttled = true;
        announce(cx, key, THROTTLE_WAIT_MAX + REVIEW_AFTER);
        self.set_timer(key, cx.now.moment + THROTTLE_WAIT_MAX);
    }

    fn is_crowded(&self) -> bool {
        self.unanswered() > UNANSWERED_MAX / 2 || self.unanswered_bytes > UNANSWERED_BYTES_MAX / 2
    }

    /// Sends an onion by its first route with room. If none has any, it waits for the first, or is pushed back.
    fn start(&mut self, cx: &mut Context<'_>, peers: &mut Peers, key: StreamKey) {
        let is_crowded = self.is_crowded();
        let Some(Stream::Asking(asking)) = self.streams.get_mut(&key) else { return };
        let (now, rank) = (cx.now.moment, asking.rank);
        if let [.., spare, first] = &mut asking.untried[..]
            && is_usable(cx, peers, self.reach, spare.1.middle)
            && peers.is_slower(cx, first.1.middle, spare.1.middle)
        {
            std::mem::swap(spare, first);
        }
        let usable = |(_, route): &(u8, Route)| is_usable(cx, peers, self.reach, route.middle);
        while asking.untried.pop_if(|route| !usable(route)).is_some() {}
        let is_free = |middle| {
            has_room(peers, &self.congested, middle, now, rank)
                && self.lines.work_ahead(Gate::Middle(middle), rank) == 0
        };
        let Some(first) = asking.untried.len().checked_sub(1) else {
            return self.try_next_route(cx, peers, key);
        };
        if let Some(free) = asking.untried.iter().rposition(|route| usable(route) && is_free(route.1.middle))
        {
            asking.untried.swap(free, first);
            return self.try_next_route(cx, peers, key);
        }
        let middle = asking.untried[first].1.middle;
        let wait = peers.wait_for(middle, now, self.lines.work_ahead(Gate::Middle(middle), rank));
        // A refusal costs a guard nearly as much as service. One makes a link rest, so what was on its way is still taken.
        let is_told = self.loads.get(&key.0).is_some_and(|load| load.habit.is_resting(now));
        // What waits for long must leave room for what is urgent.
        if wait > rank.wait_aim() && !is_told || is_crowded && !rank.is_urgent() {
            return self.push_back(cx, key);
        }
        asking.ticket = Some(self.lines.join(Gate::Middle(middle), rank, key, work(asking.payload.len())));
        announce(cx, key, rank.wait_max() + REVIEW_AFTER);
        self.set_timer(key, now + rank.wait_max());
    }

    /// Sends what there is room for and the spares that are due, and returns when the next is.
    pub fn run_timers(&mut self, cx: &mut Context<'_>, peers: &mut Peers) -> Moment {
        let now = cx.now.moment;
        self.congested.retain(|&middle, congestion| {
            let is_open = |leg| self.legs.contains_key(&leg) || self.branches.legs.contains_key(&leg);
            congestion.review(now, |circuit| is_open((middle, circuit)))
        });
        for middle in self.lines.middles() {
            let is_usable = is_usable(cx, peers, self.reach, middle);
            while let Some((rank, _)) = self.lines.first(Gate::Middle(middle))
                && (!is_usable || has_room(peers, &self.congested, middle, now, rank))
                && let Some(key) = self.take_first(Gate::Middle(middle))
            {
                if is_usable {
                    self.try_next_route(cx, peers, key);
                } else {
                    self.start(cx, peers, key);
                }
            }
        }
        while let Some(&(_, key)) = self.timers.first().filter(|(at, _)| *at <= cx.now.moment) {
            self.review(cx, peers, key);
        }
        self.throttle.expire(cx.now.moment);
        while self.throttle.has_room()
            && let Some(key) = self.take_first(Gate::Throttle)
        {
            self.start(cx, peers, key);
        }
        let wake = self.timers.first().map_or(NEVER, |&(at, _)| at);
        let wake = self.congested.values().map(Congestion::next_review).fold(wake, Moment::min);
        wake.min(self.throttle.next_expiry()).min(self.expire_branches(cx))
    }

    fn take_first(&mut self, gate: Gate) -> Option<StreamKey> {
        let (_, key) = self.lines.first(gate)?;
        let Some(Stream::Asking(asking)) = self.streams.get_mut(&key) else { return None };
        self.lines.leave(asking.ticket.take()?);
        Some(key)
    }

    fn review(&mut self, cx: &mut Context<'_>, peers: &mut Peers, key: StreamKey) {
        let Some(Stream::Asking(asking)) = self.streams.get_mut(&key) else {
            unreachable!("timers end with the asking")
        };
        let Some((left_at, number)) = asking.left else { return self.push_back(cx, key) };
        let now = cx.now.moment;
        // A middle that says nothing at all may have died, and then the spare is needed however slow the rest is.
        let is_heard = asking.legs.iter().any(|&(middle, _)| peers.has_spoken_since(middle, left_at));
        if (is_heard || asking.untried.is_empty()) && self.neighbours.excuse(self.running.at(now), number) {
            let age = (now - left_at).max(REVIEW_AFTER);
            if asking.tell_at <= now {
                let gap = age.min(REVIEW_GAP_MAX);
                asking.tell_at = now + gap;
                self.excused_total += 1;
                announce(cx, key, gap + REVIEW_AFTER);
            }
            let look_at = asking.tell_at.min(now + age / LOOKS_PER_AGE);
            return self.set_timer(key, look_at);
        }
        if asking.untried.is_empty() {
            return match left_at + ANSWER_WAIT_MAX {
                end if end <= now => self.break_stream(cx, key, Breakage::Lost),
                end => self.set_timer(key, end),
            };
        }
        asking.legs.iter().for_each(|&(middle, _)| peers.time(cx, middle));
        let is_free =
            |(_, route): &(u8, Route)| has_room(peers, &self.congested, route.middle, now, asking.rank);
        if self.spare_debt >= SPARE_DEBT_MAX || !asking.untried.iter().any(is_free) {
            asking.untried.clear();
        } else {
            self.spare_debt += SPARE_COST;
        }
        self.try_next_route(cx, peers, key);
    }

    /// Sends the payload by the next usable route. With none left, waits for those under way or gives up.
    pub(super) fn try_next_route(&mut self, cx: &mut Context<'_>, peers: &mut Peers, key: StreamKey) {
        let Some(Stream::Asking(asking)) = self.streams.get_mut(&key) else { return };
        let now = cx.now.moment;
        if now >= asking.stale_at {
            asking.untried.clear();
        }
        let mut wait = REVIEW_AFTER;
        let usable = |(_, route): &(u8, Route)| is_usable(cx, peers, self.reach, route.middle);
        if let Some((route, Route { middle, header })) =
            std::iter::from_fn(|| asking.untried.pop()).find(usable)
        {
            self.circuits_total += 1;
            let leg = (middle, CircuitId(self.circuit_base + self.circuits_total));
            asking.legs.push(leg);
            peers.expect(middle, now);
            self.congested.entry(middle).and_modify(Congestion::note_start);
            let is_hedge = asking.legs.len() > 1;
            forward(cx, leg, Forward::Open { header, payload: asking.payload.clone(), is_hedge });
            let sent_at = self.running.at(now);
            let number = asking.left.is_none().then(|| self.neighbours.note_departure(sent_at, key.0));
            let is_timed = number.is_some_and(|number| self.throttle.note_departure(now, number));
            let place = peers.note_onion(cx, middle, work(asking.payload.len()), is_timed);
            self.legs.insert(leg, Attempt { stream: key, route, sent_at, place });
            let late_after = peers.round_trip(middle) + self.spare_timer.wait(asking.payload.len());
            if !asking.untried.is_empty() {
                wait = late_after;
            }
            if let Some(number) = number {
                asking.left = Some((now, number));
                let was_told_of_long_wait =
                    asking.was_throttled || asking.timer != NEVER && !asking.rank.is_urgent();
                if !asking.untried.is_empty() || was_told_of_long_wait {
                    announce(cx, key, wait);
                } else if route > 0 {
                    // The worker gave a spare, and so takes a lack of this receipt for a lost onion.
                    announce(cx, key, late_after);
                }
            } else {
                self.spares_total += 1;
                down(cx, key, Down::Spare);
            }
        } else if asking.legs.is_empty() {
            let why = if asking.left.is_some() { Breakage::Lost } else { Breakage::NoRoute };
            return self.break_stream(cx, key, why);
        }
        self.set_timer(key, now + wait);
    }

    pub(super) fn push_back(&mut self, cx: &mut Context<'_>, key: StreamKey) {
        self.busy_total += 1;
        self.crowded_total += 1;
        self.loads.entry(key.0).and_modify(|load| load.habit.rest(cx.now.moment));
        self.break_stream(cx, key, Breakage::Busy { retry_after_ms: REST_MS });
    }

    fn set_timer(&mut self, key: StreamKey, at: Moment) {
        if let Some(Stream::Asking(asking)) = self.streams.get_mut(&key) {
            self.timers.remove(&(std::mem::replace(&mut asking.timer, at), key));
            self.timers.insert((at, key));
        }
    }
}

/// A worker cannot use a guard to reach anything but a middle. One that reaches nothing would say that the swarm is out, and
/// the worker would believe it.
fn is_usable(cx: &Context<'_>, peers: &Peers, own_reach: Reach, node: NodeId) -> bool {
    let is_dead_end = peers.reach(node) == Reach::Nothing && own_reach > Reach::Nothing;
    cx.network.roster.duty(node) == Some(Duty::Middle) && peers.usable(node) && !is_dead_end
}

/// Whether a middle has room for the onion, and the way back from it for the replies.
fn has_room(
    peers: &Peers,
    congested: &BTreeMap<NodeId, Congestion>,
    middle: NodeId,
    now: Moment,
    rank: Rank,
) -> bool {
    peers.has_room(middle, now) && congested.get(&middle).is_none_or(|congestion| congestion.has_room(rank))
}

/// Tells the worker not to ask again for so long.
fn announce(cx: &mut Context<'_>, key: StreamKey, wait: Duration) {
    down(cx, key, Down::Taken { spare_after_ms: wait.as_millis().try_into().unwrap_or(u16::MAX) });
}
