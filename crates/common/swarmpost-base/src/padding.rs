//! The sizes that stored messages and onion payloads are rounded up to.

const SMALL_STEP_BYTES: usize = 128;
const SMALL_BYTES_MAX: usize = 4096;
const STEPS_PER_DOUBLING: usize = 16;

/// The least allowed size that holds `len` bytes: steps of 128 up to 4 KiB, then 16 steps for each doubling.
pub const fn padded_len(len: usize) -> usize {
    if len == 0 {
        SMALL_STEP_BYTES
    } else if len <= SMALL_BYTES_MAX {
        len.next_multiple_of(SMALL_STEP_BYTES)
    } else {
        len.next_multiple_of((1 << (len - 1).ilog2()) / STEPS_PER_DOUBLING)
    }
}

/// The least size of a stored item that holds `len` bytes: as [`padded_len`], but with steps of 64 from 256 to 1,024.
///
/// Compression halves a text, so these steps show about as much of it as those of 128 would without.
pub const fn stored_len(len: usize) -> usize {
    if matches!(len, 257..=1024) { len.next_multiple_of(64) } else { padded_len(len) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steps_are_as_specified() {
        let cases = [(0, 128), (1, 128), (128, 128), (129, 256), (4096, 4096), (4097, 4352), (8193, 8704)];
        for (len, padded) in cases {
            assert_eq!(padded_len(len), padded);
        }
        assert_eq!([129, 257, 321, 961, 1025].map(stored_len), [256, 320, 384, 1024, 1152]);
        // So mail that an earlier release sealed is still taken.
        assert!((0..=32_768).map(padded_len).all(|len| stored_len(len) == len));
        let sizes: std::collections::BTreeSet<_> = (16_385..=32_768).map(padded_len).collect();
        assert_eq!(sizes.len(), 16);
    }
}
