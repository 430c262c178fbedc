//! Onions that wait at their guard for room, and whose turn it is.
//!
//! A guard knows no onion's destination, so neither a wait nor a refusal can show one.

use std::collections::BTreeMap;
use std::time::Duration;

use swarmpost_base::NodeId;
use swarmpost_wire::link::Priority;

use crate::guard::StreamKey;

/// A link goes behind the others for each so many onions that it has unanswered, so a flood waits for itself.
const ONIONS_PER_STEP: usize = 16;
/// For what a person is waiting for. It is short, so that the line is gone soon after the overload is.
const URGENT_WAIT_MAX: Duration = Duration::from_secs(2);
/// The rest delays nobody by waiting, which costs less than asking again.
const WAIT_MAX: Duration = Duration::from_secs(8);

/// The lesser goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank(usize, Priority);

impl Rank {
    /// For an onion whose link has so many `others` unanswered.
    pub fn new(others: usize, priority: Priority) -> Self {
        Self(others / ONIONS_PER_STEP, priority)
    }

    pub fn is_text(self) -> bool {
        self.1 == Priority::Text
    }

    pub fn is_urgent(self) -> bool {
        self.1 <= Priority::Newest
    }

    /// A line that is longer than this is to grow no more.
    pub fn wait_aim(self) -> Duration {
        self.wait_max() / 4
    }

    pub fn wait_max(self) -> Duration {
        if self.is_urgent() { URGENT_WAIT_MAX } else { WAIT_MAX }
    }
}

/// What a line waits for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Gate {
    Throttle,
    Middle(NodeId),
}

#[derive(Clone, Copy)]
pub struct Ticket {
    gate: Gate,
    rank: Rank,
    number: u64,
}

#[derive(Default)]
pub struct Lines {
    /// None is empty, at either level.
    by_gate: BTreeMap<Gate, BTreeMap<Rank, Line>>,
    pub joined_total: u64,
}

#[derive(Default)]
struct Line {
    /// With their work.
    onions: BTreeMap<u64, (StreamKey, u64)>,
    work: u64,
}

impl Lines {
    pub fn join(&mut self, gate: Gate, rank: Rank, key: StreamKey, work: u64) -> Ticket {
        self.joined_total += 1;
        let line = self.by_gate.entry(gate).or_default().entry(rank).or_default();
        line.onions.insert(self.joined_total, (key, work));
        line.work += work;
        Ticket { gate, rank, number: self.joined_total }
    }

    pub fn leave(&mut self, Ticket { gate, rank, number }: Ticket) {
        let Some(lines) = self.by_gate.get_mut(&gate) else { return };
        let Some(line) = lines.get_mut(&rank) else { return };
        line.work -= line.onions.remove(&number).map_or(0, |(_, work)| work);
        if line.onions.is_empty() {
            lines.remove(&rank);
        }
        if lines.is_empty() {
            self.by_gate.remove(&gate);
        }
    }

    /// What would leave before a newcomer.
    pub fn work_ahead(&self, gate: Gate, rank: Rank) -> u64 {
        self.by_gate.get(&gate).map_or(0, |lines| lines.range(..=rank).map(|(_, line)| line.work).sum())
    }

    pub fn middles(&self) -> Vec<NodeId> {
        self.by_gate
            .keys()
            .filter_map(|gate| if let Gate::Middle(node) = gate { Some(*node) } else { None })
            .collect()
    }

    pub fn first(&self, gate: Gate) -> Option<(Rank, StreamKey)> {
        let (&rank, line) = self.by_gate.get(&gate)?.first_key_value()?;
        Some((rank, line.onions.values().next()?.0))
    }
}
