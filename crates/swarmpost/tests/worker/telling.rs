//! What a reader must be told is told once, whichever command learnt it and whatever happens to `fetch`.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use swarmpost_base::WallTime;
use swarmpost_client::{Draft, Error, Home, Message, Row, StoreMode, Tx};
use swarmpost_map::Policy;

use crate::harness::*;

fn start_fetch(worker: &Worker, arguments: &[&str], stderr: impl Into<Stdio>) -> Child {
    let mut command = Command::new(PROGRAM);
    command.arg("--home").arg(&worker.home).args(["--json", "fetch"]).args(arguments);
    command.stdout(Stdio::piped()).stderr(stderr).spawn().unwrap()
}

fn parse(text: &str) -> Vec<Value> {
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn in_store<T>(worker: &Worker, work: impl FnOnce(&Tx) -> Result<T, Error>) -> T {
    let store = Home::unlock(&worker.home, None).unwrap().store(StoreMode::Shared).unwrap();
    store.write(WallTime(0), work).unwrap().0
}

/// Has `count` texts of `bytes` each wait on the reader's device, and returns them.
fn deliver(sender: &Worker, reader: &Worker, count: usize, bytes: usize) -> Vec<String> {
    let sent = Vec::from_iter((0..count).map(|number| format!("{number:>bytes$}")));
    let draft = |text: &String| Draft::to(reader.key(), Message::text(text));
    in_store(sender, |tx| sent.iter().try_for_each(|text| tx.queue(&draft(text)).map(drop)));
    sender.ok(&["sync"]);
    reader.ok(&["sync"]);
    sent
}

/// Waits until a `fetch` has filled its pipe, and returns the pipe.
fn stalled_output(fetch: &mut Child) -> impl BufRead + use<> {
    let (pipe, mut before) = (fetch.stdout.take().unwrap(), 0);
    eventually(|| {
        let unread = rustix::io::ioctl_fionread(&pipe).unwrap();
        std::mem::replace(&mut before, unread) == unread && unread > 0
    });
    BufReader::new(pipe)
}

#[test]
fn a_fetch_that_is_stopped_at_a_full_pipe_repeats_and_tears_nothing() {
    let world = World::running();
    let (alice, bob) = (world.worker("alice"), world.worker("bob"));
    for (signal, count, bytes) in
        [(Signal::TERM, 300, 100), (Signal::TERM, 30, 7000), (Signal::KILL, 300, 100)]
    {
        let sent = deliver(&alice, &bob, count, bytes);
        let mut follower = start_fetch(&bob, &["--follow"], Stdio::null());
        let (mut pipe, mut first) = (stalled_output(&mut follower), String::new());
        // So that its room ends in mid-batch.
        pipe.read_line(&mut first).unwrap();
        std::thread::sleep(Duration::from_millis(500));
        kill_process(Pid::from_child(&follower), signal).unwrap();
        follower.wait().unwrap();
        pipe.read_to_string(&mut first).unwrap();
        let mut printed = [texts(&parse(&first)), bob.fetch()].concat();
        if signal == Signal::KILL && printed.len() == count + 1 {
            printed.dedup();
        }
        assert!(printed == sent, "{} of {count} after {signal:?}", printed.len());
    }
}

#[test]
fn a_log_that_runs_out_of_room_has_each_line_whole_and_once() {
    let world = World::running();
    let (alice, bob) = (world.worker("alice"), world.worker("bob"));
    let (sent, log) = (deliver(&alice, &bob, 100, 10), world.path("inbox.log"));
    // The limit on a file's size holds for the store too, so the log starts close to a high one.
    let start = (64 << 20) - 10_000;
    File::create(&log).unwrap().set_len(start).unwrap();
    let fetch = |blocks: &str| {
        let script = r#"trap '' XFSZ; ulimit -f "$1"; exec "$2" --home "$3" --json fetch >> "$4""#;
        let mut shell = Command::new("sh");
        shell.args(["-c", script, "sh", blocks, PROGRAM]).arg(&bob.home).arg(&log).output().unwrap().status
    };
    assert!(!fetch("131072").success() && fetch("unlimited").success());
    assert_eq!(texts(&parse(&fs::read_to_string(&log).unwrap()[start as usize..])), sent);
}

#[test]
fn a_text_is_printed_once_though_its_file_is_saved_or_deleted_first() {
    let world = World::running();
    let (alice, bob) = (world.worker("alice"), world.worker("bob"));
    let (file, long) = (world.file("map.bin", 50_000).0, "report ".repeat(2000));
    bob.ok(&["low-data", "on"]);
    let cases: [(&str, &str, &[&str]); 5] = [
        ("saved unseen", "sync", &["save"]),
        ("saved after its preview", "fetch", &["save"]),
        (&long, "fetch", &["save"]),
        ("deleted unseen", "sync", &["delete", "--file"]),
        ("deleted after its preview", "fetch", &["delete", "--file"]),
    ];
    for (text, first, then) in cases {
        alice.ok(&["send", &bob.address, text, "--file", &file, "--wait"]);
        let mut lines = bob.json(&[first]);
        let row = bob.json(&["history", "--waiting"])[0]["row"].to_string();
        lines.extend(bob.json(&[then, &[&row]].concat()));
        lines.extend(bob.json(&["fetch"]));
        assert_eq!(lines.iter().filter(|line| line["text"] == text).count(), 1, "{text:.30}");
    }
}

#[test]
fn missed_mail_that_doctor_learnt_of_is_told_once() {
    let world = World::running();
    let (alice, bob, spare) = (world.worker("alice"), world.worker("bob"), world.newcomer("spare"));
    fs::create_dir(&spare.home).unwrap();
    for file in fs::read_dir(&bob.home).unwrap().flatten() {
        fs::copy(file.path(), spare.home.join(file.file_name())).unwrap();
    }
    deliver(&alice, &bob, 3, 1);
    bob.ok(&["drop"]);
    eventually(|| {
        spare.run(&["doctor"]);
        spare.status()["dropped"] == 3
    });
    let told = |command| spare.run(&[command]).stderr.contains("3 messages dropped");
    assert_eq!([told("sync"), told("fetch")], [true, false]);
}

#[test]
fn a_follower_warns_of_a_file_that_will_expire_without_reconnecting() {
    let world = World::with_policy(Policy { retention: Duration::from_hours(48), ..Policy::default() });
    let (alice, bob, log) = (world.worker("alice"), world.worker("bob"), world.path("notices"));
    bob.ok(&["low-data", "on"]);
    let mut follower = start_fetch(&bob, &["--follow"], File::create(&log).unwrap());
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    let mut pass = |arguments: &[&str]| {
        alice.ok(&[&["send", &bob.address, "--wait"], arguments].concat());
        lines.next().unwrap().unwrap();
    };
    let warnings = || fs::read_to_string(&log).unwrap().matches(r#""type":"expiring""#).count();
    pass(&["before"]);
    pass(&["--file", &world.file("map.bin", 50_000).0]);
    eventually(|| warnings() > 0);
    pass(&["after"]);
    kill_process(Pid::from_child(&follower), Signal::TERM).unwrap();
    follower.wait().unwrap();
    assert_eq!(warnings(), 1);
}

#[test]
fn a_message_or_file_that_is_deleted_while_its_batch_is_printed_is_passed_over() {
    let world = World::running();
    let (alice, bob) = (world.worker("alice"), world.worker("bob"));
    let mut sent = deliver(&alice, &bob, 200, 100);
    for name in ["gone", "kept"] {
        alice.ok(&["send", &bob.address, name, "--file", &world.file(name, 50_000).0, "--wait"]);
    }
    bob.ok(&["sync"]);
    let mut fetch = start_fetch(&bob, &[], Stdio::null());
    let (mut pipe, mut printed) = (stalled_output(&mut fetch), String::new());
    in_store(&bob, |tx| tx.delete(Row(201)).and_then(|()| tx.delete_file(Row(202))));
    pipe.read_to_string(&mut printed).unwrap();
    sent.push("kept".into());
    assert!(fetch.wait().unwrap().success() && texts(&parse(&printed)) == sent);
    assert!(!bob.home.join("downloads").exists());
}

#[test]
fn a_message_that_is_deleted_while_an_earlier_file_is_written_ends_nothing() {
    let world = World::running();
    let (alice, bob) = (world.worker("alice"), world.worker("bob"));
    for name in ["first", "gone", "last"] {
        alice.ok(&["send", &bob.address, name, "--file", &world.file(name, 100).0, "--wait"]);
    }
    bob.ok(&["sync"]);
    let sql = "CREATE TRIGGER meanwhile AFTER INSERT ON copies BEGIN DELETE FROM messages WHERE row = 2; END";
    in_store(&bob, |tx| Ok(tx.tables().execute(sql, [])?));
    assert_eq!(bob.fetch(), ["first", "last"]);
}

#[test]
fn a_name_that_the_folder_refuses_stops_no_mail() {
    let world = World::running();
    let (alice, bob) = (world.worker("alice"), world.worker("bob"));
    // A path has at most 4,095 bytes, so this leaves a name no more than 150.
    let mut folder = world.path("deep");
    while folder.len() < 3945 {
        folder += "/dddddddddd";
    }
    let (file, data) = world.file(&format!("{}.pdf", "n".repeat(180)), 100);
    alice.ok(&["send", &bob.address, "--file", &file, "--wait"]);
    alice.send(&bob.address, "after");
    let lines = bob.json(&["fetch", "--downloads", &folder]);
    assert!(contents(&lines[0]) == data && lines[1]["text"] == "after");
}

#[test]
fn a_follower_outlasts_a_store_that_cannot_be_written() {
    let world = World::running();
    let (alice, bob, log) = (world.worker("alice"), world.worker("bob"), world.path("notices"));
    let run = |sql| in_store(&bob, |tx| Ok(tx.tables().execute(sql, [])?));
    run("CREATE TRIGGER full BEFORE INSERT ON messages BEGIN SELECT raise(ABORT, 'disk is full'); END");
    alice.send(&bob.address, "once");
    let mut follower = start_fetch(&bob, &["--follow"], File::create(&log).unwrap());
    eventually(|| fs::read_to_string(&log).unwrap().contains("disk is full"));
    run("DROP TRIGGER full");
    let line = BufReader::new(follower.stdout.take().unwrap()).lines().next();
    follower.kill().and_then(|()| follower.wait()).unwrap();
    assert_eq!(texts(&parse(&line.unwrap().unwrap())), ["once"]);
}
