//! Messages in both directions, and their history.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, MessageId, PublicKey, WallTime, codec};
use swarmpost_envelope::{Address, Destination, GroupKeys, Message, Opened, Stamp};
use swarmpost_wire::mail::Refusal;

use crate::{Error, Result, Tx};

/// Names a message on this device. Later messages have higher rows, and none is used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Row(pub i64);

impl fmt::Display for Row {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// How far a message has come.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum State {
    /// In the outbox, and certainly not stored by the swarm.
    Queued,
    /// An attempt is under way, or a group's post has yet to be read back.
    Sending,
    /// An attempt went unanswered, so the swarm may have it. It is sent again under the same ID, and never turns refused.
    Unknown,
    /// Certainly not stored. It stays in the outbox, and is tried again until it is cancelled.
    Refused(Refusal),
    /// Fsynced on at least three members of the recipient's swarm.
    Saved,
    /// Taken out of the outbox by its sender. An earlier attempt may still have arrived.
    Cancelled,
    /// Damaged on this device before it was saved.
    Failed,
    /// Received, whole.
    Delivered,
    /// Its head is here, and its parts are on their way.
    Downloading,
    /// Its head is here, and its parts wait for [`Tx::request_attachment`].
    Held {
        /// When the swarm will drop them, by the device's clock.
        expires_at: WallTime,
    },
    /// Its head is here, but its parts expired or are not what the head announced.
    Lost,
}

/// A message, without the contents of its parts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// Its name on this device.
    pub row: Row,
    /// The other person's key, or the group's.
    pub conversation: PublicKey,
    /// Whether this device wrote it.
    pub outgoing: bool,
    /// The mailbox that it goes to, or came from.
    pub mailbox: MailboxId,
    /// Its name in that mailbox.
    pub id: MessageId,
    /// Who signed it.
    pub from: Address,
    /// Where and when they wrote it.
    pub stamp: Stamp,
    /// All of it if `parts` is 0. Otherwise [`Tx::content`] supplies the data, and a text too long for a head.
    pub message: Message,
    /// The size of its text and data.
    pub bytes: u64,
    /// The size of a text that is too long for a head, and so is in the parts; otherwise 0.
    pub text_bytes: u32,
    /// How many parts it has.
    pub parts: u16,
    /// How many of them have been saved, or received.
    pub parts_done: u16,
    /// How far it has come.
    pub state: State,
    /// When it was queued or its head arrived, by the device's clock.
    pub stored_at: WallTime,
}

/// The sealed column of `messages`.
#[derive(Serialize, Deserialize)]
pub(super) struct Record {
    pub mailbox: MailboxId,
    pub id: MessageId,
    pub opened: Opened,
    /// For outgoing messages: where to, and whether gated.
    pub to: Option<(Destination, bool)>,
    pub stored_at: WallTime,
}

impl Record {
    /// Whether it only stands in for an outgoing one that a repair could not save. Real ones are numbered from 1.
    pub(super) fn is_made_up(&self) -> bool {
        self.to.is_some() && self.opened.stamp.sequence == 0
    }
}

/// The `phase` column of `messages`.
#[derive(Clone, Copy)]
pub(super) enum Phase {
    UnderWay = 0,
    Done = 1,
    Cancelled = 2,
    Failed = 3,
}

const ENTRIES: &str = "SELECT row, conversation, phase, sealed FROM messages";

impl Tx<'_> {
    /// One message.
    pub fn entry(&self, row: Row) -> Result<Entry> {
        self.entries(&format!("{ENTRIES} WHERE row = ?"), [row.0])?.pop().ok_or(Error::NoMessage)
    }

    /// The last `limit` messages of a conversation that come before a row, oldest first.
    pub fn history(&self, conversation: &PublicKey, before: Option<Row>, limit: u32) -> Result<Vec<Entry>> {
        let sql = format!("{ENTRIES} WHERE conversation = ? AND row < ? ORDER BY row DESC LIMIT ?");
        let mut entries =
            self.entries(&sql, (conversation.0, before.map_or(i64::MAX, |row| row.0), limit))?;
        entries.reverse();
        Ok(entries)
    }

    /// The first `limit` delivered messages that are not yet marked as shown, whichever process received them.
    pub fn new_messages(&self, limit: u32) -> Result<Vec<Entry>> {
        self.entries(&format!("{ENTRIES} WHERE new ORDER BY row LIMIT ?"), [limit])
    }

    /// Takes a message out of [`Tx::new_messages`]. Returns whether it was still there.
    pub fn mark_shown(&self, row: Row) -> Result<bool> {
        Ok(self.execute("UPDATE messages SET new = 0 WHERE row = ? AND new", [row.0])? > 0)
    }

    /// The first `limit` messages of the outbox.
    pub fn outbox(&self, limit: u32) -> Result<Vec<Entry>> {
        self.entries(
            &format!("{ENTRIES} WHERE row IN (SELECT row FROM outbox ORDER BY place LIMIT ?)"),
            [limit],
        )
    }

    /// Every message in the outbox, without opening any.
    pub fn outbox_rows(&self) -> Result<Vec<Row>> {
        Ok(self.column("SELECT row FROM outbox ORDER BY place", [])?.into_iter().map(Row).collect())
    }

    /// The first `limit` messages whose parts are downloading or held.
    pub fn downloads(&self, limit: u32) -> Result<Vec<Entry>> {
        self.entries(
            &format!("{ENTRIES} WHERE row IN (SELECT row FROM downloads ORDER BY row LIMIT ?)"),
            [limit],
        )
    }

    /// The message with this ID in a conversation, in one direction.
    pub fn find(&self, conversation: &PublicKey, id: MessageId, outgoing: bool) -> Result<Option<Row>> {
        let sql = "SELECT row FROM messages INDEXED BY messages_by_id WHERE id = ? AND conversation = ? AND outgoing = ?";
        Ok(self.column(sql, (id.0, conversation.0, outgoing))?.pop().map(Row))
    }

    /// A whole message, with what its parts hold.
    pub fn content(&self, row: Row) -> Result<Message> {
        let Opened { mut message, manifest, .. } = self.record(row)?.opened;
        let Some(manifest) = manifest else { return Ok(message) };
        if self.parts_held(row)? < manifest.parts() {
            return Err(Error::Incomplete);
        }
        let damaged = |_| Error::Damaged("an attachment fails its check".into());
        let mut plaintext = Vec::with_capacity(manifest.bytes as usize);
        for index in 0..manifest.parts() {
            plaintext
                .extend_from_slice(&manifest.open_part(index, &self.part(row, index)?).map_err(damaged)?);
        }
        manifest.complete(&mut message, plaintext.into()).map_err(damaged)?;
        Ok(message)
    }

    /// The keys that a post was sealed with.
    pub fn group_keys_of(&self, row: Row) -> Result<Option<GroupKeys>> {
        Ok(if let Some((Destination::Group(keys), _)) = self.record(row)?.to { Some(keys) } else { None })
    }

    /// Whether a stored message has this text and data. It needs none of the parts.
    pub fn says(&self, row: Row, message: &Message) -> Result<bool> {
        let Opened { message: head, manifest, .. } = self.record(row)?.opened;
        let Some(manifest) = manifest else {
            return Ok(head.text == message.text && head.data == message.data);
        };
        let (in_head, in_parts) =
            if manifest.text_bytes > 0 { ("", &*message.text) } else { (&*message.text, "") };
        let digest = blake3::Hasher::new().update(in_parts.as_bytes()).update(&message.data).finalize();
        Ok(head.text == in_head
            && manifest.text_bytes as usize == in_parts.len()
            && digest == manifest.digest)
    }

    /// Removes a message from the device, and from the outbox. One that was delivered is not delivered again.
    pub fn delete(&self, row: Row) -> Result<()> {
        match self.entry(row) {
            // Cut loose from its row, it is not something that a repair should bring back.
            Ok(entry) if !entry.outgoing => {
                self.remember_kept(&entry.conversation, &self.record(row)?, None)?
            }
            Ok(_) | Err(Error::Damaged(_) | Error::NoMessage) => {}
            Err(error) => return Err(error),
        }
        self.leave_outbox(row)?;
        self.drop_parts(row)?;
        self.execute("DELETE FROM messages WHERE row = ?", [row.0]).map(drop)
    }

    /// Stores a message at the given row, or else at a new one.
    pub(super) fn insert_message(
        &self,
        row: Option<Row>,
        conversation: &PublicKey,
        record: &Record,
    ) -> Result<Row> {
        let (row, outgoing) = (row.map(|row| row.0), record.to.is_some());
        self.execute(
            "INSERT INTO messages (row, conversation, outgoing, id, phase, sealed) VALUES (?, ?, ?, ?, ?, ?)",
            (row, conversation.0, outgoing, record.id.0, Phase::UnderWay as u8, self.seal(record)),
        )?;
        Ok(Row(self.sql().last_insert_rowid()))
    }

    pub(super) fn set_phase(&self, row: Row, phase: Phase) -> Result<()> {
        self.execute("UPDATE messages SET phase = ? WHERE row = ?", (phase as u8, row.0)).map(drop)
    }

    pub(super) fn record(&self, row: Row) -> Result<Record> {
        self.unseal(
            self.column("SELECT sealed FROM messages WHERE row = ?", [row.0])?
                .pop()
                .ok_or(Error::NoMessage)?,
        )
    }

    pub(super) fn part(&self, row: Row, index: u16) -> Result<Bytes> {
        let body = self
            .column::<Vec<u8>>("SELECT body FROM parts WHERE row = ? AND part = ?", (row.0, index))?
            .pop();
        body.map(Bytes::from).ok_or_else(|| Error::Damaged("a part is missing".into()))
    }

    pub fn parts_held(&self, row: Row) -> Result<u16> {
        self.value("SELECT count(*) FROM parts WHERE row = ?", [row.0])
    }

    /// The state of a message in the outbox, or `None` if it is not there.
    pub(super) fn outbox_state(&self, row: Row) -> Result<Option<State>> {
        let sql = "SELECT doubted, attempts_open > 0, refusal FROM outbox WHERE row = ?";
        let mut states = self.rows(sql, [row.0], |found| {
            let refusal = found.get::<_, Option<Vec<u8>>>(2)?.and_then(|bytes| codec::decode(&bytes).ok());
            Ok(match (found.get(0)?, found.get(1)?, refusal) {
                (true, _, _) => State::Unknown,
                (_, true, _) => State::Sending,
                (_, _, Some(refusal)) => State::Refused(refusal),
                (_, _, None) => State::Queued,
            })
        })?;
        Ok(states.pop())
    }

    pub(super) fn download_state(&self, row: Row) -> Result<Option<State>> {
        let mut states =
            self.rows("SELECT wanted, expires_at FROM downloads WHERE row = ?", [row.0], |found| {
                let expires_at = WallTime(found.get::<_, i64>(1)? as u64);
                Ok(if found.get(0)? { State::Downloading } else { State::Held { expires_at } })
            })?;
        Ok(states.pop())
    }

    fn entries(&self, sql: &str, params: impl rusqlite::Params) -> Result<Vec<Entry>> {
        self.rows(sql, params, |found| {
            let (row, phase): (_, u8) = (Row(found.get(0)?), found.get(2)?);
            let Record { mailbox, id, opened, to, stored_at } = self.unseal(found.get(3)?)?;
            let (outgoing, parts) = (to.is_some(), opened.manifest.map_or(0, |manifest| manifest.parts()));
            let under_way = phase == Phase::UnderWay as u8;
            let state = match (outgoing, phase) {
                (true, _) if under_way => self.outbox_state(row)?.unwrap_or(State::Failed),
                (false, _) if under_way => self.download_state(row)?.unwrap_or(State::Lost),
                (true, phase) if phase == Phase::Done as u8 => {
                    if self.is_unechoed(row)? {
                        State::Sending
                    } else {
                        State::Saved
                    }
                }
                (false, phase) if phase == Phase::Done as u8 && parts == 0 => State::Delivered,
                // After a repair, the parts of a delivered message may be on their way again.
                (false, phase) if phase == Phase::Done as u8 => {
                    self.download_state(row)?.unwrap_or(State::Delivered)
                }
                (true, phase) if phase == Phase::Cancelled as u8 => State::Cancelled,
                (true, _) => State::Failed,
                (false, _) => State::Lost,
            };
            let parts_done = match state {
                State::Saved | State::Delivered => parts,
                State::Sending if !under_way => parts,
                _ if parts == 0 || (outgoing && !under_way) => 0,
                _ if outgoing => {
                    parts.saturating_sub(self.value("SELECT count(*) FROM uploads WHERE row = ?", [row.0])?)
                }
                _ => self.parts_held(row)?,
            };
            let Opened { from, stamp, message, manifest } = opened;
            let bytes = (message.text.len() + message.data.len()) as u64
                + manifest.map_or(0, |manifest| u64::from(manifest.bytes));
            let text_bytes = manifest.map_or(0, |manifest| manifest.text_bytes);
            let conversation = PublicKey(found.get(1)?);
            Ok(Entry {
                row,
                conversation,
                outgoing,
                mailbox,
                id,
                from,
                stamp,
                message,
                bytes,
                text_bytes,
                parts,
                parts_done,
                state,
                stored_at,
            })
        })
    }
}
