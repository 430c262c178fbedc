//! What a node leaves on its disk if it crashes.

use swarmpost_map::NodeRole;

use crate::fleet::Fleet;

#[tokio::test(flavor = "multi_thread")]
async fn a_guard_may_dump_no_core_however_it_was_started() {
    let mut fleet = Fleet::start().await;
    for relay in fleet.network.nodes_with(NodeRole::Relay) {
        let process = fleet.network.node(relay).process().unwrap().unwrap().as_raw_nonzero();
        let limits = std::fs::read_to_string(format!("/proc/{process}/limits")).unwrap();
        let core = limits.lines().find_map(|line| line.strip_prefix("Max core file size")).unwrap();
        assert_eq!(Vec::from_iter(core.split_whitespace()), ["0", "0", "bytes"]);
    }
}
