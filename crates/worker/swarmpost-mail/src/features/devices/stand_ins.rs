//! Mail from another store that its mailbox may yet bring in full. Programs get it once that has been read to its end.
//!
//! A stand-in is in its conversation, but no program is handed it. A message that only lacks its file is no stand-in.

use std::collections::BTreeSet;

use bytes::Bytes;
use swarmpost_base::{MailboxId, MessageId, PublicKey};
use swarmpost_store::{Body, Listed, Phase, Record, Setting};

use super::Devices;
use super::history::{name, reference};
use crate::letters::stored;
use crate::social::Membership;
use crate::{Error, Event, Result, Row};

/// The mailboxes that have not been read to their end since such mail came.
const UNREAD: Setting<BTreeSet<MailboxId>> = Setting::new("mailboxes of carried mail");

/// What a stand-in had that its head lacks.
#[derive(Default)]
pub(crate) struct Remains {
    text: Option<String>,
    parts: Vec<Bytes>,
}

impl Devices<'_> {
    pub(super) fn add_stand_in(self, row: Row, record: &Record, is_new: bool) -> Result<()> {
        let (seen, name) = (self.0.db.seen(), |what| name(what, &record.mailbox.0, record.id));
        if is_new {
            seen.add(&name("unprinted"), Some(row))?;
        }
        Ok(seen.add(&name("stand-in"), Some(row))?)
    }

    pub(crate) fn stand_in(self, mailbox: &MailboxId, id: MessageId) -> Result<Option<Row>> {
        let Some(row) = self.0.db.seen().row_of(&name("stand-in", &mailbox.0, id))? else { return Ok(None) };
        Ok((self.0.db.messages().id(row)? == Some(id)).then_some(row))
    }

    /// Makes way for that message itself, which has come in its turn. If that is to be passed over, its stand-in stays.
    pub(crate) fn remove_stand_in(self, conversation: &PublicKey, record: &Record) -> Result<Remains> {
        let (tx, id) = (self.0, record.id);
        let Some(row) = self.stand_in(&record.mailbox, id)? else { return Ok(Remains::default()) };
        let (seen, listed) = (tx.db.seen(), tx.listed(row)?);
        let remove = || -> Result<_> {
            let remains = self.remains_of(&listed)?;
            if !listed.unread {
                seen.add(&name("read", &listed.conversation, id), None)?;
            }
            for what in ["stand-in", "unprinted", "uncounted"] {
                seen.remove(&name(what, &record.mailbox.0, id))?;
            }
            tx.erase(row)?;
            Ok((!tx.has_deleted(conversation, record)?).then_some(remains))
        };
        Ok(tx.db.undo_if_none(remove)?.unwrap_or_default())
    }

    fn remains_of(self, &Listed { row, ref record, .. }: &Listed) -> Result<Remains> {
        let text = match &record.body {
            Body::FileDeleted { text, .. } => Some(text.clone()),
            _ => self.long_text(row, record.id)?,
        };
        let count = if self.0.lacks_parts(row, record)? { 0 } else { stored::parts(record) };
        match (0..count).map(|index| Ok(self.0.db.files().part(row, index)?)).collect() {
            Err(Error::Damaged(_)) => Ok(Remains { text, parts: Vec::new() }),
            parts => Ok(Remains { text, parts: parts? }),
        }
    }

    /// Gives those to the message that has taken its place, whose parts may be held back until they are gone.
    pub(crate) fn hand_on(self, remains: Remains, row: Row, digest: [u8; 32]) -> Result<()> {
        if remains.text.is_none() && remains.parts.is_empty() {
            return Ok(());
        }
        let Listed { conversation, record, .. } = self.0.listed(row)?;
        if let Some(text) = remains.text {
            self.keep_long_text(row, &record, text).and_then(|()| self.0.timers().start_if_read(row))?;
        }
        for (index, body) in (0..).zip(&remains.parts) {
            if self.take_part(&conversation, reference(&record), true, index, body)? {
                self.0.emit(Event::Delivered { row, mailbox: record.mailbox, id: record.id, digest });
            }
        }
        Ok(())
    }

    pub(super) fn await_end_of(self, mailbox: MailboxId) -> Result<()> {
        let mut all = self.0.setting(UNREAD)?.unwrap_or_default();
        if all.insert(mailbox) { self.0.set_setting(UNREAD, &all) } else { Ok(()) }
    }

    /// Hears that a mailbox has been read to its end, and delivers the stand-ins that it has not replaced.
    pub(crate) fn reached_end(self, mailbox: &MailboxId) -> Result<()> {
        let (tx, messages) = (self.0, self.0.db.messages());
        let mut all = tx.setting(UNREAD)?.unwrap_or_default();
        if !all.remove(mailbox) {
            return Ok(());
        }
        for (row, id) in tx.db.carrying().never_delivered()? {
            let record = if self.stand_in(mailbox, id)? == Some(row) { tx.intact(row)? } else { None };
            let Some(record) = record else { continue };
            if tx.is_blocked(&record.from)? {
                continue;
            }
            // A file that was deleted on another device may still come, after a loss.
            if let Some(content) = stored::content(&record) {
                tx.remember(&tx.listed(row)?.conversation, &record, Some(row))?;
                tx.db.seen().remove(&name("stand-in", &mailbox.0, id))?;
                tx.emit(Event::Delivered { row, mailbox: *mailbox, id, digest: content.digest() });
            }
            messages.set_phase(row, Phase::UnderWay).and_then(|()| messages.deliver(row))?;
            if !tx.db.seen().contains(&name("unprinted", &mailbox.0, id))? {
                messages.mark_shown(row)?;
            }
        }
        tx.set_setting(UNREAD, &all)
    }

    /// The messages that came without their files, will not get them from their mailboxes, and are not yet in the feed.
    pub fn left_without_files(self) -> Result<Vec<Row>> {
        let (tx, mut rows) = (self.0, Vec::new());
        let unread = tx.setting(UNREAD)?.unwrap_or_default();
        for row in tx.db.carrying().unfed_without_files()? {
            let Some(record) = tx.intact(row)? else { continue };
            let has_ended = || -> Result<bool> {
                let membership = tx.membership(&tx.listed(row)?.conversation)?;
                Ok(membership.is_some_and(|it| !matches!(it, Membership::Active | Membership::Invited)))
            };
            if !unread.contains(&record.mailbox) || has_ended()? {
                rows.push(row);
            }
        }
        Ok(rows)
    }
}
