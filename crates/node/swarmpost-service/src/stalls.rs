//! What follows from a process's not having run for a while.

use std::time::Duration;

use swarmpost_base::Moment;

/// By now every request that waits in a socket has been given up, and sent another way.
pub const STALL_MAX: Duration = Duration::from_secs(10);
/// A storage node takes four turns in this time, and its peers have not yet missed it.
const TURN_GAP_MAX: Duration = Duration::from_secs(1);

/// After a stall this long, what waited in a socket is thrown away. A send could bring back mail that has expired meanwhile.
pub fn stall_limit(retention: Duration) -> Duration {
    STALL_MAX.min(retention)
}

/// The time for which a process has run, which is what ages mail. Nobody could fetch from it while it was frozen.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stopwatch {
    read_at: Option<Moment>,
    stalled: Duration,
}

impl Stopwatch {
    /// `clock`, less all stalls so far. Read it at every turn.
    pub fn read(&mut self, clock: Moment) -> Moment {
        let gap = clock - self.read_at.replace(clock).unwrap_or(clock);
        self.stalled += gap.saturating_sub(TURN_GAP_MAX);
        Moment(clock.0.saturating_sub(self.stalled.as_micros() as u64))
    }
}
