//! Urgent messages, which stay unread until a person has had each of them in front of them.

use swarmpost_base::PublicKey;

use crate::{Result, Row, Tx, social};

impl Tx<'_> {
    /// A conversation's urgent messages that are unread, oldest first. A request has none.
    pub fn unread_urgent(&self, conversation: &PublicKey) -> Result<Vec<Row>> {
        let sql = "SELECT row FROM messages INDEXED BY messages_urgent
                   WHERE conversation = ? AND unread AND urgent ORDER BY row";
        if social::is_request(self, conversation)? {
            Ok(Vec::new())
        } else {
            self.column(sql, [conversation.0])
        }
    }

    /// [`Tx::mark_read`], which leaves each of [`Tx::unread_urgent`] for [`Tx::mark_one_read`].
    pub fn mark_read_but_urgent(&self, conversation: &PublicKey, row: Row) -> Result<()> {
        let urgent = self.unread_urgent(conversation)?;
        self.mark_read(conversation, row)?;
        urgent.into_iter().try_for_each(|row| self.set_unread(row, true))
    }

    /// Counts one message as read.
    pub fn mark_one_read(&self, row: Row) -> Result<()> {
        self.set_unread(row, false)
    }

    fn set_unread(&self, row: Row, unread: bool) -> Result<()> {
        self.execute("UPDATE messages SET unread = ?1 WHERE row = ?2 AND unread != ?1", (unread, row))
            .map(drop)
    }
}
