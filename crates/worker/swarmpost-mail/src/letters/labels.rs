//! The IDs that labels stand for.
//!
//! Such an ID is 8 bytes for the label, 5 for what the message says, and 3 for how its parts are packed, all keyed. By
//! the first a swarm matches two devices' messages, and by the second their sender tells whether they are the same. A
//! swarm names parts by the whole, so parts that differ are never mixed.

use swarmpost_base::{MessageId, PublicKey, codec};
use swarmpost_envelope::{LABEL_BYTES_MAX, Message, Packed};
use swarmpost_store::{Body, Record};

use crate::input_error::InputError;
use crate::letters::repeats::spelt_id;
use crate::letters::stored;
use crate::letters::take::short_hash;
use crate::{Result, Row, Tx};

const LABEL_END: usize = MessageId::LABEL_BYTES;
const CONTENT_END: usize = MessageId::CONTENT_BYTES;

impl Tx<'_> {
    /// The ID that `label` stands for in a conversation, so that its recipient sees a repeat once. It changes nothing.
    ///
    /// The label is tied to the message when that is queued. If it then has parts and is not compressed, the last bytes
    /// of its [`crate::Entry::id`] differ from these.
    pub fn labelled_id(&self, conversation: &PublicKey, label: &str, message: &Message) -> Result<MessageId> {
        let id = self.id_of_label(conversation, label, &Packed::new(message)?)?;
        match self.tied_id(conversation, id)? {
            Some(first) if self.is_used(conversation, first)? => Ok(first),
            _ => Ok(id),
        }
    }

    /// The same, in the transaction that queues the message.
    pub(crate) fn id_for(&self, conversation: &PublicKey, label: &str, packed: &Packed) -> Result<MessageId> {
        let id = self.id_to_queue(conversation, self.id_of_label(conversation, label, packed)?, packed)?;
        // What stands in for a long label is what is printed, and may be given back.
        if let Some(stand_in) = packed.message().label.as_deref().filter(|travels| *travels != label) {
            self.db.seen().add_label(self.identity().message_id(conversation, stand_in), id)?;
            self.db
                .seen()
                .add_label(long_name(conversation, id), self.identity().message_id(conversation, label))?;
        }
        Ok(id)
    }

    fn id_of_label(&self, conversation: &PublicKey, label: &str, packed: &Packed) -> Result<MessageId> {
        if label.trim().is_empty() {
            return Err(InputError::EmptyId.into());
        }
        let name = self.identity().message_id(conversation, label);
        match self.db.seen().labelled(name)? {
            Some(first) if self.is_used(conversation, first)? => return Ok(first),
            // An earlier release deleted its message and all else that it stood for.
            Some(first) if !self.is_released_as(first, name, packed) => {
                return Err(InputError::IdRetired.into());
            }
            None if self.is_used(conversation, name)? => return Ok(name),
            _ => {}
        }
        let own = self.derived_id(name, packed);
        // A post that was moved here from another group had only that left of its label.
        if let Some(stand_in) = stand_in(label)
            && self.tied_id(conversation, own)?.is_none()
        {
            let moved = self.derived_id(self.identity().message_id(conversation, &stand_in), packed);
            if self.tied_id(conversation, moved)?.is_some()
                || self.others_copy(conversation, moved.under_same_label())?.is_some()
            {
                return Ok(moved);
            }
        }
        match self.printed_id(conversation, label)? {
            Some(printed) if self.tied_id(conversation, own)?.is_none() => Ok(printed),
            _ => Ok(own),
        }
    }

    /// The ID of the worker's message that had no label, and so was printed as `text`.
    fn printed_id(&self, conversation: &PublicKey, text: &str) -> Result<Option<MessageId>> {
        let Some(id) = spelt_id(text) else { return Ok(None) };
        let is_own = self.is_used(conversation, id)? || self.others_copy(conversation, id..=id)?.is_some();
        Ok(is_own.then_some(id))
    }

    /// The ID that a draft goes under. One that was derived from a label is tied to the very bytes that are queued,
    /// unless the label has had a message before.
    pub(crate) fn id_to_queue(
        &self,
        conversation: &PublicKey,
        id: MessageId,
        packed: &Packed,
    ) -> Result<MessageId> {
        let own = self.derived_id(id, packed);
        if !id.says_same(own) {
            return Ok(id);
        }
        let first = self.tied_id(conversation, id)?;
        if let Some(first) = first
            && self.is_used(conversation, first)?
        {
            return Ok(first);
        }
        let name =
            packed.message().label.as_ref().map(|label| self.identity().message_id(conversation, label));
        let is_released = |first| name.is_some_and(|name| self.is_released_as(first, name, packed));
        let id = match self.others_copy(conversation, id.under_same_label())? {
            Some((row, record)) => {
                let is_same = stored::content(&record).map(|content| content.is(packed.message()));
                if !is_same.unwrap_or(record.id.says_same(own)) {
                    return Err(InputError::IdReused(row).into());
                }
                // A post is sent again as it went. A note to oneself gets parts of its own.
                if record.mailbox == self.identity().mailbox() { own } else { record.id }
            }
            None if first.is_some_and(|first| !first.says_same(own) && !is_released(first)) => {
                return Err(InputError::IdRetired.into());
            }
            // A mark would take the place of the bytes that tell one packing's parts from another's.
            None if packed.parts_digest().is_some() => own,
            None => self.marked(conversation, own, packed)?,
        };
        self.tie(conversation, id).map(|()| id)
    }

    /// What another of the worker's devices has sent under one of these IDs, if this one has received it.
    pub(crate) fn others_copy(
        &self,
        conversation: &PublicKey,
        ids: std::ops::RangeInclusive<MessageId>,
    ) -> Result<Option<(Row, Record)>> {
        for row in self.db.messages().received_among(Some(conversation), ids)? {
            if let Some(record) =
                self.intact(row)?.filter(|record| record.from == self.identity().address().0)
            {
                return Ok(Some((row, record)));
            }
        }
        Ok(None)
    }

    /// The ID that the label of `id` is tied to.
    pub(crate) fn tied_id(&self, conversation: &PublicKey, id: MessageId) -> Result<Option<MessageId>> {
        Ok(self.db.seen().labelled(tie_name(conversation, id))?)
    }

    pub(crate) fn tie(&self, conversation: &PublicKey, id: MessageId) -> Result<()> {
        Ok(self.db.seen().add_label(tie_name(conversation, id), id)?)
    }

    /// Whether a message that another device sent as `other` is this one of the same label, however either is packed.
    pub(crate) fn is_same_message(
        &self,
        conversation: &PublicKey,
        row: Row,
        own: &Record,
        other: MessageId,
    ) -> Result<bool> {
        if own.id.says_same(other) {
            return Ok(true);
        }
        let Some((name, parts)) = self.name_of_label(conversation, own)?.zip(stored::manifest(own)) else {
            return Ok(false);
        };
        let is_of = |digest| self.released_id(name, digest) == other;
        if is_of(Some(parts.digest)) || is_of(Some(parts.unpacked_digest())) {
            return Ok(true);
        }
        // It may have been compressed where this is not, or by another codec.
        let may_differ = parts.packing.is_none_or(|packing| packing.has_forerunner());
        let whole = may_differ.then(|| self.content(row).ok()).flatten();
        Ok(whole
            .and_then(|message| Packed::new(&message).ok())
            .is_some_and(|packed| self.is_released_as(other, name, &packed)))
    }

    /// Whether `other` is the ID that an earlier release gave any message under this one's label, whatever it said.
    pub(crate) fn says_nothing(
        &self,
        conversation: &PublicKey,
        own: &Record,
        other: MessageId,
    ) -> Result<bool> {
        Ok(own.id != other && self.name_of_label(conversation, own)? == Some(other))
    }

    fn name_of_label(&self, conversation: &PublicKey, own: &Record) -> Result<Option<MessageId>> {
        let Body::Chat { label: Some(label), .. } = &own.body else { return Ok(None) };
        let name = self.db.seen().labelled(long_name(conversation, own.id))?;
        Ok(name.or_else(|| Some(self.identity().message_id(conversation, label))))
    }

    /// Whether a release up to 0.3.0 would have sent a message as `id`, under the label with this `name`.
    fn is_released_as(&self, id: MessageId, name: MessageId, packed: &Packed) -> bool {
        packed.has_had_digest(|digest| self.released_id(name, digest) == id)
    }

    /// This device's ID for a post that has come back as `id`.
    pub(crate) fn own_id_for(&self, group: &PublicKey, id: MessageId) -> Result<MessageId> {
        let Some(own) = self.tied_id(group, id)?.filter(|own| *own != id) else { return Ok(id) };
        let is_same = match self.find(group, own, true)? {
            Some(row) if let Some(record) = self.intact(row)? => {
                self.says_nothing(group, &record, id)? && stored::parts(&record) == 0
                    || self.is_same_message(group, row, &record, id)?
            }
            _ => own.says_same(id),
        };
        Ok(if is_same { own } else { id })
    }

    /// The ID of a message under the label that `name` starts with.
    fn derived_id(&self, name: MessageId, packed: &Packed) -> MessageId {
        let (mut id, Message { file_name, text, data, .. }) = (name, packed.message());
        let [text, data] = [text.as_bytes(), data].map(|bytes| *blake3::hash(bytes).as_bytes());
        let mut said = codec::encode(&(&id.0[..LABEL_END], file_name, text, data));
        packed.message().purpose().iter().for_each(|purpose| codec::encode_onto(purpose, &mut said));
        let secret = self.identity().derive_secret("swarmpost 4 id of content", &said);
        id.0[LABEL_END..CONTENT_END].copy_from_slice(&secret[LABEL_END..CONTENT_END]);
        let packing = codec::encode(&(said, packed.parts_digest()));
        let secret = self.identity().derive_secret("swarmpost 4 id of packing", &packing);
        id.0[CONTENT_END..].copy_from_slice(&secret[CONTENT_END..name.0.len()]);
        id
    }

    /// The ID that releases up to 0.3.0 gave a label's message. A swarm may still hold it.
    pub(crate) fn released_id(&self, name: MessageId, parts_digest: Option<[u8; 32]>) -> MessageId {
        let (mut id, Some(digest)) = (name, parts_digest) else { return name };
        let secret =
            self.identity().derive_secret("swarmpost 2 id in parts", &[&name.0[..], &digest].concat());
        id.0[LABEL_END..].copy_from_slice(&secret[LABEL_END..name.0.len()]);
        id
    }

    fn is_used(&self, conversation: &PublicKey, id: MessageId) -> Result<bool> {
        Ok(self.meaning(conversation, id)?.is_some() || self.find(conversation, id, true)?.is_some())
    }
}

/// What travels in place of a label that is too long, since the recipient tells a repeat by it.
pub(crate) fn stand_in(label: &str) -> Option<String> {
    (label.len() > LABEL_BYTES_MAX).then(|| blake3::hash(label.as_bytes()).to_hex().to_string())
}

/// Where the name of a label is kept that is too long for its message to hold.
fn long_name(conversation: &PublicKey, id: MessageId) -> MessageId {
    MessageId(short_hash(&conversation.0, &id.0))
}

fn tie_name(conversation: &PublicKey, id: MessageId) -> MessageId {
    MessageId(short_hash(&conversation.0, &id.0[..LABEL_END]))
}
