//! What a swarm already holds of a message decides how it is delivered.
//!
//! A file that may have been sent before asks first. Anything else hears of another head when its own is turned down.

use bytes::Bytes;
use swarmpost_base::{MailboxId, MessageId, PublicKey, limits::BATCH_ITEMS_MAX};
use swarmpost_store::{Loss, Phase, Record};
use swarmpost_wire::mail::{Found, Item, ItemKind};

use crate::letters::repeats::labelled_as;
use crate::letters::stored;
use crate::{Outgoing, Parcel, Result, Row, State};

impl Outgoing<'_> {
    /// The heads to ask after before anything else goes to a mailbox. They have no bodies.
    pub fn questions(&self, mailbox: &MailboxId) -> Result<Vec<Parcel>> {
        let (mut questions, mut places) =
            (Vec::new(), self.0.db.deliveries().asking(mailbox, BATCH_ITEMS_MAX / 2)?);
        if self.0.db.outbox().has_repeats()? && self.ready_heads(mailbox, 1)?.is_empty() {
            places.extend(self.0.db.outbox().next_lost_file(mailbox, self.0.resend_allowance()?)?);
        }
        for place in places {
            let Some(row) = self.0.db.outbox().at(place)?.map(|queued| queued.row) else { continue };
            let question = |id, is_labelled| {
                let item = Item { id, kind: ItemKind::Head { parts: 0 }, body: Bytes::new() };
                Parcel { place, row, item, tried: true, is_labelled, is_question: true }
            };
            let asked = self.unless_damaged(row, |record, item| {
                let printed = labelled_as(&record.body).map(|id| question(id, false));
                Ok(Some(printed.into_iter().chain([question(item, self.is_labelled(row, item)?)])))
            })?;
            questions.extend(asked.into_iter().flatten());
        }
        Ok(questions)
    }

    /// Takes the swarm's answer to one of them.
    pub fn take_answer(&self, question: &Parcel, found: Option<Found>) -> Result<()> {
        let (tx, row, outbox) = (self.0, question.row, self.0.db.outbox());
        if outbox.at(question.place)?.is_none() || !tx.db.deliveries().is_asking(row)? {
            return Ok(());
        }
        if tx.db.deliveries().item(row)?.is_some_and(|item| item != question.item.id) {
            // It is the ID that the label spells, which may be this very message's.
            return found.map_or(Ok(()), |_| self.doubt(row));
        }
        let is_lost_file = outbox.is_lost_file(question.place)?;
        if is_lost_file
            && found.is_none()
            && !tx.spend_allowance(outbox.record(row)?.as_ref().map_or(0, stored::parts))?
        {
            return Ok(());
        }
        tx.db.deliveries().set_asking(row, false)?;
        let Some((found, (conversation, record))) = found.zip(self.message(row)?) else {
            return Ok(if outbox.uploads_left(row)? == 0 { outbox.upload_all(row, true) } else { Ok(()) }?);
        };
        if self.must_pass(&conversation, row, &record, found.id)? {
            return tx.take_next_item(row, &record, question.item.id);
        }
        if self.is_saved_as(&conversation, row, &record, found.id)? {
            tx.db.deliveries().note_saved(row)?;
            // Nobody has asked for a file that was only thought lost.
            if found.is_dropped && !is_lost_file && stored::manifest(&record).is_some() {
                return tx.take_next_item(row, &record, question.item.id);
            }
            self.doubt(row)?;
        }
        // The head alone will be acknowledged, or told of the other.
        Ok(outbox.upload_none(row)?)
    }

    /// Hears that another of the worker's devices has saved `other` under a head's label. If that is the same message,
    /// this one is saved. If it is another, this one never can be.
    pub fn mark_taken(&self, head: &Parcel, other: MessageId) -> Result<()> {
        let (tx, row) = (self.0, head.row);
        let Some((conversation, record)) = self.message(row)? else {
            return self.end(row, Phase::Failed, State::Failed);
        };
        if self.must_pass(&conversation, row, &record, other)? {
            // Only its reader can tell, and hides it if it is the same.
            return if self.is_waiting(head)? {
                tx.take_next_item(row, &record, head.item.id)
            } else {
                Ok(())
            };
        }
        if self.is_saved_as(&conversation, row, &record, other)? {
            return self.mark_saved(head);
        }
        if tx.db.outbox().get(row)?.is_some() {
            self.end(row, Phase::Failed, State::Failed)?;
            tx.db.messages().lose(row, Loss::IdTaken)?;
        }
        tx.tie(&conversation, other)
    }

    /// Whether a message goes as a further item, though its swarm has `other` under its label.
    ///
    /// A file that was saved is owed to its reader. A new one fails, since an earlier release would take it for its text.
    fn must_pass(&self, conversation: &PublicKey, row: Row, own: &Record, other: MessageId) -> Result<bool> {
        Ok(self.0.says_nothing(conversation, own, other)?
            || self.0.is_text_alone_of(own, other) && self.0.db.deliveries().was_saved(row)?)
    }

    fn is_saved_as(
        &self,
        conversation: &PublicKey,
        row: Row,
        own: &Record,
        other: MessageId,
    ) -> Result<bool> {
        Ok(!self.0.is_text_alone_of(own, other) && self.0.is_same_message(conversation, row, own, other)?)
    }

    fn message(&self, row: Row) -> Result<Option<(PublicKey, Record)>> {
        Ok(self.0.db.messages().conversation(row)?.zip(self.0.intact(row)?))
    }
}
