//! What has come before the cursor reached it: pages, the rows set aside for their items and for the gap before them,
//! and the messages that are shown from them. Pages may be thrown away. The other two last until the cursor passes.

use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, MessageId, WallTime};
use swarmpost_wire::mail::Page;

use crate::display::Time;
use crate::mailboxes::mailbox_id;
use crate::{Result, Row, Transaction};

/// More than a mailbox can hold. A longer gap begins with items that are gone.
const ROWS_RESERVED_MAX: i64 = 1 << 22;

/// The sealed column of `pages_ahead`.
#[derive(Serialize, Deserialize)]
pub struct KeptPage {
    /// As it came.
    pub page: Page,
    /// When its first item expires, by the device's clock.
    pub expires_at: WallTime,
    /// See [`Page::saved_at`].
    #[serde(deserialize_with = "swarmpost_base::codec::or_default")]
    pub saved_at: Vec<WallTime>,
}

/// See [`Transaction::ahead`].
pub struct Ahead<'a>(pub(crate) &'a Transaction<'a>);

impl Ahead<'_> {
    /// Keeps a page.
    pub fn keep(&self, mailbox: &MailboxId, kept: &KeptPage) -> Result<()> {
        let values = (mailbox.as_bytes(), number(kept.page.next()), self.0.seal(kept));
        self.0.run("INSERT INTO pages_ahead VALUES (?, ?, ?)", values)
    }

    /// A mailbox's first page that ends after a number.
    pub fn next(&self, mailbox: &MailboxId, after: u64) -> Result<Option<KeptPage>> {
        let sql = "SELECT sealed FROM pages_ahead WHERE mailbox = ? AND through > ? ORDER BY through LIMIT 1";
        self.0.unseal_first(sql, (mailbox.as_bytes(), number(after)))
    }

    /// Its last.
    pub fn last(&self, mailbox: &MailboxId) -> Result<Option<KeptPage>> {
        let sql = "SELECT sealed FROM pages_ahead WHERE mailbox = ? ORDER BY through DESC LIMIT 1";
        self.0.unseal_first(sql, [mailbox.as_bytes()])
    }

    /// Whether it has any.
    pub fn has_pages(&self, mailbox: &MailboxId) -> Result<bool> {
        self.0.value("SELECT EXISTS (SELECT 1 FROM pages_ahead WHERE mailbox = ?)", [mailbox.as_bytes()])
    }

    /// The mailboxes that have any.
    pub fn mailboxes(&self) -> Result<Vec<MailboxId>> {
        let keys = self.0.column("SELECT DISTINCT mailbox FROM pages_ahead", [])?;
        Ok(keys.into_iter().map(mailbox_id).collect())
    }

    /// Replaces the page that ends where this one does.
    pub fn replace(&self, mailbox: &MailboxId, kept: &KeptPage) -> Result<()> {
        let sql = "UPDATE pages_ahead SET sealed = ? WHERE mailbox = ? AND through = ?";
        self.0.run(sql, (self.0.seal(kept), mailbox.as_bytes(), number(kept.page.next())))
    }

    /// Forgets its pages up to a number. Their rows and messages stay.
    pub fn discard(&self, mailbox: &MailboxId, through: u64) -> Result<()> {
        let sql = "DELETE FROM pages_ahead WHERE mailbox = ? AND through <= ?";
        self.0.run(sql, (mailbox.as_bytes(), number(through)))
    }

    /// Sets a row aside for each item after `cursor` and up to `through` that has none. Returns the number of the last
    /// that had one, or else `cursor`.
    pub fn reserve(&self, mailbox: &MailboxId, cursor: u64, through: u64) -> Result<u64> {
        let sql = "SELECT max(coalesce(max(through), 0), ?) FROM reserved WHERE mailbox = ?";
        let had: i64 = self.0.value(sql, (number(cursor), mailbox.as_bytes()))?;
        if let rows @ 1.. = (number(through) - had).min(ROWS_RESERVED_MAX) {
            let last_row = self.0.messages().last_row()? + rows;
            self.0.messages().use_rows_after(last_row)?;
            let values = (mailbox.as_bytes(), number(through), rows, last_row);
            self.0.run("INSERT INTO reserved VALUES (?, ?, ?, ?, 0)", values)?;
        }
        Ok(had as u64)
    }

    /// The row that is set aside for an item.
    pub fn row_for(&self, mailbox: &MailboxId, item: u64) -> Result<Option<Row>> {
        let sql = "SELECT iif(through - ?2 < rows, last_row - (through - ?2), NULL) FROM reserved
                   WHERE mailbox = ?1 AND through >= ?2 ORDER BY through LIMIT 1";
        Ok(self.0.column(sql, (mailbox.as_bytes(), number(item)))?.pop().flatten())
    }

    /// Gives up the rows of the items up to a number. Returns the first that is still set aside.
    pub fn release(&self, mailbox: &MailboxId, through: u64) -> Result<Option<Row>> {
        let values = (mailbox.as_bytes(), number(through));
        self.0.run("DELETE FROM reserved WHERE mailbox = ? AND through <= ?", values)?;
        let sql = "UPDATE reserved SET rows = min(rows, through - ?2)
                   WHERE mailbox = ?1 AND through = (SELECT min(through) FROM reserved WHERE mailbox = ?1)
                   RETURNING last_row - rows + 1";
        Ok(self.0.column(sql, values)?.pop())
    }

    /// Notes that a mailbox has gone back, and forgets its pages.
    pub fn doubt(&self, mailbox: &MailboxId) -> Result<()> {
        self.discard(mailbox, u64::MAX)?;
        self.0.run("UPDATE reserved SET doubted = 1 WHERE mailbox = ?", [mailbox.as_bytes()])
    }

    /// Whether it has rows set aside that were not doubted so.
    pub fn is_trusted(&self, mailbox: &MailboxId) -> Result<bool> {
        let sql = "SELECT EXISTS (SELECT 1 FROM reserved WHERE mailbox = ? AND NOT doubted)";
        self.0.value(sql, [mailbox.as_bytes()])
    }

    /// Whether it has any that were.
    pub fn is_doubted(&self, mailbox: &MailboxId) -> Result<bool> {
        let sql = "SELECT EXISTS (SELECT 1 FROM reserved WHERE mailbox = ? AND doubted)";
        self.0.value(sql, [mailbox.as_bytes()])
    }

    /// How many of the items after one number and up to another have been shown.
    pub fn shown_within(&self, mailbox: &MailboxId, after: u64, through: u64) -> Result<u64> {
        let sql = "SELECT count(*) FROM reserved CROSS JOIN early
                   WHERE reserved.mailbox = ?1 AND early.mailbox = ?1 AND NOT doubted
                       AND row > last_row - min(rows, through - ?2) AND row <= last_row - max(through - ?3, 0)";
        Ok(self.0.value::<i64>(sql, (mailbox.as_bytes(), number(after), number(through)))? as u64)
    }

    /// Whether any row or message waits for a mailbox's cursor.
    pub fn is_awaited(&self, mailbox: &MailboxId) -> Result<bool> {
        let sql = "SELECT EXISTS (SELECT 1 FROM reserved WHERE mailbox = ?1)
                       OR EXISTS (SELECT 1 FROM early WHERE mailbox = ?1)";
        self.0.value(sql, [mailbox.as_bytes()])
    }

    /// Whether no message has or had a row that is set aside.
    pub fn is_free(&self, row: Row) -> Result<bool> {
        let sql = "SELECT NOT EXISTS (SELECT 1 FROM early WHERE row = ?1)
                       AND NOT EXISTS (SELECT 1 FROM messages WHERE row = ?1)";
        self.0.value(sql, [row])
    }

    /// Notes that a message is shown, and waits for the cursor. The note outlasts the message.
    pub fn mark_early(&self, row: Row, mailbox: &MailboxId, digest: &[u8; 32]) -> Result<()> {
        self.0.run("INSERT INTO early VALUES (?, ?, ?)", (row, mailbox.as_bytes(), self.0.seal(digest)))
    }

    /// Ends that wait, if there is one, and returns the message's digest.
    pub fn unmark(&self, row: Row) -> Result<Option<[u8; 32]>> {
        self.0.unseal_first("DELETE FROM early WHERE row = ? RETURNING sealed", [row])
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

    /// A mailbox's, in order, that come before a row.
    pub fn early(&self, mailbox: &MailboxId, before: Row) -> Result<Vec<Row>> {
        let sql = "SELECT row FROM early WHERE mailbox = ? AND row < ? ORDER BY row";
        self.0.column(sql, (mailbox.as_bytes(), before))
    }

    /// The times of those on either side of a row.
    pub fn times_around(&self, mailbox: &MailboxId, row: Row) -> Result<[Option<Time>; 2]> {
        let time = |sql| {
            let mut found = self.0.rows(sql, (mailbox.as_bytes(), row), |found| Ok(found.try_into()?))?;
            Ok::<_, crate::Error>(found.pop().map(|(row, display)| Time::of(row, display)))
        };
        Ok([
            time(
                "SELECT row, display FROM early CROSS JOIN messages USING (row) WHERE mailbox = ? AND row < ? ORDER BY row DESC LIMIT 1",
            )?,
            time(
                "SELECT row, display FROM early CROSS JOIN messages USING (row) WHERE mailbox = ? AND row > ? ORDER BY row LIMIT 1",
            )?,
        ])
    }

    /// The mailboxes whose cursor is awaited, and that are no longer read.
    pub fn stranded(&self) -> Result<Vec<MailboxId>> {
        let sql = "SELECT mailbox FROM early UNION SELECT mailbox FROM reserved
                   EXCEPT SELECT mailbox FROM mailboxes WHERE reading";
        Ok(self.0.column(sql, [])?.into_iter().map(mailbox_id).collect())
    }
}

fn number(number: u64) -> i64 {
    i64::try_from(number).unwrap_or(i64::MAX)
}
