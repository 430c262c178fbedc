//! Mail by courier, on real processes. The workers in camp never connect.

use std::fs;

use serde_json::{Value, json};

use crate::harness::{contents, texts};
use crate::staff::Office;

fn of_type(lines: &[Value], kind: &str) -> Vec<Value> {
    lines.iter().filter(|line| line["type"] == kind).cloned().collect()
}

#[test]
fn a_roll_call_crosses_a_blackout() {
    let (Office { world, registrar }, [amina, zoe, driver]) = Office::running();
    let used = || [&amina, &zoe].map(|worker| worker.status()["bytes_sent"].clone());
    let (before, (scan, data)) = (used(), world.file("scan.bin", 100_000));
    let ([one, two], back) = (["a", "b"].map(|name| world.path(name)), world.path("back"));
    let trip = || {
        amina.ok(&["courier", "pack", &one]);
        zoe.ok(&["courier", "pack", &two, "--size", "2"]);
        let carried = driver.json(&["courier", "carry", &one, &two, "--out", &back, "--timeout", "5m"]);
        assert!(carried.len() == 2 && carried.iter().all(|file| file["unanswered"] == 0), "{carried:?}");
        [(&amina, "a"), (&zoe, "b")]
            .map(|(worker, name)| worker.json(&["courier", "open", &format!("{back}/{name}")]))
    };
    registrar.ok(&["send", "all-staff", "The network is cut in Goma", "--wait"]);
    registrar.ok(&["roll-call", "start", "Water", "Stay in camp", "--wait"]);
    amina.ok(&["send", "E2", "the list", "--file", &scan, "--timeout", "0"]);

    let [first, second] = trip();
    assert_eq!((&first[0]["type"], &first[0]["kind"]), (&json!("need"), &json!("roll_call")));
    let mut heard = texts(&of_type(&first, "message"));
    heard.sort();
    assert_eq!(heard, ["Roll call: Stay in camp", "The network is cut in Goma"]);
    let opened = first.last().unwrap();
    assert_eq!((&opened["saved"], &opened["received"]), (&json!(1), &json!(2)));
    assert_eq!(
        amina.status()["courier"],
        json!({ "complete_to": opened["complete_to"], "unconfirmed_since": null, "answers_unsaved": 0, "needs_link": 0 })
    );
    assert_eq!(contents(second.iter().find(|line| line["text"] == "the list").unwrap()), data);

    amina.ok(&["roll-call", "safe", "--timeout", "0"]);
    zoe.ok(&["roll-call", "need-help", "--note", "Two hurt", "--timeout", "0"]);
    assert!(trip().iter().all(|lines| lines.last().unwrap()["answers_saved"] == 1));
    registrar.ok(&["sync"]);
    let board = registrar.json(&["roll-call", "board"]);
    assert_eq!([&board[1]["state"], &board[2]["state"]], ["needs_help", "safe"]);
    assert_eq!(used(), before);
}

#[test]
fn carrying_goes_on_after_a_cut_and_bad_files_cost_only_themselves() {
    let (Office { world, .. }, [amina, driver]) = Office::running();
    let [packed, junk, back, carried] = ["a", "junk", "back", "back/a"].map(|name| world.path(name));
    fs::write(&junk, "a spreadsheet").unwrap();
    amina.fails(&["courier", "pack", &junk], 2, "is no packed file");
    amina.ok(&["courier", "pack", &packed, "--size", "2"]);
    driver.fails(&["courier", "pack", &packed], 2, "packed on another device");
    amina.fails(&["courier", "open", &packed], 2, "has not been carried yet");
    driver.fails(&["courier", "carry", &packed, "--out", &world.path("")], 2, "is in the way");
    driver.fails(
        &["courier", "carry", &junk, &packed, "--out", &back, "--timeout", "5m"],
        7,
        "not a courier's file",
    );
    driver.fails(&["courier", "open", &carried], 2, "another device");
    amina.fails(&["courier", "pack", &carried], 2, "open it and delete it");

    let whole = fs::read(&carried).unwrap();
    let cut = &whole[..whole.len() - 1000];
    fs::write(&carried, cut).unwrap();
    amina.fails(&["courier", "open", &carried], 1, "damaged or cut short");
    driver.ok(&["courier", "carry", &packed, "--out", &back, "--timeout", "5m"]);
    let again = fs::read(&carried).unwrap();
    assert!(again.len() == whole.len() && again.starts_with(&whole[..whole.len() / 2]));
    assert_eq!(amina.json(&["courier", "open", &carried])[0]["unanswered"], 0);
    assert!(amina.ok(&["courier", "open", &carried]).contains("opened already"));

    let carry = || driver.ok(&["courier", "carry", &packed, "--out", &back, "--timeout", "5m"]);
    assert!(carry().contains("carried already"));

    for earlier in ["back/earlier/a", "back/earlier/a.1"] {
        amina.ok(&["courier", "pack", &packed, "--size", "2"]);
        assert!(!carry().contains("carried already"));
        assert!(fs::read(world.path(earlier)).unwrap() == again);
    }
}
