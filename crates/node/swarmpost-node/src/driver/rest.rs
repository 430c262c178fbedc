//! How a storage node makes way on a machine that is short of cores.
//!
//! The kernel shares a core evenly among all who want it, and a quiet node wants it for every frame. So quiet nodes rest
//! between turns and take their frames together, which leaves the core to a neighbour that has a crowd to serve.

use std::time::Duration;

/// A thread that gets its core sooner than this does not rest. It is more than a time slice, so merely full cores cause none.
const LATENESS_MIN: Duration = Duration::from_millis(4);
const REST_PER_LATENESS: u32 = 8;
/// A read index takes four hops, and must be back within a second.
const REST_MAX: Duration = Duration::from_millis(40);
/// Only a sleep shows how late a thread is woken, so one idle turn in this many has a very short one.
const TURNS_PER_PROBE: u32 = 32;
const PROBE: Duration = Duration::from_micros(10);

#[derive(Default)]
pub struct Rest {
    /// A moving average of how far sleeps overran.
    lateness: Duration,
    turns: u32,
}

impl Rest {
    /// How long to sleep after a turn that has left nothing to do.
    pub fn due(&mut self) -> Option<Duration> {
        self.turns = (self.turns + 1) % TURNS_PER_PROBE;
        if self.lateness >= LATENESS_MIN {
            Some(REST_MAX.min(self.lateness * REST_PER_LATENESS))
        } else {
            (self.turns == 0).then_some(PROBE)
        }
    }

    pub fn note_lateness(&mut self, lateness: Duration) {
        // One pause of the whole machine is soon forgotten.
        self.lateness = (self.lateness * 7 + lateness.min(REST_MAX)) / 8;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The time slept in 320 idle turns, if each sleep ends this many microseconds late.
    fn slept(rest: &mut Rest, late_us: u64) -> Duration {
        let turn = |_| rest.due().inspect(|_| rest.note_lateness(Duration::from_micros(late_us)));
        (0..320).filter_map(turn).sum()
    }

    #[test]
    fn a_node_rests_only_while_it_is_woken_late() {
        let mut rest = Rest::default();
        assert_eq!(slept(&mut rest, 900), 10 * PROBE);
        assert!((250 * REST_MAX..=320 * REST_MAX).contains(&slept(&mut rest, 20_000)));
        assert!(slept(&mut rest, 100) < 20 * REST_MAX);
        assert_eq!(slept(&mut rest, 100), 10 * PROBE);
    }
}
