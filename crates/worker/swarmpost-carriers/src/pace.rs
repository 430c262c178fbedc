//! How fast mail last came. A page cannot time a handshake's packets as the native client does, so it tells a guard this.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmpost_base::Moment;

/// A busy page takes what has come in bunches, which even out over this long.
const RUN_MIN: Duration = Duration::from_secs(4);
/// Less may be all that there was to bring.
const RUN_BYTES_MIN: u64 = 100_000;
/// A lost packet holds its stream up for a round trip or two.
const PAUSE_TRIPS: u32 = 2;
/// A link whose round trip differs by more than this factor is taken to be another.
const SAME_LINK: f64 = 1.25;

/// One link's rate, with the round trip by which that link is known again. It is a stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pace {
    rtt: Duration,
    /// Bytes a second.
    rate: u64,
}

impl Pace {
    /// The rate, if a link with this round trip may be the same.
    pub(crate) fn rate_at(self, rtt: Duration) -> Option<u64> {
        (rtt.max(self.rtt) <= rtt.min(self.rtt).mul_f64(SAME_LINK)).then_some(self.rate)
    }
}

/// Times the downloads of one line.
#[derive(Default)]
pub(crate) struct Meter {
    began: Moment,
    last: Moment,
    /// All that has come since `began`.
    bytes: u64,
    best_rate: u64,
}

impl Meter {
    /// Returns the line's pace whenever that proves to be faster. `rtt` is the least that the line has had.
    pub fn note(&mut self, now: Moment, bytes: usize, rtt: Duration) -> Option<Pace> {
        if now > std::mem::replace(&mut self.last, now) + PAUSE_TRIPS * rtt || self.began == Moment::default()
        {
            (self.began, self.bytes) = (now, 0);
            return None;
        }
        self.bytes += bytes as u64;
        if now < self.began + RUN_MIN || self.bytes < RUN_BYTES_MIN {
            return None;
        }
        let rate = std::mem::take(&mut self.bytes) as f64 / (now - self.began).as_secs_f64();
        self.began = now;
        // Rounded down to two significant bits, so that a guard cannot know a worker again by it.
        let rate = (rate as u64).max(2);
        let rate = rate >> (rate.ilog2() - 1) << (rate.ilog2() - 1);
        (rate > self.best_rate).then(|| {
            self.best_rate = rate;
            Pace { rtt, rate }
        })
    }
}
