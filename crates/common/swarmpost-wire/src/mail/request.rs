//! A request, and what it can ask.

use serde::{Deserialize, Serialize};
use swarmpost_base::limits::BATCH_ITEMS_MAX;
use swarmpost_base::{Extra, MailboxId};

#[cfg(doc)]
use super::Reply;
use super::{Cursor, Era, Fetch, Item, ItemId, PartRange, Refusal, Sought, Span};
use crate::keeping::Receipt;
use crate::lock::Lock;
use crate::record::{Known, Put, RecordId};

/// With a send that has met [`Refusal::MailboxFull`]: it is the answer to a roll call, which no quota keeps out.
pub const ANSWER: Extra<()> = Extra::new(40);

/// One onion's request. It names one mailbox.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// The mailbox.
    pub mailbox: MailboxId,
    /// What to do with it.
    pub op: Op,
}

impl Request {
    /// Checks all that can be checked without the mailbox's contents.
    pub fn check(&self) -> Result<(), Refusal> {
        let is_batch = |len| (1..=BATCH_ITEMS_MAX).contains(&len);
        let valid = match &self.op {
            Op::Send(items) | Op::PostIn { items, .. } => {
                is_batch(items.len()) && items.iter().all(Item::is_valid)
            }
            Op::Probe(items) => is_batch(items.len()),
            Op::Retired => false,
            Op::Find(heads) => is_batch(heads.len()),
            Op::Parts(ranges) => is_batch(ranges.len()) && ranges.iter().all(PartRange::is_valid),
            Op::Fetch(Fetch { cursor, follow, span: Span::Before(held), .. }) => {
                !follow && cursor.number < held.after && held.after < held.through.number
            }
            Op::Fetch(_) | Op::GetRecord(_) | Op::GetRecordFrom(..) => true,
            Op::PutRecord(put) | Op::PutIn(_, put) | Op::PutRival(_, put) => put.is_valid(),
            Op::Lock(offer) => offer.fits(),
            Op::Drop { through, cursor } => *through <= cursor.number,
        };
        if valid { Ok(()) } else { Err(Refusal::Malformed) }
    }
}

/// What can be asked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Op {
    /// Stores items in the order given; none is stored after one that is refused. Answered by [`Reply::Sent`].
    Send(Vec<Item>),
    /// Asks which items are saved already. Answered by [`Reply::Probed`].
    Probe(Vec<ItemId>),
    /// Reads the main lane. Answered by [`Reply::Page`]s. Owner only.
    Fetch(Fetch),
    /// Reads parts by name. Answered by one [`Reply::Part`] for each, in the order asked. Owner only.
    Parts(Vec<PartRange>),
    /// Drops main-lane mail, with its parts. Answered by [`Reply::Dropped`]. Owner only.
    Drop {
        /// The number of the last item to go.
        through: u64,
        /// The reader's cursor, at or past `through`. It shows that the reader has seen this history's items.
        cursor: Cursor,
    },
    /// Keeps the number of a request that is no longer taken.
    Retired,
    /// Reads the mailbox's record. Answered by [`Reply::Record`]s.
    GetRecord(Known),
    /// Changes or renews the record, in an onion signed by the put's read key. Answered by [`Reply::RecordPut`].
    PutRecord(Box<Put>),
    /// A send to a mailbox with a record, in an onion signed by its posting key. Answered by [`Reply::Sent`].
    /// It is refused if the swarm has had a loss which its sender has not heard of.
    PostIn {
        /// The swarm's era, as far as the sender knows.
        era: Era,
        /// The record that the items were sealed for.
        record: RecordId,
        /// Whether that must be the one in force. Otherwise an ancestor with the same posting key will do.
        is_exact: bool,
        /// The [prints](swarmpost_map::book_print) of the books in its author's map. It is stale if the swarm's map has another.
        books: Option<Vec<[u8; 4]>>,
        /// As for [`Op::Send`].
        items: Vec<Item>,
    },
    /// An [`Op::PutRecord`] that is refused likewise.
    PutIn(Era, Box<Put>),
    /// An [`Op::GetRecord`] without the slots before this shelf and index, which the reader has from an answer that was cut.
    GetRecordFrom(Known, (u8, u32)),
    /// Asks what the mailbox holds of some files, before their parts are sent. Answered by [`Reply::Found`].
    Find(Vec<Sought>),
    /// A piece of a whole record that was in force before a loss, in place of a disputed one. Otherwise as [`Op::PutRecord`].
    PutRival(Receipt, Box<Put>),
    /// Merges this into the lock on a person's mailbox. Anyone may ask. Answered by [`Reply::RecordPut`], whatever came of it.
    Lock(Box<Lock>),
}

impl Op {
    /// Whether any member answers it from its own copy. All else goes to the shard's leader.
    pub fn is_read(&self) -> bool {
        matches!(self, Self::Fetch(_) | Self::Parts(_) | Self::GetRecord(_) | Self::GetRecordFrom(..))
    }

    /// Whether the onion must be signed with the mailbox's key. With a record, reads take its read key instead, and a drop
    /// its admin key.
    pub fn is_owner_only(&self) -> bool {
        matches!(self, Self::Fetch(_) | Self::Parts(_) | Self::Drop { .. })
    }
}
