//! The end of a log that a leader from after a cold start overwrites.
//!
//! A commit index reaches the disk late. So if the others were restored from a backup, that end may be saved mail.

use swarmpost_log::{Entry, HardState, Snapshot};

use super::ShardCopy;
use crate::KIND_DATA;
use crate::node::Node;
use crate::wire::{Append, Position};

/// All that it takes to make a log of them.
pub struct Overwritten {
    pub before: Snapshot,
    pub state: HardState,
    pub entries: Vec<Entry>,
}

impl ShardCopy {
    /// Copies out what `append` is about to overwrite. The copy stays a voter, and the append does not wait for the disk.
    pub(super) fn note_overwritten(&mut self, node: &Node, append: &Append) {
        let (log, previous) = (self.log(), append.previous);
        if append.term < self.raft.term
            || self.term_at(previous.index) != Some(previous.term)
            || !self.has_missed_cold_start(node, Position { term: append.term, ..previous })
        {
            return;
        }
        let is_other = |it: &Position| self.term_at(it.index).is_some_and(|term| term != it.term);
        let Some(first) = append.positions().find(is_other) else { return };
        let entries =
            Vec::from_iter((first.index..=log.last_index()).map_while(|index| log.entry(index).ok()));
        if entries.iter().any(|entry| entry.kind == KIND_DATA) {
            let Position { index, term } = self.position(first.index - 1);
            let state =
                HardState { commit: index, extra: self.disk.recorded.encode(), ..log.hard_state().clone() };
            let before = Snapshot { index, term, data: Default::default() };
            self.overwritten = Some(Overwritten { before, state, entries });
        }
    }
}
