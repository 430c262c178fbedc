//! A way in for fuzzers, which have no swarm to fetch from.

use swarmpost_base::{MailboxId, MessageId};
use swarmpost_envelope::Opened;

use crate::{Result, Tx};

/// Acts on a message as if it had arrived in `mailbox`. Nothing that a sender wrote should make it fail.
pub fn hear(tx: &Tx, mailbox: &MailboxId, id: MessageId, opened: &Opened) -> Result<()> {
    super::admit(tx, mailbox, id, opened).map(drop)
}
