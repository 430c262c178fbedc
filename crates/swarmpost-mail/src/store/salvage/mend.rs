//! Makes the rows that were salvaged agree with one another, and remakes those that others imply.

use std::time::Duration;

use swarmpost_base::MailboxId;
use swarmpost_envelope::{Address, Destination, MailboxKeys, Message, Opened, Stamp};
use swarmpost_wire::mail::{Item, ItemKind};

use super::Salvage;
use crate::store::inbox::Mailbox;
use crate::store::messages::{Phase, Record};
use crate::{Result, Row, Tx};

/// Stands in for a text that only its recipient can still read.
const LOST_TEXT: &str = "(This device lost the text. The recipient gets it as it was written.)";
/// The swarm's word on when parts expire was lost with them.
const RETENTION_USUAL: Duration = Duration::from_hours(14 * 24);

impl Tx<'_> {
    /// A queued message is stored twice, as its record and as its ciphertext, and either is enough to send it.
    ///
    /// This remakes records from ciphertexts, and returns how many.
    pub(super) fn remake_records(&self, salvage: &mut Salvage) -> Result<u64> {
        let before = self.count("messages")?;
        let sql =
            "SELECT row, gated, sealed FROM outbox WHERE row NOT IN (SELECT row FROM messages) ORDER BY row";
        let read =
            |found: &rusqlite::Row| Ok((Row(found.get(0)?), found.get(1)?, self.unseal(found.get(2)?)?));
        for (row, gated, (mailbox, head)) in self.rows(sql, [], read)? {
            self.remake_record(row, mailbox, &head, gated, salvage)?;
        }
        Ok(self.count("messages")? - before)
    }

    /// Remakes ciphertexts from records, and puts the outbox in the order written.
    pub(super) fn mend_outbox(&self, doubt_all: bool, salvage: &mut Salvage) -> Result<()> {
        let under_way = "SELECT row FROM messages WHERE outgoing AND phase = 0";
        self.execute(&format!("DELETE FROM outbox WHERE row NOT IN ({under_way})"), [])?;
        for row in self.column(&format!("{under_way} ORDER BY row"), [])?.into_iter().map(Row) {
            let record = self.record(row)?;
            if self.lacks_parts(row, &record)? || (record.is_made_up() && self.outbox_state(row)?.is_none()) {
                self.fail(row)?;
                salvage.failed.push(row);
            } else if let (None, Some((to, _))) = (self.outbox_state(row)?, &record.to) {
                // With no word of its attempts, this leaves it unknown.
                self.reseal(row, to)?;
            }
        }
        // In two steps, since places must differ at every moment.
        self.execute("UPDATE outbox SET place = -row, doubted = doubted OR ?", [doubt_all])?;
        self.execute("UPDATE outbox SET place = -place", []).map(drop)
    }

    fn remake_record(
        &self,
        row: Row,
        mailbox: MailboxId,
        head: &Item,
        gated: bool,
        salvage: &mut Salvage,
    ) -> Result<()> {
        let (group, own) = (self.group_at(&mailbox)?, self.identity().clone());
        let keys =
            group.as_ref().map_or(MailboxKeys::Person(own), |(_, keys)| MailboxKeys::Group(keys.clone()));
        let opened = match swarmpost_envelope::open(&keys, head) {
            Ok(opened) => opened,
            // A post waits for its group to be read, and nothing can be made of half a file.
            Err(_) if gated || head.kind != (ItemKind::Head { parts: self.parts_held(row)? }) => {
                return Ok(());
            }
            Err(_) => {
                salvage.unreadable.push(row);
                let (from, stamp) =
                    (self.identity().address(), Stamp { written_at: self.wall, ..Stamp::default() });
                Opened { from, stamp, message: Message::text(LOST_TEXT), manifest: None }
            }
        };
        let (conversation, to) = match group {
            Some((key, keys)) => (key, Destination::Group(keys)),
            None => (mailbox.0, Destination::Person(Address(mailbox.0))),
        };
        let conversation = crate::social::conversation_of(opened.message.kind, conversation);
        let record = Record { mailbox, id: head.id, opened, to: Some((to, gated)), stored_at: self.wall };
        self.insert_message(Some(row), &conversation, &record).map(drop)
    }

    /// Removes what belonged to messages that are gone. Without its row in `seen`, one can be delivered again.
    pub(super) fn drop_orphans(&self) -> Result<()> {
        self.execute("DELETE FROM uploads WHERE row NOT IN (SELECT row FROM outbox)", [])?;
        ["seen", "parts", "scraps", "downloads", "unechoed", "noted"].iter().try_for_each(|table| {
            let sql =
                format!("DELETE FROM {table} WHERE row NOT NULL AND row NOT IN (SELECT row FROM messages)");
            self.execute(&sql, []).map(drop)
        })
    }

    pub(super) fn mend_history(&self, salvage: &mut Salvage) -> Result<()> {
        for row in self.column("SELECT row FROM messages ORDER BY row", [])?.into_iter().map(Row) {
            let (entry, record) = (self.entry(row)?, self.record(row)?);
            if !entry.outgoing {
                self.remember_kept(&entry.conversation, &record, Some(row))?;
            }
            let phase: u8 = self.value("SELECT phase FROM messages WHERE row = ?", [row.0])?;
            if phase == Phase::Failed as u8 || !self.lacks_parts(row, &record)? {
                continue;
            }
            if entry.outgoing {
                salvage.lost_files.push(row);
            } else if self.mailbox(&record.mailbox).is_err() {
                let sql = "SELECT phase = ? AND NOT new FROM messages WHERE row = ?";
                match self.value(sql, (Phase::Done as u8, row.0))? {
                    // One that has been shown stays done, so that it is not shown again if its file comes back.
                    true => self.drop_parts(row)?,
                    false => self.lose(row)?,
                }
                salvage.lost_files.push(row);
            } else if self.download_state(row)?.is_none() {
                let sql = "UPDATE messages SET phase = ?, new = 0 WHERE row = ? AND new";
                self.execute(sql, (Phase::UnderWay as u8, row.0))?;
                self.await_parts(row, &record, 0, record.stored_at + RETENTION_USUAL)?;
                salvage.refetched_files.push(row);
            }
        }
        let sql =
            "UPDATE downloads SET bytes_left = ?2 - (SELECT total(length(body)) FROM parts WHERE row = ?1)
                   WHERE row = ?1";
        for row in self.column("SELECT row FROM downloads", [])? {
            let bytes = self.record(Row(row))?.opened.manifest.map_or(0, |manifest| manifest.sealed_bytes());
            self.execute(sql, (row, bytes as i64))?;
        }
        Ok(())
    }

    /// Sets every cursor back, so that what was lost and has not expired is fetched again.
    pub(super) fn read_everything_again(&self) -> Result<()> {
        // Those that are not being read too, since a `Welcome` may open them again.
        for sealed in self.column("SELECT sealed FROM mailboxes", [])? {
            let mailbox: Mailbox = self.unseal(sealed)?;
            let sql = "UPDATE mailboxes SET reached = max(reached, ?) WHERE mailbox = ?";
            self.execute(sql, (mailbox.cursor as i64, mailbox.keys.mailbox().as_bytes()))?;
            self.put_mailbox(&Mailbox { cursor: 0, ..mailbox })?;
        }
        Ok(())
    }

    fn lacks_parts(&self, row: Row, record: &Record) -> Result<bool> {
        record.opened.manifest.map_or(Ok(false), |manifest| Ok(self.parts_held(row)? < manifest.parts()))
    }
}
