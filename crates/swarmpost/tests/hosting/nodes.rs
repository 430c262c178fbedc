use std::collections::VecDeque;
use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::process::Command;

use rustix::process::{Pid, Resource, Rlimit, getrlimit, setrlimit};
use swarmpost_map::NodeRole;

use crate::PROGRAM;
use crate::fleet::{Fleet, eventually, id, letter, person, save};
use crate::monitoring::Monitor;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_is_healthy_at_once_and_ready_only_when_it_can_serve() {
    let mut fleet = Fleet::create("info");
    let member = fleet.network.nodes_with(NodeRole::Storage)[0];
    fleet.network.node(member).start().unwrap();
    let port = fleet.network.node(member).config().metrics.unwrap();
    eventually("the private port opens", || TcpStream::connect(port).is_ok()).await;
    assert!(fleet.page(member, "/healthz").starts_with("HTTP/1.1 200"));
    assert!(fleet.page(member, "/readyz").starts_with("HTTP/1.1 503"));
    assert!(fleet.page(member, "/other").starts_with("HTTP/1.1 404"));
    fleet.network.up().await.unwrap();
    assert!(fleet.page(member, "/readyz").starts_with("HTTP/1.1 200"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_metric_in_the_alerts_and_the_dashboard_exists_and_every_alert_has_a_runbook() {
    let mut fleet = Fleet::start().await;
    let monitor = Monitor::start(&fleet).await;
    let mut pages = monitor.metrics();
    for role in [NodeRole::Directory, NodeRole::Relay, NodeRole::Storage] {
        for node in fleet.network.nodes_with(role) {
            pages += &fleet.page(node, "/metrics");
        }
    }
    let alerts = include_str!("../../../../deploy/alerts.yml");
    let queries = [alerts, include_str!("../../../../deploy/dashboard.json")].concat();
    let words = queries.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
    for metric in words.filter(|word| word.starts_with("swarmpost_")) {
        assert!(
            pages.lines().any(|line| line.split(['{', ' ']).next() == Some(metric)),
            "no node has {metric}"
        );
    }
    for alert in alerts.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")) {
        assert!(
            include_str!("../../../../docs/operator/runbooks.md").contains(&format!("\n## {alert}\n")),
            "{alert}"
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn mail_flows_and_a_new_worker_starts_while_the_whole_directory_is_down() {
    let (mut fleet, bob) = (Fleet::start().await, person(2));
    for node in fleet.network.nodes_with(NodeRole::Directory) {
        fleet.network.node(node).kill().unwrap();
    }
    save(&fleet.client(&person(1)), &letter(&bob, 1)).await;
    for node in [NodeRole::Relay, NodeRole::Storage].map(|role| fleet.network.nodes_with(role)).concat() {
        fleet.network.node(node).stop().unwrap();
        fleet.network.node(node).start().unwrap();
    }
    save(&fleet.client(&person(1)), &letter(&bob, 2)).await;
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    assert_eq!(fleet.reader(&bob).fetch().await, [id(1), id(2)]);
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn ten_thousand_abandoned_connections_cost_a_node_with_few_file_handles_nothing_lasting() {
    const HANDLES_MAX: usize = 256;
    let (mut fleet, bob) = (Fleet::create("info"), person(2));
    // Every relay is under test, so every onion crosses two that are.
    let mut targets = fleet.network.nodes_with(NodeRole::Relay);
    targets.push(fleet.network.nodes_with(NodeRole::Storage)[0]);
    for &node in &targets {
        let mut limited = Command::new("sh");
        limited.args(["-c", &format!("ulimit -n {HANDLES_MAX} && exec \"$0\" \"$@\""), PROGRAM]);
        fleet.network.node(node).start_by(limited).unwrap();
    }
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
    fleet.network.up().await.unwrap();
    save(&fleet.client(&person(1)), &letter(&bob, 0)).await;

    let mut floods = Vec::new();
    for (number, node) in (1..).zip(targets) {
        let node = fleet.network.node(node);
        let (address, process) = (node.config().address, node.process().unwrap().unwrap());
        let before = handles_and_pages(process);
        // More stay open at a time than the node has handles: silent, stuck in a TLS record, or talking nonsense.
        let mut open = VecDeque::new();
        for count in 0..10_000 {
            let mut stream = TcpStream::connect(address).unwrap();
            stream
                .write_all([&b""[..], b"\x16\x03\x01\x10\x00\x01", b"GET / HTTP/1.1\r\n\r\n"][count % 3])
                .ok();
            open.push_back(stream);
            if open.len() > HANDLES_MAX * 2 {
                open.pop_front();
            }
        }
        save(&fleet.client(&person(1)), &letter(&bob, number)).await;
        assert!(handles_and_pages(process).0 < HANDLES_MAX);
        floods.push((process, before, open));
    }
    // The last connections are still open on this side, so the nodes must give up on them.
    for &(process, (handles, pages), _) in &floods {
        eventually("handles come back down", || handles_and_pages(process).0 <= handles + 4).await;
        assert!(handles_and_pages(process).1 < pages + 2048, "memory stays up from {pages} pages");
    }
    fleet.network.up().await.unwrap();
}

fn handles_and_pages(process: Pid) -> (usize, usize) {
    let folder = format!("/proc/{}", process.as_raw_nonzero());
    let memory = fs::read_to_string(format!("{folder}/statm")).unwrap();
    (
        fs::read_dir(format!("{folder}/fd")).unwrap().count(),
        memory.split(' ').nth(1).unwrap().parse().unwrap(),
    )
}
