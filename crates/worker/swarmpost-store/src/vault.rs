//! Encryption of what rests in the store. Its key comes from the identity, so a passphrase on that covers both.

use rand::RngExt;
use rusqlite::{Connection, functions::FunctionFlags};
use serde::{Serialize, de::DeserializeOwned};
use swarmpost_base::{
    codec,
    crypto::{Cipher, Nonce},
};

use crate::{Error, Result, Transaction};

/// Stands for a value in a column that is searched. Version 3 kept names of 16 and 32 bytes there, so it has neither size.
pub(crate) type Blinded = [u8; 20];

/// The key to the store's sealed and blinded columns.
pub struct Vault {
    cipher: Cipher,
    hash_key: [u8; 32],
}

impl Vault {
    /// The vault that `secret` opens.
    pub fn new(secret: &[u8; 32]) -> Self {
        let hash_key = blake3::derive_key("swarmpost 3 blinded columns", secret);
        Self { cipher: Cipher::aes_256_gcm_siv(secret), hash_key }
    }

    /// A keyed hash, from which nobody without the key can tell `value`, even by guessing it.
    pub(crate) fn blind(&self, value: &[u8]) -> Blinded {
        blind(&self.hash_key, value)
    }

    /// Gives a connection [`Vault::blind`] as a function.
    pub(crate) fn lend_to(&self, connection: &Connection) -> Result<()> {
        let (key, flags) = (self.hash_key, FunctionFlags::SQLITE_DETERMINISTIC);
        Ok(connection.create_scalar_function("blind", 1, flags, move |call| {
            Ok(blind(&key, &call.get::<Vec<u8>>(0)?))
        })?)
    }

    pub(crate) fn is_authentic(&self, sealed: &[u8]) -> bool {
        self.decrypt(&mut sealed.to_vec()).is_some()
    }

    /// Reads what [`Transaction::seal`] wrote, even if the store itself cannot be opened.
    pub fn open<T: DeserializeOwned>(&self, sealed: Vec<u8>) -> Result<T> {
        self.open_with(sealed, |plaintext| codec::decode(plaintext))
    }

    fn open_with<T, E>(&self, mut sealed: Vec<u8>, decode: impl FnOnce(&[u8]) -> Result<T, E>) -> Result<T> {
        let value = self.decrypt(&mut sealed).and_then(|plaintext| decode(plaintext).ok());
        value.ok_or_else(|| Error::Damaged("a record fails its check".into()))
    }

    fn decrypt<'a>(&self, sealed: &'a mut [u8]) -> Option<&'a [u8]> {
        let (ciphertext, nonce) = sealed.split_last_chunk_mut()?;
        Some(self.cipher.open_in_place(*nonce, &[], ciphertext)?)
    }
}

fn blind(key: &[u8; 32], value: &[u8]) -> Blinded {
    *blake3::keyed_hash(key, value).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

impl Transaction<'_> {
    /// Encodes and encrypts a value for a column.
    pub fn seal<T: Serialize + ?Sized>(&self, value: &T) -> Vec<u8> {
        let nonce: Nonce = self.random(|random| random.random());
        let mut sealed = self.database.vault.cipher.seal(nonce, &[], codec::encode(value));
        sealed.extend(nonce);
        sealed
    }

    /// Reads what [`Transaction::seal`] wrote. Any change to it is noticed.
    pub fn unseal<T: DeserializeOwned>(&self, sealed: Vec<u8>) -> Result<T> {
        self.database.vault.open(sealed)
    }

    /// The same, for a value that has had several encodings.
    pub(crate) fn unseal_with<T, E>(
        &self,
        sealed: Vec<u8>,
        decode: impl FnOnce(&[u8]) -> Result<T, E>,
    ) -> Result<T> {
        self.database.vault.open_with(sealed, decode)
    }
}
