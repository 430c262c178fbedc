//! The planner, with hosts in sites.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use rand::seq::{IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use swarmpost_base::{HostId, NodeId, Random};
use swarmpost_directory::planner::{Candidate, Layout, Weight, plan};
use swarmpost_map::SiteId;

#[derive(Default)]
struct Fleet {
    nodes: BTreeMap<NodeId, Candidate>,
    /// Where each host really stands, by its number.
    sites: Vec<u32>,
    names_sites: bool,
    admitted: u32,
    weights: Vec<Weight>,
    layout: Layout,
    copies: usize,
}

impl Fleet {
    fn new(names_sites: bool, hosts: impl IntoIterator<Item = u32>, nodes_each: u32) -> Self {
        let mut fleet = Self { names_sites, ..Self::default() };
        hosts.into_iter().for_each(|site| fleet.add_host(site, nodes_each));
        fleet.weights = vec![Weight { bytes: 1000, ..Weight::default() }; fleet.nodes.len() * 2];
        fleet.step();
        fleet
    }

    fn add_host(&mut self, site: u32, nodes: u32) {
        let host = HostId(self.sites.len() as u32);
        self.sites.push(site);
        for _ in 0..nodes {
            self.admitted += 1;
            let site = self.names_sites.then_some(SiteId(site));
            self.nodes.insert(NodeId(self.admitted), Candidate { host, site, disk_bytes: 1 << 40, up: true });
        }
    }

    /// As release 0.4.0 could leave it: each swarm wholly in one of three sites.
    fn gathered(swarms: u32) -> Self {
        let mut fleet = Self::new(false, (0..swarms * 6).map(|_| 0), 1);
        for (swarm, members) in &fleet.layout.swarms {
            members.iter().for_each(|member| fleet.sites[member.0 as usize - 1] = swarm.0 % 3);
        }
        fleet.name_sites();
        fleet
    }

    fn name_sites(&mut self) {
        self.names_sites = true;
        self.nodes.values_mut().for_each(|node| node.site = Some(SiteId(self.sites[node.host.0 as usize])));
    }

    /// Plans once, and returns how many swarms that changes.
    fn step(&mut self) -> usize {
        let new = plan(&self.layout, &self.nodes, &self.weights);
        let mut placed = BTreeSet::new();
        for members in new.swarms.values() {
            let hosts: BTreeSet<_> = members.iter().map(|member| self.nodes[member].host).collect();
            assert!((5..=7).contains(&members.len()) && hosts.len() == members.len(), "{members:?}");
            assert!(members.iter().all(|member| placed.insert(*member)), "a node is in one swarm");
        }
        let old = std::mem::replace(&mut self.layout, new);
        for (from, to) in old.shards.iter().zip(&self.layout.shards) {
            self.copies +=
                self.layout.swarms[to].iter().filter(|node| !old.swarms[from].contains(node)).count();
        }
        let all: BTreeSet<_> = old.swarms.keys().chain(self.layout.swarms.keys()).collect();
        all.into_iter().filter(|swarm| old.swarms.get(swarm) != self.layout.swarms.get(swarm)).count()
    }

    /// Plans until nothing changes, and returns the number of steps.
    fn settle(&mut self) -> usize {
        (0..1000).find(|_| self.step() == 0).expect("the planner comes to rest")
    }

    /// For each swarm, the most members that it has in one site.
    fn fullest(&self) -> impl Iterator<Item = usize> {
        let site = |member: &NodeId| self.sites[self.nodes[member].host.0 as usize];
        self.layout.swarms.values().filter_map(move |members| {
            members.iter().map(|one| members.iter().filter(|other| site(other) == site(one)).count()).max()
        })
    }

    fn worst(&self) -> usize {
        self.fullest().max().unwrap()
    }

    fn idle(&self) -> usize {
        self.nodes.len() - self.layout.swarms.values().flatten().count()
    }

    fn burn(&mut self, site: u32) -> BTreeMap<NodeId, Candidate> {
        self.nodes.extract_if(.., |_, node| self.sites[node.host.0 as usize] == site).collect()
    }
}

/// Site by site, by turns, and shuffled.
fn orders(hosts: u32, sites: u32) -> [Vec<u32>; 3] {
    let mut shuffled: Vec<_> = (0..hosts).map(|host| host % sites).collect();
    let by_turns = shuffled.clone();
    shuffled.shuffle(&mut Random::seed_from_u64(1));
    [(0..hosts).map(|host| host * sites / hosts).collect(), by_turns, shuffled]
}

#[test]
fn first_swarms_are_spread_in_any_order_of_admission() {
    for (sites, worst) in [(1, 6), (2, 3), (3, 2), (4, 2), (5, 2), (6, 1), (10, 1)] {
        for order in orders(60, sites) {
            let fleet = Fleet::new(true, order, 4);
            assert_eq!((fleet.worst(), fleet.layout.swarms.len(), fleet.idle()), (worst, 40, 0), "{sites}");
        }
    }
}

#[test]
fn a_fleet_that_names_no_sites_is_spread_over_the_order_of_admission() {
    for sites in [3, 4, 5, 6] {
        let [in_blocks, by_turns, shuffled] = orders(60, sites).map(|order| Fleet::new(false, order, 4));
        let crowded = |fleet: &Fleet| fleet.fullest().filter(|most| *most > 2).count();
        println!("{sites} sites: {:?} of 40 crowded", [&in_blocks, &by_turns, &shuffled].map(crowded));
        assert!(in_blocks.worst() <= 2 && by_turns.worst() <= 3, "{sites}");
    }
}

#[test]
fn newcomers_from_one_site_are_mixed_in() {
    for (names_sites, site, worst, idle) in [(true, 0, 2, 22), (true, 3, 2, 0), (false, 3, 3, 0)] {
        let mut fleet = Fleet::new(names_sites, (0..60).map(|host| host / 20), 4);
        (0..12).for_each(|_| fleet.add_host(site, 4));
        fleet.step();
        println!("{names_sites}, {site}: {} swarms, {} copies", fleet.layout.swarms.len(), fleet.copies);
        assert_eq!((fleet.worst(), fleet.idle(), fleet.step()), (worst, idle, 0), "{names_sites}, {site}");
        let newcomers = |members: &Vec<NodeId>| members.iter().filter(|member| member.0 > 240).count();
        assert_eq!(fleet.layout.swarms.values().map(newcomers).max(), Some(2));
    }
}

#[test]
fn newcomers_from_enough_sites_take_their_share_and_nothing_else_moves() {
    let mut fleet = Fleet::new(true, (0..60).map(|host| host / 20), 1);
    (0..6).for_each(|host| fleet.add_host(host / 2, 1));
    assert_eq!((fleet.step(), fleet.copies, fleet.idle()), (1, 10 * 6, 0));

    let mut fleet = Fleet::new(true, (0..2000).map(|host| host / 400), 10);
    (0..100).for_each(|host| fleet.add_host(host / 20, 10));
    fleet.step();
    assert!(fleet.copies <= 13 * 1000 && fleet.idle() == 0, "{}", fleet.copies);
}

#[test]
fn two_sites_hold_three_each_until_the_third_returns() {
    let mut fleet = Fleet::new(true, (0..60).map(|host| host / 20), 4);
    let burnt = fleet.burn(1);
    fleet.step();
    assert_eq!((fleet.worst(), fleet.idle()), (3, 0));
    fleet.settle();
    assert!(fleet.worst() == 3 && fleet.layout.swarms.values().all(|members| members.len() == 6));
    fleet.nodes.extend(burnt);
    fleet.settle();
    assert_eq!((fleet.worst(), fleet.idle()), (2, 0));
}

#[test]
fn an_old_layout_mends_a_few_swarms_at_a_time_and_waits_for_them() {
    let mut fleet = Fleet::gathered(48);
    assert_eq!((fleet.worst(), fleet.step()), (6, 6));
    fleet.weights.iter_mut().take(6).for_each(|weight| weight.is_moving = true);
    assert_eq!(fleet.step(), 0);
    fleet.weights.iter_mut().for_each(|weight| weight.is_moving = false);
    let steps: Vec<_> = (0..100).map(|_| fleet.step()).take_while(|changed| *changed > 0).collect();
    println!("{steps:?}, {} copies", fleet.copies);
    assert!(steps.iter().all(|changed| *changed <= 7), "{steps:?}");
    assert_eq!((fleet.worst(), fleet.idle()), (2, 0));
    assert_eq!(fleet.layout.swarms.len(), 48);
    // Four of each shard's six copies must move.
    assert!(fleet.copies <= fleet.weights.len() * 5, "{}", fleet.copies);
}

#[test]
fn a_sites_first_or_last_host_does_not_shrink_the_fleet() {
    let mut fleet = Fleet::new(true, (0..60).map(|host| host / 30), 4);
    fleet.add_host(2, 4);
    fleet.settle();
    assert_eq!((fleet.layout.swarms.len(), fleet.worst()), (40, 3));

    let mut fleet = Fleet::new(true, (0..60).map(|host| host / 20), 4);
    fleet.nodes.retain(|_, node| node.host.0 <= 40);
    fleet.settle();
    assert_eq!((fleet.layout.swarms.len(), fleet.worst()), (32, 3));
}

#[test]
fn swarms_are_given_up_for_the_sake_of_sites_only_if_the_rest_have_room() {
    for (disk_bytes, expected) in [(1 << 40, (8, true)), (25_000, (10, false))] {
        let mut fleet = Fleet::new(false, (0..60).map(|host| [0, 0, 0, 1, 2][host % 5]), 1);
        fleet.nodes.values_mut().for_each(|node| node.disk_bytes = disk_bytes);
        fleet.name_sites();
        fleet.settle();
        assert_eq!((fleet.layout.swarms.len(), fleet.worst() == 2), expected);
    }
}

#[test]
fn random_growth_and_repair_never_put_three_in_a_site() {
    for seed in 0..300 {
        let mut random = Random::seed_from_u64(seed);
        let sites = random.random_range(3..=8);
        let mut fleet = Fleet::new(true, (0..sites * 4).map(|host| host % sites), random.random_range(1..5));
        let founders = fleet.nodes.len();
        for _ in 0..15 {
            let site = random.random_range(0..sites);
            (0..random.random_range(0..5)).for_each(|_| fleet.add_host(site, random.random_range(1..5)));
            let leaving = random.random_range(0..8);
            for node in fleet.nodes.keys().copied().skip(founders / 2).sample(&mut random, leaving) {
                fleet.nodes.remove(&node);
            }
            fleet.step();
            assert!(fleet.worst() <= 2, "seed {seed}");
            assert!(fleet.settle() <= 1 && fleet.worst() <= 2, "seed {seed}");
        }
    }
}

#[test]
fn any_old_layout_is_mended() {
    for seed in 0..300 {
        let mut random = Random::seed_from_u64(seed);
        let sites = random.random_range(3..=6);
        let mut order: Vec<_> = (0..random.random_range(6..50)).map(|host| host % sites).collect();
        order.shuffle(&mut random);
        let mut fleet = Fleet::new(false, order, random.random_range(1..5));
        fleet.name_sites();
        fleet.settle();
        assert!(fleet.worst() <= 2, "seed {seed}");
    }
}

#[test]
fn twenty_thousand_nodes_lose_a_site() {
    for sites in [3, 8] {
        let mut fleet = Fleet::new(true, (0..2000).map(|host| host * sites / 2000), 10);
        let burnt = fleet.burn(1);
        for change in ["a site is lost", "none", "it returns"] {
            if change == "it returns" {
                assert!(fleet.worst() <= if sites == 3 { 3 } else { 2 });
                fleet.nodes.extend(&burnt);
            }
            let start = Instant::now();
            plan(&fleet.layout, &fleet.nodes, &fleet.weights);
            let took = start.elapsed();
            fleet.step();
            println!("{sites} sites, {change}: {took:?}, {} copies", std::mem::take(&mut fleet.copies));
        }
    }
}

#[test]
fn a_burnt_site_of_the_full_fleet_leaves_no_swarm_too_large_for_the_advised_disks() {
    const GB: u64 = 1_000_000_000;
    for (sites, disk_gb) in [(3, 51), (4, 45), (5, 42), (6, 42), (9, 42)] {
        let mut fleet = Fleet::new(true, (0..180).map(|host| host % sites), 10);
        fleet.nodes.values_mut().for_each(|node| node.disk_bytes = disk_gb * GB);
        let shard_bytes = 8000 * GB / fleet.weights.len() as u64;
        fleet.weights.fill(Weight { bytes: shard_bytes, ..Weight::default() });
        fleet.nodes.retain(|_, node| node.site != Some(SiteId(0)));
        fleet.copies = 0;
        assert!((0..200).any(|_| fleet.step() == 0));
        let mut held = BTreeMap::<_, u64>::new();
        fleet.layout.shards.iter().for_each(|swarm| *held.entry(swarm).or_default() += shard_bytes);
        let (fullest, copied) = (held.values().max().unwrap() / GB, fleet.copies as u64 * shard_bytes / GB);
        println!("{sites} sites: {} swarms, {fullest} GB at most, {copied} GB copied", held.len());
        assert!(fullest * 5 / 4 <= disk_gb);
    }
}
