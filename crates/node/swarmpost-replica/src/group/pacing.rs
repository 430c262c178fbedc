//! When a copy needs one of its node's [slots](crate::slots), and when it is done with one.

use std::time::Duration;

use swarmpost_base::NodeId;

use super::ShardCopy;
use crate::node::Node;
use crate::rule::Standing;
use crate::slots::{Ending, Rank, Slot, Work};

/// A member that takes longer than this may have a disk that hangs.
const STRAGGLER_WAIT: Duration = Duration::from_secs(2);

impl ShardCopy {
    pub fn take_slot(&self, node: &mut Node, work: Work, rank: Rank) -> bool {
        node.slots.take(node.now, work, rank, self.id, self.last_index())
    }

    /// Whether the leader may hear a member that needs an incarnation. Until then its replies are as good as lost, which is safe.
    pub(super) fn may_take_back(&self, node: &mut Node, member: NodeId) -> bool {
        !node.slots.is_on
            || node.slots.is_held(Work::Election, self.id)
            || !self.is_quorum(node, node.now, |_| true)
            || self.take_slot(node, Work::Return(member), Rank::Last)
    }

    /// A slot is free for the work that this copy was waiting to do. Says whether it still has that work.
    pub fn resume(&mut self, node: &mut Node, work: Work) -> bool {
        match work {
            Work::Election if !self.is_leader() => self.resume_campaign(node),
            Work::Election | Work::Upkeep => {
                self.review();
                self.is_leader()
            }
            Work::Return(member) => {
                let is_due = self.awaits_return(node, member);
                if is_due {
                    self.send_heartbeat(node, member);
                }
                is_due
            }
        }
    }

    /// `None` while the work is under way.
    pub fn ending(&self, node: &Node, work: Work, slot: Slot) -> Option<Ending> {
        let has_grown = self.last_index() > slot.last_index;
        let is_over = match work {
            Work::Election => match &self.leadership {
                Some(leadership) => leadership.handover.is_none() && self.committed() >= leadership.start,
                // A disk that hangs or is full never takes the new leader's first entry, and has most reason to hand over.
                None if self.leader().is_some() => {
                    self.raft.commit_to_current_term()
                        || node.peers.disk_full
                        || node.now < self.disk.slow_until
                }
                None => !self.election.is_contested(),
            },
            Work::Return(member) => {
                // A full disk may not catch up for days.
                let is_all_it_can = !node.has_room(node.now, member) && self.committed() > slot.last_index;
                !self.awaits_return(node, member) || is_all_it_can
            }
            // A change of members is written again once it is committed, and a joint one is followed by its end.
            Work::Upkeep if self.is_changing_members() => !self.is_leader(),
            Work::Upkeep => !self.is_leader() || !has_grown || self.committed() > slot.last_index,
        };
        // A member that no quorum needs would fall ever further behind, and the mail of the groups that it leads waits for its disk.
        let is_behind = |id: &NodeId| {
            self.matched(*id) <= slot.last_index
                && node.has_room(node.now, *id)
                && self.member(*id).is_some_and(|member| member.standing.is_some() && member.copy.is_none())
        };
        let may_wait = work != Work::Election && has_grown && node.now - slot.since < STRAGGLER_WAIT;
        if may_wait && self.others().iter().any(is_behind) {
            return None;
        }
        let round_trip = node.peers.round_trip(self.membership.members());
        is_over.then_some(if has_grown { Ending::Done { round_trip } } else { Ending::Unused })
    }

    fn is_changing_members(&self) -> bool {
        let is_ending_here = self.membership.is_joint() && self.membership.voters.contains(&self.me);
        is_ending_here || !self.disk.changes.is_empty() || self.disk.recorded.membership != self.membership
    }

    fn awaits_return(&self, node: &Node, id: NodeId) -> bool {
        let is_current = |standing: Standing| self.incarnations().judge(id, standing).is_current();
        node.is_live(node.now, id)
            && self.member(id).is_some_and(|member| !member.standing.is_some_and(is_current))
    }
}
