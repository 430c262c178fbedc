//! A table of circuits, keyed so that all of one node's are found together.

use std::collections::BTreeMap;

use swarmpost_base::NodeId;
use swarmpost_service::Context;
use swarmpost_wire::peer::{Back, CircuitId, Forward, PeerFrame};

/// One circuit on the link to one node.
pub type Leg = (NodeId, CircuitId);

/// The legs in `table` that lead to `node`.
pub fn legs_with<T>(table: &BTreeMap<Leg, T>, node: NodeId) -> impl Iterator<Item = Leg> {
    table.range((node, CircuitId(0))..=(node, CircuitId(u64::MAX))).map(|(&leg, _)| leg)
}

pub fn forward(cx: &mut Context<'_>, (node, circuit): Leg, frame: Forward) {
    cx.send(node, PeerFrame::Forward(circuit, frame));
}

pub fn back(cx: &mut Context<'_>, (node, circuit): Leg, frame: Back) {
    cx.send(node, PeerFrame::Back(circuit, frame));
}
