//! Mailboxes that the device reads. A page's messages and its cursor are stored in one transaction.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, MessageId, WallTime};
use swarmpost_envelope::{Address, MailboxKeys, Opened};
use swarmpost_wire::mail::Page;

use super::messages::{Phase, Record};
use super::outbox::LABEL_ID_BYTES;
use crate::social::{self, Admission};
use crate::{Error, Event, Result, Row, Tx};

/// The sealed column of `mailboxes`. The cursor is in here because a flipped bit in it would skip mail.
#[derive(Serialize, Deserialize)]
pub(crate) struct Mailbox {
    pub keys: MailboxKeys,
    pub cursor: u64,
    pub waiting: u64,
    pub expired: u64,
    pub unreadable: u64,
}

/// The hash that stands for a message's contents: of its parts if it has any, and otherwise of its text and data.
pub(crate) fn digest(opened: &Opened) -> [u8; 32] {
    opened.manifest.map_or_else(
        || {
            blake3::Hasher::new()
                .update(opened.message.text.as_bytes())
                .update(&opened.message.data)
                .finalize()
                .into()
        },
        |manifest| manifest.digest,
    )
}

impl Tx<'_> {
    /// Reads a mailbox from now on, from its start or from where the device left off.
    pub fn start_reading(&self, keys: &MailboxKeys) -> Result<()> {
        let fresh = Mailbox { keys: keys.clone(), cursor: 0, waiting: 0, expired: 0, unreadable: 0 };
        self.changes.borrow_mut().mailboxes = true;
        let sql = "INSERT INTO mailboxes VALUES (?, 1, ?) ON CONFLICT DO UPDATE SET reading = 1";
        self.execute(sql, (keys.mailbox().as_bytes(), self.seal(&fresh))).map(drop)
    }

    /// Stops reading a mailbox. Attachments that it has already announced are still fetched.
    pub fn stop_reading(&self, mailbox: &MailboxId) -> Result<()> {
        self.changes.borrow_mut().mailboxes = true;
        self.execute("UPDATE mailboxes SET reading = 0 WHERE mailbox = ?", [mailbox.as_bytes()]).map(drop)
    }

    /// Reads a mailbox again from its start. What was delivered before is not delivered again.
    pub fn rewind(&self, mailbox: &MailboxId) -> Result<()> {
        self.changes.borrow_mut().mailboxes = true;
        self.put_mailbox(&Mailbox { cursor: 0, expired: 0, unreadable: 0, ..self.mailbox(mailbox)? })
    }

    /// How many of a sender's messages have been overtaken by later ones and are still missing.
    pub fn missing_from(&self, sender: &Address) -> Result<u64> {
        let sql = "SELECT total(max(highest - lowest + 1 - count, 0)) FROM sequences WHERE outgoing = 0 AND sender = ?";
        Ok(self.value::<f64>(sql, [sender.as_bytes()])? as u64)
    }

    /// The mailboxes being read.
    pub(crate) fn mailboxes(&self) -> Result<Vec<Mailbox>> {
        self.rows("SELECT sealed FROM mailboxes WHERE reading", [], |found| self.unseal(found.get(0)?))
    }

    pub(crate) fn mailbox(&self, mailbox: &MailboxId) -> Result<Mailbox> {
        let sealed =
            self.column("SELECT sealed FROM mailboxes WHERE mailbox = ?", [mailbox.as_bytes()])?.pop();
        self.unseal(sealed.ok_or_else(|| Error::Damaged("a mailbox's keys are missing".into()))?)
    }

    fn put_mailbox(&self, mailbox: &Mailbox) -> Result<()> {
        let sql = "UPDATE mailboxes SET sealed = ? WHERE mailbox = ?";
        self.execute(sql, (self.seal(mailbox), mailbox.keys.mailbox().as_bytes())).map(drop)
    }

    /// The furthest that the owner can drop without losing anything: up to the first attachment not yet here.
    pub(crate) fn fetched_up_to(&self, mailbox: &MailboxId) -> Result<u64> {
        let first: Option<i64> =
            self.value("SELECT min(number) FROM downloads WHERE mailbox = ?", [mailbox.as_bytes()])?;
        let cursor = self.mailbox(mailbox)?.cursor;
        Ok(first.map_or(cursor, |number| cursor.min((number as u64).saturating_sub(1))))
    }

    /// Stores a page, whose heads have been opened where they could be, and moves the cursor past it.
    ///
    /// Returns `false`, and stores nothing, if the page starts beyond the cursor: that would skip mail.
    pub(crate) fn store_page(
        &self,
        name: &MailboxId,
        page: &Page,
        heads: Vec<Option<Opened>>,
    ) -> Result<bool> {
        let mut mailbox = self.mailbox(name)?;
        if page.after > mailbox.cursor {
            return Ok(false);
        }
        // Another process may be ahead, so each number is judged against the stored cursor.
        let before_items = page.after.saturating_add(page.expired);
        if before_items > mailbox.cursor {
            mailbox.expired = mailbox.expired.saturating_add(before_items - mailbox.cursor);
            self.unless_rejected(|| social::missed(self, name, before_items - mailbox.cursor))?;
        }
        let expires_at = self.wall + Duration::from_secs(page.expires_in_seconds.into());
        for ((place, item), opened) in (1..).zip(&page.items).zip(heads) {
            let number = before_items.saturating_add(place);
            match opened {
                _ if number <= mailbox.cursor => {}
                Some(opened) => self.take_head(name, number, item.id, opened, expires_at)?,
                None => mailbox.unreadable += 1,
            }
        }
        if page.next() >= mailbox.cursor {
            (mailbox.cursor, mailbox.waiting) = (page.next(), page.remaining);
            self.put_mailbox(&mailbox)?;
        }
        if page.end && *name == self.identity().mailbox() {
            self.note_sync()?;
        }
        Ok(true)
    }

    fn take_head(
        &self,
        mailbox: &MailboxId,
        number: u64,
        id: MessageId,
        opened: Opened,
        expires_at: WallTime,
    ) -> Result<()> {
        if !self.first_sight(mailbox, id)? {
            // If its parts were lost the first time, they have been stored again with this head.
            let sql = "SELECT row FROM messages WHERE id = ? AND NOT outgoing AND phase = ?";
            for row in self.column(sql, (id.0, Phase::Failed as u8))?.into_iter().map(Row) {
                let is_same =
                    |record: &Record| record.mailbox == *mailbox && record.opened.manifest == opened.manifest;
                if let Some(record) = self.record(row).ok().filter(is_same) {
                    self.set_phase(row, Phase::UnderWay)?;
                    self.await_parts(row, &record, number, expires_at)?;
                }
            }
            return Ok(());
        }
        self.count_sequence(mailbox, &opened)?;
        let admission = self.unless_rejected(|| social::admit(self, mailbox, id, &opened))?;
        let Some(Admission::Keep { conversation }) = admission else { return Ok(()) };
        // A post may be stored in two of a group's mailboxes, one epoch after the other.
        if let Some(earlier) = self.find(&conversation, id, false)?
            && self.record(earlier).is_ok_and(|record| record.opened.from == opened.from)
        {
            return Ok(());
        }
        // A label has two IDs if a restored device used it for other content; see [`Tx::labelled_id`].
        if let Some(label) = &opened.message.label
            && !self.remember(blake3::keyed_hash(
                &conversation.0,
                &[opened.from.as_bytes(), &id.0[..LABEL_ID_BYTES], label.as_bytes()].concat(),
            ))?
        {
            return Ok(());
        }
        let record = Record { mailbox: *mailbox, id, opened, to: None, stored_at: self.wall };
        let row = self.insert_message(&conversation, &record)?;
        self.await_parts(row, &record, number, expires_at)
    }

    /// Starts a message's download, or delivers it if it has no parts.
    fn await_parts(&self, row: Row, record: &Record, number: u64, expires_at: WallTime) -> Result<()> {
        let Some(manifest) = record.opened.manifest else {
            return self.deliver(row, record, digest(&record.opened));
        };
        self.changes.borrow_mut().downloads = true;
        self.execute(
            "INSERT INTO downloads VALUES (?, ?, ?, ?, ?, ?)",
            (
                row.0,
                record.mailbox.as_bytes(),
                number as i64,
                !self.low_data()?,
                manifest.sealed_bytes() as i64,
                expires_at.0 as i64,
            ),
        )
        .map(drop)
    }

    /// Runs what a message calls for. If that fails for any reason but the store itself, it is undone and the page
    /// goes on, since the same failure would otherwise block the mailbox for good.
    pub(super) fn unless_rejected<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<Option<T>> {
        self.execute("SAVEPOINT message", [])?;
        let outcome = match work() {
            Ok(value) => Some(value),
            Err(error @ (Error::Store(_) | Error::Damaged(_))) => return Err(error),
            Err(error) => {
                tracing::warn!(%error, "passing over a message that cannot be acted on");
                self.execute("ROLLBACK TO message", [])?;
                None
            }
        };
        self.execute("RELEASE message", []).map(|_| outcome)
    }

    /// The safeguard behind "once": whether this ID is new to this mailbox.
    fn first_sight(&self, mailbox: &MailboxId, id: MessageId) -> Result<bool> {
        self.remember(blake3::keyed_hash(mailbox.as_bytes(), &id.0))
    }

    /// Returns whether the name is new.
    fn remember(&self, name: blake3::Hash) -> Result<bool> {
        Ok(self.execute("INSERT OR IGNORE INTO seen VALUES (?)", [&name.as_bytes()[..16]])? > 0)
    }

    fn count_sequence(&self, mailbox: &MailboxId, opened: &Opened) -> Result<()> {
        // The sender chooses the number, so it is kept where arithmetic cannot overflow.
        let sequence = opened.stamp.sequence.min(u32::MAX.into()) as i64;
        let key = (opened.from.as_bytes(), mailbox.as_bytes(), opened.stamp.device);
        let sql =
            "SELECT highest FROM sequences WHERE outgoing = 0 AND sender = ? AND mailbox = ? AND device = ?";
        if let Some(highest) = self.column::<i64>(sql, key)?.pop()
            && sequence > highest + 1
        {
            self.emit(Event::Gap { from: opened.from, missing: (sequence - highest - 1) as u64 });
        }
        self.execute(
            "INSERT INTO sequences VALUES (0, ?1, ?2, ?3, ?4, ?4, 1)
             ON CONFLICT DO UPDATE SET lowest = min(lowest, ?4), highest = max(highest, ?4), count = count + 1",
            (key.0, key.1, key.2, sequence),
        )
        .map(drop)
    }

    pub(super) fn deliver(&self, row: Row, record: &Record, digest: [u8; 32]) -> Result<()> {
        self.emit(Event::Delivered { row, mailbox: record.mailbox, id: record.id, digest });
        self.execute("UPDATE messages SET phase = ?, new = 1 WHERE row = ?", (Phase::Done as u8, row.0))
            .map(drop)
    }
}
