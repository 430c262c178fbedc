//! Roll calls, and the list of what needs a worker.

use serde_json::{Value, json};

use crate::harness::{Worker, World, eventually};

fn team(world: &World) -> [Worker; 3] {
    let [lead, amina, bosco] = ["lead", "amina", "bosco"].map(|name| world.worker(name));
    for (name, member) in [("Amina", &amina), ("Bosco", &bosco)] {
        lead.ok(&["contact", "add", name, &member.address]);
        member.ok(&["contact", "add", "Lead", &lead.address]);
    }
    lead.ok(&["group", "create", "team", "Amina", "Bosco", "--wait"]);
    lead.ok(&["roll-call", "start", "team", "Leave now", "--wait"]);
    [lead, amina, bosco]
}

fn column(lines: &[Value], field: &str) -> Value {
    lines.iter().map(|line| line[field].clone()).collect()
}

/// The kinds of need with which a fetch ends.
fn fetched_needs(worker: &Worker) -> Value {
    let ran = worker.run(&["--json", "fetch"]);
    assert!(ran.code == 0 && ran.lines().iter().all(|line| line["type"] == "message"), "{ran:?}");
    let notices = ran.stderr.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    column(&Vec::from_iter(notices.filter(|notice| notice["type"] == "need")), "kind")
}

#[test]
fn replies_leave_before_a_command_ends_and_reach_the_board_and_its_file() {
    let world = World::running();
    let [lead, amina, bosco] = team(&world);
    let states = || column(&lead.json(&["roll-call", "board"])[1..], "state");
    amina.fails(&["roll-call", "safe"], 2, "no roll call waits");
    assert_eq!(fetched_needs(&amina), json!(["roll_call"]));
    assert_eq!((fetched_needs(&lead), states()), (json!([]), json!(["silent", "has_it"])));
    bosco.ok(&["sync"]);
    assert_eq!((lead.fetch().len(), states()), (0, json!(["has_it", "has_it"])));

    amina.fails(&["roll-call", "start", "team", "Stay"], 2, "admin");
    amina.fails(&["roll-call", "safe", "--position", "91.0,0"], 2, "latitude");
    amina.ok(&["roll-call", "safe", "--wait"]);
    bosco.ok(&["roll-call", "need-help", "--note", "=2 hurt", "--position", "-1.68,29.23", "--wait"]);
    assert!(amina.json(&["needs"]).is_empty());
    assert_eq!((fetched_needs(&lead), states()), (json!(["help"]), json!(["needs_help", "safe"])));
    let path = world.path("board.csv");
    lead.ok(&["roll-call", "board", "--csv", &path]);
    lead.fails(&["roll-call", "board", "--csv", &path], 2, "exists");
    let sheet = std::fs::read_to_string(path).unwrap();
    assert!(sheet.lines().nth(1).unwrap().contains(r#""'=2 hurt","-1.68","29.23""#), "{sheet}");

    assert_eq!(bosco.json(&["roll-call", "safe", "--timeout", "0"])[0]["answer"]["needs_help"], false);
    assert_eq!(bosco.status()["owed"], 1);
    bosco.ok(&["sync"]);
    assert_eq!((fetched_needs(&lead), states()), (json!([]), json!(["safe", "safe"])));
}

#[test]
fn urgent_and_refused_mail_need_the_worker_until_it_is_read_or_cancelled() {
    let world =
        World::with_policy(swarmpost_map::Policy { mailbox_bytes_max: 200_000, ..Default::default() });
    let [lead, amina, _] = team(&world);
    lead.ok(&["send", "Amina", "Curfew", "--urgent", "--wait"]);
    amina.ok(&["send", "Lead", "--file", &world.file("survey.bin", 400_000).0, "--timeout", "0"]);
    eventually(|| amina.run(&["sync"]).code == 3);
    let needs = amina.json(&["needs"]);
    assert_eq!(column(&needs, "kind"), json!(["roll_call", "urgent", "refused"]));
    assert_eq!(column(&needs, "text"), json!(["Leave now", "Curfew", "survey.bin"]));
    amina.ok(&["cancel", &needs[2]["row"].to_string()]);
    ["Lead", "team"].iter().for_each(|who| drop(amina.ok(&["mark-read", who])));
    assert_eq!(fetched_needs(&amina), json!(["roll_call"]));
}
