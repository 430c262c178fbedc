//! Ed25519 keys, for nodes, operators and mailboxes alike.

use std::{fmt, sync::Arc};

use curve25519_dalek::{EdwardsPoint, edwards::CompressedEdwardsY};
use rand::{CryptoRng, RngExt};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::crypto::{Ed25519, ed25519_verify};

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
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PublicKey(pub [u8; 32]);

impl PublicKey {
    /// The key's curve point. `None` if it is off the curve, or of small order, for which anyone can sign.
    pub fn point(&self) -> Option<EdwardsPoint> {
        CompressedEdwardsY(self.0).decompress().filter(|point| !point.is_small_order())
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
    fn the_identity_point_verifies_nothing() {
        let mut identity = [0; 32];
        identity[0] = 1;
        assert_eq!(
            PublicKey(identity).verify("a", b"text", &Signature([identity, [0; 32]])),
            Err(BadSignature)
        );
    }
}
