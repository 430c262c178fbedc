//! What both ends of a link share.
//!
//! Both ends speak in numbered streams through a [`Mux`], which is QUIC or, where UDP is blocked, TLS over TCP. Stream 0
//! carries the hello and the notices, and each onion has another.

pub(crate) mod chain;
pub mod quic;
mod tcp;

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::sync::mpsc;

use crate::gauge::Gauge;

pub use chain::Chains;
pub use swarmpost_streams::{CONTROL_STREAM, Class, End, MuxEvent, STREAMS_MAX};
use swarmpost_streams::{Carrier, Outbox, SILENCE_MAX, Turn};
pub use tcp::TcpMux;

/// Many byte streams on one connection. The worker opens a stream by writing to it.
pub trait Mux: Send {
    /// Moves bytes as far as it can, and takes in no more for `events` unless it `may_read`. It arranges to be woken, except
    /// for what it has left unread.
    fn advance(
        &mut self,
        cx: &mut Context<'_>,
        outbox: &mut Outbox,
        events: &mut Vec<MuxEvent>,
        may_read: bool,
    ) -> io::Result<()>;
    /// Abandons both directions of a stream.
    fn cancel(&mut self, stream: u64);
    /// Sends a [`MuxEvent::Probe`] ahead of all data. A guard answers each with one of its own.
    fn probe(&mut self);
    /// The smoothed round trip.
    fn rtt(&self) -> Duration;
    /// Joins a worker's end to what its device knows of the link, so that both ends start at the right rate. It tells
    /// `strains` when a transfer either way is slow.
    fn share(&mut self, _gauge: Arc<Mutex<Gauge>>, _strains: mpsc::Sender<Strain>) {}
    /// The worker has shown a good pass, and may now have more on its way.
    fn welcome(&mut self) {}
}

/// A transfer over QUIC that gets all that the path gives, which is little. Only its sender can tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Strain {
    /// Whether the worker is the sender.
    pub is_upload: bool,
    /// Bytes a second.
    pub rate: u32,
    /// For how long in all the link has been so.
    pub lasted: Duration,
    /// The least that a round trip takes through the transfer's queue. `None` if the path drops packets instead.
    pub shared_rtt: Option<Duration>,
}

/// A connection, and what waits to go out on it.
pub struct Wire {
    /// The connection.
    pub mux: Box<dyn Mux>,
    /// What waits.
    pub outbox: Outbox,
    events: Vec<MuxEvent>,
    /// Held back until the events that came before it have been handled.
    failure: Option<io::Error>,
}

impl Wire {
    /// With nothing waiting.
    pub fn new(mux: impl Mux + 'static) -> Self {
        Self { mux: Box::new(mux), outbox: Outbox::default(), events: Vec::new(), failure: None }
    }

    /// Moves bytes until something happens. Cancel safe.
    pub async fn next_events(&mut self) -> io::Result<Vec<MuxEvent>> {
        poll_fn(|cx| {
            self.advance(cx, true);
            if !self.events.is_empty() {
                return Poll::Ready(Ok(std::mem::take(&mut self.events)));
            }
            self.failure.take().map_or(Poll::Pending, |failure| Poll::Ready(Err(failure)))
        })
        .await
    }

    /// Awaits `work`. Meanwhile the link reads nothing, but goes on sending and acknowledging, so that a busy owner is not
    /// taken for a bad link.
    pub async fn meanwhile<T>(&mut self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        poll_fn(|cx| {
            let outcome = work.as_mut().poll(cx);
            if outcome.is_pending() {
                self.advance(cx, false);
            }
            outcome
        })
        .await
    }

    fn advance(&mut self, cx: &mut Context<'_>, may_read: bool) {
        if self.failure.is_none() {
            self.failure = self.mux.advance(cx, &mut self.outbox, &mut self.events, may_read).err();
        }
    }

    /// Abandons a stream, and what waits on it.
    pub fn cancel(&mut self, stream: u64) {
        self.outbox.forget(stream);
        self.mux.cancel(stream);
    }
}

impl Carrier for Wire {
    fn outbox(&mut self) -> &mut Outbox {
        &mut self.outbox
    }

    fn cancel(&mut self, stream: u64) {
        Wire::cancel(self, stream);
    }

    fn probe(&mut self) {
        self.mux.probe();
    }
}
