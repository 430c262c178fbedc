//! A device that has not synced since another changed something.

use crate::devices::{history, linked, pair};
use crate::harness::World;

#[test]
fn a_name_goes_to_no_second_address_so_a_device_that_is_behind_cannot_send_astray() {
    let world = World::running();
    let ([laptop, former], bob, new) = (pair(&world), world.worker("new bob"), world.newcomer("new"));
    laptop.ok(&["sync"]);
    new.run_with_input(&["restore", "--invite", &world.invite_file()], laptop.ok(&["phrase"]));
    new.ok(&["sync"]);
    new.ok(&["contact", "remove", "Bob"]);
    new.fails(&["contact", "add", "Bob", &bob.address], 2, "such as \"Bob 2\"");
    new.fails(&["group", "create", "bob"], 2, "never given twice");
    new.ok(&["contact", "add", "Bob 2", &bob.address]);
    new.ok(&["sync"]);
    // It has never heard of the other device.
    laptop.send("Bob", "route");
    laptop.ok(&["sync"]);
    laptop.fails(&["send", "Bob", "astray"], 2, "Bob");
    laptop.send("Bob 2", "meant");
    laptop.ok(&["contact", "add", "Bob", &former.address]);
    laptop.send("Bob", "again");
    assert_eq!([former.fetch().join(" "), bob.fetch().join(" ")], ["one route again", "meant"]);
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
fn a_timer_from_before_the_sign_out_stands_since_the_owner_may_have_set_it() {
    assert_eq!(timer_on_answer(false), 3600);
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
