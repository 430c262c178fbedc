//! Copying a log past an entry that no member can read.
//!
//! The new copy has that entry damaged like the others, so nothing is given up, and a sound copy that returns mends them all.

use swarmpost_base::NodeId;

use super::{End, ShardCopy};
use crate::node::Node;
use crate::wire::{Body, Hole, Position};

impl ShardCopy {
    /// What to send for the entry at `index`, if every peer has been asked for it in vain. A new history waits for the operator.
    pub(super) fn hole_at(&self, node: &Node, index: u64) -> Option<Hole> {
        let is_hole = self.log().is_damaged(index)
            && self.is_past_mending(node.now)
            && index <= self.recordable_commit()
            && self.has_enough_voters(node);
        is_hole.then(|| Hole {
            term: self.raft.term,
            previous: self.position(index - 1),
            entry_term: self.position(index).term,
            membership: self.disk.recorded.membership.clone(),
            incarnations: self.disk.recorded.incarnations.clone(),
        })
    }

    /// A hole that cannot be taken now is ignored, and the leader then looks for its place again.
    pub(super) fn on_hole(&mut self, node: &mut Node, from: NodeId, hole: &Hole) {
        let (term, index) = (hole.term, hole.previous.index + 1);
        let follows = term == self.raft.term
            && self.leader() == Some(from)
            && self.position(hole.previous.index) == hole.previous;
        if !follows {
            return;
        }
        // It may have the entry itself, and perhaps the last sound copy.
        if self.term_at(index) != Some(hole.entry_term) {
            let position = Position { index, term: hole.entry_term };
            if index <= self.raft.raft_log.committed
                || !self.is_all_synced()
                || node.peers.disk_full
                || !self.may_overwrite(node, (term, hole.previous), [position].into_iter())
            {
                return;
            }
            if let Err(error) = self.write_hole(hole) {
                // The log may have been cut beneath the library.
                return self.end = Some(End::Failed(error.to_string()));
            }
        }
        self.send_once_synced(from, Body::Appended { term, index, commit: self.raft.raft_log.committed });
    }
}
