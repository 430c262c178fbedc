//! Whether a letter bears its author's name. That depends on when its swarm saved it, and never on when it was fetched.
//!
//! The evidence is stored, and the verdict is reached each time that it is needed, since news of a theft can come later.

use serde::{Deserialize, Serialize};
use swarmpost_base::{MessageId, PublicKey, WallTime};
use swarmpost_envelope::Address;
use swarmpost_store::Record;

use super::Staff;
use super::doubts::NEW_KEYS;
use crate::letters::take::short_hash;
use crate::table::{Kind, Table};
use crate::{Result, Row};

/// What is known of who wrote a letter, besides its signature.
#[derive(Clone, Copy)]
struct Evidence<'a> {
    /// When its swarm saved it. Without that, it is judged as if it had been saved just now.
    saved_at: Option<WallTime>,
    /// The keys that vouch for it. A device that was signed out lacks the latest.
    endorsers: &'a [PublicKey],
}

/// What had befallen a letter's author by then, as far as this device knows. Both can hold.
struct Trust {
    is_revoked: bool,
    is_signed_out: bool,
}

/// Why a message does not bear its sender's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Doubt {
    /// It was saved after the organisation had revoked that address.
    Revoked,
    /// It was saved after its sender had signed devices out, and from one of those. It may have been written before.
    SignedOut,
    /// One of those has befallen its sender, and this device is still asking whether the message was saved before.
    Unchecked,
}

impl Staff<'_> {
    /// The one judgement. The others here only gather evidence for it, and say whether news is still on its way.
    fn trust(self, author: &Address, Evidence { saved_at, endorsers }: Evidence) -> Result<Trust> {
        let (dates, moves) = (self.dated(author)?.dates, self.0.locks().moves(author)?);
        let in_force = match saved_at {
            Some(saved) => moves.endorsers(&dates, saved),
            None => Vec::from_iter(moves.latest().map(|(_, key)| key)),
        };
        Ok(Trust {
            is_revoked: self.has_revoked(author)?
                && dates.revoked.zip(saved_at).is_none_or(|(since, saved)| since <= saved),
            is_signed_out: !in_force.is_empty() && !in_force.iter().any(|key| endorsers.contains(key)),
        })
    }

    /// Why a message that was `saved` then should not bear its sender's name. It may have been deleted.
    pub(crate) fn doubt(self, from: &Address, id: MessageId, saved: WallTime) -> Result<Option<Doubt>> {
        let (moves, dates) = (self.0.locks().moves(from)?, self.dated(from)?.dates);
        let endorsers = &self.endorsers_among(*from, id, moves.endorsers(&dates, saved))?;
        let evidence = Evidence { saved_at: Some(saved), endorsers };
        let has_new_key =
            || NEW_KEYS.within(self.0, from.as_bytes()).get(self.0, &id.0).map(|it| it.is_some());
        Ok(match self.trust(from, evidence)? {
            Trust { is_revoked: false, is_signed_out: false } => {
                self.0.courier().awaits_lock(from, saved)?.then_some(Doubt::Unchecked)
            }
            _ if self.is_being_dated(from)? => Some(Doubt::Unchecked),
            Trust { is_revoked: true, .. } => Some(Doubt::Revoked),
            _ if has_new_key()? => Some(Doubt::Unchecked),
            _ => Some(Doubt::SignedOut),
        })
    }

    pub(crate) fn doubts(self, record: &Record) -> Result<bool> {
        let saved = record.saved_at.unwrap_or(record.stored_at);
        Ok(self.doubt(&Address(record.from), record.id, saved)?.is_some())
    }

    /// Whether a notice that was `saved` then is from a device that had been signed out.
    pub(crate) fn was_signed_out(
        self,
        from: &Address,
        endorser: Option<PublicKey>,
        saved: WallTime,
    ) -> Result<bool> {
        Ok(self
            .trust(from, Evidence { saved_at: Some(saved), endorsers: endorser.as_slice() })?
            .is_signed_out)
    }

    /// Whether a notice is not from a device that was signed out. While its sender's lock is being read, none is known to be.
    pub(crate) fn is_endorsed(self, from: &Address, endorser: Option<PublicKey>) -> Result<bool> {
        let is_awaited = *from != self.0.identity().address() && self.0.locks().is_open(from)?;
        Ok(!is_awaited
            && !self.trust(from, Evidence { saved_at: None, endorsers: endorser.as_slice() })?.is_signed_out)
    }

    /// Adds a key to those that vouch for a stored message. Its record takes them wherever it is copied.
    pub(crate) fn note_endorser(self, row: Row, record: &Record, endorser: Option<PublicKey>) -> Result<()> {
        if let Some(key) = endorser.filter(|key| !record.endorsers.contains(key)) {
            let endorsers = [&[key], &record.endorsers[..]].concat();
            self.0.db.messages().put(row, &Record { endorsers, ..record.clone() })?;
        }
        self.note_endorsed_letter(Address(record.from), record.id, Some(row), endorser)
    }

    /// Keeps a hash of an endorsement, which outlasts its letter and names nobody.
    pub(crate) fn note_endorsed_letter(
        self,
        from: Address,
        id: MessageId,
        row: Option<Row>,
        endorser: Option<PublicKey>,
    ) -> Result<()> {
        let name = endorser.map(|key| endorsement(&from, id, &key));
        Ok(name.map_or(Ok(()), |name| self.0.db.seen().add(&name, row))?)
    }

    /// The latest key that has endorsed it, of those that its sender is known to have moved to.
    pub(crate) fn endorser_of(self, record: &Record) -> Result<Option<PublicKey>> {
        self.endorser_of_letter(Address(record.from), record.id)
    }

    pub(crate) fn endorser_of_letter(self, from: Address, id: MessageId) -> Result<Option<PublicKey>> {
        Ok(self.endorsers_among(from, id, self.0.locks().moves(&from)?.keys())?.pop())
    }

    fn endorsers_among(
        self,
        from: Address,
        id: MessageId,
        keys: impl IntoIterator<Item = PublicKey>,
    ) -> Result<Vec<PublicKey>> {
        let mut found = Vec::new();
        for key in keys {
            found.extend(self.0.db.seen().contains(&endorsement(&from, id, &key))?.then_some(key));
        }
        Ok(found)
    }

    /// Release 0.6.0 kept each sender's latest endorsers in a table. They move into the messages that they endorsed.
    pub(crate) fn adopt_endorsers(self) -> Result<()> {
        const RELEASED: Table<Vec<PublicKey>> = Table::new(Kind::Endorsers);
        let tx = self.0;
        for row in if RELEASED.is_empty(tx)? { Vec::new() } else { tx.db.messages().rows()? } {
            let Some(record) = tx.intact(row)?.filter(|it| it.to.is_none() && it.endorsers.is_empty()) else {
                continue;
            };
            let keys = RELEASED.get(tx, &record.from.0)?.unwrap_or_default();
            let endorsers = self.endorsers_among(Address(record.from), record.id, keys)?;
            if !endorsers.is_empty() {
                tx.db.messages().put(row, &Record { endorsers, ..record })?;
            }
        }
        RELEASED.clear(tx)
    }
}

/// What `seen` knows an endorsement by.
fn endorsement(from: &Address, id: MessageId, endorser: &PublicKey) -> [u8; 16] {
    short_hash(&endorser.0, &[&from.as_bytes()[..], &id.0].concat())
}
