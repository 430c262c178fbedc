//! What the engine takes from the outbox, and what it learns of each attempt. A head is sealed here, as it leaves.

pub(crate) mod custody;

use std::collections::BTreeSet;

use swarmpost_base::{MailboxId, MessageId, SigningKey, codec};
use swarmpost_envelope::{Destination, DeviceKeys, Postscript, seal_letter};
use swarmpost_store::{Body, Listed, Phase, Queued, Record, Stage, Upload};
use swarmpost_wire::mail::{Item, ItemKind, Op, Refusal, Request, Sought};

use crate::letters::gate::Posting;
use crate::letters::stored;
use crate::{Error, Event, Result, Row, State, Tx, is_want_of_room};

/// One item on its way out.
#[derive(Clone)]
pub struct Parcel {
    /// Its message's stay in the outbox. Queueing the message again gives a new place. That of lost mail is negative.
    pub place: i64,
    /// Its message.
    pub row: Row,
    /// What to send.
    pub item: Item,
    /// Whether an earlier attempt may have stored it.
    pub tried: bool,
    /// Whether it is a head whose ID comes from a label.
    pub is_labelled: bool,
    /// Whether it is one of [`Outgoing::questions`], which store nothing.
    pub is_question: bool,
}

impl Parcel {
    /// Otherwise it is a part.
    pub fn is_head(&self) -> bool {
        matches!(self.item.kind, ItemKind::Head { .. })
    }

    fn in_request(&self) -> Item {
        match self.item.kind {
            ItemKind::Head { parts } if self.is_labelled => {
                Item { kind: ItemKind::LabelledHead { parts }, ..self.item.clone() }
            }
            _ => self.item.clone(),
        }
    }
}

/// What one attempt showed about one parcel.
#[derive(Clone, Copy)]
pub enum Verdict {
    /// The attempt certainly did not store it.
    NotStored,
    /// It may have.
    Unknown,
}

/// Whether mail can go.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Way {
    /// It can.
    Open,
    /// The device is busy with its group's record.
    Wait,
    /// It cannot, unless the worker's own mail brings other news.
    Held,
}

/// What takes mail to its swarm.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Carrier {
    Link,
    Courier,
}

/// What the engine needs in order to empty the outbox.
pub struct Outgoing<'a>(pub(crate) &'a Tx<'a>);

impl Tx<'_> {
    /// The engine's way to the outbox.
    pub fn outgoing(&self) -> Outgoing<'_> {
        Outgoing(self)
    }
}

impl Outgoing<'_> {
    /// Every mailbox with mail in the outbox, longest waiting first.
    pub fn mailboxes(&self) -> Result<Vec<MailboxId>> {
        Ok(self.0.db.outbox().mailboxes()?)
    }

    /// The mailbox of each urgent message that has not been turned down, and whether its parts wait. The latest is first.
    pub fn urgent(&self) -> Result<Vec<(MailboxId, bool)>> {
        Ok(self.0.db.outbox().urgent()?)
    }

    /// Whether someone waits for another try of this mailbox's refused mail.
    pub fn is_retry_wanted(&self, mailbox: &MailboxId) -> Result<bool> {
        let outbox = self.0.db.outbox();
        Ok(outbox.is_retry_wanted(mailbox)? || !outbox.yielding(mailbox)?.is_empty())
    }

    /// Whether any of its mail has not been turned down since [`Tx::retry_refused`].
    pub fn awaits_verdict(&self, mailbox: &MailboxId) -> Result<bool> {
        Ok(self.0.db.outbox().awaits_verdict(mailbox)?)
    }

    /// The place of its last new message, or its last `urgent` one.
    pub fn last_place(&self, mailbox: &MailboxId, urgent: bool) -> Result<Option<i64>> {
        Ok(self.0.db.outbox().last_place(mailbox, urgent)?)
    }

    /// Whether all that is left has been turned down since [`Tx::retry_refused`].
    pub fn is_settled(&self) -> Result<bool> {
        Ok(self.0.db.outbox().is_settled(self.0.resend_allowance()?)?)
    }

    /// Whether anything waits for a mailbox.
    pub fn has_mail(&self, mailbox: &MailboxId) -> Result<bool> {
        Ok(!self.0.db.outbox().rows_for(mailbox)?.is_empty())
    }

    /// Whether a lost file, or a dummy for one, is at a place. Those wait while new mail is on its way.
    pub fn is_lost_file(&self, place: i64) -> Result<bool> {
        Ok(self.0.db.outbox().is_lost_file(place)?)
    }

    /// Whether all of their deliveries still wait for them.
    pub fn are_waiting(&self, parcels: &[Parcel]) -> Result<bool> {
        parcels.iter().try_fold(true, |all, parcel| Ok(all && self.is_waiting(parcel)?))
    }

    pub(crate) fn is_waiting(&self, parcel: &Parcel) -> Result<bool> {
        let deliveries = self.0.db.deliveries();
        Ok(self.0.db.outbox().at(parcel.place)?.is_some()
            && deliveries.item(parcel.row)?.is_none_or(|item| item == parcel.item.id)
            && !(parcel.is_head() && deliveries.is_asking(parcel.row)?))
    }

    /// Whether a message's `item` is the one that its label stands for. A further one has passed the swarm's check.
    pub(crate) fn is_labelled(&self, row: Row, item: MessageId) -> Result<bool> {
        let Some(conversation) = self.0.db.messages().conversation(row)? else { return Ok(false) };
        Ok(self.0.tied_id(&conversation, item)? == Some(item))
    }

    /// Shows as refused the posts whose way is held.
    pub fn hold(&self, mailbox: &MailboxId) -> Result<()> {
        self.refuse(mailbox, i64::MIN, true, [], &Refusal::NotOwner)
    }

    /// The request that sends parcels whose way is open, or only asks after them, and the key that signs its onion.
    pub fn request(
        &self,
        mailbox: &MailboxId,
        parcels: &[Parcel],
        probe: bool,
    ) -> Result<(Request, Option<SigningKey>)> {
        let items = parcels.iter().map(Parcel::in_request);
        let stood_for = parcels.first().map_or(Ok(None), |first| self.dummy_route(first.place))?;
        let (queue, mailbox) = &stood_for.unwrap_or((*mailbox, *mailbox));
        let (mailbox, post) = match self.0.gate().posting(queue)? {
            Some(Posting::Open(keys, record, signer)) => (keys.mailbox(), Some((record, signer))),
            _ => (*mailbox, None),
        };
        let (op, key) = match post {
            _ if parcels.iter().any(|parcel| parcel.is_question) => {
                let sought = |head: &Parcel| Sought { id: head.item.id, is_labelled: head.is_labelled };
                (Op::Find(parcels.iter().map(sought).collect()), None)
            }
            _ if probe => (Op::Probe(items.map(|item| item.item_id()).collect()), None),
            Some((record, signer)) => (self.0.gate().post(queue, record, items.collect())?, Some(signer)),
            None => (Op::Send(items.collect()), None),
        };
        Ok((Request { mailbox, op }, key))
    }

    /// The places of the heads that may go next, in order.
    ///
    /// Text overtakes a message whose parts are still on their way, and an urgent file overtakes other files. Nothing else changes places.
    /// A long text that is urgent or lost, or comes before urgent mail, is not overtaken.
    pub fn ready_heads(&self, mailbox: &MailboxId, limit: usize) -> Result<Vec<i64>> {
        let mut heads = Vec::new();
        for with_parts in [false, true] {
            let queued = self.0.db.outbox().heads(mailbox, with_parts, limit)?.into_iter();
            heads.extend(queued.map_while(|(place, early)| (!early).then_some(place)));
        }
        if let Some(awaited) = self.0.awaited_text(mailbox, &heads)? {
            heads.retain(|place| *place < awaited);
        }
        heads.sort_unstable();
        heads.truncate(limit);
        Ok(heads)
    }

    /// A mailbox's first parts that are not yet saved, in order.
    pub fn unsaved_parts(&self, mailbox: &MailboxId, limit: usize) -> Result<Vec<Upload>> {
        Ok(self.0.db.outbox().uploads(mailbox, limit)?)
    }

    /// The head at `place`, sealed. If it is damaged, the message fails and this gives `None`.
    pub fn head_parcel(&self, mailbox: &MailboxId, place: i64) -> Result<Option<Parcel>> {
        let Some(queued) = self.0.db.outbox().at(place)? else { return Ok(None) };
        let has_checked_address = self.0.is_written_with_check(&self.0.identity().address())?;
        let group = match self.0.gate().posting(mailbox)? {
            Some(Posting::Open(keys, record, _)) => Some((Destination::Group(keys), record.number)),
            Some(_) => return Ok(None),
            None => None,
        };
        let (row, tried, keys) = (queued.row, queued.stage == Stage::Unknown, self.0.gate().signing_keys()?);
        self.unless_damaged(row, |record, id| {
            let (lag_seconds, is_labelled) = (self.0.lag_seconds(row, record)?, self.is_labelled(row, id)?);
            let timer = self.0.gate().timer_of(row, record)?;
            let receipts = &self.0.gate().receipts_in(row, record)?;
            let postscript = Postscript {
                lag_seconds,
                timer,
                receipts,
                is_moving: self.0.gate().is_moving()?,
                ..Postscript::default()
            };
            let item = Self::seal(&keys, record, id, group, has_checked_address, postscript)
                .filter(|_| record.mailbox == *mailbox);
            Ok(item.map(|item| Parcel { place, row, item, tried, is_labelled, is_question: false }))
        })
    }

    /// Whether a swarm has turned its message down, in this process or another.
    pub fn was_refused(&self, parcel: &Parcel) -> Result<bool> {
        Ok(self.0.db.outbox().at(parcel.place)?.is_some_and(|queued| queued.refusal.is_some()))
    }

    /// One part, unless it has been saved or cancelled, or must let an earlier file go first. If it is damaged, the message fails.
    pub fn part_parcel(&self, place: i64, index: u16) -> Result<Option<Parcel>> {
        let outbox = self.0.db.outbox();
        let Some(Queued { row, mailbox, .. }) = outbox.at(place)? else { return Ok(None) };
        if outbox.yielding(&mailbox)?.contains(&row) {
            return Ok(None);
        }
        let Some(tried) = outbox.is_part_tried(row, index)? else { return Ok(None) };
        let item = self.unless_damaged(row, |record, id| {
            let body =
                self.dummy_part(place, index)?.map_or_else(|| self.0.db.files().part(row, index), Ok)?;
            let opens =
                stored::manifest(record).is_none_or(|manifest| manifest.open_part(index, &body).is_ok());
            Ok(opens.then_some(Item { id, kind: ItemKind::Part { index }, body }))
        })?;
        Ok(item.map(|item| Parcel { place, row, item, tried, is_labelled: false, is_question: false }))
    }

    /// A post is sealed for a `group`'s keys, and names its record.
    fn seal(
        keys: &DeviceKeys,
        record: &Record,
        id: MessageId,
        group: Option<(Destination, u32)>,
        has_checked_address: bool,
        postscript: Postscript,
    ) -> Option<Item> {
        if let Body::Sealed { parts, head } = &record.body {
            return Some(Item { id: record.id, kind: ItemKind::Head { parts: *parts }, body: head.clone()? });
        }
        let (to, group_record) = group.or_else(|| Some((stored::destination(record)?, 0)))?;
        let (stamp, content) = (stored::stamp(record, has_checked_address), stored::content(record)?);
        let message = (id != record.id).then_some(record.id);
        let postscript = Postscript { record: group_record, message, ..postscript };
        seal_letter(keys, &to, postscript, id, stamp, &content).ok()
    }

    /// Gives `load` a message in the outbox, and the ID of its item. If that finds damage, the delivery fails.
    pub(crate) fn unless_damaged<T>(
        &self,
        row: Row,
        load: impl FnOnce(&Record, MessageId) -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        let item = self.0.db.deliveries().item(row)?;
        let load = |record: &Record| load(record, item.unwrap_or(record.id));
        let record = self.0.db.outbox().record(row).map_err(Error::from);
        match record.and_then(|record| record.as_ref().map_or(Ok(None), load)) {
            Ok(None) | Err(Error::Damaged(_)) => {
                // If only the way to it is damaged, a repair will find it whole.
                ["outbox", "parts"].into_iter().try_for_each(|table| self.0.db.check_indexes(table))?;
                self.end(row, Phase::Failed, State::Failed).map(|()| None)
            }
            loaded => loaded,
        }
    }

    /// Counts an attempt. This commits before the onion leaves, so that a crash cannot hide it.
    pub fn open_attempt(&self, parcels: &[Parcel]) -> Result<()> {
        let outbox = self.0.db.outbox();
        self.0.changes.borrow_mut().attempts |=
            parcels.iter().any(|parcel| parcel.is_head() && !parcel.tried);
        Ok(parcels.iter().try_for_each(|parcel| match parcel.item.kind {
            ItemKind::Part { index } => outbox.try_part(parcel.row, index),
            _ => outbox.add_attempts(parcel.place, 1),
        })?)
    }

    /// Ends an attempt that did not save these parcels. Only a head can leave doubt: parts alone are never read.
    pub fn close_attempt(&self, parcels: &[Parcel], verdict: Verdict) -> Result<()> {
        let outbox = self.0.db.outbox();
        for parcel in parcels.iter().filter(|parcel| parcel.is_head()) {
            outbox.add_attempts(parcel.place, -1)?;
            if matches!(verdict, Verdict::Unknown) && outbox.at(parcel.place)?.is_some() {
                self.doubt(parcel.row)?;
            }
        }
        Ok(())
    }

    /// The safeguard behind "refused means not stored": from now on this message is unknown until it is saved.
    pub fn doubt(&self, row: Row) -> Result<()> {
        if !self.0.db.outbox().doubt(row)? {
            return Ok(());
        }
        self.0.changes.borrow_mut().attempts = true;
        self.announce(row, State::Unknown)
    }

    /// Turns the attempts of a process that is gone, or has hung up, into doubts.
    pub fn abandon_attempts(&self) -> Result<()> {
        let outbox = self.0.db.outbox();
        for queued in outbox.attempting()? {
            outbox.add_attempts(queued.place, i32::MIN)?;
            self.doubt(queued.row)?;
        }
        Ok(())
    }

    /// Counts one more route for these parcels. For parts, `routes` is how many they have now had.
    pub fn count_route(&self, parcels: &[Parcel], routes: u32) -> Result<()> {
        let outbox = self.0.db.outbox();
        Ok(parcels.iter().try_for_each(|parcel| match parcel.is_head() {
            true => outbox.count_head_route(parcel.place),
            false => outbox.count_part_routes(parcel.place, routes),
        })?)
    }

    /// Records an acknowledgment.
    pub fn mark_saved(&self, parcel: &Parcel) -> Result<()> {
        let (tx, row) = (self.0, parcel.row);
        match (tx.db.outbox().at(parcel.place)?, parcel.item.kind) {
            // The message has been sent again since this left, and that needs an answer of its own.
            (Some(_), _) if !self.is_waiting(parcel)? => {
                Ok(if parcel.is_head() { tx.db.deliveries().note_saved(row) } else { Ok(()) }?)
            }
            (Some(_), ItemKind::Part { index }) => Ok(tx.db.outbox().part_saved(row, index)?),
            (Some(_), _) => self.end(row, Phase::Done, State::Saved).and_then(|()| self.note_saved(parcel)),
            // It was cancelled too late.
            (None, ItemKind::Head { .. })
                if let Ok(Listed { phase: Phase::Abandoned, record, .. }) = tx.listed(row) =>
            {
                tx.db.messages().set_phase(row, Phase::Done)?;
                let (mailbox, id) = (record.mailbox, record.id);
                tx.emit(Event::Outcome { row, mailbox, id, state: State::Saved, attempts: 1 });
                self.note_saved(parcel)
            }
            (None, _) => Ok(()),
        }
    }

    fn note_saved(&self, parcel: &Parcel) -> Result<()> {
        if let Some(conversation) = self.0.db.messages().conversation(parcel.row)? {
            self.0.db.sent().saved(&conversation, parcel.item.id)?;
        }
        if parcel.place < 0 {
            return Ok(());
        }
        self.0.tell(|feature| feature.saved(self.0, parcel.row))?;
        self.0.may_be_answered(parcel.row)
    }

    /// Shows a refusal on these parcels' messages, and on the mail that waits behind them.
    pub fn mark_refused(&self, mailbox: &MailboxId, parcels: &[Parcel], refusal: &Refusal) -> Result<()> {
        let Some(first) = parcels.first() else { return Ok(()) };
        if *refusal == Refusal::Revoked && !first.is_message() {
            // A lost notice that goes again has no outbox line by which to cancel it, and nobody left to tell.
            return self.mark_saved(first);
        }
        let from = if first.is_question { i64::MIN } else { first.place };
        self.refuse(mailbox, from, first.is_head(), parcels.iter().map(|parcel| parcel.row), refusal)
    }

    /// The last refusal that a message has met, though an unanswered attempt may keep it unknown.
    pub(crate) fn last_refusal(&self, row: Row) -> Result<Option<Refusal>> {
        let last = self.0.db.outbox().get(row)?.and_then(|queued| codec::decode(&queued.refusal?).ok());
        // That one only marks a post that was held.
        Ok(last.filter(|refusal| *refusal != Refusal::NotOwner))
    }

    fn refuse(
        &self,
        mailbox: &MailboxId,
        from: i64,
        all: bool,
        tried: impl IntoIterator<Item = Row>,
        refusal: &Refusal,
    ) -> Result<()> {
        let (awaited, reason) = (self.0.awaited_text(mailbox, &[])?, codec::encode(refusal));
        let mut changed = self.0.db.outbox().refuse(mailbox, from, all, &reason)?;
        // The texts behind a long one either go without it now, or share its refusal.
        match awaited {
            Some(_) if is_want_of_room(refusal) => self.0.changes.borrow_mut().outbox.push(*mailbox),
            Some(place) if place >= from => {
                changed.extend(self.0.db.outbox().refuse(mailbox, place, true, &reason)?);
            }
            _ => {}
        }
        if !changed.is_empty() && !self.0.db.outbox().yielding(mailbox)?.is_empty() {
            let mut changes = self.0.changes.borrow_mut();
            changes.outbox.push(*mailbox);
            changes.retry = true;
        }
        let rows: BTreeSet<Row> = changed.into_iter().chain(tried).collect();
        for row in rows {
            if let Some(state @ State::Refused(_)) = self.0.outbox_state(row)? {
                self.announce(row, state)?;
            }
            // Nobody is left to read it, and it has no line by which to cancel it.
            if *refusal == Refusal::Revoked && self.0.is_hidden(row)? {
                self.0.delete(row)?;
            }
        }
        Ok(())
    }

    /// Queues a message's parts again, for a swarm that lacks some. Only those that a probe does not find are sent.
    pub fn upload_again(&self, head: &Parcel) -> Result<()> {
        let outbox = self.0.db.outbox();
        Ok(outbox.at(head.place)?.map_or(Ok(()), |queued| outbox.upload_all(queued.row, true))?)
    }

    pub(crate) fn end(&self, row: Row, phase: Phase, state: State) -> Result<()> {
        self.announce(row, state)?;
        self.0.leave_outbox(row)?;
        self.0.db.messages().set_phase(row, phase)?;
        self.0.end_text_alone(row)
    }

    fn announce(&self, row: Row, state: State) -> Result<()> {
        if let Some((queued, id)) = self.0.db.outbox().get(row)?.zip(self.0.db.messages().id(row)?) {
            self.0.emit(Event::Outcome { row, mailbox: queued.mailbox, id, state, attempts: queued.routes });
        }
        Ok(())
    }
}
