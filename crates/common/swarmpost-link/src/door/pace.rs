//! How many newcomers a guard takes each second. It learns that from its own lag.
//!
//! A guard that lags is working as fast as it can, so the mean rate at which it has let workers in is near what it can serve.
//! It goes faster than that mean while its lag is short, and slower while it is long.

use std::time::Duration;

use super::LOOK_GAP;

/// With less, the guard falls idle between bursts of work. With much more, its followers begin to probe.
const LAG_TARGET: f64 = 0.1;
/// The door stands open until the lag passes the first, and again once it is under the second and nobody waits.
const LAG_TO_CLOSE: f64 = 0.05;
const LAG_TO_OPEN: f64 = 0.02;
const LAG_MAX: f64 = 1.0;
const LAG_SMOOTHING_SECONDS: f64 = 0.1;
/// Most of a newcomer's work comes half a second after its handshake. So the rate is never more than so many times what
/// the guard has been seen to bear, but for an open door's first rate.
const GROWTH_MAX: f64 = 3.0;
const OPEN_RATE: f64 = 1000.0;
/// However the guard lags, nobody is shut out for good.
const RATE_MIN: f64 = 5.0;
const RATE_MAX: f64 = 20_000.0;
const RECENT_SECONDS: f64 = 0.5;
const MEAN_SECONDS: f64 = 4.0;
/// Fewer recent turns are no crowd, and not the cause of any lag.
const CROWD_TURNS: f64 = 8.0;
/// A longer gap between looks was a stall, and says nothing of the guard's speed.
const STALL: Duration = Duration::from_secs(1);
/// A guard that stands still so soon after it had no lag is not held up by its work, but by its host.
const KEEPS_UP_FOR_SECONDS: f64 = 0.5;

#[derive(Default)]
pub struct Pace {
    /// `None` while the door stands open.
    mean: Option<Mean>,
    lag: f64,
    /// For how much longer the guard counts as keeping up, and whether it has stood still since it was seen to.
    keeps_up_for: f64,
    has_stood_still: bool,
    /// Turns, each of which fades away in about [`RECENT_SECONDS`].
    recent: f64,
}

struct Mean {
    turns: f64,
    seconds: f64,
}

impl Pace {
    /// Turns a second, as far as the guard can foresee.
    pub fn rate(&self) -> f64 {
        let open = OPEN_RATE.max(GROWTH_MAX * self.recent / RECENT_SECONDS);
        self.mean.as_ref().map_or(open, |mean| mean.turns / mean.seconds).clamp(RATE_MIN, RATE_MAX)
    }

    /// Turns a second until the next look.
    pub fn rate_now(&self) -> f64 {
        let room = if self.mean.is_some() { LAG_TARGET / self.lag } else { 1.0 };
        (self.rate() * room.min(room.sqrt()).min(GROWTH_MAX)).max(RATE_MIN)
    }

    /// How long that rate holds if the next look is late. An open door's is only a guess.
    pub fn holds_for(&self) -> Duration {
        if self.mean.is_some() { STALL / 2 } else { LOOK_GAP }
    }

    pub fn has_crowd(&self) -> bool {
        self.recent >= CROWD_TURNS
    }

    pub fn note_turns(&mut self, turns: f64) {
        self.recent += turns;
        self.mean.iter_mut().for_each(|mean| mean.turns += turns);
    }

    pub fn note_time(&mut self, passed: Duration) {
        self.recent *= (-passed.as_secs_f64() / RECENT_SECONDS).exp();
    }

    /// One look, so long after the last.
    pub fn note_lag(&mut self, passed: Duration, lag: Duration, has_line: bool) {
        let (seconds, lag) = (passed.min(STALL).as_secs_f64(), lag.as_secs_f64().min(LAG_MAX));
        let lag = if self.is_hosts_fault(seconds, lag, has_line) { lag.min(LAG_TARGET) } else { lag };
        self.lag += (lag - self.lag) * (seconds / LAG_SMOOTHING_SECONDS).min(1.0);
        match &mut self.mean {
            None if lag > LAG_TO_CLOSE => {
                (self.mean, self.lag) = (Some(Mean { turns: self.recent, seconds: RECENT_SECONDS }), lag);
            }
            None => {}
            Some(_) if !has_line && self.lag < LAG_TO_OPEN => self.mean = None,
            Some(mean) => {
                let kept = (MEAN_SECONDS / (mean.seconds + seconds)).min(1.0);
                *mean = Mean { turns: mean.turns * kept, seconds: (mean.seconds + seconds) * kept };
            }
        }
    }

    fn is_hosts_fault(&mut self, seconds: f64, lag: f64, has_line: bool) -> bool {
        (self.keeps_up_for, self.has_stood_still) = match has_line && lag < LAG_TO_OPEN {
            true => (KEEPS_UP_FOR_SECONDS, false),
            false => (self.keeps_up_for - seconds, self.has_stood_still || seconds > LAG_TARGET),
        };
        self.keeps_up_for > 0.0 && self.has_stood_still && self.mean.is_some()
    }
}
