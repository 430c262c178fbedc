//! A person's one secret, and the recovery phrase that spells it.

use bip39::{Language, Mnemonic};
use rand::{CryptoRng, RngExt};
use zeroize::Zeroizing;

use crate::DeviceKeys;

const PHRASE_WORDS: usize = 24;
/// The rest of an account that stands above its devices is a hash of these. Any other has that by a chance of 2⁻⁶⁴.
const RANDOM_BYTES: usize = 24;

/// What the recovery phrase stands for. It gives a device its keys, and is not needed to send or read.
#[derive(Clone)]
pub struct Account(pub(crate) Zeroizing<[u8; 32]>);

impl Account {
    /// The account that `seed` stands for.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(Zeroizing::new(seed))
    }

    /// A new account that [stands above its devices](Account::is_above_devices).
    pub fn generate(random: &mut impl CryptoRng) -> Self {
        let mut account = Self::from_seed(random.random());
        let mark = account.mark();
        account.0[RANDOM_BYTES..].copy_from_slice(&mark);
        account
    }

    /// Whether its devices' keys do not give it away, so that they can forget it. Up to 0.4.0 it was their very seed.
    pub fn is_above_devices(&self) -> bool {
        self.0[RANDOM_BYTES..] == self.mark()
    }

    fn mark(&self) -> [u8; 32 - RANDOM_BYTES] {
        let hash = blake3::derive_key("swarmpost 5 account mark", &self.0[..RANDOM_BYTES]);
        *hash.first_chunk().expect("a hash has 32 bytes")
    }

    /// The keys that every device of this account begins with.
    pub fn device_keys(&self) -> DeviceKeys {
        DeviceKeys::from_seed(match self.is_above_devices() {
            true => blake3::derive_key("swarmpost 5 address key", &*self.0),
            false => *self.0,
        })
    }

    /// The keys that overrule every device, once the mailbox's lock names them.
    pub fn rescue_keys(&self) -> DeviceKeys {
        DeviceKeys::from_seed(blake3::derive_key("swarmpost 5 rescue key", &*self.0))
    }

    /// The 24 words that restore this account.
    pub fn phrase(&self) -> Zeroizing<String> {
        let words = Mnemonic::from_entropy(&*self.0).expect("32 bytes make 24 words");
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
