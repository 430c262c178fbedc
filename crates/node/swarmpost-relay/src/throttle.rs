//! How many onions a guard may have unanswered, over all its middles. See journal/decisions/testing/whole-fleet.md.
//!
//! A crowd is spread so thinly over a large fleet that no [one middle's window](crate::pace) binds, while every machine is full.
//! This window follows the pongs of them all, so that the queue stands at the guard, where texts and newest mail can pass it.

use std::collections::BTreeMap;
use std::time::Duration;

use swarmpost_base::Moment;

use crate::{NEVER, pace::QUEUE_TIME};

/// Whatever else delays the middles, this lets in a few hundred onions a second.
const WINDOW_MIN: usize = 128;
const ONIONS_PER_PING: usize = 16;
/// An onion is counted for this long at most, so that those for a dead member cannot shut the window.
const COUNTED_FOR: Duration = Duration::from_millis(1500);
/// With fewer, their own windows bind soon enough.
const MIDDLES_MIN: usize = 8;

#[derive(Default)]
pub struct Throttle {
    /// When each left, by its number.
    unanswered: BTreeMap<usize, Moment>,
    /// Beyond the least. It is never more than is in use, so the next crowd finds it small.
    growth: usize,
    pub middles: usize,
}

impl Throttle {
    /// Returns whether a ping should follow it.
    pub fn note_departure(&mut self, now: Moment, number: usize) -> bool {
        self.unanswered.extend((self.middles >= MIDDLES_MIN).then_some((number, now)));
        number.is_multiple_of(ONIONS_PER_PING) && self.unanswered.len() > WINDOW_MIN / 2
    }

    pub fn note_end(&mut self, number: usize) {
        self.unanswered.remove(&number);
    }

    /// After each pong. In one round the window shrinks or grows by a quarter, or triples if there is hardly any queue.
    pub fn note_delay(&mut self, delay: Duration) {
        self.growth = match delay {
            _ if delay > QUEUE_TIME => self.growth.saturating_sub(ONIONS_PER_PING / 4),
            _ if delay > QUEUE_TIME / 3 => self.growth + ONIONS_PER_PING / 4,
            _ => self.growth + ONIONS_PER_PING * 2,
        };
    }

    pub fn has_room(&self) -> bool {
        self.unanswered.len() < WINDOW_MIN + self.growth
    }

    pub fn expire(&mut self, now: Moment) {
        while let Some(oldest) = self.unanswered.first_entry().filter(|it| *it.get() + COUNTED_FOR <= now) {
            oldest.remove();
        }
        self.growth = self.growth.min(self.unanswered.len());
    }

    /// When there may be room without any answer.
    pub fn next_expiry(&self) -> Moment {
        self.unanswered.values().next().filter(|_| !self.has_room()).map_or(NEVER, |&at| at + COUNTED_FOR)
    }
}
