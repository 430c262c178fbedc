//! What a head can say, and how a message is divided between its head and its parts.

use bytes::Bytes;
use swarmpost_base::limits::HEAD_BYTES_MAX;
use swarmpost_base::{MessageId, PublicKey};

use crate::{Identity, Manifest, Message, SealError};

/// The most that a head spends on anything but text and data: keys, stamp, label, file name and manifest.
const OVERHEAD_BYTES_MAX: usize = 640;
/// The most text and data in a head. It ignores the stamp and the recipient, so that a message is always cut alike.
pub const HEAD_CONTENT_BYTES_MAX: usize = HEAD_BYTES_MAX - OVERHEAD_BYTES_MAX;

/// What a head says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Content {
    /// For a person to read.
    Chat {
        /// All of the message, unless there is a manifest: then [`Manifest::complete`] supplies the rest.
        message: Message,
        /// Present if the message has parts.
        manifest: Option<Manifest>,
    },
    /// An event of a group, for the recipient's software. It has at most [`HEAD_CONTENT_BYTES_MAX`].
    Group(Bytes),
}

impl Content {
    /// How many parts go with it.
    pub fn parts(&self) -> u16 {
        match self {
            Self::Chat { manifest: Some(manifest), .. } => manifest.parts(),
            _ => 0,
        }
    }

    /// The hash that stands for it: of its parts if it has any, and otherwise of its text and data.
    pub fn digest(&self) -> [u8; 32] {
        match self {
            Self::Chat { manifest: Some(manifest), .. } => manifest.digest,
            Self::Chat { message, .. } => {
                blake3::Hasher::new().update(message.text.as_bytes()).update(&message.data).finalize().into()
            }
            Self::Group(event) => blake3::hash(event).into(),
        }
    }

    /// Whether it keeps to the limits.
    pub fn check(&self) -> Result<(), SealError> {
        let bytes = match self {
            Self::Chat { message, .. } => {
                message.check().map(|()| message.text.len() + message.data.len())?
            }
            Self::Group(event) => event.len(),
        };
        if bytes > HEAD_CONTENT_BYTES_MAX { Err(SealError::TooLarge { bytes }) } else { Ok(()) }
    }
}

/// A message in the very bytes that will be sealed.
///
/// Whatever changes a message's bytes for the journey belongs in [`Packed::new`]. A message is packed once, when it is
/// queued, and its parts' key and ID follow from the result.
pub struct Packed {
    head: Message,
    rest: Option<Rest>,
}

/// The plaintext of a message's parts.
struct Rest {
    plaintext: Bytes,
    text_bytes: u32,
    digest: [u8; 32],
}

impl Packed {
    /// Packs a message, if it keeps to the limits.
    pub fn new(message: &Message) -> Result<Self, SealError> {
        message.check()?;
        let mut head = message.clone();
        if head.text.len() + head.data.len() <= HEAD_CONTENT_BYTES_MAX {
            return Ok(Self { head, rest: None });
        }
        let mut plaintext = std::mem::take(&mut head.data);
        let mut text_bytes = 0;
        if head.text.len() > HEAD_CONTENT_BYTES_MAX {
            text_bytes = head.text.len() as u32;
            plaintext = [std::mem::take(&mut head.text).as_bytes(), &plaintext].concat().into();
        }
        Ok(Self { head, rest: Some(Rest { digest: blake3::hash(&plaintext).into(), plaintext, text_bytes }) })
    }

    /// The hash of what goes in parts, if anything does.
    pub fn parts_digest(&self) -> Option<[u8; 32]> {
        self.rest.as_ref().map(|rest| rest.digest)
    }

    /// Whether `content` is this message, whatever its label.
    pub fn is(&self, content: &Content) -> bool {
        let Content::Chat { message, manifest } = content else { return false };
        let Message { text, file_name, data, label: _ } = &self.head;
        (text, file_name, data) == (&message.text, &message.file_name, &message.data)
            && self.rest.as_ref().map(|rest| (rest.text_bytes, rest.digest))
                == manifest.map(|manifest| (manifest.text_bytes, manifest.digest))
    }

    /// Returns what the head will say, and the sealed parts. They hold for any mailbox and keys of the `conversation`.
    pub fn seal_parts(
        &self,
        sender: &Identity,
        conversation: &PublicKey,
        id: MessageId,
    ) -> (Content, Vec<Bytes>) {
        let message = self.head.clone();
        let Some(Rest { plaintext, text_bytes, digest }) = &self.rest else {
            return (Content::Chat { message, manifest: None }, Vec::new());
        };
        // The key follows from the bytes that it seals, so the same message sealed again, even on a restored device,
        // matches the parts that the swarm already holds. Other bytes get another key, so the index is a safe nonce.
        let secret =
            sender.derive_secret("swarmpost 1 part key", &[&conversation.0[..], &id.0, digest].concat());
        let key = *secret.first_chunk().expect("a secret has 32 bytes");
        let manifest =
            Manifest { bytes: plaintext.len() as u32, text_bytes: *text_bytes, digest: *digest, key };
        (Content::Chat { message, manifest: Some(manifest) }, manifest.seal(plaintext))
    }
}
