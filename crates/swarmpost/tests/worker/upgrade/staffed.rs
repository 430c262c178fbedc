//! An organisation in the middle of a roll call. `releases/make-staffed` says what had been done.

use std::fs;

use serde_json::Value;
use tempfile::TempDir;

use super::seasoned::{assert_kept, device, lines, running};
use super::unpack;
use crate::harness::*;

const ARCHIVES: [&str; 2] = ["0.6.0-staffed", "0.7.0-staffed"];

fn said(folder: &TempDir, device: &str, command: &str) -> Option<Vec<Value>> {
    fs::read(folder.path().join("said").join(device).join(command)).ok().map(|text| lines(&text))
}

fn entry(board: &[Value], id: &str) -> Value {
    board.iter().find(|entry| entry["staff_id"] == id).unwrap_or_else(|| panic!("{id}: {board:?}")).clone()
}

fn assert_that_the_board_is_kept(folder: &TempDir, registrar: &Worker) {
    let then = said(folder, "registrar", "roll-call board").unwrap();
    let now = registrar.json(&["roll-call", "board"]);
    assert_eq!(now[0]["call"]["text"], "Leave by the south road");
    let mut bobs = entry(&then, "bob");
    // Bob gets the correction when he connects.
    bobs.as_object_mut().unwrap().retain(|field, _| field != "version" && field != "behind");
    assert_kept(&bobs, &entry(&now, "bob"), "Bob's call for help");
    assert_eq!(entry(&now, "ann")["answered_at"], entry(&then, "ann")["answered_at"]);
    assert_eq!(entry(&now, "erin")["state"], "silent");
}

#[test]
fn each_device_shows_what_the_release_showed() {
    ARCHIVES.into_iter().for_each(assert_that_devices_show_the_same);
}

fn assert_that_devices_show_the_same(archive: &str) {
    let folder = unpack(archive);
    for name in ["registrar", "ann", "laptop", "bob", "carol", "olga"] {
        let device = device(&folder, name);
        for command in ["contact list", "group list", "staff list", "history", "history Water", "history Ann"]
        {
            let Some(then) = said(&folder, name, command) else { continue };
            let now = device.json(&Vec::from_iter(command.split(' ')));
            assert_kept(&then.into(), &now.into(), &format!("{name}: {command}"));
        }
    }
    assert_that_the_board_is_kept(&folder, &device(&folder, "registrar"));
}

#[test]
fn what_was_owed_arrives_and_those_who_were_shut_out_stay_out() {
    std::thread::scope(|scope| {
        for archive in ARCHIVES {
            scope.spawn(|| assert_that_what_was_owed_arrives(archive));
        }
    });
}

fn assert_that_what_was_owed_arrives(archive: &str) {
    let (folder, _memory, network) = running(archive);
    let invite = network.invite_file();
    let rejoin = ["rejoin", "--invite", invite.to_str().unwrap()];
    let [registrar, ann, laptop, bob, carol, erin, olga, dan, lost] =
        ["registrar", "ann", "laptop", "bob", "carol", "erin", "olga", "dan", "lost"]
            .map(|name| device(&folder, name));
    for device in [&registrar, &ann, &laptop, &bob, &carol, &erin, &olga] {
        device.ok(&rejoin);
    }
    // These two are shut out, and only learn the relays' new addresses.
    std::thread::scope(|scope| {
        for device in [&dan, &lost] {
            scope.spawn(|| device.run(&rejoin));
        }
    });
    for sender in [&carol, &laptop, &bob] {
        sender.ok(&["sync"]);
    }
    let mut fetched = ann.fetch();
    fetched.sort();
    assert_eq!(fetched, ["a queued post", "a waiting letter", "a waiting post"]);
    assert_eq!(olga.fetch(), ["queued by a name"]);

    assert_eq!(registrar.fetch(), ["a queued post"]);
    assert_that_the_board_is_kept(&folder, &registrar);
    let carols = entry(&registrar.json(&["roll-call", "board"]), "carol");
    assert_eq!([&carols["state"], &carols["note"]], ["needs_help", "Queued"]);

    erin.fetch();
    assert_eq!(erin.json(&["roll-call", "list"])[0]["text"], "Leave by the south road");

    dan.fails(&["fetch"], 3, "revoked");
    lost.fails(&["fetch"], 3, "signed this one out");
    bob.send("Convoy", "after the upgrade");
    let fetched = olga.json(&["fetch"]);
    assert_eq!(texts(&fetched), ["after the upgrade"]);
    assert_eq!(fetched[0]["disappears_after"], 3650 * 24 * 3600);
}
