//! What a carrier or a firewall adds to a link: a policer, a throttle for UDP, and an end to each flow.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::Instant;

/// A policer's burst, and the least that any queue holds.
pub const BURST_PACKETS: usize = 8;

/// Passes a burst at once, and after that only the rate. It delays nothing.
#[derive(Debug, Default)]
pub struct Policer {
    /// When all that has passed will have been paid for.
    paid_at: Option<Instant>,
}

impl Policer {
    pub fn passes(&mut self, bytes: usize, rate: f64, mtu: usize, now: Instant) -> bool {
        let time = |bytes: usize| Duration::from_secs_f64(bytes as f64 / rate);
        let paid_at = self.paid_at.map_or(now, |at| at.max(now)) + time(bytes);
        let passes = paid_at <= now + time(BURST_PACKETS * mtu) + Duration::from_micros(1);
        self.paid_at = if passes { Some(paid_at) } else { self.paid_at };
        passes
    }
}

/// A short queue with a rate of its own.
#[derive(Debug, Default)]
pub struct Throttle {
    departures: VecDeque<Instant>,
}

impl Throttle {
    /// When the packet has got through, unless the queue is full.
    pub fn departure(&mut self, bytes: usize, rate: f64, now: Instant) -> Option<Instant> {
        self.departures.retain(|at| *at > now);
        let at = *self.departures.back().unwrap_or(&now) + Duration::from_secs_f64(bytes as f64 / rate);
        (self.departures.len() < BURST_PACKETS).then(|| {
            self.departures.push_back(at);
            at
        })
    }
}

/// The packets of one UDP port or one TCP connection, both ways.
#[derive(Debug)]
pub struct Flow {
    pub is_udp: bool,
    carried_bytes: AtomicU64,
}

impl Flow {
    pub fn new(is_udp: bool) -> Self {
        Self { is_udp, carried_bytes: AtomicU64::new(0) }
    }

    /// Counts a packet, and returns whether the flow had yet to reach `bytes_max`.
    pub fn passes(&self, bytes: usize, bytes_max: Option<u64>) -> bool {
        self.carried_bytes.fetch_add(bytes as u64, Relaxed) < bytes_max.unwrap_or(u64::MAX)
    }
}
