//! Writing mail. A message's ID, content and parts are fixed here, before any attempt.

use bytes::Bytes;
use rand::RngExt;
use swarmpost_base::{MessageId, PublicKey, WallTime};
use swarmpost_envelope::{Address, Content, Destination, Message, Packed};
use swarmpost_store::{Body, Listed, Phase, Queued, Record};

use crate::social::InputError;
use crate::{Error, Result, Row, State, Tx, stored};

/// The most messages that may wait in the outbox.
pub const OUTBOX_MESSAGES_MAX: u32 = 100_000;

/// How much of a labelled message's ID depends on the label alone, so that its recipient can tell a repeat.
pub(crate) const LABEL_ID_BYTES: usize = 8;

/// A message to be queued.
#[derive(Clone, Debug)]
pub struct Draft {
    /// Whom it is sealed for.
    pub to: Destination,
    /// The conversation that shows it.
    pub conversation: PublicKey,
    /// What it says.
    pub message: Message,
    /// Random if `None`. Queueing an ID that the conversation already has changes nothing, and fails if the message
    /// differs. No two devices may use one ID for different content; [`Tx::labelled_id`] sees to that.
    pub id: Option<MessageId>,
    /// See [`Draft::uncompressed`].
    pub compress: bool,
}

impl Draft {
    /// A message for one person or group, in the conversation named by its mailbox.
    pub fn new(to: Destination, message: Message) -> Self {
        Self { conversation: to.mailbox().0, to, message, id: None, compress: true }
    }

    /// A message for one person.
    pub fn to(address: Address, message: Message) -> Self {
        Self::new(Destination::Person(address), message)
    }

    /// Sets the ID.
    pub fn with_id(self, id: MessageId) -> Self {
        Self { id: Some(id), ..self }
    }

    /// Turns compression off. Otherwise a stranger whose words share a message with a secret, and who sees its size,
    /// can test guesses at the secret.
    pub fn uncompressed(self) -> Self {
        Self { compress: false, ..self }
    }

    /// The slow half of queueing, for [`Tx::queue_packed`].
    pub fn pack(&self) -> Result<Packed> {
        Ok(Packed::with_compression(&self.message, self.compress)?)
    }
}

impl Tx<'_> {
    /// The ID that `label` stands for in a conversation, so that queueing it again changes nothing.
    ///
    /// A swarm names parts by their message's ID, so the ID of a message in parts also depends on its content.
    /// Otherwise another device could save its head over this one's parts, and nobody could open the mixture.
    pub fn labelled_id(&self, conversation: &PublicKey, label: &str, message: &Message) -> Result<MessageId> {
        self.id_for(conversation, label, &Packed::new(message)?)
    }

    pub(crate) fn id_for(&self, conversation: &PublicKey, label: &str, packed: &Packed) -> Result<MessageId> {
        if label.trim().is_empty() {
            return Err(InputError::EmptyId.into());
        }
        let name = self.identity().message_id(conversation, label);
        if let Some(id) = self.db.seen().labelled(name)? {
            return Ok(id);
        }
        let is_used = self.find(conversation, name, true)?.is_some();
        let Some(digest) = packed.parts_digest().filter(|_| !is_used) else { return Ok(name) };
        let secret =
            self.identity().derive_secret("swarmpost 2 id in parts", &[&name.0[..], &digest].concat());
        let mut id = name;
        id.0[LABEL_ID_BYTES..].copy_from_slice(&secret[LABEL_ID_BYTES..name.0.len()]);
        self.db.seen().add_label(name, id)?;
        Ok(id)
    }

    /// Puts a message in the outbox.
    pub fn queue(&self, draft: &Draft) -> Result<Row> {
        self.queue_packed(draft, &draft.pack()?)
    }

    /// [`Tx::queue`], where the draft's message has been packed already.
    pub fn queue_packed(&self, draft: &Draft, packed: &Packed) -> Result<Row> {
        let id = draft.id.unwrap_or_else(|| self.random_id());
        let Some(row) = self.find(&draft.conversation, id, true)? else {
            let (content, parts) = packed.seal_parts(self.identity(), &draft.conversation, id);
            let row = self.add_outgoing(&draft.conversation, &draft.to, id, content)?;
            self.add_parts(row, &parts)?;
            return self.enter_outbox(&self.listed(row)?, false).map(|()| row);
        };
        let Listed { phase, record, .. } = self.listed(row)?;
        let is_same = match (stored::content(&record), &record.body) {
            (Some(content), _) => content.is(packed.message()),
            (None, Body::FileDeleted { file_name, bytes, text, .. }) => {
                let Message { text: new_text, data, .. } = packed.message();
                *file_name == packed.message().file_name
                    && bytes + text.len() as u64 == (new_text.len() + data.len()) as u64
            }
            (None, _) => true,
        };
        if !is_same {
            return Err(InputError::IdReused(row).into());
        }
        if matches!(phase, Phase::Cancelled | Phase::Abandoned | Phase::Failed) {
            self.restore(row, record, &draft.conversation, packed.message())?;
            self.redirect(row, &draft.to)?;
            self.outgoing().doubt(row)?;
        }
        Ok(row)
    }

    /// Makes a message's parts anew, since they may be what was damaged, or deleted. The swarm may hold some of them,
    /// so they are packed as they were then, or not at all.
    fn restore(&self, row: Row, record: Record, conversation: &PublicKey, message: &Message) -> Result<()> {
        let parts = match (stored::manifest(&record), &record.body) {
            (Some(manifest), _) => manifest.seal_again(message),
            (None, Body::Chat { .. }) => None,
            (None, body) => {
                let packed = Packed::with_compression(
                    message,
                    matches!(body, Body::FileDeleted { packed: true, .. }),
                )?;
                let (content, parts) = packed.seal_parts(self.identity(), conversation, record.id);
                self.db.messages().put(row, &Record { body: stored::body(content), ..record })?;
                Some(parts)
            }
        };
        parts.map_or(Ok(()), |parts| self.drop_parts(row).and_then(|()| self.add_parts(row, &parts)))
    }

    /// Takes a message out of the outbox. Returns whether it was there.
    ///
    /// It is then [`State::Cancelled`] if it certainly has not been stored, and otherwise [`State::Abandoned`].
    pub fn cancel(&self, row: Row) -> Result<bool> {
        let Some(queued) = self.leave_outbox(row)? else { return Ok(false) };
        let phase = if queued.attempting || queued.doubted { Phase::Abandoned } else { Phase::Cancelled };
        Ok(self.db.messages().set_phase(row, phase).map(|()| true)?)
    }

    /// Has refused mail tried again now, instead of after its back-off.
    pub fn retry_refused(&self) -> Result<()> {
        self.changes.borrow_mut().retry |= self.db.outbox().unsettle()?;
        Ok(())
    }

    /// Puts a saved or cancelled message back in the outbox under its ID. The recipient still sees it once.
    pub fn resend(&self, row: Row) -> Result<()> {
        let to = stored::destination(&self.listed(row)?.record).ok_or(Error::NoMessage)?;
        if self.outbox_state(row)?.is_some() { Ok(()) } else { self.redirect(row, &to) }
    }

    /// Puts an outgoing message at the back of the outbox, under its ID, for `to`. Its parts stay as they are.
    pub(crate) fn redirect(&self, row: Row, to: &Destination) -> Result<()> {
        let mut listed = self.listed(row)?;
        let record = &mut listed.record;
        if !self.can_be_sent(row, record)? {
            return Err(Error::Incomplete);
        }
        let moved = std::mem::replace(&mut record.mailbox, to.mailbox()) != to.mailbox();
        // What may have been stored once must never be called refused.
        let doubted = match self.outbox_state(row)? {
            Some(State::Queued | State::Refused(_)) => false,
            Some(_) => true,
            None => !moved,
        };
        if moved {
            (record.device, record.sequence) =
                (self.device()?, self.db.seen().next_sequence(&record.mailbox)?);
        }
        record.to = Some(stored::to(to));
        self.leave_outbox(row)?;
        self.db.messages().put(row, record)?;
        self.db.messages().set_phase(row, Phase::UnderWay)?;
        self.enter_outbox(&listed, doubted)
    }

    /// Whether all of a message is still on the device.
    pub(crate) fn can_be_sent(&self, row: Row, record: &Record) -> Result<bool> {
        let is_gone = matches!(record.body, Body::FileDeleted { .. } | Body::Sealed { head: None, .. });
        Ok(!is_gone && !self.lacks_parts(row, record)?)
    }

    pub(crate) fn leave_outbox(&self, row: Row) -> Result<Option<Queued>> {
        let queued = self.db.outbox().remove(row)?;
        if let Some(Queued { mailbox, .. }) = queued {
            // A leaver waits for their last post.
            let is_post = self.db.groups().contains(&mailbox.0)?;
            let mut changes = self.changes.borrow_mut();
            changes.outbox.push(mailbox);
            changes.groups |= is_post;
        }
        Ok(queued)
    }

    fn enter_outbox(&self, listed: &Listed, doubted: bool) -> Result<()> {
        self.changes.borrow_mut().outbox.push(listed.record.mailbox);
        Ok(self.db.outbox().add(listed.row, &listed.conversation, &listed.record, doubted)?)
    }

    fn add_outgoing(
        &self,
        conversation: &PublicKey,
        to: &Destination,

        id: MessageId,
        content: Content,
    ) -> Result<Row> {
        to.check().and_then(|()| content.check())?;
        if self.db.outbox().count()? >= OUTBOX_MESSAGES_MAX.into() {
            return Err(Error::OutboxFull);
        }
        if let Content::Chat { manifest: Some(manifest), .. } = &content {
            // Until it has left the store's log, a file is on the disk twice.
            self.check_room(2 * manifest.sealed_bytes() as u64)?;
        }
        let record = Record {
            mailbox: to.mailbox(),
            id,
            from: self.identity().address().0,
            device: self.device()?,
            sequence: self.db.seen().next_sequence(&to.mailbox())?,
            // It travels in whole seconds.
            written_at: WallTime(self.wall().0 / 1000 * 1000),
            stored_at: self.wall(),
            body: stored::body(content),
            to: Some(stored::to(to)),
        };
        Ok(self.db.messages().add(conversation, &record)?)
    }

    fn add_parts(&self, row: Row, parts: &[Bytes]) -> Result<()> {
        Ok((0..).zip(parts).try_for_each(|(index, part)| self.db.files().add_part(row, index, part))?)
    }

    pub(crate) fn random_id(&self) -> MessageId {
        MessageId(self.random(|random| random.random()))
    }
}
