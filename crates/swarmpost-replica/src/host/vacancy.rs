//! Speaking for groups of which this node has no copy, and taking the snapshot that starts one.

use std::time::Duration;

use swarmpost_base::{Moment, NodeId};
use swarmpost_log::Snapshot;
use swarmpost_wire::peer::Channel;

use super::Replicas;
use super::lifecycle::{Parked, State};
use crate::GroupId;
use crate::group::Recorded;
use crate::rule::Standing;
use crate::wire::{Append, Ballot, Body, Canvass, Heartbeat, Note, Position, SnapshotPart};

/// Part of a snapshot is dropped if no more comes for this long.
const ARRIVAL_MAX: Duration = Duration::from_secs(30);

/// The first parts of a snapshot.
pub struct Arriving {
    /// Two members' snapshots of one index need not be the same bytes.
    source: (NodeId, Position),
    bytes: Vec<u8>,
    extended_at: Moment,
}

impl Replicas {
    /// Whether a copy that is not running may still hold something, so that this node must stay silent.
    fn has_parked_copy(&self, id: GroupId) -> bool {
        self.parked.get(&id).is_some_and(|parked| {
            !matches!(parked.state, State::Unreadable | State::Undeleted | State::Deleting)
        })
    }

    /// Whether this node gave the group up under `config_index` or a later configuration.
    fn is_buried(&self, id: GroupId, config_index: u64) -> bool {
        self.tombstones.get(&id).is_some_and(|tombstone| tombstone.membership.index >= config_index)
    }

    pub(super) fn answer_without_copy(&mut self, from: NodeId, id: GroupId, body: Body) {
        let config_index = match body {
            _ if self.has_parked_copy(id) => return,
            Body::Canvass(Canvass { config_index, .. }) | Body::Heartbeat(Heartbeat { config_index, .. }) => {
                config_index
            }
            Body::Append(_) | Body::AskWhere | Body::AskRead { .. } => 0,
            _ => return,
        };
        let answer = match body {
            // A tombstone never votes.
            _ if self.is_buried(id, config_index) => Body::Where(self.tombstones[&id].whereabouts()),
            // An empty member need not remember its vote: it is counted as one of the bad disks.
            Body::Canvass(Canvass { trial, term, round, .. }) => {
                Body::Ballot(Ballot { trial, term, round, granted: true, commit: Position::default() })
            }
            Body::Heartbeat(Heartbeat { term, .. }) | Body::Append(Append { term, .. }) => {
                Body::Missing { term }
            }
            _ => return,
        };
        self.send_without_copy(from, id, answer);
    }

    fn send_without_copy(&mut self, to: NodeId, group: GroupId, body: Body) {
        let note = Note { group, standing: Standing::Refilling(self.empty_nonce), declines_lead: true, body };
        self.node.peers.queue(to, Channel::Live, note);
    }

    pub(super) fn receive_snapshot_part(&mut self, from: NodeId, id: GroupId, part: SnapshotPart) {
        let SnapshotPart { term, position, membership, total_bytes, offset, bytes } = part;
        let is_meant_for_me =
            membership.contains(self.node.settings.me) && !self.is_buried(id, membership.index);
        if let Some(parked) = self.parked.get_mut(&id) {
            if is_meant_for_me && matches!(parked.state, State::Unreadable) {
                *parked = Parked::new(State::Undeleted);
            }
            return;
        }
        if !is_meant_for_me {
            return;
        }
        let known = self.arriving.remove(&id).filter(|arriving| arriving.source == (from, position));
        let mut data = known.map(|arriving| arriving.bytes).unwrap_or_default();
        if offset == data.len() as u64 {
            data.extend_from_slice(&bytes);
        }
        if data.len() as u64 != total_bytes {
            let received = Body::SnapshotReceived { term, index: position.index, bytes: data.len() as u64 };
            self.arriving
                .insert(id, Arriving { source: (from, position), bytes: data, extended_at: self.node.now });
            return match self.groups.get(&id) {
                Some(group) => group.send(&mut self.node, from, received),
                None => self.send_without_copy(from, id, received),
            };
        }
        let snapshot = Snapshot { index: position.index, term: position.term, data: data.into() };
        if !self.groups.contains_key(&id)
            && self.create(
                id,
                term,
                snapshot.clone(),
                Recorded { membership: membership.clone(), refilling: true },
            )
        {
            self.node.totals.snapshots_installed += 1;
        }
        if let Some(group) = self.groups.get_mut(&id).filter(|group| group.end.is_none()) {
            group.on_snapshot(&mut self.node, from, term, snapshot, membership);
            self.touch(id);
        }
    }

    pub(super) fn forget_stalled_snapshots(&mut self) {
        self.arriving.retain(|_, arriving| self.node.now - arriving.extended_at < ARRIVAL_MAX);
    }
}
