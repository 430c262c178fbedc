//! Second machines that run under a node's key.
//!
//! A real node keeps the process that answers at the roster's address. Safety must not rest on that, since peers hold
//! different rosters during a move. So here any peer may be talking to either process, and may change at any moment.

use std::collections::BTreeMap;
use std::sync::Arc;

use swarmpost_base::NodeId;
use swarmpost_service::Event;

use crate::{Backup, World, node::Node};

/// Clones' machines are numbered from here, far above any node.
const FIRST_CLONE: u32 = 1_001;

#[derive(Default)]
pub(crate) struct Clones {
    pub machines: Vec<Node>,
    /// For a machine and a node, the clone that it takes for that node.
    mistaken: BTreeMap<(NodeId, NodeId), NodeId>,
}

impl Clones {
    pub fn place_of(machine: NodeId) -> Option<usize> {
        Some(machine.0.checked_sub(FIRST_CLONE)? as usize)
    }
}

impl World {
    /// Starts a copy of a node's folder on a new machine, which any fault can then be given. Nobody talks to it yet.
    pub fn start_clone(&mut self, of: NodeId, folder: &Backup) -> NodeId {
        let (machine, original) = (NodeId(FIRST_CLONE + self.clones.machines.len() as u32), self.node(of));
        self.note(format_args!("clone {of} as {machine}"));
        let mut clone = Node::with_key(of, original.key.clone(), original.card.clone());
        (clone.keys, clone.data) = (original.keys.copy(), folder.data.copy());
        (clone.index, clone.disk_may_fail) = (Arc::new(folder.index.clone()), original.disk_may_fail);
        self.clones.machines.push(clone);
        self.start(machine);
        machine
    }

    /// From now on each of `peers` talks to `machine`, which is a clone or its original, and not to the other.
    pub fn introduce(&mut self, machine: NodeId, peers: &[NodeId]) {
        self.note(format_args!("introduce {machine} to {peers:?}"));
        let node = self.node(machine).id;
        for &peer in peers {
            let former = self.machine_for(peer, node);
            if former != machine && self.node(peer).id != node {
                self.hang_up(peer, former);
                if self.process(peer).and_then(|process| process.connections.remove(&former)).is_some() {
                    self.deliver(peer, Event::PeerDown(former), None);
                }
                self.clones.mistaken.insert((peer, node), machine);
                self.plan_dial(peer, machine);
            }
        }
    }

    /// Destroys a clone, and has everyone talk to its original again.
    pub fn remove_clone(&mut self, clone: NodeId) {
        let misled = self.clones.mistaken.iter().filter(|(_, machine)| **machine == clone);
        let misled: Vec<_> = misled.map(|((peer, _), _)| *peer).collect();
        self.destroy(clone);
        self.introduce(self.node(clone).id, &misled);
    }

    /// The clones that have not been removed.
    pub fn clones(&self) -> Vec<NodeId> {
        let machines = (FIRST_CLONE..).map(NodeId).zip(&self.clones.machines);
        machines.filter(|(_, clone)| !clone.gone).map(|(machine, _)| machine).collect()
    }

    /// Every node and every clone.
    pub fn machines(&self) -> Vec<NodeId> {
        [self.all_nodes(), self.clones()].concat()
    }

    /// The machine that `viewer` takes for `node`.
    pub(crate) fn machine_for(&self, viewer: NodeId, node: NodeId) -> NodeId {
        self.clones.mistaken.get(&(viewer, node)).copied().unwrap_or(node)
    }

    /// The node that `viewer` takes `machine` for, unless it talks to another in that one's place.
    pub(crate) fn name_for(&self, viewer: NodeId, machine: NodeId) -> Option<NodeId> {
        let node = Clones::place_of(machine).map_or(machine, |place| self.clones.machines[place].id);
        (self.machine_for(viewer, node) == machine).then_some(node)
    }
}
