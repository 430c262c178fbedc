//! Speaking for groups of which this node has no copy, and taking the snapshot that starts one.

use std::time::Duration;

use swarmpost_base::{Moment, NodeId};
use swarmpost_log::Snapshot;
use swarmpost_wire::peer::Channel;

use super::Replicas;
use super::lifecycle::{Fate, Parked, State};
use crate::GroupId;
use crate::identity::{History, Identity};
use crate::recorded::Recorded;
use crate::rule::Standing;
use crate::tombstone::Tombstone;
use crate::wire::{Append, Ballot, Body, Canvass, Heartbeat, Note, Position, SnapshotPart};

/// Part of a snapshot is dropped if no more comes for this long.
const ARRIVAL_MAX: Duration = Duration::from_secs(30);

/// The first parts of a snapshot.
pub struct Arriving {
    position: Position,
    bytes: Vec<u8>,
    extended_at: Moment,
}

impl Replicas {
    /// Whether a copy that is not running may still hold something, so that this node must stay silent.
    fn has_parked_copy(&self, id: GroupId) -> bool {
        self.parked.get(&id).is_some_and(|parked| {
            !matches!(parked.state, State::Unreadable | State::Unwanted(_) | State::Removing(_))
        })
    }

    fn is_buried(&self, id: GroupId, history: History, config_index: u64) -> bool {
        self.tombstones.get(&id).is_some_and(|tombstone| tombstone.buries(history, config_index))
    }

    /// Whether the map says that `history` has been given up.
    pub(super) fn is_superseded(&self, id: GroupId, history: History) -> bool {
        self.plans.get(&id).is_some_and(|plan| plan.history > history.number)
    }

    fn has_left_after(&self, id: GroupId, history: History, index: u64) -> bool {
        let me = self.node.settings.me;
        self.plans.get(&id).is_some_and(|plan| {
            plan.history == history.number && plan.config_index > index && !plan.holders.contains(&me)
        })
    }

    /// A node with no copy has no history of its own, so it answers in the asker's.
    pub(super) fn answer_without_copy(
        &mut self,
        from: NodeId,
        (id, history): (GroupId, History),
        body: Body,
    ) {
        let config_index = match body {
            Body::AskSample { .. } if !self.has_parked_copy(id) => {
                return self.send_without_copy(from, (id, history), Body::Sample(None));
            }
            _ if self.has_parked_copy(id) || self.is_superseded(id, history) => return,
            // It would pass for a lost disk, when it is only waiting for its turn to be created.
            _ if self.node.slots.is_on && self.foundings.contains_key(&id) => return,
            Body::Canvass(Canvass { config_index, .. }) | Body::Heartbeat(Heartbeat { config_index, .. }) => {
                config_index
            }
            Body::AskWhere(theirs)
                if self.tombstones.get(&id).is_some_and(|left| left.contradicts(history, theirs.last)) =>
            {
                self.remove_false_tombstone(from, id);
                0
            }
            Body::Append(_) | Body::AskWhere(_) | Body::AskRead { .. } => 0,
            Body::Diverged => return self.remove_false_tombstone(from, id),
            _ => return,
        };
        let answer = match body {
            // A tombstone never votes.
            _ if self.is_buried(id, history, config_index) => {
                let tombstone = &self.tombstones[&id];
                return self.send_without_copy(
                    from,
                    (id, tombstone.identity.history),
                    Body::Where(tombstone.whereabouts()),
                );
            }
            // Nor does a node that the map shows to have left, for a candidate that lacks that configuration.
            Body::Canvass(Canvass { last, .. }) if self.has_left_after(id, history, last.index) => return,
            // An empty member need not remember its vote: it is counted as one of the bad disks.
            Body::Canvass(Canvass { trial, term, round, .. }) => Body::Ballot(Ballot {
                last: Position::default(),
                trial,
                term,
                round,
                granted: true,
                damaged: false,
                commit: Position::default(),
            }),
            Body::Heartbeat(Heartbeat { term, .. }) | Body::Append(Append { term, .. }) => {
                self.sealed.note_leader(self.node.now, id);
                Body::Missing { term }
            }
            _ => return,
        };
        self.send_without_copy(from, (id, history), answer);
    }

    /// Removes the tombstones of moves that were decided before the plans' history began at `start`, and of which it knows nothing.
    pub(super) fn remove_given_up_tombstones(&mut self, start: u64) {
        let me = self.node.settings.me;
        let is_given_up = |(id, left): &(&GroupId, &Tombstone)| {
            left.membership.plan_version < start
                && self.plans.get(id).is_some_and(|plan| {
                    plan.target.contains(&me)
                        && (left.identity.history.number, left.membership.index)
                            > (plan.history, plan.config_index)
                })
        };
        for id in Vec::from_iter(self.tombstones.iter().filter(is_given_up).map(|(id, _)| *id)) {
            self.remove_false_tombstone(me, id);
        }
    }

    /// One that a holder contradicts is from a future that a restore of everything gave up.
    fn remove_false_tombstone(&mut self, from: NodeId, id: GroupId) {
        let holders = self.plans.get(&id).map_or(&[][..], |plan| &plan.holders);
        if [self.node.settings.me, from].iter().all(|node| holders.contains(node))
            && !self.parked.contains_key(&id)
            && self.tombstones.get(&id).is_some_and(|tombstone| tombstone.remove(&self.data).is_ok())
        {
            tracing::warn!(group = %id, "this node never left the group, and will be refilled");
            self.tombstones.remove(&id);
        }
    }

    pub(super) fn send_without_copy(&mut self, to: NodeId, (group, history): (GroupId, History), body: Body) {
        let note = Note {
            group,
            history,
            standing: Standing::Refilling(self.empty_nonce),
            declines_lead: true,
            lacks_voters: false,
            body,
        };
        self.node.peers.queue(to, Channel::Live, note);
    }

    pub(super) fn receive_snapshot_part(
        &mut self,
        from: NodeId,
        (id, history): (GroupId, History),
        part: &SnapshotPart,
    ) {
        let is_meant_for_me = part.membership.contains(self.node.settings.me)
            && !self.is_superseded(id, history)
            && !self.plans.get(&id).is_some_and(|plan| self.node.is_unplanned(plan, history))
            && !self.is_buried(id, history, part.membership.index);
        if let Some(parked) = self.parked.get_mut(&id) {
            if is_meant_for_me && matches!(parked.state, State::Unreadable) {
                *parked = Parked::new(State::Unwanted(Fate::Delete));
            }
            return;
        }
        if !is_meant_for_me {
            return;
        }
        let snapshot = match self.put_together(from, id, part) {
            Ok(snapshot) => snapshot,
            Err(bytes) => {
                let received = Body::SnapshotReceived { term: part.term, index: part.position.index, bytes };
                return match self.groups.get(&id) {
                    Some(group) => group.send(&mut self.node, from, received),
                    None => self.send_without_copy(from, (id, history), received),
                };
            }
        };
        let identity = Identity::new(&self.node.settings, id, history);
        let recorded = Recorded::new(identity, part.membership.clone(), part.incarnations.clone(), true);
        if !self.groups.contains_key(&id) && self.create(part.term, snapshot.clone(), recorded) {
            self.node.totals.snapshots_installed += 1;
        }
        if let Some(group) = self.groups.get_mut(&id).filter(|group| group.end.is_none()) {
            group.on_snapshot(&mut self.node, from, snapshot, part);
            self.changed.insert(id);
            self.touch(id);
        }
    }

    /// A snapshot from after a cold start that this copy missed. It replaces the log only on the owner's word.
    pub fn waiting_snapshot(&self, id: GroupId) -> Option<&Snapshot> {
        self.groups.get(&id)?.waiting_snapshot.as_ref().map(|(_, snapshot, _)| snapshot)
    }

    /// Gives that word. A log that is kept is set aside unchecked, and the copy then counts as an empty disk.
    pub fn settle_snapshot(&mut self, id: GroupId, keeps_log: bool) {
        if let Some(group) = self.groups.get_mut(&id).filter(|group| group.end.is_none()) {
            group.settle_snapshot(&mut self.node, keeps_log);
            self.touch(id);
        }
    }

    pub(super) fn receive_fetched_snapshot(&mut self, from: NodeId, id: GroupId, part: &SnapshotPart) {
        let snapshot = self.put_together(from, id, part);
        if let Some(group) = self.groups.get_mut(&id).filter(|group| group.end.is_none()) {
            match snapshot {
                Ok(snapshot) => group.on_fetched_snapshot(&mut self.node, snapshot, part),
                Err(offset) => group.fetch_snapshot(&mut self.node, from, offset),
            }
            self.touch(id);
        }
    }

    /// The whole snapshot if `part` was its last, or else how many of its bytes are here.
    fn put_together(&mut self, from: NodeId, id: GroupId, part: &SnapshotPart) -> Result<Snapshot, u64> {
        let known = self.arriving.remove(&(id, from)).filter(|arriving| arriving.position == part.position);
        let mut bytes = known.map(|arriving| arriving.bytes).unwrap_or_default();
        if part.offset == bytes.len() as u64 {
            bytes.extend_from_slice(&part.bytes);
        }
        let length = bytes.len() as u64;
        if length == part.total_bytes {
            return Ok(Snapshot { index: part.position.index, term: part.position.term, data: bytes.into() });
        }
        self.arriving
            .insert((id, from), Arriving { position: part.position, bytes, extended_at: self.node.now });
        Err(length)
    }

    pub(super) fn forget_stalled_snapshots(&mut self) {
        self.arriving.retain(|_, arriving| self.node.now - arriving.extended_at < ARRIVAL_MAX);
    }
}
