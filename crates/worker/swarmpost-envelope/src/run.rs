//! A receipt that rides in a letter. Its size does not show how many letters it confirms.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use swarmpost_base::{MessageId, codec};

use crate::Stamp;

/// The most in one letter.
pub const RUNS_MAX: usize = 16;

/// An unbroken run of letters from one of a correspondent's devices, all of which have arrived whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    device: [u8; 4],
    first: u64,
    last: u64,
    /// When the latest was written, in seconds. A device that has gone back to a copy of its home uses its numbers
    /// again, but not its times.
    written_by: u64,
}

impl Run {
    /// The run of one letter.
    pub fn of(Stamp { device, sequence, written_at, .. }: Stamp) -> Self {
        Self {
            device: device.to_le_bytes(),
            first: sequence,
            last: sequence,
            written_by: written_at.0 / 1000,
        }
    }

    /// Whether it has all of the other's letters.
    pub fn covers(self, other: Self) -> bool {
        self.has_numbers_of(other) && other.written_by <= self.written_by
    }

    /// Whether it has all of the other's numbers, which may have been used again since.
    pub fn has_numbers_of(self, other: Self) -> bool {
        self.device == other.device && self.first <= other.first && other.last <= self.last
    }

    /// Whether it has a letter that the same device wrote after the other's.
    pub fn is_after(self, other: Self) -> bool {
        self.device == other.device && self.last > other.last
    }

    /// Its last number alone, with its latest time.
    pub fn last(self) -> Self {
        Self { first: self.last, ..self }
    }

    /// Its device, and its sequence numbers.
    pub fn numbers(self) -> ([u8; 4], RangeInclusive<u64>) {
        (self.device, self.first..=self.last)
    }

    fn followed_by(self, next: Self) -> Option<Self> {
        let both = Self { last: next.last, written_by: self.written_by.max(next.written_by), ..self };
        (self.device == next.device && self.last.checked_add(1) == Some(next.first)).then_some(both)
    }
}

/// A run, with the means for its letters' author to check that they are the same letters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// The numbers that have arrived.
    pub run: Run,
    /// The sum of its letters' marks.
    sum: [u8; 4],
    /// The start of its last letter's mark, so that this one can be checked even if the sum differs.
    end: [u8; 2],
}

impl Tally {
    /// The tally of one message. Its mark is a hash of its ID and its number.
    pub fn of(stamp: Stamp, id: MessageId) -> Self {
        let [a, b, c, d, ..] = *blake3::hash(&codec::encode(&(id, stamp.sequence))).as_bytes();
        Self { run: Run::of(stamp), sum: [a, b, c, d], end: [a, b] }
    }

    /// The sum of its letters' marks, which wraps around.
    pub fn sum(self) -> u32 {
        u32::from_le_bytes(self.sum)
    }

    /// Whether its last letter, which is also its latest, is this one.
    pub fn ends_with(self, letter: Self) -> bool {
        self.run.last() == letter.run && self.end == letter.end
    }

    /// Both as one, if `next` begins just after it.
    pub fn followed_by(self, next: Self) -> Option<Self> {
        let sum = self.sum().wrapping_add(next.sum()).to_le_bytes();
        Some(Self { run: self.run.followed_by(next.run)?, sum, ..next })
    }

    /// What has been added to `earlier`, if it has grown from that.
    pub fn since(self, earlier: Self) -> Option<Self> {
        let (run, old) = (self.run, earlier.run);
        let sum = self.sum().wrapping_sub(earlier.sum()).to_le_bytes();
        (run.is_after(old) && run.first == old.first).then(|| Self {
            run: Run { first: old.last + 1, ..run },
            sum,
            ..self
        })
    }
}

/// For letters that have no marks.
impl From<Run> for Tally {
    fn from(run: Run) -> Self {
        Self { run, sum: [0; 4], end: [0; 2] }
    }
}
