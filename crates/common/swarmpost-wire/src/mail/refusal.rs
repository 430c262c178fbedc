//! Why a member declines.

use serde::{Deserialize, Serialize};
use swarmpost_base::{MessageId, NodeId};

use super::Era;
use crate::held::RecordError;
#[cfg(doc)]
use crate::lock::Lock;

/// Why a member did not do as asked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The member has no quorum, or cannot show that it is current.
    #[error("too few members of the swarm are reachable")]
    NoQuorum,
    /// The member does not serve this shard; these nodes may.
    #[error("the mailbox is served by other nodes")]
    Elsewhere(Vec<NodeId>),
    /// Push-back.
    #[error("the swarm is busy")]
    Busy {
        /// The least wait before another try.
        retry_after_ms: u32,
    },
    /// The mailbox is at its quota.
    #[error("the recipient's mailbox is full")]
    MailboxFull,
    /// Too many members are out of space.
    #[error("the swarm's disks are full")]
    DiskFull,
    /// A head came without all of its parts, or they are too old.
    #[error("parts of the message must be sent again")]
    PartsMissing,
    /// The member's copy is being repaired.
    #[error("this member's copy is damaged")]
    Damaged,
    /// The onion was not signed with the key that the mailbox needs for this.
    #[error("only the mailbox's owner may do that")]
    NotOwner,
    /// The cursor is not of the mailbox's present history, judged after a fresh read index. Read again from the start.
    #[error("the mailbox's history has changed since it was last read")]
    Diverged,
    /// Past a limit, badly padded, or of an unknown version.
    #[error("the request is malformed or too large")]
    Malformed,
    /// The recipient has never had mail, and its shard has lately taken too many new mailboxes.
    #[error("the swarm takes no new mailboxes just now")]
    TooManyMailboxes,
    /// The record in force is later than the one named, or another of that number. Get it, and seal again.
    #[error("the group has changed")]
    Stale,
    /// The record in force is earlier than the one named, so the swarm has lost a change. Put it back.
    #[error("the swarm has lost a change to the group")]
    Behind,
    /// An earlier piece of the put is not there, or the slots are not those that the record names.
    #[error("the group's keys must be sent again")]
    SlotsMissing,
    /// The record is past its limit, or its shard has no room for it.
    #[error("the swarm has no room for the group's keys")]
    RecordFull,
    /// The swarm is in this era, and the request named an earlier one.
    #[error("the swarm has had a loss, and may lack a change to the group")]
    Lost(Era),
    /// The head with this ID is saved, and has the same label: the same first [`MessageId::LABEL_BYTES`].
    #[error("another message has that ID")]
    IdTaken(MessageId),
    /// The shard is not in the epoch that the request requires. The reply has [`crate::custody::EPOCHS`].
    #[error("the swarm has started again, and may have lost earlier mail")]
    OtherEpoch,
    /// The mailbox's [`Lock`] has a ruling against it.
    #[error("the recipient's organisation has revoked that address")]
    Revoked,
    /// No swarm gives this any more. Stores of earlier releases may hold it.
    #[error("the network's nodes have not all been upgraded")]
    NotUpgraded,
    /// The shard has had a loss, and has yet to hear whether the mailbox had a [`Lock`].
    #[error("after a loss, the swarm waits for other nodes to tell it which devices were signed out")]
    AwaitsLocks,
}

impl From<RecordError> for Refusal {
    fn from(error: RecordError) -> Self {
        match error {
            RecordError::Stale => Self::Stale,
            RecordError::Behind => Self::Behind,
            RecordError::Forged => Self::NotOwner,
            RecordError::SlotsMissing => Self::SlotsMissing,
            RecordError::Full => Self::RecordFull,
            RecordError::Lost(era) => Self::Lost(era),
            RecordError::Revoked => Self::Revoked,
        }
    }
}
