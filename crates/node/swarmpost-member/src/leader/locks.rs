//! The leader's decision on an offer for a person's lock. The lock is the mailbox's record, so it is logged and mirrored as one.

use swarmpost_base::MailboxId;
use swarmpost_wire::lock::Lock;
use swarmpost_wire::mail::Reply;

use super::{Desk, Verdict};

impl Desk<'_> {
    pub(super) fn judge_lock(&mut self, mailbox: &MailboxId, offer: &Lock) -> Verdict {
        let mut held = self.held(mailbox).clone();
        match held.put_for(mailbox, offer) {
            Err(error) => Verdict::OnCommit(Reply::Declined(error.into())),
            Ok(None) => Verdict::OnCommit(Reply::RecordPut),
            Ok(Some(put)) => {
                held.apply(&put);
                self.take_put(mailbox, &put, held)
            }
        }
    }
}
