//! A record with its slots, and the rules by which it changes. Swarm members and workers' devices share them.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, PublicKey, WallTime, codec};

use crate::dates::{Dates, Offered};
use crate::keeping::Keeping;
use crate::lock::{LOCK_EXTRA, Lock};
use crate::mail::Era;
use crate::overruled::CARRIED;
use crate::postmarks::{Postmark, PostmarkKey, overrules};
use crate::record::{
    CLOCK, HISTORY, KEEPING, Known, PAGE_BYTES_MAX, Put, RECORD_BYTES_MAX, RecordId, RecordPage, SHELVES,
    SLOT_OVERHEAD_BYTES, SUCCESSIONS, SUMS, ShelfSum, Shelves, SignedRecord, Slot, Succession, TURNS, Turn,
};

/// When a lock that comes back counts as offered: later than any time that it names.
const UNKNOWN_TIME: WallTime = WallTime(u64::MAX);

/// Most readers of a large record lack no more than so many of its last changes.
const RECENT_RECORDS: u32 = 64;
/// Fewer are soon searched.
const MANY_SLOTS: usize = 4096;

/// Unfinished uploads kept for one mailbox. Another pushes out the oldest.
pub const UPLOADS_MAX: usize = 4;

/// The slot of the shelf [`SUMS`] that holds a record's [`Mark`]. Every release carries it over to its next record.
pub const MARK_SLOT: u32 = SHELVES as u32;
/// Its type among a record's extras, where it was at first.
pub const MARK_EXTRA: u8 = 1;

/// What a group's record says of the last loss in its swarm. One without it is vouched for only until the first. New
/// variants go at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mark {
    /// Every admin has put back all that they knew from before this era.
    Vouched(Era),
    /// An admin was put out in this era who had not done so.
    Disputed(Era),
}

/// Why a swarm turns down a request that names a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecordError {
    /// The record in force is a later one, or another of that number.
    #[error("the record has changed")]
    Stale,
    /// The record in force is an earlier one, or there is none.
    #[error("the swarm has lost the record")]
    Behind,
    /// A signature is missing or wrong.
    #[error("the signature does not match the record")]
    Forged,
    /// An earlier piece is not there, or the slots are not those that the record names.
    #[error("the record's slots must be sent again")]
    SlotsMissing,
    /// Past [`RECORD_BYTES_MAX`].
    #[error("the record is too large")]
    Full,
    /// The swarm is in this era, which the sender has not heard of.
    #[error("the swarm has had a loss")]
    Lost(Era),
    /// The record is a [`Lock`] that lets no mail in.
    #[error("the mailbox has been revoked")]
    Revoked,
}

type Shelf = BTreeMap<u32, (u32, Bytes)>;

/// The slots of one record. Clones share every shelf until it is changed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slots(BTreeMap<u8, Arc<Shelf>>);

impl Slots {
    /// One slot's data.
    pub fn get(&self, shelf: u8, index: u32) -> Option<&Bytes> {
        Some(&self.0.get(&shelf)?.get(&index)?.1)
    }

    /// A shelf's slots, in order.
    pub fn on(&self, shelf: u8) -> impl DoubleEndedIterator<Item = Slot> + '_ {
        let slots = self.0.get(&shelf).into_iter().flat_map(|slots| slots.iter());
        slots.map(move |(&index, (written, data))| Slot {
            shelf,
            index,
            written: *written,
            data: data.clone(),
        })
    }

    /// Those of them that hold [other records](crate::overruled).
    pub fn carried(&self, shelf: u8) -> impl Iterator<Item = Slot> + '_ {
        self.on(shelf).rev().take_while(|slot| slot.index >= CARRIED).collect::<Vec<_>>().into_iter().rev()
    }

    /// Whether they are within [`RECORD_BYTES_MAX`].
    pub fn fit(&self) -> bool {
        let slots = self.0.values().flat_map(|slots| slots.iter());
        fit(slots.map(|(index, (_, data))| (*index, data)))
    }

    /// The slots on `shelves` that records after `number` wrote, in order.
    pub fn since(&self, number: u32, shelves: Shelves) -> impl Iterator<Item = Slot> + '_ {
        let shelves = self.0.keys().filter(move |&&shelf| shelves.contains(shelf));
        shelves.flat_map(|&shelf| self.on(shelf)).filter(move |slot| slot.written > number)
    }

    /// Writes a slot.
    pub fn put(&mut self, slot: Slot) {
        Arc::make_mut(self.0.entry(slot.shelf).or_default()).insert(slot.index, (slot.written, slot.data));
    }

    /// Deletes a shelf's slots below `first`.
    pub fn trim(&mut self, shelf: u8, first: u32) {
        if let Some(slots) = self.0.get_mut(&shelf).filter(|slots| slots.range(..first).next().is_some()) {
            *slots = Arc::new(Arc::make_mut(slots).split_off(&first));
        }
    }

    /// The hash of a shelf as it stands.
    pub fn hash(&self, shelf: u8) -> [u8; 32] {
        let slots = self.0.get(&shelf).cloned().unwrap_or_default();
        blake3::derive_key("swarmpost 2 record shelf", &codec::encode(&slots))
    }

    /// What the shelf [`SUMS`] says of `shelf`.
    pub fn sum(&self, shelf: u8) -> Option<ShelfSum> {
        codec::decode(self.get(SUMS, shelf.into())?).ok()
    }

    /// What they count for against the limits.
    pub fn bytes(&self) -> usize {
        self.0
            .values()
            .flat_map(|slots| slots.values())
            .map(|(_, data)| data.len() + SLOT_OVERHEAD_BYTES)
            .sum()
    }
}

fn fit<'a>(slots: impl Iterator<Item = (u32, &'a Bytes)>) -> bool {
    let mut bytes = [0; 2];
    slots.for_each(|(index, data)| bytes[usize::from(index >= CARRIED)] += data.len() + SLOT_OVERHEAD_BYTES);
    bytes.iter().all(|&bytes| bytes <= RECORD_BYTES_MAX)
}

/// The pages of one answer. Each is made when it is asked for, so a slow reader holds no copy of the slots.
#[derive(Clone, Debug)]
pub struct RecordPages {
    record: Option<SignedRecord>,
    slots: Slots,
    lacking: Shelves,
    shelves: Shelves,
    since: u32,
    oldest: u32,
    /// The shelf and index at which the next page starts.
    next: Option<(u8, u32)>,
    turns: Vec<Turn>,
    keeping: Option<Keeping>,
    time: Option<WallTime>,
}

impl RecordPages {
    /// Leaves out the slots before this shelf and index.
    pub fn starting_at(self, first: (u8, u32)) -> Self {
        Self { next: Some(first), ..self }
    }

    /// Adds these to the last page.
    pub fn with_turns(self, turns: Vec<Turn>) -> Self {
        Self { turns, ..self }
    }

    /// And this.
    pub fn with_keeping(self, keeping: Option<Keeping>) -> Self {
        Self { keeping, ..self }
    }

    /// And this.
    pub fn with_time(self, time: Option<WallTime>) -> Self {
        Self { time, ..self }
    }
}

impl Iterator for RecordPages {
    type Item = RecordPage;

    fn next(&mut self) -> Option<RecordPage> {
        let (first_shelf, first_index) = self.next?;
        let shelves = self.slots.0.range(first_shelf..).filter(|(shelf, _)| self.shelves.contains(**shelf));
        let mut rest = shelves
            .flat_map(|(&shelf, slots)| {
                let slots = slots.range(if shelf == first_shelf { first_index } else { 0 }..);
                let news = slots.filter(|(_, (written, _))| *written > self.since);
                news.map(move |(&index, (written, data))| Slot {
                    shelf,
                    index,
                    written: *written,
                    data: data.clone(),
                })
            })
            .peekable();
        let (mut slots, mut bytes) = (Vec::new(), 0);
        while let Some(slot) = rest.next_if(|slot| bytes == 0 || bytes + slot.bytes() <= PAGE_BYTES_MAX) {
            bytes += slot.bytes();
            slots.push(slot);
        }
        self.next = rest.peek().map(|slot| (slot.shelf, slot.index));
        let (record, end) = (self.record.take(), self.next.is_none());
        let mut page = RecordPage { record, lacking: self.lacking, oldest: self.oldest, slots, end };
        if let Some(time) = self.time.filter(|_| end) {
            page.add(CLOCK, &time);
        }
        if let Some(keeping) = self.keeping.filter(|_| end) {
            page.add(KEEPING, &keeping);
        }
        if end && !self.turns.is_empty() {
            page.add(TURNS, &self.turns);
        }
        Some(page)
    }
}

/// A mailbox's record and slots. The default is a mailbox without one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Held {
    record: Option<SignedRecord>,
    id: RecordId,
    slots: Slots,
    lacking: Shelves,
    uploads: Vec<Upload>,
    #[serde(skip)]
    recent: Recent,
}

/// The slots that the last [`RECENT_RECORDS`] wrote, once a reader has asked. A crowd's answers then search only these.
#[derive(Clone, Debug, Default)]
struct Recent(OnceLock<Slots>);

/// They follow from the rest of a [`Held`].
impl PartialEq for Recent {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Recent {}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Upload {
    name: [u8; 16],
    number: u32,
    pieces: Vec<Arc<Vec<Slot>>>,
}

impl Held {
    /// The record in force.
    pub fn record(&self) -> Option<&SignedRecord> {
        self.record.as_ref()
    }

    /// Its name.
    pub fn id(&self) -> RecordId {
        self.id
    }

    /// Its slots. Those on a lacking shelf may be an earlier record's.
    pub fn slots(&self) -> &Slots {
        &self.slots
    }

    /// The record's mark.
    pub fn mark(&self) -> Option<Mark> {
        let extra = self.record()?.record.extras.iter().find(|(kind, _)| *kind == MARK_EXTRA);
        codec::decode(extra.map(|(_, mark)| mark).or(self.slots.get(SUMS, MARK_SLOT))?).ok()
    }

    /// The shelves that are not as the record names them.
    pub fn lacking(&self) -> Shelves {
        self.lacking
    }

    /// All that it counts for against a shard's budget, unfinished uploads too.
    pub fn bytes(&self) -> usize {
        let staged = self.uploads.iter().flat_map(|upload| &upload.pieces).flat_map(|piece| piece.iter());
        codec::encoded_len(&self.record) + self.slots.bytes() + staged.map(Slot::bytes).sum::<usize>()
    }

    /// The key that may fetch.
    pub fn reader(&self, mailbox: &MailboxId) -> PublicKey {
        self.record.as_ref().map_or(mailbox.0, |signed| signed.record.reader)
    }

    /// Whether the record is a person's [`Lock`].
    pub fn is_lock(&self) -> bool {
        self.record.as_ref().is_some_and(|record| record.has_extra(LOCK_EXTRA))
    }

    /// That lock.
    pub fn lock(&self) -> Option<Lock> {
        Lock::of(self.record.as_ref()?)
    }

    /// The put that merges `offer` into the mailbox's lock, unless that changes nothing.
    pub fn put_for(
        &self,
        mailbox: &MailboxId,
        offer: &Lock,
        offered: Offered,
    ) -> Result<Option<Put>, RecordError> {
        self.put_postmarked(mailbox, (offer, None), offered, None)
    }

    /// The same for an offer with a postmark, at a shard that may have the `key` to it.
    pub fn put_postmarked(
        &self,
        mailbox: &MailboxId,
        (offer, shown): (&Lock, Option<Postmark>),
        offered: Offered,
        key: Option<PostmarkKey>,
    ) -> Result<Option<Put>, RecordError> {
        let (lock, postmark) = (self.lock(), self.record.as_ref().and_then(Postmark::of));
        let shown = shown.filter(|shown| key.is_some_and(|key| key.has_made(shown, offer)));
        let is_first = lock.as_ref().is_none_or(|lock| overrules((offer, shown), (lock, postmark)));
        let next = match &lock {
            Some(_) if is_first => Some(offer.clone()),
            Some(lock) => Some(lock.merged(offer)).filter(|next| next != lock),
            // No lock replaces a group's record, whose founder may no longer be an admin.
            None if self.record.is_some() => return Err(RecordError::Forged),
            None => Some(offer.clone()),
        };
        let Some(next) = next else { return Ok(None) };
        let number = self.id.number.checked_add(1).ok_or(RecordError::Full)?;
        if !offer.is_authentic(mailbox) {
            return Err(RecordError::Forged);
        }
        let undated = || Some(Dates::default().with(lock.as_ref()?, Offered { by: None, ..offered }));
        let (dates, postmark) = if is_first {
            let new = || Some(key.filter(|_| offered.at != UNKNOWN_TIME)?.mark(offer, offered.at));
            (Dates::default(), shown.or_else(new))
        } else {
            (self.record.as_ref().and_then(Dates::of).or_else(undated).unwrap_or_default(), postmark)
        };
        let record = next.record(mailbox, number, &dates.with(&next, offered), postmark);
        Ok(Put::pieces(&record, Vec::new(), Vec::new()).pop())
    }

    /// The same for a lock that a swarm once had as `record`. If that is simply the later, it keeps its number and its dates.
    pub fn put_back(
        &self,
        mailbox: &MailboxId,
        record: &SignedRecord,
        key: Option<PostmarkKey>,
    ) -> Option<Put> {
        let (lock, offered) = (Lock::of(record)?, Offered { at: UNKNOWN_TIME, by: None });
        let merged = self.put_postmarked(mailbox, (&lock, Postmark::of(record)), offered, key).ok()??;
        let is_later = record.record.number > self.id.number && Lock::of(&merged.record) == Some(lock);
        if is_later { Put::pieces(record, Vec::new(), Vec::new()).pop() } else { Some(merged) }
    }

    /// Whether it has all that `other` has, and so may take its place.
    pub fn follows(&self, other: &Self) -> bool {
        match self.lock().zip(other.lock()) {
            Some((own, theirs)) => theirs.merged(&own) == own,
            None => self.descends_from(other.id),
        }
    }

    /// The key that signs records, and that may drop mail. Under a lock only the phrase may, so that a thief destroys nothing.
    pub fn admin(&self, mailbox: &MailboxId) -> PublicKey {
        if let Some(lock) = self.lock() {
            return lock.rescue();
        }
        let last = self.slots.on(SUCCESSIONS).next_back();
        last.and_then(|slot| codec::decode::<Succession>(&slot.data).ok()).map_or(mailbox.0, |last| last.key)
    }

    /// Whether `id` is no record, this record, or an ancestor that it still lists.
    pub fn descends_from(&self, id: RecordId) -> bool {
        let listed = || self.slots.get(HISTORY, id.number).is_some_and(|data| data.starts_with(&id.tag));
        let is_noted = || self.leave_notes().iter().any(|(parent, _)| *parent == id);
        id.number == 0 || id == self.id || (id.number < self.id.number && (listed() || is_noted()))
    }

    /// See [`SignedRecord::leave_notes`].
    pub fn leave_notes(&self) -> Vec<(RecordId, Bytes)> {
        self.record.as_ref().map(SignedRecord::leave_notes).unwrap_or_default()
    }

    /// Whether a reader has nothing to learn, and nothing to give back.
    pub fn is_current(&self, known: &Known) -> bool {
        known.id == self.id && !self.lacking.meets(known.shelves)
    }

    /// The answer to `known`: one page at least. See [`RecordPage::oldest`] for `oldest`.
    pub fn pages(&self, known: &Known, oldest: u32) -> RecordPages {
        let shelves = Shelves(known.shelves.0 & !self.lacking.0);
        let (record, slots, lacking) =
            (self.record.clone(), self.slots_after(known.id.number).clone(), self.lacking);
        RecordPages {
            record,
            slots,
            lacking,
            shelves,
            since: known.id.number,
            oldest,
            next: Some((0, 0)),
            turns: Vec::new(),
            keeping: None,
            time: None,
        }
    }

    /// Some slots that include all which were written after record `number`.
    fn slots_after(&self, number: u32) -> &Slots {
        // A reader who has no record wants them all, and a first record may have them all.
        let floor = self.id.number.saturating_sub(RECENT_RECORDS).max(1);
        if number < floor || self.slots.0.values().map(|shelf| shelf.len()).sum::<usize>() < MANY_SLOTS {
            return &self.slots;
        }
        self.recent.0.get_or_init(|| {
            let mut recent = Slots::default();
            self.slots.since(floor, Shelves::ALL).for_each(|slot| recent.put(slot));
            recent
        })
    }

    /// Whether a send that names `record`, in an onion signed by `signer`, may store items. The leader asks this of
    /// the last record in its log, committed or not, and only for items whose IDs it does not have.
    pub fn check_post(&self, record: Option<RecordId>, signer: Option<PublicKey>) -> Result<(), RecordError> {
        let poster = self.record.as_ref().and_then(|signed| signed.record.poster);
        match record {
            _ if poster.is_some() && self.is_lock() => Err(RecordError::Revoked),
            Some(record) if record.number > self.id.number => Err(RecordError::Behind),
            Some(record) if record != self.id => Err(RecordError::Stale),
            _ if poster.is_none() || (record.is_some() && signer == poster) => Ok(()),
            _ => Err(RecordError::Forged),
        }
    }

    /// The same, where `record` may be an ancestor. A post that the posting key in force has signed is sealed for the
    /// members in force, whatever else has changed, unless a leave note has.
    pub fn check_post_since(&self, record: RecordId, signer: Option<PublicKey>) -> Result<(), RecordError> {
        let unnoted = self.record.as_ref().filter(|one| !one.has_leave_notes());
        let is_same_key = signer.is_some() && signer == unnoted.and_then(|one| one.record.poster);
        // An admin on 0.5.0 takes a sign-out note away, and keeps the key. No record of its own has listed a note's parent.
        let mut since = self.slots.on(HISTORY).rev().take_while(|slot| slot.index >= record.number);
        let had_note = since.any(|slot| slot.written > slot.index.saturating_add(1));
        if is_same_key && !had_note && self.descends_from(record) {
            Ok(())
        } else {
            self.check_post(Some(record), signer)
        }
    }

    /// What a valid `put` would make of it, or why the leader must refuse.
    pub fn check(
        &self,
        mailbox: &MailboxId,
        put: &Put,
        signer: Option<PublicKey>,
    ) -> Result<Self, RecordError> {
        let id = put.record.id();
        if self.is_lock() || put.record.has_extra(LOCK_EXTRA) {
            return Err(RecordError::Forged);
        }
        if id.number <= self.id.number && id != self.id {
            return Err(RecordError::Stale);
        }
        // Whoever stages must hold a record that the admin key in force signed, or handed on.
        let admin = put
            .successions
            .iter()
            .try_fold(self.admin(mailbox), |old, next| next.is_signed_by(mailbox, &old).then_some(next.key));
        if !admin.is_some_and(|admin| put.record.is_signed_by(mailbox, &admin))
            || signer != Some(put.record.record.reader)
        {
            return Err(RecordError::Forged);
        }
        let mut next = self.clone();
        let slots = next.stage(put)?;
        if !put.last {
            return Ok(next);
        }
        let touched = slots.iter().fold(Shelves::OWN, |touched, slot| touched.with(slot.shelf));
        let next = next.followed_by(put.record.clone(), slots);
        let keeps_successions = |slot: Slot| next.slots.get(SUCCESSIONS, slot.index) == Some(&slot.data);
        if !next.descends_from(self.id) {
            Err(RecordError::Stale)
        } else if next.lacking.meets(touched) {
            Err(RecordError::SlotsMissing)
        } else if !self.slots.on(SUCCESSIONS).all(keeps_successions) || !next.is_authentic(mailbox) {
            Err(RecordError::Forged)
        } else if !next.slots.fit() {
            Err(RecordError::Full)
        } else {
            Ok(next)
        }
    }

    /// Applies a `put` that [`Held::check`] passed in this same state. It decides nothing, and checks no signature.
    pub fn apply(&mut self, put: &Put) {
        if let Ok(slots) = self.stage(put)
            && put.last
        {
            *self = std::mem::take(self).followed_by(put.record.clone(), slots);
        }
    }

    /// Applies a piece of a record that need not descend from this one. If it `is_whole`, no slot of this one is kept.
    pub fn apply_copy(&mut self, put: &Put, is_whole: bool) -> Result<(), RecordError> {
        let slots = self.stage(put)?;
        if put.last {
            let base = if is_whole { Self::default() } else { std::mem::take(self) };
            *self = base.followed_by(put.record.clone(), slots);
        }
        Ok(())
    }

    /// What a swarm has noted beside the record. No signature covers it, and no reader is sent it.
    pub fn note(&self) -> Option<&Bytes> {
        self.slots.get(KEEPING, 0)
    }

    /// Replaces that.
    pub fn set_note(&mut self, data: Bytes) {
        self.slots.put(Slot { shelf: KEEPING, index: 0, written: 0, data });
    }

    /// This state with another record and its changed slots. [`Held::lacking`] then says which shelves do not match.
    pub fn followed_by(self, record: SignedRecord, changed: impl IntoIterator<Item = Slot>) -> Self {
        let (before, id, mut slots) = (self.slots.clone(), record.id(), self.slots);
        let mut touched = Shelves::default();
        for slot in changed.into_iter().filter(|slot| slot.shelf < SHELVES) {
            touched = touched.with(slot.shelf);
            slots.put(slot);
        }
        let mut lacking = Shelves::default();
        for shelf in 0..SHELVES {
            let whole = match slots.sum(shelf) {
                _ if shelf == SUMS => slots.hash(SUMS) == record.record.sums,
                sum if sum == before.sum(shelf) && !touched.contains(shelf) => !self.lacking.contains(shelf),
                Some(sum) => {
                    slots.trim(shelf, sum.first);
                    slots.hash(shelf) == sum.hash
                }
                None => false,
            };
            lacking = if whole { lacking } else { lacking.with(shelf) };
        }
        let uploads = self.uploads.into_iter().filter(|upload| upload.number >= id.number).collect();
        Self { record: Some(record), id, slots, lacking, uploads, recent: Recent::default() }
    }

    /// Whether it is signed, and has the shelves by which the others are checked.
    pub fn is_authentic(&self, mailbox: &MailboxId) -> bool {
        self.is_signed(mailbox) && !self.lacking.meets(Shelves::OWN)
    }

    /// Whether its successions lead from the mailbox's key to the key that signed the record.
    pub fn is_signed(&self, mailbox: &MailboxId) -> bool {
        let admin = self.slots.on(SUCCESSIONS).try_fold(mailbox.0, |old, slot| {
            let succession = codec::decode::<Succession>(&slot.data).ok()?;
            succession.is_signed_by(mailbox, &old).then_some(succession.key)
        });
        admin.zip(self.record()).is_some_and(|(admin, record)| record.is_signed_by(mailbox, &admin))
    }

    /// Cuts this record into the pieces that bring a swarm up to it from record `base`, whose shelves `lacking` it has
    /// lost. Shelves that are lacking here too are left out.
    pub fn upload(&self, base: u32, lacking: Shelves) -> Vec<Put> {
        let Some(record) = &self.record else { return Vec::new() };
        let whole = self.slots.since(0, Shelves(!self.lacking.0));
        let slots = whole.filter(|slot| slot.written > base || lacking.contains(slot.shelf)).collect();
        let successions = self.slots.on(SUCCESSIONS).filter(|slot| slot.written > base);
        let successions = successions.filter_map(|slot| codec::decode(&slot.data).ok()).collect();
        Put::pieces(record, successions, slots)
    }

    /// Keeps a piece. If it is the last, forgets its upload and returns all of that upload's slots.
    fn stage(&mut self, put: &Put) -> Result<Vec<Slot>, RecordError> {
        let (name, number, piece) = (put.upload, put.record.record.number, usize::from(put.piece));
        let mut upload = match self.uploads.iter().position(|upload| upload.name == name) {
            Some(place) => self.uploads.remove(place),
            None => Upload { name, number, pieces: Vec::new() },
        };
        if piece > upload.pieces.len() {
            // The answer to a last piece may have been lost.
            let done = put.record.id() == self.id && self.lacking == Shelves::default() && put.last;
            return if done { Ok(Vec::new()) } else { Err(RecordError::SlotsMissing) };
        }
        if piece == upload.pieces.len() {
            upload.pieces.push(Arc::new(put.slots.clone()));
        }
        let slots = upload.pieces.iter().flat_map(|piece| piece.iter());
        if !fit(slots.clone().map(|slot| (slot.index, &slot.data))) {
            return Err(RecordError::Full);
        }
        if put.last {
            return Ok(slots.cloned().collect());
        }
        self.uploads.drain(..self.uploads.len().saturating_sub(UPLOADS_MAX - 1));
        self.uploads.push(upload);
        Ok(Vec::new())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::Record;

    #[test]
    fn a_large_record_answers_every_reader_with_just_the_slots_that_they_lack() {
        let next = |held: Held, indexes: std::ops::Range<u32>| {
            let (number, (sums, body, extras)) = (held.id().number + 1, Default::default());
            let record = Record { number, reader: PublicKey([0; 32]), poster: None, sums, body, extras };
            let slots = indexes.map(|index| Slot { shelf: 5, index, written: number, data: Bytes::new() });
            // No sum names the shelf.
            Held { lacking: Shelves::default(), ..held.followed_by(SignedRecord::unsigned(record), slots) }
        };
        let mut held = next(Held::default(), 0..MANY_SLOTS as u32);
        for change in 0..RECENT_RECORDS + 3 {
            held = next(held, 7 * change..7 * change + 10);
            let last = held.id().number;
            for number in [0, 1, 2, 3, 4, 5, last - 1, last] {
                let known = Known { id: RecordId { number, ..RecordId::default() }, shelves: Shelves::ALL };
                assert!(
                    held.pages(&known, 0)
                        .flat_map(|page| page.slots)
                        .eq(held.slots.since(number, Shelves::ALL))
                );
            }
            assert!(held.slots_after(last - 1).bytes() < held.slots.bytes() / 8);
        }
    }
}
