//! A UDP socket at the far end of a link, which QUIC runs on as it would on a real one.

use std::{
    io::{self, IoSliceMut},
    net::SocketAddr,
    pin::Pin,
    sync::{Arc, Mutex},
    task::{Context, Poll},
};

use quinn::{
    AsyncUdpSocket, UdpPoller,
    udp::{RecvMeta, Transmit},
};
use tokio::{net::UdpSocket, sync::mpsc, time::Instant};

use super::{DelayLine, Direction, Link};
use crate::lock;

/// IPv4 and UDP.
const HEADER_BYTES: usize = 28;
const DATAGRAM_BYTES_MAX: usize = 9000;

type Datagram = (SocketAddr, Vec<u8>);

#[derive(Debug)]
pub struct ShapedSocket {
    link: Link,
    address: SocketAddr,
    outgoing: mpsc::UnboundedSender<(Instant, Datagram)>,
    arrived: Mutex<mpsc::UnboundedReceiver<Datagram>>,
}

impl ShapedSocket {
    pub fn bind(link: Link) -> io::Result<Arc<Self>> {
        let socket = std::net::UdpSocket::bind((link.address, 0))?;
        socket.set_nonblocking(true)?;
        // A worker's process may be busy for a moment, and the kernel must not add loss of its own.
        rustix::net::sockopt::set_socket_recv_buffer_size(&socket, 4 << 20)?;
        let address = socket.local_addr()?;
        let (outgoing, going_up) = mpsc::unbounded_channel();
        let (deliver, arrived) = mpsc::unbounded_channel();
        tokio::spawn(pump(link.clone(), UdpSocket::from_std(socket)?, going_up, deliver));
        Ok(Arc::new(Self { link, address, outgoing, arrived: Mutex::new(arrived) }))
    }
}

/// Moves datagrams both ways until the socket is dropped and its last ones have left.
async fn pump(
    link: Link,
    socket: UdpSocket,
    going_up: mpsc::UnboundedReceiver<(Instant, Datagram)>,
    deliver: mpsc::UnboundedSender<Datagram>,
) {
    let (incoming, coming_down) = mpsc::unbounded_channel();
    let receive = async {
        let mut buffer = vec![0; DATAGRAM_BYTES_MAX];
        loop {
            if let Ok((length, from)) = socket.recv_from(&mut buffer).await
                && let Some(arrival) = link.offer_datagram(Direction::Down, length + HEADER_BYTES)
            {
                let _ = incoming.send((arrival, (from, buffer[..length].to_vec())));
            }
        }
    };
    let (mut going_up, mut coming_down) = (DelayLine(going_up), DelayLine(coming_down));
    let up = async {
        while let Some((to, bytes)) = going_up.next().await {
            // An unreachable network is loss, as it is to any UDP sender.
            let _ = socket.send_to(&bytes, to).await;
        }
    };
    let down = async {
        while let Some(datagram) = coming_down.next().await {
            let _ = deliver.send(datagram);
        }
    };
    tokio::select! { () = up => {}, () = down => {}, () = receive => {} }
}

impl AsyncUdpSocket for ShapedSocket {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        Box::pin(AlwaysWritable)
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        if let Some(arrival) = self.link.offer_datagram(Direction::Up, transmit.contents.len() + HEADER_BYTES)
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
        lock(&self.arrived).poll_recv(cx).map(|datagram| {
            let (addr, bytes) = datagram.ok_or(io::ErrorKind::BrokenPipe)?;
            let len = bytes.len().min(buffers[0].len());
            buffers[0][..len].copy_from_slice(&bytes[..len]);
            meta[0] = RecvMeta { addr, len, stride: len, ..RecvMeta::default() };
            Ok(1)
        })
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(self.address)
    }
}

/// A full queue drops packets, as a modem's does, so a sender never has to wait.
#[derive(Debug)]
struct AlwaysWritable;

impl UdpPoller for AlwaysWritable {
    fn poll_writable(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
