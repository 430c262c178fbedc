//! A message may be sent many times. Its phase and its stay in the outbox are those of the latest delivery.

use swarmpost_base::{MailboxId, MessageId};

use crate::{Result, Row, Transaction};

/// Whether a row of `outbox` waits to hear what the swarm holds.
pub(crate) const IS_ASKING: &str = "EXISTS (SELECT 1 FROM deliveries WHERE row = outbox.row AND is_asking)";

/// See [`Transaction::deliveries`].
pub struct Deliveries<'a>(&'a Transaction<'a>);

impl Transaction<'_> {
    /// What sets each message's latest delivery apart from the message.
    pub fn deliveries(&self) -> Deliveries<'_> {
        Deliveries(self)
    }
}

impl Deliveries<'_> {
    /// The ID of a message's head and parts in the swarm, unless the message is gone.
    pub fn item(&self, row: Row) -> Result<Option<MessageId>> {
        let sql = "SELECT coalesce(item, id) FROM messages LEFT JOIN deliveries USING (row) WHERE row = ?";
        Ok(self.0.column(sql, [row])?.pop().map(MessageId))
    }

    /// Changes it.
    pub fn set_item(&self, row: Row, item: MessageId) -> Result<()> {
        let sql = "INSERT INTO deliveries (row, item) VALUES (?1, ?2) ON CONFLICT DO UPDATE SET item = ?2";
        if self.item(row)? == Some(item) { Ok(()) } else { self.0.run(sql, (row, item.0)) }
    }

    /// Whether an earlier delivery of a message was saved.
    pub fn was_saved(&self, row: Row) -> Result<bool> {
        self.0.value("SELECT EXISTS (SELECT 1 FROM deliveries WHERE row = ? AND was_saved)", [row])
    }

    /// Notes that for good.
    pub fn note_saved(&self, row: Row) -> Result<()> {
        let sql =
            "INSERT INTO deliveries (row, was_saved) VALUES (?, 1) ON CONFLICT DO UPDATE SET was_saved = 1";
        self.0.run(sql, [row])
    }

    /// Whether a message's parts wait until the swarm has said what it holds.
    pub fn is_asking(&self, row: Row) -> Result<bool> {
        self.0.value("SELECT EXISTS (SELECT 1 FROM deliveries WHERE row = ? AND is_asking)", [row])
    }

    /// Begins or ends that wait.
    pub fn set_asking(&self, row: Row, is_asking: bool) -> Result<()> {
        let sql = "INSERT INTO deliveries (row, is_asking) VALUES (?1, ?2) ON CONFLICT DO UPDATE SET is_asking = ?2";
        self.0.run(sql, (row, is_asking))
    }

    /// The places in the outbox of the first `limit` that wait so for one mailbox, lost files aside.
    pub fn asking(&self, mailbox: &MailboxId, limit: usize) -> Result<Vec<i64>> {
        let sql = format!(
            "SELECT place FROM outbox WHERE mailbox = ? AND (parts > 0) = 1 AND (place > 0 OR urgent) AND {IS_ASKING}
             ORDER BY parts > 0 AND NOT urgent, place LIMIT +?"
        );
        self.0.column(&sql, (mailbox.as_bytes(), limit as u32))
    }
}
