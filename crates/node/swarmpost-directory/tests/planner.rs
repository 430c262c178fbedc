//! The planner alone.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use rand::{RngExt, SeedableRng, seq::IteratorRandom};
use swarmpost_base::{HostId, NodeId, Random, SwarmId};
use swarmpost_directory::planner::{Candidate, Layout, Weight, plan};

struct Fleet {
    nodes: BTreeMap<NodeId, Candidate>,
    admitted: u32,
    weights: Vec<Weight>,
    layout: Layout,
    /// Whether shards differ so much that swarms need unequal counts of them.
    is_skewed: bool,
}

impl Fleet {
    fn new(nodes: u32, hosts: u32, shards: usize) -> Self {
        let weights = vec![Weight { bytes: 1000, ..Weight::default() }; shards];
        let mut fleet = Self {
            nodes: BTreeMap::new(),
            admitted: 0,
            weights,
            layout: Layout::default(),
            is_skewed: false,
        };
        (0..nodes).for_each(|node| fleet.join(node % hosts));
        fleet.replan();
        fleet
    }

    fn join(&mut self, host: u32) {
        self.admitted += 1;
        self.nodes.insert(
            NodeId(self.admitted),
            Candidate { host: HostId(host), site: None, disk_bytes: 1 << 40, up: true },
        );
    }

    /// Plans, checks what must always hold, and returns the number of shard copies that the change takes.
    fn replan(&mut self) -> usize {
        let new = plan(&self.layout, &self.nodes, &self.weights);
        let mut placed = BTreeSet::new();
        for members in new.swarms.values() {
            let hosts: BTreeSet<_> = members.iter().map(|member| self.nodes[member].host).collect();
            assert!((5..=7).contains(&members.len()) && hosts.len() == members.len(), "{members:?}");
            assert!(members.iter().all(|member| placed.insert(*member)), "a node is in one swarm");
        }
        assert_eq!(new.shards.len(), self.weights.len());
        let old = std::mem::replace(&mut self.layout, new);
        let mean = self.weights.len() as f64 / self.layout.swarms.len() as f64;
        assert!(
            self.is_skewed || *self.counts().values().max().unwrap() as f64 <= (mean * 1.25).max(mean.ceil())
        );
        let holders = old.shards.iter().map(|swarm| &old.swarms[swarm]);
        let targets = self.layout.shards.iter().map(|swarm| &self.layout.swarms[swarm]);
        holders.zip(targets).map(|(old, new)| new.iter().filter(|node| !old.contains(node)).count()).sum()
    }

    fn counts(&self) -> BTreeMap<SwarmId, usize> {
        let mut counts = BTreeMap::new();
        self.layout.shards.iter().for_each(|&swarm| *counts.entry(swarm).or_default() += 1);
        counts
    }

    /// Fills the shards with `share` of 14 days of `scenarios/fleet.toml`, with at most `mailbox_bytes_max` in a mailbox.
    fn fill_skewed(&mut self, seed: u64, share: f64, mailbox_bytes_max: f64) {
        let (mut random, ranks) =
            (Random::seed_from_u64(seed), (1..=60_000).map(|rank| f64::from(rank).powf(-0.6)));
        let scale = share * 8e12 / ranks.clone().sum::<f64>();
        self.weights.fill(Weight::default());
        for weight in ranks {
            let shard = random.random_range(0..self.weights.len());
            self.weights[shard].bytes += (weight * scale).min(mailbox_bytes_max) as u64;
        }
        self.is_skewed = true;
    }

    /// Plans until nothing changes, and returns the copies that took.
    fn settle(&mut self) -> usize {
        let copies = Vec::from_iter((0..500).map(|_| self.replan()).take_while(|copies| *copies > 0));
        assert!(copies.len() < 500, "it never comes to rest");
        copies.into_iter().sum()
    }

    fn fullest_over_mean(&self) -> f64 {
        let mut bytes = BTreeMap::<_, u64>::new();
        self.layout
            .shards
            .iter()
            .zip(&self.weights)
            .for_each(|(swarm, it)| *bytes.entry(swarm).or_default() += it.bytes);
        *bytes.values().max().unwrap() as f64 * self.layout.swarms.len() as f64
            / bytes.values().sum::<u64>() as f64
    }

    fn sizes(&self) -> Vec<usize> {
        self.layout.swarms.values().map(Vec::len).collect()
    }

    fn remove_member_of(&mut self, swarm: u32) {
        self.nodes.remove(&self.layout.swarms[&SwarmId(swarm)][0]);
    }
}

#[test]
fn first_swarms_are_near_six_and_use_every_node_that_can_be_used() {
    for (nodes, hosts, sizes) in [
        (5, 5, vec![5]),
        (9, 9, vec![7]),
        (10, 10, vec![5, 5]),
        (14, 14, vec![7, 7]),
        (18, 9, vec![6, 6, 6]),
        (30, 5, vec![5; 6]),
        (1800, 180, vec![6; 300]),
    ] {
        assert_eq!(Fleet::new(nodes, hosts, 4096).sizes(), sizes, "{nodes} nodes on {hosts} hosts");
    }
}

#[test]
fn with_fewer_than_five_hosts_nothing_changes() {
    let mut fleet = Fleet::new(5, 5, 12);
    fleet.remove_member_of(1);
    fleet.join(1);
    assert_eq!(plan(&fleet.layout, &fleet.nodes, &fleet.weights), fleet.layout);
    assert_eq!(plan(&Layout::default(), &fleet.nodes, &fleet.weights), Layout::default());
}

#[test]
fn a_node_that_is_away_moves_nothing() {
    let mut fleet = Fleet::new(30, 30, 60);
    fleet.nodes.values_mut().step_by(3).for_each(|node| node.up = false);
    assert_eq!(fleet.replan(), 0);
}

#[test]
fn a_departure_costs_nothing_then_one_share_then_a_swarm() {
    let mut fleet = Fleet::new(12, 12, 24);
    fleet.remove_member_of(1);
    assert_eq!((fleet.replan(), fleet.sizes()), (0, vec![5, 6]));
    fleet.remove_member_of(1);
    assert_eq!((fleet.replan(), fleet.sizes()), (12, vec![5, 5]));
    fleet.remove_member_of(1);
    assert_eq!((fleet.replan(), fleet.sizes()), (12 * 2 + 12 * 5, vec![7]));
}

#[test]
fn a_new_swarm_takes_its_share_and_trades_four_members_for_older_ones() {
    let mut fleet = Fleet::new(60, 60, 120);
    (100..106).for_each(|host| fleet.join(host));
    assert_eq!((fleet.replan(), fleet.sizes()), (10 * 6 + 4 * 10, vec![6; 11]));
}

#[test]
fn neighbours_leave_a_hot_shard_and_return_when_it_cools() {
    let mut fleet = Fleet::new(60, 60, 120);
    let home = fleet.layout.shards[0];
    fleet.weights.iter_mut().for_each(|weight| weight.requests_per_second = 10.0);
    for (load, count) in [(400.0, 12), (5000.0, 1), (400.0, 1), (10.0, 12)] {
        fleet.weights[0].requests_per_second = load;
        fleet.replan();
        assert_eq!((fleet.layout.shards[0], fleet.counts()[&home]), (home, count), "at {load} a second");
        assert_eq!(fleet.replan(), 0);
    }
}

#[test]
fn a_swarm_with_far_more_bytes_gives_some_away_and_then_rests() {
    let mut fleet = Fleet::new(24, 24, 48);
    for (weight, swarm) in fleet.weights.iter_mut().zip(&fleet.layout.shards) {
        weight.bytes = if *swarm == SwarmId(1) { 3_000_000_000 } else { 2_000_000_000 };
    }
    assert_eq!([fleet.replan(), fleet.replan(), fleet.counts()[&SwarmId(1)]], [6, 0, 11]);
}

#[test]
fn on_the_fleets_skew_no_swarm_has_a_quarter_more_than_the_mean() {
    for (seed, shards) in (0..6).zip([960, 960, 3600].into_iter().cycle()) {
        let (mut fleet, mut copies) = (Fleet::new(1800, 180, shards), 0);
        for day in 1..=14 {
            // Twice the usual quota, and short messages.
            fleet.fill_skewed(seed, f64::from(day) / 14.0, 10e9);
            copies += fleet.settle();
        }
        let full = fleet.fullest_over_mean();
        (0..180).for_each(|node| fleet.join(200 + node % 18));
        let growth = fleet.settle();
        let grown = fleet.fullest_over_mean();
        println!(
            "{shards} shards: {full:.3} after {copies} copies, and {grown:.3} after {growth} for a tenth more nodes"
        );
        assert!(full <= 1.25 && grown <= 1.25 && fleet.counts().len() == 330);
        assert!(copies < 6 * shards / 8 && growth < 6 * shards / 4);
    }
}

#[test]
fn random_churn_keeps_every_rule_and_always_comes_to_rest() {
    for seed in 0..300 {
        let mut random = Random::seed_from_u64(seed);
        let hosts = random.random_range(5..30);
        let mut fleet = Fleet::new(random.random_range(hosts..100), hosts, random.random_range(1..200));
        for _ in 0..20 {
            for _ in 0..random.random_range(0..8) {
                fleet.join(random.random_range(0..hosts));
            }
            // The first five, on five hosts, stay.
            let leaving = random.random_range(0..10);
            for node in fleet.nodes.keys().copied().skip(5).sample(&mut random, leaving) {
                fleet.nodes.remove(&node);
            }
            fleet.replan();
            assert_eq!(plan(&fleet.layout, &fleet.nodes, &fleet.weights), fleet.layout, "seed {seed}");
        }
    }
}

#[test]
fn twenty_thousand_nodes_are_planned_with_few_copies() {
    let start = Instant::now();
    let mut fleet = Fleet::new(20_000, 2_000, 40_000);
    println!("first layout: {:?}", start.elapsed());
    let mut timed = |name: &str, change: &dyn Fn(&mut Fleet)| {
        change(&mut fleet);
        let start = Instant::now();
        plan(&fleet.layout, &fleet.nodes, &fleet.weights);
        let (took, copies) = (start.elapsed(), fleet.replan());
        println!("{name}: {took:?}, {copies} copies");
        copies
    };
    assert_eq!(timed("no change", &|_| {}), 0);
    // A member holds 12 or 13 shards, so no change here need cost more than that for each node.
    // Four of six newcomers also displace a member each.
    assert!(
        timed("1,000 join", &|fleet| (0..1000).for_each(|node| fleet.join(5000 + node % 100)))
            <= 13 * 1000 * 10 / 6
    );
    assert!(timed("3,000 leave", &|fleet| fleet.nodes.retain(|_, node| node.host.0 >= 300)) <= 13 * 3000);
}
