//! Authenticated encryption under a shared key.

use aws_lc_rs::aead::{Aad, Algorithm, LessSafeKey, Nonce, UnboundKey};

/// What encryption adds.
pub(crate) const TAG_BYTES: usize = 16;

/// One key of one AEAD. Callers say why their nonces are safe.
pub(crate) struct Cipher(LessSafeKey);

impl Cipher {
    pub(crate) fn new(algorithm: &'static Algorithm, key: &[u8]) -> Self {
        Self(LessSafeKey::new(UnboundKey::new(algorithm, key).expect("the key's length suits its algorithm")))
    }

    pub(crate) fn seal(&self, nonce: [u8; 12], context: &[u8], mut plaintext: Vec<u8>) -> Vec<u8> {
        self.0
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::from(context), &mut plaintext)
            .expect("the plaintext is far below the algorithm's limit");
        plaintext
    }

    pub(crate) fn open(&self, nonce: [u8; 12], context: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
        let mut bytes = sealed.to_vec();
        let len = self
            .0
            .open_in_place(Nonce::assume_unique_for_key(nonce), Aad::from(context), &mut bytes)
            .ok()?
            .len();
        bytes.truncate(len);
        Some(bytes)
    }
}
