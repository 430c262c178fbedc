//! When a starved member leaves its queue of reads alone.
//!
//! A thread that always has work gets its core last. On a crowded machine its peers then take it for dead, no read index
//! is fresh, and every read that it starts is refused and comes back. Idle, it is woken promptly, and its swarm recovers.

use std::time::Duration;

use swarmpost_base::Moment;

/// A turn is a few milliseconds of work, so one that takes this long has waited for a core.
const STARVED_TURN: Duration = Duration::from_millis(100);
/// Enough for an election and a read index.
const RESPITE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Respite {
    /// When the last turn began, if it left reads to start, and how many requests had found no quorum by then.
    full_turn: Option<(Moment, u64)>,
    until: Moment,
}

impl Respite {
    /// Says whether this turn may work on new reads. `is_stale` is whether readers lack a read index.
    pub fn allows_reads(&mut self, now: Moment, is_stale: bool, no_quorum_total: u64) -> bool {
        if let Some((began, no_quorum_before)) = self.full_turn.take()
            && now - began >= STARVED_TURN
            && (is_stale || no_quorum_total > no_quorum_before)
        {
            self.until = now + RESPITE;
        }
        now >= self.until
    }

    pub fn note_full_turn(&mut self, began: Moment, no_quorum_total: u64) {
        self.full_turn = Some((began, no_quorum_total));
    }

    pub fn ends_at(&self) -> Moment {
        self.until
    }
}
