//! A mailbox's record: a small signed statement of who may read and post, with slots of opaque data.
//!
//! The swarm orders a mailbox's records, and takes only one that descends from the record in force. A group keeps its
//! keys in one, and a worker the list of their groups. [`crate::held`] has the rules by which a record changes.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, PublicKey, Signature, SigningKey, codec};

use crate::keeping::Keeping;

/// Slots stand on this many shelves. A reader asks for whole shelves, and so does not show which slot it needs.
pub const SHELVES: u8 = 68;
/// The shelf whose slot `n` is the [`ShelfSum`] of shelf `n`. [`Record::sums`] is its own hash.
pub const SUMS: u8 = 0;
/// The shelf whose slot `n` starts with the [`RecordId::tag`] of this record's ancestor `n`. Anything may follow.
pub const HISTORY: u8 = 1;
/// The shelf whose slots, from 0, are the [`Succession`]s that lead from the mailbox's key to the admin key.
pub const SUCCESSIONS: u8 = 2;
/// The shelf and slot of a group's bridge: the [`Succession`]s of a lost line that an admin has merged.
pub const BRIDGE: (u8, u32) = (3, 0);
/// No record has this shelf. The last page of an answer ends with a slot on it, in which the swarm lists [`Turn`]s.
/// A request that starts at index `n` of it is answered with the turns from record `n` back.
pub const TURNS: u8 = SHELVES;
/// Nor has any record this one. A member keeps its own note there, and a last page has its [`Keeping`] there.
pub const KEEPING: u8 = SHELVES + 1;
/// Nor this one. A last page has the network's time there, if its request had [`crate::dates::WANTS_TIME`].
pub const CLOCK: u8 = SHELVES + 2;
/// The most turns in one answer.
pub const TURNS_MAX: usize = 64;
/// The longest slot, and the longest body with its extras.
pub const SLOT_BYTES_MAX: usize = 8 * 1024;
/// What a slot counts for beyond its data.
pub const SLOT_OVERHEAD_BYTES: usize = 12;
/// The most that one mailbox's slots count for, and likewise one upload's. A [carried](crate::overruled) record counts apart.
pub const RECORD_BYTES_MAX: usize = 16 * 1024 * 1024;
/// The most that the slots of one [`Put`] count for.
pub const PUT_BYTES_MAX: usize = 32 * 1024;
/// The most that the slots of one [`RecordPage`] count for, unless it has just one.
pub const PAGE_BYTES_MAX: usize = 8 * 1024;
/// The most times that one record's admin key changes.
pub const SUCCESSIONS_MAX: usize = 1000;
/// How long a record outlives the last [`Put`] that was taken, by the shard's clock.
pub const LEASE: Duration = Duration::from_hours(400 * 24);
/// The type of the extra that marks a group's record on which every release since has put its [leave notes](SignedRecord::with_leave_note).
pub const TAKES_LEAVE_NOTES: u8 = 2;
/// The type of the extra that marks an organisation's book. The map names each, so that every poster can read whom it has revoked.
/// Its value may be the [`crate::keeping::Age`] in which the registrar has put back all that a loss took.
pub const IS_BOOK: u8 = 4;
/// The most leave notes on one admin's record.
pub const LEAVE_NOTES_MAX: usize = 32;

const LEAVE_NOTE: u8 = 3;
const LEAVE_NOTES_BYTES_MAX: usize = 48 * 1024;
const RECORD_PURPOSE: &str = "swarmpost 2 record";
const SUCCESSION_PURPOSE: &str = "swarmpost 2 record succession";

/// Names one record of a mailbox. The default, number 0, stands for no record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecordId {
    /// Counts from 1.
    pub number: u32,
    /// The start of its hash, which tells it from another of that number.
    pub tag: [u8; 16],
}

/// What an admin signs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// One more than its parent's.
    pub number: u32,
    /// The key that may fetch, in place of the mailbox's own.
    pub reader: PublicKey,
    /// The key that must sign every send. All posters share it, so it names none. Without one, anyone may send.
    pub poster: Option<PublicKey>,
    /// The hash of the shelf [`SUMS`], and so of every slot.
    pub sums: [u8; 32],
    /// Means nothing to the swarm.
    pub body: Bytes,
    /// Typed additions. A swarm keeps those that it does not know, and passes over them.
    pub extras: Vec<(u8, Bytes)>,
}

/// A record, with the signature of the admin key that its shelf [`SUCCESSIONS`] ends in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedRecord {
    /// The record.
    pub record: Record,
    signature: Signature,
}

impl SignedRecord {
    /// Signs `record` for one mailbox.
    pub fn new(mailbox: &MailboxId, record: Record, admin: &SigningKey) -> Self {
        Self { signature: admin.sign(RECORD_PURPOSE, &codec::encode(&(mailbox, &record))), record }
    }

    pub(crate) fn unsigned(record: Record) -> Self {
        Self { record, signature: Signature([[0; 32]; 2]) }
    }

    /// Its name.
    pub fn id(&self) -> RecordId {
        let hash = blake3::derive_key(RECORD_PURPOSE, &codec::encode(&self.record));
        RecordId { number: self.record.number, tag: *hash.first_chunk().expect("a hash has 32 bytes") }
    }

    /// Whether it has an extra of this type.
    pub fn has_extra(&self, kind: u8) -> bool {
        self.record.extras.iter().any(|(one, _)| *one == kind)
    }

    /// See [`IS_BOOK`].
    pub fn book_whole_in(&self) -> Option<crate::keeping::Age> {
        codec::decode(&self.record.extras.iter().find(|(kind, _)| *kind == IS_BOOK)?.1).ok()
    }

    /// The next record, which differs only by a **leave note**: data that any reader may add, and that no admin has signed.
    /// Posts must name it, as if the keys had changed. `None` if this record takes no such leave note.
    pub fn with_leave_note(&self, data: Bytes) -> Option<Self> {
        let mut next = self.clone();
        next.record.number = next.record.number.checked_add(1)?;
        next.record.extras.push((LEAVE_NOTE, data));
        next.fits().then_some(next)
    }

    /// Its leave notes in order, each with the record that it was added to.
    pub fn leave_notes(&self) -> Vec<(RecordId, Bytes)> {
        let count = self.note_extras().len().min(LEAVE_NOTES_MAX);
        let extras = &self.record.extras;
        (1..=count)
            .rev()
            .map(|back| (self.before(back).id(), extras[extras.len() - back].1.clone()))
            .collect()
    }

    pub(crate) fn has_leave_notes(&self) -> bool {
        !self.note_extras().is_empty()
    }

    pub(crate) fn is_signed_by(&self, mailbox: &MailboxId, admin: &PublicKey) -> bool {
        let signed = codec::encode(&(mailbox, self.before(self.note_extras().len()).record));
        self.fits() && admin.verify(RECORD_PURPOSE, &signed, &self.signature).is_ok()
    }

    fn note_extras(&self) -> &[(u8, Bytes)] {
        let extras = &self.record.extras;
        &extras[extras.iter().rposition(|(kind, _)| *kind != LEAVE_NOTE).map_or(0, |last| last + 1)..]
    }

    /// The record as it was without its last `notes`.
    fn before(&self, notes: usize) -> Self {
        let mut earlier = self.clone();
        earlier.record.extras.truncate(self.record.extras.len() - notes);
        earlier.record.number = self.record.number.saturating_sub(notes as u32);
        earlier
    }

    fn fits(&self) -> bool {
        let (Record { number, body, extras, .. }, notes) = (&self.record, self.note_extras());
        *number as usize > notes.len()
            && body.len() + codec::encoded_len(&extras[..extras.len() - notes.len()]) <= SLOT_BYTES_MAX
            && notes.len() <= LEAVE_NOTES_MAX
            && codec::encoded_len(notes) <= LEAVE_NOTES_BYTES_MAX
    }
}

/// One piece of a record's data.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    /// Below [`SHELVES`].
    pub shelf: u8,
    /// Its place on the shelf.
    pub index: u32,
    /// The number of the record that last wrote it.
    pub written: u32,
    /// At most [`SLOT_BYTES_MAX`].
    pub data: Bytes,
}

impl Slot {
    /// What it counts for against the limits.
    pub fn bytes(&self) -> usize {
        self.data.len() + SLOT_OVERHEAD_BYTES
    }
}

/// What a shelf must hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShelfSum {
    /// Slots below this index are deleted. No others ever are.
    pub first: u32,
    /// The hash of the rest.
    pub hash: [u8; 32],
}

/// One admin key's word that another takes its place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Succession {
    /// The new key.
    pub key: PublicKey,
    signature: Signature,
}

impl Succession {
    /// Hands a mailbox's record from `old` to `key`.
    pub fn new(mailbox: &MailboxId, old: &SigningKey, key: PublicKey) -> Self {
        Self { key, signature: old.sign(SUCCESSION_PURPOSE, &codec::encode(&(mailbox, key))) }
    }

    /// Whether the admin key `old` said so.
    pub fn is_signed_by(&self, mailbox: &MailboxId, old: &PublicKey) -> bool {
        old.verify(SUCCESSION_PURPOSE, &codec::encode(&(mailbox, self.key)), &self.signature).is_ok()
    }
}

/// A set of shelves, one bit each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shelves(pub u128);

impl Shelves {
    /// Every shelf.
    pub const ALL: Self = Self((1 << SHELVES) - 1);
    /// Those without which a record cannot be checked.
    pub const OWN: Self = Self(1 << SUMS | 1 << HISTORY | 1 << SUCCESSIONS);

    /// Whether `shelf` is one of them.
    pub fn contains(self, shelf: u8) -> bool {
        shelf < SHELVES && self.0 >> shelf & 1 == 1
    }

    /// Whether any is also in `other`.
    pub fn meets(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }

    /// These and `shelf`, which is below [`SHELVES`].
    pub fn with(self, shelf: u8) -> Self {
        Self(self.0 | 1 << shelf)
    }
}

/// What a reader has of a record, and wants. It is the whole of a `GetRecord`, which anyone may ask, and part of a
/// `Fetch`.
///
/// `GetRecord` is answered, on a fresh read index, by [`crate::held::Held::pages`]. So is a `Fetch` that is not
/// [`crate::held::Held::is_current`], whoever signed it, and its stream then ends with no mail. An open stream is
/// judged again as each record is applied, before any later item.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Known {
    /// The record held. Only slots written after its number are sent.
    pub id: RecordId,
    /// The shelves wanted.
    pub shelves: Shelves,
}

/// Part of the answer to a [`Known`]. All pages of one answer come from one state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordPage {
    /// On the first page, if the mailbox has a record.
    pub record: Option<SignedRecord>,
    /// Shelves that the swarm lost and has not been given back. None of their slots are sent.
    pub lacking: Shelves,
    /// The number of the record that was in force when the oldest head now in the mailbox was stored, or of the one in
    /// force if there is no head. It may be too low, and never too high.
    pub oldest: u32,
    /// In order of shelf and index.
    pub slots: Vec<Slot>,
    /// Whether it is the last.
    pub end: bool,
}

impl RecordPage {
    /// The latest turns, back to that of the record which the reader named.
    pub fn turns(&self) -> Vec<Turn> {
        let slot = self.slots.last().filter(|slot| slot.shelf == TURNS);
        slot.and_then(|slot| codec::decode(&slot.data).ok()).unwrap_or_default()
    }

    /// What the swarm says of the record, if this is the last page and the swarm has had time to look at it.
    pub fn keeping(&self) -> Option<Keeping> {
        codec::decode(&self.slots.iter().rfind(|slot| slot.shelf == KEEPING)?.data).ok()
    }

    /// See [`CLOCK`].
    pub fn time(&self) -> Option<swarmpost_base::WallTime> {
        codec::decode(&self.slots.iter().rfind(|slot| slot.shelf == CLOCK)?.data).ok()
    }

    /// The record of its earliest turn, if there may be earlier ones that it had no room for.
    pub fn turns_cut_at(&self) -> Option<u32> {
        self.turns().get(TURNS_MAX - 1).map(|turn| turn.record)
    }

    pub(crate) fn add(&mut self, shelf: u8, value: &impl Serialize) {
        self.slots.push(Slot { shelf, index: 0, written: 0, data: codec::encode(value).into() });
    }
}

/// Where in a mailbox a record came into force.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Turn {
    /// The record's number.
    pub record: u32,
    /// The first head that was, or will be, stored under that record or a later one.
    pub first: u64,
}

/// The whole of a `PutRecord`: one piece of an upload, whose last piece brings its record into force.
///
/// The same operation changes a record, puts back one that the swarm lost, fills its lacking shelves, and renews its
/// lease. Its onion is signed by the record's [`Record::reader`].
/// It is answered, once committed, by `RecordPut` or by a refusal from [`crate::held::Held::check`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Put {
    /// The record.
    pub record: SignedRecord,
    /// Those that lead from the admin key in force to the record's. At most [`SUCCESSIONS_MAX`].
    pub successions: Vec<Succession>,
    /// The same for all pieces of one upload, and for no other.
    pub upload: [u8; 16],
    /// Counts from 0. Each is sent once the one before is answered.
    pub piece: u16,
    /// Whether it is the last piece.
    pub last: bool,
    /// At most [`PUT_BYTES_MAX`].
    pub slots: Vec<Slot>,
}

impl Put {
    /// The puts that carry `record`, in order.
    pub fn pieces(record: &SignedRecord, successions: Vec<Succession>, slots: Vec<Slot>) -> Vec<Self> {
        let hash = blake3::derive_key("swarmpost 2 record upload", &codec::encode(&(record, &slots)));
        let upload = *hash.first_chunk().expect("a hash has 32 bytes");
        let batches = batches(slots, PUT_BYTES_MAX);
        let count = batches.len();
        let piece = |(piece, slots): (usize, Vec<Slot>)| {
            let (record, successions) = (record.clone(), successions.clone());
            Self { record, successions, upload, piece: piece as u16, last: piece + 1 == count, slots }
        };
        batches.into_iter().enumerate().map(piece).collect()
    }

    /// Whether it is within the limits. This needs nothing of the mailbox.
    pub fn is_valid(&self) -> bool {
        let number = self.record.record.number;
        let fits = |slot: &Slot| {
            slot.shelf < SHELVES
                && slot.data.len() <= SLOT_BYTES_MAX
                && slot.written <= number
                && (slot.shelf != SUCCESSIONS || (slot.index as usize) < SUCCESSIONS_MAX)
        };
        self.record.fits()
            && self.successions.len() <= SUCCESSIONS_MAX
            && self.slots.iter().all(fits)
            // A piece is kept until the last comes, and counts only by its slots.
            && (self.last || !self.slots.is_empty())
            && self.slots.iter().map(Slot::bytes).sum::<usize>() <= PUT_BYTES_MAX
    }
}

/// Cuts `slots` into runs that count for at most `bytes_max`, or hold one slot. There is always one run at least.
fn batches(slots: impl IntoIterator<Item = Slot>, bytes_max: usize) -> Vec<Vec<Slot>> {
    let (mut full, mut run, mut bytes) = (Vec::new(), Vec::new(), 0);
    for slot in slots {
        if bytes + slot.bytes() > bytes_max && !run.is_empty() {
            full.push(std::mem::take(&mut run));
            bytes = 0;
        }
        bytes += slot.bytes();
        run.push(slot);
    }
    full.push(run);
    full
}
