//! Whether a lane serves a crowd, and whether it is behind. Its links then wait more for its CPU than for their own pace.

use std::time::{Duration, Instant};

use crate::transport::quic::beat::Pressure;

/// So many packets from workers within a period take about a tenth of a core to answer.
const CROWD_PACKETS: usize = 250;
const PERIOD: Duration = Duration::from_millis(250);
/// A few fast links can send as many, and cost little.
const CROWD_LINKS: usize = 64;
/// A crowd sends in waves, and less once it is served on a beat.
const CROWD_LASTS: Duration = Duration::from_secs(2);
/// So many packets at once may have waited for the lane.
const PRESSING_PACKETS: usize = 8;
/// A lane that keeps up is late only by a nap.
const LATE: Duration = Duration::from_millis(10);
/// Beats save so much that the lane catches up now and then. Without them it would fall behind again at once.
const BEHIND_LASTS: Duration = Duration::from_millis(500);

pub struct Crowding {
    pub pressure: Pressure,
    period_began: Instant,
    packets: usize,
    links: usize,
    crowd_until: Instant,
    was_late: bool,
    behind_until: Option<Instant>,
}

impl Crowding {
    pub fn new(now: Instant) -> Self {
        let pressure = Pressure::default();
        Self {
            pressure,
            period_began: now,
            packets: 0,
            links: 0,
            crowd_until: now,
            was_late: false,
            behind_until: None,
        }
    }

    /// Counts packets that came together. Returns whether the lane should look at its lag.
    pub fn note(&mut self, now: Instant, packets: usize, links: usize) -> bool {
        (self.packets, self.links) = (self.packets + packets, links);
        let is_many = self.packets >= CROWD_PACKETS;
        if is_many || now - self.period_began >= PERIOD {
            if is_many && links >= CROWD_LINKS {
                self.crowd_until = now + CROWD_LASTS;
            }
            self.pressure.set_crowd(now < self.crowd_until);
            (self.period_began, self.packets) = (now, 0);
        }
        packets >= PRESSING_PACKETS && links >= CROWD_LINKS
    }

    /// Takes how late a timer was. One late timer may only be a pause of the machine's.
    pub fn note_look(&mut self, now: Instant, lateness: Duration, has_line: bool) {
        let is_late = lateness >= LATE && self.links >= CROWD_LINKS;
        if std::mem::replace(&mut self.was_late, is_late) && is_late || has_line {
            self.behind_until = Some(now + BEHIND_LASTS);
        }
        self.behind_until.take_if(|until| *until <= now);
        self.pressure.set_behind(self.is_behind());
    }

    /// While it is, the lane must go on looking.
    pub fn is_behind(&self) -> bool {
        self.behind_until.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_many_packets_on_many_links_are_a_crowd_and_only_while_they_last() {
        let mut now = Instant::now();
        let mut crowding = Crowding::new(now);
        let second = |(gap_us, links)| {
            for _ in 0..1_000_000 / gap_us {
                now += Duration::from_micros(gap_us);
                crowding.note(now, 1, links);
            }
            crowding.pressure.is_on()
        };
        let (few, many) = ((2000, 500), (500, 500));
        assert_eq!(
            [few, (500, 5), many, few, few, few].map(second),
            [false, false, true, true, false, false]
        );
    }

    #[test]
    fn a_lane_is_behind_while_it_has_a_line_or_many_links_keep_it_late() {
        let is_behind_after = |links, has_line, lateness_ms: &[u64]| {
            let mut now = Instant::now();
            let mut crowding = Crowding::new(now);
            crowding.note(now, 1, links);
            for lateness in lateness_ms.iter().copied().map(Duration::from_millis) {
                now += Duration::from_millis(200) + lateness;
                crowding.note_look(now, lateness, has_line);
            }
            !crowding.pressure.beat(PERIOD).is_zero()
        };
        assert!(is_behind_after(5, true, &[0]) && is_behind_after(500, false, &[20, 20, 0]));
        assert!(!is_behind_after(5, false, &[20, 20]) && !is_behind_after(500, false, &[0, 900, 0]));
        assert!(!is_behind_after(500, false, &[20, 20, 0, 0, 0]));
    }
}
