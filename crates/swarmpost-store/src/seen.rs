//! What the device remembers of messages even after they are deleted: names, labels and sequence numbers.

use swarmpost_base::{MailboxId, MessageId, PublicKey};

use crate::{Result, Row, Transaction};

/// See [`Transaction::seen`].
pub struct Seen<'a>(pub(crate) &'a Transaction<'a>);

impl Seen<'_> {
    /// Whether a name has been met.
    pub fn contains(&self, name: &[u8; 16]) -> Result<bool> {
        self.0.value("SELECT EXISTS (SELECT 1 FROM seen WHERE name = ?)", [name])
    }

    /// Remembers a name. A repair forgets it if it has a `row` and that message is lost.
    pub fn add(&self, name: &[u8; 16], row: Option<Row>) -> Result<()> {
        self.0.run("INSERT OR REPLACE INTO seen VALUES (?, ?)", (name, row))
    }

    /// The message that a name is kept as, if any.
    pub fn row_of(&self, name: &[u8; 16]) -> Result<Option<Row>> {
        Ok(self.0.column("SELECT row FROM seen WHERE name = ?", [name])?.pop().flatten())
    }

    /// Forgets a name.
    pub fn remove(&self, name: &[u8; 16]) -> Result<()> {
        self.0.run("DELETE FROM seen WHERE name = ?", [name])
    }

    /// The ID that a label's `name` was first given.
    pub fn labelled(&self, name: MessageId) -> Result<Option<MessageId>> {
        Ok(self.0.column("SELECT id FROM labels WHERE name = ?", [name.0])?.pop().map(MessageId))
    }

    /// Remembers it.
    pub fn add_label(&self, name: MessageId, id: MessageId) -> Result<()> {
        self.0.run("INSERT INTO labels VALUES (?, ?)", (name.0, id.0))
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
        let sql =
            "SELECT highest FROM sequences WHERE outgoing = 0 AND sender = ? AND mailbox = ? AND device = ?";
        let highest = self.0.column(sql, (sender.0, mailbox.as_bytes(), device))?.pop();
        self.0.run(
            "INSERT INTO sequences VALUES (0, ?1, ?2, ?3, ?4, ?4, 1)
             ON CONFLICT DO UPDATE SET lowest = min(lowest, ?4), highest = max(highest, ?4), count = count + 1",
            (sender.0, mailbox.as_bytes(), device, sequence),
        )?;
        Ok(highest)
    }

    /// How many numbers are missing from a sender's sequences.
    pub fn missing_from(&self, sender: &PublicKey) -> Result<u64> {
        let sql = "SELECT total(max(highest - lowest + 1 - count, 0)) FROM sequences WHERE outgoing = 0 AND sender = ?";
        Ok(self.0.value::<f64>(sql, [sender.0])? as u64)
    }
}
