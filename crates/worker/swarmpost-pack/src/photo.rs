//! A picture for the field: no metadata, no more bytes than it had, and all that it showed.

use std::io::Cursor;

use image::codecs::png::{CompressionType, FilterType, PngDecoder, PngEncoder};
use image::codecs::webp::WebPDecoder;
use image::{ImageFormat, RgbaImage};
use mozjpeg_rs::Subsampling;

use crate::guard::guarded;
use crate::pixels::{self, PhotoError};
use crate::recipe::Recipe;
use crate::without_metadata;

/// The long side of a photo. At this size 8-point print on a whole page can still be read.
pub const PHOTO_PIXELS: u32 = 1280;
/// No camera's frame or phone's screen is longer for its width.
const SHAPE_MAX: f64 = 2.4;
/// A longer picture, such as a screenshot of a whole site, is many pages, and gets the width of one.
const PAGE_WIDTH: u32 = PHOTO_PIXELS * 3 / 4;
/// The longest side that every program opens.
const LONG_SIDE_MAX: u32 = 65_500;
/// The first of these that fits [`BYTES_WANTED`] is taken, or else the last, which is what a page of print comes to.
const RECIPES: [Recipe; 3] = [Recipe::Smooth(44), Recipe::Smooth(37), Recipe::Sharp(35)];
/// For a picture of ordinary shape. Lepton takes this to about 60 kB.
const BYTES_WANTED: usize = 76_000;
/// The largest file that the commands and the page read in order to make a photo.
pub const PHOTO_FILE_BYTES_MAX: usize = 100 << 20;

/// What [`photo`] made.
#[derive(Debug, PartialEq, Eq)]
pub struct Photo {
    /// The file.
    pub bytes: Vec<u8>,
    /// How its name should end, if it was encoded anew.
    pub extension: Option<&'static str>,
}

/// Scales a picture to [`PHOTO_PIXELS`], and leaves out its metadata.
///
/// It only loses its metadata if scaling would save little, or would lose its motion or its colours, if it is too
/// long to be scaled within 512 MiB, or if it is a GIF, HEIC, AVIF or video.
pub fn photo(file: &[u8]) -> Result<Photo, PhotoError> {
    let scaled = guarded(|| scaled(file)).unwrap_or(Err(PhotoError::Damaged))?;
    // The original packs better than a file that is already lean, and a small gain is not worth any detail.
    let is_worth_it = |scaled: &Photo, bare: &[u8]| scaled.bytes.len() < bare.len() / 5 * 4;
    match (scaled, without_metadata(file)) {
        (Some(scaled), Ok(bare)) if is_worth_it(&scaled, &bare) => Ok(scaled),
        (Some(scaled), Err(_)) => Ok(scaled),
        (_, bare) => Ok(Photo { bytes: bare?, extension: None }),
    }
}

/// The picture encoded anew, unless that would lose more than detail.
fn scaled(file: &[u8]) -> Result<Option<Photo>, PhotoError> {
    let Ok(format @ (ImageFormat::Jpeg | ImageFormat::Png | ImageFormat::WebP)) = image::guess_format(file)
    else {
        return Ok(None);
    };
    if is_animated(file, format) {
        return Ok(None);
    }
    let Some(decoded) = pixels::decode(file, long_side)? else { return Ok(None) };
    let size = (decoded.picture.width(), decoded.picture.height());
    if !decoded.has_true_colours || long_side(size) > LONG_SIDE_MAX {
        return Ok(None);
    }
    let pixels = pixels::scaled(&decoded.picture, long_side(size));
    if pixels.pixels().any(|pixel| pixel.0[3] < u8::MAX) {
        return png(&pixels).map(Some);
    }
    // Screenshots and maps come as PNG, and their thin coloured lines need colour at every pixel.
    let colours = if format == ImageFormat::Png { Subsampling::S444 } else { Subsampling::S420 };
    let bytes_wanted = BYTES_WANTED * long_side(size).max(PHOTO_PIXELS) as usize / PHOTO_PIXELS as usize;
    let (pixels, mut bytes) = (pixels::on_white(&pixels), Vec::new());
    for recipe in RECIPES {
        bytes = recipe.encode(&pixels, colours)?;
        if bytes.len() <= bytes_wanted {
            break;
        }
    }
    Ok(Some(Photo { bytes, extension: Some("jpg") }))
}

fn long_side((width, height): (u32, u32)) -> u32 {
    let (long, short) = (width.max(height), width.min(height).max(1));
    let shape = f64::from(long) / f64::from(short);
    long.min(if shape > SHAPE_MAX { (shape * f64::from(PAGE_WIDTH)) as u32 } else { PHOTO_PIXELS })
}

fn is_animated(file: &[u8], format: ImageFormat) -> bool {
    match format {
        ImageFormat::Png => PngDecoder::with_limits(Cursor::new(file), pixels::png_limits())
            .and_then(|png| png.is_apng())
            .unwrap_or(false),
        ImageFormat::WebP => WebPDecoder::new(Cursor::new(file)).is_ok_and(|webp| webp.has_animation()),
        _ => false,
    }
}

fn png(pixels: &RgbaImage) -> Result<Photo, PhotoError> {
    let mut bytes = Vec::new();
    let encoder = PngEncoder::new_with_quality(&mut bytes, CompressionType::Default, FilterType::Adaptive);
    pixels.write_with_encoder(encoder).or(Err(PhotoError::Damaged))?;
    Ok(Photo { bytes, extension: Some("png") })
}
