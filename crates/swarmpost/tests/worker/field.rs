//! Life in the field: little data, lost devices, full mailboxes, and finding out what is wrong.

use std::{fs, os::unix::fs::PermissionsExt, time::Duration};

use swarmpost_map::Policy;

use crate::harness::*;

#[test]
fn low_data_mode_fetches_a_file_only_on_request_and_warns_before_it_expires() {
    let world = World::with_policy(Policy { retention: Duration::from_hours(48), ..Policy::default() });
    let (alice, bob) = (world.worker("alice"), world.worker("bob"));
    let (photo, data) = world.file("pump.jpg", 1_000_000);
    bob.ok(&["low-data", "on"]);
    alice.ok(&["send", &bob.address, "the pump", "--file", &photo, "--wait"]);

    let ran = bob.run(&["--json", "fetch"]);
    let preview = ran.lines().remove(0);
    assert_eq!(
        [&preview["type"], &preview["text"], &preview["file"]["state"]],
        ["preview", "the pump", "waiting"]
    );
    assert!(ran.stderr.contains(r#""type":"expiring""#), "{ran:?}");
    assert!(bob.fetch().is_empty());
    assert!(bob.status()["bytes_received"].as_u64() < Some(100_000));
    assert_eq!(bob.json(&["history", "--waiting"]).len(), 1);

    assert!(contents(&bob.json(&["save", &preview["row"].to_string()])[0]) == data);
    assert_eq!(bob.status()["files_waiting"], 0);
}

#[test]
fn mail_that_expired_unread_is_counted() {
    let world = World::with_policy(Policy { retention: Duration::from_secs(2), ..Policy::default() });
    let alice = world.worker("alice");
    // A fetch before the expiry would take the message, so each look is through a new recipient.
    let mut waiting: Vec<_> = (0..12).map(|number| world.worker(&format!("bob{number}"))).collect();
    waiting.iter().for_each(|bob| alice.send(&bob.address, "too late"));
    let (bob, ran) = loop {
        std::thread::sleep(Duration::from_secs(5));
        let bob = waiting.pop().expect("nothing expired in a minute");
        let ran = bob.run(&["fetch"]);
        if ran.stdout.is_empty() {
            break (bob, ran);
        }
    };
    assert!(ran.code == 0 && ran.stderr.contains("1 message expired"), "{ran:?}");
    assert_eq!(bob.status()["expired"], 1);
}

#[test]
fn dropping_fetched_mail_frees_a_full_mailbox() {
    let world = World::with_policy(Policy { mailbox_bytes_max: 30_000_000, ..Policy::default() });
    let (alice, bob) = (world.worker("alice"), world.worker("bob"));
    let (file, _) = world.file("survey.bin", 16_000_000);
    alice.ok(&["send", &bob.address, "first", "--file", &file, "--wait"]);
    alice.fails(
        &["send", &bob.address, "second", "--file", &file, "--wait", "--timeout", "10"],
        3,
        "mailbox is full",
    );
    alice.fails(&["doctor"], 6, "1 problem");

    assert_eq!(bob.fetch(), ["first"]);
    bob.ok(&["drop"]);
    assert_eq!(alice.json(&["sync"])[0]["sent"], 1);
    assert_eq!(bob.fetch(), ["second"]);
    assert_eq!(bob.status()["expired"], 0);
}

#[test]
fn a_phrase_restores_the_address_its_mail_and_its_groups() {
    let world = World::running();
    let (alice, bob) = (world.worker("alice"), world.worker("bob"));
    alice.send(&bob.address, "before the loss");
    alice.ok(&["group", "create", "team", &bob.address, "--wait"]);
    alice.send("team", "to the team");
    bob.fetch();
    bob.ok(&["send", &alice.address, "report", "--id", "7", "--wait"]);
    let phrase = bob.ok(&["phrase"]);

    let (restored, restore) = (world.newcomer("restored"), ["restore", "--invite", &world.invite_file()]);
    let ran = restored.run_with_input(&restore, format!("xyzzy {}", phrase.split_once(' ').unwrap().1));
    assert!(ran.code == 2 && ran.stderr.contains("word 1") && !restored.home.exists(), "{ran:?}");
    let ran = restored.run_with_input(&restore, phrase.to_uppercase().replace(' ', " \r\n"));
    assert_eq!(ran.stdout.trim(), bob.address);
    assert_eq!(restored.fetch(), ["before the loss", "to the team"]);
    restored.ok(&["send", &alice.address, "report", "--id", "7", "--wait"]);
    assert_eq!(alice.fetch(), ["report"]);
}

#[test]
fn a_passphrase_guards_the_key_and_the_store() {
    let world = World::running();
    let (alice, mut bob) = (world.worker("alice"), world.worker("bob"));
    assert_eq!(bob.run_with_input(&["passphrase"], "correct horse\n").code, 0);
    bob.fails(&["history"], 1, "SWARMPOST_PASSPHRASE_FILE");
    bob.passphrase_file = Some(world.path("passphrase"));
    fs::write(world.path("passphrase"), "wrong horse").unwrap();
    bob.fails(&["phrase"], 1, "passphrase is wrong");

    fs::write(world.path("passphrase"), "\u{feff}correct horse\r\n").unwrap();
    fs::write(world.path("SECRET.txt"), "SECRET".repeat(5000)).unwrap();
    // Compression would hide the word even from a store that kept it unencrypted.
    alice.ok(&[
        "send",
        &bob.address,
        "SECRET",
        "--no-compress",
        "--file",
        &world.path("SECRET.txt"),
        "--wait",
    ]);
    bob.ok(&["contact", "add", "SECRET", &alice.address]);
    assert_eq!(bob.fetch(), ["SECRET"]);
    for path in fs::read_dir(&bob.home).unwrap().map(|entry| entry.unwrap().path()) {
        assert!(
            !fs::read(&path).unwrap().windows(6).any(|bytes| bytes.eq_ignore_ascii_case(b"SECRET")),
            "{path:?}"
        );
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{path:?}");
    }

    bob.ok(&["passphrase", "--remove"]);
    bob.passphrase_file = None;
    assert_eq!(texts(&bob.json(&["history", "SECRET"])), ["SECRET"]);
}

#[test]
fn doctor_names_what_is_wrong_and_repair_brings_the_mail_back() {
    let mut world = World::running();
    let (alice, bob) = (world.worker("alice"), world.worker("bob"));
    let problems = |timeout| {
        let ran = bob.run(&["--json", "doctor", "--timeout", timeout]);
        let found = ran.lines().into_iter().filter(|line| line["verdict"] == "problem");
        (ran.code, found.map(|line| line["check"].as_str().unwrap().to_owned()).collect::<Vec<_>>().join(" "))
    };
    alice.send(&bob.address, "kept");
    assert_eq!(problems("60"), (0, "".into()));
    assert_eq!(bob.json(&["repair"])[0]["rebuilt"], false);
    assert_eq!(bob.fetch(), ["kept"]);

    fs::write(bob.home.join("mail.db"), [0xab; 5000]).unwrap();
    bob.fails(&["status"], 1, "swarmpost repair");
    assert_eq!(problems("60"), (6, "store".into()));
    bob.ok(&["repair"]);
    assert_eq!(bob.fetch(), ["kept"]);

    fs::set_permissions(bob.home.join("key"), fs::Permissions::from_mode(0o644)).unwrap();
    world.network.down().unwrap();
    assert_eq!(problems("1"), (6, "key link".into()));
}

#[test]
fn repair_saves_the_outbox_contacts_groups_and_history_and_says_what_it_could_not() {
    let world = World::running();
    let (alice, mut bob) = (world.worker("alice"), world.worker("bob"));
    fs::write(world.path("passphrase"), "correct horse").unwrap();
    bob.run_with_input(&["passphrase"], "correct horse");
    bob.passphrase_file = Some(world.path("passphrase"));
    bob.ok(&["contact", "add", "Alice", &alice.address]);
    alice.ok(&["group", "create", "team", &bob.address, "--wait"]);
    alice.send(&bob.address, "read before");
    assert_eq!(bob.fetch(), ["read before"]);
    let (photo, data) = world.file("pump.jpg", 100_000);
    let send_photo = ["send", "Alice", "photo", "--file", &photo, "--id", "p", "--timeout", "0"];
    for (to, text) in [("Alice", "one"), ("team", "two")] {
        bob.ok(&["send", to, text, "--timeout", "0"]);
    }
    bob.ok(&send_photo);

    // The header goes, and the end of the photo.
    let mut store = fs::read(bob.home.join("mail.db")).unwrap();
    store[..4096].fill(0xab);
    store.truncate(store.len() - 20_000);
    fs::write(bob.home.join("mail.db"), &store).unwrap();
    let said = bob.ok(&["repair"]);
    assert!(said.contains("Files of unsent messages: #4.") && said.lines().count() == 3, "{said}");
    assert!(fs::read(bob.home.join("damaged-1-mail.db")).unwrap() == store);

    bob.ok(&send_photo);
    bob.ok(&["sync"]);
    let mut fetched = alice.json(&["fetch"]);
    fetched.sort_by_key(|line| line["text"].to_string());
    assert_eq!(texts(&fetched), ["one", "photo", "two"]);
    assert!(contents(&fetched[1]) == data && bob.fetch().is_empty());
    assert_eq!(texts(&bob.json(&["history", "Alice"])), ["read before", "one", "photo"]);
}

#[test]
fn a_flipped_bit_in_a_queued_file_is_found_by_doctor_and_fails_the_sync() {
    let world = World::running();
    let (bob, (photo, _)) = (world.worker("bob"), world.file("pump.jpg", 100_000));
    bob.ok(&["send", &bob.address, "--file", &photo, "--timeout", "0"]);
    let mut store = fs::read(bob.home.join("mail.db")).unwrap();
    *store.iter_mut().nth_back(30_000).unwrap() ^= 1;
    fs::write(bob.home.join("mail.db"), store).unwrap();
    bob.fails(&["doctor"], 6, "1 problem");
    bob.fails(&["sync"], 1, "1 message damaged");
    assert_eq!(bob.status()["failed"], 1);
}

#[test]
fn a_phrase_replaces_a_damaged_key_and_keeps_the_store() {
    let world = World::stopped();
    let (alice, bob) = (world.worker("alice"), world.worker("bob"));
    bob.ok(&["send", &alice.address, "queued", "--timeout", "0"]);
    let [phrase, others] = [&bob, &alice].map(|worker| worker.ok(&["phrase"]));
    ["key", "key.copy"].iter().for_each(|name| fs::write(bob.home.join(name), [1; 20]).unwrap());
    bob.fails(&["outbox"], 1, "recovery phrase");
    let restore = ["restore", "--invite", &world.invite_file()];
    assert_eq!(bob.run_with_input(&restore, &others).code, 2);
    assert_eq!(bob.run_with_input(&restore, &phrase).code, 0);
    assert_eq!(texts(&bob.json(&["outbox"])), ["queued"]);
}

#[test]
fn a_restore_leaves_a_locked_home_locked() {
    let world = World::stopped();
    let bob = world.worker("bob");
    let (phrase, restore) = (bob.ok(&["phrase"]), ["restore", "--invite", &world.invite_file()]);
    assert_eq!(bob.run_with_input(&["passphrase"], "correct horse\n").code, 0);
    for (typed, code) in [(phrase.clone(), 2), (format!("{phrase}\nanother horse\n"), 0)] {
        let ran = bob.run_with_input(&restore, &typed);
        assert!(ran.code == code && ran.stderr.contains("passphrase"), "{ran:?}");
        bob.fails(&["history"], 1, "SWARMPOST_PASSPHRASE_FILE");
    }
}

#[test]
fn a_key_of_an_unknown_version_gets_both_remedies_and_is_left_alone() {
    let world = World::stopped();
    let bob = world.worker("bob");
    let (phrase, files) = (bob.ok(&["phrase"]), ["key", "key.copy"].map(|name| bob.home.join(name)));
    files.iter().for_each(|file| fs::write(file, "junk\n").unwrap());
    for words in ["damaged, or from a newer Swarmpost", "upgrade", "swarmpost restore"] {
        bob.fails(&["doctor"], 1, words);
    }
    bob.fails(&["init", "--invite", &world.invite_file()], 2, "already holds an identity");
    assert!(files.iter().all(|file| fs::read(file).unwrap() == b"junk\n"));
    assert_eq!(bob.run_with_input(&["restore", "--invite", &world.invite_file()], &phrase).code, 0);
    assert_eq!(bob.ok(&["phrase"]), phrase);
}

#[test]
fn a_send_with_a_revoked_invite_says_so_and_stays_queued() {
    let world = World::running();
    let (alice, network) = (world.worker("alice"), world.path("network"));
    alice.send(&alice.address, "before");
    let invite = alice.json(&["network", "--dir", &network, "pass", "rotate"]).remove(0);
    let old = (invite["pass"].as_u64().unwrap() - 1).to_string();
    alice.ok(&["network", "--dir", &network, "pass", "revoke", &old]);
    eventually(|| alice.run(&["sync"]).stderr.contains("swarmpost rejoin"));

    let advice =
        "no longer accepts this invite; ask the operator for a new one, and give it to `swarmpost rejoin`";
    alice.fails(&["send", &alice.address, "waited", "--wait", "--timeout", "5"], 4, advice);
    let brief = alice.run(&["send", &alice.address, "brief"]);
    assert!(brief.code == 0 && brief.stderr.contains(advice), "{brief:?}");
    assert_eq!(texts(&alice.json(&["outbox"])), ["waited", "brief"]);

    alice.ok(&["rejoin", "--invite", invite["invite"].as_str().unwrap()]);
    alice.send(&alice.address, "after");
    assert_eq!(alice.fetch(), ["before", "waited", "brief", "after"]);
}

#[test]
fn a_device_of_another_level_is_told_which_end_to_update_and_keeps_its_mail() {
    use swarmpost_service::{Event, LinkAction, LinkEvent};
    use swarmpost_wire::link::Notice;
    let later = (Notice::OtherLevel(swarmpost_wire::LEVEL + 1), 3, "Update this program");
    for (refusal, code, advice) in [later, (Notice::NoLevel, 5, "relays run an older Swarmpost")] {
        let mut world = World::stopped();
        let (alice, runtime) = (world.worker("alice"), tokio::runtime::Runtime::new().unwrap());
        for relay in world.network.nodes_with(swarmpost_map::NodeRole::Relay) {
            let folder = std::path::PathBuf::from(world.path(&format!("network/nodes/{relay}")));
            let key = swarmpost_node::files::read_key(&folder.join("node.key")).unwrap();
            let genesis =
                swarmpost_node::files::read_network(world.path("network/network.toml").as_ref()).unwrap();
            let card = genesis.nodes.into_iter().find(|card| card.contact.key == key.public()).unwrap();
            let ((sender, mut events), refusal) = (tokio::sync::mpsc::channel(64), refusal.clone());
            runtime.spawn(async move {
                let socket = swarmpost_net::WorkerLinks::bind(card.contact.address).unwrap();
                let links = swarmpost_net::WorkerLinks::new(&key, socket, 8, sender).unwrap();
                while let Some(event) = events.recv().await {
                    if let Event::Link(link, LinkEvent::Opened(_)) = event {
                        links.act(link, LinkAction::Notice(refusal.clone()));
                        links.act(link, LinkAction::Close);
                    }
                }
            });
        }
        alice.ok(&["send", &alice.address, "kept", "--timeout", "0"]);
        alice.fails(&["--json", "fetch", "--timeout", "8"], code, advice);

        drop(runtime);
        world.up();
        alice.send(&alice.address, "after");
        assert_eq!(alice.fetch(), ["kept", "after"]);
    }
}

#[test]
fn a_change_to_a_group_with_a_revoked_invite_stands_and_is_not_called_refused() {
    let world = World::running();
    let (alice, bob, network) = (world.worker("alice"), world.worker("bob"), world.path("network"));
    let invite = alice.json(&["network", "--dir", &network, "pass", "rotate"]).remove(0);
    alice.ok(&["network", "--dir", &network, "pass", "revoke", "1"]);
    eventually(|| alice.run(&["sync"]).stderr.contains("swarmpost rejoin"));

    let brief = alice.run(&["group", "create", "one", &bob.address, "--timeout", "60"]);
    assert!(brief.code == 0 && brief.stderr.contains("swarmpost rejoin"), "{brief:?}");
    alice.fails(&["group", "create", "two", &bob.address, "--wait"], 4, "swarmpost rejoin");

    for worker in [&alice, &bob] {
        worker.ok(&["rejoin", "--invite", invite["invite"].as_str().unwrap()]);
        worker.ok(&["sync"]);
        assert_eq!(worker.json(&["group", "list"]).len(), 2);
    }
}

#[test]
fn a_revoked_invite_is_replaced_only_by_one_for_the_same_network() {
    let (world, elsewhere) = (World::running(), World::running());
    let (alice, network) = (world.worker("alice"), world.path("network"));
    alice.send(&alice.address, "before");
    let invite = alice.json(&["network", "--dir", &network, "pass", "rotate"]).remove(0);
    alice.ok(&[
        "network",
        "--dir",
        &network,
        "pass",
        "revoke",
        &(invite["pass"].as_u64().unwrap() - 1).to_string(),
    ]);
    eventually(|| alice.run(&["sync"]).stderr.contains("swarmpost rejoin"));

    alice.fails(&["rejoin", "--invite", &elsewhere.invite_file()], 2, "another network");
    alice.ok(&["rejoin", "--invite", invite["invite"].as_str().unwrap()]);
    alice.send(&alice.address, "after");
    assert_eq!(alice.fetch(), ["before", "after"]);
}
