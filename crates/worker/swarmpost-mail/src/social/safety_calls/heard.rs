//! What the caller has heard from each person. Only its author's own word, given in knowledge of it, ends a call for help.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmpost_base::WallTime;
use swarmpost_envelope::Address;

use super::replies::{Answers, Given};
use super::{Call, CallId, Reply, Safety, SafetyCalls};
use crate::Result;
use crate::social::table::{Kind, Table};

/// Within a call, by person.
const HEARD: Table<Heard> = Table::new(Kind::HeardReply);
/// Those of them who need help, so that a list of calls reads no more.
const IN_NEED: Table<Heard> = Table::new(Kind::InNeed);
/// Calls for help that were taken back, and when that was heard. It may prove to have been a thief's word.
const TAKEN_BACK: Table<(Heard, WallTime)> = Table::new(Kind::NeedTakenBack);
const EARLIER_MAX: usize = 8;
/// Whoever has seen an order can make up people who need help.
const UNKNOWN_PEOPLE_MAX: usize = 20;
/// By call: [`SafetyCalls::missed`] when this device made it.
const MISSED_BEFORE: Table<u64> = Table::new(Kind::MissedBeforeCall);
/// A device is seized some time before its owner is revoked.
const SEIZED_BEFORE: Duration = Duration::from_hours(24);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(in crate::social) struct Heard {
    pub(super) person: Address,
    /// Whether they were a member when the order or a reminder was posted.
    pub(super) was_called: bool,
    pub(super) has_it: bool,
    pub(super) answers: Answers,
}

impl Heard {
    pub(super) fn nothing_from(person: Address) -> Self {
        Self { person, was_called: false, has_it: false, answers: Answers::default() }
    }

    pub(super) fn state(&self) -> Safety {
        match self.answers.in_force() {
            Some(given) if given.needs_help => Safety::NeedsHelp,
            Some(_) => Safety::Safe,
            None if self.has_it => Safety::HasIt,
            None => Safety::Silent,
        }
    }
}

impl SafetyCalls<'_> {
    /// Takes an endorsed reply that is not known to have been saved before any revocation.
    pub(in crate::social) fn hear_undated(self, from: Address, reply: Reply, is_new: bool) -> Result<()> {
        let (tx, id) = (self.0, reply.call);
        let needs_help = reply.given.as_ref().is_some_and(|given| given.needs_help);
        // Whoever has a revoked person's device must not call them safe, or say that they are elsewhere.
        let has_asked = || IN_NEED.within(tx, &id.0).get(tx, from.as_bytes()).map(|it| it.is_some());
        if id != self.sealed(id.0) || tx.staff().has_revoked(&from)? && (!needs_help || has_asked()?) {
            return Ok(());
        }
        self.hear(from, reply, is_new)
    }

    /// Takes a reply that counts. Hearing one twice does no harm.
    pub(super) fn hear(self, from: Address, Reply { call: id, given }: Reply, is_new: bool) -> Result<()> {
        let (tx, mut heard) = (self.0, Heard { has_it: true, ..Heard::nothing_from(from) });
        given.into_iter().for_each(|given| heard.answers.add(given));
        if !self.admit(id, is_new && heard.answers.needs_help())? {
            return Ok(());
        }
        // This device may drop the reply before the others have fetched it.
        if self.merge_heard(id, heard)? { tx.devices().note_need(id, from) } else { Ok(()) }
    }

    /// Whether a call takes a reply. A deleted one is brought back by a new call for help, whose sender has been told
    /// that it is saved, and must not wait for somebody who never sees it.
    fn admit(self, id: CallId, is_new_need: bool) -> Result<bool> {
        match self.get((self.0.identity().address(), id))?.filter(|call| call.is_deleted) {
            Some(call) if is_new_need => self.put(&Call { is_deleted: false, ..call }).map(|()| true),
            deleted => Ok(deleted.is_none()),
        }
    }

    /// Takes a reply from a device that had been signed out, which a thief may have done. Only a call for help counts.
    pub(super) fn hear_signed_out(self, from: Address, reply: Reply, is_new: bool) -> Result<()> {
        let (tx, Some(given)) = (self.0, reply.given.filter(|given| given.needs_help)) else { return Ok(()) };
        if !self.admit(reply.call, is_new)? {
            return Ok(());
        }
        let table = self.signed_out(reply.call);
        let mut heard = table.get(tx, from.as_bytes())?.unwrap_or_else(|| Heard::nothing_from(from));
        heard.answers.add(given);
        table.put(tx, from.as_bytes(), &Heard { has_it: true, ..heard })
    }

    /// Such calls for help. They are kept apart, so that none replaces its owner's true one.
    fn signed_out(self, id: CallId) -> Table<Heard> {
        IN_NEED.within(self.0, &[&id.0[..], b"signed out"].concat())
    }

    /// Those that the board shows: of people who are members or were called, and have no other call for help.
    pub(super) fn signed_out_needs(self, call: &Call) -> Result<Vec<Heard>> {
        let (tx, mut all) = (self.0, self.signed_out(call.id).all(self.0)?);
        if !all.is_empty() {
            let mut people = self.members(call)?;
            people.extend(self.heard(call.id)?.iter().filter(|it| it.was_called).map(|it| it.person));
            for other in [IN_NEED.within(tx, &call.id.0).all(tx)?, self.wrongly_taken_back(call.id)?].concat()
            {
                people.remove(&other.person);
            }
            all.retain(|heard| heard.answers.needs_help() && people.contains(&heard.person));
        }
        Ok(all)
    }

    pub(super) fn note_members(self, call: &Call) -> Result<()> {
        let called = |person| Heard { was_called: true, ..Heard::nothing_from(person) };
        self.members(call)?
            .into_iter()
            .try_for_each(|person| self.merge_heard(call.id, called(person)).map(drop))
    }

    /// Returns whether that has begun, changed or ended a call for help.
    pub(super) fn merge_heard(self, id: CallId, news: Heard) -> Result<bool> {
        let (tx, subject, in_need) = (self.0, news.person.as_bytes(), IN_NEED.within(self.0, &id.0));
        let table = HEARD.within(tx, &id.0);
        let old = table.get(tx, subject)?.unwrap_or_else(|| Heard::nothing_from(news.person));
        let mut new = Heard {
            was_called: old.was_called | news.was_called,
            has_it: old.has_it | news.has_it,
            ..old.clone()
        };
        news.answers.0.iter().for_each(|given| new.answers.add(given.clone()));
        for given in news.answers.0.iter().filter(|given| given.needs_help && given.has_details()) {
            let kept = self.earlier_needs(id, &news.person)?;
            if kept.len() < EARLIER_MAX && !kept.contains(given) {
                let answers = Answers([kept, vec![given.clone()]].concat());
                self.earlier(id).put(tx, subject, &Heard { answers, ..Heard::nothing_from(news.person) })?;
            }
        }
        let asked = [&old, &news].into_iter().find(|heard| heard.answers.needs_help());
        if new.answers.needs_help() {
            in_need.put(tx, subject, &new)?;
        } else if let Some(asked) = asked {
            in_need.remove(tx, subject)?;
            TAKEN_BACK.within(tx, &id.0).put(tx, subject, &(asked.clone(), tx.wall()))?;
        }
        if new == old { Ok(false) } else { table.put(tx, subject, &new).map(|()| asked.is_some()) }
    }

    /// Calls for help that stand although they were taken back, since that came from a device which was then revoked.
    pub(super) fn wrongly_taken_back(self, id: CallId) -> Result<Vec<Heard>> {
        let (tx, mut all) = (self.0, Vec::new());
        for (heard, at) in TAKEN_BACK.within(tx, &id.0).all(tx)? {
            if tx.staff().was_revoked_by(&heard.person, at + SEIZED_BEFORE)?
                && IN_NEED.within(tx, &id.0).get(tx, heard.person.as_bytes())?.is_none()
            {
                all.push(heard);
            }
        }
        Ok(all)
    }

    /// Each person's first calls for help that had a note or a position. A thief may have replaced them.
    fn earlier(self, id: CallId) -> Table<Heard> {
        IN_NEED.within(self.0, &[&id.0[..], b"earlier"].concat())
    }

    pub(super) fn earlier_needs(self, id: CallId, person: &Address) -> Result<Vec<Given>> {
        Ok(self.earlier(id).get(self.0, person.as_bytes())?.map(|it| it.answers.0).unwrap_or_default())
    }

    /// Those past the first few who ask for help, and are not known as members, former members, contacts or colleagues.
    pub(super) fn surplus_unknowns(self, call: &Call) -> Result<BTreeSet<Address>> {
        let (tx, mut unknown) = (self.0, Vec::new());
        for Heard { person, was_called, .. } in IN_NEED.within(tx, &call.id.0).all(tx)? {
            if !was_called && tx.name_of(&person)?.is_none() && !tx.staff().has_revoked(&person)? {
                unknown.push(person);
            }
        }
        // A large group's members are slow to list.
        let members = if unknown.len() > UNKNOWN_PEOPLE_MAX { self.members(call)? } else { BTreeSet::new() };
        Ok(unknown.into_iter().filter(|person| !members.contains(person)).skip(UNKNOWN_PEOPLE_MAX).collect())
    }

    /// As the board counts them.
    pub(super) fn count_in_need(self, call: &Call) -> Result<u32> {
        let all = IN_NEED.within(self.0, &call.id.0).count(self.0)? as usize
            + self.wrongly_taken_back(call.id)?.len()
            + self.signed_out_needs(call)?.len();
        Ok((all - self.surplus_unknowns(call)?.len()) as u32)
    }

    pub(super) fn heard(self, id: CallId) -> Result<Vec<Heard>> {
        HEARD.within(self.0, &id.0).all(self.0)
    }

    pub(super) fn taken_back(self, id: CallId) -> Result<Vec<Heard>> {
        Ok(TAKEN_BACK.within(self.0, &id.0).all(self.0)?.into_iter().map(|(heard, _)| heard).collect())
    }

    /// All that is kept of one person.
    pub(super) fn heard_from(self, id: CallId, person: Address) -> Result<Vec<Heard>> {
        let (tx, subject) = (self.0, person.as_bytes());
        let taken_back = TAKEN_BACK.within(tx, &id.0).get(tx, subject)?.map(|(heard, _)| heard);
        Ok(HEARD.within(tx, &id.0).get(tx, subject)?.into_iter().chain(taken_back).collect())
    }

    /// Everybody who has ever asked for help, in each of the worker's calls.
    pub(in crate::social) fn askers(self) -> Result<Vec<(CallId, Address)>> {
        let mut all = Vec::new();
        for Call { id, .. } in self.all()? {
            let heard = [IN_NEED.within(self.0, &id.0).all(self.0)?, self.taken_back(id)?].concat();
            all.extend(heard.iter().map(|heard| (id, heard.person)));
        }
        Ok(all)
    }

    pub(super) fn forget_replies(self, id: CallId) -> Result<()> {
        self.0.changes.borrow_mut().deleted = true;
        TAKEN_BACK.within(self.0, &id.0).clear(self.0)?;
        self.earlier(id).clear(self.0)?;
        self.signed_out(id).clear(self.0)?;
        [HEARD, IN_NEED].iter().try_for_each(|table| table.within(self.0, &id.0).clear(self.0))
    }

    pub(super) fn note_start(self, id: CallId) -> Result<()> {
        MISSED_BEFORE.put(self.0, &id.0, &self.missed()?)
    }

    pub(super) fn was_started_here(self, id: CallId) -> Result<bool> {
        Ok(MISSED_BEFORE.get(self.0, &id.0)?.is_some())
    }

    /// A device that did not make the call cannot tell whether what it missed came before.
    pub(super) fn may_have_missed(self, id: CallId) -> Result<bool> {
        Ok(self.missed()? > MISSED_BEFORE.get(self.0, &id.0)?.unwrap_or(0) || self.has_unjudged(id)?)
    }

    /// How much of the worker's own mail has expired, or been dropped or lost, before this device fetched it.
    fn missed(self) -> Result<u64> {
        let own = self.0.db.mailboxes().find(&self.0.identity().mailbox())?;
        Ok(own.map_or(0, |own| own.expired.saturating_add(own.dropped).saturating_add(own.losses)))
    }
}
