//! Identities, addresses and end-to-end encryption: all that only a sender and a recipient can read.
//!
//! [`seal`] turns a [`Message`] into the items that a swarm stores, and [`open`] turns a head back into one.
//! Nothing here touches a socket, a disk or a clock, or knows how items travel.

mod address;
mod group;
mod head;
mod identity;
mod key_file;
mod message;
mod parts;

pub use address::{Address, AddressError};
pub use group::{GroupId, GroupKeys};
pub use head::{Destination, MailboxKeys, Opened, open, seal};
pub use identity::{Identity, PhraseError};
pub use key_file::KeyFileError;
pub use message::{FILE_NAME_BYTES_MAX, Kind, LABEL_BYTES_MAX, Message, OpenError, SealError, Stamp};
pub use parts::{Manifest, PART_PLAIN_BYTES};
