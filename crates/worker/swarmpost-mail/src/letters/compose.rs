//! Writing mail. A message's ID, content and parts are fixed here, before any attempt.

use bytes::Bytes;
use rand::RngExt;
use swarmpost_base::{MessageId, PublicKey, WallTime};
use swarmpost_envelope::{Address, Content, Destination, Message, Packed};
use swarmpost_store::{Body, Listed, Meaning, Phase, Record};

use crate::input_error::InputError;
use crate::letters::{sent, stored};
use crate::{Error, Result, Row, Tx};

/// The most messages that may wait in the outbox.
pub const OUTBOX_MESSAGES_MAX: u32 = 100_000;

/// A message to be queued.
#[derive(Clone, Debug)]
pub struct Draft {
    /// Whom it is sealed for.
    pub to: Destination,
    /// The conversation that shows it.
    pub conversation: PublicKey,
    /// What it says.
    pub message: Message,
    /// Random if `None`. Under an ID that the conversation has ever had, the same message is sent again and its
    /// recipient sees it once, and a different one is refused. No two devices may use one ID for different content; [`Tx::labelled_id`] sees to that.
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
    /// Puts a message in the outbox.
    pub fn queue(&self, draft: &Draft) -> Result<Row> {
        self.queue_packed(draft, &draft.pack()?)
    }

    /// [`Tx::queue`], where the draft's message has been packed already.
    pub fn queue_packed(&self, draft: &Draft, packed: &Packed) -> Result<Row> {
        if let Destination::Person(person) = &draft.to
            && draft.conversation == person.0
        {
            self.tell(|feature| feature.addressing(self, person))?;
        }
        let Some(id) = draft.id else {
            return self.queue_first(
                draft,
                packed,
                self.marked(&draft.conversation, self.random_id(), packed)?,
            );
        };
        let id = self.id_to_queue(&draft.conversation, id, packed)?;
        if self.went_as_text_alone(&draft.conversation, id)? {
            return Err(InputError::IdRetired.into());
        } else if self.gate().is_superseded(&draft.conversation, id, packed.message())? {
            return Err(InputError::Superseded.into());
        }
        let meaning = self.meaning(&draft.conversation, id)?;
        match (self.find(&draft.conversation, id, true)?, meaning) {
            (Some(row), _) => self.queue_again(draft, packed, row, meaning).map(|()| row),
            (None, Some(meaning)) => self.queue_deleted(draft, packed, id, &meaning),
            (None, None) => match self.others_copy(&draft.conversation, id..=id)? {
                Some((row, record))
                    if stored::content(&record).is_some_and(|it| !it.is(packed.message())) =>
                {
                    Err(InputError::IdReused(row).into())
                }
                Some((row, record)) if matches!(draft.to, Destination::Members(_)) => {
                    self.take_over(row, record, draft)?;
                    self.queue_again(draft, packed, row, None)?;
                    self.remember_sent(row, &draft.conversation, &self.listed(row)?.record, true)
                        .map(|()| row)
                }
                _ => self.queue_first(draft, packed, id),
            },
        }
    }

    fn queue_first(&self, draft: &Draft, packed: &Packed, id: MessageId) -> Result<Row> {
        let origin = (self.device()?, self.db.seen().next_sequence(&draft.to.mailbox())?);
        let listed = self.add_outgoing(draft, packed, id, origin)?;
        if matches!(draft.to, Destination::Members(_)) {
            self.db.sent().expect_echo(&draft.conversation, id)?;
            self.remember_printed(&draft.conversation, &listed.record, Some(listed.row))?;
        }
        self.enter_outbox(&listed, false).map(|()| listed.row)
    }

    /// Makes a post of another of the worker's devices this one's own, so that it keeps its one row when it goes again.
    fn take_over(&self, row: Row, record: Record, draft: &Draft) -> Result<()> {
        self.remember_deleted(row, &draft.conversation, &record)?;
        self.db.ahead().unmark(row)?;
        self.db.files().hold(row)?;
        self.changes.borrow_mut().downloads |= self.db.files().remove_download(row)?;
        let record = Record { mailbox: draft.to.mailbox(), to: Some(stored::to(&draft.to)), ..record };
        Ok(self.db.messages().make_outgoing(row, &record)?)
    }

    /// The swarm may hold some of its parts, so it is packed as it was then, or not at all.
    fn queue_deleted(&self, draft: &Draft, packed: &Packed, id: MessageId, meaning: &Meaning) -> Result<Row> {
        if !sent::says(meaning, packed.message()) {
            return Err(InputError::IdReused(meaning.row).into());
        }
        let mut packed = packed.clone();
        for compress in [false, true] {
            if !sent::has_same_parts(meaning, &packed) {
                packed = Packed::with_compression(packed.message(), compress)?;
            }
        }
        let packed = sent::sketched_as_before(Some(meaning), packed);
        if !sent::has_same_parts(meaning, &packed) {
            return Err(InputError::IdRetired.into());
        }
        let listed = self.add_outgoing(draft, &packed, id, (meaning.device, meaning.sequence))?;
        self.ask_before_uploading(listed.row, &listed.record)?;
        self.enter_outbox(&listed, true).map(|()| listed.row)
    }

    fn queue_again(&self, draft: &Draft, packed: &Packed, row: Row, meaning: Option<Meaning>) -> Result<()> {
        let Listed { phase, mut record, .. } = self.listed(row)?;
        let is_same = match (stored::content(&record), &record.body) {
            (Some(content), _) => content.is(packed.message()),
            (None, _) if let Some(meaning) = meaning.filter(|meaning| meaning.content.is_some()) => {
                sent::says(&meaning, packed.message())
            }
            // An earlier release kept no more than this.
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
        if let Body::Chat { urgent: urgent @ false, .. } = &mut record.body
            && packed.message().urgent
        {
            *urgent = true;
            self.db.messages().put(row, &record)?;
            self.db.outbox().put(row, &record)?;
            self.hurry_texts_before(row)?;
            self.changes.borrow_mut().outbox.push(record.mailbox);
        }
        if phase == Phase::UnderWay {
            // An attempt may have stored a file, which its reader has since dropped and asked for again.
            return if self.may_be_stored(row) { self.ask_before_uploading(row, &record) } else { Ok(()) };
        }
        // Even one that was saved goes again, since that copy may have expired unread.
        if phase != Phase::Done || !self.can_be_sent(row, &record)? {
            self.restore(row, record, &draft.conversation, packed.message())?;
        }
        self.redirect(row, &draft.to)?;
        self.outgoing().doubt(row)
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
                let packed =
                    sent::sketched_as_before(self.meaning(conversation, record.id)?.as_ref(), packed);
                let (content, parts) = packed.seal_parts(self.identity(), conversation, record.id);
                self.db.messages().put(row, &Record { body: stored::body(content), ..record })?;
                Some(parts)
            }
        };
        parts.map_or(Ok(()), |parts| self.drop_parts(row).and_then(|()| self.add_parts(row, &parts)))
    }

    /// `origin` is a device and its sequence number.
    fn add_outgoing(
        &self,
        draft: &Draft,
        packed: &Packed,
        id: MessageId,
        origin: (u32, u64),
    ) -> Result<Listed> {
        let Draft { to, conversation, .. } = draft;
        let (content, parts) = packed.seal_parts(self.identity(), conversation, id);
        to.check().and_then(|()| content.check())?;
        if self.db.outbox().count_new()? >= OUTBOX_MESSAGES_MAX.into() {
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
            device: origin.0,
            sequence: origin.1,
            // It travels in whole seconds.
            written_at: WallTime(self.wall().0 / 1000 * 1000),
            stored_at: self.wall(),
            saved_at: None,
            endorsers: Vec::new(),
            purpose: stored::purpose(packed.message()),
            body: stored::body(content),
            to: Some(stored::to(to)),
        };
        let row = self.add_now(conversation, &record)?;
        self.add_parts(row, &parts)?;
        self.tell(|feature| feature.written(self, row, conversation, &record))?;
        if draft.id.is_some() {
            self.remember_sent(row, conversation, &record, true)?;
        }
        if self.outgoing().is_labelled(row, id)? {
            self.ask_before_uploading(row, &record)?;
        }
        self.listed(row)
    }

    pub(crate) fn add_parts(&self, row: Row, parts: &[Bytes]) -> Result<()> {
        Ok((0..).zip(parts).try_for_each(|(index, part)| self.db.files().add_part(row, index, part))?)
    }

    pub(crate) fn random_id(&self) -> MessageId {
        MessageId(self.random(|random| random.random()))
    }
}
