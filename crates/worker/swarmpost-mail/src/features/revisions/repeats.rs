//! A correction or withdrawal that only says again what stands. It has no line, and no program is handed it.

use swarmpost_base::{MessageId, PublicKey};
use swarmpost_store::{Body, Record};

use super::Version;
use super::lists::Revision;
use super::subject::Subject;
use crate::features::witness::Witness;
use crate::letters::delivery::Reach;
use crate::letters::take::short_hash;
use crate::{MessageRef, Result, Row, Tx};

/// Why a letter changes nothing.
enum Needless {
    /// It is withdrawn already, or a later correction has come first.
    Overtaken,
    /// The letter with this ID has its words.
    SameAs(MessageId),
}

fn text_of(record: &Record) -> Option<&str> {
    if let Body::Chat { text, .. } = &record.body { Some(text) } else { None }
}

impl Version {
    fn why_needless(&self, tx: &Tx, record: &Record) -> Result<Option<Needless>> {
        let Some(own) = self.revision.filter(|it| it.is_withdrawal || self.repeats.is_some()) else {
            return Ok(None);
        };
        let subject = &self.subject;
        let is_certain =
            |it: Revision| Ok::<_, crate::Error>(it.letter.doubt(tx, &subject.first.author)?.is_none());
        if !is_certain(own)? || subject.reach(tx, self.id)? < Reach::Saved {
            return Ok(None);
        }
        let mut others = subject.all(tx, self.saved_at)?;
        others.retain(|it| !self.is_listed_as(*it) && !it.is_bare() && (!own.is_withdrawal || *it < own));
        let shown = match subject.standing(tx, &others, Reach::Saved)? {
            Some(last) if !is_certain(last)? => return Ok(None),
            Some(last) if last.is_withdrawal => return Ok(Some(Needless::Overtaken)),
            _ if own.is_withdrawal => return Ok(None),
            Some(last) if last.version > own.version && self.successor(tx, Reach::Saved)?.is_some() => {
                return Ok(Some(Needless::Overtaken));
            }
            last => last.map_or(subject.first.id, |last| last.letter.id),
        };
        let Some(row) = subject.row(tx, shown)? else {
            // Words that have been read and deleted do not come back. Their author deletes each repeat as they like.
            let was_read = record.to.is_none()
                && (self.repeats == Some(shown)
                    && tx.has_had(
                        &subject.conversation,
                        &record.mailbox,
                        MessageRef { id: shown, ..subject.first },
                    )?
                    || tx.db.seen().contains(&self.name_as(shown))?);
            return Ok(was_read.then_some(Needless::SameAs(shown)));
        };
        let Some(shown) = tx.intact(row)? else { return Ok(None) };
        let is_same = text_of(&shown) == text_of(record)
            && shown.is_urgent() >= record.is_urgent()
            && tx.reach_of(row)? == Reach::Saved
            && (shown.to.is_some() || !tx.staff().doubts(&shown)?);
        Ok(is_same.then_some(Needless::SameAs(shown.id)))
    }

    /// What `seen` knows by, that the letter `shown` had the words which this one repeats.
    fn name_as(&self, shown: MessageId) -> [u8; 16] {
        short_hash(
            &self.subject.conversation.0,
            &swarmpost_base::codec::encode(&("repeat", self.repeats, shown)),
        )
    }

    /// Lists a letter among its message's versions. Returns whether it is needless, and has instead only given its
    /// version to the letter that has its words.
    pub(super) fn note(&self, tx: &Tx, record: &Record) -> Result<bool> {
        let Some(own) = self.revision else { return Ok(false) };
        let Some(why) = self.why_needless(tx, record)? else {
            if self.repeats.is_some() {
                tx.db.seen().add(&self.name_as(self.id), None)?;
                self.unlist(tx)?;
            }
            return self.list(tx, record).map(|()| false);
        };
        if let Needless::SameAs(id) = why {
            self.subject.claim(tx, id, record.mailbox)?;
        }
        self.subject.edit(tx, |all| {
            all.retain(|it| !self.is_listed_as(*it));
            let Needless::SameAs(id) = why else { return };
            Revision { letter: Witness { id, saved_at: record.saved_at.or(own.letter.saved_at) }, ..own }
                .insert_into(all);
            // Its first version and its last are enough.
            let places = Vec::from_iter((0..all.len()).filter(|place| all[*place].letter.id == id));
            if let [_, between, _, ..] = places[..] {
                all.remove(between);
            }
        })?;
        Ok(true)
    }

    pub(super) fn list(&self, tx: &Tx, record: &Record) -> Result<()> {
        let Some(own) = self.revision else { return Ok(()) };
        self.subject.claim(tx, self.id, record.mailbox)?;
        self.subject.add(tx, own)
    }

    pub(super) fn unlist(&self, tx: &Tx) -> Result<()> {
        self.subject.edit(tx, |all| all.retain(|it| !self.is_listed_as(*it)))
    }

    /// A repeat that has yet to be saved is listed under the ID of the letter that it repeats.
    fn is_listed_as(&self, listed: Revision) -> bool {
        listed.letter.id == self.id
            || self.repeats.is_some()
                && listed.letter.is_own()
                && self.revision.is_some_and(|it| it.version == listed.version)
    }

    /// Takes the line from a repeat that has just been queued. The letter that it repeats stands for it.
    pub(super) fn hide_repeat(&self, tx: &Tx, row: Row) -> Result<()> {
        let Some((own, id)) = self.revision.zip(self.repeats) else { return Ok(()) };
        self.unlist(tx)?;
        self.subject.add(tx, Revision { letter: Witness { id, saved_at: None }, ..own })?;
        self.set_hidden(tx, row, true)
    }

    /// Hears that a letter of this device's has been saved. It has a line unless it is needless. The last such is kept,
    /// for the worker's other devices and in case it is lost.
    pub(super) fn hide_if_needless(&self, tx: &Tx, row: Row, record: &Record) -> Result<()> {
        if self.revision.is_none() {
            return Ok(());
        }
        let is_needless = self.note(tx, record)?;
        self.set_hidden(tx, row, false)?;
        if is_needless {
            tx.delete_hidden_revisions(self)?;
            self.set_hidden(tx, row, true)?;
        }
        Ok(())
    }

    fn set_hidden(&self, tx: &Tx, row: Row, is_hidden: bool) -> Result<()> {
        let Subject { conversation, first, .. } = &self.subject;
        Ok(tx.db.relations().add(row, conversation, is_hidden, Some((first.author.0, first.id)))?)
    }
}

impl Subject {
    /// The rows of its revisions that have no line.
    pub(super) fn hidden_rows(&self, tx: &Tx) -> Result<Vec<Row>> {
        let mut rows = Vec::new();
        for row in tx.db.relations().hidden_about(&self.conversation, (self.first.author.0, self.first.id))? {
            let revision = tx.intact(row)?.and_then(|it| Version::of(self.conversation, &it).revision);
            rows.extend(revision.map(|_| row));
        }
        Ok(rows)
    }
}

impl Tx<'_> {
    /// Whether a letter says only what its conversation shows already.
    pub(crate) fn is_needless_revision(&self, conversation: &PublicKey, record: &Record) -> Result<bool> {
        Ok(Version::of(*conversation, record).why_needless(self, record)?.is_some())
    }

    pub(super) fn delete_hidden_revisions(&self, version: &Version) -> Result<()> {
        version
            .subject
            .hidden_rows(self)?
            .into_iter()
            .try_for_each(|row| self.delete_unless_unsent(row).map(drop))
    }
}
