//! "Delivered". Receipts ride in the letters that go anyway, since one that left by itself would link two people.
//!
//! Only a person's "Got it" is a letter of its own. Posts have no receipts.

mod checking;
mod confirmed;
mod held;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, MessageId, PublicKey};
use swarmpost_envelope::{Address, Kind, Message, Opened, Run, Stamp, Tally};
use swarmpost_store::{Body, Mailbox, Record, Setting, To};
use swarmpost_wire::mail::Page;

use super::witness::Witness;
use crate::letters::hooks::{Feature, FeatureState};
use crate::letters::stored;
use crate::letters::take::{Letter, Via};
use crate::social::{InputError, Line};
use crate::table;
use crate::{Entry, MessageRef, Result, Row, State, Tx};

/// How many seconds mail waits, as the last page with any mail has shown.
const RETENTION: Setting<u64> = Setting::new("retention seen");
const RETENTION_DEFAULT: Duration = Duration::from_hours(14 * 24);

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
    /// Says "Got it" to an urgent message, and counts that as read. Returns the receipt's row. Saying it twice sends it once.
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
        self.acknowledgment(&entry)?.map_or_else(|| self.post(&entry.conversation, receipt, None), Ok)
    }

    /// Adds what receipts say of a line.
    pub(crate) fn mark_receipt(&self, entry: &Entry, line: &mut Line) -> Result<()> {
        let is_direct = self.is_direct_mail(entry) || line.to.is_some() && entry.conversation != entry.from.0;
        if !is_direct || !entry.message.kind.rules().is_shown {
            return Ok(());
        }
        let (person, letter) = (&Address(entry.conversation), Run::of(entry.stamp));
        if self.acknowledgment(entry)?.is_some() {
            line.receipt = Some(Receipt::Acknowledged);
        } else if !entry.outgoing {
            line.may_acknowledge = line.urgent && !line.request;
        } else if entry.state == State::Saved && self.has_confirmed(person, |run| run.covers(letter))? {
            // One that is not saved may only share its number with a letter from a copy of this home.
            line.receipt = Some(Receipt::Delivered);
        } else if !line.superseded
            && self.has_expired(entry)?
            && (line.urgent || self.has_confirmed(person, |run| run.is_after(letter))?)
        {
            line.receipt = Some(Receipt::Expired);
            line.may_resend = line.disappears_after.is_none()
                && self.can_be_sent(entry.row, &self.listed(entry.row)?.record)?;
        }
        Ok(())
    }

    /// Whether a message to a person has waited in its swarm for as long as mail does.
    pub(crate) fn has_expired(&self, entry: &Entry) -> Result<bool> {
        let is_waiting = entry.outgoing && entry.state == State::Saved && entry.resend.is_none();
        let Some(saved_at) = entry.saved_at.filter(|_| is_waiting) else { return Ok(false) };
        Ok(self.wall() - saved_at > self.setting(RETENTION)?.map_or(RETENTION_DEFAULT, Duration::from_secs))
    }

    /// The row of its reader's "Got it".
    fn acknowledgment(&self, entry: &Entry) -> Result<Option<Row>> {
        for other in if entry.message.urgent { self.letters_about(entry.row)? } else { Vec::new() } {
            let counts = match other.outgoing {
                _ if other.message.kind != Kind::Receipt || other.outgoing == entry.outgoing => false,
                true => !matches!(other.latest_state(), State::Cancelled | State::Failed),
                false => self.doubt_to_show(&other)?.is_none(),
            };
            if counts {
                return Ok(Some(other.row));
            }
        }
        Ok(None)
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
        if stored::parts(record) == 0 { tx.note_held(&record.from, tally_of(record)) } else { Ok(()) }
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
        tx.note_own_letter(&record)?;
        Ok(tx.db.messages().put(row, &Record { saved_at: Some(tx.wall()), ..record })?)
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
        let seconds = u64::from(page.age_seconds) + u64::from(page.expires_in_seconds);
        // Each of the two is rounded.
        let is_news = page.expires_in_seconds > 0
            && tx.setting(RETENTION)?.is_none_or(|known| known.abs_diff(seconds) > 1);
        if is_news { tx.set_setting(RETENTION, &seconds) } else { Ok(()) }
    }
}
