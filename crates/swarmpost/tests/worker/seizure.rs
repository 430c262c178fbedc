//! Disappearing messages, and `wipe`.

use std::fs;
use std::io::Read;
use std::path::Path;
use std::time::Duration;

use serde_json::{Value, json};

use crate::harness::*;

fn outlast_timers() {
    std::thread::sleep(Duration::from_millis(4100));
}

fn timer(worker: &Worker, who: &str) -> Value {
    worker.json(&["timer", who])[0]["disappears_after"].clone()
}

#[test]
fn a_timer_spreads_with_mail_and_runs_only_once_a_message_is_saved_or_read() {
    let mut world = World::stopped();
    let [ann, bob] = ["ann", "bob"].map(|name| world.worker(name));
    let history = |one: &Worker, other: &Worker| texts(&one.json(&["history", &other.address]));
    ann.fails(&["timer", &bob.address, "soon"], 2, "such as 1h");
    ann.ok(&["send", &bob.address, "before"]);
    ann.ok(&["timer", &bob.address, "4s"]);
    ann.ok(&["send", &bob.address, "route", "--file", &world.file("map.bin", 20_000).0]);
    outlast_timers();
    assert_eq!(history(&ann, &bob), ["before", "route"]);
    world.up();
    ann.ok(&["sync"]);
    bob.ok(&["sync"]);
    outlast_timers();
    assert_eq!(history(&ann, &bob), ["before"]);

    let lines = bob.json(&["fetch"]);
    let shown =
        Vec::from_iter(lines.iter().map(|it| json!([it["text"], it["disappears_after"], it["path"]])));
    assert_eq!(shown, [json!(["before", null, null]), json!(["route", 4, null])]);
    bob.send(&ann.address, "reply");
    assert!(ann.ok(&["fetch"]).contains("(disappears after 4 seconds)"));
    outlast_timers();
    assert_eq!([history(&ann, &bob), history(&bob, &ann)], [["before"], ["before"]]);
    assert!(bob.fetch().is_empty());

    // The later setting wins, although a letter with the earlier one crosses it.
    bob.ok(&["timer", &ann.address, "off"]);
    ann.send(&bob.address, "crossing");
    bob.fetch();
    bob.send(&ann.address, "stays");
    ann.fetch();
    assert_eq!([timer(&ann, &bob.address), timer(&bob, &ann.address)], [Value::Null, Value::Null]);
    outlast_timers();
    assert_eq!([history(&ann, &bob), history(&bob, &ann)], [["before", "stays"], ["before", "stays"]]);
}

#[test]
fn a_groups_timer_is_its_admins() {
    let world = World::running();
    let [ann, bob] = ["ann", "bob"].map(|name| world.worker(name));
    bob.ok(&["contact", "add", "Ann", &ann.address]);
    ann.ok(&["group", "create", "convoy", &bob.address, "--wait"]);
    bob.ok(&["sync"]);
    bob.fails(&["timer", "convoy", "1h"], 2, "admin");
    ann.ok(&["timer", "convoy", "4s"]);
    ann.send("convoy", "at dawn");
    assert_eq!(bob.fetch(), ["at dawn"]);
    assert_eq!(timer(&bob, "convoy"), 4);
    bob.send("convoy", "ready");
    assert_eq!(ann.fetch(), ["ready"]);
    outlast_timers();
    for worker in [ann, bob] {
        assert!(worker.fetch().is_empty());
        assert!(texts(&worker.json(&["history", "convoy"])).is_empty());
    }
}

#[test]
fn a_wipe_overwrites_a_home_that_is_in_use_and_spares_what_is_not_its_own() {
    let world = World::running();
    let [ann, bob] = ["ann", "bob"].map(|name| world.worker(name));
    let (home, phrase, own) = (Path::new(&bob.home), bob.ok(&["phrase"]), world.file("own.bin", 100));
    let follower = bob.start(&["fetch", "--follow"]);
    ann.ok(&["send", &bob.address, "map", "--file", &world.file("map.bin", 20_000).0, "--wait"]);
    while follower.next_line()["path"].is_null() {}
    fs::write(home.join("notes.txt"), "mine").unwrap();
    std::os::unix::fs::symlink(&own.0, home.join("downloads/link")).unwrap();
    let held = ["key", "key.copy", "downloads/map.bin"].map(|name| fs::File::open(home.join(name)).unwrap());

    bob.fails(&["wipe"], 2, "--yes");
    assert_eq!(bob.json(&["wipe", "--yes"])[0]["staying"], json!([home.join("notes.txt"), own.0]));
    for mut file in held {
        let mut bytes = Vec::new();
        assert!(file.read_to_end(&mut bytes).unwrap() > 0 && bytes.iter().all(|byte| *byte == 0));
    }
    ann.send(&bob.address, "after");
    assert_ne!(follower.end(), Some(0));
    let names = fs::read_dir(home).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap());
    assert_eq!(Vec::from_iter(names.filter(|name| !name.ends_with(".lock"))), ["notes.txt"]);
    assert_eq!(fs::read(&own.0).unwrap(), own.1);

    assert_eq!(bob.run_with_input(&["restore", "--invite", &world.invite_file()], phrase).code, 0);
    assert!(bob.fetch().contains(&"after".to_owned()));
}

#[test]
fn history_and_a_held_files_caption_start_a_timer_too() {
    let world = World::running();
    let [ann, bob] = ["ann", "bob"].map(|name| world.worker(name));
    let history = || texts(&bob.json(&["history", &ann.address]));
    bob.ok(&["low-data", "on"]);
    ann.ok(&["timer", &bob.address, "4s"]);
    ann.ok(&["send", &bob.address, "map", "--file", &world.file("map.bin", 50_000).0, "--wait"]);
    assert_eq!(bob.fetch(), ["map"]);
    outlast_timers();
    ann.send(&bob.address, "text");
    bob.ok(&["sync"]);
    assert_eq!(history(), ["text"]);
    outlast_timers();
    assert!(history().is_empty());
}

#[test]
fn a_message_keeps_the_timer_that_its_author_saw_whatever_its_reader_has_set_since() {
    let world = World::running();
    let [ann, bob] = ["ann", "bob"].map(|name| world.worker(name));
    ann.ok(&["timer", &bob.address, "off"]);
    ann.send(&bob.address, "first");
    bob.fetch();
    bob.ok(&["timer", &ann.address, "1h"]);
    outlast_timers();
    ann.send(&bob.address, "stays");
    assert_eq!(bob.json(&["fetch"])[0]["disappears_after"], Value::Null);
}

#[test]
fn a_newcomers_post_gets_the_timer_that_earlier_posts_had() {
    let world = World::running();
    let [admin, old, new] = ["admin", "old", "new"].map(|name| world.worker(name));
    [&old, &new].iter().for_each(|one| drop(one.ok(&["contact", "add", "Admin", &admin.address])));
    admin.ok(&["group", "create", "team", &old.address, "--wait"]);
    admin.ok(&["timer", "team", "1h"]);
    admin.send("team", "timer is on");
    admin.ok(&["group", "add", "team", &new.address, "--wait"]);
    [&admin, &old, &new].iter().for_each(|one| drop(one.fetch()));
    new.send("team", "route");
    assert_eq!([admin, old].map(|one| one.json(&["fetch"])[0]["disappears_after"].clone()), [3600; 2]);
}
