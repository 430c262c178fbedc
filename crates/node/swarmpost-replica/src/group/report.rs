//! How a copy stands, as the directory and the operator are told.

use swarmpost_base::{Moment, NodeId};
use swarmpost_wire::report::{CopyHealth, ShardReport, Wait};

use super::ShardCopy;
use crate::node::Node;
use crate::rule;
use crate::{GroupId, Lead};

impl ShardCopy {
    pub fn report(&self, node: &Node, now: Moment) -> ShardReport {
        if self.is_on_trial() {
            let away = away(self.unheard_witnesses(node), node, now);
            let awaited = (!away.is_empty()).then_some(Wait::Witnesses(away));
            return Self::report_unopened(self.id, awaited);
        }
        let health = if let Some(failure) = self.log().read_failure() {
            CopyHealth::Failing(failure)
        } else if self.is_ailing(now) {
            CopyHealth::Failing("what it writes cannot be read back".into())
        } else if let Some(index) =
            self.blocking_damage(node, now).filter(|_| self.has_enough_voters(node) && !self.is_superseded())
        {
            CopyHealth::Waiting(Wait::DamagedEverywhere { entry: Some((self.id, index)) })
        } else if self.is_held_up_by_damage(node) && !self.is_superseded() {
            CopyHealth::Waiting(self.what_damage_awaits(node, now))
        } else if node.are_plans_secondhand && self.plan.history > 0 && self.lacks_quorum(node, now) {
            CopyHealth::Waiting(Wait::Secondhand)
        } else if self.is_beyond_comparison(node, now) && !self.is_superseded() {
            CopyHealth::Waiting(Wait::BeyondComparison)
        } else if self.is_stranded(node, now) {
            CopyHealth::Waiting(Wait::Stranded)
        } else if self.disk.is_refusing || node.peers.disk_full {
            CopyHealth::Waiting(Wait::DiskFull)
        } else if self.lacks_quorum(node, now) {
            CopyHealth::Waiting(self.why_no_quorum(node, now))
        } else if self.is_current() && self.lag.keeps_up(now) && !self.is_being_mended(now) {
            CopyHealth::Current
        } else {
            CopyHealth::CatchingUp
        };
        ShardReport {
            shard: self.id,
            leads_in_term: self.leadership.as_ref().map(|_| self.raft.term),
            history: self.history().number,
            synced: self.committed(),
            last_usable: self.last_usable().map(|last| (last.term, last.index)),
            config_index: self.membership.index,
            voters: self.membership.all_voters().collect(),
            learners: self.membership.only_learners().collect(),
            joint: self.membership.is_joint(),
            health,
            bytes: self.log().size_bytes(),
            requests_total: 0,
        }
    }

    /// The report of a copy of which nothing is known yet. `trouble` is what keeps it so.
    pub fn report_unopened(shard: GroupId, trouble: Option<Wait>) -> ShardReport {
        ShardReport {
            shard,
            leads_in_term: None,
            history: 0,
            synced: 0,
            last_usable: None,
            config_index: 0,
            voters: Vec::new(),
            learners: Vec::new(),
            joint: false,
            health: trouble.map_or(CopyHealth::CatchingUp, CopyHealth::Waiting),
            bytes: 0,
            requests_total: 0,
        }
    }

    /// Whether it can elect nobody, although every voter is in touch or declared lost, and lack of space is not why.
    pub(super) fn is_stranded(&self, node: &Node, now: Moment) -> bool {
        let has_room = |voter| !node.is_live(now, voter) || node.has_room(now, voter);
        self.can_elect_nobody(node, now)
            && !self.is_only_slow(node, now)
            && !self.disk.is_refusing
            && rule::is_majority(&self.membership, has_room)
    }

    /// Slow disks can draw an election out for minutes, with nothing lost.
    fn is_only_slow(&self, node: &Node, now: Moment) -> bool {
        self.election.is_under_way()
            || !self.is_all_synced()
            || self.membership.all_voters().any(|voter| node.is_backed_up(now, voter))
    }

    /// Whether it has no quorum, and awaits nobody who could make one.
    fn can_elect_nobody(&self, node: &Node, now: Moment) -> bool {
        self.lacks_quorum(node, now)
            && !self.is_leader()
            && !self.lacks_confirmation(node, now)
            && !self.lacks_witnesses(node, now)
            && away(self.membership.all_voters(), node, now).is_empty()
            && self.tombstones_in_the_way(node, now).is_empty()
    }

    fn lacks_quorum(&self, node: &Node, now: Moment) -> bool {
        self.membership.contains(self.me) && self.lead(node, now) == Lead::NoQuorum
    }

    fn what_damage_awaits(&self, node: &Node, now: Moment) -> Wait {
        let away = away(self.possible_holders(), node, now);
        let off: Vec<_> = self.possible_holders().into_iter().filter(|id| !node.is_live(now, *id)).collect();
        if !self.is_stopped_by_damage(node, now) {
            Wait::Mending
        } else if !away.is_empty() {
            Wait::Menders(away)
        } else if !self.knows_all_damage() {
            Wait::Scrubbing
        } else {
            Wait::BeyondRepair { off }
        }
    }

    fn why_no_quorum(&self, node: &Node, now: Moment) -> Wait {
        let away = away(self.membership.all_voters(), node, now);
        let buried = self.tombstones_in_the_way(node, now);
        if !away.is_empty() {
            Wait::Voters(away)
        } else if self.lacks_confirmation(node, now)
            && self.has_room(node, now)
            && self.has_enough_voters(node)
        {
            Wait::Confirmation
        } else if self.lacks_witnesses(node, now) && !self.lacks_confirmation(node, now) {
            Wait::Operator
        } else if !buried.is_empty() {
            Wait::Tombstones(buried)
        } else if !self.has_enough_voters(node) {
            Wait::Members(node.settings.voters_min)
        } else if self.is_leader() || self.is_only_slow(node, now) {
            Wait::Voters(Vec::new())
        } else {
            Wait::VotersFull
        }
    }
}

fn away(members: impl IntoIterator<Item = NodeId>, node: &Node, now: Moment) -> Vec<NodeId> {
    members.into_iter().filter(|member| !node.is_live(now, *member) && !node.lost.contains(member)).collect()
}
