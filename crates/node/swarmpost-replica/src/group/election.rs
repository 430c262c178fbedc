//! Campaigning and voting.
//!
//! Voters take turns in a fixed order instead of drawing timeouts, so the first campaign usually wins. Votes are held
//! back from the library until they meet the rule for suspects.

mod confirmation;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use raft::StateRole;
use raft::eraftpb::{Message, MessageType};
use rand::RngExt;
use swarmpost_base::{Moment, NodeId};

use super::ShardCopy;
use super::library::message;
use crate::node::Node;
use crate::rule::{self, Answer, Standing};
use crate::slots::{Rank, Work};
use crate::wire::{Ballot, Body, Canvass, Position};

/// The first voter waits this long, so that the others have noticed the loss of the leader too.
const FIRST_TURN: Duration = Duration::from_millis(5);
/// Each voter's turn lasts this long, and two round trips.
const TURN: Duration = Duration::from_millis(60);
/// So many short turns make one. Each is long enough for the request of the voter before to arrive.
const SHORT_TURNS: u32 = 4;
/// How long a candidate waits for votes, each of which takes an fsync. It grows with failures, up to four times.
const PATIENCE: Duration = Duration::from_secs(2);
/// After this many failed campaigns, the next ones come no oftener than [`SLOW_RETRY`].
const QUICK_RETRIES: u32 = 4;
const SLOW_RETRY: Duration = Duration::from_secs(1);
/// A group that has had no leader for this long is not expected to have one soon.
const LEADERLESS_MAX: Duration = Duration::from_secs(5);

/// A candidate that is waiting for a slot looks this often whether it could still win.
const SLOT_RETRY: Duration = Duration::from_secs(10);

/// Every peer has been asked for a damaged entry several times by now.
const REPAIR_WAIT: Duration = Duration::from_secs(3);

/// A leader that has committed nothing for this long is replaced, if a majority is without one.
const STUCK_LEADER_MAX: Duration = Duration::from_secs(2);

/// A copy's part in finding a leader.
#[derive(Default)]
pub struct Election {
    /// When to campaign next, and so when the votes of the present campaign expire.
    due: Option<Moment>,
    campaign: Option<Campaign>,
    failures: u32,
    /// The candidate that has this node's vote, and is being left the time to win.
    backed: Option<NodeId>,
    /// Whether this copy has won its last trial, and is waiting for a slot.
    awaits_slot: bool,
    /// Whether a request has come since the last leader was heard.
    is_awaited: bool,
    /// The last entry of a leader that has invited this node to take over.
    invitation: Option<Position>,
    /// When each voter last asked for a trial vote, while this copy had a leader.
    leaderless: BTreeMap<NodeId, Moment>,
    /// The commit index when one of them found later entries waiting, and when that first was.
    stuck: Option<(u64, Moment)>,
    /// The voters whose last ballots named a committed entry that this copy has compacted, and knows nothing of.
    unplaced: BTreeSet<NodeId>,
    /// The round of the request that the library is answering, and whether a damaged tail is being overlooked.
    pub answering: (u64, bool),
}

struct Campaign {
    trial: bool,
    term: u64,
    round: u64,
    granted: BTreeMap<NodeId, Standing>,
    /// Where their logs end.
    ends: BTreeMap<NodeId, Position>,
    refused: BTreeSet<NodeId>,
    /// Those of the refusers that have committed other entries than this copy.
    diverged: BTreeSet<NodeId>,
    /// Those that have not committed all that this copy has compacted, and are unplaced or call themselves current.
    incomparable: BTreeSet<NodeId>,
}

impl Election {
    /// There is a leader.
    pub fn end(&mut self) {
        (self.due, self.failures, self.backed) = (None, 0, None);
        (self.awaits_slot, self.is_awaited) = (false, false);
        self.unplaced.clear();
    }

    /// Whether a candidate has won its trial, and votes are being written.
    pub fn is_under_way(&self) -> bool {
        self.backed.is_some() || self.campaign.as_ref().is_some_and(|campaign| !campaign.trial)
    }

    /// Whether this copy is asking for votes of either kind, or has given its own.
    pub fn is_contested(&self) -> bool {
        self.backed.is_some() || self.campaign.is_some()
    }

    /// Who voted for this node, and where each one's log ends.
    pub fn take_supporters(&mut self) -> Vec<(NodeId, Standing, Position)> {
        let Some(Campaign { granted, ends, .. }) = self.campaign.take() else { return Vec::new() };
        ends.into_iter().map(|(voter, last)| (voter, granted[&voter], last)).collect()
    }
}

impl ShardCopy {
    pub fn campaign_due(&self) -> Option<Moment> {
        self.election.due.filter(|_| !self.is_on_trial())
    }

    fn turn(&self, node: &Node) -> Duration {
        TURN + 2 * self.round_trip(node)
    }

    /// The order in which voters campaign. It differs between groups, so that a lost node's work is spread.
    fn precedence(&self, voter: NodeId) -> (bool, u32) {
        let shuffled = (voter.0 ^ self.id.0.wrapping_mul(0x9e37_79b9))
            .wrapping_mul(0x85eb_ca6b)
            .rotate_left(13)
            .wrapping_mul(0xc2b2_ae35);
        (self.plan.preferred != Some(voter), shuffled)
    }

    fn wait_for_turn(&self, node: &Node) -> Duration {
        FIRST_TURN + self.turn(node) * self.voters_ahead(node)
    }

    fn voters_ahead(&self, node: &Node) -> u32 {
        let goes_first = |voter: &NodeId| {
            let is_willing = node.peers.live(node.now, *voter).is_some_and(|header| !header.stopping);
            is_willing && (self.declines_lead(node) || self.precedence(*voter) < self.precedence(self.me))
        };
        self.membership.all_voters().filter(goes_first).count() as u32
    }

    /// Trials cost no fsync, so only their winners take slots. Each node begins with the groups in which its turn is first.
    fn take_election_slot(&self, node: &mut Node) -> bool {
        let is_awaited = self.election.is_awaited && !self.declines_lead(node);
        let rank = if is_awaited { Rank::Awaited } else { Rank::Behind(self.voters_ahead(node)) };
        self.take_slot(node, Work::Election, rank)
    }

    /// Has a copy that was waiting for a slot begin again with a trial, since the last one's votes are old. Says whether it will.
    pub(super) fn resume_campaign(&mut self, node: &Node) -> bool {
        let was_waiting = std::mem::take(&mut self.election.awaits_slot);
        if was_waiting {
            self.election.due = Some(node.now);
        }
        was_waiting
    }

    /// A request is waiting for a leader. Says whether that lets this copy campaign now.
    pub fn hurry_campaign(&mut self, node: &mut Node) -> bool {
        if node.slots.is_on && self.has_outdated_term(node) {
            self.leave_outdated_term(node, Rank::Awaited);
            return !self.is_leader();
        }
        self.election.is_awaited = self.leader().is_none();
        self.election.awaits_slot && self.take_election_slot(node) && self.resume_campaign(node)
    }

    pub(super) fn await_turn(&mut self, node: &Node) {
        self.election.due = Some(node.now + self.wait_for_turn(node));
    }

    /// A voter that lacks the lost leader's last entries cannot win, so the others do not wait out its turn. They keep their order.
    fn bring_turn_forward(&mut self, node: &Node) {
        if self.election.backed.is_none() {
            self.election.due =
                self.election.due.min(Some(node.now + self.wait_for_turn(node) / SHORT_TURNS));
        }
    }

    /// A voter that was missing may be the one that an election needs.
    pub(super) fn voter_returned(&mut self, node: &Node) {
        if self.raft.state != StateRole::Candidate && self.election.backed.is_none() {
            self.election.due = self.election.due.min(Some(node.now + self.wait_for_turn(node)));
        }
    }

    /// Stops waiting for a candidate that is gone, or has given up.
    pub(super) fn candidate_lost(&mut self, node: &Node, candidate: NodeId) {
        if self.election.backed.take_if(|backed| *backed == candidate).is_some() {
            self.await_turn(node);
        }
    }

    pub(super) fn is_election_hopeless(&self, node: &Node, now: Moment) -> bool {
        let is_in_line =
            node.slots.is_on && (self.election.awaits_slot || node.slots.is_held(Work::Election, self.id));
        (now - self.leader_heard_at >= LEADERLESS_MAX && !is_in_line)
            || self.is_superseded()
            || !rule::is_majority(&self.membership, |voter| node.is_live(now, voter))
    }

    pub(super) fn on_take_over(&mut self, from: NodeId, term: u64, last: u64, commit: Position) {
        if term == self.raft.term && self.leader() == Some(from) {
            self.learn_commit(commit);
            self.election.invitation = Some(Position { index: last, term });
        }
    }

    pub(super) fn campaign_if_due(&mut self, node: &mut Node) {
        let is_ready =
            |last: Position| last.term == self.raft.term && self.term_at(last.index) == Some(last.term);
        if self.election.invitation.is_some_and(is_ready)
            && self.may_campaign(node)
            && self.reaches_majority(node)
        {
            node.totals.campaigns += 1;
            self.leader_heard_at = node.now;
            return self.call(node, |raft| raft.campaign(raft::CAMPAIGN_ELECTION));
        }
        if self.election.due.is_none_or(|due| node.now < due) {
            return;
        }
        (self.election.backed, self.election.awaits_slot) = (None, false);
        self.expire_votes(node);
        let jitter = self.turn(node).mul_f64(node.random.random());
        let everyone = self.turn(node) * self.membership.all_voters().count() as u32;
        let pause = if self.election.failures < QUICK_RETRIES { everyone } else { everyone.max(SLOW_RETRY) };
        self.election.due = Some(node.now + pause + jitter);
        self.election.failures = self.election.failures.saturating_add(1);
        if self.may_campaign(node)
            && rule::is_majority(&self.membership, |voter| node.is_live(node.now, voter))
        {
            node.totals.campaigns += 1;
            self.call(node, |raft| raft.campaign(raft::CAMPAIGN_PRE_ELECTION));
        } else if !self.is_all_synced() && self.election.failures < QUICK_RETRIES {
            self.election.due = Some(node.now + jitter);
        }
    }

    /// A vote that is kept for long may come from a disk that has gone bad since.
    fn expire_votes(&mut self, node: &mut Node) {
        if self.election.campaign.is_some() {
            self.stand_down(node);
        }
    }

    pub(super) fn may_campaign(&self, node: &Node) -> bool {
        self.membership.votes(self.me)
            && self.last_index() >= self.membership.index
            && self.is_all_synced()
            && !node.peers.stopping
            && !self.is_superseded()
            && node.now >= self.outgrown_until
            && !self.is_older_than_map()
    }

    /// Holding the map's configuration is enough: all who knew that it was committed may be gone.
    fn is_older_than_map(&self) -> bool {
        let known = self.disk.changes.back().unwrap_or(&self.membership).index;
        known.max(self.raft.raft_log.committed) < self.map_config_index()
    }

    /// Keeps the count of votes, and the timer, in step with the library.
    pub(super) fn track_campaign(&mut self, node: &mut Node) {
        let trial = self.raft.state == StateRole::PreCandidate;
        if !trial && self.raft.state != StateRole::Candidate {
            let gave_up = self.election.campaign.take().is_some_and(|campaign| !campaign.trial);
            if self.leader().is_none() && (gave_up || self.election.due.is_none()) {
                self.leader_heard_at = if gave_up { self.leader_heard_at } else { node.now };
                self.election.due = Some(node.now + self.turn(node) + self.wait_for_turn(node));
            }
            return;
        }
        let term = self.raft.term + u64::from(trial);
        if self
            .election
            .campaign
            .as_ref()
            .is_none_or(|campaign| (campaign.trial, campaign.term) != (trial, term))
        {
            let granted = BTreeMap::from([(self.me, self.standing)]);
            self.election.campaign = Some(Campaign {
                trial,
                term,
                round: node.random.random(),
                granted,
                ends: BTreeMap::new(),
                refused: BTreeSet::new(),
                diverged: BTreeSet::new(),
                incomparable: BTreeSet::new(),
            });
            if !trial {
                self.election.due = Some(node.now + self.patience(node));
            }
        }
    }

    fn patience(&self, node: &Node) -> Duration {
        PATIENCE * self.election.failures.clamp(1, 4) + self.turn(node)
    }

    /// Requests leave before the candidate's own vote is fsynced. It is that vote's counting that waits.
    pub(super) fn canvass(&mut self, node: &mut Node, to: NodeId, term: u64) {
        if let Some(Campaign { trial, round, .. }) = self.election.campaign {
            let (last, commit) = (self.position(self.last_index()), self.commit_position());
            self.send(
                node,
                to,
                Body::Canvass(Canvass {
                    trial,
                    term,
                    round,
                    last,
                    commit,
                    config_index: self.membership.index,
                }),
            );
        }
    }

    pub(super) fn on_canvass(&mut self, node: &mut Node, from: NodeId, standing: Standing, canvass: Canvass) {
        let Canvass { trial, term, round, last, commit, config_index } = canvass;
        self.learn_commit(commit);
        if self.leader() == Some(from) && term > self.raft.term {
            self.lose_leader(node);
        }
        if trial && term > self.raft.term {
            self.candidate_lost(node, from);
        }
        if config_index < self.membership.index && !self.membership.contains(from) {
            self.tell_whereabouts(from);
        }
        if trial && self.leader().is_some() {
            self.take_over_if_stuck(node, from);
            // One member's bad link must not depose a leader that the others can hear.
            return self.send_heartbeat(node, from);
        }
        let has_diverged = self.contradicts(commit);
        if has_diverged || self.must_refuse(standing, &canvass) {
            let ballot = Ballot {
                trial,
                term: self.raft.term,
                round,
                granted: false,
                damaged: has_diverged,
                last: Position::default(),
                commit: self.commit_position(),
            };
            return self.cast(node, from, ballot);
        }
        if trial && self.election.failures == 0 && !self.raft.raft_log.is_up_to_date(last.index, last.term) {
            self.bring_turn_forward(node);
        }
        let overlooks_tail = self.would_win_but_for_damage(node, last);
        let last = if overlooks_tail { self.position(self.last_index()) } else { last };
        self.election.answering = (round, overlooks_tail);
        let kind = if trial { MessageType::MsgRequestPreVote } else { MessageType::MsgRequestVote };
        self.step(node, Message { index: last.index, log_term: last.term, ..message(kind, from, term) });
        if trial
            && self.raft.state == StateRole::PreCandidate
            && self.raft.raft_log.is_up_to_date(last.index, last.term)
            && self.precedence(from) < self.precedence(self.me)
        {
            self.stand_down(node);
        }
    }

    /// A leader that has lost some voters keeps its quorum of heartbeats even if the disk of another hangs. Those who
    /// have lost it are behind, so it falls to a member that hears both sides.
    fn take_over_if_stuck(&mut self, node: &Node, leaderless: NodeId) {
        let (now, committed, last) =
            (node.now, self.raft.raft_log.committed, self.position(self.last_index()));
        let election = &mut self.election;
        election.leaderless.retain(|_, asked_at| now - *asked_at < LEADERLESS_MAX);
        election.leaderless.insert(leaderless, now);
        let since = election.stuck.filter(|(known, _)| *known == committed).map_or(now, |(_, since)| since);
        election.stuck = (committed < last.index).then_some((committed, since));
        let would_vote = |voter| {
            (voter == self.me || election.leaderless.contains_key(&voter)) && node.has_room(now, voter)
        };
        if now - since >= STUCK_LEADER_MAX
            && self.leadership.is_none()
            && rule::is_majority(&self.membership, would_vote)
        {
            election.invitation = Some(last);
        }
    }

    /// A copy whose tail is damaged cannot lead, and if no peer has that tail, it would refuse all who can.
    ///
    /// So after a while it votes as a disk that had lost all past its commit index would, and is counted as such. Nothing is cut.
    fn would_win_but_for_damage(&self, node: &Node, last: Position) -> bool {
        let commit = self.commit_position();
        self.disk.scanned < self.log().last_index()
            && node.now - self.leader_heard_at >= REPAIR_WAIT
            && (last.term, last.index) >= (commit.term, commit.index)
            && !self.raft.raft_log.is_up_to_date(last.index, last.term)
    }

    fn must_refuse(&self, standing: Standing, canvass: &Canvass) -> bool {
        // A suspect may have led in this term already, and forgotten. Then its old voters would elect it again.
        let may_be_reusing_term = !standing.is_current() && canvass.term <= self.raft.term;
        // A copy that is being filled knows of a committed configuration that its own log does not reach yet.
        let lacks_configuration = canvass.last.index < self.membership.index;
        // The library would repeat a vote to the same node, but that may be another process with its key.
        let has_voted = canvass.term == self.raft.term && self.raft.vote != raft::INVALID_ID;
        may_be_reusing_term || has_voted || lacks_configuration
    }

    /// Sends a ballot, and leaves a candidate that it favours the time to win.
    pub(super) fn cast(&mut self, node: &mut Node, to: NodeId, ballot: Ballot) {
        if ballot.granted && self.raft.state != StateRole::Candidate {
            if !ballot.trial && std::mem::take(&mut self.election.awaits_slot) {
                self.election.due = None;
            }
            let grace = if ballot.trial { self.turn(node) } else { self.patience(node) };
            self.election.due = self.election.due.max(Some(node.now + grace + self.wait_for_turn(node)));
            self.election.backed = if ballot.trial { self.election.backed } else { Some(to) };
        }
        if ballot.trial {
            self.send(node, to, Body::Ballot(ballot));
        } else {
            self.send_once_synced(to, Body::Ballot(ballot));
        }
    }

    pub(super) fn on_ballot(&mut self, node: &mut Node, from: NodeId, standing: Standing, ballot: Ballot) {
        self.learn_commit(ballot.commit);
        let has_diverged = self.contradicts(ballot.commit) || (ballot.damaged && !ballot.granted);
        // Later terms would outvote committed entries, if this log came from elsewhere.
        let lacks_commit = self.lacks(ballot.commit);
        let snapshot = self.log().snapshot();
        let is_compacted = ballot.commit.index < snapshot.index;
        let is_unplaced = is_compacted
            && !matches!(standing, Standing::Refilling(_))
            && self.disk.recorded.gaps.may_have_missed(ballot.commit.term, snapshot.term);
        self.election.unplaced.remove(&from);
        self.election.unplaced.extend(is_unplaced.then_some(from));
        let is_incomparable = is_unplaced || (is_compacted && standing.is_current());
        if !ballot.granted && !has_diverged && ballot.term > self.raft.term {
            return self.call(node, |raft| raft.become_follower(ballot.term, raft::INVALID_ID));
        }
        let Some(campaign) =
            self.election.campaign.as_mut().filter(|campaign| campaign.round == ballot.round)
        else {
            return;
        };
        campaign.incomparable.extend(is_incomparable.then_some(from));
        if ballot.granted && !has_diverged && !lacks_commit {
            campaign.ends.insert(from, ballot.last);
            campaign
                .granted
                .insert(from, if ballot.damaged { Standing::Refilling(ballot.round) } else { standing });
        } else {
            campaign.refused.insert(from);
            campaign.diverged.extend(has_diverged.then_some(from));
        }
        self.judge_campaign(node);
    }

    /// Whether most voters are so far behind that this log may as well be from a future that a restore gave up.
    pub(super) fn is_beyond_comparison(&self, node: &Node, now: Moment) -> bool {
        let is_unplaced = |voter| self.election.unplaced.contains(&voter) && node.is_live(now, voter);
        !self.is_current() && rule::is_majority(&self.membership, is_unplaced)
    }

    /// Shows the library the votes once they suffice, or gives up once no more can come.
    pub(super) fn judge_campaign(&mut self, node: &mut Node) {
        // A process that was suspended takes in what has queued up before it runs any timer.
        let may_count = self.is_all_synced() && self.election.due.is_none_or(|due| node.now < due);
        let Some(campaign) = self.election.campaign.as_ref().filter(|_| may_count) else { return };
        let has_answered = |voter| campaign.granted.contains_key(&voter) || campaign.refused.contains(&voter);
        let all_answered =
            self.membership.all_voters().all(|voter| has_answered(voter) || !node.is_live(node.now, voter));
        let answer = |voter| match campaign.granted.get(&voter) {
            Some(standing) => Answer::Yes(self.incarnations().judge(voter, *standing)),
            None if campaign.diverged.contains(&voter) => Answer::Bad,
            None if node.lost.contains(&voter) && !campaign.refused.contains(&voter) => Answer::Bad,
            None => Answer::Silent,
        };
        // Such a majority cannot have committed what is here, so this log is from elsewhere. Nor do they need it.
        let is_alien = !self.is_current()
            && rule::is_majority(&self.membership, |voter| campaign.incomparable.contains(&voter));
        if !is_alien && self.suffices(node, node.now, answer) {
            // Disks that were all restored would otherwise use the terms of their lost future again, and a later backup
            // of one of them would pass for a match. The log of a group that has never had a leader has no such future.
            let may_be_restored = !self.is_current() || !self.has_watermarks(answer);
            if campaign.trial && !self.take_election_slot(node) {
                self.stand_down(node);
                (self.election.awaits_slot, self.election.due) = (true, Some(node.now + SLOT_RETRY));
                return;
            }
            if campaign.trial && may_be_restored && self.last_index() > 1 {
                let term = self.raft.term + node.random.random_range(node.settings.term_jumps.clone());
                return self.call(node, |raft| {
                    raft.become_follower(term, raft::INVALID_ID);
                    raft.campaign(raft::CAMPAIGN_ELECTION);
                });
            }
            let kind = if campaign.trial {
                MessageType::MsgRequestPreVoteResponse
            } else {
                MessageType::MsgRequestVoteResponse
            };
            let votes: Vec<_> =
                campaign.granted.keys().map(|voter| message(kind, *voter, campaign.term)).collect();
            let state = self.raft.state;
            for vote in votes {
                if self.raft.state == state {
                    self.step(node, vote);
                }
            }
        } else if all_answered && !campaign.trial {
            self.stand_down(node);
        }
    }
}
