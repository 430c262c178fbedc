//! Each checker passes a sound history and fails on a planted violation.

use serde_json::{Value, json};
use swarmpost_history::{History, Promise, Report};

fn send(id: &str, start: f64, result: &str) -> Value {
    json!({"op": "send", "client": "a", "mailbox": "m", "id": id, "digest": id, "bytes": 500, "due": start,
           "start": start, "end": start + 0.5, "result": result, "attempts": 1})
}

/// A page that reaches the end, and a delivery for each message on it.
fn read(client: &str, after: usize, ids: &[&str], start: f64) -> Vec<Value> {
    let messages: Vec<_> = ids.iter().map(|id| json!({"id": id, "digest": id})).collect();
    let page = json!({"op": "fetch", "client": client, "mailbox": "m", "cursor": (after > 0).then(|| format!("c{after}")),
        "next": format!("c{}", after + ids.len()), "start": start, "end": start + 1.0, "result": "ok", "more": false,
        "expired": 0, "messages": messages, "final": start >= 100.0});
    let deliver = |id| json!({"op": "deliver", "client": client, "mailbox": "m", "id": id, "digest": id, "end": start + 1.0});
    [page].into_iter().chain(ids.iter().map(deliver)).collect()
}

fn history(fresh_reading: &[&str]) -> Vec<Value> {
    let worker = |client, mailbox| {
        json!({"op": "worker", "client": client, "class": client, "mailbox": mailbox, "address": "127.1.0.1",
               "rtt": 0.25, "up_kbit": 8, "down_kbit": 8})
    };
    let mut lines = vec![
        json!({"op": "run", "scenario": "planted", "retention": 1000, "measure_from": 0, "measure_to": 90}),
        worker("a", "other"),
        worker("b", "m"),
        send("x", 1.0, "acked"),
        send("y", 2.0, "acked"),
        send("x", 3.0, "acked"),
        send("r", 41.0, "refused"),
        json!({"op": "online", "client": "b", "start": 18.0, "end": 110.0, "up_bytes": 500, "down_bytes": 1500}),
        json!({"op": "unreachable", "mailboxes": ["m"], "start": 40.0, "end": 50.0}),
        json!({"op": "path", "client": "a", "mailbox": "m", "hops": ["n1", "n2", "n3"], "holders": ["n3", "n4"], "start": 1.0}),
    ];
    lines.extend(read("b", 0, &["x", "y"], 20.0));
    lines.extend(read("b", 2, &[], 100.0));
    lines.push(
        json!({"op": "fetch", "client": "a", "mailbox": "other", "cursor": null, "next": null, "start": 100.0,
                      "end": 101.0, "result": "ok", "final": true}),
    );
    lines.extend(read("fresh", 0, fresh_reading, 100.0));
    lines
}

fn report(lines: Vec<Value>) -> Report {
    let mut history = History::default();
    lines.into_iter().rev().for_each(|line| history.add(serde_json::from_value(line).unwrap()));
    history.report().unwrap()
}

#[track_caller]
fn assert_breaks(promise: Promise, lines: Vec<Value>) {
    let report = report(lines);
    assert!(!report.passed && report.promises[&promise].violations > 0, "{report}");
}

fn sound_with(planted: impl IntoIterator<Item = Value>) -> Vec<Value> {
    history(&["x", "y"]).into_iter().chain(planted).collect()
}

fn fresh_reading_after_expiry(retention: f64) -> Vec<Value> {
    let mut lines = history(&["y"]);
    lines[0]["retention"] = json!(retention);
    let page = lines.iter_mut().find(|line| line["client"] == "fresh").unwrap();
    (page["expired"], page["next"]) = (json!(1), json!("c2"));
    lines
}

#[test]
fn a_sound_history_passes_with_the_right_figures() {
    let report = report(sound_with([]));
    assert!(report.passed, "{report}");
    let reader = &report.figures.classes["b"];
    assert_eq!(reader.waits["catch_up"].max, 3.0);
    // 1,000 bytes at 8 kbit/s, two round trips and half a second make a floor of 2 s.
    assert_eq!(reader.waits["catch_up_times_floor"].max, 1.5);
    assert_eq!(reader.wire_bytes_per_byte, Some(2.0));
    let waits = report.figures.classes["a"].waits["send_wait"];
    assert_eq!((waits.count, waits.p50, waits.max), (4, 0.5, f64::INFINITY));
}

#[test]
fn catch_up_leaves_out_mail_that_had_expired_and_was_sent_anew() {
    // The reader comes online at 18 s and has its other mail at 21 s. It is given `z` at 61 s.
    let catch_up = |retention: f64, resent_at: &[f64]| {
        let sends = [1.0].iter().chain(resent_at).map(|&start| send("z", start, "acked"));
        let mut lines = sound_with(sends.chain(read("b", 2, &["z"], 60.0)));
        lines[0]["retention"] = json!(retention);
        report(lines).figures.classes["b"].waits["catch_up"].max
    };
    assert_eq!(catch_up(10.0, &[59.0]), 3.0);
    assert_eq!(catch_up(10.0, &[9.0, 59.0]), 3.0);
    // Still live, stored anew before the reader came, and never resent.
    assert_eq!(catch_up(1000.0, &[59.0]), 43.0);
    assert_eq!(catch_up(10.0, &[15.0, 59.0]), 43.0);
    assert_eq!(catch_up(10.0, &[]), 43.0);
}

#[test]
fn saved_fails_on_loss_damage_and_early_expiry() {
    assert_breaks(Promise::Saved, history(&["x"]));
    assert_breaks(Promise::Saved, sound_with([send("z", 98.0, "acked")]));
    assert_breaks(Promise::Saved, sound_with(read("c", 2, &["phantom"], 30.0)));
    assert_breaks(
        Promise::Saved,
        sound_with([
            json!({"op": "deliver", "client": "c", "mailbox": "m", "id": "x", "digest": "0", "end": 9}),
        ]),
    );
    assert_breaks(Promise::Saved, sound_with(read("c", 0, &["x", "y"], 100.0).into_iter().take(2)));
    assert_breaks(Promise::Saved, fresh_reading_after_expiry(1000.0));
    assert!(report(fresh_reading_after_expiry(99.5)).passed);
}

#[test]
fn ordered_fails_on_two_orders_a_skip_and_a_stale_end() {
    assert_breaks(Promise::Ordered, history(&["y", "x"]));
    assert_breaks(Promise::Ordered, sound_with(read("c", 0, &["y"], 3.0)));
    assert_breaks(Promise::Ordered, sound_with(read("c", 0, &["x"], 7.6)));
    assert_breaks(Promise::Ordered, sound_with(read("c", 7, &[], 30.0)));
    assert!(report(sound_with(read("c", 0, &["x"], 7.4))).passed);
    assert!(report(sound_with(read("c", 0, &["x"], 45.0))).passed);
}

#[test]
fn once_fails_on_a_second_position_or_delivery() {
    assert_breaks(Promise::Once, history(&["x", "y", "x"]));
    assert_breaks(Promise::Once, sound_with(read("b", 0, &["x", "y"], 30.0)));
}

#[test]
fn honest_fails_on_an_acknowledgment_without_quorum_or_a_stored_refusal() {
    assert_breaks(Promise::Honest, sound_with([send("x", 42.0, "acked")]));
    assert_breaks(Promise::Honest, history(&["x", "y", "r"]));
}

#[test]
fn unlinked_fails_on_a_host_that_serves_in_two_duties() {
    let path = |kind, guard, middle| json!({"op": "path", "kind": kind, "client": "a", "mailbox": "m", "hops": [guard, middle, "n3"], "holders": ["n3"], "start": 2.0});
    let apart = [path("read", "r1", "m1"), path("send", "s1", "m1"), path("send", "s2", "m2")];
    assert!(report(sound_with(apart.clone())).passed);
    let one_host = ["r1", "s2"].map(|node| json!({"op": "node", "node": node, "host": "h"}));
    for planted in [vec![path("send", "r1", "m1")], vec![path("read", "r1", "s1")], one_host.into()] {
        assert_breaks(Promise::Unlinked, sound_with(apart.iter().cloned().chain(planted)));
    }
}

#[test]
fn unlinked_fails_on_a_relay_that_holds_mail_or_a_short_path() {
    for hops in [json!(["n4", "n2", "n3"]), json!(["n1", "n1", "n3"]), json!(["n1", "n3"])] {
        let path = json!({"op": "path", "client": "a", "mailbox": "m", "hops": hops, "holders": ["n3"], "start": 2.0});
        assert_breaks(Promise::Unlinked, sound_with([path]));
    }
    assert_breaks(
        Promise::Unlinked,
        sound_with(["n1", "n2"].map(|node| json!({"op": "node", "node": node, "host": "h"}))),
    );
}

#[test]
fn a_second_position_is_excused_only_by_a_resend_after_expiry() {
    let mut lines = history(&["x", "y", "x"]);
    lines.retain(|line| line["client"] != "b" && line["op"] != "deliver" && line["op"] != "unreachable");
    lines[0]["retention"] = json!(50);
    assert_breaks(Promise::Once, lines.clone());
    lines.push(send("x", 60.0, "acked"));
    assert_eq!(report(lines.clone()).promises[&Promise::Once].violations, 0);

    // That resend cannot explain a second copy that was read before the first had expired.
    lines.extend(read("early", 0, &["x", "y", "x"], 20.0).into_iter().take(1));
    assert_breaks(Promise::Once, lines);
}

/// `b` sees the head of 10 s worth of attachment at 21 s, and never stores it. It expires at `expiry`.
fn lost_attachment(expiry: f64) -> Vec<Value> {
    let mut lines = sound_with([]);
    lines.retain(|line| line["op"] != "unreachable");
    lines.retain(|line| !(line["op"] == "deliver" && line["client"] == "b" && line["id"] == "y"));
    lines[0]["retention"] = json!(expiry - 2.0);
    lines.iter_mut().find(|line| line["id"] == "y").unwrap()["bytes"] = json!(10_000);
    lines
}

#[test]
fn a_lost_attachment_is_excused_only_if_it_expired_before_its_reader_could_have_it() {
    // With the text beside it, at half the link's rate, it takes 21 s, and 6 s to start.
    assert!(report(lost_attachment(47.0)).passed);
    assert_breaks(Promise::Saved, lost_attachment(49.0));
    assert_breaks(Promise::Saved, lost_attachment(1000.0));
}

#[test]
fn only_time_in_which_the_reader_could_not_fetch_extends_that_excuse() {
    let passes = |planted: Vec<Value>| report([lost_attachment(60.0), planted].concat()).passed;
    let unreachable = |end| json!({"op": "unreachable", "mailboxes": ["m"], "start": 30.0, "end": end});
    assert!(passes(vec![unreachable(40.0)]) && !passes(vec![unreachable(32.0)]));

    let fault = json!({"op": "fault", "action": "pause", "nodes": ["n1"], "start": 30.0, "end": 40.0});
    let node = |relay| json!({"op": "node", "node": "n1", "host": "h1", "relay": relay});
    assert!(passes(vec![fault.clone(), node(true)]) && !passes(vec![fault, node(false)]));

    let mut lines = lost_attachment(60.0);
    let spell = lines.iter_mut().find(|line| line["op"] == "online").unwrap();
    let mut later = spell.clone();
    (spell["end"], later["start"]) = (json!(30.0), json!(40.0));
    lines.push(later);
    assert!(report(lines).passed);
}

/// Whether `b` may lose that attachment when `down` are paused from 30 s to 90 s. The relays read, send and are middles in turn.
fn excused_by_relays(relays: usize, down: &[&str], expiry: f64) -> bool {
    let duty = |n: usize| ["middle", "read", "send"][n % 3];
    let node = |n| json!({"op": "node", "node": format!("n{n}"), "host": format!("h{n}"), "relay": true, "duty": duty(n)});
    let fault = |node| json!({"op": "fault", "action": "pause", "nodes": [node], "start": 30.0, "end": 90.0});
    let mut lines = lost_attachment(expiry);
    lines.retain(|line| line["op"] != "path");
    lines.extend((1..=relays).map(node).chain(down.iter().map(fault)));
    let report = report(lines);
    assert_eq!(report.passed, report.promises[&Promise::Saved].violations == 0, "{report}");
    report.passed
}

#[test]
fn a_fault_on_relays_excuses_five_seconds_unless_it_leaves_the_reader_no_path() {
    // Without a fault, the attachment is due at 48 s.
    for (relays, down) in
        [(6, &["n1"][..]), (6, &["n3"]), (6, &["n2", "n5"]), (6, &["n1", "n3"]), (9, &["n3", "n6"])]
    {
        assert!(excused_by_relays(relays, down, 52.0), "{down:?}");
        assert!(!excused_by_relays(relays, down, 54.0), "{down:?}");
    }
    assert!(excused_by_relays(6, &["n3", "n6"], 90.0));
    assert!(excused_by_relays(6, &["n1", "n4"], 90.0));
}

#[test]
fn a_relays_slow_disk_or_wrong_clock_excuses_nothing() {
    for action in ["slow-disk", "clock"] {
        let mut lines = lost_attachment(49.0);
        lines.push(json!({"op": "node", "node": "n1", "host": "h1", "relay": true}));
        lines.push(json!({"op": "fault", "action": action, "nodes": ["n1"], "start": 30.0, "end": 90.0}));
        assert_breaks(Promise::Saved, lines);
    }
}

#[test]
fn a_reader_may_not_skip_stop_early_or_store_what_it_never_fetched() {
    assert_breaks(Promise::Ordered, sound_with(read("c", 2, &[], 100.0)));
    assert_breaks(Promise::Saved, sound_with(read("c", 0, &["x"], 3.0).into_iter().skip(1)));
    let mut lines = sound_with([]);
    lines.retain(|line| !(line["client"] == "b" && line["final"] == true));
    assert_breaks(Promise::Saved, lines);
}

#[test]
fn order_is_checked_in_a_mailbox_whose_mail_expires() {
    let mut lines = fresh_reading_after_expiry(99.5);
    lines.iter_mut().find(|line| line["op"] == "deliver" && line["id"] == "x").unwrap()["end"] = json!(22.0);
    assert_breaks(Promise::Ordered, lines);

    let mut lines = fresh_reading_after_expiry(99.5);
    lines.extend([send("y", 0.0, "acked")]);
    assert_breaks(Promise::Ordered, lines);
}

#[test]
fn a_resend_does_not_let_one_more_message_expire() {
    let mut lines = sound_with([]);
    lines[0]["retention"] = json!(60);
    let mut page = read("c", 0, &[], 100.0).remove(0);
    (page["expired"], page["next"]) = (json!(3), json!("c3"));
    lines.push(page);
    assert_breaks(Promise::Saved, lines);
}

#[test]
fn a_refused_resend_takes_no_mail_out_of_catch_up() {
    let catch_up = |resends: &[Value]| {
        let sends = [send("z", 1.0, "acked")].into_iter().chain(resends.iter().cloned());
        let mut lines = sound_with(sends.chain(read("b", 2, &["z"], 60.0)));
        lines[0]["retention"] = json!(10.0);
        report(lines).figures.classes["b"].waits["catch_up"].max
    };
    // A refusal stores nothing, so what came at 61 s was the first copy, and was waiting at 18 s.
    assert_eq!(catch_up(&[send("z", 45.0, "refused")]), catch_up(&[]));
}

fn show(id: &str, end: f64) -> Value {
    json!({"op": "show", "client": "b", "mailbox": "m", "id": id, "end": end})
}

#[test]
fn a_message_that_is_shown_twice_or_was_never_stored_is_caught() {
    assert_breaks(Promise::Once, sound_with([show("x", 19.0), show("x", 19.5)]));
    assert_breaks(Promise::Saved, sound_with([show("r", 50.0)]));
}

#[test]
fn mail_is_legible_once_each_message_is_whole_or_has_its_sketch() {
    let legible = |ids: &[&str]| {
        let mut lines = history(&[])[..3].to_vec();
        lines.push(
            json!({"op": "online", "client": "b", "start": 70.0, "end": 110.0, "up_bytes": 0, "down_bytes": 0}),
        );
        lines.extend([send("p", 1.0, "acked"), send("q", 2.0, "acked"), show("p", 71.0), show("q", 71.0)]);
        for (id, end) in ids.iter().zip([73.0, 74.0]) {
            lines.push(json!({"op": "legible", "client": "b", "mailbox": "m", "id": id, "end": end}));
        }
        lines.extend(read("b", 0, &["p", "q"], 79.0));
        report(lines).figures.classes["b"].waits["legible"].max
    };
    assert_eq!([legible(&[]), legible(&["p"]), legible(&["p", "q"])], [10.0, 10.0, 4.0]);
}

#[test]
fn the_newest_and_live_mail_are_timed_until_they_are_shown() {
    let backlog = Vec::from_iter((0..60).map(|number| format!("o{number}")));
    let mut lines = history(&[])[..3].to_vec();
    lines.push(
        json!({"op": "online", "client": "b", "start": 70.0, "end": 110.0, "up_bytes": 0, "down_bytes": 0}),
    );
    lines.extend(backlog.iter().zip(0..).map(|(id, start)| send(id, start.into(), "acked")));
    lines.extend(backlog[10..].iter().map(|id| show(id, 72.0)));
    lines.extend(backlog[1..10].iter().map(|id| show(id, 75.0)));
    lines.extend([send("live", 73.0, "acked"), show("live", 74.5), send("late", 85.0, "acked")]);
    lines.extend(read("b", 0, &Vec::from_iter(backlog.iter().map(String::as_str).chain(["live"])), 79.0));
    for (id, start) in [("reply", 71.0), ("after", 81.0)] {
        let mut reply = send(id, start, "acked");
        (reply["client"], reply["mailbox"]) = (json!("b"), json!("other"));
        lines.push(reply);
    }
    let waits = &report(lines).figures.classes["b"].waits;
    let figures = ["newest", "overview", "catch_up", "live_wait", "send_wait_while_catching_up"];
    assert_eq!(
        figures.map(|name| (waits[name].count, waits[name].max)),
        [(1, 2.0), (1, 10.0), (1, 10.0), (1, 1.0), (1, 0.5)]
    );
}

/// The follower `b` has caught up at 21 s. `z` is saved at `sent + 0.5`, and pushed to it a second after `pushed`.
fn with_push(sent: f64, pushed: f64, faults: &[Value]) -> Vec<Value> {
    let mut lines = history(&["x", "y", "z"]);
    lines.retain(|line| !(line["client"] == "b" && line["final"] == true));
    lines.extend([send("z", sent, "acked")].into_iter().chain(faults.iter().cloned()));
    let mut push = read("b", 2, &["z"], pushed);
    push[0]["push"] = json!(true);
    lines.extend(push.into_iter().chain(read("b", 3, &[], 100.0)));
    (lines[2]["steady"], lines[2]["down_kbit"]) = (json!(true), json!(4000));
    lines
}

#[test]
fn ordered_fails_if_a_follower_waits_over_five_seconds_beside_its_links_time() {
    // Eight round trips and the bytes add 2.3 s.
    let timely = report(with_push(22.0, 28.5, &[]));
    assert!(timely.passed, "{timely}");
    assert_eq!(timely.figures.classes["b"].waits["follower_wait"].max, 7.0);
    assert_breaks(Promise::Ordered, with_push(22.0, 29.0, &[]));
    // It was still catching up, and then the swarm was unreachable until 50 s.
    assert!(report(with_push(20.0, 35.0, &[])).passed);
    assert!(report(with_push(38.0, 56.0, &[])).passed);
    assert_breaks(Promise::Ordered, with_push(38.0, 57.0, &[]));
}

#[test]
fn only_faults_beyond_two_deaths_excuse_a_followers_wait() {
    let passes = |action: &str, nodes: &[&str]| {
        let fault = json!({"op": "fault", "action": action, "nodes": nodes, "start": 21.0, "end": 30.0});
        report(with_push(22.0, 33.0, &[fault])).passed
    };
    assert!(!passes("kill", &["n1", "n2"]) && !passes("clock", &["n1", "n2", "n3"]));
    assert!(passes("kill", &["n1", "n2", "n3"]) && passes("partition", &["n1"]));
}

#[test]
fn followers_are_judged_after_deaths_that_are_never_undone() {
    let fault = |action: &str, nodes: &[&str], start: f64, end: Option<f64>| json!({"op": "fault", "action": action, "nodes": nodes, "start": start, "end": end});
    let fire = fault("destroy", &["n5", "n6", "n7"], 21.0, None);
    // The takeover ends at 26 s, and the text is due 7.3 s later.
    assert!(report(with_push(22.0, 32.0, std::slice::from_ref(&fire))).passed);
    assert_breaks(Promise::Ordered, with_push(22.0, 33.0, std::slice::from_ref(&fire)));
    assert_breaks(Promise::Ordered, with_push(60.0, 67.0, std::slice::from_ref(&fire)));
    // Nor do the dead count against a later restart, and two of them excuse nothing.
    let restart = fault("restart", &["n8"], 59.0, Some(80.0));
    assert_breaks(Promise::Ordered, with_push(60.0, 67.0, &[fire, restart]));
    assert_breaks(Promise::Ordered, with_push(22.0, 29.0, &[fault("destroy", &["n5", "n6"], 21.0, None)]));
}

#[test]
fn ordered_fails_if_a_crowd_asks_again_and_again_and_hears_nothing() {
    let passes = |cause: &str, starts: &[f64], others: &[Value]| {
        let failed = |start: &f64| {
            json!({"op": "fetch", "client": "b", "mailbox": "m", "cursor": "c2", "next": "c2", "start": start,
                   "end": start + 1.0, "result": "failed", "cause": cause, "more": true})
        };
        let mut lines = sound_with(starts.iter().map(failed).chain(others.iter().cloned()));
        lines[2]["steady"] = json!(true);
        report(lines).passed
    };
    let (silence, long) = ("no answer in time", [52.0, 60.0, 85.0]);
    assert!(!passes(silence, &long, &[]));
    // It was told to wait, it did not wait long, its swarm was out of reach, and it had an answer in between.
    assert!(passes("a node is busy", &long, &[]) && passes(silence, &[52.0, 60.0, 80.0], &[]));
    assert!(passes(silence, &[42.0, 60.0, 85.0], &[]) && passes(silence, &long, &read("b", 2, &[], 70.0)));
}

#[test]
fn thin_workers_are_unlike_only_by_more_than_chance() {
    let unlike = |whole_count: usize| {
        let worker = |class: &str, number: usize, packets: u64| {
            let (client, thin_of) = (format!("{class}{number}"), (class == "thin").then_some("whole"));
            [
                json!({"op": "worker", "client": client, "class": class, "mailbox": client, "address": "127.1.0.1",
                       "rtt": 0.25, "up_kbit": 8, "down_kbit": 8, "thin_of": thin_of}),
                json!({"op": "online", "client": client, "start": 0.0, "end": 1.0, "up_bytes": 0, "down_bytes": 0,
                       "packets": [10, packets]}),
            ]
        };
        // One in ten has had a photo, and no whole worker has.
        let thin = (0..100).flat_map(|number| worker("thin", number, if number < 10 { 300 } else { 100 }));
        let whole = (0..whole_count).flat_map(|number| worker("whole", number, 100));
        report(sound_with(thin.chain(whole))).unlike
    };
    assert!(unlike(5).is_empty());
    assert_eq!(unlike(100)["thin"], "packets down: 120.0 against 100.0");
}

#[test]
fn many_notes_of_one_kind_hide_no_other() {
    let texts =
        (0..50).map(|machine| format!("machine {machine} was busy")).chain(["the stock was read".into()]);
    let printed = report(sound_with(texts.map(|text| json!({"op": "note", "text": text})))).to_string();
    assert!(printed.contains("note: and 30 more\nnote: the stock was read"), "{printed}");
}

#[test]
fn packets_are_counted_for_each_spell() {
    let spell = |start: f64, packets| json!({"op": "online", "client": "b", "start": start, "end": start + 1.0, "up_bytes": 0, "down_bytes": 0, "packets": packets});
    let reader = &report(sound_with([spell(0.0, [10, 40]), spell(0.2, [20, 50])])).figures.classes["b"];
    assert_eq!((reader.packets_up_per_spell, reader.packets_down_per_spell), (Some(15.0), Some(45.0)));
}
