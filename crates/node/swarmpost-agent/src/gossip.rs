//! Passing maps on between peers, so that a node which missed a version needs no directory to get it.

use std::{collections::BTreeSet, time::Duration};

use rand::seq::IteratorRandom;
use swarmpost_base::{Moment, NodeId, Random};
use swarmpost_map::Network;
use swarmpost_service::Action;
use swarmpost_wire::report::Control;

use crate::send;

const ROUND: Duration = Duration::from_secs(5);
/// How long one peer has to send an update before another is asked.
const PATIENCE: Duration = Duration::from_secs(1);

/// Peers compare versions when they connect, and with one other at random each round. Whoever is behind asks, so a relay
/// that wakes among two thousand newer peers gets one update.
#[derive(Default)]
pub(crate) struct Gossip {
    connected: BTreeSet<NodeId>,
    next_round: Moment,
    /// The version last asked from, and until when that request stands.
    asked: Option<(u64, Moment)>,
    next_whole: Moment,
}

impl Gossip {
    pub fn connected(&self) -> impl Iterator<Item = NodeId> {
        self.connected.iter().copied()
    }

    pub fn is_connected(&self, peer: NodeId) -> bool {
        self.connected.contains(&peer)
    }

    pub fn greet(&mut self, peer: NodeId, network: &Network, out: &mut Vec<Action>) {
        self.connected.insert(peer);
        send(out, peer, &Control::Have(network.version));
    }

    pub fn part(&mut self, peer: NodeId) {
        self.connected.remove(&peer);
    }

    pub fn heard_of(
        &mut self,
        now: Moment,
        peer: NodeId,
        version: u64,
        network: &Network,
        out: &mut Vec<Action>,
    ) {
        let waiting = self.asked.is_some_and(|(from, until)| from == network.version && now < until);
        if version < network.version {
            send(out, peer, &Control::Have(network.version));
        } else if version > network.version && !waiting {
            self.asked = Some((network.version, now + PATIENCE));
            send(out, peer, &Control::Want(network.version));
        }
    }

    /// An update did not fit, so the map in hand may be one that the directory has lost.
    pub fn ask_for_whole(&mut self, now: Moment, peer: NodeId, out: &mut Vec<Action>) {
        if now >= self.next_whole {
            self.next_whole = now + ROUND;
            send(out, peer, &Control::Want(0));
        }
    }

    pub fn give(&self, peer: NodeId, version: u64, network: &Network, out: &mut Vec<Action>) {
        if version < network.version {
            send(out, peer, &Control::Update(network.update_for_node(version)));
        }
    }

    pub fn flush(
        &mut self,
        now: Moment,
        network: &Network,
        random: &mut Random,
        out: &mut Vec<Action>,
    ) -> Moment {
        if now >= self.next_round {
            self.next_round = now + ROUND;
            if let Some(&peer) = self.connected.iter().choose(random) {
                send(out, peer, &Control::Have(network.version));
            }
        }
        self.next_round
    }
}
