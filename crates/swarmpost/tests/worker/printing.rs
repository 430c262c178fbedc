//! `fetch` beside a reader that has stopped reading, and when it is killed.

use std::io::Read;
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};

use crate::harness::*;

fn start_fetch(worker: &Worker, arguments: &[&str]) -> Child {
    let mut command = Command::new(PROGRAM);
    command.arg("--home").arg(&worker.home).args(["--json", "fetch"]).args(arguments);
    command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap()
}

fn exit_code(child: &mut Child) -> Option<i32> {
    eventually(|| child.try_wait().unwrap().is_some());
    child.wait().unwrap().code()
}

fn interrupt(child: &Child) {
    kill_process(Pid::from_child(child), Signal::INT).unwrap();
}

#[test]
fn an_open_pager_hangs_neither_its_own_fetch_nor_the_next() {
    let world = World::running();
    let (alice, bob) = (world.worker("alice"), world.worker("bob"));
    let more_than_a_pipe_holds = "long report ".repeat(50_000);
    let sent = alice.run_with_input(&["send", &bob.address, "-", "--wait"], &more_than_a_pipe_holds);
    assert_eq!(sent.code, 0, "{sent:?}");
    bob.ok(&["sync"]);

    let mut paged = start_fetch(&bob, &[]);
    paged.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    assert_eq!(exit_code(&mut start_fetch(&bob, &["--timeout", "1"])), Some(1));
    bob.fails(&["fetch", "--timeout", "1"], 1, "another `fetch` is still printing");

    // Once it has fetched, it is waiting for its turn to print.
    alice.send(&bob.address, "later");
    let mut follower = start_fetch(&bob, &["--follow"]);
    eventually(|| bob.status()["new"] == 2);
    interrupt(&follower);
    assert_eq!(exit_code(&mut follower), Some(0));

    interrupt(&paged);
    assert_eq!(exit_code(&mut paged), Some(1));
    assert_eq!(bob.fetch(), [more_than_a_pipe_holds, "later".to_owned()]);
}

#[test]
fn a_fetch_that_is_killed_as_it_writes_a_file_leaves_only_whole_files() {
    let world = World::running();
    let (alice, bob) = (world.worker("alice"), world.worker("bob"));
    let (path, data) = world.file("survey.bin", 20_000_000);
    alice.ok(&["send", &bob.address, "--file", &path, "--wait"]);
    bob.ok(&["sync"]);

    let folder = bob.home.join("downloads");
    let files = || std::fs::read_dir(&folder).into_iter().flatten().map(|file| file.unwrap().path());
    let mut fetch = start_fetch(&bob, &[]);
    while files().next().is_none() && fetch.try_wait().unwrap().is_none() {}
    fetch.kill().unwrap();
    fetch.wait().unwrap();
    assert_eq!(files().collect::<Vec<_>>(), [folder.join("survey.bin")]);
    assert!(std::fs::read(folder.join("survey.bin")).unwrap() == data);
}
