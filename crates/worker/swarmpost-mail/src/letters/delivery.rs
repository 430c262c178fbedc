//! A message is apart from its deliveries. Each time that it is sent is one, with an item and a state of its own.
//!
//! A delivery begins under the message's ID, so a swarm that has the message stores nothing. If its reader has dropped
//! a file, the delivery moves to a new item that names the message, since another of their devices may lack the parts.

use serde::{Deserialize, Serialize};
use swarmpost_base::{MessageId, PublicKey, codec};
use swarmpost_envelope::Destination;
use swarmpost_store::{Body, Listed, Phase, Queued, Record, Stage};

use crate::letters::stored;
use crate::{Error, MessageRef, Result, Row, State, Tx};

/// One sending of a message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    /// The message.
    pub message: MessageRef,
    /// The ID of its head and parts in the swarm.
    pub item: MessageId,
    /// How far this sending has come. The message is saved if any one was.
    pub state: State,
}

/// What its author knows of whether a letter reaches its readers, from the least to the most.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Reach {
    /// It has certainly not left, and will not.
    Never,
    /// It was given up after an attempt, has failed, or is being refused. Nothing may count on it, or on its absence.
    Perhaps,
    /// It is in the outbox, and nothing is known to stop it.
    OnItsWay,
    Saved,
}

impl Reach {
    pub fn of(state: &State) -> Self {
        match state {
            State::Cancelled => Self::Never,
            State::Abandoned | State::Failed | State::Refused(_) => Self::Perhaps,
            State::Queued | State::Sending | State::Unknown => Self::OnItsWay,
            State::Saved | State::Delivered | State::Downloading | State::Held { .. } | State::Lost => {
                Self::Saved
            }
        }
    }
}

impl Tx<'_> {
    pub(crate) fn reach_of(&self, row: Row) -> Result<Reach> {
        Ok(match self.entry(row) {
            Ok(entry) if entry.state == State::Unknown && self.outgoing().last_refusal(row)?.is_some() => {
                Reach::Perhaps
            }
            Ok(entry) => Reach::of(&entry.state),
            // Damage must not bring back the words that it has replaced.
            Err(Error::Damaged(_)) => Reach::Saved,
            Err(error) => return Err(error),
        })
    }

    /// The same for one of the worker's letters that may have been deleted, or be another device's.
    pub(crate) fn reach_of_id(&self, conversation: &PublicKey, id: MessageId) -> Result<Reach> {
        match self.find(conversation, id, true)? {
            Some(row) => self.reach_of(row),
            None if self.meaning(conversation, id)?.is_some_and(|it| it.is_unconfirmed) => Ok(Reach::Perhaps),
            None => Ok(Reach::Saved),
        }
    }

    /// [`Tx::cancel`], for words that no longer stand. If they were only going again, nothing is left to tell of that.
    pub(crate) fn call_back(&self, row: Row) -> Result<()> {
        if self.cancel(row)? && self.db.deliveries().was_saved(row)? {
            self.db.messages().set_phase(row, Phase::Done)?;
        }
        Ok(())
    }

    /// The row that shows a message. For a note to oneself it is the sent half, if that is here.
    pub fn row_of(&self, conversation: &PublicKey, message: MessageRef) -> Result<Option<Row>> {
        if message.author == self.identity().address()
            && let Some(own) = self.find(conversation, message.id, true)?
        {
            return Ok(Some(own));
        }
        self.received_row(conversation, message)
    }

    pub(crate) fn received_row(&self, conversation: &PublicKey, message: MessageRef) -> Result<Option<Row>> {
        // Anybody can use any ID.
        for row in self.db.messages().received_among(Some(conversation), message.id..=message.id)? {
            if self.intact(row)?.is_some_and(|record| record.from == message.author.0) {
                return Ok(Some(row));
            }
        }
        Ok(None)
    }

    /// Sends a message again, unless it is in the outbox. Its recipient sees it once, and if it was saved it stays so.
    ///
    /// It fails with [`Error::Incomplete`] if its file is no longer on the device.
    pub fn resend(&self, row: Row) -> Result<()> {
        let to = stored::destination(&self.listed(row)?.record).ok_or(Error::NoMessage)?;
        if self.outbox_state(row)?.is_some() { Ok(()) } else { self.redirect(row, &to) }
    }

    /// Begins a new delivery of an outgoing message, for `to`, at the back of the outbox.
    pub(crate) fn redirect(&self, row: Row, to: &Destination) -> Result<()> {
        let mut listed = self.listed(row)?;
        let record = &mut listed.record;
        if !self.can_be_sent(row, record)? {
            return Err(Error::Incomplete);
        }
        let moved = std::mem::replace(&mut record.mailbox, to.mailbox()) != to.mailbox();
        // What may have been stored once must never be called refused.
        let doubted = match self.outbox_state(row)? {
            Some(State::Queued | State::Refused(_)) => false,
            Some(_) => true,
            None => !moved,
        };
        if moved {
            (record.device, record.sequence) =
                (self.device()?, self.db.seen().next_sequence(&record.mailbox)?);
        } else if listed.phase == Phase::Done {
            self.db.deliveries().note_saved(row)?;
        }
        record.to = Some(stored::to(to));
        self.leave_outbox(row)?;
        self.db.messages().put(row, record)?;
        self.db.messages().set_phase(row, Phase::UnderWay)?;
        self.enter_outbox(&listed, doubted)?;
        self.db.deliveries().set_item(row, listed.record.id)?;
        self.ask_before_uploading(row, &listed.record)
    }

    /// Takes a message out of the outbox. Returns whether it was there.
    ///
    /// That delivery is then [`State::Cancelled`] if nothing has been stored for certain, and otherwise [`State::Abandoned`].
    pub fn cancel(&self, row: Row) -> Result<bool> {
        let Some(queued) = self.leave_outbox(row)? else { return Ok(false) };
        let phase = match queued.stage {
            Stage::Queued | Stage::Refused => Phase::Cancelled,
            Stage::Sending | Stage::Unknown => Phase::Abandoned,
        };
        self.db.messages().set_phase(row, phase)?;
        self.end_text_alone(row).map(|()| true)
    }

    /// Has refused mail tried again now, instead of after its back-off.
    pub fn retry_refused(&self) -> Result<()> {
        self.changes.borrow_mut().retry |= self.db.outbox().unsettle()?;
        Ok(())
    }

    /// Has a file in the outbox wait to hear what its swarm holds of it, from this device or another.
    pub(crate) fn ask_before_uploading(&self, row: Row, record: &Record) -> Result<()> {
        if stored::manifest(record).is_some() {
            self.changes.borrow_mut().outbox.push(record.mailbox);
            self.db.deliveries().set_asking(row, true)?;
        }
        Ok(())
    }

    /// Moves a delivery from an `item` that the swarm will not store again to the next one.
    ///
    /// That follows from the last and from the parts, so however many devices repeat a resend, a mailbox holds it once.
    pub(crate) fn take_next_item(&self, row: Row, record: &Record, mut item: MessageId) -> Result<()> {
        let subject = codec::encode(&(item, stored::manifest(record).map(|manifest| manifest.key)));
        let secret = self.identity().derive_secret("swarmpost 5 next item", &subject);
        item.0[MessageId::CONTENT_BYTES..].iter_mut().zip(secret).for_each(|(byte, next)| *byte = next);
        self.take_item(row, record, item)
    }

    /// Has a delivery begin again as this `item`.
    pub(crate) fn take_item(&self, row: Row, record: &Record, item: MessageId) -> Result<()> {
        self.db.deliveries().set_item(row, item)?;
        self.db.outbox().upload_none(row)?;
        self.db.outbox().upload_all(row, false)?;
        self.changes.borrow_mut().outbox.push(record.mailbox);
        self.ask_before_uploading(row, record)?;
        self.outgoing().doubt(row)
    }

    /// Whether all of a message is still on the device.
    pub(crate) fn can_be_sent(&self, row: Row, record: &Record) -> Result<bool> {
        let is_gone = matches!(record.body, Body::FileDeleted { .. } | Body::Sealed { head: None, .. });
        Ok(!is_gone && !self.lacks_parts(row, record)?)
    }

    pub(crate) fn enter_outbox(&self, listed: &Listed, doubted: bool) -> Result<()> {
        self.changes.borrow_mut().outbox.push(listed.record.mailbox);
        self.db.outbox().add(listed.row, &listed.conversation, &listed.record, doubted)?;
        if listed.record.is_urgent() { self.hurry_texts_before(listed.row) } else { Ok(()) }
    }

    pub(crate) fn leave_outbox(&self, row: Row) -> Result<Option<Queued>> {
        let queued = self.db.outbox().remove(row)?;
        if let Some(Queued { mailbox, .. }) = queued {
            self.tell(|feature| feature.left_outbox(self, row))?;
            // A leaver waits for their last post.
            let is_post = self.db.groups().contains(&mailbox.0)?;
            let mut changes = self.changes.borrow_mut();
            changes.outbox.push(mailbox);
            changes.groups |= is_post;
        }
        Ok(queued)
    }
}
