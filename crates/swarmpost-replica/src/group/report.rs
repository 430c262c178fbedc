//! How a copy stands, as the directory and the operator are told.

use swarmpost_base::{Moment, NodeId};
use swarmpost_wire::report::{CopyHealth, STRANDED, ShardReport};

use super::Group;
use crate::Lead;
use crate::node::Node;

impl Group {
    pub fn report(&self, node: &Node, now: Moment) -> ShardReport {
        let health = if self.disk.is_refusing {
            CopyHealth::Waiting("the disk is full".into())
        } else if self.membership.contains(self.me) && self.lead(node, now) == Lead::NoQuorum {
            CopyHealth::Waiting(self.why_no_quorum(node, now))
        } else if self.is_current() {
            CopyHealth::Current
        } else {
            CopyHealth::CatchingUp
        };
        ShardReport {
            shard: self.id,
            leads_in_term: self.leadership.as_ref().map(|_| self.raft.term),
            history: 0,
            synced: self.committed(),
            config_index: self.membership.index,
            voters: self.membership.all_voters().collect(),
            learners: self.membership.only_learners().collect(),
            joint: self.membership.is_joint(),
            health,
            bytes: self.log().size_bytes(),
            requests_total: 0,
        }
    }

    fn why_no_quorum(&self, node: &Node, now: Moment) -> String {
        let is_away = |voter: &NodeId| !node.is_live(now, *voter) && !node.lost.contains(voter);
        let away: Vec<_> =
            self.membership.all_voters().filter(is_away).map(|voter| voter.to_string()).collect();
        if away.is_empty()
            && !self.has_room(node, now)
            && self
                .membership
                .all_voters()
                .any(|voter| node.is_live(now, voter) && !node.has_room(now, voter))
        {
            "too many voters' disks are full to elect a leader".into()
        } else if away.is_empty() {
            STRANDED.into()
        } else {
            format!(
                "too few voters are current; waiting for {} to return or be declared lost",
                away.join(", ")
            )
        }
    }
}
