//! What the device remembers of messages even after they are deleted: names, labels and sequence numbers.
//!
//! All of it is blinded, so that a locked store does not show who posts in a group.

use swarmpost_base::{MailboxId, MessageId, PublicKey};

use crate::mailboxes::mailbox_id;
use crate::vault::Blinded;
use crate::{Result, Row, Transaction};

/// See [`Transaction::seen`].
pub struct Seen<'a>(pub(crate) &'a Transaction<'a>);

impl Seen<'_> {
    /// Whether a name has been met.
    pub fn contains(&self, name: &[u8; 16]) -> Result<bool> {
        self.0.value("SELECT EXISTS (SELECT 1 FROM seen WHERE name = blind(?))", [name])
    }

    /// Remembers a name. A repair forgets it if it has a `row` and that message is lost.
    pub fn add(&self, name: &[u8; 16], row: Option<Row>) -> Result<()> {
        self.0.run("INSERT OR REPLACE INTO seen VALUES (blind(?), ?)", (name, row))
    }

    /// The message that a name is kept as, if any.
    pub fn row_of(&self, name: &[u8; 16]) -> Result<Option<Row>> {
        Ok(self.0.column("SELECT row FROM seen WHERE name = blind(?)", [name])?.pop().flatten())
    }

    /// Forgets a name.
    pub fn remove(&self, name: &[u8; 16]) -> Result<()> {
        self.0.run("DELETE FROM seen WHERE name = blind(?)", [name])
    }

    /// The ID that a label's `name` was first given.
    pub fn labelled(&self, name: MessageId) -> Result<Option<MessageId>> {
        Ok(self.0.column("SELECT id FROM labels WHERE name = ?", [name.0])?.pop().map(MessageId))
    }

    /// Remembers it.
    pub fn add_label(&self, name: MessageId, id: MessageId) -> Result<()> {
        self.0.run("INSERT OR REPLACE INTO labels VALUES (?, ?)", (name.0, id.0))
    }

    /// Counts one more message from this device to a mailbox, and returns its number.
    pub fn next_sequence(&self, mailbox: &MailboxId) -> Result<u64> {
        let sql = "INSERT INTO sequences VALUES (1, x'', ?, 0, 1, 1, 1)
                   ON CONFLICT DO UPDATE SET highest = highest + 1 RETURNING highest";
        Ok(self.0.value::<i64>(sql, [mailbox.as_bytes()])? as u64)
    }

    /// Has this device count from 1 again.
    pub fn restart_sequences(&self) -> Result<()> {
        self.0.run("DELETE FROM sequences WHERE outgoing", [])
    }

    /// Notes a sequence number from a sender's device, and returns the highest that came before it.
    pub fn add_sequence(
        &self,
        sender: &PublicKey,
        mailbox: &MailboxId,
        device: u32,
        sequence: u32,
    ) -> Result<Option<u32>> {
        let (source, device) = self.source(sender, mailbox, device);
        let highest = self.highest_of((source, device))?;
        if highest.is_none() {
            self.0.run("INSERT OR IGNORE INTO senders VALUES (blind(?))", [sender.0])?;
        }
        self.0.run(
            "INSERT INTO sequences VALUES (0, ?1, x'', ?2, ?3, ?3, 1)
             ON CONFLICT DO UPDATE SET lowest = min(lowest, ?3), highest = max(highest, ?3), count = count + 1",
            (source, device, sequence),
        )?;
        Ok(highest)
    }

    /// The highest that has been noted.
    pub fn highest_sequence(
        &self,
        sender: &PublicKey,
        mailbox: &MailboxId,
        device: u32,
    ) -> Result<Option<u32>> {
        self.highest_of(self.source(sender, mailbox, device))
    }

    fn highest_of(&self, source: (Blinded, u32)) -> Result<Option<u32>> {
        let sql = "SELECT highest FROM sequences WHERE outgoing = 0 AND sender = ? AND mailbox = x'' AND device = ?";
        Ok(self.0.column(sql, source)?.pop())
    }

    /// Whether any has been noted from this sender.
    pub fn has_sender(&self, sender: &PublicKey) -> Result<bool> {
        self.0.value("SELECT EXISTS (SELECT 1 FROM senders WHERE key = blind(?))", [sender.0])
    }

    /// What a sender's device is known by in one mailbox. Neither part links it with the same sender in another.
    pub(crate) fn source(&self, sender: &PublicKey, mailbox: &MailboxId, device: u32) -> (Blinded, u32) {
        let vault = &self.0.database.vault;
        let source = vault.blind(&[&sender.0[..], mailbox.as_bytes()].concat());
        let [a, b, c, d, ..] = vault.blind(&source);
        (source, device ^ u32::from_le_bytes([a, b, c, d]))
    }

    /// How many numbers are missing from a sender's sequences.
    pub fn missing_from(&self, sender: &PublicKey) -> Result<u64> {
        let sql = "SELECT total(max(highest - lowest + 1 - count, 0)) FROM sequences WHERE outgoing = 0 AND sender = ?";
        let in_one = |key| self.0.value::<f64>(sql, [self.source(sender, &mailbox_id(key), 0).0]);
        let mailboxes = self.0.column("SELECT mailbox FROM mailboxes", [])?;
        Ok(mailboxes.into_iter().map(in_one).sum::<Result<f64>>()? as u64)
    }
}
