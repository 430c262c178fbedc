//! Finding damaged entries, and fetching them again from peers.

use rand::seq::IndexedRandom;
use swarmpost_base::NodeId;
use swarmpost_log::{Entry, Scrubbed};

use super::Group;
use crate::node::Node;
use crate::wire::{Body, Position};

/// The most entries that one group asks for at each tick.
const FETCHES_MAX: usize = 64;

impl Group {
    pub fn scrub(&mut self, bytes_max: u64) -> Scrubbed {
        self.raft.mut_store().log.scrub(bytes_max)
    }

    /// Asks at random, so that neither a peer nor an entry that cannot help holds up the rest.
    pub(super) fn fetch_damaged(&mut self, node: &mut Node) {
        let damaged = self.log().damaged();
        if damaged.is_empty() {
            return;
        }
        let live: Vec<_> = self.others().into_iter().filter(|id| node.is_live(node.now, *id)).collect();
        let Some(peer) = live.choose(&mut node.random).copied() else { return };
        for index in damaged.sample(&mut node.random, FETCHES_MAX).copied().collect::<Vec<_>>() {
            self.send(node, peer, Body::Fetch(self.position(index)));
        }
    }

    /// Any copy may answer, even a suspect: an index and a term name one entry everywhere.
    pub(super) fn on_fetch(&mut self, node: &mut Node, from: NodeId, Position { index, term }: Position) {
        let found = self.entries(index, index, 0).ok().and_then(|mut entries| entries.pop());
        if let Some(entry) = found.filter(|entry| entry.term == term) {
            self.send(node, from, Body::Fetched { index, entry: entry.into() });
        }
    }

    pub(super) fn on_fetched(&mut self, node: &mut Node, entry: Entry) {
        if self.log().damaged().binary_search(&entry.index).is_err() {
            return;
        }
        let result = self.raft.mut_store().log.repair(&entry);
        if self.survive(result) {
            tracing::info!(group = %self.id, index = entry.index, "repaired a damaged entry");
            node.totals.entries_repaired += 1;
        }
    }
}
