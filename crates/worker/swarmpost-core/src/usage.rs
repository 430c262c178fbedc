//! Records the data that the links have used.

use std::time::Duration;

use swarmpost_base::{Moment, Now};
use swarmpost_mail::Usage;

use crate::Core;

/// It is recorded this often while it is worth a write, and otherwise seldom.
const INTERVAL: Duration = Duration::from_secs(5);
const IDLE_INTERVAL: Duration = Duration::from_secs(600);
const BYTES_MIN: u64 = 2048;

/// Counts are of bytes sent and received.
pub struct UsageMeter {
    recorded: (u64, u64),
    recorded_at: Moment,
}

impl UsageMeter {
    /// Starts from the links' present counts.
    pub fn new(recorded: (u64, u64), recorded_at: Moment) -> Self {
        Self { recorded, recorded_at }
    }

    /// Adds what is new in the counts to the store, if that is due. It always is for a core that has hung up.
    pub fn record(&mut self, core: &mut Core, now: Now, (sent, received): (u64, u64), online: bool) {
        let more = Usage { sent_bytes: sent - self.recorded.0, received_bytes: received - self.recorded.1 };
        let interval = match more.sent_bytes + more.received_bytes {
            0 => return,
            _ if !online => Duration::ZERO,
            1..BYTES_MIN => IDLE_INTERVAL,
            _ => INTERVAL,
        };
        if now.moment < self.recorded_at + interval {
            return;
        }
        self.recorded_at = now.moment;
        if core.engine.write(now.wall, |tx| tx.add_usage(more)).is_ok() {
            self.recorded = (sent, received);
        }
    }
}
