//! Encryption of what rests in the store. Its key comes from the identity, so a passphrase on that covers both.

use rand::RngExt;
use serde::{Serialize, de::DeserializeOwned};
use swarmpost_base::{
    codec,
    crypto::{Cipher, Nonce},
};

use crate::{Error, Result, Transaction};

/// The key to the store's sealed columns.
pub struct Vault(Cipher);

impl Vault {
    /// The vault that `secret` opens.
    pub fn new(secret: &[u8; 32]) -> Self {
        Self(Cipher::aes_256_gcm_siv(secret))
    }

    pub(crate) fn is_authentic(&self, sealed: &[u8]) -> bool {
        self.decrypt(&mut sealed.to_vec()).is_some()
    }

    /// Reads what [`Transaction::seal`] wrote, even if the store itself cannot be opened.
    pub fn open<T: DeserializeOwned>(&self, mut sealed: Vec<u8>) -> Result<T> {
        let value = self.decrypt(&mut sealed).and_then(|plaintext| codec::decode(plaintext).ok());
        value.ok_or_else(|| Error::Damaged("a record fails its check".into()))
    }

    fn decrypt<'a>(&self, sealed: &'a mut [u8]) -> Option<&'a [u8]> {
        let (ciphertext, nonce) = sealed.split_last_chunk_mut()?;
        Some(self.0.open_in_place(*nonce, &[], ciphertext)?)
    }
}

impl Transaction<'_> {
    /// Encodes and encrypts a value for a column.
    pub fn seal<T: Serialize + ?Sized>(&self, value: &T) -> Vec<u8> {
        let nonce: Nonce = self.random(|random| random.random());
        let mut sealed = self.database.vault.0.seal(nonce, &[], codec::encode(value));
        sealed.extend(nonce);
        sealed
    }

    /// Reads what [`Transaction::seal`] wrote. Any change to it is noticed.
    pub fn unseal<T: DeserializeOwned>(&self, sealed: Vec<u8>) -> Result<T> {
        self.database.vault.open(sealed)
    }
}
