//! What the commands say must be what happened.

use std::fs;

use swarmpost_base::WallTime;
use swarmpost_client::social::Preparation;
use swarmpost_client::{Draft, Error, Home, Message, StoreMode, Tx, UNOPENED_HEADS_MAX};
use swarmpost_map::{NodeRole, Policy};
use swarmpost_store::{Body, Record};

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

#[test]
fn a_reader_whose_swarm_is_restored_is_told_drops_nothing_unseen_and_gets_all_new_mail_once() {
    let mut world = World::running();
    let (alice, bob, carol) = (world.worker("alice"), world.worker("bob"), world.worker("carol"));
    let send = |texts: &[&str]| {
        for (reader, text) in texts.iter().flat_map(|text| [(&bob, text), (&carol, text)]) {
            alice.send(&reader.address, text);
        }
    };
    let copy_disks = |world: &mut World, from: &str, to: &str| {
        for node in
            [NodeRole::Storage, NodeRole::Directory].map(|role| world.network.nodes_with(role)).concat()
        {
            world.network.node(node).switch_off().unwrap();
            let [from, to] = [from, to].map(|name| world.path(&format!("network/nodes/{node}/{name}")));
            fs::remove_dir_all(&to).ok();
            crate::copy_image(&from, &to);
        }
        world.up();
    };
    send(&["kept"]);
    copy_disks(&mut world, "data", "backup");
    send(&["lost 1", "lost 2"]);
    assert_eq!([bob.fetch().len(), carol.fetch().len()], [3, 3]);
    copy_disks(&mut world, "backup", "data");
    // These take the numbers that the readers have passed, and one more.
    let new = ["new 1", "new 2", "new 3"];
    send(&new);

    let ran = bob.run(&["--json", "fetch"]);
    assert!(texts(&ran.lines()) == new && ran.stderr.contains(r#""type":"loss""#), "{ran:?}");
    carol.fails(&["drop"], 3, "history has changed");
    assert_eq!(carol.fetch(), new);
    assert!(carol.ok(&["status"]).contains("given up some mail"));
    carol.ok(&["drop"]);
}

#[test]
fn mail_from_a_later_release_is_kept_and_what_cannot_be_is_never_dropped() {
    let world = World::running();
    let (alice, bob) = (world.worker("alice"), world.worker("bob"));
    let (store, to) = (Home::unlock(&alice.home, None).unwrap().store(StoreMode::Shared).unwrap(), bob.key());
    let queue_later_heads = |tx: &Tx| {
        for _ in 0..=UNOPENED_HEADS_MAX {
            let (row, outbox) = (tx.queue(&Draft::to(to, Message::text("")))?, tx.tables().outbox());
            let body = Body::Sealed { parts: 0, head: Some(vec![0x22; 128].into()) };
            let record = Record { body, ..outbox.record(row)?.unwrap() };
            outbox.remove(row).and_then(|_| outbox.add(row, &to.0, &record, false))?;
        }
        Ok::<_, Error>(())
    };
    store.write(WallTime(0), queue_later_heads).unwrap();
    alice.send(&bob.address, "behind them");

    let ran = bob.run(&["fetch"]);
    assert!(
        ran.stdout.contains("behind them") && ran.stderr.contains("4097 messages from a newer"),
        "{ran:?}"
    );
    bob.fails(&["drop"], 3, "newer Swarmpost");
    let tablet = world.newcomer("tablet");
    assert_eq!(
        tablet.run_with_input(&["restore", "--invite", &world.invite_file()], bob.ok(&["phrase"])).code,
        0
    );
    assert_eq!(tablet.fetch(), ["behind them"]);
    assert_eq!([&tablet.status()["dropped"], &tablet.status()["unopened"]], [UNOPENED_HEADS_MAX, 1]);
}

#[test]
fn a_dash_after_the_options_is_text_and_empty_input_uses_up_no_id() {
    let world = World::stopped();
    let me = world.worker("me");
    let send = |words: &[&str], input: &str| {
        me.run_with_input(&[&["send", "--timeout", "0"], words].concat(), input).stderr
    };
    send(&["--", &me.address, "-"], "somebody else's row\n");
    send(&[&me.address, "--", "-"], "somebody else's row\n");
    assert!(send(&[&me.address, "-", "--id", "report"], "").contains("nothing to send"));
    send(&["--id", "report", &me.address, "-"], "the report");
    send(&["--id", "--", &me.address, "-"], "piped");
    assert_eq!(texts(&me.json(&["outbox"])), ["-", "-", "the report", "piped"]);
}

/// Leaves these texts as the chat page does when it ends before it has queued them, and then a broken photo.
fn leave_unqueued(worker: &Worker, to: &Worker, texts: &[&str]) {
    let store = Home::unlock(&worker.home, None).unwrap().store(StoreMode::Shared).unwrap();
    let keep = |tx: &Tx| {
        texts.iter().try_for_each(|text| {
            tx.keep_unqueued(&to.key().0, &Message::text(*text), Preparation::Original).map(drop)
        })?;
        tx.keep_unqueued(&to.key().0, &Message::file("broken.png", &b"?"[..]), Preparation::Photo).map(drop)
    };
    store.write(WallTime(0), keep).unwrap();
}

#[test]
fn what_the_page_left_goes_first_is_listed_and_is_not_deleted_unasked() {
    let world = World::stopped();
    let [me, amina] = ["me", "amina"].map(|name| world.worker(name));
    leave_unqueued(&me, &amina, &["first"]);
    me.ok(&["send", &amina.address, "second", "--timeout", "0"]);
    let outbox = me.json(&["outbox"]);
    assert_eq!(texts(&outbox[..2]), ["first", "second"]);
    assert_eq!(outbox[2]["file"], "broken.png");
    assert_eq!([&me.status()["queued"], &me.status()["refused"]], [2, 1]);
    assert!(me.run(&["doctor", "--timeout", "1"]).stdout.contains("1 message refused"));
    for row in ["1", "2"] {
        me.ok(&["cancel", row]);
    }
    me.fails(&["delete", "--conversation", &amina.address], 2, "was not sent");
}

#[test]
fn a_repair_brings_back_what_the_page_left_or_counts_it_as_lost() {
    let world = World::stopped();
    for (table, kept, lost) in [("packing", vec!["first", "second"], 0), ("originals", vec!["second"], 1)] {
        let [me, amina] = ["me", "amina"].map(|name| world.worker(&format!("{name} {table}")));
        leave_unqueued(&me, &amina, &["first", "second"]);
        let store = Home::unlock(&me.home, None).unwrap().store(StoreMode::Shared).unwrap();
        let sql = format!("SELECT sealed FROM {table} WHERE place = 1");
        let sealed: Vec<u8> =
            store.database().connection().query_row(&sql, [], |found| found.get(0)).unwrap();
        store.move_log();
        drop(store);
        let mut bytes = std::fs::read(me.home.join("mail.db")).unwrap();
        let at = bytes.windows(sealed.len()).position(|found| found == sealed).unwrap();
        bytes[at + 30] ^= 1;
        std::fs::write(me.home.join("mail.db"), bytes).unwrap();
        assert_eq!(me.run(&["--json", "repair"]).lines()[0]["lost_unsent"], lost, "{table}");
        assert_eq!(texts(&me.json(&["outbox"])[..kept.len()]), kept);
    }
}

#[test]
fn a_photo_that_keeps_ending_the_program_is_not_tried_for_ever() {
    let world = World::stopped();
    let me = world.worker("me");
    let store = Home::unlock(&me.home, None).unwrap().store(StoreMode::Shared).unwrap();
    let keep = |tx: &Tx| {
        let photo = Message::file("field.jpg", swarmpost_pack::testing::picture(64, 48));
        tx.keep_unqueued(&me.key().0, &photo, Preparation::Photo)?;
        tx.update_unqueued(1, |one| one.tries = 3)
    };
    store.write(WallTime(0), keep).unwrap();
    assert!(me.json(&["outbox"])[0]["reason"].as_str().is_some_and(|why| why.contains("ended")));
}

#[test]
fn the_lists_leave_out_nobody_behind_a_thousand_strangers() {
    let world = World::stopped();
    let me = world.worker("me");
    let store = Home::unlock(&me.home, None).unwrap().store(StoreMode::Shared).unwrap();
    let write_and_block = |tx: &Tx| {
        (0..1005).try_for_each(|_| {
            let person = swarmpost_client::Identity::generate(&mut swarmpost_base::system_random()).address();
            tx.post(&person.0, Message::text("No more, please"), None)?;
            tx.set_blocked(&person, true)
        })
    };
    store.write(WallTime(0), write_and_block).unwrap();
    assert_eq!([me.json(&["contact", "list"]).len(), me.json(&["history"]).len()], [1005; 2]);
}

#[test]
fn joining_is_not_called_done_for_a_group_that_has_been_closed() {
    let world = World::running();
    let [stranger, worker] = ["stranger", "worker"].map(|name| world.worker(name));
    stranger.ok(&["group", "create", "team", &worker.address, "--wait"]);
    worker.ok(&["sync"]);
    stranger.ok(&["group", "leave", "team", "--close", "--wait"]);
    worker.fails(&["group", "join", "team", "--wait"], 3, "");
}

#[test]
fn tries_that_are_still_under_way_do_not_fail_a_photo() {
    let world = World::stopped();
    let me = world.worker("me");
    let store = Home::unlock(&me.home, None).unwrap().store(StoreMode::Shared).unwrap();
    let keep = |tx: &Tx| {
        let photo = Message::file("field.jpg", swarmpost_pack::testing::picture(64, 48));
        tx.keep_unqueued(&me.key().0, &photo, Preparation::Photo)?;
        tx.update_unqueued(1, |one| one.tries = 3)
    };
    store.write(WallTime(0), keep).unwrap();
    let preparing = std::fs::File::create(me.home.join("preparing.lock")).unwrap();
    preparing.lock().unwrap();
    assert_eq!(me.json(&["outbox"])[0]["state"], "queued");
}

#[test]
fn status_leaves_the_news_of_a_removal_for_a_fetch() {
    let world = World::running();
    let [admin, worker] = ["admin", "worker"].map(|name| world.worker(name));
    worker.ok(&["contact", "add", "admin", &admin.address]);
    admin.ok(&["group", "create", "team", &worker.address, "--wait"]);
    worker.ok(&["sync"]);
    admin.ok(&["group", "remove", "team", &worker.address, "--wait"]);
    let page = worker.start(&["ui"]);
    eventually(|| worker.json(&["group", "list"])[0]["group"]["state"] == "removed");
    drop(page);
    worker.status();
    assert!(worker.run(&["--json", "fetch"]).stderr.contains("\"loss\""));
}

#[test]
fn a_post_that_another_device_repeats_by_its_printed_id_is_once_on_the_first() {
    let world = World::running();
    let (first, second) = (world.worker("first"), world.newcomer("second"));
    first.ok(&["group", "create", "team", "--wait"]);
    second.run_with_input(&["restore", "--invite", &world.invite_file()], first.ok(&["phrase"]));
    second.ok(&["sync"]);
    let sent = first.json(&["send", "team", "once", "--wait"]).remove(0);
    second.ok(&["send", "team", "once", "--id", sent["id"].as_str().unwrap(), "--wait"]);
    assert!(first.fetch().is_empty());
    assert_eq!(texts(&first.json(&["history", "team"])), ["once"]);
}
