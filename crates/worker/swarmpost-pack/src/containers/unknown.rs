//! A file whose format is not followed here. What is left once all that can be read is taken out must be plain.

use std::io::Read;
use std::ops::Range;
use std::sync::LazyLock;

use bzip2::bufread::BzDecoder;
use flate2::bufread::{DeflateDecoder, GzDecoder, ZlibDecoder};
use lzma_rust2::XzReader;
use memchr::memmem;
use regex::bytes::Regex;

use super::{Budget, Embedded, PART_BYTES, Part, Visit, embedded, fixed, text};
use crate::formats::{SIGNATURE_BYTES_MAX, is_dense_by_nature};

const BROTLI_WINDOW_BITS_MAX: u8 = 26;
const BLOCK_BYTES: usize = 512;
/// Keys and signatures make fewer dense blocks than this, and any photo more.
const DENSE_BLOCKS_MIN: usize = 4;
/// Noise has a variety of 256, a JPEG of about 200, and no text or table of over 130.
const DENSE_VARIETY: usize = 160;
/// Base85 has 85. Base64, which is read, has 65 with its lines' ends, and words have under 40.
const DENSE_LETTERS_VARIETY: usize = 74;

/// How gzip, zlib, bzip2, xz and zstd start.
static STREAM: LazyLock<Regex> =
    LazyLock::new(|| fixed(r"\x1f\x8b\x08|x[\x01\x5e\x9c\xda]|BZh[1-9]1AY&SY|\xfd7zXZ\x00|\x28\xb5\x2f\xfd"));
/// Formats that compress or encrypt, and whose header is too short to tell them from noise otherwise.
static SHORT_HEADER: LazyLock<Regex> = LazyLock::new(|| {
    let pgp = r"[\x8c\xc3].[\x04-\x06].{1,3}\x03[\x02\x08-\x0b]|[\x84\x85\xc1]..?\x03.{8}[\x01\x10\x12][\x01-\x10][\x00\x07\xfe\xff]";
    let others = r"\xff\x06\x00\x00sNaPpY|\x5d\x00\x00..\xff{8}|PAR1|Obj\x01|AES[\x01-\x03]\x00|ANDROID BACKUP|\x03\xd9\xa2\x9a";
    // CMS, as in S/MIME: enveloped, encrypted or compressed.
    let cms = r"\x30[\x80-\x84].{0,4}\x06.\x2a\x86\x48\x86\xf7\x0d\x01(?:\x07[\x03\x04\x06]|\x09\x10\x01[\x09\x17])";
    fixed(&format!("(?s)^(?:{pgp}|{cms}|{others})"))
});

pub(super) fn walk(file: &[u8], budget: &mut Budget, visit: Visit) -> Option<()> {
    if let Some(unpacked) = unpacked_without_header(file, budget) {
        visit(Part::File(&unpacked), budget);
        return Some(());
    }
    let is_spelt_plainly = text::walk(file, budget, visit);
    let (mut dense, mut has_files) = (0, false);
    if file.contains(&0) {
        let visit: Visit = &mut |part, budget| {
            has_files |= !matches!(part, Part::Embedded(Embedded::Chance | Embedded::PerhapsTiff(_)));
            visit(part, budget);
        };
        for between in embedded::walk(file, budget, visit) {
            dense += walk_streams(between, budget, visit)?;
        }
    } else {
        dense = dense_blocks(file);
    }
    (dense == 0 || !SHORT_HEADER.is_match(file)).then_some(())?;
    is_spelt_plainly
        .filter(|()| dense < DENSE_BLOCKS_MIN || !has_files && is_noise(file) || is_dense_by_nature(file))
}

/// The same for what a zip holds outside its entries, where only an Android app's signatures have reason to be dense.
pub(super) fn walk_frame(frame: &[u8], budget: &mut Budget, visit: Visit) -> Option<()> {
    let mut dense = search(frame, budget, visit)?;
    if let Some(block) = signing_block(frame).filter(|_| dense >= DENSE_BLOCKS_MIN) {
        dense = search(&[&frame[..block.start], &frame[block.end..]].concat(), budget, visit)?;
    }
    (dense < DENSE_BLOCKS_MIN).then_some(())
}

/// It lies just before the list of entries, and gives its length at both ends.
fn signing_block(frame: &[u8]) -> Option<Range<usize>> {
    let mark = memmem::find(frame, b"APK Sig Block 42PK\x01\x02")?;
    let (length, end) = (frame[..mark].last_chunk()?, mark + b"APK Sig Block 42".len());
    let bytes = usize::try_from(u64::from_le_bytes(*length)).ok().filter(|&it| it <= SIGNATURE_BYTES_MAX)?;
    let start = end.checked_sub(bytes + length.len())?;
    frame[start..].starts_with(length).then_some(start..end)
}

/// Whether too little of `bytes` is dense to be a picture.
pub(super) fn is_plain(bytes: &[u8]) -> bool {
    dense_blocks(bytes) < DENSE_BLOCKS_MIN
}

/// Visits the files among `records`, whether plain, compressed or spelt out, and counts the dense blocks beside them.
pub(super) fn search(records: &[u8], budget: &mut Budget, visit: Visit) -> Option<usize> {
    let between = embedded::walk(records, budget, visit);
    let dense = between.into_iter().map(|bytes| walk_streams(bytes, budget, visit)).sum();
    text::walk(records, budget, visit).and(dense)
}

/// Brotli and bare Deflate have no mark. They show themselves by ending just where the file does.
fn unpacked_without_header(file: &[u8], budget: &mut Budget) -> Option<Vec<u8>> {
    if file.is_ascii() {
        return None;
    }
    // PGP puts these before a file that it has only signed.
    let mut rest = file.strip_prefix(b"\xa3\x01").unwrap_or(file);
    if let Some(inflated) = budget.try_read(DeflateDecoder::new(&mut rest)).filter(|_| rest.is_empty()) {
        return Some(inflated);
    }
    let start = match *file {
        // Brotli reserves the window that a stream asks for. A smaller one reads the same until it is full.
        [0x11, bits, ..] => [0x11, bits & 0xc0 | (bits & 0x3f).min(BROTLI_WINDOW_BITS_MAX)],
        _ => *file.first_chunk()?,
    };
    rest = &file[start.len()..];
    let unpacked = budget.try_read(brotli_decompressor::Decompressor::new(start.chain(&mut rest), 16));
    unpacked.filter(|unpacked| rest.is_empty() && !unpacked.is_empty())
}

/// Visits each compressed stream that is whole, and counts the dense blocks outside them.
fn walk_streams(bytes: &[u8], budget: &mut Budget, visit: Visit) -> Option<usize> {
    let (mut at, mut unread_from, mut dense) = (0, 0, 0);
    while let Some(start) = STREAM.find_at(bytes, at).map(|found| found.start()) {
        let mut rest = &bytes[start..];
        let unpacked = match rest[0] {
            0x1f => budget.try_read(GzDecoder::new(&mut rest)),
            b'x' => budget.try_read(ZlibDecoder::new(&mut rest)),
            b'B' => budget.try_read(BzDecoder::new(&mut rest)),
            0xfd => budget.try_read(XzReader::new(&mut rest, false)),
            _ => budget.try_read(zstd::Decoder::with_buffer(&mut rest).ok()?.single_frame()),
        };
        let end = bytes.len() - rest.len();
        budget.spend(PART_BYTES.max(end - start))?;
        at = start + 1;
        if let Some(unpacked) = unpacked {
            // That word stands before bare pixels among a PDF's drawing commands.
            let is_pixels = matches!(
                bytes[..start].trim_ascii_end(),
                [.., b' ' | b'\n' | b'\r' | b'>' | b']', b'I', b'D']
            );
            visit(if is_pixels { Part::Records(&unpacked) } else { Part::File(&unpacked) }, budget);
            dense += dense_blocks(&bytes[unread_from..start]);
            (at, unread_from) = (end, end);
        }
    }
    Some(dense + dense_blocks(&bytes[unread_from..]))
}

/// Whether nothing at the start of a dense file tells it from random bytes, such as a key.
fn is_noise(file: &[u8]) -> bool {
    let start = &file[..BLOCK_BYTES];
    let zeros = memchr::memchr_iter(0, &start[..64]).count();
    // A list of IDs, read as base64, is dense in some blocks and nearly so in the rest.
    zeros < 7 && variety(start) >= DENSE_VARIETY / 2 && !start.is_ascii()
}

fn dense_blocks(bytes: &[u8]) -> usize {
    let is_dense = |block: &&[u8]| {
        variety(block) >= if block.is_ascii() { DENSE_LETTERS_VARIETY } else { DENSE_VARIETY }
    };
    bytes.chunks_exact(BLOCK_BYTES).filter(is_dense).count()
}

/// One pair of a block's bytes in this many is a pair of equals.
fn variety(block: &[u8]) -> usize {
    let (mut seen, mut equal_pairs) = ([0; 256], 0);
    for &byte in block {
        equal_pairs += seen[usize::from(byte)];
        seen[usize::from(byte)] += 1;
    }
    BLOCK_BYTES * (BLOCK_BYTES - 1) / 2 / equal_pairs
}

impl Budget {
    /// Reads what may only happen to start like a stream. That costs little unless it is one.
    fn try_read(&mut self, from: impl Read) -> Option<Vec<u8>> {
        let read = Self(self.0).read(from);
        self.spend(match &read {
            Err(start) if start.len() < self.0 => start.len() / 16,
            Ok(bytes) | Err(bytes) => bytes.len(),
        })?;
        read.ok()
    }
}
