//! After a loss or an expiry, a device sends again what stands now, and not what it once sent.

use swarmpost_base::PublicKey;
use swarmpost_envelope::Packed;
use swarmpost_store::{Listed, Loss, Phase, Record};

use super::lists::Revision;
use super::subject::{RIVALS_MAX, Subject};
use super::{Stands, Version, has_file};
use crate::letters::delivery::Reach;
use crate::table::{Kind, Place, Table};
use crate::{Error, Result, Row, Tx};

/// At the place of each message that a loss has taken a version of: its row.
const WENT_AGAIN: Table<Row> = Table::new(Kind::WentAgain);

impl Subject {
    /// Queues one of the worker's revisions again, under its own ID. Returns whether that could be done.
    fn send_again(&self, tx: &Tx, revision: Revision) -> Result<bool> {
        let Some(row) = self.row(tx, revision.letter.id)? else { return Ok(false) };
        let repeat = || {
            let message = tx.content(row)?;
            self.post(tx, &Packed::new(&message)?, message, Some(revision.letter.id))
        };
        match tx.unless_rejected(repeat) {
            // One damaged version must not hold up the other lost mail.
            Err(Error::Damaged(_)) => Ok(false),
            queued => Ok(queued?.is_some()),
        }
    }

    /// Sends again the lost words that were left out for a revision which will now never go.
    fn resend_uncovered(&self, tx: &Tx) -> Result<()> {
        for row in self.rows(tx, &self.all(tx, None)?)? {
            if !tx.db.stubs().is_lost(row)? {
                continue;
            }
            let Listed { phase, record, .. } = tx.listed(row)?;
            if phase != Phase::Done || tx.what_stands(&self.conversation, &record)?.is_void() {
                continue;
            }
            if tx.can_be_sent(row, &record)? && tx.prepare_revised(&self.conversation, &record)? {
                tx.resend(row)?;
            } else {
                tx.db.deliveries().note_saved(row)?;
                tx.db.messages().lose(row, Loss::GivenUp)?;
            }
        }
        Ok(())
    }
}

impl Tx<'_> {
    /// Readies a lost letter of the worker's to go again, and returns whether it may. Only a file outlives its words,
    /// and it must not come back without their correction.
    pub(crate) fn prepare_revised(&self, conversation: &PublicKey, record: &Record) -> Result<bool> {
        let version = Version::of(*conversation, record);
        if let Some(row) = self.find(conversation, record.id, true)? {
            WENT_AGAIN.put_at(self, version.subject.place_of_id(self, version.subject.first.id), &row)?;
        }
        let Some(last) = version.successor(self, Reach::OnItsWay)? else {
            return Ok(version.successor(self, Reach::Perhaps)?.is_none_or(|it| !it.is_withdrawal));
        };
        let here = version.subject.row(self, last.letter.id)?.map_or(Ok(None), |row| self.intact(row))?;
        // A copy of another device's letter is in that device's custody, which may never connect again.
        let follows =
            here.map(|it| it.device) == Some(self.device()?) || version.subject.send_again(self, last)?;
        Ok(follows && Stands::under(Some(last), has_file(record)) == Stands::FileOnly)
    }

    /// Queues the correction that stands in a letter's place again. Returns whether there is one to queue.
    pub(crate) fn repeat_correction(&self, conversation: &PublicKey, record: &Record) -> Result<bool> {
        let version = Version::of(*conversation, record);
        let last = version.successor(self, Reach::OnItsWay)?.filter(|last| !last.is_withdrawal);
        last.map_or(Ok(false), |last| version.subject.send_again(self, last))
    }

    /// Hears that the worker has cancelled a letter.
    pub(crate) fn review_cancelled(&self, row: Row) -> Result<()> {
        let listed = self.listed(row)?;
        let version = Version::of(listed.conversation, &listed.record);
        if version.repeats.is_some() && self.is_hidden(row)? {
            version.unlist(self)?;
        }
        version.revision.map_or(Ok(()), |_| version.subject.resend_uncovered(self))
    }

    /// Hears from the list that the message at a place is withdrawn.
    ///
    /// If this device has sent it again since, that letter may be lost too, and it has no copy. So it writes its own.
    pub(super) fn follow_listed_withdrawal(&self, place: Place) -> Result<()> {
        let Some(row) = WENT_AGAIN.get_at(self, place)? else { return Ok(()) };
        let Some((conversation, record)) = self.db.messages().conversation(row)?.zip(self.intact(row)?)
        else {
            return Ok(());
        };
        let version = Version::of(conversation, &record);
        // After a repair, the row may be another's.
        let is_it = version.subject.place_of_id(self, version.subject.first.id).0 == place.0;
        let last = version.subject.standing(self, &version.subject.all(self, None)?, Reach::OnItsWay)?;
        if is_it && last.is_some_and(Revision::is_bare) {
            self.unless_rejected(|| self.withdraw(row))?;
        }
        Ok(())
    }

    /// Hears of a revision that another of the worker's devices has saved.
    ///
    /// This one may have sent the old words again since, after a loss that took the revision too.
    pub(super) fn follow_others_revision(&self, news: &Version) -> Result<()> {
        let (subject, mut is_owed) = (&news.subject, false);
        let all = subject.all(self, None)?;
        let Some(last) = subject.standing(self, &all, Reach::Saved)?.filter(|it| it.letter.id == news.id)
        else {
            return Ok(());
        };
        for row in subject.rows(self, &all[all.len().saturating_sub(RIVALS_MAX)..])? {
            let Some(old) = self.intact(row)?.filter(|it| it.to.is_some() && it.id != news.id) else {
                continue;
            };
            let is_lost = self.db.outbox().get(row)?.is_some_and(|queued| queued.place < 0);
            let went_later =
                news.saved_at.is_some() && old.saved_at > news.saved_at && self.stub_of(row)?.is_some();
            is_owed |= is_lost || went_later;
            if last.is_withdrawal || is_lost && !has_file(&old) {
                self.call_back(row)?;
            }
        }
        if is_owed { subject.send_again(self, last).map(drop) } else { Ok(()) }
    }
}
