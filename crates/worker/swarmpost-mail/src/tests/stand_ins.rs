//! What a backup brings of mail that its mailbox may still hold.

use super::*;
use crate::social::testing::{backup_of, take_backup};

fn report() -> Message {
    let text = data_encoding::BASE64.encode(&swarmpost_base::testing::noise(1, 15_000));
    Message { text, ..Message::file("map.bin", swarmpost_base::testing::noise(2, 70_000)) }
}

/// A device in use, with the backup of one that has fetched the peer's second message and deleted its file. And its head.
fn after_file_was_deleted(message: &Message) -> (Device, Item) {
    let [laptop, phone] = [(); 2].map(|()| Device::new());
    let mut parts = laptop.letter(2, message);
    let head = parts.pop().unwrap();
    laptop.receive(0, &[laptop.text(1), head.clone()]);
    laptop.download(Row(2), &parts);
    laptop.with(|tx| tx.mark_shown(Row(2)).and_then(|_| tx.delete_file(Row(2))));
    phone.receive(0, &[phone.text(1)]);
    phone.take_backup_of(&laptop);
    (phone, head)
}

/// A new device, with the backup of one that has fetched a message and its file ahead of a backlog. And its head.
fn after_it_came_early(message: &Message) -> (Device, Item) {
    let [old, new] = [(); 2].map(|()| Device::new());
    let mut parts = old.letter(2, message);
    let head = parts.pop().unwrap();
    old.keep(1, vec![head.clone()]);
    let row = old.thread()[0].row;
    old.with(|tx| tx.request_attachment(row));
    old.download(row, &parts);
    new.take_backup_of(&old);
    (new, head)
}

impl Device {
    pub(super) fn take_backup_of(&self, other: &Self) {
        let file = other.with(backup_of);
        self.with(|tx| take_backup(tx, &file));
    }

    fn last_entry(&self) -> Entry {
        self.thread().into_iter().find(|entry| entry.id == MessageId([2; 16])).expect("the message is gone")
    }

    fn handed_on(&self) -> Vec<String> {
        self.with(|tx| tx.delivered_after(0, 9)).into_iter().map(|entry| entry.message.text).collect()
    }
}

#[test]
fn a_long_text_stays_when_only_its_head_comes() {
    let (phone, head) = after_file_was_deleted(&report());
    phone.with(|tx| tx.set_low_data(true));
    phone.receive(1, &[head]);
    let entry = phone.last_entry();
    assert!(matches!(entry.state, State::Held { .. }));
    assert!(phone.with(|tx| tx.line(entry)).text == report().text);
}

#[test]
fn a_file_stays_when_only_its_head_comes() {
    let (new, head) = after_it_came_early(&photo());
    new.with(|tx| tx.set_low_data(true));
    new.receive(0, &[new.text(1), head]);
    assert_eq!(new.shown(), ["1", "photo"]);
    assert_eq!((new.with(|tx| tx.content(new_row(tx)?)), new.droppable(0)), (photo(), 2));
}

fn new_row(tx: &Tx) -> Result<Row> {
    tx.find(&peer().address().0, MessageId([2; 16]), false)?.ok_or(Error::NoMessage)
}

#[test]
fn one_that_is_deleted_stays_away_and_does_not_count_as_missing() {
    let (phone, head) = after_file_was_deleted(&photo());
    phone.with(|tx| tx.delete(new_row(tx)?));
    phone.receive(1, &[head, phone.text(3)]);
    assert_eq!(phone.thread_texts(), ["1", "3"]);
    assert_eq!(phone.with(|tx| tx.missing_from(&peer().address())), 0);
}

#[test]
fn one_whose_file_is_deleted_keeps_its_text_and_gets_no_file() {
    for message in [photo(), photo().with_label("day")] {
        let (new, head) = after_it_came_early(&message);
        new.with(|tx| tx.delete_file(new_row(tx)?));
        new.receive(0, &[new.text(1), head]);
        assert!(new.last_entry().file_deleted);
        assert_eq!(new.handed_on(), ["1", "photo"]);
        assert_eq!(new.shown().len(), 2);
    }
}

#[test]
fn so_does_one_whose_file_was_deleted_before_the_backup() {
    let ((old, head), new) = (after_it_came_early(&photo()), Device::new());
    old.with(|tx| tx.delete_file(new_row(tx)?));
    new.take_backup_of(&old);
    new.receive(0, &[new.text(1), head]);
    assert_eq!((new.last_entry().message.text, new.handed_on().len()), ("photo".into(), 2));
}

#[test]
fn programs_get_one_that_its_mailbox_no_longer_holds() {
    let (phone, _) = after_file_was_deleted(&photo());
    assert_eq!(phone.handed_on(), ["1"]);
    for _ in 0..2 {
        phone.with(|tx| phone.page(tx, 1, 1, &[]));
        assert_eq!((phone.handed_on(), phone.shown()), (vec!["1".into(), "photo".into()], vec!["1".into()]));
    }

    let (new, head) = after_it_came_early(&photo());
    new.with(|tx| new.page(tx, 0, 2, &[]));
    // Its sender stores it again.
    new.receive(2, &[head]);
    assert_eq!([new.handed_on(), new.shown()], [["photo"]; 2]);
}

#[test]
fn a_long_text_that_comes_alone_is_shown_though_its_lost_file_was_deleted() {
    for (message, expected) in [(report(), 2), (photo(), 1)] {
        let device = Device::new();
        device.receive(0, &[device.letter(2, &message).pop().unwrap()]);
        device.with(|tx| tx.downloading().store_part(Row(1), 0, None, false));
        device.with(|tx| tx.delete_file(Row(1)));
        let alone = device.letter(2, &Message::text(message.text)).pop().unwrap();
        device.receive(1, &[alone.clone(), alone]);
        assert_eq!(device.thread().len(), expected);
    }
}
