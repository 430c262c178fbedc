//! What keeps readers from shards that have a leader, as those leaders say ahead of each report.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swarmpost_base::{Moment, NodeId, ShardId};
use swarmpost_wire::report::Hindrances;

use crate::fleet::Fleet;

/// A shorter wait for locks is usual.
const LASTING: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct HindranceNews {
    announced: BTreeMap<NodeId, Hindrances>,
    /// Each with the moment since which some shard of that node's has awaited its locks.
    reported: BTreeMap<NodeId, (Hindrances, Option<Moment>)>,
}

impl HindranceNews {
    pub fn announce(&mut self, node: NodeId, hindrances: Hindrances) {
        self.announced.insert(node, hindrances);
    }

    pub fn note_report(&mut self, now: Moment, node: NodeId) {
        let since = self.reported.remove(&node).and_then(|(_, since)| since).unwrap_or(now);
        if let Some(hindrances) = self.announced.remove(&node) {
            let since = (!hindrances.awaiting_locks.is_empty()).then_some(since);
            self.reported.insert(node, (hindrances, since));
        }
    }
}

impl Fleet {
    pub fn awaits_locks(&self) -> bool {
        self.hindered().any(|(_, since)| since.is_some())
    }

    pub fn long_awaiting_locks(&self) -> BTreeSet<ShardId> {
        let lasting =
            self.hindered().filter(|(_, since)| since.is_some_and(|since| self.now() - since >= LASTING));
        lasting.flat_map(|(hindrances, _)| &hindrances.awaiting_locks).copied().collect()
    }

    pub fn unmended(&self) -> BTreeSet<ShardId> {
        self.hindered().flat_map(|(hindrances, _)| &hindrances.unmended).copied().collect()
    }

    fn hindered(&self) -> impl Iterator<Item = &(Hindrances, Option<Moment>)> {
        self.hindrances.reported.iter().filter(|(node, _)| self.is_up(**node)).map(|(_, said)| said)
    }
}
