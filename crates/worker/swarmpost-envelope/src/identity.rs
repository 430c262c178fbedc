//! All the secrets that one device holds. Code beneath the home is given only the one that it needs.

use std::{fmt, ops::Deref};

use rand::{CryptoRng, RngExt};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{Account, DeviceKeys, PhraseError};

/// An [`Account`], with its [`DeviceKeys`] and [`StoreKey`]. It can be used wherever the device's keys are wanted.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Seed", into = "Seed")]
pub struct Identity {
    account: Account,
    keys: DeviceKeys,
    store_key: StoreKey,
}

impl Identity {
    /// The identity of a new account.
    pub fn generate(random: &mut impl CryptoRng) -> Self {
        Self::from_seed(random.random())
    }

    /// The identity that `seed` stands for.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Account::from_seed(seed).into()
    }

    /// Reads a phrase, as [`Account::from_phrase`] does.
    pub fn from_phrase(text: &str) -> Result<Self, PhraseError> {
        Account::from_phrase(text).map(Self::from)
    }

    /// The 24 words that restore this identity.
    pub fn phrase(&self) -> Zeroizing<String> {
        self.account.phrase()
    }

    /// What the phrase stands for.
    pub fn account(&self) -> &Account {
        &self.account
    }

    /// What signs, fetches and opens mail.
    pub fn keys(&self) -> &DeviceKeys {
        &self.keys
    }

    /// What encrypts the device's store.
    pub fn store_key(&self) -> &StoreKey {
        &self.store_key
    }
}

impl From<Account> for Identity {
    fn from(account: Account) -> Self {
        Self { keys: account.device_keys(), store_key: account.store_key(), account }
    }
}

impl Deref for Identity {
    type Target = DeviceKeys;

    fn deref(&self) -> &DeviceKeys {
        &self.keys
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Identity(..)")
    }
}

/// The key to what rests in a device's store. It opens nothing that travels.
#[derive(Clone)]
pub struct StoreKey(pub(crate) Zeroizing<[u8; 32]>);

impl StoreKey {
    /// The secret itself.
    pub fn bytes(&self) -> &[u8; 32] {
        &self.0
    }
}

#[derive(Serialize, Deserialize)]
struct Seed([u8; 32]);

impl From<Seed> for Identity {
    fn from(seed: Seed) -> Self {
        Self::from_seed(seed.0)
    }
}

impl From<Identity> for Seed {
    fn from(identity: Identity) -> Self {
        Self(*identity.account.0)
    }
}
