//! What a worker's devices share of one group.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Charter, MembershipId};

/// An entry keeps the newest of a worker's memberships in one group.
const MEMBERSHIPS_MAX: usize = 8;

/// All that it takes to find one group again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The group.
    pub charter: Charter,
    /// What it was called when the entry was first written.
    pub name: String,
    /// Memberships that the worker has held.
    pub memberships: BTreeSet<MembershipId>,
    /// Those that they have given up.
    pub left: BTreeSet<MembershipId>,
}

impl Entry {
    /// Adds what another device knows of the same group.
    pub fn merge(&mut self, other: &Self) {
        for (own, others) in [(&mut self.memberships, &other.memberships), (&mut self.left, &other.left)] {
            *own = own
                .union(others)
                .copied()
                .collect::<Vec<_>>()
                .into_iter()
                .rev()
                .take(MEMBERSHIPS_MAX)
                .collect();
        }
    }
}
