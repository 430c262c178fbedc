//! What a home shows to whoever holds the device, and what it says of itself.

use std::fs;
use std::process::Command;
use std::time::{Duration, Instant};

use swarmpost_base::WallTime;
use swarmpost_client::{Error, Home, StoreMode};

use crate::harness::*;

/// Whether any file in a home holds these bytes.
fn shows(worker: &Worker, bytes: &[u8]) -> bool {
    // Closing a file of the store would drop this process's locks on it, so another reads them.
    let all = Command::new("tar").args(["-cf", "-", "-C"]).arg(&worker.home).arg(".").output().unwrap();
    all.stdout.windows(bytes.len()).any(|window| window == bytes)
}

#[test]
fn doctor_finds_a_store_sound_after_changes_to_a_group() {
    let world = World::running();
    let (ann, bob) = (world.worker("ann"), world.worker("bob"));
    ann.ok(&["group", "create", "Team", &bob.address, "--wait"]);
    ann.ok(&["group", "rename", "Team", "Crew", "--wait"]);
    bob.ok(&["sync"]);
    [ann, bob].iter().for_each(|worker| drop(worker.ok(&["doctor"])));
}

#[test]
fn a_passphrase_leaves_no_received_file_readable_and_loses_none() {
    let world = World::running();
    let (ann, mut bob) = (world.worker("ann"), world.worker("bob"));
    let files = [("small.bin", 200), ("large.bin", 100_000), ("edited.bin", 300), ("linked.bin", 400)]
        .map(|(name, bytes)| world.file(name, bytes));
    files.iter().for_each(|(path, _)| drop(ann.ok(&["send", &bob.address, "--file", path, "--wait"])));
    let lines = bob.json(&["fetch"]);
    let downloads = bob.home.join("downloads");
    fs::write(downloads.join("edited.bin"), "my own notes").unwrap();
    fs::hard_link(downloads.join("linked.bin"), world.path("kept")).unwrap();

    let ran = bob.run_with_input(&["passphrase"], "open sesame");
    assert!(ran.code == 0 && ran.stderr.contains("edited.bin"), "{ran:?}");
    assert!(files.iter().all(|(_, data)| !shows(&bob, &data[..64])));
    assert_eq!(fs::read_to_string(downloads.join("edited.bin")).unwrap(), "my own notes");
    assert!(fs::read(world.path("kept")).unwrap() == files[3].1);

    fs::write(world.path("secret"), "open sesame").unwrap();
    bob.passphrase_file = Some(world.path("secret"));
    assert!(bob.ok(&["doctor"]).contains("edited.bin"));
    for line in lines {
        let saved = contents(&bob.json(&["save", &line["row"].to_string()])[0]);
        assert!(
            files
                .iter()
                .any(|(path, data)| path.ends_with(line["file"]["name"].as_str().unwrap()) && *data == saved)
        );
    }
}

#[test]
fn a_follower_writes_no_more_files_once_a_passphrase_is_set() {
    let world = World::running();
    let (ann, bob) = (world.worker("ann"), world.worker("bob"));
    let follower = bob.start(&["fetch", "--follow"]);
    ann.send(&bob.address, "before");
    follower.next_line();
    assert_eq!(bob.run_with_input(&["passphrase"], "open sesame").code, 0);
    let (path, data) = world.file("after.bin", 200);
    ann.ok(&["send", &bob.address, "--file", &path, "--wait"]);
    assert!(follower.next_line()["path"].is_null() && !shows(&bob, &data));
}

#[test]
fn delete_does_not_wait_for_a_reader_and_the_text_goes_when_that_one_ends() {
    let world = World::stopped();
    let ann = world.worker("ann");
    ann.ok(&["send", &ann.address, "the gate's code", "--timeout", "0"]);
    ann.ok(&["cancel", "1"]);
    let store = Home::unlock(&ann.home, None).unwrap().store(StoreMode::Shared).unwrap();
    let reading = store.read(WallTime(0), |tx| {
        let sealed: Vec<u8> = tx.tables().value("SELECT sealed FROM messages", [])?;
        let (started, ran) = (Instant::now(), ann.run(&["delete", "1"]));
        // Half of what it would wait for a writer.
        assert!(started.elapsed() < Duration::from_secs(15));
        assert!(ran.code == 0 && ran.stderr.contains("Another program is reading"), "{ran:?}");
        assert!(shows(&ann, &sealed));
        Ok::<_, Error>(sealed)
    });
    assert!(!shows(&ann, &reading.unwrap()));
}

#[test]
fn save_says_that_a_removed_member_may_not_fetch() {
    let world = World::running();
    let (ann, bob) = (world.worker("ann"), world.worker("bob"));
    bob.ok(&["disk-budget", "0"]);
    ann.ok(&["group", "create", "Team", &bob.address, "--wait"]);
    ann.ok(&["send", "Team", "--file", &world.file("map.bin", 100_000).0, "--wait"]);
    bob.ok(&["sync"]);
    let row = bob.json(&["fetch"])[0]["row"].to_string();
    ann.ok(&["group", "remove", "Team", &bob.address, "--wait"]);
    bob.fails(&["save", &row], 1, "no longer in that group");
}

#[test]
fn history_lists_every_waiting_file_and_says_when_it_leaves_messages_out() {
    let world = World::running();
    let (ann, bob) = (world.worker("ann"), world.worker("bob"));
    let (file, _) = world.file("map.bin", 20_000);
    (0..51).for_each(|_| drop(ann.ok(&["send", &bob.address, "--file", &file, "--timeout", "0"])));
    ann.ok(&["sync"]);
    bob.ok(&["disk-budget", "0"]);
    bob.ok(&["sync"]);
    assert_eq!(bob.json(&["history", "--waiting"]).len(), 51);
    bob.fails(&["history", "--waiting", "--limit", "50"], 0, "There are more");
    bob.fails(&["history", &ann.address], 0, "--before 2");
}

/// The limit is lowered in a user namespace, so that the rest of the machine keeps its instances.
#[cfg(target_os = "linux")]
#[test]
fn with_no_inotify_instance_free_commands_work_and_still_hear_of_each_other() {
    use std::io::{BufRead, BufReader};

    let world = World::running();
    let (ann, bob) = (world.worker("ann"), world.worker("bob"));
    let mut follower = Command::new("unshare")
        .args(["--map-root-user", "sh", "-c", r#"echo 0 >/proc/sys/user/max_inotify_instances && exec "$@""#])
        .args(["sh", PROGRAM, "--home", ann.home.to_str().unwrap(), "--json", "fetch", "--follow"])
        .stdout(std::process::Stdio::piped())
        .spawn()
        .unwrap();
    bob.send(&ann.address, "are you there");
    let heard = BufReader::new(follower.stdout.as_mut().unwrap()).lines().next();
    // The follower holds the lock, so this is saved only if that one notices it.
    let sent = ann.run(&["send", &bob.address, "yes", "--wait"]);
    follower.kill().and_then(|()| follower.wait()).unwrap();
    assert!(heard.unwrap().unwrap().contains("are you there") && sent.code == 0, "{sent:?}");
}

fn unpack(world: &World, release: &str) {
    let archive = format!("{}/tests/releases/{release}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    fs::create_dir(world.path(release)).unwrap();
    assert!(
        Command::new("tar").args(["-xzf", &archive, "-C", &world.path(release)]).status().unwrap().success()
    );
}

#[test]
fn a_store_that_0_2_0_miscounted_comes_out_sound() {
    let world = World::stopped();
    unpack(&world, "0.2.0-groups");
    for name in ["ann", "bob", "carol"] {
        Home::unlock(world.path(&format!("0.2.0-groups/{name}")), None).unwrap().check().unwrap();
    }
}

#[test]
fn local_up_gives_a_network_of_0_1_0_its_middles_once_and_its_mail_moves() {
    let world = World::stopped();
    unpack(&world, "0.1.0");
    let (folder, mut bob) = (world.path("0.1.0/network"), world.newcomer("0.1.0/bob"));
    fs::write(world.path("secret"), "open sesame").unwrap();
    bob.passphrase_file = Some(world.path("secret"));
    // It stops the nodes, however the test ends.
    let _network = swarmpost_local::LocalNetwork::open(folder.as_ref(), PROGRAM.as_ref()).unwrap();
    for _ in 0..2 {
        assert_eq!(bob.json(&["local", "up", "--dir", &folder])[0]["relays"], 7);
    }
    bob.send("Ann", "after the upgrade");
    bob.ok(&["local", "down", "--dir", &folder]);
}

fn key_of(home: impl AsRef<std::path::Path>) -> [u8; 32] {
    *Home::unlock(home, None).unwrap().identity().address().as_bytes()
}

#[test]
fn a_store_does_not_show_who_posts_in_a_group() {
    let world = World::running();
    let (ann, bob, carol) = (world.worker("ann"), world.worker("bob"), world.worker("carol"));
    carol.ok(&["contact", "add", "Ann", &ann.address]);
    ann.ok(&["group", "create", "Team", &bob.address, &carol.address, "--wait"]);
    carol.ok(&["sync"]);
    carol.send("Team", "from the north");
    bob.ok(&["sync"]);
    assert_eq!(bob.fetch(), ["from the north"]);
    assert!(!shows(&bob, &key_of(&carol.home)));
}

#[test]
fn an_upgraded_store_no_longer_shows_who_posted() {
    let world = World::stopped();
    unpack(&world, "0.2.0-groups");
    let [reader, poster] = ["dan", "ann"].map(|name| world.newcomer(&format!("0.2.0-groups/{name}")));
    assert!(shows(&reader, &key_of(&poster.home)));
    reader.status();
    assert!(!shows(&reader, &key_of(&poster.home)));
}
