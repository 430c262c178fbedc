//! What a sender writes and a recipient reads.

use std::path::Path;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::{WallTime, limits::MESSAGE_BYTES_MAX};
use swarmpost_pack::{PhotoError, VOICE_STEP_BYTES, VoiceError};

use crate::{HEAD_CONTENT_BYTES_MAX, Kind, MessageRef};

/// The longest label that travels with a message.
pub const LABEL_BYTES_MAX: usize = 128;
/// The longest file name.
pub const FILE_NAME_BYTES_MAX: usize = 255;
/// What [`Message::purpose`] takes of a head.
const PURPOSE_BYTES_MAX: usize = 64;

// No voice note is small enough to travel in a head, and four steps fill a part.
const _: () =
    assert!(VOICE_STEP_BYTES > HEAD_CONTENT_BYTES_MAX && 4 * VOICE_STEP_BYTES == crate::PART_PLAIN_BYTES);

/// Text, a file, or both. Every field is the sender's word, so none is safe to print or use as a path.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Message {
    /// The sender's own name for it.
    pub label: Option<String>,
    /// The text, or a file's caption.
    pub text: String,
    /// Present if `data` is a file.
    pub file_name: Option<String>,
    /// The file's contents.
    pub data: Bytes,
    /// Whether it leaves the outbox first, and stands out on arrival.
    pub urgent: bool,
    /// What it is for.
    pub kind: Kind,
    /// Another letter of the same conversation, which may arrive before this one, after it, or never.
    pub about: Option<MessageRef>,
}

impl Message {
    /// Text alone.
    pub fn text(text: impl Into<String>) -> Self {
        Self { text: text.into(), ..Self::default() }
    }

    /// A file, without a caption.
    pub fn file(name: impl Into<String>, data: impl Into<Bytes>) -> Self {
        Self { file_name: Some(name.into()), data: data.into(), ..Self::default() }
    }

    /// A picture or video for the field: with no metadata, and scaled where that saves bytes and loses only detail.
    pub fn photo(name: &str, picture: &[u8]) -> Result<Self, PhotoError> {
        let photo = swarmpost_pack::photo(picture)?;
        let Some(extension) = photo.extension else { return Ok(Self::file(name, photo.bytes)) };
        Ok(Self::renamed(name, extension, photo.bytes))
    }

    /// A recording as a voice note: padded, fetched before any picture, and shown with a player.
    pub fn voice(recording: &[u8]) -> Result<Self, VoiceError> {
        swarmpost_pack::voice_note(recording).map(|(name, note)| Self::file(name, note))
    }

    /// Whether it came from [`Message::voice`].
    pub fn is_voice(&self) -> bool {
        self.file_name.as_ref().is_some_and(|name| swarmpost_pack::is_voice_note(name, self.data.len()))
    }

    /// What release 0.2.0 made of a picture that [`Message::photo`] accepts, to tell whether that release has sent it.
    pub fn former_photo(name: &str, picture: &[u8]) -> Option<Self> {
        Some(Self::renamed(name, "jpg", swarmpost_pack::former_photo(picture)?))
    }

    fn renamed(name: &str, extension: &str, bytes: Vec<u8>) -> Self {
        let stem = Path::new(name).file_stem().and_then(|stem| stem.to_str()).unwrap_or("photo");
        let stem = &stem[..stem.floor_char_boundary(FILE_NAME_BYTES_MAX - 1 - extension.len())];
        Self::file(format!("{stem}.{extension}"), bytes)
    }

    /// What its parts hold before they are packed.
    pub(crate) fn for_parts(&self, with_text: bool) -> Bytes {
        if with_text { [self.text.as_bytes(), &self.data].concat().into() } else { self.data.clone() }
    }

    /// Shows `label` to the recipient, unless it is longer than [`LABEL_BYTES_MAX`].
    pub fn with_label(self, label: &str) -> Self {
        Self { label: (label.len() <= LABEL_BYTES_MAX).then(|| label.to_owned()), ..self }
    }

    /// Its kind's number and what it is about, unless it is a plain message. Those were signed and hashed before there were kinds.
    pub fn purpose(&self) -> Option<(u8, Option<MessageRef>)> {
        (self.kind != Kind::Message || self.about.is_some()).then_some((self.kind as u8, self.about))
    }

    /// The most text and data that its head can hold.
    pub(crate) fn head_room(&self) -> usize {
        HEAD_CONTENT_BYTES_MAX - self.purpose().map_or(0, |_| PURPOSE_BYTES_MAX)
    }

    /// Whether it is within the limits.
    pub fn check(&self) -> Result<(), SealError> {
        let bytes = self.text.len() + self.data.len();
        let longer = |text: &Option<String>, max| text.as_ref().is_some_and(|text| text.len() > max);
        if bytes > MESSAGE_BYTES_MAX || !self.kind.rules().is_shown && bytes > self.head_room() {
            Err(SealError::TooLarge { bytes })
        } else if longer(&self.file_name, FILE_NAME_BYTES_MAX) || longer(&self.label, LABEL_BYTES_MAX) {
            Err(SealError::NameTooLong)
        } else {
            Ok(())
        }
    }
}

/// Where and when a message was written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// Chosen at random for each installation, so that a restored identity starts a new sequence.
    pub device: u32,
    /// Counts this device's messages to this recipient from 1, so that a gap is noticed.
    pub sequence: u64,
    /// By the sender's clock, and only for display. It travels in whole seconds.
    pub written_at: WallTime,
    /// Whether the sender gives out their address with a check of its network, so that a reader shows it the same way.
    pub has_checked_address: bool,
}

/// Why a message cannot be sent.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum SealError {
    /// Past [`MESSAGE_BYTES_MAX`]; or, for a kind that is not shown, past what one head holds.
    #[error("the message has {bytes} bytes, and the limit is {MESSAGE_BYTES_MAX} (25 MiB)")]
    TooLarge {
        /// Its text and data together.
        bytes: usize,
    },
    /// Past [`FILE_NAME_BYTES_MAX`] or [`LABEL_BYTES_MAX`].
    #[error("a file name may have {FILE_NAME_BYTES_MAX} bytes, and a label {LABEL_BYTES_MAX}")]
    NameTooLong,
    /// Nobody could own the address.
    #[error("the address does not hold a usable key")]
    BadRecipient,
}

/// Why a stored item is not mail. Anyone can put anything in a mailbox, so readers expect these.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum OpenError {
    /// Sealed by a later release.
    #[error("the message needs a newer Swarmpost")]
    Unsupported,
    /// Sealed for another key, mailbox or ID, or changed on the way.
    #[error("the message is damaged or not for this mailbox")]
    Unreadable,
    /// Not signed by the sender that it names.
    #[error("the sender's signature does not match")]
    Forged,
    /// It opens, but breaks the format's rules.
    #[error("the message is malformed")]
    Malformed,
}
