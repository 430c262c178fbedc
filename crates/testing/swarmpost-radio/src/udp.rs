//! A UDP socket at the far end of a link, which QUIC runs on as it would on a real one.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};

use quinn::udp::{RecvMeta, Transmit};
use quinn::{AsyncUdpSocket, UdpPoller};
use swarmpost_link::lock;
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::{DelayLine, Direction, Path};

/// IPv4 and UDP.
const HEADER_BYTES: usize = 28;

thread_local! {
    /// The kernel may join many packets into one.
    static SCRATCH: RefCell<Vec<u8>> = RefCell::new(vec![0; 64 * 1024]);
}

/// With the other end's address.
pub(crate) type Datagram = (SocketAddr, Vec<u8>);

#[derive(Debug)]
pub(crate) struct ShapedSocket {
    path: Path,
    address: SocketAddr,
    has_greeted: AtomicBool,
    outgoing: mpsc::UnboundedSender<(Instant, Datagram)>,
    arrived: Mutex<mpsc::UnboundedReceiver<Datagram>>,
}

impl ShapedSocket {
    /// `far` is where packets go once they have crossed the link.
    pub fn new(path: Path, far: Arc<dyn AsyncUdpSocket>) -> io::Result<Arc<Self>> {
        let address = far.local_addr()?;
        let (outgoing, going_up) = mpsc::unbounded_channel();
        let (deliver, arrived) = mpsc::unbounded_channel();
        tokio::spawn(pump(path.clone(), far, going_up, deliver));
        Ok(Arc::new(Self {
            path,
            address,
            has_greeted: AtomicBool::new(false),
            outgoing,
            arrived: Mutex::new(arrived),
        }))
    }
}

/// Moves datagrams both ways until the socket is dropped and its last ones have left.
async fn pump(
    path: Path,
    far: Arc<dyn AsyncUdpSocket>,
    going_up: mpsc::UnboundedReceiver<(Instant, Datagram)>,
    deliver: mpsc::UnboundedSender<Datagram>,
) {
    let (incoming, coming_down) = mpsc::unbounded_channel();
    let receive = poll_fn(|cx| {
        SCRATCH.with_borrow_mut(|buffer| {
            loop {
                let mut metas = [RecvMeta::default()];
                if ready!(far.poll_recv(cx, &mut [IoSliceMut::new(buffer)], &mut metas)).is_err() {
                    continue;
                }
                let [RecvMeta { addr, len, stride, .. }] = metas;
                for packet in buffer[..len].chunks(stride.max(1)) {
                    if let Some(arrival) = path.offer_datagram(Direction::Down, packet.len() + HEADER_BYTES) {
                        let _ = incoming.send((arrival, (addr, packet.to_vec())));
                    }
                }
            }
        })
    });
    let (mut going_up, mut coming_down) = (DelayLine::new(going_up), DelayLine::new(coming_down));
    let up = async {
        let mut poller = far.clone().create_io_poller();
        while let Some((destination, contents)) = going_up.next().await {
            let transmit =
                Transmit { destination, ecn: None, contents: &contents, segment_size: None, src_ip: None };
            // An unreachable network is loss, as it is to any UDP sender.
            let _ =
                poll_fn(|cx| poller.as_mut().poll_writable(cx)).await.and_then(|()| far.try_send(&transmit));
        }
    };
    let down = async {
        while let Some(datagram) = coming_down.next().await {
            let _ = deliver.send(datagram);
        }
    };
    tokio::select! { biased; () = receive => {}, () = up => {}, () = down => {} }
}

impl AsyncUdpSocket for ShapedSocket {
    /// Otherwise QUIC would not look for a larger packet size, as it does on a real socket.
    fn may_fragment(&self) -> bool {
        false
    }

    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        Box::pin(AlwaysWritable)
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        let is_initial = transmit.contents.first().is_some_and(|first| first & 0xb0 == 0x80);
        let has_greeted = self.has_greeted.fetch_or(is_initial, Ordering::Relaxed);
        let is_cut = has_greeted && !is_initial && self.path.state().cuts_udp_flows;
        if let Some(arrival) = self.path.offer_datagram(Direction::Up, transmit.contents.len() + HEADER_BYTES)
            && !is_cut
        {
            let _ = self.outgoing.send((arrival, (transmit.destination, transmit.contents.to_vec())));
        }
        Ok(())
    }

    fn poll_recv(
        &self,
        cx: &mut Context,
        buffers: &mut [IoSliceMut<'_>],
        meta: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        take_datagram(cx, &self.arrived, buffers, meta)
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(self.address)
    }
}

/// Reads one datagram from a queue, as from a socket.
pub(crate) fn take_datagram(
    cx: &mut Context,
    queue: &Mutex<mpsc::UnboundedReceiver<Datagram>>,
    buffers: &mut [IoSliceMut<'_>],
    meta: &mut [RecvMeta],
) -> Poll<io::Result<usize>> {
    let Some((addr, bytes)) = ready!(lock(queue).poll_recv(cx)) else { return Poll::Pending };
    let len = bytes.len().min(buffers[0].len());
    buffers[0][..len].copy_from_slice(&bytes[..len]);
    meta[0] = RecvMeta { addr, len, stride: len, ..RecvMeta::default() };
    Poll::Ready(Ok(1))
}

/// A full queue drops packets, as a modem's does, so a sender never has to wait.
#[derive(Debug)]
pub(crate) struct AlwaysWritable;

impl UdpPoller for AlwaysWritable {
    fn poll_writable(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
