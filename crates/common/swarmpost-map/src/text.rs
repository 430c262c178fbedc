//! Checksummed text that survives being pasted: spaces, line breaks, dashes and letter case do not matter.

use data_encoding::BASE32_NOPAD;
use serde::de::DeserializeOwned;
use swarmpost_base::codec;

use crate::FORMAT;

const CHECKSUM_BYTES: usize = 5;
/// How often a text may say "Swarmpost invite" before the invite itself.
const STARTS_MAX: usize = 8;
const TEXT_BYTES_MAX: usize = 16 * 1024;

/// Why pasted text could not be read. Each variant names what the text should have been.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum TextError {
    /// It is something else.
    #[error("this is not a Swarmpost {0}: one starts with \"swarmpost-{0}-\"")]
    WrongKind(&'static str),
    /// The checksum does not match.
    #[error("the {0} is damaged or cut short; copy all of it again")]
    Damaged(&'static str),
    /// Another release wrote it.
    #[error("the {0} was made by another release of Swarmpost (format {1})")]
    Version(&'static str, u8),
}

/// `bytes` are a format and a value.
pub(crate) fn write(kind: &'static str, mut bytes: Vec<u8>) -> String {
    bytes.extend(checksum(kind, &bytes));
    format!("swarmpost-{kind}-{}", BASE32_NOPAD.encode(&bytes).to_ascii_lowercase())
}

/// The format and the encoded value of `text`, which holds nothing else.
pub(crate) fn read(kind: &'static str, text: &str) -> Result<(u8, Vec<u8>), TextError> {
    let letters = letters(kind, text)?;
    let body = letters.strip_prefix(&prefix(kind)).ok_or(TextError::WrongKind(kind))?;
    let bytes = BASE32_NOPAD.decode(body.as_bytes()).map_err(|_| TextError::Damaged(kind))?;
    open(kind, &bytes).ok_or(TextError::Damaged(kind)).and_then(|value| split_format(kind, value))
}

/// As [`read`], from among other words, such as a greeting. Only the checksum can say where it ends.
pub(crate) fn find(kind: &'static str, text: &str) -> Result<(u8, Vec<u8>), TextError> {
    let (letters, prefix) = (letters(kind, text)?, prefix(kind));
    let mut trouble = TextError::WrongKind(kind);
    for (start, _) in letters.match_indices(&prefix).take(STARTS_MAX) {
        let body = &letters[start + prefix.len()..];
        let body = body.split(['0', '1', '8', '9']).next().unwrap_or_default();
        let padded = format!("{body:A<0$}", body.len().next_multiple_of(8));
        let bytes = BASE32_NOPAD.decode(padded.as_bytes()).unwrap_or_default();
        let mut candidates = (0..=bytes.len()).map(|end| &bytes[..end]);
        let whole = candidates.find(|bytes| open(kind, bytes).is_some());
        match whole.filter(|whole| body.starts_with(&BASE32_NOPAD.encode(whole))) {
            Some(whole) => return split_format(kind, &whole[..whole.len() - CHECKSUM_BYTES]),
            None => trouble = TextError::Damaged(kind),
        }
    }
    Err(trouble)
}

pub(crate) fn decode<T: DeserializeOwned>(kind: &'static str, value: &[u8]) -> Result<T, TextError> {
    codec::decode(value).map_err(|_| TextError::Damaged(kind))
}

/// Mail programs add quote marks and invisible characters. The checksum catches anything that matters.
fn letters(kind: &'static str, text: &str) -> Result<String, TextError> {
    if text.len() > TEXT_BYTES_MAX {
        return Err(TextError::WrongKind(kind));
    }
    Ok(text.chars().filter(char::is_ascii_alphanumeric).map(|letter| letter.to_ascii_uppercase()).collect())
}

fn prefix(kind: &str) -> String {
    format!("swarmpost{kind}").to_ascii_uppercase()
}

/// What comes before the checksum, if that holds.
fn open<'a>(kind: &str, bytes: &'a [u8]) -> Option<&'a [u8]> {
    bytes.split_last_chunk().filter(|(value, sum)| **sum == checksum(kind, value)).map(|(value, _)| value)
}

fn split_format(kind: &'static str, bytes: &[u8]) -> Result<(u8, Vec<u8>), TextError> {
    // Only a card has a tail.
    let newest = FORMAT + u8::from(kind == crate::card::KIND);
    match bytes.split_first() {
        Some((&format, value)) if (1..=newest).contains(&format) => Ok((format, value.to_vec())),
        Some((&format, _)) => Err(TextError::Version(kind, format)),
        None => Err(TextError::Damaged(kind)),
    }
}

fn checksum(kind: &str, bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let hash = blake3::Hasher::new().update(kind.as_bytes()).update(bytes).finalize();
    *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
}
