//! Whether a link keeps asking, and when it is told to rest because the guard's own threads are behind.
//!
//! The onion is then mostly paid for, so a refusal saves only those that would have followed it.

use std::time::Duration;

use rand::RngExt;
use swarmpost_base::{Moment, Random};

/// A worker adds up to as much again, at random.
pub const REST_MS: u32 = 1000;
/// A link keeps asking once it has sent so many onions over so long, with no longer gap than a rest explains. A worker who
/// wakes sends all of its own at once.
const ONIONS_MIN: u32 = 4;
const SPELL_MIN: Duration = Duration::from_secs(1);
const GAP_MAX: Duration = Duration::from_secs(4);
/// The chance of a refusal grows from the first to the second. If all links rested together, the guard would fall idle.
const LAGS: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(3)];

#[derive(Default)]
pub struct Habit {
    /// What the next onion has waited in the guard.
    pub lag: Duration,
    since: Moment,
    last_at: Moment,
    onions: u32,
    rests_until: Moment,
}

impl Habit {
    /// Returns whether to push it back.
    pub fn note_onion(&mut self, now: Moment, random: &mut Random) -> bool {
        if now - std::mem::replace(&mut self.last_at, now) > GAP_MAX || self.onions == 0 {
            (self.since, self.onions) = (now, 0);
        }
        self.onions = self.onions.saturating_add(1);
        let ([least, most], lag) = (LAGS, std::mem::take(&mut self.lag));
        let keeps_asking = self.onions >= ONIONS_MIN && now - self.since >= SPELL_MIN;
        keeps_asking && !self.is_resting(now) && lag > least && lag > random.random_range(least..most)
    }

    pub fn rest(&mut self, now: Moment) {
        self.rests_until = now + Duration::from_millis(REST_MS.into());
    }

    pub fn is_resting(&self, now: Moment) -> bool {
        now < self.rests_until
    }
}
