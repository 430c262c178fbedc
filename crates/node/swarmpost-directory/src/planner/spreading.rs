//! Trading members between swarms, so that none has too many in one site.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use swarmpost_base::{NodeId, SwarmId};
use swarmpost_map::SiteId;

use super::swarms::Groups;

/// One swarm in this many may be changing when another starts to mend.
const MENDING_SHARE: usize = 8;
const MENDING_AT_ONCE_MIN: usize = 2;
/// After this many swarms with the same sites have found no trade, the rest do not look.
const VAIN_SEARCHES_MAX: usize = 4;
/// With fewer swarms, to mix newcomers in would change most of every swarm's members.
const SWARMS_TO_MIX_WITH_MIN: usize = 3;
const NEWCOMERS_MAX: usize = 2;

impl Groups<'_> {
    /// Hosts with no site that come together may stand together, so a new swarm trades most of its members for older ones.
    pub fn mix_newcomers(&mut self, formed_before: u32) {
        let (old, new): (Vec<_>, Vec<_>) = self.swarms.keys().partition(|swarm| swarm.0 <= formed_before);
        if old.len() < SWARMS_TO_MIX_WITH_MIN {
            return;
        }
        let mut takers: BTreeSet<(usize, SwarmId)> =
            old.into_iter().filter(|&swarm| self.is_whole(swarm)).map(|swarm| (0, swarm)).collect();
        let mut newcomers: Vec<_> = new.into_iter().map(|swarm| (swarm, self.without_site(swarm))).collect();
        while let Some((swarm, left)) = newcomers.iter_mut().max_by_key(|(_, left)| left.len())
            && left.len() > NEWCOMERS_MAX
            && let Some(newcomer) = left.pop()
        {
            let hosts = self.hosts_without(*swarm, newcomer);
            let trade =
                takers.iter().take_while(|(taken, _)| *taken < left.len()).find_map(|&(taken, taker)| {
                    let members = self.without_site(taker).into_iter();
                    let fitting =
                        members.filter(|&member| self.can_swap((*swarm, newcomer), (taker, member)));
                    let neighbours = |member: &NodeId| {
                        self.spares.count_in(&hosts, self.spares.zone(self.nodes[member].host))
                    };
                    Some((taken, taker, fitting.min_by_key(neighbours)?))
                });
            if let Some((taken, taker, member)) = trade {
                self.swap((*swarm, newcomer), (taker, member));
                takers.remove(&(taken, taker));
                takers.insert((taken + 1, taker));
            }
        }
    }

    /// Takes a step for some of the swarms that have too many members in one site, the worst first. `busy` ones are changing already.
    pub fn mend(&mut self, mut busy: BTreeSet<SwarmId>) {
        let mut crowded: Vec<_> =
            self.swarms.keys().map(|&swarm| (Reverse(self.crowding(&self.sites(swarm))), swarm)).collect();
        crowded.retain(|(crowding, _)| crowding.0 > 0);
        crowded.sort_unstable();
        let busy_max = (self.swarms.len() / MENDING_SHARE).max(MENDING_AT_ONCE_MIN);
        let mut vain_searches = BTreeMap::<_, usize>::new();
        for &(_, swarm) in &crowded {
            let searches = vain_searches.entry(self.sites(swarm)).or_default();
            if busy.len() < busy_max
                && !busy.contains(&swarm)
                && self.is_whole(swarm)
                && *searches < VAIN_SEARCHES_MAX
            {
                let changed = self.relieve(swarm, &busy);
                *searches += usize::from(changed.is_empty());
                busy.extend(changed);
            }
        }
        // No trade is left, so the smaller sites have too few nodes for this many swarms.
        let is_exposed = |swarm: &SwarmId| {
            !self.beyond(*swarm, self.repair_cap.min(self.swarms[swarm].len() / 2)).is_empty()
        };
        if let Some(worst) =
            crowded.iter().map(|(_, swarm)| *swarm).chain(self.swarms.keys().copied()).find(is_exposed)
            && busy.is_empty()
            && self.nodes.values().all(|node| node.up)
            && self.swarms.len() > self.capacity(self.repair_cap).most_swarms()
        {
            self.dissolve(worst);
        }
    }

    /// Returns the swarms that it has changed.
    fn relieve(&mut self, swarm: SwarmId, busy: &BTreeSet<SwarmId>) -> Vec<SwarmId> {
        let mut changed = Vec::new();
        while let Some(&member) = self.beyond(swarm, self.site_cap).first()
            && let Some(spare) = self.spares.take_for(&self.hosts_without(swarm, member), self.site_cap)
        {
            self.release(swarm, member);
            self.join(swarm, spare);
            changed.push(swarm);
        }
        let mut others = self.swarms.keys().copied().filter(|other| *other != swarm && !busy.contains(other));
        if let Some(other) = others.find(|&other| self.is_whole(other) && self.trade(swarm, other).is_some())
        {
            while let Some((member, theirs)) = self.trade(swarm, other) {
                self.swap((swarm, member), (other, theirs));
            }
            changed.extend([swarm, other]);
        }
        if changed.is_empty()
            && let Some(&member) = self.beyond(swarm, self.repair_cap).first()
        {
            let mut without = self.clone();
            without.release(swarm, member);
            without.list_donors();
            if without.fill(swarm, true, self.repair_cap) {
                changed
                    .extend(self.swarms.keys().filter(|swarm| self.swarms[swarm] != without.swarms[swarm]));
                *self = without;
            }
        }
        changed
    }

    /// A member of each whose exchange leaves the two less crowded.
    fn trade(&self, swarm: SwarmId, other: SwarmId) -> Option<(NodeId, NodeId)> {
        let (ours, theirs) = (self.sites(swarm), self.sites(other));
        let after = |sites: &[Option<SiteId>], leaving: NodeId, coming: NodeId| {
            let mut sites = sites.to_vec();
            let place = sites.partition_point(|site| *site < self.nodes[&leaving].site);
            sites[place] = self.nodes[&coming].site;
            sites.sort_unstable();
            self.crowding(&sites)
        };
        let before = self.crowding(&ours) + self.crowding(&theirs);
        let members = self.beyond(swarm, self.site_cap).into_iter();
        members.flat_map(|one| self.swarms[&other].iter().map(move |&two| (one, two))).find(|&(one, two)| {
            after(&ours, one, two) + after(&theirs, two, one) < before
                && self.can_swap((swarm, one), (other, two))
        })
    }

    /// The members' sites, in order.
    fn sites(&self, swarm: SwarmId) -> Vec<Option<SiteId>> {
        let mut sites: Vec<_> = self.swarms[&swarm].iter().map(|member| self.nodes[member].site).collect();
        sites.sort_unstable();
        sites
    }

    /// Each member too many counts for more than the last, so that what cannot be mended is evened out.
    fn crowding(&self, sites: &[Option<SiteId>]) -> usize {
        let named = sites.chunk_by(PartialEq::eq).filter(|alike| alike[0].is_some());
        named.map(|alike| alike.len().saturating_sub(self.site_cap).pow(2)).sum()
    }

    /// The members whose site has over `cap` of them, newest first.
    fn beyond(&self, swarm: SwarmId, cap: usize) -> Vec<NodeId> {
        self.swarms[&swarm]
            .iter()
            .rev()
            .copied()
            .filter(|&member| self.in_site_of(swarm, member) > cap)
            .collect()
    }

    fn without_site(&self, swarm: SwarmId) -> Vec<NodeId> {
        self.swarms[&swarm].iter().copied().filter(|member| self.nodes[member].site.is_none()).collect()
    }

    fn is_whole(&self, swarm: SwarmId) -> bool {
        self.swarms[&swarm].iter().all(|member| self.nodes[member].up)
    }

    fn can_swap(&self, one: (SwarmId, NodeId), other: (SwarmId, NodeId)) -> bool {
        [(one, other.1), (other, one.1)].into_iter().all(|((swarm, leaving), coming)| {
            self.spares.fits(&self.hosts_without(swarm, leaving), self.nodes[&coming].host, self.repair_cap)
        })
    }

    fn swap(&mut self, one: (SwarmId, NodeId), other: (SwarmId, NodeId)) {
        for ((swarm, leaving), coming) in [(one, other.1), (other, one.1)] {
            self.leave(swarm, leaving);
            self.join(swarm, coming);
        }
    }
}
