//! What a head can say.

use bytes::Bytes;
use swarmpost_base::limits::HEAD_BYTES_MAX;

use crate::{Manifest, Message, SealError};

/// The most that a head spends on anything but text and data: keys, stamp, label, file name and manifest.
const OVERHEAD_BYTES_MAX: usize = 640;
/// The most text and data in a head. It ignores the stamp and the recipient, so that a message is always cut alike.
pub const HEAD_CONTENT_BYTES_MAX: usize = HEAD_BYTES_MAX - OVERHEAD_BYTES_MAX;
/// What a manifest's [`crate::Packing`] takes of that.
pub(crate) const PACKING_BYTES_MAX: usize = 48;

/// What a head says.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "nearly all mail is the large one")]
pub enum Content {
    /// For a person to read.
    Chat {
        /// All of the message, unless there is a manifest: then [`Manifest::complete`] supplies the rest.
        message: Message,
        /// Present if the message has parts.
        manifest: Option<Manifest>,
        /// A JPEG of about 1 kB, if its parts hold a picture.
        preview: Option<Bytes>,
        /// Whether its head is compressed, where that saves anything.
        compress: bool,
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

    /// The hash that stands for it: of what its parts unpack to if it has any, and otherwise of its text and data.
    pub fn digest(&self) -> [u8; 32] {
        match self {
            Self::Chat { manifest: Some(manifest), .. } => manifest.unpacked_digest(),
            Self::Chat { message, .. } => {
                blake3::Hasher::new().update(message.text.as_bytes()).update(&message.data).finalize().into()
            }
            Self::Group(event) => blake3::hash(event).into(),
        }
    }

    /// Whether it is `other`, whatever their labels, and however it was packed.
    pub fn is(&self, other: &Message) -> bool {
        let Self::Chat { message, manifest, .. } = self else { return false };
        (&message.file_name, message.purpose()) == (&other.file_name, other.purpose())
            && match manifest {
                None => (&message.text, &message.data) == (&other.text, &other.data),
                Some(manifest) => {
                    let has_text = manifest.text_bytes > 0;
                    (if has_text {
                        other.text.len() == manifest.text_bytes as usize
                    } else {
                        other.text == message.text
                    }) && blake3::hash(&other.for_parts(has_text)) == manifest.unpacked_digest()
                }
            }
    }

    /// Whether it keeps to the limits.
    pub fn check(&self) -> Result<(), SealError> {
        let (bytes, room) = match self {
            Self::Chat { message, manifest: Some(manifest), .. } if !message.kind.rules().is_shown => {
                return Err(SealError::TooLarge { bytes: manifest.bytes as usize });
            }
            Self::Chat { message, manifest, preview, .. } => {
                message.check()?;
                let packing = manifest.and_then(|manifest| manifest.packing).map_or(0, |_| PACKING_BYTES_MAX);
                let preview = preview.as_ref().map_or(0, Bytes::len);
                (message.text.len() + message.data.len() + packing + preview, message.head_room())
            }
            Self::Group(event) => (event.len(), HEAD_CONTENT_BYTES_MAX),
        };
        if bytes > room { Err(SealError::TooLarge { bytes }) } else { Ok(()) }
    }
}
