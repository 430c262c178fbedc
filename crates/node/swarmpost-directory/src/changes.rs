//! The record of what the operator has changed.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use swarmpost_base::WallTime;

/// Some fifty thousand changes.
const BYTES_MAX: usize = 4 << 20;

/// The operator's changes, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeLog {
    /// How many earlier ones no longer fit.
    pub forgotten: u64,
    /// The rest.
    pub changes: VecDeque<Change>,
}

/// One change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// By the clock of the directory's leader.
    pub at: WallTime,
    /// The version of the network that brought it.
    pub version: u64,
    /// In words.
    pub what: String,
}

impl ChangeLog {
    pub(crate) fn extend(&mut self, changes: impl IntoIterator<Item = Change>) {
        self.changes.extend(changes);
        let size = |change: &Change| size_of::<Change>() + change.what.len();
        let mut bytes: usize = self.changes.iter().map(size).sum();
        while bytes > BYTES_MAX
            && let Some(oldest) = self.changes.pop_front()
        {
            bytes -= size(&oldest);
            self.forgotten += 1;
        }
    }
}
