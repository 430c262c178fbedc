//! The streams of an old binary office file.

use std::io::Cursor;
use std::sync::LazyLock;

use cfb::CompoundFile;
use flate2::bufread::ZlibDecoder;
use regex::bytes::Regex;

use super::{Budget, PART_BYTES, Part, Visit};

pub(super) const START: &[u8] = b"\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1";
/// The record that says that the rest of a workbook is encrypted.
const FILE_PASS: [u8; 2] = [0x2f, 0];
/// The streams that hold an inserted file, and the attachments and text of Outlook's saved email.
const FILES: [&str; 5] =
    ["\u{1}Ole10Native", "Package", "__substg1.0_3701", "__substg1.0_1000", "__substg1.0_1013"];

/// The header of a drawing, or of an object in a slide, and the two bytes with which zlib then starts.
static DEFLATED: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?s-u)(?:[\x1a-\x1c]\xf0.{52}(?:.{16})?\x00\xfe|\x10\x00\x11\x10.{8})x.")
        .expect("it is fixed")
});

pub(super) fn walk(file: &[u8], budget: &mut Budget, visit: Visit) -> Option<()> {
    let mut compound = CompoundFile::open(Cursor::new(file)).ok()?;
    let paid = |entry: cfb::Entry| budget.spend(PART_BYTES * entry.path().iter().count()).map(|()| entry);
    let entries: Vec<_> = compound.walk().map(paid).collect::<Option<_>>()?;
    let mut is_whole = true;
    for entry in entries.iter().filter(|entry| entry.is_stream()) {
        // Finding a stream by its name may pass every other.
        budget.spend(16 * entries.len())?;
        let stream = compound.open_stream(entry.path()).ok().and_then(|stream| budget.read(stream).ok());
        let Some(records) = stream.and_then(|stream| records(entry.name(), stream)) else {
            is_whole = false;
            continue;
        };
        if FILES.iter().any(|name| entry.name().starts_with(name)) {
            visit(Part::File(&records), budget);
            continue;
        }
        visit(Part::Records(&records), budget);
        for header in DEFLATED.find_iter(&records) {
            let mut decoder = ZlibDecoder::new(&records[header.end() - 2..]);
            // An object may lack zlib's ending, but is a compound file, which shows whether it is whole.
            let inflated = budget.read(&mut decoder).unwrap_or_else(|start| {
                is_whole &= start.starts_with(START);
                start
            });
            budget.spend(PART_BYTES + decoder.total_in() as usize)?;
            visit(Part::Records(&inflated), budget);
        }
    }
    is_whole.then_some(())
}

/// A stream with each picture in one piece, unless it says that the file is encrypted.
fn records(name: &str, stream: Vec<u8>) -> Option<Vec<u8>> {
    match name.to_ascii_lowercase().as_str() {
        "encryptedpackage" => None,
        "worddocument" if stream.get(11)? & 1 == 1 => None,
        "current user" if stream.get(12..16) == Some(b"\xdf\xc4\xd1\xf3") => None,
        "workbook" | "book" => joined(&stream),
        _ => Some(stream),
    }
}

/// A workbook without the headers of its records, which cut a picture every 8 kB.
fn joined(mut workbook: &[u8]) -> Option<Vec<u8>> {
    let mut joined = Vec::new();
    while let Some(header) = workbook.split_off(..4) {
        (header[..2] != FILE_PASS).then_some(())?;
        joined.extend_from_slice(workbook.split_off(..u16::from_le_bytes([header[2], header[3]]).into())?);
    }
    Some(joined)
}
