//! The nodes that are in no swarm, and which of them a swarm should take.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use swarmpost_base::{HostId, NodeId};
use swarmpost_map::SiteId;

use super::Candidate;

/// As many as a swarm usually has members.
const BANDS: usize = 6;
/// Hosts may also have been admitted by turns from this many sites.
const TURNS: [u32; 3] = [3, 4, 5];
const HOSTS_COMPARED: usize = 8;

/// What a swarm's members are spread over.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Zone {
    Site(SiteId),
    /// A stretch of the order of admission, for hosts with no site: those admitted together often stand together.
    Band(usize),
}

#[derive(Clone, Default)]
struct Pool {
    count: usize,
    /// Hosts with the most spares go first, or their last nodes would find no swarm to join.
    hosts: BTreeSet<(Reverse<usize>, HostId)>,
}

#[derive(Clone)]
pub(super) struct Spares {
    zones: BTreeMap<HostId, Zone>,
    pools: BTreeMap<Zone, Pool>,
    nodes: BTreeMap<HostId, Vec<NodeId>>,
}

impl Spares {
    /// None of `nodes` is spare yet.
    pub fn new(nodes: &BTreeMap<NodeId, Candidate>) -> Self {
        let mut zones: BTreeMap<_, _> =
            nodes.values().filter_map(|node| Some((node.host, Zone::Site(node.site?)))).collect();
        let mut unknown: Vec<_> =
            nodes.values().filter(|node| node.site.is_none()).map(|node| node.host).collect();
        unknown.sort_unstable();
        for (place, &host) in unknown.iter().enumerate() {
            zones.entry(host).or_insert(Zone::Band(place * BANDS / unknown.len()));
        }
        Self { zones, pools: BTreeMap::new(), nodes: BTreeMap::new() }
    }

    pub fn zone(&self, host: HostId) -> Zone {
        self.zones[&host]
    }

    pub fn count(&self) -> usize {
        self.pools.values().map(|pool| pool.count).sum()
    }

    pub fn all(&self) -> impl Iterator<Item = &NodeId> {
        self.nodes.values().flatten()
    }

    /// Those with the most spares first.
    pub fn hosts(&self) -> Vec<HostId> {
        let hosts: BTreeSet<_> = self.pools.values().flat_map(|pool| &pool.hosts).collect();
        hosts.into_iter().map(|&(_, host)| host).collect()
    }

    pub fn add(&mut self, host: HostId, node: NodeId) {
        self.edit(host, |nodes| nodes.push(node));
    }

    pub fn take(&mut self, host: HostId) -> Option<NodeId> {
        self.edit(host, Vec::pop)
    }

    fn edit<T>(&mut self, host: HostId, change: impl FnOnce(&mut Vec<NodeId>) -> T) -> T {
        let (pool, nodes) =
            (self.pools.entry(self.zones[&host]).or_default(), self.nodes.entry(host).or_default());
        pool.hosts.remove(&(Reverse(nodes.len()), host));
        pool.count -= nodes.len();
        let result = change(nodes);
        pool.count += nodes.len();
        if !nodes.is_empty() {
            pool.hosts.insert((Reverse(nodes.len()), host));
        }
        result
    }

    /// Whether a swarm on `hosts` may have a member on `host` too.
    pub fn fits(&self, hosts: &[HostId], host: HostId, site_cap: usize) -> bool {
        !hosts.contains(&host) && self.is_open(hosts, self.zone(host), site_cap)
    }

    pub fn is_open(&self, hosts: &[HostId], zone: Zone, site_cap: usize) -> bool {
        matches!(zone, Zone::Band(_)) || self.count_in(hosts, zone) < site_cap
    }

    pub fn count_in(&self, hosts: &[HostId], zone: Zone) -> usize {
        hosts.iter().filter(|&&host| self.zone(host) == zone).count()
    }

    /// Takes one for a swarm on `hosts`, from the zone that has the most left.
    pub fn take_for(&mut self, hosts: &[HostId], site_cap: usize) -> Option<NodeId> {
        let mut open: Vec<_> =
            self.pools.iter().filter(|(zone, _)| self.is_open(hosts, **zone, site_cap)).collect();
        open.sort_by_cached_key(|(zone, pool)| (Reverse(pool.count), self.count_in(hosts, **zone)));
        let &(_, host) = open.into_iter().find_map(|(_, pool)| {
            let free = pool.hosts.iter().filter(|(_, host)| !hosts.contains(host));
            free.take(HOSTS_COMPARED).min_by_key(|(count, host)| (*count, shared_turns(hosts, *host)))
        })?;
        self.take(host)
    }
}

/// How many of `hosts`, past the first, would share a site with `host` if sites took turns in the order of admission.
fn shared_turns(hosts: &[HostId], host: HostId) -> usize {
    let sharing = |turn| hosts.iter().filter(|other| other.0 % turn == host.0 % turn).count();
    TURNS.into_iter().map(|turn| sharing(turn).saturating_sub(1)).sum()
}
