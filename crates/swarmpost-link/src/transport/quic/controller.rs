//! Congestion control for links that lose packets at random.
//!
//! The window is a gain times the best recent delivery rate times the round trip of an empty link. Loss does not shrink
//! it, unless it is heavy or total. A round ends when a packet sent in it is acknowledged.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::transport::End;

const INITIAL_PACKETS: u64 = 10;
const PACKETS_MIN: u64 = 4;
/// Covers delayed acknowledgments, and the time that a full packet takes on a slow link.
const SPARE_PACKETS: u64 = 2;
const WINDOW_BYTES_MAX: u64 = 1 << 20;
/// Below this a round trip measures the two ends' scheduling more than the link.
const BASE_RTT_MIN: Duration = Duration::from_millis(10);

const STARTUP_GAIN: f64 = 2.5;
const CRUISE_GAIN: f64 = 1.5;
/// Used while more than [`HEAVY_LOSS`] of the bytes are lost, as they are behind a shallow queue or a policer.
const LOSSY_GAIN: f64 = 1.15;
const HEAVY_LOSS: f64 = 0.25;
/// With data going both ways the two ends share one round trip, and whichever is greedier starves the other. So the
/// queue is kept on the way down, where it is quicker and where a returning worker is waiting.
const TWO_WAY_DOWN_GAIN: f64 = 1.8;
const TWO_WAY_UP_GAIN: f64 = 1.3;
/// Packets from the other end, within one round, that make the link count as two-way.
const TWO_WAY_PACKETS: u64 = 2;
/// The other end's queue slows this one, so in two-way rounds the best rates age this many times more slowly.
const TWO_WAY_AGEING: u8 = 8;
const PROBE_GAIN: f64 = 0.85;
/// A window leaves in a little less than a round trip.
const PACE_GAIN: f64 = 1.25;

/// Busy rounds over which the best rate is remembered.
const RATE_ROUNDS: usize = 10;
/// The same, for the rate that others are told.
const REPORTED_ROUNDS: usize = 3;
/// Busy rounds until the base round trip is measured afresh: while it is in doubt, and otherwise.
const PROBE_SOON_ROUNDS: u32 = 6;
const PROBE_ROUNDS: u32 = 40;
/// A link that was idle for this long may have become another.
const STALE_AFTER: Duration = Duration::from_secs(20);
const HISTORY_MAX: usize = 48;

pub struct RateController {
    end: End,
    /// Whether data is waiting for its turn.
    pub has_more: bool,
    /// The link's rate, if a busy round has shown it since this was last taken.
    pub measured_rate: Option<u64>,
    /// From the other end, in this round.
    received_bytes: u64,
    /// Rounds for which the link still counts as busy in both directions.
    two_way_rounds: u8,
    /// Busy two-way rounds since the best rates last aged.
    unaged_rounds: u8,
    pub packet_bytes: u64,
    phase: Phase,
    /// The least mean round trip of a round since the last probe. A mean, so that jitter counts as part of the link.
    base_rtt: Option<Duration>,
    /// Bytes a second: the best of each recent busy round, the present one first.
    rates: [f64; RATE_ROUNDS],
    loss: f64,
    rounds_until_probe: u32,
    round: Round,
    delivered: u64,
    /// How much had been delivered at some recent times.
    history: VecDeque<Progress>,
    /// When the newest packet in this batch of acknowledgments was sent.
    newest_sent: Option<Instant>,
    idle: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Startup {
        flat_rounds: u8,
    },
    Cruise,
    /// The queue is being emptied, so that the next round's packets will see none.
    Drain {
        rate: f64,
    },
    /// Those packets are being timed.
    Measure,
}

#[derive(Clone, Copy)]
struct Progress {
    time: Instant,
    delivered: u64,
    /// When the last of those bytes was sent.
    sent: Instant,
}

#[derive(Clone)]
struct Round {
    start: Instant,
    acked_bytes: u64,
    lost_bytes: u64,
    rtt_sum: Duration,
    rtt_count: u32,
    rtt_least: Duration,
    /// Whether the sender ran out of data, so that a low rate says nothing of the link.
    app_limited: bool,
}

impl Round {
    fn new(start: Instant) -> Self {
        Self {
            start,
            acked_bytes: 0,
            lost_bytes: 0,
            rtt_sum: Duration::ZERO,
            rtt_count: 0,
            rtt_least: Duration::MAX,
            app_limited: false,
        }
    }
}

impl RateController {
    pub fn new(end: End, now: Instant, packet_bytes: u64) -> Self {
        Self {
            end,
            has_more: false,
            measured_rate: None,
            received_bytes: 0,
            two_way_rounds: 0,
            unaged_rounds: 0,
            packet_bytes,
            phase: Phase::Startup { flat_rounds: 0 },
            base_rtt: None,
            rates: [0.0; RATE_ROUNDS],
            loss: 0.0,
            rounds_until_probe: PROBE_SOON_ROUNDS,
            round: Round::new(now),
            delivered: 0,
            history: VecDeque::new(),
            newest_sent: None,
            idle: true,
        }
    }

    pub fn window_bytes(&self) -> u64 {
        let (rate, spare, least) = match self.phase {
            Phase::Startup { .. } => (STARTUP_GAIN * best(&self.rates), SPARE_PACKETS, INITIAL_PACKETS),
            Phase::Drain { rate } => (PROBE_GAIN * rate, 1, PACKETS_MIN),
            _ if self.loss > HEAVY_LOSS => (LOSSY_GAIN * best(&self.rates), SPARE_PACKETS, PACKETS_MIN),
            _ if self.two_way_rounds > 0 => match self.end {
                End::Guard => (TWO_WAY_DOWN_GAIN * best(&self.rates), SPARE_PACKETS, PACKETS_MIN),
                End::Worker => (TWO_WAY_UP_GAIN * best(&self.rates), 1, PACKETS_MIN),
            },
            _ => (CRUISE_GAIN * best(&self.rates), SPARE_PACKETS, PACKETS_MIN),
        };
        let bytes = (rate * self.base_rtt.unwrap_or_default().as_secs_f64()) as u64;
        (bytes + spare * self.packet_bytes).clamp(least * self.packet_bytes, WINDOW_BYTES_MAX)
    }

    /// Bytes a second, once the round trip is known and if it is long enough to spread packets over.
    pub fn pace(&self) -> Option<f64> {
        let rtt = self.base_rtt.filter(|rtt| *rtt > BASE_RTT_MIN)?;
        Some(PACE_GAIN * self.window_bytes() as f64 / rtt.as_secs_f64())
    }

    pub fn note_received(&mut self, bytes: usize) {
        self.received_bytes += bytes as u64;
    }

    pub fn note_sent(&mut self, now: Instant) {
        if self.idle {
            if self.history.back().is_some_and(|last| now - last.time > STALE_AFTER) {
                self.rounds_until_probe = self.rounds_until_probe.min(PROBE_SOON_ROUNDS);
            }
            self.remember(now, now);
            self.idle = false;
        }
    }

    pub fn note_acknowledged(&mut self, sent: Instant, bytes: u64) {
        self.delivered += bytes;
        self.round.acked_bytes += bytes;
        self.newest_sent = self.newest_sent.max(Some(sent));
    }

    pub fn end_acknowledgments(&mut self, now: Instant, in_flight: u64) {
        let Some(sent) = self.newest_sent.take() else { return };
        self.sample_rate(now, sent);
        self.remember(now, sent);
        self.idle = in_flight == 0;
        self.round.rtt_sum += now - sent;
        self.round.rtt_count += 1;
        self.round.rtt_least = self.round.rtt_least.min(now - sent);
        self.round.app_limited |= !self.has_more;
        if sent >= self.round.start {
            self.end_round(now);
        }
    }

    pub fn note_lost(&mut self, now: Instant, bytes: u64, is_persistent: bool) {
        self.round.lost_bytes += bytes;
        if is_persistent {
            *self = Self { base_rtt: self.base_rtt, ..Self::new(self.end, now, self.packet_bytes) };
        }
    }

    fn remember(&mut self, now: Instant, sent: Instant) {
        let gap = self.base_rtt.unwrap_or_default() / 12;
        if self.idle || self.history.back().is_none_or(|last| now - last.time >= gap) {
            if self.history.len() == HISTORY_MAX {
                // The oldest is the only one that a packet in flight may need.
                self.history.remove(1);
            }
            self.history.push_back(Progress { time: now, delivered: self.delivered, sent });
        }
    }

    /// The rate over the flight of the packet sent at `sent`. Acknowledgments can bunch up behind traffic the
    /// other way, so it is never taken to be above the rate at which those bytes were sent.
    fn sample_rate(&mut self, now: Instant, sent: Instant) {
        while self.history.get(1).is_some_and(|next| next.time <= sent) {
            self.history.pop_front();
        }
        if let Some(&Progress { time, delivered, sent: sent_before }) = self.history.front() {
            let span = (now - time).max(now - sent).max(sent - sent_before).max(BASE_RTT_MIN);
            self.rates[0] = self.rates[0].max((self.delivered - delivered) as f64 / span.as_secs_f64());
        }
    }

    fn end_round(&mut self, now: Instant) {
        let round = std::mem::replace(&mut self.round, Round::new(now));
        let rtt = (round.rtt_sum / round.rtt_count.max(1)).max(BASE_RTT_MIN);
        let base_rtt = self.base_rtt.map_or(rtt, |base| base.min(rtt));
        self.base_rtt = Some(base_rtt);
        let two_way = std::mem::take(&mut self.received_bytes) > TWO_WAY_PACKETS * self.packet_bytes;
        self.two_way_rounds = if two_way { 3 } else { self.two_way_rounds.saturating_sub(1) };
        match self.phase {
            Phase::Drain { .. } => self.phase = Phase::Measure,
            Phase::Measure => {
                let moved = rtt > base_rtt.mul_f64(1.25);
                self.rounds_until_probe = if moved { PROBE_SOON_ROUNDS } else { PROBE_ROUNDS };
                self.base_rtt = Some(rtt);
                self.phase = Phase::Cruise;
            }
            _ if round.app_limited => {}
            _ => self.end_busy_round(&round, base_rtt),
        }
    }

    fn end_busy_round(&mut self, round: &Round, base_rtt: Duration) {
        let loss = round.lost_bytes as f64 / (round.lost_bytes + round.acked_bytes).max(1) as f64;
        self.loss += (loss - self.loss) / 8.0;
        if self.phase == Phase::Cruise && self.two_way_rounds > 0 {
            self.unaged_rounds = (self.unaged_rounds + 1) % TWO_WAY_AGEING;
            if self.unaged_rounds > 0 {
                return;
            }
        }
        let (rate, best_before) = (self.rates[0], best(&self.rates[1..]));
        self.rates.rotate_right(1);
        self.rates[0] = 0.0;
        if let Phase::Startup { flat_rounds } = self.phase {
            let flat_rounds = if rate < best_before * 1.25 { flat_rounds + 1 } else { 0 };
            let queueing = round.rtt_least > base_rtt.mul_f64(1.4);
            self.phase =
                if queueing || flat_rounds == 2 { Phase::Cruise } else { Phase::Startup { flat_rounds } };
            return;
        }
        self.measured_rate = Some(best(&self.rates[..=REPORTED_ROUNDS]) as u64);
        // Either the link has slowed or its round trip has grown, and only a probe can tell which.
        if rate < best_before * 0.7 {
            self.rounds_until_probe = self.rounds_until_probe.min(PROBE_SOON_ROUNDS);
        }
        self.rounds_until_probe = self.rounds_until_probe.saturating_sub(1);
        if self.rounds_until_probe == 0 {
            self.phase = Phase::Drain { rate };
        }
    }
}

fn best(rates: &[f64]) -> f64 {
    rates.iter().copied().fold(0.0, f64::max)
}
