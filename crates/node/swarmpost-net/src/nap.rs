//! Naps for a busy thread. Being woken costs more than most packets do, so it sleeps a moment and takes what came as a batch.
//!
//! A quiet thread is woken at once, and a saturated one never sleeps.

use std::cell::Cell;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::Builder;

const NAP: Duration = Duration::from_millis(2);
/// A thread naps if it has used this share of a core in the last period. Waiting for a disk or for the core is not work:
/// a nap would then gather nothing, and cost a second waking.
const BUSY_SHARE: f64 = 0.1;
const PERIOD: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
struct Pace {
    period_began: Instant,
    /// The thread's CPU time by then.
    cpu: Duration,
    is_busy: bool,
}

impl Pace {
    fn after_work(self, now: Instant, cpu: impl FnOnce() -> Duration) -> Self {
        let period = now - self.period_began;
        if period < PERIOD {
            return self;
        }
        let cpu = cpu();
        Self { period_began: now, cpu, is_busy: cpu - self.cpu > period.mul_f64(BUSY_SHARE) }
    }
}

fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}

thread_local! {
    static PACE: Cell<Pace> = Cell::new(Pace { period_began: Instant::now(), cpu: thread_cpu(), is_busy: false });
}

/// A runtime on one thread, which naps while it is busy.
pub fn napping_runtime() -> Builder {
    let mut builder = Builder::new_current_thread();
    builder.on_thread_park(|| {
        PACE.set(PACE.get().after_work(Instant::now(), thread_cpu));
        if PACE.get().is_busy {
            std::thread::sleep(NAP);
        }
    });
    builder
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Works for `work_us` of every millisecond of a second.
    fn live(mut pace: Pace, work_us: u64) -> Pace {
        let Pace { period_began, cpu, .. } = pace;
        for ms in 1..=1000 {
            pace = pace.after_work(period_began + Duration::from_millis(ms), || {
                cpu + Duration::from_micros(ms * work_us)
            });
        }
        pace
    }

    #[test]
    fn only_a_busy_thread_naps() {
        let quiet = live(Pace { period_began: Instant::now(), cpu: Duration::ZERO, is_busy: false }, 50);
        let busy = live(quiet, 200);
        assert_eq!([quiet, busy, live(busy, 50)].map(|pace| pace.is_busy), [false, true, false]);
    }

    #[test]
    fn a_thread_that_was_only_blocked_does_not_nap() {
        napping_runtime().enable_time().build().unwrap().block_on(async {
            for _ in 0..3 {
                std::thread::sleep(PERIOD);
                tokio::time::sleep(NAP).await;
            }
        });
        assert!(!PACE.get().is_busy);
    }
}
