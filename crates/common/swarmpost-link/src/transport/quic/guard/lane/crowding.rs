//! Whether a lane serves a crowd. Its links then wait more for its CPU than for their own pace.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// So many packets from workers within a period take about a tenth of a core to answer.
const CROWD_PACKETS: usize = 250;
const PERIOD: Duration = Duration::from_millis(250);
/// A few fast links can send as many, and cost little.
const CROWD_LINKS: usize = 64;

pub struct Crowding {
    /// Shared with the lane's links.
    pub is_crowd: Arc<AtomicBool>,
    period_began: Instant,
    packets: usize,
}

impl Crowding {
    pub fn new(now: Instant) -> Self {
        Self { is_crowd: Arc::default(), period_began: now, packets: 0 }
    }

    pub fn note(&mut self, now: Instant, packets: usize, links: usize) {
        self.packets += packets;
        let is_many = self.packets >= CROWD_PACKETS;
        if is_many || now - self.period_began >= PERIOD {
            self.is_crowd.store(is_many && links >= CROWD_LINKS, Relaxed);
            (self.period_began, self.packets) = (now, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_many_packets_on_many_links_are_a_crowd_and_only_while_they_last() {
        let mut now = Instant::now();
        let mut crowding = Crowding::new(now);
        let second = |(gap_us, links)| {
            for _ in 0..1_000_000 / gap_us {
                now += Duration::from_micros(gap_us);
                crowding.note(now, 1, links);
            }
            crowding.is_crowd.load(Relaxed)
        };
        assert_eq!([(2000, 500), (500, 5), (500, 500), (2000, 500)].map(second), [false, false, true, false]);
    }
}
