//! Publishing shards' epochs.

use std::collections::{BTreeMap, BTreeSet};

use swarmpost_base::{NodeId, ShardId};
use swarmpost_map::Epochs;

use crate::{fleet::Fleet, state::Draft};

/// A new leader starts again, since shards repeat themselves.
#[derive(Default)]
pub(crate) struct EpochNews {
    heard: BTreeMap<(ShardId, NodeId), Epochs>,
    claimed: BTreeSet<(ShardId, NodeId)>,
}

impl EpochNews {
    pub fn hear(&mut self, from: NodeId, epochs: BTreeMap<ShardId, Epochs>, shard_count: u32) {
        let known = epochs.into_iter().filter(|(shard, _)| shard.0 < shard_count);
        self.heard.extend(known.map(|(shard, epochs)| ((shard, from), epochs)));
    }

    pub fn hear_claims(&mut self, from: NodeId, shards: Vec<ShardId>, shard_count: u32) {
        self.claimed
            .extend(shards.into_iter().filter(|shard| shard.0 < shard_count).map(|shard| (shard, from)));
    }

    pub fn publish(&mut self, Draft { map, roster, .. }: &mut Draft, fleet: &Fleet) {
        let leader = |shard: ShardId| fleet.view(shard, roster.shards.get(shard.0 as usize)?).leader;
        for ((shard, from), epochs) in std::mem::take(&mut self.heard) {
            if leader(shard) == Some(from) && !map.epochs(shard).is_later_than(&epochs) {
                map.set_epochs(shard, &epochs);
            }
        }
        let mut claimed = std::mem::take(&mut self.claimed);
        claimed.retain(|&(shard, from)| {
            leader(shard) == Some(from) && map.epochs(shard).may_hide_a_loss(roster.time())
        });
        claimed.into_iter().for_each(|(shard, _)| roster.note_claimed_loss(shard));
    }
}
