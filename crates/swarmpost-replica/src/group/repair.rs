//! Finding damaged entries, and fetching them again from peers.

use std::{collections::BTreeSet, time::Duration};

use rand::seq::IndexedRandom;
use swarmpost_base::NodeId;
use swarmpost_log::{Entry, Scrubbed, Snapshot};
use swarmpost_wire::peer::Channel;

use super::Group;
use crate::ReadError;
use crate::node::Node;
use crate::wire::{Body, Position, SnapshotPart};

/// The most entries that one group asks for at each tick.
const FETCHES_MAX: usize = 64;
const SNAPSHOT_FETCH_RETRY: Duration = Duration::from_secs(3);

impl Group {
    pub fn scrub(&mut self, bytes_max: u64) -> Scrubbed {
        self.raft.mut_store().log.scrub(bytes_max)
    }

    /// Asks at random, so that neither a peer nor an entry that cannot help holds up the rest.
    pub(super) fn fetch_damaged(&mut self, node: &mut Node) {
        self.raft.mut_store().log.look_past_damage();
        let damaged = self.log().damaged();
        self.fetching.clear();
        if damaged.is_empty() {
            return;
        }
        if let Some(index) = damaged
            .iter()
            .find(|index| (self.raft.raft_log.committed + 1..=self.disk.scanned).contains(index))
        {
            // It may be the only copy of that entry, so it could never bring the others up to date.
            self.disk.unscan(*index);
            if self.leader().is_none_or(|leader| leader == self.me) {
                self.stand_down(node);
            }
        }
        // The damage may hide the very entries that name the present members.
        let known = self.membership.members().chain(self.plan.holders.iter().copied()).chain(self.leader());
        let live = Vec::from_iter(BTreeSet::from_iter(
            known.filter(|id| *id != self.me && node.is_live(node.now, *id)),
        ));
        let Some(peer) = live.choose(&mut node.random).copied() else { return };
        for index in damaged.sample(&mut node.random, FETCHES_MAX).copied().collect::<Vec<_>>() {
            self.fetch(node, peer, index);
        }
    }

    fn fetch(&mut self, node: &mut Node, peer: NodeId, index: u64) {
        self.fetching.insert(index);
        self.send(node, peer, Body::Fetch(self.position(index)));
    }

    /// Any copy may answer, even a suspect: an index and a term name one entry everywhere. Only members are answered.
    pub(super) fn on_fetch(&mut self, node: &mut Node, from: NodeId, Position { index, term }: Position) {
        if !self.knows(from) {
            return;
        }
        match self.entries(index, index, 0).map(|mut entries| entries.pop()) {
            Ok(Some(entry)) if entry.term == term => {
                self.send(node, from, Body::Fetched { index, entry: entry.into() })
            }
            Err(ReadError::Compacted) => self.send(node, from, Body::Compacted),
            _ => {}
        }
    }

    pub(super) fn on_compacted(&mut self, node: &mut Node, from: NodeId) {
        if node.now >= self.snapshot_fetch_due && !self.log().damaged().is_empty() {
            self.fetch_snapshot(node, from, 0);
        }
    }

    pub fn fetch_snapshot(&mut self, node: &mut Node, from: NodeId, offset: u64) {
        self.snapshot_fetch_due = node.now + SNAPSHOT_FETCH_RETRY;
        self.send(node, from, Body::FetchSnapshot { offset });
    }

    pub(super) fn on_fetch_snapshot(&mut self, node: &mut Node, from: NodeId, offset: u64) {
        if self.knows(from) {
            self.send_on(node, from, Channel::Copy, Body::FetchedSnapshot(self.snapshot_part(offset)));
        }
    }

    /// Compacts the log as far as a peer has, since a damaged entry that all peers have compacted can never be fetched.
    pub fn on_fetched_snapshot(&mut self, node: &mut Node, snapshot: Snapshot, part: &SnapshotPart) {
        self.learn_commit(Position { index: snapshot.index, term: snapshot.term });
        let covers_damage = self.log().damaged().first().is_some_and(|index| *index <= snapshot.index);
        if covers_damage
            && snapshot.index <= self.committed()
            && self.term_at(snapshot.index) == Some(snapshot.term)
        {
            self.skip_unscanned(node, part);
            self.compact(snapshot.index, snapshot.data);
        }
    }

    pub(super) fn on_fetched(&mut self, node: &mut Node, from: NodeId, entry: Entry) {
        if !self.log().is_damaged(entry.index) {
            return;
        }
        let result = self.raft.mut_store().log.repair(&entry);
        if self.survive(result) {
            tracing::debug!(group = %self.id, index = entry.index, "repaired a damaged entry");
            node.totals.entries_repaired += 1;
            // Each answer brings on another request, so that repair runs at the peer's pace and not the tick's.
            if let Some(next) = self.log().next_damaged(entry.index, |index| !self.fetching.contains(&index))
            {
                self.fetch(node, from, next);
            }
        }
    }
}
