//! Holds the pace to what gets through, where sending more only loses more.
//!
//! A policer shows no queue, and nor does a link that has become far slower than its queue is long. The window then
//! stays wide, and each lost packet makes room for another. Random loss is told apart by slowing down: it stays the same.

use std::time::{Duration, Instant};

/// A span lasts a round trip and this many packets at least, so that chance seldom makes its loss heavy.
const SPAN_PACKETS: u64 = 24;
/// Enough to show a rate.
const ARRIVED_PACKETS_MIN: u64 = 3;
/// Under a low ceiling, a third of those packets will do after this long, and at once while it is rising.
const LONG_SPAN: Duration = Duration::from_secs(3);
/// A silence of this long, beside two round trips, is an outage or a rest, and says nothing of the rate.
const GAP_MAX: Duration = Duration::from_secs(1);
const HEAVY_LOSS: f64 = 0.22;
/// No supported link loses so much by chance, span after span.
const CERTAIN_LOSS: f64 = 0.33;
/// A flood sets the ceiling at once, if it loses this many packets, and so many times what arrives.
/// An outage can take as many, but all in a row, so the longest row does not count towards the second.
const FLOOD_PACKETS: u64 = 48;
const FLOOD_TIMES: u64 = 2;
/// Bytes a second. Any slower, and a link would seem to have stopped.
const RATE_MIN: f64 = 1000.0;
/// At that rate nothing can fall, so random loss would never be found out. The ceiling goes after so many spans there.
const FLOOR_SPANS_MAX: u32 = 3;
/// Chance does not lose this much more than arrives.
const HEAVY_BYTES: u64 = 10_000;
const LIGHT_LOSS: f64 = 0.07;
/// Heavy spans in a row that set a ceiling. It doubles each time that the loss proves to be random.
const HEAVY_SPANS: u32 = 2;
const HEAVY_SPANS_MAX: u32 = 32;
/// The ceiling is the first of these times what arrived. It grows by the others in a row of spans with little loss.
const GAINS: [f64; 5] = [1.15, 1.15, 1.3, 1.6, 2.0];
/// The loss is random if it stays the same while what arrives falls to this share of its best.
const FALL: f64 = 0.8;
/// If the ceiling has cut the loss, another flow behind the same policer is the likelier cause of any lesser fall.
const DEEP_FALL: f64 = 0.3;
const SAME_LOSS: f64 = 0.15;
/// In a thin link's short spans the loss never seems the same. A ceiling that has sunk to this share goes all the same.
const SUNK: f64 = 0.65;
/// No link that loses more at random is of any use.
const RANDOM_LOSS_MAX: f64 = 0.62;

#[derive(Clone, Default)]
pub struct Ceiling {
    held: Option<Held>,
    heavy_spans: u32,
    /// The least loss of those.
    least_loss: f64,
    false_alarms: u32,
    /// Whether a flood has ever set one.
    has_flooded: bool,
    /// Spans of this ceiling in which less than the least rate arrived.
    floor_spans: u32,
    /// The most that has arrived under it.
    peak: f64,
    /// Packets that left before this were paced otherwise, or met an outage.
    counts_from: Option<Instant>,
    span: Option<Span>,
    flood: Option<Flood>,
}

#[derive(Clone, Copy)]
struct Held {
    /// Bytes a second.
    rate: f64,
    /// The most that has arrived since the loss last jumped, and the last span's loss.
    best: f64,
    loss: f64,
    light_spans: usize,
}

#[derive(Clone, Copy)]
struct Span {
    start: Instant,
    last: Instant,
    arrived_bytes: u64,
    lost_bytes: u64,
}

/// From a loss on, for as long as most is lost. A span would also count what a policer's burst had let through.
#[derive(Clone, Copy, Default)]
struct Flood {
    start: Option<Instant>,
    arrived_bytes: u64,
    lost_bytes: u64,
    rows: Rows,
}

/// Lost packets that left one after another. Their loss may be found long after later ones have arrived.
#[derive(Clone, Copy, Default)]
struct Rows {
    bytes: u64,
    longest_bytes: u64,
    /// When the packet left whose arrival ends this row, and the newest that has arrived.
    end: Option<Instant>,
    newest: Option<Instant>,
}

impl Rows {
    fn note_fate(&mut self, sent: Instant, lost_bytes: u64) {
        if lost_bytes == 0 {
            (self.end, self.newest) = (self.end.or(Some(sent)), self.newest.max(Some(sent)));
        } else if self.end.is_some_and(|end| sent > end) {
            (self.bytes, self.end) = (0, self.newest.filter(|&newest| newest >= sent));
        }
        self.bytes += lost_bytes;
        self.longest_bytes = self.longest_bytes.max(self.bytes);
    }
}

impl Ceiling {
    /// Bytes a second.
    pub fn rate(&self) -> f64 {
        self.held.map_or(f64::INFINITY, |held| held.rate)
    }

    /// Whether there is one that chance cannot have set, and that still meets loss.
    pub fn is_certain(&self) -> bool {
        self.held.is_some_and(|held| held.light_spans == 0) && self.least_loss > CERTAIN_LOSS
    }

    /// Whether there is one that has met no loss lately, and so may be all that holds the sender back.
    pub fn is_rising(&self) -> bool {
        self.held.is_some_and(|held| held.loss < LIGHT_LOSS)
    }

    /// Whether far more is lost than chance would lose, or would be without the ceiling.
    pub fn is_losing_heavily(&self) -> bool {
        let is_span_heavy = |span: Span| span.lost_bytes > span.arrived_bytes + HEAVY_BYTES;
        (self.held.is_some() || self.heavy_spans > 0) && self.least_loss > CERTAIN_LOSS
            || self.span.is_some_and(is_span_heavy)
    }

    /// What leaves before then says nothing of a ceiling that is set, since another flow takes its share.
    pub fn disregard_until(&mut self, until: Instant) {
        if self.held.is_some() && self.counts_from < Some(until) {
            (self.span, self.flood, self.counts_from) = (None, None, Some(until));
        }
    }

    pub fn note_fate(&mut self, sent: Instant, arrived_bytes: u64, lost_bytes: u64) {
        if let Some(span) = self.span.as_mut().filter(|_| Some(sent) >= self.counts_from) {
            span.arrived_bytes += arrived_bytes;
            span.lost_bytes += lost_bytes;
        }
        if Some(sent) < self.counts_from {
            return;
        }
        if lost_bytes > 0 {
            self.flood.get_or_insert_default();
        }
        if let Some(flood) = &mut self.flood {
            flood.arrived_bytes += arrived_bytes;
            flood.lost_bytes += lost_bytes;
            flood.rows.note_fate(sent, lost_bytes);
        }
        self.flood.take_if(|flood| flood.arrived_bytes > flood.lost_bytes);
    }

    /// After each report of loss, since by the next acknowledgment all of it would have been sent again.
    pub fn end_losses(&mut self, now: Instant, sent: Instant, packet_bytes: u64) {
        let Some(start) = self.flood.as_mut().map(|flood| *flood.start.get_or_insert(now)) else { return };
        let is_proved = |flood: &mut Flood| {
            let arrived = flood.arrived_bytes.max(ARRIVED_PACKETS_MIN * packet_bytes);
            sent > start
                && flood.lost_bytes >= FLOOD_PACKETS * packet_bytes
                && flood.lost_bytes - flood.rows.longest_bytes > FLOOD_TIMES * arrived
        };
        let Some(Flood { arrived_bytes, lost_bytes, .. }) = self.flood.take_if(is_proved) else { return };
        let rate = arrived_bytes.max(packet_bytes) as f64 / (now - start).as_secs_f64();
        self.end_span(rate.max(RATE_MIN), lost_bytes as f64 / (arrived_bytes + lost_bytes) as f64, true);
        (self.span, self.counts_from) = (None, Some(now));
    }

    /// After each batch of acknowledgments, of which the newest is for a packet that left at `sent`.
    pub fn end_acknowledgments(&mut self, now: Instant, sent: Instant, rtt: Duration, packet_bytes: u64) {
        let fresh = Span { start: now, last: now, arrived_bytes: 0, lost_bytes: 0 };
        if Some(sent) < self.counts_from {
            return;
        }
        let span = self.span.get_or_insert(fresh);
        let packet_time =
            Duration::from_secs_f64(packet_bytes as f64 / self.held.map_or(f64::MAX, |it| it.rate));
        if now - std::mem::replace(&mut span.last, now) > GAP_MAX + 2 * (rtt + packet_time) {
            (self.span, self.flood, self.counts_from) = (None, None, Some(now));
            return;
        }
        let (time, arrived, lost) = (now - span.start, span.arrived_bytes, span.lost_bytes);
        let is_short = self.held.is_some_and(|held| time >= LONG_SPAN || held.light_spans > 0 && lost == 0);
        let packets = if is_short { SPAN_PACKETS / 3 } else { SPAN_PACKETS };
        let shows_rate =
            arrived + lost >= packets * packet_bytes && arrived >= ARRIVED_PACKETS_MIN * packet_bytes;
        if time < rtt || !shows_rate {
            return;
        }
        let before = self.rate();
        let rate = (arrived.max(packet_bytes) as f64 / time.as_secs_f64()).max(RATE_MIN);
        self.end_span(rate, lost as f64 / (arrived + lost) as f64, false);
        self.span = Some(fresh);
        if self.rate() < FALL * before {
            (self.span, self.flood, self.counts_from) = (None, None, Some(now));
        }
    }

    /// Returns whether random loss has pulled the ceiling down, a little in each span.
    fn note_sinking(&mut self, rate: f64, loss: f64) -> bool {
        let may_be_random = self.held.is_some() && loss <= RANDOM_LOSS_MAX;
        self.floor_spans = if may_be_random { self.floor_spans + u32::from(rate <= RATE_MIN) } else { 0 };
        // A fall by half in one span is the link's own.
        self.peak = if rate >= self.rate() / 2.0 { self.peak.max(rate) } else { 0.0 };
        let is_doubtful = !self.has_flooded && self.least_loss < RANDOM_LOSS_MAX;
        self.floor_spans >= FLOOR_SPANS_MAX || is_doubtful && rate < SUNK * self.peak
    }

    fn end_span(&mut self, rate: f64, loss: f64, is_flood: bool) {
        let lowered = Held { rate: GAINS[0] * rate, best: rate, loss, light_spans: 0 };
        self.has_flooded |= is_flood;
        let has_sunk = self.note_sinking(rate, loss);
        let last_gain = GAINS.len() - 1;
        self.held = match self.held {
            None => {
                self.least_loss = if self.heavy_spans == 0 { loss } else { self.least_loss.min(loss) };
                self.heavy_spans = if loss > HEAVY_LOSS { self.heavy_spans + 1 } else { 0 };
                let needed = HEAVY_SPANS_MAX.min(HEAVY_SPANS << self.false_alarms.min(8));
                // If the next span has no loss, a milder start was most likely an accident.
                let light_spans = if self.least_loss < 2.0 * HEAVY_LOSS { last_gain - 1 } else { 0 };
                let was_lifted_wrongly = self.has_flooded && loss > RANDOM_LOSS_MAX;
                (self.heavy_spans >= needed || is_flood || was_lifted_wrongly)
                    .then_some(Held { light_spans, ..lowered })
            }
            // Something else holds the sender back: the link's queue, or too little to send.
            Some(held) if loss < LIGHT_LOSS && rate < FALL * FALL * held.rate => {
                Some(held).filter(|_| held.light_spans < last_gain)
            }
            Some(held) if loss < LIGHT_LOSS => {
                let light_spans = last_gain.min(held.light_spans + 1);
                Some(Held { rate: GAINS[light_spans] * held.rate, light_spans, ..lowered })
            }
            Some(held) if (loss - held.loss).abs() >= SAME_LOSS && !has_sunk || loss > RANDOM_LOSS_MAX => {
                Some(lowered)
            }
            Some(held)
                if has_sunk
                    || rate
                        < held.best * if loss > self.least_loss - SAME_LOSS { FALL } else { DEEP_FALL } =>
            {
                self.false_alarms += 1;
                None
            }
            Some(held) => Some(Held { best: held.best.max(rate), ..lowered }),
        };
        if self.held.is_some() {
            self.heavy_spans = 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn random_loss_in_short_spans_does_not_hold_a_ceiling_down() {
        for (first_rate, is_flood) in [(2500.0, false), (RATE_MIN, true)] {
            let mut ceiling = Ceiling::default();
            (0..HEAVY_SPANS).for_each(|_| ceiling.end_span(first_rate, 0.4, is_flood));
            let is_lifted = [0.125, 0.375].into_iter().cycle().take(6).any(|loss| {
                ceiling.end_span((ceiling.rate() * (1.0 - loss)).max(RATE_MIN), loss, false);
                ceiling.rate().is_infinite()
            });
            assert!(is_lifted, "from {first_rate}: {}", ceiling.rate());
        }
    }
}
