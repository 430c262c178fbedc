//! Groups after `repair`, when damage has taken some of their tables.

use std::fs;

use swarmpost_client::{Error, Home};

use crate::groups::{state, team};
use crate::harness::*;

/// Zeroes the tables' pages, and returns what `repair` says.
fn repair_without(worker: &Worker, tables: &[&str]) -> String {
    let store = Home::unlock(&worker.home, None).unwrap().store(Default::default()).unwrap();
    let page = |table: &&str| {
        let sql = "SELECT rootpage FROM sqlite_schema WHERE name = ?";
        let found = |tx: &swarmpost_client::Tx| Ok::<u32, Error>(tx.tables().value(sql, [table])?);
        store.read(swarmpost_base::WallTime(0), found).unwrap() as usize
    };
    let pages = Vec::from_iter(tables.iter().map(page));
    drop(store);
    let mut bytes = fs::read(worker.home.join("mail.db")).unwrap();
    pages.iter().for_each(|page| bytes[(page - 1) * 4096..][..4096].fill(0));
    fs::write(worker.home.join("mail.db"), bytes).unwrap();
    worker.ok(&["repair"])
}

#[test]
fn a_post_waits_behind_a_removal_whatever_is_lost_of_it() {
    let losses: [&[&str]; 4] = [
        &["groups"],
        &["groups", "group_archives"],
        &["conversations", "groups", "group_archives"],
        &["settings", "conversations", "groups", "group_archives"],
    ];
    let world = World::running();
    for (round, tables) in losses.into_iter().enumerate() {
        let names = ["admin", "member", "removed"].map(|name| format!("{name} {round}"));
        let [admin, member, removed] = team(&world, names.each_ref().map(String::as_str));
        admin.ok(&["sync"]);
        admin.ok(&["group", "remove", "team", &removed.address, "--timeout", "0"]);
        admin.ok(&["send", "team", "not for the removed", "--timeout", "0"]);
        let is_forgotten = tables.contains(&"group_archives");
        assert_eq!(repair_without(&admin, tables).contains("Perhaps changes"), is_forgotten, "{tables:?}");
        assert_eq!(admin.run(&["sync"]).code, if is_forgotten { 3 } else { 0 }, "{tables:?}");
        if is_forgotten {
            admin.ok(&["group", "remove", "team", &removed.address, "--wait"]);
            admin.ok(&["sync"]);
        }
        assert_eq!((removed.fetch(), member.fetch()), (vec![], vec!["not for the removed".into()]));
    }
}

#[test]
fn a_members_queued_post_outlives_its_groups_rows() {
    let world = World::running();
    let [admin, first, second] = team(&world, ["admin", "first", "second"]);
    let tables = ["settings", "conversations", "groups", "group_archives"];
    for (member, tables) in [(first, &tables[1..]), (second, &tables[..])] {
        member.ok(&["send", "team", "report", "--timeout", "0"]);
        repair_without(&member, tables);
        member.ok(&["sync"]);
        assert_eq!(admin.fetch(), ["report"]);
    }
}

#[test]
fn a_queued_leave_outlives_its_groups_row() {
    let world = World::running();
    let [admin, _, leaver] = team(&world, ["admin", "member", "leaver"]);
    leaver.ok(&["group", "leave", "team", "--timeout", "0"]);
    assert!(!repair_without(&leaver, &["groups"]).contains("Nothing was lost"));
    [&leaver, &admin, &leaver].iter().for_each(|worker| _ = worker.ok(&["sync"]));
    assert_eq!(state(&leaver), "left");
    assert!(!admin.ok(&["--json", "group", "members", "team"]).contains(&leaver.address));
}

#[test]
fn a_name_that_is_lost_goes_back_to_its_own_group() {
    let world = World::running();
    let losses: [&[&str]; 3] =
        [&["conversations"], &["conversations", "groups"], &["settings", "conversations"]];
    for (round, tables) in losses.into_iter().enumerate() {
        let [worker, first, second] =
            ["worker", "first", "second"].map(|name| world.worker(&format!("{name} {round}")));
        let meet = |name, admin: &Worker| worker.ok(&["contact", "add", name, &admin.address]);
        for (name, admin) in [("Amina", &first), ("Jonas", &second)] {
            meet(name, admin);
            admin.ok(&["group", "create", "clinic", &worker.address, "--wait"]);
            worker.ok(&["sync"]);
        }
        repair_without(&worker, tables);
        worker.ok(&["sync"]);
        _ = (meet("Amina", &first), meet("Jonas", &second));
        ["clinic", "clinic-2"].iter().for_each(|name| worker.send(name, name));
        assert_eq!([first.fetch(), second.fetch()], [["clinic"], ["clinic-2"]], "{tables:?}");
    }
}
