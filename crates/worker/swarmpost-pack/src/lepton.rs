//! Lepton, with the limits that its decoder lacks: it allocates and works as much as a file's header tells it to.

use std::collections::HashMap;
use std::io::{Cursor, Read};
use std::ops::Range;
use std::sync::{Mutex, OnceLock};

use flate2::bufread::ZlibDecoder;
use lepton_jpeg::{EnabledFeatures, SingleThreadPool, decode_lepton, encode_lepton};

use crate::{guard::guarded, jpeg};

/// A larger picture goes as it is. Each pixel takes up to 6 bytes of memory, or 12 if there are several scans.
const PIXELS_MAX: usize = 26_000_000;
/// Only a nearly blank picture has more for each packed byte.
const PIXELS_PER_BYTE_MAX: usize = 256;
/// A progressive file has about 10, and each is a pass over the picture.
const SCANS_MAX: usize = 16;
pub(crate) const FIXED_HEADER_BYTES: usize = 28;

/// Pictures by their packed bytes, once [`crate::testing::remember_pictures`] has been called.
pub(crate) static REMEMBERED: OnceLock<Mutex<HashMap<Vec<u8>, Vec<u8>>>> = OnceLock::new();

fn features() -> EnabledFeatures {
    EnabledFeatures { max_partitions: 1, ..EnabledFeatures::compat_lepton_vector_write() }
}

pub(crate) fn pack(file: &[u8]) -> Option<Vec<u8>> {
    let mut segments = file.strip_prefix(&jpeg::START)?;
    let [width, height] = std::iter::from_fn(|| jpeg::take_segment(&mut segments))
        .find_map(|(marker, contents)| jpeg::frame_size(marker, contents))?;
    if width * height > PIXELS_MAX {
        return None;
    }
    let mut packed = Cursor::new(Vec::new());
    guarded(|| encode_lepton(&mut Cursor::new(file), &mut packed, &features(), &SingleThreadPool {}))?
        .ok()?;
    let mut packed = packed.into_inner();
    // Here the library writes the commit that it was built in, which would tell builds apart and change parts' keys.
    packed.get_mut(16..20)?.fill(0);
    Some(packed)
}

pub(crate) fn unpack(packed: &[u8], bytes: usize) -> Option<Vec<u8>> {
    let Some(remembered) = REMEMBERED.get() else { return decode(packed, bytes) };
    let mut remembered = remembered.lock().ok()?;
    if !remembered.contains_key(packed) {
        remembered.insert(packed.to_vec(), decode(packed, bytes)?);
    }
    remembered.get(packed).cloned()
}

fn decode(mut packed: &[u8], bytes: usize) -> Option<Vec<u8>> {
    check_header(packed, bytes)?;
    let mut file = Cursor::new(vec![0; bytes].into_boxed_slice());
    guarded(|| decode_lepton(&mut packed, &mut file, &features(), &SingleThreadPool {}))?.ok()?;
    (file.position() == bytes as u64).then(|| file.into_inner().into())
}

/// Puts `other` bytes in a packed file, and says where: within its header's length but past the end of its zlib stream,
/// where decoders do not look.
pub(crate) fn enclose(packed: &[u8], other: &[u8]) -> Option<(Vec<u8>, Range<usize>)> {
    let (fixed, mut rest) = packed.split_at_checked(FIXED_HEADER_BYTES - 4)?;
    let header_bytes = take_length(&mut rest)?;
    let (header, picture) = rest.split_last_chunk::<4>()?.0.split_at_checked(header_bytes)?;
    let [header_length, file_length] =
        [header_bytes, packed.len()].map(|bytes| ((bytes + other.len()) as u32).to_le_bytes());
    let start = FIXED_HEADER_BYTES + header_bytes;
    Some(([fixed, &header_length, header, other, picture, &file_length].concat(), start..start + other.len()))
}

/// The length that a packed file claims to unpack to.
pub(crate) fn unpacked_bytes(packed: &[u8]) -> Option<usize> {
    take_length(&mut packed.get(20..)?)
}

/// Fails unless every length in the header is backed by bytes, and the work is within the limits.
fn check_header(packed: &[u8], bytes: usize) -> Option<()> {
    let (fixed, rest) = packed.split_at_checked(FIXED_HEADER_BYTES)?;
    let sizes = &mut &fixed[20..];
    let (file_bytes, header_bytes) = (take_length(sizes)?, take_length(sizes)?);
    let (mut header, limit) = (Vec::new(), bytes + 4096);
    ZlibDecoder::new(rest.get(..header_bytes)?).take(limit as u64).read_to_end(&mut header).ok()?;
    (file_bytes == bytes && header.len() < limit).then_some(())?;

    let fields = &mut header.strip_prefix(b"HDR")?;
    let length = take_length(fields)?;
    check_segments(fields.split_off(..length)?, packed.len())?;
    let mut partitions = 0;
    while !fields.is_empty() {
        let length = match fields.split_off(..3)? {
            b"P0D" => 1,
            b"HH\x01" => {
                partitions += 1;
                16
            }
            b"CRS" => take_length(fields)?.checked_mul(4)?,
            b"FRS" | b"GRB" => take_length(fields)?,
            // That includes a file which is cut short. It goes as it is.
            _ => return None,
        };
        fields.split_off(..length)?;
    }
    (partitions == 1).then_some(())
}

fn check_segments(mut segments: &[u8], packed_bytes: usize) -> Option<()> {
    let (mut pixels, mut scans) = (0usize, 0);
    while !segments.is_empty() && !segments.starts_with(&jpeg::END) {
        let (marker, contents) = jpeg::take_segment(&mut segments)?;
        scans += usize::from(marker == jpeg::SCAN);
        if let Some([width, height]) = jpeg::frame_size(marker, contents) {
            // A picture is coded in blocks, however thin it is.
            pixels = pixels.max(width.next_multiple_of(16).checked_mul(height.next_multiple_of(16))?);
        }
    }
    let pixels_max = if scans > 1 { PIXELS_MAX / 2 } else { PIXELS_MAX };
    (pixels <= pixels_max.min(packed_bytes.saturating_mul(PIXELS_PER_BYTE_MAX)) && scans <= SCANS_MAX)
        .then_some(())
}

fn take_length(bytes: &mut &[u8]) -> Option<usize> {
    Some(u32::from_le_bytes(bytes.split_off(..4)?.try_into().ok()?) as usize)
}
