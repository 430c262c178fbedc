//! Letters that are hidden, or are about another.

use swarmpost_envelope::{HEAD_CONTENT_BYTES_MAX, Packed, Postscript, Timer, seal_letter};
use swarmpost_store::Preparation;

use super::*;

const DAY: u64 = 86_400_000;

fn first() -> Option<MessageRef> {
    Some(MessageRef { author: peer().address(), id: MessageId([1; 16]) })
}

fn receipt() -> Message {
    Message { kind: Kind::Receipt, about: first(), ..Message::text("seen") }
}

fn with_contact() -> Device {
    let device = Device::new();
    device.with(|tx| tx.add_contact("Peer", &peer().address()));
    device
}

impl Device {
    fn timed(&self, number: u8, message: &Message) -> Item {
        let (to, id) = (Destination::Person(self.store.identity().address()), MessageId([number; 16]));
        let (content, _) = Packed::new(message).unwrap().seal_parts(&peer(), &to.mailbox().0, id);
        let postscript =
            Postscript { timer: Some(Timer { set_at: 1, seconds: 60 }), ..Postscript::default() };
        seal_letter(&peer(), &to, postscript, id, Stamp::default(), &content).unwrap()
    }

    fn stored_count(&self) -> u64 {
        self.with(|tx| Ok(tx.db.messages().count()?))
    }

    fn kinds_about_first(&self) -> Vec<Kind> {
        let row = self.with(|tx| tx.row_of(&peer().address().0, first().unwrap())).unwrap();
        self.with(|tx| tx.letters_about(row)).iter().map(|it| it.message.kind).collect()
    }
}

#[test]
fn a_hidden_letter_finds_its_subject_in_either_order_and_goes_with_it() {
    for is_first in [false, true] {
        let device = with_contact();
        let mut items = [device.text(1), device.letter(2, &receipt()).remove(0)];
        items.rotate_left(is_first.into());
        device.receive(0, &items);
        assert_eq!(device.kinds_about_first(), [Kind::Receipt]);
        assert_eq!([device.thread_texts(), device.shown()], [["1"]; 2]);
        let listed = device.with(|tx| tx.conversations()).remove(0);
        assert_eq!((listed.unread, listed.last.unwrap().text), (1, "1".into()));
        assert!(device.with(|tx| tx.search("seen", None, 9)).hits.is_empty());

        device.with(|tx| tx.delete(tx.rows_of(&peer().address().0)?[0]));
        assert_eq!(device.stored_count(), 0);
        device.receive(2, &device.letter(3, &receipt()));
        assert_eq!((device.stored_count(), device.cursor()), (0, 3));
    }
}

#[test]
fn a_stranger_cannot_leave_letters_that_nobody_sees() {
    let device = Device::new();
    let aimless = Message { about: None, ..receipt() };
    device.receive(0, &[device.letter(2, &receipt()), device.letter(3, &aimless)].concat());
    assert_eq!((device.stored_count(), device.with(|tx| tx.conversations()).len()), (0, 0));
}

#[test]
fn a_hidden_letter_lasts_as_long_as_its_subject_or_else_by_its_own_timer() {
    for (has_subject, left) in [(true, 2), (false, 0)] {
        let device = with_contact();
        let items = [device.timed(2, &receipt()), device.timed(1, &Message::text("unread"))];
        device.receive(0, &items[..1 + usize::from(has_subject)]);
        for (days, left) in [(1, left), (2, 0)] {
            device.wall.set(WallTime(days * DAY));
            device.with(|tx| tx.erase_expired());
            assert_eq!(device.stored_count(), left);
            device.thread().iter().for_each(|it| device.with(|tx| tx.mark_one_read(it.row)));
        }
    }
}

#[test]
fn a_sent_letter_keeps_its_kind_and_subject_through_packing_sealing_and_a_backup() {
    let (device, key) = (with_contact(), peer().address().0);
    device.receive(0, &[device.text(1)]);
    let reply = Message { about: first(), ..Message::text("x".repeat(HEAD_CONTENT_BYTES_MAX - 64)) };
    device.with(|tx| {
        let id = tx.keep_unqueued(&key, &reply, Preparation::Original)?;
        tx.queue_prepared(&tx.unqueued()?[0], Packed::with_compression(&tx.unqueued_message(id)?, false)?)?;
        tx.post(&key, Message { urgent: true, ..receipt() }, None)
    });
    let keys = swarmpost_envelope::MailboxKeys::Person(peer().keys().clone());
    for (parcel, message) in device.ready().iter().zip([reply, receipt()]) {
        assert!(swarmpost_envelope::open(&keys, &parcel.item).unwrap().content.is(&message));
        device.with(|tx| tx.outgoing().mark_saved(parcel));
    }
    let restored = Device::new();
    restored.take_backup_of(&device);
    assert_eq!(
        (restored.kinds_about_first(), restored.thread().len()),
        (vec![Kind::Message, Kind::Receipt], 2)
    );
}

#[test]
fn a_label_stands_for_one_subject() {
    let (device, key) = (with_contact(), peer().address().0);
    let row = device.with(|tx| tx.post(&key, Message::text("yes"), Some("x")));
    let other =
        || device.refusal(|tx| tx.post(&key, Message { about: first(), ..Message::text("yes") }, Some("x")));
    assert!(matches!(other(), Error::Input(InputError::IdReused(_))));
    device.with(|tx| tx.delete(row));
    assert!(matches!(other(), Error::Input(InputError::IdReused(_))));
}

#[test]
fn a_hidden_letter_has_no_parts() {
    assert!(Packed::new(&Message { kind: Kind::Receipt, ..photo() }).is_err());
}
