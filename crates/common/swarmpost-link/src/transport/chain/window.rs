//! How far ahead the other end may write.
//!
//! A proxy or a bloated queue takes all that it is given, and nothing urgent can pass what lies there. So each end
//! allows about what the link has lately carried in a few round trips, and the rest waits in the writer's outbox.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// What may be written before any word. It covers TCP's first two flights.
pub const FIRST_BYTES: u64 = 48 * 1024;
const LEAST_BYTES: u64 = 16 * 1024;
/// Enough to ride out a lost packet's repair, with this much more for short links.
const ROUND_TRIPS: u32 = 3;
const SPARE_TIME: Duration = Duration::from_secs(1);
const RTT_MAX: Duration = Duration::from_secs(20);
const MARKS: u32 = 16;

pub struct Window {
    horizon: Duration,
    read: u64,
    allowed: u64,
    /// How much had been read at some times within the horizon.
    marks: VecDeque<(Instant, u64)>,
}

impl Window {
    pub fn new(rtt: Duration) -> Self {
        let horizon = ROUND_TRIPS * rtt.min(RTT_MAX) + SPARE_TIME;
        Self { horizon, read: 0, allowed: FIRST_BYTES, marks: VecDeque::new() }
    }

    pub fn is_unused(&self) -> bool {
        self.read == 0
    }

    pub fn note_read(&mut self, now: Instant, bytes: usize) {
        while self.marks.pop_front_if(|(at, _)| now > *at + self.horizon).is_some() {}
        if self.marks.back().is_none_or(|(at, _)| now > *at + self.horizon / MARKS) {
            self.marks.push_back((now, self.read));
        }
        self.read += bytes as u64;
    }

    /// A new total, if it is enough above the last to be worth a packet.
    pub fn take_news(&mut self) -> Option<u64> {
        let width = LEAST_BYTES + self.read - self.marks.front()?.1;
        (self.read + width >= self.allowed + width / 4).then(|| {
            self.allowed = self.read + width;
            self.allowed
        })
    }
}
