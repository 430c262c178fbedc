//! Whether a picture says where it was taken.

use std::io::Cursor;

use data_encoding::HEXLOWER_PERMISSIVE;
use exif::{Reader, Tag, Value};

use crate::guard::guarded;

/// How XMP names a position, in the standard's form and in drones'.
const XMP_NAMES: [&str; 2] = [":GPSLatitude", ":GpsLatitude"];

/// Whether `file` is a JPEG, PNG, WebP, HEIF, AVIF or TIFF picture with a position in its Exif or XMP data.
pub fn holds_location(file: &[u8]) -> bool {
    let is_picture = image::guess_format(file).is_ok() || file.get(4..8) == Some(b"ftyp");
    is_picture && (is_in_xmp(file) || guarded(|| is_in_exif(file) || is_in_png_text(file)) == Some(true))
}

fn is_in_xmp(bytes: &[u8]) -> bool {
    XMP_NAMES.iter().any(|name| memchr::memmem::find(bytes, name.as_bytes()).is_some())
}

fn is_in_png_text(file: &[u8]) -> bool {
    let Ok(mut reader) = png::Decoder::new(Cursor::new(file)).read_info() else { return false };
    // Text may follow the pixels. If those are damaged, what came before them still counts.
    reader.finish().ok();
    let info = reader.info();
    let plain = info.uncompressed_latin1_text.iter().map(|chunk| Ok(chunk.text.clone()));
    // One at a time, and by the call that has a limit, since any of them may be a bomb.
    let latin1 = info.compressed_latin1_text.iter().cloned();
    let latin1 = latin1.map(|mut chunk| chunk.decompress_text().and_then(|()| chunk.get_text()));
    let utf8 = info
        .utf8_text
        .iter()
        .cloned()
        .map(|mut chunk| chunk.decompress_text().and_then(|()| chunk.get_text()));
    plain
        .chain(latin1)
        .chain(utf8)
        .flatten()
        .any(|text| is_in_xmp(text.as_bytes()) || is_in_raw_profile(&text))
}

/// ImageMagick and GIMP write Exif and XMP as a name, a length, and then hexadecimal.
fn is_in_raw_profile(text: &str) -> bool {
    let digits: String = text.split_whitespace().skip(2).collect();
    let profile = HEXLOWER_PERMISSIVE.decode(digits.as_bytes()).unwrap_or_default();
    is_in_xmp(&profile) || is_in_exif(profile.strip_prefix(b"Exif\0\0").unwrap_or(&profile))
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
