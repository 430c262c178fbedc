//! Making, changing and leaving groups. Each change queues its notices in the same transaction, so it works offline.

use rand::RngExt;
use swarmpost_base::PublicKey;
use swarmpost_envelope::{Address, Destination, GroupId, GroupKeys};

use super::contacts::{About, Group};
use super::notices::{LISTED_MAX, Notice};
use super::{InputError, Membership};
use crate::{Result, Tx};

/// The most groups that one device reads. Each holds a stream open at its guard.
pub const GROUPS_MAX: usize = 100;
/// The most members of one group.
pub const GROUP_MEMBERS_MAX: usize = 20_000;

impl Tx<'_> {
    /// Makes a group with this worker as its admin and only member, and returns its conversation.
    pub fn create_group(&self, name: &str) -> Result<PublicKey> {
        if self.active_groups()?.len() >= GROUPS_MAX {
            return Err(InputError::TooManyGroups.into());
        }
        let admin = self.identity().address();
        let (nonce, keys) = self.random(|random| (random.random(), GroupKeys::generate(0, random)));
        let key = GroupId::new(&admin, &nonce).conversation();
        let group = Some(Group { admin, nonce, membership: Membership::Active, member_count: 0 });
        self.put_about(&key, &About { name: Some(self.free_name(name, &key)?), group, ..About::default() })?;
        self.learn_epoch(&key, &keys)?;
        // The admin is welcomed too, so that a restored device finds the group in its own mailbox.
        self.add_members(&key, &[admin])?;
        Ok(key)
    }

    /// Sends people the group's keys. A member who has lost them, as by a restore, can be added again.
    pub fn add_members(&self, key: &PublicKey, people: &[Address]) -> Result<()> {
        let group = self.administered(key)?;
        let keys = self.newest_epoch(key)?;
        for person in people {
            self.list_member(key, person, keys.epoch())?;
        }
        self.announce_members(key, group, &keys)?;
        self.welcome(key, people, &keys, true)
    }

    /// Removes members, by moving everyone else to a new epoch.
    pub fn remove_members(&self, key: &PublicKey, people: &[Address]) -> Result<()> {
        let group = self.administered(key)?;
        for person in people {
            if *person == group.admin {
                return Err(InputError::AdminStays.into());
            }
            self.member_since(key, person)?.ok_or(InputError::NotAMember)?;
        }
        people.iter().try_for_each(|person| self.unlist_member(key, person))?;
        let old = self.newest_epoch(key)?;
        let new = self.random(|random| GroupKeys::generate(old.epoch() + 1, random));
        // Those past the end of the list are shut out all the same; their devices just cannot say why.
        let removed = people.iter().copied().take(LISTED_MAX).collect();
        self.notify(Destination::Group(old), &Notice::Close { removed })?;
        self.learn_epoch(key, &new)?;
        self.announce_members(key, group, &new)?;
        self.welcome(key, &self.members(key, GROUP_MEMBERS_MAX)?, &new, false)
    }

    /// Leaves a group. If this worker is its admin, that closes it for everyone.
    pub fn leave_group(&self, key: &PublicKey) -> Result<()> {
        let group = self.active_group(key)?;
        if group.admin == self.identity().address() {
            self.end_membership(key, group, Membership::Closed)?;
            self.notify(
                Destination::Group(self.newest_epoch(key)?),
                &Notice::Close { removed: vec![group.admin] },
            )
        } else {
            self.end_membership(key, group, Membership::Left)?;
            self.notify(Destination::Person(group.admin), &Notice::Leave { group: *key })
        }
    }

    /// A group's admin, or `None` if the conversation is with a person.
    pub fn admin_of(&self, key: &PublicKey) -> Result<Option<Address>> {
        Ok(self.group(key)?.map(|group| group.admin))
    }

    /// The first `limit` members of a group. Only the admin knows them all if there are over 200.
    pub fn members(&self, key: &PublicKey, limit: usize) -> Result<Vec<Address>> {
        let sql = "SELECT address FROM members WHERE conversation = ? LIMIT ?";
        Ok(self.column(sql, (key.0, limit as i64))?.into_iter().map(|key| Address(PublicKey(key))).collect())
    }

    /// Sends again what ended `epoch` and what followed, as far as `asker` may know it.
    pub(super) fn answer(&self, key: &PublicKey, group: Group, asker: &Address, epoch: u32) -> Result<()> {
        let closed = group.membership == Membership::Closed;
        let Some(since) = self.member_since(key, asker)?.filter(|_| !closed) else {
            return self.notify(Destination::Person(*asker), &Notice::Out { group: *key, closed });
        };
        for pair in self.keys_from(key, epoch)?.windows(2) {
            self.notify(Destination::Group(pair[0].clone()), &Notice::Close { removed: Vec::new() })?;
            if pair[1].epoch() >= since {
                self.welcome(key, &[*asker], &pair[1], pair[1].epoch() == since)?;
            }
        }
        Ok(())
    }

    pub(super) fn list_member(&self, key: &PublicKey, person: &Address, since_epoch: u32) -> Result<()> {
        self.execute(
            "INSERT OR IGNORE INTO members VALUES (?, ?, ?)",
            (key.0, person.as_bytes(), since_epoch),
        )
        .map(drop)
    }

    pub(super) fn unlist_member(&self, key: &PublicKey, person: &Address) -> Result<()> {
        let sql = "DELETE FROM members WHERE conversation = ? AND address = ?";
        self.execute(sql, (key.0, person.as_bytes())).map(drop)
    }

    fn member_since(&self, key: &PublicKey, person: &Address) -> Result<Option<u32>> {
        let sql = "SELECT since_epoch FROM members WHERE conversation = ? AND address = ?";
        Ok(self.column(sql, (key.0, person.as_bytes()))?.pop())
    }

    pub(super) fn listed_count(&self, key: &PublicKey) -> Result<u32> {
        self.value("SELECT count(*) FROM members WHERE conversation = ?", [key.0])
    }

    fn administered(&self, key: &PublicKey) -> Result<Group> {
        let group = self.active_group(key)?;
        if group.admin != self.identity().address() {
            Err(InputError::NotAdmin.into())
        } else if self.listed_count(key)? != group.member_count {
            Err(InputError::MembersUnknown.into())
        } else {
            Ok(group)
        }
    }

    fn announce_members(&self, key: &PublicKey, group: Group, keys: &GroupKeys) -> Result<()> {
        let count = self.listed_count(key)?;
        let listed = match count as usize {
            count if count > GROUP_MEMBERS_MAX => return Err(InputError::TooManyMembers.into()),
            count if count > LISTED_MAX => Vec::new(),
            count => self.members(key, count)?,
        };
        self.put_group(key, Group { member_count: count, ..group })?;
        self.notify(Destination::Group(keys.clone()), &Notice::Members { count, listed })
    }

    fn welcome(&self, key: &PublicKey, people: &[Address], keys: &GroupKeys, joining: bool) -> Result<()> {
        let Some(About { name: Some(name), group: Some(Group { nonce, .. }), .. }) = self.about(key)? else {
            return Err(InputError::NotAGroup.into());
        };
        let notice = Notice::Welcome { nonce, name, keys: keys.clone(), joining };
        people.iter().try_for_each(|person| self.notify(Destination::Person(*person), &notice))
    }
}
