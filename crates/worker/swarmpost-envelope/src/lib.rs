//! Identities, addresses and end-to-end encryption: all that only a sender and a recipient can read.
//!
//! A [`Message`] is [`Packed`] into [`Content`] and sealed parts. [`seal_head`] seals content, and [`open`] gives it back.
//! Nothing here touches a socket, a disk or a clock, or knows how items travel.

mod account;
mod address;
mod content;
mod device_keys;
mod group;
mod head;
mod identity;
mod key_file;
mod kind;
mod letter;
mod message;
mod packed;
mod parts;
mod run;
mod sketch;
pub mod unicode;

pub use account::{Account, PhraseError};
pub use address::{Address, AddressError, WrittenAddress};
pub use content::{Content, HEAD_CONTENT_BYTES_MAX};
pub use device_keys::DeviceKeys;
pub use group::{GroupId, GroupKeys};
pub use head::{
    Destination, KNOWN_FORMATS, MailboxKeys, Opened, Postscript, Timer, open, seal, seal_head, seal_letter,
};
pub use identity::{Identity, StoreKey};
pub use key_file::KeyFileError;
pub use kind::{Kind, MessageRef, Rules};
pub use message::{FILE_NAME_BYTES_MAX, LABEL_BYTES_MAX, Message, OpenError, SealError, Stamp};
pub use packed::Packed;
pub use parts::{Manifest, PART_PLAIN_BYTES, Packing};
pub use run::{RUNS_MAX, Run, Tally};
pub use sketch::Sketch;
pub use swarmpost_pack::{
    Location, PHOTO_FILE_BYTES_MAX, PhotoError, VOICE_BYTES_MAX, VoiceError, abort_on_other_panics,
    holds_location, is_container, is_voice_note, location, location_warning, unpack_sketch, without_metadata,
};
