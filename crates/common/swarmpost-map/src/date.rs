//! The date by which lost mail is judged. Only nodes' clocks make one.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmpost_base::WallTime;

/// Seconds since 1970. Releases up to 0.6.0 counted from the network's founding instead, so their values are far lower.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Date(pub u32);

impl Date {
    /// The highest value that is no date.
    pub const UNKNOWN: Self = Self(999_999_999);

    /// That of a node's clock.
    pub fn of(wall: WallTime) -> Self {
        Self(u32::try_from(wall.0 / 1000).unwrap_or(u32::MAX)).max(Self(Self::UNKNOWN.0 + 1))
    }

    /// Otherwise it is an earlier release's count, which says only that it was before every date.
    pub fn is_known(self) -> bool {
        self > Self::UNKNOWN
    }

    /// Zero if `earlier` is in fact later.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_secs(self.0.saturating_sub(earlier.0).into())
    }
}
