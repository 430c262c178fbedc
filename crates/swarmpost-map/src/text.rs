//! Checksummed text that survives being pasted: spaces, line breaks, dashes and letter case do not matter.

use data_encoding::BASE32_NOPAD;
use serde::{Serialize, de::DeserializeOwned};
use swarmpost_base::codec::{self, DecodeError};

use crate::FORMAT;

const CHECKSUM_BYTES: usize = 5;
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

pub(crate) fn write(kind: &'static str, value: &impl Serialize) -> String {
    let mut bytes = codec::encode_versioned(FORMAT, value);
    bytes.extend(checksum(kind, &bytes));
    format!("swarmpost-{kind}-{}", BASE32_NOPAD.encode(&bytes).to_ascii_lowercase())
}

pub(crate) fn read<T: DeserializeOwned>(kind: &'static str, text: &str) -> Result<T, TextError> {
    if text.len() > TEXT_BYTES_MAX {
        return Err(TextError::WrongKind(kind));
    }
    // Mail programs add quote marks and invisible characters. The checksum catches anything that matters.
    let letters: String = text.chars().filter(char::is_ascii_alphanumeric).collect();
    let letters = letters.to_ascii_uppercase();
    let prefix = format!("swarmpost{kind}").to_ascii_uppercase();
    let body = letters.strip_prefix(&prefix).ok_or(TextError::WrongKind(kind))?;
    let bytes = BASE32_NOPAD.decode(body.as_bytes()).map_err(|_| TextError::Damaged(kind))?;
    match bytes.split_last_chunk() {
        Some((value, sum)) if *sum == checksum(kind, value) => codec::decode_versioned(FORMAT, value)
            .map_err(|error| match error {
                DecodeError::Version { found, .. } => TextError::Version(kind, found),
                DecodeError::Malformed => TextError::Damaged(kind),
            }),
        _ => Err(TextError::Damaged(kind)),
    }
}

fn checksum(kind: &str, bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let hash = blake3::Hasher::new().update(kind.as_bytes()).update(bytes).finalize();
    *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
}
