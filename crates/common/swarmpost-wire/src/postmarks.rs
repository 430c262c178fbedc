//! Of two rival locks, the one that the swarm took first wins. A restore makes it forget which that was, so it **postmarks**
//! each pin and each move. Whoever kept the earlier postmark can then overrule a thief who was quick after the restore.

use serde::{Deserialize, Serialize};
use swarmpost_base::{Extra, MailboxId, WallTime, codec};

use crate::lock::Lock;
use crate::record::SignedRecord;

/// With an offer of a lock: the postmarks in the last record that had it.
pub const POSTMARKS: Extra<Postmarks> = Extra::new(32);
/// The type of the extra that has them in a lock's record.
pub(crate) const POSTMARKS_EXTRA: u8 = 17;

/// One for a lock's pin, and then one for each move. What an earlier program took has none.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Postmarks(Vec<Option<Postmark>>);

/// A leader's word on when it took one of those.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Postmark {
    at: WallTime,
    mac: [u8; 12],
}

/// What makes and checks one mailbox's postmarks.
#[derive(Clone, Copy)]
pub struct PostmarkKey([u8; 32]);

impl PostmarkKey {
    /// `secret` is the shard's, and older than any backup.
    pub fn new(secret: &[u8], mailbox: &MailboxId) -> Self {
        Self(blake3::derive_key("swarmpost 6 lock postmark", &[secret, mailbox.as_bytes()].concat()))
    }

    fn postmark(&self, step: &[u8], at: WallTime) -> Postmark {
        let mac = blake3::keyed_hash(&self.0, &codec::encode(&(step, at)));
        Postmark { at, mac: *mac.as_bytes().first_chunk().expect("a hash has 32 bytes") }
    }
}

impl Postmarks {
    /// Those in a lock's record.
    pub fn of(record: &SignedRecord) -> Self {
        let extra = record.record.extras.iter().find(|(kind, _)| *kind == POSTMARKS_EXTRA);
        extra.and_then(|(_, bytes)| codec::decode(bytes).ok()).unwrap_or_default()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(Option::is_none)
    }

    /// Whether these show that `lock` was in force before its rival.
    pub fn overrule(&self, lock: &Lock, (rival, theirs): (&Lock, &Self)) -> bool {
        let both = lock.parting_from(rival).and_then(|place| self.get(place).zip(theirs.get(place)));
        both.is_some_and(|(own, theirs)| own.at < theirs.at)
    }

    fn get(&self, place: usize) -> Option<Postmark> {
        *self.0.get(place)?
    }

    /// Only those that `key` has made for `lock`.
    pub(crate) fn checked(&self, lock: &Lock, key: &PostmarkKey) -> Self {
        // Hashes are compared in constant time.
        let is_true =
            |step, one: &Postmark| blake3::hash(&key.postmark(step, one.at).mac) == blake3::hash(&one.mac);
        let steps = lock.steps();
        Self(steps.iter().zip(&self.0).map(|(step, one)| one.filter(|one| is_true(step, one))).collect())
    }

    /// Those of `lock`: for each step the earliest that is `known`, or else a `new` one.
    pub(crate) fn gathered(
        lock: &Lock,
        known: &[(&Lock, &Self)],
        new: Option<(PostmarkKey, WallTime)>,
    ) -> Self {
        let known = Vec::from_iter(known.iter().map(|(lock, postmarks)| (lock.steps(), postmarks)));
        let postmark = |(place, step): (usize, &Vec<u8>)| {
            let same = known.iter().filter(|(steps, _)| steps.get(place) == Some(step));
            let earliest = same.filter_map(|(_, postmarks)| postmarks.get(place)).min();
            earliest.or_else(|| new.map(|(key, at)| key.postmark(step, at)))
        };
        Self(lock.steps().iter().enumerate().map(postmark).collect())
    }
}

#[cfg(test)]
mod tests {
    use swarmpost_base::SigningKey;

    use super::*;
    use crate::dates::Offered;
    use crate::held::Held;

    #[test]
    fn only_an_earlier_postmark_by_the_same_shard_for_the_same_pin_overrules() {
        let owner = SigningKey::from_seed([1; 32]);
        let mailbox = MailboxId(owner.public());
        let [own, thiefs] =
            [2, 3].map(|seed| Lock::pinned(&owner, SigningKey::from_seed([seed; 32]).public()));
        let offer = |mut held: Held, lock, postmarks: &Postmarks, (secret, at): (&[u8], u64)| {
            let (offered, key) = (Offered { at: WallTime(at), by: None }, PostmarkKey::new(secret, &mailbox));
            let put = held.put_postmarked(&mailbox, (lock, postmarks), offered, Some(key)).unwrap();
            put.iter().for_each(|put| held.apply(put));
            held
        };
        let first = |lock, by| offer(Held::default(), lock, &Postmarks::default(), by);
        let postmarks = |lock, by| Postmarks::of(first(lock, by).record().unwrap());
        for (shown, winner) in [
            (postmarks(&own, (b"shard", 4)), &own),
            (postmarks(&own, (b"shard", 6)), &thiefs),
            (postmarks(&own, (b"other", 4)), &thiefs),
            (postmarks(&thiefs, (b"shard", 4)), &thiefs),
            (Postmarks::default(), &thiefs),
        ] {
            let held = offer(first(&thiefs, (b"shard", 5)), &own, &shown, (b"shard", 7));
            let held = offer(held, &thiefs, &postmarks(&thiefs, (b"shard", 5)), (b"shard", 8));
            assert_eq!(held.lock().as_ref(), Some(winner));
        }
    }
}
