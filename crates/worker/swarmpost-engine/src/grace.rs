//! How long a transfer over TCP may stand still before its guard is even probed.
//!
//! A proxy can hold one connection's bytes back while it answers every knock at once, and no probe passes them. That looks
//! just like a dead guard, until it happens again. So each standstill that has cost a dial gives the next one longer,
//! though a follower never waits more than 2 s.

use std::time::Duration;

use swarmpost_base::Moment;
use swarmpost_map::Duty;

use crate::timing::{HOLD, REST, TRY_GAP_MAX};

#[derive(Default)]
pub(crate) struct Grace {
    learned: Duration,
    /// When that is forgotten, unless a transfer has stood still again.
    until: Moment,
    pub is_standing_still: bool,
}

impl Grace {
    /// For a standstill that began at `since`. No follower waits on an upload, and sending it again costs all that a
    /// proxy has taken, so it always has some.
    pub(crate) fn length(&self, since: Moment, duty: Duty) -> Duration {
        let learned = if since < self.until { self.learned } else { Duration::ZERO };
        if duty == Duty::Send { learned.max(REST) } else { learned }
    }

    /// The link that was in doubt at `since` has gone on, or has been replaced.
    pub(crate) fn note_end(&mut self, now: Moment, since: Moment, duty: Duty, has_dialled: bool) {
        if std::mem::take(&mut self.is_standing_still) {
            let length = self.length(since, duty);
            self.learned = if has_dialled { (2 * length + REST).min(HOLD) } else { length };
            self.until = now + TRY_GAP_MAX;
        }
    }
}
