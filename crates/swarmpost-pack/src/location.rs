//! Whether a picture or video says where it was taken. It is clean only if all of its metadata could be read.

use std::sync::LazyLock;

use data_encoding::HEXLOWER_PERMISSIVE;
use exif::{Reader, Tag, Value};
use memchr::memmem;
use regex::bytes::Regex;

use crate::guard::guarded;
use crate::metadata::{Content, Metadata};
use crate::pixels::PhotoError;

/// How many files may follow one another. Phones append a few: depth, brightness, a moment of video.
const APPENDED_FILES_MAX: usize = 8;
/// How many times one piece may claim to hold Exif data.
const WRAPPED_EXIFS_MAX: usize = 8;
/// GeoTIFF's tie points, transformation and keys.
const MAP_TAGS: [u16; 3] = [33922, 34264, 34735];

/// The names that XMP, drones and QuickTime give to a place, or two coordinates in a row.
static PLACE: LazyLock<Regex> = LazyLock::new(|| {
    let names = r"latitude|longitude|gps(?:lat|lon|coord|pos)|[:.]location|:city|\xa9xyz";
    Regex::new(&format!(r"(?i-u){names}|\d\.\d{{3,}}[ns]?(?:[,;] ?[+-]?|[+-])\d+\.\d{{3}}"))
        .expect("it is fixed")
});
/// Base64 or hexadecimal, which may wrap anything.
static ENCODED: LazyLock<Regex> = LazyLock::new(|| Regex::new("[A-Za-z0-9+/]{64}").expect("it is fixed"));

/// What a file says of where it was taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Location {
    /// Nothing, or it is no picture or video.
    Absent,
    /// Some of its metadata cannot be read.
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

/// Looks through all the metadata of a picture or video.
pub fn location(file: &[u8]) -> Location {
    guarded(|| in_file(file, APPENDED_FILES_MAX).unwrap_or_else(|| in_other_format(file)))
        .unwrap_or(Location::Unknown)
}

/// Whether `file` is a picture or video that says, or may say, where it was taken.
pub fn holds_location(file: &[u8]) -> bool {
    location(file) != Location::Absent
}

/// A JPEG, PNG, WebP, GIF, HEIF, AVIF, MP4 or QuickTime file with all its pixels and sound, and no metadata.
pub fn without_metadata(file: &[u8]) -> Result<Vec<u8>, PhotoError> {
    let bare = Metadata::of(file).ok_or(PhotoError::Format)?.removed_from(file);
    bare.filter(|bare| !holds_location(bare)).ok_or(PhotoError::Damaged)
}

fn in_file(file: &[u8], files_left: usize) -> Option<Location> {
    let metadata = Metadata::of(file)?;
    let in_pieces = metadata.pieces.iter().map(|piece| match piece.content {
        Content::Exif(exif) => in_exif(exif).max(search(exif)),
        Content::Text(ref text) => in_text(text),
        Content::Appended(rest) => {
            let next = &rest[rest.iter().position(|&byte| byte != 0).unwrap_or(0)..];
            let as_file = |files_left| in_file(rest, files_left).or_else(|| in_file(next, files_left));
            files_left.checked_sub(1).and_then(as_file).unwrap_or_else(|| in_opaque(rest))
        }
        Content::Opaque(bytes) => in_opaque(bytes),
        Content::Place => Location::Present,
        Content::Placeless => Location::Absent,
    });
    Some(in_pieces.fold(if metadata.is_complete { Location::Absent } else { in_opaque(file) }, Location::max))
}

fn in_other_format(file: &[u8]) -> Location {
    let Some(kind) = infer::get(file) else { return Location::Absent };
    match (kind.matcher_type(), kind.extension()) {
        // A TIFF, like a camera's raw file, is one piece of Exif data.
        (_, "tif") => in_exif(file).max(search(file)),
        // These have nowhere to keep it.
        (_, "bmp" | "ico") => Location::Absent,
        (_, "jxl") if file[0] == 0xff => Location::Absent,
        (infer::MatcherType::Image | infer::MatcherType::Video, _) => in_opaque(file),
        _ => Location::Absent,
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

fn in_exif(exif: &[u8]) -> Location {
    // One damaged field must not hide the position beside it.
    let mut without_position = Location::Absent;
    let read = Reader::new().continue_on_error(true).read_raw(exif.to_vec());
    let Ok(exif) =
        read.or_else(|error| error.distill_partial_result(|_| without_position = Location::Unknown))
    else {
        return Location::Unknown;
    };
    let is_place = |field: &exif::Field| match field.tag {
        Tag::GPSLatitude | Tag::GPSLongitude | Tag::GPSDestLatitude | Tag::GPSDestLongitude => {
            // A phone with no fix writes zeros.
            !matches!(&field.value, Value::Rational(parts) if parts.iter().all(|part| part.num == 0))
        }
        tag => tag == Tag::GPSAreaInformation || MAP_TAGS.contains(&tag.number()),
    };
    if exif.fields().any(is_place) { Location::Present } else { without_position }
}
