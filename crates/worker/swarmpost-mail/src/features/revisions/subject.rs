//! A message with all its versions, and which of them stands.
//!
//! Two devices may give one message different IDs: they pack it differently, one repeats it under its printed ID, or
//! each writes its own words under one label. Its reader keeps only one. So its revisions are listed under its ID, and
//! also under the name that people and programs know it by.

use data_encoding::HEXLOWER;
use swarmpost_base::{MailboxId, MessageId, PublicKey, WallTime, codec};

use super::Version;
use super::lists::{self, Revision};
use crate::features::witness::Witness;
use crate::letters::delivery::Reach;
use crate::letters::repeats::spelt_id;
use crate::social::Doubt;
use crate::table::{Kind, Place, Table};
use crate::{MessageRef, Result, Row, Tx};

/// For each letter that is listed under a label: the ID of its first version, and the mailbox that it came by.
const FIRST_OF: Table<(MessageId, MailboxId)> = Table::new(Kind::FirstOfRevision);
/// Each version knows of those before it, but for the few that other devices wrote meanwhile.
pub(super) const RIVALS_MAX: usize = 8;

pub(super) struct Subject {
    pub conversation: PublicKey,
    pub first: MessageRef,
    pub label: Option<String>,
}

impl Subject {
    /// See [`crate::social::Line::id`].
    pub fn name(&self) -> String {
        self.label.clone().unwrap_or_else(|| HEXLOWER.encode(&self.first.id.0))
    }

    /// The last bytes of a labelled ID stand only for its packing.
    pub fn place_of_id(&self, tx: &Tx, id: MessageId) -> Place {
        Place::of(
            tx,
            &codec::encode(&(self.conversation, self.first.author, &id.0[..MessageId::CONTENT_BYTES])),
        )
    }

    fn place_of_name(&self, tx: &Tx) -> Place {
        Place::of(tx, &codec::encode(&(self.conversation, self.first.author, "", self.name())))
    }

    /// Where its revisions are written.
    fn places(&self, tx: &Tx) -> impl Iterator<Item = Place> {
        let by_name = self.label.is_some().then(|| self.place_of_name(tx));
        [self.place_of_id(tx, self.first.id)].into_iter().chain(by_name)
    }

    pub fn add(&self, tx: &Tx, revision: Revision) -> Result<()> {
        self.places(tx).try_for_each(|place| revision.add_at(tx, place))
    }

    pub fn edit(&self, tx: &Tx, change: impl Fn(&mut Vec<Revision>)) -> Result<()> {
        self.places(tx).try_for_each(|place| lists::edit(tx, place, &change))
    }

    /// Its revisions in rising order, or the latest of many. See [`Subject::shares`] for `since`.
    pub fn all(&self, tx: &Tx, since: Option<WallTime>) -> Result<Vec<Revision>> {
        self.listed(tx, since, |revision| self.counts(tx, revision, Reach::OnItsWay))
    }

    /// Every revision, however many there are.
    pub fn every(&self, tx: &Tx) -> Result<Vec<Revision>> {
        self.listed(tx, None, |_| Ok(false))
    }

    fn listed(
        &self,
        tx: &Tx,
        since: Option<WallTime>,
        is_enough: impl Fn(Revision) -> Result<bool>,
    ) -> Result<Vec<Revision>> {
        let list = |place| lists::read(tx, place, &is_enough);
        let mut all = list(self.place_of_id(tx, self.first.id))?;
        if let Some(printed) = self.label.as_deref().and_then(spelt_id) {
            all.extend(list(self.place_of_id(tx, printed))?);
            all.sort();
        }
        let mut by_name = list(self.place_of_name(tx))?;
        by_name.retain(|it| all.binary_search(it).is_err());
        for revision in by_name {
            if self.shares(tx, revision, since)? {
                all.push(revision);
            }
        }
        all.sort();
        all.dedup();
        Ok(all)
    }

    /// Whether a revision that has only its name bears on one of its versions, which was saved at the time `since`.
    ///
    /// A swarm forgets a label, and a device that never knew it may then use it for another message. So two first versions
    /// that were both saved share nothing, unless a loss was the cause. One that is not known to be saved may be of an earlier use.
    fn shares(&self, tx: &Tx, revision: Revision, since: Option<WallTime>) -> Result<bool> {
        let other = FIRST_OF.get(tx, &codec::encode(&(self.first.author, revision.letter.id)))?;
        let mailbox = other.map_or(tx.identity().mailbox(), |(_, mailbox)| mailbox);
        let was_saved = |id| {
            let first = MessageRef { id, ..self.first };
            let is_known = match tx.row_of(&self.conversation, first)? {
                Some(row) => !tx.is_id_taken(row)?,
                None => tx.has_had(&self.conversation, &mailbox, first)?,
            };
            Ok::<_, crate::Error>(is_known && self.reach(tx, id)? == Reach::Saved)
        };
        Ok(if self.label.is_none() || !was_saved(self.first.id)? {
            true
        } else if let Some((id, _)) = other
            && was_saved(id)?
        {
            self.is_rival_across_loss(tx, id)?
        } else {
            since.is_none() || self.date_of(tx, revision)?.is_none_or(|date| Some(date) >= since)
        })
    }

    /// Whether it was only a loss that let another first version be saved beside this one. They are then one message.
    fn is_rival_across_loss(&self, tx: &Tx, other: MessageId) -> Result<bool> {
        let record = |id| {
            let row = tx.row_of(&self.conversation, MessageRef { id, ..self.first })?;
            row.map_or(Ok(None), |row| tx.intact(row))
        };
        let Some((one, other)) = record(self.first.id)?.zip(record(other)?) else { return Ok(false) };
        let [early, late] = [one.written_at.min(other.written_at), one.written_at.max(other.written_at)];
        let saved = [&one, &other].map(|it| it.saved_at.unwrap_or(tx.wall()));
        Ok(late - early < tx.retention()?
            && tx.had_loss_between(&one.mailbox, early, saved[0].max(saved[1]))?)
    }

    /// Notes that the letter with this ID is one of its versions.
    pub fn claim(&self, tx: &Tx, id: MessageId, mailbox: MailboxId) -> Result<()> {
        let key = self.label.as_ref().map(|_| codec::encode(&(self.first.author, id)));
        key.map_or(Ok(()), |key| FIRST_OF.put(tx, &key, &(self.first.id, mailbox)))
    }

    /// The row of one of its versions.
    pub fn row(&self, tx: &Tx, id: MessageId) -> Result<Option<Row>> {
        let row = tx.row_of(&self.conversation, MessageRef { id, ..self.first })?;
        if row.is_none() && id == self.first.id { Ok(self.copies(tx)?.pop()) } else { Ok(row) }
    }

    /// The rows of its first version, under each ID that it has had.
    pub fn copies(&self, tx: &Tx) -> Result<Vec<Row>> {
        let (name, mut rows) = (self.name(), Vec::new());
        let printed = spelt_id(&name).map(|id| id..=id);
        let is_own = self.first.author == tx.identity().address();
        let own = is_own.then(|| tx.identity().message_id(&self.conversation, &name).under_same_label());
        let labelled = self.label.is_some().then(|| self.first.id.under_same_label());
        for ids in [printed, own, labelled].into_iter().flatten() {
            for row in tx.db.messages().among(&self.conversation, ids)? {
                let Some(record) = tx.intact(row)? else { continue };
                let Version { subject, revision, .. } = Version::of(self.conversation, &record);
                let is_it = subject.first.author == self.first.author
                    && (subject.name() == name || subject.first.id == self.first.id);
                rows.extend((is_it && revision.is_none() && !rows.contains(&row)).then_some(row));
            }
        }
        Ok(rows)
    }

    /// How far one of its versions has come. Whatever another device or person wrote has been saved.
    pub fn reach(&self, tx: &Tx, id: MessageId) -> Result<Reach> {
        if self.first.author == tx.identity().address() {
            tx.reach_of_id(&self.conversation, id)
        } else {
            Ok(Reach::Saved)
        }
    }

    /// The one of `all` that stands, among those that have come at `least` so far.
    pub fn standing(&self, tx: &Tx, all: &[Revision], least: Reach) -> Result<Option<Revision>> {
        let counted = |it: &Revision| self.counts(tx, *it, least).map(|counts| counts.then_some(*it));
        let mut counted = all.iter().rev().map(counted).filter_map(Result::transpose);
        let Some(top) = counted.next().transpose()? else { return Ok(None) };
        let date = if top.is_withdrawal { None } else { self.date_of(tx, top)? };
        let Some(date) = date.filter(|date| top.claims_to_follow(*date)) else { return Ok(Some(top)) };
        // It gives way to one that was written after its saving, by a clock that is not seen to be fast too.
        for rival in counted.take(RIVALS_MAX) {
            let rival = rival?;
            if rival.claims_to_follow(date)
                && self.date_of(tx, rival)?.is_some_and(|own| !rival.claims_to_follow(own))
            {
                return Ok(Some(rival));
            }
        }
        Ok(Some(top))
    }

    /// One whose author is still being checked counts, since old words must not pass for current.
    pub fn counts(&self, tx: &Tx, revision: Revision, least: Reach) -> Result<bool> {
        if revision.letter != Witness::NOBODY {
            return Ok(!self.is_thiefs(tx, revision)? && self.reach(tx, revision.letter.id)? >= least);
        }
        // Another device may have sent the same message, and its reader knows of no withdrawal.
        Ok(self.saved_copy(tx)?.is_none())
    }

    pub fn saved_copy(&self, tx: &Tx) -> Result<Option<Row>> {
        let saved = |row| tx.reach_of(row).map(|reach| (reach == Reach::Saved).then_some(row));
        self.copies(tx)?.into_iter().map(saved).find_map(Result::transpose).transpose()
    }

    pub fn is_thiefs(&self, tx: &Tx, revision: Revision) -> Result<bool> {
        Ok(matches!(revision.letter.doubt(tx, &self.first.author)?, Some(Doubt::Revoked | Doubt::SignedOut)))
    }

    /// When a swarm saved a revision, if that is known.
    pub fn date_of(&self, tx: &Tx, revision: Revision) -> Result<Option<WallTime>> {
        if !revision.letter.is_own() {
            return Ok(revision.letter.saved_at);
        }
        let row = tx.find(&self.conversation, revision.letter.id, true)?;
        Ok(row.map_or(Ok(None), |row| tx.intact(row))?.and_then(|record| record.saved_at))
    }
}
