//! Giving up entries that are damaged in every copy, with no command.
//!
//! That loses nothing which could still be had: senders resend, and a member that returns hands its sound copy over.

use std::{collections::BTreeMap, time::Duration};

use swarmpost_base::{Moment, NodeId, ShardId, limits::SWARM_MEMBERS_MIN};
use swarmpost_map::{NodeState, Roster};
use swarmpost_wire::report::{CopyHealth, ShardReport, Wait};

use crate::{fleet::Fleet, state::Draft};

/// However soon nodes are replaced. The shard takes no mail while it is copied anew.
const PATIENCE_MIN: Duration = Duration::from_secs(600);

/// Since when each shard has been held up by damage. A new leader starts again.
#[derive(Default)]
pub(crate) struct Damage(BTreeMap<ShardId, Moment>);

impl Damage {
    /// Takes the next step of `accept-loss` in each shard that has waited for as long as a dead node would.
    pub fn give_up(&mut self, draft: &mut Draft, fleet: &Fleet) {
        let patience = draft.roster.policy.replace_after.max(PATIENCE_MIN);
        for shard in (0..draft.roster.shards.len() as u32).map(ShardId) {
            let before = draft.roster.shards[shard.0 as usize].history;
            match need(shard, &draft.roster, fleet) {
                Need::Nothing => _ = self.0.remove(&shard),
                Need::Acceptance if fleet.now() - *self.0.entry(shard).or_insert(fleet.now()) >= patience => {
                    if draft.accept_loss(shard, fleet).is_ok()
                        && draft.roster.shards[shard.0 as usize].history > before
                    {
                        tracing::warn!(%shard, "giving up entries that are damaged in every copy");
                    }
                }
                Need::Acceptance | Need::Other => {}
            }
        }
    }
}

enum Need {
    Nothing,
    Acceptance,
    Other,
}

fn need(shard: ShardId, roster: &Roster, fleet: &Fleet) -> Need {
    let plan = &roster.shards[shard.0 as usize];
    let view = fleet.view(shard, plan);
    let copies = || plan.members().filter_map(|node| fleet.copy(node, shard));
    let may_return = |node: NodeId| {
        !fleet.is_up(node) && roster.nodes.get(&node).is_some_and(|record| record.state != NodeState::Lost)
    };
    // Only damage seals a shard without naming a founder. The best log of a majority has all that was saved.
    let is_sealed = |copy: &ShardReport| {
        let has_stopped =
            |voter: &&NodeId| fleet.copy(**voter, shard).is_some_and(|its| its.health.is_stranded());
        plan.founder.is_none()
            && plan.config_index == 0
            && copy.history < plan.history
            && copy.voters.iter().filter(has_stopped).count() > copy.voters.len() / 2
    };
    let is_held_up = |copy: &ShardReport| {
        copy.health.is_blocked_by_damage()
            || matches!(copy.health, CopyHealth::Waiting(Wait::BeyondRepair { .. }))
            || is_sealed(copy)
    };
    if copies().any(is_held_up) {
        if plan.members().any(may_return) { Need::Other } else { Need::Acceptance }
    } else if view.config.is_some_and(|config| config.voters.len() >= SWARM_MEMBERS_MIN) {
        Need::Nothing
    } else {
        Need::Other
    }
}
