//! The worker's library: a durable outbox, mailboxes, guards and retries.
//!
//! A [`Home`] is a folder with a key and a [`Store`]. One process owns it, and a [`Handle`] makes [`requests`] of that. A
//! [`Client`] is a handle whose own program is the owner.
//!
//! This crate contacts only relays, and never lets the device's wall clock shape what it asks or accepts.
//!
//! ```no_run
//! # async fn example() -> swarmpost_client::Result<()> {
//! use swarmpost_client::feed::{Cursor, News, Topic};
//! use swarmpost_client::requests::{Advance, ReadFeed};
//! use swarmpost_client::{Handle, Home, Message};
//!
//! let handle = Handle::connect(&Home::unlock("alice", None)?)?;
//! handle.post("Bob", Message::text("Back on Tuesday."))?;
//! handle.set_online(true);
//! handle.sync().await?;
//! let page = handle.call(ReadFeed { topic: Topic::Mail, cursor: Cursor::Reader("mine".into()), limit: 100 })?;
//! for (token, news) in page.news {
//!     if let News::Message(line, _) = news {
//!         println!("{}: {:?}", line.from, line.text);
//!     }
//!     handle.call(Advance { reader: "mine".into(), to: token })?;
//! }
//! # Ok(()) }
//! ```

#[cfg(any(windows, test))]
mod access;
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
mod trial;
mod wipe;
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
pub use swarmpost_core::{Call, Founder, Founding, Key, Request, Value, feed, requests};
pub use swarmpost_engine as engine;
pub use swarmpost_envelope::{
    Address, Destination, Identity, Kind, Message, MessageRef, PHOTO_FILE_BYTES_MAX, Packed, PhotoError,
    abort_on_other_panics, holds_location,
};
pub use swarmpost_mail::{
    DiskBudget, Draft, Dropped, Entry, Error, Event, FREE_BYTES_MIN, Loss, OUTBOX_MESSAGES_MAX, PageSeen,
    Result, Row, Salvage, State, StillPacked, Store, Summary, Tx, UNOPENED_HEADS_MAX, Usage, social,
};
pub use swarmpost_map::Invite;
pub use swarmpost_wire::mail::Refusal;
