//! The keys that a device works with.

use std::{fmt, sync::Arc};

use swarmpost_base::{MailboxId, MessageId, PublicKey, SigningKey, crypto::sha512, hpke::OpeningKey};

use crate::Address;

/// An Ed25519 key that signs a worker's mail, owns their mailbox and, converted to X25519, opens it.
#[derive(Clone)]
pub struct DeviceKeys {
    signing: SigningKey,
    opening: Arc<OpeningKey>,
    /// Those that came with signing other devices out, oldest first.
    later: Vec<Self>,
}

impl DeviceKeys {
    /// The keys that `seed` stands for.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        // Ed25519's secret scalar is the first half of this hash (RFC 8032, 5.1.5); X25519 clamps it the same way.
        let scalar = *sha512(&seed).first_chunk().expect("SHA-512 has 64 bytes");
        let opening = Arc::new(OpeningKey::from_secret(scalar));
        Self { signing: SigningKey::from_seed(seed), opening, later: Vec::new() }
    }

    /// The same after moves to the keys of `seeds`, oldest first. The address stays, and so do the secrets derived from it.
    pub fn moved_to(&self, seeds: &[[u8; 32]]) -> Self {
        Self { later: seeds.iter().copied().map(Self::from_seed).collect(), ..self.clone() }
    }

    /// The keys of the last move, which devices that it signed out lack.
    pub fn moved(&self) -> Option<&Self> {
        self.later.last()
    }

    /// What a device has that the last move signed out.
    pub fn before_last_move(&self) -> Option<Self> {
        Some(Self { later: self.later.split_last()?.1.to_vec(), ..self.clone() })
    }

    /// The keys of the last move, or else these.
    pub fn latest(&self) -> &Self {
        self.moved().unwrap_or(self)
    }

    /// Opens what is sealed to the address, or to any key that it has moved to.
    pub fn open_with_any(&self, info: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
        self.later.iter().rev().chain([self]).find_map(|keys| keys.opening.open(info, sealed).ok())
    }

    /// What to give to others.
    pub fn address(&self) -> Address {
        Address(self.signing.public())
    }

    /// The mailbox that it owns.
    pub fn mailbox(&self) -> MailboxId {
        self.address().mailbox()
    }

    /// The key that proves the right to read the mailbox.
    pub fn signing_key(&self) -> &SigningKey {
        &self.signing
    }

    /// The key that opens what is sealed to its address.
    pub fn opening_key(&self) -> &OpeningKey {
        &self.opening
    }

    /// A secret for one `purpose` and `subject`, which the recovery phrase brings back.
    pub fn derive_secret(&self, purpose: &'static str, subject: &[u8]) -> [u8; 32] {
        blake3::keyed_hash(&blake3::derive_key(purpose, self.signing.seed()), subject).into()
    }

    /// The ID that `label` stands for in mail to one person or group. To anyone else it looks random.
    pub fn message_id(&self, conversation: &PublicKey, label: &str) -> MessageId {
        let secret =
            self.derive_secret("swarmpost 1 message id", &[&conversation.0, label.as_bytes()].concat());
        MessageId(*secret.first_chunk().expect("a secret has 32 bytes"))
    }
}

impl fmt::Debug for DeviceKeys {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("DeviceKeys(..)")
    }
}
