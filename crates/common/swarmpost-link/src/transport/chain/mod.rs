//! One stream of bytes each way, over one TLS connection or, where the network cuts each flow after so many bytes, over
//! one after another.
//!
//! No end writes more than its share on a connection, so nothing is lost between two, and nothing is kept to be sent
//! again. An onion of any size crosses in pieces that fit. If a connection fails all the same, so does the link.

mod guard;
#[cfg(test)]
mod tests;
mod window;
mod worker;

use std::borrow::Cow;
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use swarmpost_wire::link::TCP_BATCH_BYTES;
use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio::time::Instant;

pub use guard::Chains;
use guard::Listing;
use window::Window;
pub(crate) use worker::Spares;

use crate::frame::{self, Deframer};
use crate::violation;

/// The first byte of each connection. No link of bare slices begins with it.
const MARK: u8 = 0;
/// The most that anyone can have a guard send or read, to time TCP.
pub(crate) const FILLER_BYTES_MAX: u32 = 32 * 1024;
/// Connections that one link holds beyond its oldest. One direction may run a whole window ahead of the other.
const SPARES_MAX: usize = 32;
const DATA_BYTES_MAX: usize = 2 * TCP_BATCH_BYTES;
/// What a write adds to a flow: TLS's header, a packet's, and an acknowledgment.
const WRITE_BYTES: u64 = 130;
const SHARE_BYTES_MIN: u64 = 1000;

/// Random, and known only to the two ends.
type Token = [u8; 16];

/// A TLS connection.
pub trait Connection: AsyncBufRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncBufRead + AsyncWrite + Send + Unpin> Connection for T {}

/// What a worker says first on each connection.
#[derive(Serialize, Deserialize)]
pub(crate) enum Opening {
    Begin {
        token: Token,
        rtt: Duration,
    },
    Join {
        token: Token,
        number: u64,
    },
    /// Filler follows, and the guard answers with its own.
    Measure {
        up_bytes: u32,
        down_bytes: u32,
    },
}

impl Opening {
    pub(crate) fn encode(&self) -> Vec<u8> {
        [&[MARK], &frame::encode(self)[..]].concat()
    }
}

#[derive(Serialize, Deserialize)]
enum Piece {
    Data(Bytes),
    /// How many bytes of data the other end may have written in all.
    Allow(u64),
    /// How much the guard may write on each connection, if there is a limit.
    Share(Option<u64>),
    /// What follows is on the next connection.
    Next,
}

struct Joined {
    number: u64,
    stream: Box<dyn Connection>,
    _handle: Option<OwnedSemaphorePermit>,
}

enum Supply {
    /// With the guard's share, as it was last told.
    Worker(Spares, Option<u64>),
    Guard {
        joins: mpsc::Receiver<Joined>,
        _listing: Listing,
    },
}

/// One end of the stream.
pub(crate) struct Chain {
    supply: Supply,
    connections: BTreeMap<u64, Joined>,
    reading: u64,
    deframer: Deframer,
    arrived: VecDeque<Bytes>,
    window: Window,
    writing: u64,
    /// What this end may write on each connection, and has on this one.
    share: Option<u64>,
    spent: u64,
    /// How much more data the other end allows, and its last total.
    credit: u64,
    allowed: u64,
    /// Pieces that wait for the next write.
    staged: Vec<u8>,
    /// Those that are being written, and whether they are the connection's last.
    leaving: Option<(Bytes, bool)>,
}

impl Chain {
    pub(crate) fn at_worker(stream: Box<dyn Connection>, rtt: Duration, spares: Spares) -> Self {
        let staged = Opening::Begin { token: spares.token(), rtt }.encode();
        Self { staged, ..Self::new(stream, rtt, Supply::Worker(spares, None)) }
    }

    fn at_guard(
        stream: Box<dyn Connection>,
        rtt: Duration,
        joins: mpsc::Receiver<Joined>,
        listing: Listing,
    ) -> Self {
        Self::new(stream, rtt, Supply::Guard { joins, _listing: listing })
    }

    fn new(stream: Box<dyn Connection>, rtt: Duration, supply: Supply) -> Self {
        Self {
            supply,
            connections: [(0, Joined { number: 0, stream, _handle: None })].into(),
            reading: 0,
            deframer: Deframer::default(),
            arrived: VecDeque::new(),
            window: Window::new(rtt),
            writing: 0,
            share: None,
            spent: 0,
            credit: window::FIRST_BYTES,
            allowed: window::FIRST_BYTES,
            staged: Vec::new(),
            leaving: None,
        }
    }

    /// Takes in the connections that have joined, and drops those that both ends have left.
    fn tend(&mut self, cx: &mut Context<'_>) -> io::Result<()> {
        let oldest = self.reading.min(self.writing);
        self.connections.retain(|&number, _| number >= oldest);
        let has_guard_spoken = self.has_guard_spoken();
        loop {
            let joined = match &mut self.supply {
                Supply::Guard { joins, .. } => match joins.poll_recv(cx) {
                    Poll::Ready(Some(joined)) => joined,
                    _ => return Ok(()),
                },
                Supply::Worker(..) if !has_guard_spoken => return Ok(()),
                Supply::Worker(spares, told) => {
                    // The guard may have used its share up before it heard that there is none any more.
                    let is_cut = told.is_some() || self.reading != self.writing;
                    let Poll::Ready(joined) = spares.poll_next(cx, self.reading, is_cut) else {
                        return Ok(());
                    };
                    joined?
                }
            };
            if self.connections.len() > SPARES_MAX || self.connections.insert(joined.number, joined).is_some()
            {
                return Err(violation("a link has too many connections"));
            }
        }
    }

    fn take(&mut self, piece: Piece) -> io::Result<()> {
        match (piece, &self.supply) {
            (Piece::Data(bytes), _) => self.arrived.extend(Some(bytes).filter(|bytes| !bytes.is_empty())),
            (Piece::Allow(total), _) => {
                self.credit += total.saturating_sub(self.allowed);
                self.allowed = self.allowed.max(total);
            }
            (Piece::Share(share), Supply::Guard { .. }) => {
                self.share = share.map(|it| it.max(SHARE_BYTES_MIN))
            }
            (Piece::Share(_), Supply::Worker(..)) => return Err(violation("only a worker sets shares")),
            (Piece::Next, _) if self.reading > self.writing + SPARES_MAX as u64 => {
                return Err(violation("a link has too many connections"));
            }
            (Piece::Next, _) => self.reading += 1,
        }
        Ok(())
    }

    /// Ready once all that was staged before has been written, on a connection that has room for more.
    fn poll_clear(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        loop {
            self.tend(cx)?;
            let Some(connection) = self.connections.get_mut(&self.writing) else { return Poll::Pending };
            let Some((bytes, is_last)) = &mut self.leaving else { break };
            ready!(frame::poll_write_all(cx, &mut connection.stream, bytes))?;
            if *is_last {
                (self.writing, self.spent) = (self.writing + 1, 0);
            }
            self.leaving = None;
        }
        if let Supply::Worker(spares, told) = &mut self.supply {
            let shares = spares.shares();
            self.share = shares.map(|[up, _]| up);
            if std::mem::replace(told, shares.map(|[_, down]| down)) != *told {
                frame::append(&Piece::Share(*told), &mut self.staged);
            }
        }
        self.window
            .take_news()
            .into_iter()
            .for_each(|total| frame::append(&Piece::Allow(total), &mut self.staged));
        Poll::Ready(Ok(()))
    }

    fn room(&self) -> u64 {
        self.share.map_or(u64::MAX, |share| share.saturating_sub(self.spent + self.staged.len() as u64))
    }

    /// Its first word shows that it knows the token. Until then no spare is dialled, so neither end may move on.
    fn has_guard_spoken(&self) -> bool {
        match self.supply {
            Supply::Worker(..) => !self.window.is_unused(),
            Supply::Guard { .. } => self.has_written(),
        }
    }

    fn has_written(&self) -> bool {
        self.credit < self.allowed
    }

    /// Starts to write what is staged, and returns whether there was anything. An end follows one that has moved on.
    fn dispatch(&mut self) -> bool {
        let is_last = self.has_guard_spoken() && (self.reading > self.writing || self.room() <= WRITE_BYTES);
        if is_last {
            frame::append(&Piece::Next, &mut self.staged);
        }
        if !self.staged.is_empty() {
            self.spent += self.staged.len() as u64 + WRITE_BYTES;
            self.leaving = Some((std::mem::take(&mut self.staged).into(), is_last));
        }
        self.leaving.is_some()
    }
}

impl AsyncBufRead for Chain {
    fn poll_fill_buf(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<&[u8]>> {
        let this = self.get_mut();
        while this.arrived.is_empty() {
            this.tend(cx)?;
            let Some(connection) = this.connections.get_mut(&this.reading) else { return Poll::Pending };
            let mut pieces = Vec::new();
            let take = |bytes: Cow<'_, [u8]>| frame::decode(&bytes).map(|piece| pieces.push(piece));
            ready!(this.deframer.poll_cut(cx, &mut connection.stream, DATA_BYTES_MAX + 8, take))?;
            pieces.into_iter().try_for_each(|piece| this.take(piece))?;
        }
        Poll::Ready(Ok(&this.arrived[0]))
    }

    fn consume(mut self: Pin<&mut Self>, bytes: usize) {
        self.window.note_read(Instant::now(), bytes);
        self.arrived.front_mut().into_iter().for_each(|front| front.advance(bytes));
        self.arrived.pop_front_if(|front| front.is_empty());
    }
}

impl AsyncRead for Chain {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let chunk = ready!(self.as_mut().poll_fill_buf(cx))?;
        let len = chunk.len().min(buffer.remaining());
        buffer.put_slice(&chunk[..len]);
        self.consume(len);
        Poll::Ready(Ok(()))
    }
}

/// More credit comes only by reading, so the same task must do that too.
impl AsyncWrite for Chain {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        loop {
            ready!(self.poll_clear(cx))?;
            let len = (bytes.len().min(DATA_BYTES_MAX) as u64).min(self.credit).min(self.room()) as usize;
            if len > 0 {
                self.credit -= len as u64;
                frame::append(&Piece::Data(Bytes::copy_from_slice(&bytes[..len])), &mut self.staged);
                self.dispatch();
                return Poll::Ready(Ok(len));
            }
            if !self.dispatch() {
                return Poll::Pending;
            }
        }
    }

    /// The opening waits for the hello, so that the two share a packet.
    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while self.has_written() || !self.window.is_unused() {
            ready!(self.poll_clear(cx))?;
            if !self.dispatch() {
                break;
            }
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_flush(cx)
    }
}
