//! Groups that the released program made, on the network that it left. `releases/make-groups` says what had been done.

mod corrected;
mod seasoned;
mod shut_out;
mod staffed;

use std::net::SocketAddr;
use std::path::Path;
use std::process::Command;

use swarmpost_directory::admin::Request;
use swarmpost_local::{LocalNetwork, Operator, draw_address};
use swarmpost_map::{Duty, NodeRole};
use swarmpost_node::Config;
use tempfile::TempDir;

use crate::harness::*;

/// Gives the nodes addresses and runtime folders that no other run has, and returns their new cards.
///
/// A runtime folder is otherwise named by its node's key, which every run of one archive shares.
fn readdress(folder: &Path, memory: &Path) -> Vec<String> {
    let (old, new) = (Config::load(&folder.join("nodes/n1")).unwrap().address, draw_address());
    let edit = |node: std::io::Result<std::fs::DirEntry>| {
        let node = node.unwrap().path();
        let (config, file) = (Config::load(&node).unwrap(), node.join("node.toml"));
        let mut text = std::fs::read_to_string(&file).unwrap();
        for address in [config.address, config.metrics.unwrap()] {
            let moved = SocketAddr::new(new.ip(), new.port() + (address.port() - old.port()));
            text = text.replace(&address.to_string(), &moved.to_string());
        }
        let runtime = memory.join(node.file_name().unwrap());
        std::fs::write(file, format!("runtime = {runtime:?}\n{text}")).unwrap();
        Config::load(&node).unwrap().check().unwrap().to_string()
    };
    folder.join("nodes").read_dir().unwrap().map(edit).collect()
}

/// Starts the released nodes' folders with this program, at new addresses, and admits middles if need be.
async fn upgraded(folder: &Path, memory: &Path, release: &str) -> LocalNetwork {
    let cards = readdress(folder, memory);
    let mut network = LocalNetwork::open(folder, Path::new(PROGRAM)).unwrap();
    start_renumbered(&mut network, folder, cards).await;
    // Such a directory notices that its unpacked files are a copy.
    if release >= "0.7.0" {
        let resumed =
            Command::new(PROGRAM).args(["network", "resume", "--yes", "--dir"]).arg(folder).output().unwrap();
        assert!(resumed.status.success(), "{resumed:?}");
    }
    if release == "0.1.0" {
        let cards = [(); 2].map(|()| network.add_node(NodeRole::Relay).unwrap().1);
        network.operator.ask(&Request::AdmitAs(Duty::Middle, cards.into())).await.unwrap();
    }
    network.up().await.unwrap();
    network.refresh_invite_file().await.unwrap();
    network
}

/// Starts nodes whose data has other addresses than their `cards`.
async fn start_renumbered(network: &mut LocalNetwork, folder: &Path, cards: Vec<String>) {
    for role in [NodeRole::Directory, NodeRole::Relay, NodeRole::Storage] {
        network.nodes_with(role).into_iter().for_each(|node| network.node(node).start().unwrap());
    }
    let mut renumber = Command::new(PROGRAM);
    renumber
        .args(["network", "renumber", "--shared-address", "--timeout", "5s", "--dir"])
        .arg(folder)
        .args(cards);
    // It tells only the nodes that listen already.
    eventually(|| renumber.output().unwrap().status.success());
    network.operator = Operator::open(folder).unwrap();
    network.wait_until(|status| status.founded).await.unwrap();
}

fn unpack(name: &str) -> TempDir {
    let folder = TempDir::new().unwrap();
    let archive = format!("{}/tests/releases/{name}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    assert!(
        Command::new("tar").args(["-xzf", &archive, "-C"]).arg(folder.path()).status().unwrap().success()
    );
    folder
}

/// The release's network, running, and the homes of Ann, her backup, Bob, Carol, Dan and Erin.
fn released(release: &str) -> ([TempDir; 2], LocalNetwork, [Worker; 6]) {
    let (folder, memory) = (unpack(&format!("{release}-groups")), TempDir::new_in("/dev/shm").unwrap());
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let network = runtime.block_on(upgraded(&folder.path().join("network"), memory.path(), release));
    let workers = ["ann", "ann-backup", "bob", "carol", "dan", "erin"].map(|name| {
        let worker = Worker {
            home: folder.path().join(name),
            address: String::new(),
            passphrase_file: None,
            environment: Vec::new(),
        };
        worker.ok(&["rejoin", "--invite", network.invite_file().to_str().unwrap()]);
        Worker { address: worker.ok(&["address"]).trim_end().to_owned(), ..worker }
    });
    ([folder, memory], network, workers)
}

/// A group's state and size, after a sync.
fn state(worker: &Worker, name: &str) -> (String, u64) {
    worker.run(&["sync"]);
    let group = worker.json(&["group", "list"]).into_iter().find(|group| group["name"] == name).unwrap();
    (group["group"]["state"].as_str().unwrap().to_owned(), group["group"]["member_count"].as_u64().unwrap())
}

#[test]
fn groups_with_records_keep_their_posts_and_queued_changes() {
    std::thread::scope(|scope| {
        for release in ["0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0"] {
            scope.spawn(|| assert_that_posts_and_changes_are_kept(release));
        }
    });
}

fn assert_that_posts_and_changes_are_kept(release: &str) {
    let (_folder, _network, [ann, backup, bob, carol, dan, erin]) = released(release);
    assert_eq!(dan.fetch(), ["two", "three"]);
    // His fetch may have sent his post already, and a later text may overtake its file. So Erin reads each in turn.
    dan.ok(&["sync"]);
    assert_eq!(erin.fetch(), ["one", "two", "three", "queued by dan"]);
    ann.ok(&["sync"]);
    let mut fetched = bob.fetch();
    fetched.sort();
    assert_eq!(fetched, ["for the orphans", "queued by ann", "queued by dan", "three", "two"]);
    assert_eq!(erin.fetch(), ["queued by ann"]);
    assert!(!carol.fetch().iter().any(|text| text == "three" || text.starts_with("queued")));
    // Since 0.4.0 a home knows when it has been copied, as by unpacking, and asks before it removes anybody.
    if release >= "0.4.0" {
        bob.fails(&["sync"], 3, "1 change held");
        bob.ok(&["group", "confirm", "Trimmed", "--wait"]);
    }
    bob.ok(&["sync"]);
    assert_eq!(state(&backup, "Team"), ("active".to_owned(), 4));
    assert_eq!(state(&ann, "Trimmed"), ("active".to_owned(), 2));
    assert_eq!([state(&ann, "Ending").0, state(&dan, "Trimmed").0], ["closed", "removed"]);
}

#[test]
fn released_groups_move_whole_with_their_waiting_and_queued_posts() {
    let (_folder, _network, [ann, backup, bob, carol, dan, erin]) = released("0.1.0");

    // Before any admin has connected, what waited can be read, and nothing is written.
    assert_eq!(dan.fetch(), ["two", "three"]);
    dan.fails(&["sync"], 3, "not saved");
    let waiting = dan.json(&["outbox"]);
    assert_eq!(texts(&waiting), ["queued by dan", "for the orphans"]);
    assert!(
        waiting.iter().all(|post| post["reason"].as_str().unwrap().contains("admin has not connected")),
        "{waiting:?}"
    );

    // A backup from before a removal and an addition moves the group first, and to the same place.
    backup.ok(&["sync"]);
    ann.ok(&["sync"]);
    dan.fails(&["sync"], 3, "1 message not saved");
    let fetched = bob.json(&["fetch"]);
    assert_eq!(texts(&fetched), ["two", "three", "queued by ann", "queued by dan"]);
    assert!(
        contents(&fetched[3])
            == (1..=8000).map(|number| format!("{number}\n")).collect::<String>().as_bytes()
    );
    assert_eq!(erin.fetch(), ["three", "queued by ann", "queued by dan"]);
    let mut expected = [&ann, &bob, &dan, &erin].map(|worker| worker.address.clone());
    expected.sort();
    for device in [&ann, &backup, &bob, &erin] {
        let members = device.json(&["group", "members", "Team"]);
        let mut members: Vec<_> = members.iter().map(|member| member["address"].as_str().unwrap()).collect();
        members.sort();
        assert_eq!(members, expected);
    }

    // A removal and a closing that were still queued take effect.
    bob.ok(&["sync"]);
    assert_eq!(state(&ann, "Trimmed"), ("active".to_owned(), 2));
    assert_eq!([state(&ann, "Ending").0, state(&dan, "Trimmed").0], ["closed", "removed"]);

    // Another group's admin has not come back.
    dan.ok(&["group", "create", "Adopted", &bob.address]);
    dan.ok(&["group", "move-posts", "Orphans", "Adopted", "--wait"]);
    assert_eq!(bob.fetch(), ["for the orphans"]);
    assert_eq!(carol.fetch(), ["two"]);
    carol.fails(&["send", "Team", "hello?"], 2, "no longer in that group");
}

#[test]
fn a_member_takes_a_group_of_the_first_release_on_if_its_admin_never_returns() {
    let (_folder, _network, [_, _, bob, _, dan, _]) = released("0.1.0");
    assert_eq!(dan.fetch(), ["two", "three"]);
    dan.run(&["sync"]);
    assert!(dan.run(&["outbox"]).stdout.contains("group create --from"));
    let members = dan.run(&["group", "members", "Orphans"]).stdout;
    assert_eq!(dan.run_with_input(&["group", "create", "Heirs", "--from", "-", "--wait"], &members).code, 0);
    dan.ok(&["group", "move-posts", "Orphans", "Heirs", "--wait"]);
    assert!(bob.fetch().contains(&"for the orphans".to_owned()));
}

#[test]
fn somebody_who_is_removed_before_their_group_has_moved_is_told() {
    let (_folder, _network, [ann, _, bob, ..]) = released("0.1.0");
    ann.ok(&["group", "remove", "Team", &bob.address, "--wait"]);
    assert_eq!(state(&bob, "Team").0, "removed");
}
