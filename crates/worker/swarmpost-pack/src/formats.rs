//! What a file is, if it is none of the formats whose metadata can be told apart from the rest.

use file_format::{FileFormat, Kind};
use memchr::{memchr, memmem};

use crate::voice::is_matroska_sound;

/// NUT, DV, and the raw files of Sigma, Minolta, Olympus and Panasonic, which the library knows in part or not at all.
const OTHER_STARTS: [&[u8]; 8] =
    [b"nut/multimedia", b"\x1f\x07\0", b"FOVb", b"\0MRM", b"IIRO", b"IIRS", b"MMOR", b"IIU\0"];

const SVG_PROLOGUE_BYTES_MAX: usize = 4096;
/// A signature with its certificates, and no more.
pub(crate) const SIGNATURE_BYTES_MAX: usize = 32 << 10;
/// Enough to say whether it has content, and too few to reach as far into a signature that is the content.
const SIGNATURE_HEADER_BYTES_MAX: usize = 96;

pub(crate) enum Family {
    /// It is one piece of Exif data, as many cameras' raw files are.
    Tiff,
    /// A picture or video that has room for metadata.
    Picture,
    /// An SVG.
    Drawing,
    /// An archive, a package or a compressed file.
    Archive,
    /// Text, sound, a document, or a picture with nowhere to keep a place.
    Other,
    /// Nothing is known of it.
    Unknown,
}

pub(crate) fn family(file: &[u8]) -> Family {
    use FileFormat::*;
    // A table may start with the letters that some format does, but has no zero in it.
    if memchr(0, file).is_none() {
        return if is_drawing(file) { Family::Drawing } else { Family::Other };
    }
    if file.starts_with(b"II*\0") || file.starts_with(b"MM\0*") {
        return Family::Tiff;
    }
    if is_matroska_sound(file) {
        return Family::Other;
    }
    // Any of an Ogg's streams may be the video.
    let is_multiplexed = file.starts_with(b"OggS") && memmem::find_iter(file, b"OggS\0\x02").nth(1).is_some();
    if is_multiplexed || OTHER_STARTS.iter().any(|start| file.starts_with(start)) {
        return Family::Picture;
    }
    let has_packets =
        |first: usize, bytes| file[first..].iter().step_by(bytes).take(8).all(|&sync| sync == b'G');
    match FileFormat::from_bytes(file) {
        WindowsBitmap | WindowsIcon | WindowsCursor | QuiteOkImage | Farbfeld => Family::Other,
        JpegXl if file[0] == 0xff => Family::Other,
        // The library knows these by two bytes, which any file may have.
        Mpeg2TransportStream if !has_packets(0, 188) => Family::Unknown,
        BdavMpeg2TransportStream if !has_packets(4, 192) => Family::Unknown,
        AutodeskAnimator | AutodeskAnimatorPro | SiliconGraphicsImage | ArbitraryBinaryData => {
            Family::Unknown
        }
        ArchivedByRobertJung | Cpio | Gzip | UnixCompress => Family::Unknown,
        // Containers that may hold a video.
        AdvancedSystemsFormat | ExtensibleBinaryMetaLanguage | OggMultiplexedMedia | Realmedia => {
            Family::Picture
        }
        DigitalImagingAndCommunicationsInMedicine => Family::Picture,
        format if matches!(format.kind(), Kind::Image | Kind::Video) => Family::Picture,
        format if matches!(format.kind(), Kind::Archive | Kind::Compressed | Kind::Package) => {
            Family::Archive
        }
        _ => Family::Other,
    }
}

/// Sound, a font, a signature or bare pixels, whose own data is as varied as a hidden picture's.
pub(crate) fn is_dense_by_nature(file: &[u8]) -> bool {
    let is_other_sound =
        [&b"ID3"[..], b"caff", b"#!SILK", b"\x02#!SILK"].iter().any(|start| file.starts_with(start));
    is_signature(file)
        || is_other_sound
        || is_matroska_sound(file)
        || matches!(FileFormat::from_bytes(file).kind(), Kind::Audio | Kind::Font | Kind::Image)
}

/// One that is small, or that does not enclose what it signs. Lists of revoked certificates can make that any size.
fn is_signature(file: &[u8]) -> bool {
    const SIGNED_DATA: &[u8] = b"\x2a\x86\x48\x86\xf7\x0d\x01\x07\x02";
    // The content's type with nothing after it, in DER and in BER.
    const NO_CONTENT: [&[u8]; 2] = [
        b"\x30\x0b\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x07\x01",
        b"\x30\x80\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x07\x01\0\0",
    ];
    let start = &file[..file.len().min(SIGNATURE_HEADER_BYTES_MAX)];
    // A PDF fills the room that it has kept for one with zeros.
    let is_small = || file.iter().skip(SIGNATURE_BYTES_MAX).all(|&byte| byte == 0);
    memmem::find(start, SIGNED_DATA).is_some_and(|at| at < 8)
        && (NO_CONTENT.iter().any(|mark| memmem::find(start, mark).is_some()) || is_small())
}

pub(crate) fn is_markup(file: &[u8]) -> bool {
    file.strip_prefix(b"\xef\xbb\xbf").unwrap_or(file).trim_ascii_start().starts_with(b"<")
}

pub(crate) fn is_drawing(file: &[u8]) -> bool {
    let start = &file[..file.len().min(SVG_PROLOGUE_BYTES_MAX)];
    is_markup(start) && memmem::find(start, b"<svg").is_some()
}

/// EMF, WMF or SVM: the drawing commands in which office files keep logos and charts.
pub(crate) fn is_metafile(file: &[u8]) -> bool {
    let starts: [&[u8]; 3] = [b"\xd7\xcd\xc6\x9a", b"\x01\0\x09\0", b"VCLMTF"];
    file.get(40..44) == Some(b" EMF") || starts.iter().any(|start| file.starts_with(start))
}
