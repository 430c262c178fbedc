//! PPMd, variant I. It predicts text better than zstd, and is some fifty times slower to unpack.

use std::io::{self, Read, Write};

use ppmd_rust::{Ppmd8Decoder, Ppmd8Encoder, RestoreMethod};

use crate::guard::guarded;

/// The coder ends with four bytes, of which a reader can nearly always guess two.
const GUESSED_BYTES: usize = 2;
const GUESS: u8 = 0xff;

/// Both are part of the format.
const ORDER: u32 = 6;
const MEMORY_BYTES: u32 = 32 << 20;
/// Nearly every model fits in this much, and in so much more for each byte of its file.
const LIKELY_BYTES: [usize; 2] = [16 * 1024, 40];

/// The caller must check that the result unpacks, since the guess may be wrong.
pub(crate) fn pack(plain: &[u8]) -> Option<Vec<u8>> {
    let mut encoder = Ppmd8Encoder::new(Vec::new(), ORDER, MEMORY_BYTES, RestoreMethod::Restart).ok()?;
    encoder.write_all(plain).ok()?;
    let mut packed = encoder.finish(false).ok()?;
    packed.truncate(packed.len() - GUESSED_BYTES);
    Some(packed)
}

/// Unpacks to exactly `bytes`. Nearly any input gives something, so only the manifest's hash vouches for it.
pub(crate) fn unpack(packed: &[u8], bytes: usize) -> Option<Vec<u8>> {
    unpack_in(MEMORY_BYTES, packed, bytes)
}

/// Gives the same unless the model outgrows its likely size. Clearing all of the memory takes far longer than a report does.
pub(crate) fn unpack_hopefully(packed: &[u8], bytes: usize) -> Option<Vec<u8>> {
    let [least, each] = LIKELY_BYTES;
    let likely = u32::try_from(least + each * bytes).ok().filter(|&likely| likely < MEMORY_BYTES)?;
    unpack_in(likely, packed, bytes)
}

fn unpack_in(memory_bytes: u32, packed: &[u8], bytes: usize) -> Option<Vec<u8>> {
    let (stream, mut plain) = (packed.chain(io::repeat(GUESS).take(GUESSED_BYTES as u64)), vec![0; bytes]);
    let read = || {
        Ppmd8Decoder::new(stream, ORDER, memory_bytes, RestoreMethod::Restart)
            .ok()?
            .read_exact(&mut plain)
            .ok()
    };
    guarded(read)?.map(|()| plain)
}
