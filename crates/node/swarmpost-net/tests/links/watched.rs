//! A socket that counts.

use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};

use swarmpost_link::lock;
use swarmpost_link::quinn::udp::{RecvMeta, Transmit};
use swarmpost_link::quinn::{AsyncUdpSocket, UdpPoller};
use tokio::time::Instant;

#[derive(Debug)]
pub struct Watched {
    socket: Arc<dyn AsyncUdpSocket>,
    /// How many packets it takes in one call.
    segments: usize,
    pub seen: Mutex<Seen>,
}

#[derive(Debug, Default)]
pub struct Seen {
    /// The moment of each call to send.
    pub calls: Vec<Instant>,
    /// In packets.
    pub sent: usize,
    pub received: usize,
}

impl Watched {
    pub fn new(socket: Arc<dyn AsyncUdpSocket>, segments: usize) -> Self {
        Self { socket, segments, seen: Mutex::default() }
    }
}

impl AsyncUdpSocket for Watched {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        self.socket.clone().create_io_poller()
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        let mut packets = transmit.contents.chunks(transmit.segment_size.unwrap_or(usize::MAX));
        let mut seen = lock(&self.seen);
        seen.calls.push(Instant::now());
        seen.sent += packets.len();
        packets.try_for_each(|contents| {
            self.socket.try_send(&Transmit { contents, segment_size: None, ..*transmit })
        })
    }

    fn max_transmit_segments(&self) -> usize {
        self.segments
    }

    fn poll_recv(
        &self,
        cx: &mut Context,
        buffers: &mut [IoSliceMut<'_>],
        metas: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        self.socket.poll_recv(cx, buffers, metas).map_ok(|count| {
            lock(&self.seen).received += count;
            count
        })
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }
}
