//! The status, while guards are not at the addresses that workers dial.

use std::net::{SocketAddr, TcpListener};

use serde_json::Value;

use crate::Site;

impl Site {
    /// Restarts the relays with `duty` with an address for workers, and admits their new cards.
    fn misdirect(&mut self, duty: &str, public: SocketAddr) {
        for node in self.json("node list").iter().filter(|node| node["duty"] == duty) {
            let number = node["node"].as_u64().unwrap() as usize;
            let path = self.path(&format!("h{number}/node.toml"));
            let settings = std::fs::read_to_string(&path).unwrap();
            self.node(number).stop().unwrap();
            std::fs::write(path, format!("public_address = \"{public}\"\n{settings}")).unwrap();
            self.node(number).start().unwrap();
            self.ok(&format!("network admit {}", self.ok(&format!("config check --dir h{number}"))));
        }
    }

    /// The verdicts of the findings on guards, once the network has settled.
    fn guard_findings(&self) -> Vec<Value> {
        let ran = self.run("--json network status --wait 90s");
        let status: Value = serde_json::from_str(&ran.out).expect(&ran.errors);
        let all = status["findings"].as_array().unwrap().iter();
        all.filter(|it| it["kind"] == "guards_unreached").map(|it| it["verdict"].clone()).collect()
    }
}

#[test]
fn the_status_is_not_healthy_while_no_guard_of_a_duty_answers_workers() {
    let mut site = Site::up(5);
    assert!(site.guard_findings().is_empty());
    let deaf = TcpListener::bind((site.first_address.ip(), 0)).unwrap();
    site.misdirect("send", deaf.local_addr().unwrap());
    assert_eq!(site.guard_findings(), ["failing"]);

    // A node answers there, but it is no guard. With no answer at all, this machine may be at fault.
    site.misdirect("read", site.address(10, 0));
    assert_eq!(site.guard_findings(), ["degraded", "degraded"]);
}
