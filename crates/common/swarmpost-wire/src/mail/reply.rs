//! What a member answers.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::{MessageId, WallTime, codec};

use super::{Cursor, Found, Item, LossMark, Marks, ROOM, Range, Refusal, Room, Tag, Unmarked};
#[cfg(doc)]
use super::{MARKED, Span};
use crate::record::RecordPage;

/// One message in the stream that answers a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// How a send ended.
    Sent {
        /// This many items, from the first, are fsynced on three members or more.
        saved: u16,
        /// What became of the others, if there are any.
        rest: Option<NotSaved>,
    },
    /// For each item asked about, whether it is saved. `false` says nothing about a send still under way.
    Probed(Vec<bool>),
    /// Mail.
    Page(Page),
    /// One part.
    Part {
        /// Its message.
        id: MessageId,
        /// Its place.
        index: u16,
        /// `None` if it has expired or was never stored, judged after a fresh read index.
        body: Option<Bytes>,
    },
    /// The drop is committed.
    Dropped,
    /// The request was not carried out, or the stream cannot go on. For a send it means certainly not stored.
    Declined(Refusal),
    /// The mailbox's record, or some of its slots.
    Record(Box<RecordPage>),
    /// The put is committed.
    RecordPut,
    /// For each head that was sought, the one that is saved and has not expired, if any.
    Found(Vec<Option<Found>>),
    /// For [`MARKED`]. It comes before the last page behind the newest, or is the only answer to [`Span::Before`].
    Marks(Marks),
    /// A page whose marks the reader has.
    Unmarked(Box<Unmarked>),
    /// For [`crate::courier::COLLECT`]: some of the replies and padding that only the read key in force opens.
    Collected(Bytes),
}

impl Reply {
    /// Gives a page what the `extras` that came with it say of its items.
    pub fn date(&mut self, extras: &swarmpost_base::Extras) {
        let (count, page) = match self {
            Self::Page(page) => (page.items.len(), page),
            Self::Unmarked(unmarked) => (unmarked.items.len(), &mut unmarked.page),
            _ => return,
        };
        if let Some(steps) = extras.get(crate::dates::SAVED_AT).filter(|steps| steps.len() == count) {
            page.set_steps(&steps);
        }
        page.handed_over = extras.get(crate::dates::HANDED_OVER).unwrap_or_default();
        page.handed_over.truncate(count);
        page.room = extras.get(ROOM).unwrap_or_default();
    }

    /// If `encoded` is the start of a [`Reply::Part`] with a body: which part it is, and its body so far.
    pub fn part_so_far(encoded: &[u8]) -> Option<(MessageId, u16, &[u8])> {
        const PART_VARIANT: u32 = 3;
        match codec::decode_prefix::<(u32, MessageId, u16, Option<usize>)>(encoded) {
            Ok(((PART_VARIANT, id, index, Some(len)), rest)) => {
                Some((id, index, &rest[..len.min(rest.len())]))
            }
            _ => None,
        }
    }
}

/// The two outcomes besides saved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NotSaved {
    /// Certainly not stored by this request. The reason is that of the first such item.
    Refused(Refusal),
    /// May or may not be stored: send the same IDs again.
    Unknown,
}

/// A run of consecutive items.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// The number just before what this page covers. Only a stream that starts with the newest may have that past the cursor.
    pub after: u64,
    /// How many items, next after `after`, the owner has dropped.
    pub dropped: u64,
    /// How many items, between those and the first one here, have expired.
    pub expired: u64,
    /// The items, in the swarm's order.
    pub items: Vec<Item>,
    /// The tag of the cursor after this page.
    pub tag: Tag,
    /// How many more of those asked for the member holds, for progress bars.
    pub remaining: u64,
    /// Whether the page claims, on a fresh read index, that no item comes after it.
    pub end: bool,
    /// If this differs from the mark that the reader saw last, mail may have been given up in between.
    pub loss: Option<LossMark>,
    /// The first item has waited at least this long. Zero on an empty page.
    pub age_seconds: u32,
    /// Seconds until the first item may expire, so that a reader can warn of it. Zero on an empty page.
    pub expires_in_seconds: u32,
    /// What more the mailbox takes. It travels as [`ROOM`].
    #[serde(skip)]
    pub room: Room,
    /// When each item was saved, or nothing if the member does not say. It travels as [`crate::dates::SAVED_AT`].
    #[serde(skip)]
    pub saved_at: Vec<WallTime>,
    /// The numbers of the items that a member has brought back after a loss. It travels as [`crate::dates::HANDED_OVER`].
    #[serde(skip)]
    pub handed_over: Vec<u64>,
}

impl Page {
    /// How many items between `after` and the first one here are gone.
    pub fn gone(&self) -> u64 {
        self.dropped.saturating_add(self.expired)
    }

    /// The cursor number after this page.
    pub fn next(&self) -> u64 {
        self.after.saturating_add(self.gone()).saturating_add(self.items.len() as u64)
    }

    /// All that it covers.
    pub fn range(&self) -> Range {
        Range { after: self.after, through: self.cursor() }
    }

    /// The cursor after this page, for a reader that has all before it.
    pub fn cursor(&self) -> Cursor {
        Cursor { number: self.next(), tag: self.tag }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_part_that_is_cut_short_gives_its_name_and_what_came() {
        let id = MessageId([7; 16]);
        let part = |body| codec::encode(&Reply::Part { id, index: 300, body });
        let whole = part(Some(Bytes::from_static(b"abcdef")));
        assert_eq!(Reply::part_so_far(&whole[..whole.len() - 2]), Some((id, 300, &b"abcd"[..])));
        assert_eq!(Reply::part_so_far(&whole[..10]), None);
        assert_eq!(Reply::part_so_far(&part(None)), None);
        assert_eq!(Reply::part_so_far(&codec::encode(&Reply::Probed(vec![true; 99]))), None);
    }
}
