//! What keeps readers from shards that have a leader, as those leaders say ahead of each report.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swarmpost_base::{Moment, NodeId, ShardId};

use crate::fleet::Fleet;

/// A shorter wait is usual.
const LASTING: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct ReaderWaits {
    announced: BTreeMap<NodeId, Vec<ShardId>>,
    /// The shards that await their locks, and the moment since which that node has had some.
    reported: BTreeMap<NodeId, (Moment, Vec<ShardId>)>,
    announced_stalls: BTreeSet<NodeId>,
    stalled: BTreeSet<NodeId>,
}

impl ReaderWaits {
    pub fn announce(&mut self, node: NodeId, shards: Vec<ShardId>) {
        self.announced.insert(node, shards);
    }

    pub fn announce_stall(&mut self, node: NodeId) {
        self.announced_stalls.insert(node);
    }

    pub fn note_report(&mut self, now: Moment, node: NodeId) {
        let since = self.reported.remove(&node).map_or(now, |(since, _)| since);
        self.reported.extend(self.announced.remove(&node).map(|shards| (node, (since, shards))));
        self.stalled.remove(&node);
        self.stalled.extend(self.announced_stalls.take(&node));
    }

    /// Whether the clock of some shard that it leads stands still.
    pub fn is_stalled(&self, node: NodeId) -> bool {
        self.stalled.contains(&node)
    }

    pub fn awaits_locks(&self, fleet: &Fleet) -> bool {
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
