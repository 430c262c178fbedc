//! `delete` removes what it listed and what the program wrote, and says what is left.

use std::fs;
use std::path::PathBuf;

use serde_json::{Value, json};
use swarmpost_client::{Home, StoreMode};

use crate::harness::*;

fn path(line: &Value) -> PathBuf {
    line["path"].as_str().unwrap().into()
}

/// Returns `erased` and `staying`.
fn delete(worker: &Worker, line: &Value) -> Value {
    let said = worker.json(&["delete", &line["row"].to_string()]).remove(0);
    json!([said["erased"], said["staying"]])
}

#[test]
fn a_file_goes_only_if_the_program_wrote_it_for_that_message() {
    let world = World::running();
    let (ann, bob) = (world.worker("ann"), world.worker("bob"));
    let send = |from: &Worker, to: &Worker, file: &str| {
        from.json(&["send", &to.address, "--file", file, "--wait"]).remove(0)
    };
    let form = world.file("form.bin", 20_000).0;
    (0..2).for_each(|_| drop(send(&ann, &bob, &form)));
    let received = bob.json(&["fetch"]);
    let copy = path(&received[0]);
    let second = path(&received[1]);
    assert_ne!(second, copy);

    let forward = send(&bob, &ann, copy.to_str().unwrap());
    assert_eq!(delete(&bob, &forward), json!([false, [second, copy]]));
    assert!(copy.exists());
    assert_eq!(delete(&bob, &received[0]), json!([false, [second]]));
    assert!(second.exists());
    assert_eq!(delete(&bob, &received[1]), json!([true, []]));
    assert!(!copy.exists() && !second.exists());

    // The worker's own work is sent, and comes back.
    fs::write(&copy, "filled in").unwrap();
    let sent = send(&bob, &ann, copy.to_str().unwrap());
    send(&ann, &bob, copy.to_str().unwrap());
    for line in [&sent, &bob.json(&["fetch"])[0]] {
        assert_eq!(delete(&bob, line), json!([false, [copy]]));
        assert_eq!(fs::read(&copy).unwrap(), b"filled in");
    }
}

#[test]
fn a_copy_that_was_edited_stays_when_the_same_bytes_come_back_under_its_name() {
    let world = World::running();
    let (ann, bob) = (world.worker("ann"), world.worker("bob"));
    let receive = |file: &str| {
        ann.ok(&["send", &bob.address, "--file", file, "--wait"]);
        path(&bob.json(&["fetch"])[0])
    };
    let form = receive(&world.file("form.bin", 100).0);
    fs::write(&form, "filled in").unwrap();
    assert_eq!(receive(form.to_str().unwrap()), form);
    bob.ok(&["delete", "--conversation", &ann.address]);
    assert_eq!(fs::read(&form).unwrap(), b"filled in");
}

#[test]
fn a_copy_in_a_subfolder_is_named_and_left_alone() {
    let world = World::running();
    let (ann, bob) = (world.worker("ann"), world.worker("bob"));
    ann.ok(&["send", &bob.address, "--file", &world.file("form.bin", 20_000).0, "--wait"]);
    let received = bob.json(&["fetch"]).remove(0);
    let folder = bob.home.join("downloads/forms/old");
    let saved = bob.json(&["save", &received["row"].to_string(), "--downloads", folder.to_str().unwrap()]);
    std::os::unix::fs::symlink("..", folder.join("up")).unwrap();
    assert_eq!(delete(&bob, &received), json!([false, [path(&saved[0])]]));
    assert!(path(&saved[0]).exists() && !path(&received).exists());
}

#[test]
fn a_store_that_a_repair_set_aside_is_named_and_left_alone() {
    let world = World::stopped();
    let ann = world.worker("ann");
    let sent = ann.json(&["send", &ann.address, "secret", "--timeout", "0"]).remove(0);
    ann.ok(&["cancel", "1"]);
    let mut bytes = fs::read(ann.home.join("mail.db")).unwrap();
    bytes[0] ^= 1;
    fs::write(ann.home.join("mail.db"), bytes).unwrap();
    let aside = ann.json(&["repair"])[0]["set_aside"].clone();
    let said = delete(&ann, &sent);
    assert_eq!([&said[0], &said[1][0]], [&json!(false), &aside]);
    assert!(fs::exists(aside.as_str().unwrap()).unwrap());
}

#[test]
fn an_earlier_releases_copy_goes_with_the_last_message_that_it_serves() {
    let world = World::running();
    let (ann, bob) = (world.worker("ann"), world.worker("bob"));
    let form = world.file("form.bin", 100).0;
    let receive = || {
        ann.ok(&["send", &bob.address, "--file", &form, "--wait"]);
        bob.json(&["fetch"]).remove(0)
    };
    let old = [receive(), receive()];
    // This is how an upgrade leaves the folder and the list.
    fs::remove_file(path(&old[1])).unwrap();
    let unlist = format!("DELETE FROM copies; INSERT INTO copies VALUES ({}, x'')", old[1]["row"]);
    let store = Home::unlock(&bob.home, None).unwrap().store(StoreMode::Shared).unwrap();
    store.database().connection().execute_batch(&unlist).unwrap();
    drop(store);
    let new = receive();
    for line in &old {
        assert_eq!(delete(&bob, line), json!([false, [path(&new)]]));
    }
    assert_eq!(delete(&bob, &new), json!([true, []]));
    assert!(!path(&new).exists());
}

#[test]
fn a_note_to_oneself_is_listed_under_each_printed_row_and_goes_whole_by_either_row() {
    let world = World::running();
    let (ann, form) = (world.worker("ann"), world.file("form.bin", 100).0);
    for half in 0..2 {
        let sent = ann.json(&["send", &ann.address, "--file", &form, "--wait"]).remove(0);
        let halves = [sent, ann.json(&["fetch"]).remove(0)];
        let rows = |lines: &[Value]| Vec::from_iter(lines.iter().map(|line| line["row"].clone()));
        assert_eq!(rows(&ann.json(&["history", &ann.address])), rows(&halves));
        assert_eq!(delete(&ann, &halves[half]), json!([true, []]));
        assert!(ann.json(&["history"]).is_empty() && !path(&halves[1]).exists());
    }
}

#[test]
fn a_note_whose_file_waits_to_be_asked_for_can_be_found() {
    let world = World::running();
    let ann = world.worker("ann");
    ann.ok(&["low-data", "on"]);
    ann.ok(&["send", &ann.address, "--file", &world.file("form.bin", 200_000).0, "--wait"]);
    ann.ok(&["sync"]);
    assert!(ann.json(&["history", &ann.address]).iter().any(|line| line["file"]["state"] == "waiting"));
}

#[test]
fn a_note_that_is_deleted_before_it_has_come_back_stays_deleted() {
    let world = World::running();
    let ann = world.worker("ann");
    for label in [&[][..], &["--id", "code"]] {
        let sent = ann.json(&[&["send", &ann.address, "safe code", "--wait"], label].concat()).remove(0);
        delete(&ann, &sent);
        assert!(ann.fetch().is_empty() && ann.json(&["history"]).is_empty());
    }
}
