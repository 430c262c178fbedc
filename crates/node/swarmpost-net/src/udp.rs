//! A guard's UDP socket, which one thread reads and any may send on.
//!
//! quinn's own also asks to be told of room for sending, and Linux then wakes the reading thread after every packet.

use std::io::{self, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use quinn::udp::{RecvMeta, Transmit, UdpSocketState};
use quinn::{AsyncUdpSocket, UdpPoller};
use socket2::{Domain, Socket, Type};
use tokio::io::{Interest, unix::AsyncFd};
use tokio::time::{Instant, Sleep, sleep};

/// Room for a few thousand handshakes that arrive in the same instant. The kernel may allow less.
pub const BUFFER_BYTES: usize = 8 << 20;
/// The wait of a link whose packets the socket had no room for.
const FULL_PAUSE: Duration = Duration::from_millis(1);

#[derive(Debug)]
pub struct GuardSocket {
    socket: AsyncFd<UdpSocket>,
    state: UdpSocketState,
}

pub fn unbound(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    socket.set_recv_buffer_size(BUFFER_BYTES)?;
    socket.set_send_buffer_size(BUFFER_BYTES)?;
    Ok(socket)
}

impl GuardSocket {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = unbound(address)?;
        socket.bind(&address.into())?;
        let state = UdpSocketState::new((&socket).into())?;
        // SAFETY: a `UdpSocket` owns its one descriptor, and closes it only when it is dropped.
        #[expect(unsafe_code, reason = "tokio has no other way to ask for reads alone")]
        let socket = unsafe { AsyncFd::register_with_interest(socket.into(), Interest::READABLE) }?;
        Ok(Self { socket, state })
    }

    /// Answers a datagram if it is a browser's knock, which then goes no further.
    fn answer_knock(&self, meta: &mut RecvMeta, bytes: &[u8]) {
        if let Some(contents) = &crate::rtc::answer_knock(&bytes[..meta.len]) {
            meta.len = 0;
            let (destination, src_ip) = (meta.addr, meta.dst_ip);
            self.try_send(&Transmit { destination, ecn: None, contents, segment_size: None, src_ip }).ok();
        }
    }
}

impl AsyncUdpSocket for GuardSocket {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        Box::pin(Pause(Box::pin(sleep(FULL_PAUSE))))
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        self.state.send((&self.socket).into(), transmit)
    }

    fn poll_recv(
        &self,
        cx: &mut Context,
        buffers: &mut [IoSliceMut<'_>],
        metas: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        loop {
            let mut readable = ready!(self.socket.poll_read_ready(cx))?;
            // Other errors tell of earlier packets, by ICMP messages that anyone can forge.
            if let Ok(Ok(count)) = readable.try_io(|socket| self.state.recv(socket.into(), buffers, metas)) {
                metas
                    .iter_mut()
                    .zip(buffers)
                    .take(count)
                    .for_each(|(meta, bytes)| self.answer_knock(meta, bytes));
                return Poll::Ready(Ok(count));
            }
        }
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.socket.get_ref().local_addr()
    }

    fn may_fragment(&self) -> bool {
        self.state.may_fragment()
    }

    fn max_transmit_segments(&self) -> usize {
        self.state.max_gso_segments()
    }

    fn max_receive_segments(&self) -> usize {
        self.state.gro_segments()
    }
}

#[derive(Debug)]
struct Pause(Pin<Box<Sleep>>);

impl UdpPoller for Pause {
    fn poll_writable(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.0.as_mut().poll(cx));
        self.0.as_mut().reset(Instant::now() + FULL_PAUSE);
        Poll::Ready(Ok(()))
    }
}
