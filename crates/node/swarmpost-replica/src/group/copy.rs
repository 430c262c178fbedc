//! Sending a member what has left the leader's memory: a snapshot if need be, and then the log.
//!
//! The library's own sending to that member is paused meanwhile. A copy resumes from whatever the member has fsynced,
//! whichever of the two restarts.

use std::collections::{BTreeMap, VecDeque};
use std::sync::mpsc::{self, TryRecvError};
use std::time::Duration;

use bytes::Bytes;
use swarmpost_base::{Moment, NodeId};
use swarmpost_log::{Entry, Job};
use swarmpost_wire::peer::Channel;

use super::ShardCopy;
use super::library::APPEND_BYTES_MAX;
use crate::Lead;
use crate::node::Node;
use crate::rule::Standing;
use crate::wire::{Append, Body, Position, SnapshotPart};

/// The most unacknowledged bytes in all copies to one node, whatever credit it grants.
pub const WINDOW_BYTES: usize = 4 * 1024 * 1024;
/// What an entry takes in a frame besides its data, or more.
const ENTRY_FRAMING_BYTES: i64 = 80;
const SNAPSHOT_PART_BYTES: usize = 1024 * 1024;
/// The most entries that one job reads.
const READ_ENTRIES_MAX: usize = 4096;
/// Frames of a copy may be lost without notice, so one that makes no progress for this long looks for its place again.
const STALL: Duration = Duration::from_secs(3);
/// A snapshot that keeps stalling may not fit on the member's disk. The rest between offers doubles up to this.
const SNAPSHOT_REST_MAX: Duration = Duration::from_secs(30);
/// Once a group has committed nothing for this long, a voter's copy may be what its mail is waiting for.
const STANDSTILL: Duration = Duration::from_millis(500);

/// One member's copy.
pub struct Copying {
    /// The first entry that has not been sent.
    next: u64,
    stage: Stage,
    /// The last index and the size of each unacknowledged frame.
    in_flight: VecDeque<(u64, usize)>,
    deadline: Moment,
    /// How long to rest after the snapshot next stalls.
    rest: Duration,
    rests_until: Moment,
    /// Whether anything has gone on the connection for copies, which the rest must not overtake.
    has_begun: bool,
    /// What may be sent beyond the pace, because the log has grown by as much. It may be overdrawn by one frame.
    unpaced_bytes: i64,
    /// Twice what the log has grown by, less what has been sent. So much waits for neither disk's pace.
    owed_bytes: usize,
    /// The first index that a job is reading, and where its entries will come.
    reading: Option<(u64, mpsc::Receiver<Vec<Entry>>)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// Asking whether the member holds the entry before `next`.
    Probing,
    Snapshot {
        index: u64,
        received: u64,
    },
    Streaming,
}

/// What a node's copies may still send.
#[derive(Default)]
pub struct Allowance {
    /// For new members. It may be overdrawn by one frame.
    pub paced_bytes: i64,
    /// Whether this node's own disk needs a rest from them.
    pub is_resting: bool,
    pub in_flight: BTreeMap<NodeId, usize>,
    /// Turns at the disk: for voters that were only away, and for new members.
    pub turns: [Turn; 2],
}

/// Leave to start one job.
#[derive(Default)]
pub enum Turn {
    #[default]
    Withheld,
    Offered,
    Taken(Job),
}

impl Copying {
    pub fn next(&self) -> u64 {
        self.next
    }

    /// The pace is for the backlog. If it covered new entries too, a copy of a busy group would never end.
    pub fn allow_for(&mut self, new_bytes: usize) {
        self.unpaced_bytes =
            (self.unpaced_bytes + new_bytes as i64 + ENTRY_FRAMING_BYTES).min(WINDOW_BYTES as i64);
        self.owed_bytes =
            (self.owed_bytes + 2 * (new_bytes + ENTRY_FRAMING_BYTES as usize)).min(WINDOW_BYTES);
    }

    fn enter(&mut self, stage: Stage) {
        self.stage = stage;
        self.in_flight.clear();
    }
}

impl ShardCopy {
    fn copies(&self) -> impl Iterator<Item = (NodeId, &Copying)> {
        let members = self.leadership.iter().flat_map(|leadership| &leadership.members);
        members.filter_map(|(id, member)| Some((*id, member.copy.as_ref()?)))
    }

    fn copy_mut(&mut self, id: NodeId) -> Option<&mut Copying> {
        self.member_mut(id)?.copy.as_mut()
    }

    pub fn is_copying(&self) -> bool {
        self.copies().next().is_some()
    }

    /// Whether the group saves no mail, which a copy may be the cause of. A leader that lacks one takes no proposals.
    pub fn is_at_a_standstill(&self, node: &Node) -> bool {
        node.now - self.advanced_at >= STANDSTILL || !matches!(self.lead(node, node.now), Lead::Here { .. })
    }

    pub fn count_in_flight(&self, allowance: &mut Allowance) {
        for (id, copy) in self.copies() {
            *allowance.in_flight.entry(id).or_default() +=
                copy.in_flight.iter().map(|(_, bytes)| bytes).sum::<usize>();
        }
    }

    /// Says whether `id` is being sent a copy.
    pub(super) fn start_copy_if_behind(&mut self, node: &Node, id: NodeId) -> bool {
        let Some(next) = self.progress(id).map(|progress| progress.next_idx) else { return false };
        if self.is_full_of_expired(node, id) {
            self.copy_from_scratch(node, id);
        } else if self.member(id).is_some_and(|member| member.copy.is_none() && member.standing.is_some())
            && next < self.raft.store().first_recent()
        {
            self.start_copy(node, id, next);
        }
        self.member(id).is_some_and(|member| member.copy.is_some())
    }

    /// Whether the snapshot would free a member's disk. It gives up its log only if that lacks the snapshot's last entry.
    ///
    /// A full member ignores appends, so after an election or a reboot only its answers to heartbeats say what it holds.
    fn is_full_of_expired(&self, node: &Node, id: NodeId) -> bool {
        let Some(member) = self.member(id).filter(|member| member.standing.is_some()) else { return false };
        let held = self.matched(id).max(member.reported_commit);
        !node.has_room(node.now, id) && (1..self.log().snapshot().index).contains(&held)
    }

    pub(super) fn copy_from_scratch(&mut self, node: &Node, id: NodeId) {
        if !self.copy_mut(id).is_some_and(|copy| matches!(copy.stage, Stage::Snapshot { .. })) {
            self.start_copy(node, id, 0);
        }
    }

    fn start_copy(&mut self, node: &Node, id: NodeId, next: u64) {
        let stage = if self.matched(id) + 1 == next { Stage::Streaming } else { Stage::Probing };
        if let Some(progress) = self.progress_mut(id) {
            // The library waits for a snapshot that no member will ever reach.
            progress.become_snapshot(u64::MAX - 1);
        }
        if let Some(member) = self.member_mut(id) {
            member.copy = Some(Copying {
                next,
                stage,
                in_flight: VecDeque::new(),
                deadline: node.now + STALL,
                rest: Duration::ZERO,
                rests_until: Moment::default(),
                has_begun: false,
                unpaced_bytes: 0,
                owed_bytes: 0,
                reading: None,
            });
        }
    }

    pub(super) fn copy_acknowledged(&mut self, node: &mut Node, id: NodeId, index: u64) {
        let first_recent = self.raft.store().first_recent();
        let Some(copy) = self.copy_mut(id) else { return };
        let took_snapshot = matches!(copy.stage, Stage::Snapshot { .. });
        match copy.stage {
            Stage::Probing if index + 1 >= copy.next => copy.enter(Stage::Streaming),
            Stage::Snapshot { index: snapshot, .. } if index >= snapshot => copy.enter(Stage::Streaming),
            Stage::Streaming => {}
            _ => return,
        }
        while copy.in_flight.pop_front_if(|(last, _)| *last <= index).is_some() {
            copy.deadline = node.now + STALL;
        }
        copy.next = copy.next.max(index + 1);
        if took_snapshot {
            self.send_gaps(node, id);
        }
        if index + 1 >= first_recent {
            self.member_mut(id).map(|member| member.copy.take());
            self.progress_mut(id).map(raft::Progress::become_replicate);
            self.review();
        }
    }

    /// Says whether the rejection was a copy's business.
    pub(super) fn copy_rejected(&mut self, id: NodeId, index: u64, hint: Position) -> bool {
        let (may_match, _) = self.raft.raft_log.find_conflict_by_term(hint.index, hint.term);
        let Some(copy) = self.copy_mut(id) else { return false };
        if copy.stage == Stage::Streaming || (copy.stage == Stage::Probing && index + 1 == copy.next) {
            copy.next = index.min(may_match + 1);
            copy.enter(Stage::Probing);
        }
        true
    }

    /// Notes how far a member's log is written and committed. A full disk can say so, though it cannot acknowledge.
    pub(super) fn commit_reported(&mut self, node: &Node, id: NodeId, commit: u64) {
        let Some(member) = self.member_mut(id) else { return };
        member.reported_commit = commit;
        let is_needless =
            |copy: &Copying| matches!(copy.stage, Stage::Snapshot { index, .. } if index <= commit);
        if member.copy.as_ref().is_some_and(is_needless) && !node.has_room(node.now, id) {
            self.probe_from_end(id);
        }
    }

    pub(super) fn snapshot_acknowledged(&mut self, id: NodeId, index: u64, received: u64) {
        if let Some(copy) = self
            .copy_mut(id)
            .filter(|copy| matches!(copy.stage, Stage::Snapshot { index: sent, .. } if sent == index))
        {
            copy.enter(Stage::Snapshot { index, received });
        }
    }

    /// Sends as much of each copy as the pace and the windows allow. It says whether the pace held anything back.
    pub fn pump_copies(&mut self, node: &mut Node, allowance: &mut Allowance) -> bool {
        let (mut is_held_back, is_at_a_standstill) = (false, self.is_at_a_standstill(node));
        for id in self.copies().map(|(id, _)| id).collect::<Vec<_>>() {
            // Even for a silent member, whose frames would otherwise fill the window that other groups share.
            self.reorient_copy(node, id);
            let Some(standing) = self.answering(node, node.now, id) else { continue };
            // A voter that was only away is needed for the quorum, and has missed little.
            let is_paced = !self.membership.votes(id) || matches!(standing, Standing::Refilling(_));
            // A new history takes no mail until it has new members.
            let is_awaited = is_at_a_standstill && (!is_paced || !self.has_enough_voters(node));
            let credit = node.peers.copy_credit_of(node.now, id).clamp(1, WINDOW_BYTES);
            while let Some(&mut Copying { unpaced_bytes, owed_bytes, .. }) = self.copy_mut(id) {
                let (is_free, is_urgent) = (unpaced_bytes > 0, is_awaited || owed_bytes >= APPEND_BYTES_MAX);
                let window = if is_urgent { WINDOW_BYTES } else { credit };
                if allowance.in_flight.get(&id).is_some_and(|bytes| *bytes >= window) {
                    break;
                }
                if is_paced
                    && ((allowance.paced_bytes <= 0 && !is_free) || (allowance.is_resting && !is_urgent))
                {
                    is_held_back = true;
                    break;
                }
                let Some(bytes) =
                    self.send_copy_frame(node, id, is_paced, &mut allowance.turns[usize::from(is_paced)])
                else {
                    break;
                };
                *allowance.in_flight.entry(id).or_default() += bytes;
                node.peers.exempt(id, if is_urgent { bytes } else { 0 });
                if let Some(copy) = self.copy_mut(id) {
                    copy.owed_bytes = owed_bytes.saturating_sub(bytes);
                    copy.unpaced_bytes -= if is_free { bytes as i64 } else { 0 };
                }
                if is_paced && !is_free {
                    allowance.paced_bytes -= bytes as i64;
                }
                node.totals.copied_bytes += bytes as u64;
            }
        }
        is_held_back
    }

    /// Starts again from what the member has, after a stall or a compaction.
    fn reorient_copy(&mut self, node: &Node, id: NodeId) {
        let (snapshot, matched) = (self.log().snapshot().index, self.matched(id));
        let Some(copy) = self.copy_mut(id) else { return };
        if node.now >= copy.deadline && !copy.in_flight.is_empty() {
            copy.in_flight.clear();
            if matches!(copy.stage, Stage::Snapshot { .. }) {
                copy.rests_until = node.now + copy.rest;
                copy.rest = (2 * copy.rest).clamp(STALL, SNAPSHOT_REST_MAX);
            }
            if copy.stage == Stage::Streaming {
                (copy.stage, copy.next) = (Stage::Probing, matched + 1);
            }
        }
        if copy.next <= snapshot && !matches!(copy.stage, Stage::Snapshot { index, .. } if index == snapshot)
        {
            copy.enter(Stage::Snapshot { index: snapshot, received: 0 });
        }
    }

    /// The entries that a streaming copy needs next, once a job has read them.
    fn read_for_copy(&mut self, id: NodeId, turn: &mut Turn) -> Option<Vec<Entry>> {
        let first_recent = self.raft.store().first_recent();
        let copy =
            self.copy_mut(id).filter(|copy| copy.stage == Stage::Streaming && copy.next < first_recent)?;
        let next = copy.next;
        if let Some((_, read)) = copy.reading.as_ref().filter(|(first, _)| *first == next) {
            let read = match read.try_recv() {
                Err(TryRecvError::Empty) => return None,
                read => read.unwrap_or_default(),
            };
            copy.reading = None;
            let unbroken = read
                .into_iter()
                .zip(next..)
                .map_while(|(entry, index)| (entry.index == index).then_some(entry));
            let entries = Vec::from_iter(unbroken);
            // Only the log itself can tell damage from the rest.
            return if entries.is_empty() {
                self.raft.store().read(next, next, 0).ok()
            } else {
                Some(entries)
            };
        }
        if matches!(turn, Turn::Offered) && !self.log().is_damaged(next) {
            let reading = self.log().reading((next..first_recent).take(READ_ENTRIES_MAX));
            let (sender, read) = mpsc::sync_channel(1);
            self.copy_mut(id)?.reading = Some((next, read));
            *turn = Turn::Taken(Box::new(move || {
                sender.send(reading.run_within(APPEND_BYTES_MAX as u64)).ok();
                Ok(Bytes::new())
            }));
        }
        None
    }

    /// Sends the next frame, if one is due, and returns its size.
    fn send_copy_frame(
        &mut self,
        node: &mut Node,
        id: NodeId,
        is_paced: bool,
        turn: &mut Turn,
    ) -> Option<usize> {
        let read = self.read_for_copy(id, turn);
        let copy = self.member(id)?.copy.as_ref()?;
        if node.now < copy.rests_until && matches!(copy.stage, Stage::Snapshot { .. }) {
            return None;
        }
        let (term, commit, first_recent) =
            (self.raft.term, self.raft.raft_log.committed, self.raft.store().first_recent());
        let append =
            |entries| Body::Append(Append { term, previous: self.position(copy.next - 1), commit, entries });
        let (body, last, is_short) = match copy.stage {
            Stage::Streaming
                if copy.next < first_recent
                    && copy.in_flight.is_empty()
                    && let Some(hole) = self.hole_at(node, copy.next) =>
            {
                (Body::Hole(hole), copy.next, true)
            }
            Stage::Streaming if copy.next < first_recent => {
                let entries = read?;
                let last = entries.last()?.index;
                (
                    append(entries.into_iter().map(Into::into).collect()),
                    last,
                    last + 1 == first_recent && !is_paced,
                )
            }
            _ if !copy.in_flight.is_empty() => return None,
            Stage::Streaming | Stage::Probing => (append(Vec::new()), copy.next - 1, true),
            Stage::Snapshot { index, received } => {
                (Body::SnapshotPart(self.snapshot_part(received)), index, false)
            }
        };
        // A voter that has missed one frame's worth should not wait for a second connection to open.
        // A hole has nothing in flight to overtake.
        let channel = if (is_short && !copy.has_begun) || matches!(body, Body::Hole(_)) {
            Channel::Live
        } else {
            Channel::Copy
        };
        let bytes = body.size_hint();
        self.send_on(node, id, channel, body);
        let copy = self.copy_mut(id)?;
        if copy.in_flight.is_empty() {
            copy.deadline = node.now + STALL;
        }
        copy.in_flight.push_back((last, bytes));
        copy.has_begun |= channel == Channel::Copy;
        copy.next = if copy.stage == Stage::Streaming { last + 1 } else { copy.next };
        Some(bytes)
    }

    pub(super) fn snapshot_part(&self, offset: u64) -> SnapshotPart {
        let snapshot = self.log().snapshot();
        let start = snapshot.data.len().min(offset as usize);
        SnapshotPart {
            term: self.raft.term,
            position: Position { index: snapshot.index, term: snapshot.term },
            // The one in force may be an fsync behind the snapshot, and the receiver would never find the entry.
            membership: self.disk.recorded.membership.clone(),
            incarnations: self.disk.recorded.incarnations.clone(),
            total_bytes: snapshot.data.len() as u64,
            offset: start as u64,
            bytes: snapshot.data.slice(start..snapshot.data.len().min(start + SNAPSHOT_PART_BYTES)),
        }
    }
}
