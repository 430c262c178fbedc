//! The table of messages, in its three orders.

use std::fmt;
use std::ops::RangeInclusive;

use rusqlite::Params;
use rusqlite::types::{Assign, FromSql, FromSqlResult, ToSql, ValueRef};
use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, MessageId, PublicKey, WallTime};

use crate::layout::{self, FAILS_CHECK};
use crate::relations::HAS_LINE;
use crate::{Error, Record, Result, Time, Transaction};

/// The tables that say more about a message that is not in the outbox.
pub(crate) const TABLES_BY_ROW: [&str; 11] = [
    "seen",
    "parts",
    "scraps",
    "downloads",
    "budget",
    "unechoed",
    "noted",
    "early",
    "lost",
    "deliveries",
    "relations",
];

/// Leaves out the received half of a note to oneself, once it is read, unless its file must be asked for.
/// `?1` is the worker's key, or NULL to leave out nothing.
pub(crate) const IS_SHOWN: &str = "(conversation IS NOT ?1 OR outgoing OR unread
    OR row IN (SELECT row FROM downloads WHERE NOT wanted) OR NOT EXISTS (
    SELECT 1 FROM messages AS sent INDEXED BY messages_by_id
    WHERE sent.id = messages.id AND sent.conversation = ?1 AND sent.outgoing
        AND (sent.phase <= 1 OR EXISTS (SELECT 1 FROM deliveries WHERE row = sent.row AND was_saved))))";

/// Names a message on this device, for good. Later messages of a mailbox have higher rows, and none is used twice.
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

/// How far a received message has come, or the latest delivery of an outgoing one.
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

/// Why a received message's parts cannot be had, or an outgoing one cannot go.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Loss {
    /// The swarm no longer has them, and has not said why.
    Gone = 0,
    /// They expired.
    Expired = 1,
    /// Another of the worker's devices dropped them.
    Dropped = 2,
    /// The swarm gave them up after a failure. An outgoing message then waits for its sender, or no longer has them.
    GivenUp = 3,
    /// They are not what the head announced.
    Wrong = 4,
    /// This device's store was damaged.
    Damaged = 5,
    /// The worker is no longer in their group. They are fetched if the worker is added again in time.
    Barred = 6,
    /// It is outgoing, and the swarm holds a different message under its label, from another of the worker's devices.
    IdTaken = 7,
    /// They are here, but the program ended each time that it tried to unpack them.
    Untried = 8,
    /// The message came without them, from another device or a backup.
    Elsewhere = 9,
    /// It is outgoing, and another of the worker's devices had moved the name that it was addressed by.
    NameMoved = 10,
    /// The same, for one that may have been stored before it was cancelled or deleted.
    NameMovedSince = 11,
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

    /// A message's conversation, likewise.
    pub fn conversation(&self, row: Row) -> Result<Option<PublicKey>> {
        Ok(self.0.column("SELECT conversation FROM messages WHERE row = ?", [row])?.pop().map(PublicKey))
    }

    /// Every row, in order.
    pub fn rows(&self) -> Result<Vec<Row>> {
        self.0.column("SELECT row FROM messages ORDER BY row", [])
    }

    /// Every row of a conversation, in order.
    pub fn rows_of(&self, conversation: &PublicKey) -> Result<Vec<Row>> {
        self.0.column("SELECT row FROM messages WHERE conversation = ? ORDER BY row", [conversation.0])
    }

    /// Those of them that are not hidden.
    pub fn shown_rows_of(&self, conversation: &PublicKey) -> Result<Vec<Row>> {
        let sql = format!("SELECT row FROM messages WHERE conversation = ? AND {HAS_LINE} ORDER BY row");
        self.0.column(&sql, [conversation.0])
    }

    /// The last `limit` messages of a conversation that are shown before a row, latest first.
    /// Given the worker's `own` key, it lists a note to oneself once.
    pub fn before(
        &self,
        conversation: &PublicKey,
        own: Option<&PublicKey>,
        row: Option<Row>,
        limit: u32,
    ) -> Result<Vec<Listed>> {
        let display = row.map_or(Ok(i64::MAX), |row| self.0.display().position_in(conversation, row))?;
        let filter = format!(
            "{IS_SHOWN} AND {HAS_LINE} AND conversation = ? AND (display, row) < (?, ?) ORDER BY display DESC, row DESC LIMIT ?"
        );
        self.list(&filter, (own.map(|own| own.0), conversation.0, display, row.unwrap_or(Row(0)), limit))
    }

    /// The last received message among the `limit` that are shown before a row.
    pub fn received_before(&self, row: Row, limit: u32) -> Result<Option<Row>> {
        let sql = "SELECT row FROM (
                       SELECT other.row, other.outgoing, other.display FROM messages AS own CROSS JOIN messages AS other
                       WHERE own.row = ? AND other.conversation = own.conversation AND other.display < own.display
                       ORDER BY other.display DESC LIMIT ?
                   ) WHERE NOT outgoing ORDER BY display DESC LIMIT 1";
        Ok(self.0.column(sql, (row, limit))?.pop())
    }

    /// The first `limit` that are delivered and not yet handed to a program.
    pub fn unshown(&self, limit: u32) -> Result<Vec<Listed>> {
        self.list("new ORDER BY row LIMIT ?", [limit])
    }

    /// Those of them that came after a place in the order of delivery, without opening any.
    pub fn unshown_after(&self, delivery: u64) -> Result<Vec<Row>> {
        self.0.column(
            "SELECT row FROM messages INDEXED BY messages_by_delivery WHERE delivery > ? AND new",
            [delivery as i64],
        )
    }

    /// The last such place that has been used.
    pub fn last_delivery(&self) -> Result<u64> {
        self.0.tally("deliveries")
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

    /// A conversation's messages whose IDs are among these.
    pub fn among(&self, conversation: &PublicKey, ids: RangeInclusive<MessageId>) -> Result<Vec<Row>> {
        let sql = "SELECT row FROM messages INDEXED BY messages_by_id WHERE id BETWEEN ? AND ? AND conversation = ?";
        self.0.column(sql, (ids.start().0, ids.end().0, conversation.0))
    }

    /// The received messages whose IDs are among these, in one conversation or in any.
    pub fn received_among(
        &self,
        conversation: Option<&PublicKey>,
        ids: RangeInclusive<MessageId>,
    ) -> Result<Vec<Row>> {
        let sql = "SELECT row FROM messages INDEXED BY messages_by_id
                   WHERE id BETWEEN ? AND ? AND conversation = coalesce(?, conversation) AND NOT outgoing ORDER BY row";
        self.0.column(sql, (ids.start().0, ids.end().0, conversation.map(|key| key.0)))
    }

    /// How many are delivered and not yet handed to a program.
    pub fn unshown_count(&self) -> Result<u64> {
        self.0.tally("new")
    }

    /// How many failed before they were saved.
    pub fn failed_count(&self) -> Result<u64> {
        self.0.count("messages WHERE phase = 3 AND outgoing AND row NOT IN (SELECT row FROM deliveries WHERE was_saved)")
    }

    /// Those of them that have no [`Messages::note`], or none that `is_final`.
    pub fn unnoted_failures(&self, is_final: bool) -> Result<Vec<Row>> {
        let sql = "SELECT row FROM messages WHERE phase = 3 AND outgoing
                   AND NOT EXISTS (SELECT 1 FROM noted WHERE row = messages.row AND lost >= ?) ORDER BY row";
        self.0.column(sql, [is_final])
    }

    /// How many of a conversation's messages are unread, counting no further than `limit`.
    pub fn unread_count(&self, conversation: &PublicKey, limit: u32) -> Result<u32> {
        let sql = "SELECT count(*) FROM (SELECT 1 FROM messages WHERE conversation = ? AND unread LIMIT ?)";
        self.0.value(sql, (conversation.0, limit))
    }

    /// For each conversation, how many of its messages neither a person nor a program has had, and their records' size.
    pub fn unseen_sizes(&self) -> Result<Vec<(PublicKey, u64, u64)>> {
        let sql =
            "SELECT conversation, count(*), sum(length(sealed)) FROM messages INDEXED BY messages_unread
                   WHERE unread AND (new OR phase != 1) GROUP BY conversation";
        self.0.rows(sql, [], |found| {
            let (key, count, bytes) = <(_, i64, i64)>::try_from(found)?;
            Ok((PublicKey(key), count as u64, bytes as u64))
        })
    }

    /// How many messages there are.
    pub fn count(&self) -> Result<u64> {
        self.0.tally("messages")
    }

    /// Whether one of a conversation's unread messages is urgent.
    pub fn has_unread_urgent(&self, conversation: &PublicKey) -> Result<bool> {
        let sql = "SELECT EXISTS (SELECT 1 FROM messages INDEXED BY messages_urgent WHERE conversation = ? AND unread AND urgent)";
        self.0.value(sql, [conversation.0])
    }

    /// The conversations for which that holds. The one with the latest is first.
    pub fn with_unread_urgent(&self) -> Result<Vec<PublicKey>> {
        let sql = "SELECT conversation FROM messages INDEXED BY messages_urgent WHERE unread AND urgent
                   GROUP BY conversation ORDER BY max(row) DESC";
        Ok(self.0.column(sql, [])?.into_iter().map(PublicKey).collect())
    }

    /// Each conversation's last received message, if that is in this row or a later one.
    pub fn last_received_in_each(&self, from: Row) -> Result<Vec<Row>> {
        self.0.column(
            "SELECT max(row) FROM messages NOT INDEXED WHERE row >= ? AND NOT outgoing GROUP BY conversation",
            [from],
        )
    }

    /// The row after all that have been used or set aside.
    pub fn next_row(&self) -> Result<Row> {
        Ok(Row(self.last_row()? + 1))
    }

    /// Keeps later messages from taking the next `count` rows, and returns those.
    pub fn set_rows_aside(&self, count: u32) -> Result<RangeInclusive<Row>> {
        let last = self.last_row()? + i64::from(count);
        Ok(self.next_row()?..=self.use_rows_after(last).map(|()| Row(last))?)
    }

    /// Stores a message under a row that is free, to be displayed at `time`.
    pub fn add(&self, row: Row, time: Time, conversation: &PublicKey, record: &Record) -> Result<()> {
        self.0.run(
            "INSERT INTO messages (row, conversation, outgoing, id, phase, display, unread, sealed, urgent)
             VALUES (?1, ?2, ?3, ?4, 0, ?5, NOT ?3, ?6, ?7)",
            (
                row,
                conversation.0,
                record.to.is_some(),
                record.id.0,
                time.display(row),
                self.0.seal(record),
                record.is_urgent(),
            ),
        )
    }

    /// Replaces a message's record.
    pub fn put(&self, row: Row, record: &Record) -> Result<()> {
        let sql = "UPDATE messages SET sealed = ?, urgent = urgent OR ? WHERE row = ?";
        self.0.run(sql, (self.0.seal(record), record.is_urgent(), row))
    }

    /// Turns a received message into one that this device has sent, in the same place.
    pub fn make_outgoing(&self, row: Row, record: &Record) -> Result<()> {
        self.0.run("DELETE FROM noted WHERE row = ?", [row])?;
        self.0.run("DELETE FROM lost WHERE row = ?", [row])?;
        let sql =
            "UPDATE messages SET outgoing = 1, phase = 1, delivery = NULL, new = 0, unread = 0, sealed = ?
                   WHERE row = ?";
        self.0.run(sql, (self.0.seal(record), row))
    }

    /// Says how far a message has come. Only a delivered one can wait to be handed to a program.
    pub fn set_phase(&self, row: Row, phase: Phase) -> Result<()> {
        self.0.run("UPDATE messages SET phase = ?1, new = new AND ?1 = 1 WHERE row = ?2", (phase as u8, row))
    }

    /// Makes a message done and new, and the last in the order of delivery. Returns `false` if it was done already.
    pub fn deliver(&self, row: Row) -> Result<bool> {
        let sql = "UPDATE tally SET count = count + 1 WHERE name = 'deliveries' RETURNING count";
        let delivery: i64 = self.0.value(sql, [])?;
        let sql = "UPDATE messages SET phase = 1, new = 1, delivery = ? WHERE row = ? AND phase != 1";
        Ok(self.0.execute(sql, (delivery, row))? > 0)
    }

    /// Fails a received message, since its parts cannot be had. Its download, which is to end, is remembered.
    pub fn lose(&self, row: Row, loss: Loss) -> Result<()> {
        self.set_phase(row, Phase::Failed)?;
        let sql = "INSERT OR REPLACE INTO lost
                   SELECT ?1, ?2, mailbox, number, expires_at FROM (SELECT 1) LEFT JOIN downloads ON row = ?1";
        self.0.run(sql, (row, loss as u8))
    }

    /// A mailbox's messages that are [`Loss::Barred`], each with its head's number and when it may expire.
    pub fn barred(&self, mailbox: &MailboxId) -> Result<Vec<(Row, u64, WallTime)>> {
        let sql = "SELECT row, number, expires_at FROM lost JOIN messages USING (row)
                   WHERE mailbox = ? AND why = ? AND phase = 3";
        self.0.rows(sql, (mailbox.as_bytes(), Loss::Barred as u8), |found| {
            let (row, number, expires_at) = <(_, i64, i64)>::try_from(found)?;
            Ok((row, number as u64, WallTime(expires_at as u64)))
        })
    }

    /// Why that was.
    pub fn loss(&self, row: Row) -> Result<Loss> {
        let why: Option<u8> = self.0.column("SELECT why FROM lost WHERE row = ?", [row])?.pop();
        let known = [
            Loss::Expired,
            Loss::Dropped,
            Loss::GivenUp,
            Loss::Wrong,
            Loss::Damaged,
            Loss::Barred,
            Loss::IdTaken,
            Loss::Untried,
            Loss::Elsewhere,
            Loss::NameMoved,
            Loss::NameMovedSince,
        ];
        Ok(known.into_iter().find(|loss| Some(*loss as u8) == why).unwrap_or(Loss::Gone))
    }

    /// The first `limit` whose attachment is held or lost, that the cursor has passed, and that a person has not been told so.
    pub fn unnoted(&self, limit: u32) -> Result<Vec<Row>> {
        let sql = "SELECT row FROM (
                       SELECT row, 0 AS lost FROM downloads WHERE NOT wanted
                       UNION ALL SELECT row, 1 FROM messages WHERE phase = 3 AND NOT outgoing
                       EXCEPT SELECT row, lost FROM noted
                   ) WHERE row NOT IN (SELECT row FROM early) ORDER BY row LIMIT ?";
        self.0.column(sql, [limit])
    }

    /// Notes that they have been.
    pub fn note(&self, row: Row, is_lost: bool) -> Result<()> {
        self.0.run("INSERT OR IGNORE INTO noted VALUES (?, ?)", (row, is_lost))
    }

    /// Notes that a program has been handed a message. Returns whether that is news.
    pub fn mark_shown(&self, row: Row) -> Result<bool> {
        Ok(self.0.execute("UPDATE messages SET new = 0 WHERE row = ? AND new", [row])? > 0)
    }

    /// Notes that a person has seen a conversation as far as a message, in the order of display.
    pub fn mark_read(&self, conversation: &PublicKey, through: Row) -> Result<()> {
        let sql = "UPDATE messages INDEXED BY messages_unread SET unread = 0
                   WHERE conversation = ? AND unread AND display <= ?";
        self.0.run(sql, (conversation.0, self.0.display().position_in(conversation, through)?))
    }

    /// Takes that back for one message.
    pub fn mark_one_unread(&self, row: Row) -> Result<()> {
        self.0.run("UPDATE messages SET unread = 1 WHERE row = ? AND NOT unread", [row])
    }

    /// Notes that a person has seen one message.
    pub fn mark_one_read(&self, row: Row) -> Result<()> {
        self.0.run("UPDATE messages SET unread = 0 WHERE row = ? AND unread", [row])
    }

    /// A conversation's urgent messages that are unread, in the order of display.
    pub fn unread_urgent(&self, conversation: &PublicKey) -> Result<Vec<Row>> {
        let sql = "SELECT row FROM messages INDEXED BY messages_urgent
                   WHERE conversation = ? AND unread AND urgent ORDER BY display";
        self.0.column(sql, [conversation.0])
    }

    /// Removes a message's row.
    pub fn remove(&self, row: Row) -> Result<()> {
        self.0.stubs().forget(row)?;
        ["noted", "lost", "deliveries", "relations", "messages"]
            .iter()
            .try_for_each(|table| self.0.run(&format!("DELETE FROM {table} WHERE row = ?"), [row]))
    }

    pub(crate) fn last_row(&self) -> Result<i64> {
        self.0.value("SELECT coalesce(max(seq), 0) FROM sqlite_sequence WHERE name = 'messages'", [])
    }

    /// Keeps new messages from taking the rows of ones that are gone.
    pub(crate) fn use_rows_after(&self, last: i64) -> Result<()> {
        self.0.run("DELETE FROM sqlite_sequence WHERE name = 'messages'", [])?;
        self.0.run("INSERT INTO sqlite_sequence VALUES ('messages', ?)", [last])?;
        self.0.run("UPDATE tally SET count = ? WHERE name = 'last row'", [last])
    }

    fn list(&self, filter: &str, params: impl Params) -> Result<Vec<Listed>> {
        let sql = format!(
            "SELECT row, conversation, phase, delivery, new, unread, sealed, * FROM messages WHERE {filter}"
        );
        self.0.rows(&sql, params, |found| {
            if !layout::is_intact("messages", found, 7) {
                return Err(Error::Damaged(format!("a message {FAILS_CHECK}")));
            }
            let (row, conversation, phase, delivery, new, unread, sealed) =
                <(_, _, u8, Option<i64>, _, _, _)>::try_from(found)?;
            let phases = [Phase::UnderWay, Phase::Done, Phase::Abandoned, Phase::Cancelled];
            let phase = phases.into_iter().find(|known| *known as u8 == phase).unwrap_or(Phase::Failed);
            let (conversation, delivery) = (PublicKey(conversation), delivery.map(|place| place as u64));
            Ok(Listed { row, conversation, phase, delivery, new, unread, record: self.0.unseal(sealed)? })
        })
    }
}
