//! The replies to a read that a courier carries. They come to one size, whatever waits.
//!
//! A group's read key may have changed since the read was sealed, so the member takes no proof of it. It seals the mail
//! and the padding to the key in force instead, and somebody who has been put out learns nothing of either.

use bytes::Bytes;
use rand::{CryptoRng, RngExt};
use swarmpost_base::hpke::OVERHEAD_BYTES;
use swarmpost_base::{Extras, PublicKey, SigningKey, codec};
use swarmpost_wire::mail::Reply;
use zeroize::Zeroizing;

use crate::ReplyWriter;
use crate::layer::{Cipher, Seed, TAG_BYTES};
use crate::worker::Pending;

const INFO: &[u8] = b"swarmpost onion 1 collected";
const CHUNK_BYTES: usize = 8 * 1024;
/// No less than a chunk's encoding adds to it.
const FRAMING_BYTES: usize = 8;
/// The length of what a chunk holds, and its tag.
const CHUNK_OVERHEAD_BYTES: usize = size_of::<u16>() + TAG_BYTES;
/// Less room than this is left to the last frame's padding. It holds a sealed seed.
const ROOM_MIN: usize = FRAMING_BYTES + OVERHEAD_BYTES + size_of::<Seed>();

/// The member's end: plain replies, then a sealed seed, then chunks under that seed until the frames are full.
pub struct Collector {
    /// What the frames have yet to hold.
    room: usize,
    seed: Zeroizing<Seed>,
    /// The key that the seed has been sealed to.
    reader: Option<PublicKey>,
    cipher: Cipher,
    pending: Vec<u8>,
    is_closed: bool,
    has_written: bool,
}

impl Collector {
    /// For a `writer` that is to yield full frames of so many `bytes` in all.
    pub fn new(writer: &mut ReplyWriter, bytes: usize, random: &mut impl CryptoRng) -> Self {
        let seed = Zeroizing::new(random.random());
        writer.opening_bytes = 0;
        Self {
            room: ReplyWriter::room_in(bytes),
            cipher: Cipher::for_collected(&seed),
            seed,
            reader: None,
            pending: Vec::new(),
            is_closed: false,
            has_written: false,
        }
    }

    /// Whether it has taken any reply.
    pub fn has_written(&self) -> bool {
        self.has_written
    }

    /// Whether it takes no more.
    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    /// Only padding follows.
    pub fn close(&mut self) {
        self.is_closed = true;
    }

    /// Takes a reply that anybody may have. One that does not fit, or that follows mail, closes it.
    pub fn write_plain(&mut self, writer: &mut ReplyWriter, reply: &Reply) {
        self.has_written = true;
        self.is_closed |=
            self.reader.is_some() || codec::encoded_len(reply) + FRAMING_BYTES + ROOM_MIN > self.room;
        if !self.is_closed {
            self.queue(writer, reply);
        }
    }

    /// Takes a reply for the holder of `reader` alone. One for another key than the first closes it.
    pub fn write_for(&mut self, writer: &mut ReplyWriter, reader: PublicKey, reply: &Reply, extras: &Extras) {
        self.has_written = true;
        if self.reader.is_none() && !self.is_closed {
            let sealed = reader.sealing_key().and_then(|key| key.seal(INFO, &*self.seed).ok());
            self.reader = sealed.is_some().then_some(reader);
            sealed.into_iter().for_each(|sealed| self.queue(writer, &Reply::Collected(sealed.into())));
        }
        self.is_closed |= self.reader != Some(reader);
        if self.is_closed {
            return;
        }
        let mut encoded = codec::encode(reply);
        extras.append_to(&mut encoded);
        codec::encode_onto(&encoded.len(), &mut self.pending);
        self.pending.extend(encoded);
        while self.room >= ROOM_MIN && self.pending.len() >= self.chunk_room() {
            self.write_chunk(writer);
        }
        self.is_closed = self.room < ROOM_MIN;
    }

    /// Once it is closed: pads for as long as there is credit, and then ends the stream. Returns the bytes written.
    pub fn pad(&mut self, writer: &mut ReplyWriter) -> usize {
        let before = self.room;
        while self.is_closed && self.room >= ROOM_MIN && writer.has_room() {
            self.write_chunk(writer);
        }
        if self.is_full() {
            writer.finish();
        }
        before - self.room
    }

    /// Whether the last frame may leave.
    pub fn is_full(&self) -> bool {
        self.is_closed && self.room < ROOM_MIN
    }

    fn chunk_room(&self) -> usize {
        CHUNK_BYTES.min(self.room - FRAMING_BYTES) - CHUNK_OVERHEAD_BYTES
    }

    fn write_chunk(&mut self, writer: &mut ReplyWriter) {
        let room = self.chunk_room();
        let used = self.pending.len().min(room);
        let mut chunk = Vec::with_capacity(room + CHUNK_OVERHEAD_BYTES);
        chunk.extend((used as u16).to_le_bytes());
        chunk.extend(self.pending.drain(..used));
        chunk.resize(size_of::<u16>() + room, 0);
        self.cipher.seal(&mut chunk, 0);
        self.queue(writer, &Reply::Collected(chunk.into()));
    }

    fn queue(&mut self, writer: &mut ReplyWriter, reply: &Reply) {
        let len = writer.write(reply);
        self.room -= codec::encoded_len(&len) + len;
    }
}

/// The replies in a stream's [`Reply::Collected`] chunks. There are none unless they were sealed to `reader`.
pub fn open_collected(reader: &SigningKey, chunks: &[Bytes]) -> Vec<(Reply, Extras)> {
    let seed = chunks.first().and_then(|sealed| reader.opening_key().open(INFO, sealed).ok());
    let Some(seed) = seed.and_then(|seed| Seed::try_from(seed).ok()) else { return Vec::new() };
    let (mut cipher, mut pending) = (Cipher::for_collected(&seed), Pending::default());
    let replies = chunks[1..].iter().map_while(|chunk| {
        let mut chunk = chunk.to_vec();
        let (used, rest) = cipher.open(&mut chunk)?.split_first_chunk()?;
        pending.add(rest.get(..u16::from_le_bytes(*used).into())?).ok()
    });
    replies.flatten().collect()
}
