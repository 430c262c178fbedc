//! How long to wait for an answer.

use std::time::Duration;

use crate::timing::{FLEET_TRIP, HOLD};

pub(crate) const ANSWER_WAIT_MIN: Duration = Duration::from_millis(350);

/// Learns how long answers take beyond the guard. The worker's own link has no part in it.
pub(crate) struct AnswerTimer {
    mean: Duration,
    deviation: Duration,
}

impl Default for AnswerTimer {
    fn default() -> Self {
        Self { mean: FLEET_TRIP, deviation: FLEET_TRIP / 6 }
    }
}

impl AnswerTimer {
    pub(crate) fn observe(&mut self, took: Duration) {
        // An answer that the link had to send twice would otherwise spoil the timer for long.
        let took = took.min(2 * self.wait(0));
        self.deviation = (7 * self.deviation + took.abs_diff(self.mean)) / 8;
        self.mean = (7 * self.mean + took) / 8;
    }

    /// The wait, doubled for each of `silences`.
    pub(crate) fn wait(&self, silences: u32) -> Duration {
        let first = (self.mean + 3 * self.deviation).max(ANSWER_WAIT_MIN);
        (first * (1 << silences.min(6))).min(HOLD)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_timer_follows_a_slow_swarm_up_and_a_quick_one_down() {
        let mut timer = AnswerTimer::default();
        (0..40).for_each(|_| timer.observe(Duration::from_secs(2)));
        assert!((Duration::from_secs(2)..Duration::from_secs(3)).contains(&timer.wait(0)));
        (0..80).for_each(|_| timer.observe(Duration::from_millis(5)));
        assert_eq!(timer.wait(0), ANSWER_WAIT_MIN);
    }
}
