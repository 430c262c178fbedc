//! A worker's link to a guard: QUIC, or TLS over TCP, with the guard's key pinned.
//!
//! A worker has a [`Dialer`], which opens a [`GuardLink`]. Nodes build on [`frame`], [`tls`] and [`transport`]. This crate
//! moves frames and does not know what they mean, and it depends on no node's crate.

mod caps;
mod crawl;
mod dialer;
mod door;
mod gauge;
mod guard_tls;
mod hopping;
mod knock;
mod meter;
mod nat64;
mod patience;
mod proxy;
mod race;
mod running;
mod sockets;
pub mod testing;
pub mod tls;
pub mod transport;
mod udp_record;
mod ways;
mod web_tls;

pub use dialer::{Borrower, Dialer, GuardLink, LinkStatus};
pub use door::{Door, Turn};
pub use guard_tls::GuardTls;
pub use proxy::ProxySetting;
pub use quinn;
pub use sockets::{ByteStream, Connecting, Routing, Sockets, SystemSockets, lacks_bbr, tune_for_bad_links};
pub use swarmpost_streams::{Command, GuardEvent, STREAMS_MAX, frame, violation};
pub use web_tls::WebIdentity;

use std::sync::{Mutex, MutexGuard};

/// Locks state that a link's tasks share.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no code panics while it holds a link's lock")
}
