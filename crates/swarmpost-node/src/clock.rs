//! The machine's clocks.

use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{SystemTime, UNIX_EPOCH};

use rustix::time::{ClockId, clock_gettime};
use swarmpost_base::{Moment, Now, WallTime};
use swarmpost_service::Stopwatch;

/// The clock that counts suspended time, so that a resumed node knows that its read checks are stale.
#[cfg(target_os = "linux")]
const STEADY: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const STEADY: ClockId = ClockId::Monotonic;

/// The clock that is never slewed, and takes nothing from the hardware's wall clock after a suspension.
#[cfg(target_os = "linux")]
const RUNNING: ClockId = ClockId::MonotonicRaw;
#[cfg(not(target_os = "linux"))]
const RUNNING: ClockId = ClockId::Monotonic;

#[derive(Clone)]
pub struct Clock {
    wall_offset_ms: Arc<AtomicI64>,
    stopwatch: Arc<Mutex<Stopwatch>>,
}

impl Clock {
    pub fn new(wall_offset_ms: Arc<AtomicI64>) -> Self {
        Self { wall_offset_ms, stopwatch: Arc::default() }
    }

    pub fn now(&self) -> Now {
        let wall_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        Now {
            moment: read(STEADY),
            running: self.stopwatch.lock().unwrap_or_else(PoisonError::into_inner).read(read(RUNNING)),
            wall: WallTime(wall_ms.saturating_add_signed(self.wall_offset_ms.load(Ordering::Relaxed))),
        }
    }
}

fn read(clock: ClockId) -> Moment {
    let time = clock_gettime(clock);
    Moment(time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000)
}
