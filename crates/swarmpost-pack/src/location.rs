//! Whether a picture says where it was taken.

use std::io::Cursor;

use exif::{Reader, Tag, Value};

use crate::guard::guarded;

/// How XMP names a position, in the standard's form and in drones'.
const XMP_NAMES: [&str; 2] = [":GPSLatitude", ":GpsLatitude"];

/// Whether `file` is a JPEG, PNG, WebP, HEIF, AVIF or TIFF picture with a position in its Exif or XMP data.
pub fn holds_location(file: &[u8]) -> bool {
    let is_picture = image::guess_format(file).is_ok() || file.get(4..8) == Some(b"ftyp");
    is_picture
        && (guarded(|| is_in_exif(file)) == Some(true)
            || XMP_NAMES.iter().any(|name| memchr::memmem::find(file, name.as_bytes()).is_some()))
}

fn is_in_exif(file: &[u8]) -> bool {
    // One damaged field must not hide the position beside it.
    let read = Reader::new().continue_on_error(true).read_from_container(&mut Cursor::new(file));
    let Ok(exif) = read.or_else(|error| error.distill_partial_result(drop)) else { return false };
    let mut position =
        exif.fields().filter(|field| matches!(field.tag, Tag::GPSLatitude | Tag::GPSLongitude));
    // A phone with no fix writes zeros.
    position.any(
        |field| !matches!(&field.value, Value::Rational(parts) if parts.iter().all(|part| part.num == 0)),
    )
}
