//! Corrections, replies and receipts on the command line.

use serde_json::{Value, json};

use crate::harness::{Worker, World, eventually, texts};

fn pair(world: &World) -> [Worker; 2] {
    let [amina, bosco] = ["amina", "bosco"].map(|name| world.worker(name));
    amina.ok(&["contact", "add", "Bosco", &bosco.address]);
    bosco.ok(&["contact", "add", "Amina", &amina.address]);
    [amina, bosco]
}

/// What follows a token, once that is so many lines.
fn after(reader: &Worker, token: &Value, count: usize) -> Vec<Value> {
    let read = || reader.json(&["fetch", "--after", token.as_str().unwrap()]);
    eventually(|| read().len() == count);
    read()
}

#[test]
fn a_program_that_reads_by_token_hears_of_each_change() {
    let world = World::running();
    let [amina, bosco] = pair(&world);
    let alert =
        |text| amina.json(&["send", "Bosco", text, "--id", "a7", "--revise", "--urgent", "--wait"]).remove(0);
    let row = alert("north")["row"].to_string();
    let first = after(&bosco, &json!("start"), 1).remove(0);
    assert_eq!(alert("south")["row"], alert("south")["row"]);
    amina.ok(&["correct", &row, "east", "--wait"]);
    let changes = after(&bosco, &first["token"], 2);
    assert_eq!(texts(&changes), ["", "east"]);
    let Value::Object(last) = &changes[1] else { panic!() };
    assert_eq!((&last["kind"], &last["urgent"]), (&json!("correction"), &json!(true)));
    assert_eq!(last["revises"], json!({ "id": "a7", "row": first["row"] }));
    let history = bosco.ok(&["history", "Amina"]);
    assert!(
        history.contains("SUPERSEDED by a correction: see #3\n  was: north")
            && history.contains("CORRECTS #1")
    );

    bosco.fails(&["withdraw", "1"], 2, "not a message of yours");
    amina.fails(&["correct", "99", "west"], 2, "no");
    amina.fails(&["withdraw", "--to", "Bosco", "--id", "a8"], 2, "no message of yours");
    amina.fails(&["send", "Bosco", "west", "--revise"], 2, "--id");
    amina.ok(&["withdraw", "--to", "Bosco", "--id", "a7", "--wait"]);
    assert_eq!(after(&bosco, &last["token"], 1)[0]["kind"], "withdrawal");
    let history = bosco.ok(&["history", "Amina"]);
    assert!(["north", "south", "east"].iter().all(|word| !history.contains(word)), "{history}");
}

#[test]
fn a_withdrawn_file_is_not_saved_and_its_copy_can_still_be_deleted() {
    let world = World::running();
    let ([amina, bosco], (file, _)) = (pair(&world), world.file("list.bin", 20_000));
    amina.ok(&["send", "Bosco", "--file", &file, "--wait"]);
    let copy = after(&bosco, &json!("start"), 1)[0]["path"].as_str().unwrap().to_owned();
    amina.ok(&["withdraw", "1", "--wait"]);
    assert!(after(&bosco, &json!("start"), 2)[0]["file"].is_null());
    bosco.fails(&["save", "1"], 2, "withdrawn");
    bosco.ok(&["delete", "1"]);
    assert!(!std::path::Path::new(&copy).exists());

    let unsent = amina.json(&["send", "Bosco", "oops", "--timeout", "0"])[0]["row"].to_string();
    assert_eq!(amina.json(&["withdraw", &unsent])[0]["type"], "cancelled");
    amina.ok(&["group", "create", "team", "Bosco", "--wait"]);
    let order = amina.json(&["roll-call", "start", "team", "Leave", "--wait"])[0]["row"].to_string();
    amina.fails(&["correct", &order, "Stay"], 2, "roll-call correct");
}

#[test]
fn a_reply_is_printed_with_its_quote() {
    let world = World::running();
    let [amina, bosco] = pair(&world);
    amina.send("Bosco", "Is there\nfuel?");
    after(&bosco, &json!("start"), 1);
    bosco.fails(&["send", &bosco.address, "Yes", "--reply", "1"], 2, "not a message of that conversation");
    bosco.ok(&["send", "Amina", "Yes", "--reply", "1", "--wait"]);
    assert_eq!(after(&amina, &json!("start"), 1)[0]["reply_to"]["row"], 1);
    assert!(amina.ok(&["history", "Bosco"]).contains("\n  > in reply to #1: Is there fuel?\n    Yes"));
}

#[test]
fn got_it_is_offered_and_reaches_the_sender() {
    let world = World::running();
    let [amina, bosco] = pair(&world);
    amina.send("Bosco", "Report");
    amina.ok(&["send", "Bosco", "Leave", "--urgent", "--wait"]);
    after(&bosco, &json!("start"), 2);
    assert!(bosco.ok(&["history", "Amina"]).contains("`swarmpost got-it 2`"));
    bosco.fails(&["got-it", "1"], 2, "not an urgent message");
    bosco.ok(&["got-it", "2", "--wait"]);
    eventually(|| {
        amina.fetch().is_empty() && amina.json(&["history", "Bosco"])[1]["receipt"] == "acknowledged"
    });
    assert!(amina.ok(&["history", "Bosco"]).contains("(delivered)\n    Report"));
}
