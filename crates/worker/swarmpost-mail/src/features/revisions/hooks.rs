//! What revisions hear of letters, and how they reach another store.

use serde::{Deserialize, Serialize};
use swarmpost_base::PublicKey;
use swarmpost_store::{Mailbox, Record};
use swarmpost_wire::mail::Page;

use super::Version;
use super::lists::{LATEST, Revision};
use super::subject::Subject;
use crate::letters::delivery::Reach;
use crate::letters::hooks::{Feature, FeatureState};
use crate::letters::take::{Letter, Via};
use crate::table::{self, Place};
use crate::{MessageRef, Result, Row, Tx};

/// A revision on its way to another store.
#[derive(Serialize, Deserialize)]
pub(crate) struct Carried {
    conversation: PublicKey,
    first: MessageRef,
    revision: Revision,
    endorser: Option<PublicKey>,
}

impl Tx<'_> {
    /// What another store needs to know that a letter no longer stands, since it may never get the revision.
    fn revision_to_carry(&self, conversation: &PublicKey, record: &Record) -> Result<Option<Carried>> {
        let version = Version::of(*conversation, record);
        let Some(revision) = version.successor(self, Reach::Saved)? else { return Ok(None) };
        let first = version.subject.first;
        let endorser = revision.letter.endorser(self, first.author)?;
        Ok(Some(Carried { conversation: *conversation, first, revision, endorser }))
    }

    pub(crate) fn take_revision(
        &self,
        Carried { conversation, first, revision, endorser }: Carried,
    ) -> Result<()> {
        revision.letter.adopt(self, first.author, endorser)?;
        Subject { conversation, first, label: None }.add(self, revision)
    }

    /// The first `limit` places after one, of the messages that have revisions.
    pub(crate) fn revised_after(&self, place: Option<Place>, limit: u32) -> Result<Vec<Place>> {
        LATEST.places_after(self, place, limit)
    }

    /// The worker's own revisions of a message whose letters have been deleted. Without them a restored device would
    /// take its first words for its last.
    pub(crate) fn deleted_revisions(&self, place: Place) -> Result<Vec<Revision>> {
        let mut deleted = Vec::new();
        for revision in LATEST.get_at(self, place)?.unwrap_or_default() {
            if revision.letter.is_own() && !self.db.carrying().has_outgoing(revision.letter.id)? {
                deleted.push(revision);
            }
        }
        Ok(deleted)
    }
}

pub(crate) struct Hooks;

impl Feature for Hooks {
    fn taken(&self, tx: &Tx, _: Row, Letter { conversation, record }: &Letter, _: Via) -> Result<()> {
        let version = Version::of(*conversation, record);
        let Some(revision) = version.revision else { return Ok(()) };
        if version.note(tx, record)? {
            return Ok(());
        }
        // The file is only held, since the withdrawal may yet prove to be a thief's.
        for row in if revision.is_withdrawal { version.subject.copies(tx)? } else { Vec::new() } {
            tx.hold_if_withdrawn(row)?;
        }
        if record.from == tx.identity().address().0 { tx.follow_others_revision(&version) } else { Ok(()) }
    }

    /// News of a theft comes by many ways.
    fn reached_end(&self, tx: &Tx, mailbox: &Mailbox, _: &Page) -> Result<()> {
        if mailbox.name == tx.identity().mailbox() { tx.review_withheld() } else { Ok(()) }
    }

    fn written(&self, tx: &Tx, _: Row, conversation: &PublicKey, record: &Record) -> Result<()> {
        self.mended(tx, conversation, record)
    }

    fn dated(&self, tx: &Tx, row: Row, conversation: &PublicKey, record: &Record) -> Result<()> {
        let version = Version::of(*conversation, record);
        version.hide_if_needless(tx, row, record)?;
        version.list_if_withdrawal(tx)
    }

    fn mended(&self, tx: &Tx, conversation: &PublicKey, record: &Record) -> Result<()> {
        Version::of(*conversation, record).list(tx, record)
    }

    fn carried(
        &self,
        tx: &Tx,
        conversation: &PublicKey,
        letter: Option<&Record>,
    ) -> Result<Option<FeatureState>> {
        let revision = letter.map_or(Ok(None), |record| tx.revision_to_carry(conversation, record))?;
        Ok(revision.map(|it| FeatureState::new(table::Kind::Revisions, &it)))
    }

    fn take_carried(&self, tx: &Tx, state: &FeatureState) -> Result<()> {
        state.of(table::Kind::Revisions).map_or(Ok(()), |revision| tx.take_revision(revision))
    }

    /// Only its row shows a version's timer, how far it has come, and what it revises.
    fn deleting(&self, tx: &Tx, row: Row, conversation: &PublicKey, record: &Record) -> Result<()> {
        let version = Version::of(*conversation, record);
        if record.from == tx.identity().address().0 && version.revision.is_some() && !tx.is_hidden(row)? {
            // A repeat has the same words.
            tx.delete_hidden_revisions(&version)?;
        }
        if record.to.is_none() {
            return Ok(());
        }
        if let Some(seconds) = tx.timers().of(row, record.id)? {
            tx.remember_timer(row, conversation, record, seconds)?;
        }
        let Version { subject, revision, .. } = &version;
        if revision.is_none() && subject.label.is_none() {
            return Ok(());
        }
        let is_unconfirmed = tx.reach_of(row)? < Reach::Saved;
        let revises = revision.map(|_| (subject.first.id, subject.label.is_some()));
        tx.remember_meaning(row, conversation, record)?;
        tx.amend_meaning(conversation, record.id, |it| {
            (it.is_unconfirmed, it.revises) = (is_unconfirmed, revises)
        })?;
        if revision.is_some() && is_unconfirmed {
            tx.cancel(row)?;
            if tx.reach_of(row)? == Reach::Never {
                version.unlist(tx)?;
            }
            tx.review_cancelled(row)?;
        }
        Ok(())
    }
}
