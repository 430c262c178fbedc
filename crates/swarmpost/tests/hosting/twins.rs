//! Two processes with one key, and nodes that move.

use std::fs;

use swarmpost_base::NodeId;
use swarmpost_directory::admin::Status;
use swarmpost_local::LocalNode;
use swarmpost_map::NodeRole;
use tempfile::TempDir;

use crate::PROGRAM;
use crate::fleet::{Fleet, eventually, get, id, letter, person, save};
use crate::operating::{copy, edit_settings, expect};

/// A copy of a node's folder, as if on another machine.
pub struct Twin {
    pub node: LocalNode,
    _memory: TempDir,
}

impl Twin {
    pub fn start(fleet: &mut Fleet, of: NodeId) -> Self {
        let config = fleet.network.node(of).config().clone();
        let (folder, memory) =
            (config.folder.with_extension("copy"), tempfile::tempdir_in("/dev/shm").unwrap());
        fleet.network.node(of).pause().unwrap();
        copy(&config.folder, &folder);
        fleet.network.node(of).resume().unwrap();
        for (old, place) in [(config.address, 0), (config.metrics.unwrap(), 1)] {
            edit_settings(
                &folder,
                &old.to_string(),
                &fleet.spare_address(2 * of.0 as u16 + place).to_string(),
            );
        }
        edit_settings(&folder, "# runtime =", &format!("runtime = {:?} #", memory.path().join("runtime")));
        let mut node = LocalNode::open(&folder, PROGRAM.as_ref()).unwrap();
        node.start().unwrap();
        Self { node, _memory: memory }
    }
}

impl Drop for Twin {
    fn drop(&mut self) {
        self.node.kill().ok();
    }
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_second_process_of_any_role_is_named_and_told_why_and_mail_flows() {
    let (mut fleet, bob) = (Fleet::start().await, person(2));
    let mut copied = vec![fleet.network.operator.status().await.unwrap().leader];
    copied.extend([NodeRole::Relay, NodeRole::Storage].map(|role| fleet.network.nodes_with(role)[0]));
    let twins: Vec<_> = copied.iter().map(|&node| Twin::start(&mut fleet, node)).collect();
    let sender = fleet.client(&person(1));
    for number in 0..20 {
        save(&sender, &letter(&bob, number)).await;
    }
    assert_eq!(fleet.await_finding("clone", &copied), "degraded");
    for Twin { node, .. } in &twins {
        let is_told =
            || fs::read_to_string(node.log_file()).unwrap().contains("another process has this node's key");
        eventually("it is told why", is_told).await;
        let readiness = || get(node.config().metrics.unwrap(), "/readyz").unwrap();
        eventually("it waits", || readiness().starts_with("HTTP/1.1 503")).await;
    }
    assert_eq!(fleet.reader(&bob).fetch().await, (0..20).map(id).collect::<Vec<_>>());
    drop(twins);
    fleet.await_no_finding("clone");
    fleet.network.up().await.unwrap();
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_moved_node_is_named_until_its_card_is_admitted_and_then_wins_over_its_old_self() {
    let (mut fleet, bob) = (Fleet::start().await, person(2));
    save(&fleet.client(&person(1)), &letter(&bob, 1)).await;
    let members = fleet.storage();
    fleet.network.node(members[0]).stop().unwrap();
    let moved = Twin::start(&mut fleet, members[0]);
    assert_eq!(fleet.await_finding("undiallable", &members[..1]), "degraded");

    let card = fleet.folder.path().join("card");
    let said = expect("config check", &moved.node.config().folder, 0, "");
    fs::write(&card, said.lines().next().unwrap()).unwrap();
    fleet.expect(&format!("network admit {}", card.display()), 0, "");
    fleet.expect(&format!("node ready --wait 60s {}", members[0]), 0, "Ready");

    let old_address = fleet.network.node(members[0]).config().address;
    fleet.network.node(members[0]).start().unwrap();
    fleet.await_finding("clone", &members[..1]);
    fleet.expect("network status", 6, &format!("set up for {old_address}"));
    members[1..3].iter().for_each(|&node| fleet.network.node(node).stop().unwrap());
    save(&fleet.client(&person(1)), &letter(&bob, 2)).await;
    assert_eq!(fleet.reader(&bob).fetch().await, [id(1), id(2)]);
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_runtime_folder_left_behind_by_a_move_vouches_for_nothing() {
    let (mut fleet, bob) = (Fleet::start().await, person(2));
    let members = fleet.storage();
    fleet.network.node(members[0]).kill().unwrap();
    let moved = Twin::start(&mut fleet, members[0]);
    let is_back = |status: &Status| status.ready && status.shards.iter().all(|shard| shard.spare_voters == 2);
    fleet.await_finding("undiallable", &members[..1]);
    fleet.network.wait_until(is_back).await.unwrap();
    members[3..].iter().for_each(|&node| fleet.network.node(node).kill().unwrap());
    save(&fleet.client(&person(1)), &letter(&bob, 1)).await;

    // All three copies of the letter go down, and the three disks that lack it come up.
    drop(moved);
    members[1..3].iter().for_each(|&node| fleet.network.node(node).kill().unwrap());
    [0, 3, 4].into_iter().for_each(|place| fleet.network.node(members[place]).start().unwrap());
    fleet.network.wait_until(|status| status.node(members[0]).unwrap().up).await.unwrap();
    fleet.expect("check --timeout 10s", 6, "swarm1");
    fleet.network.up().await.unwrap();
    assert_eq!(fleet.reader(&bob).fetch().await, [id(1)]);
}
