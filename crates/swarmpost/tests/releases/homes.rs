//! Two workers whom the upgrade catches in the middle of everything. `make-homes` says what they had done.

use std::fs;

use swarmpost_base::WallTime;
use swarmpost_client::social::InputError;
use swarmpost_client::{Error, Home, Message, Result, Row, State, Store, StoreMode, Tx};
use swarmpost_map::NodeRole;
use swarmpost_wire::mail::{Item, ItemKind, Page};
use tempfile::TempDir;

use crate::{RELEASES, nodes::Nodes, unpack};

const HALF_SENT: Row = Row(7);
const QUEUED: Row = Row(8);

fn home(folder: &TempDir, name: &str) -> Home {
    Home::unlock(folder.path().join(name), None).unwrap()
}

fn write<T>(store: &Store, work: impl FnOnce(&Tx) -> Result<T>) -> T {
    store.write(WallTime(0), work).unwrap().0
}

/// All that Ann wrote and did not cancel.
fn written() -> Vec<Message> {
    let numbers = |last| (1..=last).map(|number: u32| format!("{number}\n")).collect::<String>();
    let file = |text: &str, name, last| Message { text: text.into(), ..Message::file(name, numbers(last)) };
    vec![
        Message::text("printed"),
        file("held", "small.txt", 2500),
        Message::text("not printed"),
        Message::text("waiting").with_label("waiting"),
        file("waiting file", "small.txt", 2500),
        Message::text(numbers(2500)),
        file("half sent", "large.txt", 25_000).with_label("half"),
        Message::text("queued"),
    ]
}

/// Empties Ann's outbox into the lanes that the old swarm left, and returns how many parts that took.
fn send(ann: &Store, heads: &mut Vec<Item>, parts: &mut Vec<Item>) -> usize {
    write(ann, |tx| {
        let (outgoing, mailbox) = (tx.outgoing(), tx.outgoing().mailboxes()?[0]);
        outgoing.questions(&mailbox)?.iter().try_for_each(|question| outgoing.take_answer(question, None))?;
        let uploads = outgoing.unsaved_parts(&mailbox, 99)?;
        let mut send_heads = || {
            for place in outgoing.ready_heads(&mailbox, 99)? {
                let parcel = outgoing.head_parcel(&mailbox, place)?.unwrap();
                outgoing.mark_saved(&parcel)?;
                heads.push(parcel.item);
            }
            Ok::<_, Error>(())
        };
        // The text overtakes the file.
        send_heads()?;
        for upload in &uploads {
            let parcel = outgoing.part_parcel(upload.place, upload.index)?.unwrap();
            outgoing.mark_saved(&parcel)?;
            parts.push(parcel.item);
        }
        send_heads().map(|()| uploads.len())
    })
}

/// Gives Bob what lies past his cursor, and every part that he asks for. As in a swarm, a part's first copy stands.
fn receive(bob: &Store, heads: &[Item], parts: &[Item]) {
    write(bob, |tx| {
        let mailbox = tx.identity().mailbox();
        let after = tx.incoming().mailbox(&mailbox)?.unwrap().cursor.number;
        let page = Page { after, items: heads[after as usize..].to_vec(), end: true, ..Page::default() };
        tx.incoming().take_page(&mailbox, &page)?.unwrap();
        tx.set_low_data(false)?;
        while let Some(missing) = tx.downloading().oldest()? {
            for (index, _) in missing.parts {
                let part =
                    parts.iter().find(|part| (part.id, part.kind) == (missing.id, ItemKind::Part { index }));
                tx.downloading().store_part(missing.row, index, part.map(|part| &part.body[..]), false)?;
            }
        }
        Ok(())
    });
}

fn assert_that_bob_gets_everything(folder: &TempDir) {
    let [ann, bob] = ["ann", "bob"].map(|name| home(folder, name).store(StoreMode::Shared).unwrap());
    let mut nodes = Nodes::open(&folder.path().join("network"), NodeRole::Storage);
    let member = nodes.all()[0];
    let mut heads = nodes.fetch(member, bob.identity());
    let unsent = write(&ann, |tx| tx.outbox(99)).into_iter().map(|entry| entry.id);
    let ids = Vec::from_iter(heads.iter().map(|head| head.id).chain(unsent));
    let mut parts = nodes.parts(member, bob.identity(), &ids);
    let parts_sent = send(&ann, &mut heads, &mut parts);
    assert!(
        (1..5).contains(&parts_sent),
        "{parts_sent} of the file's five parts were sent after the upgrade"
    );
    receive(&bob, &heads, &parts);
    write(&bob, |tx| {
        let history = tx.history(&tx.resolve("Ann")?, None, 99)?;
        assert!(history.iter().map(|entry| tx.content(entry.row).unwrap()).eq(written()));
        assert_eq!((tx.new_messages(99)?.len(), tx.summary()?.unreadable), (written().len() - 1, 0));
        tx.check_integrity()
    });
}

#[test]
fn queued_half_sent_held_and_waiting_mail_all_arrives_once_after_the_upgrade() {
    for release in &RELEASES[1..] {
        assert_that_bob_gets_everything(&unpack(&format!("{release}-homes")));
    }
}

#[test]
fn states_cursors_and_ids_carry_over() {
    let folder = unpack("0.1.0-homes");
    let [ann, bob] = ["ann", "bob"].map(|name| home(&folder, name).store(StoreMode::Shared).unwrap());
    write(&ann, |tx| {
        let to = tx.resolve("Bob")?;
        assert_eq!(tx.outbox_rows()?, [HALF_SENT, QUEUED]);
        // That release did not record whether a cancelled message had left.
        assert_eq!([tx.entry(Row(1))?.state, tx.entry(Row(9))?.state], [State::Saved, State::Abandoned]);
        assert_eq!(tx.post(&to, written().remove(6), Some("half"))?, HALF_SENT);
        let changed = tx.post(&to, Message::text("changed"), Some("waiting"));
        assert!(matches!(changed, Err(Error::Input(InputError::IdReused(Row(4))))));
        assert_eq!(tx.entry(tx.post(&to, Message::text("next"), None)?)?.stamp.sequence, 10);
        tx.check_integrity()
    });
    write(&bob, |tx| {
        assert_eq!(tx.incoming().mailbox(&tx.identity().mailbox())?.unwrap().cursor.number, 3);
        assert!(matches!(tx.entry(Row(2))?.state, State::Held { .. }));
        let rows = |entries: Vec<swarmpost_client::Entry>| {
            entries.iter().map(|entry| entry.row.0).collect::<Vec<_>>()
        };
        assert_eq!((rows(tx.new_messages(9)?), rows(tx.delivered_after(0, 9)?)), (vec![3], vec![1, 3]));
        assert_eq!(tx.conversations()?[0].unread, 3);
        Ok(())
    });
    assert_eq!(
        ann.database().connection().pragma_query_value(None, "auto_vacuum", |found| found.get(0)),
        Ok(1)
    );
}

#[test]
fn a_store_that_was_damaged_before_the_upgrade_is_noticed_and_repaired() {
    let id =
        write(&home(&unpack("0.1.0-homes"), "ann").store(StoreMode::Shared).unwrap(), |tx| tx.entry(QUEUED))
            .id;
    let folder = unpack("0.1.0-homes");
    let (ann, file) = (home(&folder, "ann"), folder.path().join("ann/mail.db"));
    let mut bytes = fs::read(&file).unwrap();
    let places: Vec<_> = (0..bytes.len()).filter(|&at| bytes[at..].starts_with(&id.0)).collect();
    places.into_iter().for_each(|at| bytes[at] ^= 1);
    fs::write(&file, bytes).unwrap();

    assert!(matches!(ann.check(), Err(Error::Damaged(_))));
    let salvage = ann.rebuild(None).unwrap();
    assert_eq!((salvage.unreadable, salvage.lost_messages, salvage.unsent), (vec![QUEUED], Some(0), 2));
    assert_that_bob_gets_everything(&folder);
}
