//! Where a connection's packets come from: a guard's one socket, or a worker's own.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::io::{self, IoSliceMut};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};

use bytes::BytesMut;
use quinn::AsyncUdpSocket;
use quinn::udp::{self, RecvMeta};
use quinn_proto::{
    Connection, ConnectionEvent, ConnectionHandle, DatagramEvent, Endpoint, EndpointEvent, Incoming,
    ServerConfig, Transmit,
};
use swarmpost_base::{Random, SigningKey};
use tokio::sync::mpsc;

use super::settings::{self, TWICE_CONNECTION_ID_BYTES};
use super::{Copier, Flight, QuicMux, now};
use crate::lock;
use crate::transport::{End, Wire};

/// Datagrams that one call takes from the kernel, and room for each: the kernel may join many packets into one.
const BATCH: usize = 16;
const DATAGRAM_BYTES_MAX: usize = 64 * 1024;
/// The most calls in one pass, so that a flood cannot hold up the thread.
const BATCHES_MAX: usize = 16;

thread_local! {
    /// Shared by all of a thread's sockets, since packets are copied out of it at once.
    static SCRATCH: RefCell<Vec<u8>> = RefCell::new(vec![0; BATCH * DATAGRAM_BYTES_MAX]);
}

/// A guard's QUIC port. Dropping it closes every connection.
pub struct Port {
    socket: Arc<dyn AsyncUdpSocket>,
    server: ServerConfig,
    switch: Arc<Mutex<Switch>>,
    waiting: VecDeque<Incoming>,
}

pub(super) struct Switch {
    endpoint: Endpoint,
    inboxes: BTreeMap<ConnectionHandle, mpsc::UnboundedSender<ConnectionEvent>>,
}

impl Port {
    /// It answers nothing until [`Port::accept`] is awaited.
    pub fn new(key: &SigningKey, socket: Arc<dyn AsyncUdpSocket>, mut random: Random) -> io::Result<Self> {
        let (endpoint, server) = settings::guard_endpoint(key, &*socket, &mut random)?;
        let switch = Arc::new(Mutex::new(Switch { endpoint, inboxes: BTreeMap::new() }));
        Ok(Self { socket, server, switch, waiting: VecDeque::new() })
    }

    /// Passes packets to their connections until a new one comes, and returns the rest of its handshake.
    /// While `is_crowded`, a forged address must not cost a handshake, so each is first asked to prove itself.
    pub async fn accept(
        &mut self,
        is_crowded: &(dyn Fn() -> bool + Sync),
    ) -> io::Result<impl Future<Output = io::Result<Wire>> + use<>> {
        loop {
            let incoming = poll_fn(|cx| self.poll_incoming(cx)).await?;
            if is_crowded() && !incoming.remote_address_validated() {
                let mut packet = Vec::new();
                let mut switch = lock(&self.switch);
                match switch.endpoint.retry(incoming, &mut packet) {
                    Ok(retry) => drop(send(&*self.socket, &retry, &packet)),
                    Err(refusal) => switch.endpoint.ignore(refusal.into_incoming()),
                }
            } else if let Some(mux) = self.answer(incoming) {
                return Ok(mux.shake_hands());
            }
            tokio::task::yield_now().await;
        }
    }

    /// Workers who are already in come first, since a handshake is costly.
    fn poll_incoming(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<Incoming>> {
        let Switch { endpoint, inboxes } = &mut *lock(&self.switch);
        receive(cx, &*self.socket, endpoint, |event| match event {
            DatagramEvent::ConnectionEvent(handle, event) if let Some(inbox) = inboxes.get(&handle) => {
                inbox.send(event).ok();
            }
            DatagramEvent::NewConnection(incoming) => self.waiting.push_back(incoming),
            _ => {}
        })?;
        self.waiting.pop_front().map_or(Poll::Pending, |incoming| Poll::Ready(Ok(incoming)))
    }

    fn answer(&self, incoming: Incoming) -> Option<QuicMux> {
        let (flight, mut server, mut packet) = (Flight::new(End::Guard), self.server.clone(), Vec::new());
        server.transport_config(settings::transport(&flight, End::Guard, false));
        let copier = Copier::new(End::Guard, incoming.orig_dst_cid().len() == TWICE_CONNECTION_ID_BYTES);
        let mut switch = lock(&self.switch);
        match switch.endpoint.accept(incoming, now(), &mut packet, Some(Arc::new(server))) {
            Ok((handle, connection)) => {
                let (sender, inbox) = mpsc::unbounded_channel();
                switch.inboxes.insert(handle, sender);
                let source = Source::Port(self.switch.clone(), handle, inbox);
                Some(QuicMux::new(connection, self.socket.clone(), source, flight, copier))
            }
            Err(refusal) => {
                refusal.response.map(|response| send(&*self.socket, &response, &packet));
                None
            }
        }
    }
}

impl Drop for Port {
    fn drop(&mut self) {
        let mut switch = lock(&self.switch);
        self.waiting.drain(..).for_each(|incoming| switch.endpoint.ignore(incoming));
        switch.inboxes.clear();
    }
}

pub(super) enum Source {
    Own(Box<Endpoint>, ConnectionHandle),
    Port(Arc<Mutex<Switch>>, ConnectionHandle, mpsc::UnboundedReceiver<ConnectionEvent>),
}

impl Source {
    /// Gives `connection` the packets that have come, and arranges to be woken for more.
    pub fn feed(
        &mut self,
        cx: &mut Context<'_>,
        socket: &dyn AsyncUdpSocket,
        connection: &mut Connection,
    ) -> io::Result<()> {
        match self {
            Self::Own(endpoint, _) => receive(cx, socket, endpoint, |arrival| {
                if let DatagramEvent::ConnectionEvent(_, event) = arrival {
                    connection.handle_event(event);
                }
            })?,
            Self::Port(_, _, inbox) => {
                while let Poll::Ready(event) = inbox.poll_recv(cx) {
                    connection.handle_event(event.ok_or(io::ErrorKind::ConnectionAborted)?);
                }
            }
        }
        // The endpoint forgets a connection once, when its source is dropped.
        while let Some(event) = connection.poll_endpoint_events() {
            if let Some(answer) = Some(event).filter(|event| !event.is_drained()).and_then(|it| self.tell(it))
            {
                connection.handle_event(answer);
            }
        }
        Ok(())
    }

    fn tell(&mut self, event: EndpointEvent) -> Option<ConnectionEvent> {
        match self {
            Self::Own(endpoint, handle) => endpoint.handle_event(*handle, event),
            Self::Port(switch, handle, _) => lock(switch).endpoint.handle_event(*handle, event),
        }
    }
}

impl Drop for Source {
    fn drop(&mut self) {
        if let Self::Port(switch, handle, _) = self {
            let mut switch = lock(switch);
            switch.inboxes.remove(handle);
            switch.endpoint.handle_event(*handle, EndpointEvent::drained());
        }
    }
}

/// Reads what has come, and arranges to be woken for more. What belongs to no connection is answered here.
fn receive(
    cx: &mut Context<'_>,
    socket: &dyn AsyncUdpSocket,
    endpoint: &mut Endpoint,
    mut take: impl FnMut(DatagramEvent),
) -> io::Result<()> {
    SCRATCH.with_borrow_mut(|scratch| {
        let mut chunks = scratch.chunks_mut(DATAGRAM_BYTES_MAX);
        let mut buffers: [_; BATCH] =
            std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
        let (mut metas, mut answer) = ([RecvMeta::default(); BATCH], Vec::new());
        for _ in 0..BATCHES_MAX {
            let count = match socket.poll_recv(cx, &mut buffers, &mut metas) {
                Poll::Pending => return Ok(()),
                // Anyone can forge the ICMP message behind this.
                Poll::Ready(Err(error)) if error.kind() == io::ErrorKind::ConnectionReset => continue,
                Poll::Ready(count) => count?,
            };
            let now = now();
            for (meta, buffer) in metas.iter().zip(&buffers).take(count) {
                for packet in buffer[..meta.len].chunks(meta.stride.max(1)) {
                    answer.clear();
                    match endpoint.handle(
                        now,
                        meta.addr,
                        meta.dst_ip,
                        None,
                        BytesMut::from(packet),
                        &mut answer,
                    ) {
                        Some(DatagramEvent::Response(response)) => drop(send(socket, &response, &answer)),
                        event => event.into_iter().for_each(&mut take),
                    }
                }
            }
        }
        cx.waker().wake_by_ref();
        Ok(())
    })
}

/// No packet is marked for ECN: a mark promises to slow down as for a loss, and the controller slows for neither.
pub(super) fn send(socket: &dyn AsyncUdpSocket, transmit: &Transmit, bytes: &[u8]) -> io::Result<()> {
    let Transmit { destination, size, segment_size, src_ip, .. } = *transmit;
    socket.try_send(&udp::Transmit { destination, ecn: None, contents: &bytes[..size], segment_size, src_ip })
}
