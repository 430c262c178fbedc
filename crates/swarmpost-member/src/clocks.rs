//! The swarm's time, which two wrong clocks cannot bend towards a shorter life for mail.

use std::time::Duration;

use swarmpost_base::{Now, ShardId, WallTime, limits::SWARM_MEMBERS_MAX};
use swarmpost_replica::Replicas;

const WRONG_CLOCKS_PER_SWARM: usize = 2;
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
    /// `None` if all the clocks that are heard could be wrong.
    pub fn of(replicas: &Replicas, now: Now, shard: ShardId) -> Option<Self> {
        let voters = replicas.voters(shard);
        Self::from_readings(
            voters.len(),
            voters.iter().filter_map(|&voter| replicas.clock(now, voter)).collect(),
        )
    }

    fn from_readings(voters: usize, mut readings: Vec<WallTime>) -> Option<Self> {
        // While a shard passes from one swarm to another, both vote, and each may have its wrong clocks.
        let wrong = WRONG_CLOCKS_PER_SWARM * voters.div_ceil(SWARM_MEMBERS_MAX);
        readings.sort_unstable();
        let at_most = *readings.get(wrong)?;
        let at_least = readings[readings.len() - 1 - wrong];
        Some(Self {
            at_least,
            at_most: (at_most - at_least <= STAMP_LEAD_MAX).then_some(at_most + TRANSIT_MARGIN),
            median: readings[readings.len() / 2],
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RIGHT: u64 = 1_000_000_000;

    fn time(clocks: &[u64]) -> Option<SwarmTime> {
        SwarmTime::from_readings(clocks.len(), clocks.iter().copied().map(WallTime).collect())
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
    fn two_wrong_clocks_in_each_swarm_of_a_move_bend_nothing() {
        for wrong in [0, 9 * RIGHT] {
            let time = time(&[&[wrong; 4][..], &[RIGHT; 6]].concat()).unwrap();
            assert_eq!((time.at_least.0, time.at_most), (RIGHT, Some(WallTime(RIGHT) + TRANSIT_MARGIN)));
        }
    }

    #[test]
    fn two_clocks_tell_no_time() {
        assert_eq!(time(&[RIGHT, RIGHT]), None);
    }
}
