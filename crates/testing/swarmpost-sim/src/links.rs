//! Workers' links to their guards, which behave as QUIC does: each stream is in order, and streams overtake each other.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use swarmpost_base::NodeId;
use swarmpost_map::Duty;
use swarmpost_service::{Event, LinkAction, LinkEvent};
use swarmpost_wire::link::{Down, Hello, LinkId, Notice, StreamId};
use swarmpost_wire::peer::{Back, PeerFrame};

use crate::{Exchange, Worker, World, copies::Witness};

/// How long either end of a dead link takes to give it up.
const SILENCE_MAX: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct Links {
    pub sightings: Option<Vec<crate::Sighting>>,
    /// The relay that the network's DNS name leads to.
    pub named: Option<NodeId>,
    /// Those of the frames that guards hold until they are claimed.
    held: BTreeMap<Bytes, Witness>,
    open: BTreeMap<LinkId, Link>,
    last: u64,
}

/// Who is at the worker's end.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Owner {
    Probe(Exchange),
    Worker(Worker),
}

/// What reaches the worker's end.
pub(crate) enum Arrival {
    Notice(Notice),
    /// The guard has the whole onion.
    Delivered(StreamId),
    Down(StreamId, Down),
    /// The answer to a probe.
    Echo,
    Closed,
}

struct Link {
    owner: Owner,
    guard: NodeId,
    /// Nothing gets through, and neither end has been told.
    dead_since: Option<Duration>,
    received_bytes: u64,
    /// When the last frame arrives, for each direction (true is up) and stream.
    busy_until: BTreeMap<(bool, Option<StreamId>), Duration>,
}

impl World {
    /// Opens a link whose handshake is done.
    pub(crate) fn open_link(&mut self, owner: Owner, guard: NodeId, hello: Hello) -> LinkId {
        self.links.last += 1;
        let link = LinkId(self.links.last);
        self.links.open.insert(
            link,
            Link { owner, guard, dead_since: None, received_bytes: 0, busy_until: BTreeMap::new() },
        );
        self.send_up(link, LinkEvent::Opened(hello));
        link
    }

    pub(crate) fn send_up(&mut self, link: LinkId, event: LinkEvent) {
        let stream = match &event {
            LinkEvent::Onion(stream, _) | LinkEvent::Drained(stream, _) | LinkEvent::Cancelled(stream) => {
                Some(*stream)
            }
            LinkEvent::Opened(_) | LinkEvent::Lagging(_) | LinkEvent::Closed => None,
        };
        let is_last = matches!(event, LinkEvent::Closed);
        self.cross(link, (true, stream), is_last, move |world, _, guard| {
            if is_last {
                world.links.open.remove(&link);
            }
            if let LinkEvent::Onion(stream, _) = event
                && world.is_awake(guard)
            {
                world.cross(link, (false, Some(stream)), false, move |world, owner, _| {
                    world.reach_owner(owner, link, Arrival::Delivered(stream), None);
                });
            }
            if let Some((worker, _)) = world.ends_of(link) {
                world.watch_request(worker, guard, &event);
            }
            world.deliver(guard, Event::Link(link, event), None);
        });
    }

    /// A probe and its echo overtake all data, and are not sent again.
    pub(crate) fn send_probe(&mut self, link: LinkId) {
        let echo = move |world: &mut Self| {
            if let Some(&Link { owner, guard, dead_since: None, .. }) = world.links.open.get(&link)
                && world.is_awake(guard)
            {
                world.reach_owner(owner, link, Arrival::Echo, None);
            }
        };
        self.after(2 * self.layout.link_delay.end, echo);
    }

    pub(crate) fn note_held_frame(&mut self, node: NodeId, event: &Event, witness: Option<&Witness>) {
        if let Event::Peer(_, PeerFrame::Back(circuit, Back::Reply { sealed, .. })) = event
            && *circuit != circuit.trunk()
            && self.network().roster.duty(node) == Some(Duty::Read)
        {
            self.links.held.extend(witness.map(|witness| (sealed.clone(), witness.clone())));
        }
    }

    pub(crate) fn guard_acts(
        &mut self,
        guard: NodeId,
        link: LinkId,
        action: LinkAction,
        witness: Option<Witness>,
    ) {
        if self.liars.withholds(guard, &action) {
            return;
        }
        let witness = match &action {
            LinkAction::Down(_, Down::Reply { sealed, .. }) => self.links.held.remove(sealed).or(witness),
            _ => witness,
        };
        let Some((action, witness)) = self.radio_guard_acts(guard, link, action, witness) else { return };
        if let Some((worker, _)) = self.ends_of(link) {
            self.watch_reply(worker, guard, &action);
        }
        match action {
            LinkAction::Notice(notice) => self.cross(link, (false, None), false, move |world, owner, _| {
                world.reach_owner(owner, link, Arrival::Notice(notice), None);
            }),
            LinkAction::Down(stream, frame) => {
                self.cross(link, (false, Some(stream)), false, move |world, owner, guard| {
                    if let Down::Reply { sealed, .. } = &frame {
                        world
                            .links
                            .open
                            .entry(link)
                            .and_modify(|link| link.received_bytes += sealed.len() as u64);
                        world.deliver(
                            guard,
                            Event::Link(link, LinkEvent::Drained(stream, sealed.len() as u32)),
                            None,
                        );
                    }
                    world.reach_owner(owner, link, Arrival::Down(stream, frame), witness);
                })
            }
            LinkAction::Close => {
                self.cross(link, (false, None), false, move |world, _, _| world.break_link(link))
            }
        }
    }

    /// The guard's process has ended. What it sent last is lost with it.
    pub(crate) fn lose_links(&mut self, guard: NodeId, closes: bool) {
        let lost: Vec<_> =
            self.links.open.iter().filter(|(_, link)| link.guard == guard).map(|(id, _)| *id).collect();
        for link in lost {
            let delay =
                self.draw(Duration::ZERO..if closes { self.layout.link_delay.end } else { SILENCE_MAX });
            let Some(Link { owner, .. }) = self.links.open.remove(&link) else { continue };
            self.after(delay, move |world| world.reach_owner(owner, link, Arrival::Closed, None));
        }
    }

    /// Loses what is in flight on `link`, and tells both ends.
    pub(crate) fn break_link(&mut self, link: LinkId) {
        if let Some(Link { owner, guard, .. }) = self.links.open.remove(&link) {
            self.deliver(guard, Event::Link(link, LinkEvent::Closed), None);
            self.reach_owner(owner, link, Arrival::Closed, None);
        }
    }

    /// Lets nothing more through `link`. Its ends find out only when it times out.
    pub(crate) fn silence_link(&mut self, link: LinkId) {
        let now = self.elapsed;
        self.links.open.entry(link).and_modify(|link| link.dead_since = link.dead_since.or(Some(now)));
        self.after(SILENCE_MAX, move |world| world.break_link(link));
    }

    /// How long the link has been silent, and how many bytes it has brought.
    pub(crate) fn link_health(&self, link: LinkId) -> Option<(Duration, u64)> {
        // A paused guard sends no keep-alives, so there is nothing new to say.
        let link = self.links.open.get(&link).filter(|link| self.is_awake(link.guard))?;
        Some((link.dead_since.map_or(Duration::ZERO, |since| self.elapsed - since), link.received_bytes))
    }

    pub(crate) fn open_links(&self) -> Vec<LinkId> {
        self.links.open.keys().copied().collect()
    }

    fn cross(
        &mut self,
        id: LinkId,
        lane: (bool, Option<StreamId>),
        is_last: bool,
        arrive: impl FnOnce(&mut Self, Owner, NodeId) + 'static,
    ) {
        let arrive = move |world: &mut Self| {
            if let Some(&Link { owner, guard, dead_since: None, .. }) = world.links.open.get(&id) {
                arrive(world, owner, guard);
            }
        };
        let (now, delay) = (self.elapsed, self.draw(self.layout.link_delay.clone()));
        let Some(link) = self.links.open.get_mut(&id) else { return };
        // Nothing overtakes the hello, and a clean close overtakes nothing.
        let before =
            link.busy_until.iter().filter(|(other, _)| is_last || [lane, (true, None)].contains(other));
        let arrival = before.map(|(_, until)| *until).fold(now + delay, Duration::max);
        link.busy_until.retain(|_, until| *until >= now);
        link.busy_until.insert(lane, arrival);
        self.after(arrival - now, arrive);
    }

    /// A worker's link's two ends.
    pub(crate) fn ends_of(&self, link: LinkId) -> Option<(Worker, NodeId)> {
        match self.links.open.get(&link)? {
            &Link { owner: Owner::Worker(worker), guard, .. } => Some((worker, guard)),
            _ => None,
        }
    }

    fn reach_owner(&mut self, owner: Owner, link: LinkId, arrival: Arrival, witness: Option<Witness>) {
        match owner {
            Owner::Worker(worker) => self.reach_worker(worker, link, arrival, witness),
            Owner::Probe(exchange) => self.reach_probe(exchange, arrival, witness),
        }
    }
}
