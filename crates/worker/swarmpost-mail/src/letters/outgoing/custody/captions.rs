//! Release 0.6.0 sent a lost message whose file had been deleted as its text alone, under the same ID.
//!
//! Nothing does so now. This reads what it has left in outboxes, in swarms and on readers' devices.

use std::collections::BTreeMap;

use swarmpost_base::{MailboxId, MessageId, PublicKey};
use swarmpost_envelope::{Content, Message, Opened};
use swarmpost_store::{Body, Loss, Record, Setting};

use crate::letters::take::{Arrival, short_hash};
use crate::{Result, Row, Tx};

/// The messages that are in the outbox as plain texts.
const TEXTS_ALONE: Setting<BTreeMap<Row, DeletedFile>> = Setting::new("texts that go alone");

/// Its name, its size, and whether it was packed.
type DeletedFile = (Option<String>, u64, bool);

impl Tx<'_> {
    /// The item of a message's text alone. Each of its sender's devices knows it, however that has packed the file.
    fn item_of_text_alone(&self, mut id: MessageId) -> MessageId {
        let (said, end) = id.0.split_at_mut(MessageId::CONTENT_BYTES);
        let secret = self.identity().derive_secret("swarmpost 6 item of a text alone", said);
        end.copy_from_slice(&secret[..end.len()]);
        id
    }

    /// Whether `other` is only the text of this message, without its file.
    pub(crate) fn is_text_alone_of(&self, own: &Record, other: MessageId) -> bool {
        matches!(own.body, Body::Chat { file_name: Some(_), .. })
            && own.id != other
            && self.item_of_text_alone(own.id) == other
    }

    /// Whether readers know this ID as a plain text, and so would take its file for a repeat.
    pub(crate) fn went_as_text_alone(&self, conversation: &PublicKey, id: MessageId) -> Result<bool> {
        Ok(self.db.seen().contains(&mark(conversation, id))?)
    }

    /// A file that a member hands over after its text has come alone is no repeat. Nor is a text that comes alone to a
    /// reader who lacks the parts that held it. Each is shown under an ID of its own.
    pub(crate) fn rename_if_caption_came_alone(&self, arrival: &Arrival, opened: &mut Opened) -> Result<()> {
        let id = opened.message.unwrap_or(arrival.id);
        let Content::Chat { message, manifest, .. } = &opened.content else { return Ok(()) };
        // It outlasts the text, which its reader may delete.
        let came_alone = arrival_alone(&arrival.mailbox, &opened.from.0, id);
        if self.first_sight(&arrival.mailbox, id)? {
            let is_alone = opened.message.is_some() && message.file_name.is_none();
            if is_alone && opened.from != self.identity().address() {
                self.db.seen().add(&came_alone, None)?;
            }
            return Ok(());
        }
        if message.file_name.is_some() && self.db.seen().contains(&came_alone)? {
            opened.message = Some(MessageId(mark(&opened.from.0, id)));
            return Ok(());
        }
        for row in self.db.messages().received_among(None, id..=id)? {
            let Some(old) = self.intact(row)? else { continue };
            let brings_more = match (&message.file_name, &old.body) {
                (Some(_), Body::Chat { file_name: None, .. }) => true,
                // The file was deleted once it was lost, and the text was among its parts.
                (Some(_), Body::FileDeleted { text, .. }) => {
                    text.is_empty() && manifest.as_ref().is_some_and(|manifest| manifest.text_bytes > 0)
                }
                (None, Body::Chat { file_name: Some(_), parts: Some(parts), .. }) => {
                    parts.text_bytes > 0 && self.lacks_parts(row, &old)?
                }
                // The text was lost with the parts. One that goes alone is never empty.
                (None, Body::FileDeleted { file_name: Some(_), text, .. }) => text.is_empty(),
                _ => false,
            };
            if brings_more && (old.mailbox, old.from) == (arrival.mailbox, opened.from.0) {
                opened.message = Some(MessageId(mark(&old.from, id)));
            }
        }
        Ok(())
    }

    /// Puts back the record of such a message once it has left the outbox, so that its sender is told of the file.
    pub(crate) fn end_text_alone(&self, row: Row) -> Result<()> {
        let mut all = self.setting(TEXTS_ALONE)?.unwrap_or_default();
        let Some((file_name, bytes, packed)) = all.remove(&row) else { return Ok(()) };
        self.set_setting(TEXTS_ALONE, &all)?;
        if let Some(Message { label, text, .. }) = self.unless_rejected(|| self.content(row))? {
            let body = Body::FileDeleted { label, text, file_name, bytes, packed };
            self.drop_parts(row)?;
            self.db.messages().put(row, &Record { body, ..self.listed(row)?.record })?;
        }
        Ok(self.db.messages().lose(row, Loss::GivenUp)?)
    }
}

fn arrival_alone(mailbox: &MailboxId, from: &PublicKey, id: MessageId) -> [u8; 16] {
    short_hash(mailbox.as_bytes(), &[&b"came alone"[..], &from.0, &id.0].concat())
}

fn mark(conversation: &PublicKey, id: MessageId) -> [u8; 16] {
    short_hash(&conversation.0, &[&b"text alone"[..], &id.0].concat())
}
