//! Evictions while the directory is short of a node.

use swarmpost_directory::admin::Request;
use swarmpost_map::NodeRole;

use crate::*;

/// The directory's nodes, with the leader first.
fn directory<const N: usize>() -> (World, [NodeId; N]) {
    let mut world = World::new(1, Layout { directory: N, storage: 6, ..Layout::default() });
    let (leader, mut nodes) = (world.status().leader, world.nodes(NodeRole::Directory));
    nodes.sort_by_key(|node| *node != leader);
    (world, nodes.try_into().unwrap())
}

fn knows(world: &World, node: NodeId, other: NodeId) -> bool {
    world.network_at(node).expect("it runs").roster.nodes.contains_key(&other)
}

#[test]
fn no_eviction_leaves_too_few_running_nodes_to_sign() {
    let (mut world, [leader, _, absent]) = directory();
    let member = world.nodes(NodeRole::Storage)[0];
    world.kill(absent);
    for _ in 0..2 {
        for nodes in [vec![leader], vec![leader, member]] {
            let refusal = world.admin(world.eviction(&nodes)).unwrap_err();
            assert!(refusal.contains(&format!("start {absent}")), "{refusal}");
        }
        world.insist(Request::DeclareLost(vec![absent]));
    }
    world.admin(world.eviction(&[member])).unwrap();
    world.admin(world.eviction(&[absent])).unwrap();
}

#[test]
fn an_eviction_is_done_only_once_every_running_node_has_taken_it_up() {
    let (mut world, [leader, .., absent]) = directory::<5>();
    let (member, slow) = (world.nodes(NodeRole::Storage)[0], world.nodes(NodeRole::Relay)[0]);
    world.kill(absent);
    world.all_nodes().into_iter().for_each(|node| world.delay(node, slow, Duration::from_millis(500)));
    world.admin(world.eviction(&[leader, member])).unwrap();
    for node in [world.nodes(NodeRole::Relay), world.nodes(NodeRole::Storage)]
        .concat()
        .into_iter()
        .filter(|node| *node != member)
    {
        assert!(!knows(&world, node, leader) && !knows(&world, node, member), "{node} has the old map");
    }
    world.heal();
}

#[test]
fn a_leader_that_evicts_itself_publishes_that_before_it_leaves() {
    let (mut world, [leader, _, crashes]) = directory();
    let relay = world.nodes(NodeRole::Relay)[0];
    world.order(world.eviction(&[leader]));
    world.wait_for("its exit", seconds(5), |world| !world.is_running(leader));
    world.power_cut(crashes);
    world.run(seconds(5));
    assert!(!knows(&world, relay, leader));
    world.heal();
}
