//! One swarm grows to two, and something fails part way.

use swarmpost_base::SwarmId;

use super::*;
use crate::planner::Layout;

fn growing() -> Bench {
    let mut bench = Bench::new(6, 48);
    bench.admit(16..22);
    while bench.moving().is_empty() {
        bench.run(1);
    }
    assert_eq!(bench.state.ledger.layout.swarms.len(), 2);
    bench
}

#[test]
fn a_layout_that_is_lost_in_mid_growth_keeps_each_swarms_members() {
    let (mut bench, mut looks) = (growing(), 0);
    let planned = bench.state.ledger.layout.swarms.clone();
    while !bench.moving().is_empty() {
        let nearest = Layout::nearest(&bench.state.network, 0);
        assert!(nearest.swarms.iter().all(|(swarm, members)| *members == planned[swarm]), "{nearest:?}");
        bench.finish_moves();
        bench.run(1);
        looks += 1;
    }
    assert!(looks > 3);
}

#[test]
fn the_map_follows_shards_that_have_moved_without_an_absent_member() {
    let mut bench = growing();
    let swarms = bench.state.ledger.layout.swarms.clone();
    let (old, new) = (&swarms[&SwarmId(1)], &swarms[&SwarmId(2)]);
    bench.silent = [old[0], new[5]].into();
    bench.run(30);
    for _ in 0..30 {
        bench.finish_moves();
        bench.run(1);
    }
    let map = &bench.state.network.map;
    assert_eq!(Vec::from_iter(map.shards.iter().map(|shard| shard.swarm)), bench.state.ledger.layout.shards);
    assert_eq!(map.swarms[&SwarmId(1)], *old);

    bench.silent.clear();
    for _ in 0..30 {
        bench.finish_moves();
        bench.run(1);
    }
    assert_eq!(bench.state.network.map.swarms, swarms);
}
