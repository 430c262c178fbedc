//! Ed25519 keys, for nodes, operators and mailboxes alike.

use std::{cmp::Ordering, fmt, sync::Arc};

use curve25519_dalek::{EdwardsPoint, edwards::CompressedEdwardsY};
use rand::{CryptoRng, RngExt};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::crypto::{Ed25519, ed25519_verify, ed25519_verify_all};
use crate::hpke::{OpeningKey, SealingKey};

/// A secret key. Clones share one copy, which is wiped with the last of them.
#[derive(Clone)]
pub struct SigningKey(Arc<(Zeroizing<[u8; 32]>, Ed25519)>);

impl SigningKey {
    /// A new key.
    pub fn generate(random: &mut impl CryptoRng) -> Self {
        Self::from_seed(random.random())
    }

    /// The key that `seed` stands for.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let pair = Ed25519::from_seed(&seed);
        Self(Arc::new((Zeroizing::new(seed), pair)))
    }

    /// X25519 between this key and `other`, whose owner gets the same bytes. They must be hashed before use.
    pub fn agree(&self, other: &PublicKey) -> Option<[u8; 32]> {
        Some(other.point()?.to_montgomery().mul_clamped(self.scalar()).to_bytes())
    }

    /// What opens messages to the [`PublicKey::sealing_key`] of its public half.
    pub fn opening_key(&self) -> OpeningKey {
        OpeningKey::from_secret(self.scalar())
    }

    fn scalar(&self) -> [u8; 32] {
        *crate::crypto::sha512(self.seed()).first_chunk().expect("SHA-512 has 64 bytes")
    }

    /// The bytes to store.
    pub fn seed(&self) -> &[u8; 32] {
        &self.0.0
    }

    /// The public half.
    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.1.public())
    }

    /// Signs `message` for one `purpose`, so that the signature is useless for any other.
    pub fn sign(&self, purpose: &'static str, message: &[u8]) -> Signature {
        let signature = self.0.1.sign(&digest(purpose, message));
        let (halves, _) = signature.as_chunks();
        Signature([halves[0], halves[1]])
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("SigningKey(..)")
    }
}

/// A public key as it was received. Its `Debug` shows nothing, because it may name a mailbox.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PublicKey(pub [u8; 32]);

/// The order of the bytes, without a call to `memcmp` at each step of a search.
impl Ord for PublicKey {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let halves = |key: &Self| [0, 1].map(|half| u128::from_be_bytes(key.0.as_chunks().0[half]));
        halves(self).cmp(&halves(other))
    }
}

impl PartialOrd for PublicKey {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PublicKey {
    /// The key's curve point. `None` if it is off the curve, or of small order, for which anyone can sign.
    pub fn point(&self) -> Option<EdwardsPoint> {
        CompressedEdwardsY(self.0).decompress().filter(|point| !point.is_small_order())
    }

    /// The same point as an X25519 key.
    pub fn sealing_key(&self) -> Option<SealingKey> {
        Some(SealingKey(self.point()?.to_montgomery().to_bytes()))
    }

    /// Checks a signature made by [`SigningKey::sign`].
    pub fn verify(
        &self,
        purpose: &'static str,
        message: &[u8],
        signature: &Signature,
    ) -> Result<(), BadSignature> {
        self.point().ok_or(BadSignature)?;
        ed25519_verify(&self.0, &digest(purpose, message), signature.0.as_flattened())
            .then_some(())
            .ok_or(BadSignature)
    }

    /// Whether [`PublicKey::verify`] would pass each of `all`. Together they cost less, unless one is bad.
    pub fn verify_each(purpose: &'static str, all: &[(Self, Vec<u8>, Signature)]) -> Vec<bool> {
        let bare = |(key, message, signature): &(Self, Vec<u8>, Signature)| {
            let signature = signature.0.as_flattened().try_into().expect("two halves of 32 bytes");
            (key.0, digest(purpose, message), signature)
        };
        let are_good = all.len() > 1 && ed25519_verify_all(&Vec::from_iter(all.iter().map(bare)));
        let is_good = |(key, message, signature): &(Self, Vec<u8>, _)| {
            are_good || key.verify(purpose, message, signature).is_ok()
        };
        all.iter().map(is_good).collect()
    }
}

impl fmt::Debug for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("PublicKey(..)")
    }
}

/// An Ed25519 signature, in halves because serde stops at arrays of 32.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature(pub [[u8; 32]; 2]);

/// A signature did not match, or the key is not a usable one.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the signature does not match")]
pub struct BadSignature;

fn digest(purpose: &'static str, message: &[u8]) -> [u8; 32] {
    blake3::derive_key(purpose, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_signature_holds_for_one_key_purpose_and_message() {
        let key = SigningKey::from_seed([1; 32]);
        let signature = key.sign("a", b"text");
        assert_eq!(key.public().verify("a", b"text", &signature), Ok(()));
        assert_eq!(key.public().verify("b", b"text", &signature), Err(BadSignature));
        assert_eq!(key.public().verify("a", b"other", &signature), Err(BadSignature));
        assert_eq!(
            SigningKey::from_seed([2; 32]).public().verify("a", b"text", &signature),
            Err(BadSignature)
        );
    }

    #[test]
    fn signatures_that_are_checked_together_are_judged_as_alone() {
        let signed = |seed: u8| {
            let key = SigningKey::from_seed([seed / 3; 32]);
            (key.public(), vec![seed], key.sign("a", &[seed]))
        };
        let good = Vec::from_iter((0..7).map(signed));
        assert_eq!(PublicKey::verify_each("a", &good), [true; 7]);
        assert_eq!(PublicKey::verify_each("b", &good), [false; 7]);
        let identity = std::array::from_fn(|place| u8::from(place == 0));
        let (key, message, signature) = signed(4);
        for bad in [
            (key, vec![5], signature),
            (signed(0).0, message.clone(), signature),
            (key, message.clone(), Signature([signature.0[0], [255; 32]])),
            (PublicKey(identity), message, Signature([identity, [0; 32]])),
        ] {
            let mut all = good.clone();
            all[4] = bad;
            assert_eq!(PublicKey::verify_each("a", &all), [true, true, true, true, false, true, true]);
        }
    }

    #[test]
    fn the_identity_point_verifies_nothing() {
        let mut identity = [0; 32];
        identity[0] = 1;
        assert_eq!(
            PublicKey(identity).verify("a", b"text", &Signature([identity, [0; 32]])),
            Err(BadSignature)
        );
    }
}
