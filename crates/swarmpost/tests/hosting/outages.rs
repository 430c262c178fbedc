//! What the operator can still see and do while parts of a network are out.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpStream;
use std::process::{Child, Command, Stdio};

use swarmpost_map::{Duty, NodeRole};

use crate::PROGRAM;
use crate::fleet::{Fleet, eventually, letter, person, save};

/// A process that ends with the test.
pub struct Running(pub Child);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn after_a_power_cut_the_status_names_the_dead_though_the_directory_has_no_leader() {
    let (mut fleet, bob) = (Fleet::start().await, person(2));
    let roles = [NodeRole::Directory, NodeRole::Relay, NodeRole::Storage];
    let nodes = roles.map(|role| fleet.network.nodes_with(role)).concat();
    let dead = [nodes[0], fleet.storage()[0]];
    nodes.iter().for_each(|&node| fleet.network.node(node).pause().unwrap());
    nodes.iter().for_each(|&node| fleet.network.node(node).switch_off().unwrap());
    for &node in nodes.iter().filter(|node| !dead.contains(node) && **node != nodes[1]) {
        fs::remove_file(fleet.network.node(node).log_file()).unwrap();
        fleet.network.node(node).start().unwrap();
    }
    // With two of its three nodes, the directory would soon go on by itself.
    fleet.await_finding("leaderless", &nodes[..2]);
    assert_eq!(fleet.await_finding("waiting", &dead[1..]), "failing");
    let list = fleet.expect("node list", 0, "");
    let silent =
        list.lines().filter(|line| line.contains("silent")).map(|line| line.split(' ').next().unwrap());
    assert_eq!(silent.collect::<Vec<_>>(), [nodes[0], nodes[1], dead[1]].map(|node| node.to_string()));
    let log = fleet.network.node(fleet.storage()[1]).log_file();
    assert!(!fs::read_to_string(&log).unwrap().contains("in service"));

    fleet.network.node(nodes[1]).start().unwrap();
    fleet.expect(&format!("node declare-lost --timeout 60s {} {}", dead[0], dead[1]), 0, "Declared lost");
    save(&fleet.client(&person(1)), &letter(&bob, 1)).await;
    eventually("it says so", || fs::read_to_string(&log).unwrap().contains("in service")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restart_waits_for_its_own_nodes_alone_and_fails_on_a_mistake() {
    let mut fleet = Fleet::start().await;
    let members = fleet.storage();
    members[..2].iter().for_each(|&node| fleet.network.node(node).stop().unwrap());
    fleet.expect("node ok-to-stop --wait 60s --host no-such-rack", 2, "no host");
    fleet.expect(&format!("node ready --wait 1s {}", members[1]), 6, "not reporting");
    fleet.network.node(members[1]).start().unwrap();
    fleet.expect(&format!("node ready --wait 60s --host host-{}", members[1].0), 0, "Ready");
    fleet.expect(&format!("node ok-to-stop {}", members[2]), 0, "may be stopped");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_last_relay_of_a_duty_may_not_stop_and_without_it_the_status_and_check_fail() {
    let mut fleet = Fleet::create("info");
    let status = fleet.network.up().await.unwrap();
    for duty in Duty::ALL {
        let relays = status.nodes.iter().filter(|node| node.duty == Some(duty)).map(|node| node.node);
        let [first, last] = relays.collect::<Vec<_>>()[..] else { panic!("each duty has two relays") };
        fleet.expect(&format!("node ok-to-stop {first}"), 0, "may be stopped");
        fleet.network.node(first).kill().unwrap();
        fleet.expect(&format!("node ok-to-stop {last}"), 6, &format!("no host relaying as a {duty}"));
        fleet.network.node(last).kill().unwrap();
        assert_eq!(fleet.await_finding("relays", &["no"]), "failing");
        fleet.expect("check --timeout 5s", 6, "swarm1");
        fleet.network.up().await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn relays_whose_logs_nobody_reads_drop_lines_and_carry_mail() {
    let (mut fleet, bob) = (Fleet::create("trace"), person(2));
    let relays = fleet.network.nodes_with(NodeRole::Relay);
    let mut unread = Vec::new();
    for &relay in &relays {
        let mut command = Command::new(PROGRAM);
        command.args(["node", "run", "--dir"]).arg(fleet.folder_of(relay)).stderr(Stdio::piped());
        unread.push(Running(command.spawn().unwrap()));
        eventually("it runs", || fleet.network.node(relay).process().unwrap().is_some()).await;
    }
    fleet.network.up().await.unwrap();
    for &relay in &relays {
        // Each connection that says nothing earns a line.
        let address = fleet.network.node(relay).config().address;
        eventually("lines are dropped", || {
            (0..500).for_each(|_| drop(TcpStream::connect(address).unwrap()));
            fleet.metric(relay, "log_lines_dropped_total") > 0
        })
        .await;
    }
    save(&fleet.client(&person(1)), &letter(&bob, 1)).await;
    let mut lines = BufReader::new(unread[0].0.stderr.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("log lines were dropped")));
}
