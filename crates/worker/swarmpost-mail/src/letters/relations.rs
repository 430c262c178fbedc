//! Letters about other letters. Each names the other by its author and ID, and the two are joined when they are read.
//! So it makes no difference which arrives first, or by which way.

use swarmpost_base::{MailboxId, PublicKey};
use swarmpost_store::{Listed, Record, Time};

use crate::letters::stored;
use crate::letters::take::Letter;
use crate::{Entry, MessageRef, Result, Row, Tx};

impl Tx<'_> {
    /// The letters of any kind that are about this one, in the order of display. [`Tx::row_of`] leads the other way.
    ///
    /// Anybody in the conversation can write one, so look at its author before you let it change anything.
    pub fn letters_about(&self, row: Row) -> Result<Vec<Entry>> {
        let Listed { conversation, record, .. } = self.listed(row)?;
        let rows = self.db.relations().about(&conversation, (record.from, record.id))?;
        rows.into_iter().map(|row| self.entry(row)).collect()
    }

    /// Whether a letter has no line in its conversation.
    pub fn is_hidden(&self, row: Row) -> Result<bool> {
        Ok(self.db.relations().is_hidden(row)?)
    }

    pub(crate) fn add_letter(
        &self,
        row: Row,
        time: Time,
        conversation: &PublicKey,
        record: &Record,
    ) -> Result<()> {
        self.db.messages().add(row, time, conversation, record)?;
        self.relate(row, conversation, record)
    }

    pub(crate) fn relate(&self, row: Row, conversation: &PublicKey, record: &Record) -> Result<()> {
        Ok(self.db.relations().add(
            row,
            conversation,
            !stored::rules(record).is_shown,
            record.purpose.about,
        )?)
    }

    /// The row of the letter that a hidden one is about, if that is here. The hidden one then lasts as long as it does.
    pub(crate) fn subject_of_hidden(&self, conversation: &PublicKey, record: &Record) -> Result<Option<Row>> {
        let about = stored::blank(record.purpose).about.filter(|_| !stored::rules(record).is_shown);
        let row = about.map_or(Ok(None), |about| self.row_of(conversation, about))?;
        // Two hidden letters could otherwise keep each other for good.
        row.map_or(Ok(None), |row| Ok((!self.is_hidden(row)?).then_some(row)))
    }

    /// Nobody can see or delete a hidden letter, so it stays only if the letter that it is about is here, or may yet come.
    /// Nor does a letter stay that says only what is shown already.
    pub(crate) fn is_worth_keeping(&self, Letter { conversation, record }: &Letter) -> Result<bool> {
        let rules = stored::rules(record);
        Ok(match stored::blank(record.purpose).about {
            Some(_) if self.gate().says_nothing_new(conversation, record)? => false,
            _ if rules.is_shown || !rules.is_kept => rules.is_kept,
            _ if self.subject_of_hidden(conversation, record)?.is_some() => true,
            Some(about) => {
                !self.gate().is_request(conversation)?
                    && !self.has_had(conversation, &record.mailbox, about)?
            }
            None => false,
        })
    }

    pub(crate) fn has_had(
        &self,
        conversation: &PublicKey,
        mailbox: &MailboxId,
        letter: MessageRef,
    ) -> Result<bool> {
        let is_own = letter.author == self.identity().address();
        Ok(is_own && self.meaning(conversation, letter.id)?.is_some()
            || !self.first_sight(mailbox, letter.id)?
            || !self.first_sight(&self.identity().mailbox(), letter.id)?)
    }

    /// Deletes the hidden letters about one that has been deleted. One that is in the outbox is still owed to its readers.
    pub(crate) fn delete_hidden_about(&self, conversation: &PublicKey, record: &Record) -> Result<()> {
        for row in self.db.relations().hidden_about(conversation, (record.from, record.id))? {
            self.delete_unless_unsent(row)?;
        }
        Ok(())
    }
}
