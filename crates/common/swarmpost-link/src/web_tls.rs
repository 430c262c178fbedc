//! What a guard proves to a browser: a P-256 key, in a [certificate](swarmpost_streams::certificate) of the day.

use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use aws_lc_rs::signature::{ECDSA_P256_SHA256_ASN1_SIGNING, EcdsaKeyPair, KeyPair};
use rustls::ServerConfig;
use rustls::crypto::{CryptoProvider, aws_lc_rs as provider};
use rustls::pki_types::PrivateKeyDer;
use rustls::server::{ClientHello, NoServerSessionStorage, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use swarmpost_base::SigningKey;
use swarmpost_map::WebKey;
use swarmpost_streams::certificate::{Point, TIMELESS_DAY, certificate, day_at};
use zeroize::Zeroizing;

use crate::tls::{HTTP_3, NoClock, PROVIDER};

/// What stands round a P-256 secret in DER, from RFC 5915.
const SECRET_PREFIX: &[u8] = b"\x30\x31\x02\x01\x01\x04\x20";
const SECRET_SUFFIX: &[u8] = b"\xa0\x0a\x06\x08\x2a\x86\x48\xce\x3d\x03\x01\x07";

/// A guard's web key, with its secret.
pub struct WebIdentity {
    /// In PKCS #8.
    pub secret: Zeroizing<Vec<u8>>,
    /// The public half.
    pub point: Point,
}

impl WebIdentity {
    /// The one that belongs to a node's identity.
    pub fn new(key: &SigningKey) -> Self {
        let mut draws =
            blake3::Hasher::new_derive_key("swarmpost web key 1").update(key.seed()).finalize_xof();
        // One draw in 2³² is past the curve's order.
        let draw = || {
            let mut scalar = Zeroizing::new([0; 32]);
            draws.fill(&mut *scalar);
            let der = Zeroizing::new([SECRET_PREFIX, &*scalar, SECRET_SUFFIX].concat());
            EcdsaKeyPair::from_private_key_der(&ECDSA_P256_SHA256_ASN1_SIGNING, &der).ok()
        };
        let pair = std::iter::repeat_with(draw).take(8).flatten().next().expect("some draw is a key");
        Self {
            secret: pair.to_pkcs8v1().expect("a key can be written").as_ref().to_vec().into(),
            point: pair.public_key().as_ref().try_into().expect("an uncompressed point"),
        }
    }

    /// What the map carries.
    pub fn public(&self) -> WebKey {
        WebKey { tag: 2 | self.point[64] & 1, x: self.point[1..33].try_into().expect("32 bytes") }
    }

    /// What it shows by WebRTC.
    pub fn timeless_certificate(&self) -> Vec<u8> {
        certificate(&self.point, TIMELESS_DAY)
    }

    /// For WebTransport. A browser that lacks the hybrid key exchange would otherwise use WebRTC, which lacks it too.
    pub fn server_config(&self) -> Arc<ServerConfig> {
        let kx_groups = vec![provider::kx_group::X25519MLKEM768, provider::kx_group::X25519];
        let provider = CryptoProvider { kx_groups, ..CryptoProvider::clone(&PROVIDER) };
        let signer = provider::sign::any_ecdsa_type(&PrivateKeyDer::Pkcs8(self.secret.as_slice().into()))
            .expect("it is a P-256 key");
        let mut config = ServerConfig::builder_with_details(Arc::new(provider), Arc::new(NoClock))
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has TLS 1.3 suites")
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(OfTheDay(self.point, signer)));
        config.alpn_protocols = vec![HTTP_3.to_vec()];
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        Arc::new(config)
    }
}

#[derive(Debug)]
struct OfTheDay(Point, Arc<dyn rustls::sign::SigningKey>);

impl ResolvesServerCert for OfTheDay {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let today = day_at(SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs());
        Some(Arc::new(CertifiedKey::new(vec![certificate(&self.0, today).into()], self.1.clone())))
    }
}
