//! A shard's own clock. No wall clock has a part in it, so none can shorten a message's life.
//!
//! It reads the last time in the log, plus what this process has measured since. Between two readings that are
//! committed, at least as much real time has passed as they differ by.

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmpost_base::{Moment, Now};

/// Milliseconds for which a shard is known to have run. It means nothing in another shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ShardTime(pub u64);

impl Add<Duration> for ShardTime {
    type Output = Self;

    fn add(self, wait: Duration) -> Self {
        Self(self.0.saturating_add(wait.as_millis().try_into().unwrap_or(u64::MAX)))
    }
}

impl Sub for ShardTime {
    type Output = Duration;

    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0))
    }
}

/// A time from the log, and when this process learned that it was committed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Clock {
    logged: ShardTime,
    since: Moment,
    /// Since when the shard has had no leader, as far as this member knows.
    stopped_at: Option<Moment>,
}

impl Clock {
    pub fn starting_at(logged: ShardTime, now: Now) -> Self {
        Self { logged, since: now.running, stopped_at: None }
    }

    /// Time in which nobody could fetch the mail does not count against it.
    pub fn run_if(&mut self, is_served: bool, now: Now) {
        if !is_served {
            self.stopped_at.get_or_insert(now.running);
        } else if let Some(stopped_at) = self.stopped_at.take() {
            self.since = self.since + (now.running - stopped_at);
        }
    }

    pub fn read(&self, now: Now) -> ShardTime {
        self.logged + (self.stopped_at.unwrap_or(now.running) - self.since)
    }
}
