//! A network and devices on which most commands have been used. `releases/make-seasoned` says what had been done.

use std::fs;
use std::path::Path;
use std::process::{Command, Output};

use serde_json::Value;
use swarmpost_local::LocalNetwork;
use tempfile::TempDir;

use super::{state, unpack, upgraded};
use crate::harness::*;

const ARCHIVES: [&str; 4] = ["0.4.0-seasoned", "0.5.0-seasoned", "0.6.0-seasoned", "0.7.0-seasoned"];
const DEVICES: [&str; 5] = ["ann", "spare", "bob", "carol", "dan"];

pub(super) fn device(folder: &TempDir, name: &str) -> Worker {
    let passphrase = folder.path().join("passphrase");
    let passphrase_file = (name == "bob" && passphrase.exists()).then(|| passphrase.display().to_string());
    let home = folder.path().join(name);
    let worker = Worker { home, address: String::new(), passphrase_file, environment: Vec::new() };
    Worker { address: worker.ok(&["address"]).trim_end().to_owned(), ..worker }
}

pub(super) fn running(archive: &str) -> (TempDir, TempDir, LocalNetwork) {
    let (folder, memory) = (unpack(archive), TempDir::new_in("/dev/shm").unwrap());
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let network = runtime.block_on(upgraded(&folder.path().join("network"), memory.path(), archive));
    (folder, memory, network)
}

fn operate(folder: &Path, command: &str) -> Output {
    let mut program = Command::new(PROGRAM);
    program.arg("--json").args(command.split_whitespace()).env("SWARMPOST_OPERATOR", folder).output().unwrap()
}

pub(super) fn lines(text: &[u8]) -> Vec<Value> {
    serde_json::Deserializer::from_slice(text).into_iter().map(Result::unwrap).collect()
}

/// Every fact in `then` must be in `now`. Fields may be added, and the program's own sentences reworded.
pub(super) fn assert_kept(then: &Value, now: &Value, place: &str) {
    match (then, now) {
        (Value::Object(fields), _) => {
            let is_sentence = |name: &str| name == "reason" || name == "text" && !fields.contains_key("row");
            for (name, value) in fields.iter().filter(|(name, _)| !is_sentence(name)) {
                assert_kept(value, &now[name], &format!("{place}.{name}"));
            }
        }
        (Value::Array(before), Value::Array(after)) if before.len() == after.len() => {
            for (index, (then, now)) in before.iter().zip(after).enumerate() {
                assert_kept(then, now, &format!("{place}[{index}]"));
            }
        }
        _ => assert_eq!(now, then, "{place}"),
    }
}

#[test]
fn each_device_shows_what_the_release_showed() {
    ARCHIVES.into_iter().for_each(assert_that_devices_show_the_same);
}

fn assert_that_devices_show_the_same(archive: &str) {
    let folder = unpack(archive);
    for name in DEVICES {
        let device = device(&folder, name);
        for said in folder.path().join("said").join(name).read_dir().unwrap().map(Result::unwrap) {
            let command = said.file_name().into_string().unwrap();
            let (then, now) =
                (lines(&fs::read(said.path()).unwrap()), device.json(&Vec::from_iter(command.split(' '))));
            assert_kept(&then.into(), &now.into(), &format!("{name}: {command}"));
        }
    }
}

#[test]
fn a_released_backup_brings_back_the_saved_mail_and_the_contacts() {
    ["0.5.0-seasoned", "0.6.0-seasoned", "0.7.0-seasoned"]
        .into_iter()
        .for_each(assert_that_the_backup_restores);
}

fn assert_that_the_backup_restores(archive: &str) {
    let folder = unpack(archive);
    let path = |name: &str| folder.path().join(name);
    let restored = Worker { home: path("restored"), ..device(&folder, "ann") };
    let (phrase, backup) = (fs::read_to_string(path("ann.phrase")).unwrap(), path("ann.backup"));
    let done = restored.run_with_input(&["restore", "--backup", backup.to_str().unwrap()], &phrase);
    assert_eq!(done.code, 0, "{}", done.stderr);
    let said = |command| lines(&fs::read(path(&format!("said/ann/{command}"))).unwrap());
    let saved = |lines: Vec<Value>| Vec::from_iter(lines.into_iter().filter(|line| line["state"] == "saved"));
    let (then, now) =
        (saved(said("history Bob")), saved(restored.json(&["history", &device(&folder, "bob").address])));
    assert!(then.len() > 3);
    assert_eq!(texts(&now), texts(&then));
    let names = |lines: Vec<Value>| {
        Vec::from_iter(
            lines.iter().map(|line| ["name", "address"].map(|field| line.get(field).unwrap().clone())),
        )
    };
    assert_eq!(names(restored.json(&["contact", "list"])), names(said("contact list")));
}

#[test]
fn what_was_owed_arrives_once_and_ids_blocks_and_removals_still_hold() {
    std::thread::scope(|scope| {
        for archive in ARCHIVES {
            scope.spawn(|| assert_that_what_was_owed_arrives(archive));
        }
    });
}

fn assert_that_what_was_owed_arrives(archive: &str) {
    let (folder, _memory, network) = running(archive);
    let [ann, spare, bob, carol, dan] = DEVICES.map(|name| {
        let device = device(&folder, name);
        device.ok(&["rejoin", "--invite", network.invite_file().to_str().unwrap()]);
        device
    });
    for id in ["report-1", "file-1", "deleted-1", "queued-1"] {
        assert_eq!(ann.run(&["send", "Bob", "other words", "--id", id]).code, 2, "{id}");
    }
    // An unpacked home is a copy, which asks before it makes its queued changes.
    ann.fails(&["sync"], 3, "held");
    ann.ok(&["group", "confirm", "News", "--wait"]);
    ann.ok(&["send", "Bob", "labelled", "--id", "report-1", "--wait"]);
    ann.ok(&["send", "Team", "before the removal", "--id", "post-1", "--wait"]);
    spare.ok(&["send", &bob.address, "queued", "--id", "queued-1", "--wait"]);
    dan.send(&bob.address, "still blocked");
    assert_eq!(bob.fetch(), ["waiting", "queued"]);
    bob.ok(&["sync"]);
    assert_eq!(bob.status()["low_data"], true);

    ann.send("News", "welcome");
    let mut fetched = carol.fetch();
    fetched.sort();
    assert_eq!(fetched, ["queued post", "welcome"]);
    assert!(spare.fetch().contains(&"queued post".to_owned()));

    let fetched = dan.json(&["fetch"]);
    let numbers: String = (1..=25_000).map(|number| format!("{number}\n")).collect();
    assert_eq!(texts(&fetched), ["fills the mailbox", "refused"]);
    assert!(fetched.iter().all(|line| contents(line) == numbers.as_bytes()));
    assert_eq!([state(&dan, "Crew").0, state(&bob, "Past").0], ["removed", "left"]);

    bob.ok(&["group", "remove", "Team", &carol.address, "--wait"]);
    assert_eq!(state(&ann, "Team"), ("active".to_owned(), 2));
}

#[test]
fn the_operators_settings_passes_keys_and_eviction_still_hold() {
    ARCHIVES.into_iter().for_each(assert_that_decisions_hold);
}

fn assert_that_decisions_hold(archive: &str) {
    let (folder, _memory, network) = running(archive);
    let path = |name: &str| folder.path().join(name);
    let then = |command| lines(&fs::read(path(&format!("said/network/{command}"))).unwrap());
    let now = |operator, command| lines(&operate(&path(operator), command).stdout);
    for command in ["network set", "network pass list"] {
        let mut expected = then(command);
        // It is no setting: it rises once every node has been upgraded.
        expected[0]
            .get_mut("feature_level")
            .into_iter()
            .for_each(|level| *level = swarmpost_wire::LEVEL.into());
        assert_kept(&expected.into(), &now("network", command).into(), command);
    }
    let column =
        |lines: Vec<Value>, name| Vec::from_iter(lines.iter().map(|line| line.get(name).unwrap().clone()));
    assert!(column(now("network", "network log"), "at").starts_with(&column(then("network log"), "at")));
    fs::copy(path("network/network.toml"), path("monitor/network.toml")).unwrap();
    for name in ["node", "host", "duty"] {
        assert_eq!(column(now("monitor", "node list"), name), column(then("node list"), name));
    }

    let admitted = operate(&path("network"), &format!("network admit {}", path("evicted-card").display()));
    assert!(String::from_utf8_lossy(&admitted.stderr).contains("evicted"), "{admitted:?}");
    assert_eq!(now("network", "node list").len(), then("node list").len());

    let invite = |file: &Path| fs::read_to_string(file).unwrap().parse::<swarmpost_map::Invite>().unwrap();
    let mut revoked = invite(&network.invite_file());
    revoked.pass = invite(&path("revoked-invite")).pass;
    let latecomer = Worker { home: path("latecomer"), ..device(&folder, "dan") };
    latecomer.ok(&["init", "--invite", &revoked.to_string()]);
    latecomer.fails(&["sync"], 3, "invite");
}
