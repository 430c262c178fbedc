use std::fs;
use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use data_encoding::HEXLOWER;
use swarmpost_client::{Client, Draft, Message, Options, Refusal, State};
use swarmpost_link::{Dialer, SystemSockets};
use swarmpost_map::NodeRole;
use tokio::time::sleep;

use crate::fleet::{Fleet, PATIENCE, eventually, id, letter, person, save};

/// The longest that an acknowledged message may take to show.
const VISIBLE_WITHIN: Duration = Duration::from_secs(5);

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn saved_mail_survives_two_lost_disks_and_then_two_more_crashes() {
    let (mut fleet, bob) = (Fleet::start().await, person(2));
    let members = fleet.members(&bob).await;
    let alice = fleet.client(&person(1));
    let photo = swarmpost_base::testing::noise(0, 200_000);
    save(&alice, &Draft::to(bob.address(), Message::file("photo", photo.clone())).with_id(id(0))).await;
    for number in 1..20 {
        save(&alice, &letter(&bob, number)).await;
    }
    for &member in &members[..2] {
        let node = fleet.network.node(member);
        node.switch_off().unwrap();
        fs::remove_dir_all(node.config().data_folder()).unwrap();
    }
    let all: Vec<_> = (0..20).map(id).collect();
    sleep(VISIBLE_WITHIN).await;
    assert_eq!(fleet.reader(&bob).fetch().await, all);

    fleet.network.up().await.unwrap();
    for &member in &members[..2] {
        let refilled =
            || fleet.metric(member, "copies") == 12 && fleet.metric(member, "copies_catching_up") == 0;
        eventually("the emptied member is refilled", refilled).await;
    }
    members[2..4].iter().for_each(|&member| fleet.network.node(member).kill().unwrap());
    let reader = fleet.reader(&bob);
    assert_eq!(reader.fetch().await, all);
    let first = reader.client.read(|tx| tx.content(tx.find(&person(1).mailbox().0, id(0), false)?.unwrap()));
    assert_eq!(first.unwrap(), Message::file("photo", photo));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn ordered_mail_has_one_order_for_every_reader_though_the_leader_dies() {
    let (mut fleet, bob) = (Fleet::start().await, person(9));
    let leader = fleet.members(&bob).await[0];
    let (senders, reader) = ([1, 2, 3].map(|number| fleet.client(&person(number))), fleet.reader(&bob));
    for round in 0..20 {
        let rows = [0, 1, 2].map(|at| senders[at].send(&letter(&bob, at as u8 * 20 + round)).unwrap());
        if round == 10 {
            fleet.network.node(leader).kill().unwrap();
        }
        reader.fetch().await;
        for (sender, row) in senders.iter().zip(rows) {
            assert_eq!(sender.wait_saved(row, PATIENCE).await.unwrap(), State::Saved);
        }
    }
    sleep(VISIBLE_WITHIN).await;
    let in_pages = reader.fetch().await;
    for sender in 0..3 {
        let theirs: Vec<_> = in_pages.iter().copied().filter(|id| id.0[0] / 20 == sender).collect();
        assert_eq!(theirs, (0..20).map(|round| id(sender * 20 + round)).collect::<Vec<_>>());
    }
    fleet.network.node(leader).start().unwrap();
    for _ in 0..10 {
        assert_eq!(fleet.reader(&bob).fetch().await, in_pages);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn once_is_all_that_a_resent_id_appears_through_crashes_and_restarts() {
    let (mut fleet, alice, bob) = (Fleet::start().await, person(1), person(2));
    let leader = fleet.members(&bob).await[0];
    // Each send comes from a new device, so only the swarm can know that it is a repeat.
    save(&fleet.client(&alice), &letter(&bob, 1)).await;
    save(&fleet.client(&alice), &letter(&bob, 1)).await;
    fleet.network.node(leader).kill().unwrap();
    save(&fleet.client(&alice), &letter(&bob, 1)).await;
    fleet.network.down().unwrap();
    fleet.network.up().await.unwrap();
    save(&fleet.client(&alice), &letter(&bob, 2)).await;
    save(&fleet.client(&alice), &letter(&bob, 1)).await;
    sleep(VISIBLE_WITHIN).await;
    assert_eq!(fleet.reader(&bob).fetch().await, [id(1), id(2)]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn honest_swarms_acknowledge_nothing_with_two_members() {
    let (mut fleet, bob) = (Fleet::start().await, person(2));
    let members = fleet.members(&bob).await;
    let alice = fleet.client(&person(1));
    save(&alice, &letter(&bob, 1)).await;
    // The leader stays, since it is the one that could be tempted.
    members[2..].iter().for_each(|&member| fleet.network.node(member).kill().unwrap());
    let at_once = alice.send(&letter(&bob, 2)).unwrap();
    let repeater = fleet.client(&person(1));
    let repeat = repeater.send(&letter(&bob, 1)).unwrap();
    assert_ne!(alice.wait_saved(at_once, VISIBLE_WITHIN).await.unwrap(), State::Saved);
    assert_ne!(repeater.wait_saved(repeat, Duration::ZERO).await.unwrap(), State::Saved);

    let carol = fleet.client(&person(3));
    let later = carol.send(&letter(&bob, 3)).unwrap();
    assert_eq!(carol.wait_saved(later, VISIBLE_WITHIN).await.unwrap(), State::Refused(Refusal::NoQuorum));

    fleet.network.node(members[2]).start().unwrap();
    assert_eq!(alice.wait_saved(at_once, PATIENCE).await.unwrap(), State::Saved);
    assert_eq!(carol.wait_saved(later, PATIENCE).await.unwrap(), State::Saved);
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unlinked_nodes_keep_no_address_and_relays_no_mailbox_at_the_most_verbose_level() {
    let (mut fleet, alice, bob) = (Fleet::create("trace"), person(1), person(2));
    fleet.network.up().await.unwrap();
    let source = Ipv4Addr::new(127, 77, 183, 201);
    let open = |who| {
        let dialer = Dialer::new(Arc::new(SystemSockets { source: Some(source.into()) }));
        Client::in_memory(who, &fleet.network.invite(), Options { dialer, ..Options::default() }).unwrap()
    };
    let (sender, reader) = (open(alice.clone()), open(bob.clone()));
    save(&sender, &letter(&bob, 1)).await;
    sleep(VISIBLE_WITHIN).await;
    reader.fetch().await.unwrap();
    assert_eq!(reader.read(|tx| tx.new_messages(10)).unwrap().len(), 1);
    let relay = fleet.network.nodes_with(NodeRole::Relay)[0];
    let noise = std::net::UdpSocket::bind((source, 0)).unwrap();
    noise.send_to(&[0xc0; 1200], fleet.network.node(relay).config().address).unwrap();

    let mut nodes = Vec::new();
    for role in [NodeRole::Directory, NodeRole::Relay, NodeRole::Storage] {
        for node in fleet.network.nodes_with(role) {
            nodes.push((role, node, fleet.page(node, "/metrics")));
        }
    }
    fleet.network.down().unwrap();
    let mut copies = 0;
    for (role, node, metrics) in nodes {
        let node = fleet.network.node(node);
        let told = [metrics.into_bytes(), fs::read(node.log_file()).unwrap()].concat();
        let all = [told.clone(), read_all(&node.config().folder)].concat();
        let has_key = |bytes: &[u8], key: &[u8; 32]| {
            has(bytes, key)
                || has(bytes, HEXLOWER.encode(&key[..8]).as_bytes())
                || has(bytes, format!("{key:?}").as_bytes())
        };
        assert!(
            !has(&all, source.to_string().as_bytes()) && !has(&all, &source.octets()),
            "{role} has the address"
        );
        assert!(
            !has_key(&all, alice.address().as_bytes()) && !has(&all, b"letter 1"),
            "{role} knows the sender"
        );
        assert!(!has_key(&told, bob.address().as_bytes()), "{role} tells of the mailbox");
        let stored = has_key(&all, bob.address().as_bytes());
        assert!(!stored || role == NodeRole::Storage, "{role} stores the mailbox");
        copies += usize::from(stored);
    }
    assert!(copies >= 3, "the search must be able to find what is there");
}

fn has(bytes: &[u8], wanted: &[u8]) -> bool {
    bytes.windows(wanted.len()).any(|window| window == wanted)
}

fn read_all(path: &Path) -> Vec<u8> {
    match fs::read_dir(path) {
        Ok(entries) => entries.map(|entry| read_all(&entry.unwrap().path())).collect::<Vec<_>>().concat(),
        Err(_) => fs::read(path).unwrap(),
    }
}
