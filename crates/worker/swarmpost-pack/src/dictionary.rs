//! Compression of what goes in a head: zstd, with a dictionary.

use std::cell::RefCell;
use std::sync::OnceLock;

use zstd_safe::{CCtx, CDict, CParameter, DCtx, DDict};

const LEVEL: i32 = 19;
/// How much of a message is tried with every dictionary.
const SAMPLE_BYTES: usize = 256;
/// Starts a frame with no size, checksum or dictionary ID, and a window of 128 KiB. Only the frame's one block travels.
const FRAME_START: [u8; 6] = [0x28, 0xb5, 0x2f, 0xfd, 0x00, 0x38];
const BLOCK_HEADER_BYTES: usize = 3;
/// The low bits of a block's header: it is the last, and compressed.
const LAST_AND_COMPRESSED: u8 = 0b101;

/// zstd's entropy tables, and the material that follows them.
macro_rules! dictionaries {
    ($($name:literal),*) => {
        [$([
            include_bytes!(concat!("../dictionaries/", $name, ".tables")),
            include_bytes!(concat!("../dictionaries/", $name, ".txt")),
        ]),*]
    };
}

const COUNT: usize = 8;
/// A dictionary's place here is its number. None may ever change or move: a better one goes at the end.
static FILES: [[&[u8]; 2]; COUNT] =
    dictionaries!["reports-1", "en-1", "fr-1", "es-1", "ar-1", "sw-1", "uk-1", "ht-1"];
static FOR_PACKING: [OnceLock<CDict<'static>>; COUNT] = [const { OnceLock::new() }; COUNT];
static FOR_UNPACKING: [OnceLock<DDict<'static>>; COUNT] = [const { OnceLock::new() }; COUNT];

thread_local! {
    /// Making one asks the processor what it can do, which under a hypervisor takes longer than unpacking a text.
    static UNPACKER: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

/// One of the dictionaries in the binary.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dictionary(u8);

impl Dictionary {
    /// How many this release has.
    pub const COUNT: u8 = COUNT as u8;

    /// The dictionary with this number, unless it is of a later release.
    pub fn numbered(number: u8) -> Option<Self> {
        (number < Self::COUNT).then_some(Self(number))
    }

    /// The number that travels.
    pub fn number(self) -> u8 {
        self.0
    }

    /// The dictionary in zstd's format.
    pub fn bytes(self) -> Vec<u8> {
        FILES[usize::from(self.0)].concat()
    }

    /// Packs up to 128 KiB with the dictionary that suits it best, if that makes it smaller and gives back every byte.
    pub fn pack(plain: &[u8]) -> Option<(Self, Vec<u8>)> {
        let (mut context, sample) = (CCtx::create(), &plain[..plain.len().min(SAMPLE_BYTES)]);
        let tries = (0..Self::COUNT).map(Self).map(|one| (one, one.block(&mut context, sample)));
        let (best, block) = tries.min_by_key(|(_, block)| block.as_ref().map_or(usize::MAX, Vec::len))?;
        let block = if sample.len() == plain.len() { block } else { best.block(&mut context, plain) }?;
        (best.unpack(&block, plain.len())? == plain).then_some((best, block))
    }

    /// Unpacks to at most `bytes_max`, or fails.
    pub fn unpack(self, block: &[u8], bytes_max: usize) -> Option<Vec<u8>> {
        let header = (u32::try_from(block.len()).ok()? << 3 | u32::from(LAST_AND_COMPRESSED)).to_le_bytes();
        let frame = [&FRAME_START, &header[..BLOCK_HEADER_BYTES], block].concat();
        let dictionary = FOR_UNPACKING[usize::from(self.0)].get_or_init(|| DDict::create(&self.bytes()));
        let mut plain = Vec::with_capacity(bytes_max);
        UNPACKER
            .with_borrow_mut(|context| context.decompress_using_ddict(&mut plain, &frame, dictionary))
            .ok()?;
        Some(plain)
    }

    fn block(self, context: &mut CCtx<'static>, plain: &[u8]) -> Option<Vec<u8>> {
        let dictionary = FOR_PACKING[usize::from(self.0)].get_or_init(|| CDict::create(&self.bytes(), LEVEL));
        context.ref_cdict(dictionary).ok()?;
        // So that the frame's start has the length of `FRAME_START`.
        context.set_parameter(CParameter::ContentSizeFlag(false)).ok()?;
        context.set_parameter(CParameter::DictIdFlag(false)).ok()?;
        let mut frame = Vec::with_capacity(zstd_safe::compress_bound(plain.len()));
        context.compress2(&mut frame, plain).ok()?;
        let (header, block) = frame.get(FRAME_START.len()..)?.split_at_checked(BLOCK_HEADER_BYTES)?;
        (header[0] & 0b111 == LAST_AND_COMPRESSED).then(|| block.to_vec())
    }
}
