//! Keeping how far each shard's mail has expired. After a loss, that says which mail is to stay gone.

use std::collections::BTreeMap;
use std::time::Duration;

use swarmpost_base::{Moment, NodeId, Now, ShardId};
use swarmpost_map::{Date, Expiry, Roster, time_step};

use crate::fleet::Fleet;

const GAP_MIN: Duration = Duration::from_secs(1);

/// Every node gets the roster, so this gathers a step's news. A new leader starts again, since shards repeat themselves.
#[derive(Default)]
pub(crate) struct ExpiryNews {
    heard: BTreeMap<ShardId, Expiry>,
    /// The retention, and since when it has been watched. Much may expire at once after a change, so the gaps start short.
    watched: Option<(Duration, Moment)>,
    due: Moment,
}

fn leader(shard: ShardId, roster: &Roster, fleet: &Fleet) -> Option<NodeId> {
    let plan = roster.shards.get(shard.0 as usize).filter(|plan| plan.founder.is_none())?;
    fleet.view(shard, plan).leader
}

impl ExpiryNews {
    pub fn hear(&mut self, from: NodeId, expired: BTreeMap<ShardId, Expiry>, roster: &Roster, fleet: &Fleet) {
        self.heard
            .extend(expired.into_iter().filter(|(shard, _)| leader(*shard, roster, fleet) == Some(from)));
    }

    pub fn publish(&mut self, now: Now, roster: &mut Roster, fleet: &Fleet) {
        let (date, retention) = (Date::of(now.wall), roster.policy.retention);
        let (step, shards) = (time_step(retention), (0..roster.shards.len() as u32).map(ShardId));
        let was_away = roster.awake_at().is_some_and(|awake| date.since(awake) > 2 * step + retention / 14);
        if was_away || self.watched.is_none_or(|(watched, _)| watched != retention) {
            (self.watched, self.due) = (Some((retention, now.moment)), now.moment);
        }
        let is_due = now.moment >= self.due;
        if let Some((_, since)) = self.watched.filter(|_| is_due) {
            self.due = now.moment + (now.moment - since).clamp(GAP_MIN, step);
        }
        // A shard that has gone silent may be lost, so its last word waits for no step.
        let news = self.heard.extract_if(.., |shard, _| is_due || leader(*shard, roster, fleet).is_none());
        Vec::from_iter(news).into_iter().for_each(|(shard, expiry)| roster.set_expiry(shard, expiry));
        if was_away {
            shards
                .clone()
                .for_each(|it| roster.set_expiry(it, Expiry { is_stale: true, ..roster.expiry(it) }));
        }
        let is_old = |then: Date| date.since(then).max(then.since(date)) >= step;
        let is_served = roster.founded && shards.clone().all(|shard| leader(shard, roster, fleet).is_some());
        if roster.founded && roster.awake_at().is_none_or(is_old) || is_served && is_old(roster.time()) {
            roster.set_awake_at(date);
            if is_served {
                roster.set_time(date);
            }
        }
    }
}
