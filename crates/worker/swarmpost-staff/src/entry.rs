//! One person in the book.
//!
//! Two entries for one ID merge, whatever their order. So no old backup, of a swarm or of the registrar, undoes a revocation.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use swarmpost_envelope::Address;
use swarmpost_wire::lock::Ruling;

use crate::Moves;

/// All that colleagues learn of one row.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// From the spreadsheet.
    pub id: String,
    /// The later wins.
    pub details: Details,
    /// The later wins.
    pub ruling: Ruling,
    /// That of the invite which is good. The higher wins.
    pub generation: u32,
    /// Who has used that invite.
    pub holder: Option<Holder>,
    /// Earlier holders, who are revoked for good.
    pub former: BTreeSet<Address>,
}

/// What the spreadsheet says.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Details {
    /// The registrar's clock in the upper half, and a keyed hash of the row's teams in the lower.
    pub version: u64,
    /// Like any text from others, it is not safe to print as it is.
    pub name: String,
    /// Likewise. It may be empty.
    pub office: String,
    /// Whether another row has that name. The book may not list it yet.
    pub has_namesake: bool,
}

/// Somebody who has enrolled.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    /// By the registrar's clock, in seconds. Of two who used one invite, the earlier stays.
    pub enrolled_at: u64,
    /// Theirs for good.
    pub address: Address,
    /// Their keys.
    pub moves: Moves,
}

impl Entry {
    /// The address that has the name now.
    pub fn active(&self) -> Option<Address> {
        self.holder.as_ref().filter(|_| !self.ruling.is_revoked).map(|holder| holder.address)
    }

    /// Every address that has had it, the latest first.
    pub fn addresses(&self) -> impl Iterator<Item = Address> {
        self.holder.iter().map(|holder| holder.address).chain(self.former.iter().copied())
    }

    /// What the lock of one of those is to say.
    pub fn ruling_for(&self, address: &Address) -> Ruling {
        if self.former.contains(address) {
            Ruling { serial: Ruling::FOR_GOOD, is_revoked: true }
        } else {
            self.ruling
        }
    }

    /// What it says together with the `ruling` of a lock: that of its invite of this `generation`, or of whoever used that.
    pub fn under(&self, generation: u32, ruling: Ruling) -> Self {
        let news = match ruling.serial.checked_sub(Ruling::FOR_GOOD) {
            Some(serial) => Self {
                generation: generation.saturating_add(1),
                ruling: Ruling { serial, is_revoked: false },
                ..Self::default()
            },
            None => Self { ruling, ..Self::default() },
        };
        self.merged(&news)
    }

    /// Whether its first invite is still open. 0.5.0 kept such a row out of the book.
    pub fn is_only_invited(&self) -> bool {
        self.holder.is_none() && self.generation == 0 && self.ruling == Ruling::default()
    }

    /// Only the fields that differ from `old`, if merging those into that gives this.
    pub(crate) fn beyond(&self, old: &Self) -> Option<Self> {
        let news = Self {
            id: self.id.clone(),
            details: if self.details == old.details { Details::default() } else { self.details.clone() },
            ruling: if self.ruling == old.ruling { Ruling::default() } else { self.ruling },
            generation: self.generation,
            holder: self.holder.clone().filter(|_| self.holder != old.holder),
            former: BTreeSet::new(),
        };
        (news.merged(old) == *self).then_some(news)
    }

    /// What it says together with `other`, which has the same ID.
    pub fn merged(&self, other: &Self) -> Self {
        let generation = self.generation.max(other.generation);
        let mut former = &self.former | &other.former;
        let current = [self, other].into_iter().filter(|entry| entry.generation == generation);
        let holders = Vec::from_iter(current.filter_map(|entry| entry.holder.as_ref()));
        let first = holders.iter().min_by_key(|holder| (holder.enrolled_at, holder.address));
        let holder = first.map(|&first| {
            let same = holders.iter().filter(|holder| holder.address == first.address);
            let latest = same.map(|holder| &holder.moves).max_by_key(|moves| moves.latest());
            Holder { moves: latest.unwrap_or(&first.moves).clone(), ..first.clone() }
        });
        let all = self.holder.iter().chain(&other.holder).map(|one| one.address);
        former.extend(all.filter(|address| holder.as_ref().is_none_or(|one| one.address != *address)));
        Self {
            id: self.id.clone(),
            details: (&self.details).max(&other.details).clone(),
            ruling: self.ruling.max(other.ruling),
            generation,
            holder: holder.filter(|holder| !former.contains(&holder.address)),
            former,
        }
    }
}
