//! Every message that crosses a link. All are postcard; new variants go at the end of their enum.
//!
//! - [`mail`]: worker and swarm member, inside the onion, and [`custody`] and [`courier`]: its extras.
//! - [`record`]: a mailbox's signed record, [`held`]: how it changes, and [`keeping`]: what its swarm says of it.
//! - [`lock`]: the record of a person's own mailbox, and [`dates`]: what came before it shut somebody out.
//! - [`link`]: worker and guard.
//! - [`peer`]: node and node.
//! - [`report`] and [`machine`]: node and directory.

pub mod courier;
pub mod custody;
pub mod dates;
pub mod deposits;
mod health;
pub mod held;
pub mod keeping;
pub mod link;
pub mod lock;
pub mod machine;
pub mod mail;
pub mod overruled;
pub mod peer;
pub mod postmarks;
pub mod record;
pub mod report;
pub mod testimony;

/// The level of the protocol. Every program on a network speaks the same one, and links refuse any other.
pub const LEVEL: u8 = 9;

/// The byte with which onions' payloads, and nodes' frames, begin.
pub const VERSION: u8 = 2;
