//! Pictures for tests, here and in other crates.

use std::io::Read;

use flate2::{Compression, bufread};
use image::{Rgb, RgbImage, codecs::jpeg::JpegEncoder};

use crate::Codec;
use crate::lepton::FIXED_HEADER_BYTES;

/// Has this process unpack each picture only once, and keep it for good. That saves a tenth of a second for each repeat.
/// It is off because a device meets few, and is for a load test in which hundreds share a core. See journal/decisions/storage/waking.md.
pub fn remember_pictures() {
    crate::lepton::REMEMBERED.get_or_init(Default::default);
}

/// A grainy JPEG whose top left quarter is red, and whose rest is blue.
pub fn picture(width: u32, height: u32) -> Vec<u8> {
    let pixels = RgbImage::from_fn(width, height, |x, y| {
        let grain = ((x * 7919 + y * 104_729).wrapping_pow(3) >> 9) as u8 / 8;
        let wave = (60.0 + 50.0 * (x as f32 / 31.0).sin() * (y as f32 / 47.0).cos()) as u8 + grain;
        Rgb(if x < width / 2 && y < height / 2 { [220, wave, grain] } else { [grain, wave, 220] })
    });
    let mut file = Vec::new();
    JpegEncoder::new_with_quality(&mut file, 85).encode_image(&pixels).expect("it is a picture");
    file
}

/// Adds Exif data, as a phone held upright writes it: the picture must be turned right, and was taken at `latitude`.
pub fn from_phone(picture: &[u8], latitude: u8) -> Vec<u8> {
    let orientation_and_pointer =
        b"\0\x02\x01\x12\0\x03\0\0\0\x01\0\x06\0\0\x88\x25\0\x04\0\0\0\x01\0\0\0\x26\0\0\0\0";
    let position = b"\0\x01\0\x02\0\x05\0\0\0\x03\0\0\0\x38\0\0\0\0";
    let degrees = [u32::from(latitude), 1, 0, 1, 0, 1].map(u32::to_be_bytes).concat();
    let exif = [b"Exif\0\0MM\0\x2a\0\0\0\x08", &orientation_and_pointer[..], position, &degrees].concat();
    [b"\xff\xd8\xff\xe1", &(exif.len() as u16 + 2).to_be_bytes()[..], &exif, &picture[2..]].concat()
}

/// A sample that is kept packed.
pub fn gunzipped(sample: &[u8]) -> Vec<u8> {
    let mut file = Vec::new();
    bufread::GzDecoder::new(sample).read_to_end(&mut file).expect("it is a sample");
    file
}

/// A Lepton file's fixed header, the header that it holds compressed, and its picture.
pub fn lepton_pieces(picture: &[u8]) -> [Vec<u8>; 3] {
    let packed = Codec::Lepton.pack(picture).expect("it is a JPEG");
    let (fixed, rest) = packed.split_at(FIXED_HEADER_BYTES);
    let (mut decoder, mut header) = (bufread::ZlibDecoder::new(rest), Vec::new());
    decoder.read_to_end(&mut header).expect("it was just made");
    let rest = decoder.into_inner();
    [fixed[..FIXED_HEADER_BYTES - 4].to_vec(), header, rest[..rest.len() - 4].to_vec()]
}

/// Joins such pieces with the right lengths and checksum, as a hostile sender would.
pub fn lepton_from([fixed, header, picture]: &[Vec<u8>; 3]) -> Vec<u8> {
    let mut compressed = Vec::new();
    bufread::ZlibEncoder::new(&header[..], Compression::fast())
        .read_to_end(&mut compressed)
        .expect("it is in memory");
    let start = [fixed, &(compressed.len() as u32).to_le_bytes()[..], &compressed, picture].concat();
    [&start[..], &(start.len() as u32 + 4).to_le_bytes()].concat()
}
