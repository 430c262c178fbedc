//! A message that lacks its parts gets them from any later head that repeats it.

use swarmpost_base::{MailboxId, MessageId};
use swarmpost_envelope::Opened;
use swarmpost_store::{Body, Listed, Loss, Phase, Record};

use crate::letters::repeats::{label_name, labelled_as, printed_name, spelt_name};
use crate::letters::stored;
use crate::letters::take::Arrival;
use crate::{Result, Row, Tx};

impl Tx<'_> {
    /// Gives a head's parts to any message that it repeats and that lacks its own.
    ///
    /// Its sender's other device may have packed it another way, or made a label of its printed ID.
    pub(crate) fn mend_file(&self, arrival: &Arrival, opened: &Opened) -> Result<()> {
        let (id, body) = (opened.message.unwrap_or(arrival.id), stored::body(opened.content.clone()));
        let (key, Body::Chat { parts: new_parts, .. }) = (&arrival.mailbox.0, &body) else { return Ok(()) };
        let mut rows = self.db.messages().received_among(None, id.under_same_label())?;
        if let Some(printed) = labelled_as(&body) {
            rows.extend(self.db.messages().received_among(None, printed..=printed)?);
        }
        rows.extend(self.db.seen().row_of(&spelt_name(&arrival.mailbox, &opened.from.0, id))?);
        for row in rows {
            let Some(mut old) = self.intact(row)? else { continue };
            let purpose = stored::purpose_of(&opened.content);
            let new = Record { id, body: body.clone(), from: opened.from.0, purpose, ..old.clone() };
            let is_same = [label_name, printed_name]
                .iter()
                .any(|name| name(key, &old).is_some_and(|old| name(key, &new) == Some(old)));
            let is_barred = self.gate().is_blocked(&old.from)? && self.db.files().download(row)?.is_none();
            if old.mailbox != arrival.mailbox || !is_same || is_barred {
                continue;
            }
            let is_incomplete = self.lacks_parts(row, &old)? || self.listed(row)?.phase == Phase::Failed;
            if is_incomplete
                && stored::manifest(&old) != stored::manifest(&new)
                && let Body::Chat { parts, .. } = &mut old.body
            {
                *parts = *new_parts;
                self.db.files().remove_parts(row)?;
                self.db.messages().put(row, &old)?;
            }
            self.await_lost_parts(row, arrival)?;
        }
        Ok(())
    }

    /// Awaits a file again that its swarm had let go, if all of its parts have come after all. There are `count` of those.
    pub(crate) fn revive_file(&self, mailbox: &MailboxId, id: MessageId, count: usize) -> Result<()> {
        use Loss::{Barred, Dropped, Expired, GivenUp, Gone};
        let messages = self.db.messages();
        for row in messages.received_among(None, id..=id)? {
            if let Some(Listed { phase: Phase::Failed, record, .. }) = messages.get(row)?
                && (record.mailbox, usize::from(stored::parts(&record))) == (*mailbox, count)
                && matches!(messages.loss(row)?, Gone | Expired | Dropped | GivenUp | Barred)
                && !self.gate().is_blocked(&record.from)?
            {
                messages.set_phase(row, Phase::UnderWay)?;
                self.db.deliveries().set_item(row, id)?;
                // Its head has no number in the mailbox any more.
                self.await_parts(row, &record, u64::MAX, self.wall())?;
            }
        }
        Ok(())
    }

    /// If a message lacks its parts, the swarm has them with the head that has just come.
    pub(crate) fn await_lost_parts(&self, row: Row, arrival: &Arrival) -> Result<()> {
        let listed = self.listed(row)?;
        if !self.lacks_parts(row, &listed.record)? {
            return Ok(());
        }
        if listed.phase == Phase::Failed {
            self.db.messages().set_phase(row, Phase::UnderWay)?;
        }
        self.changes.borrow_mut().downloads = true;
        self.db.deliveries().set_item(row, arrival.id)?;
        self.await_parts(row, &listed.record, arrival.number, arrival.expires_at)
    }
}
