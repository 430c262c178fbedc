//! Passing the lead on: to the preferred leader, or away from a node that is stopping, leaving or unwell.

use std::{cmp::Reverse, time::Duration};

use swarmpost_base::{Moment, NodeId};

use super::ShardCopy;
use crate::node::Node;
use crate::peers::TICK;
use crate::rule::{self, Standing};
use crate::wire::{Body, Canvass};

/// A handover that takes longer than this, and four round trips, is given up.
const HANDOVER_MAX: Duration = Duration::from_secs(2);
/// The pause after one that was given up. Proposals are refused during a handover, so it must not be tried over and over.
const HANDOVER_RETRY: Duration = Duration::from_secs(10);
/// How long a leader waits for its last entries, besides a round trip, before it votes for its heir all the same.
const FSYNC_ALLOWANCE: Duration = Duration::from_millis(50);
/// Heirs whose round trips differ by less than about this are equally near.
const NEARNESS_STEP_MS: u128 = 5;

/// A handover under way. The leader takes no proposal, and invites its heir.
pub struct Handover {
    heir: NodeId,
    deadline: Moment,
    pub is_invited: bool,
}

/// The heir's request for a vote, put off by the leader that invited it.
pub struct Postponed {
    heir: NodeId,
    standing: Standing,
    canvass: Canvass,
    until: Moment,
}

impl ShardCopy {
    pub fn decline_lead(&mut self, node: &mut Node, decline: bool) {
        if std::mem::replace(&mut self.owner_declines_lead, decline) != decline {
            self.report_to_leader(node);
            self.review();
        }
    }

    pub(super) fn declines_lead(&self, node: &Node) -> bool {
        self.owner_declines_lead
            || node.now < self.disk.slow_until
            || node.stutter.is_on(node.now)
            || self.is_ailing(node.now)
            || !self.reaches_majority(node)
            || !rule::is_majority(&self.membership, |voter| !node.peers.is_late(voter))
    }

    /// Otherwise a handover to this copy would only interrupt the leader.
    pub(super) fn reaches_majority(&self, node: &Node) -> bool {
        rule::is_majority(&self.membership, |voter| node.is_in_touch(node.now, voter))
    }

    /// Whether a handover is under way, or its outcome has yet to be heard.
    pub fn is_handing_over(&self, node: &Node) -> bool {
        match &self.leadership {
            Some(leadership) => leadership.handover.is_some() || self.choose_heir(node).is_some(),
            None => {
                self.leader().is_none() && self.has_handed_over && !self.is_election_hopeless(node, node.now)
            }
        }
    }

    /// Whether `id` is current, and within about half a second of the commit index.
    pub(super) fn is_caught_up(&self, node: &Node, id: NodeId) -> bool {
        self.answering(node, node.now, id).is_some_and(Standing::is_current)
            && self
                .member(id)
                .is_none_or(|member| member.copy.is_none() && self.matched(id) >= self.commit_marks[0])
    }

    /// Whether `id` answers, and has fsynced nothing of the term that began at `start`. The heir might need its vote.
    fn may_be_hung(&self, node: &Node, id: NodeId, start: u64) -> bool {
        let is_present = node.has_room(node.now, id)
            && self.answering(node, node.now, id).is_some_and(Standing::is_current);
        is_present && self.matched(id) < start
    }

    fn must_hand_over(&self, node: &Node) -> bool {
        node.peers.stopping || !self.membership.voters.contains(&self.me)
    }

    /// Whether any sound member would lead better, and not only the preferred one.
    pub(super) fn should_hand_over(&self, node: &Node) -> bool {
        // Disks often fill together, so the others are first given a tick to say so.
        let is_full =
            node.peers.full_since().is_some_and(|since| node.now - since > TICK + self.round_trip(node));
        self.must_hand_over(node) || is_full || self.declines_lead(node)
    }

    /// Who should lead instead of this node, if anyone.
    pub(super) fn choose_heir(&self, node: &Node) -> Option<NodeId> {
        let leadership = self.leadership.as_ref()?;
        let (must_go, should_go) = (self.must_hand_over(node), self.should_hand_over(node));
        let is_outranked = self.plan.preferred.is_some_and(|preferred| preferred != self.me)
            && !self.membership.all_voters().any(|voter| self.may_be_hung(node, voter, leadership.start));
        let may_try = leadership.handover.is_none() && node.now >= leadership.next_handover_at;
        // A voter with a full disk cannot record a vote. Without enough that can, leaving would end reads as well.
        let can_elect = || rule::is_majority(&self.membership, |voter| node.has_room(node.now, voter));
        if !(must_go || ((should_go || is_outranked) && can_elect()))
            || !may_try
            || !self.is_sound(node, &self.membership)
        {
            return None;
        }
        let is_willing = |id: NodeId| {
            node.has_room(node.now, id) && self.member(id).is_some_and(|member| !member.declines_lead)
        };
        // A stalled leader acknowledges nothing, so a disk that was slow a moment ago will do.
        let is_better_than_stalled = |id: NodeId| {
            self.disk.is_stalled
                && node.has_room(node.now, id)
                && self.matched(id) >= self.raft.raft_log.committed
        };
        let heirs = self.membership.voters.iter().copied().filter(|id| {
            node.peers.live(node.now, *id).is_some_and(|header| !header.stopping)
                && self.is_caught_up(node, *id)
                && (must_go || is_willing(*id) || is_better_than_stalled(*id))
                && (should_go || self.plan.preferred == Some(*id))
        });
        heirs.max_by_key(|id| {
            (
                is_willing(*id),
                self.plan.preferred == Some(*id),
                self.matched(*id) >= self.raft.raft_log.committed,
                // Workers go on sending here for a while, and each of their sends makes this round trip.
                Reverse(node.peers.round_trip([*id].into_iter()).as_millis() / NEARNESS_STEP_MS),
                self.matched(*id),
                id.0.wrapping_add(self.id.0) % 7,
            )
        })
    }

    pub(super) fn begin_handover(&mut self, node: &mut Node, heir: NodeId) {
        let deadline = node.now + HANDOVER_MAX + 4 * self.round_trip(node);
        if let Some(leadership) = &mut self.leadership {
            leadership.handover = Some(Handover { heir, deadline, is_invited: false });
        }
    }

    pub(super) fn continue_handover(&mut self, node: &mut Node) {
        let Some(&Handover { heir, deadline, is_invited }) =
            self.leadership.as_ref().and_then(|leadership| leadership.handover.as_ref())
        else {
            return;
        };
        let last = self.last_index();
        // Waiting for its own fsync lets a leader that is stopping answer every proposal that it took.
        let is_disk_unwell = self.disk.is_refusing || node.now < self.disk.slow_until;
        let committed = if is_disk_unwell { self.raft.raft_log.committed } else { self.committed() };
        let is_drained = committed == last && self.matched(heir) == last;
        // One that is staying up hears how its last entries fared from the new leader, so it need not wait a round trip.
        let is_sent =
            !node.peers.stopping && self.progress(heir).is_some_and(|progress| progress.next_idx > last);
        let is_heir_gone = self.answering(node, node.now, heir).is_none();
        let Some(leadership) = &mut self.leadership else { return };
        if is_heir_gone || node.now >= deadline {
            leadership.handover = None;
            leadership.next_handover_at = if is_heir_gone { node.now } else { node.now + HANDOVER_RETRY };
        } else if (is_drained || is_sent) && !is_invited {
            leadership.handover = Some(Handover { heir, deadline, is_invited: true });
            node.totals.handovers += 1;
            self.has_handed_over = node.peers.stopping;
            self.send(
                node,
                heir,
                Body::TakeOver { term: self.raft.term, last, commit: self.commit_position() },
            );
        }
    }

    /// Voting would end this term a moment before its last entries commit, and their sends would have to be made again.
    /// So the leader answers its heir last. It says whether the request was put off.
    pub(super) fn postpone(
        &mut self,
        node: &Node,
        from: NodeId,
        standing: Standing,
        canvass: Canvass,
    ) -> bool {
        let is_postponed = !canvass.trial && self.is_finishing_for(from);
        if is_postponed {
            let until = node.now + self.round_trip(node) + FSYNC_ALLOWANCE;
            self.postponed = Some(Postponed { heir: from, standing, canvass, until });
        }
        is_postponed
    }

    pub(super) fn answer_postponed(&mut self, node: &mut Node) {
        let is_due = |put_off: &Postponed| node.now >= put_off.until || !self.is_finishing_for(put_off.heir);
        if self.postponed.as_ref().is_some_and(is_due)
            && let Some(Postponed { heir, standing, canvass, .. }) = self.postponed.take()
        {
            self.on_canvass(node, heir, standing, canvass);
        }
    }

    fn is_finishing_for(&self, heir: NodeId) -> bool {
        let handover = self.leadership.as_ref().and_then(|leadership| leadership.handover.as_ref());
        handover.is_some_and(|handover| handover.is_invited && handover.heir == heir)
            && self.raft.raft_log.committed < self.last_index()
    }
}
