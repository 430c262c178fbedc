mod ahead;
mod blocks;
mod costs;
mod deleting;
mod deliveries;
mod display;
mod every_way;
mod evidence;
mod held;
mod histories;
mod keeping;
mod labels;
mod late_news;
mod layers;
mod listing;
mod lost;
mod many_revisions;
mod packing;
mod quotes;
mod receipts;
mod relations;
mod revisions;
mod room;
mod search;
mod sent;
mod sketches;
mod social;
mod stand_ins;
mod timers;
mod urgent;

use std::cell::{Cell, RefCell};

use bytes::Bytes;
use rand::SeedableRng;
use swarmpost_base::{MailboxId, MessageId, Random, WallTime};
use swarmpost_envelope::{Destination, Identity, Message, Stamp};
use swarmpost_map::testing::TestNetwork;
use swarmpost_wire::mail::{Found, Item, ItemKind, Page, Refusal};

use crate::social::InputError;
use crate::*;

struct Device {
    store: Store,
    events: RefCell<Vec<Event>>,
    wall: Cell<WallTime>,
}

impl Device {
    fn new() -> Self {
        Self::of(Identity::from_seed([1; 32]))
    }

    fn of(identity: Identity) -> Self {
        let invite = TestNetwork::new(4, 1, 5, 1).invite;
        let store = Store::in_memory(identity, &invite, &mut Random::seed_from_u64(1));
        Self { store: store.unwrap(), events: RefCell::default(), wall: Cell::default() }
    }

    fn with<T>(&self, work: impl FnOnce(&Tx) -> Result<T>) -> T {
        let (value, changes) = self.store.write(self.wall.get(), work).unwrap();
        self.events.borrow_mut().extend(changes.events);
        value
    }

    fn mailbox(&self) -> MailboxId {
        self.store.identity().mailbox()
    }

    /// The items of a peer's `sequence`th message to this device.
    fn letter(&self, sequence: u8, message: &Message) -> Vec<Item> {
        let to = Destination::Person(self.store.identity().address());
        let stamp = Stamp {
            device: 1,
            sequence: sequence.into(),
            written_at: WallTime(0),
            has_checked_address: false,
        };
        swarmpost_envelope::seal(&peer(), &to, MessageId([sequence; 16]), stamp, message).unwrap()
    }

    fn text(&self, sequence: u8) -> Item {
        self.letter(sequence, &Message::text(sequence.to_string())).remove(0)
    }

    fn page(&self, tx: &Tx, after: u64, expired: u64, items: &[Item]) -> Result<bool> {
        let items = items.to_vec();
        let page = Page { after, expired, items, end: true, expires_in_seconds: 60, ..Page::default() };
        Ok(tx.incoming().take_page(&self.mailbox(), &page)?.is_some())
    }

    fn receive(&self, after: u64, items: &[Item]) -> bool {
        self.with(|tx| self.page(tx, after, 0, items))
    }

    fn shown(&self) -> Vec<String> {
        self.with(|tx| tx.new_messages(100)).into_iter().map(|entry| entry.message.text).collect()
    }

    fn cursor(&self) -> u64 {
        self.with(|tx| tx.incoming().mailbox(&self.mailbox())).unwrap().cursor.number
    }

    fn droppable(&self, gone: u64) -> u64 {
        self.with(|tx| tx.incoming().drop_point(&self.mailbox(), gone)).through
    }

    fn wanted(&self) -> Option<Row> {
        self.with(|tx| tx.downloading().oldest()).map(|missing| missing.row)
    }

    fn refusal<T>(&self, work: impl FnOnce(&Tx) -> Result<T>) -> Error {
        self.store.write(WallTime(0), work).map(drop).unwrap_err()
    }

    fn state(&self, row: Row) -> State {
        self.with(|tx| tx.entry(row)).state
    }

    fn queue(&self, message: Message) -> Row {
        self.with(|tx| tx.queue(&Draft::to(peer().address(), message)))
    }

    fn ready(&self) -> Vec<Parcel> {
        self.with(|tx| {
            let heads = tx.outgoing().ready_heads(&peer().mailbox(), 100)?.into_iter();
            heads
                .filter_map(|place| tx.outgoing().head_parcel(&peer().mailbox(), place).transpose())
                .collect()
        })
    }

    fn attempt(&self, verdict: Verdict) {
        let parcels = self.ready();
        self.with(|tx| {
            tx.outgoing().open_attempt(&parcels)?;
            tx.outgoing().close_attempt(&parcels, verdict)?;
            tx.outgoing().mark_refused(&peer().mailbox(), &parcels, &Refusal::NoQuorum)
        });
    }
}

fn peer() -> Identity {
    Identity::from_seed([2; 32])
}

fn photo() -> Message {
    Message { text: "photo".into(), ..Message::file("photo.jpg", swarmpost_base::testing::noise(7, 70_000)) }
}

#[test]
fn a_page_that_fails_to_commit_moves_neither_messages_nor_cursor() {
    let device = Device::new();
    let failed = device.store.write(WallTime(0), |tx| {
        device.page(tx, 0, 0, &[device.text(1)])?;
        Err::<(), _>(Error::NoMessage)
    });
    assert!(failed.is_err());
    assert_eq!((device.cursor(), device.shown().len()), (0, 0));
    assert!(device.receive(0, &[device.text(1)]));
    assert_eq!((device.cursor(), device.shown()), (1, vec!["1".into()]));
}

#[test]
fn overlapping_pages_from_two_processes_deliver_each_message_once() {
    let device = Device::new();
    let [one, two, three] = [1, 2, 3].map(|sequence| device.text(sequence));
    assert!(device.receive(0, &[one.clone(), two.clone()]));
    assert!(device.receive(0, std::slice::from_ref(&one)));
    assert_eq!(device.cursor(), 2);
    assert!(device.receive(1, &[two, three]));
    assert_eq!(device.shown(), ["1", "2", "3"]);
}

#[test]
fn a_page_beyond_the_cursor_is_not_stored() {
    let device = Device::new();
    assert!(!device.receive(1, &[device.text(2)]));
    assert_eq!((device.cursor(), device.shown().len()), (0, 0));
}

#[test]
fn an_id_that_the_swarm_stores_again_is_not_delivered_again_even_after_deletion() {
    let device = Device::new();
    device.receive(0, &[device.text(1)]);
    device.with(|tx| tx.delete(Row(1)));
    device.receive(1, &[device.text(1), device.text(2)]);
    assert_eq!((device.cursor(), device.shown()), (3, vec!["2".into()]));
}

#[test]
fn under_one_label_other_content_is_delivered_and_the_same_only_once() {
    let device = Device::new();
    let to = Destination::Person(device.store.identity().address());
    let head = |message: Message, id: Option<MessageId>| {
        let labelled = Device::new().with(|tx| tx.labelled_id(&device.mailbox().0, "x", &message));
        let sealed = swarmpost_envelope::seal(
            &peer(),
            &to,
            id.unwrap_or(labelled),
            Stamp::default(),
            &message.with_label("x"),
        );
        sealed.unwrap().pop().unwrap()
    };
    let unrelated = head(Message::text("under an ID of its own"), Some(MessageId([3; 16])));
    device.receive(0, &[head(photo(), None), head(Message::text("other"), None), unrelated]);
    assert_eq!(device.shown(), ["other", "under an ID of its own"]);
    assert_eq!(device.state(Row(1)), State::Downloading);

    // Another packing, or another release, gives the same message another ID.
    let again = [photo(), Message::text("other")].map(|message| {
        let mut id = Device::new().with(|tx| tx.labelled_id(&device.mailbox().0, "x", &message));
        id.0[8..].fill(message.text.len() as u8 + u8::from(message.file_name.is_some()));
        head(message, Some(id))
    });
    device.with(|tx| tx.delete(Row(2)));
    device.receive(3, &again);
    assert_eq!(
        (device.cursor(), device.with(|tx| tx.rows_of(&peer().address().0))),
        (5, vec![Row(1), Row(3)])
    );
}

#[test]
fn rubbish_is_counted_and_passed_over_without_claiming_its_id() {
    let device = Device::new();
    let rubbish = Item { body: Bytes::from(vec![0x11; 256]), ..device.text(1) };
    let stray_part = Item { kind: ItemKind::Part { index: 0 }, ..device.text(1) };
    device.receive(0, &[rubbish, stray_part, device.text(1)]);
    assert_eq!((device.cursor(), device.shown()), (3, vec!["1".into()]));
    assert_eq!(device.with(|tx| tx.summary()).unreadable, 2);
}

#[test]
fn what_a_message_calls_for_is_undone_if_it_fails_and_the_page_still_commits() {
    let device = Device::new();
    device.with(|tx| {
        let outcome = tx.unless_rejected(|| tx.set_low_data(true).and(Err::<(), _>(Error::OutboxFull)))?;
        assert_eq!(outcome, None);
        device.page(tx, 0, 0, &[device.text(1)])
    });
    assert_eq!((device.cursor(), device.with(|tx| tx.low_data())), (1, false));
}

#[test]
fn expired_mail_is_counted_exactly_once() {
    let device = Device::new();
    for _ in 0..2 {
        device.with(|tx| device.page(tx, 0, 5, &[device.text(6)]));
    }
    assert_eq!((device.cursor(), device.with(|tx| tx.summary()).expired), (6, 5));
}

#[test]
fn a_gap_in_a_senders_sequence_is_noticed_until_it_is_filled() {
    let device = Device::new();
    device.receive(0, &[device.text(1), device.text(4)]);
    assert!(device.events.borrow().contains(&Event::Gap { from: peer().address(), missing: 2 }));
    device.receive(2, &[device.text(2)]);
    assert_eq!(device.with(|tx| tx.missing_from(&peer().address())), 1);
}

#[test]
fn an_attachment_is_delivered_with_its_last_part_and_holds_up_no_text() {
    let device = Device::new();
    let mut parts = device.letter(1, &photo());
    device.receive(0, &[parts.pop().unwrap(), device.text(2)]);
    assert_eq!((device.shown(), device.state(Row(1))), (vec!["2".into()], State::Downloading));
    assert_eq!(device.droppable(0), 0);
    for index in [2, 0, 0, 1] {
        device.with(|tx| {
            tx.downloading().store_part(Row(1), index, Some(&parts[usize::from(index)].body), false)
        });
    }
    assert_eq!(device.shown(), ["photo", "2"]);
    assert_eq!(device.with(|tx| tx.content(Row(1))), photo());
    assert_eq!(device.droppable(0), 2);
}

#[test]
fn an_attachment_with_a_missing_or_wrong_part_is_lost_and_never_shown() {
    for body in [None, Some(&[0; 32 * 1024][..])] {
        let device = Device::new();
        device.receive(0, &[device.letter(1, &photo()).pop().unwrap()]);
        device.with(|tx| tx.downloading().store_part(Row(1), 0, body, false));
        assert_eq!((device.state(Row(1)), device.shown().len()), (State::Lost, 0));
        assert!(device.with(|tx| tx.downloading().is_done()));
    }
}

#[test]
fn a_lost_attachment_is_fetched_if_its_sender_stores_it_again() {
    let device = Device::new();
    let head = [device.letter(1, &photo()).pop().unwrap()];
    device.receive(0, &head);
    device.with(|tx| tx.downloading().store_part(Row(1), 0, None, false));
    device.receive(1, &head);
    assert_eq!(device.wanted(), Some(Row(1)));
}

#[test]
fn a_resumed_part_that_fails_its_check_is_fetched_again_whole() {
    let device = Device::new();
    device.receive(0, &[device.letter(1, &photo()).pop().unwrap()]);
    device.with(|tx| tx.downloading().store_partial(Row(1), 0, &[0; 100]));
    assert_eq!(device.with(|tx| tx.downloading().partial(Row(1), 0)).len(), 100);
    device.with(|tx| tx.downloading().store_part(Row(1), 0, Some(&[0; 32 * 1024]), true));
    assert_eq!(
        (device.state(Row(1)), device.with(|tx| tx.downloading().partial(Row(1), 0))),
        (State::Downloading, vec![])
    );
}

#[test]
fn low_data_mode_holds_an_attachment_until_it_is_asked_for() {
    let device = Device::new();
    device.with(|tx| tx.set_low_data(true));
    device.receive(0, &[device.letter(1, &photo()).pop().unwrap()]);
    assert_eq!(device.state(Row(1)), State::Held { expires_at: WallTime(60_000) });
    assert!(device.with(|tx| tx.downloading().is_done()));
    device.with(|tx| tx.request_attachment(Row(1)));
    assert_eq!(device.wanted(), Some(Row(1)));
}

#[test]
fn queueing_an_id_again_changes_nothing_and_is_refused_if_the_message_differs() {
    let renamed = Message { file_name: Some("other.jpg".into()), ..photo() };
    let other_data = Message { data: swarmpost_base::testing::noise(8, 70_000).into(), ..photo() };
    for (first, second) in
        [(Message::text("first"), Message::text("second")), (photo(), renamed), (photo(), other_data)]
    {
        let (device, to) = (Device::new(), peer().address().0);
        let row = device.with(|tx| tx.post(&to, first.clone(), Some("x")));
        let before = device.with(|tx| tx.outbox(9));
        assert_eq!(device.with(|tx| tx.post(&to, first, Some("x"))), row);
        let refusal = device.refusal(|tx| tx.post(&to, second, Some("x")));
        assert!(matches!(refusal, Error::Input(InputError::IdReused(used)) if used == row));
        assert_eq!(device.with(|tx| tx.outbox(9)), before);
    }
}

#[test]
fn a_cancelled_message_comes_back_only_if_it_is_queued_again_unchanged() {
    let device = Device::new();
    let draft = |text| Draft::to(peer().address(), Message::text(text)).with_id(MessageId([9; 16]));
    let row = device.with(|tx| tx.queue(&draft("secret")));
    device.with(|tx| tx.cancel(row));
    device.refusal(|tx| tx.queue(&draft("corrected")));
    assert_eq!(device.state(row), State::Cancelled);
    assert_eq!(device.state(device.with(|tx| tx.queue(&draft("secret")))), State::Unknown);
}

#[test]
fn two_devices_never_give_different_parts_one_id_and_one_device_keeps_its_first() {
    let id =
        |device: &Device, message| device.with(|tx| tx.labelled_id(&peer().address().0, "report", &message));
    let (lost, other) =
        (Device::new(), || Message::file("photo.jpg", swarmpost_base::testing::noise(8, 70_000)));
    let first = id(&lost, photo());
    lost.with(|tx| tx.queue(&Draft::to(peer().address(), photo()).with_id(first)));
    assert_eq!([id(&lost, other()), id(&lost, Message::text("a")), id(&Device::new(), photo())], [first; 3]);
    assert_ne!(id(&Device::new(), other()), first);
}

#[test]
fn a_message_that_was_once_unknown_is_never_refused() {
    let device = Device::new();
    let row = device.queue(Message::text("a"));
    device.attempt(Verdict::NotStored);
    assert_eq!(device.state(row), State::Refused(Refusal::NoQuorum));
    device.attempt(Verdict::Unknown);
    device.attempt(Verdict::NotStored);
    assert_eq!(device.state(row), State::Unknown);
}

#[test]
fn an_attempt_left_open_by_a_crash_makes_a_later_refusal_unknown() {
    let device = Device::new();
    let row = device.queue(Message::text("a"));
    let parcels = device.ready();
    device.with(|tx| tx.outgoing().open_attempt(&parcels));
    device.attempt(Verdict::NotStored);
    assert_eq!(device.state(row), State::Sending);
    device.with(|tx| tx.outgoing().abandon_attempts());
    device.attempt(Verdict::NotStored);
    assert_eq!(device.state(row), State::Unknown);
}

#[test]
fn a_saved_message_that_is_resent_is_never_refused() {
    let device = Device::new();
    let row = device.queue(Message::text("a"));
    let parcels = device.ready();
    device.with(|tx| tx.outgoing().mark_saved(&parcels[0]).and_then(|()| tx.resend(row)));
    device.attempt(Verdict::NotStored);
    assert_eq!(*device.with(|tx| tx.entry(row)).latest_state(), State::Unknown);
}

#[test]
fn text_overtakes_an_attachment_but_an_attachment_overtakes_nothing() {
    let device = Device::new();
    let rows =
        [photo(), Message::text("a"), photo(), Message::text("b")].map(|message| device.queue(message));
    let save_parts = |place| {
        device.with(|tx| {
            (0..3).try_for_each(|index| {
                tx.outgoing().mark_saved(&tx.outgoing().part_parcel(place, index)?.unwrap())
            })
        })
    };
    let ready = || device.ready().iter().map(|parcel| parcel.row).collect::<Vec<_>>();
    save_parts(3);
    assert_eq!(ready(), [rows[1], rows[3]]);
    save_parts(1);
    assert_eq!(ready(), rows);
}

#[test]
fn a_head_damaged_on_the_device_fails_alone_and_is_never_sent() {
    let device = Device::new();
    let [first, second] = ["a", "b"].map(|text| device.queue(Message::text(text)));
    device.with(|tx| {
        Ok(tx.db.execute("UPDATE outbox SET sealed = substr(sealed, 2) WHERE row = ?", [first.0])?)
    });
    assert_eq!(device.ready().iter().map(|parcel| parcel.row).collect::<Vec<_>>(), [second]);
    assert_eq!(device.state(first), State::Failed);
}
