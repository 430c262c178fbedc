//! The one kind of key that groups are made of.

use std::fmt;

use rand::{CryptoRng, RngExt};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use swarmpost_base::{SigningKey, codec, crypto::Cipher};
use zeroize::Zeroize;

/// 256 secret bits, wiped when dropped.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret(pub [u8; 32]);

impl Secret {
    pub(crate) fn generate(random: &mut impl CryptoRng) -> Self {
        Self(random.random())
    }

    /// Another secret, for one `purpose` and `subject`, from which this one cannot be found.
    pub(crate) fn derive(&self, purpose: &'static str, subject: &impl Serialize) -> Self {
        Self(blake3::derive_key(purpose, &codec::encode(&(self.0, subject))))
    }

    pub(crate) fn signing_key(&self, purpose: &'static str, subject: &impl Serialize) -> SigningKey {
        SigningKey::from_seed(self.derive(purpose, subject).0)
    }

    /// Encrypts `value` for one `place`.
    pub fn seal(&self, place: &impl Serialize, value: &impl Serialize) -> Vec<u8> {
        self.cipher(place).seal([0; 12], &[], codec::encode(value))
    }

    /// The reverse.
    pub fn open<T: DeserializeOwned>(&self, place: &impl Serialize, sealed: &[u8]) -> Option<T> {
        codec::decode(&self.cipher(place).open([0; 12], &[], sealed)?).ok()
    }

    /// Each place has its own key. Two racing admins may use one twice, which with GCM-SIV shows only equality.
    fn cipher(&self, place: &impl Serialize) -> Cipher {
        Cipher::aes_256_gcm_siv(&self.derive("swarmpost 2 group seal", place).0)
    }
}

impl Drop for Secret {
    fn drop(&mut self) {
        self.0.zeroize();
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}
