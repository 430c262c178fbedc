//! A worker's public key as people pass it around.

use std::{fmt, str::FromStr};

use bech32::{Bech32m, Hrp, primitives::decode::CheckedHrpstring};
use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, NetworkId, PublicKey, hpke::SealingKey};

const PREFIX: Hrp = Hrp::parse_unchecked("sp");
/// The key alone.
const PLAIN_VERSION: u8 = 1;
const PLAIN_CHARACTERS: usize = 62;
/// The key, and a check of its network.
const CHECKED_VERSION: u8 = 2;
const CHECKED_CHARACTERS: usize = 69;

/// Where to send mail, written `sp1…`. It is the key that signs its owner's mail, and names their mailbox.
///
/// It cannot be parsed, since that would drop the check of its network: use the client's `Tx::resolve_person`.
///
/// ```compile_fail,E0277
/// let _ = "sp1".parse::<swarmpost_envelope::Address>();
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Address(pub PublicKey);

impl Address {
    /// The mailbox that holds mail for this address.
    pub fn mailbox(&self) -> MailboxId {
        MailboxId(self.0)
    }

    /// The key's bytes.
    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0.0
    }

    /// How it is written: with a check of `network`, or without one.
    pub fn written(self, network: Option<NetworkId>) -> WrittenAddress {
        WrittenAddress { address: self, check: network.map(|network| self.check(network)) }
    }

    /// It depends on the key too, so that an outsider cannot tell which addresses share a network.
    fn check(&self, network: NetworkId) -> [u8; 4] {
        let hash =
            blake3::derive_key("swarmpost 2 address check", &[&network.0[..], self.as_bytes()].concat());
        *hash.first_chunk().expect("a hash has 32 bytes")
    }

    /// The same point on the Montgomery curve, as RFC 7748 maps it.
    pub fn sealing_key(&self) -> Option<SealingKey> {
        Some(SealingKey(self.0.point()?.to_montgomery().to_bytes()))
    }
}

/// Writes it without a check of its network.
impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.written(None).fmt(f)
    }
}

/// An address as text, which may say what network it belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WrittenAddress {
    /// Whose it is. Write to it only after [`WrittenAddress::is_foreign`].
    pub address: Address,
    check: Option<[u8; 4]>,
}

impl WrittenAddress {
    /// Whether it says anything about its network.
    pub fn has_check(&self) -> bool {
        self.check.is_some()
    }

    /// Whether it was certainly made on a network other than `ours`. Mail to it would be saved, and never read.
    pub fn is_foreign(&self, ours: NetworkId) -> bool {
        self.check.is_some_and(|check| check != self.address.check(ours))
    }
}

impl fmt::Display for WrittenAddress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let data = match self.check {
            None => [&[PLAIN_VERSION][..], self.address.as_bytes()].concat(),
            Some(check) => [&[CHECKED_VERSION][..], self.address.as_bytes(), &check].concat(),
        };
        f.pad(&bech32::encode::<Bech32m>(PREFIX, &data).map_err(|_| fmt::Error)?)
    }
}

impl FromStr for WrittenAddress {
    type Err = AddressError;

    /// Ignores letter case, and the spaces, line breaks, quotes and invisible marks that pasting adds.
    fn from_str(text: &str) -> Result<Self, AddressError> {
        let text: String =
            text.chars().filter(|c| c.is_alphanumeric()).flat_map(char::to_lowercase).collect();
        if !text.starts_with("sp1") {
            return Err(AddressError::NotAnAddress);
        }
        let checked = CheckedHrpstring::new::<Bech32m>(&text).map_err(|_| match text.chars().count() {
            PLAIN_CHARACTERS | CHECKED_CHARACTERS => AddressError::Typo,
            found => AddressError::Length { found },
        })?;
        if checked.hrp() != PREFIX {
            return Err(AddressError::NotAnAddress);
        }
        let data: Vec<u8> = checked.byte_iter().collect();
        let (key, check) = match data.split_first().ok_or(AddressError::NotAKey)? {
            (&PLAIN_VERSION, key) => (key, None),
            (&CHECKED_VERSION, rest) => rest
                .split_last_chunk()
                .map(|(key, &check)| (key, Some(check)))
                .ok_or(AddressError::NotAKey)?,
            (&found, _) => return Err(AddressError::Version { found }),
        };
        let key = PublicKey(key.try_into().map_err(|_| AddressError::NotAKey)?);
        key.point().map(|_| Self { address: Address(key), check }).ok_or(AddressError::NotAKey)
    }
}

/// Why text is not an address.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum AddressError {
    /// It has another prefix.
    #[error("an address starts with sp1")]
    NotAnAddress,
    /// It was cut short, or runs on.
    #[error(
        "an address has {CHECKED_CHARACTERS} characters, or {PLAIN_CHARACTERS} if it is an older one, and this has {found}; copy it again"
    )]
    Length {
        /// Its letters and digits.
        found: usize,
    },
    /// The checksum does not match.
    #[error("the address has a typo: its checksum does not match")]
    Typo,
    /// Made by a later release.
    #[error("the address is of version {found}, which needs a newer Swarmpost")]
    Version {
        /// The version in the address.
        found: u8,
    },
    /// The checksum matches, but nobody could own it.
    #[error("the address does not hold a usable key")]
    NotAKey,
}
