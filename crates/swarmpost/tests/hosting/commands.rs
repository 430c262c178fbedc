use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Output, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use swarmpost_base::NodeId;
use swarmpost_local::LocalNetwork;
use swarmpost_map::Invite;

use crate::PROGRAM;
use crate::fleet::{Fleet, id, letter, person, save};

fn swarmpost(words: &str, folder: &Path) -> Output {
    Command::new(PROGRAM).args(words.split(' ')).arg("--dir").arg(folder).output().unwrap()
}

#[track_caller]
fn succeeds(words: &str, folder: &Path) -> String {
    let output = swarmpost(words, folder);
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[track_caller]
fn fails(words: &str, folder: &Path, code: i32, reason: &str) {
    let output = swarmpost(words, folder);
    assert_eq!(output.status.code(), Some(code), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains(reason), "{output:?}");
}

/// Processes whose command line names something in `folder`.
fn processes_in(folder: &Path) -> usize {
    let lines =
        fs::read_dir("/proc").unwrap().filter_map(|entry| fs::read(entry.ok()?.path().join("cmdline")).ok());
    lines.filter(|line| String::from_utf8_lossy(line).contains(folder.to_str().unwrap())).count()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_local_network_resumes_with_its_mail() {
    let (folder, bob) = (tempfile::tempdir().unwrap(), person(2));
    fails("local up --nodes 3", folder.path(), 2, "9 to 1000");
    fails("local down", folder.path(), 2, "does not hold a network");
    succeeds("local up --nodes 9", folder.path());
    let mut fleet = Fleet { network: LocalNetwork::open(folder.path(), PROGRAM.as_ref()).unwrap(), folder };
    let folder = fleet.folder.path().to_owned();
    // It is the first invite, and the keys for browsers that the guards have published since.
    let written: Invite = fs::read_to_string(folder.join("invite")).unwrap().trim().parse().unwrap();
    assert!(written.admits_browsers());
    assert_eq!(written, Invite { extras: written.extras.clone(), ..fleet.network.invite() });
    save(&fleet.client(&person(1)), &letter(&bob, 1)).await;

    succeeds("local up", &folder);
    fails("node run", &fleet.network.node(NodeId(8)).config().folder, 1, "already running");
    assert_eq!(succeeds("local down", &folder), "Stopped 17 nodes.\n");
    assert_eq!(succeeds("local down", &folder), "Stopped 0 nodes.\n");
    succeeds("local up", &folder);
    assert_eq!(fleet.reader(&bob).fetch().await, [id(1)]);
}

#[test]
fn local_up_offers_the_newest_invite() {
    let folder = tempfile::tempdir().unwrap();
    succeeds("local up --nodes 9", folder.path());
    let network = LocalNetwork::open(folder.path(), PROGRAM.as_ref()).unwrap();
    let newest = succeeds("network pass rotate", folder.path());
    succeeds("network pass revoke 1", folder.path());
    succeeds("local up", folder.path());
    assert_eq!(fs::read_to_string(network.invite_file()).unwrap(), newest);
}

#[test]
fn a_node_is_set_up_once_and_mistakes_are_named() {
    let (folder, fleet) = (tempfile::tempdir().unwrap(), Fleet::create("info"));
    let node = folder.path().join("node");
    fails("node init --role relay --address 0.0.0.0:7400", &node, 2, "others can dial");
    fails(
        "node init --role storage --address 127.0.0.1:7400 --public-address 127.0.0.1:443",
        &node,
        2,
        "only a relay",
    );
    fails("node run", &node, 2, "node init");
    let card = succeeds("node init --role storage --address 127.0.0.1:7400", &node);
    assert_eq!(succeeds("node init --role storage --address 127.0.0.1:7400", &node), card);
    fails("node init --role storage --address 127.0.0.1:7402", &node, 2, "already holds a node");
    fails("config check", &node, 2, "network.toml is missing");
    fs::copy(fleet.folder.path().join("network.toml"), node.join("network.toml")).unwrap();
    assert_eq!(succeeds("config check", &node), card);

    let settings = fs::read_to_string(node.join("node.toml")).unwrap();
    fs::write(node.join("node.toml"), settings + "metrcs = \"127.0.0.1:7401\"\n").unwrap();
    fails("config check", &node, 2, "metrcs");
}

#[cfg(target_os = "linux")]
#[test]
fn the_demo_delivers_and_cleans_up() {
    let folder = tempfile::tempdir().unwrap();
    let output =
        Command::new(PROGRAM).args(["--json", "demo"]).env("TMPDIR", folder.path()).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let lines: Vec<Value> =
        output.stdout.lines().map(|line| serde_json::from_str(&line.unwrap()).unwrap()).collect();
    let field = |kind: &str, name: &str| -> Vec<_> {
        lines.iter().filter(|line| line["type"] == kind).map(|line| line[name].clone()).collect()
    };
    assert_eq!(field("demo_network", "swarms"), [3]);
    assert_eq!(field("demo_fetched", "text"), field("demo_saved", "text"));
    assert_eq!(field("demo_hop", "stores_mailbox")[..2], [false, false]);
    assert_eq!(field("demo_hop", "stores_text"), [false; 3]);
    assert_eq!((processes_in(folder.path()), fs::read_dir(&folder).unwrap().count()), (0, 0));
}

#[cfg(target_os = "linux")]
#[test]
fn an_interrupted_demo_cleans_up() {
    let folder = tempfile::tempdir().unwrap();
    let mut command = Command::new(PROGRAM);
    let mut demo = command.arg("demo").env("TMPDIR", folder.path()).stderr(Stdio::piped()).spawn().unwrap();
    let mut notes = BufReader::new(demo.stderr.take().unwrap()).lines();
    notes.next();
    while processes_in(folder.path()) == 0 && demo.try_wait().unwrap().is_none() {}
    kill_process(Pid::from_child(&demo), Signal::INT).unwrap();
    assert!(notes.last().unwrap().unwrap().contains("interrupted"));
    assert!(!demo.wait().unwrap().success());
    assert_eq!((processes_in(folder.path()), fs::read_dir(&folder).unwrap().count()), (0, 0));
}
