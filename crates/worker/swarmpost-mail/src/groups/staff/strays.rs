//! Those who are enrolled, and not in the all-staff list. The book is shut to them, so they would hear of no revocation.
//!
//! Nobody may leave that list. An earlier release lets them, and another admin may remove them, so the registrar puts
//! them back. Until then their devices ask each sender's lock instead.

use std::collections::BTreeSet;

use swarmpost_base::PublicKey;
use swarmpost_envelope::Address;
use swarmpost_group::{Terms, Wish};
use swarmpost_store::Setting;

use super::teams::{UNSETTLED, all_staff};
use super::{PEOPLE, Staff, StaffError};
use crate::Result;
use crate::social::InputError;

/// Who is missing from the list's last record. It is absent until that has been worked out.
const STRAYS: Setting<BTreeSet<Address>> = Setting::new("missing from the all-staff list");

/// Whether that record has members who are not on the staff.
const HAS_GUESTS: Setting<bool> = Setting::new("the all-staff list has guests");

impl Staff<'_> {
    /// Whether the all-staff list has members whom another organisation could revoke. Only the registrar can tell.
    pub(crate) fn has_guests(self) -> Result<bool> {
        Ok(self.is_registrar()? && self.0.setting(HAS_GUESTS)?.unwrap_or(true))
    }

    /// Fails if `group` is the all-staff list, and any of `people` must stay in it.
    pub(crate) fn check_may_go(self, group: &PublicKey, people: &[Address]) -> Result<()> {
        let Some(by) = self.organisation()?.filter(|by| all_staff(by) == *group) else { return Ok(()) };
        for person in people {
            let is_own = *person == self.0.identity().address() && !self.has_revoked(person)?;
            if is_own || person.0 == by.registrar || self.vouches_for(person)? {
                return Err(InputError::from(StaffError::StaysInList).into());
            }
        }
        Ok(())
    }

    /// Has a colleague's lock read, if the book cannot say whether they have been revoked.
    pub(super) fn check_without_book(self, sender: Address) -> Result<()> {
        let (tx, Some(by)) = (self.0, self.organisation()?) else { return Ok(()) };
        let is_out =
            tx.membership(&all_staff(&by))?.is_some_and(|it| it != crate::social::Membership::Active);
        if is_out && sender != tx.identity().address() && self.vouches_for(&sender)? {
            tx.locks().look(sender)?;
        }
        Ok(())
    }

    /// Hears that the registrar's list has another record.
    pub(super) fn seek_strays(self) -> Result<()> {
        let is_unvouched = self.0.groups().get(&self.own_list())?.is_some_and(|it| !it.tracker.is_sound());
        if is_unvouched && self.may_lack_rulings()? {
            self.look_at_unnamed()?;
        }
        self.0.db.remove_setting(HAS_GUESTS)?;
        Ok(self.0.db.remove_setting(STRAYS)?)
    }

    /// Another of the registrar's devices may be revoking them, so the book and their locks are read first.
    pub(super) fn recall_strays(self) -> Result<()> {
        let (tx, list, known) = (self.0, self.own_list(), self.0.setting(STRAYS)?);
        if known.as_ref().is_some_and(BTreeSet::is_empty)
            || !UNSETTLED.is_empty(tx)?
            || self.is_in_doubt()?
            || !tx.groups().administers(&list)?
            || tx.groups().is_changing(&list)?
        {
            return Ok(());
        }
        let Some(strays) = known else {
            let active =
                BTreeSet::from_iter(PEOPLE.all(tx)?.into_iter().filter_map(|person| person.entry.active()));
            let members = tx.members_to_be(&list)?;
            let mut has_guests = false;
            for member in members.difference(&active).filter(|one| **one != tx.identity().address()) {
                has_guests |= self.person_at(member)?.is_none();
            }
            tx.set_setting(HAS_GUESTS, &has_guests)?;
            // Only by a roll can a poster find a guest whom another organisation has revoked.
            let lacks_roll = |terms: Terms| !terms.has_roll && !terms.posters.is_empty();
            if has_guests && tx.groups().get(&list)?.is_some_and(|kept| lacks_roll(kept.tracker.terms)) {
                tx.groups().want(&list, Wish::KeepRoll)?;
            }
            let strays = &active - &members;
            strays.iter().try_for_each(|stray| tx.locks().look(*stray))?;
            tx.set_setting(STRAYS, &strays)?;
            return if strays.is_empty() { Ok(()) } else { self.read_book_again() };
        };
        let (mut awaited, mut due) = (BTreeSet::new(), BTreeSet::new());
        for &stray in &strays {
            if tx.locks().is_open(&stray)? {
                awaited.insert(stray);
            } else if self.vouches_for(&stray)? {
                due.insert(stray);
            }
        }
        if awaited != strays && tx.groups().set_members(&list, &due, |_| false)? {
            tx.set_setting(STRAYS, &awaited)?;
        }
        Ok(())
    }
}
