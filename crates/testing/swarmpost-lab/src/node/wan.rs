//! The network between hosts, as one node meets it: round trips, and partitions that behave as TCP makes them.
//!
//! Delay is added on arrival, so a frame that has left still arrives if its sender dies. A partition is kept by the nodes
//! inside it, both ways, so nobody outside needs to be told. It stalls connections and loses nothing, until one has been
//! stalled so long that TCP would give up.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, VecDeque},
    io,
    sync::Arc,
    time::Duration,
};

use swarmpost_base::{Moment, NodeId, PublicKey, Random, codec::encoded_len};
use swarmpost_service::{Action, CallId, Event, Peers};
use swarmpost_wire::peer::Channel;

use super::Degradation;
use super::control::{Partition, Setting};
use crate::scenario::Span;

/// How long a connection makes no progress before it is reset: the longest user timeout on nodes' real sockets.
const STALL_MAX: Duration = Duration::from_secs(15);
/// The round trips that TCP and TLS take before a connection carries anything.
const HANDSHAKE_ROUND_TRIPS: u32 = 2;
/// How often a stalled node looks whether its partition has healed.
const HEAL_CHECK: Duration = Duration::from_millis(10);
const RTT_IN_SITE_SECONDS: f64 = 0.001;

pub struct Wan {
    /// Each planned node's number, and half the round trip to it.
    planned: HashMap<PublicKey, (usize, Duration)>,
    peers: Option<Arc<Peers>>,
    pub partitions: Vec<Partition>,
    pub degradations: Vec<Degradation>,
    random: Random,
    /// Frames that degraded links hold back, each behind the last, and until when.
    leaving: BTreeMap<(NodeId, bool), VecDeque<(Moment, Action)>>,
    /// Events on their way in, by arrival and then by order.
    in_flight: BTreeMap<(Moment, u64), Event>,
    events_total: u64,
    last_arrival: HashMap<NodeId, Moment>,
    stalls: BTreeMap<NodeId, Stall>,
    /// The delay that each open call's answer will get.
    calls: HashMap<CallId, Duration>,
    /// Whether the driver's table lacks peers whose connections were just reset.
    table_is_cut: bool,
}

/// What waits on one connection that crosses a partition.
struct Stall {
    since: Moment,
    outgoing: Vec<Action>,
    incoming: VecDeque<Event>,
}

impl Wan {
    pub fn new(setting: &Setting) -> Self {
        let host = |node: usize| setting.nodes[node].1;
        let place = |node: usize| setting.sites.get(node).copied().unwrap_or(host(node));
        let delay = |node: usize| {
            let (here, there) = (place(setting.me), place(node));
            let pair = (here.min(there) << 32) | here.max(there);
            let rtt = if host(node) == host(setting.me) {
                0.0
            } else if here == there {
                RTT_IN_SITE_SECONDS
            } else {
                Span { low: setting.rtt.0, high: setting.rtt.1 }.draw(&mut setting.seed.random("rtt", pair))
            };
            Duration::from_secs_f64(rtt / 2.0)
        };
        Self {
            planned: setting
                .nodes
                .iter()
                .enumerate()
                .map(|(node, &(key, _))| (key, (node, delay(node))))
                .collect(),
            peers: None,
            partitions: Vec::new(),
            degradations: Vec::new(),
            random: setting.seed.random("losses", setting.me),
            leaving: BTreeMap::new(),
            in_flight: BTreeMap::new(),
            events_total: 0,
            last_arrival: HashMap::new(),
            stalls: BTreeMap::new(),
            calls: HashMap::new(),
            table_is_cut: false,
        }
    }

    /// Takes an event from the driver. Returns it if it did not cross the network.
    pub fn receive(&mut self, now: Moment, event: Event) -> Option<Event> {
        let arrival = match &event {
            Event::Peer(peer, _) | Event::PeerUp(peer) | Event::PeerDown(peer) => {
                let bytes = if let Event::Peer(_, frame) = &event { encoded_len(frame) } else { 0 };
                let delay = self.delay(self.key_of(*peer)) + self.extra_wait(self.key_of(*peer), bytes);
                let halves = if matches!(event, Event::PeerUp(_)) { 2 * HANDSHAKE_ROUND_TRIPS } else { 1 };
                let last = self.last_arrival.entry(*peer).or_default();
                *last = (*last).max(now + delay * halves);
                *last
            }
            // A connection needs both directions, so a call fails across a one-way partition too.
            Event::Called { caller, .. } if self.cut_off(Some(*caller)).next().is_some() => return None,
            Event::Answered(call, _) => now + self.calls.remove(call).unwrap_or_default(),
            _ => return Some(event),
        };
        self.schedule(arrival, event);
        None
    }

    /// The next event that has arrived by `now`.
    pub fn arrived(&mut self, now: Moment) -> Option<Event> {
        while let Some(entry) = self.in_flight.first_entry().filter(|entry| entry.key().0 <= now) {
            let event = entry.remove();
            let (Event::Peer(peer, _) | Event::PeerUp(peer) | Event::PeerDown(peer)) = event else {
                return Some(event);
            };
            if let (Event::PeerDown(_), Some(stall)) = (&event, self.stalls.get_mut(&peer)) {
                stall.outgoing.clear();
            }
            if self.cut_off(self.key_of(peer)).all(|partition| partition.one_way) {
                return Some(event);
            }
            self.stall(now, peer).incoming.push_back(event);
        }
        None
    }

    /// Takes an action from the service, and passes it to `out` unless a partition or a degraded link holds it.
    pub fn send(&mut self, now: Moment, action: Action, out: &mut Vec<Action>) {
        if let Action::Send(peer, channel, frame) = &action
            && !(self.degradations.is_empty() && self.leaving.is_empty())
        {
            let connection = (*peer, matches!(channel, Channel::Copy));
            let wait = self.extra_wait(self.key_of(*peer), encoded_len(frame));
            if !wait.is_zero() || self.leaving.contains_key(&connection) {
                return self.leaving.entry(connection).or_default().push_back((now + wait, action));
            }
        }
        self.transmit(now, action, out);
    }

    fn transmit(&mut self, now: Moment, action: Action, out: &mut Vec<Action>) {
        match &action {
            Action::Peers(peers) => self.peers = Some(peers.clone()),
            &Action::Send(peer, ..) if self.cut_off(self.key_of(peer)).next().is_some() => {
                return self.stall(now, peer).outgoing.push(action);
            }
            &Action::Call(call, contact, _) => {
                if self.cut_off(Some(contact.key)).next().is_some() {
                    return self.schedule(
                        now + STALL_MAX,
                        Event::Answered(call, Err(io::ErrorKind::TimedOut.into())),
                    );
                }
                let delay = self.delay(Some(contact.key)) + self.extra_wait(Some(contact.key), 0);
                self.calls.insert(call, delay * 2 * (HANDSHAKE_ROUND_TRIPS + 1));
            }
            _ => {}
        }
        out.push(action);
    }

    /// Releases what healed partitions held, and resets connections that stalled for too long. Returns the events that
    /// the service must see before any other.
    pub fn settle(&mut self, now: Moment, out: &mut Vec<Action>) -> Vec<Event> {
        let (mut events, mut reset) = (Vec::new(), BTreeSet::new());
        if std::mem::take(&mut self.table_is_cut) {
            out.extend(self.peers.clone().map(Action::Peers));
        }
        for (connection, mut queue) in std::mem::take(&mut self.leaving) {
            let due = queue.iter().take_while(|(departure, _)| *departure <= now).count();
            queue.drain(..due).for_each(|(_, action)| self.transmit(now, action, out));
            self.leaving.extend((!queue.is_empty()).then_some((connection, queue)));
        }
        for (peer, mut stall) in std::mem::take(&mut self.stalls) {
            if self.cut_off(self.key_of(peer)).all(|partition| partition.one_way) {
                events.extend(stall.incoming.drain(..));
            }
            if self.cut_off(self.key_of(peer)).next().is_none() {
                out.extend(stall.outgoing);
            } else if now - stall.since >= STALL_MAX {
                events.push(Event::PeerDown(peer));
                reset.insert(peer);
            } else {
                self.stalls.insert(peer, stall);
            }
        }
        if let Some(peers) = self.peers.as_deref().filter(|_| !reset.is_empty()) {
            // Dropping a peer from the table for a moment makes the driver really close the connection.
            let mut peers = peers.clone();
            peers.admitted.retain(|peer, _| !reset.contains(peer));
            peers.warm.retain(|peer| !reset.contains(peer));
            out.push(Action::Peers(Arc::new(peers)));
            self.in_flight.retain(|_, event| !matches!(event, Event::Peer(peer, _) if reset.contains(peer)));
            self.table_is_cut = true;
        }
        events
    }

    /// When there is next something to do.
    pub fn next_wake(&self, now: Moment) -> Option<Moment> {
        let check = (self.table_is_cut || !self.stalls.is_empty()).then(|| now + HEAL_CHECK);
        let departures = self.leaving.values().filter_map(|queue| Some(queue.front()?.0));
        self.in_flight
            .keys()
            .next()
            .map(|&(arrival, _)| arrival)
            .into_iter()
            .chain(check)
            .chain(departures)
            .min()
    }

    /// What degraded links add to a frame between this node and the holder of `key`.
    fn extra_wait(&mut self, key: Option<PublicKey>, bytes: usize) -> Duration {
        let Some(&(node, delay)) = key.and_then(|key| self.planned.get(&key)) else { return Duration::ZERO };
        let crossed = self.degradations.iter().filter(|links| !links.side.contains(&node));
        crossed.map(|links| links.wait(bytes, delay * 2, &mut self.random)).sum::<Duration>().min(STALL_MAX)
    }

    fn schedule(&mut self, arrival: Moment, event: Event) {
        self.events_total += 1;
        self.in_flight.insert((arrival, self.events_total), event);
    }

    fn stall(&mut self, now: Moment, peer: NodeId) -> &mut Stall {
        self.stalls.entry(peer).or_insert_with(|| Stall {
            since: now,
            outgoing: Vec::new(),
            incoming: VecDeque::new(),
        })
    }

    fn key_of(&self, peer: NodeId) -> Option<PublicKey> {
        Some(self.peers.as_ref()?.admitted.get(&peer)?.key)
    }

    fn delay(&self, key: Option<PublicKey>) -> Duration {
        key.and_then(|key| self.planned.get(&key)).map_or(Duration::ZERO, |&(_, delay)| delay)
    }

    /// The partitions that lie between this node and the holder of `key`. The operator is no node, and is never cut off.
    fn cut_off(&self, key: Option<PublicKey>) -> impl Iterator<Item = &Partition> {
        self.partitions.iter().filter(move |partition| {
            key.and_then(|key| self.planned.get(&key)).is_some_and(|(node, _)| !partition.side.contains(node))
        })
    }
}

#[cfg(test)]
mod tests {
    use swarmpost_map::Contact;
    use swarmpost_wire::peer::PeerFrame;

    use super::*;
    use crate::{node::Conditions, plan::Seed};

    const PEER: NodeId = NodeId(2);

    fn at(milliseconds: u64) -> Moment {
        Moment(milliseconds * 1000)
    }

    fn wan(one_way: Option<bool>) -> Wan {
        let nodes = vec![(PublicKey([1; 32]), 0), (PublicKey([2; 32]), 1)];
        let contact = Contact { key: nodes[1].0, address: ([127, 0, 0, 1], 1).into() };
        let conditions = Conditions::default();
        let mut wan = Wan::new(&Setting {
            seed: Seed(1),
            me: 0,
            nodes,
            sites: Vec::new(),
            rtt: (0.1, 0.1),
            may_lose_power: false,
            has_cheap_disk: false,
            disk_queue: None,
            cores: None,
            conditions,
        });
        let peers = Peers {
            me: NodeId(1),
            admitted: [(PEER, contact)].into(),
            warm: vec![PEER],
            watched: Vec::new(),
            stall_limit: Duration::MAX,
        };
        wan.send(at(0), Action::Peers(Arc::new(peers)), &mut Vec::new());
        wan.partitions.extend(one_way.map(|one_way| Partition { side: vec![0], one_way }));
        wan
    }

    /// Sends a ping and receives a pong, and says whether each got through.
    fn exchange(wan: &mut Wan) -> (bool, bool) {
        let mut out = Vec::new();
        wan.send(at(0), Action::Send(PEER, Channel::Live, PeerFrame::Ping), &mut out);
        assert!(wan.receive(at(0), Event::Peer(PEER, PeerFrame::Pong)).is_none());
        assert!(wan.arrived(at(49)).is_none());
        (!out.is_empty(), wan.arrived(at(50)).is_some())
    }

    #[test]
    fn frames_take_half_a_round_trip_and_partitions_stop_them() {
        assert_eq!(exchange(&mut wan(None)), (true, true));
        assert_eq!(exchange(&mut wan(Some(true))), (false, true));
        assert_eq!(exchange(&mut wan(Some(false))), (false, false));
    }

    #[test]
    fn a_degraded_link_delays_both_ways_and_keeps_order_through_losses() {
        let (mut wan, mut out) = (wan(None), Vec::new());
        wan.degradations.push(Degradation { side: vec![0], delay: Duration::from_millis(900), loss: 0.0 });
        wan.receive(at(0), Event::Peer(PEER, PeerFrame::Pong));
        assert!(wan.arrived(at(499)).is_none() && wan.arrived(at(500)).is_some());
        for number in 0..100 {
            wan.send(
                at(0),
                Action::Send(PEER, Channel::Live, PeerFrame::Control(vec![number].into())),
                &mut out,
            );
            wan.degradations[0].loss = 0.2;
        }
        for (time, sent) in [(449, 0..1), (450, 1..30), (1699, 1..30), (15_000, 100..101)] {
            wan.settle(at(time), &mut out);
            assert!(sent.contains(&out.len()), "{} by {time} ms", out.len());
        }
        assert!((0..).zip(out).all(|(number, sent)| matches!(sent, Action::Send(_, _, PeerFrame::Control(bytes)) if bytes[0] == number)));
    }

    #[test]
    fn a_short_partition_delivers_everything_late() {
        let (mut wan, mut out) = (wan(Some(false)), Vec::new());
        exchange(&mut wan);
        wan.partitions.clear();
        assert!(matches!(wan.settle(at(5000), &mut out)[..], [Event::Peer(PEER, PeerFrame::Pong)]));
        assert!(matches!(out[..], [Action::Send(PEER, _, PeerFrame::Ping)]));
    }

    #[test]
    fn a_long_partition_resets_the_connection_and_loses_what_it_held() {
        let (mut wan, mut out) = (wan(Some(false)), Vec::new());
        exchange(&mut wan);
        assert!(matches!(wan.settle(at(0) + STALL_MAX, &mut out)[..], [Event::PeerDown(PEER)]));
        wan.partitions.clear();
        assert!(wan.settle(at(60_000), &mut out).is_empty());
        assert!(
            matches!(&out[..], [Action::Peers(cut), Action::Peers(whole)] if cut.admitted.is_empty() && whole.warm == [PEER])
        );
    }
}
