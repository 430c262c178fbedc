//! Notices that this process has not run for a long time.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::Task;
use crate::lock;

/// By now every request that waits in a socket has been given up, and sent another way.
const STALL: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_secs(3);

pub struct Stalls {
    seen: Arc<Mutex<Seen>>,
    _looking: Task,
}

struct Seen {
    ran_at: Instant,
    count: u64,
}

impl Stalls {
    pub fn watch() -> Self {
        let seen = Arc::new(Mutex::new(Seen { ran_at: Instant::now(), count: 0 }));
        let shared = seen.clone();
        let looking = Task::spawn(async move {
            loop {
                sleep(LOOK_EVERY).await;
                lock(&shared).look();
            }
        });
        Self { seen, _looking: looking }
    }

    /// How many there have been. It looks for itself, since after one it may run before the watch does.
    pub fn count(&self) -> u64 {
        lock(&self.seen).look()
    }
}

impl Seen {
    fn look(&mut self) -> u64 {
        let now = Instant::now();
        self.count += u64::from(now - std::mem::replace(&mut self.ran_at, now) >= STALL);
        self.count
    }
}
