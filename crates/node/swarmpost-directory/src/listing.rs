//! Which of a swarm's members workers are told of. See journal/decisions/storage/reads-during-refills.md.

use std::collections::{BTreeMap, BTreeSet};

use swarmpost_base::{NodeId, ShardId, limits::ACK_COPIES_MIN};
use swarmpost_map::Roster;
use swarmpost_wire::report::CopyHealth;

use crate::fleet::{Fleet, ShardView};

/// A cheap disk takes in this much before workers could hear of it.
const BRIEF_FILL_BYTES: u64 = 16 << 20;

/// One swarm's shards, and the members that can serve each.
pub(crate) struct Listing<'a> {
    pub fleet: &'a Fleet,
    pub roster: &'a Roster,
    /// Of all the network's shards.
    pub views: &'a [ShardView<'a>],
    pub shards: &'a [usize],
    pub servers: &'a [Vec<NodeId>],
    /// The list so far.
    pub before: &'a [NodeId],
}

impl Listing<'_> {
    /// Workers know one list for all of a swarm's shards, which differ while members change. A node is listed if it serves
    /// at least half of them and is not being filled, or if some shard would otherwise have too few servers on the list.
    pub fn members(&self) -> Vec<NodeId> {
        let mut served = BTreeMap::<NodeId, usize>::new();
        self.servers.iter().flatten().for_each(|&node| *served.entry(node).or_default() += 1);
        served.retain(|&node, count| *count * 2 >= self.servers.len() && !self.is_being_filled(node));
        let mut listed = BTreeSet::from_iter(served.into_keys());
        for servers in self.servers {
            if servers.iter().filter(|node| listed.contains(node)).count() < ACK_COPIES_MIN {
                listed.extend(servers);
            }
        }
        listed.into_iter().collect()
    }

    /// Only a great lack takes a node off the list, so that no restart does. Any lack keeps it off.
    fn is_being_filled(&self, node: NodeId) -> bool {
        let bytes = self.shards.iter().map(|&shard| self.views[shard].bytes);
        if bytes.fold(0, u64::saturating_add) <= BRIEF_FILL_BYTES {
            return false;
        }
        let shards = self.shards.iter().copied().zip(self.servers);
        let mut own = shards.filter(|(shard, _)| self.roster.shards[*shard].target.contains(&node));
        if self.before.contains(&node) {
            return own.map(|(shard, _)| self.lack(node, shard)).fold(0, u64::saturating_add)
                > BRIEF_FILL_BYTES;
        }
        own.any(|(shard, servers)| {
            let copy = self.fleet.last_copy(node, ShardId(shard as u32));
            !servers.contains(&node) || copy.is_none_or(|copy| copy.health == CopyHealth::CatchingUp)
        })
    }

    /// The bytes that a running node has yet to be sent, if they are most of the shard. Whole copies differ in size too.
    fn lack(&self, node: NodeId, shard: usize) -> u64 {
        let whole = self.views[shard].bytes;
        let held = match self.fleet.copy(node, ShardId(shard as u32)) {
            None if self.fleet.is_up(node) => 0,
            // A copy has no size until it has been opened.
            Some(copy) if copy.health == CopyHealth::CatchingUp && copy.bytes > 0 => copy.bytes,
            _ => whole,
        };
        if held < whole / 2 { whole - held } else { 0 }
    }
}
