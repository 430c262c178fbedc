//! Which member leads each shard.
//!
//! A swarm's leaders are spread evenly, so that one member's pause delays few sends. One leader for a quiet swarm was
//! tried: see journal/decisions/storage/quiet-swarms.md.

use std::collections::BTreeMap;

use swarmpost_base::NodeId;
use swarmpost_map::NodeState;

use crate::state::Draft;

impl Draft {
    fn unfitness(&self, shard: usize, node: NodeId) -> (bool, bool, bool) {
        let staying = self.roster.nodes.get(&node).is_some_and(|record| record.state == NodeState::Active);
        let is_slow = self.roster.site(node).is_some_and(|site| self.roster.is_slow(site));
        (!staying, !self.roster.shards[shard].target.contains(&node), is_slow)
    }

    /// Replaces leaders that are leaving or in a slow site, and evens them out if asked to.
    pub fn choose_leaders(
        &mut self,
        shards: &[usize],
        servers: &[Vec<NodeId>],
        listed: &[NodeId],
        even_out: bool,
    ) {
        let mut led: BTreeMap<NodeId, usize> = listed.iter().map(|&member| (member, 0)).collect();
        for &shard in shards {
            led.entry(self.map.shards[shard].leader).and_modify(|count| *count += 1);
        }
        loop {
            let mut changed = false;
            for (&shard, servers) in shards.iter().zip(servers) {
                let leader = self.map.shards[shard].leader;
                let unfitness = |node: &NodeId| self.unfitness(shard, *node);
                let options = servers.iter().copied().filter(|node| led.contains_key(node));
                let Some(best) = options.clone().min_by_key(|node| (unfitness(node), led[node])) else {
                    continue;
                };
                let keeps = options.clone().any(|node| node == leader)
                    && unfitness(&leader) == unfitness(&best)
                    && (!even_out || led[&leader] <= led[&best] + 1);
                if !keeps {
                    led.entry(leader).and_modify(|count| *count -= 1);
                    led.entry(best).and_modify(|count| *count += 1);
                    self.map.shards[shard].leader = best;
                    changed = true;
                }
            }
            if !changed {
                return;
            }
        }
    }
}
