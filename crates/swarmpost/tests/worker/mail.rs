//! Sending and fetching.

use swarmpost_map::NodeRole;

use crate::harness::*;

#[test]
fn mail_written_offline_arrives_once_and_in_order() {
    let mut world = World::stopped();
    let (alice, bob) = (world.worker("alice"), world.worker("bob"));
    assert_eq!(alice.json(&["send", &bob.address, "one"])[0]["state"], "queued");
    alice.fails(
        &["send", &bob.address, "two", "--id", "report 2/é", "--wait", "--timeout", "1"],
        4,
        "same --id",
    );
    let row = alice.json(&["send", &bob.address, "never mind", "--timeout", "0"])[0]["row"].to_string();
    alice.ok(&["cancel", &row]);
    assert_eq!(texts(&alice.json(&["outbox"])), ["one", "two"]);
    bob.fails(&["fetch", "--timeout", "1"], 5, "no answer from the relays");

    world.up();
    for _ in 0..2 {
        let sent = alice.json(&["send", &bob.address, "two", "--id", "report 2/é", "--wait"]);
        assert_eq!((&sent[0]["state"], &sent[0]["id"]), (&"saved".into(), &"report 2/é".into()));
    }
    let fetched = bob.json(&["fetch"]);
    assert_eq!(texts(&fetched), ["one", "two"]);
    assert_eq!(
        (&fetched[1]["from"], &fetched[1]["id"]),
        (&alice.address.as_str().into(), &"report 2/é".into())
    );
    assert!(bob.fetch().is_empty());
    let status = alice.status();
    assert!(status["queued"] == 0 && status["bytes_sent"].as_u64() > Some(0), "{status}");
}

#[test]
fn files_and_long_texts_arrive_whole() {
    let world = World::running();
    let (alice, bob) = (world.worker("alice"), world.worker("bob"));
    // The random numbers keep it at several parts when it is compressed too.
    let long_text: String = (0..10_000).map(|_| format!("سطر طويل {}\n", rand::random::<u64>())).collect();
    for flags in [&[][..], &["--no-compress"]] {
        let send = [&["send", &bob.address, "-", "--wait"], flags].concat();
        assert_eq!(alice.run_with_input(&send, &long_text).code, 0);
        assert!(bob.fetch() == [long_text.as_str()]);
    }
    for bytes in [0, 500, 25 * 1024 * 1024 - "caption".len()] {
        let (path, data) = world.file("survey.bin", bytes);
        alice.ok(&["send", &bob.address, "caption", "--file", &path, "--wait"]);
        let fetched = bob.json(&["fetch"]);
        assert_eq!(texts(&fetched), ["caption"]);
        assert!(contents(&fetched[0]) == data);
    }
}

#[test]
fn without_a_quorum_a_send_is_refused_and_stays_queued() {
    let mut world = World::running();
    let (alice, bob) = (world.worker("alice"), world.worker("bob"));
    alice.send(&bob.address, "before");
    for node in &world.network.nodes_with(NodeRole::Storage)[..3] {
        world.network.node(*node).kill().unwrap();
    }
    // Once the survivors know that they are alone, they refuse without trying.
    eventually(|| bob.run(&["fetch", "--timeout", "3"]).code == 5);
    alice.fails(&["send", &bob.address, "during", "--wait", "--timeout", "8"], 3, "too few members");
    assert_eq!(alice.json(&["outbox"])[0]["state"], "refused");

    world.up();
    eventually(|| alice.run(&["sync"]).code == 0);
    bob.fetch();
    assert_eq!(texts(&bob.json(&["history", &alice.address])), ["before", "during"]);
}

#[test]
fn a_finished_fetch_succeeds_though_the_outbox_is_stuck() {
    let mut world = World::running();
    let (alice, bob) = (world.worker("alice"), world.worker("bob"));
    alice.send(&bob.address, "in");
    bob.ok(&["send", &alice.address, "out", "--timeout", "0"]);
    let map = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let options = swarmpost_client::Options { online: false, ..Default::default() };
        swarmpost_client::Client::open(&swarmpost_client::Home::unlock(&alice.home, None).unwrap(), options)
            .unwrap()
            .map()
    });
    for (node, _) in
        map.map().unwrap().relays.iter().filter(|(_, relay)| relay.duty == swarmpost_map::Duty::Send)
    {
        world.network.node(*node).kill().unwrap();
    }
    assert_eq!(texts(&bob.json(&["fetch", "--timeout", "3"])), ["in"]);
    assert_eq!(texts(&bob.json(&["outbox"])), ["out"]);
}

#[test]
fn commands_work_while_fetch_follows_and_the_page_is_served() {
    let world = World::running();
    let (alice, bob) = (world.worker("alice"), world.worker("bob"));
    let (following, page) = (bob.start(&["fetch", "--follow"]), bob.start(&["ui"]));
    assert!(page.next_line()["url"].as_str().unwrap().starts_with("http://127.0.0.1:"));
    alice.send(&bob.address, "first");
    assert_eq!(following.next_line()["text"], "first");

    bob.ok(&["contact", "add", "Alice", &alice.address]);
    bob.ok(&["group", "create", "pair", "Alice", "--wait"]);
    bob.send("Alice", "direct");
    bob.send("pair", "posted");
    bob.ok(&["sync"]);
    assert!(bob.fetch().is_empty());
    assert_eq!(alice.fetch(), ["direct", "posted"]);
    alice.ok(&["group", "join", "pair"]);
    alice.send("pair", "second");
    let line = following.next_line();
    assert_eq!([&line["text"], &line["from_name"], &line["group"]], ["second", "Alice", "pair"]);
}
