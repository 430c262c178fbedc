//! Notices that a transfer gets all that its path gives, and that this is little.

use std::time::{Duration, Instant};

use crate::transport::Strain;

/// Bytes a second. On a faster path, timing TCP would take more filler than it is worth.
const RATE_MAX: f64 = 64_000.0;
/// How long data must have waited between two tellings. A longer silence than three of these is an outage.
const STEP: Duration = Duration::from_secs(1);
/// A path drops what it cannot carry if it loses this share, and so many packets that chance is unlikely.
const DROPPING_LOSS: f64 = 0.3;
const DROPPED_PACKETS_MIN: u64 = 8;
/// In a queue that it shares with the transfer, a small packet takes at least this part of the transfer's round trip,
/// less the time of a full one.
const SHARED_PART: f64 = 0.85;

#[derive(Default)]
pub struct Straining {
    lasted: Duration,
    step: Step,
    /// The last acknowledgment, if data was waiting then.
    busy_at: Option<Instant>,
    /// The last few round trips. One may be long only because an acknowledgment was lost.
    rtts: [Duration; 3],
    pub news: Option<Strain>,
}

/// How the controller stands.
pub struct Sender {
    pub packet_bytes: u64,
    pub best_rate: f64,
    pub has_more: bool,
    pub has_ceiling: bool,
    pub is_ceiling_rising: bool,
    pub is_queueing: bool,
}

#[derive(Default)]
struct Step {
    time: Duration,
    arrived_bytes: u64,
    lost_bytes: u64,
}

impl Straining {
    pub fn note_fate(&mut self, arrived_bytes: u64, lost_bytes: u64) {
        if self.busy_at.is_some() {
            self.step.arrived_bytes += arrived_bytes;
            self.step.lost_bytes += lost_bytes;
        }
    }

    /// After each batch of acknowledgments, of which the newest took `rtt`.
    pub fn end_acknowledgments(&mut self, now: Instant, rtt: Duration, sender: Sender) {
        let Sender { packet_bytes, best_rate, has_more, has_ceiling, is_ceiling_rising, is_queueing } =
            sender;
        self.rtts = [rtt, self.rtts[0], self.rtts[1]];
        let rtt = rtt.min(self.rtts[1]).min(self.rtts[2]);
        let since = std::mem::replace(&mut self.busy_at, has_more.then_some(now));
        self.step.time += since.map(|at| now - at).filter(|gap| *gap < 3 * STEP).unwrap_or_default();
        if self.step.time < STEP.max(rtt / 2) {
            return;
        }
        let Step { time, arrived_bytes, lost_bytes } = std::mem::take(&mut self.step);
        let is_heavy = lost_bytes >= DROPPED_PACKETS_MIN * packet_bytes
            && lost_bytes as f64 > DROPPING_LOSS * (lost_bytes + arrived_bytes) as f64;
        let is_dropping = !is_queueing && (has_ceiling || is_heavy);
        // One lost packet can halve a step's rate on a thin link.
        let rate = arrived_bytes.max(1) as f64 / time.as_secs_f64();
        let rate = if is_dropping && !has_ceiling { rate } else { rate.max(best_rate) };
        if rate >= RATE_MAX {
            return;
        }
        self.lasted += time;
        if lost_bytes > 0 || is_queueing || !is_dropping && !is_ceiling_rising {
            let shared_rtt = rtt.saturating_sub(Duration::from_secs_f64(packet_bytes as f64 / rate));
            let shared_rtt = (!is_dropping).then(|| shared_rtt.mul_f64(SHARED_PART));
            self.news = Some(Strain { is_upload: false, rate: rate as u32, lasted: self.lasted, shared_rtt });
        }
    }
}
