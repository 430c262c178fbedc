//! How many swarms some nodes can make.

use std::collections::BTreeMap;

use swarmpost_base::HostId;
use swarmpost_base::limits::{SWARM_MEMBERS_MAX, SWARM_MEMBERS_MIN};
use swarmpost_map::SiteId;

use super::Candidate;

/// One to spare, and room for one more.
const SWARM_MEMBERS_IDEAL: usize = 6;

/// A host can give each swarm one node, and a site `site_cap`.
pub(super) struct Capacity {
    /// How many usable nodes each host of each site has.
    sites: BTreeMap<Option<SiteId>, BTreeMap<HostId, usize>>,
    nodes: usize,
    site_cap: usize,
}

impl Capacity {
    pub fn new(nodes: impl Iterator<Item = Candidate>, site_cap: usize) -> Self {
        let mut capacity = Self { sites: BTreeMap::new(), nodes: 0, site_cap };
        for Candidate { site, host, .. } in nodes {
            *capacity.sites.entry(site).or_default().entry(host).or_default() += 1;
            capacity.nodes += 1;
        }
        capacity
    }

    fn nodes_used(&self, swarms: usize) -> usize {
        let given = self.sites.iter().map(|(site, hosts)| {
            let nodes: usize = hosts.values().map(|&count| count.min(swarms)).sum();
            if site.is_some() { nodes.min(swarms * self.site_cap) } else { nodes }
        });
        given.sum::<usize>().min(swarms * SWARM_MEMBERS_MAX)
    }

    fn count_while(&self, holds: impl Fn(usize) -> bool) -> usize {
        let counts: Vec<_> = (1..=self.nodes / SWARM_MEMBERS_MIN).collect();
        counts.partition_point(|&swarms| holds(swarms))
    }

    pub fn most_swarms(&self) -> usize {
        let most_of = |members| self.count_while(|swarms| self.nodes_used(swarms) >= swarms * members);
        // Three of five in one site could save mail that is nowhere else. Three of six could not.
        match self.sites.len() == 2 && self.site_cap < SWARM_MEMBERS_MAX {
            true => most_of(SWARM_MEMBERS_IDEAL).max(most_of(SWARM_MEMBERS_MIN).min(1)),
            false => most_of(SWARM_MEMBERS_MIN),
        }
    }

    pub fn fewest_swarms_using_all(&self) -> usize {
        let all = self.nodes_used(self.most_swarms());
        (self.count_while(|swarms| self.nodes_used(swarms) < all) + 1).min(self.most_swarms())
    }

    pub fn ideal_swarms(&self) -> usize {
        let rounded = (self.nodes_used(self.most_swarms()) + SWARM_MEMBERS_IDEAL / 2) / SWARM_MEMBERS_IDEAL;
        rounded.clamp(self.fewest_swarms_using_all(), self.most_swarms())
    }
}
