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
    /// Since when it has followed a leader without a break.
    in_touch_since: Option<Moment>,
}

impl Lag {
    /// The leader has committed up to `commit`, and this log reaches `last`.
    fn hear(&mut self, now: Moment, commit: u64, last: u64) {
        if self.in_touch_since.is_none() {
            *self = Self { in_touch_since: Some(now), ..Self::default() };
        }
        self.told = self.told.max(commit);
        if let Some((_, since)) = self.goal.take_if(|(goal, _)| last >= *goal) {
            self.has_kept_up = now - since < LAG_MAX;
        }
        if last >= self.told {
            self.has_kept_up = true;
        } else {
            self.goal.get_or_insert((self.told, now));
            // After a break there is no telling how long the rest will take. The first words may be old ones, too.
            self.has_kept_up &= self.in_touch_since.is_some_and(|since| now - since >= LAG_MAX);
        }
    }

    /// The same, unless the word was sent long ago, or by a leader that does not hear this node. That says nothing of now.
    pub fn hear_if_recent(&mut self, now: Moment, sent_at: Option<Moment>, commit: u64, last: u64) {
        match sent_at.filter(|sent_at| now - *sent_at < LAG_MAX) {
            Some(_) => self.hear(now, commit, last),
            None => *self = Self::default(),
        }
    }

    pub fn lose_touch(&mut self) {
        self.in_touch_since = None;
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
