//! A device keeps its IDs and its rows, and says what has become of mail, whatever is deleted, expires or is restored.

use std::{collections::BTreeMap, fs, time::Duration};

use rand::distr::{Alphanumeric, SampleString};
use serde_json::Value;
use swarmpost_base::{WallTime, system_random};
use swarmpost_client::{Client, Draft, Error, Home, Identity, Message, Options, State, StoreMode};
use swarmpost_map::{NodeRole, Policy};

use crate::harness::*;
use crate::routes::{Proxy, closed_address, use_proxy};

fn twin_of(world: &World, worker: &Worker, name: &str) -> Worker {
    let twin = world.newcomer(name);
    assert_eq!(
        twin.run_with_input(&["restore", "--invite", &world.invite_file()], worker.ok(&["phrase"])).code,
        0
    );
    twin
}

fn operate(world: &World, command: &[&str]) {
    world.newcomer("operator").ok(&[&["network", "--dir", &world.path("network")], command].concat());
}

/// Lets all mail so far expire, and none after it. Each shard has its own clock, and so needs its own witness.
fn expire(world: &World) {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _entered = runtime.enter();
    let invite = fs::read_to_string(world.invite_file()).unwrap().parse().unwrap();
    let open =
        |identity: &Identity| Client::in_memory(identity.clone(), &invite, Options::default()).unwrap();
    let stranger = || Identity::generate(&mut system_random());
    let (sender, mut witnesses) = (open(&stranger()), BTreeMap::new());
    runtime.block_on(sender.connected()).unwrap();
    while witnesses.len() < world.network.operator.genesis.shard_count as usize {
        let witness = stranger();
        witnesses.insert(sender.map().map().unwrap().shard_of(&witness.mailbox()), witness);
    }
    for witness in witnesses.values() {
        let row = sender.send(&Draft::to(witness.address(), Message::text("the last"))).unwrap();
        assert_eq!(runtime.block_on(sender.wait_saved(row, Duration::from_secs(60))).unwrap(), State::Saved);
    }
    operate(world, &["set", "--retention", "2s", "--yes"]);
    for witness in witnesses.values() {
        eventually(|| {
            let device = open(witness);
            runtime.block_on(device.fetch()).unwrap();
            device.read(|tx| tx.new_messages(1)).unwrap().is_empty()
        });
    }
    operate(world, &["set", "--retention", "14d", "--yes"]);
}

pub fn copy_disks(world: &mut World, roles: &[NodeRole], from: &str, to: &str) {
    for node in Vec::from_iter(roles.iter().flat_map(|role| world.network.nodes_with(*role))) {
        world.network.node(node).switch_off().unwrap();
        let [from, to] = [from, to].map(|name| world.path(&format!("network/nodes/{node}/{name}")));
        fs::remove_dir_all(&to).ok();
        crate::copy_image(&from, &to);
    }
    world.up();
}

fn row(line: &Value) -> String {
    line["row"].to_string()
}

fn team(world: &World) -> [Worker; 2] {
    let (alice, bob) = (world.worker("alice"), world.worker("bob"));
    bob.ok(&["contact", "add", "Alice", &alice.address]);
    alice.ok(&["group", "create", "team", &bob.address, "--wait"]);
    bob.ok(&["sync"]);
    [alice, bob]
}

#[test]
fn an_id_keeps_its_meaning_after_a_delete() {
    let world = World::running();
    let [alice, bob] = team(&world);
    for to in [&bob.address[..], "team"] {
        let send = |text| ["send", to, text, "--id", "order", "--wait"];
        alice.ok(&["delete", &row(&alice.json(&send("10 doses"))[0])]);
        alice.fails(&send("100 doses"), 2, "different message");
        assert!(alice.fetch().is_empty());
        alice.ok(&send("10 doses"));
        assert_eq!(bob.fetch(), ["10 doses"]);
    }
    let tablet = twin_of(&world, &alice, "tablet");
    tablet.ok(&["sync"]);
    tablet.fails(&["send", "team", "100 doses", "--id", "order"], 2, "different message");
}

#[test]
fn what_expired_unread_can_be_sent_again_and_only_what_others_wrote_counts_as_missed() {
    let world = World::running();
    let [alice, bob] = team(&world);
    let (file, data) = world.file("survey.bin", 100_000);
    let sends = [
        ["send", &bob.address, "text", "--id", "one", "--wait", "--timeout", "60"],
        ["send", &bob.address, "file", "--id", "two", "--wait", "--file", &file],
    ];
    sends.iter().for_each(|send| drop(alice.ok(send)));
    ["mine", "mine too"].iter().for_each(|text| alice.send("team", text));
    bob.send("team", "his");
    expire(&world);
    alice.send("team", "mine, and still there");
    sends.iter().for_each(|send| drop(alice.ok(send)));

    let mut lines = bob.json(&["fetch"]);
    lines.retain(|line| line["group"].is_null());
    assert!(texts(&lines) == ["text", "file"] && contents(&lines[1]) == data);
    assert!(alice.fetch().is_empty());
    assert_eq!([&alice.status()["expired"], &bob.status()["expired"]], [1, 4]);
}

#[test]
fn a_drop_says_where_it_stopped_and_a_file_that_is_gone_says_why() {
    let world = World::running();
    let (alice, bob) = (world.worker("alice"), world.worker("bob"));
    let (tablet, file) = (twin_of(&world, &bob, "tablet"), world.file("survey.bin", 100_000).0);
    let send_file = || alice.ok(&["send", &bob.address, "--file", &file, "--wait"]);
    bob.ok(&["low-data", "on"]);
    alice.send(&bob.address, "before");
    send_file();
    alice.send(&bob.address, "after");
    let held = bob.json(&["fetch"]).remove(1);
    let dropped = bob.json(&["drop"]).remove(0);
    assert_eq!((&dropped["kept"], &dropped["stopped_at"]), (&2.into(), &held["row"]));
    assert_eq!(tablet.fetch().len(), 2);

    let assert_lost = |why: &str| {
        let lost = bob.json(&["fetch"]).remove(0);
        assert_eq!([&lost["file"]["state"], &lost["file"]["reason"]], ["lost", why]);
        assert_eq!(bob.status()["files_waiting"], 0);
        bob.fails(&["save", &row(&lost)], 1, why);
    };
    assert_eq!(tablet.json(&["drop"])[0]["kept"], 0);
    assert_lost("another of your devices dropped it");
    send_file();
    assert_eq!(bob.json(&["fetch"])[0]["file"]["state"], "waiting");
    expire(&world);
    assert_lost("it expired");
}

#[test]
fn a_reader_whose_unread_mail_went_with_a_restore_of_everything_is_told_once() {
    let mut world = World::running();
    let (alice, bob, unheard) = (world.worker("alice"), world.worker("bob"), world.worker("unheard"));
    let all = [NodeRole::Directory, NodeRole::Relay, NodeRole::Storage];
    bob.ok(&["sync"]);
    copy_disks(&mut world, &all, "data", "backup");
    [&bob, &unheard].iter().for_each(|reader| alice.send(&reader.address, "lost"));
    copy_disks(&mut world, &all, "backup", "data");
    operate(&world, &["new-history", "--yes", "--timeout", "60s"]);
    world.up();
    for reader in [&bob, &unheard] {
        let told = [(); 2].map(|()| reader.run(&["--json", "fetch"]).stderr.contains(r#""type":"loss""#));
        assert_eq!(told, [true, false]);
    }
}

#[test]
fn a_device_that_finds_no_group_after_a_loss_says_so_in_its_first_fetch_and_its_first_sync() {
    let mut world = World::running();
    let (bob, all) = (world.worker("bob"), [NodeRole::Directory, NodeRole::Relay, NodeRole::Storage]);
    let is_told = |device: &Worker| device.run(&["--json", "fetch"]).stderr.contains("found no groups");
    assert!(!is_told(&super::groups::from_phrase(&world, &bob, "before")));
    copy_disks(&mut world, &all, "data", "backup");
    bob.ok(&["group", "create", "team", "--wait"]);
    copy_disks(&mut world, &all, "backup", "data");
    operate(&world, &["new-history", "--yes", "--timeout", "60s"]);
    world.up();
    let restored = super::groups::from_phrase(&world, &bob, "after");
    assert_eq!([(); 2].map(|()| is_told(&restored)), [true, false]);
    restored.fails(&["sync"], 3, "found no groups");
    restored.ok(&["sync"]);
}

#[test]
fn mail_that_was_shown_early_keeps_its_rows_and_its_order_when_the_swarm_loses_it() {
    [(120, 135), (120, 130), (10, 135)].into_iter().for_each(|counts| lose_what_was_shown(counts, false));
}

#[test]
fn mail_that_is_healed_fills_in_around_what_was_shown_early() {
    [(120, 135), (10, 135)].into_iter().for_each(|counts| lose_what_was_shown(counts, true));
}

#[test]
fn a_held_file_is_warned_of_when_the_retention_is_shortened() {
    let world = World::running();
    let (alice, bob) = (world.worker("alice"), world.worker("bob"));
    bob.ok(&["low-data", "on"]);
    alice.send(&bob.address, "before");
    alice.ok(&["send", &bob.address, "--file", &world.file("map.bin", 50_000).0, "--wait"]);
    let is_warned = || bob.run(&["--json", "fetch"]).stderr.contains(r#""type":"expiring""#);
    assert!(!is_warned() && !is_warned());
    operate(&world, &["set", "--retention", "2d", "--yes"]);
    eventually(is_warned);
}

#[test]
fn flush_tries_a_refused_invitation_again() {
    let world = World::with_policy(Policy { mailbox_bytes_max: 20_000, ..Policy::default() });
    let (alice, bob) = (world.worker("alice"), world.worker("bob"));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _entered = runtime.enter();
    let filler =
        Client::open(&Home::unlock(world.worker("filler").home, None).unwrap(), Options::default()).unwrap();
    let fill = Draft::to(bob.key(), Message::text("filling"));
    filler.write(|tx| (0..200).try_for_each(|_| tx.queue(&fill).map(drop))).unwrap();
    runtime.block_on(filler.flush()).unwrap();
    drop(filler);

    let client = Client::open(&Home::unlock(&alice.home, None).unwrap(), Options::default()).unwrap();
    client.write(|tx| tx.add_members(&tx.create_group("team")?, &[bob.key()])).unwrap();
    let owed_after_flush =
        || runtime.block_on(client.flush()).and_then(|()| client.read(|tx| tx.owed(None))).unwrap();
    assert_eq!(owed_after_flush().len(), 1);
    bob.fetch();
    bob.ok(&["drop"]);
    assert!(owed_after_flush().is_empty());
}

/// Of 130 messages the swarm keeps the first few, and then gets more.
fn lose_what_was_shown((kept, all): (usize, usize), is_healed: bool) {
    let mut world = World::running();
    let (alice, mut bob) = (world.worker("alice"), world.worker("bob"));
    let sent: Vec<_> = (0..all).map(|_| Alphanumeric.sample_string(&mut rand::rng(), 2000)).collect();
    let send = |texts: &[String], to: &str| {
        texts.iter().for_each(|text| drop(alice.ok(&["send", to, text, "--timeout", "0"])));
        alice.ok(&["sync"]);
    };
    send(&sent[..kept], &bob.address);
    // A directory that knew what the swarm has lost would stop it.
    let restored = [NodeRole::Storage, NodeRole::Directory];
    copy_disks(&mut world, &restored, "data", "backup");
    send(&sent[kept..130], &bob.address);

    // The link stops with the newest across, and not all of the backlog.
    let (nowhere, _kept) = closed_address();
    let proxy = Proxy::with_allowance(nowhere, 215_000);
    use_proxy(&mut bob, "ALL_PROXY", format!("socks5h://{}", proxy.address));
    let history = |bob: &Worker, limit| bob.json(&["history", &alice.address, "--limit", limit]);
    let page = bob.start(&["ui"]);
    eventually(|| texts(&history(&bob, "50")) == sent[80..130]);
    drop(page);
    let early = history(&bob, "200");
    assert!(bob.status()["new"].as_u64() < Some(30));
    bob.environment.clear();

    if !is_healed {
        alice.ok(&["delete", "--conversation", &bob.address]);
    }
    copy_disks(&mut world, &restored, "backup", "data");
    send(&sent[130..], &bob.address);

    let printed = bob.json(&["fetch"]);
    let mut expected = sent.clone();
    expected.retain(|text| is_healed || !sent[kept..130].contains(text) || texts(&early).contains(text));
    assert!(texts(&printed) == expected && texts(&history(&bob, "200")) == expected, "{kept} of {all}");
    let is_unmoved =
        |shown: &Value| printed.iter().any(|line| row(line) == row(shown) && line["id"] == shown["id"]);
    assert!(early.iter().all(is_unmoved), "{kept} of {all}");
    assert_eq!(bob.status()["losses"], 1);
}

#[test]
fn a_store_that_cannot_record_what_was_printed_makes_fetch_repeat_nothing() {
    let world = World::running();
    let (alice, bob) = (world.worker("alice"), world.worker("bob"));
    let store = Home::unlock(&bob.home, None).unwrap().store(StoreMode::Shared).unwrap();
    let run = |sql| store.write(WallTime(0), |tx| Ok::<_, Error>(tx.tables().execute(sql, [])?)).unwrap();
    alice.send(&bob.address, "once");
    run(
        "CREATE TRIGGER full BEFORE UPDATE ON messages WHEN old.new BEGIN SELECT raise(ABORT, 'disk is full'); END",
    );
    let failed = [(); 3].map(|()| bob.run(&["--json", "fetch"]));
    assert!(failed.iter().all(|ran| ran.code == 1));
    assert_eq!(texts(&Vec::from_iter(failed.iter().flat_map(Ran::lines))), ["once"]);
    run("DROP TRIGGER full");
    alice.send(&bob.address, "next");
    assert_eq!(bob.fetch(), ["next"]);
}

#[test]
fn a_groups_events_stand_among_its_posts_for_a_member_who_was_away() {
    let world = World::running();
    let ([alice, bob], carol) = (team(&world), world.worker("carol"));
    alice.send("team", "one");
    alice.ok(&["group", "add", "team", &carol.address, "--wait"]);
    alice.send("team", "two");
    alice.ok(&["group", "remove", "team", &carol.address, "--wait"]);
    alice.send("team", "three");
    alice.ok(&["group", "admin", "add", "team", &bob.address, "--wait"]);
    let mut rows = Vec::from_iter(bob.json(&["fetch"]).iter().map(|line| line["row"].clone()));
    rows.insert(0, Value::Null);
    let mut log = bob.json(&["group", "log", "team"]);
    log.retain(|event| event["event"] != "created");
    assert_eq!(Vec::from_iter(log.iter().map(|event| event["after_row"].clone())), rows);
}

#[test]
fn a_removed_members_file_stops_waiting_and_comes_if_they_are_added_again() {
    let world = World::running();
    let ([alice, bob], (file, data)) = (team(&world), world.file("map.bin", 100_000));
    bob.ok(&["low-data", "on"]);
    alice.ok(&["send", "team", "--file", &file, "--wait"]);
    let held = bob.json(&["fetch"]).remove(0);
    alice.ok(&["group", "remove", "team", &bob.address, "--wait"]);
    bob.ok(&["sync"]);
    assert_eq!(bob.json(&["fetch"])[0]["file"]["reason"], "you are no longer in that group");
    assert_eq!(bob.status()["files_waiting"], 0);
    alice.ok(&["group", "add", "team", &bob.address, "--wait"]);
    bob.ok(&["sync"]);
    assert!(contents(&bob.json(&["save", &row(&held)])[0]) == data);
}

#[test]
fn an_admins_word_after_a_loss_has_left_by_the_time_that_vouch_ends() {
    let world = World::running();
    let [first, member] = crate::groups::team(&world, ["admin", "member"]);
    let admin = crate::groups::from_phrase(&world, &first, "restored");
    admin.ok(&["sync"]);
    operate(&world, &["new-history", "--yes"]);
    eventually(|| admin.run(&["sync"]).stderr.contains("group vouch"));
    admin.ok(&["group", "vouch", "team", "--wait"]);
    member.ok(&["send", "team", "afterwards", "--timeout", "0"]);
    eventually(|| member.run(&["sync"]).code == 0);
}

#[test]
fn vouch_succeeds_only_for_a_loss_that_the_device_had_heard_of() {
    let world = World::running();
    let [admin, member] = crate::groups::team(&world, ["admin", "member"]);
    let vouch = |words: &[&str]| admin.run(&[&["group", "vouch", "team"], words].concat());
    assert!(vouch(&["--wait"]).stdout.contains("needs no word"));
    assert_eq!(member.run(&["group", "vouch", "team"]).code, 2);
    operate(&world, &["new-history", "--yes", "--timeout", "60s"]);
    eventually(|| member.run(&["sync"]).stderr.contains("each of its admins has run `group vouch`"));
    member.run(&["send", "team", "afterwards", "--timeout", "0"]);

    assert_eq!(vouch(&["--timeout", "0"]).code, 4);
    let first = vouch(&["--wait"]);
    assert!(first.code == 3 && first.stderr.contains("no word was given"), "{}", first.stderr);
    assert_eq!(member.run(&["sync"]).code, 3);
    for command in ["status", "fetch", "sync"] {
        assert!(admin.run(&[command]).stderr.contains("wait for you"), "{command}");
    }

    assert!(vouch(&["--timeout", "0"]).stdout.contains("is queued"));
    assert_eq!(vouch(&["--wait", "--timeout", "0"]).code, 4);
    assert!(vouch(&["--wait"]).stdout.contains("Vouched for team"));
    member.ok(&["sync"]);
}
