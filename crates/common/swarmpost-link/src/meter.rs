//! Counts what crosses a worker's sockets, failed handshakes included.

use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use quinn::udp::{RecvMeta, Transmit};
use quinn::{AsyncUdpSocket, UdpPoller};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Instant;

use crate::gauge::Gauge;
use crate::lock;

/// One link's readings. Its bytes also count towards its dialler's.
#[derive(Debug)]
pub struct Meter {
    pub link: Mutex<Readings>,
    pub device: Arc<Mutex<Gauge>>,
}

#[derive(Clone, Copy, Debug)]
pub struct Readings {
    pub sent: u64,
    pub received: u64,
    pub heard: Instant,
    pub rtt: Option<Duration>,
    pub is_tcp: bool,
}

impl Meter {
    pub fn new(device: Arc<Mutex<Gauge>>) -> Self {
        Self {
            link: Mutex::new(Readings {
                sent: 0,
                received: 0,
                heard: Instant::now(),
                rtt: None,
                is_tcp: false,
            }),
            device,
        }
    }

    fn sent(&self, bytes: usize) {
        lock(&self.link).sent += bytes as u64;
        lock(&self.device).note_departure(Instant::now(), bytes);
    }

    fn received(&self, bytes: usize) {
        let mut link = lock(&self.link);
        link.received += bytes as u64;
        link.heard = Instant::now();
        lock(&self.device).note_arrival(link.heard, bytes);
    }
}

#[derive(Debug)]
pub struct Metered<S>(pub S, pub Arc<Meter>);

/// A payload with the IP and UDP headers of its packets.
fn wire_bytes(other_end: SocketAddr, len: usize, segment_len: usize) -> usize {
    len + len.div_ceil(segment_len.max(1)) * if other_end.is_ipv4() { 28 } else { 48 }
}

impl AsyncUdpSocket for Metered<Arc<dyn AsyncUdpSocket>> {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        self.0.clone().create_io_poller()
    }

    fn try_send(&self, transmit: &Transmit<'_>) -> io::Result<()> {
        self.0.try_send(transmit)?;
        let len = transmit.contents.len();
        self.1.sent(wire_bytes(transmit.destination, len, transmit.segment_size.unwrap_or(len)));
        Ok(())
    }

    fn poll_recv(
        &self,
        cx: &mut Context<'_>,
        buffers: &mut [IoSliceMut<'_>],
        meta: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let count = ready!(self.0.poll_recv(cx, buffers, meta))?;
        self.1.received(meta[..count].iter().map(|meta| wire_bytes(meta.addr, meta.len, meta.stride)).sum());
        lock(&self.1.device).udp_heard_at = Some(Instant::now());
        Poll::Ready(Ok(count))
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }

    fn max_transmit_segments(&self) -> usize {
        self.0.max_transmit_segments()
    }

    fn max_receive_segments(&self) -> usize {
        self.0.max_receive_segments()
    }

    fn may_fragment(&self) -> bool {
        self.0.may_fragment()
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Metered<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.0).poll_read(cx, buffer))?;
        self.1.received(buffer.filled().len() - before);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Metered<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(cx, bytes).map_ok(|written| {
            self.1.sent(written);
            written
        })
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(cx)
    }
}
