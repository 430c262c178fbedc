//! The groups of release 0.1.0, which had a mailbox for each set of keys, called an epoch.

use serde::{Serialize, de::DeserializeOwned};
use swarmpost_base::{MailboxId, PublicKey};

use crate::mailboxes::mailbox_id;
use crate::{Result, Row, Transaction};

/// The `stage` column of `epochs`.
const WAITING: u8 = 0;
const OPEN: u8 = 1;
const CLOSED: u8 = 2;

/// See [`Transaction::first_groups`].
pub struct FirstGroups<'a>(&'a Transaction<'a>);

impl Transaction<'_> {
    /// The epochs, members and posts of groups that release 0.1.0 made.
    pub fn first_groups(&self) -> FirstGroups<'_> {
        FirstGroups(self)
    }
}

impl FirstGroups<'_> {
    /// Each such group.
    pub fn all(&self) -> Result<Vec<PublicKey>> {
        Ok(self
            .0
            .column("SELECT DISTINCT conversation FROM epochs", [])?
            .into_iter()
            .map(PublicKey)
            .collect())
    }

    /// A mailbox's group, the number of its epoch, and whether it is being read.
    pub fn epoch_at(&self, mailbox: &MailboxId) -> Result<Option<(PublicKey, u32, bool)>> {
        let sql = "SELECT conversation, epoch, stage = ? FROM epochs WHERE mailbox = ?";
        let read = |found: &rusqlite::Row| Ok((PublicKey(found.get(0)?), found.get(1)?, found.get(2)?));
        Ok(self.0.rows(sql, (OPEN, mailbox.as_bytes()), read)?.pop())
    }

    /// The number of a group's last epoch, if it has any.
    pub fn newest_epoch(&self, group: &PublicKey) -> Result<Option<u32>> {
        self.0.value("SELECT max(epoch) FROM epochs WHERE conversation = ?", [group.0])
    }

    /// Whether one of them is being read.
    pub fn has_open_epoch(&self, group: &PublicKey) -> Result<bool> {
        self.0.value(
            "SELECT EXISTS (SELECT 1 FROM epochs WHERE conversation = ? AND stage = ?)",
            (group.0, OPEN),
        )
    }

    /// Adds an epoch, which waits for its turn.
    pub fn add_epoch(
        &self,
        group: &PublicKey,
        epoch: u32,
        mailbox: &MailboxId,
        keys: &impl Serialize,
    ) -> Result<()> {
        let sql = "INSERT OR IGNORE INTO epochs VALUES (?, ?, ?, ?, ?)";
        self.0.run(sql, (mailbox.as_bytes(), group.0, epoch, WAITING, self.0.seal(keys)))
    }

    /// Returns the keys of a group's open epoch. If there is none, it opens the oldest that waits.
    pub fn open_epoch<T: DeserializeOwned>(&self, group: &PublicKey) -> Result<Option<T>> {
        let sql = "UPDATE epochs SET stage = ? WHERE mailbox = (
                       SELECT mailbox FROM epochs WHERE conversation = ? AND stage != ? ORDER BY stage DESC, epoch LIMIT 1
                   ) RETURNING sealed";
        self.0.unseal_first(sql, (OPEN, group.0, CLOSED))
    }

    /// Closes one epoch.
    pub fn close_epoch(&self, mailbox: &MailboxId) -> Result<()> {
        self.0.run("UPDATE epochs SET stage = ? WHERE mailbox = ?", (CLOSED, mailbox.as_bytes()))
    }

    /// Closes those that are left of a group's, and returns their mailboxes.
    pub fn close_epochs(&self, group: &PublicKey) -> Result<Vec<MailboxId>> {
        let sql = "UPDATE epochs SET stage = ?2 WHERE conversation = ?1 AND stage != ?2 RETURNING mailbox";
        Ok(self.0.column(sql, (group.0, CLOSED))?.into_iter().map(mailbox_id).collect())
    }

    /// Who is on a group's list.
    pub fn members(&self, group: &PublicKey) -> Result<Vec<PublicKey>> {
        let members = self.0.column("SELECT address FROM members WHERE conversation = ?", [group.0])?;
        Ok(members.into_iter().map(PublicKey).collect())
    }

    /// Puts someone on it.
    pub fn list(&self, group: &PublicKey, person: &PublicKey, epoch: u32) -> Result<()> {
        self.0.run("INSERT OR IGNORE INTO members VALUES (?, ?, ?)", (group.0, person.0, epoch))
    }

    /// Takes someone off it, unless they were added after `epoch`. Returns whether it did.
    pub fn unlist(&self, group: &PublicKey, person: &PublicKey, epoch: i64) -> Result<bool> {
        let sql = "DELETE FROM members WHERE conversation = ? AND address = ? AND since_epoch <= ?";
        Ok(self.0.execute(sql, (group.0, person.0, epoch))? > 0)
    }

    /// The place, row and group of each post that waits for an epoch's mailbox, in order.
    pub fn queued_posts(&self) -> Result<Vec<(i64, Row, PublicKey)>> {
        let sql = "SELECT place, row, conversation FROM outbox
                   WHERE conversation IN (SELECT conversation FROM epochs) AND mailbox != conversation ORDER BY place";
        self.0.rows(sql, [], |found| Ok((found.get(0)?, found.get(1)?, PublicKey(found.get(2)?))))
    }

    /// Gives one its place in the outbox back.
    pub fn restore_place(&self, row: Row, place: i64) -> Result<()> {
        self.0.run("UPDATE outbox SET place = ? WHERE row = ?", (place, row))
    }

    /// Whether one of this device's posts has yet to be met in its epoch's mailbox.
    pub fn is_unechoed(&self, row: Row) -> Result<bool> {
        self.0.value("SELECT EXISTS (SELECT 1 FROM unechoed WHERE row = ?)", [row])
    }

    /// Stops waiting for one.
    pub fn forget_echo(&self, row: Row) -> Result<()> {
        self.0.run("DELETE FROM unechoed WHERE row = ?", [row])
    }

    /// Stops waiting for a group's, and returns those that were saved.
    pub fn take_unechoed(&self, group: &PublicKey) -> Result<Vec<Row>> {
        let sql = "SELECT row FROM unechoed JOIN messages USING (row) WHERE unechoed.conversation = ? AND phase = 1 ORDER BY row";
        let saved = self.0.column(sql, [group.0])?;
        self.0.run("DELETE FROM unechoed WHERE conversation = ?", [group.0]).map(|()| saved)
    }
}
