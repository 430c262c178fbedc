//! Encryption of what rests in the store. Its key comes from the identity, so a passphrase on that covers both.

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use rand::RngExt;
use serde::{Serialize, de::DeserializeOwned};
use swarmpost_base::codec;
use swarmpost_envelope::Identity;

use crate::{Error, Result, Store, Tx};

pub(super) struct Vault(LessSafeKey);

impl Vault {
    pub(super) fn new(identity: &Identity) -> Self {
        let secret = identity.derive_secret("swarmpost 1 local store", &[]);
        Self(LessSafeKey::new(UnboundKey::new(&AES_256_GCM_SIV, &secret).expect("the key has 32 bytes")))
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
        Some(self.0.open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::empty(), ciphertext).ok()?)
    }
}

impl Tx<'_> {
    /// Encodes and encrypts a value for a column.
    pub fn seal<T: Serialize + ?Sized>(&self, value: &T) -> Vec<u8> {
        let nonce: [u8; NONCE_LEN] = self.random(|random| random.random());
        let mut sealed = codec::encode(value);
        (self.store.vault.0)
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut sealed)
            .expect("a record is far below the cipher's limit");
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
