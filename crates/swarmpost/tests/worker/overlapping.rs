//! Calls and commands that run at once on one home.

use std::{fs::File, time::Duration};

use swarmpost_base::WallTime;
use swarmpost_client::{Client, Error, Home, Options, Refusal, StoreMode, Tx};
use swarmpost_mail::{Parcel, Verdict};
use tokio::time::timeout;

use crate::harness::*;

/// What a sending process does with a message's head.
type Work<'a> = dyn Fn(&Tx, &[Parcel]) -> Result<(), Error> + 'a;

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
fn sync_does_not_succeed_while_another_process_tries_a_refused_message_again() {
    let world = World::running();
    let ann = world.worker("ann");
    ann.ok(&["send", &ann.address, "refused", "--timeout", "0"]);
    // This test stands in for the process that sends the outbox.
    let lock = File::create(ann.home.join("transfers.lock")).unwrap();
    lock.lock().unwrap();
    let (store, mailbox) =
        (Home::unlock(&ann.home, None).unwrap().store(StoreMode::Shared).unwrap(), ann.key().mailbox());
    let write = |work: &Work| {
        let with_head = |tx: &Tx| work(tx, &[tx.outgoing().head_parcel(&mailbox, 1)?.unwrap()]);
        store.write(WallTime(0), with_head).unwrap();
    };
    let refuse = |tx: &Tx, head: &[Parcel]| tx.outgoing().mark_refused(&mailbox, head, &Refusal::MailboxFull);
    write(&refuse);
    std::thread::scope(|scope| {
        let sync = scope.spawn(|| ann.run(&["sync", "--timeout", "120"]));
        eventually(|| !store.read(WallTime(0), |tx| tx.outgoing().is_settled()).unwrap());
        write(&|tx, head| refuse(tx, head).and_then(|()| tx.outgoing().open_attempt(head)));
        eventually(|| store.read(WallTime(0), |tx| tx.summary()).unwrap().last_sync.is_some());
        std::thread::sleep(Duration::from_secs(2));
        write(&|tx, head| tx.outgoing().close_attempt(head, Verdict::NotStored));
        assert_eq!(sync.join().unwrap().code, 3);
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
