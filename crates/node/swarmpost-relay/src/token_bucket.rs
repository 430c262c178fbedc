//! A rate limit with a burst.

use swarmpost_base::Moment;

/// Allows `PER_SECOND` takes on average, and two seconds' worth at once.
#[derive(Default)]
pub struct TokenBucket<const PER_SECOND: u64> {
    /// When the bucket will be full again.
    full_at: Moment,
}

impl<const PER_SECOND: u64> TokenBucket<PER_SECOND> {
    const BURST_MICROS: u64 = 2_000_000;

    pub fn take(&mut self, now: Moment) -> bool {
        let full_at = Moment(self.full_at.max(now).0 + 1_000_000 / PER_SECOND);
        let allowed = full_at.0 - now.0 <= Self::BURST_MICROS;
        if allowed {
            self.full_at = full_at;
        }
        allowed
    }
}
