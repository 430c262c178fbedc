//! The room that mail takes on a device, and getting it back.

use std::fs;
use std::time::Duration;

use swarmpost_client::{Client, Error, Event, Home, Options, StoreMode, engine::Engine};
use swarmpost_map::Policy;

use crate::harness::*;

fn home_bytes(worker: &Worker) -> u64 {
    let folders = [worker.home.clone(), worker.home.join("downloads")];
    let files = folders.iter().flat_map(fs::read_dir).flatten();
    files.map(|file| file.unwrap().metadata().unwrap().len()).sum()
}

#[test]
fn files_keep_to_the_disk_budget_and_a_strangers_to_a_smaller_one_while_text_flows() {
    let world = World::with_policy(Policy { retention: Duration::from_hours(48), ..Policy::default() });
    let (friend, stranger, bob) = (world.worker("friend"), world.worker("stranger"), world.worker("bob"));
    let (file, data) = world.file("survey.bin", 800_000);
    bob.ok(&["contact", "add", "Friend", &friend.address]);
    // Each file lies in the store and in `downloads`.
    bob.ok(&["disk-budget", "6", "--strangers", "2"]);
    for sender in [&stranger, &stranger, &friend, &friend, &friend] {
        sender.ok(&["send", &bob.address, "file", "--file", &file, "--wait"]);
    }
    stranger.send(&bob.address, "text");

    let ran = bob.run(&["--json", "fetch"]);
    let mut lines = ran.lines();
    lines.sort_by_key(|line| line["row"].as_u64());
    let states: Vec<_> = lines.iter().map(|line| line["file"]["state"].as_str().unwrap_or("text")).collect();
    assert_eq!(states, ["here", "waiting", "here", "here", "waiting", "text"]);
    assert!(ran.code == 0 && ran.stderr.contains(r#""type":"expiring""#), "{ran:?}");

    // What is held is safe from `drop`, and comes when it is asked for or has room.
    bob.ok(&["drop"]);
    assert!(contents(&bob.json(&["save", &lines[1]["row"].to_string()])[0]) == data);
    bob.ok(&["disk-budget", "10"]);
    assert!(contents(&bob.json(&["fetch"])[0]) == data);
}

#[test]
fn the_budget_covers_the_homes_downloads_and_room_that_is_made_there_counts() {
    let world = World::running();
    let (ann, bob) = (world.worker("ann"), world.worker("bob"));
    bob.ok(&["disk-budget", "5"]);
    for name in ["a", "b", "c", "d"] {
        ann.ok(&["send", &bob.address, "--file", &world.file(name, 1_000_000).0, "--wait"]);
    }
    bob.ok(&["sync"]);
    let (held, used) = (|| bob.status()["files_waiting"].clone(), || bob.json(&["disk-budget"]).remove(0));
    bob.fetch();
    assert!(home_bytes(&bob) <= 5_000_000 && held() == 2, "{}", home_bytes(&bob));
    assert!(used()["used_bytes"].as_u64().unwrap() >= 4_000_000);

    fs::remove_dir_all(bob.home.join("downloads")).unwrap();
    bob.ok(&["disk-budget", "5"]);
    bob.fetch();
    assert!(home_bytes(&bob) <= 5_000_000 && held() == 1, "{}", home_bytes(&bob));
}

#[test]
fn deleting_a_file_a_message_or_a_conversation_gives_the_room_back_for_good() {
    let world = World::running();
    let (alice, bob) = (world.worker("alice"), world.worker("bob"));
    for name in ["one", "two", "three"] {
        alice.ok(&[
            "send",
            &bob.address,
            name,
            "--file",
            &world.file(name, 2_000_000).0,
            "--id",
            name,
            "--wait",
        ]);
    }
    let rows: Vec<_> = bob.json(&["fetch"]).iter().map(|line| line["row"].to_string()).collect();
    // Another program has the home open, so closing the store does not empty its log.
    let page = bob.start(&["ui"]);
    page.next_line();
    let deletions: [(&[&str], &[&str]); 3] = [
        (&["delete", &rows[0], "--file"], &["one", "two", "three"]),
        (&["delete", &rows[1]], &["one", "three"]),
        (&["delete", "--conversation", &alice.address], &[]),
    ];
    for (command, left) in deletions {
        let before = home_bytes(&bob);
        bob.ok(command);
        // The store's copy, and the one that `fetch` wrote.
        assert!(home_bytes(&bob) < before - 3_700_000, "{command:?}");
        let history = bob.json(&["history", &alice.address]);
        assert_eq!(texts(&history), left);
        assert!(history.first().is_none_or(|line| line["file"]["state"] == "deleted"));
    }
    drop(page);
    assert!(bob.fetch().is_empty() && bob.json(&["history"]).is_empty());
    assert_eq!(bob.status()["file_bytes"], 0);
    bob.fails(&["delete", &rows[1]], 2, "no such message");
}

#[test]
fn unsent_mail_is_not_deleted_until_it_has_been_cancelled() {
    let world = World::stopped();
    let ann = world.worker("ann");
    ann.ok(&["send", &ann.address, "unsent", "--timeout", "0"]);
    ann.fails(&["delete", "1"], 2, "cancel it first");
    ann.fails(&["delete", "--conversation", &ann.address], 2, "cancel it first");
    ann.ok(&["cancel", "1"]);
    ann.ok(&["delete", "1"]);
}

#[test]
fn guards_and_a_map_that_were_learned_while_commits_failed_are_stored_afterwards() {
    // A deferred constraint fails the commit itself, after the engine has written all that it had.
    const FAIL_COMMITS: &str = "
        CREATE TEMP TABLE nothing_here (id PRIMARY KEY);
        CREATE TEMP TABLE broken (id REFERENCES nothing_here DEFERRABLE INITIALLY DEFERRED);
        CREATE TEMP TRIGGER fail AFTER INSERT ON settings WHEN new.name != 'formats tried'
        BEGIN INSERT INTO broken VALUES (1); END";
    let (world, runtime) = (World::running(), tokio::runtime::Runtime::new().unwrap());
    let (home, _entered) = (Home::unlock(world.worker("alice").home, None).unwrap(), runtime.enter());
    let client = Client::open(&home, Options { online: false, ..Options::default() }).unwrap();
    let run_sql = |sql| client.write(|tx| Ok::<_, Error>(tx.tables().sql().execute_batch(sql)?)).unwrap();
    run_sql(FAIL_COMMITS);
    client.set_online(true);
    eventually(|| client.link().is_some());
    // The first failure may have come before the map did. This one comes after.
    let mut events = client.events();
    eventually(|| matches!(events.try_recv(), Ok(Event::Trouble(_))));
    run_sql("DROP TRIGGER fail");
    eventually(|| runtime.block_on(client.fetch()).is_ok());

    let link = client.link().unwrap();
    drop(client);
    let engine =
        Engine::new(home.store(StoreMode::Shared).unwrap(), swarmpost_base::system_random()).unwrap();
    assert_eq!((engine.guards().to_vec(), engine.map().version()), (link.guards, link.map_version));
}
