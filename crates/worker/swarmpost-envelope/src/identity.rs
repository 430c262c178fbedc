//! All the secrets that one device holds. Code beneath the home is given only the one that it needs.

use std::{fmt, ops::Deref};

use rand::{CryptoRng, RngExt};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{Account, DeviceKeys, PhraseError};

/// [`DeviceKeys`] and a [`StoreKey`], with their [`Account`] unless that is forgotten. It can be used wherever the device's keys are wanted.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Seed", into = "Seed")]
pub struct Identity {
    account: Option<Account>,
    keys: DeviceKeys,
    store_key: StoreKey,
}

impl Identity {
    /// A new identity that can forget its phrase, and then be overruled by it.
    pub fn of_new_account(random: &mut impl CryptoRng) -> Self {
        Account::generate(random).into()
    }

    /// A new identity whose phrase spells its key, and so cannot be forgotten. People get [`Identity::of_new_account`].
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

    /// The 24 words that restore this identity, unless it has forgotten them.
    pub fn phrase(&self) -> Option<Zeroizing<String>> {
        self.account.as_ref().map(Account::phrase)
    }

    /// What the phrase stands for.
    pub fn account(&self) -> Option<&Account> {
        self.account.as_ref()
    }

    /// The same identity without its phrase, unless its keys would give that away.
    pub fn without_phrase(&self) -> Option<Self> {
        self.account.as_ref().is_none_or(Account::is_above_devices).then(|| Self::of(None, self.keys.clone()))
    }

    /// The store's key follows from the device's, so the phrase opens the store when the key file is lost.
    fn of(account: Option<Account>, keys: DeviceKeys) -> Self {
        let store_key = StoreKey(Zeroizing::new(keys.derive_secret("swarmpost 1 local store", &[])));
        Self { account, keys, store_key }
    }

    /// The one secret that it is stored as, and whether that is the phrase's.
    pub(crate) fn secret(&self) -> (&[u8; 32], bool) {
        self.account.as_ref().map_or((self.keys.signing_key().seed(), false), |account| (&account.0, true))
    }

    pub(crate) fn from_secret(seed: [u8; 32], is_phrase: bool) -> Self {
        if is_phrase { Self::from_seed(seed) } else { Self::of(None, DeviceKeys::from_seed(seed)) }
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
        let keys = account.device_keys();
        Self::of(Some(account), keys)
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
struct Seed([u8; 32], bool);

impl From<Seed> for Identity {
    fn from(seed: Seed) -> Self {
        Self::from_secret(seed.0, seed.1)
    }
}

impl From<Identity> for Seed {
    fn from(identity: Identity) -> Self {
        let (seed, is_phrase) = identity.secret();
        Self(*seed, is_phrase)
    }
}
