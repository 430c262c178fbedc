//! Notices from a handshake that UDP barely moves. Its guard would need half a minute to find that out and say so.

use std::time::Duration;

use tokio::time::Instant;

use crate::transport::Strain;

/// A guard sends its handshake's two packets together. They come this far apart at 16 kbit/s.
const GAP_MIN: Duration = Duration::from_millis(600);
/// A longer gap has more likely been a pause.
const GAP_MAX: Duration = Duration::from_secs(3);
const PACKET_BYTES: f64 = 1400.0;
const REMEMBERED: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub struct Crawl {
    last_at: Option<Instant>,
    /// The least recent gap between two full packets, on any of the device's connections, and when that was.
    least_gap: Option<(Duration, Instant)>,
}

impl Crawl {
    pub fn note_arrivals(&mut self, now: Instant, full_packets: usize) {
        for _ in 0..full_packets.min(2) {
            let Some(gap) = self.last_at.replace(now).map(|at| now - at) else { continue };
            if gap < GAP_MIN || self.least_gap.is_none_or(|(least, at)| gap < least || now > at + REMEMBERED)
            {
                self.least_gap = Some((gap, now));
            }
        }
    }

    /// What TCP must beat, if a link has just come up whose first full packet was acknowledged after `rtt`.
    pub fn strain(&self, rtt: Duration) -> Option<Strain> {
        let (gap, _) = self.least_gap.filter(|(gap, _)| (GAP_MIN..GAP_MAX.min(rtt)).contains(gap))?;
        let rate = (PACKET_BYTES / gap.as_secs_f64()) as u32;
        Some(Strain { is_upload: false, rate, lasted: rtt + gap, shared_rtt: Some(rtt / 2) })
    }
}
