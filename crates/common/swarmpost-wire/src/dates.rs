//! When mail was saved, and when a [`Lock`] shut somebody out. A reader compares the two, so both are by nodes' clocks.
//!
//! `journal/bugs/K51-earlier-mail-loses-its-name.md` has the other ways that were weighed.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmpost_base::{Extra, PublicKey, WallTime, codec};

use crate::lock::{LOCK_EXTRA, Lock};
use crate::mail::{Page, Tag};
use crate::record::SignedRecord;

/// With a page: [`Page::saved_at`], as the steps back from the time in its tag, in milliseconds and last item first.
pub const SAVED_AT: Extra<Vec<i64>> = Extra::new(18);
/// With a page that has any: [`Page::handed_over`].
pub const HANDED_OVER: Extra<Vec<u64>> = Extra::new(19);
/// With a request for a record: asks for the [network's time](crate::record::RecordPage::time).
pub const WANTS_TIME: Extra<()> = Extra::new(41);

const TAG_RANDOM_BITS: u32 = 20;
/// The others are zeros in a head that was handed over, and in no other.
const HANDED_OVER_RANDOM_BITS: u32 = 14;
const AGE_MAX: Duration = Duration::from_hours(365 * 24);
const LEAD_MAX: Duration = Duration::from_hours(24);
const KEYS_MAX: usize = 16;

impl Tag {
    /// That of a head which is saved `at` this time.
    pub fn dated(at: WallTime, random: u64) -> Self {
        let drawn = Self(((at.0 << TAG_RANDOM_BITS) | (random % (1 << TAG_RANDOM_BITS))).to_le_bytes());
        if drawn.is_handed_over() { Self::dated(at, random | 1 << HANDED_OVER_RANDOM_BITS) } else { drawn }
    }

    /// That of a head which was saved `at` this time, was lost, and has come back from a member's old log.
    pub fn handed_over(at: WallTime, random: u64) -> Self {
        Self(((at.0 << TAG_RANDOM_BITS) | (random % (1 << HANDED_OVER_RANDOM_BITS))).to_le_bytes())
    }

    /// Whether it is one of those. So it seems of one in 64 that an earlier release drew.
    pub fn is_handed_over(self) -> bool {
        u64::from_le_bytes(self.0) % (1 << TAG_RANDOM_BITS) < 1 << HANDED_OVER_RANDOM_BITS
    }

    /// That time. It is noise if an earlier release drew the tag.
    pub fn date(self) -> WallTime {
        WallTime(u64::from_le_bytes(self.0) >> TAG_RANDOM_BITS)
    }

    /// That time, unless it is far from `now`, as nearly all noise is.
    pub fn credible_date(self, now: WallTime) -> Option<WallTime> {
        Some(self.date()).filter(|date| now - *date < AGE_MAX && *date - now < LEAD_MAX)
    }
}

impl Page {
    /// Its [`SAVED_AT`].
    pub fn steps(&self) -> Vec<i64> {
        let step =
            |later: &mut u64, at: &WallTime| Some(std::mem::replace(later, at.0).wrapping_sub(at.0) as i64);
        self.saved_at.iter().rev().scan(self.tag.date().0, step).collect()
    }

    pub(crate) fn set_steps(&mut self, steps: &[i64]) {
        let back = |at: &mut u64, step: &i64| {
            *at = at.wrapping_sub(*step as u64);
            Some(WallTime(*at))
        };
        self.saved_at = steps.iter().scan(self.tag.date().0, back).collect();
        self.saved_at.reverse();
    }
}

/// What a swarm notes beside a lock. Nobody signs it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dates {
    /// The last keys that were moved to, in any term, each with the time from which it was in force.
    pub keys: Vec<(PublicKey, WallTime)>,
    /// Since when the mailbox has been revoked, if it is.
    pub revoked: Option<WallTime>,
}

/// How an offer came.
#[derive(Clone, Copy, Debug, Default)]
pub struct Offered {
    /// By the leader's clock.
    pub at: WallTime,
    /// Who signed its onion. The maker of a move or a ruling does, to say that it is new.
    pub by: Option<PublicKey>,
}

impl Dates {
    /// Those in a lock's record, unless an earlier program wrote it.
    pub fn of(record: &SignedRecord) -> Option<Self> {
        codec::decode(&record.record.extras.iter().find(|(kind, _)| *kind == LOCK_EXTRA)?.1).ok()
    }

    /// These, once `lock` is in force. What was held up or is put back counts from when its maker says it was made.
    pub fn with(mut self, lock: &Lock, offered: Offered) -> Self {
        let date =
            |maker, claimed| if offered.by == Some(maker) { offered.at } else { offered.at.min(claimed) };
        let ruled = lock.employer().map(|by| date(by.registrar, lock.ruling().made_at()));
        let revoked = self.revoked.or(ruled).filter(|_| lock.ruling().is_revoked);
        let is_new = |key| self.keys.last().is_none_or(|(last, _)| *last != key);
        let moves = Vec::from_iter(lock.moves().rev().take_while(|one| is_new(one.key)));
        for one in moves.into_iter().rev() {
            // A seized device is revoked first and signed out later. What it wrote in between must never get the name.
            let since = self.revoked.unwrap_or(date(one.key, one.at));
            self.keys.push((one.key, self.keys.last().map_or(since, |(_, last)| since.max(*last))));
        }
        if self.keys.len() > KEYS_MAX {
            let first = self.keys[0].1;
            self.keys.drain(..self.keys.len() - KEYS_MAX);
            self.keys[0].1 = first;
        }
        Self { revoked, ..self }
    }
}

#[cfg(test)]
mod tests {
    use swarmpost_base::{MailboxId, SigningKey};

    use super::*;
    use crate::lock::Move;

    #[test]
    fn a_pages_times_come_back_from_their_steps_even_if_a_clock_went_back() {
        let saved_at = [1_800_000_000_000, 5, u64::MAX, 1_800_000_060_000].map(WallTime).to_vec();
        let page = Page { tag: Tag::dated(saved_at[3], u64::MAX), saved_at, ..Page::default() };
        let mut read: Page = codec::decode(&codec::encode(&page)).unwrap();
        read.set_steps(&page.steps());
        assert_eq!((page.steps()[0], read), (0, page));
    }

    #[test]
    fn a_tag_that_release_0_5_drew_at_random_does_not_pass_for_handed_over() {
        let now = WallTime(1_800_000_000_000);
        let passes = |tag: Tag| tag.is_handed_over() && tag.credible_date(now).is_some();
        assert!(passes(Tag::handed_over(WallTime(now.0 - 100 * 86_400_000), u64::MAX)));
        assert!(!passes(Tag([7, 7, 0x70, 7, 7, 7, 7, 7])));
    }

    #[test]
    fn no_number_of_moves_makes_the_first_seem_later() {
        let key = |seed| SigningKey::from_seed([seed; 32]);
        let (mailbox, mut lock) = (MailboxId(key(0).public()), Lock::pinned(&key(0), key(1).public()));
        let mut dates = Dates::default();
        for seed in 2..50 {
            let next = Move { key: key(seed).public(), at: WallTime(9000), for_phrase: Default::default() };
            lock = lock.rescued(&mailbox, &key(1), next);
            dates = dates.with(&lock, Offered { at: WallTime(seed.into()), by: None });
        }
        assert_eq!((dates.keys.len(), dates.keys[0].1), (KEYS_MAX, WallTime(2)));
        assert_eq!(dates.keys.last(), Some(&(key(49).public(), WallTime(49))));
    }
}
