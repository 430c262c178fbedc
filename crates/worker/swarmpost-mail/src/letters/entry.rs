//! Messages as programs see them, and the ways to list them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, MessageId, PublicKey, WallTime, codec, limits::MESSAGE_BYTES_MAX};
use swarmpost_envelope::{Address, Manifest, Message, OpenError, Stamp};
use swarmpost_store::{Body, Listed, Loss, Phase, Purpose, Stage};
use swarmpost_wire::mail::Refusal;

use crate::letters::stored;
use crate::{Delivery, Error, MessageRef, Result, Row, Tx};

/// Stands in for a text that only its recipient can still read.
const LOST_TEXT: &str = "(This device lost the text. The recipient gets it as it was written.)";

/// How far a message has come. It is stored, so new variants go at the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    /// In the outbox, and certainly not stored by the swarm.
    Queued,
    /// An attempt is under way.
    Sending,
    /// An attempt went unanswered, so the swarm may have it. It is sent again under the same ID, and never turns refused.
    Unknown,
    /// Certainly not stored. It stays in the outbox, and is tried again until it is cancelled.
    Refused(Refusal),
    /// Fsynced on at least three members of the recipient's swarm.
    Saved,
    /// Taken out of the outbox by its sender, and certainly not stored.
    Cancelled,
    /// Taken out of the outbox after an attempt that may have stored it. It turns saved if that attempt is answered.
    Abandoned,
    /// Damaged on this device before it was saved; or, with [`Loss::IdTaken`] or [`Loss::NameMoved`], turned down for good.
    Failed,
    /// Received, whole. It has no [`Entry::delivery`] yet if older mail is still to come.
    Delivered,
    /// Its head is here, and its parts are on their way.
    Downloading,
    /// Its head is here, and its parts wait for [`Tx::request_attachment`].
    Held {
        /// When the swarm will drop them, by the device's clock.
        expires_at: WallTime,
    },
    /// Its head is here, but its parts cannot be had. [`Entry::loss`] says why.
    Lost,
}

/// A message, without the contents of its parts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Its name on this device.
    pub row: Row,
    /// The other person's key, or the group's.
    pub conversation: PublicKey,
    /// Whether this device wrote it.
    pub outgoing: bool,
    /// The mailbox that it goes to, or came from. For this device's post, the group's key.
    pub mailbox: MailboxId,
    /// Its name in that mailbox.
    pub id: MessageId,
    /// Who signed it.
    pub from: Address,
    /// Where and when they wrote it.
    pub stamp: Stamp,
    /// All of it if `parts` is 0. Otherwise [`Tx::content`] supplies the data, and a text too long for a head.
    /// [`Tx::new_messages`] and [`Tx::delivered_after`] always give all of the text.
    pub message: Message,
    /// A JPEG of about 1 kB, if its parts hold a picture. It comes with the head.
    pub preview: Option<Bytes>,
    /// Whether it is an event of a group, in `message.data`, and not for a person to read.
    pub notice: bool,
    /// Whether [`Tx::delete_file`] has removed its file.
    pub file_deleted: bool,
    /// The size of its text and data.
    pub bytes: u64,
    /// The size of a text that is too long for a head, and so is in the parts; otherwise 0.
    pub text_bytes: u32,
    /// How many parts it has.
    pub parts: u16,
    /// How many of them have been saved, or received.
    pub parts_done: u16,
    /// How far it has come. Once [`State::Saved`], it stays so.
    pub state: State,
    /// If it was saved and has been sent again: that delivery, until it is saved too.
    pub resend: Option<Delivery>,
    /// Why, if it is [`State::Lost`]; or why its latest delivery is [`State::Failed`], unless that is damage.
    pub loss: Option<Loss>,
    /// Its place in the order of delivery, once it has been delivered. See [`Tx::delivered_after`].
    pub delivery: Option<u64>,
    /// Whether it was received, and is past what [`Tx::mark_read`] has been given.
    pub unread: bool,
    /// When it was queued or its head arrived, by the device's clock.
    pub stored_at: WallTime,
    /// When its swarm saved it, if that said. Of this device's posts, only corrections and withdrawals have that.
    pub saved_at: Option<WallTime>,
}

impl Entry {
    /// What names it on every device.
    pub fn reference(&self) -> MessageRef {
        MessageRef { author: self.from, id: self.id }
    }

    /// How far its latest delivery has come.
    pub fn latest_state(&self) -> &State {
        self.resend.as_ref().map_or(&self.state, |delivery| &delivery.state)
    }

    /// Whether it has or had anything but text.
    pub fn has_file(&self) -> bool {
        let text_bytes = self.message.text.len().max(self.text_bytes as usize);
        self.message.file_name.is_some() || (self.parts > 0 && self.bytes > text_bytes as u64)
    }
}

/// A whole message, with its file as it travelled.
#[derive(Serialize, Deserialize)]
pub struct StillPacked {
    head: Message,
    parts: Option<(Manifest, Bytes)>,
}

impl StillPacked {
    /// Unpacks it, which takes about 0.2 s for each megabyte of a JPEG.
    pub fn unpack(mut self) -> Result<Message> {
        match self.parts.map_or(Ok(()), |(manifest, plaintext)| manifest.complete(&mut self.head, plaintext))
        {
            Ok(()) => Ok(self.head),
            Err(OpenError::Malformed) => Err(Error::Unpack),
            Err(error) => Err(damaged(error)),
        }
    }
}

impl Tx<'_> {
    /// One message.
    pub fn entry(&self, row: Row) -> Result<Entry> {
        self.describe(self.listed(row)?)
    }

    /// The last `limit` messages of a conversation that come before a row, oldest first.
    ///
    /// They are in the order of display, which is that of writing, as far as a sender's clock can be believed.
    pub fn history(&self, conversation: &PublicKey, before: Option<Row>, limit: u32) -> Result<Vec<Entry>> {
        self.oldest_first(self.db.messages().before(conversation, None, before, limit)?)
    }

    /// The same for a person to read. A note to oneself has a sent row and a received one, and this lists only one.
    pub fn thread(&self, conversation: &PublicKey, before: Option<Row>, limit: u32) -> Result<Vec<Entry>> {
        let own = self.identity().address().0;
        self.oldest_first(self.db.messages().before(conversation, Some(&own), before, limit)?)
    }

    fn oldest_first(&self, latest_first: Vec<Listed>) -> Result<Vec<Entry>> {
        latest_first.into_iter().rev().map(|one| self.describe(one)).collect()
    }

    /// The first `limit` delivered messages that are not yet marked as shown, whichever process received them.
    /// There may be fewer if their texts are very long.
    pub fn new_messages(&self, limit: u32) -> Result<Vec<Entry>> {
        self.with_texts(self.db.messages().unshown(limit)?)
    }

    /// The first `limit` messages that were delivered after the one with this [`Entry::delivery`]; 0 is the start.
    pub fn delivered_after(&self, delivery: u64, limit: u32) -> Result<Vec<Entry>> {
        self.with_texts(self.db.messages().delivered_after(delivery, limit)?)
    }

    /// A program acts on these and never looks back, so none may seem empty because its text is in its parts.
    fn with_texts(&self, found: Vec<Listed>) -> Result<Vec<Entry>> {
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for listed in found {
            let mut entry = self.describe(listed)?;
            if entry.text_bytes > 0 && entry.state == State::Delivered {
                bytes += entry.text_bytes as usize;
                if bytes > MESSAGE_BYTES_MAX && !entries.is_empty() {
                    break;
                }
                entry.message.text = match self.content(entry.row) {
                    // A repair found its parts gone.
                    Err(Error::Incomplete) => String::new(),
                    whole => whole?.text,
                };
            }
            entries.push(entry);
        }
        Ok(entries)
    }

    /// Takes a message out of [`Tx::new_messages`]. Returns whether it was still there.
    pub fn mark_shown(&self, row: Row) -> Result<bool> {
        let was_new = self.db.messages().mark_shown(row)?;
        if was_new { self.tell(|feature| feature.handed_over(self, row)).map(|()| true) } else { Ok(false) }
    }

    /// The first `limit` messages of the outbox.
    pub fn outbox(&self, limit: u32) -> Result<Vec<Entry>> {
        self.db.outbox().rows(limit)?.into_iter().map(|row| self.entry(row)).collect()
    }

    /// Every message in the outbox, without opening any.
    pub fn outbox_rows(&self) -> Result<Vec<Row>> {
        Ok(self.db.outbox().rows(u32::MAX)?)
    }

    /// The first `limit` messages whose parts are downloading or held.
    pub fn downloads(&self, limit: u32) -> Result<Vec<Entry>> {
        self.db.files().downloads(limit)?.into_iter().map(|row| self.entry(row)).collect()
    }

    /// The message with this ID in a conversation, in one direction.
    pub fn find(&self, conversation: &PublicKey, id: MessageId, outgoing: bool) -> Result<Option<Row>> {
        Ok(self.db.messages().find(conversation, id, outgoing)?)
    }

    /// A whole message, with what its parts hold. If its file has been deleted, that is its text alone.
    pub fn content(&self, row: Row) -> Result<Message> {
        self.packed_content(row)?.unpack()
    }

    /// The quick half of [`Tx::content`], so that the slow half can be done outside the transaction.
    pub fn packed_content(&self, row: Row) -> Result<StillPacked> {
        let record = self.listed(row)?.record;
        let (manifest, is_whole) = (stored::manifest(&record), !self.lacks_parts(row, &record)?);
        let deleted = matches!(record.body, Body::FileDeleted { .. });
        let mut head = head_of(record.body, record.purpose);
        head.file_name.take_if(|_| deleted);
        let Some(manifest) = manifest else { return Ok(StillPacked { head, parts: None }) };
        if !is_whole {
            return Err(Error::Incomplete);
        }
        let mut plaintext = Vec::with_capacity(manifest.bytes as usize);
        for index in 0..manifest.parts() {
            plaintext.extend_from_slice(
                &manifest.open_part(index, &self.db.files().part(row, index)?).map_err(damaged)?,
            );
        }
        Ok(StillPacked { head, parts: Some((manifest, plaintext.into())) })
    }

    pub(crate) fn listed(&self, row: Row) -> Result<Listed> {
        self.db.messages().get(row)?.ok_or(Error::NoMessage)
    }

    /// The state of a message in the outbox, or `None` if it is not there.
    pub(crate) fn outbox_state(&self, row: Row) -> Result<Option<State>> {
        let refusal = |bytes: Option<Vec<u8>>| codec::decode(&bytes?).ok().map(State::Refused);
        Ok(self.db.outbox().get(row)?.map(|queued| match queued.stage {
            Stage::Queued => State::Queued,
            Stage::Sending => State::Sending,
            Stage::Refused => refusal(queued.refusal).unwrap_or(State::Queued),
            Stage::Unknown => State::Unknown,
        }))
    }

    fn download_state(&self, row: Row) -> Result<Option<State>> {
        Ok(self.db.files().download(row)?.map(|download| match download.wanted {
            true => State::Downloading,
            false => State::Held { expires_at: download.expires_at },
        }))
    }

    fn describe(&self, listed: Listed) -> Result<Entry> {
        let Listed { row, conversation, phase, delivery, unread, record, .. } = listed;
        let (outgoing, parts, manifest) =
            (record.to.is_some(), stored::parts(&record), stored::manifest(&record));
        let state = match (outgoing, phase) {
            (true, Phase::UnderWay) => self.outbox_state(row)?.unwrap_or(State::Failed),
            (true, Phase::Done) if self.db.first_groups().is_unechoed(row)? => State::Sending,
            (true, Phase::Done) => State::Saved,
            (true, Phase::Cancelled) => State::Cancelled,
            (true, Phase::Abandoned) => State::Abandoned,
            (true, Phase::Failed) => State::Failed,
            (false, Phase::UnderWay) => match self.download_state(row)? {
                None if self.db.ahead().is_early(row)? => State::Delivered,
                state => state.unwrap_or(State::Lost),
            },
            (false, Phase::Done) if parts == 0 => State::Delivered,
            // After a repair, the parts of a delivered message may be on their way again.
            (false, Phase::Done) => self.download_state(row)?.unwrap_or(State::Delivered),
            (false, _) => State::Lost,
        };
        let parts_done = match (outgoing, phase) {
            _ if parts == 0 || state == State::Delivered => parts,
            (true, Phase::Done) => parts,
            (true, Phase::UnderWay) => parts.saturating_sub(self.db.outbox().uploads_left(row)?),
            (true, _) => 0,
            (false, _) => self.db.files().parts_held(row)?,
        };
        let stamp = stored::stamp(&record, self.is_written_with_check(&Address(record.from))?);
        let notice = matches!(record.body, Body::Group(_));
        let (file_deleted, other_bytes) = match record.body {
            Body::FileDeleted { bytes, .. } => (true, bytes),
            _ => (false, manifest.map_or(0, |manifest| manifest.unpacked_bytes().into())),
        };
        let preview = if let Body::Chat { preview, .. } = &record.body { preview.clone() } else { None };
        let loss = match state {
            State::Lost => Some(self.db.messages().loss(row)?),
            State::Failed => Some(self.db.messages().loss(row)?).filter(|loss| {
                matches!(loss, Loss::IdTaken | Loss::GivenUp | Loss::NameMoved | Loss::NameMovedSince)
            }),
            _ => None,
        };
        let (state, resend) = if outgoing && phase != Phase::Done && self.db.deliveries().was_saved(row)? {
            let message = MessageRef { author: Address(record.from), id: record.id };
            let item = self.db.deliveries().item(row)?.unwrap_or(record.id);
            (State::Saved, Some(Delivery { message, item, state }))
        } else {
            (state, None)
        };
        let message = head_of(record.body, record.purpose);
        Ok(Entry {
            row,
            conversation,
            outgoing,
            mailbox: record.mailbox,
            id: record.id,
            from: if outgoing { self.identity().address() } else { Address(record.from) },
            stamp,
            bytes: (message.text.len() + message.data.len()) as u64 + other_bytes,
            message,
            preview,
            notice,
            file_deleted,
            text_bytes: manifest.map_or(0, |manifest| manifest.text_bytes),
            parts,
            parts_done,
            loss,
            state,
            resend,
            delivery,
            unread,
            stored_at: record.stored_at,
            saved_at: record.saved_at,
        })
    }
}

fn damaged(_: OpenError) -> Error {
    Error::Damaged("an attachment fails its check".into())
}

fn head_of(body: Body, purpose: Purpose) -> Message {
    let blank = stored::blank(purpose);
    match body {
        Body::Chat { label, text, file_name, data, urgent, .. } => {
            Message { label, text, file_name, data, urgent, ..blank }
        }
        Body::Group(data) => Message { data, ..blank },
        Body::FileDeleted { label, text, file_name, .. } => Message { label, text, file_name, ..blank },
        Body::Sealed { .. } => Message::text(LOST_TEXT),
    }
}
