//! The leader's decision on an offer for a person's lock. The lock is the mailbox's record, so it is logged and mirrored as one.

use swarmpost_base::{MailboxId, PublicKey};
use swarmpost_wire::dates::Offered;
use swarmpost_wire::lock::Lock;
use swarmpost_wire::mail::{Op, Refusal, Reply};
use swarmpost_wire::postmarks::Postmark;

use super::{Desk, Verdict};
use crate::locks::{is_unsettled, may_be_behind, postmark_key};

impl Desk<'_> {
    /// Brings back any lock that a loss has taken from a mailbox. While one may be missing, only mail goes in.
    pub(super) fn settle_lock(&mut self, mailbox: &MailboxId, op: &Op) -> Result<(), Refusal> {
        let is_mail = matches!(op, Op::Send(_) | Op::PostIn { .. } | Op::Probe(_) | Op::Find(_));
        if !is_mail
            && is_unsettled(self.age(), self.ledger)
            && may_be_behind(self.held(mailbox), self.age(), self.ledger)
        {
            return Err(Refusal::AwaitsLocks);
        }
        self.open_deposits(mailbox)
    }

    pub(super) fn judge_lock(
        &mut self,
        mailbox: &MailboxId,
        offer: (&Lock, Option<Postmark>),
        by: Option<PublicKey>,
    ) -> Verdict {
        let mut held = self.held(mailbox).clone();
        match held.put_postmarked(
            mailbox,
            offer,
            Offered { at: self.now.wall, by },
            postmark_key(self.custody(), mailbox),
        ) {
            Err(error) => Verdict::OnCommit(Reply::Declined(error.into())),
            Ok(None) => Verdict::OnCommit(Reply::RecordPut),
            Ok(Some(put)) => {
                held.apply(&put);
                self.take_put(mailbox, &put, held)
            }
        }
    }
}
