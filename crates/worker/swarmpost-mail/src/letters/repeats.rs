//! The safeguard behind "once". A message is known by its ID, its label and its printed ID, even after it is deleted.

use data_encoding::HEXLOWER;
use swarmpost_base::{MailboxId, MessageId, PublicKey};
use swarmpost_envelope::Address;
use swarmpost_store::{Body, Phase, Record, To};

use crate::letters::take::short_hash;
use crate::letters::{sent, stored};
use crate::{MessageRef, Result, Row, State, Tx};

impl Tx<'_> {
    /// Whether a head that is new to its mailbox is new to its conversation too.
    pub(crate) fn is_unmet(&self, conversation: &PublicKey, record: &Record) -> Result<bool> {
        self.settle_queued_post(conversation, record)?;
        Ok(!self.is_repeat(conversation, record)?)
    }

    /// A post that waits here is saved once another of the worker's devices has sent it under its printed ID.
    fn settle_queued_post(&self, group: &PublicKey, record: &Record) -> Result<()> {
        let is_own_post =
            record.from == self.identity().address().0 && record.mailbox != self.identity().mailbox();
        if let Some(id) = labelled_as(&record.body).filter(|_| is_own_post)
            && let Some(row) = self.find(group, id, true)?
            && matches!(self.outbox_state(row)?, Some(State::Queued | State::Refused(_)))
            && self.intact(row)?.is_some_and(|own| printed_name(group, &own) == printed_name(group, record))
        {
            self.outgoing().end(row, Phase::Done, State::Saved)?;
            self.db.sent().echoed(group, id, Some(row))?;
        }
        Ok(())
    }

    /// Of two copies under one label, the first in the swarm's order is delivered. If the other was shown early, it
    /// stays in its conversation, and no program is handed it.
    pub(crate) fn outrank_later_copy(&self, conversation: &PublicKey, record: &Record) -> Result<()> {
        if let Some(label) = label_name(conversation, record)
            && let Some(row) = self.db.seen().row_of(&label)?
            && self.db.ahead().is_early(row)?
        {
            self.db.seen().remove(&label)?;
            if self.db.messages().get(row)?.is_some_and(|later| later.phase == Phase::UnderWay) {
                self.db.messages().set_phase(row, Phase::Done)?;
            }
        }
        Ok(())
    }

    /// Cuts a received message that is being deleted loose from its row, so that no repair brings it back.
    pub(crate) fn remember_deleted(&self, row: Row, conversation: &PublicKey, record: &Record) -> Result<()> {
        if !self.db.ahead().is_early(row)? {
            return self.remember(conversation, record, None);
        }
        // It must not count as missing. Its label stays with its row, since an earlier message may yet claim that.
        self.note_sequence(record)?;
        Ok(self.db.seen().add(&name(&record.mailbox, record.id), None)?)
    }

    /// Keeps what is being deleted from coming back: under its printed ID, or as the received half of a note to oneself.
    ///
    /// A printed ID is random, and goes with the message's row. Without it, this name cannot test a guess at the text.
    pub(crate) fn remember_content(&self, row: Row, conversation: &PublicKey, record: &Record) -> Result<()> {
        let is_note = record.to.is_some() && *conversation == self.identity().address().0;
        if record.to.is_some() && !self.may_be_stored(row) {
            return Ok(());
        }
        if record.to.is_none() && self.stand_in(&record.mailbox, record.id)? == Some(row) {
            self.remember(conversation, record, Some(row))?;
        }
        let can_come = is_note || !matches!(record.to, Some(To::Person));
        let label = label_name(conversation, record).filter(|_| is_note);
        // Without its file, it is known only by its ID.
        let id = (is_note && matches!(record.body, Body::FileDeleted { .. }))
            .then(|| name(&record.mailbox, record.id));
        let mut names =
            printed_name(conversation, record).filter(|_| can_come).into_iter().chain(label).chain(id);
        Ok(names.try_for_each(|name| self.db.seen().add(&name, None))?)
    }

    /// Whether a message that has no row has been here, under any of its names.
    pub(crate) fn has_deleted(&self, conversation: &PublicKey, record: &Record) -> Result<bool> {
        let me = self.identity().address().0;
        let was_sent = record.from == me && self.meaning(conversation, record.id)?.is_some();
        Ok(match record.to {
            Some(To::Person) => was_sent,
            Some(_) => was_sent || self.is_repeat(conversation, record)?,
            None if was_sent && *conversation != me => true,
            None => !self.first_sight(&record.mailbox, record.id)? || self.is_repeat(conversation, record)?,
        })
    }

    pub(crate) fn may_be_stored(&self, outgoing: Row) -> bool {
        let state = self.entry(outgoing).map(|entry| entry.state);
        matches!(state, Ok(State::Sending | State::Unknown | State::Saved | State::Abandoned))
    }

    /// Records a received message as seen, under every name that it has.
    pub(crate) fn remember(&self, conversation: &PublicKey, record: &Record, row: Option<Row>) -> Result<()> {
        self.remember_printed(conversation, record, row)?;
        if let Some(printed) = labelled_as(&record.body).filter(|_| stored::parts(record) > 0) {
            self.db.seen().add(&spelt_name(&record.mailbox, &record.from, printed), row)?;
        }
        let mut names =
            label_name(conversation, record).into_iter().chain([name(&record.mailbox, record.id)]);
        Ok(names.try_for_each(|name| self.db.seen().add(&name, row))?)
    }

    /// Whether this ID is new to this mailbox.
    pub(crate) fn first_sight(&self, mailbox: &MailboxId, id: MessageId) -> Result<bool> {
        Ok(!self.db.seen().contains(&name(mailbox, id))?)
    }

    /// Notes a head that no conversation shows.
    pub(crate) fn remember_passed(&self, record: &Record) -> Result<()> {
        Ok(self.db.seen().add(&name(&record.mailbox, record.id), None)?)
    }

    /// Whether a conversation has had this message already, by another mailbox or ID.
    fn is_repeat(&self, conversation: &PublicKey, record: &Record) -> Result<bool> {
        // A post may be stored in two of a group's mailboxes, one after the other.
        if self
            .received_row(conversation, MessageRef { author: Address(record.from), id: record.id })?
            .is_some()
        {
            return Ok(true);
        }
        if self.is_under_printed_id(conversation, record)? {
            return Ok(true);
        }
        let Some((name, alone)) = label_name(conversation, record).zip(label_alone(conversation, record))
        else {
            return Ok(false);
        };
        let released = self.db.seen().row_of(&alone)?.map_or(Ok(None), |row| self.intact(row))?;
        Ok(self.db.seen().contains(&name)?
            || released.is_some_and(|released| label_name(conversation, &released) == Some(name)))
    }

    /// A message without a label is printed with its ID. Another device that is given that makes a label of it, and
    /// either may arrive first.
    fn is_under_printed_id(&self, conversation: &PublicKey, record: &Record) -> Result<bool> {
        let Some(name) = printed_name(conversation, record) else { return Ok(false) };
        let find =
            |outgoing| labelled_as(&record.body).map_or(Ok(None), |id| self.find(conversation, id, outgoing));
        // This device's own post is not kept as received too.
        let first = match find(true)? {
            Some(own) if self.may_be_stored(own) && record.from == self.identity().address().0 => Some(own),
            _ => find(false)?,
        };
        let first = first.map_or(Ok(None), |row| self.intact(row))?;
        Ok(self.db.seen().contains(&name)?
            || first.is_some_and(|first| printed_name(conversation, &first) == Some(name)))
    }

    /// If a message's label is a printed ID, keeps the message that has that ID from being shown as well.
    pub(crate) fn remember_printed(
        &self,
        conversation: &PublicKey,
        record: &Record,
        row: Option<Row>,
    ) -> Result<()> {
        let name = labelled_as(&record.body).and_then(|_| printed_name(conversation, record));
        Ok(name.map_or(Ok(()), |name| self.db.seen().add(&name, row))?)
    }
}

/// What `seen` knows a head by.
fn name(mailbox: &MailboxId, id: MessageId) -> [u8; 16] {
    short_hash(mailbox.as_bytes(), &id.0)
}

/// What `seen` knows a message by whatever its packing, which changes its ID; see [`Tx::labelled_id`].
///
/// It covers what the message says. A swarm that has forgotten a label saves other words under it, and those are owed too.
pub(crate) fn label_name(conversation: &PublicKey, record: &Record) -> Option<[u8; 16]> {
    Some(short_hash(&conversation.0, &[label_alone(conversation, record)?, sent::hash_of(record)?].concat()))
}

/// The ID that a message's label spells, if any.
pub(crate) fn labelled_as(body: &Body) -> Option<MessageId> {
    let Body::Chat { label: Some(label), .. } = body else { return None };
    spelt_id(label)
}

/// The ID that is printed as `label`, if any.
pub(crate) fn spelt_id(label: &str) -> Option<MessageId> {
    Some(MessageId(HEXLOWER.decode(label.as_bytes()).ok()?.try_into().ok()?))
}

/// What `seen` knows a message by that has no label, or such a one. The former is remembered so only once it is deleted.
pub(crate) fn printed_name(conversation: &PublicKey, record: &Record) -> Option<[u8; 16]> {
    let has_label = matches!(record.body, Body::Chat { label: Some(_), .. });
    let id = if has_label { labelled_as(&record.body)? } else { record.id };
    Some(short_hash(&conversation.0, &[&record.from.0[..], &id.0, &sent::hash_of(record)?].concat()))
}

/// What leads from a printed ID to the file that has it for a label.
pub(crate) fn spelt_name(mailbox: &MailboxId, from: &PublicKey, printed: MessageId) -> [u8; 16] {
    short_hash(mailbox.as_bytes(), &[&from.0[..], &printed.0].concat())
}

/// What earlier releases knew a labelled message by.
fn label_alone(conversation: &PublicKey, record: &Record) -> Option<[u8; 16]> {
    let Body::Chat { label, .. } = &record.body else { return None };
    let subject =
        [&record.from.0, &record.id.0[..MessageId::LABEL_BYTES], label.as_ref()?.as_bytes()].concat();
    Some(short_hash(&conversation.0, &subject))
}
