//! For other crates' tests.

/// Bytes that no codec can shrink, so that a test's message keeps its size. The same `seed` gives the same ones.
pub fn noise(seed: u8, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    blake3::Hasher::new().update(&[seed]).finalize_xof().fill(&mut bytes);
    bytes
}
