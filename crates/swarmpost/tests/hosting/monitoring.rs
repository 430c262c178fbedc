//! The shipped Prometheus files, under a real Prometheus. Debian's package `prometheus` has both programs.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use swarmpost_base::NodeId;
use swarmpost_directory::admin::{AdminError, Request};
use swarmpost_local::Operator;
use swarmpost_map::NodeRole;
use swarmpost_node::files;

use crate::PROGRAM;
use crate::fleet::{Fleet, eventually, get};
use crate::operating::expect;
use crate::outages::Running;

const DEPLOY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");
const ALERT_WITHIN: Duration = Duration::from_mins(2);

pub struct Monitor {
    folder: PathBuf,
    address: SocketAddr,
    _process: Running,
}

impl Monitor {
    pub async fn start(fleet: &Fleet) -> Self {
        let (folder, address) = (fleet.folder.path().join("monitor"), fleet.spare_address(0));
        fleet.expect(&format!("network monitor-key {}", folder.display()), 0, "");
        let mut command = Command::new(PROGRAM);
        command.args(["network", "monitor", "--listen", &address.to_string(), "--dir"]).arg(&folder);
        let monitor =
            Self { folder, address, _process: Running(command.stdout(Stdio::null()).spawn().unwrap()) };
        eventually("it has a status", || monitor.metrics().contains("status_known 1")).await;
        monitor
    }

    pub fn metrics(&self) -> String {
        get(self.address, "/metrics").unwrap_or_default()
    }
}

/// Kills the nodes of these roles, and waits for a critical alert that names the swarm.
async fn expect_alert_without(roles: &[NodeRole]) {
    let mut fleet = Fleet::start().await;
    let (monitor, address) = (Monitor::start(&fleet).await, fleet.spare_address(1));
    let settings = fs::read_to_string(Path::new(DEPLOY).join("prometheus.yml")).unwrap();
    let settings = settings.replace("127.0.0.1:7402", &monitor.address.to_string());
    fs::write(monitor.folder.join("prometheus.yml"), settings).unwrap();
    fs::copy(Path::new(DEPLOY).join("alerts.yml"), monitor.folder.join("alerts.yml")).unwrap();
    let mut command = Command::new("prometheus");
    command.args(["--config.file=prometheus.yml", "--storage.tsdb.path=data", "--log.level=error"]);
    command.arg(format!("--web.listen-address={address}")).current_dir(&monitor.folder);
    let _prometheus = Running(command.spawn().expect("Prometheus is installed"));
    let query = |text: &str| get(address, &format!("/api/v1/query?query={text}")).unwrap_or_default();

    let nodes = fleet.network.operator.genesis.nodes.len();
    let all_are_up = || query("sum(up)").contains(&format!(",\"{}\"]", nodes + 1));
    eventually("the monitor and every node on the roster are scraped", all_are_up).await;
    assert!(!query("ALERTS").contains("critical"));

    let victims: Vec<NodeId> = roles.iter().flat_map(|&role| fleet.network.nodes_with(role)).collect();
    victims.into_iter().for_each(|node| fleet.network.node(node).kill().unwrap());
    let start = Instant::now();
    let firing = "ALERTS%7Balertstate=%22firing%22,severity=%22critical%22,swarm=%22swarm1%22%7D";
    while !query(firing).contains("SwarmpostSwarmOut") {
        assert!(start.elapsed() < ALERT_WITHIN, "{}\n{}", query("ALERTS"), monitor.metrics());
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    println!("without {roles:?}, the alert fired after {:?}", start.elapsed());
    if !roles.contains(&NodeRole::Directory) {
        expect("network status", &monitor.folder, 6, "Failing");
        fleet.expect("check --timeout 5s", 6, "swarm1");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_critical_alert_names_the_swarm_when_it_or_every_relay_is_dead_and_with_the_directory_dead_too() {
    use NodeRole::{Directory, Relay, Storage};
    // Together, since each mostly waits for Prometheus.
    let cases: [&[_]; 3] = [&[Storage], &[Relay], &[Directory, Storage]];
    let runtime = tokio::runtime::Handle::current();
    std::thread::scope(|scope| {
        for roles in cases {
            scope.spawn(|| runtime.block_on(expect_alert_without(roles)));
        }
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_monitor_reports_a_network_that_is_behind_what_its_folder_has_seen() {
    let fleet = Fleet::start().await;
    let monitor = Monitor::start(&fleet).await;
    let salt = data_encoding::HEXLOWER.encode(&fleet.network.operator.genesis.salt);
    // The monitor may be writing the same file.
    eventually("it reports a restore", || {
        fs::write(monitor.folder.join("version-seen"), format!("{salt} 100000\n")).unwrap();
        monitor.metrics().contains("network_degraded{kind=\"restored\"} 1")
    })
    .await;
}

#[test]
fn the_shipped_rules_pass_their_own_tests() {
    let mut command = Command::new("promtool");
    let output = command.args(["test", "rules", "alerts.test.yml"]).current_dir(DEPLOY).output();
    let output = output.expect("promtool is installed");
    assert!(output.status.success(), "{output:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_monitors_key_can_look_and_do_nothing_else_until_it_is_replaced() {
    let fleet = Fleet::start().await;
    let monitor = Monitor::start(&fleet).await;
    expect("node list", &monitor.folder, 0, "ready");
    expect("network invite", &monitor.folder, 2, "operator.key");
    let key = files::read_key(&monitor.folder.join("monitor.key")).unwrap();
    let mut thief = Operator::new(key, fleet.network.operator.genesis.clone());
    for request in
        [Request::Decide(Vec::new()), Request::Merge(Vec::new()), Request::DeclareLost(fleet.storage())]
    {
        assert!(
            matches!(thief.ask(&request).await, Err(AdminError::Refused(why)) if why.contains("operator"))
        );
    }
    fleet.expect(&format!("network monitor-key {}", monitor.folder.with_extension("new").display()), 0, "");
    expect("node list", &monitor.folder, 3, "operator's key");
}
