//! How many reads a guard starts through a middle whose replies stand in line. See journal/decisions/relays/full-links.md.
//!
//! Nobody knows what a read will bring before it is made. So the guard counts the readers that the middle says are waiting,
//! and allows as many as it has lately served in a few seconds. The rest wait at the guard, where they cost nothing.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use swarmpost_base::Moment;
use swarmpost_wire::peer::CircuitId;

use crate::lines::Rank;

/// The wait at the middle that is aimed at.
const WAIT_AIM: Duration = Duration::from_secs(2);
/// So many may always wait there, so that a few long downloads hold up nobody.
const WAITING_MIN: usize = 16;
/// A worker's own newest mail is allowed this many times as much, and so passes a crowd of groups' readers.
const URGENT_FACTOR: usize = 3;
/// About how long the middle takes to say that a new read waits. At most twice as many start in one as in the last.
const ROUND: Duration = Duration::from_millis(400);

/// Of the way from one middle.
#[derive(Default)]
pub struct Congestion {
    waiting: BTreeSet<CircuitId>,
    /// When each of the last few stopped waiting, because a frame came.
    served: VecDeque<Moment>,
    round_began: Moment,
    /// Reads started in this round, and in the one before.
    started: usize,
    started_before: usize,
}

impl Congestion {
    /// Returns whether that is news.
    pub fn note_waiting(&mut self, circuit: CircuitId) -> bool {
        self.waiting.insert(circuit)
    }

    pub fn note_frame(&mut self, now: Moment, circuit: CircuitId) {
        self.served.extend(self.waiting.remove(&circuit).then_some(now));
    }

    pub fn note_start(&mut self) {
        self.started += 1;
    }

    /// Call it in each turn. Returns whether the congestion lasts.
    pub fn review(&mut self, now: Moment, is_open: impl Fn(CircuitId) -> bool) -> bool {
        if now < self.round_began + ROUND {
            return true;
        }
        (self.round_began, self.started_before) = (now, std::mem::take(&mut self.started));
        self.waiting.retain(|&circuit| is_open(circuit));
        while self.served.pop_front_if(|at| *at + WAIT_AIM <= now).is_some() {}
        !self.waiting.is_empty() || !self.served.is_empty()
    }

    pub fn next_review(&self) -> Moment {
        self.round_began + ROUND
    }

    pub fn has_room(&self, rank: Rank) -> bool {
        let allowed = self.served.len().max(WAITING_MIN) * if rank.is_urgent() { URGENT_FACTOR } else { 1 };
        let free = allowed.saturating_sub(self.waiting.len());
        // Reads that bring little never wait, so any number of them may start while most places stay free.
        let quick = if 2 * free > allowed { 2 * self.started_before } else { 0 };
        rank.is_text() || free > 0 && self.started < quick.max(allowed)
    }
}
