//! A worker's link to a guard: QUIC, or TLS over TCP, with the guard's key pinned.
//!
//! A worker has a [`Dialer`], which opens a [`GuardLink`]. Nodes build on [`frame`], [`tls`] and [`transport`]. This crate
//! moves frames and does not know what they mean, and it depends on no node's crate.

mod dialer;
pub mod frame;
mod gauge;
mod knock;
mod meter;
mod proxy;
mod sockets;
pub mod testing;
pub mod tls;
pub mod transport;
mod udp_record;
mod ways;

pub use dialer::{Dialer, GuardEvent, GuardLink, LinkStatus};
pub use proxy::ProxySetting;
pub use quinn;
pub use sockets::{ByteStream, Connecting, Sockets, SystemSockets, lacks_bbr, tune_for_bad_links};
pub use transport::STREAMS_MAX;

use std::io;
use std::sync::{Mutex, MutexGuard};

/// Locks state that a link's tasks share.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no code panics while it holds a link's lock")
}

/// The error for a rule that the other end has broken.
pub fn violation(what: &'static str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}
