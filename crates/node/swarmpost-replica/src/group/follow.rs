//! Following a leader.

use std::time::Duration;

use raft::eraftpb::{Message, MessageType};
use swarmpost_base::NodeId;
use swarmpost_log::Snapshot;

use super::library::{message, read_context};
use super::{End, ShardCopy};
use crate::gaps::Gaps;
use crate::node::Node;
use crate::rule::Standing;
use crate::wire::{Append, Body, Heartbeat, Position, SnapshotPart};
use crate::{TERM_JUMP_MIN, store};

/// A leader whose node is live but that has said nothing of this group for this long is given up.
const LEADER_SILENCE: Duration = Duration::from_secs(12);

impl ShardCopy {
    pub(super) fn on_append(&mut self, node: &mut Node, from: NodeId, append: Append) {
        let committed = self.raft.raft_log.committed;
        let is_settled = |position: &Position| position.index <= committed;
        let conflict = append.positions().take_while(is_settled).find(|position| self.contradicts(*position));
        if let Some(conflict) = conflict.filter(|_| append.term >= self.raft.term) {
            // A leader that has not committed its own version may only be a deposed one.
            if conflict.index <= append.commit {
                self.set_aside_as_diverged();
            }
            return;
        }
        if !self.disk.is_refusing
            && !self.may_overwrite(node, (append.term, append.previous), append.positions())
        {
            return;
        }
        let Append { term, previous, commit, mut entries } = append;
        if self.disk.is_refusing {
            // It can still find where its log meets the leader's, and so learn that what it holds is committed.
            entries.clear();
        } else if !self.disk.takes_appends() {
            return;
        }
        let entries = entries
            .into_iter()
            .zip(previous.index + 1..)
            .map(|(entry, index)| store::to_library(entry.at(index)));
        let append = Message {
            index: previous.index,
            log_term: previous.term,
            commit,
            entries: entries.collect(),
            ..message(MessageType::MsgAppend, from, term)
        };
        self.step(node, append);
        if self.heard_leader(node, from, term) {
            self.lag.hear_if_recent(
                node.now,
                node.peers.sent_no_earlier(node.now, from),
                commit,
                self.last_index(),
            );
        }
    }

    pub(super) fn on_heartbeat(&mut self, node: &mut Node, from: NodeId, heartbeat: Heartbeat) {
        let Heartbeat { term, commit, leader_commit, config_index, read_round, cleared, replaced } =
            heartbeat;
        if term >= self.raft.term && (self.contradicts(commit) || self.contradicts(leader_commit)) {
            return self.set_aside_as_diverged();
        }
        // The leader may only be an fsync behind, but the others can tell.
        if config_index < self.membership.index && self.membership.index <= leader_commit.index {
            self.ask_where_now_and_then(node);
        }
        // The library is given no commit index: it would take one on trust, and panic if the log were shorter.
        self.learn_commit(commit);
        self.step(
            node,
            Message { context: read_context(read_round), ..message(MessageType::MsgHeartbeat, from, term) },
        );
        if self.heard_leader(node, from, term) {
            self.lag.hear_if_recent(
                node.now,
                node.peers.sent_no_earlier(node.now, from),
                leader_commit.index,
                self.last_index(),
            );
            if replaced.is_some_and(|incarnation| self.standing == Standing::Current(incarnation)) {
                self.lose_incarnation(node);
            } else if let Some(incarnation) = cleared {
                self.pass_barrier(node, incarnation);
            }
        }
    }

    /// Takes a whole snapshot from a leader, with its last part.
    pub fn on_snapshot(&mut self, node: &mut Node, from: NodeId, snapshot: Snapshot, part: &SnapshotPart) {
        self.take_snapshot(node, (from, snapshot, part), None);
    }

    /// Goes on with the snapshot that awaited the owner's word.
    pub fn settle_snapshot(&mut self, node: &mut Node, keeps_log: bool) {
        if let Some((from, snapshot, part)) = self.waiting_snapshot.take() {
            self.take_snapshot(node, (from, snapshot, &part), Some(keeps_log));
        }
    }

    fn take_snapshot(
        &mut self,
        node: &mut Node,
        (from, snapshot, part): (NodeId, Snapshot, &SnapshotPart),
        keeps_log: Option<bool>,
    ) {
        let term = part.term;
        if self.is_on_trial()
            || self.is_superseded()
            || term < self.raft.term
            || (term == self.raft.term && self.is_leader())
        {
            return;
        }
        self.call(node, |raft| raft.become_follower(term, from.0.into()));
        self.heard_leader(node, from, term);
        let position = Position { index: snapshot.index, term: snapshot.term };
        if self.contradicts(position) {
            return self.set_aside_as_diverged();
        }
        self.learn_commit(position);
        let cannot_write_it = self.disk.is_refusing && position.index > self.log().last_index();
        if position.index > self.raft.raft_log.committed || cannot_write_it {
            if self.has_missed_cold_start(node, position) {
                match keeps_log {
                    None => return self.waiting_snapshot = Some((from, snapshot, part.clone())),
                    Some(true) => return self.end = Some(End::Unchecked(None)),
                    Some(false) => {}
                }
            }
            let result = self.reset_to(node, snapshot, part);
            if !self.survive(result) {
                return;
            }
            node.totals.snapshots_installed += 1;
        }
        let commit = self.raft.raft_log.committed;
        self.send_once_synced(from, Body::Appended { term, index: position.index, commit });
    }

    /// Whether the term has jumped between this log's entries and `commit`. The others may then have been restored without them.
    pub(super) fn has_missed_cold_start(&self, node: &Node, commit: Position) -> bool {
        let last = self.log().last_index();
        node.settings.checks_old_logs
            && last > self.log().snapshot().index
            && commit.term.saturating_sub(self.position(last).term) >= TERM_JUMP_MIN
    }

    /// A log that began with the leader's snapshot has seen none of the gaps before it.
    pub(super) fn on_gaps(&mut self, from: NodeId, term: u64, mut gaps: Gaps) {
        gaps.merge(self.disk.recorded.gaps.clone(), self.lines.jumps_kept);
        let is_from_leader = term == self.raft.term && self.leader() == Some(from);
        // A record that cannot be written would hold up the compaction that frees the disk.
        if is_from_leader && gaps != self.disk.recorded.gaps && !self.disk.is_refusing {
            self.disk.record().gaps = gaps;
        }
    }

    /// Commits up to `commit` if this log holds that very entry, whoever told of it.
    pub(super) fn learn_commit(&mut self, commit: Position) {
        // That a leader's own entry is committed must show that it still has a quorum, so it takes nobody's word for it.
        let is_own = self.leadership.as_ref().is_some_and(|leadership| commit.index >= leadership.start);
        if !is_own && self.term_at(commit.index) == Some(commit.term) {
            self.raft.raft_log.commit_to(commit.index);
        }
    }

    /// Whether a peer's entry differs from one that is committed here.
    pub(super) fn contradicts(&self, position: Position) -> bool {
        let is_other = |term| position.term != 0 && term != position.term;
        (position.index <= self.raft.raft_log.committed && self.term_at(position.index).is_some_and(is_other))
            || self.snapshot_excludes(position)
    }

    /// Whether the snapshot has replaced the entry at this index, and that cannot have had this term.
    fn snapshot_excludes(&self, position: Position) -> bool {
        let is_skipped = self.disk.recorded.gaps.contains(position.term);
        self.is_later_than_snapshot(position) || (is_skipped && position.index < self.log().snapshot().index)
    }

    /// Terms never fall along a log.
    fn is_later_than_snapshot(&self, position: Position) -> bool {
        let snapshot = self.log().snapshot();
        position.index < snapshot.index && position.term > snapshot.term
    }

    /// Whether this log does not hold an entry that a peer has committed, as far as can be told.
    pub(super) fn lacks(&self, commit: Position) -> bool {
        (commit.index >= self.log().snapshot().index && self.term_at(commit.index) != Some(commit.term))
            || self.snapshot_excludes(commit)
    }

    /// Two different entries are committed at one index, and a majority has the other.
    pub(super) fn set_aside_as_diverged(&mut self) {
        self.end = Some(End::SetAside("it holds committed entries that the other members do not".into()));
    }

    /// Notes a word from the leader, and says whether `from` is the leader.
    fn heard_leader(&mut self, node: &Node, from: NodeId, term: u64) -> bool {
        let is_leader = term == self.raft.term && self.leader() == Some(from);
        if is_leader {
            self.leader_heard_at = node.now;
            self.election.end();
            self.reads.follow(from);
        }
        is_leader
    }

    pub(super) fn on_resigned(&mut self, node: &mut Node, from: NodeId, term: u64) {
        if self.leader() == Some(from) && term >= self.raft.term {
            self.lose_leader(node);
        }
    }

    pub(super) fn lose_leader(&mut self, node: &mut Node) {
        self.raft.leader_id = raft::INVALID_ID;
        self.lag.lose_touch();
        self.leader_heard_at = node.now;
        self.await_turn(node);
    }

    /// Tells the leader, unasked, how this copy stands.
    pub(super) fn report_to_leader(&self, node: &mut Node) {
        if let Some(leader) = self.leader().filter(|leader| *leader != self.me) {
            self.say_following(node, leader, None);
        }
    }

    pub(super) fn say_following(&self, node: &mut Node, leader: NodeId, read_round: Option<u64>) {
        // The leader judges from this whether a snapshot would free a full disk, so only what is written counts.
        let commit = self.raft.raft_log.committed.min(self.log().last_index());
        self.send(node, leader, Body::Following { term: self.raft.term, commit, read_round });
    }

    pub(super) fn tick_follower(&mut self, node: &mut Node) {
        let declines = self.declines_lead(node);
        if std::mem::replace(&mut self.declined_lead, declines) != declines {
            self.report_to_leader(node);
        }
        if self.leader().is_some_and(|leader| {
            node.now - self.leader_heard_at >= LEADER_SILENCE || !node.is_live(node.now, leader)
        }) {
            self.lose_leader(node);
        }
    }
}
