//! The parts of a large message, and the manifest in its head that describes them.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::crypto::{Cipher, TAG_BYTES};
use swarmpost_base::limits::{MESSAGE_BYTES_MAX, PART_BYTES_MAX};
use swarmpost_pack::{Codec, RATIO_MAX, with_sketch};

use crate::{Message, OpenError, sketch};

/// The plaintext in every part but the last.
pub const PART_PLAIN_BYTES: usize = PART_BYTES_MAX - TAG_BYTES;

/// What a head says of its parts. Their plaintext is the text, if the head had no room for it, then the data,
/// and may be packed.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The plaintext's length.
    pub bytes: u32,
    /// How much of it is text, once it is unpacked.
    pub text_bytes: u32,
    /// The plaintext's BLAKE3 hash.
    pub digest: [u8; 32],
    /// The key that seals them.
    pub key: [u8; 16],
    /// Present if the plaintext is packed.
    pub packing: Option<Packing>,
}

/// How a message's parts are packed, and what they unpack to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Packing {
    /// The codec's number.
    pub codec: u8,
    /// The length.
    pub bytes: u32,
    /// The BLAKE3 hash.
    pub digest: [u8; 32],
}

impl Manifest {
    /// Cuts `plaintext` into sealed parts.
    pub(crate) fn seal(&self, plaintext: &[u8]) -> Vec<Bytes> {
        let cipher = self.cipher();
        let parts = (0..).zip(plaintext.chunks(PART_PLAIN_BYTES)).map(|(index, chunk)| {
            let sealed_bytes = self.sealed_part_bytes(index);
            let mut padded = Vec::with_capacity(sealed_bytes);
            padded.extend_from_slice(chunk);
            padded.resize(sealed_bytes - TAG_BYTES, 0);
            cipher.seal(nonce(index), &[], padded).into()
        });
        parts.collect()
    }

    /// The same parts again, from the message that they were made of, unless this release would pack it otherwise.
    pub fn seal_again(&self, message: &Message) -> Option<Vec<Bytes>> {
        let mut plaintext = message.for_parts(self.text_bytes > 0);
        if let Some(packing) = self.packing {
            plaintext = Codec::numbered(packing.codec)?.pack(&plaintext)?.into();
            if packing.codec == Codec::Lepton as u8 && blake3::hash(&plaintext) != self.digest {
                plaintext = with_sketch(&message.data, &plaintext, sketch::start_bytes)?.packed.into();
            }
        }
        // The key must never seal other bytes.
        (blake3::hash(&plaintext) == self.digest).then(|| self.seal(&plaintext))
    }

    /// The length of the text and data that the parts give.
    pub fn unpacked_bytes(&self) -> u32 {
        self.packing.map_or(self.bytes, |packing| packing.bytes)
    }

    /// Their hash.
    pub fn unpacked_digest(&self) -> [u8; 32] {
        self.packing.map_or(self.digest, |packing| packing.digest)
    }

    /// How many parts there are.
    pub fn parts(&self) -> u16 {
        (self.bytes as usize).div_ceil(PART_PLAIN_BYTES) as u16
    }

    /// The stored size of part `index`.
    pub fn sealed_part_bytes(&self, index: u16) -> usize {
        // These steps never follow the heads'. Other padding would reuse a key and nonce, and break waiting mail.
        let bytes = self.plain_part_bytes(index) + TAG_BYTES;
        bytes.next_multiple_of(if bytes <= 4096 { 128 } else { (1 << (bytes - 1).ilog2()) / 16 })
    }

    /// The stored size of all parts together.
    pub fn sealed_bytes(&self) -> usize {
        (0..self.parts()).map(|index| self.sealed_part_bytes(index)).sum()
    }

    /// Checks one part, without any other, and returns its plaintext.
    pub fn open_part(&self, index: u16, body: &[u8]) -> Result<Bytes, OpenError> {
        if index >= self.parts() || body.len() != self.sealed_part_bytes(index) {
            return Err(OpenError::Unreadable);
        }
        let mut plaintext = self.cipher().open(nonce(index), &[], body).ok_or(OpenError::Unreadable)?;
        plaintext.truncate(self.plain_part_bytes(index));
        Ok(plaintext.into())
    }

    /// The plaintext of the first part's `start`. Its tag is yet to come, so the caller must check the result.
    pub(crate) fn open_unchecked(&self, start: &[u8]) -> Bytes {
        // GCM encrypts by XOR with a stream, so sealing twice gives the plaintext. The second tag must not be kept.
        let mut plaintext = self.cipher().seal(nonce(0), &[], start.to_vec());
        plaintext.truncate(start.len());
        plaintext.into()
    }

    /// Checks `plaintext`, which is every opened part in order, and unpacks it into the `message` from the head.
    ///
    /// Fails with [`OpenError::Malformed`] if it is what its sender sealed, and they sealed nonsense.
    pub fn complete(&self, message: &mut Message, mut plaintext: Bytes) -> Result<(), OpenError> {
        if !self.is_valid()
            || plaintext.len() != self.bytes as usize
            || blake3::hash(&plaintext) != self.digest
        {
            return Err(OpenError::Unreadable);
        }
        if let Some(Packing { codec, bytes, digest }) = self.packing {
            let unpack = |codec: Codec| {
                codec.unpack_to(&plaintext, bytes as usize, |plain| blake3::hash(plain) == digest)
            };
            plaintext = Codec::numbered(codec).and_then(unpack).ok_or(OpenError::Malformed)?.into();
        }
        if self.text_bytes > 0 {
            let text = plaintext.split_to(self.text_bytes as usize);
            message.text = String::from_utf8(text.into()).map_err(|_| OpenError::Malformed)?;
        }
        message.data = plaintext;
        Ok(())
    }

    pub(crate) fn is_valid(&self) -> bool {
        let (bytes, unpacked) = (self.bytes as usize, self.unpacked_bytes() as usize);
        // A text is unpacked whenever it is listed, so only the quick codec may hold one.
        let is_quick = self.packing.is_none_or(|packing| packing.codec == Codec::Zstd as u8);
        (1..=unpacked).contains(&bytes)
            && unpacked <= MESSAGE_BYTES_MAX.min(bytes * RATIO_MAX)
            && self.text_bytes as usize <= if is_quick { unpacked } else { 0 }
    }

    fn plain_part_bytes(&self, index: u16) -> usize {
        (self.bytes as usize).saturating_sub(usize::from(index) * PART_PLAIN_BYTES).min(PART_PLAIN_BYTES)
    }

    fn cipher(&self) -> Cipher {
        Cipher::aes_128_gcm(&self.key)
    }
}

impl fmt::Debug for Manifest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Manifest").field("bytes", &self.bytes).finish_non_exhaustive()
    }
}

fn nonce(index: u16) -> [u8; 12] {
    let mut nonce = [0; 12];
    nonce[10..].copy_from_slice(&index.to_be_bytes());
    nonce
}
