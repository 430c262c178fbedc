//! A link's streams, without I/O or a clock: frames, their order, and what a worker makes of them.
//!
//! The native client, a guard and a browser all run this, and differ only in what carries it.

pub mod certificate;
pub mod frame;
mod outbox;
mod session;
mod slices;

use std::io;
use std::time::Duration;

use bytes::Bytes;

pub use outbox::{Class, Outbox, Turn};
pub use session::{Carrier, Command, GuardEvent, Session};
pub use slices::Slices;

/// Onions that one link carries at a time. More wait their turn at the worker.
pub const STREAMS_MAX: usize = 512;
/// The stream of the hello and the notices.
pub const CONTROL_STREAM: u64 = 0;
/// Long enough for a keep-alive to be sent again several times.
pub const SILENCE_MAX: Duration = Duration::from_secs(120);

/// One end of a link.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum End {
    /// The one that dials.
    Worker,
    /// The one that answers.
    Guard,
}

/// Something that happened on one stream.
pub enum MuxEvent {
    /// Its next bytes have come.
    Data(u64, Bytes),
    /// The other end has written its last.
    End(u64),
    /// A message with this much credit has left the outbox.
    Taken(u64, u32),
    /// Everything written to the stream has arrived. A guard over TCP knows only that it has left.
    Delivered(u64),
    /// The other end abandoned the stream.
    Cancelled(u64),
    /// A probe has come, which belongs to no stream.
    Probe,
}

/// The error for a rule that the other end has broken.
pub fn violation(what: &'static str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}
