//! What the commands say must be what happened.

use swarmpost_map::Policy;

use crate::harness::*;

#[test]
fn an_id_that_is_empty_or_was_used_for_another_text_is_refused() {
    let world = World::running();
    let (alice, bob) = (world.worker("alice"), world.worker("bob"));
    for _ in 0..2 {
        alice.ok(&["send", &bob.address, "10 doses", "--id", "order", "--wait"]);
    }
    alice.fails(&["send", &bob.address, "100 doses", "--id", "order", "--wait"], 2, "different message");
    alice.fails(&["send", &bob.address, "100 doses", "--id", "", "--wait"], 2, "empty");
    assert_eq!(bob.fetch(), ["10 doses"]);
}

#[test]
fn a_drop_on_one_device_is_not_called_expiry_on_another() {
    let world = World::running();
    let (alice, bob, tablet) = (world.worker("alice"), world.worker("bob"), world.newcomer("tablet"));
    assert_eq!(
        tablet.run_with_input(&["restore", "--invite", &world.invite_file()], bob.ok(&["phrase"])).code,
        0
    );
    alice.send(&bob.address, "read on the phone");
    bob.fetch();
    bob.ok(&["drop"]);
    let ran = tablet.run(&["fetch"]);
    assert!(ran.stderr.contains("dropped by another") && !ran.stderr.contains("expired"), "{ran:?}");
    assert_eq!([&tablet.status()["expired"], &tablet.status()["dropped"]], [0, 1]);
}

#[test]
fn a_refused_file_costs_one_part_at_each_later_sync() {
    let world = World::with_policy(Policy { mailbox_bytes_max: 30_000_000, ..Policy::default() });
    let (alice, bob) = (world.worker("alice"), world.worker("bob"));
    let (file, _) = world.file("survey.bin", 18_000_000);
    alice.ok(&["send", &bob.address, "--file", &file, "--wait"]);
    alice.ok(&["send", &bob.address, "--file", &file, "--timeout", "0"]);
    alice.fails(&["sync"], 3, "not saved");
    // Parts that were on their way at the first refusal may have been stored, and the next sync finds that out.
    alice.fails(&["sync"], 3, "not saved");
    let before = alice.status()["bytes_sent"].as_u64().unwrap();
    alice.fails(&["sync"], 3, "not saved");
    let spent = alice.status()["bytes_sent"].as_u64().unwrap() - before;
    assert!(spent < 100_000, "{spent} bytes");
}
