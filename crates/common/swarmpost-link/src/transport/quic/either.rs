//! One port for raw keys and for browsers' certificates.
//!
//! rustls fixes the kind for a whole configuration, and quinn starts a session before the hello has come. So the session
//! is chosen late.

use std::any::Any;
use std::io;
use std::sync::Arc;

use quinn::crypto::rustls::QuicServerConfig;
use quinn_proto::crypto::{
    ExportKeyingMaterialError, HeaderKey, KeyPair, Keys, PacketKey, ServerConfig, Session, UnsupportedVersion,
};
use quinn_proto::transport_parameters::TransportParameters;
use quinn_proto::{Connection, ConnectionId, Side, TransportError};
use rustls::server::{Acceptor, CertificateType};
use swarmpost_base::SigningKey;

use crate::{GuardTls, WebIdentity};

/// Four times a browser's. A longer one is left to the session for raw keys, which has its own limit.
const HELLO_BYTES_MAX: usize = 8192;
/// A TLS record of the handshake, less its length.
const RECORD_HEADER: [u8; 3] = [22, 3, 1];

pub struct Either {
    tls: GuardTls,
    native: [Arc<dyn ServerConfig>; 2],
    web: Arc<dyn ServerConfig>,
}

impl Either {
    pub fn new(key: &SigningKey, tls: &GuardTls) -> io::Result<Self> {
        let for_quic = |config| QuicServerConfig::try_from(config).map(Arc::new).map_err(io::Error::other);
        Ok(Self {
            tls: tls.clone(),
            native: [for_quic(tls.configs[0].clone())?, for_quic(tls.configs[1].clone())?],
            web: for_quic(WebIdentity::new(key).server_config())?,
        })
    }
}

impl ServerConfig for Either {
    fn initial_keys(&self, version: u32, id: &ConnectionId) -> Result<Keys, UnsupportedVersion> {
        self.native[0].initial_keys(version, id)
    }

    fn retry_tag(&self, version: u32, id: &ConnectionId, packet: &[u8]) -> [u8; 16] {
        self.native[0].retry_tag(version, id, packet)
    }

    fn start_session(self: Arc<Self>, version: u32, parameters: &TransportParameters) -> Box<dyn Session> {
        let session = self.tls.choose(&self.native).clone().start_session(version, parameters);
        let choice = Choice { web: self.web.clone(), version, parameters: *parameters, hello: Vec::new() };
        Box::new(Late { session, choice: Some(Box::new(choice)), is_browser: false })
    }
}

/// A browser's session gives this as its handshake's data.
struct FromBrowser;

/// Whether the other end has said hello as a browser does.
pub fn is_browser(connection: &Connection) -> bool {
    connection.crypto_session().handshake_data().is_some_and(|data| data.is::<FromBrowser>())
}

/// Whether a client's hello lacks the wish for a raw key. `None` until it is whole.
fn wants_certificate(hello: &[u8]) -> Option<bool> {
    if hello.len() > HELLO_BYTES_MAX {
        return Some(false);
    }
    let record = [&RECORD_HEADER[..], &(hello.len() as u16).to_be_bytes(), hello].concat();
    let (mut acceptor, mut rest) = (Acceptor::default(), &record[..]);
    while acceptor.read_tls(&mut rest).is_ok_and(|bytes| bytes > 0) {}
    let Ok(accepted) = acceptor.accept() else { return Some(false) };
    Some(
        !accepted?.client_hello().server_cert_types().unwrap_or(&[]).contains(&CertificateType::RawPublicKey),
    )
}

struct Late {
    session: Box<dyn Session>,
    choice: Option<Box<Choice>>,
    is_browser: bool,
}

struct Choice {
    web: Arc<dyn ServerConfig>,
    version: u32,
    parameters: TransportParameters,
    hello: Vec<u8>,
}

impl Session for Late {
    fn read_handshake(&mut self, bytes: &[u8]) -> Result<bool, TransportError> {
        let Some(mut choice) = self.choice.take() else { return self.session.read_handshake(bytes) };
        choice.hello.extend_from_slice(bytes);
        // The hello's own length spares a parse of each piece.
        let length =
            choice.hello.first_chunk().map(|&[_, a, b, c]| u32::from_be_bytes([0, a, b, c]) as usize);
        if length.is_none_or(|length| length <= HELLO_BYTES_MAX && choice.hello.len() < 4 + length) {
            self.choice = Some(choice);
            return Ok(false);
        }
        self.is_browser = wants_certificate(&choice.hello) == Some(true);
        if self.is_browser {
            self.session = choice.web.start_session(choice.version, &choice.parameters);
        }
        self.session.read_handshake(&choice.hello)
    }

    fn handshake_data(&self) -> Option<Box<dyn Any>> {
        if self.is_browser { Some(Box::new(FromBrowser)) } else { self.session.handshake_data() }
    }

    fn initial_keys(&self, id: &ConnectionId, side: Side) -> Keys {
        self.session.initial_keys(id, side)
    }

    fn peer_identity(&self) -> Option<Box<dyn Any>> {
        self.session.peer_identity()
    }

    fn early_crypto(&self) -> Option<(Box<dyn HeaderKey>, Box<dyn PacketKey>)> {
        self.session.early_crypto()
    }

    fn early_data_accepted(&self) -> Option<bool> {
        self.session.early_data_accepted()
    }

    fn is_handshaking(&self) -> bool {
        self.session.is_handshaking()
    }

    fn transport_parameters(&self) -> Result<Option<TransportParameters>, TransportError> {
        self.session.transport_parameters()
    }

    fn write_handshake(&mut self, bytes: &mut Vec<u8>) -> Option<Keys> {
        self.session.write_handshake(bytes)
    }

    fn next_1rtt_keys(&mut self) -> Option<KeyPair<Box<dyn PacketKey>>> {
        self.session.next_1rtt_keys()
    }

    fn is_valid_retry(&self, id: &ConnectionId, header: &[u8], payload: &[u8]) -> bool {
        self.session.is_valid_retry(id, header, payload)
    }

    fn export_keying_material(
        &self,
        into: &mut [u8],
        label: &[u8],
        context: &[u8],
    ) -> Result<(), ExportKeyingMaterialError> {
        self.session.export_keying_material(into, label, context)
    }
}
