//! Notices a path that passes small packets and loses full ones, as a tunnel with a small MTU does.
//!
//! Probes are answered on such a path, so it looks sound, and QUIC would repeat the same data for ever. An outage is
//! not taken for it, since only a small packet that passes a full one counts.

use std::time::{Duration, Instant};

/// A packet of this size shows that the path carries data.
const FULL_BYTES: usize = 1100;
/// Times in a row that full packets are passed. On the worst link chance does that to one lone packet in 15,000.
const MISSES_MAX: u32 = 6;
/// From so many on, only a few full packets leave between one miss and the next.
const MISSES_OF_DOUBT: u32 = 2;
const PACKETS_IN_DOUBT: usize = 3;
/// QUIC needs a few rounds to fall back to its smallest packets.
const STALL_MIN: Duration = Duration::from_secs(3);
const PING_AFTER_MIN: Duration = Duration::from_millis(400);

/// Present from when a full packet leaves until one is acknowledged.
#[derive(Default)]
pub struct Stall(Option<Unanswered>);

struct Unanswered {
    since: Instant,
    misses: u32,
    /// When the first full packet since the last miss left, and how many have.
    round: Option<(Instant, usize)>,
    /// When the last one left, unless a ping has followed it.
    unpinged: Option<Instant>,
}

impl Stall {
    /// Hears of `packets` of data, of `bytes` each. Returns whether they should really leave.
    pub fn note_sent(&mut self, now: Instant, bytes: usize, packets: usize) -> bool {
        if bytes < FULL_BYTES {
            return true;
        }
        let it = self.0.get_or_insert(Unanswered { since: now, misses: 0, round: None, unpinged: None });
        let (_, sent) = it.round.get_or_insert((now, 0));
        let may_leave = it.misses < MISSES_OF_DOUBT || *sent < PACKETS_IN_DOUBT;
        (*sent, it.unpinged) = (*sent + packets, Some(now));
        // In an outage nothing is missed, and QUIC's own repeats are few.
        may_leave || packets == 1 && it.round.is_some_and(|(at, _)| now > at + PING_AFTER_MIN)
    }

    pub fn note_acknowledged(&mut self, sent: Instant, bytes: usize) {
        match &mut self.0 {
            Some(_) if bytes >= FULL_BYTES => self.0 = None,
            Some(it) => it.misses += u32::from(it.round.take_if(|(at, _)| sent > *at).is_some()),
            None => {}
        }
    }

    /// When to send a small packet after the full ones.
    pub fn ping_at(&self, rtt: Duration) -> Option<Instant> {
        Some(self.0.as_ref()?.unpinged? + (2 * rtt).max(PING_AFTER_MIN))
    }

    pub fn note_pinged(&mut self) {
        self.0.iter_mut().for_each(|it| it.unpinged = None);
    }

    /// Whether only small packets get through.
    pub fn is_certain(&self, now: Instant) -> bool {
        self.0.as_ref().is_some_and(|it| it.misses >= MISSES_MAX && now >= it.since + STALL_MIN)
    }
}
