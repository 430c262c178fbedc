//! What a device notes about a letter apart from its record: before it has come, or for after it is deleted.
//!
//! A note is a keyed hash in the store's `seen`, so only somebody who knows the letter's ID can find it.

use swarmpost_base::{MailboxId, MessageId, PublicKey};

use crate::letters::take::short_hash;
use crate::{Result, Row, Tx};

/// Each has the mailbox or conversation in which the letter's ID counts.
#[derive(Clone, Copy)]
pub(crate) enum Note {
    /// Its row only stands in for it, until its mailbox brings it.
    StandIn(MailboxId),
    /// No program had been handed that stand-in.
    Unprinted(MailboxId),
    /// It came from another store, and has yet to be counted in its sender's sequence.
    Uncounted(MailboxId),
    /// A person has read it on another device, or as a stand-in.
    ReadElsewhere(PublicKey),
}

impl Note {
    /// These words are a stored format.
    fn name(self, id: MessageId) -> [u8; 16] {
        let (place, what): (_, &[u8]) = match self {
            Self::StandIn(mailbox) => (mailbox.0, b"stand-in"),
            Self::Unprinted(mailbox) => (mailbox.0, b"unprinted"),
            Self::Uncounted(mailbox) => (mailbox.0, b"uncounted"),
            Self::ReadElsewhere(conversation) => (conversation, b"read"),
        };
        short_hash(&place.0, &[what, &id.0].concat())
    }
}

impl Tx<'_> {
    /// With a `row`, a repair forgets the note if that message is lost. Without one, backups carry it.
    pub(crate) fn add_note(&self, note: Note, id: MessageId, row: Option<Row>) -> Result<()> {
        Ok(self.db.seen().add(&note.name(id), row)?)
    }

    pub(crate) fn has_note(&self, note: Note, id: MessageId) -> Result<bool> {
        Ok(self.db.seen().contains(&note.name(id))?)
    }

    pub(crate) fn row_of_note(&self, note: Note, id: MessageId) -> Result<Option<Row>> {
        Ok(self.db.seen().row_of(&note.name(id))?)
    }

    /// Returns whether it was there.
    pub(crate) fn clear_note(&self, note: Note, id: MessageId) -> Result<bool> {
        Ok(self.has_note(note, id)? && self.db.seen().remove(&note.name(id)).map(|()| true)?)
    }
}
