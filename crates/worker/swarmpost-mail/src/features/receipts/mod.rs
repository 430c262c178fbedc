//! "Delivered". Receipts ride in the letters that go anyway, since one that left by itself would link two people.
//!
//! Only a person's "Got it" is a letter of its own. Posts have no receipts.

mod checking;
mod confirmed;
mod expiry;
mod held;

use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, MessageId, PublicKey};
use swarmpost_envelope::{Address, Kind, Message, Opened, Run, Stamp, Tally};
use swarmpost_store::{Body, Mailbox, Record, To};
use swarmpost_wire::mail::Page;

use super::witness::Witness;
use crate::letters::delivery::Reach;
use crate::letters::hooks::{Feature, FeatureState};
use crate::letters::stored;
use crate::letters::take::{Letter, Via};
use crate::social::{InputError, Line};
use crate::table;
use crate::{Entry, MessageRef, Result, Row, State, Tx};

/// What is known of a message beyond its being saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Receipt {
    /// One of its reader's devices has had all of it.
    Delivered,
    /// Its reader has said "Got it".
    Acknowledged,
    /// It has expired without either, and it is urgent or a later one has been delivered. It may have arrived all the same.
    Expired,
}

impl Tx<'_> {
    /// Says "Got it" to an urgent message, and counts that as read. Returns the receipt's row.
    ///
    /// Saying it again sends it again, unless it is still in the outbox, since the first may not have arrived.
    pub fn acknowledge(&self, row: Row) -> Result<Row> {
        let entry = self.entry(row)?;
        if !self.is_direct_mail(&entry) || !entry.message.urgent || self.is_hidden(row)? {
            return Err(InputError::NeedsNoReceipt(row).into());
        }
        self.mark_one_read(row)?;
        let receipt = Message {
            kind: Kind::Receipt,
            about: Some(entry.reference()),
            urgent: true,
            ..Message::default()
        };
        for earlier in self.receipts_for(&entry)? {
            if self.outbox_state(earlier.row)?.is_some() {
                return Ok(earlier.row);
            }
        }
        // Its sender may show it only as the letter that it repeats.
        if let Some(earlier) = self.repeated_by(row)? {
            self.post(&entry.conversation, Message { about: Some(earlier), ..receipt.clone() }, None)?;
        }
        self.post(&entry.conversation, receipt, None)
    }

    /// Adds what receipts say of a line.
    pub(crate) fn mark_receipt(&self, entry: &Entry, line: &mut Line) -> Result<()> {
        let is_direct = self.is_direct_mail(entry) || line.to.is_some() && entry.conversation != entry.from.0;
        if !is_direct || !entry.message.kind.rules().is_shown {
            return Ok(());
        }
        let (person, letter) = (&Address(entry.conversation), Run::of(entry.stamp));
        if self.is_acknowledged(entry)? {
            line.receipt = Some(Receipt::Acknowledged);
        } else if !entry.outgoing {
            line.may_acknowledge = line.urgent && !line.request;
        } else if entry.state == State::Saved && self.has_confirmed(person, |run| run.covers(letter))? {
            // One that is not saved may only share its number with a letter from a copy of this home.
            line.receipt = Some(Receipt::Delivered);
        } else if (!line.superseded || line.file.is_some())
            && self.has_expired(entry)?
            && (entry.message.urgent || self.has_confirmed(person, |run| run.is_after(letter))?)
        {
            line.receipt = Some(Receipt::Expired);
            line.may_resend = line.disappears_after.is_none()
                && (!line.superseded || line.revised_by.is_some())
                && self.can_be_sent(entry.row, &self.listed(entry.row)?.record)?;
        }
        Ok(())
    }

    /// Whether its reader has said "Got it", by a letter that is not known to have stopped on its way.
    fn is_acknowledged(&self, entry: &Entry) -> Result<bool> {
        for other in self.receipts_for(entry)? {
            let counts = match other.outgoing {
                true => self.reach_of(other.row)? >= Reach::OnItsWay,
                false => self.doubt_to_show(&other)?.is_none(),
            };
            if counts {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn receipts_for(&self, entry: &Entry) -> Result<Vec<Entry>> {
        let mut all = if entry.message.urgent { self.letters_about(entry.row)? } else { Vec::new() };
        all.retain(|it| it.message.kind == Kind::Receipt && it.outgoing != entry.outgoing);
        Ok(all)
    }

    fn is_direct_mail(&self, entry: &Entry) -> bool {
        let me = self.identity().address().0;
        !entry.outgoing && entry.mailbox.0 == me && entry.conversation != me
    }

    fn is_to_another(&self, record: &Record) -> bool {
        matches!(record.to, Some(To::Person)) && record.mailbox != self.identity().mailbox()
    }

    fn note_own_letter(&self, record: &Record) -> Result<()> {
        let is_marked = self.is_to_another(record) && has_mark(record);
        if is_marked { self.note_mark(&record.mailbox.0, tally_of(record)) } else { Ok(()) }
    }

    fn is_from_another(&self, record: &Record) -> bool {
        record.to.is_none() && record.mailbox == self.identity().mailbox() && record.from != record.mailbox.0
    }
}

/// Only what a person reads has a mark, since linked devices do not share the other letters.
fn has_mark(record: &Record) -> bool {
    stored::rules(record).is_shown && !matches!(record.body, Body::Group(_))
}

/// Its file may have been given up before it had come.
fn is_without_file(record: &Record) -> bool {
    matches!(record.body, Body::FileDeleted { .. })
}

fn tally_at(stamp: Stamp, record: &Record) -> Tally {
    if has_mark(record) { Tally::of(stamp, record.id) } else { Run::of(stamp).into() }
}

fn tally_of(record: &Record) -> Tally {
    tally_at(stored::stamp(record, false), record)
}

pub(crate) struct Hooks;

impl Feature for Hooks {
    fn taken(&self, tx: &Tx, _: Row, Letter { record, .. }: &Letter, via: Via) -> Result<()> {
        tx.note_own_letter(record)?;
        // A stranger's hidden letter must leave nothing behind.
        if !tx.is_from_another(record)
            || !stored::rules(record).is_shown && tx.gate().is_request(&record.from)?
        {
            return Ok(());
        }
        for tally in via.head().map_or(&[][..], |head| head.receipts) {
            tx.check_receipt(&record.from, *tally, Witness::of(record))?;
        }
        if stored::parts(record) == 0 && !is_without_file(record) {
            tx.note_held(&record.from, tally_of(record))
        } else {
            Ok(())
        }
    }

    fn written(&self, tx: &Tx, row: Row, person: &PublicKey, record: &Record) -> Result<()> {
        tx.note_own_letter(record)?;
        if tx.is_to_another(record) && stored::parts(record) == 0 {
            tx.offer_carrier(row, person)
        } else {
            Ok(())
        }
    }

    fn whole(&self, tx: &Tx, row: Row) -> Result<()> {
        let record = tx.listed(row)?.record;
        if tx.is_from_another(&record) { tx.note_held(&record.from, tally_of(&record)) } else { Ok(()) }
    }

    /// Its sender has missed the receipt.
    fn repeated(&self, tx: &Tx, _: &MailboxId, id: MessageId, opened: &Opened) -> Result<()> {
        match tx.received_row(&opened.from.0, MessageRef { author: opened.from, id })? {
            Some(row)
                if let record = tx.listed(row)?.record
                    && tx.is_from_another(&record)
                    && !is_without_file(&record)
                    && !tx.lacks_parts(row, &record)? =>
            {
                tx.note_held(&record.from, tally_at(opened.stamp, &record))
            }
            _ => Ok(()),
        }
    }

    fn saved(&self, tx: &Tx, row: Row) -> Result<()> {
        let Some(record) = tx.intact(row)?.filter(|it| tx.is_to_another(it)) else { return Ok(()) };
        // It may have been given another number since it was written.
        tx.note_own_letter(&record)
    }

    fn emptied(&self, tx: &Tx, conversation: &PublicKey) -> Result<()> {
        tx.forget_held(conversation)?;
        tx.forget_marks(conversation)?;
        confirmed::CONFIRMED.remove(tx, &conversation.0)
    }

    fn carried(
        &self,
        tx: &Tx,
        conversation: &PublicKey,
        letter: Option<&Record>,
    ) -> Result<Option<FeatureState>> {
        let all = if letter.is_none() { tx.receipts_to_carry(Address(*conversation))? } else { None };
        Ok(all.map(|all| FeatureState::new(table::Kind::Confirmed, &all)))
    }

    fn take_carried(&self, tx: &Tx, state: &FeatureState) -> Result<()> {
        state.of(table::Kind::Confirmed).map_or(Ok(()), |all| tx.take_receipts(all))
    }

    fn page_came(&self, tx: &Tx, _: &Mailbox, page: &Page) -> Result<()> {
        tx.note_times_in(page)
    }
}
