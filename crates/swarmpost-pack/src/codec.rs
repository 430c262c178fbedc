//! Lossless packing of what goes in parts.

use crate::lepton;

/// Nothing unpacks to more than this many times its size, so a sender pays for the work that they cause.
pub const RATIO_MAX: usize = 64;

/// Up to here zstd does its best, at about 0.4 s a megabyte.
const THOROUGH_BYTES_MAX: usize = 2 << 20;

/// How bytes were packed. The numbers travel, and are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Codec {
    /// One zstd frame, then any zeros that [`RATIO_MAX`] calls for.
    Zstd = 0,
    /// A JPEG file in Lepton's format.
    Lepton = 1,
}

impl Codec {
    /// All that this release knows, in the order of their numbers.
    pub const ALL: [Self; 2] = [Self::Zstd, Self::Lepton];

    /// The codec with this number, unless it is of a later release.
    pub fn numbered(number: u8) -> Option<Self> {
        Self::ALL.get(usize::from(number)).copied()
    }

    /// Packs `plain`, if this codec makes it smaller and gives back every byte.
    pub fn pack(self, plain: &[u8]) -> Option<Vec<u8>> {
        let packed = match self {
            Self::Zstd => zstd(plain),
            Self::Lepton => lepton::pack(plain),
        };
        packed.filter(|packed| {
            packed.len() < plain.len() && self.unpack(packed, plain.len()).is_some_and(|again| again == plain)
        })
    }

    /// Unpacks to exactly `bytes`, or fails.
    pub fn unpack(self, packed: &[u8], bytes: usize) -> Option<Vec<u8>> {
        if bytes > packed.len().saturating_mul(RATIO_MAX) {
            return None;
        }
        let plain = match self {
            Self::Zstd => {
                let frame = &packed[..zstd_safe::find_frame_compressed_size(packed).ok()?];
                // In one call zstd needs no window of its own, whatever the frame asks for.
                let mut plain = Vec::with_capacity(bytes);
                zstd_safe::decompress(&mut plain, frame).ok().map(|_| plain)
            }
            Self::Lepton => lepton::unpack(packed, bytes),
        };
        plain.filter(|plain| plain.len() == bytes)
    }
}

fn zstd(plain: &[u8]) -> Option<Vec<u8>> {
    let mut packed = Vec::with_capacity(plain.len());
    // A quick try spares the slow one for what is compressed already.
    zstd_safe::compress(&mut packed, plain, 1).ok()?;
    zstd_safe::compress(&mut packed, plain, if plain.len() <= THOROUGH_BYTES_MAX { 19 } else { 9 }).ok()?;
    packed.resize(packed.len().max(plain.len().div_ceil(RATIO_MAX)), 0);
    Some(packed)
}
