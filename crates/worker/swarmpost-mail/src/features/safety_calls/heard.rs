//! What the caller has heard from each person. Replies are kept as they came, and [`super::judging`] weighs them when they are read.

use serde::{Deserialize, Serialize};
use swarmpost_base::{PublicKey, WallTime, codec};
use swarmpost_envelope::Address;
use swarmpost_store::Setting;

use super::replies::{Given, Word};
use super::{Call, CallId, LAST_NUMBER, Reply, Safety, SafetyCalls, UNKNOWN_GROUP};
use crate::Result;
use crate::table::{Kind, Table};

/// Within a call, by person.
const HEARD: Table<Heard> = Table::new(Kind::SavedReplies);
/// Those of them who have ever asked for help, so that a list of calls reads no more.
const ASKERS: Table<Address> = Table::new(Kind::Asker);
/// By call: [`SafetyCalls::missed`] when this device made it.
const MISSED_BEFORE: Table<u64> = Table::new(Kind::MissedBeforeCall);
/// The number of the last call that this device knew while the worker's mailbox had no room for answers.
const LAST_WITHOUT_ROOM: Setting<u32> = Setting::new("last roll call without room");
/// Of one person, to one call.
const REPLIES_MAX: usize = 64;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Heard {
    pub(super) person: Address,
    /// Whether they were a member when the order or a reminder was posted.
    pub(super) was_called: bool,
    /// In the order in which they were saved.
    pub(super) replies: Vec<Said>,
}

/// One reply.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Said {
    pub saved_at: WallTime,
    pub word: Word,
    pub origin: Origin,
}

/// New variants go at the end. All but the first are what an earlier program made of a reply, whose date it did not keep.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Origin {
    Endorser(Option<PublicKey>),
    Counted,
    Replaced,
    SignedOut,
}

impl Said {
    pub fn needs_help(&self) -> bool {
        self.word.given().is_some_and(|given| given.needs_help)
    }

    /// Whether `other` adds nothing. A reply that is sent again after a loss keeps its first date.
    fn covers(&self, other: &Self) -> bool {
        let is_dated = |said: &Self| matches!(said.origin, Origin::Endorser(_));
        self.word == other.word
            && (self.origin == other.origin && self.saved_at <= other.saved_at
                || is_dated(self) && !is_dated(other))
    }
}

impl Heard {
    pub(super) fn nothing_from(person: Address) -> Self {
        Self { person, was_called: false, replies: Vec::new() }
    }

    fn has_asked(&self) -> bool {
        self.replies.iter().any(Said::needs_help)
    }
}

impl SafetyCalls<'_> {
    /// Takes a reply whose signature has been checked. Hearing one twice does no harm.
    pub(crate) fn hear(
        self,
        from: Address,
        Reply { call: id, word }: Reply,
        saved_at: WallTime,
        endorser: Option<PublicKey>,
        is_new: bool,
    ) -> Result<()> {
        let said = Said { saved_at, word: word.checked(), origin: Origin::Endorser(endorser) };
        let news = Heard { replies: vec![said], ..Heard::nothing_from(from) };
        if id != self.sealed(id.0)
            || !self.admit(id, (is_new && self.has_new_need(id, &news)?).then_some(saved_at))?
        {
            return Ok(());
        }
        // This device may drop the reply before the others have fetched it.
        if self.merge_heard(id, news)? { self.0.devices().note_need(id, from) } else { Ok(()) }
    }

    /// Hears that the device which is signed in has claimed a reply.
    pub(crate) fn hear_claimed(self, from: Address, reply: Reply) -> Result<()> {
        let (tx, kept) = (self.0, self.heard_from(reply.call, from)?.replies);
        let word = reply.word.clone().checked();
        let saved_at = kept.iter().find(|said| said.word == word).map_or(tx.wall(), |it| it.saved_at);
        self.hear(from, reply, saved_at, tx.locks().moves(&from)?.latest().map(|(_, key)| key), true)
    }

    /// Whether a call takes a reply. The sender of a new call for help has been told that it is saved, and must not wait
    /// for somebody who never sees it. So that brings a deleted call back, and makes one whose order has not come.
    fn admit(self, id: CallId, new_need_at: Option<WallTime>) -> Result<bool> {
        let key = (self.0.identity().address(), id);
        match (self.get(key)?, new_need_at) {
            (None, Some(at)) => self.put(&self.new_call(key, UNKNOWN_GROUP, at)?)?,
            (Some(call), Some(_)) if call.is_deleted => self.put(&Call { is_deleted: false, ..call })?,
            (call, _) => return Ok(call.is_none_or(|call| !call.is_deleted)),
        }
        Ok(true)
    }

    /// Takes what another device has heard, which may be all that is left of it after a `drop`. It lists a call that was
    /// not listed only for a call for help that stands, and that was not deleted with it.
    pub(super) fn take_heard(self, id: CallId, all: Vec<Heard>) -> Result<()> {
        let is_unlisted = self.get((self.0.identity().address(), id))?.is_none_or(|call| call.is_deleted);
        let mut new_need_at = None;
        for &Heard { person, .. } in all.iter().filter(|_| is_unlisted) {
            // In 0.5.0's form, a call for help that has ended comes apart from the answer that ended it.
            let theirs = all.iter().filter(|it| it.person == person).flat_map(|it| it.replies.clone());
            let heard = Heard { replies: theirs.collect(), ..Heard::nothing_from(person) };
            if self.judge(&heard)?.state() == Safety::NeedsHelp && self.has_new_need(id, &heard)? {
                new_need_at = heard.replies.iter().find(|said| said.needs_help()).map(|said| said.saved_at);
            }
        }
        if !self.admit(id, new_need_at)? {
            return Ok(());
        }
        all.into_iter().try_for_each(|heard| self.merge_heard(id, heard).map(drop))
    }

    /// Whether these replies have a call for help that this device has not deleted.
    fn has_new_need(self, id: CallId, heard: &Heard) -> Result<bool> {
        for mark in self.marks_of_needs(id, heard) {
            if !self.0.db.seen().contains(&mark)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// What a person's calls for help are known by once they are deleted.
    fn marks_of_needs(self, id: CallId, heard: &Heard) -> Vec<[u8; 16]> {
        let needs = heard.replies.iter().filter_map(|said| said.word.given()).filter(|it| it.needs_help);
        let mark = |need: &Given| {
            let what = codec::encode(&(id, heard.person, need.at, need.turn_and_name()));
            let secret = self.0.identity().derive_secret("swarmpost 6 deleted need", &what);
            *secret.first_chunk().expect("a secret has 32 bytes")
        };
        needs.map(mark).collect()
    }

    /// Returns whether that is news of somebody who has asked for help.
    pub(super) fn merge_heard(self, id: CallId, news: Heard) -> Result<bool> {
        let (tx, person) = (self.0, news.person);
        let old = self.heard_from(id, person)?;
        let mut new = Heard { was_called: old.was_called | news.was_called, ..old.clone() };
        for said in news.replies {
            if !new.replies.iter().any(|kept| kept.covers(&said)) {
                self.check_lock(person, &said)?;
                new.replies.retain(|kept| !said.covers(kept));
                new.replies.insert(new.replies.partition_point(|kept| *kept < said), said);
            }
            if new.replies.len() > REPLIES_MAX {
                let place = self.least_needed(&new)?;
                new.replies.remove(place);
            }
        }
        if new == old {
            return Ok(false);
        } else if new.has_asked() {
            ASKERS.within(tx, &id.0).put(tx, person.as_bytes(), &person)?;
        }
        HEARD.within(tx, &id.0).put(tx, person.as_bytes(), &new).map(|()| new.has_asked())
    }

    pub(super) fn note_uncalled(self, id: CallId, person: Address) -> Result<()> {
        let (table, heard) = (HEARD.within(self.0, &id.0), self.heard_from(id, person)?);
        if heard.replies.is_empty() { table.remove(self.0, person.as_bytes()) } else { Ok(()) }
    }

    pub(super) fn heard(self, id: CallId) -> Result<Vec<Heard>> {
        HEARD.within(self.0, &id.0).all(self.0)
    }

    pub(super) fn heard_from(self, id: CallId, person: Address) -> Result<Heard> {
        let kept = HEARD.within(self.0, &id.0).get(self.0, person.as_bytes())?;
        Ok(kept.unwrap_or_else(|| Heard::nothing_from(person)))
    }

    pub(super) fn askers_in(self, id: CallId) -> Result<Vec<Address>> {
        ASKERS.within(self.0, &id.0).all(self.0)
    }

    /// Everybody who has ever asked for help, in each of the worker's calls.
    pub(crate) fn askers(self) -> Result<Vec<(CallId, Address)>> {
        let mut all = Vec::new();
        for Call { id, .. } in self.all()? {
            all.extend(self.askers_in(id)?.into_iter().map(|person| (id, person)));
        }
        Ok(all)
    }

    pub(super) fn forget_replies(self, id: CallId) -> Result<()> {
        self.0.changes.borrow_mut().deleted = true;
        for person in self.askers_in(id)? {
            let marks = self.marks_of_needs(id, &self.heard_from(id, person)?);
            marks.iter().try_for_each(|mark| self.0.db.seen().add(mark, None))?;
        }
        ASKERS.within(self.0, &id.0).clear(self.0)?;
        HEARD.within(self.0, &id.0).clear(self.0)
    }

    pub(super) fn note_start(self, id: CallId) -> Result<()> {
        MISSED_BEFORE.put(self.0, &id.0, &self.missed()?)
    }

    pub(super) fn was_started_here(self, id: CallId) -> Result<bool> {
        Ok(MISSED_BEFORE.get(self.0, &id.0)?.is_some())
    }

    /// A device that did not make the call cannot tell whether what it missed came before. Until its first sync, it
    /// has only what a backup had.
    pub(super) fn may_have_missed(self, id: CallId) -> Result<bool> {
        Ok(match MISSED_BEFORE.get(self.0, &id.0)? {
            Some(before) => self.missed()? > before,
            None => self.missed()? > 0 || !self.0.has_synced()?,
        })
    }

    /// Hears that the worker's mailbox may be refusing answers.
    pub(crate) fn note_no_room(self) -> Result<()> {
        self.0.set_setting(LAST_WITHOUT_ROOM, &self.0.setting(LAST_NUMBER)?.unwrap_or(0))
    }

    /// That stays so once there is room, since a refused answer comes only when its sender next connects.
    pub(super) fn may_have_refused(self, call: &Call) -> Result<bool> {
        Ok(self.0.setting(LAST_WITHOUT_ROOM)? >= Some(call.number))
    }

    /// How much of the worker's own mail has expired, or been dropped or lost, before this device fetched it.
    fn missed(self) -> Result<u64> {
        let own = self.0.db.mailboxes().find(&self.0.identity().mailbox())?;
        Ok(own.map_or(0, |own| own.expired.saturating_add(own.dropped).saturating_add(own.losses)))
    }
}
