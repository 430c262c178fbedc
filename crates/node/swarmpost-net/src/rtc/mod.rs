//! A browser's WebRTC data channel over TCP, as a stream of bytes. It then carries slices, as TLS does.

mod channel;
mod rehearsal;

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncBufRead, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::time::{Instant, Sleep, sleep};

use crate::{WorkerLinks, frame};
use channel::Channel;
pub use channel::Settings;
pub use rehearsal::{ChannelStep, rehearse_channel};

/// The high byte of the length of a browser's first packet. TLS begins with 22.
pub const FIRST_BYTE: u8 = 0;
/// The socket is not read while this much waits for the link, or for the socket.
const WAITING_BYTES_MAX: usize = 32 * 1024;
/// A browser repeats its checks and its first flight while it waits for its turn.
const EARLY_BYTES_MAX: usize = 64 * 1024;
const READ_BYTES: usize = 4096;
/// The most reads in one pass, so that one link cannot hold up the thread.
const READS_MAX: usize = 16;

/// A page can send no small UDP packet but a request to a STUN server. The answer names a fixed address, so that it serves
/// nobody else, and is at most 12 bytes longer.
pub fn answer_knock(datagram: &[u8]) -> Option<Vec<u8>> {
    const COOKIE: &[u8] = b"\x21\x12\xa4\x42";
    // XOR-MAPPED-ADDRESS of 192.0.2.1, port 9.
    const ADDRESS: &[u8] = b"\x00\x20\x00\x08\x00\x01\x21\x1b\xe1\x12\xa6\x43";
    let (&[0, 1, 0, length, ref name @ ..], rest) = datagram.split_first_chunk::<20>()? else { return None };
    (name.starts_with(COOKIE) && rest.len() == usize::from(length))
        .then(|| [b"\x01\x01\x00\x0c", &name[..], ADDRESS].concat())
}

/// Anyone can reach these parsers, so a panic in one must cost only its link.
fn contained(work: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    swarmpost_base::panics::guarded(work).unwrap_or_else(|| Err(io::ErrorKind::InvalidData.into()))
}

pub struct RtcStream<S> {
    socket: S,
    channel: Channel,
    timer: Pin<Box<Sleep>>,
    /// Held back until what came before it has been read.
    failure: Option<io::ErrorKind>,
}

impl<S: AsyncRead + AsyncWrite + Unpin> RtcStream<S> {
    pub fn new(socket: S, from: SocketAddr, settings: Arc<Settings>) -> Self {
        let timer = Box::pin(sleep(Duration::ZERO));
        Self { socket, channel: Channel::new(settings, from), timer, failure: None }
    }

    /// Answers the browser's checks, which are all that a knock sends. Its handshake then waits for its turn.
    pub async fn begin(&mut self, workers: &WorkerLinks) -> io::Result<()> {
        let first = loop {
            let mut packet = vec![0; channel::packet_bytes(self.socket.read_u16().await?)?];
            self.socket.read_exact(&mut packet).await?;
            if !channel::is_stun(&packet) {
                break packet;
            }
            contained(|| self.channel.answer_stun(&packet))?;
            self.socket.write_all_buf(&mut self.channel.outgoing).await?;
        };
        let is_returning = self.channel.is_returning;
        let early = workers.wait_for_handshake(is_returning, &mut self.socket, EARLY_BYTES_MAX).await?;
        let now = Instant::now().into_std();
        contained(|| {
            self.channel.read_dtls(now, &first)?;
            early.chunks(READ_BYTES).try_for_each(|bytes| self.channel.read(now, bytes))
        })
    }

    /// Moves packets both ways, since either direction waits for acknowledgments from the other.
    fn advance(&mut self, cx: &mut Context<'_>) {
        if self.failure.is_none() {
            self.failure = contained(|| self.try_advance(cx)).err().map(|error| error.kind());
        }
    }

    fn try_advance(&mut self, cx: &mut Context<'_>) -> io::Result<()> {
        let (Self { socket, channel, timer, .. }, now) = (self, Instant::now().into_std());
        if channel.due_at().is_some_and(|at| at <= now) {
            channel.send(now)?;
        }
        for _ in 0..READS_MAX {
            if frame::poll_write_all(cx, socket, &mut channel.outgoing)?.is_ready() {
                channel.outgoing = BytesMut::new();
            }
            let mut bytes = [0; READ_BYTES];
            let mut bytes = ReadBuf::new(&mut bytes);
            let is_full = channel.outgoing.len().max(channel.incoming.len()) >= WAITING_BYTES_MAX;
            if is_full || Pin::new(&mut *socket).poll_read(cx, &mut bytes)?.is_pending() {
                let Some(at) = channel.due_at() else { return Ok(()) };
                timer.as_mut().reset(at.into());
                if timer.as_mut().poll(cx).is_pending() {
                    return Ok(());
                }
                break;
            }
            if bytes.filled().is_empty() {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            channel.read(now, bytes.filled())?;
        }
        cx.waker().wake_by_ref();
        Ok(())
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncBufRead for RtcStream<S> {
    fn poll_fill_buf(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<&[u8]>> {
        let this = self.get_mut();
        if this.channel.incoming.is_empty() {
            this.channel.incoming = BytesMut::new();
            this.advance(cx);
        }
        match (&this.channel.incoming[..], this.failure) {
            ([], None) => Poll::Pending,
            ([], Some(failure)) => Poll::Ready(Err(failure.into())),
            (bytes, _) => Poll::Ready(Ok(bytes)),
        }
    }

    fn consume(mut self: Pin<&mut Self>, count: usize) {
        self.channel.incoming.advance(count);
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for RtcStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let bytes = ready!(self.as_mut().poll_fill_buf(cx))?;
        let count = bytes.len().min(into.remaining());
        into.put_slice(&bytes[..count]);
        self.consume(count);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for RtcStream<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        ready!(self.as_mut().poll_flush(cx))?;
        Poll::Ready(contained(|| self.channel.write(Instant::now().into_std(), bytes)).map(|()| bytes.len()))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let had = self.channel.incoming.len();
        self.advance(cx);
        if self.channel.incoming.len() > had {
            cx.waker().wake_by_ref();
        }
        if let Some(failure) = self.failure {
            return Poll::Ready(Err(failure.into()));
        }
        if self.channel.has_room() { Poll::Ready(Ok(())) } else { Poll::Pending }
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_binding_request_is_a_knock() {
        let request = *b"\x00\x01\x00\x00\x21\x12\xa4\x42twelve bytes";
        let answer = answer_knock(&request).unwrap();
        assert_eq!((answer.len(), &answer[4..20]), (32, &request[4..]));
        for place in 0..8 {
            let mut other = request;
            other[place] ^= 1;
            assert_eq!(answer_knock(&other), None);
        }
        assert_eq!(
            [&request[..19], &[&request[..], &[0]].concat(), &answer].map(answer_knock),
            [None, None, None]
        );
    }
}
