//! A person's one secret, and the recovery phrase that spells it.

use bip39::{Language, Mnemonic};
use zeroize::Zeroizing;

use crate::{DeviceKeys, StoreKey};

const PHRASE_WORDS: usize = 24;

/// What the recovery phrase stands for. It gives a device its keys, and is not needed to send or read.
#[derive(Clone)]
pub struct Account(pub(crate) Zeroizing<[u8; 32]>);

impl Account {
    /// The account that `seed` stands for.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(Zeroizing::new(seed))
    }

    /// The keys that every device of this account begins with.
    pub fn device_keys(&self) -> DeviceKeys {
        DeviceKeys::from_seed(*self.0)
    }

    /// The key to a device's store, which the phrase therefore opens when the key file is lost.
    pub fn store_key(&self) -> StoreKey {
        let key = Zeroizing::new(blake3::derive_key("swarmpost 1 local store", &*self.0));
        StoreKey(Zeroizing::new(blake3::keyed_hash(&key, &[]).into()))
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
