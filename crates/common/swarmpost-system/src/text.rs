//! Text files as people save them.

use std::fs::{self, File};
use std::io::Read;
use std::path::Path;

use anyhow::{Context, ensure};

/// Far above a network file for the largest fleet.
const TEXT_BYTES_MAX: u64 = 32 << 20;

/// Reads text as any editor may have saved it: UTF-8, or UTF-16 with a byte order mark.
pub fn read_text(path: &Path) -> anyhow::Result<String> {
    let read = || {
        let facts = fs::metadata(path)?;
        // A pipe keeps a secret off the disk, as in `<(pass show swarmpost)`.
        let is_text = facts.is_file() && facts.len() <= TEXT_BYTES_MAX || crate::is_pipe(&facts);
        ensure!(is_text, "it is not a file of at most 32 MiB");
        read_text_from(File::open(path)?)
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

/// As [`read_text`], from a stream that may never end.
pub fn read_text_from(source: impl Read) -> anyhow::Result<String> {
    let mut bytes = Vec::new();
    source.take(TEXT_BYTES_MAX + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() as u64 <= TEXT_BYTES_MAX, "it is longer than 32 MiB");
    decode_text(&bytes).context("it is not UTF-8 or UTF-16 text")
}

/// The text that [`read_text`] would find in `bytes`.
pub fn decode_text(bytes: &[u8]) -> Option<String> {
    let utf16 = |bytes: &[u8], unit: fn([u8; 2]) -> u16| match bytes.as_chunks() {
        (pairs, []) => char::decode_utf16(pairs.iter().copied().map(unit)).map(Result::ok).collect(),
        _ => None,
    };
    match bytes {
        [0xff, 0xfe, rest @ ..] => utf16(rest, u16::from_le_bytes),
        [0xfe, 0xff, rest @ ..] => utf16(rest, u16::from_be_bytes),
        [0xef, 0xbb, 0xbf, rest @ ..] | rest => String::from_utf8(rest.to_vec()).ok(),
    }
}
