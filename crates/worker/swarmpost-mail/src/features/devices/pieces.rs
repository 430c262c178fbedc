//! A batch of changes as items that all have one size, in a mailbox that only the worker's devices can name.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::crypto::Cipher;
use swarmpost_base::{MailboxId, MessageId, SigningKey};
use swarmpost_envelope::DeviceKeys;
use swarmpost_wire::mail::{Item, ItemKind};

use crate::letters::take::short_hash;

const VERSION: u8 = 1;
const ITEM_BYTES: usize = 1024;
/// The version, the batch's name, the piece's place and their number.
const HEADER_BYTES: usize = 1 + 16 + 2;
const DATA_BYTES: usize = ITEM_BYTES - HEADER_BYTES - 16;
/// So many fit one onion.
const PIECES_MAX: usize = 128;
pub(super) const BATCH_BYTES_MAX: usize = PIECES_MAX * DATA_BYTES;
/// A send can be stored in part, and another device's come before the rest.
const UNFINISHED_MAX: usize = 4;

/// The keys to the mailbox of copies. They follow from the key in force, so a device that is signed out has none.
pub(super) struct CopyKeys {
    pub reader: SigningKey,
    names: [u8; 32],
    cipher: Cipher,
}

/// Batches of which the first pieces have come.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Unfinished(Vec<([u8; 16], Bytes)>);

impl CopyKeys {
    pub fn of(latest: &DeviceKeys) -> Self {
        Self {
            reader: SigningKey::from_seed(latest.derive_secret("swarmpost 5 copies reader", &[])),
            names: latest.derive_secret("swarmpost 5 copies names", &[]),
            cipher: Cipher::aes_256_gcm_siv(&latest.derive_secret("swarmpost 5 copies seal", &[])),
        }
    }

    pub fn mailbox(&self) -> MailboxId {
        MailboxId(self.reader.public())
    }

    /// The same `salt` and changes give the same items, so that a repeat is stored once. Their number is a power of two.
    pub fn cut(&self, salt: [u8; 16], changes: &[u8]) -> Vec<Item> {
        let batch = short_hash(&self.names, &[&salt, changes].concat());
        let count = changes.len().div_ceil(DATA_BYTES).next_power_of_two();
        let mut padded = changes.to_vec();
        padded.resize(count * DATA_BYTES, 0);
        let piece = |(data, place): (&[u8], u8)| {
            let plain = [&[VERSION][..], &batch, &[place, count as u8], data].concat();
            let id = MessageId(short_hash(&self.names, &plain[..HEADER_BYTES]));
            Item {
                id,
                kind: ItemKind::Head { parts: 0 },
                body: self.cipher.seal(nonce(id), &id.0, plain).into(),
            }
        };
        padded.chunks(DATA_BYTES).zip(0..).map(piece).collect()
    }

    /// Takes the mailbox's next item. Returns a batch with its last piece.
    pub fn join(&self, unfinished: &mut Unfinished, item: &Item) -> Option<Vec<u8>> {
        let plain = self.cipher.open(nonce(item.id), &item.id.0, &item.body)?;
        let (&[VERSION, batch @ .., place, count], data) = plain.split_first_chunk::<HEADER_BYTES>()? else {
            return None;
        };
        let before = unfinished.0.extract_if(.., |(name, _)| *name == batch).next().unwrap_or_default().1;
        let joined = (before.len() == usize::from(place) * DATA_BYTES).then(|| [&before, data].concat())?;
        if place >= count.saturating_sub(1) {
            return Some(joined);
        }
        unfinished.0.insert(0, (batch, joined.into()));
        unfinished.0.truncate(UNFINISHED_MAX);
        None
    }
}

fn nonce(id: MessageId) -> [u8; 12] {
    *id.0.first_chunk().expect("an ID has 16 bytes")
}
