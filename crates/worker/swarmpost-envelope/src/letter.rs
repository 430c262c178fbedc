//! The bytes of a letter, which is a head's plaintext: version 2, and version 1 for mail that still waits.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::padding::{padded_len, stored_len};
use swarmpost_base::{
    Extra, Extras, MessageId, PublicKey, Signature, WallTime, codec, limits::HEAD_BYTES_MAX,
};
use swarmpost_pack::{Codec, Dictionary, is_preview};

use crate::{
    Address, Content, Kind, Manifest, Message, MessageRef, OpenError, Opened, Packing, Postscript, RUNS_MAX,
    Run, Stamp, Tally, Timer,
};

/// How many variants [`Said`] has.
const KINDS: u8 = 6;
/// How many of them come before the compressed ones.
const PLAIN_KINDS: u8 = 4;
/// The kinds, dictionaries and codecs that this release knows. A head with a later one is kept for a release that does.
pub(crate) const FORMS: u8 = KINDS + Dictionary::COUNT + Codec::ALL.len() as u8 + Kind::ALL.len() as u8;

/// What starts every letter.
#[derive(Serialize, Deserialize)]
struct Heading {
    from: PublicKey,
    device: [u8; 4],
    sequence: u64,
    written_at_seconds: u64,
}

/// Flags in the byte that gives a letter's kind.
const HAS_CHECKED_ADDRESS: u8 = 0x80;
const IS_URGENT: u8 = 0x40;

/// The end of the message's ID, where the item's differs. Every new field of a letter is such an extra.
const MESSAGE: Extra<[u8; 16 - MessageId::CONTENT_BYTES]> = Extra::new(0);
/// See [`Opened::endorser`] and [`Opened::former_endorser`].
const ENDORSEMENTS: [Extra<Endorsement>; 2] = [Extra::new(1), Extra::new(3)];
/// See [`Opened::timer`].
const TIMER: Extra<Timer> = Extra::new(2);
/// See [`Message::purpose`]. There is always room for it.
const PURPOSE: Extra<(u8, Option<MessageRef>)> = Extra::new(4);
/// See [`Opened::receipts`].
const RECEIPTS: Extra<Vec<Tally>> = Extra::new(6);
/// The same in mail that still waits.
const RECEIPTS_WITHOUT_SUMS: Extra<Vec<Run>> = Extra::new(5);

type Endorsement = (PublicKey, Signature);

/// New variants go at the end.
#[derive(Serialize, Deserialize)]
enum Said {
    Text {
        label: Option<String>,
        text: String,
    },
    Data {
        label: Option<String>,
        text: String,
        file_name: Option<String>,
        data: Bytes,
    },
    InParts {
        label: Option<String>,
        text: String,
        file_name: Option<String>,
        parts: Parts,
        packing: Option<(u8, u32, [u8; 32])>,
        preview: Option<Bytes>,
    },
    Group(Bytes),
    /// A text with no label, which is most mail.
    CompressedText(Compressed),
    /// One of the first three kinds.
    Compressed(Compressed),
}

#[derive(Serialize, Deserialize)]
struct Compressed {
    dictionary: u8,
    block: Bytes,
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

/// Returns the letter, padded so that with `overhead` more bytes it has a size that can be stored.
pub(crate) fn encode(
    from: &Address,
    stamp: Stamp,
    Postscript { record, lag_seconds, message, timer, receipts, .. }: Postscript,
    endorsements: [Option<Endorsement>; 2],
    content: &Content,
    overhead: usize,
) -> Vec<u8> {
    let heading = codec::encode(&Heading {
        from: from.0,
        device: stamp.device.to_le_bytes(),
        sequence: stamp.sequence,
        written_at_seconds: stamp.written_at.0 / 1000,
    });
    let (mut said, urgent) = match content.clone() {
        Content::Chat {
            message: Message { label, text, file_name, data, urgent, .. },
            manifest,
            preview,
            compress,
        } => {
            let said = match manifest {
                Some(Manifest { bytes, text_bytes, digest, key, packing }) => {
                    let packing = packing.map(|Packing { codec, bytes, digest }| (codec, bytes, digest));
                    let parts = Parts { bytes, text_bytes, digest, key };
                    Said::InParts { label, text, file_name, parts, packing, preview }
                }
                None if file_name.is_none() && data.is_empty() => Said::Text { label, text },
                None => Said::Data { label, text, file_name, data },
            };
            (if compress { said.shortest() } else { codec::encode(&said) }, urgent)
        }
        Content::Group(event) => (codec::encode(&Said::Group(event)), false),
    };
    let mut extras = Extras::default();
    if let Some(id) = message {
        extras.set(MESSAGE, id.0.last_chunk().expect("an ID is longer than its end"));
    }
    if let Content::Chat { message, .. } = content
        && let Some(purpose) = message.purpose()
    {
        extras.set(PURPOSE, &purpose);
    }
    let around = overhead + heading.len() + said.len();
    // The fullest text, beside a long label and a long file name, leaves no room for these.
    let fits = |extras: &Extras| around + codec::encoded_len(&(record, 0, extras)) <= HEAD_BYTES_MAX;
    let extras = timer.map(|timer| extras.clone().with(TIMER, &timer)).filter(fits).unwrap_or(extras);
    let extras = ENDORSEMENTS.into_iter().zip(endorsements).fold(extras, |extras, (tag, one)| {
        one.map(|one| extras.clone().with(tag, &one)).filter(fits).unwrap_or(extras)
    });
    let with_receipts = (!receipts.is_empty()).then(|| extras.clone().with(RECEIPTS, &receipts.to_vec()));
    let extras = with_receipts.filter(fits).unwrap_or(extras);
    // Padding reads as 0, so that need not be written. The very fullest head has no room for the lag.
    let end = |lag_seconds: u32| match (record, lag_seconds) {
        _ if !extras.is_empty() => codec::encode(&(record, lag_seconds, &extras)),
        (_, 1..) => codec::encode(&(record, lag_seconds)),
        (1.., _) => codec::encode(&record),
        _ => Vec::new(),
    };
    let end =
        Some(end(lag_seconds)).filter(|end| around + end.len() <= HEAD_BYTES_MAX).unwrap_or_else(|| end(0));
    // The finer steps would show more of a text that is not compressed.
    let stored = if said[0] >= PLAIN_KINDS { stored_len } else { padded_len }(around + end.len());
    said[0] |= if stamp.has_checked_address { HAS_CHECKED_ADDRESS } else { 0 };
    said[0] |= if urgent { IS_URGENT } else { 0 };
    let mut letter = [heading, said, end].concat();
    letter.resize(stored - overhead, 0);
    letter
}

/// The sender that a letter names.
pub(crate) fn sender(bytes: &[u8]) -> Result<PublicKey, OpenError> {
    Ok(decode_prefix(bytes)?.0)
}

/// Reads the letter of an `item`. It ignores extras that it does not know, and what follows them.
pub(crate) fn decode(
    bytes: &[u8],
    mut item: MessageId,
) -> Result<(Opened, [Option<Endorsement>; 2]), OpenError> {
    let ((heading, flagged_kind), fields) = decode_prefix::<(Heading, u8)>(bytes)?;
    let kind = flagged_kind & !(HAS_CHECKED_ADDRESS | IS_URGENT);
    let bytes = [&[kind], fields].concat();
    let (said, rest) = Said::decode(&bytes)?;
    let (mut content, (record, rest)) = (said.content(false)?, decode_prefix(rest).unwrap_or_default());
    let (lag_seconds, rest) = decode_prefix(rest).unwrap_or_default();
    let (extras, _) = decode_prefix::<Extras>(rest).unwrap_or_default();
    let message = extras.get(MESSAGE).map(|end| {
        item.0[MessageId::CONTENT_BYTES..].copy_from_slice(&end);
        item
    });
    if let Content::Chat { message, .. } = &mut content {
        message.urgent = flagged_kind & IS_URGENT != 0;
        let (kind, about) = extras.get(PURPOSE).unwrap_or_default();
        (message.kind, message.about) = (Kind::numbered(kind).ok_or(OpenError::Unsupported)?, about);
    }
    let opened = heading.opened(flagged_kind & HAS_CHECKED_ADDRESS != 0, content);
    let without_sums = || Some(extras.get(RECEIPTS_WITHOUT_SUMS)?.into_iter().map(Tally::from).collect());
    let receipts =
        extras.get(RECEIPTS).or_else(without_sums).filter(|runs| runs.len() <= RUNS_MAX).unwrap_or_default();
    Ok((
        Opened { record, lag_seconds, message, receipts, timer: extras.get(TIMER), ..opened },
        ENDORSEMENTS.map(|tag| extras.get(tag)),
    ))
}

/// Reads a letter of version 1 that was sealed for `key_epoch`, and returns what follows it too.
pub(crate) fn decode_first_version(bytes: &[u8], key_epoch: u32) -> Result<(Opened, &[u8]), OpenError> {
    let (letter, rest) = decode_prefix::<FirstVersion>(bytes)?;
    let FirstVersion { label, text, file_name, data, parts, .. } = letter;
    let content = match letter.kind {
        _ if letter.key_epoch != key_epoch => return Err(OpenError::Malformed),
        0 if parts.is_none() || data.is_empty() => Content::Chat {
            message: Message { label, file_name, data, ..Message::text(text) },
            manifest: parts.map(|parts| parts.manifest(None)),
            preview: None,
            compress: false,
        },
        1 => Content::Group(data),
        _ => return Err(OpenError::Malformed),
    };
    Ok((letter.heading.opened(false, content), rest))
}

pub(crate) fn decode_prefix<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8]), OpenError> {
    codec::decode_prefix(bytes).map_err(|_| OpenError::Malformed)
}

impl Said {
    /// Its encoding, compressed if that is shorter.
    fn shortest(&self) -> Vec<u8> {
        let plain = codec::encode(self);
        let compressed = match self {
            Self::Text { label: None, text } => Compressed::of(text.as_bytes()).map(Self::CompressedText),
            _ => Compressed::of(&plain).map(Self::Compressed),
        };
        compressed.map(|said| codec::encode(&said)).filter(|said| said.len() < plain.len()).unwrap_or(plain)
    }

    fn of_text(text: Vec<u8>) -> Result<Self, OpenError> {
        Ok(Self::Text { label: None, text: String::from_utf8(text).or(Err(OpenError::Malformed))? })
    }

    fn decode(bytes: &[u8]) -> Result<(Self, &[u8]), OpenError> {
        match bytes.first() {
            Some(KINDS..) => Err(OpenError::Unsupported),
            _ => decode_prefix(bytes),
        }
    }

    /// `compress` says whether this was found inside a compressed letter, which cannot hold another.
    fn content(self, compress: bool) -> Result<Content, OpenError> {
        let chat = |message, manifest, preview| Content::Chat { message, manifest, preview, compress };
        Ok(match self {
            Self::Text { label, text } => chat(Message { label, ..Message::text(text) }, None, None),
            Self::Data { label, text, file_name, data } => {
                chat(Message { label, file_name, data, ..Message::text(text) }, None, None)
            }
            Self::InParts { packing: Some((codec, ..)), .. } if Codec::numbered(codec).is_none() => {
                return Err(OpenError::Unsupported);
            }
            Self::InParts { label, text, file_name, parts, packing, preview } => chat(
                Message { label, file_name, ..Message::text(text) },
                Some(parts.manifest(packing.map(|(codec, bytes, digest)| Packing { codec, bytes, digest }))),
                preview.filter(|preview| is_preview(preview)),
            ),
            _ if compress => return Err(OpenError::Malformed),
            Self::Group(event) => Content::Group(event),
            Self::CompressedText(text) => Self::of_text(text.unpack()?)?.content(true)?,
            Self::Compressed(said) => Self::decode(&said.unpack()?)?.0.content(true)?,
        })
    }
}

impl Compressed {
    fn of(plain: &[u8]) -> Option<Self> {
        let (dictionary, block) = Dictionary::pack(plain)?;
        Some(Self { dictionary: dictionary.number(), block: block.into() })
    }

    fn unpack(&self) -> Result<Vec<u8>, OpenError> {
        let dictionary = Dictionary::numbered(self.dictionary).ok_or(OpenError::Unsupported)?;
        let mut plain = dictionary.unpack(&self.block, HEAD_BYTES_MAX).ok_or(OpenError::Malformed)?;
        plain.shrink_to_fit();
        Ok(plain)
    }
}

impl Parts {
    fn manifest(self, packing: Option<Packing>) -> Manifest {
        let Self { bytes, text_bytes, digest, key } = self;
        Manifest { bytes, text_bytes, digest, key, packing }
    }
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
        Opened {
            from: Address(self.from),
            stamp,
            record: 0,
            lag_seconds: 0,
            message: None,
            endorser: None,
            former_endorser: None,
            timer: None,
            receipts: Vec::new(),
            content,
        }
    }
}
