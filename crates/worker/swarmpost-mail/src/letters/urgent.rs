//! Urgent mail takes the earlier texts to its recipient with it, even those that are long enough to travel in parts.

use swarmpost_base::{MailboxId, codec};
use swarmpost_store::Body;
use swarmpost_wire::mail::Refusal;

use crate::{Result, Row, Tx};

/// Whether a refusal will stand until the swarm has more room.
pub fn is_want_of_room(refusal: &Refusal) -> bool {
    matches!(refusal, Refusal::MailboxFull | Refusal::DiskFull | Refusal::TooManyMailboxes)
}

impl Tx<'_> {
    /// Has the long texts that were queued before an urgent message leave as if they were urgent too.
    pub(crate) fn hurry_texts_before(&self, urgent: Row) -> Result<()> {
        let outbox = self.db.outbox();
        let Some(queued) = outbox.get(urgent)? else { return Ok(()) };
        for (place, row) in outbox.with_parts(&queued.mailbox, false)? {
            if place < queued.place && self.is_long_text(row)? {
                outbox.hurry(row)?;
            }
        }
        Ok(())
    }

    /// The place of a mailbox's first long text that is hurried and not among the `ready`. No later text may pass it,
    /// unless the swarm has no room for parts: that may last for days.
    pub(crate) fn awaited_text(&self, mailbox: &MailboxId, ready: &[i64]) -> Result<Option<i64>> {
        let outbox = self.db.outbox();
        for (place, row) in outbox.with_parts(mailbox, true)? {
            // A dummy is hurried only if it stands for one.
            if !ready.contains(&place) && (row.0 < 0 || self.is_long_text(row)?) {
                let mut refusals = outbox.refusals_with_parts(mailbox)?.into_iter();
                let is_full =
                    refusals.any(|bytes| codec::decode(&bytes).is_ok_and(|it: Refusal| is_want_of_room(&it)));
                return Ok((!is_full).then_some(place));
            }
        }
        Ok(None)
    }

    pub(crate) fn is_long_text(&self, row: Row) -> Result<bool> {
        let body = self.intact(row)?.map(|record| record.body);
        Ok(matches!(body, Some(Body::Chat { file_name: None, parts: Some(_), .. })))
    }
}
