//! Whether a shard takes mail, and if not, whether anything but accepting its loss can help.

use std::time::Duration;

use swarmpost_base::limits::SWARM_MEMBERS_MIN;
use swarmpost_base::{NodeId, ShardId};
use swarmpost_map::{Network, NodeState};
use swarmpost_wire::report::CopyHealth;

use crate::{fleet::Fleet, status::Outlook};

/// A copy calls itself stranded from when the last missing voter returns, or is declared lost, until an election ends.
/// By now it has campaigned again and failed.
const STRANDED_FOR_GOOD: Duration = Duration::from_secs(3);

/// One shard, by its newest reported configuration.
pub(crate) struct Prospects<'a> {
    pub shard: ShardId,
    pub voters: &'a [NodeId],
    /// How many of them it needs.
    pub needed: usize,
    pub leader: Option<NodeId>,
    /// The members that the layout gives it, whether or not their move has begun.
    pub wanted: &'a [NodeId],
    pub network: &'a Network,
    pub fleet: &'a Fleet,
}

impl Prospects<'_> {
    pub fn outlook(&self) -> Outlook {
        let Self { voters, needed, leader, network, fleet, .. } = *self;
        let count = |wanted| voters.iter().filter(|&&voter| self.waits(voter) == Some(wanted)).count();
        let (waiting, hopeful) = (count(true), count(false));
        let has_given_up = |node| self.has_given_up(node);
        // An accepted loss would go on from that log.
        let is_in_doubt = |voter: &NodeId| {
            fleet.health(*voter, self.shard).is_some_and(|health| health.is_beyond_comparison())
        };
        let mut running = voters.iter().filter(|&&voter| fleet.is_up(voter));
        if self.is_deserted() {
            Outlook::Stranded
        } else if voters.iter().all(|&voter| fleet.fresh_report(voter).is_none()) {
            Outlook::Silent
        } else if voters.iter().all(|&voter| self.is_accounted_for(voter))
            && !voters.iter().any(is_in_doubt)
            && leader.map_or_else(|| hopeful == 0 && self.members().any(has_given_up), has_given_up)
        {
            Outlook::Stranded
        } else if hopeful == 0
            || waiting > 0 && (hopeful < needed || voters.len() < SWARM_MEMBERS_MIN)
            || running.all(|&voter| fleet.lacks_published_key(voter, network))
        {
            Outlook::Refusing
        } else if leader.and_then(|leader| self.waits(leader)) == Some(false) {
            Outlook::Serving
        } else {
            Outlook::Unconfirmed
        }
    }

    /// Whether no voter has a copy that could campaign. Learners and former members may have one, but can never be elected.
    fn is_deserted(&self) -> bool {
        let Self { shard, voters, wanted, network, fleet, .. } = *self;
        let has_copy = |node| fleet.readable_copy(node, shard).is_some();
        // A member that the move has reached may be a voter by now, or follow a leader that the directory cannot hear.
        let is_helpless =
            |node| self.is_accounted_for(node) && (!has_copy(node) || self.waits(node) == Some(true));
        network.roster.founded
            && voters.iter().all(|&voter| self.is_accounted_for(voter) && !has_copy(voter))
            && self.leader.is_none()
            && self.members().all(is_helpless)
            && (self.members().chain(wanted.iter().copied()).any(|node| fleet.is_up(node))
                || fleet.up().any(has_copy))
    }

    fn members(&self) -> impl Iterator<Item = NodeId> {
        self.network.roster.shards[self.shard.0 as usize].members()
    }

    /// `None` if it reports no copy.
    fn waits(&self, node: NodeId) -> Option<bool> {
        let health = self.fleet.health(node, self.shard)?;
        Some(matches!(health, CopyHealth::Waiting(_) | CopyHealth::Failing(_)))
    }

    fn is_accounted_for(&self, node: NodeId) -> bool {
        self.fleet.is_up(node)
            || self.network.roster.nodes.get(&node).is_none_or(|record| record.state == NodeState::Lost)
    }

    /// Copies from before an accepted loss are stranded for good, and say nothing of the history that follows them.
    fn has_given_up(&self, node: NodeId) -> bool {
        let history = |node| self.fleet.copy(node, self.shard).map(|copy| copy.history);
        self.fleet.stranded_for(node, self.shard) >= Some(STRANDED_FOR_GOOD)
            && history(node) == self.members().filter_map(history).max()
    }
}
