//! What members who may be on old disks need from outside the group before they elect or commit.
//!
//! The suspect rule allows for two bad disks among the voters. But those whom the group has left may all be on backups,
//! and a cached map may be as old. So the directory must say that the plan still stands, and how far the group had got.

use swarmpost_base::{Moment, NodeId};
use swarmpost_wire::report::Reached;

use crate::group::ShardCopy;
use crate::node::Node;
use crate::peers::TICK;
use crate::rule::{self, Answer, Standing};
use crate::wire::Position;

impl ShardCopy {
    /// Whether these answers elect this copy, or commit its entry.
    pub fn suffices(&self, node: &Node, now: Moment, answer: impl Fn(NodeId) -> Answer) -> bool {
        let answer = |voter| self.weigh(voter, answer(voter));
        if self.has_watermarks(answer) {
            return rule::suffices(&self.membership, answer);
        }
        !self.is_short(node)
            && rule::suffices(&self.membership, |voter| match answer(voter) {
                Answer::Yes(_) if !node.is_confirmed(now, voter, self.witnessed_at(node)) => Answer::Silent,
                answer => answer,
            })
    }

    /// Whether a majority says yes from disks that have not gone back. Any move, and any entry, has needed one of them.
    pub(super) fn has_watermarks(&self, answer: impl Fn(NodeId) -> Answer) -> bool {
        let is_sure = |voter| matches!(answer(voter), Answer::Yes(standing) if has_watermark(standing));
        rule::is_majority(&self.membership, is_sure)
    }

    /// Whether this log lacks an entry that the directory knows to be committed.
    fn is_short(&self, node: &Node) -> bool {
        node.confirmed.reached.get(&self.id).is_some_and(|&entry| self.falls_short_of(entry))
    }

    /// Whether this log lacks an entry that was committed in its history.
    pub fn falls_short_of(&self, Reached { history, term, index }: Reached) -> bool {
        history == self.history().number && self.lacks(Position { index, term })
    }

    /// Whether a live voter has come since the directory was last asked.
    pub fn lacks_confirmation(&self, node: &Node, now: Moment) -> bool {
        self.has_voter_since(node, now, node.confirmed.at)
    }

    /// Whether too few of those who answered could tell a restore. If one of them shows a loss, that is settled.
    pub fn lacks_witnesses(&self, node: &Node, now: Moment) -> bool {
        !self.is_short(node) && self.has_voter_since(node, now, self.witnessed_at(node))
    }

    fn witnessed_at(&self, node: &Node) -> Option<Moment> {
        node.confirmed.witnessed_at.get(&self.id).copied().unwrap_or(node.confirmed.at)
    }

    fn has_voter_since(&self, node: &Node, now: Moment, at: Option<Moment>) -> bool {
        self.membership
            .all_voters()
            .any(|voter| node.is_live(now, voter) && !node.is_confirmed(now, voter, at))
    }

    /// Whether the directory should be asked. A mere change of leader is over before that.
    pub fn doubts_plan(&self, node: &Node) -> bool {
        let is_stuck = match &self.leadership {
            Some(leadership) => node.now - leadership.quorum_at >= TICK,
            None => {
                self.leader().is_none()
                    && (!has_watermark(self.standing) || node.now - self.leader_heard_at >= TICK)
            }
        };
        is_stuck && self.has_voter_since(node, node.now, self.witnessed_at(node))
    }

    /// Counts again, now that the directory has answered.
    pub fn plan_confirmed(&mut self, node: &mut Node) {
        self.advance_commit(node);
        self.judge_campaign(node);
    }

    /// The last committed entry, if this copy leads and is current.
    pub fn progress_made(&self) -> Option<Reached> {
        let Position { index, term } = self.position(self.committed());
        (self.is_leader() && self.is_current()).then(|| Reached {
            history: self.history().number,
            term,
            index,
        })
    }
}

/// Whether its machine's memory shows that the disk has not gone back.
fn has_watermark(standing: Standing) -> bool {
    matches!(standing, Standing::Current(_) | Standing::Resumed { .. })
}
