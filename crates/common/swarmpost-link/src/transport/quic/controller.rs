//! Congestion control for links that lose packets at random.
//!
//! The window is a gain times the best recent delivery rate times the round trip of an empty link. The gain is high while
//! no queue shows, and low once one does, so that live mail and sends wait little. Loss does not shrink the window, unless
//! it is heavy or total, or sending less would end it. A round ends when a packet sent in it is acknowledged.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::ceiling::Ceiling;
use super::straining::{Sender, Straining};

const INITIAL_PACKETS: u64 = 10;
const PACKETS_MIN: u64 = 4;
/// Covers delayed acknowledgments, and the time that a full packet takes on a slow link.
const SPARE_PACKETS: u64 = 2;
const WINDOW_BYTES_MAX: u64 = 4 << 20;
/// Below this a round trip measures the two ends' scheduling more than the link.
const BASE_RTT_MIN: Duration = Duration::from_millis(10);
/// The most that a link is believed to hold before it has been seen to.
const FIRST_FLIGHT_PACKETS_MAX: u64 = 48;
/// On a shorter link the search costs little, and jitter spoils the handshake's measure.
const FIRST_RATE_RTT_MIN: Duration = Duration::from_millis(200);
/// After this many rounds in a row of rising rates and no queue, the link is much faster than it seemed.
const RISING_ROUNDS_MAX: u8 = 4;
/// The same before any queue has shown, since a lost packet makes a handshake measure too little.
const FIRST_RISING_ROUNDS_MAX: u8 = 2;
/// Busy rounds for which the handshake's rate counts. Until then the measured ones are of a link that is still filling.
const FIRST_RATE_ROUNDS: u8 = 2;

/// Each gain is for the window, and for the pace.
const STARTUP_GAINS: (f64, f64) = (2.5, 3.0);
const RISING_GAINS: (f64, f64) = (1.35, 1.6);
const QUEUEING_GAINS: (f64, f64) = (1.25, 1.15);
/// The gains cover this much loss. Beyond it they grow, or each round would deliver less than the last.
const COVERED_LOSS: f64 = 0.08;
const LOSS_MAX: f64 = 0.5;
const HEAVY_LOSS: f64 = 0.25;
/// An upload and a download share one round trip, and each takes the other's queue for part of the link. If both made up
/// for it, both queues would fill. So an upload keeps its measures of the idle link, and leaves the queue to the download.
const YIELDING_GAINS: (f64, f64) = (1.2, 1.15);
const DRAIN_GAINS: (f64, f64) = (0.85, 1.25);
/// Rounds for which an upload yields, after one in which more than a few packets came down.
const YIELDING_ROUNDS: u8 = 3;
const DOWNLOAD_PACKETS_MIN: u64 = 2;
/// A round trip shows a queue if it is this many times the base, and a packet's time more. A download's own is allowed for.
const QUEUE_SIGN: f64 = 1.05;
const QUEUE_SIGN_BESIDE_DOWNLOAD: f64 = 1.3;

/// Busy rounds over which the best rate is remembered.
const RATE_ROUNDS: usize = 10;
/// The same behind a queue, where a lower rate is the link's own and no accident.
const QUEUEING_RATE_ROUNDS: usize = 5;
/// Busy rounds until the base round trip is measured afresh: while it is in doubt, and otherwise.
const PROBE_SOON_ROUNDS: u32 = 6;
const PROBE_ROUNDS: u32 = 40;
/// A link that was idle for this long may have become another.
const STALE_AFTER: Duration = Duration::from_secs(20);
const HISTORY_MAX: usize = 48;

pub struct RateController {
    /// Whether data is waiting for its turn.
    pub has_more: bool,
    /// The link's rate, if a busy round has shown it since this was last taken.
    pub measured_rate: Option<u64>,
    pub straining: Straining,
    /// How much longer than the packets which pass it one may take. Only those are timed.
    pub lateness: Duration,
    /// What has come down a worker's link in this round, on any connection.
    downloaded_bytes: u64,
    yielding_rounds: u8,
    rising_rounds: u8,
    has_queued: bool,
    pub packet_bytes: u64,
    phase: Phase,
    /// The least mean round trip of a round since the last probe. A mean, so that jitter counts as part of the link.
    base_rtt: Option<Duration>,
    /// Bytes a second: the best of each recent busy round, the present one first.
    rates: [f64; RATE_ROUNDS],
    /// The rate that the handshake showed, and for how many more busy rounds it counts.
    first_rate: Option<(f64, u8)>,
    /// Whether the last busy round showed a queue.
    is_queueing: bool,
    loss: f64,
    pub ceiling: Ceiling,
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
    Drain,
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
    pub fn new(now: Instant, packet_bytes: u64) -> Self {
        Self {
            has_more: false,
            measured_rate: None,
            straining: Straining::default(),
            lateness: Duration::ZERO,
            downloaded_bytes: 0,
            yielding_rounds: 0,
            rising_rounds: 0,
            has_queued: false,
            packet_bytes,
            phase: Phase::Startup { flat_rounds: 0 },
            base_rtt: None,
            rates: [0.0; RATE_ROUNDS],
            first_rate: None,
            is_queueing: false,
            loss: 0.0,
            ceiling: Ceiling::default(),
            rounds_until_probe: PROBE_SOON_ROUNDS,
            round: Round::new(now),
            delivered: 0,
            history: VecDeque::new(),
            newest_sent: None,
            idle: true,
        }
    }

    /// Skips the search for the link's rate, unless that has begun. The other end may lie, so there is a limit.
    pub fn start_at(&mut self, rate: Option<u64>, rtt: Duration) {
        if self.delivered > INITIAL_PACKETS * self.packet_bytes || self.first_rate.is_some() {
            return;
        }
        let rtt = *self.base_rtt.insert(self.base_rtt.unwrap_or(rtt).min(rtt).max(BASE_RTT_MIN));
        let most = (FIRST_FLIGHT_PACKETS_MAX * self.packet_bytes) as f64 / rtt.as_secs_f64();
        let rate = rate.filter(|_| rtt >= FIRST_RATE_RTT_MIN);
        self.first_rate = rate.map(|rate| (most.min(rate as f64), FIRST_RATE_ROUNDS));
        if rate.is_some() {
            (self.phase, self.is_queueing) = (Phase::Cruise, true);
        }
    }

    /// Bytes a second.
    fn rate(&self) -> f64 {
        let rounds = if self.is_queueing { QUEUEING_RATE_ROUNDS } else { RATE_ROUNDS };
        let first = self.first_rate.filter(|(_, rounds)| *rounds > 0).map_or(0.0, |(rate, _)| rate);
        best(&self.rates[..rounds]).max(first).min(self.ceiling.rate())
    }

    /// The gains, and the packets to spare.
    fn gains(&self) -> ((f64, f64), u64) {
        match self.phase {
            Phase::Startup { .. } => (STARTUP_GAINS, SPARE_PACKETS),
            Phase::Drain => (DRAIN_GAINS, 1),
            _ if self.is_queueing && self.yielding_rounds > 0 => (YIELDING_GAINS, 1),
            _ if self.is_queueing => (QUEUEING_GAINS, 1),
            _ => {
                let boost = (1.0 - COVERED_LOSS) / (1.0 - self.loss.clamp(COVERED_LOSS, LOSS_MAX));
                ((boost * RISING_GAINS.0, boost * RISING_GAINS.1), SPARE_PACKETS)
            }
        }
    }

    pub fn window_bytes(&self) -> u64 {
        let ((gain, _), spare) = self.gains();
        let least = if matches!(self.phase, Phase::Startup { .. }) { INITIAL_PACKETS } else { PACKETS_MIN };
        let rtt = self.base_rtt.unwrap_or_default() + self.lateness / 2;
        let bytes = (gain * self.rate() * rtt.as_secs_f64()) as u64;
        (bytes + spare * self.packet_bytes).clamp(least * self.packet_bytes, WINDOW_BYTES_MAX)
    }

    /// Bytes a second, once the round trip is known and if it is long enough to spread packets over.
    pub fn pace(&self) -> Option<f64> {
        let ceiling = self.ceiling.rate();
        let Some(rtt) = self.base_rtt.filter(|rtt| *rtt > BASE_RTT_MIN) else {
            return Some(ceiling).filter(|rate| rate.is_finite());
        };
        let least =
            if matches!(self.phase, Phase::Startup { .. }) { 2 * INITIAL_PACKETS } else { PACKETS_MIN };
        let floor = (least * self.packet_bytes) as f64 / rtt.as_secs_f64();
        Some((self.gains().0.1 * self.rate()).max(floor).min(ceiling))
    }

    pub fn is_losing_heavily(&self) -> bool {
        self.ceiling.is_losing_heavily()
    }

    pub fn has_ceiling(&self) -> bool {
        self.ceiling.rate().is_finite()
    }

    pub fn note_download(&mut self, bytes: u64) {
        self.downloaded_bytes += bytes;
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
        self.ceiling.note_fate(sent, bytes, 0);
        self.straining.note_fate(bytes, 0);
        self.round.acked_bytes += bytes;
        self.newest_sent = self.newest_sent.max(Some(sent));
    }

    pub fn end_acknowledgments(&mut self, now: Instant, in_flight: u64) {
        let Some(sent) = self.newest_sent.take() else { return };
        let rtt = (now - sent).max(BASE_RTT_MIN);
        self.ceiling.end_acknowledgments(now, sent, rtt, self.packet_bytes);
        self.sample_rate(now, sent);
        let Self { packet_bytes, has_more, is_queueing, .. } = *self;
        let sender = Sender {
            packet_bytes,
            best_rate: self.rate(),
            has_more,
            has_ceiling: self.ceiling.is_certain(),
            is_ceiling_rising: self.ceiling.is_rising(),
            is_queueing,
        };
        self.straining.end_acknowledgments(now, rtt, sender);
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

    pub fn note_lost(&mut self, now: Instant, sent: Instant, bytes: u64, is_persistent: bool) {
        self.round.lost_bytes += bytes;
        self.ceiling.note_fate(sent, 0, bytes);
        self.ceiling.end_losses(now, sent, self.packet_bytes);
        self.straining.note_fate(0, bytes);
        if is_persistent {
            let (ceiling, straining) =
                (std::mem::take(&mut self.ceiling), std::mem::take(&mut self.straining));
            *self = Self { base_rtt: self.base_rtt, ceiling, straining, ..Self::new(now, self.packet_bytes) };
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
        let is_downloading =
            std::mem::take(&mut self.downloaded_bytes) > DOWNLOAD_PACKETS_MIN * self.packet_bytes;
        self.yielding_rounds =
            if is_downloading { YIELDING_ROUNDS } else { self.yielding_rounds.saturating_sub(1) };
        match self.phase {
            Phase::Drain => self.phase = Phase::Measure,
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
        let sign = if self.yielding_rounds > 0 { QUEUE_SIGN_BESIDE_DOWNLOAD } else { QUEUE_SIGN };
        let packet_time = Duration::from_secs_f64(self.packet_bytes as f64 / self.rate().max(1.0));
        self.is_queueing = round.rtt_sum / round.rtt_count.max(1) > base_rtt.mul_f64(sign) + packet_time;
        self.has_queued |= self.is_queueing;
        let loss = round.lost_bytes as f64 / (round.lost_bytes + round.acked_bytes).max(1) as f64;
        self.loss += (loss - self.loss) / 8.0;
        // Only a queue that overflows shows that the way up has slowed.
        if self.phase == Phase::Cruise && self.yielding_rounds > 0 && loss < HEAVY_LOSS {
            return;
        }
        self.first_rate.iter_mut().for_each(|(_, rounds)| *rounds = rounds.saturating_sub(1));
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
        self.measured_rate = Some(best(&self.rates[..QUEUEING_RATE_ROUNDS]) as u64);
        self.rising_rounds =
            if rate > best_before * 1.15 && !self.is_queueing { self.rising_rounds + 1 } else { 0 };
        // Up to the handshake's rate, rounds rise only because the link is filling.
        let is_news = self.has_queued || self.first_rate.is_none_or(|(first, _)| rate > first * 1.15);
        if is_news
            && self.rising_rounds >= if self.has_queued { RISING_ROUNDS_MAX } else { FIRST_RISING_ROUNDS_MAX }
        {
            (self.phase, self.rising_rounds) = (Phase::Startup { flat_rounds: 0 }, 0);
            return;
        }
        // Either the link has slowed or its round trip has grown, and only a probe can tell which.
        if rate < best_before * 0.7 {
            self.rounds_until_probe = self.rounds_until_probe.min(PROBE_SOON_ROUNDS);
        }
        self.rounds_until_probe = self.rounds_until_probe.saturating_sub(1);
        if self.rounds_until_probe == 0 && self.yielding_rounds == 0 {
            self.phase = Phase::Drain;
        }
    }
}

fn best(rates: &[f64]) -> f64 {
    rates.iter().copied().fold(0.0, f64::max)
}
