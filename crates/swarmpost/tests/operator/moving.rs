//! A move to another provider, and the bad days after it.

use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};

use super::chores::{DIRECTORY, RELAYS, STORAGE, names};
use crate::{PROGRAM, Site};

/// Has ann send throughout `work`, and returns how many she sent. Each must be saved.
fn under_load(site: &mut Site, work: impl FnOnce(&mut Site)) -> usize {
    let (folder, is_done) = (site.path(""), AtomicBool::new(false));
    let send = |number: &usize| {
        let text = format!("load-{number}-");
        let mut command = Command::new(PROGRAM);
        command
            .args(["--home", "ann", "send", "Bob", &text, "--wait", "--timeout", "60s"])
            .current_dir(&folder);
        assert!(command.stdout(Stdio::null()).status().unwrap().success(), "{text} was not saved");
        std::thread::sleep(std::time::Duration::from_millis(100));
    };
    std::thread::scope(|scope| {
        let load =
            scope.spawn(|| (0..).take_while(|_| !is_done.load(Ordering::Relaxed)).inspect(send).count());
        let worked = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| work(site)));
        is_done.store(true, Ordering::Relaxed);
        let sent = load.join().unwrap();
        worked.unwrap();
        sent
    })
}

#[test]
fn the_guide_leads_through_a_move_to_new_machines_and_each_runbook_from_an_older_backup() {
    let mut site = Site::with_workers();
    site.copy_operator_to("backup");
    let first_file = std::fs::read_to_string(site.path("network.toml")).unwrap();
    let (directory, relays, storage) = (15..=17, 18..=23, 24..=28);

    let sent = under_load(&mut site, |site| {
        site.grow("directory", 3);
        site.grow("relay", 6);
        site.grow("storage", 5);
        site.settle();
        site.ok(&format!("node retire {}", names(DIRECTORY.chain(STORAGE))));
        // Workers learn of the new guards from the old ones.
        site.ok("--home bob sync");
        site.ok(&format!("node retire {}", names(RELAYS)));
        (1..=14).for_each(|node| site.wait_for_exit(node));
    });
    site.ok("--home bob sync");
    let fetched = site.ok("--home bob history Ann --limit 100000");
    assert!(sent > 0 && (0..sent).all(|number| fetched.matches(&format!("load-{number}-")).count() == 1));

    // The operator's machine is lost. The backup's file names only nodes that are gone, and the key alone will do.
    site.copy("backup/operator.key", "operator.key");
    site.write("network.toml", &first_file);
    std::fs::remove_file(site.path("map-seen")).unwrap();
    site.fails("network status --timeout 2s", 5, "network find");
    site.ok(&format!("network find {}", site.address(24, 0)));
    site.settle();
    std::fs::remove_file(site.path("network.toml")).unwrap();
    site.ok("network find h18");
    site.ok("check");

    // A node of each role loses its data and its keys, and has only the first network file.
    for node in [17, 23, 28] {
        site.wipe([node], &["data", "keys"]);
        site.write(&format!("h{node}/network.toml"), &first_file);
        site.start([node]);
    }
    site.settle();
    site.passes_mail("rejoined");

    // Every disk of the directory is gone.
    site.wipe(directory.clone(), &["data"]);
    site.start(directory);
    site.ok("network accept-loss directory --yes --timeout 60s");
    site.settle();
    assert_eq!(site.json("node show n28")[0]["host"], "h28");

    // A relay and a storage node are seized.
    site.ok("node evict n18 n24 --yes");
    site.grow("relay", 1);
    site.grow("storage", 1);
    site.until("node show n30", "holds 12");
    site.settle();
    site.ok("--home ann send Bob survivor --wait");

    // Three disks of the swarm are gone.
    site.switch_off(storage.skip(1).take(3));
    site.until("node declare-lost n25 n26 n27", "Declared lost");
    site.grow("storage", 3);
    let swarm = &site.json("swarm list")[0]["swarm"];
    site.until(&format!("network accept-loss {swarm}"), "add --yes");
    site.ok(&format!("network accept-loss {swarm} --yes --timeout 60s"));
    site.bob_gets("survivor");
    site.passes_mail("last");
    assert!(relays.skip(1).all(|node| site.node(node).process().unwrap().is_some()));
}
