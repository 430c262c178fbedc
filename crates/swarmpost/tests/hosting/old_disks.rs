//! Disks that look current and are not: copies, and members that missed an accepted loss. And clean reboots.

use std::fs;
use std::time::Duration;

use swarmpost_base::NodeId;
use swarmpost_client::State;
use swarmpost_directory::admin::ShardStatus;
use swarmpost_local::LocalNode;

use crate::fleet::{Fleet, eventually, get, id, letter, person, save};
use crate::operating::{expect, run};

fn each(fleet: &mut Fleet, nodes: &[NodeId], act: fn(&mut LocalNode) -> anyhow::Result<()>) {
    nodes.iter().for_each(|node| act(fleet.network.node(*node)).unwrap());
}

async fn await_ready(node: &LocalNode) {
    let is_ready =
        || get(node.config().metrics.unwrap(), "/readyz").is_ok_and(|page| page.starts_with("HTTP/1.1 200"));
    eventually("the node is ready", is_ready).await;
}

/// A message is saved by two members and by a copy of a third, which is then lost. The original, which has been running all
/// along, is then heard again by the two members that never saw the message.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_and_a_copy_of_its_folder_do_not_each_make_a_majority() {
    let (mut fleet, bob) = (Fleet::start().await, person(2));
    let [a, b, original, d, e] = fleet.storage()[..] else { panic!("one swarm") };
    save(&fleet.client(&person(1)), &letter(&bob, 1)).await;
    let twin = crate::twins::Twin::start(&mut fleet, original);
    // Peers keep the process at the roster's address.
    let (card, said) =
        (fleet.folder.path().join("card"), expect("config check", &twin.node.config().folder, 0, ""));
    fs::write(&card, said.lines().next().unwrap()).unwrap();
    fleet.expect(&format!("network admit {}", card.display()), 0, "");
    await_ready(&twin.node).await;

    each(&mut fleet, &[d, e], LocalNode::kill);
    save(&fleet.client(&person(1)), &letter(&bob, 2)).await;
    drop(twin);
    each(&mut fleet, &[a, b], LocalNode::kill);
    each(&mut fleet, &[d, e], LocalNode::start);
    let alice = fleet.client(&person(1));
    let row = alice.send(&letter(&bob, 3)).unwrap();
    let start = tokio::time::Instant::now();
    while start.elapsed() < Duration::from_secs(8) {
        assert_ne!(alice.wait_saved(row, Duration::from_secs(1)).await.unwrap(), State::Saved);
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    drop(alice);
    each(&mut fleet, &[a], LocalNode::start);
    fleet.expect(&format!("node ready --wait 60s {a}"), 0, "Ready");
    save(&fleet.client(&person(1)), &letter(&bob, 3)).await;
    assert_eq!(fleet.reader(&bob).fetch().await, [id(1), id(2), id(3)]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_one_member_dead_the_other_four_serve_at_once_after_clean_reboots() {
    let (mut fleet, bob) = (Fleet::start().await, person(2));
    let members = fleet.storage();
    save(&fleet.client(&person(1)), &letter(&bob, 0)).await;
    each(&mut fleet, &members[4..], LocalNode::switch_off);
    for (number, rebooted) in [(1, &members[..2]), (2, &members[..4])] {
        for step in [LocalNode::stop, LocalNode::switch_off, LocalNode::start] {
            each(&mut fleet, rebooted, step);
        }
        for member in &members[..4] {
            await_ready(fleet.network.node(*member)).await;
        }
        save(&fleet.client(&person(1)), &letter(&bob, number)).await;
    }
    assert_eq!(fleet.reader(&bob).fetch().await, [id(0), id(1), id(2)]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_that_was_off_during_an_accepted_loss_is_refilled_and_its_old_log_is_kept() {
    let (mut fleet, bob) = (Fleet::start().await, person(2));
    let [a, b, c, d, off] = fleet.storage()[..] else { panic!("one swarm") };
    let (alice, reader) = (fleet.client(&person(1)), fleet.reader(&bob));
    save(&alice, &letter(&bob, 0)).await;
    each(&mut fleet, &[a, b], LocalNode::kill);
    for number in 1..6 {
        save(&alice, &letter(&bob, number)).await;
    }
    assert_eq!(reader.fetch().await.len(), 6);
    // She would send the lost mail again, at a time of her own.
    drop(alice);
    each(&mut fleet, &[c, d, off], LocalNode::kill);
    let empty = |fleet: &mut Fleet, node| {
        fs::remove_dir_all(fleet.network.node(node).config().data_folder()).unwrap()
    };
    [c, d].into_iter().for_each(|node| empty(&mut fleet, node));
    each(&mut fleet, &[a, b, c, d], LocalNode::start);
    let says = |fleet: &Fleet, words: &str, wanted: &str| run(words, fleet.folder.path()).1.contains(wanted);
    eventually("it is lost", || says(&fleet, &format!("node declare-lost {off}"), "Declared lost")).await;
    eventually("a loss to accept", || says(&fleet, "network accept-loss swarm1", "in 12 shards")).await;
    // With four members it takes no mail yet, and the command says so.
    fleet.expect("network accept-loss swarm1 --yes", 0, "They take no mail until five hosts");
    let is_refilled = |shard: &ShardStatus| shard.leader.is_some() && shard.voters == [a, b, c, d];
    fleet.network.wait_until(|status| status.shards.iter().all(is_refilled)).await.unwrap();

    each(&mut fleet, &[off], LocalNode::start);
    let kept = fleet.network.node(off).config().data_folder().join("set-aside");
    eventually("its logs are set aside", || fs::read_dir(&kept).is_ok_and(|logs| logs.count() == 12)).await;
    fleet.network.up().await.unwrap();
    let alice = fleet.client(&person(3));
    for number in 6..9 {
        save(&alice, &letter(&bob, number)).await;
    }
    let mut seen = reader.fetch().await;
    seen.sort();
    seen.dedup();
    assert_eq!(seen, (0..9).map(id).collect::<Vec<_>>());

    // The old log is no part of the new history, which gets its mail anew, and once.
    let is_spent = |log: fs::DirEntry| log.path().join("handed-over").exists();
    eventually("its mail is handed over", || fs::read_dir(&kept).unwrap().flatten().all(is_spent)).await;
    assert_eq!(fleet.metric(off, "member_items_handed_over_total"), 5);
    let mut all = fleet.reader(&bob).fetch().await;
    all.sort_by_key(|one| *one >= id(6));
    assert_eq!(all, seen, "each sender's mail is in order");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rebooted_swarm_outlives_the_whole_directory_once_the_operator_has_declared_that_lost() {
    let (mut fleet, bob) = (Fleet::start().await, person(2));
    let (members, directory) =
        (fleet.storage(), fleet.network.nodes_with(swarmpost_map::NodeRole::Directory));
    let alice = fleet.client(&person(1));
    save(&alice, &letter(&bob, 0)).await;
    each(&mut fleet, &[&directory[..], &members].concat(), LocalNode::switch_off);
    each(&mut fleet, &members, LocalNode::start);
    let [a, b, c] = directory[..] else { panic!("there are three") };
    fleet.expect(
        &format!("node declare-lost {a} {b} {} --timeout 3s", members[0]),
        4,
        "Mail does not depend",
    );
    let row = alice.send(&letter(&bob, 1)).unwrap();
    assert_ne!(alice.wait_saved(row, Duration::from_secs(3)).await.unwrap(), State::Saved);

    let declare = format!("node declare-lost {a} {b} {c} --timeout 1s");
    eventually("all are told", || run(&declare, fleet.folder.path()).1.contains("5 of 5 storage nodes"))
        .await;
    assert_eq!(alice.wait_saved(row, Duration::from_secs(120)).await.unwrap(), State::Saved);
    assert_eq!(fleet.reader(&bob).fetch().await, [id(0), id(1)]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_swarm_outlives_two_members_and_most_of_the_directory_once_the_operator_has_declared_them_lost() {
    for signers in [2, 3] {
        let (mut fleet, bob) = (Fleet::start().await, person(2));
        let (members, directory) =
            (fleet.storage(), fleet.network.nodes_with(swarmpost_map::NodeRole::Directory));
        let (alice, gone) = (fleet.client(&person(1)), [&directory[..signers], &members[..2]].concat());
        each(&mut fleet, &gone, LocalNode::switch_off);
        save(&alice, &letter(&bob, 0)).await;
        each(&mut fleet, &members[4..], LocalNode::switch_off);
        each(&mut fleet, &members[4..], LocalNode::start);
        let row = alice.send(&letter(&bob, 1)).unwrap();
        assert_ne!(alice.wait_saved(row, Duration::from_secs(3)).await.unwrap(), State::Saved);

        let names = Vec::from_iter(gone.iter().map(ToString::to_string)).join(" ");
        let declare = format!("node declare-lost {names} --timeout 5s");
        eventually("all are told", || run(&declare, fleet.folder.path()).1.contains("3 of 5 storage nodes"))
            .await;
        assert_eq!(alice.wait_saved(row, Duration::from_secs(120)).await.unwrap(), State::Saved);
        assert_eq!(fleet.reader(&bob).fetch().await, [id(0), id(1)]);
    }
}
