//! A lost message whose file has been deleted goes again as its text alone. It keeps its ID, so no reader sees it twice.

use std::collections::BTreeMap;

use swarmpost_base::{MessageId, PublicKey};
use swarmpost_envelope::{Content, Message, Opened, Packed};
use swarmpost_store::{Body, Listed, Loss, Record, Setting};

use crate::take::{Arrival, short_hash};
use crate::{Result, Row, Tx, stored};

/// The messages that are in the outbox as plain texts.
const TEXTS_ALONE: Setting<BTreeMap<Row, DeletedFile>> = Setting::new("texts that go alone");

/// Its name, its size, and whether it was packed.
type DeletedFile = (Option<String>, u64, bool);

impl Tx<'_> {
    /// Makes such a message a plain text, for as long as it is in the outbox. Returns whether it was one.
    pub(super) fn begin_text_alone(&self, message: &mut Listed) -> Result<bool> {
        let Body::FileDeleted { label, text, file_name, bytes, packed } = message.record.body.clone() else {
            return Ok(false);
        };
        if text.is_empty() {
            return Ok(false);
        }
        // Its sender may have turned compression off.
        let alone = Packed::with_compression(&Message { label, ..Message::text(text) }, false)?;
        let (content, parts) = alone.seal_parts(self.identity(), &message.conversation, message.record.id);
        message.record.body = stored::body(content);
        self.db.messages().put(message.row, &message.record)?;
        self.add_parts(message.row, &parts)?;
        self.db.seen().add(&mark(&message.conversation, message.record.id), None)?;
        let mut all = self.setting(TEXTS_ALONE)?.unwrap_or_default();
        all.insert(message.row, (file_name, bytes, packed));
        self.set_setting(TEXTS_ALONE, &all).map(|()| true)
    }

    /// Whether readers know this ID as a plain text, and so would take its file for a repeat.
    pub(crate) fn went_as_text_alone(&self, conversation: &PublicKey, id: MessageId) -> Result<bool> {
        Ok(self.db.seen().contains(&mark(conversation, id))?)
    }

    /// A file that a member hands over after its text has come alone is no repeat. Nor is a text that comes alone to a
    /// reader who lacks the parts that held it. Each is shown under an ID of its own.
    pub(crate) fn rename_if_caption_came_alone(&self, arrival: &Arrival, opened: &mut Opened) -> Result<()> {
        let id = opened.message.unwrap_or(arrival.id);
        let Content::Chat { message, .. } = &opened.content else { return Ok(()) };
        if self.first_sight(&arrival.mailbox, id)? {
            return Ok(());
        }
        for row in self.db.messages().received_among(None, id..=id)? {
            let Some(old) = self.intact(row)? else { continue };
            let brings_more = match (&message.file_name, &old.body) {
                (Some(_), Body::Chat { file_name: None, .. }) => true,
                (None, Body::Chat { file_name: Some(_), parts: Some(parts), .. }) => {
                    parts.text_bytes > 0 && self.lacks_parts(row, &old)?
                }
                _ => false,
            };
            if brings_more && (old.mailbox, old.from) == (arrival.mailbox, opened.from.0) {
                opened.message = Some(MessageId(mark(&old.from, id)));
            }
        }
        Ok(())
    }

    /// Undoes [`Tx::begin_text_alone`] for a message that has left the outbox, so that its sender is told of the file.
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

fn mark(conversation: &PublicKey, id: MessageId) -> [u8; 16] {
    short_hash(&conversation.0, &[&b"text alone"[..], &id.0].concat())
}
