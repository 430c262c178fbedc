//! Ways in for fuzzers and the simulator.

use swarmpost_base::{MailboxId, MessageId, PublicKey};
use swarmpost_envelope::Opened;
use swarmpost_wire::mail::Item;

use crate::{Result, Tx};

/// Acts on a message as if it had arrived in `mailbox`. Nothing that a sender wrote should make it fail.
pub fn hear(tx: &Tx, mailbox: &MailboxId, id: MessageId, opened: &Opened) -> Result<()> {
    tx.db.mailboxes().find(mailbox)?.map_or(Ok(()), |_| super::admit(tx, mailbox, id, opened).map(drop))
}

/// Whether any key that the device has kept of a group opens `post`.
pub fn opens(tx: &Tx, group: &PublicKey, post: &Item) -> Result<bool> {
    Ok(crate::incoming::open_with_any(&tx.groups().opening_keys(group)?, post).is_ok())
}
