//! What is left to do, and which attachments need a person's attention.

use serde::{Deserialize, Serialize};
use swarmpost_base::{WallTime, limits::PART_BYTES_MAX};

use super::Room;
use crate::{Entry, Result, Row, State, Tx};

/// What a text message usually takes on the link. Only progress bars use it.
const MESSAGE_BYTES_USUAL: u64 = 400;

/// [`crate::Summary`], as the command line and the chat page show it. The field names are their JSON.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// In the outbox, and neither refused nor unknown. It includes `owed`.
    pub queued: u64,
    /// Changes to groups, invitations and the like that wait for the network. See [`Tx::owed`].
    pub owed: u64,
    /// Changes to groups that wait for the worker's answer.
    pub held: u64,
    /// In the outbox, and refused.
    pub refused: u64,
    /// In the outbox, with an attempt unanswered. Neither count has the lost posts of somebody who may no longer post.
    pub unknown: u64,
    /// Damaged on this device before they were saved, and not sent again since.
    pub failed: u64,
    /// Received, and not yet printed by `fetch`.
    pub new: u64,
    /// Still in the swarms, at the last page.
    pub messages_left: u64,
    /// What is left of the attachments being fetched.
    pub file_bytes_left: u64,
    /// An estimate of all that is left to fetch.
    pub fetch_bytes_left: u64,
    /// An estimate of all that is left to send.
    pub send_bytes_left: u64,
    /// Attachments that low-data mode, the disk budget or a full disk has left in the swarm.
    pub files_waiting: u64,
    /// When the first of them expires.
    pub files_expire_at: Option<WallTime>,
    /// Messages that expired before they were fetched.
    pub expired: u64,
    /// Messages that another device dropped before this one fetched them.
    pub dropped: u64,
    /// How often a swarm has been found to have given up mail.
    pub losses: u64,
    /// Messages that need a later release. They are opened after an upgrade.
    pub unopened: u64,
    /// What received files take of the disk budget.
    pub file_bytes: u64,
    /// Items that were not mail.
    pub unreadable: u64,
    /// When the worker's own mailbox was last read to its end.
    pub last_sync: Option<WallTime>,
    /// What more it took then.
    pub room: Room,
    /// Data used, upward.
    pub bytes_sent: u64,
    /// Data used, downward.
    pub bytes_received: u64,
    /// Whether attachments are fetched only on request.
    pub low_data: bool,
}

impl Tx<'_> {
    /// Counts what is queued, waiting and used.
    pub fn progress(&self) -> Result<Progress> {
        let (all, [owed, held]) = (self.summary()?, self.owed_counts()?);
        let unqueued = self.unqueued()?;
        let not_sent = unqueued.iter().filter(|one| one.problem.is_some()).count() as u64;
        let parked = if all.refused + all.unknown > 0 { self.groups().parked_posts()? } else { [0; 2] };
        Ok(Progress {
            queued: all.outbox - all.refused - all.unknown + owed + unqueued.len() as u64 - not_sent,
            owed,
            held,
            refused: all.refused - parked[0] + not_sent,
            unknown: all.unknown - parked[1],
            failed: all.failed,
            new: all.new,
            messages_left: all.waiting,
            file_bytes_left: all.download_bytes,
            fetch_bytes_left: all
                .waiting
                .saturating_mul(MESSAGE_BYTES_USUAL)
                .saturating_add(all.download_bytes),
            send_bytes_left: (all.outbox + owed) * MESSAGE_BYTES_USUAL
                + all.upload_parts * PART_BYTES_MAX as u64,
            files_waiting: all.held,
            files_expire_at: all.held_expires_at,
            expired: all.expired,
            dropped: all.dropped,
            losses: all.losses,
            unopened: all.unopened + all.left_in_swarm,
            file_bytes: all.file_bytes,
            unreadable: all.unreadable,
            last_sync: all.last_sync,
            room: self.room()?,
            bytes_sent: all.usage.sent_bytes,
            bytes_received: all.usage.received_bytes,
            low_data: all.low_data,
        })
    }

    /// The first `limit` messages that [`Tx::new_messages`] leaves out because their attachment is held or lost.
    pub fn unnoted_files(&self, limit: u32) -> Result<Vec<Entry>> {
        self.db.messages().unnoted(limit)?.into_iter().map(|row| self.entry(row)).collect()
    }

    /// Whether a person has had all of a message's text, when they were told of its attachment.
    pub fn is_text_noted(&self, row: Row) -> Result<bool> {
        Ok(self.db.files().is_noted(row)? && self.entry(row)?.text_bytes == 0)
    }

    /// Takes a message out of [`Tx::unnoted_files`], until its attachment is lost.
    pub fn note_file(&self, entry: &Entry) -> Result<()> {
        Ok(self.db.messages().note(entry.row, entry.state == State::Lost)?)
    }
}
