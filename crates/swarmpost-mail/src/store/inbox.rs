//! Mailboxes that the device reads. A page's messages and its cursor are stored in one transaction.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, PublicKey, WallTime};
use swarmpost_envelope::{Address, Kind, MailboxKeys, Opened};
use swarmpost_wire::mail::Page;

use super::messages::{Phase, Record};
use super::outbox::LABEL_ID_BYTES;
use crate::{Error, Event, Result, Row, Tx, social};

/// How much of a hash `seen` keeps.
const NAME_BYTES: usize = 16;

/// The sealed column of `mailboxes`. The cursor is in here because a flipped bit in it would skip mail.
#[derive(Serialize, Deserialize)]
pub struct Mailbox {
    pub keys: MailboxKeys,
    pub cursor: u64,
    pub waiting: u64,
    pub expired: u64,
    pub unreadable: u64,
}

/// The hash that stands for a message's contents: of its parts if it has any, and otherwise of its text and data.
pub fn digest(opened: &Opened) -> [u8; 32] {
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
        let sql = "INSERT INTO mailboxes VALUES (?, 1, ?, 0) ON CONFLICT DO UPDATE SET reading = 1";
        self.execute(sql, (keys.mailbox().as_bytes(), self.seal(&fresh))).map(drop)
    }

    /// Stops reading a mailbox. Attachments that it has already announced are still fetched.
    pub fn stop_reading(&self, mailbox: &MailboxId) -> Result<()> {
        self.changes.borrow_mut().mailboxes = true;
        self.execute("UPDATE mailboxes SET reading = 0 WHERE mailbox = ?", [mailbox.as_bytes()]).map(drop)
    }

    /// How many of a sender's messages have been overtaken by later ones and are still missing.
    pub fn missing_from(&self, sender: &Address) -> Result<u64> {
        let sql = "SELECT total(max(highest - lowest + 1 - count, 0)) FROM sequences WHERE outgoing = 0 AND sender = ?";
        Ok(self.value::<f64>(sql, [sender.as_bytes()])? as u64)
    }

    /// The mailboxes being read.
    pub fn mailboxes(&self) -> Result<Vec<Mailbox>> {
        self.rows("SELECT sealed FROM mailboxes WHERE reading", [], |found| self.unseal(found.get(0)?))
    }

    pub fn mailbox(&self, mailbox: &MailboxId) -> Result<Mailbox> {
        let sealed =
            self.column("SELECT sealed FROM mailboxes WHERE mailbox = ?", [mailbox.as_bytes()])?.pop();
        self.unseal(sealed.ok_or_else(|| Error::Damaged("a mailbox's keys are missing".into()))?)
    }

    pub(super) fn put_mailbox(&self, mailbox: &Mailbox) -> Result<()> {
        let sql = "UPDATE mailboxes SET sealed = ? WHERE mailbox = ?";
        self.execute(sql, (self.seal(mailbox), mailbox.keys.mailbox().as_bytes())).map(drop)
    }

    /// The furthest that the owner can drop without losing anything: up to the first attachment not yet here.
    pub fn fetched_up_to(&self, mailbox: &MailboxId) -> Result<u64> {
        let first: Option<i64> =
            self.value("SELECT min(number) FROM downloads WHERE mailbox = ?", [mailbox.as_bytes()])?;
        let cursor = self.mailbox(mailbox)?.cursor;
        Ok(first.map_or(cursor, |number| cursor.min((number as u64).saturating_sub(1))))
    }

    /// Stores a page, whose heads have been opened where they could be, and moves the cursor past it.
    ///
    /// Returns `false`, and stores nothing, if the page starts beyond the cursor: that would skip mail.
    pub fn store_page(&self, name: &MailboxId, page: &Page, heads: Vec<Option<Opened>>) -> Result<bool> {
        let mut mailbox = self.mailbox(name)?;
        if page.after > mailbox.cursor {
            return Ok(false);
        }
        // Another process may be ahead, so each number is judged against the stored cursor.
        let before_items = page.after.saturating_add(page.gone());
        let reached: i64 =
            self.value("SELECT reached FROM mailboxes WHERE mailbox = ?", [name.as_bytes()])?;
        let reached = mailbox.cursor.max(reached as u64);
        if before_items > reached {
            mailbox.expired = mailbox.expired.saturating_add(before_items - reached);
            self.unless_rejected(|| social::missed(self, name))?;
        }
        let expires_at = self.wall + Duration::from_secs(page.expires_in_seconds.into());
        for ((place, item), opened) in (1..).zip(&page.items).zip(heads) {
            let number = before_items.saturating_add(place);
            match opened {
                _ if number <= mailbox.cursor => {}
                Some(opened) => {
                    let record =
                        Record { mailbox: *name, id: item.id, opened, to: None, stored_at: self.wall };
                    self.take_head(&record, number, number <= reached, expires_at)?
                }
                None => mailbox.unreadable += u64::from(number > reached),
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

    /// Acts on one head. It comes `again` if a repair has set the cursor back.
    fn take_head(&self, record: &Record, number: u64, again: bool, expires_at: WallTime) -> Result<()> {
        let Record { mailbox, id, opened, .. } = record;
        let is_new = self.first_sight(record)?;
        if opened.message.kind != Kind::CHAT && (again || !is_new) {
            return self.unless_rejected(|| self.hear_again(mailbox, opened.from, &opened.message)).map(drop);
        }
        if !is_new {
            return self.await_lost_parts(record, number, expires_at);
        }
        if !again {
            self.count_sequence(mailbox, opened)?;
        }
        match self.unless_rejected(|| social::admit(self, mailbox, *id, opened))?.flatten() {
            Some(conversation) if !self.is_repeat(&conversation, record)? => {
                let row = self.insert_message(None, &conversation, record)?;
                self.remember_kept(&conversation, record, Some(row))?;
                self.await_parts(row, record, number, expires_at)
            }
            _ => self.remember(record.name(), None),
        }
    }

    /// If a message has lost its parts, the swarm may have them now that its head has come again.
    fn await_lost_parts(&self, head: &Record, number: u64, expires_at: WallTime) -> Result<()> {
        let Some(manifest) = head.opened.manifest else { return Ok(()) };
        let sql = "SELECT row FROM messages INDEXED BY messages_by_id
                   WHERE id = ? AND NOT outgoing AND row NOT IN (SELECT row FROM downloads)";
        for row in self.column(sql, [head.id.0])?.into_iter().map(Row) {
            let is_same = |old: Record| old.mailbox == head.mailbox && old.opened.manifest == Some(manifest);
            if self.record(row).is_ok_and(is_same) && self.parts_held(row)? < manifest.parts() {
                let sql = "UPDATE messages SET phase = ? WHERE row = ? AND phase = ?";
                self.execute(sql, (Phase::UnderWay as u8, row.0, Phase::Failed as u8))?;
                self.await_parts(row, head, number, expires_at)?;
            }
        }
        Ok(())
    }

    /// Whether a conversation has had this message already, by another mailbox or ID.
    fn is_repeat(&self, conversation: &PublicKey, record: &Record) -> Result<bool> {
        // A post may be stored in two of a group's mailboxes, one epoch after the other.
        let earlier = self.find(conversation, record.id, false)?.and_then(|row| self.record(row).ok());
        Ok(earlier.is_some_and(|earlier| earlier.opened.from == record.opened.from)
            || record.label_name(conversation).map_or(Ok(false), |name| self.is_seen(name))?)
    }

    /// Starts a message's download, or delivers it if it has no parts.
    pub(super) fn await_parts(
        &self,
        row: Row,
        record: &Record,
        number: u64,
        expires_at: WallTime,
    ) -> Result<()> {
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
    fn first_sight(&self, record: &Record) -> Result<bool> {
        Ok(!self.is_seen(record.name())?)
    }

    fn is_seen(&self, name: blake3::Hash) -> Result<bool> {
        self.value("SELECT EXISTS (SELECT 1 FROM seen WHERE name = ?)", [&name.as_bytes()[..NAME_BYTES]])
    }

    /// Records a received message as seen, under every name that it has.
    pub(super) fn remember_kept(
        &self,
        conversation: &PublicKey,
        record: &Record,
        row: Option<Row>,
    ) -> Result<()> {
        record
            .label_name(conversation)
            .into_iter()
            .chain([record.name()])
            .try_for_each(|name| self.remember(name, row))
    }

    fn remember(&self, name: blake3::Hash, row: Option<Row>) -> Result<()> {
        let values = (&name.as_bytes()[..NAME_BYTES], row.map(|row| row.0));
        self.execute("INSERT OR REPLACE INTO seen VALUES (?, ?)", values).map(drop)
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
        let sql = "UPDATE messages SET phase = ?1, new = 1 WHERE row = ?2 AND phase != ?1";
        self.execute(sql, (Phase::Done as u8, row.0)).map(drop)
    }
}

impl Record {
    /// What `seen` knows it by.
    fn name(&self) -> blake3::Hash {
        blake3::keyed_hash(self.mailbox.as_bytes(), &self.id.0)
    }

    /// A label has two IDs if a restored device used it for other content; see [`Tx::labelled_id`].
    fn label_name(&self, conversation: &PublicKey) -> Option<blake3::Hash> {
        let label = self.opened.message.label.as_ref()?;
        let subject = [self.opened.from.as_bytes(), &self.id.0[..LABEL_ID_BYTES], label.as_bytes()].concat();
        Some(blake3::keyed_hash(&conversation.0, &subject))
    }
}
