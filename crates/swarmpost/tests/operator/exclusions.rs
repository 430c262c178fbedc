//! What was shut out stays shut out, whatever is restored.

use super::chores::{DIRECTORY, RELAYS, STORAGE};
use crate::{Site, is_let_in};

const ALL: std::ops::RangeInclusive<usize> = 1..=14;

/// After the backup a storage node joins and is evicted, and a relay joins. Then everything is restored.
fn restored_from_before_two_nodes() -> Site {
    let mut site = Site::with_workers();
    site.back_up(ALL);
    site.grow("storage", 1);
    site.ok("node evict n15 --yes");
    site.grow("relay", 1);
    site.switch_off([15, 16]);
    site.restore(ALL);
    site.start(ALL);
    site.ok(&format!("node init --dir store --role storage --host h16 --address {}", site.address(16, 1)));
    site
}

#[track_caller]
fn assert_both_stay_out(site: &Site, folder: &str) {
    let again = site.run(&format!("network admit h15 --dir {folder} --timeout 60s"));
    assert!(again.code == 0 && again.errors.contains("has been evicted"), "{}{}", again.out, again.errors);
    site.fails(&format!("network admit store --dir {folder}"), 3, "relay host for good");
}

#[test]
fn a_new_history_bars_later_keys_and_keeps_later_hosts_roles() {
    let site = restored_from_before_two_nodes();
    // Each of these makes a later map than any that the folder had.
    (0..12).for_each(|_| _ = site.ok("network pass rotate --timeout 60s"));
    site.ok("network new-history --yes --timeout 60s");
    site.copy_operator_to("bare");
    assert_both_stay_out(&site, "bare");
}

#[test]
fn evicting_a_host_bars_a_node_that_joined_there_after_the_backup() {
    let site = restored_from_before_two_nodes();
    site.ok("network new-history --yes --timeout 60s");
    site.fails("node evict --host h16", 3, "add --yes");
    for _ in 0..2 {
        site.ok("node evict --host h16 --yes --timeout 60s");
    }
    site.copy_operator_to("bare");
    let again = site.run("network admit h16 --dir bare --timeout 60s");
    assert!(again.code == 0 && again.errors.contains("has been evicted"), "{}{}", again.out, again.errors);
}

#[test]
fn a_new_history_repeats_the_eviction_of_a_node_that_had_retired() {
    let mut site = Site::with_workers();
    site.grow("relay", 1);
    site.settle();
    site.back_up(1..=15);
    site.ok("node retire n15");
    site.ok("node evict n15 --yes --timeout 60s");
    site.restore(1..=15);
    site.start(1..=15);
    site.ok("network new-history --yes --timeout 60s");
    assert!(!site.ok("node list --timeout 60s").contains("n15"));
}

#[test]
fn a_new_history_replaces_a_monitors_key_that_the_folder_never_listed() {
    let mut site = Site::with_workers();
    site.ok("network monitor-key first");
    site.back_up(ALL);
    site.ok("network monitor-key second");
    std::fs::remove_file(site.path("facts")).unwrap();
    site.ok("network monitor-key third");
    site.restore(ALL);
    site.start(ALL);
    site.ok("network new-history --yes --timeout 60s");
    site.fails("node list --dir first", 3, "only the operator's key");
    site.ok("node list --dir third");
}

#[test]
fn a_number_that_was_never_a_pass_is_not_called_revoked() {
    let site = Site::with_workers();
    site.ok("network new-history --yes --timeout 60s");
    site.ok("network pass rotate");
    site.fails("network pass revoke 2", 3, "there is no pass 2");
    for _ in 0..2 {
        site.ok("network pass revoke 1");
    }
}

#[test]
fn a_restored_network_admits_no_evicted_key_before_its_new_history_either() {
    assert_both_stay_out(&restored_from_before_two_nodes(), ".");
}

#[test]
fn a_directory_from_its_keys_confirms_no_change_that_the_fleets_map_would_undo() {
    let mut site = Site::with_workers();
    let first_invite = site.ok("network invite");
    site.ok("network pass rotate");
    site.switch_off(ALL);
    site.wipe(DIRECTORY, &["data", "keys"]);
    site.start(DIRECTORY);
    site.until("network status", "not founded yet");
    site.fails("network set --retention 30d --timeout 5s", 4, "until the other nodes have started");
    site.start(RELAYS.chain(STORAGE));
    site.until("network status", "network resume");
    site.ok("network resume --yes");
    site.settle();
    site.ok("network pass revoke 1");
    assert!(!is_let_in(&first_invite));
}

#[test]
fn an_eviction_before_the_new_history_forgets_no_revocation_and_no_monitors_key() {
    let mut site = Site::with_workers();
    site.grow("relay", 1);
    site.settle();
    site.ok("network monitor-key old");
    site.back_up(1..=15);
    site.ok("node evict --host h15 --yes");
    site.ok("network monitor-key new");
    site.ok("network pass rotate");
    site.ok("network pass revoke 1");
    site.restore(ALL);
    site.start(ALL);
    site.until("network status", "until it hears from n15:");
    for _ in 0..2 {
        site.ok("node evict --host h15 --yes --timeout 60s");
    }
    site.ok("node retire --host h15");
    site.ok("network new-history --yes");
    assert_eq!(site.ok("network pass list"), "pass 2 (in new invites)\n");
    site.fails("node list --dir old", 3, "only the operator's key");
    site.ok("node list --dir new");
}

#[test]
fn a_pass_of_a_lost_history_is_never_issued_again() {
    let mut site = Site::with_workers();
    site.back_up(ALL);
    site.copy_operator_to("restored");
    let leaked = site.ok("network pass rotate");
    site.restore(ALL);
    site.start(ALL);
    site.ok("network new-history --yes --timeout 60s --dir restored");
    site.ok("network pass rotate --dir restored");
    site.ok("network pass revoke 1 --dir restored");
    assert!(!is_let_in(&leaked));
}

#[test]
fn a_network_from_before_its_key_was_replaced_comes_back_without_a_directory_node() {
    let mut site = Site::with_workers();
    site.back_up(ALL);
    site.ok("network replace-key");
    site.restore(ALL);
    // With a leader, the status itself would hand the network to the present key.
    site.start(ALL.filter(|node| ![2, 3].contains(node)));
    site.fails("network status --timeout 60s", 6, "answers only a key that has been replaced");
    site.start([2]);
    site.ok("node declare-lost n3 --timeout 60s");
    site.ok("network new-history --yes --timeout 60s");
    site.ok("network pass rotate");
    site.passes_mail("second");
}

#[test]
fn a_command_that_is_given_before_the_restored_nodes_answer_still_finds_the_earlier_key() {
    let mut site = Site::with_workers();
    site.back_up(ALL);
    site.ok("network replace-key");
    site.restore(ALL);
    let mut command = std::process::Command::new(crate::PROGRAM);
    let command = command.args(["node", "list", "--timeout", "60s"]).current_dir(&site.folder);
    let mut list = command.spawn().unwrap();
    std::thread::sleep(std::time::Duration::from_secs(3));
    site.start(ALL);
    assert!(list.wait().unwrap().success());
}

#[test]
fn a_renumbering_that_is_refused_reaches_no_node() {
    let mut site = Site::up(5);
    site.readdress(10);
    site.edit(10, "host = \"h10\"", "host = \"h4\"");
    site.start([10]);
    site.fails("network renumber h1 h2 h3 h10 h11", 3, "relay host for good");
    assert!(ALL.into_iter().all(|node| !site.path(&format!("h{node}/keys/addresses")).exists()));
}

#[test]
fn a_new_history_spares_a_node_that_only_inherited_an_evicted_ones_number() {
    let mut site = Site::with_workers();
    site.back_up(ALL);
    site.grow("relay", 1);
    site.ok("node evict n15 --yes");
    site.switch_off([15]);
    site.restore(ALL);
    site.start(ALL);
    site.ok("network new-history --yes --timeout 60s");

    site.grow("relay", 1);
    site.settle();
    let heir = || ALL.chain([16]);
    site.back_up(heir());
    site.ok("node retire n15");
    site.restore(heir());
    site.start(heir());
    site.ok("network new-history --yes --timeout 60s");
    assert!(site.ok("node list --timeout 60s").contains("h16"));
}

#[test]
fn commands_that_run_at_once_each_note_their_change() {
    let mut site = Site::with_workers();
    site.grow("relay", 6);
    site.settle();
    site.back_up(1..=20);
    site.ok("node retire n15 n16 n17 n18 n19 n20");
    std::thread::scope(|scope| {
        let site = &site;
        for node in 15..=20 {
            scope.spawn(move || site.ok(&format!("node evict n{node} --yes --timeout 60s")));
            scope.spawn(|| site.ok("network pass rotate --timeout 60s"));
        }
    });
    site.restore(1..=20);
    site.start(1..=20);
    site.ok("network new-history --yes --timeout 60s");
    assert_eq!(site.json("node list --timeout 60s").len(), 14);
}
