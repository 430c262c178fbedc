//! A worker's one secret, and the recovery phrase that spells it.

use std::{fmt, sync::Arc};

use bip39::{Language, Mnemonic};
use rand::{CryptoRng, RngExt};
use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, MessageId, PublicKey, SigningKey, crypto::sha512, hpke::OpeningKey};
use zeroize::Zeroizing;

use crate::Address;

const PHRASE_WORDS: usize = 24;

/// An Ed25519 key that signs a worker's mail, owns their mailbox and, converted to X25519, opens it.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Seed", into = "Seed")]
pub struct Identity {
    signing: SigningKey,
    opening: Arc<OpeningKey>,
}

impl Identity {
    /// A new identity.
    pub fn generate(random: &mut impl CryptoRng) -> Self {
        Self::from_seed(random.random())
    }

    /// The identity that `seed` stands for.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        // Ed25519's secret scalar is the first half of this hash (RFC 8032, 5.1.5); X25519 clamps it the same way.
        let scalar = *sha512(&seed).first_chunk().expect("SHA-512 has 64 bytes");
        Self { signing: SigningKey::from_seed(seed), opening: Arc::new(OpeningKey::from_secret(scalar)) }
    }

    /// What to give to others.
    pub fn address(&self) -> Address {
        Address(self.signing.public())
    }

    /// The mailbox that it owns.
    pub fn mailbox(&self) -> MailboxId {
        self.address().mailbox()
    }

    /// The key that proves the right to read the mailbox.
    pub fn signing_key(&self) -> &SigningKey {
        &self.signing
    }

    /// The key that opens what is sealed to its address.
    pub fn opening_key(&self) -> &OpeningKey {
        &self.opening
    }

    /// A secret for one `purpose` and `subject`, which the recovery phrase brings back.
    pub fn derive_secret(&self, purpose: &'static str, subject: &[u8]) -> [u8; 32] {
        blake3::keyed_hash(&blake3::derive_key(purpose, self.signing.seed()), subject).into()
    }

    /// The ID that `label` stands for in mail to one person or group. To anyone else it looks random.
    pub fn message_id(&self, conversation: &PublicKey, label: &str) -> MessageId {
        let secret =
            self.derive_secret("swarmpost 1 message id", &[&conversation.0, label.as_bytes()].concat());
        MessageId(*secret.first_chunk().expect("a secret has 32 bytes"))
    }

    /// The 24 words that restore this identity.
    pub fn phrase(&self) -> Zeroizing<String> {
        let words = Mnemonic::from_entropy(self.signing.seed()).expect("32 bytes make 24 words");
        Zeroizing::new(words.to_string())
    }

    /// Reads a phrase, ignoring letter case, numbering and punctuation. Four letters of each word are enough.
    pub fn from_phrase(text: &str) -> Result<Self, PhraseError> {
        let text = Zeroizing::new(text.to_lowercase());
        let typed: Vec<&str> =
            text.split(|c: char| !c.is_alphabetic()).filter(|word| !word.is_empty()).collect();
        if typed.len() != PHRASE_WORDS {
            return Err(PhraseError::Count { found: typed.len() });
        }
        let mut words = Vec::new();
        for (index, typed) in typed.into_iter().enumerate() {
            words.push(match Language::English.words_by_prefix(typed) {
                [word, ..] if *word == typed => *word,
                [word] if typed.len() >= 4 => *word,
                _ => return Err(PhraseError::Word { place: index + 1 }),
            });
        }
        let phrase = Mnemonic::parse_in_normalized(Language::English, &Zeroizing::new(words.join(" ")))
            .map_err(|_| PhraseError::Checksum)?;
        let (entropy, _) = phrase.to_entropy_array();
        Ok(Self::from_seed(*entropy.first_chunk().expect("24 words make 32 bytes")))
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
        Self(*identity.signing.seed())
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Identity(..)")
    }
}

/// Why text is not a recovery phrase. It never repeats a word, since errors end up in logs.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum PhraseError {
    /// Too few words, or too many.
    #[error("a recovery phrase has {PHRASE_WORDS} words and this has {found}")]
    Count {
        /// The words given.
        found: usize,
    },
    /// A word is not on the list.
    #[error("word {place} of the recovery phrase is misspelt, or is not part of it")]
    Word {
        /// Its place, from 1.
        place: usize,
    },
    /// Every word is on the list, but they do not belong together.
    #[error("the recovery phrase's checksum does not match: a word is wrong or out of order")]
    Checksum,
}
