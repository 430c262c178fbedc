//! What the leaders of a shard and of its mirror say to each other. The shard asks, and the mirror only answers.

use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, NodeId, ShardId, codec};
use swarmpost_wire::held::Held;
use swarmpost_wire::record::{Known, Put, RecordId, Shelves};

use crate::note::Note;

/// So many pages fit one put.
const PAGES_PER_PIECE: usize = 3;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Letter {
    pub from: ShardId,
    pub to: ShardId,
    /// An answer has its question's.
    pub ticket: u64,
    pub body: Body,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body {
    Question(Question),
    Answer(Answer),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Question {
    /// Which of the asker's records it has, after this one.
    List(Option<MailboxId>),
    Give(Transfer),
    Take(Box<Piece>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Listed {
        history: u64,
        copies: Vec<(MailboxId, Summary)>,
        is_all: bool,
    },
    Given(Box<Piece>),
    Taken,
    /// The piece does not fit what the mirror has.
    Mismatch,
    /// It will not take this record, though it may take others.
    Refused,
    /// This node cannot answer now. That one may.
    Elsewhere(Option<NodeId>),
}

impl Letter {
    pub fn answer(&self, answer: Answer) -> Self {
        Self { from: self.to, to: self.from, ticket: self.ticket, body: Body::Answer(answer) }
    }
}

/// What one shard has of a record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub id: RecordId,
    pub lacking: Shelves,
    pub note: Note,
}

impl Summary {
    pub fn of(held: &Held) -> Option<Self> {
        Some(Self { id: held.id(), lacking: held.lacking(), note: Note::of(held)? })
    }
}

/// How far the copying of one record has got, in either direction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transfer {
    pub mailbox: MailboxId,
    record: RecordId,
    /// The receiver has what was written up to this record.
    pub since: u32,
    piece: u16,
    /// The shelf and index at which the next piece starts.
    next: (u8, u32),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub transfer: Transfer,
    pub put: Put,
    /// What the last piece must bring about.
    pub summary: Summary,
}

impl Transfer {
    pub fn new(mailbox: MailboxId, record: RecordId, since: u32) -> Self {
        Self { mailbox, record, since, piece: 0, next: (0, 0) }
    }

    /// The same record from the start, for a receiver that has nothing to build on.
    pub fn whole(self) -> Self {
        Self::new(self.mailbox, self.record, 0)
    }

    /// The next piece, if `held` is the record that is being copied.
    pub fn piece(self, held: &Held) -> Option<Box<Piece>> {
        let summary = Summary::of(held).filter(|summary| summary.id == self.record)?;
        let known = Known { id: RecordId { number: self.since, ..self.record }, shelves: Shelves::ALL };
        let pages = Vec::from_iter(held.pages(&known, 0).starting_at(self.next).take(PAGES_PER_PIECE));
        let name = blake3::hash(&codec::encode(&(self.record, self.since, held.lacking())));
        let put = Put {
            record: held.record()?.clone(),
            successions: Vec::new(),
            upload: *name.as_bytes().first_chunk()?,
            piece: self.piece,
            last: pages.last()?.end,
            slots: pages.into_iter().flat_map(|page| page.slots).collect(),
        };
        Some(Box::new(Piece { transfer: self, put, summary }))
    }
}

impl Piece {
    /// What is left after it.
    pub fn rest(&self) -> Option<Transfer> {
        let slot = self.put.slots.last().filter(|_| !self.put.last)?;
        let (piece, next) = (self.put.piece.checked_add(1)?, (slot.shelf, slot.index.checked_add(1)?));
        Some(Transfer { piece, next, ..self.transfer })
    }
}
