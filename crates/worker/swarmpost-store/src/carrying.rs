//! Walking a store for a backup or another device, a stretch at a time.

use swarmpost_base::{MessageId, PublicKey, WallTime};

use crate::{Loss, Meaning, Result, Row, Subject, Transaction};

/// See [`Transaction::carrying`].
pub struct Carrying<'a>(&'a Transaction<'a>);

impl Transaction<'_> {
    /// What is carried to another store.
    pub fn carrying(&self) -> Carrying<'_> {
        Carrying(self)
    }
}

impl Carrying<'_> {
    /// The first `limit` messages after a row.
    pub fn rows_after(&self, row: Row, limit: u32) -> Result<Vec<Row>> {
        self.0.column("SELECT row FROM messages WHERE row > ? ORDER BY row LIMIT ?", (row, limit))
    }

    /// The last `limit` that were stored, latest first.
    pub fn last_rows(&self, limit: u32) -> Result<Vec<Row>> {
        self.0.column("SELECT row FROM messages ORDER BY row DESC LIMIT ?", [limit])
    }

    /// The IDs of a conversation's unread messages.
    pub fn unread_ids(&self, conversation: &PublicKey) -> Result<Vec<MessageId>> {
        let sql = "SELECT id FROM messages INDEXED BY messages_unread WHERE conversation = ? AND unread";
        Ok(self.0.column(sql, [conversation.0])?.into_iter().map(MessageId).collect())
    }

    /// The received messages that are done, but have no place in the order of delivery.
    pub fn never_delivered(&self) -> Result<Vec<(Row, MessageId)>> {
        let sql =
            "SELECT row, id FROM messages WHERE phase = 1 AND NOT outgoing AND delivery IS NULL ORDER BY row";
        self.0.rows(sql, [], |found| Ok((found.get(0)?, MessageId(found.get(1)?))))
    }

    /// Those whose files are [`Loss::Elsewhere`], if the feed does not say so.
    pub fn unfed_without_files(&self) -> Result<Vec<Row>> {
        let sql = "SELECT row FROM lost CROSS JOIN messages USING (row) WHERE why = ? AND phase = 3 AND NOT outgoing
                   AND row NOT IN (SELECT row FROM feed INDEXED BY feed_but_messages WHERE kind > 0 AND kind = ?)";
        self.0.column(sql, (Loss::Elsewhere as u8, Subject::LostFile as u8))
    }

    /// A message's time in the order of display, by the device's clock.
    pub fn stands_at(&self, row: Row) -> Result<WallTime> {
        let (display, wall) = (self.0.display(), self.0.tally("clock wall")?);
        let ahead = display.time(row)?.unwrap_or_default().0.saturating_sub(display.clock()?.0);
        Ok(WallTime(wall.saturating_add_signed(ahead)))
    }

    /// The first `limit` [`Meaning`]s whose names come after `name`.
    pub fn meanings_after(&self, name: &[u8], limit: u32) -> Result<Vec<([u8; 16], Meaning)>> {
        let sql = "SELECT name, sealed FROM sent WHERE name > ? ORDER BY name LIMIT ?";
        self.0.rows(sql, (name, limit), |found| Ok((found.get(0)?, self.0.unseal(found.get(1)?)?)))
    }

    /// The same for the names that have been seen, and have no message. All of a worker's stores blind them alike.
    pub fn forgotten_after(&self, name: &[u8], limit: u32) -> Result<Vec<[u8; 20]>> {
        let sql = "SELECT name FROM seen WHERE name > ? AND row IS NULL AND length(name) = 20 ORDER BY name LIMIT ?";
        self.0.column(sql, (name, limit))
    }

    /// The same for labels' names, each with its ID.
    pub fn labels_after(&self, name: &[u8], limit: u32) -> Result<Vec<(MessageId, MessageId)>> {
        let sql = "SELECT name, id FROM labels WHERE name > ? ORDER BY name LIMIT ?";
        self.0.rows(sql, (name, limit), |found| Ok((MessageId(found.get(0)?), MessageId(found.get(1)?))))
    }

    /// Whether any conversation has an outgoing message with this ID.
    pub fn has_outgoing(&self, id: MessageId) -> Result<bool> {
        let sql = "SELECT row FROM messages INDEXED BY messages_by_id WHERE id = ? AND outgoing";
        Ok(!self.0.column::<Row>(sql, [id.0])?.is_empty())
    }

    /// Takes a forgotten name from another store.
    pub fn add_forgotten(&self, name: &[u8; 20]) -> Result<()> {
        self.0.run("INSERT OR IGNORE INTO seen VALUES (?, NULL)", [name])
    }
}
