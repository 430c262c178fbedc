//! The machine's two clocks.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{SystemTime, UNIX_EPOCH};

use rustix::time::{ClockId, clock_gettime};
use swarmpost_base::{Moment, Now, WallTime};

/// The clock that counts suspended time, so that a resumed node knows that its read checks are stale.
#[cfg(target_os = "linux")]
const STEADY: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const STEADY: ClockId = ClockId::Monotonic;

#[derive(Clone)]
pub struct Clock {
    wall_offset_ms: Arc<AtomicI64>,
}

impl Clock {
    pub fn new(wall_offset_ms: Arc<AtomicI64>) -> Self {
        Self { wall_offset_ms }
    }

    pub fn now(&self) -> Now {
        let steady = clock_gettime(STEADY);
        let wall_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        Now {
            moment: Moment(steady.tv_sec as u64 * 1_000_000 + steady.tv_nsec as u64 / 1000),
            wall: WallTime(wall_ms.saturating_add_signed(self.wall_offset_ms.load(Ordering::Relaxed))),
        }
    }
}
