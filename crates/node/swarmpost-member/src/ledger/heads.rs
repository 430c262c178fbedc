//! Files of heads, sorted by mailbox, so that one read yields a hundred that lie far apart in the log.
//!
//! Each of a ledger's batches writes one. It is only a copy: a head that fails its checksum is read from the log.

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, MessageId, codec};
use swarmpost_wire::mail::{Item, ItemKind};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::Slot;
use super::keys::Generation;

/// An ID, a count of parts, and a checksum.
const OVERHEAD_BYTES: u64 = 16 + 2 + 8;
/// A key, and three numbers of any size.
const WHOSE_BYTES_MAX: usize = 32 + 3 * 10;

/// Where the copy of a head starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeadCopy {
    /// The log index of the file's newest head.
    pub file: u64,
    pub offset: u64,
}

impl HeadCopy {
    /// Where the next starts, if this is of the head in `slot`.
    pub fn after(self, slot: &Slot) -> Self {
        Self { offset: self.offset + OVERHEAD_BYTES + u64::from(slot.bytes), ..self }
    }
}

pub fn file_name(generation: Generation, file: u64) -> String {
    format!("{}-{file}.heads", generation.0)
}

pub fn parse_file_name(name: &str) -> Option<(Generation, u64)> {
    let (generation, file) = name.strip_suffix(".heads")?.split_once('-')?;
    Some((Generation(generation.parse().ok()?), file.parse().ok()?))
}

/// It covers whose head it is, so no other file's bytes can pass for it.
fn checksum(mailbox: &MailboxId, number: u64, slot: &Slot, record: &[u8]) -> u64 {
    let mut room = [0; WHOSE_BYTES_MAX];
    let whose = codec::encode_into(&(mailbox, number, slot.index, slot.tag), &mut room);
    xxh3_64_with_seed(record, xxh3_64(whose))
}

/// Adds the head's record to `file`.
pub fn encode(mailbox: &MailboxId, number: u64, slot: &Slot, head: &Item, file: &mut Vec<u8>) {
    let start = file.len();
    file.put_slice(&head.id.0);
    file.put_u16_le(if let ItemKind::Head { parts } = head.kind { parts } else { 0 });
    file.put_slice(&head.body);
    let sum = checksum(mailbox, number, slot, &file[start..]);
    file.put_u64_le(sum);
}

/// The head at `offset`, if it is intact and the one in `slot`. Its body shares `read`.
pub fn decode(mailbox: &MailboxId, number: u64, slot: &Slot, read: &Bytes, offset: usize) -> Option<Item> {
    let (record, sum) =
        read.get(offset..)?.get(..OVERHEAD_BYTES as usize + slot.bytes as usize)?.split_last_chunk()?;
    let (&id, mut rest) = record.split_first_chunk()?;
    let kind = ItemKind::Head { parts: rest.get_u16_le() };
    (checksum(mailbox, number, slot, record) == u64::from_le_bytes(*sum)).then(|| Item {
        id: MessageId(id),
        kind,
        body: read.slice_ref(rest),
    })
}
