//! What the device remembers of the IDs that it has sent under, even after their messages are deleted.

use serde::{Deserialize, Serialize};
use swarmpost_base::PublicKey;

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

    /// Notes a new post, which the device will meet in its group's mailbox.
    pub fn expect_echo(&self, row: Row, group: &PublicKey) -> Result<()> {
        self.0.run("INSERT INTO echoes VALUES (?, ?, 0)", (row, group.0))
    }

    /// Notes that a message has been saved, in case it is such a post.
    pub fn saved(&self, row: Row) -> Result<()> {
        self.0.run("UPDATE echoes SET stage = 1 WHERE row = ? AND stage = 0", [row])
    }

    /// Notes that a post has been met.
    pub fn echoed(&self, row: Row) -> Result<()> {
        self.0.run("DELETE FROM unechoed WHERE row = ?", [row])?;
        self.0.run("DELETE FROM echoes WHERE row = ?", [row])
    }

    /// Takes a group's oldest posts that have not been met to be among `count` that have expired, unless they turn up.
    pub fn presume_expired(&self, group: &PublicKey, count: u64) -> Result<()> {
        let sql = "UPDATE echoes SET stage = 2
                   WHERE row IN (SELECT row FROM echoes WHERE conversation = ? AND stage = 1 ORDER BY row LIMIT ?)";
        self.0.run(sql, (group.0, i64::try_from(count).unwrap_or(i64::MAX)))
    }

    /// Stops waiting for a group's saved posts, since its swarm may have lost them.
    pub fn give_up_echoes(&self, group: &PublicKey) -> Result<()> {
        self.0.run("DELETE FROM echoes WHERE conversation = ? AND stage = 1", [group.0])
    }

    /// How many of the items that expired unread in a group's mailbox were this device's own posts.
    pub fn expired_count(&self, group: &PublicKey) -> Result<u64> {
        let sql = "SELECT count(*) FROM echoes WHERE conversation = ? AND stage = 2";
        Ok(self.0.value::<i64>(sql, [group.0])? as u64)
    }
}
