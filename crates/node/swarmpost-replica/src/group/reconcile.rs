//! Bringing the members in line with the plan, one change at a time.

use std::collections::BTreeSet;
use std::time::Duration;

use swarmpost_base::{NodeId, limits::CRASHES_TOLERATED};

use super::ShardCopy;
use crate::KIND_MEMBERSHIP;
use crate::membership::Membership;
use crate::node::Node;
use crate::slots::{Rank, Work};

/// A voter that has been away for this long becomes a learner, if enough voters remain.
const ABSENCE: Duration = Duration::from_secs(60);

impl ShardCopy {
    /// Has a leader look again, at the next flush, at who should lead and who should vote.
    pub fn review(&mut self) {
        if let Some(leadership) = &mut self.leadership {
            leadership.review_due = true;
        }
    }

    pub(super) fn wants_change(&mut self, node: &Node) -> bool {
        let wants =
            self.is_leader() && (self.next_membership(node).is_some() || self.choose_heir(node).is_some());
        if wants {
            self.review();
        }
        wants
    }

    pub(super) fn reconcile(&mut self, node: &mut Node) {
        if !self.leadership.as_mut().is_some_and(|leadership| std::mem::take(&mut leadership.review_due)) {
            return;
        }
        if node.slots.is_on && self.has_outdated_term(node) {
            self.leave_outdated_term(node, Rank::Behind(0));
        } else if let Some(heir) = self.choose_heir(node) {
            let rank = if self.should_hand_over(node) { Rank::Behind(0) } else { Rank::Last };
            if self.take_slot(node, Work::Election, rank) {
                self.begin_handover(node, heir);
            }
        } else if let Some(next) = self.next_membership(node)
            && self.take_slot(node, Work::Upkeep, Rank::Behind(0))
        {
            tracing::debug!(group = %self.id, ?next, "changing members");
            self.append(KIND_MEMBERSHIP, next.encode());
        }
    }

    /// Whether every earlier change, by any leader, is committed and in force.
    fn may_change_members(&self) -> bool {
        let unwritten = self.raft.raft_log.unstable_entries();
        self.leadership
            .as_ref()
            .is_some_and(|leadership| self.committed() >= leadership.start && leadership.handover.is_none())
            && self.disk.changes.is_empty()
            && self.disk.recorded.membership == self.membership
            && unwritten.iter().all(|entry| entry.entry_type != raft::eraftpb::EntryType::EntryConfChangeV2)
    }

    fn next_membership(&self, node: &Node) -> Option<Membership> {
        let present = &self.membership;
        let planned =
            if node.plan_version >= present.plan_version { self.plan.target.as_slice() } else { &[] };
        let is_in_place = !present.is_joint()
            && present.learners.is_empty()
            && self.plan.reserves.is_empty()
            && (planned.is_empty()
                || (planned.len() == present.voters.len()
                    && planned.iter().all(|id| present.voters.contains(id))))
            && !present.voters.iter().any(|id| self.is_absent(node, *id));
        if is_in_place || !self.may_change_members() || node.peers.stopping {
            return None;
        }
        let index = self.last_index() + 1;
        if present.is_joint() {
            // A leader that is on its way out first passes the lead to a voter that stays.
            let leaving = Membership { index, outgoing: BTreeSet::new(), ..present.clone() };
            return present.voters.contains(&self.me).then_some(leaving);
        }
        let target: BTreeSet<_> =
            if planned.is_empty() { present.members().collect() } else { planned.iter().copied().collect() };
        let plan_version = present.plan_version.max(node.plan_version);
        let learners = &target - &present.voters;
        let next = if learners == present.learners {
            // Even one voter changes by joint consensus: single steps lose entries when a disk goes back in time.
            let voters = self.choose_voters(node, &(&target - &self.plan.reserves.iter().copied().collect()));
            (voters != present.voters).then(|| Membership {
                index,
                plan_version,
                learners: &target - &voters,
                voters,
                outgoing: present.voters.clone(),
            })?
        } else {
            Membership { index, plan_version, learners, ..present.clone() }
        };
        (next.is_valid() && (!next.is_joint() || self.is_sound(node, &next))).then_some(next)
    }

    fn is_absent(&self, node: &Node, id: NodeId) -> bool {
        let has_been_away = self.member(id).is_some_and(|member| node.now - member.answering_at >= ABSENCE);
        // A hung or full disk still answers heartbeats.
        let stuck = self.member(id).and_then(|member| member.stuck).filter(|_| self.membership.votes(id));
        stuck.is_some_and(|(held, since)| held == self.matched(id) && node.now - since >= ABSENCE)
            || (has_been_away || node.lost.contains(&id)) && self.answering(node, node.now, id).is_none()
    }

    fn choose_voters(&self, node: &Node, target: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
        let Membership { voters, learners, .. } = &self.membership;
        let voters_min = node.settings.voters_min;
        // One that is leaving may have the last sound copy of an entry, or be the last to have applied it.
        let has_damage = !self.log().damaged().is_empty();
        let can_spare =
            |id| node.settings.passes_holes && self.is_past_mending(node.now) && !self.may_be_mended_by(id);
        let must_stay =
            |id: &NodeId| has_damage && !target.contains(id) && !node.lost.contains(id) && !can_spare(*id);
        let (absent, present): (BTreeSet<_>, BTreeSet<_>) =
            voters.iter().partition(|id| self.is_absent(node, **id) && !must_stay(id));
        // A former member that has not heard that it is back may still delete its copy.
        let is_ready = |id| self.is_caught_up(node, id) && self.matched(id) >= self.membership.index;
        let (ready, unready): (BTreeSet<_>, BTreeSet<_>) =
            (learners & target).iter().partition(|id| is_ready(**id));
        let wanted = &(&present & target) | &ready;
        // A move is made in one step, once all who are coming have arrived.
        let is_coming = |id: &NodeId| node.has_room(node.now, *id) && !self.is_absent(node, *id);
        // A leader that has restarted knows of no hole. Whoever it holds up declines the lead.
        let may_be_held_up = ready.iter().any(|id| self.member(*id).is_some_and(|it| it.declines_lead));
        let is_needed = has_damage && !present.difference(target).all(|id| can_spare(*id));
        let awaits_learner =
            !present.is_subset(target) && (unready.iter().any(is_coming) || is_needed || may_be_held_up);
        if wanted.len() >= voters_min && !awaits_learner {
            return wanted;
        }
        // A new history takes no mail before it has enough voters, and each step towards that costs several fsyncs.
        if node.slots.is_on && wanted.len() < voters_min && voters.len() == 1 && unready.iter().any(is_coming)
        {
            return voters.clone();
        }
        let mut absent = Vec::from_iter(absent);
        absent.sort_by_key(|id| (node.lost.contains(id), !target.contains(id)));
        let missing = voters_min.saturating_sub(present.len());
        // Those who are leaving still vote, and a successor may be on the same host.
        let is_beside =
            |id: &NodeId, others: &BTreeSet<NodeId>| others.iter().any(|other| node.share_host(*id, *other));
        let added: BTreeSet<_> =
            ready.into_iter().filter(|id| !is_beside(id, &present)).take(missing).collect();
        let kept = absent.into_iter().filter(|id| !is_beside(id, &added)).take(missing - added.len());
        let chosen: BTreeSet<_> = (&present | &added).into_iter().chain(kept).collect();
        let in_one_site_max =
            node.most_in_one_site(voters).max(node.most_in_one_site(target)).max(CRASHES_TOLERATED);
        if chosen.len() < voters_min.min(voters.len()) || node.most_in_one_site(&chosen) > in_one_site_max {
            voters.clone()
        } else {
            chosen
        }
    }
}
