//! Lossless packing of what goes in parts.

use crate::slow::linked;

/// Nothing unpacks to more than this many times its size, so a sender pays for the work that they cause.
pub const RATIO_MAX: usize = 64;

/// Up to here zstd does its best, at about 0.4 s a megabyte, and PPMd is allowed, which is about as slow both ways.
const THOROUGH_BYTES_MAX: usize = 2 << 20;

/// How bytes were packed. The numbers travel, and are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Codec {
    /// One zstd frame, then any zeros that [`RATIO_MAX`] calls for.
    Zstd = 0,
    /// A JPEG file in Lepton's format.
    Lepton = 1,
    /// Up to 2 MiB by PPMd.
    Ppmd = 2,
}

impl Codec {
    /// All that this release knows, in the order of their numbers.
    pub const ALL: [Self; 3] = [Self::Zstd, Self::Lepton, Self::Ppmd];

    /// The codec with this number, unless it is of a later release.
    pub fn numbered(number: u8) -> Option<Self> {
        Self::ALL.get(usize::from(number)).copied()
    }

    /// Packs a file with the codec that makes it smallest, if any does.
    pub fn smallest(plain: &[u8]) -> Option<(Self, Vec<u8>)> {
        let with = |codec: Self| Some((codec, codec.pack(plain)?));
        with(Self::Lepton).or_else(|| {
            let quick = with(Self::Zstd)?;
            // What zstd can hardly shrink is no text, and PPMd is at its slowest on that.
            let slow = (quick.1.len() < plain.len() / 4 * 3).then(|| with(Self::Ppmd)).flatten();
            slow.filter(|slow| slow.1.len() < quick.1.len()).or(Some(quick))
        })
    }

    /// Packs `plain`, if this codec makes it smaller and gives back every byte.
    pub fn pack(self, plain: &[u8]) -> Option<Vec<u8>> {
        let packed = match self {
            Self::Zstd => zstd(plain),
            Self::Lepton => linked()?.lepton.0(plain),
            Self::Ppmd if plain.len() <= THOROUGH_BYTES_MAX => linked()?.ppmd.0(plain),
            Self::Ppmd => None,
        };
        packed.filter(|packed| {
            packed.len() < plain.len() && self.unpack(packed, plain.len()).is_some_and(|again| again == plain)
        })
    }

    /// [`Codec::unpack`] for a caller that knows the right result when it sees it, which allows a quicker try first.
    pub fn unpack_to(self, packed: &[u8], bytes: usize, is_right: impl Fn(&[u8]) -> bool) -> Option<Vec<u8>> {
        let has_quick_way = self == Self::Ppmd && bytes <= packed.len().saturating_mul(RATIO_MAX);
        let quick =
            linked().filter(|_| has_quick_way).and_then(|codecs| (codecs.hopeful_ppmd)(packed, bytes));
        quick
            .filter(|plain| is_right(plain))
            .or_else(|| self.unpack(packed, bytes).filter(|plain| is_right(plain)))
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
            Self::Lepton => linked()?.lepton.1(packed, bytes),
            Self::Ppmd if bytes <= THOROUGH_BYTES_MAX => linked()?.ppmd.1(packed, bytes),
            Self::Ppmd => None,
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
