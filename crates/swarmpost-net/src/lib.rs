//! TLS and QUIC links with pinned keys.
//!
//! - A node has one [`Listener`], which sorts connections into [`PeerLinks`], [`WorkerLinks`] and [`Calls`].
//! - A worker has a [`Dialer`], which opens a [`GuardLink`].
//! - Anyone may [`call`] a directory node.
//!
//! This crate moves frames and does not know what they mean. A worker's address never leaves it: no event, error or
//! log line carries one. quinn's own tracing does, so a node's log must admit only this project's targets.

mod call;
mod frame;
mod listener;
mod lobby;
mod peer;
mod tls;
mod worker;

pub use call::{ANSWER_BYTES_MAX, Calls, REQUEST_BYTES_MAX, call};
pub use listener::{Listener, Services};
pub use peer::PeerLinks;
pub use quinn;
pub use worker::{
    ByteStream, Connecting, Dialer, GuardEvent, GuardLink, LinkStatus, STREAMS_MAX, Sockets, SystemSockets,
    WorkerLinks, testing,
};

use std::io;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no code panics while it holds a link's lock")
}

async fn within<T>(limit: Duration, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    tokio::time::timeout(limit, work).await?
}

fn violation(what: &'static str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}
