//! What has come before the cursor reached it: pages, and the messages that are shown from them.

use serde::{Serialize, de::DeserializeOwned};
use swarmpost_base::{MailboxId, MessageId};

use crate::mailboxes::mailbox_id;
use crate::{Result, Row, Transaction};

/// See [`Transaction::ahead`].
pub struct Ahead<'a>(pub(crate) &'a Transaction<'a>);

impl Ahead<'_> {
    /// Keeps the page that ends at number `through`, and sets rows aside for that many items up to there.
    pub fn keep(&self, mailbox: &MailboxId, through: u64, rows: u32, page: &impl Serialize) -> Result<()> {
        let last_row = self.0.messages().reserve(rows)?;
        let values = (mailbox.as_bytes(), through as i64, rows, last_row, self.0.seal(page));
        self.0.run("INSERT INTO pages_ahead VALUES (?, ?, ?, ?, ?)", values)
    }

    /// A mailbox's first page.
    pub fn first<T: DeserializeOwned>(&self, mailbox: &MailboxId) -> Result<Option<T>> {
        let sql = "SELECT sealed FROM pages_ahead WHERE mailbox = ? ORDER BY through LIMIT 1";
        self.0.unseal_first(sql, [mailbox.as_bytes()])
    }

    /// Its last.
    pub fn last<T: DeserializeOwned>(&self, mailbox: &MailboxId) -> Result<Option<T>> {
        let sql = "SELECT sealed FROM pages_ahead WHERE mailbox = ? ORDER BY through DESC LIMIT 1";
        self.0.unseal_first(sql, [mailbox.as_bytes()])
    }

    /// Forgets its pages up to a number. Their messages stay.
    pub fn discard(&self, mailbox: &MailboxId, through: u64) -> Result<()> {
        let through = i64::try_from(through).unwrap_or(i64::MAX);
        self.0
            .run("DELETE FROM pages_ahead WHERE mailbox = ? AND through <= ?", (mailbox.as_bytes(), through))
    }

    /// The row that is set aside for an item.
    pub fn row_for(&self, mailbox: &MailboxId, number: u64) -> Result<Option<Row>> {
        let sql = "SELECT iif(through - ?2 < rows, last_row - (through - ?2), NULL) FROM pages_ahead
                   WHERE mailbox = ?1 AND through >= ?2 ORDER BY through LIMIT 1";
        Ok(self.0.column(sql, (mailbox.as_bytes(), number as i64))?.pop().flatten())
    }

    /// Notes that a message is shown, and waits for the cursor.
    pub fn mark_early(&self, row: Row, mailbox: &MailboxId, digest: &[u8; 32]) -> Result<()> {
        self.0.run("INSERT INTO early VALUES (?, ?, ?)", (row, mailbox.as_bytes(), self.0.seal(digest)))
    }

    /// Ends that wait, if there is one, and returns the message's digest.
    pub fn unmark(&self, row: Row) -> Result<Option<[u8; 32]>> {
        let digest = self.0.unseal_first("SELECT sealed FROM early WHERE row = ?", [row])?;
        self.0.run("DELETE FROM early WHERE row = ?", [row]).map(|()| digest)
    }

    /// Whether a message waits for the cursor.
    pub fn is_early(&self, row: Row) -> Result<bool> {
        self.0.value("SELECT EXISTS (SELECT 1 FROM early WHERE row = ?)", [row])
    }

    /// The one with this ID in a mailbox.
    pub fn find_early(&self, mailbox: &MailboxId, id: MessageId) -> Result<Option<Row>> {
        let sql = "SELECT row FROM messages INDEXED BY messages_by_id CROSS JOIN early USING (row) WHERE id = ? AND mailbox = ?";
        Ok(self.0.column(sql, (id.0, mailbox.as_bytes()))?.pop())
    }

    /// All of a mailbox's, in order.
    pub fn early(&self, mailbox: &MailboxId) -> Result<Vec<Row>> {
        self.0.column("SELECT row FROM early WHERE mailbox = ? ORDER BY row", [mailbox.as_bytes()])
    }

    /// The mailboxes that have some, and are no longer read.
    pub fn stranded(&self) -> Result<Vec<MailboxId>> {
        let sql = "SELECT DISTINCT mailbox FROM early WHERE mailbox NOT IN (SELECT mailbox FROM mailboxes WHERE reading)";
        Ok(self.0.column(sql, [])?.into_iter().map(mailbox_id).collect())
    }
}
