//! The keys that a group's members share.

use std::{fmt, sync::Arc};

use rand::{CryptoRng, RngExt};
use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, PublicKey, SigningKey, crypto::Cipher};

use crate::Address;

/// Names a group for good. It commits to the founder's key, so nobody else can claim the group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupId(pub [u8; 32]);

impl GroupId {
    /// The ID of the group that `admin` made with `nonce`.
    pub fn new(admin: &Address, nonce: &[u8; 16]) -> Self {
        Self(blake3::derive_key("swarmpost 1 group id", &[&admin.as_bytes()[..], nonce].concat()))
    }

    /// Its stand-in for a recipient's key in [`crate::DeviceKeys::message_id`].
    pub fn conversation(&self) -> PublicKey {
        PublicKey(self.0)
    }
}

/// A shared mailbox, with one set of keys to it. Only one whose read key names the mailbox can be serialised.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Seeds", into = "Seeds")]
pub struct GroupKeys {
    mailbox: MailboxId,
    epoch: u32,
    read: SigningKey,
    write: [u8; 32],
    is_author: Option<Arc<IsAuthor>>,
}

type IsAuthor = dyn Fn(&Address) -> bool + Send + Sync;

#[derive(Serialize, Deserialize)]
struct Seeds(u32, [u8; 32], [u8; 32]);

impl GroupKeys {
    /// Fresh keys, and so a fresh mailbox.
    pub fn generate(epoch: u32, random: &mut impl CryptoRng) -> Self {
        Seeds(epoch, random.random(), random.random()).into()
    }

    /// The keys that [`GroupKeys::read_key`]'s seed and [`GroupKeys::write_key`] stand for.
    pub fn from_seeds(epoch: u32, read: [u8; 32], write: [u8; 32]) -> Self {
        Seeds(epoch, read, write).into()
    }

    /// The keys that record number `epoch` gave a group's `mailbox`.
    pub fn of_record(mailbox: MailboxId, read: SigningKey, epoch: u32, write: [u8; 32]) -> Self {
        Self { mailbox, epoch, read, write, is_author: None }
    }

    /// The same keys, which open only the posts of those who pass `is_author`.
    pub fn only_from(self, is_author: impl Fn(&Address) -> bool + Send + Sync + 'static) -> Self {
        Self { is_author: Some(Arc::new(is_author)), ..self }
    }

    pub(crate) fn admits(&self, author: &Address) -> bool {
        self.is_author.as_ref().is_none_or(|is_author| is_author(author))
    }

    /// The key that seals posts.
    pub fn write_key(&self) -> &[u8; 32] {
        &self.write
    }

    /// Tells them from the mailbox's other keys. A post names it in the clear.
    pub fn epoch(&self) -> u32 {
        self.epoch
    }

    /// The mailbox that holds this epoch's posts.
    pub fn mailbox(&self) -> MailboxId {
        self.mailbox
    }

    /// The key that proves the right to read the mailbox, and says nothing of which member reads.
    pub fn read_key(&self) -> &SigningKey {
        &self.read
    }

    /// Posts take their nonce from their ID. With GCM-SIV, a repeated one shows at most that two posts are equal.
    pub(crate) fn cipher(&self) -> Cipher {
        Cipher::aes_256_gcm_siv(&self.write)
    }
}

impl From<Seeds> for GroupKeys {
    fn from(Seeds(epoch, read, write): Seeds) -> Self {
        let read = SigningKey::from_seed(read);
        Self { mailbox: MailboxId(read.public()), epoch, read, write, is_author: None }
    }
}

impl From<GroupKeys> for Seeds {
    fn from(keys: GroupKeys) -> Self {
        Self(keys.epoch, *keys.read.seed(), keys.write)
    }
}

impl fmt::Debug for GroupKeys {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("GroupKeys").field("epoch", &self.epoch).finish_non_exhaustive()
    }
}
