//! The small picture that goes in a head. Only its sender decodes pixels.

use mozjpeg_rs::Subsampling;

use crate::{guard::guarded, jpeg, pixels, recipe::Recipe};

/// The first long side and quality that fit [`BYTES_WANTED`] are taken, or else the last.
const STEPS: [(u32, u8); 5] = [(160, 50), (128, 50), (112, 50), (96, 50), (96, 25)];
const BYTES_WANTED: usize = 1000;
/// The largest preview that a reader accepts.
pub const PREVIEW_BYTES_MAX: usize = 2048;
const PREVIEW_PIXELS_MAX: usize = 256;

/// A JPEG of about 1 kB by which a picture can be recognised, if it is a JPEG, PNG, WebP or GIF.
pub fn preview(file: &[u8]) -> Option<Vec<u8>> {
    (crate::slow::linked()?.preview)(file)
}

pub(crate) fn make(file: &[u8]) -> Option<Vec<u8>> {
    let work = || {
        let (picture, mut encoded) = (pixels::decode(file, |_| STEPS[0].0).ok()??.picture, Vec::new());
        for (side, quality) in STEPS {
            let pixels = pixels::on_white(&pixels::scaled(&picture, side));
            encoded = without_jfif(&Recipe::Flat(quality).encode(&pixels, Subsampling::S420).ok()?)?;
            if encoded.len() <= BYTES_WANTED {
                break;
            }
        }
        Some(encoded)
    };
    guarded(work)?.filter(|preview| is_preview(preview))
}

/// That header says only what decoders assume without it.
fn without_jfif(file: &[u8]) -> Option<Vec<u8>> {
    let mut rest = file.strip_prefix(&jpeg::START)?;
    jpeg::take_segment(&mut rest).filter(|(marker, _)| *marker == 0xe0)?;
    Some([&jpeg::START, rest].concat())
}

/// Whether a stranger's preview is a JPEG that is small in bytes and in pixels, and so cheap for a browser to show.
pub fn is_preview(preview: &[u8]) -> bool {
    preview.len() <= PREVIEW_BYTES_MAX && jpeg::is_plain(preview, PREVIEW_PIXELS_MAX)
}
