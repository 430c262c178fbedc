//! The envelope: a small message, or the head of a large one.

use swarmpost_base::crypto::{Nonce, TAG_BYTES};
use swarmpost_base::{MailboxId, MessageId, PublicKey, Signature, SigningKey, codec, hpke};
use swarmpost_wire::mail::{Item, ItemKind};

use crate::letter::{self, decode_prefix};
use crate::{Address, Content, DeviceKeys, GroupKeys, Message, OpenError, Packed, SealError, Stamp, Tally};

/// The high half is the version, and the low half the suite: HPKE to a person, and AES-256-GCM-SIV to a group.
const FIRST_BYTE: u8 = 0x21;
const FIRST_BYTE_OF_VERSION_1: u8 = 0x11;
const SIGNATURE_PURPOSE: &str = "swarmpost 1 envelope";
const ENDORSEMENT_PURPOSE: &str = "swarmpost 5 endorsement";
const SIGNATURE_BYTES: usize = 64;

/// Differs between two releases if one can open what the other calls [`OpenError::Unsupported`].
pub const KNOWN_FORMATS: [u8; 2] = [FIRST_BYTE, letter::FORMS];

/// Whom a message is sealed for.
#[derive(Clone, Debug)]
pub enum Destination {
    /// One person.
    Person(Address),
    /// Everyone who holds these keys.
    Group(GroupKeys),
    /// Whoever is in the group with this ID when it is sent. Its keys are found only then.
    Members(PublicKey),
}

/// What it takes to fetch and open one mailbox's mail.
#[derive(Clone, Debug)]
pub enum MailboxKeys {
    /// One's own.
    Person(DeviceKeys),
    /// A group's.
    Group(GroupKeys),
}

/// A head whose signature has been checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Opened {
    /// Who signed it.
    pub from: Address,
    /// Where and when they wrote it.
    pub stamp: Stamp,
    /// For a post, the number of the group's record that its author had, if they say. Otherwise 0.
    pub record: u32,
    /// How far its stamp lies before that of the last message that its author had received in the conversation.
    pub lag_seconds: u32,
    /// The message that it is a further delivery of, if its item has another ID.
    pub message: Option<MessageId>,
    /// The key that its sender has moved to, if that has signed it too. Devices that were signed out lack it.
    pub endorser: Option<PublicKey>,
    /// The key before that, which signs too while the move may not be in force.
    pub former_endorser: Option<PublicKey>,
    /// Its conversation's timer, as its sender knew it, if one has ever been set.
    pub timer: Option<Timer>,
    /// Its recipient's letters that its sender has had.
    pub receipts: Vec<Tally>,
    /// What it says.
    pub content: Content,
}

/// How long a conversation's messages are kept. Of two, the greater is in force.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub struct Timer {
    /// When it was set, in seconds since 1970.
    pub set_at: u64,
    /// With 0 they stay.
    pub seconds: u32,
}

/// What a letter says after its content.
#[derive(Clone, Copy, Debug, Default)]
pub struct Postscript<'a> {
    /// See [`Opened::record`].
    pub record: u32,
    /// See [`Opened::lag_seconds`].
    pub lag_seconds: u32,
    /// See [`Opened::message`]. The two IDs must share their first [`MessageId::CONTENT_BYTES`].
    pub message: Option<MessageId>,
    /// See [`Opened::former_endorser`].
    pub is_moving: bool,
    /// See [`Opened::timer`].
    pub timer: Option<Timer>,
    /// See [`Opened::receipts`].
    pub receipts: &'a [Tally],
}

/// Seals `message` in one go, and uncompressed, so that its size is known. Returns the items to send: any parts, then the head.
pub fn seal(
    sender: &crate::Identity,
    to: &Destination,
    id: MessageId,
    stamp: Stamp,
    message: &Message,
) -> Result<Vec<Item>, SealError> {
    let (content, parts) = Packed::with_compression(message, false)?.seal_parts(sender, &to.mailbox().0, id);
    let head = seal_head(sender, to, id, stamp, &content)?;
    Ok((0..)
        .zip(parts)
        .map(|(index, body)| Item { id, kind: ItemKind::Part { index }, body })
        .chain([head])
        .collect())
}

/// Signs and seals a head.
pub fn seal_head(
    sender: &DeviceKeys,
    to: &Destination,
    id: MessageId,
    stamp: Stamp,
    content: &Content,
) -> Result<Item, SealError> {
    seal_letter(sender, to, Postscript::default(), id, stamp, content)
}

/// The same, with a postscript.
pub fn seal_letter(
    sender: &DeviceKeys,
    to: &Destination,
    postscript: Postscript,
    id: MessageId,
    stamp: Stamp,
    content: &Content,
) -> Result<Item, SealError> {
    content.check()?;
    let (clear, overhead) = match to {
        Destination::Person(_) => (vec![FIRST_BYTE], hpke::OVERHEAD_BYTES),
        Destination::Group(keys) => (codec::encode(&(FIRST_BYTE, keys.epoch())), TAG_BYTES),
        Destination::Members(_) => return Err(SealError::BadRecipient),
    };
    let overhead = clear.len() + overhead + SIGNATURE_BYTES;
    let context = context(&clear, &to.mailbox(), id);
    let former = postscript.is_moving.then(|| sender.before_last_move()).flatten();
    let endorsements = [Some(sender), former.as_ref()].map(|keys| {
        let key = keys?.moved()?.signing_key();
        Some((key.public(), key.sign(ENDORSEMENT_PURPOSE, &endorsed(&context, &sender.address(), content))))
    });
    let mut letter = letter::encode(&sender.address(), stamp, postscript, endorsements, content, overhead);
    let mut plaintext =
        codec::encode(&sender.signing_key().sign(SIGNATURE_PURPOSE, &[&context[..], &letter].concat()));
    plaintext.append(&mut letter);
    let sealed = match to {
        Destination::Person(address) => {
            let key = address.sealing_key().ok_or(SealError::BadRecipient)?;
            key.seal(&context, &plaintext).map_err(|_| SealError::BadRecipient)?
        }
        Destination::Group(keys) => keys.cipher().seal(group_nonce(id), &context, plaintext),
        Destination::Members(_) => return Err(SealError::BadRecipient),
    };
    Ok(Item { id, kind: ItemKind::Head { parts: content.parts() }, body: [clear, sealed].concat().into() })
}

/// Opens a head from the `reader`'s mailbox, and checks that its sender wrote it for that mailbox and ID, and may.
pub fn open(reader: &MailboxKeys, head: &Item) -> Result<Opened, OpenError> {
    let ItemKind::Head { parts } = head.kind else { return Err(OpenError::Malformed) };
    let (&first_byte, rest) = head.body.split_first().ok_or(OpenError::Unreadable)?;
    let sealed = match (first_byte, reader) {
        (FIRST_BYTE, MailboxKeys::Group(keys)) => match decode_prefix::<u32>(rest)? {
            (epoch, sealed) if epoch == keys.epoch() => sealed,
            _ => return Err(OpenError::Unreadable),
        },
        (FIRST_BYTE | FIRST_BYTE_OF_VERSION_1, _) => rest,
        (..FIRST_BYTE, _) => return Err(OpenError::Unreadable),
        _ => return Err(OpenError::Unsupported),
    };
    let context = context(&head.body[..head.body.len() - sealed.len()], &reader.mailbox(), head.id);
    let (plaintext, key_epoch) = match reader {
        MailboxKeys::Person(identity) => (identity.opening_key().open(&context, sealed).ok(), 0),
        MailboxKeys::Group(keys) => {
            (keys.cipher().open(group_nonce(head.id), &context, sealed), keys.epoch())
        }
    };
    let plaintext = plaintext.ok_or(OpenError::Unreadable)?;
    let verify = |from: &PublicKey, letter: &[u8], signature: &Signature| {
        if matches!(reader, MailboxKeys::Group(keys) if !keys.admits(&Address(*from))) {
            return Err(OpenError::Forged);
        }
        from.verify(SIGNATURE_PURPOSE, &[&context, letter].concat(), signature).map_err(|_| OpenError::Forged)
    };
    let opened = if first_byte == FIRST_BYTE {
        // The signature comes first and covers the padding, so it is checked whatever kind the letter is of.
        let (signature, letter) = decode_prefix(&plaintext)?;
        verify(&letter::sender(letter)?, letter, &signature)?;
        let (opened, endorsements) = letter::decode(letter, head.id)?;
        let is_sound = |(key, signature): &(PublicKey, Signature)| {
            key.verify(ENDORSEMENT_PURPOSE, &endorsed(&context, &opened.from, &opened.content), signature)
                .is_ok()
        };
        let [endorser, former_endorser] = endorsements.map(|one| one.filter(is_sound).map(|(key, _)| key));
        Opened { endorser, former_endorser, ..opened }
    } else {
        let (opened, rest) = letter::decode_first_version(&plaintext, key_epoch)?;
        verify(&opened.from.0, &plaintext[..plaintext.len() - rest.len()], &decode_prefix(rest)?.0)?;
        opened
    };
    let is_valid =
        !matches!(opened.content, Content::Chat { manifest: Some(manifest), .. } if !manifest.is_valid());
    if is_valid && opened.content.parts() == parts && opened.content.check().is_ok() {
        Ok(opened)
    } else {
        Err(OpenError::Malformed)
    }
}

impl Destination {
    /// The mailbox to send the items to, or the ID that stands for it in an outbox.
    pub fn mailbox(&self) -> MailboxId {
        match self {
            Self::Person(address) => address.mailbox(),
            Self::Members(group) => MailboxId(*group),
            Self::Group(keys) => keys.mailbox(),
        }
    }

    /// Fails if nobody could open what is sealed for it.
    pub fn check(&self) -> Result<(), SealError> {
        match self {
            Self::Person(address) if address.sealing_key().is_none() => Err(SealError::BadRecipient),
            _ => Ok(()),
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
fn context(clear: &[u8], mailbox: &MailboxId, id: MessageId) -> Vec<u8> {
    [clear, mailbox.as_bytes(), &id.0].concat()
}

/// A device that is signed out can still sign as `from`, so this covers all that it could otherwise change to its gain.
fn endorsed(context: &[u8], from: &Address, content: &Content) -> Vec<u8> {
    let message = if let Content::Chat { message, .. } = content { Some(message) } else { None };
    let words = message.map(|message| (&message.text, &message.file_name, message.urgent));
    let mut bytes = codec::encode(&(context, from, content.digest(), words));
    message.and_then(Message::purpose).iter().for_each(|purpose| codec::encode_onto(purpose, &mut bytes));
    bytes
}

fn group_nonce(id: MessageId) -> Nonce {
    *id.0.first_chunk().expect("an ID has 16 bytes")
}
