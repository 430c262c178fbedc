//! Finds files among a document's own records, by how they start.

use std::sync::LazyLock;

use memchr::memmem;
use regex::bytes::Regex;

use super::{Budget, PART_BYTES};
use crate::metadata::Metadata;

const ZIP_END_BYTES: usize = 22;

/// Each but TIFF's and JPEG's is too long to come about by chance.
static START: LazyLock<Regex> = LazyLock::new(|| {
    let stills = r"\xff\xd8\xff(?:[\xe0-\xef\xfe]..[ -~]{3}|\xdb\x00[\x43\x84])|\x89PNG\r\n|GIF8[79]a";
    let others = r"RIFF....WEBP|\x00\x00\x00.ftyp|II\*\x00|MM\x00\*|<x:xmpmeta|<rdf:RDF";
    let containers = r"PK\x03\x04[\x0a-\x3f]\x00|%PDF-\d\.\d\s|\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1";
    Regex::new(&format!("(?s-u){stills}|{others}|{containers}")).expect("it is fixed")
});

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
    /// The budget ended before the records did.
    Unread,
}

/// Takes `records` up to the end of the next thing in them, or past its start if its end is not known.
pub(crate) fn take_embedded<'a>(records: &mut &'a [u8], budget: &mut Budget) -> Option<Embedded<'a>> {
    let rest = &records[START.find(records)?.start()..];
    let (kind, length): (fn(&'a [u8]) -> Embedded<'a>, _) = match *rest {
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
    let found = whole.unwrap_or(rest);
    if budget.spend(PART_BYTES.max(found.len())).is_none() {
        *records = &[];
        return Some(Embedded::Unread);
    }
    *records = &rest[whole.map_or(1, <[u8]>::len)..];
    Some(kind(found))
}
