//! What the device remembers of the IDs that it has sent under, even after their messages are deleted.

use serde::{Deserialize, Serialize};
use swarmpost_base::codec::or_default;
use swarmpost_base::{MessageId, PublicKey};

use crate::{Result, Row, Transaction};

/// The sealed column of `sent`: what an ID stands for.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Meaning {
    /// The message that was last queued under it.
    pub row: Row,
    /// A hash of what that says. Without one, no message is taken for the same.
    pub content: Option<[u8; 16]>,
    /// A hash of its parts as they were packed, if it has any.
    pub parts: Option<[u8; 16]>,
    /// See [`crate::Record::device`].
    pub device: u32,
    /// See [`crate::Record::sequence`].
    pub sequence: u64,
    /// Whether a deleted message was urgent.
    #[serde(deserialize_with = "or_default")]
    pub was_urgent: bool,
    /// The timer that a deleted message had.
    #[serde(deserialize_with = "or_default")]
    pub timer_seconds: Option<u32>,
    /// Whether a labelled message, a correction or a withdrawal was deleted before it was known to be saved.
    #[serde(deserialize_with = "or_default")]
    pub is_unconfirmed: bool,
    /// The ID of the message that a deleted correction or withdrawal changed, and whether that has a label.
    #[serde(deserialize_with = "or_default")]
    pub revises: Option<(MessageId, bool)>,
}

/// See [`Transaction::sent`].
pub struct Sent<'a>(pub(crate) &'a Transaction<'a>);

impl Sent<'_> {
    /// What an ID stands for. `name` is a hash of it and its conversation.
    pub fn get(&self, name: &[u8; 16]) -> Result<Option<Meaning>> {
        self.0.unseal_first("SELECT sealed FROM sent WHERE name = ?", [name])
    }

    /// Remembers it for good.
    pub fn put(&self, name: &[u8; 16], meaning: &Meaning) -> Result<()> {
        let sql = "INSERT INTO sent VALUES (?1, ?2) ON CONFLICT DO UPDATE SET sealed = ?2";
        self.0.run(sql, (name, self.0.seal(meaning)))
    }

    /// Notes a new item, which the device will meet in the mailbox that it reads for a conversation.
    pub fn expect_echo(&self, conversation: &PublicKey, id: MessageId) -> Result<()> {
        self.0.run("INSERT OR IGNORE INTO echoes VALUES (NULL, ?, ?, 0)", (conversation.0, id.0))
    }

    /// Notes that an item has been saved, in case it is such a one.
    pub fn saved(&self, conversation: &PublicKey, id: MessageId) -> Result<()> {
        let sql = "UPDATE echoes SET stage = 1 WHERE conversation = ? AND id = ? AND stage = 0";
        self.0.run(sql, (conversation.0, id.0))
    }

    /// Notes that an item has been met. A post has a `row`, even if it is deleted.
    pub fn echoed(&self, conversation: &PublicKey, id: MessageId, row: Option<Row>) -> Result<()> {
        self.0.run("DELETE FROM unechoed WHERE row = ?", [row])?;
        self.0.run("DELETE FROM echoes WHERE conversation = ? AND id = ?", (conversation.0, id.0))
    }

    /// Takes the oldest that have not been met to be among `count` items that have expired, unless they turn up.
    pub fn presume_expired(&self, conversation: &PublicKey, count: u64) -> Result<()> {
        let sql = "UPDATE echoes SET stage = 2 WHERE place IN (
                       SELECT place FROM echoes WHERE conversation = ? AND stage = 1 ORDER BY place LIMIT ?
                   )";
        self.0.run(sql, (conversation.0, i64::try_from(count).unwrap_or(i64::MAX)))
    }

    /// Stops waiting for those that were saved, since the swarm may have lost them.
    pub fn give_up_echoes(&self, conversation: &PublicKey) -> Result<()> {
        self.0.run("DELETE FROM echoes WHERE conversation = ? AND stage = 1", [conversation.0])
    }

    /// How many of the items that expired unread were this device's own.
    pub fn expired_count(&self, conversation: &PublicKey) -> Result<u64> {
        let sql = "SELECT count(*) FROM echoes WHERE conversation = ? AND stage = 2";
        Ok(self.0.value::<i64>(sql, [conversation.0])? as u64)
    }
}
