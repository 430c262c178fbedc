//! A device that has not synced since another changed something.

use crate::devices::{history, linked, pair};
use crate::harness::{Worker, World};

fn give_name(device: &Worker, name: &str, to: &Worker) {
    device.ok(&["contact", "remove", name]);
    device.ok(&["contact", "add", name, &to.address]);
    device.ok(&["sync"]);
}

#[test]
fn a_device_that_has_fallen_behind_sends_nothing_to_a_names_former_address() {
    let world = World::running();
    let ([laptop, former], bob) = (pair(&world), world.worker("new bob"));
    let (phone, (file, _)) = (linked(&world, &laptop, "phone"), world.file("map", 100_000));
    phone.ok(&["sync"]);
    give_name(&laptop, "Bob", &bob);
    phone.ok(&["send", "Bob", "map", "--file", &file, "--id", "map", "--timeout", "0"]);
    phone.ok(&["send", &former.address, "by address", "--timeout", "0"]);
    phone.fails(&["send", "Bob", "route", "--urgent", "--wait"], 1, "on another device");
    phone.fails(&["sync"], 1, "on another device");
    assert_eq!(former.fetch(), ["one", "by address"]);
    phone.ok(&["send", "Bob", "map", "--file", &file, "--id", "map", "--wait"]);
    assert_eq!(bob.fetch(), ["map"]);

    // A device that stays connected is behind too. A new name for the same person stops nothing.
    let _following = phone.start(&["fetch", "--follow"]);
    phone.send("Bob", "first");
    laptop.ok(&["contact", "add", "Robert", &bob.address]);
    laptop.ok(&["sync"]);
    phone.send("Bob", "second");
    give_name(&laptop, "Robert", &former);
    phone.fails(&["send", "Robert", "third", "--wait"], 1, "on another device");
    assert_eq!(bob.fetch(), ["first", "second"]);
}

#[test]
fn a_device_that_has_fallen_behind_gives_no_groups_key_to_a_names_former_address() {
    let world = World::running();
    let ([laptop, former], bob) = (pair(&world), world.worker("new bob"));
    laptop.ok(&["group", "create", "team", "--wait"]);
    let phone = linked(&world, &laptop, "phone");
    phone.ok(&["sync"]);
    give_name(&laptop, "Bob", &bob);
    phone.ok(&["group", "create", "pair", "Bob", "--timeout", "0"]);
    phone.fails(&["group", "add", "team", "Bob", "--wait"], 3, "on another device");
    for group in ["team", "pair"] {
        phone.ok(&["group", "cancel", group]);
        phone.ok(&["group", "add", group, "Bob", "--wait"]);
        phone.send(group, "plan");
    }
    assert_eq!((former.fetch(), bob.fetch()), (vec!["one".into()], vec!["plan".into(); 2]));
}

#[test]
fn a_device_that_has_fallen_behind_sets_no_timer_and_blocks_and_leaves_nothing_by_a_former_name() {
    let world = World::running();
    let ([laptop, former], bob) = (pair(&world), world.worker("new bob"));
    laptop.ok(&["group", "create", "team", "--wait"]);
    let phone = linked(&world, &laptop, "phone");
    phone.ok(&["sync"]);
    give_name(&laptop, "Bob", &bob);
    phone.fails(&["timer", "Bob", "1h"], 2, "on another device");
    assert!(phone.json(&["timer", &former.address])[0]["disappears_after"].is_null());
    give_name(&laptop, "Bob", &former);
    phone.fails(&["contact", "block", "Bob"], 2, "on another device");
    assert_eq!(phone.json(&["contact", "block", "Bob"])[0]["address"], former.address);

    laptop.ok(&["group", "rename", "team", "old team", "--wait"]);
    laptop.ok(&["group", "create", "team", "--wait"]);
    laptop.ok(&["sync"]);
    phone.fails(&["group", "leave", "team", "--close", "--wait"], 2, "on another device");
    phone.ok(&["sync"]);
    phone.send("old team", "still here");
}

#[test]
fn a_name_that_moves_away_and_back_and_away_again_leads_no_mail_astray() {
    let world = World::running();
    let ([laptop, first], second) = (pair(&world), world.worker("new bob"));
    let phone = linked(&world, &laptop, "phone");
    for owner in [&second, &first, &second] {
        phone.ok(&["sync"]);
        give_name(&laptop, "Bob", owner);
        phone.fails(&["send", "Bob", "astray", "--wait"], 1, "on another device");
        phone.send("Bob", "meant");
    }
    assert_eq!([first.fetch().join(" "), second.fetch().join(" ")], ["one meant", "meant meant"]);
}

#[test]
#[should_panic(expected = "N1820")]
fn open_n1820_a_device_that_has_never_heard_of_another_sends_nothing_to_a_names_former_address() {
    let world = World::running();
    let ([laptop, former], bob, new) = (pair(&world), world.worker("new bob"), world.newcomer("new"));
    laptop.ok(&["sync"]);
    new.run_with_input(&["restore", "--invite", &world.invite_file()], laptop.ok(&["phrase"]));
    new.ok(&["sync"]);
    give_name(&new, "Bob", &bob);
    laptop.run(&["send", "Bob", "route", "--wait"]);
    assert_eq!(former.fetch(), ["one"], "N1820");
}

/// What the timer is on Bob's urgent answer to Ann, after a thief of hers has set one.
fn timer_on_answer(is_signed_out_first: bool) -> serde_json::Value {
    let world = World::running();
    let [ann, bob] = ["ann", "bob"].map(|name| world.worker(name));
    let thief = linked(&world, &ann, "thief");
    thief.ok(&["sync"]);
    is_signed_out_first.then(|| ann.ok(&["sign-out"]));
    thief.ok(&["timer", &bob.address, "1h"]);
    thief.send(&bob.address, "forged");
    (!is_signed_out_first).then(|| ann.ok(&["sign-out"]));
    bob.fetch();
    bob.ok(&["send", &ann.address, "help", "--urgent", "--wait"]);
    ann.json(&["fetch"])[0]["disappears_after"].clone()
}

#[test]
fn an_urgent_answer_takes_no_thiefs_timer_to_the_owner() {
    assert!(timer_on_answer(true).is_null());
}

#[test]
#[should_panic(expected = "N1825")]
fn open_n1825_a_timer_that_a_thief_set_before_the_sign_out_is_undone() {
    assert!(timer_on_answer(false).is_null(), "N1825");
}

#[test]
fn a_block_on_a_device_that_is_behind_hides_no_post_or_letter_that_another_had_shown() {
    let world = World::running();
    let [laptop, bob] = pair(&world);
    bob.ok(&["group", "create", "old", &laptop.address, "--wait"]);
    laptop.ok(&["sync"]);
    let phone = linked(&world, &laptop, "phone");
    phone.ok(&["sync"]);
    bob.ok(&["group", "create", "new", &laptop.address, "--wait"]);
    let write = |text| ["old", "new", &laptop.address].map(|to| bob.send(to, text));
    write("before");
    laptop.fetch();
    // A follower hears of a block late.
    let following = laptop.start(&["fetch", "--follow"]);
    bob.send("old", "pushed");
    following.next_line();
    laptop.ok(&["sync"]);
    phone.ok(&["contact", "block", "Bob"]);
    write("after");
    [(); 3].iter().for_each(|()| drop(following.next_line()));
    drop(following);
    [&phone, &laptop, &phone].iter().for_each(|device| drop(device.ok(&["sync"])));
    let shown = ["old", "new", "Bob"].map(|name| history(&phone, name).join(" "));
    assert_eq!(shown, ["before pushed", "before", "one two before"]);
}

#[test]
fn a_block_that_is_lifted_before_another_device_hears_of_it_hides_nothing_that_this_had_shown() {
    let world = World::running();
    let [laptop, bob] = pair(&world);
    let phone = linked(&world, &laptop, "phone");
    phone.ok(&["sync"]);
    bob.send(&laptop.address, "before");
    laptop.ok(&["sync"]);
    phone.ok(&["contact", "block", "Bob"]);
    bob.send(&laptop.address, "during");
    (0..2).for_each(|_| drop(phone.ok(&["sync"])));
    phone.ok(&["contact", "unblock", "Bob"]);
    [&phone, &laptop, &phone].iter().for_each(|device| drop(device.ok(&["sync"])));
    assert_eq!([history(&laptop, "Bob"), history(&phone, "Bob")], [["one", "two", "before"]; 2]);
}

#[test]
fn a_long_text_that_was_sent_with_a_large_file_reaches_the_senders_other_devices() {
    let world = World::running();
    let [laptop, _bob] = pair(&world);
    let (phone, (file, _)) = (linked(&world, &laptop, "phone"), world.file("survey", 200_000));
    let text = String::from_iter((0..2000).map(|_| format!("{:x} ", rand::random::<u32>()))) + "bridge";
    laptop.ok(&["send", "Bob", &text, "--file", &file, "--wait"]);
    let tablet = linked(&world, &laptop, "tablet");
    [&laptop, &phone, &tablet].iter().for_each(|device| drop(device.ok(&["sync"])));
    assert!(history(&phone, "Bob")[2] == text && history(&tablet, "Bob")[2] == text);
    let found = phone.json(&["search", "bridge"]).remove(0);
    phone.ok(&["delete", &found["row"].to_string(), "--file"]);
    assert!(history(&phone, "Bob")[2] == text);
}

#[test]
fn a_new_device_tells_a_thiefs_timer_from_the_owners_though_their_letters_are_dropped() {
    let world = World::running();
    let [ann, bob, eve] = ["ann", "bob", "eve"].map(|name| world.worker(name));
    let thief = linked(&world, &ann, "thief");
    thief.ok(&["sync"]);
    ann.ok(&["sign-out"]);
    for (setter, reader, name) in [(&thief, &bob, "bob's"), (&ann, &eve, "eve's")] {
        reader.ok(&["contact", "add", "Ann", &ann.address]);
        setter.ok(&["timer", &reader.address, "1h"]);
        setter.send(&reader.address, "timed");
        ["sync", "drop"].into_iter().for_each(|command| drop(reader.ok(&[command])));
        let new = linked(&world, reader, name);
        new.ok(&["sync"]);
        new.send("Ann", "answer");
    }
    let timers = Vec::from_iter(ann.json(&["fetch"]).iter().map(|line| line["disappears_after"].as_u64()));
    assert_eq!(timers, [None, Some(3600)]);
}

#[test]
fn a_repeat_on_a_device_that_is_behind_is_never_called_unsent_if_it_may_have_arrived() {
    let world = World::running();
    let [laptop, bob] = pair(&world);
    let phone = linked(&world, &laptop, "phone");
    phone.ok(&["sync"]);
    let [saved, cancelled] = ["saved", "cancelled"].map(|text| ["send", "Bob", text, "--id", text, "--wait"]);
    phone.ok(&saved);
    let queued = phone.json(&[&cancelled[..5], &["--timeout", "0"]].concat());
    phone.ok(&["cancel", &queued[0]["row"].to_string()]);
    laptop.ok(&["contact", "remove", "Bob"]);
    laptop.ok(&["sync"]);
    phone.ok(&[&saved[..5], &["--timeout", "0"]].concat());
    phone.fails(&cancelled, 1, "may have been delivered");
    phone.ok(&["sync"]);
    assert_eq!(bob.fetch(), ["one", "saved"]);
}
