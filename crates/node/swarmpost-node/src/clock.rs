//! The machine's clocks.

use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{SystemTime, UNIX_EPOCH};

use rustix::time::{ClockId, clock_gettime};
use swarmpost_base::{Moment, Now, WallTime};
use swarmpost_map::NodeRole;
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
    stopwatch: Option<Arc<Mutex<Stopwatch>>>,
}

impl Clock {
    /// Only a storage node takes turns so often that a gap between two is a stall.
    pub fn new(wall_offset_ms: Arc<AtomicI64>, role: NodeRole) -> Self {
        Self { wall_offset_ms, stopwatch: (role == NodeRole::Storage).then(Arc::default) }
    }

    pub fn now(&self) -> Now {
        let wall_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        Now {
            moment: moment(),
            running: match &self.stopwatch {
                Some(stopwatch) => {
                    stopwatch.lock().unwrap_or_else(PoisonError::into_inner).read(read(RUNNING))
                }
                None => read(RUNNING),
            },
            wall: WallTime(wall_ms.saturating_add_signed(self.wall_offset_ms.load(Ordering::Relaxed))),
        }
    }
}

/// [`Now::moment`] alone.
pub fn moment() -> Moment {
    read(STEADY)
}

fn read(clock: ClockId) -> Moment {
    let time = clock_gettime(clock);
    Moment(time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_gap_between_turns_ages_a_relays_keys_and_not_a_storage_nodes_mail() {
        let clocks = [NodeRole::Relay, NodeRole::Storage].map(|role| Clock::new(Arc::default(), role));
        let before = clocks.each_ref().map(|clock| clock.now().running);
        std::thread::sleep(Duration::from_millis(1500));
        assert!(clocks[0].now().running - before[0] >= Duration::from_millis(1400));
        assert_eq!(clocks[1].now().running - before[1], Duration::from_secs(1));
    }
}
