//! Messages that a worker has sent off, and that are not in the outbox: they wait to be packed, or could not be queued.
//!
//! Scaling a photo takes seconds, so the message is stored first as it was written.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::PublicKey;
use swarmpost_envelope::Message;

use crate::{Error, Result, Tx};

/// The setting that lists them. Each one's contents are in a setting of their own, so that the list is quick to read.
const LIST: &str = "unqueued";
/// How much of a text the list holds.
const START_BYTES_MAX: usize = 4096;

/// How a file is to be prepared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Preparation {
    /// Scaled, and without metadata.
    Photo,
    /// As it is, unless it may hold a location.
    Original,
    /// As it is, whatever it holds.
    WithLocation,
}

/// Why a message was not queued. It stays until the worker answers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Problem {
    /// In words.
    pub text: String,
    /// Whether [`Preparation::WithLocation`] would let it go.
    pub is_location: bool,
}

/// One such message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unqueued {
    /// It is never used again.
    pub id: u64,
    /// The person or group that it is for.
    pub conversation: PublicKey,
    /// The start of its text.
    pub text: String,
    /// Its file's name.
    pub file_name: Option<String>,
    /// Whether it is marked urgent.
    pub urgent: bool,
    /// The size of its text and its file.
    pub bytes: u64,
    /// What is to be done with the file.
    pub preparation: Preparation,
    /// How often a process has begun to prepare it.
    pub tries: u8,
    /// Set once queueing has failed.
    pub problem: Option<Problem>,
}

/// A second copy of its place in the list, its text and its file.
type Contents = (Unqueued, String, Bytes);

#[derive(Default, Serialize, Deserialize)]
struct List {
    last_id: u64,
    messages: Vec<Unqueued>,
}

impl Tx<'_> {
    /// In the order written.
    pub fn unqueued(&self) -> Result<Vec<Unqueued>> {
        Ok(self.unqueued_list()?.messages)
    }

    /// Stores a message that is still to be packed.
    pub fn keep_unqueued(&self, conversation: &PublicKey, message: &Message, how: Preparation) -> Result<()> {
        if message.file_name.is_some() {
            // It lies in the store and its log, and overwriting it takes the log again.
            self.check_room(3 * message.data.len() as u64)?;
        }
        let mut list = self.unqueued_list()?;
        list.last_id += 1;
        let listed = Unqueued {
            id: list.last_id,
            conversation: *conversation,
            text: message.text[..message.text.floor_char_boundary(START_BYTES_MAX)].to_owned(),
            file_name: message.file_name.clone(),
            urgent: message.urgent,
            bytes: (message.text.len() + message.data.len()) as u64,
            preparation: how,
            tries: 0,
            problem: None,
        };
        self.set_setting(&contents_name(listed.id), &(&listed, &message.text, &message.data))?;
        // That empties the log, which must not hold its only copy.
        self.db.erase_after_commit()?;
        list.messages.push(listed);
        self.put_unqueued_list(&list)
    }

    /// The whole message, as it was written.
    pub fn unqueued_message(&self, id: u64) -> Result<Message> {
        let (listed, text, data): Contents = self.setting(&contents_name(id))?.ok_or(Error::NoMessage)?;
        Ok(Message { text, data, file_name: listed.file_name, urgent: listed.urgent, ..Message::default() })
    }

    /// Changes what the list says of one, if it is still there.
    pub fn update_unqueued(&self, id: u64, change: impl FnOnce(&mut Unqueued)) -> Result<()> {
        let mut list = self.unqueued_list()?;
        list.messages.iter_mut().find(|one| one.id == id).map(change);
        self.put_unqueued_list(&list)
    }

    /// Removes and overwrites one, since an original may hold a location. Returns whether it was there.
    pub fn remove_unqueued(&self, id: u64) -> Result<bool> {
        let mut list = self.unqueued_list()?;
        let Some(place) = list.messages.iter().position(|one| one.id == id) else { return Ok(false) };
        list.messages.remove(place);
        self.execute("DELETE FROM settings WHERE name = ?", [contents_name(id)])?;
        self.db.erase_after_commit()?;
        self.put_unqueued_list(&list).map(|()| true)
    }

    /// After a repair, lists all whose contents are intact. Returns how many others there were.
    pub(crate) fn mend_unqueued(&self) -> Result<u64> {
        let (mut list, counted) =
            (self.unqueued_list()?, self.column("SELECT count FROM tally WHERE name = ?", [LIST])?);
        let before = counted.into_iter().fold(list.messages.len() as u32, u32::max);
        let mut intact = Vec::new();
        for name in self.column::<String>("SELECT name FROM settings WHERE name LIKE ? || ' %'", [LIST])? {
            let Some((copy, ..)) = self.setting::<Contents>(&name)? else { continue };
            list.last_id = list.last_id.max(copy.id);
            intact.push(list.messages.iter().find(|one| one.id == copy.id).cloned().unwrap_or(copy));
        }
        intact.sort_by_key(|one| one.id);
        list.messages = intact;
        self.put_unqueued_list(&list)?;
        Ok(u64::from(before).saturating_sub(list.messages.len() as u64))
    }

    fn put_unqueued_list(&self, list: &List) -> Result<()> {
        self.execute("INSERT OR REPLACE INTO tally VALUES (?, ?)", (LIST, list.messages.len() as u32))?;
        self.set_setting(LIST, list)
    }

    fn unqueued_list(&self) -> Result<List> {
        Ok(self.setting(LIST)?.unwrap_or_default())
    }
}

fn contents_name(id: u64) -> String {
    format!("{LIST} {id}")
}
