//! Calls and commands that run at once on one home.

use std::time::Duration;

use swarmpost_client::{Client, Home, Options};
use swarmpost_map::Policy;
use tokio::time::timeout;

use crate::harness::*;

#[test]
fn a_fetch_ends_however_often_others_are_begun() {
    let (world, runtime) = (World::running(), tokio::runtime::Runtime::new().unwrap());
    let home = Home::unlock(world.worker("ann").home, None).unwrap();
    runtime.block_on(async {
        let client = Client::open(&home, Options::default()).unwrap();
        let others = async {
            loop {
                timeout(Duration::ZERO, client.fetch()).await.ok();
            }
        };
        tokio::select! {
            biased;
            () = others => {}
            fetched = timeout(Duration::from_secs(60), client.fetch()) => fetched.unwrap().unwrap(),
        }
    });
}

#[test]
fn sync_does_not_succeed_while_another_caller_has_a_refused_message_tried_again() {
    let world = World::with_policy(Policy { mailbox_bytes_max: 20_000, ..Policy::default() });
    let (ann, bob) = (world.worker("ann"), world.worker("bob"));
    for _ in 0..4 {
        ann.ok(&["send", &bob.address, &"x".repeat(7000), "--no-compress", "--timeout", "0"]);
    }
    let _follower = ann.start(&["fetch", "--follow"]);
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| (0..3).for_each(|_| assert_eq!(ann.run(&["sync", "--timeout", "120"]).code, 3)));
        }
    });
}

#[test]
fn a_page_whose_store_was_replaced_keeps_no_command_from_sending() {
    let world = World::running();
    let (ann, bob) = (world.worker("ann"), world.worker("bob"));
    std::fs::copy(ann.home.join("mail.db"), world.path("backup")).unwrap();
    let _page = ann.start(&["ui"]);
    bob.send(&ann.address, "hello");
    eventually(|| ann.status()["new"] == 1);
    ["mail.db-wal", "mail.db-shm"].iter().for_each(|name| std::fs::remove_file(ann.home.join(name)).unwrap());
    std::fs::rename(world.path("backup"), ann.home.join("mail.db")).unwrap();
    ann.send(&bob.address, "help");
}

#[test]
fn a_follower_whose_proxy_is_switched_off_sends_and_fetches_nothing_for_a_command_that_has_one() {
    let (world, (nowhere, _kept)) = (World::running(), crate::routes::closed_address());
    let (mut ann, bob) = (world.worker("ann"), world.worker("bob"));
    ann.ok(&["low-data", "on"]);
    bob.ok(&["send", &ann.address, "--file", &world.file("map.bin", 50_000).0, "--wait"]);
    crate::routes::use_proxy(&mut ann, "ALL_PROXY", format!("socks5://{nowhere}"));
    ann.environment.extend(["no_proxy", "NO_PROXY"].map(|name| (name, "*".to_owned())));
    let follower = ann.start(&["fetch", "--follow"]);
    let row = follower.next_line()["row"].to_string();
    ann.environment.truncate(ann.environment.len() - 2);
    ann.fails(&["send", &bob.address, "only by the proxy"], 1, "without the proxy");
    ann.fails(&["save", &row], 1, "without the proxy");
}
