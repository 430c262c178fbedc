//! Additions of people who are revoked. As members they would hold up every colleague's posts, so they join only once
//! they are reinstated.

use std::collections::{BTreeMap, BTreeSet};

use swarmpost_base::PublicKey;
use swarmpost_envelope::Address;
use swarmpost_store::Setting;

use super::Groups;
use crate::{Result, Tx};

const DEFERRED: Setting<BTreeMap<PublicKey, BTreeSet<Address>>> = Setting::new("additions of the revoked");

impl Tx<'_> {
    /// Who is to be added to a group once they are reinstated, in words. Escape it before showing it.
    pub fn deferred_additions(&self, key: &PublicKey) -> Result<Option<String>> {
        let Some(people) = self.setting(DEFERRED)?.and_then(|mut all| all.remove(key)) else {
            return Ok(None);
        };
        let names = self.names_text(&Vec::from_iter(people), 0)?;
        Ok(Some(format!("whoever is revoked joins only if they are reinstated: {names}")))
    }
}

impl Groups<'_> {
    /// Puts off adding those of `people` who are revoked, and returns the rest.
    pub(super) fn defer_revoked(self, key: &PublicKey, people: &[Address]) -> Result<Vec<Address>> {
        let (tx, mut rest) = (self.0, Vec::new());
        let mut all = tx.setting(DEFERRED)?.unwrap_or_default();
        for &person in people {
            if tx.staff().has_revoked(&person)? {
                all.entry(*key).or_default().insert(person);
                // They may have been reinstated since the book was read.
                tx.locks().look(person)?;
            } else {
                rest.push(person);
            }
        }
        if rest.len() < people.len() {
            tx.set_setting(DEFERRED, &all)?;
        }
        Ok(rest)
    }

    /// Gives up adding any of `people` later, and returns those who were to be.
    pub(super) fn take_deferred(self, key: &PublicKey, people: &[Address]) -> Result<BTreeSet<Address>> {
        let mut all = self.0.setting(DEFERRED)?.unwrap_or_default();
        let Some(deferred) = all.get_mut(key) else { return Ok(BTreeSet::new()) };
        let taken = people.iter().filter_map(|person| deferred.take(person)).collect();
        all.retain(|_, deferred| !deferred.is_empty());
        self.0.set_setting(DEFERRED, &all).map(|()| taken)
    }

    /// Hears that `people` have been reinstated.
    pub(in crate::social) fn add_deferred(self, people: &BTreeSet<Address>) -> Result<()> {
        let people = Vec::from_iter(people.iter().copied());
        for key in self.0.setting(DEFERRED)?.unwrap_or_default().into_keys() {
            let due = self.take_deferred(&key, &people)?;
            if !due.is_empty() {
                self.set_members(&key, &due, |_| false)?;
            }
        }
        Ok(())
    }
}
