//! Finds files among a document's own records, by how they start.

use std::sync::LazyLock;

use memchr::memmem;
use regex::bytes::Regex;

use super::{Budget, PART_BYTES, Part, Visit, fixed};
use crate::metadata::Metadata;

pub(super) const ZIP_END_BYTES: usize = 22;

/// Each but TIFF's and JPEG's is too long to come about by chance.
static START: LazyLock<Regex> = LazyLock::new(|| {
    let stills = r"\xff\xd8\xff(?:[\xe0-\xef\xfe]..[ -~]{3}|\xdb\x00[\x43\x84])|\x89PNG\r\n|GIF8[79]a";
    let others = r"RIFF....WEBP|\x00\x00\x00.ftyp|II\*\x00|MM\x00\*|<x:xmpmeta|<rdf:RDF";
    let containers = r"PK\x03\x04[\x0a-\x3f]\x00|%PDF-\d\.\d\s|\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1";
    fixed(&format!("(?s){stills}|{others}|{containers}|{UNREAD}"))
});
/// 7z, RAR, Matroska's video track, AVI, Theora, QuickTime's position, JPEG XL, JPEG 2000 and Photoshop.
const UNREAD: &str = r"7z\xbc\xaf\x27\x1c|Rar!\x1a\x07|\x86[\x85-\x90]V_(?:VP|AV|MP|MS|MJ|TH|FF)|RIFF....AVI |\x80theora|\x00\xa9xyz\x00|\x0c(?:JXL |jP  )\r\n\x87\n|8BPS\x00[\x01\x02]\x00{6}";
static STARTS_UNREAD: LazyLock<Regex> = LazyLock::new(|| fixed(&format!("(?s)^(?:{UNREAD})")));

pub(crate) enum Embedded<'a> {
    /// A picture or video, and what follows it if its end is not known.
    Picture(&'a [u8]),
    /// A document or archive, likewise.
    Container(&'a [u8]),
    /// A TIFF, Exif data, or four bytes that happen to be like their start.
    PerhapsTiff(&'a [u8]),
    /// The document's own, or a picture's that is kept beside it.
    Xmp(&'a [u8]),
    /// Bytes that only start like a JPEG, as one in 5 billion random ones does.
    Chance,
    /// An archive, picture or video that is not opened here, or the budget ended before the records did.
    Unread,
}

/// Visits each thing among `records`, and returns what lies between the files.
pub(crate) fn walk<'a>(records: &'a [u8], budget: &mut Budget, visit: Visit) -> Vec<&'a [u8]> {
    let (mut between, mut at, mut read_to) = (Vec::new(), 0, 0);
    while let Some(start) = START.find_at(records, at).map(|found| found.start()) {
        let (embedded, length) = first(&records[start..]);
        let end = length.map_or(records.len(), |length| start + length);
        if budget.spend(PART_BYTES.max(end - start)).is_none() {
            visit(Part::Embedded(Embedded::Unread), budget);
            break;
        }
        if matches!(embedded, Embedded::Picture(_) | Embedded::Container(_)) {
            between.extend(records.get(read_to..start));
            read_to = read_to.max(end);
        }
        at = start + length.unwrap_or(1);
        visit(Part::Embedded(embedded), budget);
    }
    between.push(&records[read_to..]);
    between
}

/// What `rest` starts with, and its length if that is known.
fn first<'a>(rest: &'a [u8]) -> (Embedded<'a>, Option<usize>) {
    let (kind, length): (fn(&'a [u8]) -> Embedded<'a>, _) = match *rest {
        _ if STARTS_UNREAD.is_match(rest) => (|_| Embedded::Unread, Some(1)),
        [b'I' | b'M', ..] => (Embedded::PerhapsTiff, None),
        [b'<', ..] => (Embedded::Xmp, memmem::find(rest, b"</rdf:RDF")),
        [b'P', ..] => {
            (Embedded::Container, memmem::find(rest, b"PK\x05\x06\0\0").map(|at| at + ZIP_END_BYTES))
        }
        [b'%' | 0xd0, ..] => (Embedded::Container, None),
        [b'R', _, _, _, a, b, c, d, ..] => {
            (Embedded::Picture, (u32::from_le_bytes([a, b, c, d]) as usize).checked_add(8))
        }
        [0, ..] => (Embedded::Picture, None),
        _ => match Metadata::length_of_still(rest) {
            None if rest[0] == 0xff && !matches!(rest.get(6..10), Some(b"JFIF" | b"Exif" | b"http")) => {
                (|_| Embedded::Chance, Some(1))
            }
            length => (Embedded::Picture, length),
        },
    };
    let whole = length.and_then(|length| rest.get(..length));
    (kind(whole.unwrap_or(rest)), whole.map(<[u8]>::len))
}
