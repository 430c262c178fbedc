//! What a client reports as it works.

use swarmpost_base::{MailboxId, MessageId, Moment, NodeId};
use swarmpost_envelope::Address;
use swarmpost_map::Duty;

use crate::{Row, State};

/// Something that happened in this process. An event about the store comes after its transaction has committed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// A message can be read in [`crate::Tx::history`] before it is delivered: its text is here, and for a picture a
    /// preview or the whole. It is ahead of the cursor, or its file is still to come. Any other is shown on delivery.
    Shown {
        /// The message.
        row: Row,
        /// Where it waited.
        mailbox: MailboxId,
        /// Its ID.
        id: MessageId,
    },
    /// A picture that is still on its way can be seen at 640 pixels, with [`crate::Tx::sketch`].
    Legible {
        /// The message.
        row: Row,
        /// Where it waited.
        mailbox: MailboxId,
        /// Its ID.
        id: MessageId,
    },
    /// A message is on the device, whole, and so is the head of each one before it in its mailbox.
    Delivered {
        /// The message.
        row: Row,
        /// Where it waited.
        mailbox: MailboxId,
        /// Its ID.
        id: MessageId,
        /// As in [`PageSeen::messages`], but computed from the bytes received.
        digest: [u8; 32],
    },
    /// A message in the outbox became saved, refused, unknown or failed.
    Outcome {
        /// The message.
        row: Row,
        /// Where it goes.
        mailbox: MailboxId,
        /// Its ID.
        id: MessageId,
        /// Its state now.
        state: State,
        /// The routes tried so far; for a message in parts, the most for any part.
        attempts: u32,
    },
    /// A message overtook others from the same device. They may follow, or may have expired or been cancelled.
    Gap {
        /// The sender.
        from: Address,
        /// How many were passed over.
        missing: u64,
    },
    /// A mailbox's swarm has given up mail, or gone back to an earlier state. All that it still has is fetched.
    Loss {
        /// The mailbox.
        mailbox: MailboxId,
    },
    /// The cursor passed a page. This comes before its deliveries, and shows it before de-duplication.
    Page(PageSeen),
    /// A read of a mailbox ended without a page to show for it, or broke off. It will be tried again.
    FetchFailed {
        /// The mailbox.
        mailbox: MailboxId,
        /// The number of the last message passed.
        cursor: u64,
        /// When the request was made.
        started: Moment,
        /// Why, in words.
        cause: String,
    },
    /// A request was answered over this path.
    Path {
        /// The mailbox that it named.
        mailbox: MailboxId,
        /// The link that it took.
        duty: Duty,
        /// Guard, middle and member.
        hops: [NodeId; 3],
        /// When the request was made.
        started: Moment,
    },
    /// The store failed while the client was working by itself. It tries again shortly.
    Trouble(String),
}

/// One page of a mailbox, as the swarm sent it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PageSeen {
    /// The mailbox.
    pub mailbox: MailboxId,
    /// The number of the last message before it; 0 at the start.
    pub cursor: u64,
    /// The number of its own last message.
    pub next: u64,
    /// How many messages expired between `cursor` and this page.
    pub expired: u64,
    /// Whether it claims to reach the end.
    pub end: bool,
    /// Whether it came unasked, after its stream had reached the end.
    pub pushed: bool,
    /// When the request that brought it was made.
    pub started: Moment,
    /// Each ID with the BLAKE3 hash of its text and data, or of its parts as its head announces. `None` if unreadable.
    pub messages: Vec<(MessageId, Option<[u8; 32]>)>,
}
