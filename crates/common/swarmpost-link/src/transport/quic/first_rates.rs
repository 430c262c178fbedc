//! What the guard's half of a handshake shows of the link's rates.
//!
//! Each end sends two full packets. The guard acknowledges the worker's first at once, and answers the second. So its
//! own two come one packet's time down apart, and the last comes one up and two down after that acknowledgment.

use std::time::{Duration, Instant};

use swarmpost_wire::link::Rates;

use super::settings::FIRST_PACKET_BYTES;

/// With IP and UDP.
const FULL_BYTES: f64 = FIRST_PACKET_BYTES as f64 + 28.0;
/// Shorter times measure the device's scheduling, and longer ones a packet that was sent again.
const PACKET_TIMES: std::ops::Range<Duration> = Duration::from_millis(3)..Duration::from_millis(900);
/// Few links are more than this many times as fast down as up, and few are faster up.
const ASYMMETRY_MAX: u32 = 4;
const ASYMMETRY_USUAL: u32 = 2;
const FULL_PACKETS_MAX: usize = 8;

#[derive(Default)]
pub struct FirstRates {
    acknowledged: Option<Instant>,
    full: Vec<Instant>,
}

impl FirstRates {
    pub fn note(&mut self, now: Instant, datagram_bytes: usize) {
        if datagram_bytes >= FIRST_PACKET_BYTES.into() {
            self.full.truncate(FULL_PACKETS_MAX);
            self.full.push(now);
        } else if datagram_bytes > 0 && self.full.is_empty() {
            // If there are two, the worker's second packet was lost, and it is the repeat that is answered.
            self.acknowledged = Some(now);
        }
    }

    /// What comes next may answer these packets, so the time since the acknowledgment says nothing.
    pub fn note_sent(&mut self) {
        self.acknowledged = None;
    }

    pub fn rates(&self) -> Rates {
        // If there are more, one was lost, and the last two are the guard's repeat.
        let [ref earlier @ .., first, second] = self.full[..] else { return Rates::default() };
        let acknowledged = self.acknowledged.filter(|_| earlier.is_empty());
        let all = acknowledged.map(|at| second - at).filter(|all| *all < 2 * PACKET_TIMES.end);
        // Jitter can close the gap between two packets, but seldom all of the longer time too.
        let down = (second - first).max(all.unwrap_or_default() / (ASYMMETRY_MAX + 2));
        let down = all.map_or(down, |all| down.min(all / 3));
        let up = all.map_or(ASYMMETRY_USUAL * down, |all| all.saturating_sub(2 * down).max(down));
        let up = up.min(PACKET_TIMES.end - PACKET_TIMES.start);
        let rate =
            |time: Duration| PACKET_TIMES.contains(&time).then(|| (FULL_BYTES / time.as_secs_f64()) as u64);
        Rates { up: rate(up), down: rate(down) }
    }
}
