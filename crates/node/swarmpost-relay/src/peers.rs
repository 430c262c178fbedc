//! Which nodes are worth sending to. Until one is lost, only those with circuits are pinged, and one member of each
//! quiet swarm.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swarmpost_base::{Moment, NodeId};
use swarmpost_map::NodeRole;
use swarmpost_service::Context;
use swarmpost_wire::peer::{PeerFrame, Reach};

use crate::{NEVER, delays::Delays, lateness::Lateness, pace::Pace, role_of};

const CHECK_EVERY: Duration = Duration::from_millis(250);
/// A node that owes a reply is pinged after this much silence.
const PING_AFTER_OWING: Duration = Duration::from_millis(600);
/// One that only carries subscriptions, after this much.
const PING_AFTER_IDLE: Duration = Duration::from_secs(2);
/// A ping unanswered for this long steers new circuits away.
const AVOID_AFTER: Duration = Duration::from_millis(1200);
/// A node's circuits are dropped when nothing has come that it wrote in so long, so that their readers have new mail within 5 s.
const DROP_AFTER: Duration = Duration::from_millis(3500);
/// So many pings leave on time even in a crowded fleet, to learn whether it still is.
const TIMINGS_PER_CHECK: u32 = 4;
/// Anything longer is taken for a queue, even if the peer has never been quicker.
const ROUND_TRIP_MAX: Duration = Duration::from_millis(300);
/// A middle whose pongs are this much later than another's is passed over. Less would not be worth an uneven load.
const SLOWER_BY: Duration = Duration::from_millis(300);
/// A middle that may be slow is timed this often, and a timing counts for a few such gaps.
const TIMING_GAP: Duration = Duration::from_secs(1);
const TIMING_LIFE: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct Peers {
    all: BTreeMap<NodeId, Peer>,
    watched: BTreeSet<NodeId>,
    checked_at: Moment,
    /// Whether anything that [`crate::reach`] depends on has changed.
    pub has_changed: bool,
    /// Those that no roll call has heard of yet.
    pub lost: Vec<NodeId>,
    pub delays: Delays,
}

#[derive(Default)]
struct Peer {
    is_connected: bool,
    avoided: bool,
    /// Whether it is a member that has said that it has no quorum.
    is_isolated: bool,
    /// What it has said, if it is a middle.
    reach: Reach,
    /// Whether it has told its reach, or has been asked.
    is_reach_settled: bool,
    /// When it wrote what was last heard, or began to be watched.
    quiet_since: Moment,
    lateness: Lateness,
    /// How late its last frame came.
    lag: Duration,
    heard_at: Moment,
    owing_since: Option<Moment>,
    /// When the ping was sent that nothing has followed yet.
    pinged_at: Option<Moment>,
    pace: Pace,
    round_trip: Option<Duration>,
    /// When it was last pinged to be timed.
    timed_at: Option<Moment>,
    /// When its last pong came, and how late.
    delay: (Moment, Duration),
}

impl Peer {
    fn ping(&mut self, cx: &mut Context<'_>, node: NodeId) {
        self.pinged_at = Some(cx.now.moment);
        self.pace.note_ping(cx.now.moment);
        cx.send(node, PeerFrame::Ping);
    }
}

impl Peers {
    pub fn usable(&self, node: NodeId) -> bool {
        self.all.get(&node).is_none_or(|peer| !peer.avoided)
    }

    /// As [`Peers::usable`], but not while the first dial is still under way.
    pub fn is_heard(&self, node: NodeId) -> bool {
        self.all.get(&node).is_some_and(|peer| peer.is_connected && !peer.avoided)
    }

    pub fn is_isolated(&self, member: NodeId) -> bool {
        self.all.get(&member).is_some_and(|peer| peer.is_isolated)
    }

    pub fn set_isolated(&mut self, member: NodeId, is_isolated: bool) {
        self.all.entry(member).or_default().is_isolated = is_isolated;
        self.lost.extend(is_isolated.then_some(member));
        self.has_changed = true;
    }

    pub fn reach(&self, middle: NodeId) -> Reach {
        self.all.get(&middle).map(|peer| peer.reach).unwrap_or_default()
    }

    pub fn set_reach(&mut self, middle: NodeId, reach: Reach) {
        let peer = self.all.entry(middle).or_default();
        (peer.reach, peer.is_reach_settled) = (reach, true);
        self.has_changed = true;
    }

    /// Asks a middle for its reach, once on each connection, unless it has told it. What a middle says before this node has
    /// become a guard is lost.
    pub fn ask_reach(&mut self, cx: &mut Context<'_>, middle: NodeId) {
        let peer = self.all.get_mut(&middle).filter(|peer| peer.is_connected);
        if peer.is_some_and(|peer| !std::mem::replace(&mut peer.is_reach_settled, true)) {
            cx.send(middle, PeerFrame::Reach(Reach::Most));
        }
    }

    /// Asks whether `node` is there, unless that has been asked.
    pub fn call(&mut self, cx: &mut Context<'_>, node: NodeId) {
        let peer = self.all.entry(node).or_default();
        if peer.pinged_at.is_none() {
            peer.ping(cx, node);
        }
        self.watch(node, cx.now.moment);
    }

    /// Whether `node` has not been heard since it was asked.
    pub fn is_missing(&self, node: NodeId) -> bool {
        self.all.get(&node).is_some_and(|peer| peer.avoided || peer.pinged_at.is_some())
    }

    pub fn heard_at(&self, node: NodeId) -> Moment {
        self.all.get(&node).map(|peer| peer.heard_at).unwrap_or_default()
    }

    /// The least round trip seen to `node`, or zero.
    pub fn round_trip(&self, node: NodeId) -> Duration {
        self.all.get(&node).and_then(|peer| peer.round_trip).unwrap_or_default()
    }

    /// A circuit to `node` has been opened, so it owes a reply.
    pub fn expect(&mut self, node: NodeId, now: Moment) {
        self.all.entry(node).or_default().owing_since.get_or_insert(now);
        self.watch(node, now);
    }

    /// An onion has just been sent to `middle`. Returns its place, for [`Peers::note_reply`].
    pub fn note_onion(&mut self, cx: &mut Context<'_>, middle: NodeId, work: u64, is_timed: bool) -> u64 {
        let pace = &mut self.all.entry(middle).or_default().pace;
        let place = pace.note_onion(work);
        if is_timed || pace.wants_ping(cx.now.moment) {
            pace.note_ping(cx.now.moment);
            cx.send(middle, PeerFrame::Ping);
        }
        place
    }

    /// Pings a middle that may be slow. A late reply cannot show that, since it may be the member's fault.
    pub fn time(&mut self, cx: &mut Context<'_>, middle: NodeId) {
        let (peer, now) = (self.all.entry(middle).or_default(), cx.now.moment);
        if peer.timed_at.is_none_or(|at| now >= at + TIMING_GAP) {
            peer.timed_at = Some(now);
            peer.pace.note_ping(now);
            cx.send(middle, PeerFrame::Ping);
        }
    }

    /// Whether `middle` is much slower than `other`. Both are timed while it is late, since this guard may be the cause.
    pub fn is_slower(&mut self, cx: &mut Context<'_>, middle: NodeId, other: NodeId) -> bool {
        let [late, others] = [middle, other].map(|node| {
            let timing = self.all.get(&node).map(|peer| peer.delay);
            timing.filter(|&(at, _)| cx.now.moment < at + TIMING_LIFE).unwrap_or_default().1
        });
        if late > SLOWER_BY {
            [middle, other].into_iter().for_each(|node| self.time(cx, node));
        }
        late > others + SLOWER_BY
    }

    pub fn note_reply(&mut self, middle: NodeId, place: u64) {
        self.all.entry(middle).or_default().pace.note_reply(place);
    }

    pub fn has_room(&self, middle: NodeId, now: Moment) -> bool {
        self.all.get(&middle).is_none_or(|peer| peer.pace.has_room(now))
    }

    /// See [`Pace::wait_for`].
    pub fn wait_for(&self, middle: NodeId, now: Moment, work: u64) -> Duration {
        self.all.get(&middle).map(|peer| peer.pace.wait_for(now, work)).unwrap_or_default()
    }

    /// Whether `node` has sent anything that it wrote after `at`.
    pub fn has_spoken_since(&self, node: NodeId, at: Moment) -> bool {
        self.usable(node)
            && self.all.get(&node).is_some_and(|peer| peer.heard_at > at + self.round_trip(node))
    }

    /// A circuit depends on `node`.
    pub fn watch(&mut self, node: NodeId, now: Moment) {
        if self.watched.is_empty() {
            self.checked_at = now;
        }
        if self.watched.insert(node) {
            self.all.entry(node).or_default().quiet_since = now;
        }
    }

    pub fn heard(&mut self, node: NodeId, now: Moment, frame: &PeerFrame) {
        let peer = self.all.entry(node).or_default();
        if let PeerFrame::Stamp(stamp) = *frame {
            return peer.lateness.note_stamp(now, Moment(stamp));
        }
        if *frame == PeerFrame::Pong
            && let Some(took) = peer.pace.note_pong(now)
        {
            peer.lateness.note_pong(now, took);
            let least = peer.round_trip.unwrap_or(Duration::MAX).min(ROUND_TRIP_MAX);
            peer.delay = (now, took.saturating_sub(least));
            self.delays.note(node, now, peer.delay.1);
            peer.round_trip = Some(peer.round_trip.unwrap_or(AVOID_AFTER).min(took));
        }
        peer.lag = if frame.is_stamped() { peer.lateness.at(now) } else { Duration::ZERO };
        // To a follower, a node whose frames take so long is as good as dead.
        if peer.lag >= DROP_AFTER && peer.lag >= DROP_AFTER + self.delays.slack(now) {
            return;
        }
        self.has_changed |= peer.avoided;
        peer.heard_at = now;
        peer.quiet_since = peer.quiet_since.max(Moment(now.0 - peer.lag.as_micros() as u64));
        (peer.avoided, peer.owing_since, peer.pinged_at) = (false, None, None);
    }

    pub fn up(&mut self, cx: &mut Context<'_>, node: NodeId) {
        self.has_changed = true;
        let peer = self
            .all
            .entry(node)
            .insert_entry(Peer { is_connected: true, quiet_since: cx.now.moment, ..Peer::default() })
            .into_mut();
        if role_of(cx, node) == Some(NodeRole::Relay) {
            peer.ping(cx, node);
        }
    }

    pub fn down(&mut self, node: NodeId) {
        self.has_changed = true;
        self.lost.extend(self.usable(node).then_some(node));
        self.all.insert(node, Peer { avoided: true, ..Peer::default() });
        self.watched.remove(&node);
    }

    pub fn keep(&mut self, admitted: impl Fn(NodeId) -> bool) {
        self.all.retain(|&node, _| admitted(node) || self.watched.contains(&node));
    }

    pub fn next_check(&self) -> Moment {
        if self.watched.is_empty() { NEVER } else { self.checked_at + CHECK_EVERY }
    }

    /// Pings quiet nodes, and returns those whose circuits should be dropped.
    pub fn check(&mut self, cx: &mut Context<'_>, in_use: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
        let now = cx.now.moment;
        let mut silent = Vec::new();
        if now < self.next_check() {
            return silent;
        }
        // If this node was itself stalled, the answers may be waiting unread.
        let stalled = now - self.next_check() > PING_AFTER_OWING;
        self.checked_at = now;
        let (slack, mut timings) = (self.delays.slack(now), TIMINGS_PER_CHECK);
        let waited = |since: Moment| (now - since).saturating_sub(slack);
        self.watched.retain(|&node| {
            let peer = self.all.entry(node).or_default();
            let was_avoided = peer.avoided;
            if stalled {
                (peer.lateness, peer.lag) = Default::default();
            }
            match peer.pinged_at {
                Some(_) if stalled => peer.pinged_at = Some(now),
                // A pong would be as late as the rest, so it is not waited for.
                Some(at)
                    if waited(at) + peer.lag >= AVOID_AFTER && waited(peer.quiet_since) >= DROP_AFTER =>
                {
                    (peer.avoided, peer.quiet_since) = (true, now);
                    silent.extend(in_use(node).then_some(node));
                    peer.ping(cx, node);
                }
                Some(at) => peer.avoided |= waited(at) >= AVOID_AFTER,
                None if peer.owing_since.is_some_and(|since| waited(since) >= PING_AFTER_OWING) => {
                    peer.ping(cx, node)
                }
                None if timings > 0
                    && peer.owing_since.is_some_and(|since| now - since >= PING_AFTER_OWING) =>
                {
                    timings -= 1;
                    peer.ping(cx, node)
                }
                None if peer.owing_since.is_some() => {}
                None if !in_use(node) => return false,
                None if waited(peer.quiet_since) >= PING_AFTER_IDLE => peer.ping(cx, node),
                None => {}
            }
            if peer.avoided && !was_avoided {
                self.has_changed = true;
                self.lost.push(node);
            }
            true
        });
        silent
    }
}
