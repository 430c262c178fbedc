//! One process on a home that is stopped, cut off, older or differently routed.

use std::fs::{self, File};
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};

use crate::harness::*;
use crate::routes::{Proxy, closed_address, use_proxy};

#[test]
fn mail_leaves_past_a_suspended_follower_which_then_carries_on() {
    let world = World::running();
    let (alice, bob) = (world.worker("alice"), world.worker("bob"));
    let mut command = Command::new(PROGRAM);
    command.arg("--home").arg(&alice.home).args(["fetch", "--follow"]).stdout(Stdio::null());
    let mut follower = command.stderr(Stdio::null()).spawn().unwrap();
    let signal = |signal| kill_process(Pid::from_child(&follower), signal).unwrap();
    eventually(|| !alice.status()["last_sync"].is_null());
    signal(Signal::STOP);
    let sent = alice.run(&["send", &bob.address, "urgent", "--urgent", "--wait"]);
    signal(Signal::CONT);
    alice.ok(&["send", &bob.address, "later", "--timeout", "0"]);
    eventually(|| alice.json(&["outbox"]).is_empty());
    follower.kill().and_then(|()| follower.wait()).unwrap();
    assert_eq!(sent.code, 0, "{sent:?}");
    assert_eq!(bob.fetch(), ["urgent", "later"]);
}

#[test]
fn mail_leaves_past_a_follower_that_has_no_link() {
    let (world, (nowhere, _kept)) = (World::running(), closed_address());
    let (mut alice, bob) = (world.worker("alice"), world.worker("bob"));
    use_proxy(&mut alice, "ALL_PROXY", format!("socks5://{nowhere}"));
    let _follower = alice.start(&["fetch", "--follow"]);
    eventually(|| crate::owner::is_owned(&alice));
    alice.environment.clear();
    alice.send(&bob.address, "help");
    assert_eq!(bob.fetch(), ["help"]);
}

#[test]
fn nothing_is_queued_with_a_proxy_while_another_process_would_send_it_without() {
    let (world, (nowhere, _kept)) = (World::running(), closed_address());
    let (mut alice, bob) = (world.worker("alice"), world.worker("bob"));
    let direct = alice.start(&["fetch", "--follow"]);
    eventually(|| !alice.status()["last_sync"].is_null());
    let proxy = Proxy::with_allowance(nowhere, usize::MAX);
    use_proxy(&mut alice, "ALL_PROXY", format!("socks5://{}", proxy.address));
    alice.fails(&["send", &bob.address, "round", "--wait"], 1, "without the proxy");
    alice.fails(&["group", "create", "pair", &bob.address], 1, "without the proxy");
    // That has the owner replaced twice, and the follower has yet to find the last.
    alice.run(&["fetch", "--timeout", "1"]);
    alice.fails(&["send", &bob.address, "round", "--timeout", "0"], 1, "without the proxy");
    alice.ok(&["contact", "add", "Bob", &bob.address]);
    drop(direct);
    let _proxied = alice.start(&["fetch", "--follow"]);
    alice.send(&bob.address, "through");
    assert_eq!(bob.fetch(), ["through"]);
}

#[test]
fn a_store_is_not_upgraded_under_an_earlier_program() {
    let world = World::stopped();
    let mut worker = world.newcomer("unpacked");
    fs::create_dir(&worker.home).unwrap();
    let archive = format!("{}/tests/releases/0.2.0-groups.tar.gz", env!("CARGO_MANIFEST_DIR"));
    assert!(Command::new("tar").args(["xzf", &archive, "-C"]).arg(&worker.home).status().unwrap().success());
    worker.home.push("ann");
    // Every release has this lock for as long as it has the store open.
    let (earlier, before) =
        (File::open(&worker.home).unwrap(), fs::read(worker.home.join("mail.db")).unwrap());
    earlier.lock_shared().unwrap();
    worker.fails(&["status"], 1, "an earlier Swarmpost is still using");
    assert!(fs::read(worker.home.join("mail.db")).unwrap() == before);
    drop(earlier);
    std::thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(|| worker.status()))));
}

#[test]
fn a_follower_that_exempts_the_guards_by_their_addresses_counts_as_having_no_proxy() {
    let (world, (nowhere, _kept)) = (World::running(), closed_address());
    let (mut alice, bob) = (world.worker("alice"), world.worker("bob"));
    use_proxy(&mut alice, "ALL_PROXY", format!("socks5://{nowhere}"));
    alice.environment.push(("NO_PROXY", "localhost,127.0.0.0/8".to_owned()));
    let _exempt = alice.start(&["fetch", "--follow"]);
    eventually(|| !alice.status()["last_sync"].is_null());
    alice.send(&bob.address, "exempt too");
    alice.environment.push(("NO_PROXY", "localhost,10.0.0.0/8".to_owned()));
    alice.fails(&["send", &bob.address, "round", "--wait"], 1, "without the proxy");
    assert_eq!(bob.fetch(), ["exempt too"]);
}

#[test]
fn a_command_that_gets_ctrl_z_holds_up_no_other() {
    others_get_past_a_command_that_is_sent(Signal::TSTP);
}

#[test]
fn nor_does_one_that_sigstop_catches() {
    others_get_past_a_command_that_is_sent(Signal::STOP);
}

fn is_stopped(child: &std::process::Child) -> bool {
    fs::read_to_string(format!("/proc/{}/stat", child.id())).unwrap().contains(") T ")
}

fn others_get_past_a_command_that_is_sent(signal: Signal) {
    let world = World::running();
    let (alice, bob) = (world.worker("alice"), world.worker("bob"));
    let written = Vec::from_iter((0..40).map(|number| format!("{number} {}", "word ".repeat(1000))));
    written.iter().for_each(|text| _ = alice.ok(&["send", &bob.address, text, "--timeout", "0"]));
    alice.ok(&["sync"]);
    let start = |arguments: &[&str]| {
        let mut command = Command::new(PROGRAM);
        // As a shell with job control starts it.
        std::os::unix::process::CommandExt::process_group(&mut command, 0);
        command
            .arg("--home")
            .arg(&bob.home)
            .arg("--json")
            .args(arguments)
            .stdout(Stdio::piped())
            .spawn()
            .unwrap()
    };
    let suspend = |child: &std::process::Child| {
        kill_process(Pid::from_child(child), signal).unwrap();
        eventually(|| is_stopped(child));
    };

    // Its pipe fills, so it is in the middle of a batch.
    let paged = start(&["fetch"]);
    eventually(|| rustix::io::ioctl_fionread(paged.stdout.as_ref().unwrap()).unwrap() > 0);
    suspend(&paged);
    let rest = bob.fetch();
    eventually(|| is_stopped(&paged));
    kill_process(Pid::from_child(&paged), Signal::CONT).unwrap();
    let stdout = String::from_utf8(paged.wait_with_output().unwrap().stdout).unwrap();
    assert!(!rest.is_empty());
    assert!([texts(&Ran { code: 0, stdout, stderr: String::new() }.lines()), rest].concat() == written);

    // A large file passes through the log, so this is inside its write.
    let mut send = start(&[
        "send",
        &alice.address,
        "--file",
        &world.file("survey", 25_000_000).0,
        "--no-compress",
        "--wait",
    ]);
    while fs::metadata(bob.home.join("mail.db-wal")).map_or(0, |facts| facts.len()) < 1_000_000 {
        assert!(send.try_wait().unwrap().is_none());
    }
    suspend(&send);
    let other = bob.run(&["send", &alice.address, "past it", "--timeout", "0"]);
    eventually(|| is_stopped(&send));
    send.kill().and_then(|()| send.wait()).unwrap();
    assert_eq!(other.code, 0, "{other:?}");
}

#[test]
fn sync_counts_a_message_whose_file_is_held() {
    let world = World::running();
    let (alice, bob) = (world.worker("alice"), world.worker("bob"));
    bob.ok(&["low-data", "on"]);
    alice.ok(&["send", &bob.address, "--file", &world.file("survey", 50_000).0, "--wait"]);
    assert!(bob.ok(&["sync"]).contains("received 1"));
    assert!(bob.ok(&["sync"]).contains("received 0"));
}

#[test]
fn ctrl_z_stops_no_command_that_ignores_it_or_that_no_shell_could_resume() {
    let world = World::running();
    let (alice, bob) = (world.worker("alice"), world.worker("bob"));
    for start in [&["sh", "-c", "trap '' TSTP; exec \"$@\"", "sh"][..], &["setsid"]] {
        let mut command = Command::new(start[0]);
        command.args(&start[1..]).arg(PROGRAM).arg("--home").arg(&bob.home).args(["fetch", "--follow"]);
        if start[0] == "sh" {
            std::os::unix::process::CommandExt::process_group(&mut command, 0);
        }
        let mut follower = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        let is_printed = |text| {
            alice.send(&bob.address, text);
            let is_shown = || {
                let has_come =
                    texts(&bob.json(&["history", &alice.address])).pop().is_some_and(|last| last == text);
                has_come && bob.status()["new"] == 0
            };
            eventually(|| is_stopped(&follower) || is_shown());
            !is_stopped(&follower)
        };
        let goes_on = is_printed("before")
            && kill_process(Pid::from_child(&follower), Signal::TSTP).is_ok()
            && is_printed("after");
        follower.kill().and_then(|()| follower.wait()).unwrap();
        assert!(goes_on, "{start:?}");
    }
}

#[test]
fn ctrl_z_on_a_command_whose_store_is_being_opened_holds_up_no_other() {
    let world = World::stopped();
    let ann = world.worker("ann");
    // An owner that finds a log takes this turn before it opens the store.
    let _store = swarmpost_client::Home::unlock(&ann.home, None).unwrap().store(Default::default()).unwrap();
    let turn = File::create(ann.home.join("turn.lock")).unwrap();
    turn.lock().unwrap();
    let mut command = Command::new(PROGRAM);
    std::os::unix::process::CommandExt::process_group(&mut command, 0);
    let mut follower = command.arg("--home").arg(&ann.home).args(["fetch", "--follow"]).spawn().unwrap();
    eventually(|| crate::owner::is_owned(&ann));
    rustix::process::kill_process_group(Pid::from_child(&follower), Signal::TSTP).unwrap();
    eventually(|| is_stopped(&follower));
    drop(turn);
    let other = ann.run(&["low-data", "on"]);
    follower.kill().and_then(|()| follower.wait()).unwrap();
    assert_eq!(other.code, 0, "{other:?}");
}
