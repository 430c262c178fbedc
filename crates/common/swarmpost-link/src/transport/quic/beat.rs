//! At a guard that has a crowd, or is behind, each link is served on a beat.
//!
//! A pass over a link costs about as much for one packet as for ten, and so does a call to send. Between beats the link's
//! acknowledgments, receipts and replies gather. A link that has been quiet is served at once.
//! See journal/decisions/relays/beats.md.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

/// The window is at least a quarter more than the link holds, which covers a mean wait of a sixth of a round trip.
const BEATS_A_ROUND_TRIP: u32 = 3;
/// Less than the gap between a worker's probes, and than one packet takes on a thin link.
const BEAT_MAX: Duration = Duration::from_millis(80);
/// A guard that keeps up with its crowd beats so many times as fast, which costs a link next to no time. Its machine may
/// still be short of packets.
const CROWD_TEMPO: u32 = 2;

/// How hard a lane is pressed. It shares this with its links.
#[derive(Clone, Default)]
pub struct Pressure(Arc<Flags>);

#[derive(Default)]
struct Flags {
    is_crowd: AtomicBool,
    is_behind: AtomicBool,
}

impl Pressure {
    pub fn set_crowd(&self, is_crowd: bool) {
        self.0.is_crowd.store(is_crowd, Relaxed);
    }

    pub fn set_behind(&self, is_behind: bool) {
        self.0.is_behind.store(is_behind, Relaxed);
    }

    pub fn is_behind(&self) -> bool {
        self.0.is_behind.load(Relaxed)
    }

    /// Whether links are served on a beat.
    pub fn is_on(&self) -> bool {
        self.is_behind() || self.0.is_crowd.load(Relaxed)
    }

    /// The least gap between passes over a link with this round trip. It is zero at a calm guard.
    pub fn beat(&self, rtt: Duration) -> Duration {
        let beat = (rtt / BEATS_A_ROUND_TRIP).min(BEAT_MAX);
        match self.is_on() {
            true if self.is_behind() => beat,
            true => beat / CROWD_TEMPO,
            false => Duration::ZERO,
        }
    }
}
