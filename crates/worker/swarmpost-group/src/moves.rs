//! Members who have signed devices out. Their leaves are sealed to the key that they have moved to, and the group's keys change.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, PublicKey};
use swarmpost_envelope::Address;
use swarmpost_wire::lock::Rank;
use swarmpost_wire::record::SUMS;

use crate::draft::Draft;
use crate::tree::Holder;
use crate::{Group, MembershipId, Secret};

/// The slot of the shelf [`SUMS`] that tells ordinary members which moves the record has followed, and then any [`Books`].
/// It opens only under the number of the record that wrote it, since 0.5.0 carries it over unchanged.
const FOLLOWED_SLOT: u32 = 0;
const FOLLOWED: &str = "followed moves";

/// By the start of each address.
type Followed = BTreeMap<[u8; 12], Rank>;

/// The books of the organisations that can revoke a group's members.
pub type Books = BTreeSet<MailboxId>;
/// Each may cost a request before a post.
pub const BOOKS_MAX: usize = 16;

fn start_of(address: &Address) -> [u8; 12] {
    *address.as_bytes().first_chunk().expect("an address has 32 bytes")
}

impl Draft<'_> {
    pub(crate) fn put_followed<'a>(
        &mut self,
        key: &Secret,
        holders: impl Iterator<Item = &'a Holder>,
        books: &Books,
    ) {
        let moved = holders.filter_map(|holder| Some((start_of(&holder.address), holder.moved?.rank)));
        let (place, followed) = ((FOLLOWED, self.number), Followed::from_iter(moved));
        let sealed =
            if books.is_empty() { key.seal(&place, &followed) } else { key.seal(&place, &(followed, books)) };
        self.put(SUMS, FOLLOWED_SLOT, sealed);
    }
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
        let followed = self.followed().map(|(followed, _)| followed);
        self.state.listed.iter().filter_map(move |member| {
            let (rank, key) = keys.get(member)?;
            (followed.as_ref()?.get(&start_of(member)) < Some(rank)).then_some((*member, *key))
        })
    }

    /// Those that the record names.
    pub(crate) fn books(&self) -> Books {
        self.followed().map(|(_, books)| books).unwrap_or_default()
    }

    pub(crate) fn followed(&self) -> Option<(Followed, Books)> {
        let number = self.notes.first().map_or(self.held.id(), |note| note.parent).number;
        let (place, sealed) = ((FOLLOWED, number), self.held.slots().get(SUMS, FOLLOWED_SLOT)?);
        let key = &self.signed_key;
        key.open(&place, sealed).or_else(|| Some((key.open(&place, sealed)?, Books::new())))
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
