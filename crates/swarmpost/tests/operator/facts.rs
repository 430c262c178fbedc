//! The folder and the directory each hold the operator's decisions, and either copy is enough.

use super::chores::DIRECTORY;
use crate::{Site, is_let_in};

const ALL: std::ops::RangeInclusive<usize> = 1..=14;

#[test]
fn a_look_from_any_folder_that_has_merged_puts_every_decision_back() {
    let mut site = Site::with_workers();
    site.grow("relay", 1);
    site.settle();
    let stolen = site.ok("network invite");
    site.ok("network monitor-key old");
    site.back_up(1..=15);
    site.copy_operator_to("other");
    for change in
        ["node evict n15 --yes", "network pass rotate", "network pass revoke 1", "network monitor-key new"]
    {
        site.ok(change);
    }
    let settings = site.ok("network set --retention 30d --replace-after 2h --dns-name localhost:443 --yes");
    site.ok("node list --dir other");

    site.restore(1..=15);
    site.start(1..=15);
    site.until("network status --dir other", "gone back to a backup");
    site.ok("swarm list --dir other");
    assert!(!is_let_in(&stolen));
    site.fails("node list --dir old", 3, "only the operator's key");
    assert!(!site.ok("node list --dir new").contains("n15"));
    site.copy_operator_to("bare");
    assert_eq!(site.ok("network set --dir bare"), settings);
}

#[test]
fn neither_a_restored_directory_nor_an_old_folder_undoes_a_setting() {
    let mut site = Site::with_workers();
    site.ok("network set --retention 2d --mailbox-bytes 7000000 --yes");
    site.ok("network monitor-key first");
    site.back_up(DIRECTORY);
    site.copy_operator_to("old");
    site.ok("network set --retention 20d --mailbox-bytes 8000000 --dir old");
    let settings = site.ok("network set --retention 9d --mailbox-bytes 6000000 --yes");
    site.ok("network monitor-key second");

    site.restore(DIRECTORY);
    site.start(DIRECTORY);
    assert_eq!(site.ok("network set --dir old --timeout 60s"), settings);
    site.fails("node list --dir first", 3, "only the operator's key");
}

#[test]
fn members_that_were_evicted_in_turn_take_no_mail_with_them_after_a_restore() {
    let mut site = Site::with_workers();
    site.ok("--home ann send Bob waiting --wait");
    site.back_up(ALL);
    site.grow("storage", 3);
    for member in 10..=12 {
        site.settle();
        site.ok(&format!("node evict n{member} --yes"));
    }
    site.wipe(15..=17, &["data", "keys"]);
    site.restore(ALL);
    site.start(ALL);
    site.ok("network new-history --yes --timeout 60s");
    site.fails("network status", 6, "evicted, but on the roster until replaced: n12");

    site.ok("network admit h15 h16 h17");
    site.start(15..=17);
    site.until("network status", "Healthy");
    assert!(!site.ok("node list").contains("n12"));
    site.bob_gets("waiting");
}

#[test]
fn a_damaged_line_costs_only_itself_and_the_directory_gives_it_back() {
    let site = Site::up(5);
    site.ok("network pass rotate");
    site.ok("network pass revoke 1");
    let read = |name| std::fs::read_to_string(site.path(name)).unwrap();
    let whole = read("facts");
    let damaged = format!("\u{feff}AAAA{}", whole.replace('\n', "\r\n"));
    site.write("facts", &damaged);
    let listed = site.run("network pass list");
    assert!(listed.code == 0 && listed.errors.contains("1 of its lines"), "{}", listed.errors);
    assert_eq!((read("facts"), read("facts.damaged-1")), (whole, damaged));
}

#[test]
fn a_second_new_history_changes_nothing_until_the_whole_directory_has_stopped() {
    let mut site = Site::with_workers();
    let start = |site: &Site| site.json("network new-history --yes --timeout 60s")[0]["start"].clone();
    let first = start(&site);
    assert_eq!(start(&site), first);
    for node in DIRECTORY {
        site.until(&format!("node ok-to-stop n{node}"), "may be stopped");
        site.node(node).stop().unwrap();
        site.start([node]);
        site.ok(&format!("node ready n{node} --wait 60s"));
    }
    assert_eq!(start(&site), first);

    site.back_up(ALL);
    site.restore(ALL);
    site.start(ALL);
    assert_ne!(start(&site), first);
}

#[test]
fn a_restore_gets_back_the_mail_that_a_short_retention_deleted() {
    let mut site = Site::with_workers();
    site.ok("--home ann send Bob waiting --wait");
    site.back_up(ALL);
    site.ok("network set --retention 1s --yes");
    site.restore(ALL);
    site.start(ALL);
    let renewed = site.run("network new-history --yes --timeout 60s");
    assert!(renewed.code == 0 && renewed.errors.contains("shortened it to 1s"), "{}", renewed.errors);
    site.settle();
    site.bob_gets("waiting");
    assert_eq!(site.json("network set")[0]["retention_seconds"], 14 * 86_400);
    assert_eq!(site.json("network set --retention 1s --yes")[0]["retention_seconds"], 1);
}
