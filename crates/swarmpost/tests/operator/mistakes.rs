//! Commands that are run twice, late or in a hurry.

use super::chores::{RELAYS, names};
use crate::Site;

#[test]
fn old_cards_change_no_address_and_admit_says_what_it_did() {
    let mut site = Site::with_workers();
    let cards: String = (4..=7).map(|node| site.readdress(node)).collect();
    assert_eq!(site.ok(&format!("network admit {cards}")).matches("Updated n").count(), 4);
    site.start(4..=7);
    site.grow("storage", 1);
    site.ok("node retire n10");

    let again = site.run("network admit cards");
    assert!(again.code == 0 && again.errors.contains("it has been retired"), "{}", again.errors);
    assert_eq!((again.out.matches("Kept n").count(), again.out.matches("Unchanged n").count()), (4, 9));
    assert!((4..=7).all(|node| site.listed_address(node) == site.address(node, 1)));
    // A node may go back to an address that it has had.
    let back = site.edit(7, &site.address(7, 1).to_string(), &site.address(7, 0).to_string());
    assert_eq!(site.json(&format!("network admit {back}"))[0]["change"], "updated");
    site.start([7]);
    site.settle();
    site.ok("check");

    let log = site.json("network log");
    let what: Vec<_> =
        log.iter().map(|change| change["what"].as_str().unwrap().split(':').next().unwrap()).collect();
    let updates = ["updated n4", "updated n5", "updated n6", "updated n7"];
    assert_eq!(what, [&updates[..], &["admitted n15", "began to retire n10", "updated n7"]].concat());
    let at = std::time::SystemTime::from(log[0]["at"].as_str().unwrap().parse::<jiff::Timestamp>().unwrap());
    assert!(at.elapsed().unwrap().as_secs() < 600);
    let card: swarmpost_map::NodeCard = back.parse().unwrap();
    assert_eq!(site.json("node list")[6]["key"], data_encoding::HEXLOWER.encode(&card.contact.key.0));
}

#[test]
fn relays_are_not_retired_in_favour_of_dead_ones() {
    let mut site = Site::with_workers();
    let new = site.grow("relay", 6);
    site.settle();
    site.switch_off(new.clone());
    site.fails(&format!("node retire {}", names(RELAYS)), 3, "running");
    site.passes_mail("second");
    site.start(new);
    site.settle();
    site.ok(&format!("node retire {}", names(RELAYS)));
    site.ok("check");
}

#[test]
fn a_host_is_one_host_however_it_is_spelt_and_its_name_can_be_put_right() {
    let mut site = Site::with_workers();
    site.grow("storage", 1);
    site.settle();
    let card = site.edit(15, "\"h15\"", "\"H10\"");
    assert!(site.ok(&format!("network admit {card}")).contains("Updated n15: storage on h10"));
    site.start([15]);
    site.until("node show n15", "holds 0");
    site.fails("node retire n11", 3, "4 hosts");
    site.until("node ok-to-stop --host H10", "n10, n15 may be stopped");
    let card = site.edit(12, "\"h12\"", "\"H11\"");
    site.ok(&format!("network admit {card}"));
    site.start([12]);
    site.until("network status", "members share a host: swarm1");
    let card = site.edit(15, "\"H10\"", "\"H4\"");
    site.fails(&format!("network admit {card}"), 3, "relay host for good");
}

/// No node is started, so nothing dials these addresses.
#[test]
fn different_hosts_on_one_address_are_refused_unless_that_is_meant() {
    let site = Site::empty();
    let init = |(number, role)| {
        site.ok(&format!(
            "node init --dir h{number} --role {role} --host h{number} --address 192.0.2.1:{}",
            7400 + number
        ))
    };
    let cards: String =
        (1..).zip(["directory", "directory", "directory", "relay", "storage"]).map(init).collect();
    site.write("cards", &cards);
    site.fails("network init cards", 2, "are both at 192.0.2.1");
    assert!(!site.path("operator.key").exists());
    let created = site.ok("network init cards --shared-address");
    assert!(
        created.contains("allow up to 1920 storage nodes"),
        "a pilot can grow into a full fleet: {created}"
    );
}

#[test]
fn a_running_node_of_any_role_is_evicted_even_from_the_smallest_network() {
    let mut site = Site::with_workers();
    site.ok("--home ann send Bob waiting --wait");
    site.fails("node evict n10", 3, "Only 4 hosts would store mail");
    site.fails("node evict n10 n11 n12", 3, "Saved mail in swarm1 may be lost");
    site.fails("node evict n1 n2 --yes", 3, "too few directory nodes");
    let leader = (1..=3).find(|node| site.ok(&format!("node show n{node}")).contains("leads,")).unwrap();
    site.ok(&format!("node evict n4 n10 n{leader} --yes --timeout 60s"));
    site.ok("node evict n4 n10 --yes");
    assert_eq!(site.json("node list").len(), 11);
    [4, 10, leader].into_iter().for_each(|node| site.wait_for_exit(node));
    site.bob_gets("waiting");
    site.passes_mail("second");
    let invite: swarmpost_map::Invite = site.ok("network invite").parse().unwrap();
    assert_eq!(invite.signers.keys.len(), 2);

    assert!(site.run("network admit h10").errors.contains("has been evicted"));
    ["directory", "relay", "storage"].iter().for_each(|role| _ = site.grow(role, 1));
    site.until("node show n17", "holds 12");
    site.until("network status", "Healthy");
    site.passes_mail("third");
}

#[test]
fn the_key_that_a_refused_replacement_left_behind_never_becomes_the_operators() {
    let site = Site::up(5);
    (0..15).for_each(|_| _ = site.ok("network pass rotate"));
    site.fails("network replace-key", 3, "revoke");
    site.copy_operator_to("leaked");
    std::fs::copy(site.path("operator.key.new"), site.path("leaked/operator.key")).unwrap();
    site.ok("network pass revoke 1");
    site.ok("network replace-key");
    site.fails("network pass revoke 2 --dir leaked", 3, "only the operator's key");
    site.ok("network pass revoke 2");
}

#[test]
fn replacements_of_the_key_that_run_at_once_leave_the_folder_in_charge() {
    let site = Site::up(5);
    let codes: Vec<_> = std::thread::scope(|scope| {
        let runs: Vec<_> = (0..6).map(|_| scope.spawn(|| site.run("network replace-key").code)).collect();
        runs.into_iter().map(|run| run.join().unwrap()).collect()
    });
    assert!(codes.contains(&0) && codes.iter().all(|code| [0, 3].contains(code)), "{codes:?}");
    site.ok("network pass rotate");
}

#[test]
fn a_set_up_that_was_killed_can_be_repeated() {
    let mut site = Site::empty();
    site.add("directory", 3);
    // As a kill leaves the folder, before the network file and after it.
    for has_network_file in [false, true] {
        site.ok("network init h1 h2 h3");
        std::fs::rename(site.path("operator.key"), site.path("operator.key.first")).unwrap();
        if !has_network_file {
            std::fs::remove_file(site.path("network.toml")).unwrap();
        }
    }
    site.ok("network init h1 h2 h3");
    site.start_from(1);
    std::fs::create_dir(site.path("monitor")).unwrap();
    std::fs::write(site.path("monitor/.tmpA1b2C3"), "").unwrap();
    site.ok("network monitor-key monitor --timeout 60s");

    // Another network's file is not this command's to replace.
    site.ok("network init h1 h2 h3 --dir other");
    std::fs::rename(site.path("other/operator.key"), site.path("operator.key.first")).unwrap();
    std::fs::remove_file(site.path("operator.key")).unwrap();
    site.fails("network init h1 h2 h3", 2, "already holds a network");
}
