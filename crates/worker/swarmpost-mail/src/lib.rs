//! Taking mail in and composing it: what a worker's device does between an envelope and its store.
//!
//! All of it happens inside one transaction, a [`Tx`]. Its own methods are what programs use. [`Tx::outgoing`],
//! [`Tx::incoming`] and [`Tx::downloading`] are what the engine uses, and they give and take only sealed items.
//! Nothing here touches a socket, a file, a thread or a clock.

mod ahead;
mod asking;
mod blocked;
mod budget;
mod compose;
mod crowding;
mod delete;
mod delivery;
mod display;
mod downloading;
mod entry;
mod error;
mod event;
mod gone;
mod incoming;
mod joining;
mod labels;
mod marks;
mod outgoing;
mod packing;
mod repair;
mod search;
mod sent;
mod settings;
mod sketches;
pub mod social;
mod store;
mod stored;
mod take;
#[cfg(test)]
mod tests;
mod trials;
mod unread;
mod urgent;

pub use ahead::Ahead;
pub use budget::{DiskBudget, FREE_BYTES_MIN};
pub use compose::{Draft, OUTBOX_MESSAGES_MAX};
pub use delivery::{Delivery, MessageRef};
pub use downloading::{Downloading, MissingParts, WantedFile};
pub use entry::{Entry, State, StillPacked};
pub use error::{Error, Result};
pub use event::{Event, PageSeen};
pub use gone::{DropPoint, Dropped};
pub use incoming::{Digests, Followed, Incoming, Source, UNOPENED_HEADS_MAX};
pub use marks::MarkKeys;
pub use outgoing::{Outgoing, Parcel, Verdict, Way};
pub use repair::Salvage;
pub use search::{Hit, Hits};
pub use settings::{Summary, Usage};
pub use store::{Changes, Disk, Store, Tx};
pub use swarmpost_store::{Loss, Row, Setting};
pub use trials::Trials;
pub use urgent::is_want_of_room;
