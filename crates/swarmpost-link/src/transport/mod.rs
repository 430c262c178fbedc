//! What both ends of a link share.
//!
//! Both ends speak in numbered streams through a [`Mux`], which is QUIC or, where UDP is blocked, TLS over TCP. Stream 0
//! carries the hello and the notices, and each onion has another.

mod controller;
mod copier;
mod outbox;
mod pulse;
pub mod quic;
mod tcp;
mod window;

use std::future::poll_fn;
use std::io;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;

pub use copier::Copier;
pub use outbox::Class;
use outbox::Outbox;
pub use tcp::TcpMux;

/// Onions that one link carries at a time. More wait their turn at the worker.
pub const STREAMS_MAX: usize = 128;
/// The stream of the hello and the notices.
pub const CONTROL_STREAM: u64 = 0;
/// Long enough for a keep-alive to be sent again several times.
const SILENCE_MAX: Duration = Duration::from_secs(120);

/// One end of a link.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum End {
    /// The one that dials.
    Worker,
    /// The one that answers.
    Guard,
}

/// Many byte streams on one connection. The worker opens a stream by writing to it.
pub trait Mux: Send {
    /// Moves bytes both ways as far as it can. Unless it adds to `events`, it arranges to be woken.
    fn advance(
        &mut self,
        cx: &mut Context<'_>,
        outbox: &mut Outbox,
        events: &mut Vec<MuxEvent>,
    ) -> io::Result<()>;
    /// Abandons both directions of a stream.
    fn cancel(&mut self, stream: u64);
    /// Sends a [`MuxEvent::Probe`] ahead of all data. A guard answers each with one of its own.
    fn probe(&mut self);
    /// Sends the packets of the next `bytes` twice, where the transport can.
    fn copy_next(&self, _bytes: usize) {}
    /// The smoothed round trip.
    fn rtt(&self) -> Duration;
    /// The worker has shown a good pass, and may now have more on its way.
    fn welcome(&self) {}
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

/// A connection, and what waits to go out on it.
pub struct Wire {
    /// The connection.
    pub mux: Box<dyn Mux>,
    /// What waits.
    pub outbox: Outbox,
    /// Held back until the events that came before it have been handled.
    failure: Option<io::Error>,
}

impl Wire {
    /// With nothing waiting.
    pub fn new(mux: impl Mux + 'static) -> Self {
        Self { mux: Box::new(mux), outbox: Outbox::default(), failure: None }
    }

    /// Moves bytes until something happens. Cancel safe.
    pub async fn next_events(&mut self) -> io::Result<Vec<MuxEvent>> {
        poll_fn(|cx| {
            let mut events = Vec::new();
            if self.failure.is_none() {
                self.failure = self.mux.advance(cx, &mut self.outbox, &mut events).err();
            }
            if !events.is_empty() {
                return Poll::Ready(Ok(events));
            }
            self.failure.take().map_or(Poll::Pending, |failure| Poll::Ready(Err(failure)))
        })
        .await
    }

    /// Abandons a stream, and what waits on it.
    pub fn cancel(&mut self, stream: u64) {
        self.outbox.forget(stream);
        self.mux.cancel(stream);
    }
}
