//! `fetch --after`, for a reader that keeps its own place.

use serde_json::Value;

use crate::harness::*;

fn after(worker: &Worker, line: &Value) -> Vec<Value> {
    worker.json(&["fetch", "--after", line["token"].as_str().unwrap()])
}

#[test]
fn a_reader_that_is_killed_again_and_again_handles_each_message_once() {
    let world = World::running();
    let (ann, bob) = (world.worker("ann"), world.worker("bob"));
    let sent = Vec::from_iter((0..30).map(|number| format!("report {number}")));
    sent.iter().for_each(|text| drop(ann.ok(&["send", &bob.address, text, "--timeout", "0"])));
    ann.ok(&["sync"]);
    let mut handled = Vec::<Value>::new();
    for _ in 0..10 {
        let token = handled.last().map_or("start", |line| line["token"].as_str().unwrap());
        let reader = bob.start(&["fetch", "--follow", "--after", token]);
        handled.extend([(); 3].map(|()| reader.next_line()));
        bob.fetch();
    }
    assert_eq!(texts(&handled), sent);
    assert!(after(&bob, &handled[29]).is_empty() && bob.fetch().is_empty());
}

#[test]
fn a_file_that_comes_late_follows_the_token_of_a_later_text() {
    let world = World::running();
    let (ann, bob) = (world.worker("ann"), world.worker("bob"));
    let (path, data) = world.file("map.bin", 50_000);
    bob.ok(&["low-data", "on"]);
    ann.ok(&["send", &bob.address, "map", "--file", &path, "--wait"]);
    ["deleted", "text"].into_iter().for_each(|text| ann.send(&bob.address, text));
    let first = bob.json(&["fetch"]);
    assert_eq!((first.len(), &first[0]["type"]), (3, &"preview".into()));
    bob.ok(&["delete", &first[1]["row"].to_string()]);
    bob.ok(&["save", &first[0]["row"].to_string()]);
    assert_eq!(texts(&after(&bob, &first[1])), ["text", "map"]);
    assert!(contents(&after(&bob, &first[2])[0]) == data);
}

#[test]
fn a_token_from_before_a_restored_backup_is_refused_and_skips_nothing() {
    let world = World::running();
    let (ann, bob) = (world.worker("ann"), world.worker("bob"));
    std::fs::copy(bob.home.join("mail.db"), world.path("backup")).unwrap();
    ann.send(&bob.address, "one");
    let token = bob.json(&["fetch"])[0]["token"].as_str().unwrap().to_owned();
    std::fs::copy(world.path("backup"), bob.home.join("mail.db")).unwrap();
    assert_eq!(bob.fetch(), ["one"]);
    bob.fails(&["fetch", "--after", &token], 2, "--after start");
    bob.fails(&["fetch", "--after", ""], 2, "`start`");
    assert_eq!(texts(&bob.json(&["fetch", "--after", "start"])), ["one"]);
}

#[test]
fn a_timer_waits_until_each_reader_has_come_back_with_a_later_token() {
    let world = World::running();
    let (ann, bob) = (world.worker("ann"), world.worker("bob"));
    ann.ok(&["timer", &bob.address, "1s"]);
    ["one", "two", "three"].into_iter().for_each(|text| ann.send(&bob.address, text));
    let [slow, quick] = [(); 2].map(|()| bob.json(&["fetch", "--after", "start"]));
    assert!(after(&bob, &quick[2]).is_empty());
    bob.ok(&["mark-read", &ann.address]);
    std::thread::sleep(std::time::Duration::from_millis(1100));
    let history = || texts(&bob.json(&["history", &ann.address]));
    assert_eq!(texts(&after(&bob, &slow[0])), ["two", "three"]);
    assert_eq!(history(), ["two", "three"]);
    assert!(after(&bob, &slow[1]).len() == 1 && history() == ["three"]);
    assert!(after(&bob, &slow[2]).is_empty());
    let late = bob.run(&["fetch", "--after", slow[0]["token"].as_str().unwrap()]);
    assert!(late.stderr.contains("has disappeared"), "{late:?}");
}

#[test]
fn readers_that_begin_at_one_token_are_each_waited_for_and_no_longer() {
    let world = World::running();
    let (ann, bob) = (world.worker("ann"), world.worker("bob"));
    ann.send(&bob.address, "old");
    let old = bob.json(&["fetch"]).remove(0);
    assert!(after(&bob, &old).is_empty());
    ann.ok(&["timer", &bob.address, "1s"]);
    ann.send(&bob.address, "timed");
    assert!(after(&bob, &after(&bob, &old)[0]).is_empty());
    std::thread::sleep(std::time::Duration::from_millis(1100));
    assert_eq!(texts(&after(&bob, &old)), ["timed"]);

    bob.send(&ann.address, "one");
    let mut readers = [(); 2].map(|()| ann.json(&["fetch", "--after", "start"]).remove(0));
    bob.send(&ann.address, "two");
    for last in &mut readers {
        *last = after(&ann, last).remove(0);
        assert!(after(&ann, last).is_empty());
    }
    eventually(|| texts(&ann.json(&["history", &bob.address])) == ["old"]);
}
