//! Where a worker's sockets come from, so that an emulated link can be put underneath.

#[cfg(windows)]
mod windows;

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use quinn::AsyncUdpSocket;
use rand::seq::SliceRandom;
use swarmpost_wire::link::Target;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::JoinSet;

/// Anything that behaves like a TCP connection.
pub trait ByteStream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> ByteStream for T {}

/// A TCP connection in the making.
pub type Connecting = Pin<Box<dyn Future<Output = io::Result<Box<dyn ByteStream>>> + Send>>;

/// A target whose addresses are being worked out.
pub type Routing = Pin<Box<dyn Future<Output = Target> + Send>>;

/// A source of sockets.
pub trait Sockets: Send + Sync {
    /// A fresh packet socket, for one attempt to reach `guard`.
    fn packet_socket(&self, guard: SocketAddr) -> io::Result<Arc<dyn AsyncUdpSocket>>;
    /// A TCP connection to `guard`.
    fn connect(&self, guard: SocketAddr) -> Connecting;
    /// The same, but once it is dropped, what it has yet to deliver is not sent again.
    fn connect_for_trial(&self, guard: SocketAddr) -> Connecting {
        self.connect(guard)
    }
    /// A TCP connection to one of the addresses of `name`, which ends in a port.
    fn connect_by_name(&self, _name: &str) -> Connecting {
        Box::pin(std::future::ready(Err(io::ErrorKind::NetworkUnreachable.into())))
    }
    /// `target`, with the addresses that this device must use for it.
    fn route_to(&self, target: Target) -> Routing {
        Box::pin(std::future::ready(target))
    }
    /// Whether they go through a proxy, which mail must then not go round.
    fn uses_proxy(&self) -> bool {
        false
    }
}

/// With its headers it is under 1,280 bytes, so that TCP fits a path that drops larger packets without a word.
#[cfg(unix)]
const SEGMENT_BYTES_MAX: u32 = 1200;

/// The head start of each of a name's addresses over the next, as RFC 8305 advises.
const RECORD_GAP: Duration = Duration::from_millis(250);

/// The operating system's sockets.
#[derive(Clone, Copy, Default)]
pub struct SystemSockets {
    /// The address to send from, if it should not be the system's choice.
    pub source: Option<IpAddr>,
}

impl SystemSockets {
    fn bind(&self, guard: SocketAddr) -> io::Result<UdpSocket> {
        let any = if guard.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        UdpSocket::bind((self.source.unwrap_or(any), 0))
    }

    fn check_route(&self, guard: SocketAddr) -> io::Result<()> {
        self.bind(guard)?.connect(guard)
    }

    fn open(&self, guard: SocketAddr, linger: Option<Duration>) -> Connecting {
        let source = self.source;
        Box::pin(async move {
            let socket = if guard.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            if let Some(source) = source {
                socket.bind((source, 0).into())?;
            }
            // Only a preference. It is set before the handshake, so that the guard keeps to it too.
            #[cfg(unix)]
            socket2::SockRef::from(&socket).set_tcp_mss(SEGMENT_BYTES_MAX).ok();
            socket2::SockRef::from(&socket).set_linger(linger)?;
            let stream = socket.connect(guard).await?;
            tune_for_bad_links(&stream)?;
            Ok(Box::new(stream) as Box<dyn ByteStream>)
        })
    }
}

impl Sockets for SystemSockets {
    fn packet_socket(&self, guard: SocketAddr) -> io::Result<Arc<dyn AsyncUdpSocket>> {
        // quinn hides a missing route. The socket that it gets stays unconnected, so that it follows a change of network.
        self.check_route(guard)?;
        #[cfg(windows)]
        return windows::wrap(self.bind(guard)?);
        #[cfg(unix)]
        quinn::Runtime::wrap_udp_socket(&quinn::TokioRuntime, self.bind(guard)?)
    }

    fn connect(&self, guard: SocketAddr) -> Connecting {
        self.open(guard, None)
    }

    fn connect_for_trial(&self, guard: SocketAddr) -> Connecting {
        self.open(guard, Some(Duration::ZERO))
    }

    fn connect_by_name(&self, name: &str) -> Connecting {
        let (sockets, name) = (*self, name.to_owned());
        Box::pin(async move {
            let found = tokio::net::lookup_host(name).await.map_err(|_| io::ErrorKind::HostUnreachable)?;
            let mut addresses: Vec<_> = found.collect();
            // Workers must not all choose the same guard.
            addresses.shuffle(&mut rand::rng());
            let mut tries = JoinSet::new();
            while !(addresses.is_empty() && tries.is_empty()) {
                tries.extend(addresses.pop().map(|address| sockets.connect(address)));
                tokio::select! {
                    Some(ended) = tries.join_next() => if let Ok(Ok(stream)) = ended { return Ok(stream) },
                    () = tokio::time::sleep(RECORD_GAP), if !addresses.is_empty() => {}
                }
            }
            Err(io::ErrorKind::HostUnreachable.into())
        })
    }

    fn route_to(&self, mut target: Target) -> Routing {
        let sockets = *self;
        Box::pin(async move {
            if let Target::Relay { addresses, .. } = &mut target
                && addresses.iter().any(SocketAddr::is_ipv4)
                && addresses.iter().all(|&address| sockets.check_route(address).is_err())
            {
                crate::nat64::translate(addresses).await;
            }
            target
        })
    }
}

/// Keeps little unsent in the kernel, where nothing can overtake it, and does not take random loss for congestion.
pub fn tune_for_bad_links(stream: &TcpStream) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    {
        let socket = socket2::SockRef::from(stream);
        socket.set_tcp_notsent_lowat(4096)?;
        // Only a preference: a kernel without BBR keeps its default.
        socket.set_tcp_congestion(b"bbr").ok();
    }
    stream.set_nodelay(true)
}

/// Whether Linux refuses this process the congestion control that [`tune_for_bad_links`] asks for.
pub fn lacks_bbr() -> bool {
    #[cfg(target_os = "linux")]
    if let Ok(socket) = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None) {
        return socket.set_tcp_congestion(b"bbr").is_err();
    }
    false
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_guard_is_told_to_keep_its_segments_small() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let _link = SystemSockets::default().connect(listener.local_addr().unwrap()).await.unwrap();
        let (guard, _) = listener.accept().await.unwrap();
        assert!(socket2::SockRef::from(&guard).tcp_mss().unwrap() <= SEGMENT_BYTES_MAX);
    }
}
