//! Contacts, groups, requests and blocking.

use swarmpost_base::{MailboxId, MessageId, PublicKey};
use swarmpost_envelope::Opened;

use crate::{Result, Tx};

/// This module's tables.
pub(crate) const SCHEMA: &str = "";

/// What becomes of a message that has arrived.
pub(crate) enum Admission {
    /// It is stored and shown.
    Keep { conversation: PublicKey },
    /// It is passed over.
    #[allow(dead_code)]
    Discard,
}

/// Judges each new and authentic head, in the mailbox's order, inside the transaction that moves the cursor.
pub(crate) fn admit(tx: &Tx, mailbox: &MailboxId, _id: MessageId, opened: &Opened) -> Result<Admission> {
    let own = *mailbox == tx.identity().mailbox();
    Ok(Admission::Keep { conversation: if own { opened.from.0 } else { mailbox.0 } })
}

/// Hears that `count` messages expired unread.
pub(crate) fn missed(_tx: &Tx, _mailbox: &MailboxId, _count: u64) -> Result<()> {
    Ok(())
}
