//! Gives packets that others have passed the time that they need, on a link that reorders.
//!
//! quinn takes a packet for lost once a later one has arrived and an eighth of a round trip more has gone by, and that
//! share is fixed when the connection is made. So packets are dated back: the round trip that quinn believes grows by
//! the same lead, and its eighth with it, while every timer still falls when it should. On a link that keeps order
//! the lead stays at nothing.

use std::time::{Duration, Instant};

/// One may be a copy, or the handshake's.
const LATE_PACKETS_MIN: u32 = 2;
/// Those that are later still have been taken for lost, and are never heard of.
const MARGIN: f64 = 2.0;
const LATENESS_MAX: Duration = Duration::from_millis(400);
const QUINNS_SHARE: u32 = 8;
/// While the lead grows, packets' dates move at this fraction of the clock's pace, so that they keep their order.
const SLOWING: u32 = 4;
const RAMPS_MAX: usize = 24;
/// A link may reorder so much that no late packet is ever heard of. So this is allowed once a few packets seem lost,
/// and more than one byte for so many that arrived.
const TRIAL_SLACK_MAX: Duration = Duration::from_millis(80);
const TRIAL_LOST_BYTES: u64 = 4000;
const TRIAL_LOSS_SHARE: u64 = 16;
/// And only if one round trip in so many jitters. Otherwise the loss is real, and a longer wait costs bytes.
const TRIAL_JITTER_SHARE: u64 = 8;

#[derive(Clone, Default)]
pub struct Slack {
    late_packets: u32,
    pub arrived_bytes: u64,
    lost_bytes: u64,
    round_trips: u64,
    /// Those that were shorter than the one before by more than quinn waits.
    jitters: u64,
    last_rtt: Duration,
    /// The most that a packet has been late by.
    pub lateness: Duration,
    /// In order. None overlaps the next.
    ramps: Vec<Ramp>,
}

#[derive(Clone, Copy)]
struct Ramp {
    start: Instant,
    from: Duration,
    to: Duration,
}

impl Slack {
    pub fn is_used(&self) -> bool {
        !self.ramps.is_empty()
    }

    /// The date to give a packet that leaves `now`.
    pub fn date(&self, now: Instant) -> Instant {
        let lead = |ramp: &Ramp| ramp.to.min(ramp.from + (now - ramp.start) * (SLOWING - 1) / SLOWING);
        self.ramps.last().and_then(|ramp| now.checked_sub(lead(ramp))).unwrap_or(now)
    }

    /// When a packet with that date really left.
    pub fn sent_at(&self, date: Instant) -> Instant {
        let ramp = self.ramps.iter().rev().find(|ramp| date + ramp.from >= ramp.start);
        ramp.map_or(date, |ramp| (ramp.start + (date + ramp.from - ramp.start) * SLOWING).min(date + ramp.to))
    }

    /// A packet has been acknowledged after a later one, and took `took`, where the quickest take `rtt`.
    pub fn note_late(&mut self, now: Instant, took: Duration, rtt: Duration) {
        self.late_packets += 1;
        if self.late_packets < LATE_PACKETS_MIN {
            return;
        }
        self.lateness = self.lateness.max(took.saturating_sub(rtt)).min(LATENESS_MAX);
        self.allow(now, self.lateness.mul_f64(MARGIN), rtt);
    }

    /// Once for each acknowledgment. Among the packets of one, the later always seem to have taken less.
    pub fn note_round_trip(&mut self, rtt: Duration) {
        self.round_trips += 1;
        self.jitters += u64::from(std::mem::replace(&mut self.last_rtt, rtt) > rtt + rtt / QUINNS_SHARE);
    }

    pub fn note_lost(&mut self, now: Instant, bytes: u64, rtt: Duration) {
        self.lost_bytes += bytes;
        if self.jitters * TRIAL_JITTER_SHARE >= self.round_trips
            && self.lost_bytes >= TRIAL_LOST_BYTES.max(self.arrived_bytes / TRIAL_LOSS_SHARE)
        {
            self.allow(now, TRIAL_SLACK_MAX.min(rtt / 2), rtt);
        }
    }

    fn allow(&mut self, now: Instant, slack: Duration, rtt: Duration) {
        let (to, aim) = ((QUINNS_SHARE * slack).saturating_sub(rtt), self.ramps.last().map(|ramp| ramp.to));
        if to > aim.unwrap_or_default().mul_f64(1.2) && self.ramps.len() < RAMPS_MAX {
            self.ramps.push(Ramp { start: now, from: now - self.date(now), to });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dates_keep_their_order_and_give_the_true_time_back() {
        let (mut slack, start, mut sent) = (Slack::default(), Instant::now() + 99 * LATENESS_MAX, Vec::new());
        for millis in (0..9000).step_by(20) {
            let (now, rtt) = (start + Duration::from_millis(millis), Duration::from_millis(100));
            if millis % 500 == 0 && millis < 3000 {
                slack.note_late(now, rtt + Duration::from_millis(millis / 20), rtt);
            }
            sent.push((now, slack.date(now)));
        }
        assert!(sent.is_sorted_by(|one, next| one.1 < next.1));
        assert!(sent.iter().all(|&(at, date)| slack.sent_at(date) == at));
        assert_eq!(sent.last().map(|(at, date)| (*at - *date).as_millis()), Some(1900));
    }
}
