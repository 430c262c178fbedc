//! Signed updates, for workers and for nodes.

use std::sync::Arc;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use rand::{RngExt, SeedableRng, seq::IteratorRandom};
use swarmpost_base::{HostId, NodeId, Random, SigningKey, SwarmId, WallTime, hpke::SealingKey};
use swarmpost_map::testing::{TestNetwork, node_record};
use swarmpost_map::{
    Handover, Map, Network, NodeRole, OnionKey, Pass, Roster, ShardPlan, Signers, UpdateError, WorkerMap,
};

fn worker_at(test: &TestNetwork, network: &Network) -> WorkerMap {
    let mut worker = WorkerMap::new(test.invite.signers.clone());
    assert_eq!(worker.apply(&network.update_for_worker(0)), Ok(true));
    worker
}

fn rotate(map: &mut Map, node: NodeId, random: &mut Random) {
    map.onion_keys.insert(node, vec![OnionKey { serial: 1, key: SealingKey(random.random()) }]);
}

/// Draws from few values, so that entries often change and then change back.
fn random_edit(map: &mut Map, roster: &mut Roster, random: &mut Random) {
    let node = NodeId(random.random_range(1..20));
    match random.random_range(0..7) {
        0 => rotate(map, node, random),
        1 => drop(map.onion_keys.remove(&node)),
        2 => _ = map.relays.remove(&node),
        3 => map.shards[random.random_range(0..4)].leader = NodeId(random.random_range(1..3)),
        4 => _ = roster.nodes.remove(&node),
        5 => _ = roster.nodes.insert(node, node_record(node, NodeRole::Storage)),
        _ => roster.shards[0].config_index = random.random_range(0..2),
    }
}

#[test]
fn any_version_reaches_any_later_one_through_a_node_that_skipped_versions() {
    let mut random = Random::seed_from_u64(1);
    let mut test = TestNetwork::new(4, 2, 5, 4);
    let mut versions = vec![test.network.clone()];
    let mut guard = Network::blank(test.invite.signers.clone());
    for step in 1..60 {
        versions.push(match step % 25 {
            0 => test.replace_directory(),
            _ => test.change(|map, roster| random_edit(map, roster, &mut random)),
        });
        if step % 7 != 0 {
            continue;
        }
        guard = guard.updated(&test.network.update_for_node(guard.version)).unwrap().unwrap();
        assert_eq!(guard, *test.network);
        for old in &versions[..step] {
            let mut worker = worker_at(&test, old);
            worker.apply(&guard.update_for_worker(worker.version())).unwrap();
            assert_eq!(**worker.map().unwrap(), guard.map);
            assert_eq!(old.updated(&guard.update_for_node(old.version)).unwrap().as_ref(), Some(&guard));
        }
    }
}

#[test]
fn a_network_that_advances_in_place_is_the_signed_one_and_its_news_leaves_nothing_out() {
    let mut random = Random::seed_from_u64(4);
    let mut test = TestNetwork::new(70, 20, 5, 200);
    let (mut held, mut told) = (Arc::new(Network::clone(&test.network)), 0);
    for _ in 0..300 {
        let old = test.network.clone();
        for _ in 0..random.random_range(1..3) {
            test.change(|map, roster| match random.random_range(0..12) {
                0 => drop((map.shards.pop(), roster.shards.pop())),
                1 => roster.shards[random.random_range(0..130)].history += 1,
                2 => roster.set_site(HostId(random.random_range(1..170)), "north"),
                3..6 => {
                    roster.shards[random.random_range(0..130)].target[0] = NodeId(random.random_range(1..99))
                }
                _ => random_edit(map, roster, &mut random),
            });
        }
        let update = test.network.update_for_node(old.version);
        assert_eq!(Network::advance(&mut held, &update, |_| false), Ok(false));
        let mut damaged = update.to_vec();
        damaged[random.random_range(0..update.len())] ^= 1;
        let mut tried = Arc::new(Network::clone(&held));
        let is_taken = Network::advance(&mut tried, &damaged, |_| true) == Ok(true);
        assert_eq!((&held, &tried), (&old, if is_taken { &test.network } else { &old }));

        assert_eq!(Network::advance(&mut held, &update, |_| true), Ok(true));
        assert_eq!(held, test.network);
        let Some(news) = held.news_since(old.version) else { continue };
        told += 1;
        let mut expected = (old.map.clone(), old.roster.clone());
        for place in news.shards.iter().map(|shard| shard.0 as usize) {
            let (before, after) = (&mut expected.1.shards[place], &held.roster.shards[place]);
            assert!(before.members().chain(after.members()).all(|member| news.members.contains(&member)));
            *before = ShardPlan {
                history: if news.is_lasting { after.history } else { before.history },
                ..after.clone()
            };
            expected.0.shards[place] = held.map.shards[place];
        }
        assert_eq!((&expected.0.shards, &expected.1.shards), (&held.map.shards, &held.roster.shards));
        assert!(news.has_other_hops || old.map.onion_keys.keys().eq(held.map.onion_keys.keys()));
        assert!(news.is_lasting || (&expected.1, &old.map.relays) == (&held.roster, &held.map.relays));
    }
    assert!(told > 200, "{told}");
}

#[test]
fn a_worker_older_than_every_remembered_removal_still_catches_up() {
    let mut random = Random::seed_from_u64(2);
    let mut test = TestNetwork::new(4, 1, 5, 4);
    let first = test.network.clone();
    test.change(|map, _| drop(map.onion_keys.remove(&NodeId(1))));
    let mut node = test.network.clone();
    for round in 1..=6 {
        let passing = (round * 1000..(round + 1) * 1000).map(NodeId);
        test.change(|map, _| passing.clone().for_each(|node| rotate(map, node, &mut random)));
        test.change(|map, _| passing.for_each(|node| drop(map.onion_keys.remove(&node))));
        node = Arc::new(node.updated(&test.network.update_for_node(node.version)).unwrap().unwrap());
    }
    let mut worker = worker_at(&test, &first);
    assert_eq!(worker.apply(&node.update_for_worker(worker.version())), Ok(true));
    assert_eq!(**worker.map().unwrap(), test.network.map);
    assert_eq!(first.updated(&node.update_for_node(first.version)).unwrap().as_ref(), Some(&*test.network));
}

#[test]
fn three_days_on_two_thousand_nodes_take_under_thirty_kilobytes() {
    let mut random = Random::seed_from_u64(3);
    let mut test = TestNetwork::new(200, 300, 6, 4096);
    let mut worker = worker_at(&test, &test.network.clone());
    let whole = test.network.update_for_worker(0).len();
    // Three fourteenths of the onion keys rotate. Sixty members are replaced, and five swarms form and take their shards.
    test.change(|map, _| {
        for node in (1..=2000).sample(&mut random, 2000 * 3 / 14) {
            rotate(map, NodeId(node), &mut random);
        }
        for swarm in 0..60 {
            let new = NodeId(3000 + swarm);
            let old = std::mem::replace(&mut map.swarms.get_mut(&SwarmId(swarm)).unwrap()[0], new);
            map.onion_keys.remove(&old);
            rotate(map, new, &mut random);
            map.shards.iter_mut().filter(|place| place.leader == old).for_each(|place| place.leader = new);
        }
        for swarm in 300..305 {
            let members: Vec<_> = (0..6).map(|index| NodeId(swarm * 20 + index)).collect();
            members.iter().for_each(|&member| rotate(map, member, &mut random));
            for shard in (0..4096).sample(&mut random, 13) {
                (map.shards[shard].swarm, map.shards[shard].leader) = (SwarmId(swarm), members[shard % 6]);
            }
            map.swarms.insert(SwarmId(swarm), members);
        }
    });
    let three_days = test.network.update_for_worker(worker.version());
    assert_eq!(worker.apply(&three_days), Ok(true));
    let one_key =
        test.change(|map, _| rotate(map, NodeId(7), &mut random)).update_for_worker(worker.version());
    let for_node = test.network.update_for_node(0).len();
    println!(
        "whole {whole}, three days {}, one key {}, for a node {for_node}",
        three_days.len(),
        one_key.len()
    );
    assert!(three_days.len() < 30_000 && one_key.len() < 300);
}

#[test]
fn a_change_that_only_nodes_see_leaves_the_workers_version_alone() {
    let mut test = TestNetwork::new(4, 1, 5, 4);
    let mut worker = worker_at(&test, &test.network.clone());
    let network = test.change(|_, roster| roster.shards[0].config_index = 9);
    assert_eq!((network.version, network.map.version), (2, 1));
    assert_eq!(worker.apply(&network.update_for_worker(1)), Ok(false));
}

#[test]
fn a_worker_is_told_no_storage_nodes_address_or_identity() {
    let test = TestNetwork::new(4, 1, 5, 4);
    let update = test.network.update_for_worker(0);
    let holds = |part: &[u8]| update.windows(part.len()).any(|window| window == part);
    for (node, record) in &test.network.roster.nodes {
        let is_relay = record.role == NodeRole::Relay;
        assert_eq!((holds(&record.contact.key.0), holds(&[127, 9, 0, node.0 as u8])), (is_relay, is_relay));
    }
}

#[test]
fn an_old_update_changes_nothing_and_a_gap_is_named() {
    let mut test = TestNetwork::new(4, 1, 5, 4);
    let first = test.network.clone();
    let second = test.change(|map, _| map.shards[0].leader = NodeId(2));
    let third = test.change(|map, _| map.shards[0].leader = NodeId(3));
    assert_eq!(worker_at(&test, &second).apply(&first.update_for_worker(0)), Ok(false));
    assert_eq!(worker_at(&test, &first).apply(&third.update_for_worker(2)), Err(UpdateError::Gap));
    assert_eq!(second.updated(&first.update_for_node(0)), Ok(None));
    assert_eq!(first.updated(&third.update_for_node(2)), Err(UpdateError::Gap));
}

#[test]
fn only_a_majority_of_the_trusted_keys_can_sign_or_hand_over() {
    let keys: Vec<_> = (0..6).map(|seed| SigningKey::from_seed([seed; 32])).collect();
    let signers =
        |epoch, keys: &[SigningKey]| Signers { epoch, keys: keys.iter().map(SigningKey::public).collect() };
    let (ours, theirs) = (signers(0, &keys[..3]), signers(1, &keys[3..]));
    let content = TestNetwork::new(4, 1, 5, 4).network;
    let next =
        |handover| Network::blank(ours.clone()).next(content.map.clone(), content.roster.clone(), handover);

    let one = next(None).endorse(&keys[0]).unwrap();
    assert!(next(None).signed(vec![one]).is_none() && next(None).signed(vec![one, one]).is_none());
    assert_eq!(
        WorkerMap::new(ours.clone()).apply(&next(None).update_for_worker(0)),
        Err(UpdateError::Unsigned)
    );
    assert_eq!(WorkerMap::new(ours.clone()).apply(&content.update_for_worker(0)), Err(UpdateError::Unsigned));

    for (count, accepted) in [(1, false), (2, true)] {
        let endorsements =
            keys[..count].iter().filter_map(|key| ours.endorse_handover(key, &theirs)).collect();
        let network = next(Some(Handover { next: theirs.clone(), endorsements }));
        let network = network.signed(keys.iter().filter_map(|key| network.endorse(key)).collect()).unwrap();
        assert_eq!(WorkerMap::new(ours.clone()).apply(&network.update_for_worker(0)).is_ok(), accepted);
        assert_eq!(Network::blank(ours.clone()).updated(&network.update_for_node(0)).is_ok(), accepted);
    }
}

#[test]
fn an_invite_made_after_a_handover_needs_none_of_the_old_keys() {
    let mut test = TestNetwork::new(4, 1, 5, 4);
    let invite = test.replace_directory().invite(test.invite.pass);
    assert_eq!(
        WorkerMap::new(invite.signers).apply(&test.replace_directory().update_for_worker(0)),
        Ok(true)
    );
}

#[test]
fn guards_accept_only_the_listed_passes() {
    let mut test = TestNetwork::new(4, 1, 5, 4);
    assert!(test.network.accepts(&test.invite.pass) && !test.network.accepts(&Pass([0; 16])));
    assert!(!test.change(|_, roster| roster.passes.clear()).accepts(&test.invite.pass));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 600, ..ProptestConfig::default() })]

    #[test]
    fn damaged_bytes_never_yield_a_different_map(at: prop::sample::Index, flip in 1..=255u8, cut: bool) {
        let test = TestNetwork::new(4, 1, 5, 4);
        let damage = |bytes: &[u8]| {
            let (mut bytes, at) = (bytes.to_vec(), at.index(bytes.len()));
            if cut { bytes.truncate(at) } else { bytes[at] ^= flip }
            bytes
        };
        let mut worker = WorkerMap::new(test.invite.signers.clone());
        let applied = worker.apply(&damage(&test.network.update_for_worker(0))) == Ok(true);
        prop_assert_eq!(worker.map().map(|map| &**map), applied.then_some(&test.network.map));

        let blank = Network::blank(test.invite.signers.clone());
        if let Ok(Some(network)) = blank.updated(&damage(&test.network.update_for_node(0))) {
            prop_assert_eq!(&network, &*test.network);
        }
        let worker = worker_at(&test, &test.network);
        prop_assert!(WorkerMap::from_bytes(&damage(&worker.to_bytes())).is_err());
        prop_assert_eq!(WorkerMap::from_bytes(&worker.to_bytes()), Ok(worker));
    }
}

#[test]
fn the_operators_key_is_signed_with_the_rest_and_carried_forward() {
    let mut test = TestNetwork::new(4, 1, 5, 1);
    let (before, key) = (test.network.clone(), SigningKey::from_seed([7; 32]).public());
    test.change(|map, _| map.about.operator = Some(key));
    test.change(|_, roster| roster.shards[0].config_index += 1);
    let mut update = test.network.update_for_node(before.version).to_vec();
    assert_eq!(before.updated(&update).unwrap().unwrap().operator(), Some(key));
    let at = update.windows(32).position(|bytes| bytes == key.0).unwrap();
    update[at..at + 32].copy_from_slice(&before.operator().unwrap().0);
    assert_eq!(before.updated(&update), Err(UpdateError::Unsigned));
}

#[test]
fn holders_of_a_lost_map_follow_the_operators_new_history_and_never_go_back() {
    let mut lost = TestNetwork::new(6, 1, 5, 4);
    let (mut restored, mut restored_again) = (lost.clone(), lost.clone());
    lost.change(|map, _| drop(map.relays.pop_last()));
    let node = lost.replace_directory();
    let mut worker = worker_at(&lost, &node);

    // The restored directory's keys alone are not enough, however high they number.
    for index in 0..5 {
        restored.change(|map, _| map.shards[0].leader = NodeId(1 + index));
    }
    assert_eq!(worker.apply(&restored.network.update_for_worker(0)), Err(UpdateError::Unsigned));

    let first = restored.renew(WallTime(1_000));
    assert_eq!(node.updated(&first.update_for_node(0)).unwrap().as_ref(), Some(&*first));
    let second = restored_again.renew(WallTime(2_000));
    assert_eq!(first.updated(&second.update_for_node(first.version)).unwrap().as_ref(), Some(&*second));
    assert_eq!(worker.apply(&second.update_for_worker(worker.version())), Ok(true));
    assert_eq!(**worker.map().unwrap(), second.map);

    let late = |map: &mut Map, _: &mut Roster| map.about.dns_name = Some("late:1".into());
    restored.network = first.next_at(u64::MAX - 1, first.map.clone(), first.roster.clone(), None).into();
    assert_eq!(worker.apply(&restored.change(late).update_for_worker(0)), Err(UpdateError::Unsigned));
    assert_eq!(worker.apply(&node.update_for_worker(0)), Ok(false));
    let mut newcomer = WorkerMap::invited(&second.invite(lost.invite.pass));
    assert_eq!(newcomer.apply(&node.update_for_worker(0)), Err(UpdateError::Unsigned));
}

#[test]
fn a_map_of_another_network_with_the_same_keys_is_refused() {
    let mut test = TestNetwork::new(6, 1, 5, 1);
    let ours = test.network.clone();
    test.network = Network::blank(test.invite.signers.clone()).into();
    let theirs = test.change(|map, roster| {
        (*map, *roster) = (Map { salt: [8; 32], ..ours.map.clone() }, ours.roster.clone())
    });
    assert_eq!(
        WorkerMap::invited(&test.invite).apply(&theirs.update_for_worker(0)),
        Err(UpdateError::Unsigned)
    );
    let later = test.change(|map, _| drop(map.relays.pop_last()));
    assert_eq!(ours.updated(&later.update_for_node(0)), Err(UpdateError::Unsigned));
}

#[test]
#[should_panic(expected = "retired keys have deceived a worker")]
fn open_k38_retired_directory_keys_deceive_no_worker_who_was_away() {
    let mut test = TestNetwork::new(4, 1, 5, 4);
    let (mut thief, mut away) = (test.clone(), worker_at(&test, &test.network));
    test.replace_directory();
    let mut present = worker_at(&test, &test.network);
    thief.change(|map, _| map.shards[0].leader = NodeId(2));
    let forged = thief.change(|map, _| map.shards[0].leader = NodeId(3)).update_for_worker(0);
    assert_eq!(present.apply(&forged), Err(UpdateError::Unsigned));
    assert!(away.apply(&forged).is_err(), "retired keys have deceived a worker");
}
