//! Streams over QUIC, and its settings.

use std::collections::BTreeMap;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use aws_lc_rs::hmac;
use bytes::{Buf, Bytes};
use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn::{
    AsyncUdpSocket, Connection, ConnectionError, ConnectionId, Endpoint, EndpointConfig, Incoming,
    MtuDiscoveryConfig, ReadError, RecvStream, SendStream, ServerConfig, StoppedError, TokioRuntime,
    TransportConfig, VarInt,
};
use quinn_proto::RandomConnectionIdGenerator;
use swarmpost_base::SigningKey;
use swarmpost_map::{Contact, Duty};
use swarmpost_wire::link::{KEEP_ALIVE_GAP, PULSE_GAP};

use super::copier::{Copier, Packets};
use super::outbox::{Class, Outbox};
use super::pulse::Pulse;
use super::window::{SMALL_EXTRA_PACKETS, Window};
use super::{End, Mux, MuxEvent, SILENCE_MAX, STREAMS_MAX, Wire};
use crate::tls::{self, Identity, Purpose};

/// What every path carries.
const FIRST_PACKET_BYTES: u16 = 1200;
/// What one probe then tries: the most that fits IPv6 inside WireGuard. A search would cost more than it saves.
const PACKET_BYTES: u16 = 1372;
const PACKET_PROBE_GAP: Duration = Duration::from_hours(24);
/// A send link has no keep-alive, and lasts this long in silence.
const SEND_SILENCE_MAX: Duration = Duration::from_hours(2);
const PROBE: Bytes = Bytes::from_static(&[0]);
/// Room for a few probes, and no more.
const PROBE_BUFFER_BYTES: usize = 256;
/// A guard tells its workers apart by this. A worker has a socket for each link, and needs none.
const GUARD_CONNECTION_ID_BYTES: usize = 4;
/// A first connection ID of this length asks the guard to send its half of the handshake twice.
const TWICE_CONNECTION_ID_BYTES: usize = 19;
const WORKER_HANDSHAKE_BYTES: usize = 4 * FIRST_PACKET_BYTES as usize;
/// With its copy, this stays within three times what the worker has sent, as QUIC requires for an unproven address.
const GUARD_HANDSHAKE_BYTES: usize = 3 * FIRST_PACKET_BYTES as usize;
const RECEIVE_WINDOW_BYTES: u32 = 2 << 20;
/// Until it has shown a pass. quinn holds a whole window of whatever arrives behind a gap.
const STRANGER_WINDOW_BYTES: u32 = 64 * 1024;
/// Likewise. Each stream may keep 32 KiB of packets for the sake of a few bytes.
const STRANGER_STREAMS: u32 = 16;
/// quinn announces freed streams an eighth at a time, so this leaves room for that and for the control stream.
const WELCOME_STREAMS: u32 = (STREAMS_MAX + STREAMS_MAX / 4) as u32;
/// A lost packet keeps all that follows it in the send buffer for a round trip or two.
const SEND_BUFFER_BYTES: u64 = 2 << 20;
/// The most that is read in one pass, so that one link cannot hold up the thread.
const READ_BYTES_MAX: usize = 256 * 1024;
const HANDSHAKES_QUEUED_MAX: usize = 8192;
const HANDSHAKE_QUEUE_BYTES_MAX: u64 = 32 << 20;
/// QUIC does not count pulses as signs of life, so it needs a packet of its own within [`SILENCE_MAX`].
const QUIC_KEEP_ALIVE_GAP: Duration = Duration::from_secs(90);
const CANCELLED: VarInt = VarInt::from_u32(0);

/// The lesser of the two ends' timeouts holds, so a guard sets none of its own below a send link's.
fn transport(window: &Arc<Window>, is_reader: bool) -> Arc<TransportConfig> {
    let mut discovery = MtuDiscoveryConfig::default();
    discovery
        .upper_bound(PACKET_BYTES)
        .minimum_change(PACKET_BYTES - FIRST_PACKET_BYTES)
        .interval(PACKET_PROBE_GAP);
    let (streams, receive_window) = match window.end {
        End::Guard => (STRANGER_STREAMS, STRANGER_WINDOW_BYTES),
        End::Worker => (0, RECEIVE_WINDOW_BYTES),
    };
    let mut config = TransportConfig::default();
    config
        .congestion_controller_factory(window.clone())
        .initial_mtu(FIRST_PACKET_BYTES)
        .mtu_discovery_config((!is_reader).then_some(discovery))
        .max_idle_timeout(if is_reader { SILENCE_MAX } else { SEND_SILENCE_MAX }.try_into().ok())
        .keep_alive_interval(is_reader.then_some(QUIC_KEEP_ALIVE_GAP))
        .max_concurrent_bidi_streams(VarInt::from_u32(streams))
        .max_concurrent_uni_streams(VarInt::from_u32(0))
        .stream_receive_window(RECEIVE_WINDOW_BYTES.into())
        .receive_window(receive_window.into())
        .send_window(SEND_BUFFER_BYTES)
        .datagram_receive_buffer_size(Some(PROBE_BUFFER_BYTES))
        .datagram_send_buffer_size(PROBE_BUFFER_BYTES)
        .allow_spin(false);
    Arc::new(config)
}

/// A guard's endpoint, and the settings that [`accept`] needs.
pub fn guard_endpoint(
    key: &SigningKey,
    socket: Arc<dyn AsyncUdpSocket>,
) -> io::Result<(Endpoint, ServerConfig)> {
    // A key that outlives the process lets a restarted guard tell its old workers at once that their links are gone.
    let reset_key = blake3::derive_key("swarmpost 1 QUIC stateless reset", key.seed());
    let mut config = EndpointConfig::new(Arc::new(hmac::Key::new(hmac::HMAC_SHA256, &reset_key)));
    config
        .cid_generator(|| Box::new(RandomConnectionIdGenerator::new(GUARD_CONNECTION_ID_BYTES)))
        .min_reset_interval(Duration::from_micros(100));
    let crypto = QuicServerConfig::try_from(Identity::new(key).server_config(Purpose::Worker));
    let mut server = ServerConfig::with_crypto(Arc::new(crypto.map_err(io::Error::other)?));
    server
        .max_incoming(HANDSHAKES_QUEUED_MAX)
        .incoming_buffer_size(32 * 1024)
        .incoming_buffer_size_total(HANDSHAKE_QUEUE_BYTES_MAX);
    // Like a session ticket, an address token would link a worker's visits.
    server.validation_token.sent(0);
    Ok((
        Endpoint::new_with_abstract_socket(config, Some(server.clone()), socket, Arc::new(TokioRuntime))?,
        server,
    ))
}

/// Answers the worker's first flight at once, and returns the rest of the handshake.
pub fn accept(
    incoming: Incoming,
    mut server: ServerConfig,
    socket: Arc<Copier>,
) -> io::Result<impl Future<Output = io::Result<Wire>> + use<>> {
    let window = Arc::new(Window::new(End::Guard));
    server.transport_config(transport(&window, false));
    if incoming.orig_dst_cid().len() == TWICE_CONNECTION_ID_BYTES {
        socket.copy_next(incoming.remote_address(), Packets::Handshake, GUARD_HANDSHAKE_BYTES);
    }
    let connecting = incoming.accept_with(Arc::new(server))?;
    Ok(async move { Ok(QuicMux::start(connecting.await?, End::Guard, window, socket)) })
}

/// Makes one handshake with `guard`.
pub async fn connect(
    socket: Arc<dyn AsyncUdpSocket>,
    guard: Contact,
    duty: Duty,
    twice: bool,
) -> io::Result<Wire> {
    let (mut config, socket) = (EndpointConfig::default(), Copier::new(socket, End::Worker));
    config.cid_generator(|| Box::new(RandomConnectionIdGenerator::new(0)));
    // Each link carries bulk one way only, and a probe the other way would be wasted.
    if duty == Duty::Send {
        config.max_udp_payload_size(FIRST_PACKET_BYTES).map_err(io::Error::other)?;
    }
    let endpoint = Endpoint::new_with_abstract_socket(config, None, socket.clone(), Arc::new(TokioRuntime))?;
    let crypto = QuicClientConfig::try_from(tls::client_config(Purpose::Worker, None, guard.key));
    let mut client = quinn::ClientConfig::new(Arc::new(crypto.map_err(io::Error::other)?));
    let window = Arc::new(Window::new(End::Worker));
    client.transport_config(transport(&window, duty == Duty::Read));
    if twice {
        client.initial_dst_cid_provider(Arc::new(|| {
            ConnectionId::new(&rand::random::<[u8; TWICE_CONNECTION_ID_BYTES]>())
        }));
        socket.copy_next(guard.address, Packets::Handshake, WORKER_HANDSHAKE_BYTES);
        socket.copy_next(guard.address, Packets::Data, 1);
    }
    let connecting = endpoint.connect_with(client, guard.address, &tls::UNUSED_NAME.to_string());
    Ok(QuicMux::start(connecting.map_err(io::Error::other)?.await?, End::Worker, window, socket))
}

type Later<T> = Pin<Box<dyn Future<Output = T> + Send>>;
type Opened = Result<(SendStream, RecvStream), ConnectionError>;

struct QuicMux {
    connection: Connection,
    end: End,
    window: Arc<Window>,
    socket: Arc<Copier>,
    pulse: Pulse,
    streams: BTreeMap<u64, Stream>,
    /// The next stream: being accepted at the guard, being opened at the worker.
    next: Option<Later<Opened>>,
    next_probe: Later<Result<Bytes, ConnectionError>>,
}

struct Stream {
    send: SendStream,
    /// `None` once the other end has acknowledged everything.
    stopped: Option<Later<Result<Option<VarInt>, StoppedError>>>,
    /// `None` once it has been read to its end.
    receive: Option<RecvStream>,
}

fn next_datagram(connection: &Connection) -> Later<Result<Bytes, ConnectionError>> {
    let connection = connection.clone();
    Box::pin(async move { connection.read_datagram().await })
}

impl QuicMux {
    fn start(connection: Connection, end: End, window: Arc<Window>, socket: Arc<Copier>) -> Wire {
        let pulse = Pulse::new(socket.clone(), if end == End::Guard { PULSE_GAP } else { KEEP_ALIVE_GAP });
        let next_probe = next_datagram(&connection);
        let mux =
            Self { next_probe, connection, end, window, socket, pulse, streams: BTreeMap::new(), next: None };
        Wire::new(mux)
    }

    fn poll_next_stream(&mut self, cx: &mut Context<'_>) -> io::Result<Option<Stream>> {
        let next = self.next.get_or_insert_with(|| {
            let (connection, end) = (self.connection.clone(), self.end);
            Box::pin(async move {
                match end {
                    End::Worker => connection.open_bi().await,
                    End::Guard => connection.accept_bi().await,
                }
            })
        });
        let Poll::Ready(opened) = next.as_mut().poll(cx) else { return Ok(None) };
        self.next = None;
        let (send, receive) = opened?;
        Ok(Some(Stream { stopped: Some(Box::pin(send.stopped())), send, receive: Some(receive) }))
    }

    fn write(
        &mut self,
        cx: &mut Context<'_>,
        outbox: &mut Outbox,
        events: &mut Vec<MuxEvent>,
    ) -> io::Result<()> {
        let turns = outbox.turns();
        let (small, others) = turns.split_at(turns.partition_point(|(class, _)| *class == Class::Small));
        let mut full = false;
        for (turns, extra_packets) in [(small, SMALL_EXTRA_PACKETS), (others, 0)] {
            let offered = self.window.room(extra_packets);
            let mut room = offered;
            for &(class, id) in turns {
                if room > 0 && self.end == End::Worker && !self.streams.contains_key(&id) {
                    let Some(stream) = self.poll_next_stream(cx)? else { continue };
                    self.streams.insert(id, stream);
                }
                match self.streams.get_mut(&id) {
                    _ if room == 0 => {}
                    Some(stream) => stream.write(cx, (class, id), &mut room, outbox, events),
                    None => outbox.forget(id),
                }
                if room == 0 {
                    full = true;
                    break;
                }
            }
            self.window.note_handed_over(offered - room);
        }
        self.window.set_waiter(full.then_some(cx.waker()));
        Ok(())
    }
}

impl Mux for QuicMux {
    fn advance(
        &mut self,
        cx: &mut Context<'_>,
        outbox: &mut Outbox,
        events: &mut Vec<MuxEvent>,
    ) -> io::Result<()> {
        while self.end == End::Guard
            && let Some(stream) = self.poll_next_stream(cx)?
        {
            self.streams.insert(stream.send.id().index(), stream);
        }
        while let Poll::Ready(datagram) = self.next_probe.as_mut().poll(cx) {
            self.next_probe = next_datagram(&self.connection);
            // The streams report the connection's end, after what they still hold.
            let Ok(_) = datagram else { break };
            events.push(MuxEvent::Probe);
        }
        self.write(cx, outbox, events)?;
        let mut allowance = READ_BYTES_MAX;
        let mut failure = None;
        self.streams.retain(|&id, stream| match stream.poll(cx, id, &mut allowance, events) {
            Ok(open) => open,
            Err(error) => {
                failure = Some(error);
                true
            }
        });
        self.window.note_received(READ_BYTES_MAX - allowance);
        // A worker's pulses hold its NAT open for the guard's. A link with no onion open needs neither.
        // Nor may pulses reassure a worker whose acknowledgments no longer arrive.
        let wanted = || self.streams.len() > 1 && self.window.is_all_acknowledged();
        self.pulse.poll(cx, &self.connection, wanted);
        failure.map_or(Ok(()), Err)
    }

    fn cancel(&mut self, stream: u64) {
        if let Some(mut stream) = self.streams.remove(&stream) {
            stream.send.reset(CANCELLED).ok();
        }
    }

    fn probe(&mut self) {
        self.window.note_probe();
        self.connection.send_datagram(PROBE).ok();
    }

    fn copy_next(&self, bytes: usize) {
        self.socket.copy_next(self.connection.remote_address(), Packets::Data, bytes);
    }

    fn rtt(&self) -> Duration {
        self.connection.rtt()
    }

    fn welcome(&self) {
        self.connection.set_receive_window(RECEIVE_WINDOW_BYTES.into());
        self.connection.set_max_concurrent_bi_streams(WELCOME_STREAMS.into());
    }
}

impl Stream {
    fn write(
        &mut self,
        cx: &mut Context<'_>,
        (class, id): (Class, u64),
        room: &mut usize,
        outbox: &mut Outbox,
        events: &mut Vec<MuxEvent>,
    ) {
        // Age is part of the priority. quinn's own first-come order would let a stream finish before any other class is served.
        let rank = (class as i32) << 27 | (id % (1 << 27)) as i32;
        // Every error here is also seen by `poll`, which reports it.
        self.send.set_priority(-rank).ok();
        let finished = outbox.drain(id, events, |bytes| {
            while let len @ 1.. = bytes.len().min(*room)
                && let Poll::Ready(Ok(written)) =
                    pin!(self.send.write_chunks(&mut [bytes.slice(..len)])).poll(cx)
            {
                bytes.advance(written.bytes);
                *room -= written.bytes;
            }
        });
        if finished {
            self.send.finish().ok();
        }
    }

    /// Returns whether the stream is still open in either direction.
    fn poll(
        &mut self,
        cx: &mut Context<'_>,
        id: u64,
        allowance: &mut usize,
        events: &mut Vec<MuxEvent>,
    ) -> io::Result<bool> {
        let mut cancelled = false;
        if let Some(stopped) = &mut self.stopped
            && let Poll::Ready(stop) = stopped.as_mut().poll(cx)
        {
            self.stopped = None;
            match stop {
                Ok(None) => events.push(MuxEvent::Delivered(id)),
                Ok(Some(_)) => cancelled = true,
                // What arrived before the connection ended can still be read.
                Err(_) => {}
            }
        }
        while *allowance > 0
            && let Some(receive) = &mut self.receive
        {
            let Poll::Ready(read) = pin!(receive.read_chunk(usize::MAX, true)).poll(cx) else { break };
            match read {
                Ok(Some(chunk)) => {
                    *allowance = allowance.saturating_sub(chunk.bytes.len());
                    events.push(MuxEvent::Data(id, chunk.bytes));
                }
                Ok(None) => {
                    events.push(MuxEvent::End(id));
                    self.receive = None;
                }
                Err(ReadError::Reset(_)) => {
                    cancelled = true;
                    self.receive = None;
                }
                Err(ReadError::ConnectionLost(error)) => return Err(error.into()),
                Err(error) => return Err(error.into()),
            }
        }
        if cancelled {
            self.send.reset(CANCELLED).ok();
            events.push(MuxEvent::Cancelled(id));
        }
        Ok(!cancelled && (self.stopped.is_some() || self.receive.is_some()))
    }
}
