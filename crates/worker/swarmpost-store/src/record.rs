//! A message as it rests in the store. Its encoding is a stored format: new variants go at the end.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::codec::or_default;
use swarmpost_base::{MailboxId, MessageId, PublicKey, WallTime};

/// The sealed column of `messages`, and of `outbox`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Record {
    /// The mailbox that it goes to, or came from.
    pub mailbox: MailboxId,
    /// Its name there.
    pub id: MessageId,
    /// Who signs it.
    pub from: PublicKey,
    /// Which of their devices wrote it.
    pub device: u32,
    /// That device's count of its messages to the mailbox.
    pub sequence: u64,
    /// By that device's clock.
    pub written_at: WallTime,
    /// When it was queued or its head arrived, by this device's.
    pub stored_at: WallTime,
    /// What it says.
    pub body: Body,
    /// Present if this device wrote it.
    pub to: Option<To>,
    /// When its swarm saved it, if that said. Of this device's posts, only corrections and withdrawals have that.
    #[serde(deserialize_with = "or_default")]
    pub saved_at: Option<WallTime>,
    /// For received mail: the keys that vouch for it besides its author's, the latest first.
    #[serde(deserialize_with = "or_default")]
    pub endorsers: Vec<PublicKey>,
    /// What it is for.
    pub purpose: Purpose,
}

/// What a letter is for. Earlier releases wrote nothing here, which reads as a plain message.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Purpose {
    /// The number of its kind.
    #[serde(deserialize_with = "or_default")]
    pub kind: u8,
    /// The author and ID of the letter that it is about.
    #[serde(deserialize_with = "or_default")]
    pub about: Option<(PublicKey, MessageId)>,
}

impl Record {
    /// Whether its sender marked it urgent.
    pub fn is_urgent(&self) -> bool {
        matches!(self.body, Body::Chat { urgent: true, .. })
    }
}

/// What a message says.
#[derive(Clone, Serialize, Deserialize)]
pub enum Body {
    /// For a person to read: what its head holds, and the way to the rest.
    Chat {
        /// The sender's name for it.
        label: Option<String>,
        /// Empty if it is in the parts.
        text: String,
        /// Present for a file.
        file_name: Option<String>,
        /// Empty if it is in the parts.
        data: Bytes,
        /// Present if it has parts.
        parts: Option<Parts>,
        /// A small JPEG, if its parts hold a picture.
        preview: Option<Bytes>,
        /// Whether its head travels compressed.
        compress: bool,
        /// Whether its sender marked it urgent.
        urgent: bool,
    },
    /// An event of a group.
    Group(Bytes),
    /// What is left of a chat whose file has been deleted.
    FileDeleted {
        /// The sender's name for it.
        label: Option<String>,
        /// Its caption.
        text: String,
        /// The file's name.
        file_name: Option<String>,
        /// The file's size.
        bytes: u64,
        /// Whether its parts were packed, so that sending it again makes the same ones.
        packed: bool,
    },
    /// A message that version 2 had sealed for its recipient, and of which damage left nothing else.
    Sealed {
        /// How many parts it has.
        parts: u16,
        /// Its head, unless that is gone too.
        head: Option<Bytes>,
    },
}

/// Describes a message's parts.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Parts {
    /// Their plaintext's length.
    pub bytes: u32,
    /// How much of it is text.
    pub text_bytes: u32,
    /// Its hash.
    pub digest: [u8; 32],
    /// Their key.
    pub key: [u8; 16],
    /// If the plaintext is packed: the codec, and the length and hash of what it unpacks to.
    pub packing: Option<(u8, u32, [u8; 32])>,
}

/// Whom an outgoing message is sealed for, each time that it is sent.
#[derive(Clone, Serialize, Deserialize)]
pub enum To {
    /// The mailbox's owner.
    Person,
    /// Everyone who holds these keys.
    Holders(SharedKeys),
    /// Whoever is then in the group whose ID stands in place of the mailbox.
    Members,
}

/// The keys to a mailbox that several people read.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SharedKeys {
    /// Their number.
    pub epoch: u32,
    /// The seed of the key that reads it.
    pub read: [u8; 32],
    /// The key that seals its posts.
    pub write: [u8; 32],
}
