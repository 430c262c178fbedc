//! Whether this node keeps standing still. Each stall may be too short for its peers to give it up, and after a longer one it
//! would be handed its shards back. So it declines to lead. See journal/decisions/storage/one-large-group.md.

use std::collections::VecDeque;
use std::time::Duration;

use swarmpost_base::Moment;

const STALL_MIN: Duration = Duration::from_millis(600);
/// So many within [`PERIOD`] are no accident.
const STALLS: usize = 3;
const PERIOD: Duration = Duration::from_secs(15);

/// When the last few stalls ended.
#[derive(Default)]
pub struct Stutter(VecDeque<Moment>);

impl Stutter {
    pub fn note_tick(&mut self, now: Moment, due: Moment) {
        if now - due >= STALL_MIN && due > Moment::default() {
            self.0.push_front(now);
            self.0.truncate(STALLS);
        }
    }

    pub fn is_on(&self, now: Moment) -> bool {
        self.0.get(STALLS - 1).is_some_and(|&first| now - first < PERIOD)
    }
}
