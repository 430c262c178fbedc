//! Mailboxes waiting their turn, each at most once.

use std::collections::{BTreeSet, VecDeque};

use swarmpost_base::MailboxId;

#[derive(Default)]
pub(super) struct Turns {
    order: VecDeque<MailboxId>,
    members: BTreeSet<MailboxId>,
}

impl Turns {
    pub(super) fn join(&mut self, mailbox: MailboxId) {
        if self.members.insert(mailbox) {
            self.order.push_back(mailbox);
        }
    }

    /// Moves a mailbox to the front, if it is waiting.
    pub(super) fn promote(&mut self, mailbox: MailboxId) {
        if self.members.contains(&mailbox) {
            self.order.retain(|other| *other != mailbox);
            self.order.push_front(mailbox);
        }
    }

    pub(super) fn first(&self) -> Option<MailboxId> {
        self.order.front().copied()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    pub(super) fn leave(&mut self) -> Option<MailboxId> {
        self.order.pop_front().inspect(|mailbox| _ = self.members.remove(mailbox))
    }
}
