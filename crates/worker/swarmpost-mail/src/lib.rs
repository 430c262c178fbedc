//! Taking mail in and composing it: what a worker's device does between an envelope and its store.
//!
//! All of it happens inside one transaction, a [`Tx`]. Its own methods are what programs use. [`Tx::outgoing`],
//! [`Tx::incoming`] and [`Tx::downloading`] are what the engine uses, and they give and take only sealed items.
//! Nothing here touches a socket, a file, a thread or a clock.

mod addresses;
pub mod courier;
mod error;
mod event;
mod features;
mod gate;
mod groups;
mod hooks;
mod input_error;
mod jobs;
mod letters;
mod people;
mod repair;
mod settings;
pub mod social;
mod store;
mod table;
#[cfg(test)]
mod tests;
mod upgrades;

pub use error::{Error, Result};
pub use event::{Event, PageSeen};
pub use jobs::Jobs;
pub use letters::ahead::Ahead;
pub use letters::budget::{DiskBudget, FREE_BYTES_MIN};
pub use letters::compose::{Draft, OUTBOX_MESSAGES_MAX};
pub use letters::delivery::Delivery;
pub use letters::downloading::{Downloading, MissingParts, WantedFile};
pub use letters::entry::{Entry, State, StillPacked};
pub use letters::gone::{DropPoint, Dropped};
pub use letters::incoming::{Digests, Followed, Incoming, Source, UNOPENED_HEADS_MAX};
pub use letters::marks::MarkKeys;
pub use letters::outgoing::{Outgoing, Parcel, Verdict, Way};
pub use letters::trials::Trials;
pub use letters::urgent::is_want_of_room;
pub use repair::Salvage;
pub use settings::{Summary, Usage};
pub use social::search::{Hit, Hits};
pub use store::{Changes, Disk, Store, Tx};
pub use swarmpost_envelope::{Kind, MessageRef};
pub use swarmpost_store::{Loss, Row, Setting};
