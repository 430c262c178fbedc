//! The envelope: a small message, or the head of a large one.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::crypto::TAG_BYTES;
use swarmpost_base::limits::HEAD_BYTES_MAX;
use swarmpost_base::{
    MailboxId, MessageId, Signature, SigningKey, WallTime, codec, hpke, padding::padded_len,
};
use swarmpost_wire::mail::{Item, ItemKind};

use crate::{Address, GroupKeys, Identity, Manifest, Message, OpenError, SealError, Stamp};

const VERSION: u8 = 1;
/// The high half of the first byte is the version, and the low half the suite.
const FIRST_BYTE: u8 = VERSION << 4 | SUITE;
/// HPKE to a person, and AES-256-GCM-SIV to a group. One number covers both, so that a swarm cannot tell them apart.
const SUITE: u8 = 1;
const SIGNATURE_PURPOSE: &str = "swarmpost 1 envelope";
/// The most that a head spends on anything but text and data: keys, stamp, label, file name and manifest.
const OVERHEAD_BYTES_MAX: usize = 640;

/// Whom a message is sealed for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Destination {
    /// One person.
    Person(Address),
    /// Everyone who holds these keys.
    Group(GroupKeys),
}

/// What it takes to fetch and open one mailbox's mail.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MailboxKeys {
    /// One's own.
    Person(Identity),
    /// A group's.
    Group(GroupKeys),
}

/// A head whose signature has been checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opened {
    /// Who signed it.
    pub from: Address,
    /// Where and when they wrote it.
    pub stamp: Stamp,
    /// All of the message, unless there is a manifest: then [`Manifest::complete`] supplies the rest.
    pub message: Message,
    /// Present if the message has parts.
    pub manifest: Option<Manifest>,
}

/// The plaintext, which a signature and zeros follow.
#[derive(Serialize, Deserialize)]
struct Letter {
    key_epoch: u32,
    from: Address,
    device: [u8; 4],
    sequence: u64,
    written_at_seconds: u64,
    message: Message,
    manifest: Option<Manifest>,
}

/// Seals `message`. Returns the head as its reader will see it, and the items to send: any parts, then the head.
pub fn seal(
    sender: &Identity,
    to: &Destination,
    id: MessageId,
    stamp: Stamp,
    message: &Message,
) -> Result<(Opened, Vec<Item>), SealError> {
    message.check()?;
    let mailbox = to.mailbox();
    let mut letter = Letter {
        key_epoch: to.key_epoch(),
        from: sender.address(),
        device: stamp.device.to_le_bytes(),
        sequence: stamp.sequence,
        written_at_seconds: stamp.written_at.0 / 1000,
        message: message.clone(),
        manifest: None,
    };
    let mut items = Vec::new();
    // The choice ignores the stamp and the key epoch, so that sealing a message again cuts it the same way.
    let room = HEAD_BYTES_MAX - OVERHEAD_BYTES_MAX;
    if message.text.len() + message.data.len() > room {
        let Message { text, data, .. } = &mut letter.message;
        let text = if text.len() > room { std::mem::take(text) } else { String::new() };
        let mut plaintext = std::mem::take(data);
        if !text.is_empty() {
            plaintext = Bytes::from([text.as_bytes(), &plaintext].concat());
        }
        let (manifest, parts) = Manifest::seal(sender, &mailbox, id, text.len(), &plaintext);
        (letter.manifest, items) = (Some(manifest), parts);
    }

    let context = context(&mailbox, id);
    let mut plaintext = codec::encode(&letter);
    let signature = sender.signing_key().sign(SIGNATURE_PURPOSE, &[&context[..], &plaintext].concat());
    codec::encode_onto(&signature, &mut plaintext);
    let overhead = 1 + to.overhead_bytes();
    plaintext.resize(padded_len(plaintext.len() + overhead) - overhead, 0);
    let sealed = match to {
        Destination::Person(address) => {
            let key = address.sealing_key().ok_or(SealError::BadRecipient)?;
            key.seal(&context, &plaintext).map_err(|_| SealError::BadRecipient)?
        }
        Destination::Group(keys) => keys.cipher().seal(group_nonce(id), &context, plaintext),
    };
    let kind = ItemKind::Head { parts: items.len() as u16 };
    items.push(Item { id, kind, body: [&[FIRST_BYTE][..], &sealed].concat().into() });
    Ok((letter.into(), items))
}

/// Opens a head from the `reader`'s mailbox, and checks that its sender wrote it for that mailbox and ID.
pub fn open(reader: &MailboxKeys, head: &Item) -> Result<Opened, OpenError> {
    let ItemKind::Head { parts } = head.kind else { return Err(OpenError::Malformed) };
    let sealed = match head.body.split_first() {
        Some((&FIRST_BYTE, sealed)) => sealed,
        Some(_) => return Err(OpenError::Unsupported),
        None => return Err(OpenError::Unreadable),
    };
    let context = context(&reader.mailbox(), head.id);
    let (plaintext, key_epoch) = match reader {
        MailboxKeys::Person(identity) => (identity.opening_key().open(&context, sealed).ok(), 0),
        MailboxKeys::Group(keys) => {
            (keys.cipher().open(group_nonce(head.id), &context, sealed), keys.epoch())
        }
    };
    let plaintext = plaintext.ok_or(OpenError::Unreadable)?;
    let (letter, rest) = codec::decode_prefix::<Letter>(&plaintext).map_err(|_| OpenError::Malformed)?;
    let (signature, _) = codec::decode_prefix::<Signature>(rest).map_err(|_| OpenError::Malformed)?;
    let signed = [&context[..], &plaintext[..plaintext.len() - rest.len()]].concat();
    letter.from.0.verify(SIGNATURE_PURPOSE, &signed, &signature).map_err(|_| OpenError::Forged)?;

    let parts_agree = match letter.manifest {
        None => parts == 0,
        Some(manifest) => manifest.is_valid() && manifest.parts() == parts && letter.message.data.is_empty(),
    };
    if !parts_agree || letter.key_epoch != key_epoch || letter.message.check().is_err() {
        return Err(OpenError::Malformed);
    }
    Ok(letter.into())
}

impl From<Letter> for Opened {
    fn from(letter: Letter) -> Self {
        let stamp = Stamp {
            device: u32::from_le_bytes(letter.device),
            sequence: letter.sequence,
            written_at: WallTime(letter.written_at_seconds.saturating_mul(1000)),
        };
        Self { from: letter.from, stamp, message: letter.message, manifest: letter.manifest }
    }
}

impl Destination {
    /// The mailbox to send the items to.
    pub fn mailbox(&self) -> MailboxId {
        match self {
            Self::Person(address) => address.mailbox(),
            Self::Group(keys) => keys.mailbox(),
        }
    }

    fn key_epoch(&self) -> u32 {
        match self {
            Self::Person(_) => 0,
            Self::Group(keys) => keys.epoch(),
        }
    }

    fn overhead_bytes(&self) -> usize {
        match self {
            Self::Person(_) => hpke::OVERHEAD_BYTES,
            Self::Group(_) => TAG_BYTES,
        }
    }
}

impl MailboxKeys {
    /// The key that proves the right to read.
    pub fn signing_key(&self) -> &SigningKey {
        match self {
            Self::Person(identity) => identity.signing_key(),
            Self::Group(keys) => keys.read_key(),
        }
    }

    /// The mailbox that it reads.
    pub fn mailbox(&self) -> MailboxId {
        match self {
            Self::Person(identity) => identity.mailbox(),
            Self::Group(keys) => keys.mailbox(),
        }
    }
}

/// What both the encryption and the signature are bound to, so that mail cannot be passed on as new or to another.
fn context(mailbox: &MailboxId, id: MessageId) -> Vec<u8> {
    [&[FIRST_BYTE][..], mailbox.as_bytes(), &id.0].concat()
}

fn group_nonce(id: MessageId) -> [u8; 12] {
    *id.0.first_chunk().expect("an ID has 16 bytes")
}
