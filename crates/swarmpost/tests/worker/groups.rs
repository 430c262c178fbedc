//! Groups, through the command line on a running network.

use std::process::Command;

use swarmpost_client::Identity;
use swarmpost_envelope::WrittenAddress;
use swarmpost_map::Policy;

use crate::harness::*;

/// A group called "team" that the first of `names` made with the others, all of whom have it.
pub fn team<const N: usize>(world: &World, names: [&str; N]) -> [Worker; N] {
    let workers = names.map(|name| world.worker(name));
    let others = workers[1..].iter().map(|worker| worker.address.as_str());
    workers[0].ok(&Vec::from_iter(["group", "create", "team", "--wait"].into_iter().chain(others)));
    for worker in &workers {
        worker.ok(&["sync"]);
        worker.ok(&["group", "join", "team", "--wait"]);
        assert_eq!(state(worker), "active");
    }
    workers
}

fn copy_of(world: &World, worker: &Worker, name: &str) -> Worker {
    assert!(Command::new("cp").arg("-r").arg(&worker.home).arg(world.path(name)).status().unwrap().success());
    Worker { address: worker.address.clone(), ..world.newcomer(name) }
}

pub fn from_phrase(world: &World, worker: &Worker, name: &str) -> Worker {
    let restored = Worker { address: worker.address.clone(), ..world.newcomer(name) };
    let phrase = swarmpost_client::Home::unlock(&worker.home, None).unwrap().identity().phrase().unwrap();
    assert_eq!(restored.run_with_input(&["restore", "--invite", &world.invite_file()], &*phrase).code, 0);
    restored
}

fn change(admin: &Worker, verb: &[&str], person: &Worker) {
    admin.ok(&[&["group"], verb, &["team", &person.address, "--wait"]].concat());
}

pub fn state(worker: &Worker) -> String {
    worker.json(&["group", "list"])[0]["group"]["state"].as_str().unwrap().to_owned()
}

/// Shortens the retention, and waits until a message that is sent after all others has expired.
fn outlive_mail(world: &World, sender: &Worker) {
    let witness = world.worker("witness");
    sender.send(&witness.address, "the last");
    sender.ok(&["network", "--dir", &world.path("network"), "set", "--retention", "2s", "--yes"]);
    let mut copies = 0..;
    eventually(|| copy_of(world, &witness, &format!("witness {:?}", copies.next())).fetch().is_empty());
}

#[test]
fn an_admins_backup_cannot_fork_a_group() {
    let world = World::running();
    let [admin, bob, carol, dan] = team(&world, ["admin", "bob", "carol", "dan"]);
    let backup = copy_of(&world, &admin, "backup");
    change(&admin, &["remove"], &carol);
    change(&backup, &["remove"], &dan);
    admin.send("team", "from the original");
    backup.send("team", "from the backup");
    assert_eq!(bob.fetch(), ["from the original", "from the backup"]);
    for removed in [&carol, &dan] {
        assert!(removed.fetch().is_empty() && state(removed) == "removed");
    }
    for device in [&admin, &backup, &bob] {
        assert_eq!(device.json(&["group", "members", "team"]).len(), 2);
    }
    let log = bob.json(&["group", "log", "team"]);
    let address = |text: &str| text.parse::<WrittenAddress>().unwrap().address;
    let removals = log.iter().filter(|event| event["event"] == "removed");
    let removed: Vec<_> = removals.map(|event| address(event["people"][0].as_str().unwrap())).collect();
    assert_eq!(removed, [&carol, &dan].map(|worker| address(&worker.address)));
}

#[test]
fn a_change_is_called_done_only_when_it_is_in_force() {
    let world = World::running();
    let [admin, bob, carol] = team(&world, ["admin", "bob", "carol"]);
    let queued = admin.ok(&["group", "remove", "team", &carol.address, "--timeout", "0"]);
    assert!(queued.contains("not yet in force") && !queued.contains("Removed"), "{queued}");
    admin.send("team", "written after the removal");
    assert!(carol.fetch().is_empty());

    change(&admin, &["admin", "add"], &bob);
    bob.ok(&["sync"]);
    change(&admin, &["admin", "remove"], &bob);
    bob.fails(&["group", "remove", "team", &admin.address, "--wait"], 3, "was not made");
}

#[test]
fn several_admins_hand_over_and_rename_and_only_admins_announce() {
    let world = World::running();
    let [ann, bob, carol] = ["ann", "bob", "carol"].map(|name| world.worker(name));
    ann.ok(&["group", "create", "team", &bob.address, &carol.address, "--announce", "--wait"]);
    bob.ok(&["sync"]);
    bob.ok(&["group", "join", "team"]);
    bob.fails(&["send", "team", "may I?"], 2, "only the group's admins may post");
    ann.fails(&["group", "admin", "remove", "team", &ann.address], 2, "needs an admin");
    change(&ann, &["admin", "add"], &bob);
    ann.ok(&["group", "leave", "team", "--wait"]);

    bob.ok(&["sync"]);
    bob.ok(&["group", "rename", "team", "notices", "--wait"]);
    bob.send("notices", "under new management");
    assert_eq!(carol.fetch(), ["under new management"]);
    let group = carol.json(&["group", "list"]).remove(0);
    assert!(
        group["name"] == "notices" && group["group"]["admins"] == serde_json::json!([bob.address]),
        "{group}"
    );
    assert!(ann.fetch().is_empty() && state(&ann) == "left");
}

#[test]
fn a_member_who_was_away_past_the_retention_posts_and_is_heard_with_no_admin_online() {
    let world = World::running();
    let [admin, bob, carol, dan] = team(&world, ["admin", "bob", "carol", "dan"]);
    change(&admin, &["remove"], &carol);
    let listener = dan.start(&["fetch", "--follow"]);
    outlive_mail(&world, &admin);
    for (device, text) in [(&bob, "back again"), (&from_phrase(&world, &bob, "restored"), "restored")] {
        if text == "restored" {
            device.ok(&["sync"]);
        }
        device.send("team", text);
        while listener.next_line()["text"] != text {}
    }
}

#[test]
fn a_member_who_fills_the_mailbox_can_be_removed_and_the_group_goes_on() {
    let world = World::with_policy(Policy { mailbox_bytes_max: 40_000, ..Policy::default() });
    let [admin, bob, flooder] = team(&world, ["admin", "bob", "flooder"]);
    for bytes in [8000, 1000, 1] {
        while flooder.json(&["outbox"]).is_empty() {
            flooder.ok(&["send", "team", &"x".repeat(bytes), "--no-compress", "--timeout", "3s"]);
            // A busy machine may bring no answer in that time.
            eventually(|| {
                let is_answered = flooder.json(&["outbox"]).iter().all(|line| line["reason"].is_string());
                if !is_answered {
                    flooder.run(&["sync", "--timeout", "10s"]);
                }
                is_answered
            });
        }
        let refused = flooder.json(&["outbox"]).remove(0);
        assert!(refused["reason"].as_str().unwrap().contains("full"), "{refused}");
        flooder.ok(&["cancel", &refused["row"].to_string()]);
    }
    change(&admin, &["remove"], &flooder);
    admin.send("team", "room again");
    assert_eq!(bob.fetch().last().unwrap(), "room again");
}

#[test]
fn a_newcomer_gets_all_13_groups_and_so_does_their_restored_device() {
    let world = World::running();
    let [admin, bob] = ["admin", "bob"].map(|name| world.worker(name));
    for number in 0..13 {
        admin.ok(&["group", "create", &format!("site {number}"), &bob.address, "--timeout", "0"]);
    }
    admin.ok(&["sync"]);
    admin.send("site 12", "welcome");
    assert_eq!(bob.fetch(), ["welcome"]);
    // Only the worker's list is then left to find them by.
    bob.ok(&["drop"]);
    let restored = from_phrase(&world, &bob, "restored");
    assert_eq!(restored.fetch(), ["welcome"]);
    for device in [&bob, &restored] {
        let groups = device.json(&["group", "list"]);
        assert!(groups.len() == 13 && groups.iter().all(|one| one["group"]["member_count"] == 2));
    }
}

#[test]
fn a_restored_admin_changes_a_group_of_over_200() {
    let world = World::running();
    let [admin, bob] = team(&world, ["admin", "bob"]);
    let crowd: Vec<_> = (0..210).map(|seed| Identity::from_seed([seed; 32]).address().to_string()).collect();
    admin.ok(&Vec::from_iter(
        ["group", "add", "team", "--wait"].into_iter().chain(crowd.iter().map(String::as_str)),
    ));
    let restored = from_phrase(&world, &admin, "restored");
    restored.ok(&["sync"]);
    change(&restored, &["remove"], &bob);
    assert_eq!(restored.json(&["group", "members", "team"]).len(), 211);
    assert!(bob.fetch().is_empty() && state(&bob) == "removed");
}

#[test]
fn adding_back_a_leaver_lasts_and_a_newcomer_reads_posts_from_before_a_removal() {
    let world = World::running();
    let [admin, bob, carol] = team(&world, ["admin", "bob", "carol"]);
    admin.send("team", "early");
    bob.ok(&["group", "leave", "team", "--wait"]);
    change(&admin, &["add"], &bob);
    admin.ok(&["sync"]);
    change(&admin, &["remove"], &carol);
    admin.send("team", "late");
    let newcomer = world.worker("newcomer");
    change(&admin, &["add"], &newcomer);
    for member in [&bob, &newcomer] {
        assert_eq!(member.fetch(), ["early", "late"]);
    }
}

#[test]
fn leaving_or_closing_sends_what_was_queued_and_a_removed_members_posts_can_go_elsewhere() {
    let world = World::running();
    let [admin, bob, carol, dan] = team(&world, ["admin", "bob", "carol", "dan"]);
    carol.ok(&["send", "team", "kept", "--timeout", "0"]);
    change(&admin, &["remove"], &carol);
    admin.fails(&["group", "leave", "team", "--wait"], 2, "--close");
    for (leaver, text, flags) in [(&bob, "goodbye", &[][..]), (&admin, "closing", &["--close"])] {
        leaver.ok(&["send", "team", text, "--timeout", "0"]);
        leaver.ok(&[&["group", "leave", "team", "--wait"], flags].concat());
    }
    assert_eq!(dan.fetch(), ["goodbye", "closing"]);
    assert_eq!(state(&dan), "closed");

    carol.fails(&["sync"], 3, "not saved");
    assert_eq!(carol.json(&["outbox"])[0]["reason"], "you are no longer in the group");
    carol.ok(&["group", "create", "new team", &dan.address]);
    carol.ok(&["group", "move-posts", "team", "new team", "--wait"]);
    assert_eq!(dan.fetch(), ["kept"]);
}

#[test]
fn waiting_invitations_and_removals_are_shown_and_a_post_takes_the_invitations_along() {
    let world = World::running();
    let admin = world.worker("admin");
    let members = Vec::from_iter((0..8).map(|number| world.worker(&format!("member {number}"))));
    let addresses = members.iter().map(|member| member.address.as_str());
    admin.ok(&Vec::from_iter(["group", "create", "team", "--timeout", "0"].into_iter().chain(addresses)));
    assert!(admin.json(&["status"])[0]["queued"] != 0 && admin.ok(&["outbox"]).contains("team: adding"));
    assert_eq!(admin.json(&["send", "team", "hello", "--wait"])[0]["uninvited"], serde_json::json!([]));
    members.iter().for_each(|member| assert_eq!(member.fetch(), ["hello"]));
    assert!(admin.json(&["outbox"]).is_empty());

    admin.ok(&["group", "remove", "team", &members[0].address, "--timeout", "0"]);
    let owed = admin.json(&["outbox"]).remove(0);
    assert!(owed["type"] == "owed" && owed["people"][0] == members[0].address, "{owed}");
    assert_eq!(admin.json(&["status"])[0]["queued"], 1);
}

#[test]
fn somebody_whose_mailbox_is_full_is_added_and_named_as_uninvited() {
    let world = World::with_policy(Policy { mailbox_bytes_max: 40_000, ..Policy::default() });
    let ([admin, bob], full) = (team(&world, ["admin", "bob"]), world.worker("full"));
    for bytes in [8000, 1000, 1] {
        let send = ["send", &full.address, &"x".repeat(bytes), "--no-compress", "--timeout", "3s"];
        while bob.json(&send)[0]["state"] == "saved" {}
        bob.ok(&["cancel", &bob.json(&["outbox"])[0]["row"].to_string()]);
    }
    for command in
        [&["group", "add", "team", &full.address, "--wait"][..], &["send", "team", "hello", "--wait"]]
    {
        assert_eq!(admin.json(command)[0]["uninvited"], serde_json::json!([full.address]));
    }
    admin.fails(&["sync"], 4, "not done");
    full.ok(&["sync"]);
    full.ok(&["drop"]);
    admin.ok(&["sync"]);
    assert_eq!(full.fetch().last().unwrap(), "hello");
}

#[test]
fn a_stale_change_and_a_post_behind_a_failed_removal_wait_for_an_answer() {
    let world = World::running();
    let [ann, bob, carol] = team(&world, ["ann", "bob", "carol"]);
    change(&ann, &["admin", "add"], &bob);
    bob.ok(&["sync"]);
    ann.ok(&["group", "add", "team", &carol.address, "--timeout", "0"]);
    change(&bob, &["remove"], &carol);
    ann.fails(&["sync"], 3, "group confirm");
    assert!(carol.fetch().is_empty() && state(&carol) == "removed" && ann.json(&["status"])[0]["held"] == 1);
    ann.ok(&["group", "confirm", "team", "--wait"]);

    ann.ok(&["group", "remove", "team", &carol.address, "--timeout", "0"]);
    change(&bob, &["admin", "remove"], &ann);
    ann.fails(
        &["send", "team", "not for carol", "--wait", "--timeout", "5s"],
        3,
        "posts wait for your answer",
    );
    assert!(carol.fetch().is_empty() && state(&carol) == "active");
    ann.ok(&["group", "cancel", "team", "--wait"]);
    assert_eq!(carol.fetch(), ["not for carol"]);
}

#[test]
fn a_command_answers_for_its_own_change_and_not_for_an_earlier_one_that_is_held() {
    let world = World::running();
    let [ann, bob, carol, dan] = team(&world, ["ann", "bob", "carol", "dan"]);
    change(&ann, &["admin", "add"], &bob);
    bob.ok(&["sync"]);
    ann.ok(&["group", "add", "team", &carol.address, "--timeout", "0"]);
    change(&bob, &["remove"], &carol);
    change(&ann, &["remove"], &dan);
    assert!(ann.json(&["outbox"])[0]["held"] == true && ann.json(&["group", "members", "team"]).len() == 2);
}

#[test]
fn a_change_is_not_turned_down_by_what_the_device_last_heard() {
    let world = World::running();
    let [laptop, bob] = team(&world, ["laptop", "bob"]);
    let (phone, carol) = (from_phrase(&world, &laptop, "phone"), world.worker("carol"));
    phone.ok(&["sync"]);
    change(&laptop, &["add"], &carol);
    change(&phone, &["remove"], &carol);
    phone.fails(&["group", "remove", "team", &carol.address, "--wait"], 2, "not in the group");

    change(&laptop, &["remove"], &bob);
    bob.run(&["sync"]);
    assert_eq!(state(&bob), "removed");
    change(&laptop, &["add"], &bob);
    bob.ok(&["group", "leave", "team", "--wait"]);
    laptop.ok(&["sync"]);
    assert_eq!(laptop.json(&["group", "members", "team"]).len(), 1);
}

#[test]
fn joining_is_not_called_done_for_somebody_who_has_been_removed() {
    let world = World::running();
    let [stranger, removed, member] = ["stranger", "removed", "member"].map(|name| world.worker(name));
    stranger.ok(&["group", "create", "team", &removed.address, &member.address, "--wait"]);
    [&removed, &member].iter().for_each(|worker| _ = worker.ok(&["sync"]));
    change(&stranger, &["remove"], &removed);
    removed.fails(&["group", "join", "team", "--wait"], 3, "undone");
    member.ok(&["group", "join", "team", "--wait"]);
}

#[test]
fn a_group_is_made_and_changed_from_a_file_and_a_bad_line_changes_nothing() {
    let world = World::running();
    let [ann, bob, cat] = ["ann", "bob", "cat"].map(|name| world.worker(name));
    let (file, table) = (world.path("staff.csv"), format!("name;address\r\nBob;{}\r\n", bob.address));
    let count = || ann.json(&["group", "list"])[0]["group"]["member_count"].clone();
    std::fs::write(&file, format!("{table}Cat;{}\r\n", &cat.address[..40])).unwrap();
    let refused = ann.run(&["group", "create", "team", "--from", &file]);
    assert!(
        refused.code == 2 && refused.stderr.contains("line 3") && ann.json(&["group", "list"]).is_empty()
    );

    std::fs::write(&file, table).unwrap();
    ann.ok(&["group", "create", "team", &cat.address, "--from", &file, "--wait"]);
    assert_eq!(count(), 3);
    ann.ok(&["group", "remove", "team", "--from", &file, "--wait"]);
    assert_eq!((count(), ann.run(&["group", "remove", "team"]).code), (2.into(), 2));
}
