//! QUIC's settings at each end.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::hmac;
use quinn::AsyncUdpSocket;
use quinn::crypto::rustls::QuicClientConfig;
use quinn_proto::{
    AckFrequencyConfig, ClientConfig, Connection, ConnectionIdGenerator, Dir, Endpoint, EndpointConfig,
    MtuDiscoveryConfig, RandomConnectionIdGenerator, ServerConfig, TransportConfig, VarInt,
};
use rand::RngExt;
use swarmpost_base::{PublicKey, Random, SigningKey};
use swarmpost_map::Duty;

use super::either::Either;
use super::flight::Flight;
use super::web_transport::ONE_WAY_STREAMS;
use crate::GuardTls;
use crate::tls::{self, Purpose};
use crate::transport::{End, SILENCE_MAX, STREAMS_MAX};

/// What every path carries.
pub const FIRST_PACKET_BYTES: u16 = 1200;
/// What one probe from a read guard then tries: the most that fits IPv6 inside WireGuard. A search would cost more than it saves.
const PACKET_BYTES: u16 = 1372;
const PACKET_PROBE_GAP: Duration = Duration::from_hours(24);
/// A send link has no keep-alive, and lasts this long in silence.
const SEND_SILENCE_MAX: Duration = Duration::from_hours(2);
/// QUIC does not count pulses as signs of life, so it needs a packet of its own within [`SILENCE_MAX`].
const QUIC_KEEP_ALIVE_GAP: Duration = Duration::from_secs(90);
/// QUIC sends a handshake's packets again after three times its guess. An end that has sent them twice waits longer, and
/// a guard leaves it to the worker.
const RTT_GUESS: Duration = Duration::from_millis(400);
const PATIENT_RTT_GUESS: Duration = Duration::from_millis(700);
const GUARD_RTT_GUESS: Duration = Duration::from_secs(1);
/// What a worker may let pass, within 25 ms, before it acknowledges. Each acknowledgment costs a guard more than a packet
/// of data does, and more would leave a mobile link's window waiting.
const UNACKNOWLEDGED_PACKETS_MAX: u32 = 4;
/// The same on a link that begins in a crowd, and then for its life. It saves a waker a quarter of its own packets.
const CROWD_UNACKNOWLEDGED_PACKETS_MAX: u32 = 9;
/// Room for a few probes, and no more.
const PROBE_BUFFER_BYTES: usize = 256;
const GUARD_WINDOW_BYTES: u32 = 2 << 20;
/// On a fast link all that follows a lost packet waits here for a round trip or two.
const WORKER_WINDOW_BYTES: u32 = 8 << 20;
/// Until it has shown a pass. quinn holds a whole window of whatever arrives behind a gap.
const STRANGER_WINDOW_BYTES: u32 = 64 * 1024;
/// Likewise. Each stream may keep 32 KiB of packets for the sake of a few bytes.
const STRANGER_STREAMS: u32 = 16;
/// Each stream that is allowed costs the guard memory, so more are allowed only to a worker that uses half of these.
const WELCOME_STREAMS: u32 = 160;
/// quinn announces freed streams an eighth at a time, so this leaves room for that and for the control stream.
const BUSY_STREAMS: u32 = (STREAMS_MAX + STREAMS_MAX / 4) as u32;
/// A lost packet keeps all that follows it in the send buffer for a round trip or two.
const SEND_BUFFER_BYTES: u64 = 8 << 20;
const HANDSHAKES_QUEUED_MAX: usize = 8192;
const HANDSHAKE_QUEUE_BYTES_MAX: u64 = 32 << 20;

/// The lesser of the two ends' timeouts holds, so a guard sets none of its own below a send link's.
pub fn transport(flight: &Flight, end: End) -> TransportConfig {
    let mut discovery = MtuDiscoveryConfig::default();
    discovery
        .upper_bound(PACKET_BYTES)
        .minimum_change(PACKET_BYTES - FIRST_PACKET_BYTES)
        .interval(PACKET_PROBE_GAP);
    let (streams, receive_window, stream_window) = match end {
        End::Guard => (STRANGER_STREAMS, STRANGER_WINDOW_BYTES, GUARD_WINDOW_BYTES),
        End::Worker => (0, WORKER_WINDOW_BYTES, WORKER_WINDOW_BYTES),
    };
    let mut acknowledgments = AckFrequencyConfig::default();
    let is_in_crowd = flight.state().pressure.is_on();
    let unacknowledged =
        if is_in_crowd { CROWD_UNACKNOWLEDGED_PACKETS_MAX } else { UNACKNOWLEDGED_PACKETS_MAX };
    acknowledgments.ack_eliciting_threshold(unacknowledged.into());
    let mut config = TransportConfig::default();
    config
        .congestion_controller_factory(Arc::new(flight.clone()))
        .initial_mtu(FIRST_PACKET_BYTES)
        .mtu_discovery_config((end == End::Guard).then_some(discovery))
        .max_idle_timeout(SEND_SILENCE_MAX.try_into().ok())
        .initial_rtt(GUARD_RTT_GUESS)
        // Time alone says what is lost, since any number of packets may pass one. See `Slack`.
        .packet_threshold(u32::MAX)
        .max_concurrent_bidi_streams(VarInt::from_u32(streams))
        .max_concurrent_uni_streams(VarInt::from_u32(if end == End::Guard { ONE_WAY_STREAMS } else { 0 }))
        .stream_receive_window(stream_window.into())
        .receive_window(receive_window.into())
        .send_window(SEND_BUFFER_BYTES)
        .datagram_receive_buffer_size(Some(PROBE_BUFFER_BYTES))
        .datagram_send_buffer_size(PROBE_BUFFER_BYTES)
        .ack_frequency_config((end == End::Guard).then_some(acknowledgments))
        .allow_spin(false);
    config
}

/// Lifts a stranger's limits.
pub fn welcome(connection: &mut Connection) {
    connection.set_receive_window(GUARD_WINDOW_BYTES.into());
    connection.set_max_concurrent_streams(Dir::Bi, WELCOME_STREAMS.into());
}

/// Lifts a welcome worker's limit on streams, if it is near.
pub fn allow_streams(connection: &mut Connection) {
    if connection.streams().remote_open_streams(Dir::Bi) > u64::from(WELCOME_STREAMS / 2) {
        connection.set_max_concurrent_streams(Dir::Bi, BUSY_STREAMS.into());
    }
}

/// A guard's endpoint, and the settings that each of its connections starts from.
pub fn guard_endpoint(
    key: &SigningKey,
    tls: &GuardTls,
    socket: &dyn AsyncUdpSocket,
    ids: impl ConnectionIdGenerator + Clone + 'static,
    random: &mut Random,
) -> io::Result<(Endpoint, ServerConfig)> {
    // A key that outlives the process lets a restarted guard tell its old workers at once that their links are gone.
    let reset_key = blake3::derive_key("swarmpost 1 QUIC stateless reset", key.seed());
    let mut config = EndpointConfig::new(Arc::new(hmac::Key::new(hmac::HMAC_SHA256, &reset_key)));
    config
        .cid_generator(move || Box::new(ids.clone()))
        // A reset also answers a knock, and everyone on a guard that has died knocks at once.
        .min_reset_interval(Duration::ZERO);
    let mut server = ServerConfig::with_crypto(Arc::new(Either::new(key, tls)?));
    server
        .max_incoming(HANDSHAKES_QUEUED_MAX)
        .incoming_buffer_size(32 * 1024)
        .incoming_buffer_size_total(HANDSHAKE_QUEUE_BYTES_MAX);
    // Like a session ticket, an address token would link a worker's visits.
    server.validation_token.sent(0);
    let shared = Some(Arc::new(server.clone()));
    Ok((Endpoint::new(Arc::new(config), shared, !socket.may_fragment(), Some(random.random())), server))
}

pub fn worker_endpoint(duty: Duty, socket: &dyn AsyncUdpSocket, random: &mut Random) -> io::Result<Endpoint> {
    let mut config = EndpointConfig::default();
    config.cid_generator(|| Box::new(RandomConnectionIdGenerator::new(0)));
    // Nothing large comes down a send link, so a probe would be wasted.
    if duty == Duty::Send {
        config.max_udp_payload_size(FIRST_PACKET_BYTES).map_err(io::Error::other)?;
    }
    Ok(Endpoint::new(Arc::new(config), None, !socket.may_fragment(), Some(random.random())))
}

pub fn client(
    guard: PublicKey,
    duty: Duty,
    twice: bool,
    flow_bytes: Option<u64>,
    flight: &Flight,
) -> io::Result<ClientConfig> {
    let mut config = tls::client_config(Purpose::Worker, None, guard);
    Arc::make_mut(&mut config).alpn_protocols = tls::QUIC_NAMES.map(<[u8]>::to_vec).into();
    let crypto = QuicClientConfig::try_from(config);
    let mut client = ClientConfig::new(Arc::new(crypto.map_err(io::Error::other)?));
    let mut transport = transport(flight, End::Worker);
    transport.initial_rtt(if twice { PATIENT_RTT_GUESS } else { RTT_GUESS });
    // A link moves to another port once in two round trips at most, and what is on its way must fit the last one.
    if let Some(window) = flow_bytes.and_then(|bytes| VarInt::from_u64(bytes / 3).ok()) {
        transport.receive_window(window).send_window(window.into());
    }
    if duty == Duty::Read {
        transport
            .max_idle_timeout(SILENCE_MAX.try_into().ok())
            .keep_alive_interval(Some(QUIC_KEEP_ALIVE_GAP));
    }
    client.transport_config(Arc::new(transport));
    Ok(client)
}
