//! The **lock** on a person's mailbox: which key reads it, and whether their organisation has revoked it.
//!
//! It is a few signed statements, which anyone may offer to the swarm. Offers merge, so repeating one does no harm, and
//! whoever remembers a lock can put it back after a loss. The swarm keeps it as the mailbox's record. It holds no name.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, PublicKey, Signature, SigningKey, WallTime, codec};

use crate::dates::Dates;
use crate::held::Slots;
use crate::postmarks::{POSTMARK_EXTRA, Postmark};
use crate::record::{Record, SUMS, SignedRecord};

/// The most moves in one term. The next takes the phrase.
pub const MOVES_MAX: usize = 12;
/// The longest [`Move::for_phrase`].
pub const FOR_PHRASE_BYTES_MAX: usize = 320 + CLAIMS_BYTES;
/// How many letters a move can claim.
pub const CLAIMS: usize = 16;
const CLAIMS_BYTES: usize = 1 + CLAIMS * size_of::<Claim>();

/// Names a letter that was on its way when a move was made. Only its writer and its reader can tell which.
pub type Claim = [u8; 8];

/// The type of the extra that marks a record as a lock.
pub(crate) const LOCK_EXTRA: u8 = 16;
const VERSION: u8 = 1;
const PIN: &str = "swarmpost 5 lock pin";
const EMPLOYER: &str = "swarmpost 5 lock employer";
const MOVE: &str = "swarmpost 5 lock move";
const RULING: &str = "swarmpost 5 lock ruling";
/// A key of small order, for which no signature is accepted.
const NOBODY: PublicKey = PublicKey([0; 32]);

/// All that is in force for one mailbox.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lock {
    /// The key that only the phrase gives. The mailbox's own key signs it, and the first that the swarm takes stays.
    rescue: Signed<PublicKey>,
    /// The rescue key signs it, and the first stays.
    employer: Option<Signed<Organisation>>,
    /// 0 until the phrase has made a move. The higher term wins.
    term: u64,
    /// Each is signed by the key before it. The first is signed by the rescue key, or in term 0 by the mailbox's.
    moves: Vec<Signed<Move>>,
    /// The registrar signs it, and the later wins.
    ruling: Option<Signed<Ruling>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Signed<T>(T, Signature);

/// Who may revoke a mailbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Organisation {
    /// The registrar's address.
    pub registrar: PublicKey,
    /// The mailbox whose record lists the staff.
    pub book: MailboxId,
}

/// A change of the key that the owner's devices share. It signs out every device that lacks the new one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    /// The new key.
    pub key: PublicKey,
    /// By its maker's clock.
    pub at: WallTime,
    /// The key's seed and some before it, sealed to the rescue key. That has an odd length, and claims make it even.
    pub for_phrase: Bytes,
}

impl Move {
    /// The same, with claims.
    pub fn claiming(self, claims: [Claim; CLAIMS]) -> Self {
        Self { for_phrase: [&self.for_phrase[..], &[0], claims.as_flattened()].concat().into(), ..self }
    }

    /// The sealed seeds, and the claims.
    pub fn parts(&self) -> (&[u8], &[Claim]) {
        let all = &self.for_phrase[..];
        match all.len().checked_sub(CLAIMS_BYTES).filter(|_| all.len().is_multiple_of(2)) {
            Some(end) => (&all[..end], all[end + 1..].as_chunks().0),
            None => (all, &[]),
        }
    }
}

/// The registrar's word on a mailbox.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ruling {
    /// The higher wins.
    pub serial: u64,
    /// If so, it takes no mail, and only the phrase reads what it has.
    pub is_revoked: bool,
}

impl Ruling {
    /// Added to the serial of a ruling that is never to be undone.
    pub const FOR_GOOD: u64 = 1 << 63;

    /// By the registrar's clock. Earlier programs left that out of one that is for good.
    pub fn made_at(self) -> WallTime {
        WallTime((self.serial % Self::FOR_GOOD).checked_mul(1000).unwrap_or(0))
    }
}

/// Orders the keys that one mailbox has had. The default is that of its own key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rank {
    term: u64,
    moves: u8,
}

impl Lock {
    /// A first lock, which changes nothing but that the `rescue` key has the last word from now on.
    pub fn pinned(owner: &SigningKey, rescue: PublicKey) -> Self {
        let rescue = Signed::new(owner, PIN, &MailboxId(owner.public()), rescue);
        Self { rescue, employer: None, term: 0, moves: Vec::new(), ruling: None }
    }

    /// The same, under an organisation.
    pub fn employed(self, mailbox: &MailboxId, rescue: &SigningKey, by: Organisation) -> Self {
        Self { employer: Some(Signed::new(rescue, EMPLOYER, mailbox, by)), ..self }
    }

    /// The same after a move by the `key` in force, unless the term is full.
    pub fn moved(mut self, mailbox: &MailboxId, key: &SigningKey, next: Move) -> Option<Self> {
        self.moves.push(Signed::new(key, MOVE, &(mailbox, self.term, self.moves.len()), next));
        (self.moves.len() <= MOVES_MAX).then_some(self)
    }

    /// The same after a move by the phrase. Its term is taken from the clock, so that it also beats any that a swarm has lost.
    pub fn rescued(self, mailbox: &MailboxId, rescue: &SigningKey, next: Move) -> Self {
        let term = (next.at.0 / 1000).max(self.term.saturating_add(1));
        Self { term, moves: vec![Signed::new(rescue, MOVE, &(mailbox, term, 0_usize), next)], ..self }
    }

    /// The same with the `registrar`'s ruling.
    pub fn ruled(self, mailbox: &MailboxId, registrar: &SigningKey, ruling: Ruling) -> Self {
        Self { ruling: Some(Signed::new(registrar, RULING, mailbox, ruling)), ..self }
    }

    /// The key that only the phrase gives.
    pub fn rescue(&self) -> PublicKey {
        self.rescue.0
    }

    /// Who may revoke it.
    pub fn employer(&self) -> Option<Organisation> {
        self.employer.as_ref().map(|signed| signed.0)
    }

    /// The moves of this term, in order.
    pub fn moves(&self) -> impl DoubleEndedIterator<Item = &Move> {
        self.moves.iter().map(|signed| &signed.0)
    }

    /// The place of the last.
    pub fn rank(&self) -> Rank {
        Rank { term: self.term, moves: self.moves.len() as u8 }
    }

    /// The key that the owner's devices share.
    pub fn key(&self, mailbox: &MailboxId) -> PublicKey {
        self.moves().next_back().map_or(mailbox.0, |last| last.key)
    }

    /// The registrar's last word.
    pub fn ruling(&self) -> Ruling {
        self.ruling.as_ref().map(|signed| signed.0).unwrap_or_default()
    }

    /// The key that may fetch.
    pub fn reader(&self, mailbox: &MailboxId) -> PublicKey {
        if self.ruling().is_revoked { self.rescue() } else { self.key(mailbox) }
    }

    /// Whether it shuts anybody out.
    pub fn shuts_out(&self) -> bool {
        !self.moves.is_empty() || self.ruling().is_revoked
    }

    /// Whether it is within the limits. This checks no signature.
    pub fn fits(&self) -> bool {
        self.moves.len() <= MOVES_MAX
            && (self.term == 0 || !self.moves.is_empty())
            && self.moves().all(|one| one.for_phrase.len() <= FOR_PHRASE_BYTES_MAX)
    }

    /// Whether every part is signed by whom it must be.
    pub fn is_authentic(&self, mailbox: &MailboxId) -> bool {
        let first = if self.term == 0 { mailbox.0 } else { self.rescue() };
        let follow = |key: PublicKey, (place, next): (usize, &Signed<Move>)| {
            let is_usable = next.0.key.point().is_some();
            (is_usable && next.is_by(&key, MOVE, &(mailbox, self.term, place))).then_some(next.0.key)
        };
        self.fits()
            && self.rescue.is_by(&mailbox.0, PIN, mailbox)
            && self.employer.as_ref().is_none_or(|signed| signed.is_by(&self.rescue(), EMPLOYER, mailbox))
            && self.moves.iter().enumerate().try_fold(first, follow).is_some()
            && self.ruling.as_ref().is_none_or(|signed| {
                self.employer().is_some_and(|by| signed.is_by(&by.registrar, RULING, mailbox))
            })
    }

    /// What a swarm that has this lock makes of an authentic `offer`. Where the two are rivals, this one stays.
    pub fn merged(&self, offer: &Self) -> Self {
        let mut next = self.clone();
        if offer.rescue() != self.rescue() {
            return next;
        }
        next.employer = next.employer.or_else(|| offer.employer.clone());
        if offer.employer() == next.employer() && offer.ruling() > self.ruling() {
            next.ruling.clone_from(&offer.ruling);
        }
        if offer.term > self.term || offer.term == self.term && offer.moves.starts_with(&self.moves) {
            (next.term, next.moves) = (offer.term, offer.moves.clone());
        }
        next
    }

    /// The lock that `record` is, if any. Check [`Lock::is_authentic`] unless it comes from the swarm's own log.
    pub fn of(record: &SignedRecord) -> Option<Self> {
        record.has_extra(LOCK_EXTRA).then(|| codec::decode_versioned(VERSION, &record.record.body).ok())?
    }

    /// It, as record `number`. No admin signs that, since its parts are signed.
    pub(crate) fn record(
        &self,
        mailbox: &MailboxId,
        number: u32,
        dates: &Dates,
        postmark: Option<Postmark>,
    ) -> SignedRecord {
        let mut extras = vec![(LOCK_EXTRA, codec::encode(dates).into())];
        extras.extend(postmark.map(|postmark| (POSTMARK_EXTRA, codec::encode(&postmark).into())));
        SignedRecord::unsigned(Record {
            number,
            reader: self.reader(mailbox),
            poster: self.ruling().is_revoked.then_some(NOBODY),
            sums: Slots::default().hash(SUMS),
            body: codec::encode_versioned(VERSION, self).into(),
            extras,
        })
    }
}

impl<T: Serialize> Signed<T> {
    fn new(key: &SigningKey, purpose: &'static str, place: &impl Serialize, value: T) -> Self {
        let signature = key.sign(purpose, &codec::encode(&(place, &value)));
        Self(value, signature)
    }

    fn is_by(&self, key: &PublicKey, purpose: &'static str, place: &impl Serialize) -> bool {
        key.verify(purpose, &codec::encode(&(place, &self.0)), &self.1).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::dates::Offered;
    use crate::held::{Held, RecordError};
    use crate::record::SLOT_BYTES_MAX;

    const OWNER: u8 = 1;
    const RESCUE: u8 = 2;
    const REGISTRAR: u8 = 3;

    fn key(seed: u8) -> SigningKey {
        SigningKey::from_seed([seed; 32])
    }

    fn mailbox() -> MailboxId {
        MailboxId(key(OWNER).public())
    }

    fn under(registrar: u8) -> Organisation {
        Organisation { registrar: key(registrar).public(), book: MailboxId(key(4).public()) }
    }

    fn enrolled() -> Lock {
        Lock::pinned(&key(OWNER), key(RESCUE).public()).employed(&mailbox(), &key(RESCUE), under(REGISTRAR))
    }

    fn to(seed: u8) -> Move {
        let for_phrase = vec![0; FOR_PHRASE_BYTES_MAX].into();
        Move { key: key(seed).public(), at: WallTime(5000), for_phrase }
    }

    fn moved(lock: Lock, by: u8, seed: u8) -> Lock {
        lock.moved(&mailbox(), &key(by), to(seed)).unwrap()
    }

    fn ruled(lock: Lock, by: u8, serial: u64, is_revoked: bool) -> Lock {
        lock.ruled(&mailbox(), &key(by), Ruling { serial, is_revoked })
    }

    fn reader_after(offers: &[&Lock]) -> PublicKey {
        let offer =
            |held: Held, offer: &&Lock| match held.put_for(&mailbox(), offer, Offered::default()).unwrap() {
                Some(put) => held.followed_by(put.record, []),
                None => held,
            };
        offers.iter().fold(Held::default(), offer).reader(&mailbox())
    }

    #[test]
    fn the_first_device_to_move_wins_and_the_phrase_beats_it_in_either_order() {
        let (thief, owner) = (moved(enrolled(), OWNER, 10), moved(enrolled(), OWNER, 11));
        assert_eq!(reader_after(&[&thief, &owner, &moved(owner.clone(), 11, 12)]), key(10).public());
        let (rescued, thief) = (enrolled().rescued(&mailbox(), &key(RESCUE), to(20)), moved(thief, 10, 13));
        assert_eq!(reader_after(&[&thief, &rescued, &thief]), key(20).public());
        assert_eq!(reader_after(&[&rescued, &thief, &enrolled()]), key(20).public());
    }

    #[test]
    fn a_devices_key_cannot_replace_the_phrase_or_the_organisation() {
        let own = Lock::pinned(&key(OWNER), key(9).public()).employed(&mailbox(), &key(9), under(9));
        let own = ruled(own.rescued(&mailbox(), &key(9), to(10)), 9, 7, true);
        assert!(own.is_authentic(&mailbox()) && enrolled().merged(&own) == enrolled());
        // Nor can the phrase choose another registrar, who would let its owner back in.
        let revoked = ruled(enrolled(), REGISTRAR, 1, true);
        let other = ruled(enrolled().employed(&mailbox(), &key(RESCUE), under(9)), 9, 2, false);
        assert!(other.is_authentic(&mailbox()) && revoked.merged(&other) == revoked);
    }

    #[test]
    fn a_revoked_mailbox_is_read_only_by_the_phrase_until_a_later_ruling() {
        let (revoked, thief) = (ruled(enrolled(), REGISTRAR, 5, true), moved(enrolled(), OWNER, 10));
        let [earlier, later] = [4, 6].map(|serial| ruled(enrolled(), REGISTRAR, serial, false));
        assert_eq!(reader_after(&[&revoked, &earlier, &thief]), key(RESCUE).public());
        assert_eq!(reader_after(&[&revoked, &later, &revoked]), key(OWNER).public());
    }

    #[test]
    fn no_part_counts_without_its_own_signer() {
        let unemployed = Lock::pinned(&key(OWNER), key(RESCUE).public());
        for forged in [
            Lock::pinned(&key(9), key(RESCUE).public()),
            unemployed.clone().employed(&mailbox(), &key(OWNER), under(REGISTRAR)),
            moved(enrolled(), 9, 10),
            moved(moved(enrolled(), OWNER, 10), OWNER, 11),
            enrolled().rescued(&mailbox(), &key(OWNER), to(10)),
            ruled(enrolled(), RESCUE, 1, false),
            ruled(unemployed, REGISTRAR, 1, true),
        ] {
            assert_eq!(
                Held::default().put_for(&mailbox(), &forged, Offered::default()),
                Err(RecordError::Forged)
            );
        }
    }

    #[test]
    fn a_full_term_fits_a_record() {
        let full =
            (0..MOVES_MAX as u8).fold(enrolled(), |lock, step| moved(lock, OWNER + step, OWNER + step + 1));
        let full = ruled(full, REGISTRAR, u64::MAX, true);
        assert!(full.is_authentic(&mailbox()) && codec::encoded_len(&full) < SLOT_BYTES_MAX - 1000);
        assert_eq!(full.moved(&mailbox(), &key(OWNER + MOVES_MAX as u8), to(99)), None);
    }
}
