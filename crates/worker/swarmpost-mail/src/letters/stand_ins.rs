//! Mail from another store that its mailbox may yet bring in full. Programs get it once that has been read to its end.
//!
//! A stand-in is in its conversation, but no program is handed it. A message that only lacks its file is no stand-in.

use std::collections::BTreeSet;

use bytes::Bytes;
use swarmpost_base::{MailboxId, MessageId, PublicKey};
use swarmpost_store::{Body, Listed, Phase, Record, Setting};

use crate::letters::notes::Note;
use crate::letters::stored;
use crate::{Error, Event, MessageRef, Result, Row, Tx};

/// The mailboxes that have not been read to their end since such mail came.
const UNREAD: Setting<BTreeSet<MailboxId>> = Setting::new("mailboxes of carried mail");

/// What a stand-in had that its head lacks.
#[derive(Default)]
pub(crate) struct Remains {
    text: Option<String>,
    parts: Vec<Bytes>,
}

impl Tx<'_> {
    pub(crate) fn add_stand_in(&self, row: Row, record: &Record, is_new: bool) -> Result<()> {
        if is_new {
            self.add_note(Note::Unprinted(record.mailbox), record.id, Some(row))?;
        }
        self.add_note(Note::StandIn(record.mailbox), record.id, Some(row))
    }

    pub(crate) fn stand_in(&self, mailbox: &MailboxId, id: MessageId) -> Result<Option<Row>> {
        let Some(row) = self.row_of_note(Note::StandIn(*mailbox), id)? else { return Ok(None) };
        Ok((self.db.messages().id(row)? == Some(id)).then_some(row))
    }

    /// Makes way for that message itself, which has come in its turn. If that is to be passed over, its stand-in stays.
    pub(crate) fn remove_stand_in(&self, conversation: &PublicKey, record: &Record) -> Result<Remains> {
        let id = record.id;
        let Some(row) = self.stand_in(&record.mailbox, id)? else { return Ok(Remains::default()) };
        let listed = self.listed(row)?;
        let remove = || -> Result<_> {
            let remains = self.remains_of(&listed)?;
            if !listed.unread {
                self.add_note(Note::ReadElsewhere(listed.conversation), id, None)?;
            }
            for note in [Note::StandIn, Note::Unprinted, Note::Uncounted] {
                self.clear_note(note(record.mailbox), id)?;
            }
            self.erase(row)?;
            Ok((!self.has_deleted(conversation, record)?).then_some(remains))
        };
        Ok(self.db.undo_if_none(remove)?.unwrap_or_default())
    }

    fn remains_of(&self, &Listed { row, ref record, .. }: &Listed) -> Result<Remains> {
        let text = match &record.body {
            Body::FileDeleted { text, .. } => Some(text.clone()),
            _ => self.text_apart(row, record.id)?,
        };
        let count = if self.lacks_parts(row, record)? { 0 } else { stored::parts(record) };
        match (0..count).map(|index| Ok(self.db.files().part(row, index)?)).collect() {
            Err(Error::Damaged(_)) => Ok(Remains { text, parts: Vec::new() }),
            parts => Ok(Remains { text, parts: parts? }),
        }
    }

    /// Gives those to the message that has taken its place, whose parts may be held back until they are gone.
    pub(crate) fn hand_on(&self, remains: Remains, row: Row, digest: [u8; 32]) -> Result<()> {
        if remains.text.is_none() && remains.parts.is_empty() {
            return Ok(());
        }
        let Listed { conversation, record, .. } = self.listed(row)?;
        if let Some(text) = remains.text {
            self.keep_text_apart(row, &record, text)?;
            self.tell(|feature| feature.readable(self, row))?;
        }
        for (index, body) in (0..).zip(&remains.parts) {
            if self.take_carried_part(&conversation, stored::reference(&record), true, index, body)? {
                self.emit(Event::Delivered { row, mailbox: record.mailbox, id: record.id, digest });
            }
        }
        Ok(())
    }

    /// Takes a part from another store. Returns whether that has made a file whole.
    pub(crate) fn take_carried_part(
        &self,
        conversation: &PublicKey,
        of: MessageRef,
        is_new: bool,
        index: u16,
        body: &[u8],
    ) -> Result<bool> {
        let (files, mut is_whole) = (self.db.files(), false);
        for row in [self.find(conversation, of.id, true)?, self.received_row(conversation, of)?]
            .into_iter()
            .flatten()
        {
            let record = self.listed(row)?.record;
            let Some(manifest) = stored::manifest(&record).filter(|it| index < it.parts()) else { continue };
            if !self.lacks_parts(row, &record)? || manifest.open_part(index, body).is_err() {
                continue;
            }
            files.add_part(row, index, body)?;
            files.remove_partial(row, index)?;
            if self.lacks_parts(row, &record)? {
                continue;
            }
            is_whole = true;
            if record.to.is_none() {
                self.changes.borrow_mut().downloads |= files.remove_download(row)?;
                let bytes = u64::from(manifest.unpacked_bytes()).max(manifest.sealed_bytes() as u64);
                files.want(row, bytes, self.gate().is_request(conversation)?)?;
                // The cursor delivers one that is ahead of it.
                if !self.db.ahead().is_early(row)? {
                    self.deliver_carried(row, is_new)?;
                    self.tell(|feature| feature.readable(self, row))?;
                }
            }
        }
        Ok(is_whole)
    }

    pub(crate) fn deliver_carried(&self, row: Row, is_new: bool) -> Result<()> {
        let (messages, record) = (self.db.messages(), self.listed(row)?.record);
        if self.stand_in(&record.mailbox, record.id)? == Some(row) {
            messages.set_phase(row, Phase::Done)?;
            self.await_end_of(record.mailbox)?;
        } else if self.complete(row, &record)? && !is_new {
            messages.mark_shown(row)?;
        }
        Ok(())
    }

    /// The mailboxes that may yet bring what has come from another store.
    pub(crate) fn awaited_ends(&self) -> Result<BTreeSet<MailboxId>> {
        Ok(self.setting(UNREAD)?.unwrap_or_default())
    }

    pub(crate) fn await_end_of(&self, mailbox: MailboxId) -> Result<()> {
        let mut all = self.awaited_ends()?;
        if all.insert(mailbox) { self.set_setting(UNREAD, &all) } else { Ok(()) }
    }

    /// Hears that a mailbox has been read to its end, and delivers the stand-ins that it has not replaced.
    pub(crate) fn deliver_stand_ins(&self, mailbox: &MailboxId) -> Result<()> {
        let messages = self.db.messages();
        let mut all = self.awaited_ends()?;
        if !all.remove(mailbox) {
            return Ok(());
        }
        for (row, id) in self.db.carrying().never_delivered()? {
            let record = if self.stand_in(mailbox, id)? == Some(row) { self.intact(row)? } else { None };
            let Some(record) = record else { continue };
            if self.gate().is_blocked(&record.from)? {
                continue;
            }
            // A file that was deleted on another device may still come, after a loss.
            if matches!(record.body, Body::Chat { .. }) {
                self.remember(&self.listed(row)?.conversation, &record, Some(row))?;
                self.clear_note(Note::StandIn(*mailbox), id)?;
            }
            messages.set_phase(row, Phase::UnderWay)?;
            if self.complete(row, &record)?
                && let Some(content) = stored::content(&record)
            {
                self.emit(Event::Delivered { row, mailbox: *mailbox, id, digest: content.digest() });
            }
            if !self.has_note(Note::Unprinted(*mailbox), id)? {
                messages.mark_shown(row)?;
            }
        }
        self.set_setting(UNREAD, &all)
    }
}
