//! Of two rescue keys, the one that the swarm took first stays. A restore makes it forget which that was, so it gives each a
//! **postmark**. Whoever kept the earlier can then overrule a thief who was quick after the restore.

use serde::{Deserialize, Serialize};
use swarmpost_base::{Extra, MailboxId, WallTime, codec};

use crate::lock::Lock;
use crate::record::SignedRecord;

/// With an offer of a lock: the postmark in the last record that had it.
pub const POSTMARK: Extra<Postmark> = Extra::new(32);
/// The type of the extra that has it in a lock's record.
pub(crate) const POSTMARK_EXTRA: u8 = 17;

/// A leader's word on when it took a lock's rescue key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Postmark {
    at: WallTime,
    mac: [u8; 12],
}

impl Postmark {
    /// That in a lock's record, unless an earlier program took the lock.
    pub fn of(record: &SignedRecord) -> Option<Self> {
        codec::decode(&record.record.extras.iter().find(|(kind, _)| *kind == POSTMARK_EXTRA)?.1).ok()
    }
}

/// Whether their postmarks show that `lock` was in force before a rival with another rescue key.
pub fn overrules((lock, own): (&Lock, Option<Postmark>), (rival, theirs): (&Lock, Option<Postmark>)) -> bool {
    lock.rescue() != rival.rescue() && own.zip(theirs).is_some_and(|(own, theirs)| own.at < theirs.at)
}

/// What makes and checks one mailbox's postmarks.
#[derive(Clone, Copy)]
pub struct PostmarkKey([u8; 32]);

impl PostmarkKey {
    /// `secret` is the shard's, and older than any backup.
    pub fn new(secret: &[u8], mailbox: &MailboxId) -> Self {
        Self(blake3::derive_key("swarmpost 6 lock postmark", &[secret, mailbox.as_bytes()].concat()))
    }

    pub(crate) fn mark(&self, lock: &Lock, at: WallTime) -> Postmark {
        let mac = blake3::keyed_hash(&self.0, &codec::encode(&(lock.rescue(), at)));
        Postmark { at, mac: *mac.as_bytes().first_chunk().expect("a hash has 32 bytes") }
    }

    pub(crate) fn has_made(&self, postmark: &Postmark, lock: &Lock) -> bool {
        // Hashes are compared in constant time.
        blake3::hash(&self.mark(lock, postmark.at).mac) == blake3::hash(&postmark.mac)
    }
}

#[cfg(test)]
mod tests {
    use swarmpost_base::SigningKey;

    use super::*;
    use crate::dates::Offered;
    use crate::held::Held;

    #[test]
    fn only_an_earlier_postmark_by_the_same_shard_for_the_same_key_overrules() {
        let owner = SigningKey::from_seed([1; 32]);
        let mailbox = MailboxId(owner.public());
        let [own, thiefs] =
            [2, 3].map(|seed| Lock::pinned(&owner, SigningKey::from_seed([seed; 32]).public()));
        let offer = |mut held: Held, lock, shown, (secret, at): (&[u8], u64)| {
            let (offered, key) = (Offered { at: WallTime(at), by: None }, PostmarkKey::new(secret, &mailbox));
            let put = held.put_postmarked(&mailbox, (lock, shown), offered, Some(key)).unwrap();
            put.iter().for_each(|put| held.apply(put));
            held
        };
        let first = |lock, by| offer(Held::default(), lock, None, by);
        let postmark = |lock, by| Postmark::of(first(lock, by).record().unwrap());
        for (shown, winner) in [
            (postmark(&own, (b"shard", 4)), &own),
            (postmark(&own, (b"shard", 6)), &thiefs),
            (postmark(&own, (b"other", 4)), &thiefs),
            (postmark(&thiefs, (b"shard", 4)), &thiefs),
            (None, &thiefs),
        ] {
            let held = offer(first(&thiefs, (b"shard", 5)), &own, shown, (b"shard", 7));
            let held = offer(held, &thiefs, postmark(&thiefs, (b"shard", 5)), (b"shard", 8));
            assert_eq!(held.lock().as_ref(), Some(winner));
        }
    }
}
