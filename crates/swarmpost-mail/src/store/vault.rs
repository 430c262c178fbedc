//! Encryption of what rests in the store. Its key comes from the identity, so a passphrase on that covers both.

use rand::RngExt;
use serde::{Serialize, de::DeserializeOwned};
use swarmpost_base::{
    codec,
    crypto::{Cipher, Nonce},
};
use swarmpost_envelope::Identity;

use crate::{Error, Result, Store, Tx};

pub(super) struct Vault(Cipher);

impl Vault {
    pub(super) fn new(identity: &Identity) -> Self {
        let secret = identity.derive_secret("swarmpost 1 local store", &[]);
        Self(Cipher::aes_256_gcm_siv(&secret))
    }

    pub(super) fn is_authentic(&self, sealed: &[u8]) -> bool {
        self.decrypt(&mut sealed.to_vec()).is_some()
    }

    fn open<T: DeserializeOwned>(&self, mut sealed: Vec<u8>) -> Result<T> {
        let value = self.decrypt(&mut sealed).and_then(|plaintext| codec::decode(plaintext).ok());
        value.ok_or_else(|| Error::Damaged("a record fails its check".into()))
    }

    fn decrypt<'a>(&self, sealed: &'a mut [u8]) -> Option<&'a [u8]> {
        let (ciphertext, nonce) = sealed.split_last_chunk_mut()?;
        Some(self.0.open_in_place(*nonce, &[], ciphertext)?)
    }
}

impl Tx<'_> {
    /// Encodes and encrypts a value for a column.
    pub fn seal<T: Serialize + ?Sized>(&self, value: &T) -> Vec<u8> {
        let nonce: Nonce = self.random(|random| random.random());
        let mut sealed = self.store.vault.0.seal(nonce, &[], codec::encode(value));
        sealed.extend(nonce);
        sealed
    }

    /// Reads what [`Tx::seal`] wrote. Any change to it is noticed.
    pub fn unseal<T: DeserializeOwned>(&self, sealed: Vec<u8>) -> Result<T> {
        self.store.vault.open(sealed)
    }
}

impl Store {
    /// [`Tx::unseal`], for when the store itself cannot be opened.
    pub fn unseal_with<T: DeserializeOwned>(identity: &Identity, sealed: Vec<u8>) -> Result<T> {
        Vault::new(identity).open(sealed)
    }
}
