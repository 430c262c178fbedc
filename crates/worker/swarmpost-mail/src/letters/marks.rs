//! The end of an urgent message's ID is a mark that only its readers can tell from random bytes.
//!
//! Three bytes are any, and the last three are their hash under a key that the conversation has in common.

use swarmpost_base::{MailboxId, MessageId, PublicKey};
use swarmpost_envelope::{Address, MailboxKeys, Packed};
use swarmpost_store::Keys;

use crate::{Incoming, Result, Tx};

const PURPOSE: &str = "swarmpost 5 urgent mark";
/// Each mark is tried with each person's key.
const PEOPLE_MAX: usize = 1024;

/// The keys of those who may pass a mailbox's backlog.
pub struct MarkKeys(Vec<[u8; 32]>);

impl MarkKeys {
    /// Whether one of them made this [`MessageId::mark`].
    pub fn is_urgent(&self, mark: &[u8; 6]) -> bool {
        self.0.iter().any(|key| completed(key, *mark) == *mark)
    }
}

fn completed(key: &[u8; 32], mut mark: [u8; 6]) -> [u8; 6] {
    let hash = blake3::keyed_hash(key, &mark[..3]);
    mark[3..].copy_from_slice(&hash.as_bytes()[..3]);
    mark
}

impl Tx<'_> {
    /// `id`, marked if the message is urgent. It says the same either way.
    pub(crate) fn marked(
        &self,
        conversation: &PublicKey,
        mut id: MessageId,
        packed: &Packed,
    ) -> Result<MessageId> {
        if packed.message().urgent
            && let Some(key) =
                self.group_mark_keys(conversation)?.first().copied().or_else(|| self.mark_key(conversation))
        {
            let mark = completed(&key, id.mark());
            *id.0.last_chunk_mut().expect("an ID has 16 bytes") = mark;
        }
        Ok(id)
    }

    fn mark_key(&self, person: &PublicKey) -> Option<[u8; 32]> {
        Some(blake3::derive_key(PURPOSE, &self.identity().signing_key().agree(person)?))
    }

    /// The latest is first.
    fn group_mark_keys(&self, group: &PublicKey) -> Result<Vec<[u8; 32]>> {
        let key = |keys| match keys {
            MailboxKeys::Group(keys) => Some(blake3::derive_key(PURPOSE, keys.write_key())),
            MailboxKeys::Person(_) => None,
        };
        Ok(self.gate().group_keys(group)?.into_iter().filter_map(key).collect())
    }
}

impl Incoming<'_> {
    /// Strangers, blocked people and groups that are only requests have none.
    pub fn mark_keys(&self, mailbox: &MailboxId) -> Result<MarkKeys> {
        let tx = self.0;
        Ok(MarkKeys(match tx.db.mailboxes().get(mailbox)?.keys {
            Keys::Group(group) if !tx.gate().is_request(&group)? => tx.group_mark_keys(&group)?,
            Keys::Person(_) => tx
                .gate()
                .acquaintances(PEOPLE_MAX)?
                .into_iter()
                .filter_map(|Address(person)| tx.mark_key(&person))
                .collect(),
            _ => Vec::new(),
        }))
    }
}
