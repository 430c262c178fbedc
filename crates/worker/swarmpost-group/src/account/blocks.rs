//! Where in a mailbox each block of one person began and ended. By that every device judges a message as the deciding
//! one did, however late it fetches it.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use swarmpost_base::WallTime;

/// The latest are kept. Mail from before them all is shown.
const DECISIONS_MAX: usize = 16;

/// A block, or its lifting, as it bears on one mailbox.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Decision {
    /// That of its [`super::Fact::Block`].
    pub version: u64,
    /// Which of the two it is.
    pub is_blocked: bool,
    /// It holds for the items after this number, which its device had yet to judge.
    pub after: u64,
    /// But a block spares those after the first number and through the second, which its device had shown ahead.
    /// Only earlier releases set it. A block now begins after those.
    pub spared: (u64, u64),
    /// The mailbox's mark of its last loss. Under another, the numbers may be other items'.
    pub loss: Option<[u8; 8]>,
    /// For a lifting, the latest stamp of the mail that was passed over. That catches a loss which left no mark.
    pub last_written: WallTime,
}

/// The decisions about one person and one mailbox, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decisions(pub BTreeSet<Decision>);

/// Where an item stands among them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Came {
    /// Before a block, and in no earlier one.
    BeforeBlock,
    /// In a block that has been lifted, with its [`Decision::last_written`].
    InPastBlock(WallTime),
    /// After the last decision, so that it depends on whether the person is blocked now.
    Since,
}

impl Decisions {
    /// What both say.
    pub fn merged(&self, other: &Self) -> Self {
        Self((&self.0 | &other.0).into_iter().rev().take(DECISIONS_MAX).collect())
    }

    /// Where item `number` stands.
    pub fn place_of(&self, number: u64) -> Came {
        let precedes = |it: &&Decision| number <= it.after || it.spared.0 < number && number <= it.spared.1;
        let mut all = Vec::from_iter(self.0.iter().rev().copied());
        // Another device may have moved a decision's place on.
        all.dedup_by_key(|it| (it.version, it.is_blocked));
        let later = all.iter().take_while(precedes).count();
        let from_last = |place: usize| all.get(place);
        match (from_last(later).is_some_and(|it| it.is_blocked), later) {
            (_, 0) => Came::Since,
            (false, _) if all.iter().take(later).any(|it| it.is_blocked) => Came::BeforeBlock,
            (false, _) => Came::Since,
            (true, _) => (0..later)
                .rev()
                .filter_map(from_last)
                .find(|it| !it.is_blocked)
                .map_or(Came::Since, |lifting| Came::InPastBlock(lifting.last_written)),
        }
    }

    /// Whether another device has moved the start of a block past any of `numbers`.
    pub fn has_moved_past_any(&self, numbers: RangeInclusive<u64>) -> bool {
        self.0.iter().zip(self.0.iter().skip(1)).any(|(first, moved)| {
            first.is_blocked
                && first.version == moved.version
                && first.after < *numbers.end()
                && *numbers.start() <= moved.after
        })
    }

    /// Whether any of `numbers` came [before a block](Came::BeforeBlock).
    pub fn spares_any(&self, numbers: RangeInclusive<u64>) -> bool {
        // Each stretch of those ends at one of these.
        let ends = self.0.iter().flat_map(|it| [it.after, it.spared.1]).chain([*numbers.end()]);
        ends.filter(|end| numbers.contains(end)).any(|end| self.place_of(end) == Came::BeforeBlock)
    }
}
