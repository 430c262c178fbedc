//! Which members workers are told of while some are being filled.

use super::*;

const SHARDS: u32 = 12;
const SHARD_BYTES: u64 = 2 << 30;

fn full_swarm(storage: u32) -> Bench {
    let mut bench = Bench::new(storage, SHARDS);
    bench.configs.iter_mut().for_each(|config| config.bytes = SHARD_BYTES);
    bench.run(2);
    bench
}

fn listed(bench: &Bench) -> Vec<NodeId> {
    bench.state.network.map.members(ShardId(0)).to_vec()
}

fn fall_behind(bench: &mut Bench, node: NodeId, bytes: u64) {
    bench.catching_up.extend((0..SHARDS).map(|shard| ((node, ShardId(shard)), bytes)));
    bench.run(2);
}

#[test]
fn a_wiped_voter_is_neither_listed_nor_aimed_at_until_its_last_shard_is_whole() {
    let mut bench = full_swarm(5);
    let all = listed(&bench);
    fall_behind(&mut bench, all[4], 100);
    let map = bench.state.network.map.clone();
    assert_eq!(listed(&bench), all[..4]);
    assert!(map.shards.iter().all(|placement| placement.leader != all[4]));

    // Neither its restart nor a new leader of the directory brings it back.
    bench.silent.insert(all[4]);
    bench.fleet = Fleet::new(bench.now, &bench.state.network.roster, SHARDS);
    bench.run(20);
    bench.silent.clear();
    while let Some(mut copy) = bench.catching_up.first_entry() {
        copy.insert(SHARD_BYTES - 1);
        bench.run(1);
        assert_eq!(bench.state.network.map, map);
        bench.catching_up.pop_first();
    }
    bench.run(1);
    assert_eq!(listed(&bench), all);
}

#[test]
fn a_restart_changes_no_map() {
    let mut bench = full_swarm(5);
    let (node, map) = (listed(&bench)[4], bench.state.network.map.clone());
    for bytes in [0, SHARD_BYTES / 10 * 9] {
        fall_behind(&mut bench, node, bytes);
        assert_eq!(bench.state.network.map, map);
    }
}

#[test]
fn a_newcomer_is_listed_only_once_it_has_every_shard() {
    let mut bench = full_swarm(5);
    let (old, new) = (listed(&bench), NodeId(FIRST_STORAGE + 5));
    bench.admit(new.0..new.0 + 1);
    bench.run(30);
    assert_eq!(bench.moving().len(), SHARDS as usize);
    for shard in bench.moving() {
        assert_eq!(listed(&bench), old);
        bench.configs[shard].voters.push(new);
        bench.configs[shard].config_index += 1;
        bench.run(2);
    }
    assert!(listed(&bench).contains(&new));
}

#[test]
fn the_list_never_has_fewer_than_three() {
    let mut bench = full_swarm(5);
    let all = listed(&bench);
    all[3..].iter().for_each(|&node| fall_behind(&mut bench, node, 100));
    assert_eq!(listed(&bench), all[..3]);
    fall_behind(&mut bench, all[2], 100);
    assert_eq!(listed(&bench), all);
}
