//! The outbox's first stage: messages that a worker has sent off, and that wait to be packed or could not be.

use swarmpost_base::PublicKey;
use swarmpost_envelope::{Message, Packed};
use swarmpost_store::{Preparation, Unqueued};

use crate::letters::stored;
use crate::{Error, Result, Tx};

/// How much of a text the list holds.
const START_BYTES_MAX: usize = 4096;
/// Up to this size, an original is zeroed at once however full the disk is.
const ZEROED_BYTES: u64 = 64 << 10;

impl Tx<'_> {
    /// In the order written.
    pub fn unqueued(&self) -> Result<Vec<Unqueued>> {
        let mut all = self.db.packing().list()?;
        all.retain(|one| one.preparation != Preparation::Draft);
        Ok(all)
    }

    /// The file that is attached to a conversation's draft.
    pub fn draft_file(&self, conversation: &PublicKey) -> Result<Option<Unqueued>> {
        let is_it =
            |one: &Unqueued| one.preparation == Preparation::Draft && one.conversation == *conversation;
        Ok(self.db.packing().list()?.into_iter().find(is_it))
    }

    /// Puts the file of `message`, if it has any, in that one's place.
    pub fn keep_draft_file(&self, conversation: &PublicKey, message: &Message) -> Result<()> {
        if let Some(earlier) = self.draft_file(conversation)? {
            self.erase_original(earlier.id)?;
        }
        if message.file_name.is_some() {
            self.add_original(conversation, message, Preparation::Draft)?;
        }
        Ok(())
    }

    /// Stores a message that is still to be packed, and returns its ID.
    pub fn keep_unqueued(
        &self,
        conversation: &PublicKey,
        message: &Message,
        how: Preparation,
    ) -> Result<u64> {
        self.add_original(conversation, message, how)?;
        let id = self.unqueued()?.last().map_or(0, |one| one.id);
        self.timers().note_unqueued(id, conversation).map(|()| id)
    }

    fn add_original(&self, conversation: &PublicKey, message: &Message, how: Preparation) -> Result<()> {
        if message.file_name.is_some() {
            // It lies in the store and its log, and overwriting it takes the log again.
            self.check_room(3 * message.data.len() as u64)?;
        }
        let listed = Unqueued {
            id: 0,
            conversation: *conversation,
            text: message.text[..message.text.floor_char_boundary(START_BYTES_MAX)].to_owned(),
            file_name: message.file_name.clone(),
            urgent: message.urgent,
            bytes: (message.text.len() + message.data.len()) as u64,
            preparation: how,
            tries: 0,
            problem: None,
        };
        let (text, data) = (message.text.clone(), message.data.clone());
        self.db.packing().add((listed, text, data, stored::purpose(message)))?;
        // That empties the log, which must not hold its only copy.
        Ok(self.db.erase_after_commit()?)
    }

    /// The whole message, as it was written.
    pub fn unqueued_message(&self, id: u64) -> Result<Message> {
        let (listed, text, data, purpose) = self.db.packing().original(id)?.ok_or(Error::NoMessage)?;
        Ok(Message {
            text,
            data,
            file_name: listed.file_name,
            urgent: listed.urgent,
            ..stored::blank(purpose)
        })
    }

    /// Changes what the list says of one, if it is still there.
    pub fn update_unqueued(&self, id: u64, change: impl FnOnce(&mut Unqueued)) -> Result<()> {
        let Some(mut listed) = self.unqueued()?.into_iter().find(|one| one.id == id) else { return Ok(()) };
        change(&mut listed);
        Ok(self.db.packing().put(&listed)?)
    }

    /// Removes and overwrites one, since an original may hold a location. Returns whether it was there.
    pub fn remove_unqueued(&self, id: u64) -> Result<bool> {
        self.timers().end_unqueued(id, None).and_then(|()| self.erase_original(id))
    }

    fn erase_original(&self, id: u64) -> Result<bool> {
        self.db.erase_after_commit()?;
        Ok(self.db.packing().remove(id, |bytes| bytes < ZEROED_BYTES || self.check_room(bytes).is_ok())?)
    }

    /// Moves one to the outbox, under the timer that it was written under.
    pub fn queue_prepared(&self, one: &Unqueued, packed: Packed) -> Result<()> {
        self.erase_original(one.id)?;
        let row = self.post_packed(&one.conversation, packed, None)?;
        self.timers().end_unqueued(one.id, Some(row))
    }
}
