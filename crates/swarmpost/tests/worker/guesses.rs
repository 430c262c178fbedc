//! What somebody who can use the worker's account can still learn.

use std::io::{Read, Write};
use std::net::TcpStream;

use crate::harness::*;

#[test]
#[should_panic(expected = "a guess at a deleted text can be tested")]
fn open_k43_a_deleted_text_under_an_id_cannot_be_guessed_at() {
    let world = World::running();
    let (ann, bob) = (world.worker("ann"), world.worker("bob"));
    let sent = ann.json(&["send", &bob.address, "at dawn", "--id", "plan", "--wait"]).remove(0);
    ann.ok(&["delete", &sent["row"].to_string()]);
    let [wrong, right] =
        ["at dusk", "at dawn"].map(|guess| ann.run(&["send", &bob.address, guess, "--id", "plan"]).code);
    assert_eq!(wrong, right, "a guess at a deleted text can be tested");
}

#[test]
#[should_panic(expected = "the link in the browser's history still works")]
fn open_k43_a_link_that_a_browser_has_opened_lets_nobody_else_in() {
    let world = World::stopped();
    let page = world.worker("ann").start(&["ui"]);
    let link = page.next_line()["url"].as_str().unwrap().to_owned();
    let (host, path) = link.trim_start_matches("http://").split_once('/').unwrap();
    let opens = || {
        let (mut server, mut answer) = (TcpStream::connect(host).unwrap(), String::new());
        write!(server, "GET /{path} HTTP/1.1\r\nHost: {host}\r\nConnection: close\r\n\r\n").unwrap();
        server.read_to_string(&mut answer).unwrap();
        answer.starts_with("HTTP/1.1 200")
    };
    assert!(opens());
    assert!(!opens(), "the link in the browser's history still works");
}
