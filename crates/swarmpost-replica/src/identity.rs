//! Which log a copy, a tombstone, a watermark or a note of a clean stop belongs to.

use serde::{Deserialize, Serialize};

/// One unbroken run of a group's log. Accepting a loss starts another. The first is the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct History {
    /// Higher than that of every earlier history.
    pub number: u64,
    /// Random, so that it differs even if a number is used twice.
    pub mark: u64,
}
