//! Naps for a busy thread. Being woken costs more than most packets do, so it sleeps a moment and takes what came as a batch.
//!
//! A quiet thread is woken at once, and a saturated one never sleeps.

use std::cell::Cell;
use std::time::{Duration, Instant};

use tokio::runtime::Builder;

const NAP: Duration = Duration::from_millis(2);
/// A thread naps if it has worked for this share of the last period.
const BUSY_SHARE: f64 = 0.1;
const PERIOD: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
struct Pace {
    period_began: Instant,
    woke: Instant,
    worked: Duration,
    is_busy: bool,
}

impl Pace {
    fn new(now: Instant) -> Self {
        Self { period_began: now, woke: now, worked: Duration::ZERO, is_busy: false }
    }

    fn after_work(self, now: Instant) -> Self {
        let (worked, period) = (self.worked + (now - self.woke), now - self.period_began);
        if period < PERIOD {
            return Self { worked, ..self };
        }
        Self { is_busy: worked > period.mul_f64(BUSY_SHARE), ..Self::new(now) }
    }
}

thread_local! {
    static PACE: Cell<Pace> = Cell::new(Pace::new(Instant::now()));
}

/// A runtime on one thread, which naps while it is busy.
pub fn napping_runtime() -> Builder {
    let mut builder = Builder::new_current_thread();
    builder
        .on_thread_park(|| {
            PACE.set(PACE.get().after_work(Instant::now()));
            if PACE.get().is_busy {
                std::thread::sleep(NAP);
            }
        })
        .on_thread_unpark(|| PACE.set(Pace { woke: Instant::now(), ..PACE.get() }));
    builder
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Works for `work_us` of every millisecond of a second.
    fn live(mut pace: Pace, work_us: u64) -> Pace {
        for _ in 0..1000 {
            let woke = pace.woke + Duration::from_millis(1);
            pace = Pace { woke, ..Pace { woke, ..pace }.after_work(woke + Duration::from_micros(work_us)) };
        }
        pace
    }

    #[test]
    fn only_a_busy_thread_naps() {
        let quiet = live(Pace::new(Instant::now()), 50);
        let busy = live(quiet, 200);
        assert_eq!([quiet, busy, live(busy, 50)].map(|pace| pace.is_busy), [false, true, false]);
    }
}
