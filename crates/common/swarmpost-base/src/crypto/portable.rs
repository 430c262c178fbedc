//! The backend in pure Rust, for a browser.

use aes_gcm::{AeadInOut, Aes128Gcm, Aes256Gcm, KeyInit};
use aes_gcm_siv::Aes256GcmSiv;
use ed25519_dalek::{Signature, Signer, SigningKey, Verifier, VerifyingKey};
use hpke::{Deserializable, Kem, OpModeR, OpModeS, Serializable};
use hpke::{aead::AesGcm128, kdf::HkdfSha256, kem::X25519HkdfSha256 as X25519};
use sha2::{Digest, Sha512};

use super::{Nonce, TAG_BYTES};

pub(super) enum Aead {
    Gcm128(Aes128Gcm),
    Gcm256(Aes256Gcm),
    GcmSiv256(Aes256GcmSiv),
}

impl Aead {
    pub(super) fn aes_128_gcm(key: &[u8; 16]) -> Self {
        Self::Gcm128(Aes128Gcm::new(key.into()))
    }

    pub(super) fn aes_256_gcm(key: &[u8; 32]) -> Self {
        Self::Gcm256(Aes256Gcm::new(key.into()))
    }

    pub(super) fn aes_256_gcm_siv(key: &[u8; 32]) -> Self {
        Self::GcmSiv256(Aes256GcmSiv::new(key.into()))
    }

    pub(super) fn seal(&self, nonce: Nonce, context: &[u8], bytes: &mut [u8]) -> [u8; TAG_BYTES] {
        let (nonce, bytes) = (&nonce.into(), bytes.into());
        let tag = match self {
            Self::Gcm128(key) => key.encrypt_inout_detached(nonce, context, bytes),
            Self::Gcm256(key) => key.encrypt_inout_detached(nonce, context, bytes),
            Self::GcmSiv256(key) => key.encrypt_inout_detached(nonce, context, bytes),
        };
        tag.expect("the plaintext is far below the algorithm's limit").into()
    }

    pub(super) fn open<'a>(
        &self,
        nonce: Nonce,
        context: &[u8],
        sealed: &'a mut [u8],
    ) -> Option<&'a mut [u8]> {
        let (plaintext, tag) = sealed.split_last_chunk_mut::<TAG_BYTES>()?;
        let (nonce, bytes, tag) = (&nonce.into(), (&mut *plaintext).into(), &(*tag).into());
        let opened = match self {
            Self::Gcm128(key) => key.decrypt_inout_detached(nonce, context, bytes, tag),
            Self::Gcm256(key) => key.decrypt_inout_detached(nonce, context, bytes, tag),
            Self::GcmSiv256(key) => key.decrypt_inout_detached(nonce, context, bytes, tag),
        };
        opened.ok().map(|()| plaintext)
    }
}

/// SHA-512.
pub fn sha512(bytes: &[u8]) -> [u8; 64] {
    Sha512::digest(bytes).into()
}

pub(crate) struct Ed25519(SigningKey);

impl Ed25519 {
    pub(crate) fn from_seed(seed: &[u8; 32]) -> Self {
        Self(SigningKey::from_bytes(seed))
    }

    pub(crate) fn public(&self) -> [u8; 32] {
        self.0.verifying_key().to_bytes()
    }

    pub(crate) fn sign(&self, message: &[u8]) -> [u8; 64] {
        self.0.sign(message).to_bytes()
    }
}

pub(crate) fn ed25519_verify(public: &[u8; 32], message: &[u8], signature: &[u8]) -> bool {
    let verify = |key: VerifyingKey| key.verify(message, &Signature::from_slice(signature)?);
    VerifyingKey::from_bytes(public).and_then(verify).is_ok()
}

pub(crate) struct HpkeSecret(<X25519 as Kem>::PrivateKey);

impl HpkeSecret {
    pub(crate) fn new(secret: [u8; 32]) -> Self {
        Self(Deserializable::from_bytes(&secret).expect("any 32 bytes are an X25519 key"))
    }

    pub(crate) fn public(&self) -> [u8; 32] {
        X25519::sk_to_pk(&self.0).to_bytes().into()
    }

    pub(crate) fn open(&self, encapsulated: &[u8], info: &[u8], ciphertext: &[u8]) -> Option<Vec<u8>> {
        let encapsulated = Deserializable::from_bytes(encapsulated).ok()?;
        let open = hpke::single_shot_open::<AesGcm128, HkdfSha256, X25519>;
        open(&OpModeR::Base, &self.0, &encapsulated, info, ciphertext, &[]).ok()
    }
}

/// Returns the encapsulated key followed by the ciphertext.
pub(crate) fn hpke_seal(public: &[u8; 32], info: &[u8], plaintext: &[u8]) -> Option<Vec<u8>> {
    let (public, seal) =
        (Deserializable::from_bytes(public).ok()?, hpke::single_shot_seal::<AesGcm128, HkdfSha256, X25519>);
    let (encapsulated, ciphertext) = seal(&OpModeS::Base, &public, info, plaintext, &[]).ok()?;
    Some([&encapsulated.to_bytes()[..], &ciphertext].concat())
}
