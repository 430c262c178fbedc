//! What becomes of one head that has been opened: it is shown once, in its place, or passed over.

use data_encoding::HEXLOWER;
use swarmpost_base::{MailboxId, MessageId, PublicKey, WallTime};
use swarmpost_envelope::{Address, Content, Opened};
use swarmpost_store::{Body, Phase, Record, To};

use crate::letters::ahead::Awaited;
use crate::letters::display::{Follows, Timing};
use crate::letters::{sent, stored};
use crate::{Error, Event, MessageRef, Result, Row, State, Tx, social};

/// Where a head was found.
pub(crate) struct Arrival<'a> {
    pub mailbox: MailboxId,
    /// The item's, which need not be its message's.
    pub id: MessageId,
    pub number: u64,
    pub saved_at: Option<WallTime>,
    pub expires_at: WallTime,
    /// Whether the cursor is past its number already.
    pub passed: bool,
    /// Whether it was acted on before a repair set the cursor back.
    pub repeated: bool,
    /// The row that is set aside for its number.
    pub reserved: Option<Row>,
    pub timing: &'a Timing,
    pub awaited: &'a Awaited,
}

impl Tx<'_> {
    /// How many of a sender's messages have been overtaken by later ones and are still missing.
    pub fn missing_from(&self, sender: &Address) -> Result<u64> {
        Ok(self.db.seen().missing_from(&sender.0)?)
    }

    pub(crate) fn take_head(&self, arrival: &Arrival, mut opened: Opened, digest: [u8; 32]) -> Result<()> {
        self.rename_if_caption_came_alone(arrival, &mut opened)?;
        let (mailbox, id) = (arrival.mailbox, opened.message.unwrap_or(arrival.id));
        if arrival.awaited.any && self.pass_if_resent(arrival)? {
            return Ok(());
        }
        if mailbox == self.identity().mailbox() && opened.from == self.identity().address() {
            self.db.sent().echoed(&mailbox.0, id, None)?;
        }
        let (is_new, follows) = (self.first_sight(&mailbox, id)?, Follows::of(&opened));
        match &opened.content {
            _ if arrival.passed && !is_new => return Ok(()),
            Content::Group(event) if arrival.repeated || !is_new => {
                return self
                    .unless_rejected(|| {
                        self.groups().hear_letter(&mailbox, id, arrival.saved_at, &opened, event)
                    })
                    .map(drop);
            }
            Content::Chat { manifest: Some(_), .. } => self.mend_file(arrival, &opened)?,
            _ => {}
        }
        if !is_new {
            // Where a sender's count has yet to begin, what was deleted before a backup would count as missing.
            let counts =
                self.devices().meets_carried(&mailbox.0, id)? && self.db.seen().has_sender(&opened.from.0)?;
            return if counts { self.count_passed(arrival, &opened) } else { Ok(()) };
        }
        let (endorser, former, timer) = (opened.endorser, opened.former_endorser, opened.timer);
        let (conversation, record) = self.admit(arrival, opened)?;
        let row = conversation.map(|_| self.row_for(arrival, &record)).transpose()?;
        let mut remains = Default::default();
        if let Some(conversation) = &conversation {
            self.outrank_later_copy(conversation, &record)?;
            remains = self.devices().remove_stand_in(conversation, &record)?;
        }
        let conversation = self.unless_repeat(conversation, &record)?;
        let overtaken = !arrival.repeated && self.count_sequence(&record)?;
        let Some((conversation, row)) = conversation.zip(row) else {
            // It may have a stand-in, and has now been counted.
            self.devices().meets_carried(&mailbox.0, id)?;
            return Ok(self.db.seen().add(&name(&mailbox, id), None)?);
        };
        self.add_received(arrival, row, &conversation, &record, follows, false)?;
        self.staff().note_endorser(row, &record, endorser)?;
        self.staff().note_endorser(row, &record, former)?;
        self.staff().note_letter(&record, endorser)?;
        self.timers().note_received(row, &conversation, (&record, arrival.number), timer, endorser)?;
        self.safety_calls().note_post(&conversation, &record, Some(arrival.number))?;
        if overtaken {
            self.show_where_written(row, &conversation, &record)?;
        }
        if stored::parts(&record) == 0 {
            self.deliver(row, &record, digest)?;
        }
        self.devices().hand_on(remains, row, digest)?;
        if conversation == self.identity().address().0 { self.follow_sent_half(row) } else { Ok(()) }
    }

    /// Shows a head that is ahead of the cursor, if it is a new one for a person to read. All else waits.
    pub(crate) fn show_head(&self, arrival: &Arrival, row: Row, opened: Opened) -> Result<()> {
        if !matches!(opened.content, Content::Chat { .. })
            || opened.message.is_some()
            || !self.first_sight(&arrival.mailbox, arrival.id)?
            || !self.db.ahead().is_free(row)?
        {
            return Ok(());
        }
        let (digest, follows, endorser) = (opened.content.digest(), Follows::of(&opened), opened.endorser);
        let former = opened.former_endorser;
        let timer = opened.timer;
        let (conversation, record) = self.admit(arrival, opened)?;
        let Some(conversation) = self.unless_repeat(conversation, &record)? else { return Ok(()) };
        self.add_received(arrival, row, &conversation, &record, follows, true)?;
        self.staff().note_endorser(row, &record, endorser)?;
        self.staff().note_endorser(row, &record, former)?;
        self.staff().note_letter(&record, endorser)?;
        self.timers().note_received(row, &conversation, (&record, arrival.number), timer, endorser)?;
        self.safety_calls().note_post(&conversation, &record, Some(arrival.number))?;
        if arrival.awaited.is_crowded {
            self.meet_ahead(arrival)?;
        }
        self.db.ahead().mark_early(row, &arrival.mailbox, &digest)?;
        if conversation == self.identity().address().0 { self.follow_sent_half(row) } else { Ok(()) }
    }

    /// A new head's record, and the conversation that shows it, unless it is passed over.
    fn admit(&self, arrival: &Arrival, opened: Opened) -> Result<(Option<PublicKey>, Record)> {
        let (mailbox, number, id) = (arrival.mailbox, arrival.number, opened.message.unwrap_or(arrival.id));
        if !opened.stamp.has_checked_address {
            self.write_plainly_if_new(&opened.from)?;
        }
        let conversation = self
            .unless_rejected(|| social::admit(self, &mailbox, (id, number), arrival.saved_at, &opened))?
            .flatten();
        let Opened { from, stamp, content, .. } = opened;
        let (body, device, sequence, written_at, stored_at) =
            (stored::body(content), stamp.device, stamp.sequence, stamp.written_at, self.wall());
        let record = Record {
            mailbox,
            id,
            from: from.0,
            device,
            sequence,
            written_at,
            stored_at,
            body,
            to: None,
            saved_at: arrival.saved_at,
        };
        Ok((conversation, record))
    }

    fn unless_repeat(&self, conversation: Option<PublicKey>, record: &Record) -> Result<Option<PublicKey>> {
        let Some(conversation) = conversation else { return Ok(None) };
        self.settle_queued_post(&conversation, record)?;
        Ok((!self.is_repeat(&conversation, record)?).then_some(conversation))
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
    fn outrank_later_copy(&self, conversation: &PublicKey, record: &Record) -> Result<()> {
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
        if record.to.is_none() && self.devices().stand_in(&record.mailbox, record.id)? == Some(row) {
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

    fn add_received(
        &self,
        arrival: &Arrival,
        row: Row,
        conversation: &PublicKey,
        record: &Record,
        follows: Follows,
        is_early: bool,
    ) -> Result<()> {
        let (time, has_parts) =
            (self.time_for(arrival, row, conversation, follows.time)?, stored::parts(record) > 0);
        self.db.messages().add(row, time, conversation, record)?;
        self.devices().note_number(row, &arrival.mailbox, record.id, arrival.number)?;
        if arrival.mailbox != self.identity().mailbox() {
            self.db.display().sort_events(conversation, follows.record, row, time)?;
            // The worker wrote it, on another device.
            if record.from == self.identity().address().0 {
                self.db.messages().mark_one_read(row)?;
            }
        } else if self.other_half(row)?.is_some() {
            self.db.messages().mark_one_read(row)?;
        }
        if self.devices().was_read_elsewhere(conversation, record.id)? {
            self.db.messages().mark_one_read(row)?;
        }
        if !is_early {
            self.db.mailboxes().pass_time(&arrival.mailbox, time)?;
        }
        self.remember(conversation, record, Some(row))?;
        if (is_early || has_parts) && stored::head_shows_it(record) {
            self.emit(Event::Shown { row, mailbox: record.mailbox, id: record.id });
        }
        if has_parts {
            self.db.deliveries().set_item(row, arrival.id)?;
            self.await_parts(row, record, arrival.number, arrival.expires_at)?;
        }
        Ok(())
    }

    /// Delivers a message that is whole, unless it must wait for the cursor.
    pub(crate) fn deliver(&self, row: Row, record: &Record, digest: [u8; 32]) -> Result<()> {
        let (mailbox, id) = (record.mailbox, record.id);
        if stored::parts(record) > 0 {
            self.timers().note_whole(row)?;
        }
        if !self.db.ahead().is_early(row)? {
            if self.db.messages().deliver(row)? {
                self.emit(Event::Delivered { row, mailbox, id, digest });
            }
        } else if !stored::head_shows_it(record) {
            self.emit(Event::Shown { row, mailbox, id });
        }
        Ok(())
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

    /// Runs what a message calls for. If that fails for any reason but the store itself, it is undone and the page
    /// goes on, since the same failure would otherwise block the mailbox for good.
    pub(crate) fn unless_rejected<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<Option<T>> {
        self.db.undo_if_none(|| match work() {
            Err(error @ (Error::Store(_) | Error::Damaged(_))) => Err(error),
            done => Ok(done
                .inspect_err(|error| tracing::warn!(%error, "passing over a message that cannot be acted on"))
                .ok()),
        })
    }

    /// The safeguard behind "once": whether this ID is new to this mailbox.
    pub(crate) fn first_sight(&self, mailbox: &MailboxId, id: MessageId) -> Result<bool> {
        Ok(!self.db.seen().contains(&name(mailbox, id))?)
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

    /// Gives a head's parts to any message that it repeats and that lacks its own.
    ///
    /// Its sender's other device may have packed it another way, or made a label of its printed ID.
    fn mend_file(&self, arrival: &Arrival, opened: &Opened) -> Result<()> {
        let (id, body) = (opened.message.unwrap_or(arrival.id), stored::body(opened.content.clone()));
        let (key, Body::Chat { parts: new_parts, .. }) = (&arrival.mailbox.0, &body) else { return Ok(()) };
        let mut rows = self.db.messages().received_among(None, id.under_same_label())?;
        if let Some(printed) = labelled_as(&body) {
            rows.extend(self.db.messages().received_among(None, printed..=printed)?);
        }
        rows.extend(self.db.seen().row_of(&spelt_name(&arrival.mailbox, &opened.from.0, id))?);
        for row in rows {
            let Some(mut old) = self.intact(row)? else { continue };
            let new = Record { id, body: body.clone(), from: opened.from.0, ..old.clone() };
            let is_same = [label_name, printed_name]
                .iter()
                .any(|name| name(key, &old).is_some_and(|old| name(key, &new) == Some(old)));
            let is_barred = self.is_blocked(&old.from)? && self.db.files().download(row)?.is_none();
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

    /// Keeps a head that is passed over from counting as missing.
    pub(crate) fn count_passed(&self, arrival: &Arrival, opened: &Opened) -> Result<()> {
        if !arrival.repeated {
            let (stamp, sequence) = (opened.stamp, opened.stamp.sequence.try_into().unwrap_or(u32::MAX));
            self.db.seen().add_sequence(&opened.from.0, &arrival.mailbox, stamp.device, sequence)?;
        }
        if arrival.awaited.is_crowded { self.meet_ahead(arrival) } else { Ok(()) }
    }

    /// Returns whether a later message from the same device has come first.
    pub(crate) fn count_sequence(&self, record: &Record) -> Result<bool> {
        let (sequence, Some(highest)) = self.note_sequence(record)? else { return Ok(false) };
        if let missing @ 1.. = sequence.saturating_sub(highest).saturating_sub(1) {
            self.emit(Event::Gap { from: Address(record.from), missing: missing.into() });
        }
        Ok(sequence < highest)
    }

    /// Returns a message's number from its device, and the highest before it.
    fn note_sequence(&self, record: &Record) -> Result<(u32, Option<u32>)> {
        // The sender chooses the number, so it is kept where arithmetic cannot overflow.
        let sequence = u32::try_from(record.sequence).unwrap_or(u32::MAX);
        Ok((sequence, self.db.seen().add_sequence(&record.from, &record.mailbox, record.device, sequence)?))
    }
}

/// What `seen` knows a head by.
fn name(mailbox: &MailboxId, id: MessageId) -> [u8; 16] {
    short_hash(mailbox.as_bytes(), &id.0)
}

/// What `seen` knows a message by whatever its packing, which changes its ID; see [`Tx::labelled_id`].
///
/// It covers what the message says. A swarm that has forgotten a label saves other words under it, and those are owed too.
fn label_name(conversation: &PublicKey, record: &Record) -> Option<[u8; 16]> {
    Some(short_hash(&conversation.0, &[label_alone(conversation, record)?, sent::hash_of(record)?].concat()))
}

/// The ID that a message's label spells, if any.
pub(crate) fn labelled_as(body: &Body) -> Option<MessageId> {
    let Body::Chat { label: Some(label), .. } = body else { return None };
    Some(MessageId(HEXLOWER.decode(label.as_bytes()).ok()?.try_into().ok()?))
}

/// What `seen` knows a message by that has no label, or such a one. The former is remembered so only once it is deleted.
fn printed_name(conversation: &PublicKey, record: &Record) -> Option<[u8; 16]> {
    let has_label = matches!(record.body, Body::Chat { label: Some(_), .. });
    let id = if has_label { labelled_as(&record.body)? } else { record.id };
    Some(short_hash(&conversation.0, &[&record.from.0[..], &id.0, &sent::hash_of(record)?].concat()))
}

/// What leads from a printed ID to the file that has it for a label.
fn spelt_name(mailbox: &MailboxId, from: &PublicKey, printed: MessageId) -> [u8; 16] {
    short_hash(mailbox.as_bytes(), &[&from.0[..], &printed.0].concat())
}

/// What earlier releases knew a labelled message by.
fn label_alone(conversation: &PublicKey, record: &Record) -> Option<[u8; 16]> {
    let Body::Chat { label, .. } = &record.body else { return None };
    let subject =
        [&record.from.0, &record.id.0[..MessageId::LABEL_BYTES], label.as_ref()?.as_bytes()].concat();
    Some(short_hash(&conversation.0, &subject))
}

pub(crate) fn short_hash(key: &[u8; 32], subject: &[u8]) -> [u8; 16] {
    *blake3::keyed_hash(key, subject).as_bytes().first_chunk().expect("a hash has 32 bytes")
}
