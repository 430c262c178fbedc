//! Members who have signed devices out. Their leaves are sealed to the key that they have moved to, and the group's keys change.

use std::collections::BTreeMap;

use crate::tree::Holder;
use crate::{Group, MembershipId};
use serde::{Deserialize, Serialize};
use swarmpost_base::PublicKey;
use swarmpost_envelope::Address;
use swarmpost_wire::lock::Rank;

/// Tells ordinary members which moves a record has followed, by the start of each address.
pub(crate) type Followed = BTreeMap<[u8; 12], Rank>;

fn start_of(address: &Address) -> [u8; 12] {
    *address.as_bytes().first_chunk().expect("an address has 32 bytes")
}

pub(crate) fn followed<'a>(holders: impl Iterator<Item = &'a Holder>) -> Followed {
    holders.filter_map(|holder| Some((start_of(&holder.address), holder.moved?.rank))).collect()
}

/// The key in force of each person who is known to have moved.
pub type LatestKeys = BTreeMap<Address, (Rank, PublicKey)>;

/// The key that a leaf is sealed to in place of its holder's address. Admins who have not heard of the move keep to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Moved {
    pub rank: Rank,
    pub key: PublicKey,
    /// The record that brought it in.
    pub since: u32,
}

impl Holder {
    /// What record `number` must seal the leaf to, if that is not what it is sealed to.
    pub(crate) fn next_key(&self, keys: &LatestKeys, number: u32) -> Option<Moved> {
        let &(rank, key) = keys.get(&self.address)?;
        self.moved.is_none_or(|old| old.rank < rank).then_some(Moved { rank, key, since: number })
    }
}

impl Group {
    /// The group as an admin takes it who knows `keys`. A leave note bears only the address's signature, so any device can
    /// write one that still opens the leaf. If one of those has been signed out, the member stays unless they say
    /// otherwise by a notice.
    pub fn doubting_leaves(mut self, keys: &LatestKeys) -> Self {
        if self.leavers().any(|leaver| keys.contains_key(leaver)) {
            let holders = self.holders_in_tree().into_iter().flatten().flatten();
            let outdated = holders.filter(|holder| holder.next_key(keys, 0).is_some()).map(|it| it.address);
            self.doubted = outdated.filter(|one| self.leavers().any(|leaver| leaver == one)).collect();
        }
        self
    }

    pub(crate) fn believed_leavers(&self) -> impl Iterator<Item = &Address> {
        self.leavers().filter(|leaver| !self.doubted.contains(leaver))
    }

    /// Whether this is an admin who knows that a signed-out device still opens a leaf.
    pub(crate) fn has_outdated_leaves(&self, keys: &LatestKeys) -> bool {
        let holders = self.is_admin().then_some(self).filter(|_| !keys.is_empty()).and_then(Self::holders);
        holders.into_iter().flatten().flatten().any(|holder| holder.next_key(keys, 0).is_some())
    }

    /// Those of the listed members' `keys` that the record says it has not followed.
    pub(crate) fn unfollowed_moves(&self, keys: &LatestKeys) -> impl Iterator<Item = (Address, PublicKey)> {
        self.state.listed.iter().filter_map(move |member| {
            let (rank, key) = keys.get(member)?;
            (self.followed.as_ref()?.get(&start_of(member)) < Some(rank)).then_some((*member, *key))
        })
    }

    /// For an admin, the members whose leaves were sealed to a new key after record `number`, and after they joined.
    pub(crate) fn moved_since(&self, number: u32) -> impl Iterator<Item = (Address, MembershipId)> {
        let holders = self.holders().into_iter().flatten().zip(0..=u16::MAX);
        holders.filter_map(move |(holder, leaf)| {
            let Holder { address, joined, moved } = holder?;
            (moved?.since > number.max(joined)).then_some((address, MembershipId { joined, leaf }))
        })
    }
}
