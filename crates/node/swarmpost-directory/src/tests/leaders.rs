//! When a swarm has one leader, and when many.

use super::*;

/// How many members lead in each swarm.
fn leaders(bench: &Bench) -> Vec<usize> {
    let map = &bench.state.network.map;
    let of = |swarm| map.shards.iter().filter(move |it| it.swarm == swarm).map(|it| it.leader);
    map.swarms.keys().map(|&swarm| BTreeSet::from_iter(of(swarm)).len()).collect()
}

/// Each of the first shard's six members gets a sixth.
fn load(bench: &mut Bench, per_second: u64, seconds: u32) {
    for _ in 0..seconds {
        bench.configs[0].requests_total += per_second / 6;
        bench.run(1);
    }
}

#[test]
fn a_quiet_swarm_has_one_leader_until_it_is_busy_and_a_middling_load_changes_nothing() {
    let mut bench = Bench::new(18, 36);
    assert_eq!(leaders(&bench), [6, 6, 6]);
    load(&mut bench, 120, 120);
    assert_eq!(leaders(&bench), [6, 1, 1]);
    load(&mut bench, 30, 60);
    assert_eq!(leaders(&bench), [1, 1, 1]);
    let version = bench.state.network.version;
    load(&mut bench, 120, 300);
    assert_eq!(bench.state.network.version, version);
    load(&mut bench, 3000, 1);
    assert_eq!(leaders(&bench), [6, 1, 1]);
}

#[test]
fn an_overloaded_leader_is_relieved_at_once_and_for_ten_minutes() {
    let mut bench = Bench::new(18, 36);
    bench.run(20);
    bench.fleet.overloaded_at.insert(bench.state.network.map.shards[0].leader, bench.now);
    for (seconds, expected) in [(1, 6), (590, 6), (10, 1)] {
        bench.run(seconds);
        assert_eq!(leaders(&bench), [expected, 1, 1]);
    }
}

#[test]
fn neither_a_restart_of_the_leader_nor_a_new_directory_leader_changes_the_map() {
    let mut bench = Bench::new(18, 36);
    bench.run(20);
    let shards = bench.state.network.map.shards.clone();
    bench.silent.insert(shards[0].leader);
    bench.run(30);
    bench.silent.clear();
    bench.fleet = Fleet::new(bench.now, &bench.state.network.roster, 36);
    bench.run(30);
    assert_eq!((leaders(&bench), &bench.state.network.map.shards), (vec![1; 3], &shards));
}

#[test]
fn few_swarms_many_shards_and_long_copies_keep_leaders_spread() {
    for (storage, shards) in [(18, 108), (12, 24)] {
        let mut bench = Bench::new(storage, shards);
        bench.run(60);
        assert_eq!(leaders(&bench), vec![6; storage as usize / 6]);
    }

    let mut bench = Bench::new(18, 36);
    bench.configs.iter_mut().for_each(|config| config.bytes = 2 << 30);
    bench.run(60);
    assert_eq!(leaders(&bench), [1, 1, 1]);
    let follower =
        *bench.configs[0].voters.iter().find(|it| **it != bench.state.network.map.shards[0].leader).unwrap();
    let mut wiped = bench.fleet.report(follower).unwrap().clone();
    wiped.shards.iter_mut().for_each(|copy| (copy.health, copy.bytes) = (CopyHealth::CatchingUp, 0));
    bench.fleet.hear(Now::new(bench.now, WallTime(0)), follower, wiped);
    bench.decide(None).unwrap();
    assert_eq!(leaders(&bench), [6, 1, 1]);
}
