//! Names on the worker's list of groups. They keep a name from leading to another recipient on another device.

use std::collections::{BTreeMap, BTreeSet};

use swarmpost_base::PublicKey;
use swarmpost_group::{Choice, List, Reserved};
use swarmpost_wire::held::Held;

use super::{Groups, Kept};
use crate::Result;
use crate::social::{contacts::About, is_request};

impl Groups<'_> {
    /// The choices that the list lacks, or has wrong.
    pub(super) fn choices_to_write(
        self,
        all: &[Kept],
        mut listed: BTreeMap<PublicKey, Choice>,
    ) -> Result<BTreeMap<PublicKey, Choice>> {
        let (tx, mut choices) = (self.0, BTreeMap::new());
        for kept in all {
            let (key, given) = (kept.key(), &kept.named_after);
            let Some(name) = tx.about(&key)?.and_then(|about| about.name) else { continue };
            // Devices may call a group differently, so a choice stands until something has happened to it.
            let old = listed.remove(&key);
            let is_outdated = match &old {
                Some(old) if old.named_after != *given && kept.tracker.reading().is_some() => true,
                Some(old) => old.name != name && tx.is_chosen_for_another(&old.name, &key)?,
                None => true,
            };
            if is_request(tx, &key)? {
                continue;
            }
            // The list keeps every name that a group has had on any device.
            if let Some(old) = old.filter(|old| old.name != name) {
                if !tx.is_chosen_for_another(&old.name, &key)? {
                    tx.note_name_of(&old.name, &key)?;
                }
                tx.note_name_of(&name, &key)?;
            }
            if is_outdated {
                choices.insert(key, Choice { name, named_after: given.clone() });
            }
        }
        Ok(choices)
    }

    /// A list's choices, without those that tell a restored device nothing: release 0.3.0 left a group's as it was when
    /// another took its name, so two may have the same. It reserved no names, so in a list with none any may have gone to a contact.
    pub(super) fn choices_to_take(self, list: &List, held: &Held) -> Result<BTreeMap<PublicKey, Choice>> {
        let (mut choices, mut by_name) = (list.choices(held), BTreeMap::<_, Vec<_>>::new());
        for (key, choice) in &choices {
            by_name.entry(self.0.name_hash(&choice.name)).or_default().push(*key);
        }
        let reserved = list.reserved(held);
        reserved.iter().for_each(|reserved| _ = by_name.remove(&reserved.name));
        for key in by_name.values().filter(|keys| keys.len() > 1 || reserved.is_empty()).flatten() {
            if self.is_finding_groups()? || self.is_nameless(key)? {
                choices.remove(key);
            }
        }
        Ok(choices)
    }

    /// Takes the names that the list `next` has, and `held` had not. A name goes to the group that had it, whichever this
    /// device met first. One that the worker may have used for two things on two devices goes to neither.
    pub(super) fn take_names(self, list: &List, held: &Held, next: &Held) -> Result<()> {
        let (tx, before, choices) = (self.0, list.choices(held), self.choices_to_take(list, next)?);
        let (mut chosen, mut later) = (Vec::new(), Vec::new());
        for (key, choice) in choices.iter().filter(|(key, choice)| before.get(key) != Some(choice)) {
            let Some(mut kept) = self.get(key)? else { continue };
            let is_new = is_request(tx, key)? || held.record().is_none() && !tx.has_chosen_name(key)?;
            if is_new {
                // The list has the name that the group was first given, until its record says what it is now.
                if kept.tracker.view.is_none() {
                    kept.named_after.clone_from(&choice.named_after);
                    kept.tracker.entry.name.clone_from(&choice.named_after);
                    self.put(&mut kept)?;
                }
                self.take_up(key)?;
                self.set_name(key, None)?;
                match kept.named_after == choice.named_after {
                    true => chosen.push((*key, choice.name.clone())),
                    false => later.push((*key, kept.named_after)),
                }
            }
        }
        for (key, choice) in choices.iter().filter(|(key, choice)| before.get(key) != Some(choice)) {
            if let Some(holder) =
                tx.unchosen_holder(&tx.name_hash(&choice.name))?.filter(|holder| holder != key)
            {
                if !is_request(tx, &holder)? {
                    tx.withhold_name(&choice.name)?;
                }
                later.push(self.unname(&holder, &choices)?);
            }
        }
        self.give_names(chosen)?;

        let known = BTreeSet::from_iter(list.reserved(held));
        for reserved in list.reserved(next).into_iter().filter(|reserved| !known.contains(reserved)) {
            let holder = tx.unchosen_holder(&reserved.name)?.filter(|holder| Some(*holder) != reserved.group);
            // A choice is rewritten when its name is taken, so one that stands is the later word.
            let is_later =
                |holder| choices.get(holder).is_some_and(|one| tx.name_hash(&one.name) == reserved.name);
            match &holder {
                Some(holder) if is_later(holder) => continue,
                Some(holder) => later.push(self.unname(holder, &choices)?),
                None => {}
            }
            tx.adopt_reserved(&reserved)?;
        }
        self.give_names(later)?;
        self.give_up_names_of_others(&list.reserved(next), &choices)?;
        // A rename that this device has yet to read must not take one of them.
        for (key, Choice { name, .. }) in &choices {
            let is_elsewhere = tx.about(key)?.is_some_and(|about| about.name.as_ref() != Some(name));
            if is_elsewhere && !tx.is_chosen_for_another(name, key)? {
                tx.note_name_of(name, key)?;
            }
        }
        Ok(())
    }

    /// Takes from each group a name that somebody else gave it, and that another device has had for another group.
    fn give_up_names_of_others(
        self,
        reserved: &[Reserved],
        choices: &BTreeMap<PublicKey, Choice>,
    ) -> Result<()> {
        let tx = self.0;
        let listed = choices.iter().map(|(key, choice)| (tx.former_hash(&choice.name), Some(*key)));
        // A choice is the first word on its name, unless the list has reserved that.
        let owners = BTreeMap::from_iter(listed.chain(reserved.iter().map(|one| (one.name, one.group))));
        let mut names = Vec::new();
        for (key, about) in tx.group_conversations()? {
            let name = about.name.unwrap_or_default();
            let is_anothers = owners.get(&tx.former_hash(&name)).is_some_and(|owner| *owner != Some(key));
            if is_anothers && !tx.has_chosen_name(&key)? {
                tx.retire_name(&name)?;
                names.push(self.unname(&key, choices)?);
            }
        }
        self.give_names(names)
    }

    /// Takes a group's name away, and returns the one that it is to have, if that is free.
    fn unname(self, key: &PublicKey, choices: &BTreeMap<PublicKey, Choice>) -> Result<(PublicKey, String)> {
        let old = self.set_name(key, None)?.unwrap_or_default();
        Ok((*key, choices.get(key).map_or(old, |choice| choice.name.clone())))
    }

    pub(super) fn give_names(self, names: Vec<(PublicKey, String)>) -> Result<()> {
        let tx = self.0;
        names.into_iter().try_for_each(|(key, name)| {
            let name = match is_request(tx, &key)? {
                true => tx.numbered(&name)?,
                false => tx.name_like(&name, &key, &tx.identity().address())?,
            };
            self.set_name(&key, Some(name)).map(drop)
        })
    }

    fn set_name(self, key: &PublicKey, name: Option<String>) -> Result<Option<String>> {
        let about = self.0.about(key)?.unwrap_or_default();
        let old = about.name.clone();
        self.0.put_about(key, &About { name, ..about }).map(|()| old)
    }
}
