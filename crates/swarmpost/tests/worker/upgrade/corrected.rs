//! Corrections, withdrawals and replies in every state. `releases/make-corrected` says what had been done.

use std::fs;

use serde_json::Value;

use super::seasoned::{assert_kept, device, lines, running};
use super::unpack;
use crate::harness::*;

const ARCHIVE: &str = "0.7.0-corrected";

/// The words that stand in a conversation, in the alphabet's order.
fn standing(worker: &Worker, with: &str) -> Vec<String> {
    let mut words = texts(&worker.json(&["history", with]));
    words.retain(|text| !text.is_empty());
    words.sort();
    words
}

fn row(worker: &Worker, with: &str, text: &str) -> String {
    let history = worker.json(&["history", with]);
    history.iter().find(|line| line["text"] == text).expect(text)["row"].to_string()
}

#[test]
fn each_device_shows_what_the_release_showed() {
    let folder = unpack(ARCHIVE);
    for name in ["ann", "laptop", "bob"] {
        let device = device(&folder, name);
        for said in folder.path().join("said").join(name).read_dir().unwrap().map(Result::unwrap) {
            let command = said.file_name().into_string().unwrap();
            let then = Value::from(lines(&fs::read(said.path()).unwrap()));
            let now = device.json(&Vec::from_iter(command.split(' ')));
            assert_kept(&then, &now.into(), &format!("{name}: {command}"));
        }
    }
}

#[test]
fn waiting_changes_arrive_and_earlier_messages_can_be_changed_again() {
    let (folder, _memory, network) = running(ARCHIVE);
    let [ann, laptop, bob] = ["ann", "laptop", "bob"].map(|name| {
        let device = device(&folder, name);
        device.ok(&["rejoin", "--invite", network.invite_file().to_str().unwrap()]);
        device
    });
    ann.ok(&["sync"]);
    bob.fetch();
    assert_eq!(
        standing(&bob, "Ann"),
        ["at the school", "level 2", "on Tuesday", "the new map", "which Monday?"]
    );

    ann.ok(&["send", "Bob", "level 3", "--id", "river", "--revise", "--wait"]);
    ann.ok(&["withdraw", &row(&ann, "Bob", "at the school"), "--wait"]);
    ann.ok(&["correct", &row(&ann, "Team", "the south road"), "stay indoors", "--wait"]);
    laptop.ok(&["correct", &row(&laptop, "Bob", "the new map"), "the last map", "--wait"]);
    bob.fetch();
    assert_eq!(standing(&bob, "Ann"), ["level 3", "on Tuesday", "the last map", "which Monday?"]);
    assert_eq!(standing(&bob, "Team"), ["stay indoors"]);
}

#[test]
fn a_released_backup_brings_back_only_the_words_that_stood() {
    let folder = unpack(ARCHIVE);
    let path = |name: &str| folder.path().join(name);
    let restored = Worker { home: path("restored"), ..device(&folder, "ann") };
    let (phrase, backup) = (fs::read_to_string(path("ann.phrase")).unwrap(), path("ann.backup"));
    let done = restored.run_with_input(&["restore", "--backup", backup.to_str().unwrap()], &phrase);
    assert_eq!(done.code, 0, "{}", done.stderr);
    assert_eq!(
        standing(&restored, "Bob"),
        ["at the school", "level 2", "on Tuesday", "the new map", "to be withdrawn", "which Monday?"]
    );
}
