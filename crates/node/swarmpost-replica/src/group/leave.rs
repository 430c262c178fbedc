//! Finding out that the group has moved on, and when this copy is no longer needed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swarmpost_base::{Moment, NodeId};

use super::{End, ShardCopy};
use crate::membership::Membership;
use crate::node::Node;
use crate::rule::{self, Answer, Standing};
use crate::tombstone::Tombstone;
use crate::wire::{Body, Committed, Position, Whereabouts};

/// How often a copy that has no leader, or has been left out, asks where the group is.
const ASK_PERIOD: Duration = Duration::from_millis(900);

/// What others have said about where the group is.
#[derive(Default)]
pub struct Departure {
    /// The newest configuration that anyone has told of, and a committed entry that came with it.
    newest: Option<(Membership, Position)>,
    /// For each node, the newest configuration that it holds and has fsynced as committed.
    holders: BTreeMap<NodeId, u64>,
    /// Those that have committed other entries than this copy.
    diverged: BTreeSet<NodeId>,
    /// A term and the index of a configuration that was claimed in it, with the entry that was appended on hearing that.
    trial: Option<((u64, u64), u64)>,
    asked_at: Moment,
    /// How each node last said that its copy stands, or `None` if a tombstone answered.
    answers: BTreeMap<NodeId, Option<Standing>>,
}

impl Departure {
    pub fn forget_answer(&mut self, peer: NodeId) {
        self.answers.remove(&peer);
    }
}

impl ShardCopy {
    pub(super) fn ask_where(&mut self, node: &mut Node) {
        self.departure.asked_at = node.now;
        let committed = Committed { last: self.commit_position(), config_index: self.membership.index };
        let known = self.newest_membership().members().chain(self.plan.holders.iter().copied());
        for id in known.filter(|id| *id != self.me).collect::<BTreeSet<_>>() {
            self.send(node, id, Body::AskWhere(committed));
        }
    }

    pub(super) fn on_ask_where(&mut self, node: &mut Node, from: NodeId, theirs: Committed) {
        if self.contradicts(theirs.last) || self.never_had_configuration(theirs.config_index) {
            self.send(node, from, Body::Diverged);
        }
        if !self.membership.contains(from) && !self.log().damaged().is_empty() {
            self.repair.former_holders.insert(from);
        }
        self.tell_whereabouts(from);
        self.send_heartbeat(node, from);
    }

    /// A later backup, after a restore of everything, can hold members that the others never had. No append shows that.
    pub(super) fn on_diverged(&mut self, from: NodeId) {
        self.departure.diverged.insert(from);
        let holders = &self.plan.holders;
        let against = holders.iter().filter(|id| self.departure.diverged.contains(id)).count();
        if against > holders.len() / 2 {
            self.set_aside_as_diverged();
        }
    }

    pub(super) fn tell_whereabouts(&mut self, to: NodeId) {
        let (membership, commit) = (self.membership.clone(), self.commit_position());
        // One that has been left out may have the last sound copy of an entry, so it must not delete its log yet.
        let is_needed = !membership.contains(to) && self.may_be_mended_by(to);
        let holds = self.committed() >= membership.index && !is_needed;
        self.send_once_synced(
            to,
            Body::Where(Whereabouts { membership, commit, holds, last: self.last_usable() }),
        );
    }

    /// Every voter says so unasked. A copy that lingered would go on pointing sends at a leader that it no longer hears.
    pub(super) fn tell_former_members(&mut self, before: &Membership) {
        for id in before.members() {
            if self.membership.votes(self.me) && !self.membership.contains(id) {
                self.tell_whereabouts(id);
            }
        }
    }

    pub(super) fn on_where(
        &mut self,
        node: &mut Node,
        from: NodeId,
        standing: Standing,
        Whereabouts { membership, commit, holds, last }: Whereabouts,
    ) {
        let is_tombstone = !holds && last.is_none() && !membership.contains(from);
        self.departure.answers.insert(from, (!is_tombstone).then_some(standing));
        let has_diverged = self.contradicts(commit);
        if has_diverged {
            self.on_diverged(from);
        }
        if has_diverged
            || self.never_had_configuration(membership.index)
            || self.has_disproved(membership.index)
        {
            return self.send(node, from, Body::Diverged);
        }
        self.learn_commit(commit);
        if let (Some(survey), Some(last)) = (&mut self.survey, last) {
            survey.logs.insert(from, last);
        }
        if holds {
            self.departure.holders.insert(from, membership.index);
        }
        if membership.index > self.newest_membership().index {
            let is_left_out = !membership.contains(self.me);
            self.departure.newest = Some((membership, commit));
            if is_left_out {
                self.ask_where(node);
            }
        }
        self.leave_if_safe(node);
    }

    /// The voters whose tombstones the map denies, if the rest could elect a leader once those were declared lost.
    ///
    /// Only a leader can disprove a tombstone, and suspects need nearly every vote to elect one.
    pub(super) fn tombstones_in_the_way(&self, node: &Node, now: Moment) -> Vec<NodeId> {
        let answers = &self.departure.answers;
        let is_buried = |voter: &NodeId| {
            answers.get(voter) == Some(&None)
                && self.plan.holders.contains(voter)
                && !node.lost.contains(voter)
        };
        let answer = |voter| match answers.get(&voter) {
            _ if voter == self.me => Answer::Yes(self.standing),
            Some(Some(standing)) if node.is_live(now, voter) => Answer::Yes(*standing),
            _ => Answer::Bad,
        };
        let would_elect = !self.is_superseded() && rule::suffices(&self.membership, answer);
        self.membership.all_voters().filter(|voter| would_elect && is_buried(voter)).collect()
    }

    /// Whether the log is committed up to `index`, and has had no change of members from there on.
    fn never_had_configuration(&self, index: u64) -> bool {
        self.last_config_index() < index && index <= self.raft.raft_log.committed.min(self.disk.scanned)
    }

    /// The same for an index past a leader's log. It is shown by committing an entry, which a deposed leader could not.
    fn has_disproved(&mut self, index: u64) -> bool {
        if !self.is_leader() || !self.is_current() || index <= self.last_index() {
            return false;
        }
        let claim = (self.raft.term, index);
        match self.departure.trial {
            Some((tried, barrier)) if tried == claim => self.raft.raft_log.committed >= barrier,
            _ => {
                self.departure.trial = Some((claim, self.record_process(self.me, self.standing.nonce())));
                false
            }
        }
    }

    /// Of the last configuration in the log, committed or not.
    fn last_config_index(&self) -> u64 {
        self.disk.changes.back().unwrap_or(&self.disk.recorded.membership).index
    }

    fn newest_membership(&self) -> &Membership {
        let heard = self.departure.newest.as_ref().map(|(membership, _)| membership);
        heard.filter(|heard| heard.index > self.membership.index).unwrap_or(&self.membership)
    }

    fn leave_if_safe(&mut self, node: &Node) {
        let newest = self.newest_membership();
        let may_be_rejoining =
            self.last_config_index() > newest.index || !self.raft.raft_log.unstable_entries().is_empty();
        let is_left_out = !newest.contains(self.me) && !newest.is_joint();
        if is_left_out
            && !self.is_superseded()
            && !(may_be_rejoining && self.leader().is_some())
            && self.new_voters_can_go_on_alone(newest)
        {
            if !self.departure.diverged.is_empty() {
                return self.set_aside_as_diverged();
            }
            let heard = self.departure.newest.as_ref().map(|(_, commit)| *commit).unwrap_or_default();
            let commit = std::cmp::max_by_key(heard, self.commit_position(), |commit| commit.index);
            let tombstone = Tombstone {
                identity: self.disk.recorded.identity,
                membership: newest.clone(),
                commit,
                gaps: self.disk.recorded.gaps.clone(),
            };
            self.end = Some(match self.has_missed_cold_start(node, commit) {
                true => End::Unchecked(Some(tombstone)),
                false => End::Left(tombstone),
            });
        }
    }

    /// The wait before deleting. New voters that have not heard that the joint configuration ended need the old ones' votes.
    fn new_voters_can_go_on_alone(&self, newest: &Membership) -> bool {
        rule::is_majority(newest, |voter| {
            self.departure.holders.get(&voter).is_some_and(|index| *index >= newest.index)
        })
    }

    pub(super) fn tick_departure(&mut self, node: &mut Node) {
        let is_adrift = self.leader().is_none() && node.now - self.leader_heard_at >= ASK_PERIOD;
        let is_off_the_map =
            self.map_config_index() > self.membership.index && !self.plan.holders.contains(&self.me);
        let is_left_out = !self.newest_membership().contains(self.me);
        if is_adrift || is_off_the_map || is_left_out {
            self.ask_where_now_and_then(node);
        }
    }

    pub(super) fn ask_where_now_and_then(&mut self, node: &mut Node) {
        if node.now - self.departure.asked_at >= ASK_PERIOD {
            self.ask_where(node);
        }
    }
}
