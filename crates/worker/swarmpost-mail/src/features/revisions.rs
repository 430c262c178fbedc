//! Corrections and withdrawals. Each is a letter with a line of its own, so it reaches a reader who lacks the first words.
//!
//! No message is changed. Which of its versions stands is worked out when it is read, so the order of arrival cannot
//! matter, and what a thief has withdrawn comes back once the theft is known.

use serde::{Deserialize, Serialize};
use swarmpost_base::{MessageId, PublicKey, codec};
use swarmpost_envelope::{Kind, Message, Packed};
use swarmpost_store::{Body, Loss, Meaning, Record};

use super::witness::Witness;
use crate::letters::hooks::{Feature, FeatureState};
use crate::letters::take::{Letter, Via};
use crate::letters::{labels, sent, stored};
use crate::social::{Doubt, InputError, Line};
use crate::table::{self, Place, Table};
use crate::{Entry, MessageRef, Result, Row, State, Tx};

/// A correction fits one head, so its words are never held back as a file may be.
pub const CORRECTION_BYTES_MAX: usize = 7000;
const FORMER_CHARACTERS: usize = 1000;

/// For each message that has any, in rising order. They outlast their letters, or deleting one would revive the old words.
const REVISIONS: Table<Vec<Revision>> = Table::new(table::Kind::Revisions);

/// What a revision's letter holds as its data.
#[derive(Serialize, Deserialize)]
struct Terms {
    /// Its author's clock in seconds, or one more than the last version that they knew.
    version: u64,
    /// That of the first message, by which a program may know it.
    label: Option<String>,
}

/// Of two, the greater stands. So a withdrawal is final.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Revision {
    is_withdrawal: bool,
    version: u64,
    letter: Witness,
}

/// The message that a correction or a withdrawal changes. The field names are its JSON.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Revised {
    /// Its [`Line::id`], as it was first sent.
    pub id: String,
    /// Its row, if it is on this device.
    pub row: Option<Row>,
}

/// A message with all its versions.
struct Subject {
    conversation: PublicKey,
    first: MessageRef,
    label: Option<String>,
}

/// One of those versions. The first has no revision.
struct Version(Subject, Option<Revision>);

impl Version {
    /// Only its author's letter revises a message. Anybody else's is a message by itself.
    fn of(conversation: PublicKey, record: &Record) -> Self {
        let Message { kind, about, .. } = stored::blank(record.purpose);
        if let (Kind::Correction | Kind::Withdrawal, Some(first)) = (kind, about)
            && first.author.0 == record.from
            && let Body::Chat { data, file_name: None, parts: None, .. } = &record.body
            && let Ok((Terms { version, label }, _)) = codec::decode_prefix(data)
        {
            let revision =
                Revision { is_withdrawal: kind == Kind::Withdrawal, version, letter: Witness::of(record) };
            return Self(Subject { conversation, first, label }, Some(revision));
        }
        let label = match &record.body {
            Body::Chat { label, .. } | Body::FileDeleted { label, .. } => label.clone(),
            Body::Group(_) | Body::Sealed { .. } => None,
        };
        Self(Subject { conversation, first: stored::reference(record), label }, None)
    }
}

impl Subject {
    /// Two devices' copies of one labelled message may differ in the ends of their IDs, and a reader keeps either.
    fn key(&self) -> Vec<u8> {
        codec::encode(&(self.conversation, self.first.author, &self.first.id.0[..MessageId::CONTENT_BYTES]))
    }

    fn all(&self, tx: &Tx) -> Result<Vec<Revision>> {
        Ok(REVISIONS.get(tx, &self.key())?.unwrap_or_default())
    }

    fn add(&self, tx: &Tx, revision: Revision) -> Result<()> {
        tx.add_revision(Place::of(tx, &self.key()), revision)
    }

    fn row(&self, tx: &Tx, id: MessageId) -> Result<Option<Row>> {
        tx.row_of(&self.conversation, MessageRef { id, ..self.first })
    }

    /// The revision that stands. One whose author is still being checked counts, since old words must not pass for current.
    fn standing(&self, tx: &Tx) -> Result<Option<Revision>> {
        for revision in self.all(tx)?.into_iter().rev() {
            if !self.is_thiefs(tx, revision)? && !self.was_never_sent(tx, revision)? {
                return Ok(Some(revision));
            }
        }
        Ok(None)
    }

    fn is_thiefs(&self, tx: &Tx, revision: Revision) -> Result<bool> {
        Ok(matches!(revision.letter.doubt(tx, &self.first.author)?, Some(Doubt::Revoked | Doubt::SignedOut)))
    }

    fn was_never_sent(&self, tx: &Tx, revision: Revision) -> Result<bool> {
        if revision.letter == Witness::NOBODY {
            // Another device may have sent the same message, and its reader knows of no withdrawal.
            let first = self.row(tx, self.first.id)?;
            return Ok(first.is_some_and(|row| tx.entry(row).is_ok_and(|it| it.state == State::Saved)));
        }
        let own = tx.find(&self.conversation, revision.letter.id, true)?;
        let own = own.filter(|_| self.first.author == tx.identity().address());
        Ok(own.is_some_and(|row| tx.entry(row).is_ok_and(|it| it.state == State::Cancelled)))
    }

    /// The versions that are on this device.
    fn entries(&self, tx: &Tx) -> Result<Vec<Entry>> {
        self.ids(tx)?.filter_map(|id| self.row(tx, id).transpose()).map(|row| tx.entry(row?)).collect()
    }

    fn ids(&self, tx: &Tx) -> Result<impl Iterator<Item = MessageId>> {
        Ok([self.first.id].into_iter().chain(self.all(tx)?.into_iter().map(|it| it.letter.id)))
    }

    /// Queues a version that is as urgent as any before it, and lasts no longer, even if those have been deleted.
    fn post(&self, tx: &Tx, given: &Packed, mut message: Message, id: Option<MessageId>) -> Result<Row> {
        let mut timers = Vec::new();
        for entry in self.entries(tx)? {
            message.urgent |= entry.message.urgent;
            timers.extend(tx.timers().of(entry.row, entry.id)?);
        }
        for meaning in self.ids(tx)?.filter_map(|id| tx.meaning(&self.conversation, id).transpose()) {
            let Meaning { was_urgent, timer_seconds, .. } = meaning?;
            message.urgent |= was_urgent;
            timers.extend(timer_seconds);
        }
        let row = tx.post_under(&self.conversation, &given.in_place_of(&message)?, id)?;
        timers.into_iter().min().map_or(Ok(()), |seconds| tx.timers().limit(row, seconds)).map(|()| row)
    }

    fn letter(&self, kind: Kind, text: &str, version: u64) -> Message {
        let data = codec::encode(&Terms { version, label: self.label.clone() }).into();
        Message { kind, about: Some(self.first), data, ..Message::text(text) }
    }

    /// Queues the next version.
    fn revise(&self, tx: &Tx, kind: Kind, given: &Packed) -> Result<Row> {
        let Message { text, urgent, .. } = given.message();
        let after = self.standing(tx)?.map_or(0, |last| last.version.saturating_add(1));
        let message = Message { urgent: *urgent, ..self.letter(kind, text, after.max(tx.wall().0 / 1000)) };
        let row = self.post(tx, given, message, None)?;
        if self.label.is_some() {
            tx.remember_sent(row, &self.conversation, &tx.listed(row)?.record, true)?;
        }
        Ok(row)
    }

    /// The same words again make no new version, so a program may repeat itself.
    fn correct(&self, tx: &Tx, given: &Packed) -> Result<Row> {
        let Message { text, file_name, urgent, .. } = given.message();
        let (id, current) = match self.standing(tx)? {
            Some(Revision { is_withdrawal: true, .. }) => return Err(InputError::Withdrawn.into()),
            Some(last) => (last.letter.id, self.letter(Kind::Correction, text, last.version)),
            None => (self.first.id, Message { label: self.label.clone(), ..given.message().clone() }),
        };
        let is_same = match self.row(tx, id)? {
            Some(row) => stored::content(&tx.listed(row)?.record).is_some_and(|it| it.is(&current)),
            None => tx.meaning(&self.conversation, id)?.is_some_and(|it| sent::says(&it, &current)),
        };
        if is_same {
            self.post(tx, given, Message { urgent: *urgent, ..current }, Some(id))
        } else if text.trim().is_empty() || text.len() > CORRECTION_BYTES_MAX || file_name.is_some() {
            Err(InputError::CorrectionSize(CORRECTION_BYTES_MAX).into())
        } else {
            self.revise(tx, Kind::Correction, given)
        }
    }

    fn withdraw(&self, tx: &Tx) -> Result<Row> {
        if let Some(last) = self.standing(tx)?.filter(|last| last.is_withdrawal) {
            let id = if last.letter == Witness::NOBODY { self.first.id } else { last.letter.id };
            let entry = tx.entry(self.row(tx, id)?.ok_or(InputError::Withdrawn)?)?;
            // It came unsent from a backup, say, and goes only if the worker asks.
            if id != self.first.id && matches!(entry.latest_state(), State::Abandoned | State::Failed) {
                tx.resend(entry.row)?;
            }
            return Ok(entry.row);
        }
        for entry in self.entries(tx)? {
            tx.cancel(entry.row)?;
        }
        match self.row(tx, self.first.id)? {
            // Nobody can have had it. This device still notes the withdrawal, or a feed's repeat would send it.
            Some(row) if tx.entry(row)?.state == State::Cancelled && self.standing(tx)?.is_none() => self
                .add(tx, Revision { is_withdrawal: true, version: 0, letter: Witness::NOBODY })
                .map(|()| row),
            _ => self.revise(tx, Kind::Withdrawal, &Packed::new(&Message::default())?),
        }
    }
}

impl Tx<'_> {
    /// Gives one of the worker's messages new words, by the row of any of its versions. Returns the correction's row.
    pub fn correct(&self, row: Row, text: &str) -> Result<Row> {
        self.own_subject(row)?.correct(self, &Packed::new(&Message::text(text))?)
    }

    /// Takes one of the worker's messages back, and returns the withdrawal's row. One that has certainly not left is
    /// only cancelled, and its own row is returned.
    pub fn withdraw(&self, row: Row) -> Result<Row> {
        self.own_subject(row)?.withdraw(self)
    }

    /// [`Tx::post_packed`], but other words under a `label` that has been used correct its message.
    pub fn post_or_correct(&self, conversation: &PublicKey, packed: Packed, label: &str) -> Result<Row> {
        match self.labelled_subject(conversation, label)? {
            Some(subject) => subject.correct(self, &packed),
            None => self.post_packed(conversation, packed, Some(label)),
        }
    }

    /// [`Tx::withdraw`] by a label, which works even once the message has left this device.
    pub fn withdraw_labelled(&self, conversation: &PublicKey, label: &str) -> Result<Row> {
        self.labelled_subject(conversation, label)?.ok_or(InputError::UnknownId)?.withdraw(self)
    }

    fn own_subject(&self, row: Row) -> Result<Subject> {
        let entry = self.entry(row)?;
        if entry.from != self.identity().address() || entry.notice || self.is_hidden(row)? {
            return Err(InputError::NotYours(row).into());
        } else if self.safety_calls().is_order(&entry)? {
            return Err(InputError::IsOrder(row).into());
        }
        Ok(Version::of(entry.conversation, &self.listed(row)?.record).0)
    }

    fn labelled_subject(&self, conversation: &PublicKey, label: &str) -> Result<Option<Subject>> {
        let id = self.labelled_id(conversation, label, &Message::default())?;
        let others =
            || Ok::<_, crate::Error>(self.others_copy(conversation, id.under_same_label())?.map(|it| it.0));
        if let Some(row) = self.find(conversation, id, true)?.map_or_else(others, |row| Ok(Some(row)))? {
            return self.own_subject(row).map(Some);
        }
        let first = MessageRef { author: self.identity().address(), id };
        let label = Some(labels::stand_in(label).unwrap_or_else(|| label.to_owned()));
        Ok(self.meaning(conversation, id)?.map(|_| Subject { conversation: *conversation, first, label }))
    }

    fn version_of(&self, entry: &Entry) -> Result<Version> {
        Ok(match entry.message.kind {
            Kind::Correction | Kind::Withdrawal => {
                Version::of(entry.conversation, &self.listed(entry.row)?.record)
            }
            _ => Version(
                Subject { conversation: entry.conversation, first: entry.reference(), label: None },
                None,
            ),
        })
    }

    /// Whether a later version stands in a letter's place.
    pub(crate) fn is_revised(&self, conversation: &PublicKey, record: &Record) -> Result<bool> {
        Ok(self.successor(&Version::of(*conversation, record))?.is_some())
    }

    /// The same for one of the worker's first versions, which may have been deleted.
    pub(crate) fn is_own_revised(&self, conversation: &PublicKey, id: MessageId) -> Result<bool> {
        let first = MessageRef { author: self.identity().address(), id };
        Ok(Subject { conversation: *conversation, first, label: None }.standing(self)?.is_some())
    }

    /// Whether nothing of one of the worker's letters stands. A correction leaves its message's file.
    pub(crate) fn is_void(&self, conversation: &PublicKey, record: &Record) -> Result<bool> {
        let has_file = matches!(
            record.body,
            Body::Chat { file_name: Some(_), .. } | Body::FileDeleted { file_name: Some(_), .. }
        );
        let last = self.successor(&Version::of(*conversation, record))?;
        Ok(last.is_some_and(|last| last.is_withdrawal || !has_file))
    }

    /// Readies a lost letter of the worker's to go again, and returns whether it may. It must not come back without the
    /// revision that stands in its place.
    pub(crate) fn prepare_revised(&self, conversation: &PublicKey, record: &Record) -> Result<bool> {
        let version = Version::of(*conversation, record);
        let Some(last) = self.successor(&version)? else { return Ok(true) };
        let here = version.0.row(self, last.letter.id)?.map_or(Ok(None), |row| self.intact(row))?;
        // A copy of another device's letter is in that device's custody, which may never connect again.
        Ok(here.map(|it| it.device) == Some(self.device()?)
            || self.repeat_correction(conversation, record)? && !self.is_void(conversation, record)?)
    }

    /// Queues the correction that stands in a letter's place again, under its own ID. Returns whether there is one to queue.
    pub(crate) fn repeat_correction(&self, conversation: &PublicKey, record: &Record) -> Result<bool> {
        let version @ Version(subject, _) = &Version::of(*conversation, record);
        let last = self.successor(version)?.filter(|last| !last.is_withdrawal);
        let Some(row) = last.map_or(Ok(None), |last| subject.row(self, last.letter.id))? else {
            return Ok(false);
        };
        let repeat = || subject.correct(self, &Packed::new(&Message::text(self.entry(row)?.message.text))?);
        match self.unless_rejected(repeat) {
            // One damaged version must not hold up the other lost mail.
            Err(crate::Error::Damaged(_)) => Ok(false),
            queued => Ok(queued?.is_some()),
        }
    }

    fn successor(&self, Version(subject, own): &Version) -> Result<Option<Revision>> {
        let rank = |it: &Revision| (it.is_withdrawal, it.version, it.letter.id);
        Ok(subject.standing(self)?.filter(|last| Some(rank(last)) > own.as_ref().map(rank)))
    }

    /// Says what a line revises, and takes from it what no longer stands.
    pub(crate) fn mark_revisions(&self, entry: &Entry, line: &mut Line) -> Result<()> {
        let version @ Version(subject, own) = &self.version_of(entry)?;
        if own.map(|own| subject.is_thiefs(self, own)).transpose()? == Some(false) {
            let id =
                subject.label.clone().unwrap_or_else(|| data_encoding::HEXLOWER.encode(&subject.first.id.0));
            line.revises = Some(Revised { id, row: subject.row(self, subject.first.id)? });
        } else if matches!(line.kind, Kind::Correction | Kind::Withdrawal) {
            line.kind = Kind::Message;
        }
        let Some(last) = self.successor(version)? else {
            line.may_revise = entry.from == self.identity().address()
                && matches!(line.kind, Kind::Message | Kind::Correction)
                && entry.state != State::Cancelled
                && !line.is_order;
            return Ok(());
        };
        let text = std::mem::take(&mut line.text);
        (line.superseded, line.withdrawn, line.urgent) = (true, last.is_withdrawal, false);
        line.revised_by = subject.row(self, last.letter.id)?;
        line.former_text = (!last.is_withdrawal).then(|| text.chars().take(FORMER_CHARACTERS).collect());
        line.file.take_if(|_| last.is_withdrawal || entry.message.file_name.is_none());
        let is_lost = entry.outgoing && entry.loss == Some(Loss::GivenUp) && !entry.file_deleted;
        line.may_resend = is_lost && line.file.is_some() && line.revised_by.is_some();
        Ok(())
    }

    /// Lists a letter among its message's versions, if it is a revision.
    fn note_revision(&self, conversation: &PublicKey, record: &Record) -> Result<()> {
        match Version::of(*conversation, record) {
            Version(subject, Some(revision)) => subject.add(self, revision),
            _ => Ok(()),
        }
    }

    /// What another store needs to know that a letter no longer stands, since it may never get the revision.
    fn revision_to_carry(&self, conversation: &PublicKey, record: &Record) -> Result<Option<Carried>> {
        let version @ Version(subject, _) = &Version::of(*conversation, record);
        let Some(revision) = self.successor(version)? else { return Ok(None) };
        let endorser = revision.letter.endorser(self, subject.first.author)?;
        Ok(Some(Carried { conversation: *conversation, first: subject.first, revision, endorser }))
    }

    /// The first `limit` places after one, of the messages that have revisions.
    pub(crate) fn revised_after(&self, place: Option<Place>, limit: u32) -> Result<Vec<Place>> {
        REVISIONS.places_after(self, place, limit)
    }

    /// The worker's own revisions of a message whose letters have been deleted. Without them a restored device would
    /// take its first words for its last.
    pub(crate) fn deleted_revisions(&self, place: Place) -> Result<Vec<Revision>> {
        let mut deleted = Vec::new();
        for revision in REVISIONS.get_at(self, place)?.unwrap_or_default() {
            if revision.letter.is_own() && !self.db.carrying().has_outgoing(revision.letter.id)? {
                deleted.push(revision);
            }
        }
        Ok(deleted)
    }

    pub(crate) fn add_revision(&self, place: Place, revision: Revision) -> Result<()> {
        let mut all = REVISIONS.get_at(self, place)?.unwrap_or_default();
        if all.iter().any(|known| known.letter.id == revision.letter.id) {
            return Ok(());
        }
        all.insert(all.partition_point(|known| *known < revision), revision);
        REVISIONS.put_at(self, place, &all)
    }

    pub(crate) fn take_revision(
        &self,
        Carried { conversation, first, revision, endorser }: Carried,
    ) -> Result<()> {
        revision.letter.adopt(self, first.author, endorser)?;
        Subject { conversation, first, label: None }.add(self, revision)
    }
}

/// A revision on its way to another store.
#[derive(Serialize, Deserialize)]
pub(crate) struct Carried {
    conversation: PublicKey,
    first: MessageRef,
    revision: Revision,
    endorser: Option<PublicKey>,
}

pub(crate) struct Hooks;

impl Feature for Hooks {
    fn taken(&self, tx: &Tx, _: Row, letter: &Letter, _: Via) -> Result<()> {
        tx.note_revision(&letter.conversation, &letter.record)
    }

    fn written(&self, tx: &Tx, _: Row, conversation: &PublicKey, record: &Record) -> Result<()> {
        tx.note_revision(conversation, record)
    }

    fn mended(&self, tx: &Tx, conversation: &PublicKey, record: &Record) -> Result<()> {
        tx.note_revision(conversation, record)
    }

    fn carried(
        &self,
        tx: &Tx,
        conversation: &PublicKey,
        letter: Option<&Record>,
    ) -> Result<Option<FeatureState>> {
        let revision = letter.map_or(Ok(None), |record| tx.revision_to_carry(conversation, record))?;
        Ok(revision.map(|it| FeatureState::new(table::Kind::Revisions, &it)))
    }

    fn take_carried(&self, tx: &Tx, state: &FeatureState) -> Result<()> {
        state.of(table::Kind::Revisions).map_or(Ok(()), |revision| tx.take_revision(revision))
    }

    /// Only its row shows a version's timer, and that a revision was cancelled.
    fn deleting(&self, tx: &Tx, row: Row, conversation: &PublicKey, record: &Record) -> Result<()> {
        if record.to.is_some()
            && let Some(seconds) = tx.timers().of(row, record.id)?
        {
            tx.remember_timer(row, conversation, record, seconds)?;
        }
        let Version(subject, Some(_)) = Version::of(*conversation, record) else { return Ok(()) };
        if record.to.is_none()
            || !matches!(tx.entry(row)?.state, State::Cancelled | State::Queued | State::Refused(_))
        {
            return Ok(());
        }
        let mut all = subject.all(tx)?;
        all.retain(|it| it.letter.id != record.id);
        REVISIONS.put(tx, &subject.key(), &all)
    }
}
