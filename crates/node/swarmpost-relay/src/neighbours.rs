//! Tells an onion that is slow from one that is lost, by how those that left just before it have fared.
//!
//! A spare or a retry repairs a loss. When everything is slow, either only adds to the queues.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use swarmpost_base::Moment;
use swarmpost_wire::link::LinkId;

const NEIGHBOURS: usize = 32;
/// The onions of fewer workers may all be for one member that has failed.
const LINKS_MIN: usize = 8;
/// An onion that left longer before says nothing of now.
const NEAR: Duration = Duration::from_secs(1);
/// Answers that come sooner are not slow, and the spare timer knows best.
const SLOW: Duration = Duration::from_millis(500);
/// No onion is excused for longer.
const PATIENCE: Duration = Duration::from_secs(8);

#[derive(Default)]
pub struct Neighbours {
    /// In the order in which they left.
    recent: VecDeque<Departure>,
    forgotten: usize,
}

struct Departure {
    link: LinkId,
    at: Moment,
    ended_after: Option<Duration>,
}

impl Neighbours {
    /// Returns the onion's number.
    pub fn note_departure(&mut self, now: Moment, link: LinkId) -> usize {
        while self.recent.pop_front_if(|old| now - old.at > PATIENCE + NEAR).is_some() {
            self.forgotten += 1;
        }
        self.recent.push_back(Departure { link, at: now, ended_after: None });
        self.forgotten + self.recent.len() - 1
    }

    /// How many onions have left lately.
    pub fn count(&self) -> usize {
        self.recent.len()
    }

    /// It has been answered, or given up. One that nobody waits for any more must not seem slow for good.
    pub fn note_end(&mut self, now: Moment, number: usize) {
        if let Some(onion) = number.checked_sub(self.forgotten).and_then(|place| self.recent.get_mut(place)) {
            onion.ended_after = Some(now - onion.at);
        }
    }

    /// Whether most of its neighbours are still unanswered, or were slow and took over half as long as it has.
    pub fn excuse(&self, now: Moment, number: usize) -> bool {
        let Some(place) = number.checked_sub(self.forgotten) else { return false };
        let left_at = self.recent[place].at;
        let near =
            self.recent.range(..place).rev().take(NEIGHBOURS).filter(|other| left_at - other.at <= NEAR);
        let as_slow = |other: &&Departure| {
            other.ended_after.is_none_or(|took| took >= SLOW && now - left_at < 2 * took)
        };
        let slow = Vec::from_iter(near.clone().filter(as_slow).map(|other| other.link));
        now - left_at < PATIENCE
            && 2 * slow.len() > near.count()
            && BTreeSet::from_iter(slow).len() >= LINKS_MIN
    }
}
