//! When a shard's mail was stored, and so when it may go.
//!
//! Mail is stamped after it is committed, a stretch of the log at a time. A send therefore never waits for a clock, and a
//! late stamp only lengthens a message's life.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::clock::ShardTime;
use crate::command::{Lanes, Rules};

/// Stamps closer than this fraction of the retention are merged. It bounds the calendar, and how late mail expires.
const STAMPS_PER_RETENTION: u32 = 1024;
const STAMP_GAP_MIN: Duration = Duration::from_millis(250);
/// New mail is stamped soon all the same, so that a restart costs its age little.
const STAMP_WAIT_MAX: Duration = Duration::from_secs(30);
/// One expiry covers no more entries than this, so that a backlog goes in short steps.
const EXPIRY_ENTRIES_MAX: u64 = 50_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Calendar {
    /// The last time in the log.
    time: ShardTime,
    /// Those that cover mail, oldest first. Each goes once both lanes have expired through it.
    stamps: VecDeque<Stamp>,
    /// The log indexes of the oldest and newest items that no stamp covers. The first may be too low.
    unstamped: Option<(u64, u64)>,
    /// For each unstamped head with parts, its log index and that of its oldest part.
    unstamped_heads: VecDeque<(u64, u64)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Stamp {
    through: u64,
    at: ShardTime,
    /// The log index of the oldest part that a head in this stretch needs.
    oldest_part: Option<u64>,
}

impl Calendar {
    pub fn starting_at(time: ShardTime) -> Self {
        Self { time, ..Self::default() }
    }

    pub fn time(&self) -> ShardTime {
        self.time
    }

    pub fn note_time(&mut self, at: ShardTime) {
        self.time = self.time.max(at);
    }

    pub fn note_item(&mut self, index: u64, oldest_part: Option<u64>) {
        self.unstamped.get_or_insert((index, index)).1 = index;
        self.unstamped_heads.extend(oldest_part.map(|part| (index, part)));
    }

    pub fn note_stamp(&mut self, through: u64, at: ShardTime, rules: Option<&Rules>) {
        self.note_time(at);
        if self.unstamped.is_none_or(|(oldest, _)| oldest > through) {
            return;
        }
        let before_last = self.stamps.iter().nth_back(1);
        let crowded = before_last.zip(rules).is_some_and(|(stamp, rules)| at - stamp.at < stamp_gap(rules));
        let merged = self.stamps.pop_back_if(|_| crowded).and_then(|stamp| stamp.oldest_part);
        let oldest_part = self.take_unstamped(through).into_iter().chain(merged).min();
        self.stamps.push_back(Stamp { through, at, oldest_part });
    }

    pub fn note_expiry(&mut self, both_lanes_through: u64) {
        self.stamps.drain(..self.stamps.partition_point(|stamp| stamp.through <= both_lanes_through));
        // The stamps of release 0.1.0 are not read, and its expiries are.
        self.take_unstamped(both_lanes_through);
    }

    /// Returns the log index of the oldest part that the items taken need.
    fn take_unstamped(&mut self, through: u64) -> Option<u64> {
        self.unstamped.take_if(|(_, newest)| *newest <= through);
        let covered = self.unstamped_heads.partition_point(|&(head, _)| head <= through);
        self.unstamped_heads.drain(..covered).map(|(_, part)| part).min()
    }

    /// Whether there is nothing to stamp or expire.
    pub fn is_empty(&self) -> bool {
        self.stamps.is_empty() && self.unstamped.is_none()
    }

    /// Whether some mail cannot expire until the next stamp.
    pub fn has_unstamped(&self) -> bool {
        self.unstamped.is_some()
    }

    /// The latest time at which the item at log index `index` can have been stored, once that is known.
    pub fn stored_by(&self, index: u64) -> Option<ShardTime> {
        self.stamps.get(self.stamps.partition_point(|stamp| stamp.through < index)).map(|stamp| stamp.at)
    }

    /// Whether a stamp is worth an entry at `now`: to cover new mail, or to keep the time that a restart would lose.
    pub fn wants_stamp(&self, rules: &Rules, now: ShardTime) -> bool {
        let gap = stamp_gap(rules);
        !self.is_empty()
            && now - self.time >= if self.unstamped.is_some() { gap.min(STAMP_WAIT_MAX) } else { gap }
    }

    /// Whether a member that set its clock by the log would make the mail noticeably younger.
    pub fn is_stale(&self, now: ShardTime) -> bool {
        !self.is_empty() && now - self.time >= STAMP_WAIT_MAX
    }

    /// How far each lane may expire at `now`, given how far they have, and the oldest part of any head not yet applied.
    pub fn expirable(
        &self,
        rules: &Rules,
        now: ShardTime,
        expired: Lanes<u64>,
        oldest_proposed_part: Option<u64>,
    ) -> Lanes<u64> {
        let mut through = Lanes::from_fn(|lane| {
            let due = self.stamps.partition_point(|stamp| stamp.at + rules.lifetime(lane) <= now);
            let mut due = self.stamps.range(..due).filter(|stamp| stamp.through > expired[lane]);
            due.next_back()
                .map_or(expired[lane], |stamp| stamp.through.min(expired[lane] + EXPIRY_ENTRIES_MAX))
        });
        if through.bulk > expired.bulk {
            let needed = self.oldest_needed_part(through.main).into_iter().chain(oldest_proposed_part).min();
            let unneeded = needed.map_or(u64::MAX, |part| part - 1);
            through.bulk = through.bulk.min(through.main).min(unneeded).max(expired.bulk);
        }
        through
    }

    /// Parts never expire before their head, however far apart their stamps are.
    fn oldest_needed_part(&self, heads_after: u64) -> Option<u64> {
        let stamped = self.stamps.iter().filter(|stamp| stamp.through > heads_after);
        let unstamped = self.unstamped_heads.iter().map(|&(_, part)| part);
        stamped.filter_map(|stamp| stamp.oldest_part).chain(unstamped).min()
    }
}

/// How finely the calendar tells time.
pub fn stamp_gap(rules: &Rules) -> Duration {
    (rules.retention / STAMPS_PER_RETENTION).max(STAMP_GAP_MIN)
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: Duration = Duration::from_hours(24);
    const RULES: Rules = Rules {
        network_version: 1,
        retention: Duration::from_hours(14 * 24),
        mailbox_bytes_max: 0,
        feature_level: 1,
    };

    fn day(number: u32) -> ShardTime {
        ShardTime(0) + DAY * number
    }

    fn expirable(calendar: &Calendar, now: ShardTime) -> (u64, u64) {
        let through = calendar.expirable(&RULES, now, Lanes::default(), None);
        (through.main, through.bulk)
    }

    #[test]
    fn heads_expire_after_the_retention_and_parts_a_day_later() {
        let mut calendar = Calendar::default();
        calendar.note_item(5, None);
        assert_eq!(expirable(&calendar, day(99)), (0, 0), "unstamped mail never expires");
        calendar.note_stamp(5, day(1), Some(&RULES));
        assert_eq!(expirable(&calendar, ShardTime(day(15).0 - 1)), (0, 0));
        assert_eq!(expirable(&calendar, day(15)), (5, 0));
        assert_eq!(expirable(&calendar, day(16)), (5, 5));
    }

    #[test]
    fn a_part_outlives_a_head_that_was_stamped_long_after_it() {
        let mut calendar = Calendar::default();
        calendar.note_item(5, None);
        calendar.note_stamp(6, day(1), Some(&RULES));
        calendar.note_item(9, Some(5));
        assert_eq!(expirable(&calendar, day(20)), (6, 4));
        calendar.note_stamp(9, day(10), Some(&RULES));
        assert_eq!(expirable(&calendar, day(20)), (6, 4));
        assert_eq!(expirable(&calendar, day(24)), (9, 6));
    }

    #[test]
    fn a_stamp_without_new_mail_only_tells_the_time() {
        let mut calendar = Calendar::default();
        calendar.note_item(5, None);
        calendar.note_stamp(5, day(1), Some(&RULES));
        calendar.note_stamp(6, day(2), Some(&RULES));
        assert_eq!((calendar.time(), expirable(&calendar, day(15)).0), (day(2), 5));
        calendar.note_expiry(5);
        assert!(!calendar.wants_stamp(&RULES, day(99)));
    }

    #[test]
    fn a_long_stretch_under_one_stamp_expires_in_steps() {
        let mut calendar = Calendar::default();
        calendar.note_item(1_000_000, None);
        calendar.note_stamp(1_000_000, day(1), Some(&RULES));
        assert_eq!(expirable(&calendar, day(20)), (EXPIRY_ENTRIES_MAX, EXPIRY_ENTRIES_MAX));
    }

    #[test]
    fn a_stamp_leaves_later_items_unstamped() {
        let mut calendar = Calendar::default();
        calendar.note_item(5, None);
        calendar.note_item(6, None);
        calendar.note_stamp(5, day(1), Some(&RULES));
        assert_eq!((calendar.stored_by(5), calendar.stored_by(6)), (Some(day(1)), None));
        assert!(!calendar.wants_stamp(&RULES, day(1)) && calendar.wants_stamp(&RULES, day(2)));
    }

    #[test]
    fn a_stamp_each_minute_keeps_the_calendar_small_and_none_of_them_early() {
        let mut calendar = Calendar::default();
        let minute = |number| ShardTime(number * 60_000);
        for number in 1..=14 * 24 * 60 {
            calendar.note_item(number, None);
            calendar.note_stamp(number, minute(number), Some(&RULES));
        }
        assert!(calendar.stamps.len() <= 2 * STAMPS_PER_RETENTION as usize);
        let is_close =
            |number| (minute(number)..minute(number + 20)).contains(&calendar.stored_by(number).unwrap());
        assert!((1..=14 * 24 * 60).all(is_close));
    }
}
