//! Answers to roll calls that a mailbox takes once its quota and its reserve are full.
//!
//! They are counted apart from all else that it holds, so no other mail can keep a call for help out. The bound is there
//! only for an altered program, which can mark anything short as an answer.

use std::collections::BTreeMap;
use std::time::Duration;

use swarmpost_base::{MailboxId, Moment};

/// For one mailbox. It holds the longest answer from each of 60,000 people three times over, or a usual one 17 times.
const BYTES_IN_DAY_MAX: u64 = 250 << 20;
const DAY: Duration = Duration::from_hours(24);

/// What a leader has taken in that way today.
#[derive(Default)]
pub struct Overflow {
    ends_at: Moment,
    taken: BTreeMap<MailboxId, u64>,
}

impl Overflow {
    /// Counts one more answer, if there is room for it.
    pub fn take(&mut self, now: Moment, mailbox: &MailboxId, bytes: u64) -> bool {
        if now >= self.ends_at {
            *self = Self { ends_at: now + DAY, taken: BTreeMap::new() };
        }
        let taken = self.taken.entry(*mailbox).or_default();
        *taken = taken.saturating_add(bytes);
        *taken <= BYTES_IN_DAY_MAX
    }
}

#[cfg(test)]
mod tests {
    use swarmpost_base::PublicKey;

    use super::*;

    #[test]
    fn a_flood_of_marked_mail_ends_at_its_own_mailbox_and_with_the_day() {
        let (mut overflow, now) = (Overflow::default(), Moment::default());
        let [flooded, other] = [1, 2].map(|byte| MailboxId(PublicKey([byte; 32])));
        assert_eq!((0..300_000).filter(|_| overflow.take(now, &flooded, 1280)).count(), 204_800);
        assert!(overflow.take(now, &other, 1280) && !overflow.take(now + DAY / 2, &flooded, 256));
        assert!(overflow.take(now + DAY, &flooded, 1280));
    }
}
