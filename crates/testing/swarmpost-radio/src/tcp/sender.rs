//! What TCP sends, and when. Segments are known by their numbers.
//!
//! A segment is lost once a later one is acknowledged, and a window has passed that widens each time one turns out only
//! to have been late (RFC 8985). A silence brings one probe, and then timeouts that double (RFC 6298).

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use tokio::time::Instant;

use super::{
    TIMEOUT_MAX, TIMEOUT_MIN,
    bbr::{Bbr, Sample},
};

/// Keeps rates finite on a link with no delay.
pub const RTT_MIN: Duration = Duration::from_millis(1);
/// Timers are this coarse, so the pace may be made up for by as much.
const PACE_SLACK: Duration = Duration::from_millis(2);

/// One sending of one segment.
#[derive(Clone, Copy)]
pub struct Packet {
    pub segment: u64,
    pub bytes: usize,
    /// Counts sendings.
    serial: u64,
    sent_at: Instant,
    before: Delivered,
    was_idle: bool,
}

#[derive(Clone, Copy)]
struct Delivered {
    bytes: usize,
    at: Instant,
    /// When the last of them was sent.
    sent_at: Instant,
}

pub struct Sender {
    control: Bbr,
    /// The size of each segment that is not acknowledged.
    open: BTreeMap<u64, usize>,
    /// Segments to be sent or sent again, lowest first.
    waiting: BTreeMap<u64, usize>,
    in_flight: VecDeque<Packet>,
    in_flight_bytes: usize,
    serial: u64,
    delivered: Delivered,
    /// In bytes delivered: where the round ends, and where the packets end that left with no data behind them.
    round_end: usize,
    idle_end: usize,
    rtt: Duration,
    rtt_variation: Duration,
    next_send: Instant,
    silent_since: Instant,
    /// Timers that have run out since the last acknowledgment. The first is the probe's.
    alarms: u32,
    may_probe: bool,
    /// The last sending that is known to have arrived, with its round trip.
    newest: (u64, Duration),
    /// The window for reordering, and when it last grew.
    reordering: (Duration, Instant),
}

impl Sender {
    pub fn new(segment_bytes: usize, handshake: Duration, now: Instant) -> Self {
        let rtt = handshake.max(RTT_MIN);
        Self {
            control: Bbr::new(segment_bytes, rtt),
            open: BTreeMap::new(),
            waiting: BTreeMap::new(),
            in_flight: VecDeque::new(),
            in_flight_bytes: 0,
            serial: 0,
            delivered: Delivered { bytes: 0, at: now, sent_at: now },
            round_end: 0,
            idle_end: 0,
            rtt,
            rtt_variation: rtt / 2,
            next_send: now - PACE_SLACK,
            silent_since: now,
            alarms: 0,
            may_probe: false,
            newest: (0, rtt),
            reordering: (Duration::ZERO, now),
        }
    }

    pub fn wants_data(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn is_done(&self) -> bool {
        self.open.is_empty()
    }

    pub fn add(&mut self, segment: u64, bytes: usize, now: Instant) {
        // It could have left earlier, had it been there.
        if self.next_send + PACE_SLACK < now && self.silent_since + PACE_SLACK < now && self.has_room() {
            self.idle_end = self.delivered.bytes + self.in_flight_bytes + 1;
        }
        self.open.insert(segment, bytes);
        self.waiting.insert(segment, bytes);
    }

    /// When [`Sender::next`] is worth calling again, unless something arrives first.
    pub fn deadline(&self) -> Option<Instant> {
        let send = (!self.waiting.is_empty() && self.has_room()).then_some(self.next_send);
        send.into_iter().chain(self.alarm()).chain(self.loss_at()).min()
    }

    /// A packet to send now.
    pub fn next(&mut self, now: Instant) -> Option<Packet> {
        self.give_up_passed(now);
        if self.alarm().is_some_and(|alarm| alarm <= now) {
            self.ring(now);
        }
        if !std::mem::take(&mut self.may_probe) && (!self.has_room() || now < self.next_send) {
            return None;
        }
        let (segment, bytes) = self.waiting.pop_first()?;
        if self.in_flight.is_empty() {
            (self.delivered.at, self.delivered.sent_at, self.silent_since) = (now, now, now);
        }
        self.serial += 1;
        let (before, was_idle) = (self.delivered, self.delivered.bytes < self.idle_end);
        let packet = Packet { segment, bytes, serial: self.serial, sent_at: now, before, was_idle };
        self.in_flight.push_back(packet);
        self.in_flight_bytes += bytes;
        self.next_send = self.next_send.max(now - PACE_SLACK) + self.control.gap(bytes, now);
        Some(packet)
    }

    /// Takes an acknowledgment, which tells of `arrived` for the first time.
    pub fn acknowledge(&mut self, arrived: &[Packet], now: Instant) {
        let Some(newest) = arrived.iter().max_by_key(|packet| packet.serial) else { return };
        let mut acknowledged_bytes = 0;
        for packet in arrived {
            match self.in_flight.binary_search_by_key(&packet.serial, |it| it.serial) {
                Ok(place) => self.in_flight_bytes -= self.in_flight.remove(place).map_or(0, |it| it.bytes),
                Err(_) if packet.serial < self.newest.0 && now >= self.reordering.1 + self.rtt => {
                    self.reordering = (self.rtt.min(self.reordering.0 + self.control.rtt_min / 4), now);
                }
                Err(_) => {}
            }
            self.waiting.remove(&packet.segment);
            acknowledged_bytes += self.open.remove(&packet.segment).unwrap_or(0);
        }
        self.newest = self.newest.max((newest.serial, now - newest.sent_at));
        self.give_up_passed(now);
        self.delivered =
            Delivered { bytes: self.delivered.bytes + acknowledged_bytes, at: now, sent_at: newest.sent_at };
        (self.silent_since, self.alarms) = (now, 0);

        let (rtt, before) = (now - newest.sent_at, newest.before);
        self.rtt_variation = (3 * self.rtt_variation + self.rtt.abs_diff(rtt)) / 4;
        self.rtt = (7 * self.rtt + rtt) / 8;
        let begins_round = before.bytes >= self.round_end;
        if begins_round {
            self.round_end = self.delivered.bytes;
        }
        let interval = (now - before.at).max(newest.sent_at - before.sent_at).max(RTT_MIN);
        let sample = Sample {
            acknowledged_bytes,
            in_flight_bytes: self.in_flight_bytes,
            rtt,
            rate: (self.delivered.bytes - before.bytes) as f64 / interval.as_secs_f64(),
            was_idle: newest.was_idle || acknowledged_bytes == 0,
            begins_round,
        };
        self.control.take(&sample, now);
    }

    /// After a timeout only one segment is out, until it is acknowledged.
    fn has_room(&self) -> bool {
        let bytes = self.in_flight_bytes + self.waiting.values().next().unwrap_or(&1);
        self.in_flight.is_empty() || (self.alarms <= 1 && bytes <= self.control.window_bytes())
    }

    fn alarm(&self) -> Option<Instant> {
        let timeout = self.rtt + TIMEOUT_MIN.max(4 * self.rtt_variation);
        let wait = match self.alarms {
            // A lone segment's acknowledgment may be delayed.
            0 if self.in_flight.len() == 1 => timeout.min(2 * self.rtt + TIMEOUT_MIN),
            0 => timeout.min(2 * self.rtt + PACE_SLACK),
            alarms => TIMEOUT_MAX.min(timeout * (1 << (alarms - 1).min(16))),
        };
        (!self.in_flight.is_empty() && !self.is_done()).then_some(self.silent_since + wait)
    }

    fn ring(&mut self, now: Instant) {
        if self.alarms > 0 {
            self.give_up_through(self.serial);
        } else if self.waiting.is_empty() {
            self.waiting.extend(self.open.last_key_value());
        }
        (self.alarms, self.silent_since, self.may_probe) = (self.alarms + 1, now, true);
    }

    /// When the oldest sending that another has passed counts as lost.
    fn loss_at(&self) -> Option<Instant> {
        let (serial, rtt) = self.newest;
        let passed = self.in_flight.front().filter(|packet| packet.serial < serial)?;
        Some(passed.sent_at + rtt + self.reordering.0)
    }

    fn give_up_passed(&mut self, now: Instant) {
        while self.loss_at().is_some_and(|at| at <= now) {
            self.give_up_through(self.in_flight[0].serial);
        }
    }

    /// Has all that is still open of these sendings sent again.
    fn give_up_through(&mut self, serial: u64) {
        while let Some(packet) = self.in_flight.pop_front_if(|packet| packet.serial <= serial) {
            self.in_flight_bytes -= packet.bytes;
            self.waiting.extend(self.open.get_key_value(&packet.segment));
        }
    }
}
