//! Repair on disks that are nearly as full as the sizing guide allows.

use super::*;

const GB: u64 = 1_000_000_000;
const NODES_PER_HOST: u32 = 5;

impl Bench {
    pub(super) fn bytes_on_host_of(&self, node: NodeId) -> u64 {
        let nodes = &self.state.network.roster.nodes;
        let copies = |config: &ShardReport| {
            config.voters.iter().filter(|it| nodes[it].host == nodes[&node].host).count()
        };
        self.configs.iter().map(|config| config.bytes * copies(config) as u64).sum()
    }
}

/// Sites of four storage hosts, each with five nodes of 27 GB on one disk.
fn fleet(sites: u32, disk_gb_per_node: u64) -> Bench {
    let others = (1..FIRST_STORAGE)
        .map(|number| card(number, if number <= 3 { NodeRole::Directory } else { NodeRole::Relay }));
    let storage = (0..sites * 4 * NODES_PER_HOST).map(|number| {
        let host = number / NODES_PER_HOST;
        let (host, site) = (format!("store-{host}"), Some(format!("s{}", host % sites)));
        NodeCard { host, site, ..card(FIRST_STORAGE + number, NodeRole::Storage) }
    });
    let mut bench = Bench::with_cards(others.chain(storage).collect(), sites * 11);
    let swarms = bench.state.ledger.layout.swarms.len() as u64;
    bench.configs.iter_mut().for_each(|config| config.bytes = 27 * GB * swarms / u64::from(sites * 11));
    bench.host_disk_bytes = Some(disk_gb_per_node * GB * u64::from(NODES_PER_HOST));
    bench.run(3);
    bench
}

/// Burns a site and lets every move end. Returns the bytes copied, and the fewest copies that a shard is left with.
fn burn(bench: &mut Bench) -> (u64, usize) {
    let roster = bench.state.network.roster.clone();
    let storage = Vec::from_iter(roster.with_role(NodeRole::Storage).map(|(node, _)| node));
    let burnt = storage.iter().filter(|node| roster.site(**node) == roster.site(storage[0]));
    bench.silent.extend(burnt);
    bench.run(20);
    bench.decide(Some(Request::DeclareLost(bench.silent.iter().copied().collect()))).unwrap();
    let mut copied = 0;
    for _ in 0..12 {
        bench.run(6);
        // A new member is one of the shard's holders from the moment that it begins to copy.
        for _ in 0..3 {
            for (plan, config) in bench.state.network.roster.shards.iter().zip(&mut bench.configs) {
                let new =
                    Vec::from_iter(plan.target.iter().copied().filter(|it| !config.voters.contains(it)));
                config.config_index += u64::from(config.learners != new);
                config.learners = new;
            }
            bench.run(6);
        }
        // At the worst, every copy has been made before any old one is deleted.
        let mut coming = BTreeMap::<_, u64>::new();
        for (plan, config) in bench.state.network.roster.shards.iter().zip(&bench.configs) {
            for node in plan.target.iter().filter(|node| !config.voters.contains(node)) {
                let sum = coming.entry(roster.nodes[node].host).or_default();
                (*sum, copied) = (*sum + config.bytes, copied + config.bytes);
                assert!(
                    Some(*sum + bench.bytes_on_host_of(*node)) <= bench.host_disk_bytes,
                    "a disk overflows"
                );
            }
        }
        bench.finish_moves();
        bench.configs.iter_mut().for_each(|config| config.learners.clear());
    }
    let left =
        |config: &ShardReport| config.voters.iter().filter(|node| !bench.silent.contains(node)).count();
    (copied, bench.configs.iter().map(left).min().unwrap())
}

#[test]
fn a_burnt_site_is_repaired_within_the_advised_disks() {
    for (sites, disk_gb) in [(3, 51), (4, 45), (5, 42)] {
        let (copied, least) = burn(&mut fleet(sites, disk_gb));
        println!("{sites} sites: {} GB copied", copied / GB);
        assert!(least >= 5, "{least} copies with {sites} sites");
    }
}

#[test]
fn on_disks_that_are_too_small_a_repair_waits_and_fills_none() {
    for (sites, disk_gb) in [(3, 31), (3, 36), (4, 31), (5, 31), (5, 33)] {
        assert!(burn(&mut fleet(sites, disk_gb)).0 > 0);
    }
}

#[test]
fn the_planner_counts_a_shared_disk_once() {
    let bench = fleet(3, 51);
    let candidates = bench.state.draft(WallTime(0)).candidates(&bench.fleet);
    assert!(candidates.values().all(|node| node.disk_bytes == 51 * GB));
}
