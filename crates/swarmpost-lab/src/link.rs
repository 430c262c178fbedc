//! The real sockets beyond a worker's emulated link.

use std::{
    io,
    net::{IpAddr, SocketAddr, UdpSocket},
    sync::Arc,
};

use quinn::{AsyncUdpSocket, Runtime, TokioRuntime};
use swarmpost_link::{ByteStream, Connecting, Sockets};
use tokio::net::TcpSocket;

/// Sockets that send from this address.
pub struct RealSockets(pub IpAddr);

impl Sockets for RealSockets {
    fn packet_socket(&self, _guard: SocketAddr) -> io::Result<Arc<dyn AsyncUdpSocket>> {
        let socket = UdpSocket::bind((self.0, 0))?;
        // A worker's process may be busy for a moment, and the kernel must not add loss of its own.
        rustix::net::sockopt::set_socket_recv_buffer_size(&socket, 4 << 20)?;
        TokioRuntime.wrap_udp_socket(socket)
    }

    fn connect(&self, guard: SocketAddr) -> Connecting {
        let source = self.0;
        Box::pin(async move {
            let socket = TcpSocket::new_v4()?;
            socket.bind((source, 0).into())?;
            // The kernel would otherwise queue megabytes in front of the link, which no real path does.
            socket.set_recv_buffer_size(16 * 1024)?;
            let stream = socket.connect(guard).await?;
            stream.set_nodelay(true)?;
            Ok(Box::new(stream) as Box<dyn ByteStream>)
        })
    }
}
