//! Which nodes form each swarm.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use swarmpost_base::limits::{SWARM_MEMBERS_MAX, SWARM_MEMBERS_MIN};
use swarmpost_base::{HostId, NodeId, SwarmId};

use super::{Candidate, Layout};

/// One to spare, and room for one more.
const SWARM_MEMBERS_IDEAL: usize = 6;

/// The new swarms and the count of all ever formed, or `None` if there can be none.
pub(super) fn regroup(
    old: &Layout,
    nodes: &BTreeMap<NodeId, Candidate>,
) -> Option<(BTreeMap<SwarmId, Vec<NodeId>>, u32)> {
    let mut groups = Groups::new(old, nodes);
    let capacity = groups.capacity();
    while groups.swarms.len() > capacity.most_swarms() {
        groups.dissolve_smallest();
    }
    groups.refill();
    let (needed, ideal) = (capacity.fewest_swarms_using_all(), capacity.ideal_swarms());
    // Spares alone may form a swarm. Working members are uprooted only when nodes would otherwise sit idle.
    while groups.swarms.len() < ideal && groups.form(groups.swarms.len() < needed) {
        groups.top_up_newest(ideal - groups.swarms.len());
    }
    groups.deal_spares();
    groups.swarms.values_mut().for_each(|members| members.sort_unstable());
    (!groups.swarms.is_empty()).then_some((groups.swarms, groups.formed))
}

/// How many usable nodes each host has. A host can give each swarm only one.
struct Capacity(Vec<usize>);

impl Capacity {
    fn nodes_used(&self, swarms: usize) -> usize {
        self.0.iter().map(|&count| count.min(swarms)).sum::<usize>().min(swarms * SWARM_MEMBERS_MAX)
    }

    fn count_while(&self, holds: impl Fn(usize) -> bool) -> usize {
        let counts: Vec<_> = (1..=self.0.iter().sum::<usize>() / SWARM_MEMBERS_MIN).collect();
        counts.partition_point(|&swarms| holds(swarms))
    }

    fn most_swarms(&self) -> usize {
        self.count_while(|swarms| self.nodes_used(swarms) >= swarms * SWARM_MEMBERS_MIN)
    }

    fn fewest_swarms_using_all(&self) -> usize {
        let all = self.nodes_used(self.most_swarms());
        (self.count_while(|swarms| self.nodes_used(swarms) < all) + 1).min(self.most_swarms())
    }

    fn ideal_swarms(&self) -> usize {
        let rounded = (self.nodes_used(self.most_swarms()) + SWARM_MEMBERS_IDEAL / 2) / SWARM_MEMBERS_IDEAL;
        rounded.clamp(self.fewest_swarms_using_all(), self.most_swarms())
    }
}

#[derive(Clone)]
struct Groups<'a> {
    nodes: &'a BTreeMap<NodeId, Candidate>,
    swarms: BTreeMap<SwarmId, Vec<NodeId>>,
    formed: u32,
    spares: BTreeMap<HostId, Vec<NodeId>>,
    /// Hosts with the most spares go first, or their last nodes would find no swarm to join.
    spare_hosts: BTreeSet<(Reverse<usize>, HostId)>,
    spare_count: usize,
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
        let (spares, spare_hosts, spare_count, donors) = Default::default();
        let mut groups =
            Self { nodes, swarms, formed: old.swarms_formed, spares, spare_hosts, spare_count, donors };
        groups.list_donors();
        nodes.keys().rev().filter(|node| !placed.contains(node)).for_each(|&node| groups.add_spare(node));
        groups
    }

    fn capacity(&self) -> Capacity {
        let mut counts = BTreeMap::<HostId, usize>::new();
        for node in self.swarms.values().chain(self.spares.values()).flatten() {
            *counts.entry(self.nodes[node].host).or_default() += 1;
        }
        Capacity(counts.into_values().collect())
    }

    fn add_spare(&mut self, node: NodeId) {
        let Candidate { host, up: true } = self.nodes[&node] else { return };
        let spares = self.spares.entry(host).or_default();
        self.spare_hosts.remove(&(Reverse(spares.len()), host));
        spares.push(node);
        self.spare_count += 1;
        self.spare_hosts.insert((Reverse(spares.len()), host));
    }

    fn take_spare(&mut self, host: HostId) -> Option<NodeId> {
        let spares = self.spares.get_mut(&host)?;
        self.spare_hosts.remove(&(Reverse(spares.len()), host));
        let node = spares.pop()?;
        self.spare_count -= 1;
        if !spares.is_empty() {
            self.spare_hosts.insert((Reverse(spares.len()), host));
        }
        Some(node)
    }

    fn has_room_for(&self, swarm: SwarmId, host: HostId) -> bool {
        self.swarms[&swarm].iter().all(|member| self.nodes[member].host != host)
    }

    fn join(&mut self, swarm: SwarmId, node: NodeId) {
        self.swarms.entry(swarm).or_default().push(node);
    }

    fn spare_for(&mut self, swarm: SwarmId) -> Option<NodeId> {
        let &(_, host) = self.spare_hosts.iter().find(|(_, host)| self.has_room_for(swarm, *host))?;
        self.take_spare(host)
    }

    /// Lists `swarm` among the donors if it has more members than it needs.
    fn offer(&mut self, swarm: SwarmId) {
        let members = &self.swarms[&swarm];
        if members.len() > SWARM_MEMBERS_MIN {
            let up = members.iter().filter(|member| self.nodes[member].up).count();
            self.donors.insert((up, members.len(), swarm));
        }
    }

    fn list_donors(&mut self) {
        self.donors.clear();
        self.swarms.keys().copied().collect::<Vec<_>>().into_iter().for_each(|swarm| self.offer(swarm));
    }

    /// Takes the newest member that fits from the swarm that can best do without one.
    fn donor_for(&mut self, swarm: SwarmId) -> Option<NodeId> {
        let fits =
            |member: &&NodeId| self.nodes[member].up && self.has_room_for(swarm, self.nodes[member].host);
        let (rank, node) = self.donors.iter().rev().find_map(|&rank @ (.., donor)| {
            Some((rank, *self.swarms.get(&donor)?.iter().filter(fits).max()?))
        })?;
        self.donors.remove(&rank);
        self.swarms.get_mut(&rank.2)?.retain(|member| *member != node);
        self.offer(rank.2);
        Some(node)
    }

    /// Brings `swarm` up to the least size, and says whether it could.
    fn fill(&mut self, swarm: SwarmId, may_uproot: bool) -> bool {
        while self.swarms[&swarm].len() < SWARM_MEMBERS_MIN {
            let mut node = self.spare_for(swarm);
            if node.is_none() && may_uproot {
                // A spare on the wrong host may still free a member of some other swarm.
                node = self.donor_for(swarm).or_else(|| {
                    self.deal_spares();
                    self.list_donors();
                    self.donor_for(swarm)
                });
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
            if !self.fill(swarm, true) {
                self.dissolve_smallest();
            }
        }
    }

    fn dissolve_smallest(&mut self) {
        let smallest = self.swarms.iter().min_by_key(|(swarm, members)| (members.len(), Reverse(**swarm)));
        let members = smallest.map(|(&swarm, _)| swarm).and_then(|swarm| self.swarms.remove(&swarm));
        members.into_iter().flatten().for_each(|member| self.add_spare(member));
    }

    /// Forms one more swarm, or changes nothing.
    fn form(&mut self, may_uproot: bool) -> bool {
        let before = match self.spare_hosts.len() >= SWARM_MEMBERS_MIN {
            true => None,
            false if may_uproot => Some(self.clone()),
            false => return false,
        };
        self.formed += 1;
        self.swarms.insert(SwarmId(self.formed), Vec::new());
        let filled = self.fill(SwarmId(self.formed), may_uproot);
        if let Some(before) = before.filter(|_| !filled) {
            *self = before;
        }
        filled
    }

    /// Gives the newest swarm a sixth member now, if the swarms still to be formed can do without. Left until last, the
    /// spares may all be on hosts that it already has.
    fn top_up_newest(&mut self, swarms_to_form: usize) {
        let swarm = SwarmId(self.formed);
        if self.spare_count > swarms_to_form * SWARM_MEMBERS_MIN
            && let Some(node) = self.spare_for(swarm)
        {
            self.join(swarm, node);
            self.offer(swarm);
        }
    }

    /// Puts each spare in the smallest swarm that can take it.
    fn deal_spares(&mut self) {
        let sizes = self.swarms.iter().map(|(&swarm, members)| (members.len(), swarm));
        let mut open: BTreeSet<_> = sizes.filter(|(size, _)| *size < SWARM_MEMBERS_MAX).collect();
        for (_, host) in self.spare_hosts.clone() {
            while let Some(&(size, swarm)) = open.iter().find(|(_, swarm)| self.has_room_for(*swarm, host))
                && let Some(node) = self.take_spare(host)
            {
                self.join(swarm, node);
                open.remove(&(size, swarm));
                if size + 1 < SWARM_MEMBERS_MAX {
                    open.insert((size + 1, swarm));
                }
            }
        }
    }
}
