//! The messages by which groups change, and what a device does on hearing each.

use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, PublicKey, codec};
use swarmpost_envelope::{Address, Destination, GroupId, GroupKeys};

use super::contacts::{About, Group};
use super::epochs::Epoch;
use super::{GROUP_MEMBERS_MAX, GROUPS_MAX, Membership, NOTICES};
use crate::{Error, Result, Tx};
use swarmpost_store::REFUSED;

const VERSION: u8 = 1;
/// The most addresses in one notice, so that it fits a head.
pub(super) const LISTED_MAX: usize = 200;
/// An admin may have sent one to each of 20,000 members, many times over.
const NOTICES_AT_ONCE: u32 = 256;
/// Anyone can send a `Welcome`, and each costs a stream and whatever is posted there.
const STRANGERS_GROUPS_MAX: usize = 8;

/// New variants go at the end.
#[derive(Serialize, Deserialize)]
pub(super) enum Notice {
    /// `joining` tells an invitation from a change of keys, which must not bring back someone who has just left.
    Welcome {
        nonce: [u8; 16],
        name: String,
        keys: GroupKeys,
        joining: bool,
    },
    Members {
        count: u32,
        listed: Vec<Address>,
    },
    Close {
        removed: Vec<Address>,
    },
    Leave {
        group: PublicKey,
    },
    Ask {
        group: PublicKey,
        epoch: u32,
    },
    Out {
        group: PublicKey,
        closed: bool,
    },
}

impl Notice {
    /// The notice that an event holds, unless it is malformed.
    pub(super) fn of(event: &[u8]) -> Option<Self> {
        codec::decode_versioned(VERSION, event).ok()
    }
}

impl Tx<'_> {
    /// How many notices of changes to groups are in the outbox, and how many of those are refused.
    pub fn unsent_notices(&self) -> Result<(u64, u64)> {
        let sql = "SELECT count(*) FROM outbox WHERE conversation = ?";
        let refused = format!("{sql} AND {REFUSED}");
        Ok((self.value::<u32>(sql, [NOTICES.0])?.into(), self.value::<u32>(&refused, [NOTICES.0])?.into()))
    }

    pub(super) fn notify(&self, to: Destination, notice: &Notice) -> Result<()> {
        self.queue_event(&NOTICES, &to, codec::encode_versioned(VERSION, notice).into()).map(drop)
    }

    /// Acts on a notice in this worker's own mailbox. One that is malformed or out of place is ignored.
    pub(super) fn hear_in_person(&self, from: Address, event: &[u8]) -> Result<()> {
        let me = self.identity().address();
        let heard = match Notice::of(event) {
            Some(Notice::Welcome { nonce, name, keys, joining }) => {
                self.hear_welcome(from, nonce, &name, &keys, joining)
            }
            Some(Notice::Leave { group }) => self.remove_members(&group, &[from]),
            Some(Notice::Ask { group: key, epoch }) => match self.group(&key)? {
                Some(group) if group.admin == me => self.answer(&key, group, &from, epoch),
                _ => Ok(()),
            },
            Some(Notice::Out { group: key, closed }) => self.active_group(&key).and_then(|group| {
                let membership = if closed { Membership::Closed } else { Membership::Removed };
                if group.admin == from { self.end_membership(&key, group, membership) } else { Ok(()) }
            }),
            _ => Ok(()),
        };
        match heard {
            Err(Error::Input(_)) => Ok(()),
            heard => heard,
        }
    }

    fn hear_welcome(
        &self,
        admin: Address,
        nonce: [u8; 16],
        name: &str,
        keys: &GroupKeys,
        joining: bool,
    ) -> Result<()> {
        let key = GroupId::new(&admin, &nonce).conversation();
        if self.epoch_of(&keys.mailbox())?.is_some_and(|epoch| epoch.group != key) || keys.epoch() == u32::MAX
        {
            return Ok(());
        }
        match self.group(&key)? {
            Some(Group { membership: Membership::Active, .. }) => {}
            Some(Group { membership: Membership::Closed, .. }) => return Ok(()),
            Some(_) if !joining => return Ok(()),
            _ if !self.may_join(&admin)? => return Ok(()),
            Some(group) => self.put_group(&key, Group { membership: Membership::Active, ..group })?,
            None => {
                let group = Some(Group { admin, nonce, membership: Membership::Active, member_count: 1 });
                self.put_about(
                    &key,
                    &About { name: Some(self.name_like(name, &key, &admin)?), group, ..About::default() },
                )?;
            }
        }
        self.learn_epoch(&key, keys)
    }

    fn may_join(&self, admin: &Address) -> Result<bool> {
        let groups = self.active_groups()?;
        let mut from_strangers = 0;
        for (_, group) in &groups {
            from_strangers += usize::from(self.is_stranger(&group.admin)?);
        }
        let blocked = self.about(&admin.0)?.is_some_and(|about| about.blocked);
        let crowded = self.is_stranger(admin)? && from_strangers >= STRANGERS_GROUPS_MAX;
        Ok(!blocked && !crowded && groups.len() < GROUPS_MAX)
    }

    /// Acts on a notice in an open epoch's mailbox. Only the admin's count.
    pub(super) fn hear_in_group(&self, epoch: &Epoch, from: Address, event: &[u8]) -> Result<()> {
        let key = &epoch.group;
        let Some(group) = self.group(key)?.filter(|group| group.admin == from) else { return Ok(()) };
        match Notice::of(event) {
            Some(Notice::Members { count, listed }) => self.hear_members(epoch, group, count, listed),
            Some(Notice::Close { removed }) => self.hear_close(epoch, group, &removed),
            _ => Ok(()),
        }
    }

    fn hear_members(&self, epoch: &Epoch, group: Group, count: u32, listed: Vec<Address>) -> Result<()> {
        let (key, mut list) = (&epoch.group, (count, listed));
        // By the time that a list comes back, its admin may have a later one, by which the next keys must go.
        if group.admin == self.identity().address() {
            if self.newest_epoch(key)?.epoch() > epoch.number {
                return Ok(());
            }
            let kept = self.longest_list_sent(epoch)?;
            list = kept.filter(|kept| kept.0 > count).unwrap_or(list);
            if list.0 as usize > LISTED_MAX && self.listed_count(key)? >= list.0 {
                return Ok(());
            }
        }
        let (member_count, listed) = list;
        for member in self.members(key, GROUP_MEMBERS_MAX)?.iter().filter(|member| !listed.contains(member)) {
            self.unlist_member(key, member)?;
        }
        listed.iter().try_for_each(|member| self.list_member(key, member, epoch.number))?;
        self.put_group(key, Group { member_count, ..group })
    }

    /// The latest count and list of members that this device has sent to an epoch, within which they only grow.
    pub(super) fn longest_list_sent(&self, epoch: &Epoch) -> Result<Option<(u32, Vec<Address>)>> {
        let mut before = None;
        loop {
            let mut notices = self.history(&NOTICES, before, NOTICES_AT_ONCE)?;
            before = notices.first().map(|first| first.row);
            notices.retain(|entry| entry.mailbox == epoch.mailbox);
            let list = notices.iter().rev().find_map(|entry| match Notice::of(&entry.message.data) {
                Some(Notice::Members { count, listed }) => Some((count, listed)),
                _ => None,
            });
            if list.is_some() || before.is_none() {
                return Ok(list);
            }
        }
    }

    fn hear_close(&self, epoch: &Epoch, group: Group, removed: &[Address]) -> Result<()> {
        let key = &epoch.group;
        self.close_epoch(epoch)?;
        let added_again = self.newest_epoch(key)?.epoch() > epoch.number;
        if removed.contains(&group.admin) {
            self.end_membership(key, group, Membership::Closed)
        } else if removed.contains(&self.identity().address()) && !added_again {
            self.end_membership(key, group, Membership::Removed)
        } else {
            Ok(())
        }
    }

    /// Meets a notice for the second time, after a repair. Only those that can do no harm twice are acted on.
    pub(crate) fn hear_again(&self, mailbox: &MailboxId, from: Address, event: &[u8]) -> Result<()> {
        let (me, notice) = (self.identity().address(), Notice::of(event));
        if let Some(Notice::Welcome { nonce, name, keys, .. }) = &notice
            && *mailbox == me.mailbox()
        {
            return self.hear_welcome(from, *nonce, name, keys, false);
        }
        let Some(epoch) = self.epoch_of(mailbox)?.filter(Epoch::is_open) else { return Ok(()) };
        let Some(group) = self.group(&epoch.group)?.filter(|group| group.admin == from) else {
            return Ok(());
        };
        match notice {
            Some(Notice::Members { count, listed }) => self.hear_members(&epoch, group, count, listed),
            Some(Notice::Close { removed }) => self.hear_close(&epoch, group, &removed),
            _ => Ok(()),
        }
    }

    /// Asks the admin, who may be this worker, for whatever came after the epoch that is being read.
    pub(super) fn ask_for_keys(&self, key: &PublicKey) -> Result<()> {
        let epochs = self.epochs(key)?;
        let reached = epochs.iter().find(|epoch| epoch.is_open()).or(epochs.last());
        let (Some(group), Some(epoch)) = (self.group(key)?, reached) else { return Ok(()) };
        self.notify(Destination::Person(group.admin), &Notice::Ask { group: *key, epoch: epoch.number })
    }
}
