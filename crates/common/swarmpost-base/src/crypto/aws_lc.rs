//! The backend on AWS-LC.

use aws_lc_rs::aead::{self, Aad, Algorithm, LessSafeKey, UnboundKey};
use aws_lc_rs::agreement::{PrivateKey, X25519};
use aws_lc_rs::digest::{SHA512, digest};
use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use rustls::crypto::aws_lc_rs::hpke::DH_KEM_X25519_HKDF_SHA256_AES_128 as SUITE;
use rustls::crypto::hpke::{EncapsulatedSecret, Hpke, HpkePrivateKey, HpkePublicKey};

use super::{Nonce, TAG_BYTES};

pub(super) struct Aead(LessSafeKey);

impl Aead {
    pub(super) fn aes_128_gcm(key: &[u8; 16]) -> Self {
        Self::new(&aead::AES_128_GCM, key)
    }

    pub(super) fn aes_256_gcm(key: &[u8; 32]) -> Self {
        Self::new(&aead::AES_256_GCM, key)
    }

    pub(super) fn aes_256_gcm_siv(key: &[u8; 32]) -> Self {
        Self::new(&aead::AES_256_GCM_SIV, key)
    }

    fn new(algorithm: &'static Algorithm, key: &[u8]) -> Self {
        Self(LessSafeKey::new(UnboundKey::new(algorithm, key).expect("the key's length suits its algorithm")))
    }

    pub(super) fn seal(&self, nonce: Nonce, context: &[u8], bytes: &mut [u8]) -> [u8; TAG_BYTES] {
        let nonce = aead::Nonce::assume_unique_for_key(nonce);
        let tag = self.0.seal_in_place_separate_tag(nonce, Aad::from(context), bytes);
        let tag = tag.expect("the plaintext is far below the algorithm's limit");
        tag.as_ref().try_into().expect("each algorithm has a tag of 16 bytes")
    }

    pub(super) fn open<'a>(
        &self,
        nonce: Nonce,
        context: &[u8],
        sealed: &'a mut [u8],
    ) -> Option<&'a mut [u8]> {
        self.0.open_in_place(aead::Nonce::assume_unique_for_key(nonce), Aad::from(context), sealed).ok()
    }
}

/// SHA-512.
pub fn sha512(bytes: &[u8]) -> [u8; 64] {
    digest(&SHA512, bytes).as_ref().try_into().expect("SHA-512 has 64 bytes")
}

pub(crate) struct Ed25519(Ed25519KeyPair);

impl Ed25519 {
    pub(crate) fn from_seed(seed: &[u8; 32]) -> Self {
        Self(Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are a seed"))
    }

    pub(crate) fn public(&self) -> [u8; 32] {
        self.0.public_key().as_ref().try_into().expect("Ed25519 keys have 32 bytes")
    }

    pub(crate) fn sign(&self, message: &[u8]) -> [u8; 64] {
        self.0.sign(message).as_ref().try_into().expect("Ed25519 signatures have 64 bytes")
    }
}

pub(crate) fn ed25519_verify(public: &[u8; 32], message: &[u8], signature: &[u8]) -> bool {
    UnparsedPublicKey::new(&ED25519, public).verify(message, signature).is_ok()
}

pub(crate) struct HpkeSecret(HpkePrivateKey);

impl HpkeSecret {
    pub(crate) fn new(secret: [u8; 32]) -> Self {
        Self(secret.to_vec().into())
    }

    pub(crate) fn public(&self) -> [u8; 32] {
        let public = PrivateKey::from_private_key(&X25519, self.0.secret_bytes())
            .ok()
            .and_then(|key| key.compute_public_key().ok())
            .expect("any 32 bytes are an X25519 key");
        public.as_ref().try_into().expect("X25519 keys have 32 bytes")
    }

    pub(crate) fn open(&self, encapsulated: &[u8], info: &[u8], ciphertext: &[u8]) -> Option<Vec<u8>> {
        SUITE.open(&EncapsulatedSecret(encapsulated.to_vec()), info, &[], ciphertext, &self.0).ok()
    }
}

/// Returns the encapsulated key followed by the ciphertext.
pub(crate) fn hpke_seal(public: &[u8; 32], info: &[u8], plaintext: &[u8]) -> Option<Vec<u8>> {
    let (EncapsulatedSecret(mut sealed), ciphertext) =
        SUITE.seal(info, &[], plaintext, &HpkePublicKey(public.to_vec())).ok()?;
    sealed.extend_from_slice(&ciphertext);
    Some(sealed)
}
