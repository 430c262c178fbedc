//! The shards whose readers wait for locks to come back after a loss, as their leaders say ahead of each report.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swarmpost_base::{Moment, NodeId, ShardId};

use crate::fleet::Fleet;

/// A shorter wait is usual.
const LASTING: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct LockWaits {
    announced: BTreeMap<NodeId, Vec<ShardId>>,
    /// Each with the moment since which that node has had some.
    reported: BTreeMap<NodeId, (Moment, Vec<ShardId>)>,
}

impl LockWaits {
    pub fn announce(&mut self, node: NodeId, shards: Vec<ShardId>) {
        self.announced.insert(node, shards);
    }

    pub fn note_report(&mut self, now: Moment, node: NodeId) {
        let since = self.reported.remove(&node).map_or(now, |(since, _)| since);
        self.reported.extend(self.announced.remove(&node).map(|shards| (node, (since, shards))));
    }

    pub fn is_any(&self, fleet: &Fleet) -> bool {
        self.reported.keys().any(|&node| fleet.is_up(node))
    }

    pub fn lasting(&self, fleet: &Fleet) -> BTreeSet<ShardId> {
        let lasting = self
            .reported
            .iter()
            .filter(|(node, (since, _))| fleet.is_up(**node) && fleet.now() - *since >= LASTING);
        lasting.flat_map(|(_, (_, shards))| shards).copied().collect()
    }
}
