//! How long ago a peer wrote the frames that are now arriving. See journal/bugs/N4342-starved-member-pushes-late.md.
//!
//! The two clocks need not agree. The quickest stamp ties them together, and each pong ties them again, so drift cannot add up.

use std::time::Duration;

use swarmpost_base::Moment;
use swarmpost_wire::peer::STAMP_GAP;

#[derive(Default)]
pub struct Lateness(Option<Stamp>);

/// The peer's last.
struct Stamp {
    clock: Moment,
    came_at: Moment,
    /// How much longer it was on its way than the quickest.
    waited: Duration,
}

impl Lateness {
    pub fn note_stamp(&mut self, now: Moment, clock: Moment) {
        let waited = |last: &Stamp| (last.waited + (now - last.came_at)).saturating_sub(clock - last.clock);
        self.0 = Some(Stamp { clock, came_at: now, waited: self.0.as_ref().map(waited).unwrap_or_default() });
    }

    /// A pong was written after its ping left, so a stamp that came with it has not waited much longer.
    pub fn note_pong(&mut self, now: Moment, round_trip: Duration) {
        if let Some(last) = self.0.as_mut().filter(|last| now - last.came_at <= round_trip + STAMP_GAP) {
            last.waited = last.waited.min(round_trip);
        }
    }

    /// The least age of a stamped frame that comes `now`.
    pub fn at(&self, now: Moment) -> Duration {
        let age = self.0.as_ref().map(|last| last.waited + (now - last.came_at));
        age.unwrap_or_default().saturating_sub(STAMP_GAP)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_clock_looks_like_lateness_until_a_pong_and_a_fast_one_never_does() {
        let at = |seconds| Moment(0) + Duration::from_secs(seconds);
        let mut lateness = Lateness::default();
        lateness.note_stamp(at(5), at(9000));
        lateness.note_stamp(at(1005), at(9998));
        assert_eq!(lateness.at(at(1005)), Duration::from_secs(2) - STAMP_GAP);
        lateness.note_pong(at(1005), Duration::from_millis(40));
        assert_eq!(lateness.at(at(1005)), Duration::ZERO);
        lateness.note_stamp(at(1006), Moment(u64::MAX));
        assert_eq!(lateness.at(at(1006)), Duration::ZERO);
    }
}
