//! Photos for the field, and previews. Only a sender decodes pixels.

use std::io::Cursor;

use image::imageops::FilterType;
use image::{DynamicImage, ImageDecoder, ImageError, ImageFormat, ImageReader, Limits, Rgb, RgbImage};
use mozjpeg_rs::{Encoder, QuantTableIdx, Subsampling};

use crate::{guard::guarded, jpeg};

/// The long side of a photo. At this size 8-point print on a whole page can still be read.
pub const PHOTO_PIXELS: u32 = 1280;
/// The first of these that fits [`PHOTO_BYTES_WANTED`] is taken, or else the last.
const PHOTO_STEPS: [(u32, u8); 3] = [(PHOTO_PIXELS, 55), (PHOTO_PIXELS, 45), (PHOTO_PIXELS, 35)];
/// Lepton takes this to about 65 kB.
const PHOTO_BYTES_WANTED: usize = 80_000;

const PREVIEW_STEPS: [(u32, u8); 5] = [(160, 30), (128, 30), (112, 30), (96, 30), (96, 15)];
const PREVIEW_BYTES_WANTED: usize = 1100;
/// The largest preview that a reader accepts.
pub const PREVIEW_BYTES_MAX: usize = 2048;
const PREVIEW_PIXELS_MAX: usize = 256;

/// The largest file that the commands and the page read in order to make a photo.
pub const PHOTO_FILE_BYTES_MAX: usize = 100 << 20;
/// Enough for 160 megapixels.
const DECODED_BYTES_MAX: u64 = 512 << 20;

/// Why a file cannot be made into a photo.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum PhotoError {
    /// It is of another format, such as HEIC.
    #[error("only JPEG, PNG and WebP pictures can be scaled")]
    Format,
    /// It cannot be decoded.
    #[error("the picture is damaged or cut short")]
    Damaged,
    /// Decoding it would take over 512 MiB.
    #[error("the picture has too many pixels to be scaled")]
    TooLarge,
}

/// Makes a JPEG for the field: upright, at most [`PHOTO_PIXELS`] on its long side, and with no metadata.
pub fn photo(file: &[u8]) -> Result<Vec<u8>, PhotoError> {
    // A GIF would stop moving.
    if matches!(image::guess_format(file), Ok(ImageFormat::Gif)) {
        return Err(PhotoError::Format);
    }
    scaled(file, &PHOTO_STEPS, PHOTO_BYTES_WANTED)
}

/// A JPEG of about 1 kB by which a picture can be recognised, if it is a JPEG, PNG, WebP or GIF.
pub fn preview(file: &[u8]) -> Option<Vec<u8>> {
    scaled(file, &PREVIEW_STEPS, PREVIEW_BYTES_WANTED).ok().filter(|preview| is_preview(preview))
}

/// Whether a stranger's preview is a JPEG that is small in bytes and in pixels, and so cheap for a browser to show.
pub fn is_preview(preview: &[u8]) -> bool {
    let Some(mut rest) = preview.strip_prefix(&jpeg::START) else { return false };
    let is_small = |sides: [usize; 2]| sides.iter().all(|side| (1..=PREVIEW_PIXELS_MAX).contains(side));
    let mut has_size = false;
    while let Some((marker, contents)) = jpeg::take_segment(&mut rest) {
        match marker {
            0xc0 if jpeg::frame_size(marker, contents).is_some_and(is_small) => has_size = true,
            jpeg::SCAN => return has_size && preview.len() <= PREVIEW_BYTES_MAX,
            // JFIF's header, and the two kinds of table.
            0xe0 | 0xdb | 0xc4 => {}
            _ => break,
        }
    }
    false
}

/// Encodes a picture at the first of `steps`, each a long side and a quality, that gives at most `bytes`.
fn scaled(file: &[u8], steps: &[(u32, u8)], bytes: usize) -> Result<Vec<u8>, PhotoError> {
    let work = || {
        let (picture, mut encoded) = (upright(file, 2 * steps[0].0)?, Vec::new());
        let mut pixels = RgbImage::default();
        for &(side, quality) in steps {
            if pixels.width().max(pixels.height()) != side {
                pixels = on_white(&picture, side);
            }
            let encoder = Encoder::baseline_optimized().quality(quality).force_baseline(true);
            let encoder = encoder.quant_tables(QuantTableIdx::Robidoux).subsampling(Subsampling::S420);
            encoded =
                encoder.encode_rgb(&pixels, pixels.width(), pixels.height()).or(Err(PhotoError::Damaged))?;
            if encoded.len() <= bytes {
                break;
            }
        }
        Ok(encoded)
    };
    guarded(work).unwrap_or(Err(PhotoError::Damaged))
}

/// Decodes a picture, and shrinks it cheaply to at most `side`.
fn upright(file: &[u8], side: u32) -> Result<DynamicImage, PhotoError> {
    let format = match image::guess_format(file) {
        Ok(ImageFormat::Jpeg) if jpeg::is_cut_short(file) => return Err(PhotoError::Damaged),
        Ok(format @ (ImageFormat::Gif | ImageFormat::Jpeg | ImageFormat::Png | ImageFormat::WebP)) => format,
        _ => return Err(PhotoError::Format),
    };
    let decode = || {
        let mut limits = Limits::default();
        limits.max_alloc = Some(DECODED_BYTES_MAX);
        let mut reader = ImageReader::with_format(Cursor::new(file), format);
        reader.limits(limits.clone());
        let mut decoder = reader.into_decoder()?;
        limits.reserve(decoder.total_bytes())?;
        let orientation = decoder.orientation()?;
        let mut picture = DynamicImage::from_decoder(decoder)?;
        if picture.width().max(picture.height()) > side {
            picture = picture.thumbnail(side, side);
        }
        picture.apply_orientation(orientation);
        Ok(picture)
    };
    decode().map_err(|error| match error {
        ImageError::Limits(_) => PhotoError::TooLarge,
        _ => PhotoError::Damaged,
    })
}

/// The picture at no more than `side`. JPEG has no transparency, and dark print on nothing must stay legible.
fn on_white(picture: &DynamicImage, side: u32) -> RgbImage {
    let side = side.min(picture.width().max(picture.height()));
    let pixels = picture.resize(side, side, FilterType::Lanczos3).into_rgba8();
    RgbImage::from_fn(pixels.width(), pixels.height(), |x, y| {
        let [red, green, blue, alpha] = pixels.get_pixel(x, y).0.map(u16::from);
        Rgb([red, green, blue].map(|value| (255 - (255 - value) * alpha / 255) as u8))
    })
}
