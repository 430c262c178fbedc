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

use crate::gauge::{FULL_PACKET_BYTES, Gauge};
use crate::lock;

/// A link was in a transfer if full packets crossed it within this long, and a round trip, of its last word.
const TRANSFER_LINGERS: Duration = Duration::from_secs(1);
/// A link that has carried less has done little more than its handshake.
const TRANSFER_BYTES_MIN: u64 = 6_000;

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
    /// Until then a silence is put down to filler by TCP, whose handshake the same guard has just answered.
    pub excused_until: Option<Instant>,
    pub rtt: Option<Duration>,
    pub is_tcp: bool,
    /// When the link ended by itself.
    pub failed_at: Option<Instant>,
    /// Whether its end has been put down to a cap.
    pub was_cut: bool,
    /// Until its guard has, a silence may only mean that the handshake's last packet was lost.
    pub has_spoken: bool,
    /// Since it was last heard.
    pub unanswered_probes: u32,
    /// Whether its guard has answered a knock meanwhile.
    is_guard_there: bool,
    sent_when_heard: u64,
    /// When a full packet last crossed, since the handshake.
    pub transferred_at: Option<Instant>,
}

impl Readings {
    pub fn note_up(&mut self, is_tcp: bool) {
        (self.is_tcp, self.transferred_at) = (is_tcp, None);
    }

    pub fn note_knock(&mut self, is_answered: bool) {
        self.is_guard_there = is_answered && self.unanswered_probes > 0;
    }

    pub fn was_in_transfer(&self) -> bool {
        let (Some(at), Some(rtt)) = (self.transferred_at, self.rtt) else { return false };
        self.failed_at.unwrap_or(self.heard) < at + TRANSFER_LINGERS + rtt
            && self.sent + self.received >= TRANSFER_BYTES_MIN
    }

    /// What the flow had carried, if it died as one does that the network cuts. It errs low: much of what had been sent
    /// may never have got through.
    pub fn bytes_before_death(&self) -> Option<u64> {
        let is_dead = match self.is_tcp {
            true => self.unanswered_probes > 1 || self.failed_at.is_some(),
            false => self.is_guard_there,
        };
        (is_dead && self.was_in_transfer()).then_some(self.received + self.sent_when_heard / 2)
    }

    fn note_bytes(&mut self, bytes: usize) {
        if bytes >= FULL_PACKET_BYTES {
            self.transferred_at = Some(Instant::now());
        }
    }
}

impl Meter {
    pub fn new(device: Arc<Mutex<Gauge>>) -> Self {
        Self {
            link: Mutex::new(Readings {
                sent: 0,
                received: 0,
                heard: Instant::now(),
                excused_until: None,
                rtt: None,
                is_tcp: false,
                failed_at: None,
                was_cut: false,
                has_spoken: false,
                unanswered_probes: 0,
                is_guard_there: false,
                sent_when_heard: 0,
                transferred_at: None,
            }),
            device,
        }
    }

    fn sent(&self, bytes: usize) {
        let mut link = lock(&self.link);
        link.sent += bytes as u64;
        link.note_bytes(bytes);
        lock(&self.device).note_departure(Instant::now(), bytes);
    }

    fn received(&self, bytes: usize) {
        let mut link = lock(&self.link);
        link.received += bytes as u64;
        link.note_bytes(bytes);
        link.heard = Instant::now();
        (link.sent_when_heard, link.unanswered_probes, link.is_guard_there) = (link.sent, 0, false);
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
        let (mut device, now) = (lock(&self.1.device), Instant::now());
        device.udp_heard_at = Some(now);
        device.crawl.note_arrivals(now, meta[..count].iter().map(|meta| meta.len / FULL_PACKET_BYTES).sum());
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
