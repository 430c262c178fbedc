//! Coming back to a backlog on a link that stops halfway, and mail that must not wait.

use std::io::{Read, Write};
use std::net::TcpStream;

use rand::distr::{Alphanumeric, SampleString};
use serde_json::{Value, json};

use crate::harness::{Worker, World, eventually, texts};
use crate::routes::{Proxy, closed_address, use_proxy};

/// What the page's server answers.
fn page_calls(url: &str, name: &str, with: Value) -> Value {
    let (host, secret) = url.trim_start_matches("http://").split_once('/').unwrap();
    let (mut server, mut answer) = (TcpStream::connect(host).unwrap(), String::new());
    let body = json!({ "name": name, "with": with }).to_string();
    write!(server, "POST /{secret}api/call HTTP/1.1\r\nHost: {host}\r\nConnection: close\r\n").unwrap();
    write!(server, "Content-Type: application/json\r\nContent-Length: {}\r\n\r\n{body}", body.len()).unwrap();
    server.read_to_string(&mut answer).unwrap();
    serde_json::from_str(answer.split_once("\r\n\r\n").unwrap().1).unwrap()
}

#[test]
fn history_and_the_page_show_the_newest_first_and_fetch_prints_all_in_order() {
    let world = World::running();
    let (alice, bob, twin) = (world.worker("alice"), world.worker("bob"), world.newcomer("twin"));
    let restored = twin.run_with_input(&["restore", "--invite", &world.invite_file()], bob.ok(&["phrase"]));
    assert_eq!(restored.code, 0, "{restored:?}");
    let sent: Vec<_> = (0..220).map(|_| Alphanumeric.sample_string(&mut rand::rng(), 2000)).collect();
    sent.iter().for_each(|text| drop(alice.ok(&["send", &bob.address, text, "--timeout", "0"])));
    alice.ok(&["sync"]);
    come_back(bob, &alice, &sent, true);
    come_back(twin, &alice, &sent, false);
}

/// The page's link stops for good with the newest across, and not the oldest. Then `fetch` runs, after it or beside it.
fn come_back(mut bob: Worker, alice: &Worker, sent: &[String], is_page_killed: bool) {
    let (nowhere, _kept) = closed_address();
    let proxy = Proxy::with_allowance(nowhere, 260_000);
    use_proxy(&mut bob, "ALL_PROXY", format!("socks5h://{}", proxy.address));
    let ui = bob.start(&["ui"]);
    let url = ui.next_line()["url"].as_str().unwrap().to_owned();
    let newest = || bob.json(&["history", &alice.address, "--limit", "50"]);
    eventually(|| texts(&newest()) == sent[170..]);
    let (early, state) = (newest(), page_calls(&url, "GetOverview", json!({})));
    let key = page_calls(&url, "LookUp", json!({ "name": alice.address }));
    let stretch = json!({ "conversation": key, "at": null, "before": 50, "from": 0, "text_bytes": 9999 });
    let on_page = page_calls(&url, "Thread", stretch);
    assert_eq!(texts(on_page.as_array().unwrap()), sent[170..]);
    let count = |name: &str| state["progress"][name].as_u64().unwrap();
    assert!(count("new") < 120 && count("messages_left") > 0, "{}", state["progress"]);

    let _ui = (!is_page_killed).then_some(ui);
    bob.environment.clear();
    let printed = bob.json(&["fetch"]);
    assert_eq!(texts(&printed), sent);
    let rows = |lines: &[Value]| lines.iter().map(|line| line["row"].as_i64().unwrap()).collect::<Vec<_>>();
    assert!(rows(&printed).is_sorted() && rows(&printed).ends_with(&rows(&early)));
    assert_eq!(texts(&bob.json(&["history", &alice.address, "--limit", "300"])), sent);
    assert!(bob.fetch().is_empty());
}

#[test]
fn an_urgent_message_takes_earlier_text_with_it_passes_a_file_and_stands_out() {
    let world = World::running();
    let (alice, bob) = (world.worker("alice"), world.worker("bob"));
    let [large, small] =
        [("large", 2_000_000), ("small", 40_000)].map(|(name, bytes)| world.file(name, bytes).0);
    for words in [&["survey", "--file", &large][..], &["first"], &["flood", "--file", &small, "--urgent"]] {
        alice.ok(&[&["send", &bob.address, "--timeout", "0"], words].concat());
    }
    alice.ok(&["sync"]);
    let mut printed = bob.json(&["fetch"]);
    printed.sort_by_key(|line| line["row"].as_i64());
    assert_eq!(texts(&printed), ["first", "flood", "survey"]);
    assert!(printed.iter().map(|line| line["urgent"].as_bool()).eq([false, true, false].map(Some)));
    assert_eq!(bob.ok(&["history", &alice.address]).matches("URGENT").count(), 1);
}
