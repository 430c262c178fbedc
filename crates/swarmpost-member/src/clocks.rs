//! The swarm's time, which two wrong clocks cannot bend towards a shorter life for mail.

use std::time::Duration;

use swarmpost_base::{Now, ShardId, WallTime};
use swarmpost_replica::Replicas;

const WRONG_CLOCKS_TOLERATED: usize = 2;
/// A peer's clock is known only as it read when its last frame left.
const TRANSIT_MARGIN: Duration = Duration::from_secs(1);
/// With few voters heard, one fast clock could set the stamp. Such a stamp waits for more of them.
const STAMP_LEAD_MAX: Duration = Duration::from_hours(1);

/// What the clocks of a shard's live voters say together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SwarmTime {
    /// No later than some right clock. Mail expires by this.
    pub at_least: WallTime,
    /// No earlier than some right clock, if the voters agree well enough. Mail is stamped with this.
    pub at_most: Option<WallTime>,
    pub median: WallTime,
}

impl SwarmTime {
    /// `None` with fewer than three clocks to go by.
    pub fn of(replicas: &Replicas, now: Now, shard: ShardId) -> Option<Self> {
        Self::from_readings(
            replicas.voters(shard).iter().filter_map(|&voter| replicas.clock(now, voter)).collect(),
        )
    }

    fn from_readings(mut readings: Vec<WallTime>) -> Option<Self> {
        readings.sort_unstable();
        let third_lowest = *readings.get(WRONG_CLOCKS_TOLERATED)?;
        let third_highest = readings[readings.len() - 1 - WRONG_CLOCKS_TOLERATED];
        Some(Self {
            at_least: third_highest,
            at_most: (third_lowest - third_highest <= STAMP_LEAD_MAX)
                .then_some(third_lowest + TRANSIT_MARGIN),
            median: readings[readings.len() / 2],
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RIGHT: u64 = 1_000_000_000;

    fn time(clocks: &[u64]) -> Option<SwarmTime> {
        SwarmTime::from_readings(clocks.iter().copied().map(WallTime).collect())
    }

    #[test]
    fn two_wrong_clocks_never_stamp_early_or_expire_early() {
        for heard in 3..=7 {
            for wrong in [[0, 0], [0, 9 * RIGHT], [9 * RIGHT, 9 * RIGHT], [RIGHT - 5, RIGHT + 5]] {
                let clocks = [&wrong[..], &vec![RIGHT; heard - 2]].concat();
                let time = time(&clocks).unwrap();
                assert!(time.at_least.0 <= RIGHT, "{clocks:?}");
                assert!(
                    time.at_most.is_none_or(|stamp| (RIGHT..RIGHT + 2000).contains(&stamp.0)),
                    "{clocks:?}"
                );
                assert!(heard < 5 || time.at_most.is_some(), "{clocks:?}");
            }
        }
    }

    #[test]
    fn two_clocks_tell_no_time() {
        assert_eq!(time(&[RIGHT, RIGHT]), None);
    }
}
