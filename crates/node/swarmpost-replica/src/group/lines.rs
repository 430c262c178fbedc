//! Telling a peer's log from another line of descent, even where its indexes and terms match this one's.
//!
//! After a restore of everything, a later backup holds a future that was given up. The first jump of the term after the
//! restore is one that the future lacks: it ends in another term, or bears another mark.

use std::collections::BTreeMap;

use swarmpost_base::NodeId;

use super::ShardCopy;
use crate::gaps::{Gaps, Marks};
use crate::node::Node;
use crate::wire::{Append, Ballot, Body, Canvass, Heartbeat, Note, Position};

/// A copy that is opened again or refilled draws another nonce, so nothing here outlives the log that it is about.
pub struct Lines {
    pub jumps_kept: usize,
    /// The peer's nonce and this copy's, when that peer was last shown the line.
    shown: BTreeMap<NodeId, (u64, u64)>,
    /// The nonce of each peer that has shown another line.
    others: BTreeMap<NodeId, u64>,
}

impl Lines {
    pub fn new(node: &Node) -> Self {
        Self { jumps_kept: node.settings.jumps_kept, shown: BTreeMap::new(), others: BTreeMap::new() }
    }

    /// What was sent to `peer` may not have arrived.
    pub fn show_again(&mut self, peer: NodeId) {
        self.shown.remove(&peer);
    }
}

impl ShardCopy {
    /// Records the marks of `gaps`, which are among the entries up to `through`.
    pub(super) fn mark_jumps(&mut self, gaps: &Gaps, through: u64) {
        for term in gaps.ends() {
            let second = self.log().start_of_term(term).map(|first| first + 1);
            if let Some(index) =
                second.filter(|index| *index <= through && !self.disk.recorded.marks.has(term))
                && let Ok([entry]) = self.entries(index, index, 0).as_deref()
            {
                self.disk.record().marks.merge(Marks::of(term, &entry.data), self.lines.jumps_kept);
            }
        }
    }

    pub(super) fn send_line(&self, node: &mut Node, to: NodeId) {
        let (gaps, marks) = (&self.disk.recorded.gaps, &self.disk.recorded.marks);
        if !gaps.is_empty() {
            self.send(node, to, Body::Line { gaps: gaps.clone(), marks: marks.clone() });
        }
    }

    /// Takes a note that shows a line, or comes from another. Any other is handed back.
    pub(super) fn compare_lines(&mut self, node: &mut Node, from: NodeId, note: Note) -> Option<Note> {
        let nonces @ (theirs, _) = (note.standing.nonce(), self.standing.nonce());
        let is_vote = matches!(note.body, Body::Canvass(Canvass { trial: false, .. }));
        if self.lines.shown.insert(from, nonces) != Some(nonces) || is_vote {
            self.send_line(node, from);
        }
        match note.body {
            Body::Line { gaps, marks } => self.on_line(from, theirs, &gaps, marks),
            _ if self.lines.others.get(&from) == Some(&theirs) => {
                return self.meet_other_line(node, from, note);
            }
            _ => return Some(note),
        }
        None
    }

    fn on_line(&mut self, from: NodeId, nonce: u64, gaps: &Gaps, mut marks: Marks) {
        let own = &self.disk.recorded;
        if own.gaps.exclude(gaps) || gaps.exclude(&own.gaps) || own.marks.differ_from(&marks) {
            self.lines.others.insert(from, nonce);
            return self.on_diverged(from);
        }
        self.lines.others.remove(&from);
        // A log that began with the leader's snapshot has seen none of the jumps before it.
        marks.merge(own.marks.clone(), self.lines.jumps_kept);
        if self.leader() == Some(from) && marks != own.marks && !self.disk.is_refusing {
            self.disk.record().marks = marks;
        }
    }

    /// Does what is done with a peer whose committed entries are seen to differ. None of its positions means anything here.
    fn meet_other_line(&mut self, node: &mut Node, from: NodeId, note: Note) -> Option<Note> {
        let refusal = |trial, term, round| Ballot {
            trial,
            term,
            round,
            granted: false,
            damaged: true,
            commit: Position::default(),
            last: Position::default(),
        };
        match note.body {
            Body::Canvass(Canvass { trial, round, .. }) => {
                self.cast(node, from, refusal(trial, self.raft.term, round))
            }
            Body::Ballot(Ballot { trial, term, round, .. }) => {
                self.on_ballot(node, from, note.standing, refusal(trial, term, round))
            }
            Body::Heartbeat(Heartbeat { term, .. }) | Body::Append(Append { term, .. })
                if term >= self.raft.term =>
            {
                self.set_aside_as_diverged()
            }
            Body::AskWhere(_) | Body::Where(_) => self.send(node, from, Body::Diverged),
            // It gives way only to a leader whose term is no lower than its own.
            Body::Following { term, .. } | Body::Rejected { term, .. } if term > self.raft.term => {
                return Some(note);
            }
            _ => {}
        }
        None
    }
}
