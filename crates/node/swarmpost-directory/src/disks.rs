//! Which nodes share a disk. Each of them reports all of its free space, so their needs must be added up.

use std::collections::BTreeMap;

use swarmpost_base::NodeId;
use swarmpost_map::{NodeRole, Roster};

use crate::fleet::Fleet;

pub(crate) struct Disks {
    /// A disk goes by the first of its nodes.
    names: BTreeMap<NodeId, NodeId>,
    uses: BTreeMap<NodeId, Use>,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Use {
    /// The nodes that have copies on the disk, or could have.
    pub nodes: u64,
    pub stored_bytes: u64,
}

impl Disks {
    /// By each storage node's last report.
    pub fn of(roster: &Roster, fleet: &Fleet) -> Self {
        let (mut disks, mut firsts) =
            (Self { names: BTreeMap::new(), uses: BTreeMap::new() }, BTreeMap::new());
        for (node, record) in roster.with_role(NodeRole::Storage) {
            let Some(report) = fleet.last_sighting(node).map(|last| &last.report) else { continue };
            let name = report
                .machine
                .device
                .map_or(node, |device| *firsts.entry((record.host, device)).or_insert(node));
            disks.names.insert(node, name);
            let all = disks.uses.entry(name).or_default();
            all.nodes += 1;
            all.stored_bytes =
                report.shards.iter().fold(all.stored_bytes, |sum, copy| sum.saturating_add(copy.bytes));
        }
        disks
    }

    /// The same for all nodes on one disk.
    pub fn name(&self, node: NodeId) -> NodeId {
        self.names.get(&node).copied().unwrap_or(node)
    }

    /// Of the disk that `node` is on.
    pub fn use_of(&self, node: NodeId) -> Use {
        self.uses.get(&self.name(node)).copied().unwrap_or(Use { nodes: 1, stored_bytes: 0 })
    }
}
