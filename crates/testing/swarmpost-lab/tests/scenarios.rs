//! Whole runs on real processes.

use std::{
    collections::HashSet,
    fs,
    io::{BufRead, BufReader},
    path::{Path, PathBuf},
    process::{Child, Command, Output, Stdio},
    thread::sleep,
    time::{Duration, Instant, UNIX_EPOCH},
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

/// Each run is dozens of processes, and one that is starved of CPU is invalid.
fn take_turn() -> fs::File {
    let turn = fs::File::create(concat!(env!("CARGO_TARGET_TMPDIR"), "/lab-turn.lock")).unwrap();
    turn.lock().unwrap();
    turn
}

fn lab() -> Command {
    Command::new(env!("CARGO_BIN_EXE_swarmpost-lab"))
}

fn run(scenario: &str, out: &Path) -> Command {
    let mut command = lab();
    let file = format!("{}/../../../scenarios/{scenario}.toml", env!("CARGO_MANIFEST_DIR"));
    command.args(["run", &file, "--out"]).arg(out).stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

fn assert_passed(output: &Output) {
    let said = [&output.stderr, &output.stdout].map(|bytes| String::from_utf8_lossy(bytes)).concat();
    assert!(output.status.success(), "{said}");
}

/// The report in `out`, which must show that every promise was put to the test.
fn report(out: &Path) -> Value {
    let report: Value = serde_json::from_slice(&fs::read(out.join("report.json")).unwrap()).unwrap();
    for (promise, verdict) in report["promises"].as_object().unwrap() {
        assert!(verdict["checked"].as_u64() > Some(0) && verdict["violations"] == 0, "{promise}: {verdict}");
    }
    assert_eq!(report["sends"], report["acknowledged"]);
    report
}

fn actions(report: &Value) -> Vec<&str> {
    report["faults"].as_array().unwrap().iter().map(|fault| fault["action"].as_str().unwrap()).collect()
}

/// Reads a run's progress until it says `words`, and returns that line.
fn wait_to_hear(run: &mut Child, words: &str) -> String {
    let mut lines = BufReader::with_capacity(1, run.stderr.as_mut().unwrap()).lines().map(Result::unwrap);
    lines.find(|line| line.contains(words)).expect("the run ended early")
}

/// The folders in `/proc` of every child of `run`.
fn children(run: &Child) -> Vec<PathBuf> {
    let is_child = |folder: &PathBuf| {
        fs::read_to_string(folder.join("status"))
            .is_ok_and(|status| status.contains(&format!("PPid:\t{}\n", run.id())))
    };
    fs::read_dir("/proc").unwrap().map(|entry| entry.unwrap().path()).filter(is_child).collect()
}

#[test]
fn old_mail_that_was_written_into_the_logs_is_served_expires_and_is_copied_whole() {
    let (_turn, out) = (take_turn(), tempfile::tempdir().unwrap());
    assert_passed(&run("stocked", out.path()).output().unwrap());
    let notes = report(out.path())["notes"].to_string();
    assert!(notes.contains("messages were read through onions"), "{notes}");
    assert!(
        notes.contains("the stock's 28 copies") && notes.contains("the fewest whole copies: 7"),
        "{notes}"
    );
}

#[test]
fn smoke_passes_and_its_history_fails_once_a_message_is_taken_out() {
    let (_turn, out) = (take_turn(), tempfile::tempdir().unwrap());
    assert_passed(&run("smoke", out.path()).output().unwrap());
    let report = report(out.path());
    assert!(report["sends"].as_u64() > Some(900));
    assert_eq!(actions(&report), ["kill"]);
    assert!(out.path().join("nodes/n10/node.log").exists() && !out.path().join("nodes/n10/data").exists());

    let history = out.path().join("history.jsonl");
    assert_passed(&lab().arg("check").arg(&history).output().unwrap());
    let text = fs::read_to_string(&history).unwrap();
    let damaged: Vec<_> = text.lines().filter(|line| !line.contains("\"fresh-w50\"")).collect();
    fs::write(&history, damaged.join("\n")).unwrap();
    assert_eq!(lab().arg("check").arg(&history).output().unwrap().status.code(), Some(1));
}

#[test]
fn a_fleet_that_grows_loses_disks_and_shrinks_keeps_every_promise() {
    let (_turn, out) = (take_turn(), tempfile::tempdir().unwrap());
    assert_passed(&run("churn-short", out.path()).output().unwrap());
    let report = report(out.path());
    for action in ["restart", "join", "wipe", "leave", "power-loss"] {
        assert!(actions(&report).contains(&action), "no {action} was applied");
    }
}

#[test]
fn every_other_kind_of_worker_and_fault_keeps_every_promise() {
    let (_turn, out) = (take_turn(), tempfile::tempdir().unwrap());
    assert_passed(&run("sampler", out.path()).output().unwrap());
    assert_eq!(actions(&report(out.path())).len(), 9);
    assert!(fs::read_to_string(out.path().join("history.jsonl")).unwrap().contains("\"op\":\"unreachable\""));
}

#[test]
fn a_backlog_has_its_correspondents_and_the_swarms_order_and_posters_read_their_own_posts() {
    let (_turn, out) = (take_turn(), tempfile::tempdir().unwrap());
    let (file, run) = (out.path().join("scenario.toml"), out.path().join("run"));
    let scenario = "name = 'a'\nduration = '5s'\nfleet = { nodes = 10, rtt = '0ms..40ms' }\ntraffic = { correspondents = 50 }
        workers = [{ name = 'back', count = 2, backlog = 300 }, { name = 'office', count = 60, sends_per_second = 20 }]
        groups = [{ members = 3, posts_per_second = 10, backlog = 5 }]";
    fs::write(&file, scenario).unwrap();
    assert_passed(&lab().arg("run").arg(&file).arg("--out").arg(&run).output().unwrap());
    let history = fs::read_to_string(run.join("history.jsonl")).unwrap();
    let lines: Vec<Value> = history.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let of = |op: &'static str| lines.iter().filter(move |line| line["op"] == op);

    let mailbox = &of("worker").find(|line| line["client"] == "w0").unwrap()["mailbox"];
    let mut sends = Vec::from_iter(of("send").filter(|line| line["mailbox"] == *mailbox));
    assert_eq!(HashSet::<_>::from_iter(sends.iter().map(|line| &line["client"])).len(), 50);
    sends.sort_by(|a, b| a["end"].as_f64().unwrap().total_cmp(&b["end"].as_f64().unwrap()));
    let pages = of("fetch").filter(|line| line["client"] == "fresh-w0");
    let read = pages.flat_map(|page| page["messages"].as_array().unwrap()).map(|message| &message["id"]);
    assert!(read.take(300).eq(sends[..300].iter().map(|line| &line["id"])));

    let posts = Vec::from_iter(
        of("send").filter(|post| of("worker").all(|worker| worker["mailbox"] != post["mailbox"])),
    );
    assert!(posts.len() > 20);
    // Its three members, and the fresh reader.
    assert!(posts.iter().all(|post| of("deliver").filter(|line| line["id"] == post["id"]).count() == 4));
}

#[test]
fn a_crowd_finds_changed_records_at_starved_guards() {
    let (_turn, out) = (take_turn(), tempfile::tempdir().unwrap());
    let (file, run) = (out.path().join("scenario.toml"), out.path().join("run"));
    let wire_bytes = |changed: bool| {
        let scenario = format!(
            "name = 'a'\nduration = '6s'\nfleet = {{ nodes = 10, read_guard_cpu = 0.05 }}
            workers = [{{ name = 'back', count = 40, wake_at = '1s', receive = 'poll:300s' }}]
            groups = [{{ count = 5, members = 40, backlog = 2, changed = {changed} }}]"
        );
        fs::write(&file, scenario).unwrap();
        assert_passed(&lab().arg("run").arg(&file).arg("--out").arg(&run).output().unwrap());
        let report = report(&run);
        let mut notes = report["notes"].as_array().unwrap().iter().filter_map(Value::as_str);
        let used = notes.find_map(|note| note.strip_prefix("CPU of read guards: ")).unwrap();
        assert!(used.trim_end_matches(" s").parse::<f64>().unwrap() <= 0.4, "{used}");
        report["classes"]["back"]["wire_bytes_per_byte"].as_f64().unwrap()
    };
    let (same, changed) = (wire_bytes(false), wire_bytes(true));
    assert!(changed > 1.3 * same, "{changed} bytes on the link for each byte, and otherwise {same}");
}

#[test]
fn thin_and_whole_staff_fetch_the_changes_to_their_book_and_their_groups() {
    let (_turn, out) = (take_turn(), tempfile::tempdir().unwrap());
    let (file, run) = (out.path().join("scenario.toml"), out.path().join("run"));
    let class = "count = 20, wake_at = '1s', receive = 'poll:300s', syncs = true, backlog = 2";
    let scenario = format!(
        "name = 'a'\nduration = '4s'\nfleet = {{ nodes = 10 }}
        workers = [{{ name = 'thin', {class}, thin_of = 'whole' }}, {{ name = 'whole', {class} }}]
        groups = [
            {{ role = 'all-staff', members = 40, others = 8000, backlog = 2, posts_per_second = 1, left = 300, joined = 500 }},
            {{ role = 'team', count = 4, members = 40, backlog = 1, posts_per_second = 0.5, joined = 1 }},
        ]"
    );
    fs::write(&file, scenario).unwrap();
    assert_passed(&lab().arg("run").arg(&file).arg("--out").arg(&run).output().unwrap());
    let report = report(&run);
    let [thin, whole] =
        ["thin", "whole"].map(|class| report["classes"][class]["packets_down_per_spell"].as_f64().unwrap());
    // The run has checked the whole workers' books, whose changes alone take over 45 packets.
    assert!((thin - whole).abs() < 20.0, "{thin} packets for a thin worker, and {whole} for a whole one");
}

#[test]
fn mimes_fetch_what_whole_staff_do_and_their_clients_still_send() {
    let (_turn, out) = (take_turn(), tempfile::tempdir().unwrap());
    let (file, run) = (out.path().join("scenario.toml"), out.path().join("run"));
    let class = "count = 20, wake_at = '1s', receive = 'poll:300s', syncs = true, backlog = 2";
    let scenario = format!(
        "name = 'a'\nduration = '4s'\nfleet = {{ nodes = 10 }}
        traffic = {{ sizes = [{{ bytes = '100..200', weight = 1 }}, {{ bytes = '40000..50000', weight = 1 }}] }}
        workers = [
            {{ name = 'mimes', {class}, thin_of = 'whole', mimes = true, sends_per_second = 2 }},
            {{ name = 'whole', {class} }},
        ]
        groups = [
            {{ role = 'all-staff', members = 40, others = 400, backlog = 60, bytes = '1000..2000', left = 3 }},
            {{ role = 'team', count = 4, members = 40, backlog = 1, joined = 1 }},
        ]"
    );
    fs::write(&file, scenario).unwrap();
    assert_passed(&lab().arg("run").arg(&file).arg("--out").arg(&run).output().unwrap());
    let history = fs::read_to_string(run.join("history.jsonl")).unwrap();
    let lines = Vec::from_iter(history.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
    let of = |op: &'static str| lines.iter().filter(move |line| line["op"] == op);
    let names = |line: &Value, keys: [&str; 2]| keys.map(|key| line[key].to_string());
    let mimes = Vec::from_iter(of("worker").filter(|it| it["class"] == "mimes").map(|it| &it["client"]));
    let waiting = HashSet::<_>::from_iter(of("send").filter(|it| it["backlog"] == true).map(|it| &it["id"]));
    let is_owed = |line: &&Value| mimes.contains(&&line["client"]) && waiting.contains(&line["id"]);
    let [arrived, delivered] = ["arrive", "deliver"]
        .map(|op| HashSet::<_>::from_iter(of(op).filter(is_owed).map(|line| names(line, ["client", "id"]))));
    assert_eq!(delivered.len(), 20 * (2 + 60 + 4));
    assert_eq!(arrived, delivered);
    // A client that read as well would double its mime's load.
    assert!(of("fetch").all(|line| line["final"] == true || !mimes.contains(&&line["client"])));
    assert!(report(&run)["classes"]["mimes"]["waits"]["send_wait"]["count"].as_u64() > Some(0));
}

#[test]
fn a_run_on_many_machines_outlives_one_that_restarts_and_one_that_is_lost() {
    let (_turn, folder) = (take_turn(), tempfile::tempdir().unwrap());
    let [a, b] = rand::random::<[u8; 2]>();
    let duties = ["check directory", "workers", "workers"].into_iter().chain(["nodes"; 18]);
    let lines: Vec<_> =
        (1..).zip(duties).map(|(c, duties)| format!("127.{}.{b}.{c} {duties}", 32 + a % 32)).collect();
    fs::write(folder.path().join("machines"), lines.join("\n")).unwrap();
    let start = UNIX_EPOCH.elapsed().unwrap().as_secs().to_string();
    let machine = |index: usize| {
        let mut command = run("smoke", &folder.path().join(index.to_string()));
        command.arg("--machines").arg(folder.path().join("machines"));
        command.args(["--index", &index.to_string(), "--start", &start, "--patience", "10s"]).spawn().unwrap()
    };
    let mut machines: Vec<_> = (0..lines.len()).map(machine).collect();

    wait_to_hear(&mut machines[0], "measuring from");
    sleep(Duration::from_secs(4));
    for mut lost in machines.split_off(lines.len() - 2) {
        lost.kill().unwrap();
        lost.wait().unwrap();
    }
    sleep(Duration::from_secs(1));
    machines.push(machine(lines.len() - 2));

    machines.into_iter().for_each(|machine| assert_passed(&machine.wait_with_output().unwrap()));
    let report = report(&folder.path().join("0"));
    let notes = report["notes"].to_string();
    assert!(
        notes.contains("machine 19 started again")
            && notes.contains("machine 20 (")
            && report["sends"].as_u64() > Some(900),
        "{notes}"
    );
}

#[test]
fn no_process_outlives_a_run_that_is_interrupted_or_killed() {
    let _turn = take_turn();
    for signal in [Signal::INT, Signal::KILL] {
        let out = tempfile::tempdir().unwrap();
        let mut run = run("smoke", out.path()).spawn().unwrap();
        wait_to_hear(&mut run, "the network serves");
        let children = children(&run);
        assert!(children.len() > 23);
        kill_process(Pid::from_child(&run), signal).unwrap();
        assert!(!run.wait().unwrap().success());
        let is_alive = |folder: &PathBuf| {
            fs::read(folder.join("cmdline")).is_ok_and(|line| line.starts_with(b"swarmpost-lab"))
        };
        let deadline = Instant::now() + Duration::from_secs(10);
        while children.iter().any(is_alive) {
            assert!(Instant::now() < deadline, "a child is still running");
            sleep(Duration::from_millis(20));
        }
    }
}

#[test]
fn a_folder_of_someone_elses_files_is_left_alone() {
    let out = tempfile::tempdir().unwrap();
    fs::write(out.path().join("network.toml"), "precious").unwrap();
    assert_eq!(run("smoke", out.path()).output().unwrap().status.code(), Some(2));
    assert_eq!(fs::read_to_string(out.path().join("network.toml")).unwrap(), "precious");
}
