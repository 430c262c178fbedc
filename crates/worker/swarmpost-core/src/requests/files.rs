//! Messages' files, their plain copies, and deleting.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use swarmpost_base::PublicKey;
use swarmpost_mail::social::{FileState, InputError};
use swarmpost_mail::{Error, Result, Row, State, StillPacked, Tx};

use crate::request::{commands, queries};

/// A file that is on the device.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredFile {
    /// Its message.
    pub row: Row,
    /// Whether this device wrote that.
    pub outgoing: bool,
    /// Safe to join to a folder.
    pub name: String,
    /// Its size.
    pub bytes: u64,
}

/// What [`PlanDeletion`] gives.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Deletion {
    /// The messages with parts. Closing the gap that one leaves takes up to its size in the store's log, so delete them one at a time.
    pub files: Vec<Row>,
    /// The others.
    pub texts: Vec<Row>,
    /// Whether any came from the worker's own mailbox, which is all that a drop reaches.
    pub is_in_own_mailbox: bool,
}

queries!(
    /// A whole message with its state. The caller unpacks it, so that the core need not wait.
    fn GetContent(tx: &Tx, row: Row) -> Result<(State, StillPacked)> {
        Ok((tx.entry(row)?.state, tx.packed_content(row)?))
    }

    /// Fails if the disk has no room for a message's file.
    fn CheckRoomFor(tx: &Tx, row: Row) -> Result<()> {
        tx.check_room_for(row)
    }

    /// The files of these messages, or of all. A note to oneself counts with both its rows.
    fn StoredFiles(tx: &Tx, rows: Option<Vec<Row>>) -> Result<Vec<StoredFile>> {
        let mut all = BTreeSet::from_iter(rows.clone().map_or_else(|| tx.tables().messages().rows(), Ok)?);
        for row in rows.unwrap_or_default() {
            all.extend(tx.other_half(row)?);
        }
        let files = all.into_iter().filter_map(|row| match stored_file(tx, row) {
            // A damaged message can still be deleted.
            Err(Error::Damaged(_) | Error::Unpack) => None,
            file => file.transpose(),
        });
        files.collect()
    }

    /// The messages that a plain copy was written for, each with whether it is still there. `None` if the copy is on no
    /// list, and an earlier release, which kept none, may have written it for `row`.
    fn CopyOwners(tx: &Tx, copy: Vec<u8>, row: Row) -> Result<Option<Vec<(Row, bool)>>> {
        let owners = tx.tables().copies().rows_of(&copy)?;
        let is_known = !owners.is_empty() || !tx.tables().copies().is_unlisted(row)?;
        Ok(is_known.then(|| owners.into_iter().map(|owner| (owner, tx.entry(owner).is_ok())).collect()))
    }

    /// What there is to delete of a conversation, or else of one message. Mail that has yet to go is only given up by name, so it is refused.
    fn PlanDeletion(tx: &Tx, conversation: Option<PublicKey>, row: Option<Row>) -> Result<Deletion> {
        let rows = conversation.map_or(Ok(Vec::from_iter(row)), |key| tx.rows_of(&key))?;
        if let Some(row) = tx.outbox_rows()?.into_iter().find(|row| rows.binary_search(row).is_ok()) {
            return Err(InputError::StillInOutbox(row).into());
        }
        let mut plan = Deletion::default();
        for row in rows {
            let entry = match tx.entry(row) {
                Err(Error::NoMessage) => return Err(Error::NoMessage),
                entry => entry.ok(),
            };
            plan.is_in_own_mailbox |= entry
                .as_ref()
                .is_some_and(|entry| !entry.outgoing && entry.mailbox == tx.identity().mailbox());
            if entry.is_some_and(|entry| entry.parts > 0) {
                plan.files.push(row)
            } else {
                plan.texts.push(row)
            }
        }
        Ok(plan)
    }

    /// Whether all that was deleted has left the store's files.
    fn IsErased(tx: &Tx) -> Result<bool> {
        tx.is_erased()
    }
);

commands!(
    /// Has a file fetched that waits in the swarm, before any backlog.
    fn RequestFile(tx: &Tx, row: Row) -> Result<()> {
        tx.request_attachment(row)
    }

    /// Notes whether what [`GetContent`] gave could be unpacked.
    fn NoteUnpacking(tx: &Tx, row: Row, worked: bool) -> Result<()> {
        tx.note_unpacking(row, worked)
    }

    /// Notes a plain copy of the file that these messages have. It `is_new` if it was made for the first of them.
    fn NoteCopy(tx: &Tx, rows: Vec<Row>, copy: Vec<u8>, is_new: bool) -> Result<()> {
        let copies = tx.tables().copies();
        for (place, row) in rows.into_iter().enumerate() {
            if is_new && place == 0 { copies.add(row, &copy) } else { copies.share(row, &copy) }?;
        }
        Ok(())
    }

    /// Deletes those of these messages that are not in the outbox, and answers with how many. A `conversation` that is
    /// then empty, and has neither name nor block, is forgotten.
    fn Delete(tx: &Tx, rows: Vec<Row>, conversation: Option<PublicKey>) -> Result<u64> {
        let deleted =
            rows.iter().map(|row| tx.delete_unless_unsent(*row).map(u64::from)).sum::<Result<_>>()?;
        conversation.map_or(Ok(()), |key| tx.forget_if_empty(&key)).map(|()| deleted)
    }

    /// Deletes a message even if it has yet to go.
    fn DeleteEvenUnsent(tx: &Tx, row: Row) -> Result<()> {
        tx.delete(row)
    }

    /// Deletes a message's file, and keeps its text.
    fn DeleteFile(tx: &Tx, row: Row) -> Result<()> {
        tx.delete_file(row)
    }
);

fn stored_file(tx: &Tx, row: Row) -> Result<Option<StoredFile>> {
    let entry = tx.entry(row)?;
    let outgoing = entry.outgoing;
    let file = if entry.message.file_name.is_some() { tx.line_as_written(&entry)?.file } else { None };
    let file = file.filter(|file| file.state == FileState::Here);
    Ok(file.map(|file| StoredFile { row, outgoing, name: file.name, bytes: file.bytes }))
}
