//! Puts lost mail, and the dummies that cover it, into the outbox. The engine then sends both alike.

use std::collections::BTreeMap;

use swarmpost_base::{MailboxId, PublicKey, limits::PART_BYTES_MAX};
use swarmpost_store::{Body, Listed, Loss, Phase, Record, StubId};

use super::{Custody, Saved};
use crate::letters::stored;
use crate::{Error, Event, Parcel, Result, Row, State};

/// By place in the outbox.
pub(super) type Repeats = BTreeMap<i64, Repeat>;

pub(super) struct Repeat {
    /// `None` for a notice.
    pub row: Option<Row>,
    pub saved: Saved,
    /// Whether it may have expired before the loss. A message is then left to its sender. Nobody could be asked about a notice.
    pub is_in_doubt: bool,
}

/// The stub that the dummy at a place in the outbox stands for, if it is a dummy's.
pub(super) fn dummy_at(place: i64) -> Option<StubId> {
    StubId::at(place).filter(|id| id.dummy_place() == place)
}

impl Parcel {
    /// Whether it only looks like mail that goes again. See [`crate::Outgoing::disguise`].
    pub fn is_dummy(&self) -> bool {
        dummy_at(self.place).is_some()
    }

    /// Whether it is lost mail, or a dummy.
    pub fn is_again(&self) -> bool {
        self.place < 0
    }

    /// Otherwise it is a dummy, or a notice that goes again.
    pub(crate) fn is_message(&self) -> bool {
        self.row.0 > 0
    }
}

impl Custody<'_> {
    pub(super) fn requeue(self, repeats: Repeats) -> Result<()> {
        let tx = self.tx;
        if !repeats.is_empty() {
            tx.begin_allowance()?;
        }
        for (place, Repeat { row, saved, is_in_doubt }) in repeats {
            let message = match row.map(|row| tx.listed(row)).transpose() {
                Err(Error::Damaged(_) | Error::NoMessage) => continue,
                message => message?,
            };
            let is_whole = message.as_ref().map_or(Ok(true), |it| tx.can_be_sent(it.row, &it.record))?;
            match &message {
                Some(message) if dummy_at(place).is_none() => {
                    let is_wanted = !is_in_doubt || tx.db.outbox().get(message.row)?.is_some();
                    let goes_again = is_whole && is_wanted && tx.gate().prepare_resend(message)?;
                    if is_wanted && !is_whole {
                        tx.gate().stand_in_for(message)?;
                    }
                    if goes_again || !tx.gate().is_needless(message)? {
                        self.requeue_message(place, message, goes_again)?
                    }
                }
                None if dummy_at(place).is_none()
                    && !tx.gate().prepare_notice(&saved.mailbox, saved.item)? =>
                {
                    StubId::at(place).map_or(Ok(()), |id| tx.db.stubs().remove(id))?
                }
                _ if is_whole => self.queue_unlisted(place, saved)?,
                _ => {}
            }
            // Later texts wait for a long one, so it cannot wait as a file does. Nor can an order. Its dummy must look the same.
            if let Some((message, queued)) = message.zip(tx.db.outbox().at(place)?)
                && (tx.is_long_text(message.row)?
                    || stored::parts(&message.record) > 0 && tx.gate().is_order(&message)?)
            {
                tx.db.outbox().hurry(queued.row)?;
            }
        }
        Ok(())
    }

    fn requeue_message(self, place: i64, message: &Listed, goes_again: bool) -> Result<()> {
        let (tx, &Listed { row, ref conversation, ref record, .. }) = (self.tx, message);
        let is_file = matches!(record.body, Body::Chat { file_name: Some(_), parts: Some(_), .. });
        if is_file && tx.db.outbox().get(row)?.is_some() {
            // The worker has asked for it to go again, so it need not wait as lost files do.
            return Ok(());
        }
        // A repeat of a text moves up to its place among the lost ones.
        let was_urgent = tx.leave_outbox(row)?.is_some() && record.is_urgent();
        tx.db.deliveries().note_saved(row)?;
        let state = if goes_again {
            tx.db.messages().set_phase(row, Phase::UnderWay)?;
            self.enter(place, row, conversation, record)?;
            if was_urgent {
                tx.db.outbox().hurry(row)?;
            }
            State::Unknown
        } else {
            tx.db.messages().lose(row, Loss::GivenUp)?;
            State::Failed
        };
        tx.emit(Event::Outcome { row, mailbox: record.mailbox, id: record.id, state, attempts: 0 });
        Ok(())
    }

    fn queue_unlisted(self, place: i64, saved: Saved) -> Result<()> {
        let tx = self.tx;
        let (mailbox, id, head) = match dummy_at(place) {
            // Dummies have a queue of their own, so that no request mixes them with mail.
            Some(_) => {
                let queue = blake3::derive_key("swarmpost 5 queue of dummies", saved.queue.as_bytes());
                (MailboxId(PublicKey(queue)), tx.random_id(), Some(vec![0; saved.head_bytes].into()))
            }
            None => (saved.queue, saved.item, saved.notice),
        };
        let record = Record {
            mailbox,
            id,
            from: tx.identity().address().0,
            device: 0,
            sequence: 0,
            written_at: tx.wall(),
            stored_at: tx.wall(),
            saved_at: None,
            endorsers: Vec::new(),
            purpose: Default::default(),
            body: Body::Sealed { parts: saved.parts_bytes.div_ceil(PART_BYTES_MAX) as u16, head },
            to: None,
        };
        self.enter(place, Row(place), &mailbox.0, &record)
    }

    /// A file asks first, since a member may have handed it over, and since low-data mode may have it wait.
    fn enter(self, place: i64, row: Row, conversation: &PublicKey, record: &Record) -> Result<()> {
        let (tx, parts) = (self.tx, stored::parts(record));
        tx.changes.borrow_mut().outbox.push(record.mailbox);
        tx.db.outbox().add_again(place, row, conversation, record, parts)?;
        Ok(if parts > 0 { tx.db.deliveries().set_asking(row, true) } else { Ok(()) }?)
    }
}
