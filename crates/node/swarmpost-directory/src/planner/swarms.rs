//! Which nodes form each swarm.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use swarmpost_base::limits::{SWARM_MEMBERS_MAX, SWARM_MEMBERS_MIN};
use swarmpost_base::{HostId, NodeId, SwarmId};
use swarmpost_map::members_per_site_max;

use super::{Candidate, Layout, Weight, capacity::Capacity, spares::Spares};

/// The new swarms and the count of all ever formed, or `None` if there can be none.
pub(super) fn regroup(
    old: &Layout,
    nodes: &BTreeMap<NodeId, Candidate>,
    weights: &[Weight],
) -> Option<(BTreeMap<SwarmId, Vec<NodeId>>, u32)> {
    let mut groups = Groups::new(old, nodes);
    groups.choose_repair_cap(weights);
    let most = groups.capacity(SWARM_MEMBERS_MAX).most_swarms();
    while groups.swarms.len() > most {
        groups.dissolve_smallest();
    }
    groups.refill();
    let capacity = groups.capacity(groups.site_cap);
    let (needed, ideal) = (capacity.fewest_swarms_using_all(), capacity.ideal_swarms());
    if groups.swarms.len() < ideal {
        // A swarm that cannot be completed has uprooted members by then, so a copy finds out how many can.
        let reachable = groups.clone().grow(ideal, needed, ideal);
        groups.grow(reachable, needed, ideal);
    }
    groups.deal_spares();
    groups.mix_newcomers(old.swarms_formed);
    let changed = groups.swarms.iter().filter(|(swarm, members)| old.swarms.get(swarm) != Some(members));
    let moving = old.shards.iter().zip(weights).filter(|(_, weight)| weight.is_moving);
    groups.mend(changed.map(|(swarm, _)| *swarm).chain(moving.map(|(swarm, _)| *swarm)).collect());
    groups.swarms.values_mut().for_each(|members| members.sort_unstable());
    (!groups.swarms.is_empty()).then_some((groups.swarms, groups.formed))
}

#[derive(Clone)]
pub(super) struct Groups<'a> {
    pub nodes: &'a BTreeMap<NodeId, Candidate>,
    pub swarms: BTreeMap<SwarmId, Vec<NodeId>>,
    pub spares: Spares,
    /// The most members that a swarm should have in one site. Growth never passes it.
    pub site_cap: usize,
    /// The same, or more if the swarms that there are cannot be kept to it.
    pub repair_cap: usize,
    formed: u32,
    /// Where the next search for a member to displace begins.
    last_displaced: SwarmId,
    /// Swarms with a member to give, by members that are up and then by size.
    donors: BTreeSet<(usize, usize, SwarmId)>,
}

impl<'a> Groups<'a> {
    fn new(old: &Layout, nodes: &'a BTreeMap<NodeId, Candidate>) -> Self {
        let mut swarms = old.swarms.clone();
        let mut placed = BTreeSet::new();
        for members in swarms.values_mut() {
            // Two members turn out to share a host when a wrong name is put right.
            let mut hosts = BTreeSet::new();
            members.retain(|member| {
                nodes.get(member).is_some_and(|node| hosts.insert(node.host)) && placed.insert(*member)
            });
        }
        let sites: BTreeSet<_> = nodes.values().filter_map(|node| node.site).collect();
        let site_cap = members_per_site_max(sites.len());
        let mut groups = Self {
            nodes,
            swarms,
            spares: Spares::new(nodes),
            site_cap,
            repair_cap: site_cap,
            formed: old.swarms_formed,
            last_displaced: SwarmId(0),
            donors: BTreeSet::new(),
        };
        groups.list_donors();
        nodes.keys().rev().filter(|node| !placed.contains(node)).for_each(|&node| groups.add_spare(node));
        groups.site_cap = groups.least_cap_for(1);
        groups
    }

    pub fn capacity(&self, site_cap: usize) -> Capacity {
        let usable = self.swarms.values().flatten().chain(self.spares.all());
        Capacity::new(usable.map(|node| self.nodes[node]), site_cap)
    }

    fn least_cap_for(&self, swarms: usize) -> usize {
        let mut caps = [self.site_cap, self.site_cap.max(members_per_site_max(2))].into_iter();
        caps.find(|&cap| cap == SWARM_MEMBERS_MAX || self.capacity(cap).most_swarms() >= swarms)
            .unwrap_or(SWARM_MEMBERS_MAX)
    }

    /// A site's first or last few nodes must not shrink the whole fleet to the swarms that they can join. So the cap may cost
    /// at most half of the swarms, and must leave their disks half empty.
    fn choose_repair_cap(&mut self, weights: &[Weight]) {
        let mut disks: Vec<_> =
            self.nodes.values().filter(|node| node.up).map(|node| node.disk_bytes).collect();
        disks.sort_unstable();
        let half_disk = disks.get(disks.len() / 2).map_or(0, |bytes| bytes / 2).max(1);
        let for_room = weights.iter().map(|weight| weight.bytes).sum::<u64>().div_ceil(half_disk) as usize;
        let uncapped = self.swarms.len().min(self.capacity(SWARM_MEMBERS_MAX).ideal_swarms());
        self.repair_cap = self.least_cap_for(for_room.clamp(uncapped / 2, uncapped));
    }

    fn add_spare(&mut self, node: NodeId) {
        if let Candidate { host, up: true, .. } = self.nodes[&node] {
            self.spares.add(host, node);
        }
    }

    fn hosts(&self, swarm: SwarmId) -> Vec<HostId> {
        self.swarms[&swarm].iter().map(|member| self.nodes[member].host).collect()
    }

    pub fn hosts_without(&self, swarm: SwarmId, member: NodeId) -> Vec<HostId> {
        self.hosts(swarm).into_iter().filter(|host| *host != self.nodes[&member].host).collect()
    }

    /// How many members stand in `member`'s site, or 0 if it has none.
    pub fn in_site_of(&self, swarm: SwarmId, member: NodeId) -> usize {
        let Some(site) = self.nodes[&member].site else { return 0 };
        self.swarms[&swarm].iter().filter(|other| self.nodes[other].site == Some(site)).count()
    }

    pub fn join(&mut self, swarm: SwarmId, node: NodeId) {
        self.swarms.entry(swarm).or_default().push(node);
    }

    pub fn leave(&mut self, swarm: SwarmId, node: NodeId) {
        self.swarms.entry(swarm).or_default().retain(|member| *member != node);
    }

    /// Makes a spare of a member.
    pub fn release(&mut self, swarm: SwarmId, node: NodeId) {
        self.leave(swarm, node);
        self.add_spare(node);
    }

    /// Lists `swarm` among the donors if it has more members than it needs.
    fn offer(&mut self, swarm: SwarmId) {
        let members = &self.swarms[&swarm];
        if members.len() > SWARM_MEMBERS_MIN {
            let up = members.iter().filter(|member| self.nodes[member].up).count();
            self.donors.insert((up, members.len(), swarm));
        }
    }

    pub fn list_donors(&mut self) {
        self.donors.clear();
        self.swarms.keys().copied().collect::<Vec<_>>().into_iter().for_each(|swarm| self.offer(swarm));
    }

    /// The members of `donor` that a swarm on `hosts` could take.
    fn movable(&self, donor: SwarmId, hosts: &[HostId], site_cap: usize) -> Vec<NodeId> {
        let fits = |node: &Candidate| node.up && self.spares.fits(hosts, node.host, site_cap);
        self.swarms
            .get(&donor)
            .into_iter()
            .flatten()
            .copied()
            .filter(|member| fits(&self.nodes[member]))
            .collect()
    }

    /// Takes a member from the swarm that can best do without one: the newest that fits, of its fullest site.
    fn donor_for(&mut self, swarm: SwarmId, site_cap: usize) -> Option<NodeId> {
        let hosts = self.hosts(swarm);
        let (rank, node) = self.donors.iter().rev().find_map(|&rank @ (.., donor)| {
            let movable = self.movable(donor, &hosts, site_cap).into_iter();
            Some((rank, movable.max_by_key(|&member| (self.in_site_of(donor, member), member))?))
        })?;
        self.donors.remove(&rank);
        self.leave(rank.2, node);
        self.offer(rank.2);
        Some(node)
    }

    /// Takes a member from a swarm that can have a spare in its place.
    fn displaced_for(&mut self, swarm: SwarmId, site_cap: usize) -> Option<NodeId> {
        let hosts = (self.spares.count() > 0).then(|| self.hosts(swarm))?;
        let in_turn =
            self.swarms.range(self.last_displaced..).chain(self.swarms.range(..self.last_displaced));
        for donor in Vec::from_iter(in_turn.map(|(&donor, _)| donor)) {
            for member in self.movable(donor, &hosts, site_cap) {
                if let Some(spare) = self.spares.take_for(&self.hosts_without(donor, member), site_cap) {
                    self.leave(donor, member);
                    self.join(donor, spare);
                    self.last_displaced = donor;
                    return Some(member);
                }
            }
        }
        None
    }

    /// Brings `swarm` up to the least size, and says whether it could.
    pub fn fill(&mut self, swarm: SwarmId, may_uproot: bool, site_cap: usize) -> bool {
        while self.swarms[&swarm].len() < SWARM_MEMBERS_MIN {
            let mut node = self.spares.take_for(&self.hosts(swarm), site_cap);
            if node.is_none() && may_uproot {
                node = self.donor_for(swarm, site_cap).or_else(|| self.displaced_for(swarm, site_cap));
            }
            let Some(node) = node else { return false };
            self.join(swarm, node);
        }
        true
    }

    /// Refills short swarms, nearly whole ones first, and dissolves the smallest when nodes run out.
    fn refill(&mut self) {
        loop {
            let short = self.swarms.iter().filter(|(_, members)| members.len() < SWARM_MEMBERS_MIN);
            let Some((&swarm, _)) = short.max_by_key(|(_, members)| members.len()) else { return };
            if !(self.site_cap..=self.repair_cap).any(|cap| self.fill(swarm, true, cap)) {
                self.dissolve_smallest();
            }
        }
    }

    fn dissolve_smallest(&mut self) {
        let smallest = self.swarms.iter().min_by_key(|(swarm, members)| (members.len(), Reverse(**swarm)));
        if let Some((&swarm, _)) = smallest {
            self.dissolve(swarm);
        }
    }

    pub fn dissolve(&mut self, swarm: SwarmId) {
        self.swarms.remove(&swarm).into_iter().flatten().for_each(|member| self.add_spare(member));
    }

    /// Forms swarms until there are `count`, and returns how many whole ones there are.
    ///
    /// Spares alone may form one. Working members are uprooted only for those `needed` to keep nodes from sitting idle.
    fn grow(&mut self, count: usize, needed: usize, ideal: usize) -> usize {
        for whole in self.swarms.len()..count {
            self.formed += 1;
            self.swarms.insert(SwarmId(self.formed), Vec::new());
            if !self.fill(SwarmId(self.formed), whole < needed, self.site_cap) {
                return whole;
            }
            self.top_up_newest(ideal - self.swarms.len());
        }
        count
    }

    /// Gives the newest swarm a sixth member now, if the swarms still to be formed can do without. Left until last, the
    /// spares may all be on hosts that it already has.
    fn top_up_newest(&mut self, swarms_to_form: usize) {
        let swarm = SwarmId(self.formed);
        if self.spares.count() > swarms_to_form * SWARM_MEMBERS_MIN
            && let Some(node) = self.spares.take_for(&self.hosts(swarm), self.site_cap)
        {
            self.join(swarm, node);
            self.offer(swarm);
        }
    }

    /// Puts each spare in the smallest swarm that can take it.
    fn deal_spares(&mut self) {
        let roomy = self.swarms.iter().filter(|(_, members)| members.len() < SWARM_MEMBERS_MAX);
        let mut open: BTreeMap<_, _> =
            roomy.map(|(&swarm, members)| ((members.len(), swarm), self.hosts(swarm))).collect();
        let mut full_zones = BTreeSet::new();
        for host in self.spares.hosts() {
            let zone = self.spares.zone(host);
            while !full_zones.contains(&zone)
                && let Some((&(size, swarm), _)) =
                    open.iter().find(|(_, hosts)| self.spares.fits(hosts, host, self.site_cap))
                && let Some(node) = self.spares.take(host)
            {
                self.join(swarm, node);
                open.remove(&(size, swarm));
                if size + 1 < SWARM_MEMBERS_MAX {
                    open.insert((size + 1, swarm), self.hosts(swarm));
                }
            }
            if !full_zones.contains(&zone)
                && !open.values().any(|hosts| self.spares.is_open(hosts, zone, self.site_cap))
            {
                full_zones.insert(zone);
            }
        }
    }
}
