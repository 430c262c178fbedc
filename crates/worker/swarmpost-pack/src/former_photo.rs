//! A photo as release 0.2.0 scaled it. It is only compared with what that release sent, so it never changes.

use std::io::Cursor;

use image::imageops::FilterType;
use image::{DynamicImage, ImageDecoder, ImageReader, Rgb, RgbImage};
use mozjpeg_rs::Subsampling;

use crate::{guard::guarded, recipe::Recipe};

const SIDE: u32 = 1280;
const QUALITIES: [u8; 3] = [55, 45, 35];
const BYTES_WANTED: usize = 80_000;
const DECODED_BYTES_MAX: u64 = 512 << 20;

/// The JPEG that 0.2.0 made of a file, which [`crate::photo`] must have accepted.
pub fn former_photo(file: &[u8]) -> Option<Vec<u8>> {
    let work = || {
        let (pixels, mut encoded) = (on_white(&upright(file)?), Vec::new());
        for quality in QUALITIES {
            encoded = Recipe::Sharp(quality).encode(&pixels, Subsampling::S420).ok()?;
            if encoded.len() <= BYTES_WANTED {
                break;
            }
        }
        Some(encoded)
    };
    guarded(work)?
}

fn upright(file: &[u8]) -> Option<DynamicImage> {
    let mut decoder = ImageReader::new(Cursor::new(file)).with_guessed_format().ok()?.into_decoder().ok()?;
    if decoder.total_bytes() > DECODED_BYTES_MAX {
        return None;
    }
    let orientation = decoder.orientation().ok()?;
    let mut picture = DynamicImage::from_decoder(decoder).ok()?;
    if picture.width().max(picture.height()) > 2 * SIDE {
        picture = picture.thumbnail(2 * SIDE, 2 * SIDE);
    }
    picture.apply_orientation(orientation);
    Some(picture)
}

fn on_white(picture: &DynamicImage) -> RgbImage {
    let side = SIDE.min(picture.width().max(picture.height()));
    let pixels = picture.resize(side, side, FilterType::Lanczos3).into_rgba8();
    RgbImage::from_fn(pixels.width(), pixels.height(), |x, y| {
        let [red, green, blue, alpha] = pixels.get_pixel(x, y).0.map(u16::from);
        Rgb([red, green, blue].map(|value| (255 - (255 - value) * alpha / 255) as u8))
    })
}
