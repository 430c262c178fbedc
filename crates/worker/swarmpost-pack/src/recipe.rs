//! How pixels become a JPEG.

use image::RgbImage;
use mozjpeg_rs::{Encoder, QuantTableIdx, Subsampling};

use crate::PhotoError;

/// Klein, Silverstein and Carney's table, a little flatter, and with a finer step for each block's mean.
#[rustfmt::skip]
const SMOOTH_BRIGHTNESS: [u16; 64] = [
     7, 14,  16,  20,  26,  36,  51,  73,
    14, 19,  22,  28,  34,  39,  49,  65,
    16, 22,  25,  31,  41,  56,  77, 107,
    20, 28,  31,  39,  49,  65,  88, 121,
    26, 34,  41,  49,  61,  79, 105, 143,
    36, 39,  56,  65,  79, 100, 130, 173,
    51, 49,  77,  88, 105, 130, 166, 217,
    73, 65, 107, 121, 143, 173, 217, 279,
];

/// Tables of steps, at a quality from 1 to 100.
#[derive(Clone, Copy)]
pub(crate) enum Recipe {
    /// Spends on skies and walls, where blocks show most. Lepton makes those bytes cheap.
    Smooth(u8),
    /// Spends on edges, as print needs.
    Sharp(u8),
    /// One step for all detail. A tiny picture has no fine texture to spare, and its tables then compress to nothing.
    Flat(u8),
}

impl Recipe {
    pub fn encode(self, pixels: &RgbImage, colours: Subsampling) -> Result<Vec<u8>, PhotoError> {
        let encoder = Encoder::baseline_optimized().force_baseline(true).subsampling(colours);
        let encoder = match self {
            Self::Smooth(quality) => {
                let colour = SMOOTH_BRIGHTNESS.map(|step| (step * 3 + 1) / 4);
                encoder.quality(quality).custom_luma_qtable(SMOOTH_BRIGHTNESS).custom_chroma_qtable(colour)
            }
            Self::Flat(quality) => {
                let table =
                    |mean, detail| std::array::from_fn(|place| if place == 0 { mean } else { detail });
                encoder.quality(quality).custom_luma_qtable(table(24, 48)).custom_chroma_qtable(table(18, 32))
            }
            Self::Sharp(quality) => encoder.quality(quality).quant_tables(QuantTableIdx::Robidoux),
        };
        encoder.encode_rgb(pixels, pixels.width(), pixels.height()).or(Err(PhotoError::Damaged))
    }
}
