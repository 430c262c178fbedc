//! When people were revoked or signed devices out, by their locks. [`super::trust`] judges their letters by these dates.

use serde::{Deserialize, Serialize};
use swarmpost_base::{MessageId, PublicKey, WallTime};
use swarmpost_envelope::Address;
use swarmpost_store::Record;
use swarmpost_wire::dates::{Dates, Offered};
use swarmpost_wire::lock::{Lock, Rank, Ruling};

use super::Staff;
use crate::Result;
use crate::letters::take::short_hash;
use crate::table::{Kind, Table};

const DATES: Table<Dated> = Table::new(Kind::Dates);
/// Those who have written to this device, and whose locks have yet to show what the book says of them.
const UNDATED: Table<Address> = Table::new(Kind::Undated);
/// Those of them whose lock was read too soon, with how often. The book can have a revocation before the lock does.
const AWAITED: Table<(Address, u8)> = Table::new(Kind::AwaitedDate);
/// After so many, the lock is read only whenever the book is.
const VAIN_LOOKS_MAX: u8 = 12;
/// Within each sender: their letters under a key that is not known, each with whether their lock has been asked for since.
pub(super) const NEW_KEYS: Table<(MessageId, bool)> = Table::new(Kind::NewKeys);

/// A lock's dates, and how far it had come.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Dated {
    rank: Rank,
    ruling: Ruling,
    pub(super) dates: Dates,
}

impl Dated {
    pub fn is_revoked(&self) -> bool {
        self.ruling.is_revoked && self.dates.revoked.is_some()
    }
}

impl Staff<'_> {
    /// By their lock. After a reinstatement it holds until a sign-out that came between has been dated.
    pub(crate) fn revoked_since(self, person: &Address) -> Result<Option<WallTime>> {
        let Some(since) = self.dated(person)?.dates.revoked else { return Ok(None) };
        let holds =
            self.has_revoked(person)? || !self.is_dated(person)? || self.is_revoked_unlisted(person)?;
        Ok(holds.then_some(since))
    }

    /// Whether a backup or another device has said that they are revoked, and this device has yet to get the book.
    pub(crate) fn is_revoked_unlisted(self, person: &Address) -> Result<bool> {
        Ok(self.dated(person)?.is_revoked()
            && self.person_at(person)?.is_none()
            && (self.0.summary()?.last_sync.is_none() || self.is_book_coming()?))
    }

    /// Hears of a new message. Its sender's lock is fetched if its name depends on that.
    pub(crate) fn note_letter(self, record: &Record, endorser: Option<PublicKey>) -> Result<()> {
        let from = Address(record.from);
        self.note_writer(&from)?;
        self.check_without_book(from)?;
        self.0.groups().note_contacts_letter(from)?;
        let lacks_key = self.0.locks().moves(&from)?.latest().is_some_and(|(_, key)| endorser != Some(key));
        // It may have overtaken word of its sender's next sign-out.
        if lacks_key && endorser.is_some() && self.endorser_of(record)?.is_none() {
            let is_open = self.0.locks().is_open(&from)?;
            NEW_KEYS.within(self.0, from.as_bytes()).put(self.0, &record.id.0, &(record.id, !is_open))?;
            if !is_open {
                self.0.locks().look(from)?;
            }
        }
        if lacks_key || self.has_revoked(&from)? { self.want_dates(from) } else { Ok(()) }
    }

    /// Hears that a person's lock has been read. It is read again for the letters that came after it was asked for.
    pub(crate) fn review_new_keys(self, person: Address) -> Result<()> {
        let (tx, letters) = (self.0, NEW_KEYS.within(self.0, person.as_bytes()));
        letters.all(tx)?.into_iter().try_for_each(|(id, is_asked)| {
            match is_asked || self.endorser_of_letter(person, id)?.is_some() {
                true => letters.remove(tx, &id.0),
                false => letters.put(tx, &id.0, &(id, true)).and_then(|()| tx.locks().look(person)),
            }
        })
    }

    pub(crate) fn want_dates_of_writer(self, from: Address) -> Result<()> {
        self.note_writer(&from).and_then(|()| self.want_dates(from))
    }

    pub(crate) fn note_writer(self, from: &Address) -> Result<()> {
        if self.has_written(from)? { Ok(()) } else { Ok(self.0.db.seen().add(&writer(from), None)?) }
    }

    /// Has the lock of somebody who has moved or been revoked fetched, if they have written to this device.
    pub(crate) fn want_dates(self, person: Address) -> Result<()> {
        if !self.has_written(&person)? || self.is_dated(&person)? {
            return UNDATED.remove(self.0, person.as_bytes());
        }
        UNDATED.put(self.0, person.as_bytes(), &person)?;
        if self.0.locks().is_open(&person)? { Ok(()) } else { self.0.locks().look(person) }
    }

    pub(crate) fn is_being_dated(self, person: &Address) -> Result<bool> {
        let is_asked = self.0.locks().is_open(person)? || AWAITED.get(self.0, person.as_bytes())?.is_some();
        Ok(is_asked && !self.is_dated(person)?)
    }

    /// Hears that a lock has been read. Returns whether it lacks a revocation, and is to be read again soon.
    pub(crate) fn note_look(self, person: Address) -> Result<bool> {
        let (tx, subject) = (self.0, person.as_bytes());
        if person == tx.identity().address()
            || UNDATED.get(tx, subject)?.is_none()
            || !self.has_revoked(&person)?
            || self.is_dated(&person)?
        {
            return AWAITED.remove(tx, subject).map(|()| false);
        }
        let looks = AWAITED.get(tx, subject)?.map_or(1, |(_, looks)| looks.saturating_add(1));
        AWAITED.put(tx, subject, &(person, looks)).map(|()| looks < VAIN_LOOKS_MAX)
    }

    /// Those whose locks are to be read again. They do not count as open, so nothing else waits for them.
    pub(crate) fn awaited(self) -> Result<Vec<Address>> {
        let all = AWAITED.all(self.0)?.into_iter();
        Ok(all.filter(|(_, looks)| *looks < VAIN_LOOKS_MAX).map(|(person, _)| person).collect())
    }

    pub(super) fn want_dates_again(self) -> Result<()> {
        UNDATED.all(self.0)?.into_iter().try_for_each(|person| self.want_dates(person))
    }

    /// Takes the dates of the `lock` that a swarm has. One that was put back has rougher ones, so the first heard stay.
    pub(crate) fn hear_dates(self, person: &Address, lock: &Lock, dates: Option<Dates>) -> Result<()> {
        let (old, rank, ruling) = (self.dated(person)?, lock.rank(), lock.ruling());
        let claimed = || Dates::default().with(lock, Offered { at: self.0.wall(), by: None });
        let mut dates = dates.unwrap_or_else(claimed);
        if rank <= old.rank && ruling <= old.ruling {
            return Ok(());
        } else if rank <= old.rank {
            dates.keys = old.dates.keys;
        } else if ruling <= old.ruling {
            dates.revoked = old.dates.revoked;
        }
        let new = Dated { rank: rank.max(old.rank), ruling: ruling.max(old.ruling), dates };
        DATES.put(self.0, person.as_bytes(), &new)
    }

    pub(crate) fn is_dated(self, person: &Address) -> Result<bool> {
        let (dated, moved) = (self.dated(person)?, self.0.locks().moves(person)?.latest());
        let ruling = self.person_at(person)?.map(|it| it.entry.ruling_for(person)).filter(|it| it.is_revoked);
        Ok(ruling <= Some(dated.ruling) && moved.is_none_or(|(rank, _)| rank <= dated.rank))
    }

    /// For a store that has no book yet. The lock that was last read may be behind the book, either way. The ruling is
    /// then the lowest, so that the lock is read again.
    pub(crate) fn dated_to_carry(self, person: &Address) -> Result<Dated> {
        let mut dated = self.dated(person)?;
        if self.vouches_for(person)? && dated.ruling.is_revoked {
            dated.ruling = Ruling::default();
        } else if self.has_revoked(person)? && !dated.is_revoked() {
            dated.ruling = Ruling { serial: 0, is_revoked: true };
            dated.dates.revoked.get_or_insert(WallTime(0));
        }
        Ok(dated)
    }

    /// Takes the dates that another of the worker's stores had, unless this one has its own.
    pub(crate) fn take_dated(self, person: &Address, dated: &Dated) -> Result<()> {
        DATES
            .get(self.0, person.as_bytes())?
            .map_or_else(|| DATES.put(self.0, person.as_bytes(), dated), |_| Ok(()))
    }

    pub(crate) fn dated(self, person: &Address) -> Result<Dated> {
        Ok(DATES.get(self.0, person.as_bytes())?.unwrap_or_default())
    }

    fn has_written(self, person: &Address) -> Result<bool> {
        Ok(self.0.db.seen().has_sender(&person.0)? || self.0.db.seen().contains(&writer(person))?)
    }
}

/// What `seen` knows a sender by before the cursor has passed any of their mail.
fn writer(from: &Address) -> [u8; 16] {
    short_hash(from.as_bytes(), b"has written")
}
