//! An identity as it rests on disk, with or without a passphrase.

use argon2::{Algorithm, Argon2, Params, Version};
use rand::{CryptoRng, RngExt};
use serde::{Deserialize, Serialize};
use swarmpost_base::{PublicKey, codec, crypto::Cipher};
use zeroize::Zeroizing;

use crate::unicode::Form;
use crate::{Account, Address, Identity};

/// Its seed is the phrase's and the key's alike.
const VERSION: u8 = 1;
/// Its seed is that of an account which stands above its devices; or, once that is forgotten, the key's.
const SPLIT_VERSION: u8 = 2;
/// RFC 9106's choice for machines with little memory. Another cost needs another file version.
const MEMORY_KIB: u32 = 64 * 1024;
const PASSES: u32 = 3;
/// Each file has a fresh salt, so each key seals once.
const NONCE: [u8; 12] = [0; 12];

/// The public key doubles as a checksum: a damaged file is refused, never read as somebody else.
#[derive(Serialize, Deserialize)]
struct KeyFile {
    public: PublicKey,
    secret: Secret,
}

#[derive(Serialize, Deserialize)]
enum Secret {
    Plain([u8; 32]),
    Locked { salt: [u8; 16], sealed: Vec<u8> },
}

impl Identity {
    /// The bytes of a key file.
    pub fn to_key_file(&self, passphrase: Option<&str>, random: &mut impl CryptoRng) -> Zeroizing<Vec<u8>> {
        let (public, (seed, _)) = (self.address().0, self.secret());
        let version = if self.without_phrase().is_some() { SPLIT_VERSION } else { VERSION };
        let secret = match passphrase {
            None => Secret::Plain(*seed),
            Some(passphrase) => {
                let salt = random.random();
                Secret::Locked {
                    salt,
                    sealed: stretch(&spellings(passphrase)[0], &salt).seal(NONCE, &public.0, seed.to_vec()),
                }
            }
        };
        Zeroizing::new(codec::encode_versioned(version, &KeyFile { public, secret }))
    }

    /// Reads what [`Identity::to_key_file`] wrote. A passphrase is ignored if the file needs none.
    pub fn from_key_file(bytes: &[u8], passphrase: Option<&str>) -> Result<Self, KeyFileError> {
        let is_split = bytes.first() == Some(&SPLIT_VERSION);
        let file = decode(if is_split { SPLIT_VERSION } else { VERSION }, bytes)?;
        let seed = match file.secret {
            Secret::Plain(seed) => seed,
            Secret::Locked { salt, sealed } => {
                let seed = spellings(passphrase.ok_or(KeyFileError::Locked)?)
                    .iter()
                    .find_map(|spelling| stretch(spelling, &salt).open(NONCE, &file.public.0, &sealed))
                    .ok_or(KeyFileError::WrongPassphrase)?;
                Zeroizing::new(seed).as_slice().try_into().map_err(|_| KeyFileError::Damaged)?
            }
        };
        let identity = Self::from_secret(seed, !is_split || Account::from_seed(seed).is_above_devices());
        (identity.address() == Address(file.public)).then_some(identity).ok_or(KeyFileError::Damaged)
    }
}

fn decode(version: u8, bytes: &[u8]) -> Result<KeyFile, KeyFileError> {
    codec::decode_versioned(version, bytes).map_err(|error| match error {
        codec::DecodeError::Malformed => KeyFileError::Damaged,
        codec::DecodeError::Version { found, .. } => KeyFileError::Version { found },
    })
}

/// Keyboards give one text in several Unicode forms. A file is written under the first of these, but version 0.1.0
/// wrote it under the form that was typed.
fn spellings(typed: &str) -> Vec<Zeroizing<String>> {
    let forms = [Form::Nfkc.of(typed), typed.to_owned(), Form::Nfc.of(typed), Form::Nfd.of(typed)];
    let mut distinct = Vec::new();
    for form in forms.map(Zeroizing::new) {
        if !distinct.contains(&form) {
            distinct.push(form);
        }
    }
    distinct
}

/// Spaces around a passphrase cannot be seen, and editors add and drop them.
fn stretch(passphrase: &str, salt: &[u8; 16]) -> Cipher {
    let mut key = Zeroizing::new([0; 32]);
    let cost = Params::new(MEMORY_KIB, PASSES, 1, None).expect("the costs are in range");
    Argon2::new(Algorithm::Argon2id, Version::V0x13, cost)
        .hash_password_into(passphrase.trim().as_bytes(), salt, key.as_mut())
        .expect("the salt and key lengths are in range");
    Cipher::aes_256_gcm(&key)
}

/// Why a key file gave no identity.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum KeyFileError {
    /// It needs a passphrase, and none was given.
    #[error("the key is protected by a passphrase")]
    Locked,
    /// The passphrase does not open it.
    #[error("the passphrase is wrong")]
    WrongPassphrase,
    /// It was cut short or changed.
    #[error("the key file is damaged; restore it from the recovery phrase")]
    Damaged,
    /// Written by a later release, or damaged in its first byte. Nothing tells the two apart.
    #[error(
        "the key file is damaged, or from a newer Swarmpost (file version {found}); if a newer one has used it, \
         upgrade, and otherwise run `swarmpost restore` with the recovery phrase"
    )]
    Version {
        /// The version in the file.
        found: u8,
    },
}
