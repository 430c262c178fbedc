//! Keeps an old round trip from outlasting the queue, or the pause, that caused it.
//!
//! QUIC moves its estimate by an eighth for each sample, and an idle link gives a sample once in minutes.

use std::time::Duration;

/// What two samples of one round trip may differ by, beyond a factor of two.
const JITTER: Duration = Duration::from_millis(50);
/// A longer round trip is more likely a queue's than the link's own, and is checked now and then.
pub const DOUBTFUL: Duration = Duration::from_millis(800);
/// A jump to more than this may be an outage's, or a pause of either process.
const JUMP_MIN: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct RoundTrip {
    pub latest: Option<Duration>,
    pub smoothed: Duration,
    /// Whether another sample is wanted at once.
    pub is_disputed: bool,
}

impl RoundTrip {
    /// `smoothed` is quinn's estimate, if that is of any use.
    pub fn note_sample(&mut self, sample: Duration, smoothed: Option<Duration>) {
        let smoothed = smoothed.unwrap_or((7 * self.smoothed + sample) / 8);
        self.smoothed = smoothed;
        let has_jumped = sample > JUMP_MIN && self.latest.is_some_and(|last| sample > 2 * last);
        self.latest = Some(sample);
        self.is_disputed = has_jumped || smoothed > DOUBTFUL && self.believed(smoothed) < smoothed;
    }

    pub fn believed(&self, smoothed: Duration) -> Duration {
        self.latest.map_or(smoothed, |latest| smoothed.min(2 * latest + JITTER))
    }
}
