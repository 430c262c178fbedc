//! Decoding a picture within a bound on memory, and scaling it.

use std::io::Cursor;

use image::imageops::FilterType;
use image::{DynamicImage, ImageDecoder, ImageError, ImageFormat, ImageReader, Limits, Rgb, RgbImage};
use moxcms::{ColorProfile, DataColorSpace, Layout, TransformOptions};

use crate::jpeg;

use crate::metadata::Metadata;

/// Enough for a camera's JPEG of 160 megapixels, or a progressive one of 55.
const DECODED_BYTES_MAX: u64 = 512 << 20;
const PNG_EXTRA_BYTES_MAX: u64 = 8 << 20;
/// Two copies of the result, and the JPEG encoder's planes and coefficients.
const ENCODER_PIXEL_BYTES: f64 = 40.0;

/// Why a file cannot be made into a photo, or lose its metadata.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum PhotoError {
    /// It is of another format, such as TIFF.
    #[error(
        "only JPEG, PNG and WebP pictures can be scaled, and only those, GIF, HEIC, AVIF, MP4 and MOV can lose their metadata"
    )]
    Format,
    /// It cannot be decoded.
    #[error("the picture is damaged or cut short")]
    Damaged,
    /// Decoding it would take over 512 MiB.
    #[error("the picture has too many pixels to be scaled")]
    TooLarge,
}

pub(crate) struct Decoded {
    /// Upright.
    pub picture: DynamicImage,
    /// Whether it is in sRGB. Otherwise it has a colour profile that cannot be applied.
    pub has_true_colours: bool,
}

/// Decodes a picture, and shrinks it cheaply to twice the long side that `side` gives for its size.
///
/// It gives `None` if the picture could be decoded, but not also scaled to that side, within the bound.
pub(crate) fn decode(file: &[u8], side: impl Fn((u32, u32)) -> u32) -> Result<Option<Decoded>, PhotoError> {
    // Decoders allocate this much for each pixel beside their result, whatever limit they are given.
    let (format, hidden_bytes) = match image::guess_format(file) {
        Ok(ImageFormat::Jpeg) if jpeg::is_cut_short(file) => return Err(PhotoError::Damaged),
        Ok(format @ ImageFormat::Jpeg) if !jpeg::has_one_scan(file) => (format, 6),
        Ok(format @ (ImageFormat::Jpeg | ImageFormat::Png)) => (format, 0),
        Ok(ImageFormat::WebP) if !has_its_metadata(file) => return Err(PhotoError::Damaged),
        Ok(format @ (ImageFormat::Gif | ImageFormat::WebP)) => (format, 8),
        _ => return Err(PhotoError::Format),
    };
    let decode = || {
        let mut limits = Limits::default();
        limits.max_alloc = Some(DECODED_BYTES_MAX);
        let mut reader = ImageReader::with_format(Cursor::new(file), format);
        reader.limits(if format == ImageFormat::Png { png_limits() } else { limits.clone() });
        let mut decoder = reader.into_decoder()?;
        let (width, height) = decoder.dimensions();
        limits.reserve(decoder.total_bytes())?;
        limits.reserve(u64::from(width) * u64::from(height) * hidden_bytes)?;
        let side = side((width, height));
        if scaling_bytes((width, height), decoder.color_type().bytes_per_pixel(), side) > DECODED_BYTES_MAX {
            return Ok(None);
        }
        let orientation = Metadata::of(file).and_then(|metadata| metadata.orientation());
        let (orientation, profile) = (orientation.unwrap_or(decoder.orientation()?), decoder.icc_profile()?);
        let (mut picture, rough_side) = (DynamicImage::from_decoder(decoder)?, side.saturating_mul(2));
        if width.max(height) > rough_side {
            picture = picture.thumbnail(rough_side, rough_side);
        }
        picture.apply_orientation(orientation);
        Ok(Some(match profile.map(|profile| in_srgb(&picture, &profile)) {
            Some(Some(picture)) => Decoded { picture, has_true_colours: true },
            converted => Decoded { picture, has_true_colours: converted.is_none() },
        }))
    };
    decode().map_err(|error| match error {
        ImageError::Limits(_) => PhotoError::TooLarge,
        _ => PhotoError::Damaged,
    })
}

/// What a PNG's decoder may take beside the picture. Its colour profile is compressed, and is copied more than once.
pub(crate) fn png_limits() -> Limits {
    let mut limits = Limits::default();
    limits.max_alloc = Some(PNG_EXTRA_BYTES_MAX);
    limits
}

/// The decoder sets aside whatever length a WebP claims for these, and ignores the limit that `image` was given.
fn has_its_metadata(file: &[u8]) -> bool {
    image_webp::WebPDecoder::new(Cursor::new(file)).is_ok_and(|mut webp| {
        webp.set_memory_limit(file.len());
        webp.exif_metadata().is_ok() && webp.icc_profile().is_ok()
    })
}

/// The most that is held at once, from shrinking a decoded picture to encoding it at a long side of `side`.
fn scaling_bytes((width, height): (u32, u32), pixel_bytes: u8, side: u32) -> u64 {
    let (whole, pixel_bytes) = (f64::from(width) * f64::from(height), f64::from(pixel_bytes));
    let scale = |times: f64| (times * f64::from(side) / f64::from(width.max(height))).min(1.0);
    let (rough, result) = (whole * scale(2.0).powi(2), whole * scale(1.0).powi(2));
    let shrinking = (whole + rough) * pixel_bytes;
    let colouring = rough * (pixel_bytes + 8.0);
    // Between its two passes, `resize` keeps four floats for each pixel.
    let resizing = (rough + result) * pixel_bytes.max(4.0) + (rough * result).sqrt() * 16.0;
    let encoding = rough * pixel_bytes.max(4.0) + result * ENCODER_PIXEL_BYTES;
    shrinking.max(colouring).max(resizing).max(encoding) as u64
}

/// Phones take pictures in a wider space, which look dull once they have lost their profile.
fn in_srgb(picture: &DynamicImage, profile: &[u8]) -> Option<DynamicImage> {
    let profile = ColorProfile::new_from_slice(profile).ok()?;
    let (source, layout) = match profile.color_space {
        DataColorSpace::Rgb => (picture.to_rgba8().into_raw(), Layout::Rgba),
        DataColorSpace::Gray => (picture.to_luma_alpha8().into_raw(), Layout::GrayAlpha),
        _ => return None,
    };
    let (srgb, mut converted) =
        (ColorProfile::new_srgb(), image::RgbaImage::new(picture.width(), picture.height()));
    let transform = profile.create_transform_8bit(layout, &srgb, Layout::Rgba, TransformOptions::default());
    transform.ok()?.transform(&source, &mut converted).ok().map(|()| converted.into())
}

/// The picture at no more than `side`.
pub(crate) fn scaled(picture: &DynamicImage, side: u32) -> image::RgbaImage {
    let side = side.min(picture.width().max(picture.height()));
    picture.resize(side, side, FilterType::Lanczos3).into_rgba8()
}

/// JPEG has no transparency, and dark print on nothing must stay legible.
pub(crate) fn on_white(pixels: &image::RgbaImage) -> RgbImage {
    RgbImage::from_fn(pixels.width(), pixels.height(), |x, y| {
        let [red, green, blue, alpha] = pixels.get_pixel(x, y).0.map(u16::from);
        Rgb([red, green, blue].map(|value| (255 - (255 - value) * alpha / 255) as u8))
    })
}
