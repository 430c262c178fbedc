//! What a shard notes beside each record. It goes to the mirrors with the record, and comes back with it after a loss.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, ShardId, codec};
use swarmpost_wire::held::Held;
use swarmpost_wire::keeping::{Age, Keeping, Receipt};
use swarmpost_wire::mail::Era;

use crate::clock::ShardTime;

const VERSION: u8 = 1;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    pub order: Order,
    pub written: ShardTime,
    pub receipt: Receipt,
    pub receipt_key: [u8; 32],
    /// The note's own era, if the record lacked nothing then.
    pub whole_in: Option<Era>,
    /// One of these has the next note before that counts as mirrored.
    pub mirrors: Vec<Mirror>,
    /// The mirrors of the note before, until one of them has heard that others have taken their place.
    pub former: Vec<Mirror>,
    /// The [`keys`] of the last record that was mirrored.
    pub mirrored_keys: [u8; 16],
}

/// Which of two notes is the later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Order {
    pub age: Age,
    pub serial: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mirror {
    pub shard: ShardId,
    /// While its log has this history, it has lost nothing. One in the record's own swarm can show no such thing.
    pub history: Option<u64>,
}

impl Note {
    pub fn of(held: &Held) -> Option<Self> {
        codec::decode_versioned(VERSION, held.note()?).ok()
    }

    pub fn encode(&self) -> Bytes {
        codec::encode_versioned(VERSION, self).into()
    }

    /// The shards that are to have it.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.mirrors.iter().chain(&self.former).map(|mirror| mirror.shard)
    }
}

/// What readers are told of the note.
pub fn keeping(mailbox: &MailboxId, held: &Held) -> Option<Keeping> {
    let note = Note::of(held)?;
    let awaits_mirror = note.mirrored_keys != keys(mailbox, held);
    Some(Keeping { receipt: note.receipt, whole_in: note.whole_in, awaits_mirror })
}

/// The same for a shard in its present `age`. A note from before a loss does not say that the record is whole since.
pub fn keeping_in(age: Age, mailbox: &MailboxId, held: &Held) -> Option<Keeping> {
    let is_current = Note::of(held)?.order.age >= age;
    keeping(mailbox, held).map(|it| Keeping { whole_in: it.whole_in.filter(|_| is_current), ..it })
}

/// The [`keys`] that count as mirrored before any are. Only a lock can shut somebody out by its first record.
pub fn first_keys(mailbox: &MailboxId, held: &Held) -> [u8; 16] {
    match held.lock().is_some_and(|lock| lock.shuts_out()) {
        true => keys(mailbox, &Held::default()),
        false => keys(mailbox, held),
    }
}

/// A hash of all that changes when a record shuts somebody out.
pub fn keys(mailbox: &MailboxId, held: &Held) -> [u8; 16] {
    let poster = held.record().map(|signed| signed.record.poster);
    let keys = (held.admin(mailbox), held.reader(mailbox), poster, held.leave_notes().len());
    *blake3::hash(&codec::encode(&keys)).as_bytes().first_chunk().expect("a hash has 32 bytes")
}
