//! Time as a value, so that protocol logic never reads a clock.

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A machine's clocks, read together.
#[derive(Clone, Copy, Debug)]
pub struct Now {
    /// For every timer. It counts suspended time.
    pub moment: Moment,
    /// For the age of mail. It stands still in a suspension or a pause, and no time service or wall clock can hurry it.
    pub running: Moment,
    /// For display, and for dating mail. It may be wrong, and may jump.
    pub wall: WallTime,
}

impl Now {
    /// The clocks of a machine that is never suspended, or that keeps no mail for others.
    pub fn new(moment: Moment, wall: WallTime) -> Self {
        Self { moment, running: moment, wall }
    }
}

/// Microseconds on a clock that never goes back. It means nothing on another machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Moment(pub u64);

impl Add<Duration> for Moment {
    type Output = Self;

    fn add(self, wait: Duration) -> Self {
        Self(self.0.saturating_add(wait.as_micros().try_into().unwrap_or(u64::MAX)))
    }
}

impl Sub for Moment {
    type Output = Duration;

    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

/// Milliseconds since 1970, as one machine believes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WallTime(pub u64);

impl Add<Duration> for WallTime {
    type Output = Self;

    fn add(self, wait: Duration) -> Self {
        Self(self.0.saturating_add(wait.as_millis().try_into().unwrap_or(u64::MAX)))
    }
}

impl Sub for WallTime {
    type Output = Duration;

    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0))
    }
}
