//! Taking mail in and composing it, inside the store's transactions.

#![allow(missing_docs)]

mod error;
mod event;
pub mod social;
pub mod store;
#[doc(hidden)]
pub mod toy_swarm;

pub use error::{Error, Result};
pub use event::{Event, PageSeen};
pub use store::{
    Draft, Entry, OUTBOX_MESSAGES_MAX, Row, Salvage, State, Store, StoreMode, Summary, Tx, Usage,
};
