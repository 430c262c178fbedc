//! How fast a shard takes new mailboxes.
//!
//! A mailbox's counters are kept for good, and anyone with the pass can write to made-up keys. A fixed most would let them
//! shut new workers out for ever. Instead each new mailbox costs time, and more of it the more there are: a year's flood
//! makes about 210,000, and as soon as it stops there is room again.

use std::time::Duration;

use swarmpost_base::Moment;

/// With this many mailboxes in the shard, a new one costs a second. The cost grows with the square of the count.
const MAILBOXES_AT_ONE_SECOND: u32 = 10_000;
/// How much unspent time is kept. It pays for an empty shard's first 20,000 mailboxes at once.
const SAVINGS_MAX: Duration = Duration::from_hours(8);

/// The time that a leader may spend on new mailboxes. A new leader's is whole.
#[derive(Default)]
pub struct Allowance {
    whole_at: Moment,
}

impl Allowance {
    /// Pays for one more mailbox in a shard that has `mailboxes`, if it can.
    pub fn spend(&mut self, now: Moment, mailboxes: usize) -> bool {
        let spent_until = self.whole_at.max(now);
        let affordable = spent_until - now < SAVINGS_MAX;
        if affordable {
            self.whole_at =
                spent_until + Duration::from_secs((mailboxes as u64).pow(2)) / MAILBOXES_AT_ONE_SECOND.pow(2);
        }
        affordable
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_hours(1);

    /// Makes as many mailboxes as it may at `now`, and returns how many that was.
    fn flood(allowance: &mut Allowance, now: Moment, mailboxes: &mut usize) -> usize {
        let before = *mailboxes;
        while allowance.spend(now, *mailboxes) {
            *mailboxes += 1;
        }
        *mailboxes - before
    }

    #[test]
    fn a_year_of_flood_makes_a_bounded_number_and_an_hour_later_there_is_room() {
        let (mut allowance, mut now, mut mailboxes) = (Allowance::default(), Moment(1), 0);
        assert!((20_000..21_000).contains(&flood(&mut allowance, now, &mut mailboxes)));
        for _ in 0..365 * 24 {
            now = now + HOUR;
            flood(&mut allowance, now, &mut mailboxes);
        }
        assert!((200_000..220_000).contains(&mailboxes), "{mailboxes}");
        assert!(flood(&mut allowance, now + HOUR, &mut mailboxes) >= 7);
    }

    #[test]
    fn a_new_leader_every_day_adds_little() {
        let (mut now, mut mailboxes) = (Moment(1), 0);
        for _ in 0..365 {
            let mut allowance = Allowance::default();
            for _ in 0..24 {
                now = now + HOUR;
                flood(&mut allowance, now, &mut mailboxes);
            }
        }
        assert!(mailboxes < 240_000, "{mailboxes}");
    }
}
