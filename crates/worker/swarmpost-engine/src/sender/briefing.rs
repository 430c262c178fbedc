//! Nobody tells a group of the staff's own making that a member has been revoked. So posts to one wait until the device
//! has read the staff's book. That names no worker, so it does not put the post off as a read of their mailbox would.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swarmpost_base::{MailboxId, Moment};
use swarmpost_mail::{Result, Tx};

use crate::network::Network;
use crate::reader::Reader;

/// The posts go after this long, or the loss of the book's swarm would stop them.
const WAIT_MAX: Duration = Duration::from_secs(10);
/// The same for urgent ones, and while the book is known to be late. A plain `send` outlasts it.
const SHORT_WAIT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Briefing {
    /// The groups whose posts wait, each with when the book counts as late, and when they go regardless.
    waiting: BTreeMap<MailboxId, [Moment; 2]>,
    /// Those whose next posts may go.
    briefed: BTreeSet<MailboxId>,
    is_due: bool,
}

impl Briefing {
    /// Whether new mail for `mailbox` must wait. [`Briefing::advance`] then says when it need not.
    pub(super) fn holds(&mut self, tx: &Tx, now: Moment, mailbox: MailboxId) -> Result<bool> {
        let holds = !self.briefed.contains(&mailbox)
            && tx.groups().depends_on_book(&mailbox.0)?
            && !tx.outgoing().ready_heads(&mailbox, 1)?.is_empty();
        if holds && !self.waiting.contains_key(&mailbox) {
            let wait = if tx.is_book_late()? { SHORT_WAIT } else { WAIT_MAX };
            self.waiting.insert(mailbox, [now + SHORT_WAIT, now + wait]);
            self.is_due = true;
        }
        Ok(holds)
    }

    /// Hears that posts have left, or cannot. The next ones are briefed anew.
    pub(super) fn spend(&mut self, mailbox: &MailboxId) {
        self.briefed.remove(mailbox);
    }

    /// Asks for the book if more posts have begun to wait, and returns the groups whose wait has ended.
    pub(super) fn advance(
        &mut self,
        tx: &Tx,
        network: &mut Network,
        reader: &Reader,
        now: Moment,
    ) -> Result<Vec<MailboxId>> {
        if self.waiting.is_empty() {
            return Ok(Vec::new());
        }
        // A follower of the all-staff list is told of each change.
        if std::mem::take(&mut self.is_due)
            && !tx.all_staff_mailbox()?.is_some_and(|list| reader.is_following(&list))
        {
            if network.link().is_none() {
                network.hurry();
            }
            tx.ask_for_revocations()?;
        }
        let (is_read, urgent) = (!tx.are_revocations_coming()?, tx.outgoing().urgent()?);
        if !is_read && self.waiting.values().any(|[late_at, _]| *late_at <= now) && !tx.is_book_late()? {
            tx.note_book_late()?;
        }
        let is_over = |group: &MailboxId, &mut [late_at, ends_at]: &mut [Moment; 2]| {
            is_read
                || now >= if urgent.iter().any(|(mailbox, _)| mailbox == group) { late_at } else { ends_at }
        };
        let ended = Vec::from_iter(self.waiting.extract_if(.., is_over).map(|(group, _)| group));
        self.briefed.extend(&ended);
        Ok(ended)
    }

    /// The groups whose posts wait. Time without a link does not count, so they then begin again.
    pub(super) fn into_waiting(self) -> impl Iterator<Item = MailboxId> {
        self.waiting.into_keys()
    }

    pub(super) fn timers(&self) -> impl Iterator<Item = Moment> {
        self.waiting.values().flatten().copied()
    }
}
