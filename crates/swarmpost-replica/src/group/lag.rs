//! Whether a follower keeps up. One that does not may be trusted with a vote, but cannot help to acknowledge a send.

use std::time::Duration;

use swarmpost_base::Moment;

/// A follower that keeps up has received each entry this soon after it hears that it is committed.
const LAG_MAX: Duration = Duration::from_secs(2);

/// The default is that of a copy that has yet to hear a leader.
#[derive(Default)]
pub struct Lag {
    /// A commit index that the log has yet to reach, and when the leader told of it.
    goal: Option<(u64, Moment)>,
    /// The last index that the leader has called committed.
    told: u64,
    has_kept_up: bool,
    /// Whether it has followed the leader since its last word.
    in_touch: bool,
}

impl Lag {
    /// The leader has committed up to `commit`, and this log reaches `last`.
    pub fn hear(&mut self, now: Moment, commit: u64, last: u64) {
        // After a break there is no telling how long the rest will take.
        if !std::mem::replace(&mut self.in_touch, true) {
            (self.goal, self.told) = (None, commit);
            self.has_kept_up = false;
        }
        self.told = self.told.max(commit);
        if let Some((_, since)) = self.goal.take_if(|(goal, _)| last >= *goal) {
            self.has_kept_up = now - since < LAG_MAX;
        }
        if last >= self.told {
            self.has_kept_up = true;
        } else {
            self.goal.get_or_insert((self.told, now));
        }
    }

    pub fn lose_touch(&mut self) {
        self.in_touch = false;
    }

    /// A leader has all that there is.
    pub fn lead(&mut self) {
        *self = Self { has_kept_up: true, ..Self::default() };
    }

    pub fn keeps_up(&self, now: Moment) -> bool {
        self.has_kept_up && self.goal.is_none_or(|(_, since)| now - since < LAG_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_follower_that_trails_a_busy_leader_keeps_up_and_one_that_falls_behind_does_not() {
        let (mut lag, at) = (Lag::default(), |seconds| Moment(0) + Duration::from_secs(seconds));
        assert!(!lag.keeps_up(at(0)));
        lag.hear(at(0), 1000, 0);
        lag.hear(at(30), 1300, 1000);
        assert!(!lag.keeps_up(at(30)), "it has only what was committed long ago");
        lag.hear(at(31), 1310, 1300);
        assert!(lag.keeps_up(at(32)));
        lag.hear(at(32), 1320, 1305);
        assert!(!lag.keeps_up(at(33)));
    }
}
