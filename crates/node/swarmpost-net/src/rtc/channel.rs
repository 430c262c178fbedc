//! The guard's end of one WebRTC data channel, without I/O: STUN, DTLS and SCTP, in packets framed as RFC 4571 says.
//!
//! TCP loses nothing, so nothing here is ever sent again. A whole WebRTC stack would take each of TCP's stalls for a
//! loss, and would put its parsers for media within a stranger's reach.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use aws_lc_rs::hmac;
use bytes::{Buf, BufMut, Bytes, BytesMut};
use dimpl::{Dtls, DtlsCertificate, Output};
use is::stun::StunMessage;
use sctp_proto::{
    Association, DatagramEvent, Endpoint, Event, Payload, PayloadProtocolIdentifier, ServerConfig,
    TransportConfig,
};
use swarmpost_link::WebIdentity;

use crate::violation;

/// Every guard's, and no secret. ICE demands one.
pub const ICE_PASSWORD: &[u8] = b"0000000000000000000000";
/// The name that a returning worker's page gives the guard for ICE.
const RETURNING_NAME: &str = "back";
/// No browser sends a longer one.
const PACKET_BYTES_MAX: usize = 2048;
const LENGTH_BYTES: usize = 2;
/// STUN's first byte is below this, and DTLS's is not. See RFC 7983.
const STUN_BELOW: u8 = 4;
/// What SCTP adds to a packet of data.
const SCTP_HEADER_BYTES: usize = 28;
const STREAM: u16 = 0;
/// Twice a batch of slices.
const MESSAGE_BYTES_MAX: u32 = 8192;
/// What a browser may have on its way.
const RECEIVE_WINDOW_BYTES: u32 = 128 * 1024;
/// What it may leave unacknowledged.
const UNACKNOWLEDGED_BYTES_MAX: usize = 2 << 20;
/// Longer than any link lasts in silence.
const NEVER_RESEND: Duration = Duration::from_secs(600);

/// What all of a guard's channels share.
pub struct Settings {
    dtls: Arc<dimpl::Config>,
    certificate: DtlsCertificate,
    sctp: Arc<ServerConfig>,
}

impl Settings {
    pub fn new(identity: &WebIdentity) -> Self {
        // Workers are anonymous, and TCP has proved the address.
        let dtls = dimpl::Config::builder()
            .require_client_certificate(false)
            .use_server_cookie(false)
            .flight_start_rto(NEVER_RESEND)
            .handshake_timeout(NEVER_RESEND);
        let never = NEVER_RESEND.as_millis() as u64;
        let transport = TransportConfig::default()
            .with_max_receive_buffer_size(RECEIVE_WINDOW_BYTES)
            .with_max_receive_message_size(MESSAGE_BYTES_MAX)
            .with_rto_initial_ms(never)
            .with_rto_min_ms(never)
            .with_rto_max_ms(never);
        let mut sctp = ServerConfig::new();
        sctp.transport = Arc::new(transport);
        Self {
            dtls: Arc::new(dtls.build().expect("these settings are sound")),
            certificate: DtlsCertificate {
                certificate: identity.timeless_certificate(),
                private_key: identity.secret.to_vec(),
            },
            sctp: Arc::new(sctp),
        }
    }
}

pub struct Channel {
    settings: Arc<Settings>,
    from: SocketAddr,
    /// The start of a packet.
    partial: BytesMut,
    /// A knock ends before there is one.
    dtls: Option<Box<Dtls>>,
    endpoint: Endpoint,
    association: Option<Box<Association>>,
    /// What has been written, and SCTP's window has yet to let out.
    held_bytes: usize,
    /// What the browser's last check said.
    pub is_returning: bool,
    /// For the socket.
    pub outgoing: BytesMut,
    /// What the browser has sent on the channel.
    pub incoming: BytesMut,
}

impl Channel {
    pub fn new(settings: Arc<Settings>, from: SocketAddr) -> Self {
        Self {
            endpoint: Endpoint::new(Arc::default(), Some(settings.sctp.clone())),
            settings,
            from,
            partial: BytesMut::new(),
            dtls: None,
            association: None,
            held_bytes: 0,
            is_returning: false,
            outgoing: BytesMut::new(),
            incoming: BytesMut::new(),
        }
    }

    /// Takes the socket's next bytes.
    pub fn read(&mut self, now: Instant, bytes: &[u8]) -> io::Result<()> {
        self.partial.extend_from_slice(bytes);
        while let Some(&length) = self.partial.first_chunk() {
            let length = packet_bytes(u16::from_be_bytes(length))?;
            if self.partial.len() < LENGTH_BYTES + length {
                return Ok(());
            }
            self.partial.advance(LENGTH_BYTES);
            let packet = self.partial.split_to(length);
            if is_stun(&packet) { self.answer_stun(&packet) } else { self.read_dtls(now, &packet) }?;
        }
        self.partial = BytesMut::new();
        Ok(())
    }

    pub fn read_dtls(&mut self, now: Instant, packet: &[u8]) -> io::Result<()> {
        let Settings { dtls: config, certificate, .. } = &*self.settings;
        let dtls =
            self.dtls.get_or_insert_with(|| Dtls::new_auto(config.clone(), certificate.clone(), now).into());
        dtls.handle_timeout(now).and_then(|()| dtls.handle_packet(packet)).map_err(io::Error::other)?;
        for plain in self.drain_dtls()? {
            self.read_sctp(now, plain)?;
        }
        Ok(())
    }

    /// Whether more may be written. Data waits in the outbox until then, where anything more urgent can overtake it.
    pub fn has_room(&mut self) -> bool {
        let stream = self.association.as_mut().and_then(|association| association.stream(STREAM).ok());
        let unacknowledged = stream.and_then(|stream| stream.buffered_amount().ok()).unwrap_or(0);
        self.outgoing.is_empty()
            && (self.held_bytes == 0 || unacknowledged == 0)
            && unacknowledged < UNACKNOWLEDGED_BYTES_MAX
    }

    /// Sends one message. The worker speaks first, which opens the stream.
    pub fn write(&mut self, now: Instant, bytes: &[u8]) -> io::Result<()> {
        let association = self.association.as_mut().ok_or(io::ErrorKind::NotConnected)?;
        let written = association
            .stream(STREAM)
            .and_then(|mut stream| stream.write_with_ppi(bytes, PayloadProtocolIdentifier::Binary));
        self.held_bytes = written.map_err(io::Error::other)?;
        self.send(now)
    }

    /// When [`Channel::send`] is due, for a delayed acknowledgment.
    pub fn due_at(&self) -> Option<Instant> {
        self.association.as_ref()?.poll_timeout()
    }

    /// Adds all that may leave to [`Channel::outgoing`].
    pub fn send(&mut self, now: Instant) -> io::Result<()> {
        let Some(association) = &mut self.association else { return Ok(()) };
        association.handle_timeout(now);
        let transmits = Vec::from_iter(std::iter::from_fn(|| association.poll_transmit(now)));
        for transmit in transmits {
            let Payload::RawEncode(packets) = transmit.payload else { continue };
            for packet in packets {
                self.held_bytes =
                    self.held_bytes.saturating_sub(packet.len().saturating_sub(SCTP_HEADER_BYTES));
                let dtls = self.dtls.as_mut().expect("SCTP came by DTLS");
                dtls.send_application_data(&packet).map_err(io::Error::other)?;
                self.drain_dtls()?;
            }
        }
        Ok(())
    }

    /// A browser asks before it begins, and every few seconds after.
    pub fn answer_stun(&mut self, packet: &[u8]) -> io::Result<()> {
        let request = StunMessage::parse(packet).map_err(io::Error::other)?;
        if !request.is_binding_request() || !request.verify(ICE_PASSWORD, sha1_hmac) {
            return Err(violation("no request for a binding"));
        }
        self.is_returning = request.split_username().is_some_and(|(guards, _)| guards == RETURNING_NAME);
        let mut reply = [0; 128];
        let length = StunMessage::binding_reply(request.trans_id(), self.from)
            .to_bytes(Some(ICE_PASSWORD), &mut reply, sha1_hmac)
            .map_err(io::Error::other)?;
        frame(&reply[..length], &mut self.outgoing);
        Ok(())
    }

    /// Returns the SCTP packets that have come.
    fn drain_dtls(&mut self) -> io::Result<Vec<Bytes>> {
        let (mut buffer, mut plain) = ([0; PACKET_BYTES_MAX], Vec::new());
        while let Some(dtls) = &mut self.dtls {
            match dtls.poll_output(&mut buffer) {
                Output::Packet(packet) => frame(packet, &mut self.outgoing),
                Output::ApplicationData(packet) => plain.push(Bytes::copy_from_slice(packet)),
                Output::Timeout(_) => break,
                Output::CloseNotify | Output::BufferTooSmall { .. } => {
                    return Err(io::ErrorKind::ConnectionAborted.into());
                }
                _ => {}
            }
        }
        Ok(plain)
    }

    fn read_sctp(&mut self, now: Instant, packet: Bytes) -> io::Result<()> {
        let event = self.endpoint.handle(now, self.from, None, None, packet);
        let association = match (event, &mut self.association) {
            (Some((_, DatagramEvent::NewAssociation(association))), slot @ None) => {
                // A browser that tires of waiting asks again, and then takes the first answer.
                self.endpoint.reject_new_associations();
                slot.insert(association.into())
            }
            (Some((_, DatagramEvent::AssociationEvent(event))), Some(association)) => {
                association.handle_event(event);
                association
            }
            _ => return Ok(()),
        };
        while let Some(event) = association.poll() {
            if matches!(event, Event::AssociationLost { .. } | Event::HandshakeFailed { .. }) {
                return Err(io::ErrorKind::ConnectionAborted.into());
            }
        }
        if association.accept_stream().is_some_and(|stream| stream.stream_identifier() != STREAM)
            || association.accept_stream().is_some()
        {
            return Err(violation("a link has one channel"));
        }
        while let Ok(mut stream) = association.stream(STREAM)
            && let Some(message) = stream.read().map_err(io::Error::other)?
        {
            let start = self.incoming.len();
            self.incoming.resize(start + message.len(), 0);
            message.read(&mut self.incoming[start..]).map_err(io::Error::other)?;
        }
        self.send(now)
    }
}

/// Checks the length that stands before a packet.
pub fn packet_bytes(length: u16) -> io::Result<usize> {
    let length = Some(usize::from(length)).filter(|length| (1..=PACKET_BYTES_MAX).contains(length));
    length.ok_or_else(|| violation("a packet is over its size limit"))
}

pub fn is_stun(packet: &[u8]) -> bool {
    packet[0] < STUN_BELOW
}

pub fn frame(packet: &[u8], bytes: &mut BytesMut) {
    bytes.put_u16(packet.len() as u16);
    bytes.put_slice(packet);
}

pub fn sha1_hmac(key: &[u8], parts: &[&[u8]]) -> [u8; 20] {
    let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA1_FOR_LEGACY_USE_ONLY, key), &parts.concat());
    tag.as_ref().try_into().expect("SHA-1 gives 20 bytes")
}
