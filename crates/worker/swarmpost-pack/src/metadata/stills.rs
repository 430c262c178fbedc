//! What JPEG, PNG, WebP and GIF need in order to be shown. Each walk fails where it loses its way.

use std::io::Read;

use flate2::bufread::ZlibDecoder;

use super::{Content, Metadata, orientation_alone, take_number};
use crate::jpeg;

/// All of a PNG's compressed text together. A longer one may be a bomb.
const INFLATED_BYTES_MAX: usize = 8 << 20;

const EXIF: &[u8] = b"Exif\0\0";
const XMP: &[u8] = b"http://ns.adobe.com/xap/1.0/\0";

pub(super) fn jpeg<'a>(file: &'a [u8], found: &mut Metadata<'a>) -> Option<()> {
    let mut rest = file.strip_prefix(&jpeg::START)?;
    while !rest.is_empty() {
        // Any marker may have 0xff before it as filling.
        while rest.starts_with(&[0xff, 0xff]) {
            rest = &rest[1..];
        }
        let start = file.len() - rest.len();
        if rest.starts_with(&jpeg::END) {
            return appended(file, start + jpeg::END.len(), found);
        }
        let (marker, contents) = jpeg::take_segment(&mut rest)?;
        let at = start..file.len() - rest.len();
        let is = |name: &[u8]| contents.starts_with(name);
        match marker {
            jpeg::SCAN => rest = jpeg::after_scan(rest),
            // Frames, and the tables that they are coded with.
            0xc0..=0xcf | 0xdb..=0xdf => {}
            0xe0 if is(b"JFIF\0") && contents.len() == 14 => {}
            // How the two fields of a Motion JPEG's frame are laid out.
            0xe0 if is(b"AVI1") && contents.len() <= 14 => {}
            0xe1 if is(b"\0\0\0\0mjpg") && contents.len() == 40 => {}
            0xe2 if is(b"ICC_PROFILE\0") => {}
            0xee if is(b"Adobe") && contents.len() == 12 => {}
            0xe1 if is(EXIF) => {
                let exif = &contents[EXIF.len()..];
                found.replace(
                    at,
                    Content::Exif(exif),
                    orientation_alone(exif).map(jpeg_exif).unwrap_or_default(),
                )?;
            }
            0xe1 if is(XMP) => found.add(at, Content::Text(contents.into()))?,
            0xfe => found.add(at, Content::Text(contents.into()))?,
            // The list of the pictures that follow, each of which is looked at in its turn.
            0xe2 if is(b"MPF\0") => found.add(at, Content::Placeless)?,
            0xed if is_empty_iptc(contents) => found.add(at, Content::Placeless)?,
            _ => found.add(at, Content::Opaque(contents))?,
        }
    }
    Some(())
}

pub(super) fn jpeg_exif(exif: Vec<u8>) -> Vec<u8> {
    let length = (2 + EXIF.len() + exif.len()) as u16;
    [&[0xff, 0xe1][..], &length.to_be_bytes(), EXIF, &exif].concat()
}

pub(super) fn png_exif(exif: Vec<u8>) -> Vec<u8> {
    let named = [&b"eXIf"[..], &exif].concat();
    [&(exif.len() as u32).to_be_bytes()[..], &named, &crc32fast::hash(&named).to_be_bytes()].concat()
}

pub(super) fn webp_exif(exif: Vec<u8>) -> Vec<u8> {
    [&b"EXIF"[..], &(exif.len() as u32).to_le_bytes(), &exif].concat()
}

/// Apple's programs add an empty caption, and its digest, to each picture that they export.
fn is_empty_iptc(contents: &[u8]) -> bool {
    let empty = b"Photoshop 3.0\08BIM\x04\x04\0\0\0\0\0\08BIM\x04\x25\0\0\0\0\0\x10";
    contents.strip_prefix(empty).is_some_and(|digest| digest.len() == 16)
}

pub(super) fn png<'a>(file: &'a [u8], found: &mut Metadata<'a>) -> Option<()> {
    let mut rest = file.get(8..)?;
    let inflate = |packed: &[u8], total: &mut usize| {
        let mut text = Vec::new();
        let outcome =
            ZlibDecoder::new(packed).take((INFLATED_BYTES_MAX - *total) as u64).read_to_end(&mut text);
        *total += text.len();
        (outcome.is_ok() && *total < INFLATED_BYTES_MAX).then_some(text)
    };
    loop {
        let start = file.len() - rest.len();
        let length = take_number(&mut rest, 4)?;
        let (name, contents, _checksum) =
            (rest.split_off(..4)?, rest.split_off(..length)?, rest.split_off(..4)?);
        let at = start..file.len() - rest.len();
        match name {
            b"IEND" if length == 0 => return appended(file, at.end, found),
            b"IHDR" | b"PLTE" | b"IDAT" | b"tRNS" | b"bKGD" | b"sBIT" | b"pHYs" | b"CgBI" => {}
            b"gAMA" | b"cHRM" | b"sRGB" | b"iCCP" | b"cICP" | b"mDCV" | b"cLLI" => {}
            b"acTL" | b"fcTL" | b"fdAT" => {}
            b"tIME" | b"iDOT" | b"hIST" => found.add(at, Content::Placeless)?,
            b"eXIf" => {
                let exif = contents.strip_prefix(EXIF).unwrap_or(contents);
                found.replace(
                    at,
                    Content::Exif(exif),
                    orientation_alone(exif).map(png_exif).unwrap_or_default(),
                )?;
            }
            b"tEXt" => found.add(at, Content::Text(contents.into()))?,
            b"zTXt" | b"iTXt" => {
                let text = png_text(name == b"iTXt", contents, &mut |packed| {
                    inflate(packed, &mut found.inflated_bytes)
                });
                found.add(at, text.map_or(Content::Opaque(contents), |text| Content::Text(text.into())))?;
            }
            _ => found.add(at, Content::Opaque(contents))?,
        }
    }
}

/// A chunk's keyword and its text, which may be compressed.
fn png_text(
    is_international: bool,
    contents: &[u8],
    inflate: &mut impl FnMut(&[u8]) -> Option<Vec<u8>>,
) -> Option<Vec<u8>> {
    let (keyword, rest) = contents.split_at(memchr::memchr(0, contents)? + 1);
    let packed = match (is_international, rest) {
        (true, [0, ..]) => return Some(contents.to_vec()),
        // A language and the keyword in it come first.
        (true, [_, _, rest @ ..]) => rest.splitn(3, |&byte| byte == 0).nth(2)?,
        _ => rest.get(1..)?,
    };
    Some([keyword, &inflate(packed)?].concat())
}

pub(super) fn webp<'a>(file: &'a [u8], found: &mut Metadata<'a>) -> Option<()> {
    let length = |bytes: &[u8]| Some(u32::from_le_bytes(*bytes.first_chunk()?) as usize);
    let end = length(file.get(4..)?)?.checked_add(8)?;
    let mut rest = file.get(12..end)?;
    while !rest.is_empty() {
        let start = end - rest.len();
        let (name, bytes) = (rest.split_off(..4)?, length(rest.split_off(..4)?)?);
        let contents = rest.split_off(..bytes)?;
        rest = rest.get(bytes % 2..).unwrap_or_default();
        let at = start..end - rest.len();
        match name {
            b"VP8 " | b"VP8L" | b"VP8X" | b"ALPH" | b"ANIM" | b"ANMF" | b"ICCP" => {}
            b"EXIF" => {
                let exif = contents.strip_prefix(EXIF).unwrap_or(contents);
                found.replace(
                    at,
                    Content::Exif(exif),
                    orientation_alone(exif).map(webp_exif).unwrap_or_default(),
                )?;
            }
            b"XMP " => found.add(at, Content::Text(contents.into()))?,
            _ => found.add(at, Content::Opaque(contents))?,
        }
    }
    appended(file, end, found)
}

pub(super) fn mend_webp_header(file: &mut [u8], has_exif: bool) {
    const HAS_EXIF: u8 = 8;
    const HAS_XMP: u8 = 4;
    let length = file.len() as u32 - 8;
    file[4..8].copy_from_slice(&length.to_le_bytes());
    if let Some([b'V', b'P', b'8', b'X', _, _, _, _, flags]) = file.get_mut(12..21) {
        *flags = *flags & !(HAS_XMP | HAS_EXIF) | if has_exif { HAS_EXIF } else { 0 };
    }
}

pub(super) fn gif<'a>(file: &'a [u8], found: &mut Metadata<'a>) -> Option<()> {
    let skip_palette = |rest: &mut &[u8], flags: u8| {
        rest.split_off(..if flags < 0x80 { 0 } else { 6 << (flags & 7) }).map(drop)
    };
    let mut rest = file;
    let header = rest.split_off(..13)?;
    skip_palette(&mut rest, header[10])?;
    loop {
        let start = file.len() - rest.len();
        let label = match rest.split_off_first()? {
            b';' => return appended(file, start + 1, found),
            b',' => {
                let flags = rest.split_off(..9)?[8];
                skip_palette(&mut rest, flags)?;
                rest.split_off_first().map(|_| None)?
            }
            b'!' => Some(*rest.split_off_first()?),
            _ => return None,
        };
        let blocks = rest;
        while let bytes @ 1.. = take_number(&mut rest, 1)? {
            rest.split_off(..bytes)?;
        }
        let (at, contents) = (start..file.len() - rest.len(), &blocks[..blocks.len() - rest.len()]);
        match label {
            // A frame, its timing, and how often they all repeat.
            None | Some(0xf9) => {}
            Some(0xff) if contents.starts_with(b"\x0bNETSCAPE2.0") && contents.len() == 17 => {}
            Some(0xfe) if contents.len() <= 257 => found.add(at, Content::Text(contents.into()))?,
            _ => found.add(at, Content::Opaque(contents))?,
        }
    }
}

fn appended<'a>(file: &'a [u8], end: usize, found: &mut Metadata<'a>) -> Option<()> {
    found.add(end..file.len(), Content::Appended(file.get(end..)?))
}
