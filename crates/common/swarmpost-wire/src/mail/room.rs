//! What more a mailbox takes.

use serde::{Deserialize, Serialize};
use swarmpost_base::Extra;
use swarmpost_base::limits::MESSAGE_BYTES_MAX;

#[cfg(doc)]
use super::{ANSWER, Page};

/// With a page, once that is not [`Room::Enough`]: [`Page::room`].
pub const ROOM: Extra<Room> = Extra::new(26);

/// How a mailbox stands to its quota. Past that it has a reserve for short messages. The variants' names are their JSON.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Room {
    /// Over a tenth of the quota is free, and either the largest message would fit or over half is free.
    #[default]
    Enough,
    /// Large files may be refused.
    Little,
    /// Only short messages are taken.
    OnlyShort,
    /// Even those may be refused, unless they are marked as an [`ANSWER`].
    Exhausted,
}

impl Room {
    /// The largest head without parts that may use the reserve. A roll call's longest order fits.
    pub const SHORT_BYTES_MAX: u64 = 4096;
    /// A roll call's longest answer, padded.
    pub const ANSWER_BYTES_MAX: u64 = 1280;

    /// Under the usual quota it holds a receipt and an answer from each of 60,000 people.
    pub fn reserve(quota: u64) -> u64 {
        quota / 128
    }

    /// That of a mailbox against whose `quota` so many bytes count.
    pub fn of(held: u64, quota: u64) -> Self {
        // With its seals and padding, a message can be a little larger than its limit.
        let largest = (MESSAGE_BYTES_MAX + MESSAGE_BYTES_MAX / 16) as u64;
        match quota.saturating_sub(held) {
            free if free > (quota / 10).max(largest.min(quota / 2)) => Self::Enough,
            free if free > Self::SHORT_BYTES_MAX => Self::Little,
            _ if held + Self::ANSWER_BYTES_MAX <= quota.saturating_add(Self::reserve(quota)) => {
                Self::OnlyShort
            }
            _ => Self::Exhausted,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_owner_is_warned_before_any_file_of_up_to_half_the_quota_is_refused() {
        for quota in [3_000_000, 60_000_000, 200_000_000, 4_000_000_000] {
            let file = (MESSAGE_BYTES_MAX as u64 + 100_000).min(quota / 2);
            assert_eq!(
                [Room::of(quota / 3, quota), Room::of(quota - file + 1, quota)],
                [Room::Enough, Room::Little]
            );
        }
    }
}
