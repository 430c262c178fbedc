//! A worker's socket that moves to a new port before the network cuts its flow. QUIC follows it there, and sends again
//! whatever was lost on the way.

use std::collections::VecDeque;
use std::fmt;
use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};

use quinn::udp::{RecvMeta, Transmit};
use quinn::{AsyncUdpSocket, UdpPoller};
use tokio::time::Instant;

use crate::meter::Meter;
use crate::{Sockets, lock};

/// The rest of a flow is for what the guard sends before it hears of the move.
const USED_PERCENT: u64 = 55;
/// Ports that are listened on.
const PORTS_MAX: usize = 4;
const LONG_HEADER: u8 = 0x80;

pub struct Hopping {
    sockets: Arc<dyn Sockets>,
    guard: SocketAddr,
    meter: Arc<Meter>,
    ports: Mutex<Ports>,
}

struct Ports {
    /// The newest first.
    open: VecDeque<Arc<dyn AsyncUdpSocket>>,
    /// What the newest has carried.
    bytes: u64,
    /// When the guard first answered there, beyond the handshake.
    answered_at: Option<Instant>,
    moved_at: Instant,
}

impl Hopping {
    pub fn new(sockets: Arc<dyn Sockets>, guard: SocketAddr, meter: Arc<Meter>) -> io::Result<Self> {
        let ports = Ports {
            open: [sockets.packet_socket(guard)?].into(),
            bytes: 0,
            answered_at: None,
            moved_at: Instant::now(),
        };
        Ok(Self { sockets, guard, meter, ports: Mutex::new(ports) })
    }

    fn newest(&self) -> Arc<dyn AsyncUdpSocket> {
        lock(&self.ports).open[0].clone()
    }
}

impl AsyncUdpSocket for Hopping {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        self.newest().create_io_poller()
    }

    fn try_send(&self, transmit: &Transmit<'_>) -> io::Result<()> {
        let mut ports = lock(&self.ports);
        ports.bytes += transmit.contents.len() as u64;
        ports.open[0].try_send(transmit)
    }

    /// It moves only here, so that the task is woken for the new port too.
    fn poll_recv(
        &self,
        cx: &mut Context<'_>,
        buffers: &mut [IoSliceMut<'_>],
        meta: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let (now, rtt) = (Instant::now(), lock(&self.meter.link).rtt);
        let (cap, mut ports) = (lock(&self.meter.device).caps.udp_bytes(now), lock(&self.ports));
        // The guard tests each new port. If the answer came from yet another, it would test that, without end.
        let is_settled =
            |rtt| ports.answered_at.is_some_and(|at| now > at + rtt / 2) || now > ports.moved_at + 4 * rtt;
        if rtt.is_some_and(is_settled)
            && cap.is_some_and(|cap| ports.bytes > cap * USED_PERCENT / 100)
            && let Ok(socket) = self.sockets.packet_socket(self.guard)
        {
            ports.open.truncate(PORTS_MAX - 1);
            ports.open.push_front(socket);
            (ports.bytes, ports.answered_at, ports.moved_at) = (0, None, now);
        }
        for place in (0..ports.open.len()).rev() {
            let Poll::Ready(count) = ports.open[place].poll_recv(cx, buffers, meta)? else { continue };
            let bytes = meta[..count].iter().map(|meta| meta.len as u64).sum::<u64>();
            if place == 0 && count > 0 {
                ports.bytes += bytes;
                ports.answered_at = ports.answered_at.or((buffers[0][0] & LONG_HEADER == 0).then_some(now));
            }
            return Poll::Ready(Ok(count));
        }
        Poll::Pending
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.newest().local_addr()
    }

    fn max_transmit_segments(&self) -> usize {
        self.newest().max_transmit_segments()
    }

    fn max_receive_segments(&self) -> usize {
        self.newest().max_receive_segments()
    }

    fn may_fragment(&self) -> bool {
        self.newest().may_fragment()
    }
}

impl fmt::Debug for Hopping {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Hopping").finish_non_exhaustive()
    }
}
