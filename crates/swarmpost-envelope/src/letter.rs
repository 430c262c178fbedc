//! The bytes of a letter, which is a head's plaintext: version 2, and version 1 for mail that still waits.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::{PublicKey, WallTime, codec};

use crate::{Address, Content, Manifest, Message, OpenError, Opened, Stamp};

/// How many variants [`Said`] has. A head of a later kind is kept for a release that knows it.
pub(crate) const KINDS: u8 = 4;

/// What starts every letter.
#[derive(Serialize, Deserialize)]
struct Heading {
    from: PublicKey,
    device: [u8; 4],
    sequence: u64,
    written_at_seconds: u64,
}

/// A flag in the byte that gives a letter's kind.
const HAS_CHECKED_ADDRESS: u8 = 0x80;

/// New variants go at the end.
#[derive(Serialize, Deserialize)]
enum Said {
    Text { label: Option<String>, text: String },
    Data { label: Option<String>, text: String, file_name: Option<String>, data: Bytes },
    InParts { label: Option<String>, text: String, file_name: Option<String>, parts: Parts },
    Group(Bytes),
}

#[derive(Serialize, Deserialize)]
struct Parts {
    bytes: u32,
    text_bytes: u32,
    digest: [u8; 32],
    key: [u8; 16],
}

#[derive(Deserialize)]
struct FirstVersion {
    key_epoch: u32,
    heading: Heading,
    kind: u8,
    label: Option<String>,
    text: String,
    file_name: Option<String>,
    data: Bytes,
    parts: Option<Parts>,
}

pub(crate) fn encode(from: &Address, stamp: Stamp, content: &Content) -> Vec<u8> {
    let heading = Heading {
        from: from.0,
        device: stamp.device.to_le_bytes(),
        sequence: stamp.sequence,
        written_at_seconds: stamp.written_at.0 / 1000,
    };
    let said = match content.clone() {
        Content::Chat { message: Message { label, text, file_name, data }, manifest } => match manifest {
            Some(Manifest { bytes, text_bytes, digest, key }) => {
                Said::InParts { label, text, file_name, parts: Parts { bytes, text_bytes, digest, key } }
            }
            None if file_name.is_none() && data.is_empty() => Said::Text { label, text },
            None => Said::Data { label, text, file_name, data },
        },
        Content::Group(event) => Said::Group(event),
    };
    let mut said = codec::encode(&said);
    said[0] |= if stamp.has_checked_address { HAS_CHECKED_ADDRESS } else { 0 };
    [codec::encode(&heading), said].concat()
}

/// The sender that a letter names.
pub(crate) fn sender(bytes: &[u8]) -> Result<PublicKey, OpenError> {
    Ok(decode_prefix(bytes)?.0)
}

/// Reads a letter, and ignores what follows it.
pub(crate) fn decode(bytes: &[u8]) -> Result<Opened, OpenError> {
    let ((heading, flagged_kind), fields) = decode_prefix::<(Heading, u8)>(bytes)?;
    let kind = flagged_kind & !HAS_CHECKED_ADDRESS;
    if kind >= KINDS {
        return Err(OpenError::Unsupported);
    }
    let content = match decode_prefix(&[&[kind], fields].concat())?.0 {
        Said::Text { label, text } => chat(Message { label, ..Message::text(text) }, None),
        Said::Data { label, text, file_name, data } => chat(Message { label, text, file_name, data }, None),
        Said::InParts { label, text, file_name, parts } => {
            chat(Message { label, text, file_name, data: Bytes::new() }, Some(parts))
        }
        Said::Group(event) => Content::Group(event),
    };
    Ok(heading.opened(flagged_kind & HAS_CHECKED_ADDRESS != 0, content))
}

/// Reads a letter of version 1 that was sealed for `key_epoch`, and returns what follows it too.
pub(crate) fn decode_first_version(bytes: &[u8], key_epoch: u32) -> Result<(Opened, &[u8]), OpenError> {
    let (letter, rest) = decode_prefix::<FirstVersion>(bytes)?;
    let FirstVersion { label, text, file_name, data, parts, .. } = letter;
    let content = match letter.kind {
        _ if letter.key_epoch != key_epoch => return Err(OpenError::Malformed),
        0 if parts.is_none() || data.is_empty() => chat(Message { label, text, file_name, data }, parts),
        1 => Content::Group(data),
        _ => return Err(OpenError::Malformed),
    };
    Ok((letter.heading.opened(false, content), rest))
}

pub(crate) fn decode_prefix<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8]), OpenError> {
    codec::decode_prefix(bytes).map_err(|_| OpenError::Malformed)
}

fn chat(message: Message, parts: Option<Parts>) -> Content {
    let manifest =
        parts.map(|Parts { bytes, text_bytes, digest, key }| Manifest { bytes, text_bytes, digest, key });
    Content::Chat { message, manifest }
}

impl Heading {
    fn opened(self, has_checked_address: bool, content: Content) -> Opened {
        let written_at = WallTime(self.written_at_seconds.saturating_mul(1000));
        let stamp = Stamp {
            device: u32::from_le_bytes(self.device),
            sequence: self.sequence,
            written_at,
            has_checked_address,
        };
        Opened { from: Address(self.from), stamp, content }
    }
}
