//! Sends chosen packets twice. On a long link a lost packet costs a second or more, and a copy only its bytes.
//!
//! QUIC discards a packet that it has seen, so nothing above it knows.

use std::collections::HashMap;
use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use quinn::udp::{RecvMeta, Transmit};
use quinn::{AsyncUdpSocket, UdpPoller};
use tokio::time::Instant;

use super::End;
use crate::lock;

/// So that one burst of loss seldom takes both, and a copy does not hold up the rest of its flight.
const COPY_DELAY: Duration = Duration::from_millis(20);
/// Smaller packets, such as a hello or an acknowledgment, are copied while a permit lasts and do not use it up.
const COUNTED_BYTES_MIN: usize = 100;
/// Headers and acknowledgments that may share a packet with what is to be copied.
const SLACK_BYTES: usize = 200;
/// Long enough for a handshake on the worst link.
const PERMIT_LIFE: Duration = Duration::from_secs(5);
const LONG_HEADER: u8 = 0x80;

/// A socket that copies packets on request.
pub struct Copier {
    socket: Arc<dyn AsyncUdpSocket>,
    end: End,
    has_heard: AtomicBool,
    permits: Mutex<HashMap<(SocketAddr, Packets), (usize, Instant)>>,
}

/// A kind of packet.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Packets {
    Handshake,
    Data,
}

impl Copier {
    /// It copies nothing until it is asked to.
    pub fn new(socket: Arc<dyn AsyncUdpSocket>, end: End) -> Arc<Self> {
        Arc::new(Self { socket, end, has_heard: AtomicBool::new(false), permits: Mutex::default() })
    }

    /// Copies the next `bytes` of such packets for one address.
    pub(super) fn copy_next(&self, to: SocketAddr, packets: Packets, bytes: usize) {
        let (mut permits, now) = (lock(&self.permits), Instant::now());
        if permits.len() == permits.capacity() {
            permits.retain(|_, (_, until)| *until > now);
        }
        permits.insert((to, packets), (bytes, now + PERMIT_LIFE));
    }

    fn takes_permit(&self, to: SocketAddr, packets: Packets, len: usize) -> bool {
        let mut permits = lock(&self.permits);
        let Some((left, until)) = permits.get_mut(&(to, packets)) else { return false };
        // A larger packet is something else, such as a probe of the path's size.
        let is_copied = len <= *left + SLACK_BYTES && Instant::now() < *until;
        if is_copied && len >= COUNTED_BYTES_MIN {
            *left = left.saturating_sub(len);
        }
        if *left == 0 || Instant::now() >= *until {
            permits.remove(&(to, packets));
        }
        is_copied
    }
}

/// It holds workers' addresses, which nothing may print.
impl std::fmt::Debug for Copier {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Copier")
    }
}

impl AsyncUdpSocket for Copier {
    fn try_send(&self, transmit: &Transmit<'_>) -> io::Result<()> {
        self.socket.try_send(transmit)?;
        let Transmit { destination, ecn, contents, segment_size, src_ip } = *transmit;
        let packets = if contents.first().is_none_or(|byte| byte & LONG_HEADER == 0) {
            Packets::Data
        } else {
            Packets::Handshake
        };
        if !self.takes_permit(destination, packets, contents.len()) {
            return Ok(());
        }
        // A copy that does not leave is like one that is lost.
        let (socket, contents) = (self.socket.clone(), contents.to_vec());
        let send = move || {
            socket.try_send(&Transmit { destination, ecn, contents: &contents, segment_size, src_ip }).ok()
        };
        match packets {
            // quinn drops a request that overtakes the handshake's last packet, and then the request's copy too.
            Packets::Handshake if self.end == End::Worker && self.has_heard.load(Ordering::Relaxed) => {
                _ = send();
            }
            _ => drop(tokio::spawn(async move {
                tokio::time::sleep(COPY_DELAY).await;
                send()
            })),
        }
        Ok(())
    }

    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        self.socket.clone().create_io_poller()
    }

    fn poll_recv(
        &self,
        cx: &mut Context<'_>,
        buffers: &mut [IoSliceMut<'_>],
        meta: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let count = ready!(self.socket.poll_recv(cx, buffers, meta));
        self.has_heard.store(true, Ordering::Relaxed);
        Poll::Ready(count)
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    fn max_transmit_segments(&self) -> usize {
        self.socket.max_transmit_segments()
    }

    fn max_receive_segments(&self) -> usize {
        self.socket.max_receive_segments()
    }

    fn may_fragment(&self) -> bool {
        self.socket.may_fragment()
    }
}
