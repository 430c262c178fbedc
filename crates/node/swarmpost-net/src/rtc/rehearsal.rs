//! A way in for fuzzers: a stand-in for a browser talks to a [`Channel`], and damages its packets beneath their checks.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes, BytesMut};
use dimpl::{Dtls, DtlsCertificate, Output};
use is::stun::{StunMessage, TransId};
use sctp_proto::{Association, ClientConfig, DatagramEvent, Endpoint, Payload};
use serde::{Deserialize, Serialize};
use swarmpost_base::SigningKey;
use swarmpost_link::WebIdentity;

use super::channel::{Channel, ICE_PASSWORD, Settings, frame, sha1_hmac};

static IDENTITY: LazyLock<WebIdentity> = LazyLock::new(|| WebIdentity::new(&SigningKey::from_seed([1; 32])));
const CHECKSUM: crc::Crc<u32> = crc::Crc::<u32>::new(&crc::CRC_32_ISCSI);

/// One move of the stand-in's.
#[derive(Serialize, Deserialize)]
pub enum ChannelStep {
    /// Each end takes what the other has sent.
    Exchange,
    /// The stand-in sends a message of this length.
    Send(u16),
    /// The guard does.
    Reply(u16),
    /// So many milliseconds pass.
    Wait(u16),
    /// These bytes go to the guard's socket.
    Raw(Vec<u8>),
    /// The next packet of STUN or DTLS is XORed with these bytes, from this place. It grows if it must.
    DamagePacket(u8, Vec<u8>),
    /// The same for SCTP, before its checksum and its encryption.
    DamageSctp(u8, Vec<u8>),
}

/// Returns how many bytes the guard got on the channel, and the stand-in, or why the guard hung up.
pub fn rehearse_channel(is_dtls_13: bool, steps: Vec<ChannelStep>) -> io::Result<(usize, usize)> {
    let (mut now, from) = (Instant::now(), SocketAddr::from(([192, 0, 2, 1], 1)));
    let mut guard = Channel::new(Arc::new(Settings::new(&IDENTITY)), from);
    let mut browser = StandIn::new(is_dtls_13, now, from);
    for step in steps {
        match step {
            ChannelStep::Exchange => {
                guard.read(now, &browser.packets(now))?;
                browser.read(now, guard.outgoing.split());
            }
            ChannelStep::Send(length) => {
                let stream = browser.association.stream(0);
                stream.and_then(|mut stream| stream.write(&vec![1; length.into()])).ok();
            }
            ChannelStep::Reply(length) if !guard.incoming.is_empty() && guard.has_room() => {
                guard.write(now, &vec![2; length.into()])?;
            }
            ChannelStep::Reply(_) => {}
            ChannelStep::Wait(milliseconds) => {
                now += Duration::from_millis(milliseconds.into());
                guard.send(now)?;
            }
            ChannelStep::Raw(bytes) => guard.read(now, &bytes)?,
            ChannelStep::DamagePacket(place, bytes) => browser.packet_damage.push((place, bytes)),
            ChannelStep::DamageSctp(place, bytes) => browser.sctp_damage.push((place, bytes)),
        }
    }
    Ok((guard.incoming.len(), browser.received))
}

struct StandIn {
    dtls: Dtls,
    endpoint: Endpoint,
    association: Association,
    from: SocketAddr,
    is_connected: bool,
    waiting: Vec<Vec<u8>>,
    received: usize,
    packet_damage: Vec<(u8, Vec<u8>)>,
    sctp_damage: Vec<(u8, Vec<u8>)>,
}

impl StandIn {
    fn new(is_dtls_13: bool, now: Instant, from: SocketAddr) -> Self {
        let certificate = DtlsCertificate {
            certificate: IDENTITY.timeless_certificate(),
            private_key: IDENTITY.secret.to_vec(),
        };
        let mut dtls = if is_dtls_13 { Dtls::new_13 } else { Dtls::new_12 }(Arc::default(), certificate, now);
        dtls.set_active(true);
        let mut endpoint = Endpoint::new(Arc::default(), None);
        let (_, association) = endpoint.connect(ClientConfig::new(), from).expect("it is the first");
        let mut request = vec![0; 256];
        let binding = StunMessage::binding_request("node:peer", TransId::new(), true, 1, 1, true);
        let length = binding.to_bytes(Some(ICE_PASSWORD), &mut request, sha1_hmac).expect("it fits");
        request.truncate(length);
        let (packet_damage, sctp_damage) = Default::default();
        let waiting = vec![request];
        Self {
            dtls,
            endpoint,
            association,
            from,
            is_connected: false,
            waiting,
            received: 0,
            packet_damage,
            sctp_damage,
        }
    }

    fn packets(&mut self, now: Instant) -> BytesMut {
        self.dtls.handle_timeout(now).ok();
        self.drain(now);
        self.association.handle_timeout(now);
        while self.is_connected
            && let Some(transmit) = self.association.poll_transmit(now)
        {
            let Payload::RawEncode(packets) = transmit.payload else { continue };
            for packet in packets {
                let mut packet = damaged(packet.into(), &mut self.sctp_damage);
                packet[8..12].fill(0);
                let checksum = CHECKSUM.checksum(&packet);
                packet[8..12].copy_from_slice(&checksum.to_le_bytes());
                self.dtls.send_application_data(&packet).ok();
                self.drain(now);
            }
        }
        let mut bytes = BytesMut::new();
        self.waiting
            .drain(..)
            .for_each(|packet| frame(&damaged(packet, &mut self.packet_damage), &mut bytes));
        bytes
    }

    fn read(&mut self, now: Instant, mut bytes: BytesMut) {
        while let Ok(length) = bytes.try_get_u16() {
            self.dtls.handle_packet(&bytes.split_to(length.into())).ok();
            self.drain(now);
        }
        if !self.association.is_handshaking() {
            self.association.open_stream(0, sctp_proto::PayloadProtocolIdentifier::Binary).ok();
        }
        while let Ok(Some(message)) = self.association.stream(0).and_then(|mut stream| stream.read()) {
            self.received += message.len();
        }
    }

    fn drain(&mut self, now: Instant) {
        loop {
            match self.dtls.poll_output(&mut [0; 4096]) {
                Output::Packet(packet) => self.waiting.push(packet.to_vec()),
                Output::Connected => self.is_connected = true,
                Output::ApplicationData(packet) => {
                    let event =
                        self.endpoint.handle(now, self.from, None, None, Bytes::copy_from_slice(packet));
                    if let Some((_, DatagramEvent::AssociationEvent(event))) = event {
                        self.association.handle_event(event);
                    }
                }
                Output::Timeout(_) | Output::BufferTooSmall { .. } => return,
                _ => {}
            }
        }
    }
}

fn damaged(mut packet: Vec<u8>, damage: &mut Vec<(u8, Vec<u8>)>) -> Vec<u8> {
    for (place, bytes) in damage.drain(..) {
        packet.resize(packet.len().max(usize::from(place) + bytes.len()), 0);
        packet[place.into()..].iter_mut().zip(bytes).for_each(|(byte, mask)| *byte ^= mask);
    }
    packet
}
