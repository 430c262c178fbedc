//! A receipt that rides in a letter. Its size does not show how many letters it confirms.

use serde::{Deserialize, Serialize};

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

    /// Both as one, if `next` begins just after it.
    pub fn followed_by(self, next: Self) -> Option<Self> {
        let both = Self { last: next.last, written_by: self.written_by.max(next.written_by), ..self };
        (self.device == next.device && self.last.checked_add(1) == Some(next.first)).then_some(both)
    }
}
