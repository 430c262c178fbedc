//! The operator's commands, against real node processes.

mod operator {
    mod breakage;
    mod chores;
    mod exclusions;
    mod facts;
    mod guards;
    mod mistakes;
    mod moving;
    mod restores;
    mod sign_outs;
}

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use serde_json::Value;
use swarmpost_base::SigningKey;
use swarmpost_directory::admin::{AdminError, Request};
use swarmpost_link::{Dialer, GuardEvent};
use swarmpost_local::{LocalNode, Operator};
use swarmpost_map::{Duty, Invite};
use swarmpost_wire::link::{Hello, LinkId, Notice};
use tempfile::TempDir;

const PROGRAM: &str = env!("CARGO_BIN_EXE_swarmpost");

/// A network set up by hand, as the operator's guide describes. Node `n` has the folder and the host `hN`.
struct Site {
    nodes: Vec<LocalNode>,
    folder: TempDir,
    first_address: SocketAddr,
}

struct Ran {
    code: i32,
    out: String,
    errors: String,
}

impl Site {
    fn empty() -> Self {
        let ip = Ipv4Addr::new(127, rand::random_range(128..255), rand::random(), rand::random_range(1..255));
        let ip = if cfg!(target_os = "linux") { ip } else { Ipv4Addr::LOCALHOST };
        let first_address = (ip, rand::random_range(20_000..28_000)).into();
        Self { nodes: Vec::new(), folder: tempfile::tempdir().unwrap(), first_address }
    }

    /// The directory is n1 to n3, the relays are n4 to n9, and storage follows.
    fn up(storage: usize) -> Self {
        let mut site = Self::empty();
        let cards = [site.add("directory", 3), site.add("relay", 6), site.add("storage", storage)].concat();
        std::fs::write(site.path("cards"), cards).unwrap();
        site.ok("network init cards --expect-nodes 12");
        site.start_from(1);
        site.settle();
        site
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn run(&self, words: &str) -> Ran {
        let output =
            Command::new(PROGRAM).args(words.split_whitespace()).current_dir(&self.folder).output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        Ran { code: output.status.code().unwrap(), out: text(output.stdout), errors: text(output.stderr) }
    }

    #[track_caller]
    fn ok(&self, words: &str) -> String {
        let Ran { code, out, errors } = self.run(words);
        assert_eq!(code, 0, "{words}: {out}{errors}");
        out
    }

    #[track_caller]
    fn fails(&self, words: &str, expected: i32, naming: &str) {
        let Ran { code, out, errors } = self.run(words);
        assert!(
            code == expected && format!("{out}{errors}").contains(naming),
            "{words}: exit {code}: {out}{errors}"
        );
    }

    #[track_caller]
    fn json(&self, words: &str) -> Vec<Value> {
        self.ok(&format!("--json {words}")).lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    /// Repeats a command until its output has `wanted`.
    #[track_caller]
    fn until(&self, words: &str, wanted: &str) {
        let start = Instant::now();
        while let Ran { out, errors, .. } = self.run(words)
            && !format!("{out}{errors}").contains(wanted)
        {
            assert!(
                start.elapsed() < Duration::from_secs(60),
                "{words} never said {wanted:?}: {out}{errors}"
            );
            std::thread::sleep(Duration::from_millis(200));
        }
    }

    #[track_caller]
    fn settle(&self) {
        // A nearly full disk under the tests is a finding, but not this network's fault.
        let Ran { out, errors, .. } = self.run("--json network status --wait 90s");
        let status: Value = serde_json::from_str(&out).expect(&errors);
        assert!(status["ready"] == true && status["settled"] == true, "{status}");
    }

    /// Runs `node init` for more nodes, and returns their cards.
    fn add(&mut self, role: &str, count: usize) -> String {
        let mut cards = String::new();
        for _ in 0..count {
            let number = self.nodes.len() + 1;
            let address = SocketAddr::new(self.first_address.ip(), self.first_address.port() + number as u16);
            cards += &self
                .ok(&format!("node init --dir h{number} --role {role} --host h{number} --address {address}"));
            self.nodes.push(LocalNode::open(&self.path(&format!("h{number}")), Path::new(PROGRAM)).unwrap());
        }
        cards
    }

    fn start_from(&mut self, first: usize) {
        for number in first..=self.nodes.len() {
            std::fs::copy(self.path("network.toml"), self.path(&format!("h{number}/network.toml"))).unwrap();
            self.node(number).start().unwrap();
        }
    }

    fn copy_operator_to(&self, folder: &str) {
        std::fs::create_dir(self.path(folder)).unwrap();
        for file in ["operator.key", "network.toml"] {
            std::fs::copy(self.path(file), self.path(folder).join(file)).unwrap();
        }
    }

    /// Takes n1's data away as a backup.
    fn back_up_directory(&mut self) {
        self.node(1).stop().unwrap();
        std::fs::rename(self.path("h1/data"), self.path("backup")).unwrap();
        self.node(1).start().unwrap();
    }

    /// Restarts the directory with no data but that backup.
    fn restore_directory(&mut self) {
        for node in 1..=3 {
            self.node(node).switch_off().unwrap();
            std::fs::remove_dir_all(self.path(&format!("h{node}/data"))).unwrap();
        }
        std::fs::rename(self.path("backup"), self.path("h1/data")).unwrap();
        (1..=3).for_each(|node| self.node(node).start().unwrap());
    }

    fn node(&mut self, number: usize) -> &mut LocalNode {
        &mut self.nodes[number - 1]
    }

    #[track_caller]
    fn wait_for_exit(&mut self, number: usize) {
        let start = Instant::now();
        while self.node(number).process().unwrap().is_some() {
            assert!(start.elapsed() < Duration::from_secs(30), "n{number} is still running");
            std::thread::sleep(Duration::from_millis(100));
        }
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        for node in &mut self.nodes {
            node.switch_off().ok();
        }
    }
}

fn block_on<T>(work: impl Future<Output = T>) -> T {
    tokio::runtime::Runtime::new().unwrap().block_on(work)
}

/// Whether the invite's first relay lets its holder in.
fn is_let_in(invite: &str) -> bool {
    let Invite { relays, pass, .. } = invite.parse().unwrap();
    block_on(async {
        let (sender, mut events) = tokio::sync::mpsc::channel(8);
        let _link = Dialer::default().dial(
            LinkId(0),
            relays[0].contact,
            Hello { pass, duty: Duty::Read, map_version: Some(0), is_returning: false },
            sender,
        );
        loop {
            match events.recv().await.unwrap().1 {
                GuardEvent::Notice(Notice::Welcome { .. }) => return true,
                GuardEvent::Notice(Notice::BadPass) => return false,
                GuardEvent::Up { .. } | GuardEvent::Notice(Notice::Started { .. } | Notice::AllClear(_)) => {}
                other => panic!("{other:?}"),
            }
        }
    })
}

#[test]
fn bad_input_to_network_init_is_named_and_writes_nothing() {
    let mut site = Site::empty();
    let cards = site.add("directory", 3);
    std::fs::write(site.path("cut"), &cards[..cards.len() - 9]).unwrap();
    site.fails("network init cut", 2, "card 3: the card is damaged");
    site.fails("network init h1 h2", 2, "3 to 7 directory nodes");
    site.fails("network init h1 h2 h3 missing", 2, "missing");
    site.fails("network init h1 h2 h3 --retention 0s", 2, "retention");
    site.fails("network status", 2, "does not hold a network");
    assert!(!site.path("operator.key").exists());

    site.ok(&format!("network init {}", cards.to_uppercase()));
    let key = std::fs::read(site.path("operator.key")).unwrap();
    site.fails("network init h1 h2 h3", 2, "already holds a network");
    assert_eq!(std::fs::read(site.path("operator.key")).unwrap(), key);
    site.fails("network status --timeout 1s", 5, "not answering");
}

#[test]
fn node_init_does_not_pass_over_the_network_file_that_it_is_given() {
    let mut site = Site::empty();
    site.add("directory", 3);
    site.ok("network init h1 h2 h3");
    site.ok("network init h1 h2 h3 --dir other");
    std::fs::create_dir(site.path("new")).unwrap();
    std::fs::copy(site.path("network.toml"), site.path("new/network.toml")).unwrap();
    let init = "node init --dir new --role storage --address 127.0.0.1:9 --network";
    site.fails(&format!("{init} other/network.toml"), 2, "another network");
    assert!(!site.path("new/node.key").exists());
    site.ok(&format!("{init} network.toml"));
}

#[test]
fn network_init_says_what_the_smallest_network_still_needs() {
    let mut site = Site::empty();
    let init = |site: &Site, folder: &str, cards: &str| {
        let Ran { code, errors, .. } = site.run(&format!("network init --dir {folder} {cards}"));
        assert_eq!(code, 0, "{errors}");
        errors
    };
    let mut cards = site.add("directory", 3);
    let said = init(&site, "bare", &cards);
    assert!(said.contains("storage nodes on 5 hosts; 0 so far"), "{said}");
    assert!(said.contains("relay nodes on 6 hosts; 0 so far"), "{said}");

    cards += &(site.add("relay", 6) + &site.add("storage", 4));
    cards += &site.ok("node init --dir twin --role storage --host h10 --address 127.0.0.1:9");
    let said = init(&site, "short", &cards);
    assert!(said.contains("storage nodes on 5 hosts; 4 so far") && !said.contains("relay"), "{said}");

    cards += &site.add("storage", 1);
    assert_eq!(init(&site, "whole", &cards), "");
}

#[test]
fn a_retirement_waits_for_a_replacement_that_is_slow_to_start() {
    let mut site = Site::with_workers();
    let cards = site.add("directory", 1) + &site.add("storage", 1);
    site.ok(&format!("network admit {cards}"));
    site.fails("node retire n10", 3, "Not working yet: n16");

    let words = "node retire n1 n10 --no-wait --timeout 90s".split(' ');
    let mut retire = Command::new(PROGRAM).args(words).current_dir(&site.folder).spawn().unwrap();
    for replacement in [16, 15] {
        std::thread::sleep(Duration::from_secs(3));
        assert_eq!(retire.try_wait().unwrap(), None, "it did not wait for n{replacement}");
        site.start_from(replacement);
    }
    assert!(retire.wait().unwrap().success());
}

#[test]
fn a_network_starts_from_its_directory_and_takes_only_admitted_nodes() {
    let mut site = Site::empty();
    site.add("directory", 3);
    site.ok("network init h1 h2 h3");
    site.add("relay", 6);
    site.add("storage", 5);
    site.start_from(1);
    site.until("network status", "waiting for storage nodes on 5 hosts; 0 so far");
    site.fails("network invite", 6, "no relay");

    let stranger = SigningKey::from_seed([9; 32]);
    let mut stranger = Operator::new(stranger, Operator::open(site.folder.path()).unwrap().genesis);
    for request in [Request::Status, Request::Network { from_version: 0 }, Request::Decide(Vec::new())] {
        let answer = block_on(stranger.ask(&request));
        assert!(matches!(answer, Err(AdminError::Refused(why)) if why.contains("operator's key")));
    }

    let admit = "network admit h4 h5 h6 h7 h8 h9 h10 h11 h12 h13 h14";
    let mut admitted = site.json(admit);
    for line in &mut admitted {
        assert_eq!(std::mem::replace(&mut line["change"], "unchanged".into()), "new");
    }
    assert_eq!(site.json(admit), admitted, "admitting again changes nothing");
    site.settle();
    assert_eq!(site.json("check")[0]["passed"], 1);

    site.ok("node init --dir mixed --role storage --host h4 --address 127.0.0.1:9");
    site.fails("network admit mixed", 3, "relay host for good");
    assert_eq!(site.json("node list").len(), 14);
    assert_eq!(site.json("network set --replace-after 5m")[0]["replace_after_seconds"], 300);
    site.fails("network set --retention 14m", 3, "--yes");
    assert_eq!(site.json("network set")[0]["retention_seconds"], 14 * 86_400);
    assert_eq!(site.json("network set --retention 15d")[0]["retention_seconds"], 15 * 86_400);
    assert_eq!(site.json("network set --retention 14d --yes")[0]["retention_seconds"], 14 * 86_400);
    site.fails("network set --mailbox-bytes 0", 3, "above zero");

    site.node(10).stop().unwrap();
    let settings = std::fs::read_to_string(site.path("h10/node.toml")).unwrap();
    std::fs::write(site.path("h10/node.toml"), settings.replace("\"storage\"", "\"relay\"")).unwrap();
    site.fails("config check --dir h10", 2, "n10 is a storage node for good");
    site.fails("node run --dir h10", 2, "n10 is a storage node for good");
    std::fs::remove_dir_all(site.path("h10/data")).unwrap();
    site.fails("config check --dir h10", 2, "n10 is a storage node for good");
    assert!(!site.path("h10/data").exists());
    // With no map left in the folder, only the network can tell.
    std::fs::remove_file(site.path("h10/keys/map")).unwrap();
    site.fails("node run --dir h10", 1, "n10 is a storage node for good");
}

#[test]
fn a_revoked_pass_shuts_out_its_invite_and_no_other() {
    let site = Site::up(5);
    let first = site.ok("network invite");
    let second = site.ok("network pass rotate");
    site.fails("network pass revoke 2", 3, "rotate it first");
    let eventually = |invite: &str, wanted| (0..100).any(|_| is_let_in(invite) == wanted);
    assert!(eventually(&second, true) && is_let_in(&first));
    site.ok("network pass revoke 1");
    assert!(eventually(&first, false) && is_let_in(&second));
    assert_eq!(site.ok("network pass list"), "pass 2 (in new invites)\n");
    assert_eq!(site.ok("network invite"), second);
}

#[test]
fn a_fleet_grows_and_shrinks_and_retired_nodes_switch_themselves_off() {
    let mut site = Site::up(5);
    site.fails("node retire n10", 3, "admit a replacement first");
    let cards = site.add("storage", 7) + &site.add("relay", 1);
    site.ok(&format!("network admit {cards}"));
    site.start_from(15);
    site.until("network status", "in 2 swarms");
    site.settle();
    assert!(site.json("swarm list").iter().all(|swarm| swarm["shards"] == 12));
    assert_eq!(site.json("check")[0]["passed"], 2);

    let said = site.ok("node retire n6 n10 n11 n12 n13 --host h14");
    assert_eq!(said.matches("may be switched off").count(), 6);
    [6, 10, 11, 12, 13, 14].into_iter().for_each(|node| site.wait_for_exit(node));
    site.fails("node show n10", 2, "no node n10");
    let listed = site.json("node list").len();
    assert!(site.run("network admit h10").errors.contains("has been retired"));
    assert_eq!((site.ok("network admit h10"), site.json("node list").len()), (String::new(), listed));
    assert_eq!(site.json("check")[0]["passed"], 1);
}

#[test]
fn status_and_ok_to_stop_follow_a_swarm_down_and_back() {
    let mut site = Site::up(5);
    site.ok("node ok-to-stop n10 n11");
    site.fails("node ok-to-stop n10 n11 n12", 6, "without a majority");
    site.fails("node ok-to-stop n1 n2", 6, "directory");
    site.ok("node ok-to-stop n4 n5");
    site.fails("node ok-to-stop n4 n7", 6, "relay");
    site.fails("network accept-loss swarm1 --yes", 3, "no loss to accept");

    [4, 10, 11].into_iter().for_each(|node| site.node(node).kill().unwrap());
    site.until("network status", "no member to spare: swarm1");
    site.until("node ok-to-stop n12", "do not stop n12");
    assert!(site.ok("check").contains("relays that let no worker in: n4"));

    site.node(12).kill().unwrap();
    site.until(
        "network status",
        "swarm1 refuses mail for 24 of 24 shards: no copy reported by n10, n11, n12",
    );
    site.fails("check --timeout 5s", 6, "swarm1: send");
    site.fails("network accept-loss swarm1 --yes", 3, "no loss to accept: it waits for n10, n11, n12");

    [4, 10, 11, 12].into_iter().for_each(|node| site.node(node).start().unwrap());
    site.settle();
    assert!(site.ok("swarm show 1").contains("2 to spare"));
}

#[test]
fn status_is_right_at_once_after_a_crash_and_after_a_stall() {
    let mut site = Site::up(5);
    // Nodes that have had no news for a while are the slowest to report.
    std::thread::sleep(Duration::from_secs(4));
    site.node(10).kill().unwrap();
    let said = site.run("network status").out;
    assert!(said.contains("away: n10") && !said.contains("Failing") && !said.contains("swarm1"), "{said}");
    site.fails("network accept-loss swarm1 --yes", 3, "no loss to accept");

    [11, 12].into_iter().for_each(|node| site.node(node).pause().unwrap());
    site.fails("network status", 6, "swarm1 refuses mail for 24 of 24 shards");
}

#[test]
fn a_swarm_that_lost_power_and_one_node_serves_once_that_node_is_declared_lost() {
    let mut site = Site::up(5);
    site.ok("check");
    (10..=14).for_each(|node| site.node(node).switch_off().unwrap());
    (11..=14).for_each(|node| site.node(node).start().unwrap());
    site.until("network status", "refuses mail for 24 of 24 shards");
    site.ok("node declare-lost n10");
    site.until("check", "1 of 1 swarm");
    site.until("network status", "lost and not yet replaced: n10");

    site.add("storage", 1);
    site.ok("network admit h15");
    site.start_from(15);
    site.ok("node retire n10");
    assert_eq!(site.json("node show n15")[0]["shards"], 24);
}

#[test]
fn a_swarm_past_two_bad_disks_serves_again_only_when_the_operator_accepts_the_loss() {
    let mut site = Site::up(5);
    site.ok("check");
    (10..=12).for_each(|node| site.node(node).switch_off().unwrap());
    site.add("storage", 3);
    site.ok("network admit h15 h16 h17");
    site.until("node declare-lost n10 n11 n12", "Declared lost");
    site.start_from(15);
    site.until("network accept-loss swarm1", "in 24 shards");
    site.fails("check --timeout 5s", 6, "swarm1: send");
    site.ok("network accept-loss swarm1 --yes");
    site.until("check", "1 of 1 swarm");
}

#[test]
fn a_loss_is_accepted_though_a_middle_is_silent_too() {
    let mut site = Site::up(5);
    let is_middle = |node: &usize| site.json(&format!("node show n{node}"))[0]["duty"] == "middle";
    let middle = (4..=9).find(is_middle).unwrap();
    [middle, 10, 11, 12].into_iter().for_each(|node| site.node(node).kill().unwrap());
    site.add("storage", 3);
    site.ok("network admit h15 h16 h17");
    site.until(&format!("node declare-lost n{middle} n10 n11 n12"), "Declared lost");
    site.start_from(15);
    site.until("network accept-loss swarm1", "in 24 shards");
    site.fails("network accept-loss swarm1", 3, "add --yes");
    site.ok("network accept-loss swarm1 --yes");
    site.until("check", "1 of 1 swarm");
}

#[test]
fn every_directory_node_is_replaced_and_the_network_file_keeps_up() {
    let mut site = Site::up(5);
    site.node(1).switch_off().unwrap();
    for old in 1..=3 {
        site.add("directory", 1);
        let new = site.nodes.len();
        site.ok(&format!("network admit h{new}"));
        site.start_from(new);
        site.until(&format!("node show n{new}"), "signs maps");
        site.ok(&format!("node retire n{old}"));
        site.wait_for_exit(old);
    }
    site.add("relay", 1);
    site.ok("network admit h18");
    site.start_from(18);
    site.settle();
    site.ok("check");
}

#[test]
fn a_directory_that_lost_every_disk_comes_back_from_one_old_backup() {
    let mut site = Site::up(5);
    site.fails("network accept-loss directory --yes", 3, "no loss to accept");
    site.back_up_directory();
    site.add("storage", 1);
    site.ok("network admit h15");
    site.start_from(15);
    site.until("node show n15", "holds 24");

    site.restore_directory();
    site.ok("check");
    site.fails("network accept-loss directory", 3, "add --yes");
    site.ok("network accept-loss directory --yes");
    site.ok("node retire n10");
    assert_eq!(site.json("node show n15")[0]["shards"], 24);
}

#[test]
fn a_replaced_key_stays_shut_out_even_by_a_directory_restored_from_before() {
    let mut site = Site::up(5);
    let first = site.ok("network invite");
    site.copy_operator_to("old");
    site.back_up_directory();

    let second = site.ok("network replace-key");
    site.fails("network pass rotate --dir old", 3, "only the operator's key");
    site.fails("network replace-key --dir old", 3, "only the operator's key");
    assert!((0..100).any(|_| is_let_in(&second)) && is_let_in(&first));
    assert_eq!(site.ok("network invite"), second);
    // Only the operator may make a call this large.
    site.ok(&format!("network admit{}", " h10".repeat(100)));

    // As if the command had died before it moved the new key into place.
    std::fs::copy(site.path("operator.key"), site.path("operator.key.new")).unwrap();
    std::fs::copy(site.path("old/operator.key"), site.path("operator.key")).unwrap();
    site.copy_operator_to("pending");
    std::fs::copy(site.path("operator.key.new"), site.path("pending/operator.key")).unwrap();
    let third = site.ok("network replace-key");
    assert!((0..100).any(|_| is_let_in(&third)) && is_let_in(&second));
    assert_eq!(site.ok("network invite"), third);
    site.fails("network pass rotate --dir pending", 3, "only the operator's key");

    site.restore_directory();
    site.ok("network accept-loss directory --yes");
    site.fails("network pass rotate --dir old", 3, "only the operator's key");
    site.ok("network pass revoke 1");
    site.ok("check");
}

#[test]
fn a_replaced_key_is_not_invited_to_accept_the_directorys_loss() {
    let mut site = Site::up(5);
    site.copy_operator_to("old");
    site.ok("network replace-key");
    site.settle();
    (1..=2).for_each(|node| site.node(node).switch_off().unwrap());
    site.until("network accept-loss directory", "add --yes");
    site.fails("network accept-loss directory --dir old", 5, "operator.key has been replaced");
}

#[test]
fn status_waits_as_long_as_it_was_told_for_a_directory_that_starts_late() {
    let mut site = Site::up(5);
    (1..=3).for_each(|node| site.node(node).stop().unwrap());
    let mut waiting = Command::new(PROGRAM);
    waiting.args(["network", "status", "--wait", "2m", "--timeout", "8s"]).current_dir(&site.folder);
    let mut waiting = waiting.spawn().unwrap();
    std::thread::sleep(Duration::from_secs(9));
    (1..=3).for_each(|node| site.node(node).start().unwrap());
    assert!(waiting.wait().unwrap().success());
}
