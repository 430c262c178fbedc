//! Corrections and withdrawals. Each is a letter with a line of its own, so it reaches a reader who lacks the first words.
//!
//! No message is changed. Which of its versions stands is worked out when it is read, so the order of arrival cannot
//! matter, and what a thief has withdrawn comes back once the theft is known.

mod hooks;
mod listed;
mod lists;
mod lost;
mod repeats;
mod subject;
mod writing;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use swarmpost_base::{MessageId, PublicKey, WallTime, codec};
use swarmpost_envelope::{Kind, Message};
use swarmpost_store::{Body, Listed, Loss, Record};

pub(crate) use self::hooks::{Carried, Hooks};
pub(crate) use self::lists::Revision;
use self::subject::Subject;
pub use self::writing::CORRECTION_BYTES_MAX;
use super::witness::Witness;
use crate::letters::delivery::Reach;
use crate::letters::stored;
use crate::social::Line;
use crate::{Entry, MessageRef, Result, Row, State, Tx};

const FORMER_CHARACTERS: usize = 1000;

/// What a revision's letter holds as its data. A repeat adds the ID of the letter whose words it says again.
#[derive(Serialize, Deserialize)]
struct Terms {
    /// Its author's clock in milliseconds, or one more than the last version that they knew.
    version: u64,
    /// That of the first message, by which a program may know it.
    label: Option<String>,
}

/// The message that a correction or a withdrawal changes. The field names are its JSON.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Revised {
    /// Its [`Line::id`], as it was first sent.
    pub id: String,
    /// Its row, if it is on this device.
    pub row: Option<Row>,
}

/// What still stands of a letter.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Stands {
    Whole,
    /// A correction has replaced its words.
    FileOnly,
    /// A correction has replaced its words, and it had no file. Or it is an order that no longer stands.
    Nothing,
    Withdrawn,
}

impl Stands {
    fn under(successor: Option<Revision>, has_file: bool) -> Self {
        match successor {
            None => Self::Whole,
            Some(last) if last.is_withdrawal => Self::Withdrawn,
            Some(_) if has_file => Self::FileOnly,
            Some(_) => Self::Nothing,
        }
    }

    pub fn is_void(self) -> bool {
        matches!(self, Self::Nothing | Self::Withdrawn)
    }
}

/// One version of a message.
struct Version {
    subject: Subject,
    id: MessageId,
    /// The first has none.
    revision: Option<Revision>,
    /// The letter whose words it says again.
    repeats: Option<MessageId>,
    saved_at: Option<WallTime>,
}

impl Version {
    /// Only its author's letter revises a message. Anybody else's is a message by itself.
    fn of(conversation: PublicKey, record: &Record) -> Self {
        let Message { kind, about, .. } = stored::blank(record.purpose);
        if let (Kind::Correction | Kind::Withdrawal, Some(first)) = (kind, about)
            && first.author.0 == record.from
            && let Body::Chat { data, file_name: None, parts: None, .. } = &record.body
            && let Ok((Terms { version, label }, rest)) = codec::decode_prefix(data)
        {
            let is_withdrawal = kind == Kind::Withdrawal;
            return Self {
                subject: Subject { conversation, first, label },
                id: record.id,
                revision: Some(Revision { is_withdrawal, version, letter: Witness::of(record) }),
                repeats: codec::decode_prefix(rest).ok().map(|(id, _)| id),
                saved_at: record.saved_at,
            };
        }
        let label = match &record.body {
            Body::Chat { label, .. } | Body::FileDeleted { label, .. } => label.clone(),
            Body::Group(_) | Body::Sealed { .. } => None,
        };
        Self::first(conversation, stored::reference(record), label, record.saved_at)
    }

    fn first(
        conversation: PublicKey,
        first: MessageRef,
        label: Option<String>,
        saved_at: Option<WallTime>,
    ) -> Self {
        let subject = Subject { conversation, first, label };
        Self { subject, id: first.id, revision: None, repeats: None, saved_at }
    }

    /// The revision that stands in its place, among those that have come at `least` so far.
    fn successor(&self, tx: &Tx, least: Reach) -> Result<Option<Revision>> {
        let all = self.subject.all(tx, self.saved_at)?;
        let last = self.subject.standing(tx, &all, least)?.filter(|it| !it.letter.id.says_same(self.id));
        let (Some(last), Some(own)) = (last, self.revision) else { return Ok(last) };
        // A higher version that counts has lost by its date.
        let is_later = (last.is_withdrawal, last.version) > (own.is_withdrawal, own.version)
            || all.iter().any(|it| it.letter.id == self.id) && self.subject.counts(tx, own, least)?;
        Ok(is_later.then_some(last))
    }
}

fn has_file(record: &Record) -> bool {
    matches!(
        record.body,
        Body::Chat { file_name: Some(_), .. } | Body::FileDeleted { file_name: Some(_), .. }
    )
}

impl Tx<'_> {
    /// What its author's later letters have left of one.
    pub(crate) fn what_stands(&self, conversation: &PublicKey, record: &Record) -> Result<Stands> {
        if self.safety_calls().is_past(record)? {
            return Ok(Stands::Nothing);
        }
        let successor = Version::of(*conversation, record).successor(self, Reach::OnItsWay)?;
        Ok(Stands::under(successor, has_file(record)))
    }

    /// Whether a later version stands in place of a letter's words.
    pub(crate) fn is_revised(&self, conversation: &PublicKey, record: &Record) -> Result<bool> {
        Ok(self.what_stands(conversation, record)? != Stands::Whole)
    }

    /// Whether a message's author has taken it back.
    pub(crate) fn is_withdrawn(&self, row: Row) -> Result<bool> {
        let both = self.db.messages().conversation(row)?.zip(self.intact(row)?);
        both.map_or(Ok(false), |(key, record)| Ok(self.what_stands(&key, &record)? == Stands::Withdrawn))
    }

    /// Whether the worker has changed a `message` that they would queue as `id`, by a letter that may have arrived.
    pub(crate) fn is_own_revised(
        &self,
        conversation: &PublicKey,
        id: MessageId,
        message: &Message,
    ) -> Result<bool> {
        let first = MessageRef { author: self.identity().address(), id };
        let version = Version::first(*conversation, first, message.label.clone(), None);
        Ok(message.kind == Kind::Message && version.successor(self, Reach::Perhaps)?.is_some())
    }

    /// The letter whose words this one says again, if it is such a repeat.
    pub(crate) fn repeated_by(&self, row: Row) -> Result<Option<MessageRef>> {
        let Listed { conversation, record, .. } = self.listed(row)?;
        let Version { subject, repeats, .. } = Version::of(conversation, &record);
        Ok(repeats.map(|id| MessageRef { id, ..subject.first }))
    }

    /// These letters, less each revision whose message is not among them.
    pub(crate) fn without_stray_revisions(&self, rows: Vec<Row>) -> Result<Vec<Row>> {
        let (mut ids, mut kept) = (BTreeSet::new(), Vec::new());
        for row in rows {
            let Listed { conversation, record, .. } = self.listed(row)?;
            ids.insert(record.id);
            kept.extend(ids.contains(&Version::of(conversation, &record).subject.first.id).then_some(row));
        }
        Ok(kept)
    }

    /// Says what a line revises, and takes from it what no longer stands.
    pub(crate) fn mark_revisions(&self, entry: &Entry, line: &mut Line) -> Result<()> {
        let version = match entry.message.kind {
            Kind::Correction | Kind::Withdrawal => {
                Version::of(entry.conversation, &self.listed(entry.row)?.record)
            }
            _ => Version::first(
                entry.conversation,
                entry.reference(),
                entry.message.label.clone(),
                entry.saved_at,
            ),
        };
        let subject = &version.subject;
        if version.revision.map(|own| subject.is_thiefs(self, own)).transpose()? == Some(false) {
            line.revises = Some(Revised { id: subject.name(), row: subject.row(self, subject.first.id)? });
        } else if matches!(line.kind, Kind::Correction | Kind::Withdrawal) {
            line.kind = Kind::Message;
        }
        let Some(last) = version.successor(self, Reach::OnItsWay)? else {
            line.may_revise = entry.from == self.identity().address()
                && matches!(line.kind, Kind::Message | Kind::Correction)
                && entry.state != State::Cancelled
                && !line.is_order
                && (line.group.is_none() || self.check_may_post(&entry.conversation).is_ok());
            return Ok(());
        };
        let text = std::mem::take(&mut line.text);
        (line.superseded, line.withdrawn, line.urgent) = (true, last.is_withdrawal, false);
        line.revised_by = subject.row(self, last.letter.id)?;
        line.former_text = (!last.is_withdrawal).then(|| text.chars().take(FORMER_CHARACTERS).collect());
        line.file.take_if(|_| Stands::under(Some(last), entry.message.file_name.is_some()).is_void());
        let is_lost = entry.outgoing && entry.loss == Some(Loss::GivenUp) && !entry.file_deleted;
        line.may_resend = is_lost && line.file.is_some() && line.revised_by.is_some();
        Ok(())
    }
}
