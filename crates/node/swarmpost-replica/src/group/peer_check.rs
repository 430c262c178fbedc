//! Freshness without the leader: a member with readers asks the voters where their logs end.
//!
//! Questions and answers wait for frames that are sent anyway. `docs/design/replication.md` says why the count is safe.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use swarmpost_base::{Moment, NodeId};

use super::ShardCopy;
use super::headcount::URGENT;
use crate::node::Node;
use crate::rule::{self, Standing};
use crate::wire::{Body, Position};
use crate::{KIND_DATA, KIND_MEMBERSHIP, READ_FRESHNESS, Topics};

/// How often a member asks while it has readers. It is two ticks, less room for a late one.
const CHECK_PERIOD: Duration = Duration::from_millis(400);
/// In a quiet swarm, where a question may need a frame of its own, it asks at every whole one of these.
const QUIET_CHECK_PERIOD: Duration = Duration::from_secs(1);
/// For so long after a routine poll, a quiet swarm's member keeps a proof ready for the next.
const POLL_MEMORY: Duration = Duration::from_secs(10);
/// No more entries than this are looked at for a reader, while none can be committed.
const UNDECIDED_ENTRIES_MAX: usize = 256;

/// One copy's recent checks.
pub struct PeerChecks {
    /// Starts at random, so that no answer to an earlier process is taken for one to this.
    last_id: u64,
    /// Oldest first.
    recent: VecDeque<Check>,
    /// Whether a reader has been here since the last check.
    pub is_wanted: bool,
    expects_polls_until: Moment,
    /// When a leader was last heard. A member that has lost only the leader would get no mail, so its readers had better leave.
    pub led_at: Moment,
}

struct Check {
    id: u64,
    asked_at: Moment,
    /// What the leader was told that this member follows.
    followed: Topics,
    /// Each voter's standing and last entry, as they were at some time after `asked_at`. The term is 0 if it was not told.
    answers: BTreeMap<NodeId, (Standing, Position)>,
}

impl PeerChecks {
    pub fn new(last_id: u64) -> Self {
        let (expects_polls_until, led_at) = Default::default();
        Self { last_id, recent: VecDeque::new(), is_wanted: false, expects_polls_until, led_at }
    }

    pub fn note_poll(&mut self, now: Moment) {
        self.expects_polls_until = now + POLL_MEMORY;
    }

    /// The topics that were followed at every recent check, so that the leader has long known of them.
    pub fn long_followed(&self) -> Topics {
        self.recent.iter().map(|check| check.followed).reduce(|all, next| all & next).unwrap_or_default()
    }
}

impl ShardCopy {
    pub(super) fn tick_peer_checks(&mut self, node: &mut Node) {
        let now = node.now;
        if let Some(leader) = self.leader() {
            self.peer_checks.led_at =
                node.peers.vouched_at(now, leader).filter(|_| leader != self.me).unwrap_or(now);
        }
        self.peer_checks.recent.retain(|check| now - check.asked_at <= READ_FRESHNESS);
        // The reader that a headcount served has most likely gone.
        self.peer_checks.is_wanted &=
            self.headcounts.proof.is_none_or(|proof| now - proof.asked_at >= CHECK_PERIOD);
        let period = |at: Moment| at.0 / QUIET_CHECK_PERIOD.as_micros() as u64;
        let is_due = self.peer_checks.recent.back().is_none_or(|check| match node.peers.is_resting() {
            true => period(now) > period(check.asked_at),
            false => now - check.asked_at >= CHECK_PERIOD,
        });
        let expects_polls = node.peers.is_resting() && now < self.peer_checks.expects_polls_until;
        if !is_due
            || !(std::mem::take(&mut self.peer_checks.is_wanted) || self.following.is_any() || expects_polls)
        {
            return;
        }
        let (id, followed) = (self.peer_checks.last_id.wrapping_add(1) & !URGENT, self.renew_following(node));
        let answers = [(self.me, (self.standing, self.last_storable()))].into();
        self.peer_checks.last_id = id;
        self.peer_checks.recent.push_back(Check { id, asked_at: now, followed, answers });
        let enough = self.nearest_majority(node, self.leader()).filter(|_| node.peers.is_resting());
        let all = || self.membership.all_voters().filter(|voter| *voter != self.me).collect();
        for voter in enough.unwrap_or_else(all) {
            self.send_later(node, voter, Body::AskLast { id });
        }
    }

    /// Its last entry, without any that a full disk has refused. Those have counted towards no commit.
    pub(super) fn last_storable(&self) -> Position {
        let last_written = self.raft.raft_log.unstable.offset - 1;
        self.position(if self.disk.is_refusing { last_written } else { self.last_index() })
    }

    pub(super) fn on_ask_last(&self, node: &mut Node, from: NodeId, id: u64) {
        let last = self.last_storable();
        if id & URGENT != 0 {
            return self.send(node, from, Body::LastAt { id, last });
        }
        self.send_later(node, from, Body::Last { id, index: last.index });
        if !self.raft.commit_to_current_term() || (node.peers.is_resting() && last.index > self.committed()) {
            self.send_later(node, from, Body::LastAt { id, last });
        }
    }

    pub(super) fn on_last(&mut self, node: &Node, from: NodeId, id: u64, said: (Standing, Position)) {
        if id & URGENT != 0 {
            return self.on_headcount_answer(node, from, id, said);
        }
        let check = self.peer_checks.recent.iter_mut().find(|check| check.id == id);
        if let Some(check) = check.filter(|_| self.membership.votes(from)) {
            check.answers.insert(from, said);
        }
    }

    /// The latest moment by which, as the voters show, nothing past `applied` that `is_wanted` had been committed.
    ///
    /// Answers are weighed now, and not when they came: the entries up to `applied` may have changed incarnations or voters.
    pub(super) fn vouched_by_peers(
        &self,
        node: &Node,
        applied: u64,
        is_wanted: impl Fn(&[u8]) -> bool,
    ) -> Option<Moment> {
        if !self.has_voters_of(applied) {
            return None;
        }
        let unwanted = applied + 1..=self.last_unwanted(applied, &is_wanted);
        let is_no_news = |Position { index, term }| {
            let may_pass = || index <= self.disk.scanned && self.may_pass(node, applied, index, &is_wanted);
            index <= applied
                || (self.term_at(index) == Some(term) && (unwanted.contains(&index) || may_pass()))
        };
        let holds_no_more = |check: &Check, voter| {
            check
                .answers
                .get(&voter)
                .is_some_and(|&(claim, last)| is_no_news(last) && self.is_recorded(voter, claim))
        };
        let mut newest_first = self.peer_checks.recent.iter().rev();
        newest_first
            .find(|check| rule::is_majority(&self.membership, |voter| holds_no_more(check, voter)))
            .map(|check| check.asked_at.min(self.peer_checks.led_at))
    }

    /// How far past `applied` the log holds nothing that changes the voters or a reader's answer, committed or not.
    ///
    /// A leader gives no read index until it has committed an entry, which full disks can prevent. Only then is this needed.
    fn last_unwanted(&self, applied: u64, is_wanted: impl Fn(&[u8]) -> bool) -> u64 {
        if self.raft.commit_to_current_term() {
            return applied;
        }
        let is_unwanted = |index: &u64| match self.entries(*index, *index, 0).as_deref() {
            Ok([entry]) if entry.kind == KIND_DATA => !is_wanted(&entry.data),
            Ok([entry]) => entry.kind != KIND_MEMBERSHIP,
            _ => false,
        };
        (applied + 1..).take(UNDECIDED_ENTRIES_MAX).take_while(is_unwanted).last().unwrap_or(applied)
    }

    /// Whether the configuration in force here is the last one up to `index`.
    pub(super) fn has_voters_of(&self, index: u64) -> bool {
        self.membership.index <= index
            && index <= self.disk.scanned
            && self.disk.recorded.membership.index == self.membership.index
            && self.disk.changes.is_empty()
    }

    /// A suspect may have forgotten entries, and a process that has lost its incarnation does not know what its twin holds.
    pub(super) fn is_recorded(&self, voter: NodeId, claim: Standing) -> bool {
        self.incarnations().judge(voter, claim).is_current()
    }
}
