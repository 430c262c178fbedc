//! The way into the Raft library and out again.
//!
//! The library's clock is never ticked, because timers are kept for whole nodes, and it never sees a peer's bytes.

use raft::eraftpb::{Message, MessageType};
use raft::{Progress, Raft, StateRole};
use swarmpost_base::NodeId;

use super::ShardCopy;
use crate::membership::Membership;
use crate::node::Node;
use crate::store::{self, Store};
use crate::wire::{Append, Ballot, Body, Position};

/// The most entry data in one append, unless a single entry is larger.
pub const APPEND_BYTES_MAX: usize = 256 * 1024;
/// Appends to one member that may await an answer. Past this, entries gather into larger appends.
const APPENDS_IN_FLIGHT_MAX: usize = 1024;

pub fn start(me: NodeId, store: Store) -> Raft<Store> {
    let config = raft::Config {
        id: me.0.into(),
        max_size_per_msg: APPEND_BYTES_MAX as u64,
        max_inflight_msgs: APPENDS_IN_FLIGHT_MAX,
        pre_vote: true,
        skip_bcast_commit: true,
        ..raft::Config::default()
    };
    Raft::new(&config, store, &slog::Logger::root(slog::Discard, slog::o!()))
        .expect("the settings are fixed, and valid")
}

pub fn message(msg_type: MessageType, from: NodeId, term: u64) -> Message {
    Message { msg_type, from: from.0.into(), term, ..Message::default() }
}

impl ShardCopy {
    pub(super) fn step(&mut self, node: &mut Node, message: Message) {
        // It fails only for proposals, which do not come this way.
        self.call(node, |raft| drop(raft.step(message)));
    }

    /// Calls the library, and then acts on what it did.
    pub(super) fn call(&mut self, node: &mut Node, call: impl FnOnce(&mut Raft<Store>)) {
        let committed = self.raft.raft_log.committed;
        call(&mut self.raft);
        let leads = self.raft.state == StateRole::Leader;
        if leads {
            // The library counts suspects like anyone else. Only `advance_commit` may move a leader's commit index.
            self.raft.raft_log.committed = committed;
        }
        match (leads, self.leadership.is_some()) {
            (true, false) => self.begin_leading(node),
            (false, true) => self.end_leading(node),
            _ => {}
        }
        self.track_campaign(node);
        let mut messages = std::mem::take(&mut self.raft.msgs);
        messages.drain(..).for_each(|message| self.pass_on(node, message));
        self.raft.msgs = messages;
    }

    fn pass_on(&mut self, node: &mut Node, message: Message) {
        let Message { term, index, commit, .. } = message;
        let to = NodeId(message.to as u32);
        match message.msg_type {
            MessageType::MsgAppend => {
                let entries =
                    message.entries.into_iter().map(|entry| store::from_library(entry).into()).collect();
                let previous = Position { index, term: message.log_term };
                self.send_append(
                    node,
                    to,
                    Append { term, previous, commit: self.raft.raft_log.committed, entries },
                );
            }
            MessageType::MsgAppendResponse if message.reject => {
                let hint = Position { index: message.reject_hint, term: message.log_term };
                self.send(node, to, Body::Rejected { term, index, hint });
            }
            MessageType::MsgAppendResponse => {
                self.send_once_synced(to, Body::Appended { term, index, commit })
            }
            MessageType::MsgHeartbeat => self.send_heartbeat(node, to),
            MessageType::MsgHeartbeatResponse => self.say_following(node, to, read_round(&message.context)),
            MessageType::MsgRequestPreVote | MessageType::MsgRequestVote => self.canvass(node, to, term),
            MessageType::MsgRequestPreVoteResponse | MessageType::MsgRequestVoteResponse => {
                let trial = message.msg_type == MessageType::MsgRequestPreVoteResponse;
                let ((round, damaged), commit) = (self.election.answering, self.commit_position());
                let (granted, last) = (!message.reject, self.position(self.last_index()));
                self.cast(node, to, Ballot { trial, term, round, granted, damaged, commit, last });
            }
            _ => {}
        }
    }

    /// Puts a configuration in force.
    pub(super) fn configure(&mut self, node: &mut Node, membership: Membership) {
        // The library panics if a leader that it no longer tracks commits, and votes cast under other rules are void.
        if self.raft.state != StateRole::Follower && !(self.is_leader() && membership.votes(self.me)) {
            self.stand_down(node);
        }
        let mut tracker = membership.tracker(APPENDS_IN_FLIGHT_MAX, self.last_index() + 1);
        for (id, progress) in tracker.iter_mut() {
            if let Some(known) = self.raft.prs().get(*id) {
                progress.clone_from(known);
            }
        }
        *self.raft.mut_prs() = tracker;
        let before = std::mem::replace(&mut self.membership, membership);
        self.others().into_iter().for_each(|member| node.peers.want(node.now, member));
        self.track_members(node, &before);
        self.tell_former_members(&before);
        self.call(node, |raft| drop(raft.post_conf_change()));
    }

    /// Stops leading or campaigning, in the same term.
    pub(super) fn stand_down(&mut self, node: &mut Node) {
        self.call(node, |raft| raft.become_follower(raft.term, raft::INVALID_ID));
    }

    pub(super) fn progress(&self, member: NodeId) -> Option<&Progress> {
        self.raft.prs().get(member.0.into())
    }

    pub(super) fn progress_mut(&mut self, member: NodeId) -> Option<&mut Progress> {
        self.raft.mut_prs().get_mut(member.0.into())
    }

    /// How much of this leader's log `member` has fsynced.
    pub(super) fn matched(&self, member: NodeId) -> u64 {
        self.progress(member).map_or(0, |progress| progress.matched)
    }
}

/// The library's name for a round of read confirmations.
pub fn read_context(round: Option<u64>) -> bytes::Bytes {
    round.map(|round| round.to_le_bytes().to_vec().into()).unwrap_or_default()
}

pub fn read_round(context: &[u8]) -> Option<u64> {
    context.try_into().ok().map(u64::from_le_bytes)
}
