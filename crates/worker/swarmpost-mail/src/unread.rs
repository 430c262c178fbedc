//! Messages stay unread until a person has had each of them in front of them.

use swarmpost_base::PublicKey;

use crate::{Entry, Result, Row, Tx, social};

impl Tx<'_> {
    /// A conversation's urgent messages that are unread, oldest first. A request has none.
    pub fn unread_urgent(&self, conversation: &PublicKey) -> Result<Vec<Row>> {
        match social::is_request(self, conversation)? {
            true => Ok(Vec::new()),
            false => Ok(self.db.messages().unread_urgent(conversation)?),
        }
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

    /// [`Tx::mark_read`], which leaves each of [`Tx::unread_urgent`] for [`Tx::mark_one_read`].
    pub fn mark_read_but_urgent(&self, conversation: &PublicKey, row: Row) -> Result<()> {
        match social::is_request(self, conversation)? {
            true => self.mark_read(conversation, row),
            false => {
                self.db.messages().mark_read_but_urgent(conversation, row)?;
                self.timers().start_read()
            }
        }
    }

    /// Counts one message as read.
    pub fn mark_one_read(&self, row: Row) -> Result<()> {
        self.db.messages().mark_one_read(row)?;
        self.timers().start_if_read(row)
    }
}
