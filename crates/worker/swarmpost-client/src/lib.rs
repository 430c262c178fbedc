//! The worker's library: a durable outbox, mailboxes, guards and retries.
//!
//! A [`Home`] is a folder with a key and a [`Store`]. A [`Client`] works on one, on the tokio runtime. Inside it is an
//! [`engine::Engine`], which has no socket, clock or randomness of its own, so that a simulator can drive the same code.
//!
//! This crate contacts only relays, and never lets the device's wall clock shape what it asks or accepts.
//!
//! ```no_run
//! # async fn example(to: swarmpost_client::Address) -> swarmpost_client::Result<()> {
//! use swarmpost_client::{Client, Draft, Home, Message, Options};
//!
//! let client = Client::open(&Home::unlock("alice", None)?, Options::default())?;
//! client.send(&Draft::to(to, Message::text("Back on Tuesday.")))?;
//! client.sync().await?;
//! for entry in client.read(|tx| tx.new_messages(100))? {
//!     println!("{:?}", entry.message.text);
//! }
//! # Ok(()) }
//! ```

mod client;
mod database;
mod downloads;
mod driver;
mod guard_links;
mod handle;
mod home;
mod host;
mod machine;
mod options;
mod overwriting;
mod owner;
mod preparing;
mod printed;
mod wiping;
mod wreck;

pub use client::Client;
pub use database::StoreMode;
pub use downloads::Downloads;
pub use driver::instant_of;
pub use engine::{LinkReport, MapMemo, Receive};
pub use guard_links::GuardLinks;
pub use handle::Handle;
pub use home::Home;
pub use options::{Observer, Options, WallClock};
pub use owner::{forbid_core_dumps, serve_as_owner};
pub use swarmpost_core::{Founder, Founding, Key, Request, feed, requests};
pub use swarmpost_engine as engine;
pub use swarmpost_envelope::{
    Address, Destination, Identity, Message, PHOTO_FILE_BYTES_MAX, Packed, PhotoError, abort_on_other_panics,
    holds_location,
};
pub use swarmpost_mail::{
    DiskBudget, Draft, Dropped, Entry, Error, Event, FREE_BYTES_MIN, Loss, OUTBOX_MESSAGES_MAX, PageSeen,
    Result, Row, Salvage, State, StillPacked, Store, Summary, Tx, UNOPENED_HEADS_MAX, Usage, social,
};
pub use swarmpost_map::Invite;
pub use swarmpost_wire::mail::Refusal;
