//! Sending many messages with one command.

use serde_json::json;

use crate::harness::*;

#[test]
fn a_bad_line_is_named_and_costs_no_other() {
    let world = World::running();
    let (ann, bob, (path, data)) = (world.worker("ann"), world.worker("bob"), world.file("map.bin", 50_000));
    let to = &bob.address;
    let lines = [
        json!({ "to": to, "text": "first", "id": 17 }).to_string(),
        "{\"to\": ".to_owned(),
        json!({ "to": "nobody", "text": "lost" }).to_string(),
        String::new(),
        json!({ "to": to, "txt": "misspelt" }).to_string(),
        json!({ "to": to, "text": "another", "id": "17" }).to_string(),
        json!({ "to": to, "file": world.path("absent") }).to_string(),
        json!({ "to": to, "text": "first", "id": "17" }).to_string(),
        json!({ "to": to, "text": "map", "file": path, "urgent": true }).to_string(),
    ];
    let ran = ann.run_with_input(
        &["--json", "send", "--json-lines", "--wait"],
        format!("\u{feff}{}", lines.join("\r\n")),
    );
    let mut notices = Ran { code: 0, stdout: ran.stderr.clone(), stderr: String::new() }.lines();
    notices.retain(|notice| notice["type"] == "bad_line");
    assert_eq!(
        Vec::from_iter(notices.iter().map(|notice| notice["line"].as_u64().unwrap())),
        [2, 3, 5, 6, 7]
    );
    assert_eq!((ran.code, &ran.lines()[3]["saved"]), (7, &json!(3)), "{ran:?}");
    let got = bob.json(&["fetch"]);
    assert_eq!(texts(&got), ["first", "map"]);
    assert!(contents(&got[1]) == data && got[1]["urgent"] == true);
}

#[test]
fn thousands_of_lines_in_utf_16_are_queued_in_order() {
    let world = World::stopped();
    let (ann, sent) =
        (world.worker("ann"), Vec::from_iter((0..2500).map(|number| format!("تقرير {number}"))));
    let input = String::from_iter(
        sent.iter().map(|text| format!("{}\n", json!({ "to": ann.address, "text": text }))),
    );
    let input = Vec::from_iter(format!("\u{feff}{input}").encode_utf16().flat_map(u16::to_le_bytes));
    assert_eq!(ann.run_with_input(&["send", "--json-lines", "--timeout", "0"], input).code, 0);
    assert!(texts(&ann.json(&["outbox"])) == sent);
}

#[test]
fn several_files_all_go_or_none_does() {
    let world = World::running();
    let (ann, bob) = (world.worker("ann"), world.worker("bob"));
    let [(one, first), (two, second)] = ["day-1.csv", "day-2.csv"].map(|name| world.file(name, 100));
    ann.fails(&["send", &bob.address, "days", "--file", &one, &world.path("absent")], 2, "absent");
    for _ in 0..2 {
        assert_eq!(
            ann.json(&["send", &bob.address, "days", "--file", &one, &two, "--id", "week", "--wait"]).len(),
            2
        );
    }
    ann.fails(&["send", &bob.address, "--file", &one, &two], 2, "the text or a second file");
    ann.ok(&["send", &bob.address, "--file", &one, "a caption", "--wait"]);
    let got = bob.json(&["fetch"]);
    assert_eq!(texts(&got), ["days", "", "a caption"]);
    assert!(contents(&got[0]) == first && contents(&got[1]) == second);
}

#[test]
fn files_of_one_name_from_two_folders_go_once_each_under_one_id() {
    let world = World::running();
    let (ann, bob) = (world.worker("ann"), world.worker("bob"));
    std::fs::create_dir(world.path("monday")).unwrap();
    let [(one, first), (two, second)] =
        [("day.csv", 100), ("monday/day.csv", 200)].map(|(name, bytes)| world.file(name, bytes));
    for _ in 0..2 {
        assert_eq!(
            ann.json(&["send", &bob.address, "--id", "week", "--wait", "--file", &one, "--file", &two]).len(),
            2
        );
    }
    let got = bob.json(&["fetch"]);
    assert!(got.len() == 2 && contents(&got[0]) == first && contents(&got[1]) == second);
}

#[test]
fn a_send_that_fails_after_its_commit_says_that_the_message_is_queued() {
    let world = World::stopped();
    let ann = world.worker("ann");
    let mut send = std::process::Command::new(PROGRAM);
    send.arg("--home").arg(&ann.home).args(["send", &ann.address, "kept", "--timeout", "0"]);
    let ran = send.stdout(std::fs::File::create("/dev/full").unwrap()).output().unwrap();
    assert!(
        ran.status.code() == Some(4) && String::from_utf8_lossy(&ran.stderr).contains("#1 is queued"),
        "{ran:?}"
    );
    assert_eq!(texts(&ann.json(&["outbox"])), ["kept"]);
}

#[test]
fn a_folder_that_cannot_be_written_holds_no_text_back() {
    let world = World::running();
    let (ann, bob, (path, data)) = (world.worker("ann"), world.worker("bob"), world.file("map.bin", 100));
    ann.ok(&["send", &bob.address, "map", "--file", &path, "--wait"]);
    ann.send(&bob.address, "after");
    let ran = bob.run(&["--json", "fetch", "--downloads", &format!("{path}/folder")]);
    assert_eq!((ran.code, texts(&ran.lines())), (1, vec!["map".into(), "after".into()]), "{ran:?}");
    assert!(contents(&bob.json(&["save", &ran.lines()[0]["row"].to_string()])[0]) == data);
}

#[test]
fn a_file_may_come_before_the_address_and_have_its_own_path_as_its_text() {
    let world = World::running();
    let (ann, bob, (file, _)) = (world.worker("ann"), world.worker("bob"), world.file("day.csv", 100));
    ann.ok(&["send", "--wait", "--file", &file, &bob.address]);
    ann.ok(&["send", "--file", &file, &bob.address, "first", "--wait"]);
    ann.ok(&["send", "--file", &file, &bob.address, "--wait", "--", &ann.address]);
    ann.ok(&["send", &bob.address, "--file", &file, &file, "--wait"]);
    assert_eq!(texts(&bob.json(&["fetch"])), ["", "first", &ann.address, &file]);
}

#[test]
fn a_batch_that_exits_with_2_has_changed_nothing() {
    let world = World::stopped();
    let ann = world.worker("ann");
    let input = format!("{{\"to\": \"{}\", \"text\": \"good\"}}\nbad\n", ann.address);
    for (input, expected) in [("bad\n".to_owned(), (2, 0)), (input, (7, 1))] {
        let ran = ann.run_with_input(&["send", "--json-lines", "--timeout", "0"], input);
        assert_eq!((ran.code, ann.json(&["outbox"]).len()), expected);
    }
}

#[test]
fn a_bad_line_hides_no_message_that_has_failed() {
    let world = World::running();
    let (ann, bob, other) = (world.worker("ann"), world.worker("bob"), world.newcomer("other"));
    other.run_with_input(&["restore", "--invite", &world.invite_file()], ann.ok(&["phrase"]));
    ann.ok(&["send", &bob.address, "go", "--id", "order", "--wait"]);
    let input = format!("{}\nbad\n", json!({ "to": bob.address, "text": "stay", "id": "order" }));
    let ran = other.run_with_input(&["send", "--json-lines", "--wait"], input);
    assert!(ran.code == 1 && ran.stderr.contains("1 message failed"), "{ran:?}");
    assert!(ran.stderr.contains("1 line not queued"), "{ran:?}");
}
