//! Sealing and peeling onion layers. `docs/protocol/onion.md` gives the bytes.
//!
//! A worker [`seal`]s a request and reads the answer with a [`ReplyReader`]. A node peels its layer with its
//! [`Keyring`], and answers through a [`MiddleCircuit`] or a [`ReplyWriter`]. This crate chooses no paths and opens no sockets.

// Without a keyring nothing peels, and the two halves share their formats' files.
#![cfg_attr(not(feature = "keyring"), allow(dead_code, unused_imports))]

mod branch;
mod collected;
#[cfg(feature = "keyring")]
mod keyring;
mod layer;
mod member;
mod middle;
#[cfg(feature = "keyring")]
mod replay;
mod worker;

pub use branch::{BranchReader, BranchReplies};
pub use collected::{Collector, open_collected};
#[cfg(feature = "keyring")]
pub use keyring::{HeaderOpener, Keyring, OpenedHeader};
pub use member::{Opened, ReplyWriter, UncheckedRequest};
pub use middle::{MiddleCircuit, MiddleFailure, Peeled};
pub use worker::{Hop, Path, ReadError, ReplyKeys, ReplyReader, SealError, seal, seal_ahead, seal_with};

/// Why a node could not peel its layer. The node answers with a reset.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum PeelError {
    /// Sealed to a key that this node does not have, or changed on the way.
    #[error("the onion cannot be opened with this node's keys")]
    Unreadable,
    /// This node has peeled it before.
    #[error("the onion is a replay")]
    Replayed,
}
