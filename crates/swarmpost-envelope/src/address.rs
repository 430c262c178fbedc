//! A worker's public key as people pass it around.

use std::{fmt, str::FromStr};

use bech32::{Bech32m, Hrp, primitives::decode::CheckedHrpstring};
use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, PublicKey, hpke::SealingKey};

const PREFIX: Hrp = Hrp::parse_unchecked("sp");
const VERSION: u8 = 1;
const CHARACTERS: usize = 62;

/// Where to send mail, written `sp1…`. It is the key that signs its owner's mail, and names their mailbox.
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

    /// The same point on the Montgomery curve, as RFC 7748 maps it.
    pub(crate) fn sealing_key(&self) -> Option<SealingKey> {
        Some(SealingKey(self.0.point()?.to_montgomery().to_bytes()))
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let data = [&[VERSION][..], self.as_bytes()].concat();
        f.pad(&bech32::encode::<Bech32m>(PREFIX, &data).map_err(|_| fmt::Error)?)
    }
}

impl FromStr for Address {
    type Err = AddressError;

    /// Ignores letter case, and the spaces, line breaks, quotes and invisible marks that pasting adds.
    fn from_str(text: &str) -> Result<Self, AddressError> {
        let text: String =
            text.chars().filter(|c| c.is_alphanumeric()).flat_map(char::to_lowercase).collect();
        if !text.starts_with("sp1") {
            return Err(AddressError::NotAnAddress);
        }
        let checked = CheckedHrpstring::new::<Bech32m>(&text).map_err(|_| match text.chars().count() {
            CHARACTERS => AddressError::Typo,
            found => AddressError::Length { found },
        })?;
        let data: Vec<u8> = checked.byte_iter().collect();
        match data.split_first() {
            _ if checked.hrp() != PREFIX => Err(AddressError::NotAnAddress),
            Some((&VERSION, key)) => {
                let key = PublicKey(key.try_into().map_err(|_| AddressError::NotAKey)?);
                key.point().map(|_| Self(key)).ok_or(AddressError::NotAKey)
            }
            Some((&found, _)) => Err(AddressError::Version { found }),
            None => Err(AddressError::NotAKey),
        }
    }
}

/// Why text is not an address.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum AddressError {
    /// It has another prefix.
    #[error("an address starts with sp1")]
    NotAnAddress,
    /// It was cut short, or runs on.
    #[error("an address has {CHARACTERS} characters and this has {found}; copy it again")]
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
