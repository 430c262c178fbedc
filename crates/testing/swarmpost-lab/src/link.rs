//! The real sockets beyond a worker's emulated link.

use std::{
    io::{self, IoSliceMut},
    net::{IpAddr, SocketAddr, UdpSocket},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use quinn::{
    AsyncUdpSocket, UdpPoller,
    udp::{RecvMeta, Transmit},
};
use swarmpost_link::{ByteStream, Connecting, Sockets, SystemSockets};
use tokio::{io::ReadBuf, net::TcpSocket};

use crate::unreachable::{self, is_unreachable};

/// Sockets that send from this address.
pub struct RealSockets(pub IpAddr);

impl Sockets for RealSockets {
    fn packet_socket(&self, _guard: SocketAddr) -> io::Result<Arc<dyn AsyncUdpSocket>> {
        let socket = UdpSocket::bind((self.0, 0))?;
        // A worker's process may be busy for a moment, and the kernel must not add loss of its own.
        rustix::net::sockopt::set_socket_recv_buffer_size(&socket, 4 << 20)?;
        socket.set_nonblocking(true)?;
        Ok(Arc::new(PlainSocket(tokio::net::UdpSocket::from_std(socket)?)))
    }

    fn connect(&self, guard: SocketAddr) -> Connecting {
        let source = self.0;
        Box::pin(async move {
            unreachable::until_reachable(guard).await;
            let socket = TcpSocket::new_v4()?;
            socket.bind((source, 0).into())?;
            // The kernel would otherwise queue megabytes in front of the link, which no real path does.
            socket.set_recv_buffer_size(16 * 1024)?;
            let stream = socket.connect(guard).await?;
            stream.set_nodelay(true)?;
            Ok(Box::new(unreachable::Stream::new(stream, guard)) as Box<dyn ByteStream>)
        })
    }
}

/// For a load that must keep its links. A worker might leave a saturated guard's QUIC for TCP.
#[derive(Default)]
pub struct UdpOnly(SystemSockets);

impl Sockets for UdpOnly {
    fn packet_socket(&self, guard: SocketAddr) -> io::Result<Arc<dyn AsyncUdpSocket>> {
        self.0.packet_socket(guard)
    }

    fn connect(&self, _guard: SocketAddr) -> Connecting {
        Box::pin(std::future::ready(Err(io::ErrorKind::ConnectionRefused.into())))
    }
}

/// quinn's own socket probes the kernel's offloads as it opens, and Linux then rewrites its code on every core. In a
/// waking crowd that is a tenth of the workers' CPU.
#[derive(Debug)]
struct PlainSocket(tokio::net::UdpSocket);

impl AsyncUdpSocket for PlainSocket {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        Box::pin(Writable(self))
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        if is_unreachable(transmit.destination) {
            return Ok(());
        }
        self.0.try_send_to(transmit.contents, transmit.destination).map(drop)
    }

    fn poll_recv(
        &self,
        cx: &mut Context,
        buffers: &mut [IoSliceMut<'_>],
        meta: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        loop {
            let mut buffer = ReadBuf::new(&mut buffers[0]);
            let addr = ready!(self.0.poll_recv_from(cx, &mut buffer))?;
            if !is_unreachable(addr) {
                let len = buffer.filled().len();
                meta[0] = RecvMeta { addr, len, stride: len, ..RecvMeta::default() };
                return Poll::Ready(Ok(1));
            }
        }
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }
}

#[derive(Debug)]
struct Writable(Arc<PlainSocket>);

impl UdpPoller for Writable {
    fn poll_writable(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.0.0.poll_send_ready(cx)
    }
}
