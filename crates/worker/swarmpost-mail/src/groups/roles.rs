//! Who may do what in a group short of changing it: its posters, and the rule that a registrar's groups stay the registrar's.
//!
//! A swarm obeys whoever has a group's admin secret. So nobody but the registrar may have that of a team or of all-staff.

use std::collections::BTreeSet;

use swarmpost_base::PublicKey;
use swarmpost_envelope::Address;
use swarmpost_group::{Admin, POSTERS_MAX, Rejection, Wish};
use swarmpost_store::Setting;

use super::commands::all_in;
use super::{Groups, Kept, setting};
use crate::social::{InputError, Membership, is_request};
use crate::{Result, Tx};

/// For each of a registrar's groups: the admins that it had when this device last tried to give it back.
const TRIED: Setting<Vec<Admin>> = Setting::new("admins when last given back");

impl Tx<'_> {
    /// Lets members post announcements and call rolls. They can change nothing.
    pub fn add_posters(&self, key: &PublicKey, people: &[Address]) -> Result<()> {
        let (kept, members) = (self.administered(key)?, self.members_to_be(key)?);
        if BTreeSet::from_iter(self.posters_to_be(key)?.iter().chain(people)).len() > POSTERS_MAX {
            return Err(InputError::Rejected(Rejection::TooManyPosters).into());
        }
        all_in(&members, people).and_then(|()| self.queue_change(kept, Wish::AddPosters(people.to_vec())))
    }

    /// Ends that.
    pub fn remove_posters(&self, key: &PublicKey, people: &[Address]) -> Result<()> {
        let (kept, posters, present) =
            (self.administered(key)?, self.posters_to_be(key)?, self.posters(key)?);
        match people.iter().all(|person| posters.contains(person) || present.contains(person)) {
            true => self.queue_end(kept, &posters, people, Wish::RemovePosters),
            false => Err(InputError::NotAPoster.into()),
        }
    }

    /// A group's posters, the longest serving first.
    pub fn posters(&self, key: &PublicKey) -> Result<Vec<Address>> {
        let posters = self.groups().get(key)?.into_iter().flat_map(|kept| kept.tracker.terms.posters);
        Ok(posters.map(|poster| poster.address).collect())
    }

    /// Whether somebody is a group's admin or one of its posters, so that members take their roll calls.
    pub fn speaks_for(&self, key: &PublicKey, person: &Address) -> Result<bool> {
        Ok(self.admins(key)?.contains(person) || self.posters(key)?.contains(person))
    }

    /// Whether the worker may call a roll. A poster must be able to list the members, which in a group of over 200 takes the book.
    pub fn may_call_roll(&self, key: &PublicKey) -> Result<bool> {
        let (Some(kept), me) = (self.groups().get(key)?, self.identity().address()) else { return Ok(false) };
        let is_listed = kept.tracker.view.as_ref().is_some_and(|view| !view.state.listed.is_empty());
        let is_poster = kept.tracker.terms.has_poster(&me) && (is_listed || self.staff().is_team(&kept)?);
        Ok(kept.membership() == Membership::Active && (is_poster || self.admins(key)?.contains(&me)))
    }

    /// Whose group it is for good, if it is a team or an all-staff list.
    pub fn registrar_of(&self, key: &PublicKey) -> Result<Option<Address>> {
        Ok(self.groups().get(key)?.and_then(|kept| kept.tracker.entry.charter.registrar()))
    }

    /// Fails if the group is a registrar's, and `people` has that registrar.
    pub(super) fn check_registrar_stays(&self, key: &PublicKey, people: &[Address]) -> Result<()> {
        match self.registrar_of(key)?.is_some_and(|registrar| people.contains(&registrar)) {
            true => Err(InputError::Rejected(Rejection::StaysWithRegistrar).into()),
            false => Ok(()),
        }
    }

    /// A group's posters once the changes that wait are made.
    fn posters_to_be(&self, key: &PublicKey) -> Result<BTreeSet<Address>> {
        let mut posters = BTreeSet::from_iter(self.posters(key)?);
        for wish in self.groups().archive(key)?.wishes() {
            match wish {
                Wish::AddPosters(people) => posters.extend(people),
                Wish::RemovePosters(people) | Wish::Remove(people) => {
                    posters.retain(|one| !people.contains(one))
                }
                _ => {}
            }
        }
        Ok(posters)
    }
}

impl Groups<'_> {
    /// Fails unless [`Tx::may_call_roll`].
    pub(crate) fn check_may_call_roll(self, key: &PublicKey) -> Result<()> {
        let is_poster = self.0.posters(key)?.contains(&self.0.identity().address());
        if is_poster && self.0.may_call_roll(key)? { self.take_up(key) } else { self.check_administered(key) }
    }

    /// Until 0.6.0, a registrar's group could have other admins. Their devices make the registrar an admin again, and the
    /// registrar's makes them posters. Returns whether it has queued a change.
    pub(super) fn give_back(self, kept: &Kept) -> Result<bool> {
        let (tx, key, tracker) = (self.0, kept.key(), &kept.tracker);
        let Some((registrar, view)) = tracker.entry.charter.registrar().zip(tracker.view.as_ref()) else {
            return Ok(false);
        };
        let admins = &view.state.admins;
        let others = Vec::from_iter(admins.iter().map(|admin| admin.address).filter(|one| *one != registrar));
        // After a loss, ending an admin's term before they have vouched would dispute the record.
        let is_due = !others.is_empty() && kept.is_administered() && !tracker.is_busy() && tracker.is_sound();
        if !is_due || tx.setting(setting(TRIED, &key))?.as_ref() == Some(admins) || is_request(tx, &key)? {
            return Ok(false);
        }
        let wishes = if registrar == tx.identity().address() {
            vec![Wish::AddPosters(others.clone()), Wish::Demote(others)]
        } else if others.len() == admins.len() && tx.members_to_be(&key)?.contains(&registrar) {
            vec![Wish::Promote(vec![registrar])]
        } else {
            return Ok(false);
        };
        tx.set_setting(setting(TRIED, &key), admins)?;
        wishes.into_iter().try_for_each(|wish| self.want(&key, wish)).map(|()| true)
    }
}
