//! Whether a picture or video says where it was taken. It is clean only if all of its metadata could be read.

use std::sync::LazyLock;

use data_encoding::HEXLOWER_PERMISSIVE;
use exif::{Field, Tag, Value};
use memchr::memmem;
use regex::bytes::Regex;

use crate::containers::{Budget, Container, is_container};
use crate::enclosed::in_container;
use crate::exif_fields;
use crate::formats::{Family, family};
use crate::guard::guarded;
use crate::metadata::{self, Content, Metadata};
use crate::pixels::PhotoError;
use crate::voice::is_ogg_with_place;

/// How many files may follow one another. Phones append a few: depth, brightness, a moment of video.
const APPENDED_FILES_MAX: usize = 8;
/// Office for the Mac fills a thumbnail up to a multiple of four bytes, with whatever was in memory.
const PADDING_BYTES_MAX: usize = 3;
/// How many times one piece may claim to hold Exif data.
const WRAPPED_EXIFS_MAX: usize = 8;
/// GeoTIFF's tie points, transformation and keys.
const MAP_TAGS: [u16; 3] = [33922, 34264, 34735];
/// Lists of further pictures, IPTC, Photoshop's resources, and the private data of makers and of DNG.
const OPAQUE_TAGS: [u16; 5] = [330, 33723, 34377, 37500, 50740];
/// Fields that the reader does not know, and which lay a TIFF out, hold its colours, or are text.
const PLAIN_TAGS: [u16; 16] =
    [280, 281, 320, 324, 325, 338, 339, 347, 700, 34675, 40091, 40092, 40093, 40094, 40095, 59932];

/// The names that XMP, drones and QuickTime give to a place, or two coordinates in a row.
static PLACE: LazyLock<Regex> = LazyLock::new(|| {
    let names = r"latitude|longitude|gps(?:lat|lon|coord|pos)|[:.]\w*(?:location|locality)|gpsarea|:city|:country|:coverage|photoshop:state|\xa9xyz";
    // A PNG's text starts with its keyword.
    let keywords = "^(?:location|place|city|gps)";
    Regex::new(&format!(r"(?i-u){names}|{keywords}|\d\.\d{{3,}}[ns]?(?:[,;] ?[+-]?|[+-])\d+\.\d{{3}}"))
        .expect("it is fixed")
});
/// Base64 or hexadecimal, which may wrap anything. Some programs break it into shorter lines.
static ENCODED: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?-u)[A-Za-z0-9+/]{32}(?:\s|&#\w+;)*[A-Za-z0-9+/]{32}").expect("it is fixed")
});
/// How a PNG, a JPEG or a WebP begins.
static PICTURE: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"(?s-u)\x89PNG\r\n|\xff\xd8\xff|RIFF....WEBP").expect("it is fixed"));

/// What a file says of where it was taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Location {
    /// Nothing, or it is no picture or video and holds none.
    Absent,
    /// Some of its metadata, or a part of a document or archive, cannot be read.
    Unknown,
    /// It holds a position, or the name of a place.
    Present,
}

impl Location {
    /// What to tell a sender who has not asked for a location to go.
    pub fn warning(self) -> Option<&'static str> {
        match self {
            Self::Absent => None,
            Self::Unknown => Some("has metadata that cannot be read, and may say where it was taken"),
            Self::Present => Some("says where it was taken"),
        }
    }
}

/// Looks through all the metadata of a picture or video, or of those inside a document or archive.
pub fn location(file: &[u8]) -> Location {
    let budget = &mut Budget::full();
    let look = || match Container::of(file) {
        Some(Container::Other) => in_container(Container::Other, file, 0, budget).max(in_other_format(file)),
        Some(container) => in_container(container, file, 0, budget),
        None => in_picture(file, budget).unwrap_or_else(|| in_other_format(file)),
    };
    guarded(look).unwrap_or(Location::Unknown)
}

/// What to tell a sender of `file` who has not asked for a location to go.
pub fn location_warning(file: &[u8]) -> Option<&'static str> {
    match (location(file), is_container(file)) {
        (Location::Present, true) => Some("holds a picture or video that says where it was taken"),
        (Location::Unknown, true) => {
            Some("has parts that cannot be read, and may hold a picture that says where it was taken")
        }
        (location, _) => location.warning(),
    }
}

/// Whether `file` is or holds a picture or video that says, or may say, where it was taken.
pub fn holds_location(file: &[u8]) -> bool {
    location(file) != Location::Absent
}

/// A JPEG, PNG, WebP, GIF, HEIF, AVIF, MP4 or QuickTime file with all its pixels and sound, and no metadata.
pub fn without_metadata(file: &[u8]) -> Result<Vec<u8>, PhotoError> {
    let bare = Metadata::of(file).ok_or(PhotoError::Format)?.removed_from(file);
    bare.filter(|bare| !holds_location(bare)).ok_or(PhotoError::Damaged)
}

/// It gives `None` unless the file's metadata can be told apart from the rest.
pub(crate) fn in_picture(file: &[u8], budget: &mut Budget) -> Option<Location> {
    in_file(file, APPENDED_FILES_MAX, budget)
}

fn in_file(file: &[u8], files_left: usize, budget: &mut Budget) -> Option<Location> {
    let metadata = Metadata::of(file)?;
    // It is the next picture in a container that goes without.
    budget.spend(metadata.inflated_bytes);
    let in_pieces = metadata.pieces.iter().map(|piece| match piece.content {
        Content::Exif(exif) => in_exif(exif).max(search(exif)).max(in_thumbnails(exif, files_left, budget)),
        Content::Text(ref text) => in_text(text)
            .max(in_covers(text, files_left, budget))
            .max(in_thumbnails(text, files_left, budget)),
        Content::Appended(rest) if rest.len() <= PADDING_BYTES_MAX => Location::Absent,
        Content::Appended(rest) => {
            let next = &rest[rest.iter().position(|&byte| byte != 0).unwrap_or(0)..];
            let as_file =
                |files_left| in_file(rest, files_left, budget).or_else(|| in_file(next, files_left, budget));
            files_left.checked_sub(1).and_then(as_file).unwrap_or_else(|| in_opaque(rest))
        }
        Content::Opaque(bytes) => in_opaque(bytes),
        Content::Place => Location::Present,
        Content::Placeless => Location::Absent,
    });
    Some(in_pieces.fold(if metadata.is_complete { Location::Absent } else { in_opaque(file) }, Location::max))
}

/// An MP4 keeps its covers among its words, each in a box of 16 bytes and a picture.
fn in_covers(words: &[u8], files_left: usize, budget: &mut Budget) -> Location {
    let (mut rest, mut found) = (words, Location::Absent);
    while let Some(at) = memmem::find(rest, b"covr") {
        rest = &rest[at + 4..];
        while let [a, b, c, d, b'd', b'a', b't', b'a', ..] = *rest {
            let length = u32::from_be_bytes([a, b, c, d]) as usize;
            let mut look = || in_file(rest.get(16..length)?, files_left.checked_sub(1)?, budget);
            let Some(in_cover) = look() else { return found.max(Location::Unknown) };
            (rest, found) = (&rest[length..], found.max(in_cover));
        }
    }
    found
}

/// Pictures within a piece of metadata. Where each ends is not known, so the rest of the piece is no cause for doubt.
fn in_thumbnails(piece: &[u8], files_left: usize, budget: &mut Budget) -> Location {
    let mut starts = PICTURE.find_iter(piece).map(|found| found.start());
    let mut looked_at = starts.by_ref().take(files_left);
    if looked_at.any(|at| in_file(&piece[at..], 0, budget) == Some(Location::Present)) {
        Location::Present
    } else {
        starts.next().map_or(Location::Absent, |_| Location::Unknown)
    }
}

pub(crate) fn in_other_format(file: &[u8]) -> Location {
    match family(file) {
        _ if is_ogg_with_place(file) => Location::Present,
        Family::Tiff => in_exif(file).max(search(file)),
        Family::Picture | Family::Archive => in_opaque(file),
        // Whatever it is, only pictures and videos carry these.
        Family::Unknown if metadata::marks(file).next().is_some() => in_opaque(file),
        // Its own lines are all coordinates, so only a picture inside it is asked about.
        Family::Drawing if memmem::find(file, b"data:image/").is_some() => Location::Unknown,
        Family::Drawing if metadata::marks(file).next().is_some() => Location::Unknown,
        Family::Unknown | Family::Drawing | Family::Other => Location::Absent,
    }
}

fn in_opaque(bytes: &[u8]) -> Location {
    if bytes.iter().all(|&byte| byte == 0) { Location::Absent } else { search(bytes).max(Location::Unknown) }
}

fn in_text(text: &[u8]) -> Location {
    // ImageMagick and GIMP write Exif and XMP as a name, a length, and then hexadecimal.
    if let Some(profile) = text.strip_prefix(b"Raw profile type ") {
        let digits: Vec<u8> = profile.split(|&byte| byte == b'\n').skip(3).flatten().copied().collect();
        match HEXLOWER_PERMISSIVE.decode(&digits) {
            Ok(xmp) if xmp.starts_with(b"<") => return in_text(&xmp),
            Ok(exif) if !exif.is_empty() => {
                return in_exif(exif.strip_prefix(b"Exif\0\0").unwrap_or(&exif)).max(search(&exif));
            }
            _ => {}
        }
    }
    search(text).max(if ENCODED.is_match(text) { Location::Unknown } else { Location::Absent })
}

/// Looks for a place's name, and for Exif data, anywhere in `bytes`.
fn search(bytes: &[u8]) -> Location {
    // Without its zeros, UTF-16 reads as ASCII.
    let letters: Vec<u8> = bytes.iter().copied().filter(|&byte| byte != 0).collect();
    if PLACE.is_match(&letters) {
        return Location::Present;
    }
    let wrapped = memmem::find_iter(bytes, b"Exif\0\0").take(WRAPPED_EXIFS_MAX + 1).enumerate();
    let read = |(count, at): (_, usize)| {
        if count < WRAPPED_EXIFS_MAX { in_exif(&bytes[at + 6..]) } else { Location::Unknown }
    };
    wrapped.map(read).fold(Location::Absent, Location::max)
}

pub(crate) fn in_exif(exif: &[u8]) -> Location {
    let Some((exif, is_whole)) = exif_fields::read(exif) else { return Location::Unknown };
    exif.fields()
        .map(in_field)
        .fold(if is_whole { Location::Absent } else { Location::Unknown }, Location::max)
}

/// Its text, if it has any, is searched with the rest of the data.
fn in_field(field: &Field) -> Location {
    let (tag, number) = (field.tag, field.tag.number());
    let is_position =
        matches!(tag, Tag::GPSLatitude | Tag::GPSLongitude | Tag::GPSDestLatitude | Tag::GPSDestLongitude);
    match &field.value {
        // A phone with no fix writes zeros.
        Value::Rational(parts) if is_position && parts.iter().all(|part| part.num == 0) => Location::Absent,
        _ if is_position || tag == Tag::GPSAreaInformation || MAP_TAGS.contains(&number) => Location::Present,
        Value::Byte(bytes) | Value::Undefined(bytes, _) if bytes.iter().all(|&byte| byte == 0) => {
            Location::Absent
        }
        _ if OPAQUE_TAGS.contains(&number) => Location::Unknown,
        _ if tag.description().is_some() || PLAIN_TAGS.contains(&number) => Location::Absent,
        Value::Ascii(_) => Location::Absent,
        // A setting or two cannot hold a place.
        value if value.get_uint(0).is_some() && value.get_uint(2).is_none() => Location::Absent,
        _ => Location::Unknown,
    }
}
