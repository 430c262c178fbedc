//! A network in memory, with no delay or loss of its own, so that both ends of a link can run on a paused clock.

use std::collections::BTreeMap;
use std::io::{self, IoSliceMut};
use std::net::{Ipv4Addr, SocketAddr};
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use quinn::udp::{RecvMeta, Transmit};
use quinn::{AsyncUdpSocket, UdpPoller};
use swarmpost_link::{ByteStream, Connecting, Sockets, lock};
use tokio::io::{AsyncRead, AsyncWrite, DuplexStream, ReadBuf};
use tokio::sync::mpsc;

use crate::udp::{AlwaysWritable, Datagram, take_datagram};

/// What a kernel keeps unsent, as the product asks of it.
const STREAM_BUFFER_BYTES: usize = 4096;
const CONNECT_GAP: Duration = Duration::from_secs(1);
/// Documentation addresses, which lead nowhere.
const CLIENT_ADDRESS: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 1);

/// Joins [`Host`]s. Clones are the same network.
#[derive(Clone, Debug, Default)]
pub struct MemoryNetwork(Arc<Mutex<Routes>>);

#[derive(Debug, Default)]
struct Routes {
    sockets: BTreeMap<SocketAddr, mpsc::UnboundedSender<Datagram>>,
    listeners: BTreeMap<SocketAddr, (Host, mpsc::UnboundedSender<Box<dyn ByteStream>>)>,
    last_port: u16,
}

/// One process on one machine, with all of its sockets. Clones are the same host.
#[derive(Clone, Debug)]
pub struct Host {
    network: MemoryNetwork,
    state: Arc<Mutex<(Power, Vec<Waker>)>>,
}

/// What a [`Host`] can do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Power {
    /// Everything.
    Running,
    /// The process is frozen. What comes for it waits.
    Paused,
    /// The process is gone, and its kernel resets TCP.
    Ended,
    /// Nothing answers.
    Off,
}

impl MemoryNetwork {
    /// A new host, which is running.
    pub fn host(&self) -> Host {
        Host { network: self.clone(), state: Arc::new(Mutex::new((Power::Running, Vec::new()))) }
    }
}

impl Host {
    /// Takes effect at once.
    pub fn set_power(&self, power: Power) {
        let mut state = lock(&self.state);
        state.0 = power;
        state.1.drain(..).for_each(Waker::wake);
    }

    /// What was last set.
    pub fn power(&self) -> Power {
        lock(&self.state).0
    }

    /// Takes `address` for UDP and TCP, from any host that had it. Returns the socket, and the connections as they come.
    pub fn listen(
        &self,
        address: SocketAddr,
    ) -> (Arc<dyn AsyncUdpSocket>, mpsc::UnboundedReceiver<Box<dyn ByteStream>>) {
        let (sender, connections) = mpsc::unbounded_channel();
        lock(&self.network.0).listeners.insert(address, (self.clone(), sender));
        (self.bind(address), connections)
    }

    fn bind(&self, address: SocketAddr) -> Arc<dyn AsyncUdpSocket> {
        let (sender, inbox) = mpsc::unbounded_channel();
        lock(&self.network.0).sockets.insert(address, sender);
        Arc::new(Socket { host: self.clone(), address, inbox: Mutex::new(inbox) })
    }

    /// Ready while the process runs, and with an error once it has ended.
    fn poll_running(&self, cx: &Context<'_>) -> Poll<io::Result<()>> {
        let (power, waiting) = &mut *lock(&self.state);
        match power {
            Power::Running => return Poll::Ready(Ok(())),
            Power::Ended => return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into())),
            Power::Paused | Power::Off => wait(waiting, cx),
        }
        Poll::Pending
    }
}

fn wait(waiting: &mut Vec<Waker>, cx: &Context<'_>) {
    if !waiting.iter().any(|waker| waker.will_wake(cx.waker())) {
        waiting.push(cx.waker().clone());
    }
}

impl Sockets for Host {
    fn packet_socket(&self, _guard: SocketAddr) -> io::Result<Arc<dyn AsyncUdpSocket>> {
        let port = {
            let mut routes = lock(&self.network.0);
            routes.last_port = routes.last_port % u16::MAX + 1;
            routes.last_port
        };
        Ok(self.bind((CLIENT_ADDRESS, port).into()))
    }

    fn connect(&self, guard: SocketAddr) -> Connecting {
        let host = self.clone();
        Box::pin(async move {
            loop {
                let listener = lock(&host.network.0).listeners.get(&guard).cloned();
                match listener {
                    Some((other, _)) if other.power() == Power::Ended => {
                        return Err(io::ErrorKind::ConnectionRefused.into());
                    }
                    Some((other, connections)) if other.power() != Power::Off => {
                        let (near, far) = tokio::io::duplex(STREAM_BUFFER_BYTES);
                        let _ = connections.send(Box::new(Stream(other, far)));
                        return Ok(Box::new(Stream(host, near)) as Box<dyn ByteStream>);
                    }
                    _ => tokio::time::sleep(CONNECT_GAP).await,
                }
            }
        })
    }
}

#[derive(Debug)]
struct Socket {
    host: Host,
    address: SocketAddr,
    inbox: Mutex<mpsc::UnboundedReceiver<Datagram>>,
}

impl AsyncUdpSocket for Socket {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        Box::pin(AlwaysWritable)
    }

    fn try_send(&self, transmit: &Transmit<'_>) -> io::Result<()> {
        assert_eq!(transmit.ecn, None, "a mark promises to slow down, and no controller here would");
        if let Some(inbox) = lock(&self.host.network.0).sockets.get(&transmit.destination)
            && self.host.power() == Power::Running
        {
            let _ = inbox.send((self.address, transmit.contents.to_vec()));
        }
        Ok(())
    }

    fn poll_recv(
        &self,
        cx: &mut Context<'_>,
        buffers: &mut [IoSliceMut<'_>],
        meta: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        match ready!(self.host.poll_running(cx)) {
            Ok(()) => take_datagram(cx, &self.inbox, buffers, meta),
            Err(_) => Poll::Pending,
        }
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(self.address)
    }

    fn may_fragment(&self) -> bool {
        false
    }
}

/// One end of a connection, which moves only while its host runs.
struct Stream(Host, DuplexStream);

impl AsyncRead for Stream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(self.0.poll_running(cx))?;
        // An idle reader must learn that its process has ended.
        wait(&mut lock(&self.0.state).1, cx);
        Pin::new(&mut self.1).poll_read(cx, buffer)
    }
}

impl AsyncWrite for Stream {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        ready!(self.0.poll_running(cx))?;
        Pin::new(&mut self.1).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.1).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.1).poll_shutdown(cx)
    }
}
