//! Hop failures: a node silently loses a request, or its first reply.
//!
//! A stream is useless after a gap, so a hop that loses the first reply stays silent on that stream for good.

use std::collections::BTreeMap;

use rand::RngExt;
use swarmpost_base::{NodeId, Random};
use swarmpost_service::{Action, Event, LinkAction, LinkEvent};
use swarmpost_wire::{
    link::{Down, LinkId, StreamId},
    peer::{CircuitId, Forward, PeerFrame},
};

pub struct Hops {
    pub failure: f64,
    random: Random,
    /// The requests that this node is failing, by where they came from.
    streams: BTreeMap<(LinkId, StreamId), Loss>,
    circuits: BTreeMap<(NodeId, CircuitId), Loss>,
}

#[derive(Clone, Copy, PartialEq)]
enum Loss {
    Request,
    Replies,
}

impl Hops {
    pub fn new(random: Random) -> Self {
        Self { failure: 0.0, random, streams: BTreeMap::new(), circuits: BTreeMap::new() }
    }

    /// Whether the service gets to see `event`.
    pub fn admits(&mut self, event: &Event) -> bool {
        let loss = match *event {
            Event::Link(link, LinkEvent::Onion(stream, _)) => self.draw().inspect(|&loss| {
                self.streams.insert((link, stream), loss);
            }),
            Event::Link(link, LinkEvent::Cancelled(stream)) => self.streams.remove(&(link, stream)),
            Event::Link(closed, LinkEvent::Closed) => {
                self.streams.retain(|&(link, _), _| link != closed);
                None
            }
            Event::Peer(peer, PeerFrame::Forward(circuit, ref forward)) => match forward {
                Forward::Open { .. } | Forward::OpenSend { .. } => self.draw().inspect(|&loss| {
                    self.circuits.insert((peer, circuit), loss);
                }),
                Forward::Credit(_) => self.circuits.get(&(peer, circuit)).copied(),
                Forward::Close => self.circuits.remove(&(peer, circuit)),
            },
            Event::PeerDown(down) => {
                self.circuits.retain(|&(peer, _), _| peer != down);
                None
            }
            _ => None,
        };
        loss != Some(Loss::Request)
    }

    /// Whether `action` leaves the node.
    pub fn releases(&self, action: &Action) -> bool {
        match action {
            Action::Link(link, LinkAction::Down(stream, Down::Reply { .. } | Down::Broken(_))) => {
                !self.streams.contains_key(&(*link, *stream))
            }
            Action::Send(peer, _, PeerFrame::Back(circuit, _)) => {
                !self.circuits.contains_key(&(*peer, circuit.trunk()))
            }
            _ => true,
        }
    }

    fn draw(&mut self) -> Option<Loss> {
        self.random
            .random_bool(self.failure)
            .then(|| if self.random.random() { Loss::Request } else { Loss::Replies })
    }
}

#[cfg(test)]
mod tests {
    use swarmpost_wire::peer::{Back, Channel};

    use super::*;
    use crate::plan::Seed;

    #[test]
    fn the_stated_share_of_requests_goes_unanswered_half_of_them_unseen() {
        let mut hops = Hops { failure: 0.1, ..Hops::new(Seed(1).random("hops", 0)) };
        let (mut unseen, mut unanswered) = (0, 0);
        for circuit in (0..20_000).map(CircuitId) {
            let open =
                Forward::Open { header: Default::default(), payload: Default::default(), is_hedge: false };
            let reply = Back::Reply { sealed: Default::default(), last: true };
            unseen += u32::from(!hops.admits(&Event::Peer(NodeId(1), PeerFrame::Forward(circuit, open))));
            unanswered += u32::from(!hops.releases(&Action::Send(
                NodeId(1),
                Channel::Live,
                PeerFrame::Back(circuit, reply),
            )));
        }
        assert!((900..1100).contains(&unseen) && (1850..2150).contains(&unanswered));
    }
}
