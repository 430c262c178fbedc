//! Measures how long a process's clients wait for each other, and for a core, as no real device does.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use crate::run::Clock;

const TICK: Duration = Duration::from_millis(20);
const PERIOD_SECONDS: f64 = 1.0;

/// The mean time that a task waited for its turn, in the worst second from `from` to `to`.
///
/// It must be spawned as the clients' tasks are, so that it stands in their queue.
pub async fn worst_turn_wait(clock: Clock, from: f64, to: f64) -> f64 {
    clock.wait_until(from).await;
    let mut worst: f64 = 0.0;
    while clock.now() + PERIOD_SECONDS <= to {
        let (start, mut waited) = (clock.now(), 0.0);
        while clock.now() < start + PERIOD_SECONDS {
            let due = Instant::now() + TICK;
            sleep_until(due).await;
            // Work that comes at a random moment of a long stall waits for half of it.
            let late = due.elapsed().as_secs_f64();
            waited += late * (TICK.as_secs_f64() + late / 2.0);
        }
        worst = worst.max(waited / (clock.now() - start));
    }
    worst
}
