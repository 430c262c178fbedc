//! Publishing shards' epochs, and keeping the time by which senders judge them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swarmpost_base::{Moment, NodeId, Now, ShardId};
use swarmpost_map::{Epochs, ServedTime, time_step};

use crate::{fleet::Fleet, state::Draft};

/// A new leader starts again. Shards repeat themselves, and a clock that is slow only causes needless resends.
#[derive(Default)]
pub(crate) struct EpochNews {
    heard: BTreeMap<(ShardId, NodeId), Epochs>,
    claimed: BTreeSet<(ShardId, NodeId)>,
    /// Since the roster's time last advanced.
    served: Duration,
    /// All of that was under this.
    retention: Duration,
    all_served_at: Option<Moment>,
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

    pub fn publish(&mut self, now: Now, Draft { map, roster, .. }: &mut Draft, fleet: &Fleet) {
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
        // Mail does not age in a shard that cannot be read.
        let is_served = !fleet.has_stalled_shard()
            && (0..)
                .map(ShardId)
                .zip(&roster.shards)
                .all(|(shard, plan)| plan.founder.is_none() && leader(shard).is_some());
        claimed.into_iter().for_each(|(shard, _)| roster.note_claimed_loss(shard));
        let before = std::mem::replace(&mut self.all_served_at, is_served.then_some(now.running));
        self.served += before.filter(|_| is_served).map_or(Duration::ZERO, |before| now.running - before);
        if std::mem::replace(&mut self.retention, roster.policy.retention) != self.retention {
            self.served = Duration::ZERO;
        }
        map.note_retention(roster);
        if self.served >= time_step(roster.policy.retention) {
            let seconds = std::mem::take(&mut self.served).as_secs().try_into().unwrap_or(0);
            roster.set_time(ServedTime(roster.time().0.saturating_add(seconds)));
        }
    }
}
