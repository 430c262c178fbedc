//! Sharing the link between two sites among the nodes that copy shards over it.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU64;

use swarmpost_base::NodeId;

use crate::{Column, Network, Roster};

/// In the roster, unless it is the default.
const BUDGET: Column<NonZeroU64> = Column::new(3);
/// Two fifths of a gigabit link.
const DEFAULT_BYTES_PER_SECOND: NonZeroU64 = NonZeroU64::new(50_000_000).unwrap();

impl Roster {
    /// The pace of all copies to new members from one site to another.
    pub fn site_copy_bytes_per_second(&self) -> NonZeroU64 {
        self.annex.get(BUDGET, 0).unwrap_or(DEFAULT_BYTES_PER_SECOND)
    }

    /// See [`Roster::site_copy_bytes_per_second`].
    pub fn set_site_copy_bytes_per_second(&mut self, bytes: NonZeroU64) {
        self.annex.set(BUDGET, 0, &bytes);
    }
}

impl Network {
    /// The pace at which `me` may send copies to new members: the policy's, or its share of a budget between sites if that is less.
    pub fn copy_pace(&self, me: NodeId) -> u64 {
        let (roster, home) = (&self.roster, self.roster.site(me));
        let (mut senders, mut destinations) = (BTreeMap::<_, BTreeSet<_>>::new(), BTreeSet::new());
        for (plan, placement) in roster.shards.iter().zip(&self.map.shards) {
            let newcomers = plan.target.iter().filter(|member| !plan.holders.contains(member));
            for site in newcomers.filter_map(|&member| roster.site(member)).filter(|site| Some(*site) != home)
            {
                senders
                    .entry(site)
                    .or_default()
                    .extend(Some(placement.leader).filter(|&leader| roster.site(leader) == home));
                // Any holder may be leading in place of the map's leader.
                destinations.extend(plan.holders.contains(&me).then_some(site));
            }
        }
        let shares = destinations.iter().map(|site| {
            roster.site_copy_bytes_per_second().get().div_ceil(senders[site].len().max(1) as u64)
        });
        shares.fold(roster.policy.copy_bytes_per_second, u64::min)
    }
}
