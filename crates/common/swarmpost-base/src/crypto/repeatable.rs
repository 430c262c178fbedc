//! HPKE with a one-use key that comes from a seed. AWS-LC always draws its own.

use std::convert::Infallible;

use hpke::{Deserializable, OpModeS, Serializable};
use hpke::{aead::AesGcm128, kdf::HkdfSha256, kem::X25519HkdfSha256 as X25519};
use rand::{TryCryptoRng, TryRng};

/// As [`super::hpke_seal`], but the same arguments give the same bytes.
pub(crate) fn hpke_seal_from(
    seed: &[u8; 32],
    public: &[u8; 32],
    info: &[u8],
    plaintext: &[u8],
) -> Option<Vec<u8>> {
    let mut hasher = blake3::Hasher::new_keyed(seed);
    let mut stream = Stream(hasher.update(&crate::codec::encode(&(public, info, plaintext))).finalize_xof());
    let public = Deserializable::from_bytes(public).ok()?;
    let seal = hpke::single_shot_seal_with_rng::<AesGcm128, HkdfSha256, X25519>;
    let (encapsulated, ciphertext) = seal(&OpModeS::Base, &public, info, plaintext, &[], &mut stream).ok()?;
    Some([&encapsulated.to_bytes()[..], &ciphertext].concat())
}

/// The generators of `rand` may change from one version to the next.
struct Stream(blake3::OutputReader);

impl TryRng for Stream {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        self.try_next_u64().map(|word| word as u32)
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        let mut bytes = [0; 8];
        self.try_fill_bytes(&mut bytes).map(|()| u64::from_le_bytes(bytes))
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        self.0.fill(bytes);
        Ok(())
    }
}

impl TryCryptoRng for Stream {}
