//! The congestion window and pace of BBR version 1, which the product asks the kernel for. It never probes for a
//! shorter round trip, since a link's does not change.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

const FIRST_WINDOW_SEGMENTS: usize = 10;
const WINDOW_SEGMENTS_MIN: usize = 4;
const START_GAIN: f64 = 2.885;
const WINDOW_GAIN: f64 = 2.0;
const PACE_GAINS: [f64; 8] = [1.0, 1.0, 1.25, 0.75, 1.0, 1.0, 1.0, 1.0];
/// The highest rate of so many round trips counts as the link's.
const RATE_ROUNDS: usize = 10;
/// The start is over once so many rounds have not raised the rate by a quarter.
const FLAT_ROUNDS_MAX: u32 = 3;

pub struct Bbr {
    segment_bytes: usize,
    window_bytes: usize,
    pub rtt_min: Duration,
    /// Bytes a second in each recent round, the present one last.
    rates: VecDeque<f64>,
    phase: Phase,
}

enum Phase {
    Start { rate: f64, flat_rounds: u32 },
    Drain,
    Cruise { since: Instant },
}

/// What an acknowledgment tells.
pub struct Sample {
    pub acknowledged_bytes: usize,
    pub in_flight_bytes: usize,
    pub rtt: Duration,
    /// Bytes a second that were delivered while its newest segment was on its way.
    pub rate: f64,
    /// Whether the sender had run out of data, so that the link may be faster.
    pub was_idle: bool,
    pub begins_round: bool,
}

impl Bbr {
    pub fn new(segment_bytes: usize, handshake: Duration) -> Self {
        Self {
            segment_bytes,
            window_bytes: FIRST_WINDOW_SEGMENTS * segment_bytes,
            rtt_min: handshake,
            rates: [0.0].into(),
            phase: Phase::Start { rate: 0.0, flat_rounds: 0 },
        }
    }

    pub fn window_bytes(&self) -> usize {
        self.window_bytes
    }

    /// How long after a segment of `bytes` the next may leave.
    pub fn gap(&self, bytes: usize, now: Instant) -> Duration {
        let first = (FIRST_WINDOW_SEGMENTS * self.segment_bytes) as f64 / self.rtt_min.as_secs_f64();
        let pace = match self.phase {
            Phase::Start { .. } => START_GAIN * self.rate().max(first),
            Phase::Drain => self.rate() / START_GAIN,
            Phase::Cruise { since } => {
                self.rate()
                    * PACE_GAINS[(now - since).div_duration_f64(self.rtt_min) as usize % PACE_GAINS.len()]
            }
        };
        Duration::from_secs_f64(bytes as f64 / pace)
    }

    pub fn take(&mut self, sample: &Sample, now: Instant) {
        self.rtt_min = self.rtt_min.min(sample.rtt.max(super::sender::RTT_MIN));
        if !sample.was_idle || sample.rate > self.rate() {
            if sample.begins_round {
                self.rates.drain(..self.rates.len().saturating_sub(RATE_ROUNDS - 1));
                self.rates.push_back(0.0);
            }
            self.rates.back_mut().into_iter().for_each(|rate| *rate = rate.max(sample.rate));
        }
        let (best, pipe_bytes) = (self.rate(), self.rate() * self.rtt_min.as_secs_f64());
        match &mut self.phase {
            Phase::Start { rate, flat_rounds } if sample.begins_round && !sample.was_idle => {
                (*rate, *flat_rounds) =
                    if best >= 1.25 * *rate { (best, 0) } else { (*rate, *flat_rounds + 1) };
                if *flat_rounds == FLAT_ROUNDS_MAX {
                    self.phase = Phase::Drain;
                }
            }
            Phase::Drain if sample.in_flight_bytes as f64 <= pipe_bytes => {
                self.phase = Phase::Cruise { since: now }
            }
            _ => {}
        }
        let target = |gain| (gain * pipe_bytes) as usize + WINDOW_SEGMENTS_MIN * self.segment_bytes;
        let grown = self.window_bytes + sample.acknowledged_bytes;
        self.window_bytes = match self.phase {
            Phase::Start { .. } => grown.min(target(START_GAIN)).max(self.window_bytes),
            _ => grown.min(target(WINDOW_GAIN)),
        };
    }

    fn rate(&self) -> f64 {
        self.rates.iter().copied().fold(0.0, f64::max)
    }
}
