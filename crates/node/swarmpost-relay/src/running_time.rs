//! A guard's clock, less the time for which it has stood still. Answers that sat through that say nothing of the network.

use std::time::Duration;

use swarmpost_base::Moment;

/// A turn that begins this late shows a stall.
const STALL_MIN: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct RunningTime {
    turn_due: Option<Moment>,
    stalled: Duration,
}

impl RunningTime {
    /// Ends a turn.
    pub fn expect_turn(&mut self, now: Moment, due: Moment) {
        self.at(now);
        self.turn_due = Some(due.max(now));
    }

    pub fn at(&mut self, now: Moment) -> Moment {
        self.stalled +=
            self.turn_due.take_if(|due| now - *due >= STALL_MIN).map(|due| now - due).unwrap_or_default();
        Moment(now.0 - self.stalled.as_micros() as u64)
    }
}
