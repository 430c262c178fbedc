//! Starting a new history when the operator accepts a loss, and meeting copies of other histories.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use swarmpost_base::{Moment, NodeId};
use swarmpost_log::{Entry, HardState};

use super::{End, ShardCopy};
use crate::KIND_MEMBERSHIP;
use crate::identity::{History, Identity};
use crate::incarnations::Incarnations;
use crate::membership::Membership;
use crate::node::Node;
use crate::recorded::Recorded;
use crate::slots::{Rank, Work};
use crate::wire::{Body, Heartbeat, Note, Position, Whereabouts};

/// How long the other copies have to say how far their logs reach, besides two round trips.
const SURVEY_TIME: Duration = Duration::from_millis(750);
/// A copy that hears that the group has grown without it does not campaign for this long. It asks again meanwhile.
const OUTGROWN_REST: Duration = Duration::from_secs(3);

/// The search for the best log that is left.
pub struct Survey {
    history_number: u64,
    ends_at: Moment,
    pub logs: BTreeMap<NodeId, Position>,
}

impl ShardCopy {
    pub fn history(&self) -> History {
        self.disk.recorded.identity.history
    }

    /// Whether the map says that this copy's history has been given up.
    pub(super) fn is_superseded(&self) -> bool {
        self.plan.history > self.history().number
    }

    /// The index of the map's configuration, unless that is in another history.
    pub(super) fn map_config_index(&self) -> u64 {
        if self.plan.history == self.history().number { self.plan.config_index } else { 0 }
    }

    /// Whether there are enough voters to take proposals. A new history begins with one.
    pub(super) fn has_enough_voters(&self, node: &Node) -> bool {
        self.membership.halves().all(|voters| voters.len() >= node.settings.voters_min)
    }

    /// Says whether `note` may be acted on.
    pub fn admits(&mut self, node: &mut Node, from: NodeId, note: &Note) -> bool {
        if note.history != self.history() {
            self.meet_other_history(node, from, note);
            return false;
        }
        // A backup from when the history had few voters can elect itself, and has missed all the mail since.
        match (self.has_enough_voters(node), !note.lacks_voters) {
            (true, false) if note.body.is_bid() => {
                self.tell_whereabouts(from);
                return false;
            }
            (false, true) => self.rest_if_outgrown(node, &note.body),
            _ => {}
        }
        true
    }

    fn rest_if_outgrown(&mut self, node: &mut Node, body: &Body) {
        if let Body::Where(Whereabouts { commit, holds: true, .. })
        | Body::Heartbeat(Heartbeat { leader_commit: commit, .. }) = *body
            && self.lacks(commit)
        {
            self.outgrown_until = node.now + OUTGROWN_REST;
            if self.is_leader() {
                self.stand_down(node);
            }
        }
    }

    /// The copy of the earlier history gives way, unless the plan has given the later one up too.
    fn meet_other_history(&mut self, node: &Node, from: NodeId, note: &Note) {
        let (mine, theirs) = (self.history(), note.history);
        // Either the plan is on its way, or a restore of everything has given that history up.
        let is_unplanned = node.is_unplanned(&self.plan, theirs);
        if node.is_unplanned(&self.plan, mine) && theirs.number == self.plan.history {
            self.on_diverged(from);
        }
        // Two copies that were cut off from each other may both have obeyed one order.
        let is_outdone =
            !self.has_enough_voters(node) && note.body.is_bid() && (!note.lacks_voters || theirs > mine);
        if is_unplanned || theirs.number < mine.number {
            if !matches!(note.body, Body::Where(_)) {
                self.repair.former_holders.extend((!is_unplanned).then_some(from));
                self.tell_whereabouts(from);
            }
        } else if (theirs.number > mine.number || is_outdone)
            && theirs.number >= self.plan.history
            && self.knows(from)
            && !(self.is_superseded() && node.are_plans_secondhand)
        {
            self.end = Some(End::SetAside("the operator accepted a loss, and it is from before".into()));
        }
    }

    pub fn accept_loss(&mut self, node: &mut Node, history_number: u64) {
        if history_number > self.history().number
            && history_number >= self.plan.history
            && self.survey.is_none()
            && self.is_stranded(node, node.now)
        {
            let ends_at = node.now + SURVEY_TIME + 2 * self.round_trip(node);
            self.survey = Some(Survey { history_number, ends_at, logs: BTreeMap::new() });
            self.ask_where(node);
        }
    }

    /// Begins the map's history from this copy, which the directory has found to be the best.
    pub fn go_on_alone(&mut self, node: &mut Node) {
        if let Some(last) = self.last_usable().filter(|_| self.is_superseded() && self.end.is_none()) {
            let history = History { number: self.plan.history, mark: node.random.random() };
            let blanked = self.blank_lasting_damage(node);
            if self.survive(blanked) {
                self.begin_history(node, history, last);
            }
        }
    }

    /// The term and index of its last entry. Of two logs, even of different histories, the greater reaches further.
    pub fn reach(&self) -> (u64, u64) {
        (self.position(self.last_index()).term, self.last_index())
    }

    /// The last entry that a new history could keep. It could never hand on a damaged one that nobody else has.
    pub(super) fn last_usable(&self) -> Option<Position> {
        (!self.is_on_trial() && self.disk.scanned >= self.log().hard_state().commit)
            .then(|| self.position(self.disk.scanned))
    }

    /// Whether it leads in a term from before the plans' history began.
    pub(super) fn has_outdated_term(&self, node: &Node) -> bool {
        self.is_leader() && Some(self.raft.term) < node.first_term
    }

    /// A disk from a future that was given up may have any term that was reached then, and must never be the later.
    pub(super) fn leave_outdated_term(&mut self, node: &mut Node, rank: Rank) {
        if let Some(term) = node.first_term.filter(|_| self.has_outdated_term(node))
            && self.take_slot(node, Work::Election, rank)
        {
            // The slot must cover the election too, and the members then write the term and their votes together.
            let campaigns = node.slots.is_on && self.is_current() && self.may_campaign(node);
            self.call(node, |raft| raft.become_follower(term, raft::INVALID_ID));
            if campaigns {
                node.totals.campaigns += 1;
                self.call(node, |raft| raft.campaign(raft::CAMPAIGN_ELECTION));
            }
        }
    }

    pub(super) fn tick_history(&mut self, node: &mut Node) {
        if self.is_superseded() && self.leader().is_some() {
            self.stand_down(node);
        }
        self.leave_outdated_term(node, Rank::Behind(0));
        let Some(mut survey) = self.survey.take_if(|survey| node.now >= survey.ends_at) else { return };
        survey.logs.extend(self.last_usable().map(|last| (self.me, last)));
        let best = survey.logs.into_iter().max_by_key(|(id, last)| (last.term, last.index, *id));
        if let Some((_, last)) = best.filter(|(id, _)| *id == self.me && self.is_stranded(node, node.now)) {
            let history = History { number: survey.history_number, mark: node.random.random() };
            self.begin_history(node, history, last);
        }
    }

    /// Commits the log up to `last`, and makes this copy the only voter, in one write. The others join as new members do.
    fn begin_history(&mut self, node: &Node, history: History, last: Position) {
        tracing::warn!(group = %self.id, history = history.number, "a loss is accepted; the shard goes on from this copy");
        let (index, term) = (last.index + 1, history.first_term().max(self.raft.term + 1));
        let learners = self.others().into_iter().filter(|id| node.is_live(node.now, *id)).collect();
        let membership = Membership { index, learners, ..Membership::founding(&[self.me]) };
        let entry = Entry { index, term, kind: KIND_MEMBERSHIP, data: membership.encode() };
        let identity = Identity { history, ..self.disk.recorded.identity };
        let former_holders = self.possible_holders();
        let recorded = Recorded {
            former_holders,
            ..Recorded::new(identity, membership, Incarnations::cleared(index), false)
        };
        let state = HardState { term, vote: 0, commit: index, extra: recorded.encode() };
        self.end = Some(match self.raft.mut_store().append(vec![entry], state) {
            Ok(_) => End::Reopen,
            Err(error) => End::Failed(error.to_string()),
        });
    }
}
