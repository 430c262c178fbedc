//! Which items of a lane a reader has: all up to its cursor, and some ranges beyond. Both ends of a stream keep this.

use serde::{Deserialize, Serialize};

use crate::mail::Cursor;

/// The most ranges that one request lists.
pub const RANGES_MAX: usize = 8;

/// Consecutive items of one history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Range {
    /// The number just before the first.
    pub after: u64,
    /// The cursor just after the last. Its tag vouches for them all.
    pub through: Cursor,
}

/// A cursor, and the ranges beyond it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Holdings {
    cursor: Cursor,
    /// In order. None is empty, and none touches another or the cursor.
    ranges: Vec<Range>,
}

impl Holdings {
    /// `ranges` may be in any order, and may overlap.
    pub fn new(cursor: Cursor, ranges: &[Range]) -> Self {
        let mut holdings = Self { cursor, ranges: Vec::new() };
        ranges.iter().for_each(|&range| holdings.add(range));
        holdings
    }

    /// Nothing is missing up to here.
    pub fn cursor(&self) -> Cursor {
        self.cursor
    }

    /// What is held beyond the cursor, in order.
    pub fn ranges(&self) -> &[Range] {
        &self.ranges
    }

    /// Adds a range, and moves the cursor if that fills the gap before it.
    pub fn add(&mut self, mut range: Range) {
        if range.through.number <= range.after.max(self.cursor.number) {
            return;
        }
        let first = self.ranges.partition_point(|held| held.through.number < range.after);
        let end = self.ranges.partition_point(|held| held.after <= range.through.number);
        for held in self.ranges.drain(first..end) {
            range.after = range.after.min(held.after);
            if held.through.number > range.through.number {
                range.through = held.through;
            }
        }
        if range.after <= self.cursor.number {
            self.cursor = range.through;
        } else {
            self.ranges.insert(first, range);
        }
    }

    /// What is missing of the items up to number `last`, in order: the number before each gap, and the last in it.
    pub fn gaps(&self, last: u64) -> impl Iterator<Item = (u64, u64)> + '_ {
        let starts =
            [self.cursor.number].into_iter().chain(self.ranges.iter().map(|range| range.through.number));
        let ends = self.ranges.iter().map(move |range| range.after.min(last)).chain([last]);
        starts.zip(ends).filter(|(after, through)| after < through)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mail::Tag;

    #[test]
    fn any_three_ranges_hold_just_their_items_and_keep_their_tags() {
        let cursor = |number| Cursor { number, tag: Tag([number as u8; 8]) };
        let all: Vec<_> = (0..49).map(|both| Range { after: both / 7, through: cursor(both % 7) }).collect();
        for choice in 0..49 * 49 * 49 {
            let ranges = [choice % 49, choice / 49 % 49, choice / 49 / 49].map(|place| all[place]);
            let holdings = Holdings::new(cursor(1), &ranges);
            let is_held =
                |number| ranges.iter().any(|range| range.after < number && number <= range.through.number);
            let missing: Vec<u64> = (2..=7).filter(|&number| !is_held(number)).collect();
            assert!(holdings.gaps(7).flat_map(|(after, through)| after + 1..=through).eq(missing.clone()));
            assert_eq!(holdings.cursor(), cursor(missing[0] - 1));
            assert_eq!(holdings.ranges().len() + 1, holdings.gaps(7).count());
            assert!(holdings.ranges().iter().all(|range| range.through == cursor(range.through.number)));
        }
    }
}
