//! Mail that is shown before the cursor reaches it.

use std::ops::RangeInclusive;

use super::*;

impl Device {
    fn texts(&self, sequences: RangeInclusive<u8>) -> Vec<Item> {
        sequences.map(|sequence| self.text(sequence)).collect()
    }

    fn keep(&self, after: u64, items: Vec<Item>) -> bool {
        self.with(|tx| tx.incoming().keep_ahead(&self.mailbox(), &Page { after, items, ..Page::default() }))
    }

    /// Takes a page of the backlog, and those ahead that it reaches.
    fn fill(&self, page: Page) {
        self.with(|tx| {
            let mut position = tx.incoming().take_page(&self.mailbox(), &page)?.map(|_| page.next());
            while let Some(after) = position {
                position = tx.incoming().pass_ahead(&self.mailbox(), after)?.map(|(page, _)| page.next());
            }
            Ok(())
        })
    }

    fn thread(&self) -> Vec<Entry> {
        self.with(|tx| tx.history(&peer().address().0, None, 100))
    }

    fn thread_texts(&self) -> Vec<String> {
        self.thread().into_iter().map(|entry| entry.message.text).collect()
    }

    fn count(&self, is_counted: fn(&Event) -> bool) -> usize {
        self.events.borrow().iter().filter(|event| is_counted(event)).count()
    }
}

#[test]
fn the_newest_are_shown_at_once_in_their_final_rows_and_delivered_in_order() {
    let device = Device::new();
    assert!(device.keep(3, device.texts(4..=5)) && device.keep(6, device.texts(7..=7)));
    assert!(!device.keep(4, device.texts(5..=5)));
    let early = device.thread();
    assert_eq!(device.thread_texts(), ["4", "5", "7"]);
    assert!(early.iter().all(|entry| entry.state == State::Delivered && entry.delivery.is_none()));
    assert_eq!((device.shown().len(), device.cursor(), device.droppable(0)), (0, 0, 0));
    assert_eq!(device.with(|tx| tx.summary()).waiting, 4);

    let reply = device.queue(Message::text("reply"));
    device.fill(Page { expired: 1, items: device.texts(2..=3), ..Page::default() });
    assert_eq!((device.shown(), device.cursor()), (["2", "3", "4", "5"].map(String::from).into(), 5));
    device.fill(Page { after: 5, items: device.texts(6..=6), ..Page::default() });
    assert_eq!(device.shown(), ["2", "3", "4", "5", "6", "7"]);
    let rows: Vec<_> = device.thread().iter().map(|entry| entry.row).collect();
    assert!(rows.is_sorted() && rows[6] == reply && early.iter().all(|entry| rows.contains(&entry.row)));
    assert_eq!(device.count(|event| matches!(event, Event::Shown { .. })), 3);
    assert_eq!(device.count(|event| matches!(event, Event::Gap { .. })), 0);
}

#[test]
fn a_file_that_is_whole_early_waits_for_the_cursor() {
    let device = Device::new();
    let mut items = device.letter(2, &photo());
    device.keep(1, vec![items.pop().unwrap()]);
    let row = device.wanted().unwrap();
    for (index, part) in (0..).zip(&items) {
        device.with(|tx| tx.downloading().store_part(row, index, Some(&part.body), false));
    }
    assert_eq!((device.with(|tx| tx.content(row)).data, device.shown().len()), (photo().data, 0));
    device.fill(Page { items: device.texts(1..=1), ..Page::default() });
    assert_eq!(device.shown(), ["1", "photo"]);
    assert_eq!(device.count(|event| matches!(event, Event::Shown { .. })), 1);
}

#[test]
fn of_two_messages_under_one_label_the_first_stands_though_the_other_was_shown_early() {
    [false, true].into_iter().for_each(show_the_second_under_a_label_first);
}

fn show_the_second_under_a_label_first(is_deleted: bool) {
    let device = Device::new();
    let labelled = |sequence: u8, text: &str| {
        let mut id = MessageId([7; 16]);
        id.0[15] = sequence;
        let stamp = Stamp { device: sequence.into(), sequence: 1, ..Stamp::default() };
        let to = Destination::Person(device.store.identity().address());
        swarmpost_envelope::seal(&peer(), &to, id, stamp, &Message::text(text).with_label("report")).unwrap()
    };
    device.keep(2, labelled(2, "changed"));
    assert_eq!(device.thread_texts(), ["changed"]);
    if is_deleted {
        let row = device.thread()[0].row;
        device.with(|tx| tx.delete(row));
    }
    device.fill(Page { items: [labelled(1, "first"), device.texts(1..=1)].concat(), ..Page::default() });
    assert_eq!((device.shown(), device.cursor()), (["first", "1"].map(String::from).into(), 3));
    assert_eq!(device.thread_texts(), device.shown());
}

#[test]
fn a_message_deleted_early_stays_deleted_and_is_not_missed() {
    let device = Device::new();
    device.keep(1, device.texts(2..=3));
    let row = device.thread()[0].row;
    device.with(|tx| tx.delete(row));
    device.fill(Page { items: device.texts(1..=1), ..Page::default() });
    assert_eq!(device.shown(), ["1", "3"]);
    assert_eq!(device.with(|tx| tx.missing_from(&peer().address())), 0);
}

#[test]
fn what_was_shown_outlives_a_divergence_and_takes_its_place_in_the_new_history() {
    let device = Device::new();
    device.keep(2, device.texts(3..=4));
    device.with(|tx| tx.incoming().diverged(&device.mailbox(), Default::default()));
    assert!(device.with(|tx| tx.incoming().ahead(&device.mailbox())).is_none());
    assert_eq!(device.thread_texts(), ["3", "4"]);
    assert!(device.receive(0, &device.texts(1..=3)));
    assert_eq!(device.shown(), ["1", "2", "3", "4"]);
    assert_eq!(device.thread_texts(), device.shown());
}

#[test]
fn another_process_that_reads_in_order_delivers_what_was_shown_once() {
    let device = Device::new();
    device.keep(2, device.texts(3..=4));
    let early = device.thread();
    assert!(device.receive(0, &device.texts(1..=3)));
    assert!(device.with(|tx| tx.incoming().ahead(&device.mailbox())).is_none());
    assert!(device.receive(3, &device.texts(4..=4)));
    assert_eq!(device.shown(), ["1", "2", "3", "4"]);
    assert_eq!(device.thread()[2].row, early[0].row);
    assert_eq!(device.count(|event| matches!(event, Event::Delivered { .. })), 4);
}

#[test]
fn what_was_shown_is_delivered_when_its_mailbox_is_no_longer_read() {
    let device = Device::new();
    device.keep(2, device.texts(3..=4));
    device.with(|tx| tx.stop_reading(&device.mailbox()).and_then(|()| tx.incoming().deliver_stranded()));
    assert_eq!(device.shown(), ["3", "4"]);
}
