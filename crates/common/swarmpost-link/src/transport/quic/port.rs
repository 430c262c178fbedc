//! Where a connection's packets come from: a guard's one socket, or a worker's own.

use std::cell::RefCell;
use std::io::{self, IoSliceMut};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};

use bytes::BytesMut;
use quinn::AsyncUdpSocket;
use quinn::udp::{self, RecvMeta};
use quinn_proto::{
    Connection, ConnectionEvent, ConnectionHandle, DEFAULT_SUPPORTED_VERSIONS, DatagramEvent, Endpoint,
    EndpointEvent, FixedLengthConnectionIdParser, PartialDecode, Transmit,
};

use super::guard::Switch;
use super::now;
use super::parity::Mender;
use crate::door::words::{Name, Word};
use crate::lock;

/// Datagrams that one call takes from the kernel, and room for each: the kernel may join many packets into one.
const BATCH: usize = 16;
const DATAGRAM_BYTES_MAX: usize = 64 * 1024;
/// The most packets that go to the kernel at once.
pub(super) const SEGMENTS_MAX: usize = 32;
/// The most calls in one pass, so that a flood cannot hold up the thread.
pub(super) const BATCHES_MAX: usize = 16;

thread_local! {
    /// Shared by all of a thread's sockets, since packets are copied out of it at once.
    static SCRATCH: RefCell<Vec<u8>> = RefCell::new(vec![0; BATCH * DATAGRAM_BYTES_MAX]);
}

pub(super) enum Source {
    Own(Box<Endpoint>, ConnectionHandle, Mender),
    Port(Arc<Mutex<Switch>>, ConnectionHandle),
}

/// One packet of a datagram.
pub(super) struct Arrival {
    pub first_byte: u8,
    /// 0 for all but the datagram's first packet.
    pub datagram_bytes: usize,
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
            Self::Own(endpoint, _, mender) => receive(cx, socket, BATCHES_MAX, |meta, datagram| {
                if let Some(packet) = mender.pass(datagram)
                    && let Some(DatagramEvent::ConnectionEvent(_, event)) =
                        route(endpoint, socket, meta, packet)
                {
                    connection.handle_event(event);
                }
            })
            .map(drop)?,
            Self::Port(switch, handle) => {
                let events = lock(switch).collect(*handle, cx).ok_or(io::ErrorKind::ConnectionAborted)?;
                events.into_iter().for_each(|event| connection.handle_event(event));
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

    /// The same at a worker, with a look after each of the packets that share a datagram. Returns any word from the door.
    pub fn feed_by_packet(
        &mut self,
        cx: &mut Context<'_>,
        socket: &dyn AsyncUdpSocket,
        connection: &mut Connection,
        mut look: impl FnMut(&mut Connection, Arrival),
    ) -> io::Result<Option<(Name, Word)>> {
        let Self::Own(endpoint, ..) = self else { return self.feed(cx, socket, connection).map(|()| None) };
        let mut word = None;
        receive(cx, socket, BATCHES_MAX, |meta, mut datagram| {
            if let heard @ Some(_) = Word::decode(&datagram) {
                return word = heard;
            }
            let mut datagram_bytes = datagram.len();
            let parser = FixedLengthConnectionIdParser::new(0);
            while let Ok((first, _)) =
                PartialDecode::new(datagram.clone(), &parser, DEFAULT_SUPPORTED_VERSIONS, true)
            {
                let packet = datagram.split_to(first.len());
                let arrival =
                    Arrival { first_byte: packet[0], datagram_bytes: std::mem::take(&mut datagram_bytes) };
                if let Some(DatagramEvent::ConnectionEvent(_, event)) = route(endpoint, socket, meta, packet)
                {
                    connection.handle_event(event);
                    look(connection, arrival);
                }
            }
        })?;
        Ok(word)
    }

    fn tell(&mut self, event: EndpointEvent) -> Option<ConnectionEvent> {
        match self {
            Self::Own(endpoint, handle, _) => endpoint.handle_event(*handle, event),
            Self::Port(switch, handle) => lock(switch).endpoint.handle_event(*handle, event),
        }
    }
}

impl Drop for Source {
    fn drop(&mut self) {
        if let Self::Port(switch, handle) = self {
            lock(switch).remove(*handle);
        }
    }
}

/// Reads what has come, and arranges to be woken for more. Returns whether that was all.
pub(super) fn receive(
    cx: &mut Context<'_>,
    socket: &dyn AsyncUdpSocket,
    batches: usize,
    mut take: impl FnMut(&RecvMeta, BytesMut),
) -> io::Result<bool> {
    SCRATCH.with_borrow_mut(|scratch| {
        let mut chunks = scratch.chunks_mut(DATAGRAM_BYTES_MAX);
        let mut buffers: [_; BATCH] =
            std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
        let mut metas = [RecvMeta::default(); BATCH];
        for _ in 0..batches {
            let count = match socket.poll_recv(cx, &mut buffers, &mut metas) {
                Poll::Pending => return Ok(true),
                // Anyone can forge the ICMP message behind this.
                Poll::Ready(Err(error)) if error.kind() == io::ErrorKind::ConnectionReset => continue,
                Poll::Ready(count) => count?,
            };
            for (meta, buffer) in metas.iter().zip(&buffers).take(count) {
                buffer[..meta.len].chunks(meta.stride.max(1)).for_each(|packet| take(meta, packet.into()));
            }
        }
        cx.waker().wake_by_ref();
        Ok(false)
    })
}

/// Finds a datagram's connection. One that has none may be answered here.
pub(super) fn route(
    endpoint: &mut Endpoint,
    socket: &dyn AsyncUdpSocket,
    meta: &RecvMeta,
    datagram: BytesMut,
) -> Option<DatagramEvent> {
    let mut answer = Vec::new();
    let event = endpoint.handle(now(), meta.addr, meta.dst_ip, None, datagram, &mut answer);
    if let Some(DatagramEvent::Response(response)) = &event {
        send(socket, response, &answer).ok();
    }
    event
}

/// Sends one packet to a connection's other end. One that does not leave is like one that is lost.
pub(super) fn send_beside(socket: &dyn AsyncUdpSocket, connection: &Connection, packet: &[u8]) {
    let (destination, src_ip) = (connection.remote_address(), connection.local_ip());
    send(
        socket,
        &Transmit { destination, ecn: None, size: packet.len(), segment_size: None, src_ip },
        packet,
    )
    .ok();
}

/// The same for several, in one call to the kernel for each run of equal ones, which may end with a shorter.
pub(super) fn send_all_beside(socket: &dyn AsyncUdpSocket, connection: &Connection, mut packets: &[Vec<u8>]) {
    let (destination, src_ip) = (connection.remote_address(), connection.local_ip());
    while let Some(size) = packets.first().map(Vec::len) {
        let equal = packets.iter().take_while(|packet| packet.len() == size).count();
        let count = equal + usize::from(packets.get(equal).is_some_and(|next| next.len() < size));
        let run;
        (run, packets) = packets.split_at(count.min(socket.max_transmit_segments()).min(SEGMENTS_MAX));
        let (bytes, segment_size) = (run.concat(), (run.len() > 1).then_some(size));
        send(socket, &Transmit { destination, ecn: None, size: bytes.len(), segment_size, src_ip }, &bytes)
            .ok();
    }
}

/// No packet is marked for ECN: a mark promises to slow down as for a loss, and the controller slows for neither.
pub(super) fn send(socket: &dyn AsyncUdpSocket, transmit: &Transmit, bytes: &[u8]) -> io::Result<()> {
    let Transmit { destination, size, segment_size, src_ip, .. } = *transmit;
    socket.try_send(&udp::Transmit { destination, ecn: None, contents: &bytes[..size], segment_size, src_ip })
}
