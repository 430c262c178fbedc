//! Between the envelope's types and the store's. Either can change without the other.

use swarmpost_envelope::{
    Address, Content, Destination, GroupKeys, Kind, MailboxKeys, Manifest, Message, Packing, Rules, Sketch,
    Stamp,
};
use swarmpost_store::{Body, Keys, Parts, Purpose, Record, SharedKeys, To};

use crate::MessageRef;

pub(crate) fn body(content: Content) -> Body {
    match content {
        Content::Chat {
            message: Message { label, text, file_name, data, urgent, .. },
            manifest,
            preview,
            compress,
        } => {
            let parts = manifest.map(|Manifest { bytes, text_bytes, digest, key, packing }| Parts {
                bytes,
                text_bytes,
                digest,
                key,
                packing: packing.map(|Packing { codec, bytes, digest }| (codec, bytes, digest)),
            });
            Body::Chat { label, text, file_name, data, parts, preview, compress, urgent }
        }
        Content::Group(event) => Body::Group(event),
    }
}

/// What a message's head said, unless some of that is no longer on the device.
pub(crate) fn content(record: &Record) -> Option<Content> {
    match record.body.clone() {
        Body::Chat { label, text, file_name, data, preview, compress, urgent, .. } => Some(Content::Chat {
            message: Message { label, text, file_name, data, urgent, ..blank(record.purpose) },
            manifest: manifest(record),
            preview,
            compress,
        }),
        Body::Group(event) => Some(Content::Group(event)),
        Body::FileDeleted { .. } | Body::Sealed { .. } => None,
    }
}

pub(crate) fn reference(record: &Record) -> MessageRef {
    MessageRef { author: Address(record.from), id: record.id }
}

pub(crate) fn purpose(message: &Message) -> Purpose {
    Purpose { kind: message.kind as u8, about: message.about.map(|about| (about.author.0, about.id)) }
}

pub(crate) fn purpose_of(content: &Content) -> Purpose {
    if let Content::Chat { message, .. } = content { purpose(message) } else { Purpose::default() }
}

/// A message that has only its kind, and what it is about.
pub(crate) fn blank(Purpose { kind, about }: Purpose) -> Message {
    let about = about.map(|(author, id)| MessageRef { author: Address(author), id });
    Message { kind: Kind::numbered(kind).unwrap_or_default(), about, ..Message::default() }
}

pub(crate) fn rules(record: &Record) -> Rules {
    blank(record.purpose).kind.rules()
}

pub(crate) fn manifest(record: &Record) -> Option<Manifest> {
    let Body::Chat { parts: Some(Parts { bytes, text_bytes, digest, key, packing }), .. } = record.body
    else {
        return None;
    };
    let packing = packing.map(|(codec, bytes, digest)| Packing { codec, bytes, digest });
    Some(Manifest { bytes, text_bytes, digest, key, packing })
}

pub(crate) fn is_voice(record: &Record) -> bool {
    let Body::Chat { file_name: Some(name), parts: Some(parts), .. } = &record.body else { return false };
    let bytes = parts.bytes.saturating_sub(parts.text_bytes) as usize;
    parts.packing.is_none() && swarmpost_envelope::is_voice_note(name, bytes)
}

pub(crate) fn sketch(record: &Record) -> Option<Sketch> {
    let Body::Chat { preview: Some(preview), .. } = &record.body else { return None };
    Sketch::announced(manifest(record)?, preview)
}

/// How many parts a message should have.
pub(crate) fn parts(record: &Record) -> u16 {
    match record.body {
        Body::Sealed { parts, .. } => parts,
        _ => manifest(record).map_or(0, |manifest| manifest.parts()),
    }
}

/// Whether a message's head holds all of its text, and what a person needs to recognise a picture.
pub(crate) fn head_shows_it(record: &Record) -> bool {
    let Body::Chat { file_name, parts: Some(parts), preview, .. } = &record.body else { return true };
    let ending =
        file_name.as_deref().and_then(|name| name.rsplit_once('.')).map(|(_, end)| end.to_lowercase());
    let is_picture = matches!(ending.as_deref(), Some("jpg" | "jpeg" | "png" | "gif" | "webp"));
    parts.text_bytes == 0 && (preview.is_some() || !is_picture)
}

pub(crate) fn stamp(record: &Record, has_checked_address: bool) -> Stamp {
    Stamp {
        device: record.device,
        sequence: record.sequence,
        written_at: record.written_at,
        has_checked_address,
    }
}

pub(crate) fn to(destination: &Destination) -> To {
    match destination {
        Destination::Person(_) => To::Person,
        Destination::Group(keys) => To::Holders(shared_keys(keys)),
        Destination::Members(_) => To::Members,
    }
}

/// Whom an outgoing message is sealed for.
pub(crate) fn destination(record: &Record) -> Option<Destination> {
    Some(match record.to.as_ref()? {
        To::Person => Destination::Person(Address(record.mailbox.0)),
        To::Holders(keys) => Destination::Group(group_keys(keys)),
        To::Members => Destination::Members(record.mailbox.0),
    })
}

pub(crate) fn keys(keys: &MailboxKeys) -> Keys {
    match keys {
        MailboxKeys::Person(identity) => Keys::Person(*identity.signing_key().seed()),
        MailboxKeys::Group(keys) => Keys::Shared(shared_keys(keys)),
    }
}

fn shared_keys(keys: &GroupKeys) -> SharedKeys {
    SharedKeys { epoch: keys.epoch(), read: *keys.read_key().seed(), write: *keys.write_key() }
}

pub(crate) fn group_keys(keys: &SharedKeys) -> GroupKeys {
    GroupKeys::from_seeds(keys.epoch, keys.read, keys.write)
}
