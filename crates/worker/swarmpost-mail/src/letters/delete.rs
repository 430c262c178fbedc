//! Deleting. What is deleted is overwritten in the store's files, and its room goes back to the disk.

use swarmpost_base::PublicKey;
use swarmpost_store::{Body, Listed, Phase, Record};

use crate::input_error::InputError;
use crate::letters::stored;
use crate::{Error, Result, Row, Tx};

impl Tx<'_> {
    /// Removes a message from the device, and from the outbox. One that was delivered is not delivered again.
    pub fn delete(&self, row: Row) -> Result<()> {
        self.other_half(row)?.into_iter().chain([row]).try_for_each(|row| self.delete_row(row))
    }

    /// A note to oneself is stored as sent and as received. Given either row, this is the other.
    pub fn other_half(&self, row: Row) -> Result<Option<Row>> {
        let (messages, own) = (self.db.messages(), self.identity().address().0);
        if messages.conversation(row)? != Some(own) {
            return Ok(None);
        }
        let Some(id) = messages.id(row)? else { return Ok(None) };
        let halves = [messages.find(&own, id, true)?, messages.find(&own, id, false)?];
        Ok(halves.into_iter().flatten().find(|half| *half != row))
    }

    fn delete_row(&self, row: Row) -> Result<()> {
        match self.listed(row) {
            Ok(Listed { conversation, record, .. }) => {
                self.tell(|feature| feature.deleting(self, row, &conversation, &record))?;
                self.remember_before_deleting(row, &conversation, &record)?;
                if record.to.is_none() {
                    self.remember_deleted(row, &conversation, &record)?;
                }
                self.blank_ahead(&conversation, &record)?;
                self.erase(row)?;
                // A chain of hidden letters is not followed, since its length is its sender's to choose.
                if stored::rules(&record).is_shown {
                    self.delete_hidden_about(&conversation, &record)
                } else {
                    Ok(())
                }
            }
            Err(Error::Damaged(_) | Error::NoMessage) => self.erase(row),
            Err(error) => Err(error),
        }
    }

    /// The one way in which a message leaves the store.
    pub(crate) fn erase(&self, row: Row) -> Result<()> {
        self.forget_text_apart(row)?;
        self.db.copies().forget(row)?;
        self.changes.borrow_mut().deleted = true;
        self.tell(|feature| feature.erasing(self, row))?;
        self.leave_outbox(row)?;
        self.drop_parts(row)?;
        Ok(self.db.messages().remove(row)?)
    }

    /// Every message of a conversation that has a line there, in the order stored, without opening any.
    pub fn rows_of(&self, conversation: &PublicKey) -> Result<Vec<Row>> {
        Ok(self.db.messages().shown_rows_of(conversation)?)
    }

    /// Removes every message of a conversation, unsent ones too, and returns how many. A contact, block or group stays.
    pub fn delete_conversation(&self, conversation: &PublicKey) -> Result<usize> {
        let rows = self.rows_of(conversation)?;
        self.db.messages().rows_of(conversation)?.into_iter().try_for_each(|row| self.delete(row))?;
        self.forget_if_empty(conversation).map(|()| rows.len())
    }

    /// [`Tx::delete`], unless the message waits in the outbox. Returns whether it was deleted.
    pub fn delete_unless_unsent(&self, row: Row) -> Result<bool> {
        if self.db.outbox().get(row)?.is_some() { Ok(false) } else { self.delete(row).map(|()| true) }
    }

    /// Forgets a conversation that has no messages left, unless it has a name or a block.
    pub fn forget_if_empty(&self, conversation: &PublicKey) -> Result<()> {
        let mut is_empty = self.rows_of(conversation)?.is_empty();
        for hidden in if is_empty { self.db.messages().rows_of(conversation)? } else { Vec::new() } {
            is_empty &= self.delete_unless_unsent(hidden)?;
        }
        if is_empty { self.tell(|feature| feature.emptied(self, conversation)) } else { Ok(()) }
    }

    /// Removes a message's file, or gives up fetching it. Its text stays.
    pub fn delete_file(&self, row: Row) -> Result<()> {
        self.delete_file_of_row(row)?;
        self.other_half(row)?.map_or(Ok(()), |other| self.delete_file_of_row(other))
    }

    /// Removes the file of a note to oneself that has just been received, if it has been deleted from the sent half.
    pub(crate) fn follow_sent_half(&self, row: Row, conversation: &PublicKey) -> Result<()> {
        if *conversation != self.identity().address().0 {
            return Ok(());
        }
        let sent = self.other_half(row)?.map_or(Ok(None), |sent| self.intact(sent))?;
        if sent.is_some_and(|sent| matches!(sent.body, Body::FileDeleted { .. })) {
            self.unless_rejected(|| self.delete_file_of_row(row))?;
        }
        Ok(())
    }

    fn delete_file_of_row(&self, row: Row) -> Result<()> {
        let (entry, record) = (self.entry(row)?, self.listed(row)?.record);
        if entry.file_deleted {
            return Ok(());
        } else if !entry.has_file() {
            return Err(InputError::NoFile(row).into());
        } else if self.db.outbox().get(row)?.is_some() {
            return Err(InputError::StillInOutbox(row).into());
        }
        let text = match entry.text_bytes {
            0 => entry.message.text,
            _ => match self.content(row) {
                Err(Error::Incomplete) if self.db.files().download(row)?.is_some() => {
                    return Err(InputError::TextInFile(row).into());
                }
                // The text is lost already, unless it has come by itself.
                Err(Error::Incomplete | Error::Damaged(_) | Error::Unpack) => {
                    self.text_apart(row, entry.id)?.unwrap_or_default()
                }
                whole => whole?.text,
            },
        };
        // A note's text is still to be received. See `follow_sent_half`.
        let is_awaited =
            entry.outgoing && entry.text_bytes == 0 && entry.conversation == self.identity().address().0;
        if is_awaited {
            self.remember_meaning(row, &entry.conversation, &record)?;
        } else {
            self.remember_before_deleting(row, &entry.conversation, &record)?;
        }
        self.blank_ahead(&entry.conversation, &record)?;
        self.db.copies().forget(row)?;
        let (label, file_name) = (entry.message.label, entry.message.file_name);
        let packed = stored::manifest(&record).is_some_and(|manifest| manifest.packing.is_some());
        let bytes = entry.bytes - text.len().max(entry.text_bytes as usize) as u64;
        let body = Body::FileDeleted { bytes, label, text, file_name, packed };
        self.changes.borrow_mut().deleted = true;
        self.forget_text_apart(row)?;
        self.drop_parts(row)?;
        if !entry.outgoing {
            self.deliver_text_alone(row)?;
        }
        Ok(self.db.messages().put(row, &Record { body, ..record })?)
    }

    /// A message that waited for its file has nothing more to wait for, and its text is still owed to its reader.
    fn deliver_text_alone(&self, row: Row) -> Result<()> {
        let (messages, listed) = (self.db.messages(), self.listed(row)?);
        let is_stand_in = self.stand_in(&listed.record.mailbox, listed.record.id)? == Some(row);
        if listed.phase == Phase::Done || is_stand_in {
            messages.set_phase(row, Phase::Done)?;
        } else if self.db.ahead().is_early(row)? {
            // The cursor delivers it, in its turn.
            messages.set_phase(row, Phase::UnderWay)?;
        } else if messages.deliver(row)? && self.db.files().is_noted(row)? {
            // Its preview has been printed, and is now gone from the feed. Readers with tokens may not have had it.
            messages.mark_shown(row)?;
        }
        Ok(())
    }
}
