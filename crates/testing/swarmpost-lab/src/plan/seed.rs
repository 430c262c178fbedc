//! Independent streams of randomness from one number.

use rand::SeedableRng;
use serde::{Deserialize, Serialize};
use swarmpost_base::{Random, SigningKey};

/// A scenario's seed. Each purpose and index gets its own stream, so a draw never depends on who else drew.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Seed(pub u64);

impl Seed {
    pub fn bytes(self, purpose: &str, index: usize) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.0.to_le_bytes()).update(&(index as u64).to_le_bytes()).update(purpose.as_bytes());
        hasher.finalize().into()
    }

    pub fn random(self, purpose: &str, index: usize) -> Random {
        Random::from_seed(self.bytes(purpose, index))
    }

    /// Anyone who knows the seed knows this key: it protects nothing outside a test.
    pub fn key(self, purpose: &str, index: usize) -> SigningKey {
        SigningKey::from_seed(self.bytes(purpose, index))
    }
}
