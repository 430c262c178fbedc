//! Notices that this process has not run for a long time.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use swarmpost_service::STALL_MAX;
use tokio::time::{Instant, sleep};

use crate::{lock, peer::Task};

/// So many looks are taken in the time of the shortest stall.
const LOOKS: u32 = 4;

pub struct Stalls {
    seen: Arc<Mutex<Seen>>,
    looking: Mutex<Task>,
}

struct Seen {
    limit: Duration,
    ran_at: Instant,
    count: u64,
}

impl Stalls {
    pub fn watch() -> Self {
        let seen = Arc::new(Mutex::new(Seen { limit: STALL_MAX, ran_at: Instant::now(), count: 0 }));
        Self { looking: Mutex::new(keep_looking(seen.clone(), STALL_MAX)), seen }
    }

    /// Says how long a gap counts from now on.
    pub fn set_limit(&self, limit: Duration) {
        let mut seen = lock(&self.seen);
        seen.look();
        if std::mem::replace(&mut seen.limit, limit) != limit {
            *lock(&self.looking) = keep_looking(self.seen.clone(), limit);
        }
    }

    /// How many there have been. It looks for itself, since after one it may run before the watch does.
    pub fn count(&self) -> u64 {
        lock(&self.seen).look()
    }
}

fn keep_looking(seen: Arc<Mutex<Seen>>, limit: Duration) -> Task {
    Task::spawn(async move {
        loop {
            sleep(limit / LOOKS).await;
            lock(&seen).look();
        }
    })
}

impl Seen {
    fn look(&mut self) -> u64 {
        let now = Instant::now();
        self.count += u64::from(now - std::mem::replace(&mut self.ran_at, now) >= self.limit);
        self.count
    }
}
