//! Two devices of one worker, and one `--id`.

use crate::harness::*;

fn second_device(world: &World, worker: &Worker) -> Worker {
    let device = world.newcomer("second device");
    let restore = ["restore", "--invite", &world.invite_file()];
    assert_eq!(device.run_with_input(&restore, worker.ok(&["phrase"])).code, 0);
    device
}

#[test]
fn a_second_device_is_told_whether_its_message_is_the_one_that_has_the_id() {
    let world = World::running();
    let (ann, bob) = (world.worker("ann"), world.worker("bob"));
    let laptop = second_device(&world, &ann);
    let [first, second] = ["first ", "second "].map(|word| [word.to_owned(), word.repeat(4000)]);
    let mut ids = (0..).map(|number: u32| number.to_string());
    for (first, second) in first.iter().flat_map(|first| second.iter().map(move |second| (first, second))) {
        let id = ids.next().unwrap();
        let send = |text| ["send", &bob.address, text, "--id", &id, "--wait"];
        ann.ok(&send(first));
        assert_eq!(bob.fetch(), [&first[..]]);
        bob.ok(&["drop"]);
        laptop.fails(&send(second), 2, "another of your devices has sent a different message");
        laptop.fails(&send(second), 2, "that ID was used");
        laptop.ok(&[&send(first)[..], &["--no-compress"]].concat());
    }
    laptop.send(&bob.address, "later");
    let reinstalled = world.newcomer("reinstalled");
    reinstalled.run_with_input(&["restore", "--invite", &world.invite_file()], bob.ok(&["phrase"]));
    assert_eq!(bob.fetch(), ["later"]);
    // A long text travels as a file does, so another device may have lacked it, and its resend undoes the drop.
    reinstalled.ok(&["sync"]);
    assert!(reinstalled.fetch() == [&first[1][..], "later"]);
}

#[test]
fn a_post_that_a_second_device_sends_again_is_once_in_every_history() {
    let world = World::running();
    let (ann, bob) = (world.worker("ann"), world.worker("bob"));
    bob.ok(&["contact", "add", "Ann", &ann.address]);
    ann.ok(&["group", "create", "team", &bob.address, "--wait"]);
    let laptop = second_device(&world, &ann);
    laptop.ok(&["sync"]);
    let posts = ["short".to_owned(), "fetched ".repeat(4000), "held ".repeat(4000), "unseen ".repeat(4000)];
    for text in &posts {
        let send = ["send", "team", text, "--id", &text[..5], "--wait"];
        ann.ok(&send);
        laptop.ok(&["low-data", if text.starts_with("held") { "on" } else { "off" }]);
        if !text.starts_with("unseen") {
            laptop.ok(&["sync"]);
        }
        laptop.ok(&[&send[..], &["--no-compress"]].concat());
    }
    for device in [&ann, &bob, &laptop] {
        device.ok(&["sync"]);
        assert!(texts(&device.json(&["history", "team"])) == posts, "{:?}", device.home);
    }
}

#[test]
fn a_failure_is_reported_by_the_next_sync_whichever_command_met_it() {
    let world = World::running();
    let (ann, bob) = (world.worker("ann"), world.worker("bob"));
    let laptop = second_device(&world, &ann);
    for (id, command) in [("a", &["fetch"][..]), ("b", &["send", &bob.address, "later", "--wait"])] {
        ann.ok(&["send", &bob.address, "first", "--id", id, "--wait"]);
        laptop.ok(&["send", &bob.address, "second", "--id", id, "--timeout", "0"]);
        let (failed, mut said) = (laptop.status()["failed"].clone(), String::new());
        eventually(|| {
            said += &laptop.run(command).stderr;
            laptop.status()["failed"] != failed
        });
        said += &laptop.run(&["fetch"]).stderr;
        assert_eq!(said.matches("was not sent").count(), 1, "{said}");
        assert_eq!(laptop.json(&["outbox"])[0]["state"], "failed");
        laptop.fails(&["sync"], 1, "1 message not sent; another of your devices");
        laptop.ok(&["sync"]);
        assert!(laptop.json(&["outbox"]).is_empty());
    }
    ann.ok(&["send", &bob.address, "first", "--id", "c", "--wait"]);
    laptop.fails(&["send", &bob.address, "second", "--id", "c", "--wait"], 2, "another of your devices");
    laptop.ok(&["sync"]);
}
