//! Setting a node's folder up, and finding the wrong things in it.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::SystemTime;

use swarmpost_local::{LocalNetwork, Plan};
use swarmpost_map::NodeRole;

use crate::PROGRAM;
use crate::fleet::{Fleet, eventually, id, letter, person, save};
use crate::operating::{copy, edit_settings, expect};

fn contents(path: &Path) -> BTreeMap<PathBuf, (SystemTime, Vec<u8>)> {
    let own = (path.metadata().unwrap().modified().unwrap(), fs::read(path).unwrap_or_default());
    let inside = path.read_dir().into_iter().flatten().flat_map(|entry| contents(&entry.unwrap().path()));
    inside.chain([(path.to_owned(), own)]).collect()
}

fn swap(one: &Path, other: &Path) {
    let aside = one.with_extension("aside");
    for (from, to) in [(one, &*aside), (other, one), (&aside, other)] {
        fs::rename(from, to).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn another_nodes_or_networks_data_is_refused_untouched_whether_or_not_it_names_its_owner() {
    let (folder, bob) = (tempfile::tempdir().unwrap(), person(2));
    let network = LocalNetwork::create(folder.path(), PROGRAM.as_ref(), &Plan::new(20)).unwrap();
    let (mut fleet, mut trial) = (Fleet { network, folder }, Fleet::start().await);
    let status = fleet.network.up().await.unwrap();
    save(&fleet.client(&person(1)), &letter(&bob, 1)).await;
    fleet.network.down().unwrap();
    trial.network.down().unwrap();

    let [mine, theirs] = [0, 1].map(|swarm| status.swarms[swarm].members[0]);
    let node = fleet.folder_of(mine);
    let strangers = [
        (trial.folder_of(trial.storage()[0]), "another network".to_owned()),
        (fleet.folder_of(theirs), format!("another node, {theirs}")),
    ];
    for (stranger, named) in strangers {
        let data = node.join("data");
        swap(&data, &stranger.join("data"));
        let refuse = |naming: &str| {
            let before = contents(&data);
            for command in ["config check", "node run"] {
                assert!(!expect(command, &node, 2, naming).contains("delete"));
            }
            assert!(contents(&data) == before);
        };
        refuse(&named);
        fs::remove_file(data.join("owner")).unwrap();
        refuse(named.split(',').next().unwrap());
        swap(&data, &stranger.join("data"));
    }
    fs::write(node.join("data/owner"), "damaged").unwrap();
    fleet.network.up().await.unwrap();
    assert!(fleet.folder_of(theirs).join("data/owner").exists());
    assert_eq!(fleet.reader(&bob).fetch().await, [id(1)]);
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_on_the_same_machine_cannot_share_the_runtime_folder() {
    let mut fleet = Fleet::start().await;
    let member = fleet.storage()[0];
    let twin = fleet.folder_of(member).with_extension("copy");
    fleet.network.node(member).pause().unwrap();
    copy(&fleet.folder_of(member), &twin);
    let address = fleet.network.node(member).config().address;
    edit_settings(&twin, &address.to_string(), &fleet.spare_address(0).to_string());
    expect("node run", &twin, 1, "another process is using the runtime folder");
}

#[test]
fn init_can_be_repeated_and_makes_the_key_beside_prepared_settings() {
    let (folder, fleet) = (tempfile::tempdir().unwrap(), Fleet::create("info"));
    let node = folder.path();
    expect("node init", node, 2, "--role and --address");
    let settings =
        format!("format = 1\nrole = \"{}\"\nhost = \"a\"\naddress = \"127.0.0.1:7400\"\n", NodeRole::Storage);
    fs::write(node.join("node.toml"), &settings).unwrap();
    let init = format!("node init --network {}", fleet.folder.path().join("network.toml").display());
    let card = expect(&init, node, 0, "");
    let before = contents(node);
    assert_eq!(expect(&format!("{init} --role storage --address 127.0.0.1:7400"), node, 0, ""), card);
    expect(&format!("{init} --role relay"), node, 2, "other settings");
    assert!(contents(node) == before);
    assert_eq!(fs::read_to_string(node.join("node.toml")).unwrap(), settings);

    fs::remove_file(node.join("node.key")).unwrap();
    expect(&init, node, 2, "restore it");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_first_start_with_the_wrong_network_file_leaves_nothing_in_the_way() {
    let (mut fleet, trial) = (Fleet::create("info"), Fleet::create("info"));
    let member = fleet.storage()[0];
    let files = [&fleet, &trial].map(|each| each.folder.path().join("network.toml"));
    swap(&files[0], &files[1]);
    fleet.network.node(member).start().unwrap();
    let owner = fleet.folder_of(member).join("data/owner");
    eventually("it claims its folder", || owner.exists()).await;
    fleet.network.node(member).stop().unwrap();
    swap(&files[0], &files[1]);
    expect("config check", &fleet.folder_of(member), 0, "good");
}

#[test]
fn a_released_folder_is_adopted_by_its_own_node_alone() {
    let unpack = |release: &str| {
        let folder = tempfile::tempdir().unwrap();
        let archive = format!("{}/tests/releases/{release}.tar.gz", env!("CARGO_MANIFEST_DIR"));
        assert!(
            Command::new("tar").args(["-xzf", &archive, "-C"]).arg(folder.path()).status().unwrap().success()
        );
        folder
    };
    let (ours, theirs) = (unpack("0.1.0"), unpack("0.1.0-pre"));
    let node = |folder: &tempfile::TempDir, number| folder.path().join(format!("network/nodes/n{number}"));
    let [directory, relay, storage] = [1, 4, 8].map(|number| node(&ours, number));
    for (own, stranger, named) in [
        (&storage, &node(&theirs, 8), "another network"),
        (&storage, &directory, "another node"),
        (&directory, &storage, "another node"),
        (&relay, &storage, "another node"),
    ] {
        expect("config check", own, 0, "good");
        swap(&own.join("data"), &stranger.join("data"));
        expect("config check", own, 2, named);
        swap(&own.join("data"), &stranger.join("data"));
    }
}

#[test]
fn checks_at_one_time_agree_on_the_card_for_a_new_address() {
    let mut fleet = Fleet::create("info");
    let node = fleet.folder_of(fleet.storage()[0]);
    let address = fleet.network.node(fleet.storage()[0]).config().address;
    edit_settings(&node, &address.to_string(), &fleet.spare_address(0).to_string());
    let cards = std::thread::scope(|scope| {
        let checks = [(); 8].map(|()| scope.spawn(|| expect("config check", &node, 0, "good")));
        checks.map(|check| check.join().unwrap())
    });
    assert!(cards.iter().all(|card| *card == cards[0]));
}
