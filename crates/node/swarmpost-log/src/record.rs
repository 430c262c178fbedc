//! The records that segments and patches are made of.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};
use swarmpost_base::codec;

use crate::{Entry, terms::Run};

pub const HEADER_BYTES: usize = 30;
const ENTRY_TAG: u8 = b'E';
const STATE_TAG: u8 = b'S';

/// A place in a log's byte stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub segment: u64,
    pub offset: u32,
}

/// Opens a segment or closes a batch. The last one in a segment describes all of it, so earlier ones may be lost.
#[derive(Debug, Serialize, Deserialize)]
pub struct State {
    pub term: u64,
    pub vote: u64,
    pub commit: u64,
    /// Present in an opening, and from the batch that changes it to the end of that segment.
    pub extra: Option<Bytes>,
    pub last_index: u64,
    /// The terms of the whole log in an opening, and otherwise of this segment and the entry before it.
    pub terms: Vec<Run>,
    /// Everything before this was durable when the record was written, so a bad record there is not a torn write.
    pub synced: Position,
    pub follows: Follows,
}

/// What must be on disk before a state for that state to count.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Follows {
    /// The state opens a segment, and the one before ended here.
    Segment(Position),
    /// The state closes a batch whose entries' header checksums have this sum. An abandoned write's entries would not.
    Batch(u32),
}

/// What a header checksum is bound to, so that a message's body can never pass for a record.
#[derive(Clone, Copy, Debug)]
pub struct Seal {
    pub salt: u32,
    pub at: Position,
}

impl Seal {
    pub fn after(mut self, bytes: usize) -> Self {
        self.at.offset += bytes as u32;
        self
    }

    fn checksum(self, fields: &[u8]) -> u32 {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.salt);
        hasher.update(&self.at.segment.to_le_bytes());
        hasher.update(&self.at.offset.to_le_bytes());
        hasher.update(fields);
        hasher.finalize()
    }
}

/// A record's header, verified.
#[derive(Clone, Copy, Debug)]
pub struct Header {
    pub checksum: u32,
    tag: u8,
    kind: u8,
    pub index: u64,
    term: u64,
    body_bytes: u32,
    body_checksum: u32,
}

impl Header {
    /// The header at the front of `bytes`, if there is one.
    pub fn read(seal: Seal, bytes: &[u8]) -> Option<Self> {
        let (checksum, mut fields) = bytes.get(..HEADER_BYTES)?.split_first_chunk()?;
        let checksum = u32::from_le_bytes(*checksum);
        (matches!(fields[0], ENTRY_TAG | STATE_TAG) && seal.checksum(fields) == checksum).then(|| Self {
            checksum,
            tag: fields.get_u8(),
            kind: fields.get_u8(),
            index: fields.get_u64_le(),
            term: fields.get_u64_le(),
            body_bytes: fields.get_u32_le(),
            body_checksum: fields.get_u32_le(),
        })
    }

    pub fn record_bytes(&self) -> usize {
        HEADER_BYTES + self.body_bytes as usize
    }

    pub fn is_entry(&self) -> bool {
        self.tag == ENTRY_TAG
    }

    /// Where the body is in `record`, if it is intact.
    pub fn body(&self, record: &[u8]) -> Option<Range<usize>> {
        let range = HEADER_BYTES..self.record_bytes();
        (crc32fast::hash(record.get(range.clone())?) == self.body_checksum).then_some(range)
    }
}

/// The entry at the front of `record`, if it is intact.
pub fn read_entry(seal: Seal, record: &Bytes) -> Option<Entry> {
    let header = Header::read(seal, record).filter(Header::is_entry)?;
    let data = record.slice(header.body(record)?);
    Some(Entry { index: header.index, term: header.term, kind: header.kind, data })
}

/// Adds an entry to `bytes`, which will be written at `start`, and returns its header's checksum.
pub fn write_entry(start: Seal, entry: &Entry, bytes: &mut Vec<u8>) -> u32 {
    write(start, [ENTRY_TAG, entry.kind], [entry.index, entry.term], &entry.data, bytes)
}

/// Adds a state to `bytes`, which will be written at `start`.
pub fn write_state(start: Seal, state: &State, bytes: &mut Vec<u8>) {
    write(start, [STATE_TAG, 0], [0, 0], &codec::encode(state), bytes);
}

fn write(
    start: Seal,
    tag_and_kind: [u8; 2],
    [index, term]: [u64; 2],
    body: &[u8],
    bytes: &mut Vec<u8>,
) -> u32 {
    let mut fields = [0; HEADER_BYTES - 4];
    let mut rest = &mut fields[..];
    rest.put_slice(&tag_and_kind);
    rest.put_u64_le(index);
    rest.put_u64_le(term);
    rest.put_u32_le(body.len() as u32);
    rest.put_u32_le(crc32fast::hash(body));
    let checksum = start.after(bytes.len()).checksum(&fields);
    bytes.put_u32_le(checksum);
    bytes.put_slice(&fields);
    bytes.put_slice(body);
    checksum
}

/// Puts a checksum after `bytes`.
pub fn with_checksum(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.put_u32_le(crc32fast::hash(&bytes));
    bytes
}

/// What [`with_checksum`] was given, if it is intact.
pub fn without_checksum(bytes: &[u8]) -> Option<&[u8]> {
    let (body, checksum) = bytes.split_last_chunk()?;
    (!body.is_empty() && crc32fast::hash(body) == u32::from_le_bytes(*checksum)).then_some(body)
}
