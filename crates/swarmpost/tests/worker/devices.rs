//! Several devices: linking, keeping in step, and backups.

use std::{fs, path::Path};

use swarmpost_client::{Home, StoreMode};

use crate::harness::{Worker, World, eventually, texts};

pub fn linked(world: &World, old: &Worker, name: &str) -> Worker {
    let new = Worker { address: old.address.clone(), ..world.newcomer(name) };
    let waiting = new.start(&["device", "join", "--invite", old.ok(&["device", "invite"]).trim()]);
    let code = waiting.next_line()["code"].as_str().unwrap().to_lowercase();
    old.fails(&["device", "link", &code[..code.len() - 1]], 2, "mistyped");
    old.ok(&Vec::from_iter(["device", "link"].into_iter().chain(code.split('-'))));
    assert_eq!(waiting.next_line()["address"], *old.address);
    new
}

pub fn history(worker: &Worker, who: &str) -> Vec<String> {
    texts(&worker.json(&["history", who]))
}

pub fn pair(world: &World) -> [Worker; 2] {
    let [laptop, bob] = ["laptop", "bob"].map(|name| world.worker(name));
    laptop.ok(&["contact", "add", "Bob", &bob.address]);
    laptop.send("Bob", "one");
    bob.send(&laptop.address, "two");
    assert_eq!(laptop.fetch(), ["two"]);
    [laptop, bob]
}

#[test]
fn a_linked_device_keeps_in_step_until_it_is_signed_out_and_the_next_gets_the_new_key() {
    let world = World::running();
    let [laptop, bob] = pair(&world);
    laptop.ok(&["group", "create", "team", "Bob", "--wait"]);
    laptop.send("team", "post");
    let phone = linked(&world, &laptop, "phone");
    phone.ok(&["sync"]);
    assert_eq!([history(&phone, "Bob"), history(&phone, "team")].concat(), ["one", "two", "post"]);
    phone.fails(&["phrase"], 2, "only your paper");

    phone.send("Bob", "three");
    phone.ok(&["mark-read", "Bob"]);
    phone.ok(&["timer", "Bob", "7d"]);
    bob.send(&laptop.address, "four");
    [&phone, &laptop].iter().for_each(|device| drop(device.ok(&["sync"])));
    for device in [&laptop, &phone] {
        assert_eq!(history(device, "Bob"), ["one", "two", "three", "four"]);
        let listed = device.json(&["history"]).into_iter().find(|one| one["name"] == "Bob").unwrap();
        assert_eq!((&listed["unread"], &listed["disappears_after"]), (&1.into(), &604_800.into()));
        assert_eq!(device.json(&["device", "list"]).len(), 1);
    }
    assert_eq!(bob.fetch().iter().filter(|text| *text == "three").count(), 1);

    laptop.ok(&["sign-out"]);
    assert!(laptop.json(&["device", "list"]).is_empty());
    let tablet = linked(&world, &laptop, "tablet");
    laptop.send("Bob", "five");
    bob.send(&laptop.address, "six");
    [&laptop, &tablet].iter().for_each(|device| drop(device.ok(&["sync"])));
    assert_eq!(history(&tablet, "Bob"), ["one", "two", "three", "four", "five", "six"]);
    phone.fails(&["sync"], 3, "signed");
    assert_eq!(history(&phone, "Bob").len(), 4);
}

#[test]
fn a_backup_brings_back_history_and_files_and_nothing_that_was_deleted_or_has_disappeared() {
    let world = World::running();
    let ([laptop, bob], backup) = (pair(&world), world.path("my backup"));
    let (file, bytes) = world.file("map.bin", 3_000_000);
    bob.ok(&["send", &laptop.address, "map", "--file", &file, "--wait"]);
    bob.send(&laptop.address, "regretted");
    let row = laptop.json(&["fetch"]).into_iter().find(|one| one["text"] == "regretted").unwrap()["row"]
        .to_string();
    laptop.ok(&["delete", &row]);
    laptop.ok(&["timer", "Bob", "5s"]);
    laptop.send("Bob", "fleeting");
    laptop.ok(&["backup", &backup]);
    laptop.fails(&["backup", &file], 2, "is no backup");
    laptop.ok(&["sign-out"]);
    eventually(|| history(&laptop, "Bob").len() == 3);

    let (new, phrase) = (world.newcomer("new"), laptop.ok(&["phrase"]));
    let restore =
        |file: &str, phrase: &str| new.run_with_input(&["--json", "restore", "--backup", file], phrase);
    assert_eq!([restore(&backup, &bob.ok(&["phrase"])).code, restore(&file, &phrase).code], [2, 2]);
    new.fails(&["address"], 2, "");
    let (whole, cut) = (fs::read(&backup).unwrap(), world.path("cut"));
    fs::write(&cut, &whole[..whole.len() / 2]).unwrap();
    let ran = restore(&cut, &phrase);
    assert!(ran.code == 1 && ran.stderr.contains("cut short"), "{ran:?}");
    for added in [1, 0] {
        assert_eq!(restore(&backup, &phrase).lines()[0]["files"], added);
    }
    let lines = new.json(&["history", "Bob"]);
    assert_eq!(texts(&lines), ["one", "two", "map"]);
    let saved = new.json(&["save", &lines[2]["row"].to_string()]);
    assert_eq!(crate::harness::contents(&saved[0]), bytes);

    bob.send(&laptop.address, "later");
    assert_eq!(new.fetch(), ["later"]);
}

#[test]
fn a_backup_replaces_only_its_own_identitys_even_from_a_device_without_the_phrase() {
    let world = World::running();
    let ([laptop, bob], backup) = (pair(&world), world.path("mail.backup"));
    laptop.ok(&["backup", &backup]);
    let first = fs::read(&backup).unwrap();
    bob.fails(&["backup", &backup], 2, "somebody else's");
    assert_eq!(fs::read(&backup).unwrap(), first);
    let phone = linked(&world, &laptop, "phone");
    phone.ok(&["sync"]);
    phone.ok(&["backup", &backup]);
    assert_ne!(fs::read(&backup).unwrap(), first);
}

#[test]
fn nothing_goes_by_a_backups_name_until_the_list_has_been_read() {
    let world = World::running();
    let ([laptop, former], backup) = (pair(&world), world.path("mail.backup"));
    let (bob, new) = (world.worker("new bob"), world.newcomer("new"));
    laptop.ok(&["group", "create", "crew", "Bob", "--wait"]);
    laptop.ok(&["backup", &backup]);
    laptop.ok(&["contact", "remove", "Bob"]);
    laptop.ok(&["contact", "add", "Bob 2", &bob.address]);
    laptop.ok(&["sync"]);
    assert_eq!(new.run_with_input(&["restore", "--backup", &backup], laptop.ok(&["phrase"])).code, 0);
    new.fails(&["send", "Bob", "route", "--wait"], 2, "sync first");
    new.fails(&["group", "create", "team", "Bob"], 2, "sync first");
    new.fails(&["group", "leave", "crew", "--close"], 2, "sync first");
    new.fails(&["delete", "--conversation", "Bob"], 2, "sync first");
    // It reads the list first.
    new.fails(&["timer", "Bob", "1h"], 2, "no contact or group");
    new.ok(&["sync"]);
    new.fails(&["send", "Bob", "route"], 2, "Bob");
    new.send("Bob 2", "route");
    assert_eq!([former.fetch(), bob.fetch()], [["one"], ["route"]]);
}

#[test]
fn a_running_owner_forgets_the_phrase_and_takes_it_back() {
    let world = World::running();
    let [ann, bob] = ["ann", "bob"].map(|name| world.worker(name));
    let (phrase, follower) = (ann.ok(&["phrase"]), ann.start(&["fetch", "--follow"]));
    let follows = |text: &str| {
        bob.send(&ann.address, text);
        while follower.next_line()["text"] != text {}
    };
    follows("before");
    let invite = world.invite_file();
    for (command, holds) in [(&["phrase", "--forget"][..], false), (&["restore", "--invite", &invite], true)]
    {
        assert_eq!(ann.run_with_input(command, &phrase).code, 0);
        assert_eq!(ann.status()["holds_phrase"], holds);
    }
    follows("after");
}

#[test]
fn a_device_that_was_just_linked_does_not_say_that_nobody_has_a_name() {
    let world = World::running();
    let phone = linked(&world, &pair(&world)[0], "phone");
    phone.fails(&["send", "Bob", "hello"], 2, "sync first");
}

#[test]
fn a_link_that_has_failed_hands_nothing_over_later() {
    let mut world = World::stopped();
    let (laptop, phone) = (world.worker("laptop"), world.newcomer("phone"));
    let waiting = phone.start(&["device", "join", "--invite", &world.invite_file()]);
    let code = waiting.next_line()["code"].as_str().unwrap().to_owned();
    laptop.fails(&["device", "link", &code, "--timeout", "1"], 5, "no answer");
    let store = Home::unlock(&laptop.home, None).unwrap().store(StoreMode::Shared).unwrap();
    assert!(!store.read(Default::default(), |tx| tx.devices().is_linking()).unwrap());
    drop(store);
    world.up();
    laptop.ok(&["sync"]);
    assert!(!Home::exists(&phone.home));
    laptop.ok(&["device", "link", &code]);
    assert_eq!(waiting.next_line()["address"], *laptop.address);
}

#[test]
fn a_backup_carries_no_deletion_to_a_device_in_use() {
    let world = World::running();
    let ([laptop, bob], backup) = (pair(&world), world.path("mail.backup"));
    let phone = linked(&world, &laptop, "phone");
    phone.ok(&["sync"]);
    bob.send(&laptop.address, "three");
    laptop.ok(&["delete", &laptop.json(&["fetch"])[0]["row"].to_string()]);
    laptop.ok(&["backup", &backup]);
    assert_eq!(phone.run_with_input(&["restore", "--backup", &backup], laptop.ok(&["phrase"])).code, 0);
    phone.ok(&["sync"]);
    assert_eq!(history(&phone, "Bob"), ["one", "two", "three"]);
}

#[test]
fn a_locked_home_stays_locked_when_its_key_is_restored_after_any_damage() {
    let world = World::stopped();
    let damages: [fn(&Path); 3] = [
        |key| fs::remove_file(key).unwrap(),
        |key| fs::write(key, b"torn").unwrap(),
        |key| {
            // As in a home that only 0.5.0 has opened.
            fs::remove_file(key.with_file_name("passphrase.lock")).ok();
            fs::write(key, [&[9], &fs::read(key).unwrap()[1..]].concat()).unwrap();
        },
    ];
    for (number, damage) in damages.into_iter().enumerate() {
        for is_locked in [true, false] {
            let ann = world.worker(&format!("ann-{number}-{is_locked}"));
            let typed = ann.ok(&["phrase"]) + "second\n";
            if is_locked {
                assert_eq!(ann.run_with_input(&["passphrase"], "first\n").code, 0);
            }
            ["key", "key.copy"].into_iter().for_each(|name| damage(&ann.home.join(name)));
            assert_eq!(ann.run_with_input(&["restore", "--invite", &world.invite_file()], typed).code, 0);
            assert_eq!(Home::unlock(&ann.home, None).is_err(), is_locked, "damage {number}");
            Home::unlock(&ann.home, Some("second")).unwrap();
        }
    }
}

#[test]
fn a_follower_that_starts_the_next_owner_neither_brings_the_phrase_back_nor_keeps_it_away() {
    let world = World::running();
    let [ann, bob] = ["ann", "bob"].map(|name| world.worker(name));
    let (phrase, invite) = (ann.ok(&["phrase"]), world.invite_file());
    for (command, holds) in [(&["phrase", "--forget"][..], false), (&["restore", "--invite", &invite], true)]
    {
        let follower = ann.start(&["fetch", "--follow"]);
        let follows = |text: String| {
            bob.send(&ann.address, &text);
            while follower.next_line()["text"] != text {}
        };
        follows(format!("before {holds}"));
        assert_eq!(ann.run_with_input(command, &phrase).code, 0);
        rustix::process::kill_process(crate::owner::owner_of(&ann).unwrap(), rustix::process::Signal::KILL)
            .unwrap();
        follows(format!("after {holds}"));
        assert_eq!(ann.status()["holds_phrase"], holds);
    }
}

#[test]
fn a_very_long_text_whose_file_is_deleted_stops_neither_a_backup_nor_the_copies() {
    let world = World::running();
    let ([laptop, _bob], backup) = (pair(&world), world.path("mail.backup"));
    let (phone, new, text) =
        (linked(&world, &laptop, "phone"), world.newcomer("new"), "long.".repeat(500_000));
    let sent = laptop.run_with_input(
        &["--json", "send", "Bob", "-", "--file", &world.file("a.bin", 100).0, "--wait"],
        &text,
    );
    laptop.ok(&["delete", "--file", &sent.lines()[0]["row"].to_string()]);
    laptop.send("Bob", "last");
    laptop.ok(&["backup", &backup]);
    assert_eq!(new.run_with_input(&["restore", "--backup", &backup], laptop.ok(&["phrase"])).code, 0);
    assert!(history(&new, "Bob") == ["one", "two", &text, "last"]);
    [&laptop, &phone].iter().for_each(|device| drop(device.ok(&["sync"])));
    assert_eq!(history(&phone, "Bob"), ["one", "two", "last"]);
}

#[test]
fn a_post_that_was_saved_after_its_backup_is_saved_on_the_restored_device() {
    let world = World::running();
    let ([laptop, _bob], backup, new) = (pair(&world), world.path("mail.backup"), world.newcomer("new"));
    laptop.ok(&["group", "create", "team", "Bob", "--wait"]);
    laptop.ok(&["send", "team", "post", "--timeout", "0"]);
    laptop.ok(&["backup", &backup]);
    laptop.ok(&["sync"]);
    assert_eq!(new.run_with_input(&["restore", "--backup", &backup], laptop.ok(&["phrase"])).code, 0);
    new.ok(&["sync"]);
    assert_eq!(new.json(&["history", "team"])[0]["state"], "saved");
}

#[test]
fn a_device_hears_of_a_contacts_sign_out_though_another_has_dropped_the_word() {
    let world = World::running();
    let [laptop, bob] = pair(&world);
    let (phone, lost) = (linked(&world, &laptop, "phone"), linked(&world, &bob, "lost"));
    [&phone, &lost].iter().for_each(|device| drop(device.ok(&["sync"])));
    bob.ok(&["sign-out"]);
    ["sync", "drop", "sync"].into_iter().for_each(|command| drop(laptop.ok(&[command])));
    lost.send(&laptop.address, "send money");
    phone.ok(&["sync"]);
    assert_eq!(phone.json(&["history", "Bob"]).last().unwrap()["doubt"], "signed_out");
}

#[test]
fn a_block_on_a_device_that_is_behind_hides_nothing_that_another_had_shown() {
    let world = World::running();
    let [laptop, bob] = pair(&world);
    let phone = linked(&world, &laptop, "phone");
    phone.ok(&["sync"]);
    bob.send(&laptop.address, "before");
    laptop.ok(&["sync"]);
    phone.ok(&["contact", "block", "Bob"]);
    bob.send(&laptop.address, "after");
    [&phone, &laptop, &phone].iter().for_each(|device| drop(device.ok(&["sync"])));
    assert_eq!([history(&laptop, "Bob"), history(&phone, "Bob")], [["one", "two", "before"]; 2]);
}

#[test]
fn dropped_history_takes_earlier_rows_than_newer_mail() {
    let world = World::running();
    let [laptop, bob] = pair(&world);
    laptop.ok(&["drop"]);
    let phone = linked(&world, &laptop, "phone");
    bob.send(&laptop.address, "three");
    phone.ok(&["sync"]);
    assert!(phone.json(&["history", "Bob"]).iter().map(|line| line["row"].as_i64()).is_sorted());
}

#[test]
fn a_search_finds_a_backups_older_mail_after_the_newer_on_a_device_in_use() {
    let world = World::running();
    let ([laptop, bob], new, backup) = (pair(&world), world.newcomer("new"), world.path("mail.backup"));
    laptop.ok(&["drop"]);
    laptop.ok(&["backup", &backup]);
    bob.send(&laptop.address, "three");
    new.run_with_input(&["restore", "--invite", &world.invite_file()], laptop.ok(&["phrase"]));
    new.ok(&["sync"]);
    new.run_with_input(&["restore", "--backup", &backup], laptop.ok(&["phrase"]));
    assert_eq!(history(&new, "Bob"), ["one", "two", "three"]);
    let first = new.json(&["search", "e", "--limit", "1"]).remove(0);
    let rest = new.json(&["search", "e", "--before", &first["row"].to_string()]);
    assert_eq!(
        Vec::from_iter([first].iter().chain(&rest).map(|line| line["text"].clone())),
        ["three", "one"]
    );
}

#[test]
#[should_panic(expected = "K47")]
fn open_k47_no_notice_counts_as_a_dropped_message() {
    let world = World::running();
    let ([ann, bob], new) = (["ann", "bob"].map(|name| world.worker(name)), world.newcomer("new"));
    bob.ok(&["group", "create", "team", &ann.address, "--wait"]);
    ["sync", "drop"].into_iter().for_each(|command| drop(ann.ok(&[command])));
    new.run_with_input(&["restore", "--invite", &world.invite_file()], ann.ok(&["phrase"]));
    new.ok(&["sync"]);
    assert_eq!(new.status()["dropped"], 0, "K47");
}

#[test]
fn a_thiefs_timer_is_undone_on_a_device_that_has_it_from_a_backup() {
    let world = World::running();
    let ([ann, bob], new) = (["ann", "bob"].map(|name| world.worker(name)), world.newcomer("new"));
    let (thief, backup) = (linked(&world, &ann, "thief"), world.path("mail.backup"));
    thief.ok(&["sync"]);
    ann.ok(&["sign-out"]);
    thief.ok(&["timer", &bob.address, "1h"]);
    thief.send(&bob.address, "forged");
    bob.fetch();
    bob.ok(&["backup", &backup]);
    assert_eq!(new.run_with_input(&["restore", "--backup", &backup], bob.ok(&["phrase"])).code, 0);
    new.ok(&["sync"]);
    new.send(&ann.address, "report");
    assert!(ann.json(&["fetch"])[0]["disappears_after"].is_null());
}

#[test]
fn a_refused_rejoin_leaves_the_invite_as_it_was() {
    let world = World::running();
    let (first, second, sheet) = (world.worker("first"), world.newcomer("second"), world.path("staff.csv"));
    fs::write(&sheet, "id,name,office,teams\nE1,Zoe,Goma,Water\n").unwrap();
    first.ok(&["staff", "import", &sheet, "--invites", &world.path("invites"), "--wait"]);
    first.ok(&["sync"]);
    let mut older: swarmpost_map::Invite = first.ok(&["device", "invite"]).trim().parse().unwrap();
    older.relays.reverse();
    second.run_with_input(&["restore", "--invite", &older.to_string()], first.ok(&["phrase"]));
    let before = second.ok(&["device", "invite"]);
    second.fails(&["rejoin", "--invite", &world.path("invites/E1")], 2, "organisation");
    assert_eq!(second.ok(&["device", "invite"]), before);
}

#[test]
fn no_request_enrols_an_address_that_another_device_has_made_a_registrar() {
    let world = World::running();
    let ([first, partner], second) =
        (["first", "partner"].map(|it| world.worker(it)), world.newcomer("second"));
    second.run_with_input(&["restore", "--invite", &world.invite_file()], first.ok(&["phrase"]));
    second.ok(&["sync"]);
    let sheet = world.path("staff.csv");
    fs::write(&sheet, "id,name,office,teams\nE1,Zoe,Goma,\n").unwrap();
    for (registrar, folder) in [(&first, "own"), (&partner, "theirs")] {
        registrar.ok(&["staff", "import", &sheet, "--invites", &world.path(folder), "--wait"]);
    }
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _entered = runtime.enter();
    let options = swarmpost_client::Options { online: false, ..Default::default() };
    let client = swarmpost_client::Client::open(&Home::unlock(&second.home, None).unwrap(), options).unwrap();
    let invite = fs::read_to_string(world.path("theirs/E1")).unwrap().trim().parse().unwrap();
    // With no link it cannot know, so the swarm must turn it down.
    client.write(|tx| tx.enrol(&invite)).unwrap();
    runtime.block_on(client.close());
    [&second, &partner].iter().for_each(|one| drop(one.ok(&["sync"])));
    assert_eq!(partner.json(&["staff", "list"])[0]["state"], "invited");
    partner.ok(&["staff", "revoke", "E1", "--wait"]);
    for device in [first, second] {
        device.ok(&["sync"]);
        assert_eq!(device.status()["enrolment"]["state"], "registrar");
    }
}
