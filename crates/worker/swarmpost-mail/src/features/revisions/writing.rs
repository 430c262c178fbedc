//! The author's side. A command that is repeated always leaves a letter on its way, since the last may not have arrived.

use swarmpost_base::{MessageId, PublicKey, codec};
use swarmpost_envelope::{Kind, Message, Packed};
use swarmpost_store::Meaning;

use super::lists::Revision;
use super::subject::{RIVALS_MAX, Subject};
use super::{Terms, Version};
use crate::features::witness::Witness;
use crate::letters::delivery::Reach;
use crate::letters::{labels, sent, stored};
use crate::social::InputError;
use crate::{MessageRef, Result, Row, Tx};

/// A correction fits one head, so its words are never held back as a file may be.
pub const CORRECTION_BYTES_MAX: usize = 7000;

impl Subject {
    /// The rows of its first version, and of these revisions.
    pub(super) fn rows(&self, tx: &Tx, revisions: &[Revision]) -> Result<Vec<Row>> {
        let later = revisions.iter().filter_map(|it| self.row(tx, it.letter.id).transpose());
        self.copies(tx)?.into_iter().map(Ok).chain(later).collect()
    }

    /// Queues a version that is as urgent as any before it, and lasts no longer, even if those have been deleted.
    pub(super) fn post(
        &self,
        tx: &Tx,
        given: &Packed,
        mut message: Message,
        id: Option<MessageId>,
    ) -> Result<Row> {
        let (all, mut timers) = (self.all(tx, None)?, Vec::new());
        let latest = &all[all.len().saturating_sub(RIVALS_MAX)..];
        for row in self.rows(tx, latest)? {
            let entry = tx.entry(row)?;
            message.urgent |= entry.message.urgent;
            timers.extend(tx.timers().of(row, entry.id)?);
        }
        let ids = latest.iter().map(|it| it.letter.id).chain([self.first.id]);
        for meaning in ids.filter_map(|id| tx.meaning(&self.conversation, id).transpose()) {
            let Meaning { was_urgent, timer_seconds, .. } = meaning?;
            message.urgent |= was_urgent;
            timers.extend(timer_seconds);
        }
        let row = tx.post_under(&self.conversation, &given.in_place_of(&message)?, id)?;
        timers.into_iter().min().map_or(Ok(()), |seconds| tx.timers().limit(row, seconds)).map(|()| row)
    }

    fn letter(&self, kind: Kind, text: &str, version: u64, repeats: Option<MessageId>) -> Message {
        let mut data = codec::encode(&Terms { version, label: self.label.clone() });
        repeats.iter().for_each(|id| codec::encode_onto(id, &mut data));
        Message { kind, about: Some(self.first), data: data.into(), ..Message::text(text) }
    }

    /// Queues the next version.
    fn revise(&self, tx: &Tx, kind: Kind, given: &Packed, repeats: Option<MessageId>) -> Result<Row> {
        let Message { text, urgent, .. } = given.message();
        let mut version = tx.wall().0;
        for last in self.all(tx, None)?.into_iter().rev() {
            if last.is_withdrawal == (kind == Kind::Withdrawal) && !self.is_thiefs(tx, last)? {
                version = version.max(last.version.saturating_add(1));
                break;
            }
        }
        let row = self.post(
            tx,
            given,
            Message { urgent: *urgent, ..self.letter(kind, text, version, repeats) },
            None,
        )?;
        if self.label.is_some() {
            tx.remember_sent(row, &self.conversation, &tx.listed(row)?.record, true)?;
        }
        Ok(row)
    }

    /// The letter with this ID and the device that wrote it, if it says what is `given`. It may have been deleted.
    fn if_same(
        &self,
        tx: &Tx,
        all: &[Revision],
        id: MessageId,
        given: &Message,
    ) -> Result<Option<(Message, u32)>> {
        let first = Message { label: self.label.clone(), ..given.clone() };
        let Some(row) = self.row(tx, id)? else {
            let correction = all.iter().find(|it| it.letter.id == id);
            let correction =
                correction.map(|it| self.letter(Kind::Correction, &given.text, it.version, None));
            let Some(meaning) = tx.meaning(&self.conversation, id)? else { return Ok(None) };
            let same = correction.into_iter().chain([first]).find(|it| sent::says(&meaning, it));
            return Ok(same.map(|message| (message, meaning.device)));
        };
        let record = tx.listed(row)?.record;
        let message = match Version::of(self.conversation, &record).revision {
            Some(_) => Message { text: given.text.clone(), ..tx.content(row)? },
            None => first,
        };
        Ok(stored::content(&record).is_some_and(|it| it.is(&message)).then_some((message, record.device)))
    }

    /// The same words again change nothing for a reader who has them.
    ///
    /// Under their old ID a swarm would not store them again. That is enough only if no other device can have changed
    /// them since, and nobody `insists`, as after a block.
    fn correct(&self, tx: &Tx, given: &Packed, insists: bool) -> Result<Row> {
        let (Message { text, file_name, urgent, .. }, all) = (given.message(), self.all(tx, None)?);
        let id = match self.standing(tx, &all, Reach::Perhaps)? {
            Some(Revision { is_withdrawal: true, .. }) => return Err(InputError::Withdrawn.into()),
            last => last.map_or(self.first.id, |last| last.letter.id),
        };
        let fits = !text.trim().is_empty() && text.len() <= CORRECTION_BYTES_MAX && file_name.is_none();
        let Some((same, device)) = self.if_same(tx, &all, id, given.message())? else {
            let too_large = InputError::CorrectionSize(CORRECTION_BYTES_MAX);
            return if fits { self.revise(tx, Kind::Correction, given, None) } else { Err(too_large.into()) };
        };
        let is_unsent =
            self.waiting(tx, id)?.is_some() || all.is_empty() && self.reach(tx, id)? < Reach::Saved;
        if fits && !is_unsent && (insists || device != tx.device()? || tx.has_other_devices()?) {
            let repeat = self.revise(tx, Kind::Correction, given, Some(id))?;
            if tx.row_of(&self.conversation, MessageRef { id, ..self.first })?.is_none()
                || self.reach(tx, id)? < Reach::Saved
            {
                return Ok(repeat);
            }
            // The old letter follows, in case it has expired. So it keeps its row, and is saved only once both are.
            Version::of(self.conversation, &tx.listed(repeat)?.record).hide_repeat(tx, repeat)?;
        }
        self.post(tx, given, Message { urgent: *urgent, ..same }, Some(id))
    }

    /// A version's row, if it is in the outbox.
    fn waiting(&self, tx: &Tx, id: MessageId) -> Result<Option<Row>> {
        let Some(row) = tx.find(&self.conversation, id, true)? else { return Ok(None) };
        Ok(tx.outbox_state(row)?.map(|_| row))
    }

    fn withdraw(&self, tx: &Tx) -> Result<Row> {
        let all = self.every(tx)?;
        if let Some(last) = self.standing(tx, &all, Reach::Perhaps)?.filter(|last| last.is_withdrawal)
            && let Some(row) = self.waiting(tx, last.letter.id)?
        {
            return Ok(row);
        }
        let mut may_have_left = false;
        for row in [self.rows(tx, &all)?, self.hidden_rows(tx)?].concat() {
            tx.call_back(row)?;
            may_have_left |= tx.reach_of(row)? > Reach::Never;
        }
        for id in all.iter().filter(|it| it.letter != Witness::NOBODY).map(|it| it.letter.id) {
            may_have_left = may_have_left || self.reach(tx, id)? > Reach::Never;
        }
        match tx.find(&self.conversation, self.first.id, true)?.filter(|_| !may_have_left) {
            // This device still notes the withdrawal, or a feed's repeat would send it.
            Some(row) => self.add(tx, Revision::bare(Witness::NOBODY)).map(|()| row),
            None => self.revise(tx, Kind::Withdrawal, &Packed::new(&Message::default())?, None),
        }
    }
}

impl Tx<'_> {
    /// Gives one of the worker's messages new words, by the row of any of its versions. Returns the correction's row.
    pub fn correct(&self, row: Row, text: &str) -> Result<Row> {
        self.own_subject(row)?.correct(self, &Packed::new(&Message::text(text))?, true)
    }

    /// Takes one of the worker's messages back, and returns the withdrawal's row. One that has certainly not left is
    /// only cancelled, and its own row is returned.
    pub fn withdraw(&self, row: Row) -> Result<Row> {
        self.own_subject(row)?.withdraw(self)
    }

    /// [`Tx::post_packed`], but other words under a `label` that has been used correct its message.
    pub fn post_or_correct(&self, conversation: &PublicKey, packed: Packed, label: &str) -> Result<Row> {
        match self.labelled_subject(conversation, label)? {
            Some(subject) => subject.correct(self, &packed, false),
            None => self.post_packed(conversation, packed, Some(label)),
        }
    }

    /// [`Tx::withdraw`] by a label, which works even once the message has left this device.
    pub fn withdraw_labelled(&self, conversation: &PublicKey, label: &str) -> Result<Row> {
        self.labelled_subject(conversation, label)?.ok_or(InputError::UnknownId)?.withdraw(self)
    }

    /// It is named by the copy that its readers have, if this device's own is not that.
    fn own_subject(&self, row: Row) -> Result<Subject> {
        let entry = self.entry(row)?;
        let Version { subject, revision, .. } = Version::of(entry.conversation, &self.listed(row)?.record);
        if entry.from != self.identity().address()
            || entry.notice
            || revision.is_none() && self.is_hidden(row)?
        {
            return Err(InputError::NotYours(row).into());
        } else if self.safety_calls().is_order(&entry)? {
            return Err(InputError::IsOrder(row).into());
        }
        Ok(match subject.saved_copy(self)? {
            Some(saved) if subject.reach(self, subject.first.id)? < Reach::Saved => {
                Version::of(entry.conversation, &self.listed(saved)?.record).subject
            }
            _ => subject,
        })
    }

    fn labelled_subject(&self, conversation: &PublicKey, label: &str) -> Result<Option<Subject>> {
        let id = self.labelled_id(conversation, label, &Message::default())?;
        let others =
            || Ok::<_, crate::Error>(self.others_copy(conversation, id.under_same_label())?.map(|it| it.0));
        if let Some(row) = self.find(conversation, id, true)?.map_or_else(others, |row| Ok(Some(row)))? {
            return self.own_subject(row).map(Some);
        }
        let subject = |id, label| Subject {
            conversation: *conversation,
            first: MessageRef { author: self.identity().address(), id },
            label,
        };
        let label = Some(labels::stand_in(label).unwrap_or_else(|| label.to_owned()));
        Ok(match self.meaning(conversation, id)?.map(|meaning| meaning.revises) {
            // A swarm may have said that another device's message has it, or only revisions of that may have come.
            None => match self.tied_id(conversation, id)? {
                Some(tied) => Some(subject(tied, label)),
                None => {
                    let named = subject(id, label);
                    let all = named.all(self, None)?;
                    match named.rows(self, &all)?.pop().filter(|_| !all.is_empty()) {
                        Some(row) => Some(self.own_subject(row)?),
                        None => (!all.is_empty()).then_some(named),
                    }
                }
            },
            Some(None) => Some(subject(id, label)),
            Some(Some((first, false))) => Some(subject(first, None)),
            // The ID is a deleted revision's. Programs know its message by a label, which only another version can give.
            Some(Some((first, true))) => {
                let subject = subject(first, None);
                let row = subject.rows(self, &subject.all(self, None)?)?.pop();
                Some(self.own_subject(row.ok_or(InputError::UnknownId)?)?)
            }
        })
    }
}
