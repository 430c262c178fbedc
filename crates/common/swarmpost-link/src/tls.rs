//! TLS 1.3 with raw Ed25519 keys, the hybrid key exchange alone, and no resumption, whose tickets would link visits.

use std::io;
use std::net::Ipv4Addr;
use std::sync::{Arc, LazyLock};

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, aws_lc_rs, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, ClientHello, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::time_provider::TimeProvider;
use rustls::{
    CertificateError, CipherSuite, ClientConfig, DigitallySignedStruct, DistinguishedName, Error,
    ServerConfig, SignatureScheme,
};
use swarmpost_base::{PublicKey, SigningKey};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::TlsConnector;
use zeroize::Zeroizing;

/// What precedes an Ed25519 public key in DER, from RFC 8410.
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
/// The same for a secret key.
const SECRET_KEY_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// Keys are pinned, so the name is never looked at. An address keeps it off the wire.
pub const UNUSED_NAME: Ipv4Addr = Ipv4Addr::UNSPECIFIED;

/// That of [`Purpose::Level`]. It never changes.
pub const LEVEL_NAME: &[u8] = b"sp-level";
pub(crate) const HTTP_3: &[u8] = b"h3";
/// What a browser offers over TCP.
const HTTPS: [&[u8]; 2] = [b"h2", b"http/1.1"];
/// What a worker offers over QUIC.
pub(crate) const QUIC_NAMES: [&[u8]; 2] = [HTTP_3, b"h3-29"];
/// A guard chooses a worker's second name to give the all-clear.
pub(crate) const ALL_CLEAR_NAMES: [&[u8]; 2] = [QUIC_NAMES[1], HTTPS[1]];

pub(crate) const ANOTHER_KEY: &str = "another key answers at this address";

pub(crate) static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    Arc::new(CryptoProvider {
        cipher_suites: vec![
            aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256,
            aws_lc_rs::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
        ],
        kx_groups: vec![aws_lc_rs::kx_group::X25519MLKEM768],
        ..aws_lc_rs::default_provider()
    })
});

/// A returning worker offers ChaCha20 first, as many phones' browsers do. So a crowded guard knows it before any key exchange.
static RETURNING_PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    let mut provider = CryptoProvider::clone(&PROVIDER);
    provider.cipher_suites.reverse();
    Arc::new(provider)
});

/// What a connection is for. It is named by ALPN, with the level of the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// What nodes wait for from each other.
    Live,
    /// Copies for new members.
    Copy,
    /// Asks only which process answers.
    Who,
    /// One request and its answer.
    Call,
    /// A worker's link.
    Worker,
    /// A node that has no other of the dialler's names says its level in one byte, and hangs up.
    Level,
}

impl Purpose {
    /// All that a node answers to. A worker uses the web's names, which say nothing to a filter.
    pub fn names(self) -> Vec<Vec<u8>> {
        let name = match self {
            Self::Live => "live",
            Self::Copy => "copy",
            Self::Who => "who",
            Self::Call => "call",
            Self::Worker => return [HTTP_3, HTTPS[0], HTTPS[1]].map(<[u8]>::to_vec).into(),
            Self::Level => return vec![LEVEL_NAME.to_vec()],
        };
        vec![format!("sp{}-{name}", swarmpost_wire::LEVEL).into_bytes()]
    }
}

/// A key, ready to prove itself in handshakes.
#[derive(Clone)]
pub struct Identity(Arc<CertifiedKey>);

impl Identity {
    /// Wraps `key`.
    pub fn new(key: &SigningKey) -> Self {
        let secret = Zeroizing::new([SECRET_KEY_PREFIX, key.seed()].concat());
        let signer = aws_lc_rs::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(secret.as_slice()))
            .expect("any seed is an Ed25519 key");
        let public = [PUBLIC_KEY_PREFIX, &key.public().0].concat();
        Self(Arc::new(CertifiedKey::new(vec![public.into()], signer)))
    }

    /// Workers are anonymous. Everyone else must prove a key, which [`proven_key`] then returns.
    pub fn server_config(&self, purpose: Purpose) -> Arc<ServerConfig> {
        let builder = ServerConfig::builder_with_details(PROVIDER.clone(), Arc::new(NoClock))
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has TLS 1.3 suites");
        let builder = match purpose {
            Purpose::Worker => builder.with_no_client_auth(),
            _ => builder.with_client_cert_verifier(Arc::new(AnyKey)),
        };
        let mut config =
            builder.with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(self.0.clone())));
        config.alpn_protocols = purpose.names();
        config.ignore_client_order = true;
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        Arc::new(config)
    }
}

/// Settings that prove `me` and accept only `server`, where those are given.
pub fn client_config(
    purpose: Purpose,
    me: Option<&Identity>,
    server: impl Into<Option<PublicKey>>,
) -> Arc<ClientConfig> {
    client_config_from(&PROVIDER, purpose, me, server.into())
}

/// A worker's settings for TCP.
pub(crate) fn worker_config(guard: Option<PublicKey>, is_returning: bool) -> Arc<ClientConfig> {
    client_config_from(
        if is_returning { &RETURNING_PROVIDER } else { &PROVIDER },
        Purpose::Worker,
        None,
        guard,
    )
}

/// Whether a worker's first bytes by TCP say that it is returning.
pub fn is_returning(hello: &ClientHello<'_>) -> bool {
    hello.cipher_suites().first() == Some(&CipherSuite::TLS13_CHACHA20_POLY1305_SHA256)
}

fn client_config_from(
    provider: &Arc<CryptoProvider>,
    purpose: Purpose,
    me: Option<&Identity>,
    server: Option<PublicKey>,
) -> Arc<ClientConfig> {
    let builder = ClientConfig::builder_with_details(provider.clone(), Arc::new(NoClock))
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has TLS 1.3 suites")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Pinned(server)));
    let mut config = match me {
        Some(Identity(key)) => {
            builder.with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(key.clone())))
        }
        None => builder.with_no_client_auth(),
    };
    config.alpn_protocols = match purpose {
        Purpose::Worker => HTTPS.map(<[u8]>::to_vec).into(),
        _ => [purpose.names(), Purpose::Level.names()].concat(),
    };
    config.resumption = Resumption::disabled();
    Arc::new(config)
}

/// Makes the handshake on `stream`.
pub async fn connect<S: AsyncRead + AsyncWrite + Unpin>(
    config: Arc<ClientConfig>,
    stream: S,
) -> io::Result<tokio_rustls::client::TlsStream<S>> {
    TlsConnector::from(config).connect(UNUSED_NAME.into(), stream).await
}

/// Whether the name that a guard chose gives the all-clear.
pub(crate) fn is_all_clear(name: Option<&[u8]>) -> bool {
    name.is_some_and(|name| ALL_CLEAR_NAMES.contains(&name))
}

/// The key that the other end proved in a finished handshake.
pub fn proven_key(connection: &rustls::CommonState) -> io::Result<PublicKey> {
    let raw = connection.peer_certificates().and_then(<[_]>::first);
    parse_key(raw.ok_or(io::ErrorKind::PermissionDenied)?).map_err(io::Error::other)
}

fn parse_key(raw: &CertificateDer<'_>) -> Result<PublicKey, Error> {
    raw.strip_prefix(PUBLIC_KEY_PREFIX)
        .and_then(|key| Some(PublicKey(key.try_into().ok()?)))
        .filter(|key| key.point().is_some())
        .ok_or(CertificateError::BadEncoding.into())
}

/// The part that checking a server and checking a client share, in two traits that rustls keeps apart.
macro_rules! verify_raw_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            raw: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &PROVIDER.signature_verification_algorithms;
            verify_tls13_signature_with_raw_key(message, &raw.as_ref().into(), signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

/// Raw keys have no dates, and rustls's own clock panics before 1970.
#[derive(Debug)]
pub(crate) struct NoClock;

impl TimeProvider for NoClock {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(std::time::Duration::ZERO))
    }
}

#[derive(Debug)]
struct Pinned(Option<PublicKey>);

impl ServerCertVerifier for Pinned {
    fn verify_server_cert(
        &self,
        raw: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let key = parse_key(raw)?;
        if self.0.is_none_or(|pinned| pinned == key) {
            Ok(ServerCertVerified::assertion())
        } else {
            Err(Error::General(ANOTHER_KEY.into()))
        }
    }

    verify_raw_signatures!();
}

#[derive(Debug)]
struct AnyKey;

impl ClientCertVerifier for AnyKey {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        raw: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        parse_key(raw).map(|_| ClientCertVerified::assertion())
    }

    verify_raw_signatures!();
}
