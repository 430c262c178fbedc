//! Fewer and larger fsyncs on a node that is making very many.

use std::collections::BTreeSet;
use std::time::Duration;

use swarmpost_base::Moment;

use crate::GroupId;

/// A node is busy once it has started more than one fsync in this time, by [`BURST`].
const SYNC_SPACING: Duration = Duration::from_millis(2);
const BURST: Duration = Duration::from_millis(100);
/// A busy node starts its fsyncs together, this often, which adds to a send's wait.
const PERIOD: Duration = Duration::from_millis(16);
/// With so many groups waiting, that would still be an fsync every [`SYNC_SPACING`], so they wait twice as long.
const MANY_GROUPS: usize = 8;

/// The fsyncs that wait for more entries.
#[derive(Default)]
pub struct Gathering {
    /// When the fsyncs so far would have ended, at [`SYNC_SPACING`].
    spaced_until: Moment,
    waiting: BTreeSet<GroupId>,
    released_at: Moment,
}

impl Gathering {
    pub fn note_sync(&mut self, now: Moment) {
        self.spaced_until = (self.spaced_until.max(now) + SYNC_SPACING).min(now + 2 * BURST);
    }

    /// Says whether the group's fsync must wait for [`Gathering::release`].
    pub fn holds(&mut self, now: Moment, group: GroupId) -> bool {
        let is_held = self.spaced_until > now + BURST && now != self.released_at;
        self.waiting.extend(is_held.then_some(group));
        is_held
    }

    /// The groups whose wait is over.
    pub fn release(&mut self, now: Moment) -> BTreeSet<GroupId> {
        if now < self.due() {
            return BTreeSet::new();
        }
        self.released_at = now;
        // Those count twice, since the node is as busy as before.
        (0..self.waiting.len() * usize::from(self.are_many())).for_each(|_| self.note_sync(now));
        std::mem::take(&mut self.waiting)
    }

    pub fn due(&self) -> Moment {
        let period = if self.are_many() { 2 * PERIOD } else { PERIOD };
        if self.waiting.is_empty() { Moment(u64::MAX) } else { self.released_at + period }
    }

    fn are_many(&self) -> bool {
        self.waiting.len() >= MANY_GROUPS
    }
}
