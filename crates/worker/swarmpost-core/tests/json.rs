//! A device that is made and used through JSON alone, as a browser or another language would.

use rusqlite::Connection;
use serde_json::{Value, from_value, json, to_value};
use swarmpost_base::{Moment, Now, WallTime, system_random};
use swarmpost_core::{Core, Founding};
use swarmpost_engine::Engine;
use swarmpost_mail::{Error, Result};
use swarmpost_map::testing::TestNetwork;
use swarmpost_wire::mail::Page;

fn found(name: &str, phrase: &str) -> Result<Core> {
    let with = json!({ "invite": TestNetwork::new(4, 1, 5, 1).invite.to_string(), "phrase": phrase });
    let (founding, random) =
        (from_value::<Founding>(json!({ "name": name, "with": with })).unwrap(), &mut system_random());
    let store = founding.check(random)?.make_store(Connection::open_in_memory()?, WallTime(0), random)?;
    Ok(Core::new(Engine::new(store, system_random())?, random))
}

fn call(core: &mut Core, name: &str, with: Value) -> Result<Value> {
    let call = from_value(json!({ "name": name, "with": with })).unwrap();
    Ok(to_value(core.call(Now::new(Moment(0), WallTime(0)), true, call)?).unwrap())
}

/// A device that has had one note from itself.
fn with_a_note() -> Core {
    let mut core = found("Join", "").unwrap();
    let to = json!({ "Named": call(&mut core, "OwnAddress", json!({})).unwrap() });
    call(&mut core, "Accept", json!({ "to": to, "message": { "text": "note" }, "how": "original" })).unwrap();
    let delivered = core.write(WallTime(0), |tx| {
        let mailbox = tx.identity().mailbox();
        let items = vec![tx.outgoing().head_parcel(&mailbox, 1)?.unwrap().item];
        tx.incoming().take_page(&mailbox, &Page { items, end: true, ..Page::default() })
    });
    delivered.unwrap().unwrap();
    core
}

fn read(core: &mut Core, cursor: Value) -> Result<Value> {
    Ok(call(core, "ReadFeed", json!({ "topic": "Mail", "cursor": cursor, "limit": 9 }))?["news"].take())
}

#[test]
fn a_restored_device_has_the_same_address_and_bad_input_is_refused() {
    let mut first = found("Join", "").unwrap();
    let mut second = found("Restore", &first.engine.store().identity().phrase().unwrap()).unwrap();
    let [one, other] = [&mut first, &mut second].map(|core| call(core, "OwnAddress", json!({})).unwrap());
    assert_eq!(one, other);
    assert!(matches!(found("Restore", "too few words"), Err(Error::Input(_))));
    for (name, with) in [("Nothing", json!({})), ("SetLowData", json!({ "on": true, "off": true }))] {
        assert!(matches!(call(&mut first, name, with), Err(Error::BadCall(_))));
    }
}

#[test]
fn no_reader_takes_news_from_another() {
    let mut core = with_a_note();
    let news = read(&mut core, json!({ "Reader": "one" })).unwrap();
    assert_eq!(news[0][1]["Message"][0]["text"], "note");
    call(&mut core, "Advance", json!({ "reader": "one", "to": news[0][0] })).unwrap();
    assert_eq!(read(&mut core, json!({ "Reader": "one" })).unwrap(), json!([]));
    assert_eq!(read(&mut core, json!({ "Reader": "other" })).unwrap(), news);
}

#[test]
fn n1270_what_was_printed_is_not_new_while_nothing_can_be_committed() {
    let mut core = with_a_note();
    let mark = read(&mut core, json!("New")).unwrap()[0][1]["Message"][1].take();
    core.printed.push(from_value(mark).unwrap());
    let fail_commits = "PRAGMA foreign_keys = ON; CREATE TEMP TABLE empty (id PRIMARY KEY);
        CREATE TEMP TABLE broken (id REFERENCES empty DEFERRABLE INITIALLY DEFERRED);
        CREATE TEMP TRIGGER fail AFTER UPDATE ON messages BEGIN INSERT INTO broken VALUES (1); END";
    core.engine.store().database().connection().execute_batch(fail_commits).unwrap();
    let revision = core.revision();
    assert!(core.read(WallTime(0), |tx| tx.new_messages(9)).unwrap().is_empty());
    assert!(read(&mut core, json!("New")).is_err() && core.printed.len() == 1);
    assert_eq!(core.revision(), revision, "callers would ask again without end");
}

#[test]
fn the_pages_notes_have_one_limit_together_and_a_refused_one_costs_no_other() {
    let mut core = with_a_note();
    let mut set = |name| call(&mut core, "SetPageNote", json!({ "name": name, "text": "a".repeat(1 << 19) }));
    assert!(set("one").is_ok() && matches!(set("two"), Err(Error::BadCall(_))));
    let notes = call(&mut core, "GetPageNotes", json!({})).unwrap();
    assert_eq!(Vec::from_iter(notes.as_object().unwrap().keys()), ["one"]);
}
