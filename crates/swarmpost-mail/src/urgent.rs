//! Urgent messages, which stay unread until a person has had each of them in front of them.

use swarmpost_base::PublicKey;

use crate::{Result, Row, Tx, social};

impl Tx<'_> {
    /// A conversation's urgent messages that are unread, oldest first. A request has none.
    pub fn unread_urgent(&self, conversation: &PublicKey) -> Result<Vec<Row>> {
        match social::is_request(self, conversation)? {
            true => Ok(Vec::new()),
            false => Ok(self.db.messages().unread_urgent(conversation)?),
        }
    }

    /// [`Tx::mark_read`], which leaves each of [`Tx::unread_urgent`] for [`Tx::mark_one_read`].
    pub fn mark_read_but_urgent(&self, conversation: &PublicKey, row: Row) -> Result<()> {
        match social::is_request(self, conversation)? {
            true => self.mark_read(conversation, row),
            false => Ok(self.db.messages().mark_read_but_urgent(conversation, row)?),
        }
    }

    /// Counts one message as read.
    pub fn mark_one_read(&self, row: Row) -> Result<()> {
        Ok(self.db.messages().mark_one_read(row)?)
    }
}
