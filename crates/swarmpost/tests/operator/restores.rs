//! Backups that come back, and networks that lose everything but their keys.

use std::io::{self, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};
use std::{fs, process::Command};

use super::chores::{DIRECTORY, RELAYS, STORAGE};
use crate::{Ran, Site, is_let_in};

const ALL: std::ops::RangeInclusive<usize> = 1..=14;

fn spare_routes_used(metrics: SocketAddr) -> u64 {
    let mut stream = TcpStream::connect(metrics).unwrap();
    stream.write_all(b"GET /metrics HTTP/1.1\r\nConnection: close\r\nHost: node\r\n\r\n").unwrap();
    let page = io::read_to_string(stream).unwrap();
    let line = page.lines().find(|line| line.starts_with("swarmpost_guard_spare_routes_total{"));
    line.expect(&page).rsplit(' ').next().unwrap().parse().unwrap()
}

#[test]
fn a_directory_restored_before_the_fleet_is_up_forks_nothing_and_undoes_nothing() {
    let mut site = Site::with_workers();
    let first_invite = site.ok("network invite");
    site.back_up(DIRECTORY);

    let second_invite = site.ok("network pass rotate");
    site.write("invite", &second_invite);
    ["ann", "bob"].iter().for_each(|worker| _ = site.ok(&format!("--home {worker} rejoin --invite invite")));
    site.ok("network pass revoke 1");
    let moved = site.readdress(9);
    site.ok(&format!("network admit {moved}"));
    site.start([9]);
    site.grow("relay", 1);
    site.ok("node evict n15 --yes");
    site.passes_mail("second");

    site.switch_off(ALL);
    site.restore(DIRECTORY);
    site.start(DIRECTORY);
    site.until("network set --mailbox-bytes 5000000 --timeout 3s", "until it has heard from n4, n5");
    site.until("network status", "changes nothing until it hears from");
    site.start(RELAYS.chain(STORAGE));
    site.settle();

    assert_eq!(site.ok("network pass list"), "pass 2 (in new invites)\n");
    assert!(is_let_in(&second_invite) && !is_let_in(&first_invite));
    let again = site.run("network admit cards h15");
    assert!(again.code == 0 && again.errors.contains("has been evicted"), "{}", again.errors);
    assert_eq!(site.listed_address(9), site.address(9, 1));
    site.passes_mail("third");
    site.ok("network pass rotate");
    site.ok("network pass revoke 2");
    site.settle();
    assert!(!is_let_in(&second_invite));
    assert!(site.ok("network log").contains("the directory was restored"));
}

#[test]
fn a_directory_restored_from_before_all_its_peers_learns_of_them_from_the_fleet() {
    let mut site = Site::with_workers();
    site.back_up(DIRECTORY);
    site.grow("relay", 6);
    site.grow("storage", 5);
    site.settle();
    ["ann", "bob"].iter().for_each(|worker| _ = site.ok(&format!("--home {worker} sync")));
    site.ok(&format!("node retire {}", super::chores::names(RELAYS.chain(STORAGE))));
    site.restore(DIRECTORY);
    site.start(DIRECTORY);
    site.until("node show n25", "holds 12");
    site.settle();
    site.passes_mail("second");
}

#[test]
fn workers_follow_a_new_history_after_everything_is_restored() {
    let mut site = Site::with_workers();
    let first_invite = site.ok("network invite");
    site.ok("--home ann send Bob waiting --wait");
    site.back_up(ALL);

    // The workers come to trust other directory keys, another operator and another pass.
    site.copy_operator_to("old");
    site.grow("directory", 2);
    site.until("node show n16", ", signs maps");
    site.ok("node retire n1 n2");
    site.write("invite", &site.ok("network replace-key"));
    site.ok("--home ann rejoin --invite invite");
    site.ok("network pass revoke 1");
    site.grow("storage", 5);
    site.ok("node retire n10 n11 n12 n13 n14");
    site.ok("--home ann send Bob lost --wait");
    site.ok("--home bob rejoin --invite invite");

    site.switch_off(15..=21);
    site.restore(ALL);
    site.start(ALL);
    site.fails("network new-history", 3, "add --yes");
    site.ok("network new-history --yes --timeout 60s");
    site.settle();
    site.bob_gets("waiting");
    site.passes_mail("second");
    site.fails("network pass rotate --dir old", 3, "only the operator's key");
    assert!(!is_let_in(&first_invite));

    // The same backup again, which knows nothing of that history.
    site.restore(ALL);
    site.start(ALL);
    site.ok("network new-history --yes --timeout 60s");
    site.passes_mail("third");
}

#[test]
fn a_directory_that_has_restarted_goes_on_once_the_dead_are_declared_lost() {
    let mut site = Site::with_workers();
    site.grow("relay", 3);
    site.settle();
    site.switch_off(DIRECTORY.chain([15, 16]));
    site.start(DIRECTORY);
    site.until("network status", "until it hears from n15, n16");
    site.fails("node declare-lost n15", 4, "also heard from n16");
    site.ok("node declare-lost n16");
    assert_eq!(site.json("node show n15")[0]["state"], "lost");
    site.passes_mail("second");

    // One process that has run throughout is enough.
    site.switch_off([17]);
    for node in DIRECTORY {
        site.node(node).stop().unwrap();
        site.start([node]);
        site.until(&format!("node show n{node}"), "ready");
        site.until(&format!("node ok-to-stop n{}", node % 3 + 1), "may be stopped");
    }
    site.ok("network set --mailbox-bytes 5000000");
}

#[test]
fn every_node_changes_its_address_at_once() {
    let mut site = Site::with_workers();
    site.ok("--home ann send Bob waiting --wait");
    let cards: String = ALL.map(|node| site.readdress(node)).collect();
    site.write("new-cards", &cards);
    site.start(1..=13);
    let renumbered = site.run("network renumber new-cards --timeout 3s");
    assert!(renumbered.errors.contains(&site.address(14, 1).to_string()), "{}", renumbered.errors);
    // The list outlives a restart, and reaches the node that was off.
    site.switch_off(1..=13);
    site.start(ALL);
    // Until the new cards are admitted, the map sends workers to the guards' old addresses. Nothing else may be wrong.
    let start = Instant::now();
    loop {
        let status = site.run("network status").out;
        let mut faults = status.lines().filter(|line| line.starts_with('!'));
        let has_answered = status.starts_with("Healthy") || status.starts_with("Degraded");
        if has_answered && faults.all(|fault| fault.contains("guard answers at its address for workers")) {
            assert!(
                status.starts_with("Degraded") || site.listed_address(4) == site.address(4, 1),
                "{status}"
            );
            break;
        }
        assert!(start.elapsed() < Duration::from_secs(60), "the nodes never found each other: {status}");
        std::thread::sleep(Duration::from_millis(200));
    }
    site.ok("network renumber new-cards");
    site.settle();
    assert!(ALL.into_iter().all(|node| site.listed_address(node) == site.address(node, 1)));
    site.write("invite", &site.ok("network invite"));
    ["ann", "bob"].iter().for_each(|worker| _ = site.ok(&format!("--home {worker} rejoin --invite invite")));
    site.bob_gets("waiting");
    site.passes_mail("second");
}

#[test]
fn a_card_from_a_fast_clock_is_replaced_though_the_folder_has_lost_it() {
    let mut site = Site::with_workers();
    let card: swarmpost_map::NodeCard = site.readdress(9).trim().parse().unwrap();
    let fast = swarmpost_map::NodeCard { serial: card.serial + 1_000_000, ..card };
    site.write("h9/card", &format!("{fast}\n"));
    site.ok("network admit h9");
    site.start([9]);
    site.settle();
    site.node(9).stop().unwrap();
    let (old, new) = (site.address(9, 1), site.address(9, 2));
    site.edit(9, &old.to_string(), &new.to_string());
    fs::remove_file(site.path("h9/card")).unwrap();
    site.ok("config check --dir h9");
    site.ok("network admit h9");
    assert_eq!(site.listed_address(9), new);
}

#[test]
fn a_backup_from_before_a_new_key_comes_back_at_other_addresses() {
    let mut site = Site::with_workers();
    site.ok("--home ann send Bob waiting --wait");
    site.back_up(ALL);
    site.ok("network replace-key");
    site.restore(ALL);
    let cards: String = ALL.map(|node| site.readdress(node)).collect();
    site.write("new-cards", &cards);
    site.start(ALL);
    site.until(&format!("network find {}", site.address(1, 1)), "now lists the directory");
    site.ok("network renumber new-cards --timeout 60s");
    site.ok("network new-history --yes --timeout 60s");
    site.settle();
    site.write("invite", &site.ok("network invite"));
    site.ok("--home bob rejoin --invite invite");
    site.bob_gets("waiting");
}

#[test]
fn a_network_with_empty_data_starts_over_only_when_it_is_told_to() {
    let mut site = Site::with_workers();
    site.wipe(ALL, &["data"]);
    for relay in RELAYS {
        site.edit(relay, "\nrole =", &format!("\nmetrics = \"{}\"\nrole =", site.address(relay, 1)));
    }
    site.start(ALL);
    site.fails("network start-over", 3, "add --yes");
    let Ran { code, out, errors } = site.run("--home ann send Bob held --wait --timeout 3s");
    // On a busy machine a guard may use the spare route, and then one route's refusal is not certain.
    let spares: u64 = RELAYS.map(|relay| spare_routes_used(site.address(relay, 1))).sum();
    assert!(code == 3 || code == 4 && spares > 0, "exit {code} with {spares} spare routes: {out}{errors}");
    assert!(out.contains("It stays in the outbox"), "{out}{errors}");
    assert!(STORAGE.into_iter().all(|node| !site.path(&format!("h{node}/data/groups/0")).exists()));
    site.ok("network start-over --yes --timeout 60s");
    site.settle();
    site.ok("--home ann send Bob second --wait --timeout 60s");
    assert!(site.ok("network start-over --yes").contains("0 shards began again"));
    let fetched = site.ok("--home bob fetch --timeout 60s");
    assert!(fetched.contains("held") && fetched.contains("second"), "{fetched}");
}

#[test]
fn a_network_that_keeps_only_its_identities_starts_over() {
    let mut site = Site::with_workers();
    site.wipe(ALL, &["data", "keys"]);
    site.start(ALL);
    site.settle();
    site.ok("network start-over --yes");
    site.passes_mail("second");
}

#[test]
fn a_swarm_with_no_copy_left_begins_again_once_and_a_repeat_loses_nothing() {
    let mut site = Site::with_workers();
    site.wipe(STORAGE, &["data"]);
    site.start(STORAGE);
    site.until("network accept-loss swarm1", "add --yes");
    site.ok("network accept-loss swarm1 --yes --timeout 60s");
    site.ok("--home ann send Bob second --wait");
    site.fails("network accept-loss swarm1 --yes", 3, "no loss to accept");
    site.bob_gets("second");
}

#[test]
fn the_status_tells_a_restore_of_everything_from_a_restart_if_it_has_seen_a_later_map() {
    let mut site = Site::with_workers();
    site.back_up(ALL);
    site.settle();
    for quota in 1..=8 {
        site.ok(&format!("network set --mailbox-bytes {quota}00000000"));
    }
    site.switch_off(ALL);
    site.start(ALL);
    site.settle();

    site.restore(ALL);
    site.start(ALL);
    site.until("network status", "gone back to a backup");
    site.ok("network new-history --yes --timeout 60s");
    site.settle();
}

#[test]
fn the_status_sees_a_restore_of_everything_though_the_map_has_passed_the_number_that_it_saw() {
    for is_one_lost in [false, true] {
        let mut site = Site::with_workers();
        site.grow("relay", 1);
        site.ok("network pass rotate");
        site.settle();
        site.back_up(1..=15);
        site.ok("network pass revoke 1");
        site.settle();

        site.restore(1..=15);
        site.start(1..=15 - usize::from(is_one_lost));
        if is_one_lost {
            site.until("node declare-lost n15 --timeout 5s", "Declared lost");
        }
        for quota in 1..=8 {
            site.until(&format!("network set --mailbox-bytes {quota}00000000 --timeout 5s"), "mailbox");
        }
        site.until("network status", "gone back to a backup");
        site.ok("network pass revoke 1");
        site.until("network status", "gone back to a backup");
        site.ok("network new-history --yes --timeout 60s");
        site.settle();
    }
}

#[test]
fn the_status_sees_a_restore_while_a_shard_is_moving() {
    let mut site = Site::with_workers();
    site.back_up(ALL);
    (1..=30).for_each(|quota| _ = site.ok(&format!("network set --mailbox-bytes {quota}00000000")));
    site.restore(ALL);
    site.start(ALL);
    site.copy_operator_to("other");
    site.ok("network set --copy-bytes-per-second 1000 --dir other --timeout 60s");
    site.write("file", &(0..20_000).map(|_| format!("{:x}", rand::random::<u64>())).collect::<String>());
    site.ok("--home ann send Bob --file file --wait --timeout 60s");
    let card = site.add("storage", 1);
    site.write("card", &card);
    site.ok("network admit card --dir other");
    site.start_from(15);
    site.until("network status --dir other", "moving");
    let status = site.run("network status").out;
    assert!(status.contains("moving") && status.contains("gone back to a backup"), "{status}");
}

#[test]
fn a_change_that_is_noted_after_a_statuss_roll_call_is_no_sign_of_a_restore() {
    let site = Site::with_workers();
    // The status stops at this file, which it reads between its roll call and the folder's maps.
    let pipe = site.path("version-seen");
    fs::remove_file(&pipe).unwrap();
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let status = std::thread::scope(|scope| {
        let status = scope.spawn(|| site.run("network status --wait 60s"));
        let writer = fs::File::options().write(true).open(&pipe).unwrap();
        fs::remove_file(&pipe).unwrap();
        site.ok("network set --mailbox-bytes 5000000");
        drop(writer);
        status.join().unwrap()
    });
    assert!(!status.out.contains("gone back"), "{}", status.out);
    site.settle();
}

#[test]
fn the_alarm_for_a_restore_outlasts_a_return_to_the_later_disks_and_ends_with_a_new_history() {
    let mut site = Site::with_workers();
    site.back_up(ALL);
    (1..=30).for_each(|quota| _ = site.ok(&format!("network set --mailbox-bytes {quota}00000000")));
    site.switch_off(ALL);
    ALL.for_each(|node| site.copy(&format!("h{node}"), &format!("own-h{node}")));
    site.restore(ALL);
    site.start(ALL);
    site.until("network status", "gone back to a backup");
    site.switch_off(ALL);
    ALL.for_each(|node| site.copy(&format!("own-h{node}"), &format!("h{node}")));
    site.start(ALL);
    site.settle();
    site.fails("network status", 6, "gone back to a backup");
    site.ok("network new-history --yes --timeout 60s");
    for _ in 0..2 {
        site.settle();
        let status = site.run("network status").out;
        assert!(!status.contains("gone back"), "{status}");
    }
}

#[test]
fn the_status_sees_that_mail_is_gone_though_the_relays_have_kept_the_map() {
    let mut site = Site::with_workers();
    site.back_up(DIRECTORY.chain(STORAGE));
    (0..10).for_each(|number| _ = site.ok(&format!("--home ann send Bob {number} --wait")));
    site.settle();
    site.switch_off(DIRECTORY.chain(STORAGE));
    site.start(DIRECTORY.chain(STORAGE));
    site.settle();
    assert!(!site.run("network status").out.contains("gone back"));

    site.restore(DIRECTORY.chain(STORAGE));
    site.start(DIRECTORY.chain(STORAGE));
    site.until("network status", "gone back to a backup");
}

#[test]
fn the_status_sees_that_one_message_is_gone_though_a_member_was_off_and_the_logs_have_grown_since() {
    let mut site = Site::with_workers();
    site.back_up(ALL);
    site.switch_off(STORAGE.take(1));
    site.ok("--home ann send Bob later --wait");
    assert!(!site.run("network status").out.contains("gone back"));

    site.restore(ALL);
    site.start(ALL);
    // Each election adds entries to every shard.
    for _ in 0..3 {
        site.ok("node ready n10 n11 n12 n13 n14 --wait 60s --timeout 60s");
        site.switch_off(STORAGE);
        site.start(STORAGE);
    }
    site.ok("node ready n10 n11 n12 n13 n14 --wait 60s");
    assert!(site.run("network status").out.contains("gone back to a backup"));
}

#[test]
fn a_monitors_folder_goes_on_noting_entries_when_they_no_longer_fit_one_request() {
    let mut site = Site::empty();
    let cards = [site.add("directory", 3), site.add("relay", 6), site.add("storage", 5)].concat();
    site.write("cards", &cards);
    site.ok("network init cards --expect-nodes 150");
    site.start_from(1);
    site.settle();
    site.ok("network monitor-key monitor");
    let noted = || {
        site.run("network status --dir monitor --timeout 60s");
        std::fs::read(site.path("monitor/entries-seen")).unwrap()
    };
    let before = noted();
    site.ok("check --timeout 60s");
    assert!(noted() != before, "the saved canary is not noted");
}

#[test]
fn a_new_history_is_signed_by_the_present_key_however_many_came_before() {
    let mut site = Site::with_workers();
    (0..8).for_each(|_| _ = site.ok("network replace-key"));
    site.back_up(ALL);
    site.ok("network replace-key");
    site.grow("directory", 1);
    site.until("node show n15", ", signs maps");
    // A new worker knows only the present key, and signers that the restored network never had.
    site.write("invite", &site.ok("network invite"));
    site.ok("--home carol init --invite invite");
    let carol = site.ok("--home carol address");
    let send = format!("--home carol send {} word --wait", carol.trim());
    site.ok(&send);

    site.switch_off([15]);
    site.restore(ALL);
    // With new onion keys, the map that Carol has is of no use.
    site.wipe(ALL, &["keys"]);
    site.start(ALL);
    site.ok("network new-history --yes --timeout 60s");
    site.settle();
    site.ok(&format!("{send} --timeout 60s"));
}

#[test]
fn a_network_that_starts_over_on_new_disks_keeps_its_settings_and_takes_nodes_from_a_new_key() {
    let mut site = Site::with_workers();
    site.ok("network replace-key");
    site.grow("storage", 1);
    site.ok("node retire n10");
    let settings = site.ok("network set --retention 30d --mailbox-bytes 5000000000 --dns-name localhost:443");
    let left = || (1..=15).filter(|node| *node != 10);
    site.wipe(left(), &["data", "keys"]);
    site.start(left());
    site.until("network status", "not founded");
    site.ok("network admit h15 --timeout 60s");
    site.ok("network start-over --yes --timeout 60s");
    assert_eq!(site.ok("network set"), settings);
}

#[test]
fn a_new_history_undoes_nothing_that_was_set_after_the_restore() {
    let mut site = Site::with_workers();
    site.back_up(ALL);
    (1..=8).for_each(|port| _ = site.ok(&format!("network set --dns-name localhost:{port}")));
    site.restore(ALL);
    site.start(ALL);
    site.ok("network set --dns-name localhost:443 --timeout 60s");
    site.ok("network new-history --yes --timeout 60s");
    assert!(site.ok("network set").contains("localhost:443"));
}

#[test]
fn a_new_history_puts_back_settings_that_only_a_status_saw_or_that_a_later_change_has_passed() {
    for is_only_seen in [false, true] {
        let mut site = Site::with_workers();
        site.back_up(ALL);
        site.copy_operator_to("other");
        let folder = if is_only_seen { "other" } else { "." };
        site.ok(&format!(
            "network set --retention 30d --dns-name localhost:443 --dir {folder} --timeout 60s"
        ));
        site.settle();
        site.restore(ALL);
        site.start(ALL);
        for pace in (1..=8).filter(|_| !is_only_seen) {
            site.ok(&format!("network set --copy-bytes-per-second {pace}000000 --timeout 60s"));
        }
        site.ok("network new-history --yes --timeout 60s");
        let settings = site.ok("network set");
        assert!(settings.contains("localhost:443") && settings.contains("30"), "{settings}");
    }
}

#[test]
fn a_new_pass_or_key_before_the_new_history_brings_back_no_revoked_pass_and_outlasts_it() {
    for change in ["pass rotate", "replace-key"] {
        let mut site = Site::with_workers();
        site.back_up(ALL);
        let stolen = site.ok("network pass rotate --timeout 60s");
        site.ok("network pass rotate");
        (1..=2).for_each(|pass| _ = site.ok(&format!("network pass revoke {pass}")));
        site.restore(ALL);
        site.start(ALL);
        assert_eq!(site.json("network invite --timeout 60s")[0]["pass"], 3);
        let handed_out = site.ok(&format!("network {change} --timeout 60s"));
        assert!(!is_let_in(&stolen));
        site.until("network status", "gone back to a backup");
        site.ok("network new-history --yes --timeout 60s");
        site.settle();
        assert!(is_let_in(&handed_out) && is_let_in(&site.ok("network invite")) && !is_let_in(&stolen));
    }
}

#[test]
fn a_declaration_that_is_refused_reaches_no_storage_node() {
    let refused = Site::with_workers().run("node declare-lost n1 n2 n10");
    assert!(refused.code == 3 && !refused.errors.contains("have been told"), "{}", refused.errors);
}
