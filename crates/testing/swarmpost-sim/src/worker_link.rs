//! The driver between a worker's engine and its links.

use std::time::Duration;

use swarmpost_base::NodeId;
use swarmpost_client::engine::{Input, Output};
use swarmpost_map::Contact;
use swarmpost_service::LinkEvent;
use swarmpost_wire::link::{Hello, LinkId, Obstacle, Target};

use crate::links::{Arrival, Owner};
use crate::{Worker, World, copies::Witness, network::CONNECT_WAIT};

impl World {
    /// Has the network's DNS name lead to `relay`, for workers without a profile.
    pub fn point_name_at(&mut self, relay: NodeId) {
        self.links.named = Some(relay);
    }

    fn relay_at(&self, target: Target) -> Option<NodeId> {
        match target {
            Target::Relay { key, addresses } => Some(self.node_at(Contact { key, address: addresses[0] })),
            Target::Name(_) => self.links.named,
        }
    }

    pub(crate) fn worker_acts(&mut self, worker: Worker, output: Output) {
        if self.devices[worker.0].radio.is_some() {
            return self.radio_acts(worker, output);
        }
        let links = &mut self.devices[worker.0].links;
        let (open, event) = match output {
            Output::Dial { link, target, hello, .. } => {
                links.insert(link, None);
                let Some(guard) = self.relay_at(target) else { return };
                return self.dial_guard(worker, link, guard, hello);
            }
            Output::Knock { link, target, tcp } => {
                let Some(relay) = self.relay_at(target) else { return };
                return self.knock(worker, link, relay, tcp);
            }
            Output::Ring { link, target } => {
                let Some(relay) = self.relay_at(target) else { return };
                return self.knock(worker, link, relay, false);
            }
            Output::Probe { link } => {
                return links
                    .get(&link)
                    .copied()
                    .flatten()
                    .into_iter()
                    .for_each(|link| self.send_probe(link));
            }
            Output::Open { link, stream, onion } => {
                (links.get(&link).copied(), LinkEvent::Onion(stream, onion))
            }
            Output::Cancel { link, stream } => (links.get(&link).copied(), LinkEvent::Cancelled(stream)),
            Output::Close { link } => (links.remove(&link), LinkEvent::Closed),
            Output::Event(_) => return,
        };
        if let Some(link) = open.flatten() {
            self.send_up(link, event);
        }
    }

    /// What the transport would say of each of the worker's links.
    pub(crate) fn link_statuses(&self, worker: Worker) -> Vec<(LinkId, Input)> {
        if let Some(statuses) = self.radio_statuses(worker) {
            return statuses;
        }
        let status = |(own, link): (&LinkId, &Option<LinkId>)| {
            let (silent_for, received_bytes) = self.link_health((*link)?)?;
            Some((
                *own,
                Input::Status {
                    rtt: Some(self.link_round_trip()),
                    silent_for,
                    received_bytes,
                    tcp: false,
                    rates: Default::default(),
                },
            ))
        };
        self.devices[worker.0].links.iter().filter_map(status).collect()
    }

    pub(crate) fn reach_worker(
        &mut self,
        worker: Worker,
        link: LinkId,
        arrival: Arrival,
        witness: Option<Witness>,
    ) {
        let Some((&own, _)) = self.devices[worker.0].links.iter().find(|(_, open)| **open == Some(link))
        else {
            return;
        };
        let input = match arrival {
            Arrival::Notice(notice) => Input::Notice(notice),
            Arrival::Delivered(stream) => Input::Delivered(stream),
            Arrival::Down(stream, frame) => Input::Down(stream, frame),
            Arrival::Echo => Input::Echo,
            Arrival::Closed => Input::Closed(Obstacle::HungUp),
        };
        self.tell_worker(worker, own, input, witness);
    }

    fn link_round_trip(&self) -> Duration {
        self.layout.link_delay.start + self.layout.link_delay.end
    }

    /// A paused relay's host still answers by TCP.
    fn knock(&mut self, worker: Worker, link: LinkId, relay: NodeId, tcp: bool) {
        let (rtt, crashes) = (self.link_round_trip(), self.devices[worker.0].crashes);
        let is_there = if tcp { self.is_running(relay) } else { self.is_awake(relay) };
        if is_there {
            self.after(rtt, move |world| {
                if world.devices[worker.0].crashes == crashes {
                    world.tell_worker(worker, link, Input::Echo, None);
                }
            });
        }
    }

    fn dial_guard(&mut self, worker: Worker, own: LinkId, guard: NodeId, hello: Hello) {
        let (rtt, crashes) = (self.link_round_trip(), self.devices[worker.0].crashes);
        let done = move |world: &mut Self| {
            let device = &world.devices[worker.0];
            if device.crashes != crashes || !device.links.contains_key(&own) {
                return;
            }
            let link = world.is_awake(guard).then(|| world.open_link(Owner::Worker(worker), guard, hello));
            world.devices[worker.0].links.insert(own, link);
            world.tell_worker(
                worker,
                own,
                link.map_or(Input::Closed(Obstacle::Silence), |_| Input::Up {
                    pulse_gap: swarmpost_wire::link::PULSE_GAP,
                    rtt,
                    is_all_clear: world.gives_all_clear(guard),
                }),
                None,
            );
        };
        self.after(if self.is_awake(guard) { rtt } else { CONNECT_WAIT }, done);
    }
}
