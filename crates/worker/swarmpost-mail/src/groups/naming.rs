//! Bringing conversations into line with the account's state, and the other way round.
//!
//! A name that this device has given a group unasked is its own affair until the list has taken it, or the worker has
//! used it. So a device that hears of a group before it reads the list starts no dispute.

use std::collections::{BTreeMap, BTreeSet};

use swarmpost_base::PublicKey;
use swarmpost_envelope::Address;
use swarmpost_group::Wish;
use swarmpost_group::account::{AccountState, Claim, Fact, NameHash, Use};
use swarmpost_group::tracker::{Archive, Decisions};
use swarmpost_store::Setting;

use super::{GroupEventKind, Groups, Kept};
use crate::Result;
use crate::people::contacts::About;
use crate::people::names::{fold, is_numbered_from, shapes};
use crate::social::is_request;

const NAMELESS: Setting<BTreeSet<PublicKey>> = Setting::new("groups that only the spare list had");
const FOLLOWS_BLOCKS: Setting<()> = Setting::new("follows blocks");
/// How far back a group's log is searched for its last rename.
const RECENT_EVENTS: u32 = 16;

/// Each owner's claims that have not ended, the latest first.
type Names<'a> = BTreeMap<PublicKey, Vec<(&'a Claim, &'a str)>>;

impl Groups<'_> {
    /// Acts on what has changed in the account's state.
    pub(super) fn follow_account(self, news: &AccountState) -> Result<()> {
        let (mut owners, mut blocked) = (BTreeSet::new(), BTreeSet::new());
        for fact in news.facts() {
            if let Fact::Block { person, .. } | Fact::Blocks { person, .. } = fact {
                blocked.insert(*person);
            }
            match fact {
                Fact::Block { .. } => self.follow_block(fact)?,
                Fact::Blocks { person, mailbox, .. } => self.0.recall_spared_mail(person, mailbox)?,
                Fact::Withdrawn(listed) => self.0.take_withdrawals(listed)?,
                Fact::Word { group, .. } => self.share_words(group)?,
                Fact::Group { entry, .. } => _ = owners.insert(entry.charter.conversation()),
                _ => {}
            }
        }
        blocked.into_iter().try_for_each(|person| self.0.spare_shown_mail(person))?;
        let changed = BTreeSet::from_iter(news.claims().map(|claim| claim.name));
        if changed.is_empty() && owners.is_empty() { Ok(()) } else { self.follow_names(&changed, owners) }
    }

    /// Gives each group the name that the worker's other devices have for it. That can change with no news from them,
    /// as when this device hears of a rename after it has heard of the new name.
    pub(super) fn align_names(self) -> Result<()> {
        if self.0.has_other_devices()? {
            self.follow_names(&BTreeSet::new(), BTreeSet::new())
        } else {
            Ok(())
        }
    }

    fn follow_names(self, changed: &BTreeSet<NameHash>, mut owners: BTreeSet<PublicKey>) -> Result<()> {
        let tx = self.0;
        let (account, mut names) = (tx.account()?, Names::new());
        for claim in account.claims() {
            owners.extend(changed.contains(&claim.name).then_some(claim.owner));
            names.entry(claim.owner).or_default().extend(claim.text().map(|text| (claim, text)));
        }
        names
            .values_mut()
            .for_each(|claims| claims.sort_by_key(|(claim, _)| std::cmp::Reverse(claim.version)));
        // Which of somebody's names holds can change with no news of them, as when this device ends a dispute.
        owners.extend(names.iter().filter(|(_, claims)| claims.len() > 1).map(|(owner, _)| owner));

        // Every name is taken away before any is given, since two owners may have swapped.
        let people = self.unname_people(&owners, &names)?;
        let taken = people.iter().filter_map(|(_, name, _)| name.map(shapes));
        let groups =
            self.unname_groups(&names, &taken.flat_map(|all| all.into_iter().enumerate()).collect())?;
        let inviters = BTreeSet::from_iter(self.all()?.into_iter().map(|kept| kept.inviter.0));
        for (person, name, _) in &people {
            let Some(mut name) = name.map(str::to_owned) else { continue };
            // They stay a contact while their name is disputed.
            if !tx.holds_name(person, &name)? {
                name = tx.numbered(&name, person)?;
                tx.decide_name(&name, person, Use::Contact(name.clone()))?;
            }
            tx.set_name(person, Some(name))?;
        }
        for (key, name, inviter) in groups {
            let name = if tx.holds_name(&key, &name)? { name } else { tx.name_like(&name, &key, &inviter)? };
            tx.set_name(&key, Some(name))?;
        }
        let mut new = people
            .iter()
            .filter(|(person, name, had_one)| name.is_some() && !had_one && inviters.contains(person));
        new.try_for_each(|(person, ..)| self.trust(&Address(*person)))?;
        for (key, about) in tx.group_conversations()? {
            // Only a group that is no request has a name on the list.
            if owners.contains(&key)
                && tx.holds_name(&key, &about.name.unwrap_or_default())?
                && is_request(tx, &key)?
            {
                self.take_up(&key)?;
            }
        }
        Ok(())
    }

    /// Acts once on the blocks that the store has heard of, since an earlier program may have only kept them.
    pub(super) fn follow_kept_blocks(self) -> Result<()> {
        if self.0.setting(FOLLOWS_BLOCKS)?.is_some() {
            return Ok(());
        }
        self.0.account()?.facts().try_for_each(|fact| self.follow_block(fact))?;
        self.0.set_setting(FOLLOWS_BLOCKS, &())
    }

    fn follow_block(self, fact: &Fact) -> Result<()> {
        if let Fact::Block { person, is_blocked, .. } = fact
            && self.0.is_blocked(person)? != *is_blocked
        {
            self.0.unless_rejected(|| self.0.apply_block(person, *is_blocked))?;
        }
        Ok(())
    }

    /// Returns each of the `owners` who is a person with the wrong name: the right one, and whether they had one.
    fn unname_people<'a>(
        self,
        owners: &BTreeSet<PublicKey>,
        names: &Names<'a>,
    ) -> Result<Vec<(PublicKey, Option<&'a str>, bool)>> {
        let (tx, mut people) = (self.0, Vec::new());
        for person in owners {
            let claims = names
                .get(person)
                .into_iter()
                .flatten()
                .filter(|(claim, _)| matches!(claim.used, Use::Contact(_)));
            let texts = Vec::from_iter(claims.map(|(_, text)| *text));
            let name = self.first_held(person, &texts)?.or(texts.first().copied());
            let about = tx.about(person)?.unwrap_or_default();
            let is_right =
                about.name.as_deref() == name && name.map_or(Ok(true), |name| tx.holds_name(person, name))?;
            if about.group.is_none() && !is_right {
                people.push((*person, name, about.name.is_some()));
                tx.put_about(
                    person,
                    &About { name: None, written_to: about.written_to && name.is_some(), ..about },
                )?;
            }
        }
        Ok(people)
    }

    /// The same for groups, each with a name to start from, and its inviter. `taken` has the shapes of new contacts' names.
    fn unname_groups(
        self,
        names: &Names,
        taken: &BTreeSet<(usize, String)>,
    ) -> Result<Vec<(PublicKey, String, Address)>> {
        let (tx, mut groups) = (self.0, Vec::new());
        for (key, about) in tx.group_conversations()? {
            let (Some(name), Some(group)) = (about.name, about.group) else { continue };
            let stem = self.get(&key)?.map_or(name.clone(), |kept| kept.named_after);
            let claims = names.get(&key).into_iter().flatten();
            let mut texts =
                Vec::from_iter(claims.map(|(_, text)| *text).filter(|text| is_numbered_from(text, &stem)));
            texts.sort_by_key(|text| (text.len(), *text));
            let is_alike = shapes(&name).into_iter().enumerate().any(|shape| taken.contains(&shape));
            let wanted = match self.first_held(&key, &texts)? {
                Some(held) => (held != name).then(|| held.to_owned()),
                None => (is_alike && !tx.holds_name(&key, &name)? || !tx.claims(&name)?.is_open_to(&key))
                    .then_some(stem),
            };
            if let Some(wanted) = wanted {
                tx.set_name(&key, None)?;
                groups.push((key, wanted, group.admin));
            }
        }
        Ok(groups)
    }

    fn first_held<'a>(self, owner: &PublicKey, names: &[&'a str]) -> Result<Option<&'a str>> {
        for name in names {
            if self.0.holds_name(owner, name)? {
                return Ok(Some(name));
            }
        }
        Ok(None)
    }

    /// The names of the groups that are no requests.
    pub(super) fn names_to_list(self) -> Result<Vec<Fact>> {
        let mut facts = Vec::new();
        for (key, about) in self.0.group_conversations()? {
            if !self.0.is_request(&key, &about)? && !self.awaits_chosen_name(&key, &about)? {
                facts.extend(
                    about.name.map(|name| self.0.unasked_claim(&name, &key, Use::Given(name.clone()))),
                );
            }
        }
        Ok(facts)
    }

    /// Whether a group has a number only because the list has yet to say that the worker renamed it, on another device.
    /// That one needs the number for the group that steps aside.
    fn awaits_chosen_name(self, key: &PublicKey, about: &About) -> Result<bool> {
        let (tx, name) = (self.0, about.name.as_deref().unwrap_or_default());
        if !tx.has_other_devices()? || tx.holds_name(key, name)? {
            return Ok(false);
        }
        let Some(wanted) = self.get(key)?.map(|kept| kept.named_after).filter(|it| it != name) else {
            return Ok(false);
        };
        let rename =
            tx.group_events(key, RECENT_EVENTS)?.into_iter().rfind(|it| it.event == GroupEventKind::Renamed);
        Ok(rename.and_then(|it| it.by) == Some(tx.address_text(&tx.identity().address())?)
            && tx.claims(&wanted)?.0.iter().all(|claim| claim.owner != *key))
    }

    /// Hears that the worker has used a group's name, which from now on goes to no other unasked.
    pub(super) fn note_name_used(self, key: &PublicKey, name: &str) -> Result<()> {
        let claim = self.0.unasked_claim(name, key, Use::Given(name.to_owned()));
        self.0.share((!self.is_list_unread()?).then_some(claim))
    }

    /// Hears of groups that were found again. The worker may have known by another name any that the list has none for.
    pub(super) fn note_nameless(self, found: impl IntoIterator<Item = PublicKey>) -> Result<()> {
        let mut nameless = self.nameless()?;
        for key in found {
            let name = self.0.about(&key)?.and_then(|about| about.name).unwrap_or_default();
            nameless.extend((!self.0.holds_name(&key, &name)?).then_some(key));
        }
        self.0.set_setting(NAMELESS, &nameless)
    }

    /// Whether a group is one of those. It is then a request, whoever made it.
    pub(crate) fn is_nameless(self, key: &PublicKey) -> Result<bool> {
        Ok(self.nameless()?.contains(key))
    }

    fn nameless(self) -> Result<BTreeSet<PublicKey>> {
        Ok(self.0.setting(NAMELESS)?.unwrap_or_default())
    }

    /// Whether the worker may mean another group than `holder` by its `name`, since they are renaming one to that.
    pub(crate) fn is_wanted_for_another(self, name: &str, holder: &PublicKey) -> Result<bool> {
        let mut asked = self.all_decisions()?;
        for kept in self.all()?.iter().filter(|kept| kept.key() != *holder) {
            // The archive of a large group is too much to open for every post.
            let archive =
                if kept.tracker.is_changing() { self.archive(&kept.key())? } else { Archive::default() };
            let decisions = asked.remove(&kept.key()).unwrap_or_default();
            if renames(&archive, &decisions).any(|wanted| self.0.name_hash(wanted) == self.0.name_hash(name))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// If `holder` has a name only by its number: what this device calls the worker's group whose real name that is.
    pub(crate) fn really_called(self, name: &str, holder: &PublicKey) -> Result<Option<String>> {
        let (tx, is_called) = (self.0, |kept: &Kept| fold(&kept.named_after) == fold(name));
        if self.get(holder)?.is_none_or(|kept| is_called(&kept)) {
            return Ok(None);
        }
        for kept in self.all()?.into_iter().filter(|kept| is_called(kept) && kept.tracker.is_in()) {
            if !is_request(tx, &kept.key())? {
                return Ok(tx.about(&kept.key())?.and_then(|about| about.name));
            }
        }
        Ok(None)
    }

    /// If `holder` is no team: what this device calls the worker's team of that name.
    pub(crate) fn team_called(self, name: &str, holder: &PublicKey) -> Result<Option<String>> {
        let team = self.0.staff().team_named(name)?.filter(|team| team != holder);
        match team.map_or(Ok(None), |team| self.get(&team))? {
            Some(kept) if kept.tracker.is_in() && fold(&kept.named_after) == fold(name) => {
                Ok(self.0.about(&kept.key())?.and_then(|about| about.name))
            }
            _ => Ok(None),
        }
    }

    /// Frees the name that a group has just taken, if that was among the worker's wishes before.
    pub(super) fn settle_rename(self, kept: &Kept, archive: &Archive, decisions: &Decisions) -> Result<()> {
        let name = &kept.tracker.entry.name;
        if *name != kept.named_after && renames(archive, decisions).any(|wanted| wanted == name) {
            // The worker may have given it to something else meanwhile.
            self.0.unless_rejected(|| self.0.free_name(name, &kept.key(), Use::Chosen))?;
        }
        Ok(())
    }
}

fn renames<'a>(archive: &'a Archive, decisions: &'a Decisions) -> impl Iterator<Item = &'a String> {
    let wishes = archive.wishes().chain(decisions.questions.iter().map(|question| &question.wish));
    wishes.filter_map(|wish| if let Wish::Rename(name) = wish { Some(name) } else { None })
}
