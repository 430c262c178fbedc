//! The one module that names a library of ciphers, so that a platform needs one backend and no other change.

#[cfg_attr(not(feature = "portable-crypto"), path = "aws_lc.rs")]
#[cfg_attr(feature = "portable-crypto", path = "portable.rs")]
mod backend;
#[cfg(feature = "crypto-mb")]
mod crypto_mb;
mod repeatable;

pub use backend::sha512;
pub(crate) use backend::{Ed25519, HpkeSecret, ed25519_verify, hpke_seal};
pub(crate) use repeatable::hpke_seal_from;

/// Whether every message has its signature, by a key that is not of small order. Sixteen take half the time of each alone.
///
/// Only the holder of a key can make a signature that passes here and fails alone.
pub(crate) fn ed25519_verify_all(all: &[([u8; 32], [u8; 32], [u8; 64])]) -> bool {
    use ed25519_dalek::{Signature, VerifyingKey, verify_batch};

    // A crowd shares one key, which takes a third as long to parse as a signature does to check.
    let mut keys = Vec::with_capacity(all.len());
    for run in all.chunk_by(|one, next| one.0 == next.0) {
        let Some(key) = VerifyingKey::from_bytes(&run[0].0).ok().filter(|key| !key.is_weak()) else {
            return false;
        };
        keys.extend(std::iter::repeat_n(key, run.len()));
    }
    let messages = Vec::from_iter(all.iter().map(|(_, message, _)| &message[..]));
    let signatures = Vec::from_iter(all.iter().map(|(.., signature)| Signature::from_bytes(signature)));
    verify_batch(&messages, &signatures, &keys).is_ok()
}

/// What a [`Cipher`] adds to a plaintext.
pub const TAG_BYTES: usize = 16;

/// A [`Cipher`]'s nonce.
pub type Nonce = [u8; 12];

/// One key for authenticated encryption. Callers say why their nonces are safe.
pub struct Cipher(backend::Aead);

impl Cipher {
    /// AES-128-GCM.
    pub fn aes_128_gcm(key: &[u8; 16]) -> Self {
        Self(backend::Aead::aes_128_gcm(key))
    }

    /// AES-256-GCM.
    pub fn aes_256_gcm(key: &[u8; 32]) -> Self {
        Self(backend::Aead::aes_256_gcm(key))
    }

    /// AES-256-GCM-SIV, with which a repeated nonce shows at most that two plaintexts are equal.
    pub fn aes_256_gcm_siv(key: &[u8; 32]) -> Self {
        Self(backend::Aead::aes_256_gcm_siv(key))
    }

    /// Returns the ciphertext and then the tag, which also covers `context`.
    pub fn seal(&self, nonce: Nonce, context: &[u8], mut plaintext: Vec<u8>) -> Vec<u8> {
        self.seal_in_place(nonce, context, &mut plaintext, 0);
        plaintext
    }

    /// Encrypts `buffer[from..]` and appends the tag.
    pub fn seal_in_place(&self, nonce: Nonce, context: &[u8], buffer: &mut Vec<u8>, from: usize) {
        let tag = self.0.seal(nonce, context, &mut buffer[from..]);
        buffer.extend_from_slice(&tag);
    }

    /// Opens what [`Cipher::seal`] returned.
    pub fn open(&self, nonce: Nonce, context: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
        let mut bytes = sealed.to_vec();
        let len = self.open_in_place(nonce, context, &mut bytes)?.len();
        bytes.truncate(len);
        Some(bytes)
    }

    /// Decrypts in place, and returns the plaintext.
    pub fn open_in_place<'a>(
        &self,
        nonce: Nonce,
        context: &[u8],
        sealed: &'a mut [u8],
    ) -> Option<&'a mut [u8]> {
        self.0.open(nonce, context, sealed)
    }
}
