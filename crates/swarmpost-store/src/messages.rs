//! The table of messages, in its three orders.

use std::fmt;

use rusqlite::Params;
use rusqlite::types::{Assign, FromSql, FromSqlResult, ToSql, ValueRef};
use serde::{Deserialize, Serialize};
use swarmpost_base::{MessageId, PublicKey};

use crate::{Record, Result, Transaction};

/// How far apart neighbouring rows are in the order of display, which leaves room for messages that they overtook.
pub(crate) const DISPLAY_STEP: i64 = 1 << 16;

/// The tables that say more about a message that is not in the outbox.
pub(crate) const TABLES_BY_ROW: [&str; 8] =
    ["seen", "parts", "scraps", "downloads", "budget", "unechoed", "noted", "early"];

/// Names a message on this device. Later messages of a mailbox have higher rows, and none is used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Row(pub i64);

impl fmt::Display for Row {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl ToSql for Row {
    fn to_sql(&self, to: Assign) -> rusqlite::Result<()> {
        self.0.to_sql(to)
    }
}

impl FromSql for Row {
    fn column_result(value: ValueRef<'_>) -> FromSqlResult<Self> {
        value.as_i64().map(Self)
    }
}

/// How far a message has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// In the outbox, being downloaded, or shown ahead of the cursor.
    UnderWay = 0,
    /// Saved, or delivered.
    Done = 1,
    /// Taken out of the outbox after an attempt that may have stored it.
    Abandoned = 2,
    /// Damaged before it was saved, or without its parts.
    Failed = 3,
    /// Taken out of the outbox, and certainly not stored.
    Cancelled = 4,
}

/// One row of the table.
pub struct Listed {
    /// Its name.
    pub row: Row,
    /// The other person's key, or the group's.
    pub conversation: PublicKey,
    /// How far it has come.
    pub phase: Phase,
    /// Its place in the order of delivery, once it has one.
    pub delivery: Option<u64>,
    /// Whether it is delivered, and not yet handed to a program.
    pub new: bool,
    /// Whether it is received, and not yet seen by a person.
    pub unread: bool,
    /// The message.
    pub record: Record,
}

/// See [`Transaction::messages`].
pub struct Messages<'a>(pub(crate) &'a Transaction<'a>);

impl Messages<'_> {
    /// One message.
    pub fn get(&self, row: Row) -> Result<Option<Listed>> {
        Ok(self.list("row = ?", [row])?.pop())
    }

    /// A message's ID, even if its record is damaged.
    pub fn id(&self, row: Row) -> Result<Option<MessageId>> {
        Ok(self.0.column("SELECT id FROM messages WHERE row = ?", [row])?.pop().map(MessageId))
    }

    /// Every row, in order.
    pub fn rows(&self) -> Result<Vec<Row>> {
        self.0.column("SELECT row FROM messages ORDER BY row", [])
    }

    /// Every row of a conversation, in order.
    pub fn rows_of(&self, conversation: &PublicKey) -> Result<Vec<Row>> {
        self.0.column("SELECT row FROM messages WHERE conversation = ? ORDER BY row", [conversation.0])
    }

    /// The last `limit` messages of a conversation that are shown before a row, latest first.
    pub fn before(&self, conversation: &PublicKey, row: Option<Row>, limit: u32) -> Result<Vec<Listed>> {
        let (display, row) =
            row.map_or(Ok((i64::MAX, Row(0))), |row| self.display(row).map(|at| (at, row)))?;
        let filter = "conversation = ? AND (display, row) < (?, ?) ORDER BY display DESC, row DESC LIMIT ?";
        self.list(filter, (conversation.0, display, row, limit))
    }

    /// The first `limit` that are delivered and not yet handed to a program.
    pub fn unshown(&self, limit: u32) -> Result<Vec<Listed>> {
        self.list("new ORDER BY row LIMIT ?", [limit])
    }

    /// The first `limit` that come after a place in the order of delivery.
    pub fn delivered_after(&self, delivery: u64, limit: u32) -> Result<Vec<Listed>> {
        self.list(
            "delivery > ? ORDER BY delivery LIMIT ?",
            (i64::try_from(delivery).unwrap_or(i64::MAX), limit),
        )
    }

    /// The message with this ID in a conversation, in one direction.
    pub fn find(&self, conversation: &PublicKey, id: MessageId, outgoing: bool) -> Result<Option<Row>> {
        let sql = "SELECT row FROM messages INDEXED BY messages_by_id WHERE id = ? AND conversation = ? AND outgoing = ?";
        Ok(self.0.column(sql, (id.0, conversation.0, outgoing))?.pop())
    }

    /// The received messages with this ID, in any conversation.
    pub fn received_as(&self, id: MessageId) -> Result<Vec<Row>> {
        self.0.column(
            "SELECT row FROM messages INDEXED BY messages_by_id WHERE id = ? AND NOT outgoing",
            [id.0],
        )
    }

    /// How many are delivered and not yet handed to a program.
    pub fn unshown_count(&self) -> Result<u64> {
        self.0.count("messages WHERE new")
    }

    /// How many were damaged before they were saved.
    pub fn failed_count(&self) -> Result<u64> {
        self.0.count("messages WHERE phase = 3 AND outgoing")
    }

    /// How many of a conversation's messages are unread, counting no further than `limit`.
    pub fn unread_count(&self, conversation: &PublicKey, limit: u32) -> Result<u32> {
        let sql = "SELECT count(*) FROM (SELECT 1 FROM messages WHERE conversation = ? AND unread LIMIT ?)";
        self.0.value(sql, (conversation.0, limit))
    }

    /// Whether one of them is urgent.
    pub fn has_unread_urgent(&self, conversation: &PublicKey) -> Result<bool> {
        let sql = "SELECT EXISTS (SELECT 1 FROM messages INDEXED BY messages_urgent WHERE conversation = ? AND unread AND urgent)";
        self.0.value(sql, [conversation.0])
    }

    /// Stores a message under a new row, at the end of its conversation.
    pub fn add(&self, conversation: &PublicKey, record: &Record) -> Result<Row> {
        self.add_at(None, conversation, record)
    }

    /// The same, but under a row that was `reserved`, if that is still free.
    pub fn add_at(&self, reserved: Option<Row>, conversation: &PublicKey, record: &Record) -> Result<Row> {
        let row = self.free_row(reserved)?;
        self.insert(row, conversation, record).map(|()| row)
    }

    /// Gives a received message the row that [`Messages::add_at`] would, and returns it.
    pub fn move_to(&self, row: Row, reserved: Option<Row>) -> Result<Row> {
        if reserved == Some(row) {
            return Ok(row);
        }
        let new = self.free_row(reserved)?;
        self.use_rows_after(self.last_row()?.max(new.0))?;
        self.0.run(
            "UPDATE messages SET row = ?, display = ? WHERE row = ?",
            (new, new.0 * DISPLAY_STEP, row),
        )?;
        for table in TABLES_BY_ROW {
            self.0.run(&format!("UPDATE {table} SET row = ? WHERE row = ?"), (new, row))?;
        }
        Ok(new)
    }

    fn free_row(&self, reserved: Option<Row>) -> Result<Row> {
        match reserved {
            Some(row) if self.id(row)?.is_none() => Ok(row),
            _ => Ok(Row(self.last_row()? + 1)),
        }
    }

    /// Sets the next `count` rows aside, and returns the last of them.
    pub(crate) fn reserve(&self, count: u32) -> Result<Row> {
        let last = self.last_row()? + i64::from(count);
        self.use_rows_after(last).map(|()| Row(last))
    }

    pub(crate) fn insert(&self, row: Row, conversation: &PublicKey, record: &Record) -> Result<()> {
        self.0.run(
            "INSERT INTO messages (row, conversation, outgoing, id, phase, display, unread, sealed, urgent)
             VALUES (?1, ?2, ?3, ?4, 0, ?5, NOT ?3, ?6, ?7)",
            (
                row,
                conversation.0,
                record.to.is_some(),
                record.id.0,
                row.0 * DISPLAY_STEP,
                self.0.seal(record),
                record.is_urgent(),
            ),
        )
    }

    /// Shows a message `places` before `other`, and after whatever was stored before that one.
    pub fn show_before(&self, row: Row, other: Row, places: u8) -> Result<()> {
        let display = self.display(other)? - i64::from(places);
        self.0.run("UPDATE messages SET display = ? WHERE row = ?", (display, row))
    }

    /// Replaces a message's record.
    pub fn put(&self, row: Row, record: &Record) -> Result<()> {
        self.0.run("UPDATE messages SET sealed = ? WHERE row = ?", (self.0.seal(record), row))
    }

    /// Says how far a message has come. Only a delivered one can wait to be handed to a program.
    pub fn set_phase(&self, row: Row, phase: Phase) -> Result<()> {
        self.0.run("UPDATE messages SET phase = ?1, new = new AND ?1 = 1 WHERE row = ?2", (phase as u8, row))
    }

    /// Makes a message done and new, and the last in the order of delivery, unless it is done already.
    pub fn deliver(&self, row: Row) -> Result<()> {
        let sql = "UPDATE tally SET count = count + 1 WHERE name = 'deliveries' RETURNING count";
        let delivery: i64 = self.0.value(sql, [])?;
        self.0.run(
            "UPDATE messages SET phase = 1, new = 1, delivery = ? WHERE row = ? AND phase != 1",
            (delivery, row),
        )
    }

    /// Notes that a program has been handed a message. Returns whether that is news.
    pub fn mark_shown(&self, row: Row) -> Result<bool> {
        Ok(self.0.execute("UPDATE messages SET new = 0 WHERE row = ? AND new", [row])? > 0)
    }

    /// Notes that a person has seen a conversation as far as a message.
    pub fn mark_read(&self, conversation: &PublicKey, through: Row) -> Result<()> {
        let sql = "UPDATE messages INDEXED BY messages_unread SET unread = 0
                   WHERE conversation = ? AND unread AND (row <= ? OR display <= ?)";
        self.0.run(sql, (conversation.0, through, self.display(through)?))
    }

    /// Removes a message's row.
    pub fn remove(&self, row: Row) -> Result<()> {
        self.0.run("DELETE FROM noted WHERE row = ?", [row])?;
        self.0.run("DELETE FROM early WHERE row = ?", [row])?;
        self.0.run("DELETE FROM messages WHERE row = ?", [row])
    }

    pub(crate) fn last_row(&self) -> Result<i64> {
        self.0.value("SELECT coalesce(max(seq), 0) FROM sqlite_sequence WHERE name = 'messages'", [])
    }

    /// Keeps new messages from taking the rows of ones that are gone.
    pub(crate) fn use_rows_after(&self, last: i64) -> Result<()> {
        self.0.run("DELETE FROM sqlite_sequence WHERE name = 'messages'", [])?;
        self.0.run("INSERT INTO sqlite_sequence VALUES ('messages', ?)", [last])
    }

    /// A row that has been deleted still names a place.
    fn display(&self, row: Row) -> Result<i64> {
        let stored = self.0.column("SELECT display FROM messages WHERE row = ?", [row])?.pop();
        Ok(stored.unwrap_or(row.0.saturating_mul(DISPLAY_STEP)))
    }

    fn list(&self, filter: &str, params: impl Params) -> Result<Vec<Listed>> {
        let sql = format!(
            "SELECT row, conversation, phase, delivery, new, unread, sealed FROM messages WHERE {filter}"
        );
        self.0.rows(&sql, params, |found| {
            let (row, conversation, phase, delivery, new, unread, sealed) =
                <(_, _, u8, Option<i64>, _, _, _)>::try_from(found)?;
            let phases = [Phase::UnderWay, Phase::Done, Phase::Abandoned, Phase::Cancelled];
            let phase = phases.into_iter().find(|known| *known as u8 == phase).unwrap_or(Phase::Failed);
            let (conversation, delivery) = (PublicKey(conversation), delivery.map(|place| place as u64));
            Ok(Listed { row, conversation, phase, delivery, new, unread, record: self.0.unseal(sealed)? })
        })
    }
}
