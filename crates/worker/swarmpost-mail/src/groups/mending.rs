//! Groups after a repair. A group has rows in several tables, and damage may have taken any of them.

use std::collections::{BTreeMap, BTreeSet};

use data_encoding::HEXLOWER;
use swarmpost_base::PublicKey;
use swarmpost_group::tracker::{Standing, Tracker};
use swarmpost_group::{Charter, Entry};
use swarmpost_store::{Keys, Setting, To};

use super::{Groups, Kept};
use crate::Result;
use crate::people::contacts::{About, Group};
use crate::social::Membership;

/// The setting that holds each group whose row was lost, until its record has been opened again, and whether a queued
/// removal may have gone with it.
const LOST: Setting<BTreeMap<PublicKey, bool>> = Setting::new("groups that were lost");
const FOUNDING: Setting<BTreeMap<PublicKey, bool>> = Setting::new("groups without a record");

/// Which tables have certainly lost nothing.
#[derive(Clone, Copy)]
pub(crate) struct Whole {
    pub keys: bool,
    pub changes: bool,
    pub names: bool,
    pub settings: bool,
}

impl Groups<'_> {
    /// Has every record fetched again. Returns the names of the groups that may have lost their keys, and of those that
    /// may have lost changes that were waiting.
    pub(crate) fn mend(self, whole: Whole) -> Result<(Vec<String>, Vec<String>)> {
        let tx = self.0;
        self.adopt_released()?;
        self.adopt_facts()?;
        let account = tx.account()?;
        let listed = account.entries().map(|entry| (entry.charter.conversation(), entry.clone()));
        let listed = BTreeMap::from_iter(listed);
        let nameless = if whole.names { BTreeSet::new() } else { self.name_again(&listed)? };
        for mut kept in self.all()? {
            kept.tracker.doubt();
            self.put(&mut kept)?;
        }
        let (mut lost, mut without_keys, mut without_changes) = (self.lost()?, Vec::new(), Vec::new());
        for key in self.every_trace()? {
            let about = tx.about(&key)?.unwrap_or_default();
            let membership = about.group.map(|group| group.membership);
            let name = about.name.unwrap_or_else(|| HEXLOWER.encode(&key.0[..4]));
            if let Some(kept) = self.get(&key)? {
                let is_changing = kept.must_move || kept.tracker.is_changing();
                if membership == Some(Membership::Active) && !whole.changes && is_changing {
                    without_changes.push(name);
                }
                continue;
            }
            if whole.keys
                || self.has_epochs(&key)?
                || matches!(membership, Some(Membership::Removed | Membership::Closed))
            {
                continue;
            }
            let has_archive = self.find_archive(&key)?.is_some();
            let may_lack_removal = !whole.settings || !whole.changes && !has_archive;
            *lost.entry(key).or_default() |= may_lack_removal;
            if let (Some(group), Some(&announce)) = (about.group, self.founding()?.get(&key))
                && group.membership == Membership::Active
            {
                let charter = Charter::new(tx.identity(), group.nonce);
                let mut tracker = Tracker::new(charter, &name, Standing::Member, tx.wall());
                tracker.found(announce);
                self.step(&mut Kept::new(tracker, charter.founder), |_, _| {})?;
            }
            let is_known = match (membership, listed.get(&key)) {
                (Some(Membership::Left), Some(entry)) => self
                    .take_entry(&Entry { left: entry.memberships.clone(), ..entry.clone() })
                    .map(|()| true)?,
                (Some(Membership::Left) | None, _) => false,
                _ => !nameless.contains(&key),
            };
            if may_lack_removal || !is_known {
                without_changes.push(name.clone());
            }
            without_keys.push(name);
        }
        if !lost.is_empty() {
            tx.set_setting(LOST, &lost)?;
        }
        listed.values().try_for_each(|entry| self.take_entry(entry))?;
        self.follow_account(&account)?;
        self.note_nameless(nameless)?;
        if !whole.names && self.list_record()?.record().is_none() {
            self.search_for_list()?;
        }
        self.read_list_again().map(|()| (without_keys, without_changes))
    }

    /// Keeps, apart from its row, whether a group that has no record yet is for announcements. Nothing else could make it again.
    pub(super) fn note_founding(self, key: &PublicKey, announce: Option<bool>) -> Result<()> {
        let mut all = self.founding()?;
        match announce {
            Some(announce) => all.insert(*key, announce),
            None => all.remove(key),
        };
        self.0.set_setting(FOUNDING, &all)
    }

    fn founding(self) -> Result<BTreeMap<PublicKey, bool>> {
        Ok(self.0.setting(FOUNDING)?.unwrap_or_default())
    }

    /// Whether damage has taken a group's row, which has yet to come back.
    pub(super) fn is_lost(self, key: &PublicKey) -> Result<bool> {
        Ok(self.lost()?.contains_key(key))
    }

    /// Whether a group that is back may have lost a removal. It says so once.
    pub(super) fn take_lost_removal(self, kept: &Kept) -> Result<bool> {
        let mut lost = self.lost()?;
        let Some(may_lack_removal) = lost.remove(&kept.key()) else { return Ok(false) };
        self.0.set_setting(LOST, &lost).map(|()| may_lack_removal)
    }

    fn lost(self) -> Result<BTreeMap<PublicKey, bool>> {
        Ok(self.0.setting(LOST)?.unwrap_or_default())
    }

    /// Gives conversations to the groups that have lost theirs, and returns those.
    fn name_again(self, listed: &BTreeMap<PublicKey, Entry>) -> Result<BTreeSet<PublicKey>> {
        let (tx, mut known) = (self.0, listed.clone());
        known.retain(|_, entry| entry.left != entry.memberships);
        known.extend(self.all()?.into_iter().map(|kept| (kept.key(), kept.tracker.entry)));
        let mut nameless = BTreeSet::new();
        for (key, Entry { charter, name, .. }) in known {
            if tx.about(&key)?.is_some() {
                continue;
            }
            let (admin, nonce, membership) = (charter.founder, charter.nonce, Membership::Active);
            let group = Some(Group { admin, nonce, membership, member_count: 1 });
            let name = Some(tx.name_like(&name, &key, &admin)?);
            tx.put_about(&key, &About { name, group, ..About::default() })?;
            nameless.insert(key);
        }
        Ok(nameless)
    }

    /// The groups of which anything is left.
    fn every_trace(self) -> Result<BTreeSet<PublicKey>> {
        let tx = self.0;
        let mut keys = BTreeSet::from_iter(tx.group_conversations()?.into_iter().map(|(key, _)| key));
        for mailbox in tx.db.mailboxes().all()? {
            if let Keys::Group(key) = mailbox.keys {
                keys.insert(key);
            }
        }
        for row in tx.db.unsent()? {
            let record = tx.listed(row)?.record;
            if matches!(record.to, Some(To::Members)) {
                keys.insert(record.mailbox.0);
            }
        }
        Ok(keys)
    }
}
