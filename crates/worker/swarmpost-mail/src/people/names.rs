//! The names that stand for people and groups. [`swarmpost_group::account::Claims`] says whose each may be.
//!
//! Two names that look alike are the same name. A name is written once: it never leads to a second owner, even after its
//! contact is gone. So a device that is behind can use one without asking anybody.
//! A stranger's group has a name, but nothing is sent by that name until the worker joins it.

use std::collections::{BTreeMap, BTreeSet};

use swarmpost_base::PublicKey;
use swarmpost_envelope::unicode::Form;
use swarmpost_envelope::{Address, AddressError, DeviceKeys, WrittenAddress};
use swarmpost_group::account::{Claim, Fact, NOBODY, NameHash, Use};
use swarmpost_store::{Among, Setting};

use super::contacts::{About, Group};
use crate::social::{InputError, Membership, StaffError};
use crate::{Error, Result, Tx};

/// The longest name of a contact or group.
pub const NAME_CHARACTERS_MAX: usize = 48;
/// The names that a backup brought before the worker's list was read. They may have moved since it was made.
const UNCHECKED: Setting<BTreeSet<NameHash>> = Setting::new("names from a backup");

impl Tx<'_> {
    /// The conversation that a contact's name, a group's name or an address stands for.
    ///
    /// A group that is a request is refused, unless the worker chose its name: see [`Tx::join_group`].
    pub fn resolve(&self, text: &str) -> Result<PublicKey> {
        let key = self.look_up_current(text)?;
        match self.group(&key)? {
            // By their address or a contact's name, mail is queued, and waits in case they are reinstated.
            None if self.staff().has_revoked(&Address(key))?
                && self.staff().look_up(text).ok() == Some(Some(key))
                && self.named(text)? != Some(key) =>
            {
                Err(InputError::from(StaffError::Revoked(tidy(text))).into())
            }
            // Nothing goes to a group that the worker is out of, and whatever is tried says so.
            Some(Group {
                membership: Membership::Left | Membership::Removed | Membership::Closed, ..
            }) => Ok(key),
            Some(group) if crate::social::is_request(self, &key)? && !self.has_chosen(&key, text)? => {
                if self.is_contact(&group.admin)? {
                    return Err(InputError::NameLost(tidy(text)).into());
                }
                Err(InputError::Unconfirmed { name: tidy(text), inviter: self.address_text(&group.admin)? }
                    .into())
            }
            Some(_) if self.groups().is_wanted_for_another(text, &key)? => {
                Err(InputError::NameWanted(tidy(text)).into())
            }
            // Only the worker's list can say whether the name was another's on the device before this one.
            Some(_) if self.groups().is_list_unread()? && !self.has_chosen(&key, text)? => {
                Err(InputError::KeysLost.into())
            }
            _ => Ok(key),
        }
    }

    /// [`Tx::resolve`], for showing, joining, leaving or deleting a conversation, which may be a stranger's group.
    pub fn look_up(&self, text: &str) -> Result<PublicKey> {
        match (text.parse::<WrittenAddress>(), self.named(&self.name_in(text)?)?) {
            (Ok(written), _) => Ok(self.accept_address(written)?.0),
            (_, Some(key)) if self.group(&key)?.is_none() || !crate::social::is_request(self, &key)? => {
                Ok(key)
            }
            _ if let Some(colleague) = self.staff().look_up(text)? => Ok(colleague),
            (_, Some(key)) => Ok(key),
            _ if self.is_disputed(text)? => Err(InputError::NameDisputed(tidy(text)).into()),
            (Err(AddressError::NotAnAddress), None) if self.groups().is_list_unread()? => {
                Err(InputError::NamesUnread(tidy(text)).into())
            }
            (Err(AddressError::NotAnAddress), None) => Err(InputError::UnknownName(text.to_owned()).into()),
            (Err(error), None) => Err(InputError::Address(error).into()),
        }
    }

    fn is_disputed(&self, name: &str) -> Result<bool> {
        let claims = self.claims(name)?;
        Ok(claims.is_disputed() || claims.holder().is_none() && claims.0.iter().any(Claim::is_chosen))
    }

    /// Like [`Tx::resolve`], where a group will not do.
    pub fn resolve_person(&self, text: &str) -> Result<Address> {
        let key = self.look_up_current(text)?;
        self.person(&key).map(|_| Address(key))
    }

    /// [`Tx::look_up`], for anything that others will hear of. It refuses a name if only a backup says whose that is.
    pub fn look_up_current(&self, text: &str) -> Result<PublicKey> {
        let key = self.look_up(text)?;
        if let Some((_, refusal)) = self.contested_group(text)? {
            return Err(refusal.into());
        }
        let hash = self.name_hash(&self.name_in(text)?);
        if self.unchecked_names()?.is_some_and(|names| names.contains(&hash)) {
            return Err(InputError::NameUnchecked(tidy(text)).into());
        }
        Ok(key)
    }

    /// What was typed, less the mark that picks a contested group.
    pub(crate) fn name_in(&self, text: &str) -> Result<String> {
        Ok(match fold(text).strip_suffix("(group)") {
            Some(name) if self.contested_group(name)?.is_some() => tidy(name),
            _ => text.to_owned(),
        })
    }

    /// The group that has a name which the worker did not choose, if they may mean a colleague or another group by it.
    fn contested_group(&self, name: &str) -> Result<Option<(PublicKey, InputError)>> {
        let Some(key) = self.named(name)? else { return Ok(None) };
        let refusal = if !self.is_named_by_another(&key, name)? || crate::social::is_request(self, &key)? {
            None
        } else if self.staff().uses_name(name)? {
            Some(InputError::NameShared(tidy(name)))
        } else if let Some(team) = self.groups().team_called(name, &key)? {
            Some(InputError::TeamShared { name: tidy(name), team })
        } else {
            let other = self.groups().really_called(name, &key)?;
            other.map(|other| InputError::NumberShared { name: tidy(name), other })
        };
        Ok(refusal.map(|refusal| (key, refusal)))
    }

    /// `None` once the list has been read.
    fn unchecked_names(&self) -> Result<Option<BTreeSet<NameHash>>> {
        let is_unread = self.groups().is_list_unread()?;
        Ok(if is_unread { Some(self.setting(UNCHECKED)?.unwrap_or_default()) } else { None })
    }

    /// Keeps the names among a backup's `facts` from being acted on until the list has been read.
    pub(crate) fn doubt_names(&self, facts: &[Fact]) -> Result<()> {
        let Some(mut names) = self.unchecked_names()? else { return Ok(()) };
        names
            .extend(facts.iter().filter_map(|it| if let Fact::Name(it) = it { Some(it.name) } else { None }));
        self.set_setting(UNCHECKED, &names)
    }

    /// [`Tx::resolve_person`] for each of a list. An error says which one is at fault.
    pub fn resolve_people(&self, texts: &[String]) -> Result<Vec<Address>> {
        let resolve = |(place, text): (usize, &String)| match self.resolve_person(text) {
            Err(Error::Input(cause)) if texts.len() > 1 => {
                Err(InputError::InList { place, text: text.clone(), cause: Box::new(cause) }.into())
            }
            resolved => resolved,
        };
        (1..).zip(texts).map(resolve).collect()
    }

    /// [`Tx::resolve_people`], for putting people out of `among`. A name also stands for the keys that it had before,
    /// unless they have names of their own: whoever has got a new key has lost the old one.
    ///
    /// It fails if a key is left out that had only an earlier name of theirs. Nothing shows whether that name was
    /// corrected, or had changed hands.
    pub fn resolve_with_old_keys(&self, texts: &[String], among: &[Address]) -> Result<Vec<Address>> {
        let (among, mut people) = (BTreeSet::from_iter(among), Vec::new());
        let claims = Vec::from_iter(self.account()?.claims().cloned());
        let mut unsure = Vec::new();
        for (text, person) in texts.iter().zip(self.resolve_people(texts)?) {
            let (mut old, typed) = (Vec::new(), self.claims(text)?.0);
            for key in self.earlier_owners(text, &claims)? {
                if among.contains(&key) && self.name_of(&key)?.is_none() {
                    match typed.iter().any(|claim| claim.owner == key.0) {
                        true => old.push(key),
                        false => unsure.push((text, key)),
                    }
                }
            }
            people
                .extend((old.is_empty() || among.contains(&person)).then_some(person).into_iter().chain(old));
        }
        match unsure.into_iter().find(|(_, key)| !people.contains(key)) {
            Some((text, key)) => Err(InputError::MayBeOldKey(text.clone(), self.address_text(&key)?).into()),
            None => Ok(people),
        }
    }

    /// Whoever has had a name, and whoever had any name of theirs before them, since a name can be corrected.
    fn earlier_owners(&self, name: &str, all: &[Claim]) -> Result<BTreeSet<Address>> {
        let (mut owners, mut due) =
            (BTreeSet::new(), Vec::from_iter(self.claims(name)?.0.iter().map(|it| it.owner)));
        while let Some(owner) = due.pop() {
            let is_another = self.name_of(&Address(owner))?.is_some_and(|theirs| fold(&theirs) != fold(name));
            if owners.insert(Address(owner)) && !is_another && owner != NOBODY {
                for own in all.iter().filter(|it| it.owner == owner) {
                    due.extend(
                        all.iter()
                            .filter(|it| it.name == own.name && it.version < own.version)
                            .map(|it| it.owner),
                    );
                }
            }
        }
        Ok(owners)
    }

    /// Gives a name that the worker typed to `owner`, and returns it tidied. A stranger's group that has it steps
    /// aside, and so does a group to which somebody else gave a name that looks like it.
    pub(crate) fn free_name(&self, name: &str, owner: &PublicKey, used: fn(String) -> Use) -> Result<String> {
        let (name, rivals) = self.rivals_for(name, owner)?;
        for (holder, theirs) in rivals {
            if fold(&theirs) != fold(&name) {
                // It is typed otherwise, so the worker's own name does not reserve it.
                self.share([self.unasked_claim(&theirs, &NOBODY, Use::Ended)])?;
                self.decide_name(&theirs, &holder, Use::Ended)?;
            }
            self.step_aside(&holder, &theirs)?;
            self.groups().list_is_behind()?;
        }
        self.decide_name(&name, owner, used(name.clone()))?;
        Ok(name)
    }

    /// A name that the worker typed for `owner`, tidied, with the groups that would step aside for it and their names.
    pub(crate) fn rivals_for(
        &self,
        name: &str,
        owner: &PublicKey,
    ) -> Result<(String, Vec<(PublicKey, String)>)> {
        let is_one_line = !name.trim().contains(char::is_control);
        let name = tidy(name);
        let fits = name.chars().count() <= NAME_CHARACTERS_MAX && !fold(&name).is_empty();
        if !fits || !is_one_line || name.parse::<WrittenAddress>().is_ok() {
            return Err(InputError::BadName.into());
        }
        let mut rivals = Vec::new();
        match self.named(&name)?.filter(|holder| holder != owner) {
            Some(holder)
                if self.is_named_by_another(&holder, &name)? && crate::social::is_request(self, &holder)? =>
            {
                rivals.push((holder, name.clone()));
            }
            Some(_) => {
                return Err(InputError::NameTaken { free: self.free_name_after(&name, owner)?, name }.into());
            }
            None => {}
        }
        if !self.may_choose(&name, owner)? {
            return Err(InputError::NameUsed { free: self.free_name_after(&name, owner)?, name }.into());
        }
        for (holder, theirs) in self.look_alikes(&name, owner, Among::Groups)? {
            if self.is_named_by_another(&holder, &theirs)? {
                rivals.push((holder, theirs));
            }
        }
        Ok((name, rivals))
    }

    /// Whether a name has led to nobody else, as the worker's own or as a colleague's.
    fn may_choose(&self, name: &str, owner: &PublicKey) -> Result<bool> {
        let claims = self.claims(name)?;
        Ok(claims.may_choose(owner)
            && (!claims.0.is_empty() || self.staff().colleague_called(name)?.is_none_or(|it| it == *owner)))
    }

    /// What to suggest in place of a name that is spent.
    fn free_name_after(&self, name: &str, owner: &PublicKey) -> Result<String> {
        let stem = name.trim_end_matches(|letter: char| letter.is_ascii_digit());
        let stem = stem.strip_suffix(' ').unwrap_or(name);
        let (stem, mut number) = (String::from_iter(stem.chars().take(NAME_CHARACTERS_MAX - 5)), 2);
        while let free = format!("{stem} {number}")
            && !(self.named(&free)?.is_none_or(|it| it == *owner) && self.may_choose(&free, owner)?)
        {
            number += 1;
        }
        Ok(format!("{stem} {number}"))
    }

    /// A name for `owner` like the one that `chooser` suggests. It is none that the worker has used for anything else.
    pub(crate) fn name_like(&self, suggestion: &str, owner: &PublicKey, chooser: &Address) -> Result<String> {
        let name = stem(suggestion);
        let (about, is_contact) = (self.about(owner)?.unwrap_or_default(), self.is_contact(chooser)?);
        let is_chosen = is_contact || about.written_to;
        match self.named(&name)? {
            Some(holder) if holder == *owner => return Ok(name),
            None if self.holds_name(owner, &name)? => return Ok(name),
            _ if !self.claims(&name)?.is_open_to(owner) => return self.numbered(&name, owner),
            None if is_chosen => {
                self.db.conversations().release(self.name_hash(&name))?;
            }
            // A stranger does not get a name by being first: it goes to a group that is no request, or to nobody.
            Some(holder)
                if self.is_named_by_another(&holder, &name)? && crate::social::is_request(self, &holder)? =>
            {
                self.step_aside(&holder, &name)?;
                if !is_chosen {
                    self.reserve(&name, None)?;
                }
            }
            _ => {}
        }
        let mut is_free = self.is_unused(&name)?;
        for (holder, theirs) in self.look_alikes(&name, owner, Among::Named)? {
            let gives_way =
                self.is_named_by_another(&holder, &theirs)? && crate::social::is_request(self, &holder)?;
            if gives_way {
                self.step_aside(&holder, &theirs)?;
            }
            is_free &= gives_way && is_chosen;
        }
        if is_free { Ok(name) } else { self.numbered(&name, owner) }
    }

    /// The others `among` the conversations whose names a person would take for this one, though they are typed otherwise.
    fn look_alikes(&self, name: &str, owner: &PublicKey, among: Among) -> Result<Vec<(PublicKey, String)>> {
        let others =
            self.db.conversations().list::<About>(among)?.into_iter().filter(|(key, _)| key != owner);
        let mut named = Vec::from_iter(others.map(|(key, about)| (key, about.name.unwrap_or_default())));
        let (ours, folded) = (shapes(name), fold(name));
        named.retain(|(_, theirs)| {
            shapes(theirs).iter().zip(&ours).any(|(theirs, ours)| theirs == ours) && fold(theirs) != folded
        });
        Ok(named)
    }

    /// Whether a name leads to `owner` on all of the worker's devices.
    pub(crate) fn holds_name(&self, owner: &PublicKey, name: &str) -> Result<bool> {
        Ok(self.claims(name)?.holder() == Some(*owner))
    }

    fn has_chosen(&self, owner: &PublicKey, name: &str) -> Result<bool> {
        Ok(self.claims(name)?.0.iter().any(|claim| claim.owner == *owner && claim.is_chosen()))
    }

    /// Releases up to 0.4.0 kept the owners of names in `reserved_names`. Now it has only those that strangers share.
    pub(crate) fn take_released_reservations(&self) -> Result<BTreeMap<NameHash, PublicKey>> {
        Ok(self.db.conversations().take_owned_names()?.into_iter().collect())
    }

    pub(crate) fn name_hash(&self, name: &str) -> [u8; 32] {
        name_hash(self.identity(), name)
    }

    /// What 0.4.0 knew a name by that a group once had.
    pub(crate) fn former_hash(&self, name: &str) -> [u8; 32] {
        self.identity().derive_secret("swarmpost 3 former name", fold(name).as_bytes())
    }

    /// Version 0.1.0 told names apart that look alike, and did not record who chose them. The worker's own go first,
    /// and among them those that need no tidying; any other that is now the same name gets a number.
    pub(crate) fn index_names_again(&self) -> Result<()> {
        let mut named = self.db.conversations().list::<About>(Among::Named)?;
        let is_own = |about: &About| about.group.is_none_or(|group| group.admin == self.identity().address());
        named.sort_by_key(|(_, about)| (!is_own(about), about.name != about.name.as_deref().map(tidy)));
        self.db.conversations().clear_names()?;
        let mut alike = Vec::new();
        for (key, about) in named {
            let name = about.name.clone().unwrap_or_default();
            if self.named(&name)?.is_some() {
                alike.push((key, name, is_own(&about)));
                continue;
            }
            self.put_about(&key, &about)?;
            if is_own(&about) {
                self.reserve(&name, Some(&key))?;
            }
        }
        for (key, name, is_own) in alike {
            self.step_aside(&key, &tidy(&name))?;
            if let Some(name) = self.name_of(&Address(key))?.filter(|_| is_own) {
                self.reserve(&name, Some(&key))?;
            }
        }
        Ok(())
    }

    pub(crate) fn step_aside(&self, holder: &PublicKey, name: &str) -> Result<()> {
        self.set_name(holder, Some(self.numbered(name, holder)?))
    }

    pub(crate) fn set_name(&self, key: &PublicKey, name: Option<String>) -> Result<()> {
        self.put_about(key, &About { name, ..self.about(key)?.unwrap_or_default() })
    }

    pub(crate) fn numbered(&self, stem: &str, owner: &PublicKey) -> Result<String> {
        let mut number = 2;
        while let name = format!("{stem}-{number}")
            && self.named(&name)? != Some(*owner)
            && !(self.is_unused(&name)? && self.claims(&name)?.is_open_to(owner))
        {
            number += 1;
        }
        Ok(format!("{stem}-{number}"))
    }

    fn is_unused(&self, name: &str) -> Result<bool> {
        Ok(!self.db.conversations().is_reserved(self.name_hash(name))?
            && self.named(name)?.is_none()
            && !self.staff().uses_name(name)?)
    }

    fn is_named_by_another(&self, holder: &PublicKey, name: &str) -> Result<bool> {
        Ok(self.group(holder)?.is_some() && !self.has_chosen(holder, name)?)
    }

    fn reserve(&self, name: &str, owner: Option<&PublicKey>) -> Result<()> {
        Ok(self.db.conversations().reserve(self.name_hash(name), owner)?)
    }

    pub(crate) fn named(&self, name: &str) -> Result<Option<PublicKey>> {
        match self.db.conversations().named(self.name_hash(name))? {
            // The key comes from an index. With a bit flipped there, mail would be saved for nobody.
            Some(key) if self.about(&key)?.is_none() => {
                Err(Error::Damaged("a name has lost its address".into()))
            }
            key => Ok(key),
        }
    }
}

pub(crate) fn name_hash(me: &DeviceKeys, name: &str) -> NameHash {
    me.derive_secret("swarmpost 1 name", fold(name).as_bytes())
}

/// A name as it is kept: with single plain spaces, and without the marks that pasting adds. Joiners and variation
/// selectors stay, since they shape Persian words and emoji.
fn tidy(name: &str) -> String {
    let is_stray = |c: char| {
        (c.is_control() && !c.is_whitespace())
            || matches!(
                c,
                '\u{ad}' | '\u{61c}' | '\u{200b}' | '\u{200e}' | '\u{200f}' | '\u{202a}'..='\u{202e}'
            )
            || matches!(c, '\u{2060}'..='\u{206f}' | '\u{feff}')
    };
    let visible = Form::Nfc.of(&name.replace(is_stray, ""));
    visible.split_whitespace().collect::<Vec<_>>().join(" ")
}

/// The name for a group that its admins call `suggestion`, unless it must have a number.
fn stem(suggestion: &str) -> String {
    let name = tidy(&tidy(suggestion).chars().take(NAME_CHARACTERS_MAX).collect::<String>());
    if fold(&name).is_empty() { "group".to_owned() } else { name }
}

/// Whether `name` is that, with or without numbers.
pub(crate) fn is_numbered_from(name: &str, suggestion: &str) -> bool {
    let are_numbers =
        |rest: &str| rest.starts_with('-') && rest.chars().all(|c| c == '-' || c.is_ascii_digit());
    fold(name).strip_prefix(&fold(&stem(suggestion))).is_some_and(|rest| rest.is_empty() || are_numbers(rest))
}

/// What is the same for all names that look alike.
pub(crate) fn fold(name: &str) -> String {
    let is_shaping = |c: char| matches!(c, '\u{34f}' | '\u{200c}' | '\u{200d}' | '\u{fe00}'..='\u{fe0f}');
    tidy(&Form::Nfkc.of(&name.replace(is_shaping, "")).to_lowercase())
}

/// How a name looks, whatever its alphabet. Some letters look alike only as capitals, and some only when small.
///
/// Stored names are hashed by [`fold`], so that cannot take this over.
pub(crate) fn shapes(name: &str) -> [String; 2] {
    let is_blank = |c: char| {
        matches!(c, '\u{115f}' | '\u{1160}' | '\u{17b4}' | '\u{17b5}' | '\u{180b}'..='\u{180f}' | '\u{2800}')
            || matches!(c, '\u{3164}' | '\u{ffa0}' | '\u{1d159}' | '\u{e0000}'..='\u{e0fff}')
    };
    let shape = |name: &str| {
        // `skeleton` decomposes before and after too, but not in the web app's build.
        let drawn = Form::Nfd.of(&String::from_iter(unicode_security::skeleton(&Form::Nfd.of(name))));
        fold(&drawn.replace(is_blank, "")).replace(' ', "")
    };
    [shape(&Form::Nfkc.of(name)), shape(&fold(name))]
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use swarmpost_base::{Random, WallTime};
    use swarmpost_envelope::Identity;

    use super::*;
    use crate::Store;

    #[test]
    fn released_names_that_look_alike_are_kept_apart_and_each_is_found() {
        let person = |seed| Identity::from_seed([seed; 32]);
        let connection = rusqlite::Connection::open_in_memory().unwrap();
        let store = Store::around(connection, person(0), &mut Random::seed_from_u64(1)).unwrap();
        let upgrade = |tx: &Tx| {
            tx.create()?;
            for (seed, name) in [(1, "\u{feff}Bob"), (2, "Bob"), (3, "Bob-2"), (4, "Zoe\u{308}")] {
                let released_hash =
                    tx.identity().derive_secret("swarmpost 1 name", name.to_lowercase().as_bytes());
                let about = About { name: Some(name.into()), ..About::default() };
                tx.db.conversations().put(&person(seed).address().0, Some(released_hash), &about)?;
            }
            tx.index_names_again()?;
            tx.groups().adopt_account()?;
            for (seed, name) in [(1, "bob-3"), (2, "bob"), (3, "bob-2"), (4, "zo\u{eb}")] {
                assert_eq!(tx.resolve_person(name)?, person(seed).address());
                assert!(tx.add_contact(name, &person(9).address()).is_err());
            }
            Ok::<_, Error>(())
        };
        store.write(WallTime(0), upgrade).unwrap();
    }
}
