//! Contacts, requests, blocking and groups.

use crate::harness::*;

#[test]
fn a_stranger_is_a_request_until_named_and_unheard_once_blocked() {
    let world = World::running();
    let (alice, bob) = (world.worker("alice"), world.worker("bob"));
    alice.ok(&["contact", "add", "Bob Ng", &bob.address]);
    alice.send("bob ng", "hello");
    assert!(bob.ok(&["fetch"]).contains(&format!("{}  (request)\n    hello", alice.address)));
    assert_eq!(bob.json(&["contact", "list"])[0]["request"], true);

    bob.ok(&["contact", "add", "Alice", &alice.address]);
    bob.send("Alice", "welcome");
    let answer = alice.json(&["fetch"]).remove(0);
    assert!(answer["request"] == false && answer["from_name"] == "Bob Ng", "{answer}");

    bob.ok(&["contact", "block", "Alice"]);
    alice.send("Bob Ng", "unheard");
    assert!(bob.fetch().is_empty());
    bob.ok(&["contact", "unblock", "Alice"]);
    alice.send("Bob Ng", "heard");
    assert_eq!(bob.fetch(), ["heard"]);
    assert_eq!(texts(&bob.json(&["history", "Alice"])), ["hello", "welcome", "heard"]);
    assert_eq!(texts(&bob.json(&["history", "Alice", "--limit", "1", "--before", "2"])), ["hello"]);
}

#[test]
fn a_removed_member_is_shut_out_and_an_absent_one_catches_up() {
    let world = World::running();
    let [admin, bob, carol, dan] = ["admin", "bob", "carol", "dan"].map(|name| world.worker(name));
    admin.ok(&["group", "create", "team"]);
    admin.ok(&["group", "add", "team", &bob.address, &carol.address, &dan.address, "--wait"]);
    admin.send("team", "one");
    for member in [&bob, &carol, &dan] {
        assert_eq!(member.fetch(), ["one"]);
        member.ok(&["group", "join", "team"]);
    }
    bob.fails(&["group", "remove", "team", &carol.address], 2, "only the group's admin");

    // Bob is away from here on, with a post in his outbox.
    let (photo, data) = world.file("well.jpg", 100_000);
    bob.ok(&["send", "team", "written offline", "--file", &photo, "--timeout", "0"]);
    admin.ok(&["group", "remove", "team", &carol.address, "--wait"]);
    admin.send("team", "two");
    assert_eq!(carol.json(&["send", "team", "still here?"])[0]["state"], "refused");
    assert_eq!(dan.fetch(), ["two"]);
    dan.ok(&["group", "leave", "team", "--wait"]);
    admin.ok(&["sync"]);
    admin.send("team", "three");

    bob.ok(&["sync"]);
    assert_eq!(bob.fetch(), ["two", "three"]);
    let fetched = admin.json(&["fetch"]);
    assert_eq!(texts(&fetched), ["written offline"]);
    assert!(contents(&fetched[0]) == data);
    assert_eq!(bob.json(&["group", "members", "team"]).len(), 2);
    for (former, state) in [(&carol, "removed"), (&dan, "left")] {
        assert!(former.fetch().is_empty());
        assert_eq!(former.json(&["group", "list"])[0]["group"]["state"], state);
        former.fails(&["send", "team", "hello?"], 2, "no longer in that group");
    }
}

#[test]
fn sync_does_not_count_a_removed_members_post_as_sent() {
    let world = World::running();
    let [admin, carol] = ["admin", "carol"].map(|name| world.worker(name));
    admin.ok(&["group", "create", "team"]);
    admin.ok(&["group", "add", "team", &carol.address, "--wait"]);
    carol.ok(&["sync"]);
    carol.ok(&["group", "join", "team"]);
    carol.ok(&["send", "team", "too late", "--timeout", "0"]);
    carol.ok(&["send", &admin.address, "in time", "--timeout", "0"]);
    admin.ok(&["group", "remove", "team", &carol.address, "--wait"]);
    let synced = carol.run(&["--json", "sync"]);
    assert!(
        synced.code == 3 && synced.lines()[0]["sent"] == 1 && synced.lines()[0]["outbox"] == 1,
        "{synced:?}"
    );
    assert_eq!(admin.fetch(), ["in time"]);
}
