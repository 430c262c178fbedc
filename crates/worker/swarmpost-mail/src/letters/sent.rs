//! What an ID stands for. That is kept apart from its message, which can be deleted.

use swarmpost_base::{MessageId, PublicKey, WallTime, codec};
use swarmpost_envelope::{Message, Packed};
use swarmpost_store::{Body, Keys, Mailbox, Meaning, Phase, Purpose, Record};

use crate::letters::stored;
use crate::letters::take::short_hash;
use crate::{Result, Row, State, Tx};

/// In place of the hash of parts that leave none: they had a sketch.
const HAD_SKETCH: [u8; 16] = [0; 16];

impl Tx<'_> {
    pub(crate) fn meaning(&self, conversation: &PublicKey, id: MessageId) -> Result<Option<Meaning>> {
        Ok(self.db.sent().get(&short_hash(&conversation.0, &id.0))?)
    }

    /// Remembers an outgoing message's ID for good. Only one that `may_repeat` leaves a hash of what it says, which
    /// can test a guess at a text that has been deleted.
    pub(crate) fn remember_sent(
        &self,
        row: Row,
        conversation: &PublicKey,
        record: &Record,
        may_repeat: bool,
    ) -> Result<()> {
        let (content, parts) =
            (hash_of(record), stored::manifest(record).map(|manifest| short(&manifest.digest)));
        let [content, parts] = [content, parts].map(|hash| hash.filter(|_| may_repeat));
        let parts = parts.or(stored::sketch(record).map(|_| HAD_SKETCH));
        let (was_urgent, timer_seconds) = self
            .meaning(conversation, record.id)?
            .map_or((false, None), |it| (it.was_urgent, it.timer_seconds));
        let Record { device, sequence, .. } = *record;
        let meaning = Meaning {
            row,
            content,
            parts,
            device,
            sequence,
            was_urgent,
            timer_seconds,
            is_unconfirmed: false,
            revises: None,
        };
        self.put_meaning(conversation, record.id, &meaning)
    }

    fn put_meaning(&self, conversation: &PublicKey, id: MessageId, meaning: &Meaning) -> Result<()> {
        Ok(self.db.sent().put(&short_hash(&conversation.0, &id.0), meaning)?)
    }

    /// Before any of a message is deleted. An outgoing one with a random ID, or of an earlier release, is not yet remembered.
    pub(crate) fn remember_before_deleting(
        &self,
        row: Row,
        conversation: &PublicKey,
        record: &Record,
    ) -> Result<()> {
        self.remember_content(row, conversation, record)?;
        self.remember_meaning(row, conversation, record)
    }

    /// The part of that which keeps nothing from being received.
    pub(crate) fn remember_meaning(&self, row: Row, conversation: &PublicKey, record: &Record) -> Result<()> {
        let is_labelled = matches!(record.body, Body::Chat { label: Some(_), .. });
        if record.to.is_none() {
            return Ok(());
        } else if self.meaning(conversation, record.id)?.is_none() {
            self.remember_sent(row, conversation, record, is_labelled)?;
        }
        if record.is_urgent() {
            self.amend_meaning(conversation, record.id, |it| it.was_urgent = true)?;
        }
        Ok(())
    }

    /// Before a sent message that has a timer is deleted.
    pub(crate) fn remember_timer(
        &self,
        row: Row,
        conversation: &PublicKey,
        record: &Record,
        seconds: u32,
    ) -> Result<()> {
        self.remember_meaning(row, conversation, record)?;
        self.amend_meaning(conversation, record.id, |it| {
            it.timer_seconds = Some(it.timer_seconds.map_or(seconds, |known| known.min(seconds)));
        })
    }

    pub(crate) fn amend_meaning(
        &self,
        conversation: &PublicKey,
        id: MessageId,
        amend: impl FnOnce(&mut Meaning),
    ) -> Result<()> {
        let Some(mut meaning) = self.meaning(conversation, id)? else { return Ok(()) };
        amend(&mut meaning);
        self.put_meaning(conversation, id, &meaning)
    }

    /// Hears the date that a swarm has given a request, in which it saved this letter.
    pub(crate) fn date_sent(&self, row: Row, at: WallTime, was_lost: bool) -> Result<()> {
        let Some((conversation, mut record)) = self.db.messages().conversation(row)?.zip(self.intact(row)?)
        else {
            return Ok(());
        };
        record.saved_at = self.gate().date_to_keep(&record, at, was_lost)?;
        if record.saved_at.is_none() {
            return Ok(());
        }
        self.db.messages().put(row, &record)?;
        self.tell(|feature| feature.dated(self, row, &conversation, &record))
    }

    /// Hears that a post of the worker's has been met in its group's mailbox. Returns whether this device wrote it.
    ///
    /// Only now is it known under which `record` it went, and so which of the group's events it follows.
    pub(crate) fn echoed(&self, group: &PublicKey, id: MessageId, record: u32) -> Result<bool> {
        let id = self.own_id_for(group, id)?;
        let remembered = self.meaning(group, id)?.map(|meaning| meaning.row);
        let Some(row) = remembered.map_or_else(|| self.find(group, id, true), |row| Ok(Some(row)))? else {
            return Ok(false);
        };
        // It came from a backup as unsent, was cancelled too late, or has gone from another device.
        if self
            .entry(row)
            .is_ok_and(|it| it.id == id && matches!(it.state, State::Abandoned | State::Cancelled))
        {
            self.db.messages().set_phase(row, Phase::Done)?;
        }
        if let Some(time) = self.db.display().time(row)? {
            self.db.display().sort_events(group, record, row, time)?;
        }
        Ok(self.db.sent().echoed(group, id, Some(row)).map(|()| true)?)
    }
}

/// The key under which a mailbox's echoes are expected.
pub(crate) fn echoes_of(mailbox: &Mailbox) -> PublicKey {
    if let Keys::Group(group) = mailbox.keys { group } else { mailbox.name.0 }
}

/// Whether `message` is what an ID stands for, whatever their labels, and however either is packed.
pub(crate) fn says(meaning: &Meaning, message: &Message) -> bool {
    let Message { file_name, text, data, .. } = message;
    let purpose = stored::purpose(message);
    let with_text = || blake3::Hasher::new().update(text.as_bytes()).update(data).finalize();
    meaning.content.is_some_and(|content| {
        content == hash(file_name, text, 0, blake3::hash(data).into(), purpose)
            || content == hash(file_name, "", text.len() as u32, with_text().into(), purpose)
    })
}

/// Whether a message would have the parts that it had, of which the swarm may hold some.
pub(crate) fn has_same_parts(meaning: &Meaning, packed: &Packed) -> bool {
    packed.parts_digest().as_ref().map(short) == meaning.parts
}

/// A message with its sketch only if it had that when it was sent.
pub(crate) fn sketched_as_before(meaning: Option<&Meaning>, packed: Packed) -> Packed {
    let stays = meaning.is_some_and(|it| it.parts == Some(HAD_SKETCH) || has_same_parts(it, &packed));
    if stays { packed } else { packed.without_sketch() }
}

pub(crate) fn hash_of(record: &Record) -> Option<[u8; 16]> {
    let Body::Chat { file_name, text, data, .. } = &record.body else { return None };
    Some(match stored::manifest(record) {
        Some(manifest) => {
            hash(file_name, text, manifest.text_bytes, manifest.unpacked_digest(), record.purpose)
        }
        None => hash(file_name, text, 0, blake3::hash(data).into(), record.purpose),
    })
}

/// Of the text in a head, and of the rest, which starts with `text_bytes` more.
fn hash(
    file_name: &Option<String>,
    text: &str,
    text_bytes: u32,
    rest: [u8; 32],
    purpose: Purpose,
) -> [u8; 16] {
    let mut said = codec::encode(&(file_name, text, text_bytes));
    if purpose != Purpose::default() {
        codec::encode_onto(&purpose, &mut said);
    }
    short_hash(&rest, &said)
}

/// The key to the parts follows from their digest, so that is not kept.
fn short(digest: &[u8; 32]) -> [u8; 16] {
    short_hash(digest, &[])
}
