//! Connections between nodes, which behave as TCP does: in order and without gaps, until they break.

use std::collections::{BTreeMap, BTreeSet};
use std::{mem, sync::Arc, time::Duration};

use rand::RngExt;
use swarmpost_base::{NodeId, codec, limits::PEER_FRAME_BYTES_MAX};
use swarmpost_service::{Event, Peers};
use swarmpost_wire::peer::{Channel, PeerFrame};

use crate::{World, copies::Witness, uplinks::Uplink};

// The node's own timings.
pub(crate) const CONNECT_WAIT: Duration = Duration::from_secs(3);
/// That of a copy connection. A live one gives up sooner, so frames come later here than they really can.
pub(crate) const UNACKNOWLEDGED_MAX: Duration = Duration::from_secs(15);
const BACKOFF_FIRST: Duration = Duration::from_millis(40);
const DEMAND_BACKOFF_MAX: Duration = Duration::from_millis(200);
const WARM_BACKOFF_MAX: Duration = Duration::from_secs(2);
/// How late a stray frame can be.
const STRAY_DELAY_MAX: Duration = Duration::from_millis(1500);

/// From one machine to another, by one connection.
pub(crate) type Way = (NodeId, NodeId, u64);

pub(crate) type Filter = Box<dyn FnMut(NodeId, NodeId, &PeerFrame) -> bool>;

#[derive(Default)]
pub(crate) struct Wires {
    pipes: BTreeMap<(NodeId, NodeId), Pipe>,
    last_connection: u64,
    /// Connections whose frames in flight went down with their sender.
    silenced: BTreeSet<(NodeId, u64)>,
    /// The share of frames that are lost, repeated or late, where the sender must put up with that.
    pub stray_share: f64,
    pub filter: Option<Filter>,
    pub uplinks: BTreeMap<NodeId, Uplink>,
}

/// One direction between two machines.
#[derive(Default)]
pub(crate) struct Pipe {
    pub blocked: bool,
    pub extra_delay: Duration,
    /// When the last packet on each channel arrives.
    busy_until: [Duration; 2],
    /// Packets that are being retransmitted into a partition.
    held: Vec<Packet>,
    /// A stamp, which is written together with the frame after it.
    stamp: Option<Packet>,
}

/// One end's view of its connection to a peer.
#[derive(Default)]
pub(crate) struct Connection {
    open: Option<u64>,
    waiting: Vec<(PeerFrame, Option<Witness>)>,
    /// When the next dial begins, or the one under way began.
    dial_at: Option<Duration>,
    failures: u32,
}

struct Packet {
    connection: u64,
    /// `None` closes the connection.
    frame: Option<(PeerFrame, Option<Witness>)>,
}

impl World {
    pub(crate) fn pipe(&mut self, from: NodeId, to: NodeId) -> &mut Pipe {
        self.wires.pipes.entry((from, to)).or_default()
    }

    /// Whether a handshake gets through.
    pub(crate) fn can_reach(&mut self, from: NodeId, to: NodeId) -> bool {
        self.node(to).powered && !self.pipe(from, to).blocked && !self.pipe(to, from).blocked
    }

    pub(crate) fn send_frame(
        &mut self,
        from: NodeId,
        to: NodeId,
        channel: Channel,
        frame: PeerFrame,
        witness: Option<Witness>,
    ) {
        if codec::encoded_len(&frame) > PEER_FRAME_BYTES_MAX {
            return self.fail(format!("{from} sent a frame that is too large"));
        }
        if !self.admits(from, to) {
            return self.deliver(from, Event::PeerDown(to), None);
        }
        if self.wires.filter.as_mut().is_some_and(|keeps| !keeps(from, to, &frame)) {
            return;
        }
        if channel == Channel::Copy {
            return self.send_copy(from, to, frame);
        }
        let Some(end) = self.end(from, to) else { return };
        let Some(connection) = end.open else {
            end.waiting.push((frame, witness));
            return self.plan_dial(from, to);
        };
        // More than TCP would do: Raft and the directory's gossip are meant to bear it anyway.
        if matches!(frame, PeerFrame::Replica(_) | PeerFrame::Control(_)) && self.strays() {
            let (delay, stray) = (self.draw(Duration::ZERO..STRAY_DELAY_MAX), Some((frame.clone(), None)));
            self.after(delay, move |world| world.arrive(from, to, Packet { connection, frame: stray }));
            if self.random.random_bool(0.5) {
                return;
            }
        }
        match self.wires.uplinks.contains_key(&from) {
            true => self.queue_for_uplink((from, to, connection), frame, witness),
            false => self.send_now((from, to, connection), frame, witness),
        }
    }

    pub(crate) fn send_now(
        &mut self,
        (from, to, connection): Way,
        frame: PeerFrame,
        witness: Option<Witness>,
    ) {
        self.transmit(from, to, Packet { connection, frame: Some((frame, witness)) });
    }

    pub(crate) fn is_open(&mut self, (from, to, connection): Way) -> bool {
        self.end(from, to).is_some_and(|end| end.open == Some(connection))
    }

    pub(crate) fn set_peers(&mut self, id: NodeId, peers: Arc<Peers>) {
        if peers.me != self.node(id).id && !self.node(id).former_numbers.contains(&peers.me) {
            return self.fail(format!("{id} was admitted as {}", peers.me));
        }
        let Some(process) = self.process(id) else { return };
        process.peers = Some(peers.clone());
        let mut removed: Vec<_> = process.connections.keys().copied().collect();
        removed.retain(|peer| !self.admits(id, *peer));
        removed.into_iter().for_each(|peer| self.hang_up(id, peer));
        peers.warm.iter().for_each(|peer| self.plan_dial(id, self.machine_for(id, *peer)));
    }

    /// Closes `id`'s connection to `peer`, and tells both.
    pub(crate) fn hang_up(&mut self, id: NodeId, peer: NodeId) {
        if let Some(connection) = self.end(id, peer).and_then(|end| end.open) {
            self.transmit(id, peer, Packet { connection, frame: None });
            self.close(id, peer, connection);
        }
    }

    pub(crate) fn lose_connections(
        &mut self,
        id: NodeId,
        connections: BTreeMap<NodeId, Connection>,
        closes: bool,
    ) {
        for (peer, connection) in connections.into_iter().filter_map(|(peer, end)| Some((peer, end.open?))) {
            if closes {
                self.transmit(id, peer, Packet { connection, frame: None });
                continue;
            }
            // Nothing is left to retransmit what a partition holds back.
            if self.random.random_bool(0.5) || self.pipe(id, peer).blocked {
                self.wires.silenced.insert((id, connection));
            }
            self.after(UNACKNOWLEDGED_MAX, move |world| world.close(peer, id, connection));
        }
    }

    /// Lets through what the partition held back, unless its connection has timed out.
    pub(crate) fn open_pipe(&mut self, from: NodeId, to: NodeId) {
        self.pipe(from, to).blocked = false;
        mem::take(&mut self.pipe(from, to).held).into_iter().for_each(|packet| self.arrive(from, to, packet));
    }

    pub(crate) fn pipes(&self) -> Vec<(NodeId, NodeId)> {
        self.wires.pipes.keys().copied().collect()
    }

    fn strays(&mut self) -> bool {
        self.wires.stray_share > 0.0 && self.random.random_bool(self.wires.stray_share)
    }

    fn admits(&self, id: NodeId, peer: NodeId) -> bool {
        let peers = self.node(id).process.as_ref().and_then(|process| process.peers.as_ref());
        let known = peers.zip(self.name_for(id, peer));
        let key = self.node(peer).key.public();
        known.is_some_and(|(peers, name)| {
            name != peers.me
                && id != peer
                && peers.admitted.get(&name).is_some_and(|contact| contact.key == key)
        })
    }

    fn end(&mut self, id: NodeId, peer: NodeId) -> Option<&mut Connection> {
        Some(self.process(id)?.connections.entry(peer).or_default())
    }

    fn transit_time(&mut self, from: NodeId, to: NodeId, channel: Channel) -> Duration {
        let now = self.elapsed;
        let arrival = now + self.draw(self.layout.node_delay.clone());
        let pipe = self.pipe(from, to);
        let busy_until = &mut pipe.busy_until[channel as usize];
        *busy_until = (arrival + pipe.extra_delay).max(*busy_until);
        *busy_until - now
    }

    fn send_copy(&mut self, from: NodeId, to: NodeId, frame: PeerFrame) {
        let starts = self.node(to).starts;
        let arrive = move |world: &mut Self, frame| {
            if world.node(to).starts == starts && world.can_reach(from, to) && world.admits(to, from) {
                world.deliver(to, Event::Peer(from, frame), None);
            }
        };
        if self.strays() {
            let (delay, stray) = (self.draw(Duration::ZERO..STRAY_DELAY_MAX), frame.clone());
            self.after(delay, move |world| arrive(world, stray));
        }
        if !self.strays() {
            let delay = self.transit_time(from, to, Channel::Copy);
            self.after(delay, move |world| arrive(world, frame));
        }
    }

    fn transmit(&mut self, from: NodeId, to: NodeId, packet: Packet) {
        if matches!(packet.frame, Some((PeerFrame::Stamp(_), _))) {
            self.pipe(from, to).stamp = Some(packet);
            return;
        }
        let stamp = self.pipe(from, to).stamp.take().filter(|stamp| stamp.connection == packet.connection);
        let delay = self.transit_time(from, to, Channel::Live);
        self.after(delay, move |world| {
            stamp.into_iter().chain([packet]).for_each(|it| world.arrive(from, to, it))
        });
    }

    fn arrive(&mut self, from: NodeId, to: NodeId, packet: Packet) {
        let connection = packet.connection;
        if self.wires.silenced.contains(&(from, connection)) || !self.node(to).powered {
            return;
        }
        let pipe = self.pipe(from, to);
        if pipe.blocked {
            if pipe.held.last().is_none_or(|last| last.connection != connection) {
                self.after(UNACKNOWLEDGED_MAX, move |world| {
                    if world.pipe(from, to).held.iter().any(|held| held.connection == connection) {
                        world.pipe(from, to).held.retain(|held| held.connection != connection);
                        world.close(from, to, connection);
                        world.close(to, from, connection);
                    }
                });
            }
            return self.pipe(from, to).held.push(packet);
        }
        let is_open = self.is_open((to, from, connection));
        match packet.frame {
            Some((frame, witness)) if is_open => {
                self.watch_frame(from, to, &frame);
                self.drop_closed_replies((to, from, connection), &frame);
                self.deliver(to, Event::Peer(from, frame), witness);
            }
            Some(_) => self.transmit(to, from, Packet { connection, frame: None }),
            None => self.close(to, from, connection),
        }
    }

    fn close(&mut self, id: NodeId, peer: NodeId, connection: u64) {
        if self.end(id, peer).and_then(|end| end.open.take_if(|open| *open == connection)).is_some() {
            self.deliver(id, Event::PeerDown(peer), None);
            self.plan_dial(id, peer);
        }
    }

    /// Dials after a back-off, if the connection is wanted.
    pub(crate) fn plan_dial(&mut self, id: NodeId, peer: NodeId) {
        let (now, jitter) = (self.elapsed, self.random.random_range(0.5..1.0));
        let (Some(name), Some(process)) = (self.name_for(id, peer), self.process(id)) else { return };
        let is_warm = process.peers.as_ref().is_some_and(|peers| peers.warm.contains(&name));
        let end = process.connections.entry(peer).or_default();
        if end.open.is_some() || (end.waiting.is_empty() && !is_warm) {
            return;
        }
        let longest = if end.waiting.is_empty() { WARM_BACKOFF_MAX } else { DEMAND_BACKOFF_MAX };
        let backoff = (BACKOFF_FIRST * ((1 << end.failures.min(8)) / 2)).min(longest).mul_f64(jitter);
        let at = now + backoff;
        if end.dial_at.is_none_or(|planned| planned > now + longest) {
            end.dial_at = Some(at);
            let handshake = 2 * self.draw(self.layout.node_delay.clone());
            self.after_in(id, backoff + handshake, move |world| world.dial(id, peer, at));
        }
    }

    fn dial(&mut self, id: NodeId, peer: NodeId, began: Duration) {
        let Some(end) = self.end(id, peer).filter(|end| end.dial_at == Some(began)) else { return };
        if end.open.is_some() {
            end.dial_at = None;
            return;
        }
        let is_silent = !self.can_reach(id, peer)
            || !self.is_awake(id)
            || (self.is_running(peer) && !self.is_awake(peer));
        if is_silent && self.elapsed < began + CONNECT_WAIT {
            // The kernel repeats its first packet each second.
            return self.after_in(id, Duration::from_secs(1), move |world| world.dial(id, peer, began));
        }
        if is_silent || !self.admits(peer, id) || !self.admits(id, peer) {
            if let Some(end) = self.end(id, peer) {
                *end = Connection { failures: end.failures + 1, ..Connection::default() };
            }
            self.deliver(id, Event::PeerDown(peer), None);
            return self.plan_dial(id, peer);
        }
        self.wires.last_connection += 1;
        let connection = self.wires.last_connection;
        for (here, there) in [(id, peer), (peer, id)] {
            let fresh = Connection { open: Some(connection), ..Connection::default() };
            let old = self.end(here, there).map(|end| mem::replace(end, fresh)).unwrap_or_default();
            if old.open.is_some() {
                self.deliver(here, Event::PeerDown(there), None);
            }
            self.deliver(here, Event::PeerUp(there), None);
            for frame in old.waiting {
                self.transmit(here, there, Packet { connection, frame: Some(frame) });
            }
        }
    }
}
