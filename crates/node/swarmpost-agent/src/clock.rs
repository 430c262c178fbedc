//! The fleet's time, by which a storage node dates mail and locks whatever its own clock says.

use std::time::Duration;

use swarmpost_base::{Now, WallTime};

/// An answer that took longer says too little.
const ROUND_TRIP_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct FleetClock {
    behind_ms: i64,
    /// What the answer that is coming has shown so far.
    heard_ms: i64,
}

impl FleetClock {
    pub fn correct(&self, now: Now) -> Now {
        Now { wall: WallTime(now.wall.0.saturating_add_signed(self.behind_ms)), ..now }
    }

    /// Hears that the fleet's clock read `fleet` somewhere between `reported` and `now` by this one.
    pub fn hear(&mut self, reported: WallTime, fleet: WallTime, now: WallTime) {
        self.heard_ms = match reported <= now && now - reported <= ROUND_TRIP_MAX {
            true => fleet.0.wrapping_sub(fleet.clamp(reported, now).0) as i64,
            false => self.behind_ms,
        };
    }

    /// Hears the end of the answer to a report. If it had no time, this clock is right.
    pub fn noted(&mut self) {
        self.behind_ms = std::mem::take(&mut self.heard_ms);
    }
}
