//! Messages stay unread until a person has had each of them in front of them.

use swarmpost_base::PublicKey;
use swarmpost_envelope::Address;

use crate::{Entry, Result, Row, Tx, social};

impl Tx<'_> {
    /// A conversation's urgent messages that are unread, oldest first. None is a stranger's, has lost its sender's name, or no longer stands.
    pub fn unread_urgent(&self, conversation: &PublicKey) -> Result<Vec<Row>> {
        self.each_unread_urgent(conversation)?.collect()
    }

    pub(crate) fn has_unread_urgent(&self, conversation: &PublicKey) -> Result<bool> {
        Ok(self.db.messages().has_unread_urgent(conversation)?
            && self.each_unread_urgent(conversation)?.next().transpose()?.is_some())
    }

    pub(crate) fn each_unread_urgent(
        &self,
        conversation: &PublicKey,
    ) -> Result<impl Iterator<Item = Result<Row>>> {
        let is_strangers =
            social::is_request(self, conversation)? && !self.staff().has_revoked(&Address(*conversation))?;
        let marked =
            if is_strangers { Vec::new() } else { self.db.messages().unread_urgent(conversation)? };
        let sound = move |row| match self.intact(row)? {
            Some(record) if self.staff().doubts(&record)? || self.is_revised(conversation, &record)? => {
                Ok(None)
            }
            _ => Ok(Some(row)),
        };
        Ok(marked.into_iter().map(sound).filter_map(Result::transpose))
    }

    /// The first `limit` of a conversation's messages that are unread, from a row on, in the order of [`Tx::history`].
    pub fn unread(&self, conversation: &PublicKey, from: Option<Row>, limit: u32) -> Result<Vec<Row>> {
        Ok(self.db.display().unread_from(conversation, from, limit)?)
    }

    /// [`Tx::thread`], going forward: a row, unless it is deleted, and the messages after it.
    pub fn history_from(&self, conversation: &PublicKey, from: Row, limit: u32) -> Result<Vec<Entry>> {
        self.db
            .display()
            .rows_from(conversation, &self.identity().address().0, from, limit)?
            .into_iter()
            .map(|row| self.entry(row))
            .collect()
    }

    /// Whether a message has come ahead of a backlog, so that earlier ones are still to arrive.
    pub fn is_ahead_of_backlog(&self, row: Row) -> Result<bool> {
        // Nothing arrives from a group that the worker is out of.
        let early = if self.db.ahead().is_early(row)? { self.intact(row)? } else { None };
        early.map_or(Ok(false), |record| Ok(self.db.mailboxes().is_reading(&record.mailbox)?))
    }

    /// Counts a conversation's messages as read, as far as `row` in the order of [`Tx::history`].
    pub fn mark_read(&self, conversation: &PublicKey, row: Row) -> Result<()> {
        self.devices()
            .noting_reads(conversation, || Ok(self.db.messages().mark_read(conversation, row)?))?;
        self.timers().start_read()
    }

    /// [`Tx::mark_read`], which leaves each of [`Tx::unread_urgent`] for [`Tx::mark_one_read`].
    pub fn mark_read_but_urgent(&self, conversation: &PublicKey, row: Row) -> Result<()> {
        let urgent = self.unread_urgent(conversation)?;
        self.devices().noting_reads(conversation, || {
            self.db.messages().mark_read(conversation, row)?;
            Ok(urgent.into_iter().try_for_each(|row| self.db.messages().mark_one_unread(row))?)
        })?;
        self.timers().start_read()
    }

    /// Counts one message as read.
    pub fn mark_one_read(&self, row: Row) -> Result<()> {
        let Some(conversation) = self.db.messages().conversation(row)? else { return Ok(()) };
        self.devices().noting_reads(&conversation, || Ok(self.db.messages().mark_one_read(row)?))?;
        self.timers().start_if_read(row)
    }
}
