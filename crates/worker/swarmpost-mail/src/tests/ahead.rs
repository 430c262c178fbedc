//! Mail that is shown before the cursor reaches it.

use std::ops::RangeInclusive;

use swarmpost_wire::mail::LossMark;

use super::*;

impl Device {
    pub(super) fn texts(&self, sequences: RangeInclusive<u8>) -> Vec<Item> {
        sequences.map(|sequence| self.text(sequence)).collect()
    }

    pub(super) fn keep(&self, after: u64, items: Vec<Item>) -> bool {
        self.with(|tx| {
            tx.incoming().keep_ahead(&self.mailbox(), &Page { after, items, ..Page::default() }, Vec::new())
        })
    }

    /// Takes a page of the backlog, and those ahead that it reaches.
    pub(super) fn fill(&self, page: Page) {
        self.with(|tx| {
            let mut position = tx.incoming().take_page(&self.mailbox(), &page)?.map(|_| page.next());
            while let Some(after) = position {
                position = tx.incoming().pass_ahead(&self.mailbox(), after)?.map(|(page, _)| page.next());
            }
            Ok(())
        })
    }

    pub(super) fn thread(&self) -> Vec<Entry> {
        self.with(|tx| tx.history(&peer().address().0, None, 100))
    }

    pub(super) fn thread_texts(&self) -> Vec<String> {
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
fn under_one_label_the_first_copy_stands_though_another_was_shown_early_and_other_words_follow() {
    for is_deleted in [false, true] {
        ["first", "changed"]
            .into_iter()
            .for_each(|text| show_the_second_under_a_label_first(text, is_deleted));
    }
}

fn show_the_second_under_a_label_first(second: &str, is_deleted: bool) {
    let device = Device::new();
    let labelled = |sequence: u8, text: &str| {
        let mut id = MessageId([7; 16]);
        id.0[15] = sequence;
        let stamp = Stamp { device: sequence.into(), sequence: 1, ..Stamp::default() };
        let to = Destination::Person(device.store.identity().address());
        swarmpost_envelope::seal(&peer(), &to, id, stamp, &Message::text(text).with_label("report")).unwrap()
    };
    device.keep(2, labelled(2, second));
    assert_eq!(device.thread_texts(), [second]);
    if is_deleted {
        let row = device.thread()[0].row;
        device.with(|tx| tx.delete(row));
    }
    device.fill(Page { items: [labelled(1, "first"), device.texts(1..=1)].concat(), ..Page::default() });
    // Programs get one copy. A person keeps what they were shown.
    let all = ["first", "1", second];
    assert_eq!(device.shown(), all[..if is_deleted || second == "first" { 2 } else { 3 }]);
    assert_eq!(device.thread_texts(), all[..if is_deleted { 2 } else { 3 }]);
    assert_eq!(device.cursor(), 3);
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

impl Device {
    fn rows(&self) -> Vec<(String, Row)> {
        self.thread().into_iter().map(|entry| (entry.message.text, entry.row)).collect()
    }

    /// All of `texts` were delivered and are displayed in that order, in rising rows, and those in `early` kept theirs.
    #[track_caller]
    fn assert_order(&self, texts: impl IntoIterator<Item = u8>, early: &[(String, Row)]) {
        let (texts, rows) = (Vec::from_iter(texts.into_iter().map(|text| text.to_string())), self.rows());
        let delivered = self.with(|tx| tx.delivered_after(0, 100));
        assert_eq!(Vec::from_iter(delivered.into_iter().map(|entry| entry.message.text)), texts);
        assert_eq!((self.shown(), self.thread_texts()), (texts.clone(), texts));
        assert!(early.iter().all(|shown| rows.contains(shown)), "{early:?} became {rows:?}");
    }
}

#[test]
fn a_process_that_stops_inside_a_page_held_ahead_moves_no_row() {
    let device = Device::new();
    assert!(device.keep(2, device.texts(3..=5)) && device.keep(5, device.texts(6..=7)));
    let early = device.rows();
    device.fill(Page { items: device.texts(1..=3), ..Page::default() });
    device.with(|tx| tx.incoming().ahead(&device.mailbox()));
    device.fill(Page { after: 3, items: device.texts(4..=5), ..Page::default() });
    device.assert_order(1..=7, &early);
}

#[test]
fn pages_may_come_in_any_order() {
    let device = Device::new();
    for (after, texts) in [(8, 9..=10), (4, 5..=6), (10, 11..=11), (6, 7..=8), (2, 3..=4)] {
        assert!(device.keep(after, device.texts(texts)));
    }
    assert!(!device.keep(5, device.texts(6..=7)) && device.with(|tx| tx.summary()).waiting == 2);
    let early = device.rows();
    assert_eq!(early.len(), 9);
    device.fill(Page { items: device.texts(1..=2), ..Page::default() });
    device.assert_order(1..=11, &early);
}

#[test]
fn what_was_shown_keeps_its_row_and_its_place_wherever_the_swarm_is_cut_back() {
    let ways = [(true, None), (false, Some(LossMark([1; 8]))), (false, None)];
    for (kept, (is_told, loss)) in (0..=7).flat_map(|kept| ways.map(|way| (kept, way))) {
        let device = Device::new();
        device.fill(Page { items: device.texts(1..=1), ..Page::default() });
        device.keep(4, device.texts(5..=7));
        let (early, cursor) =
            (device.rows(), swarmpost_wire::mail::Cursor { number: 1, ..Default::default() });
        // A stream that was open already is not told, while its cursor is good. It may bring a new mark of loss.
        let is_told = is_told || kept == 0;
        if is_told {
            device.with(|tx| tx.incoming().diverged(&device.mailbox(), cursor));
        }
        let history = [device.texts(1..=kept), device.texts(8..=14)].concat();
        for (after, item) in (0..).zip(history).skip(usize::from(!is_told)) {
            let page = Page { after, items: vec![item], loss, ..Page::default() };
            device.with(|tx| tx.incoming().take_page(&device.mailbox(), &page));
            device.with(|tx| tx.incoming().ahead(&device.mailbox()));
        }
        // With neither, nothing tells new mail from the backlog until it comes to a row that is taken.
        let in_gap = if is_told || loss.is_some() { 0 } else { 4 - kept.min(4) };
        let order = (1..=kept.clamp(1, 4)).chain(8..8 + in_gap).chain(5..=7).chain(8 + in_gap..=14);
        device.assert_order(order, &early);
        let has_sign = is_told || loss.is_some() || kept < 7;
        assert_eq!(device.with(|tx| tx.summary()).losses, u64::from(has_sign));
    }
}

#[test]
fn the_row_of_a_message_that_was_deleted_early_is_never_used_again() {
    let device = Device::new();
    device.keep(1, device.texts(2..=2));
    let row = device.thread()[0].row;
    device.with(|tx| {
        tx.delete(row).and_then(|()| tx.incoming().diverged(&device.mailbox(), Default::default()))
    });
    device.receive(0, &[device.text(1), device.text(3)]);
    assert!(device.shown() == ["1", "3"] && device.thread()[1].row > row);
}

#[test]
fn a_second_process_keeps_the_swarms_order_whatever_the_senders_numbers() {
    // Two cuts, and then a message that was cancelled and sent again.
    for (order, held) in [([1, 2, 3, 4, 5, 6], &[1, 5][..]), ([2, 3, 4, 5, 6, 1], &[5])] {
        let device = Device::new();
        let items = order.map(|sequence| device.text(sequence));
        assert!(held.iter().all(|&after| device.keep(after as u64, vec![items[after].clone()])));
        let early = device.rows();
        assert!(device.receive(0, &items));
        device.assert_order(order, &early);
        assert_eq!(device.with(|tx| tx.summary()).losses, 0);
    }
}

#[test]
fn a_held_file_is_not_announced_before_its_backlog() {
    let device = Device::new();
    device.with(|tx| tx.set_low_data(true));
    device.keep(1, vec![device.letter(2, &photo()).pop().unwrap()]);
    assert!(device.with(|tx| tx.unnoted_files(9)).is_empty());
    device.fill(Page { items: device.texts(1..=1), ..Page::default() });
    assert_eq!(device.with(|tx| tx.unnoted_files(9)).len(), 1);
}

#[test]
fn what_was_shown_is_not_counted_as_missed() {
    let device = Device::new();
    assert!(device.keep(2, device.texts(3..=5)) && device.keep(7, device.texts(8..=9)));
    let page = Page { dropped: 4, expired: 4, items: device.texts(9..=9), ..Page::default() };
    device.with(|tx| tx.incoming().take_page(&device.mailbox(), &page));
    let summary = device.with(|tx| tx.summary());
    assert_eq!((device.shown().len(), summary.dropped, summary.expired), (5, 2, 2));
}

#[test]
fn a_file_that_one_history_holds_twice_does_not_reorder_the_backlog() {
    let device = Device::new();
    let mut parts = device.letter(1, &photo());
    let head = parts.pop().unwrap();
    device.keep(3, vec![device.text(4), head.clone()]);
    device.download(device.wanted().unwrap(), &parts);
    device.fill(Page { items: [vec![head], device.texts(2..=3)].concat(), ..Page::default() });
    assert_eq!(device.shown(), ["2", "3", "4", "photo"]);
    assert_eq!(device.with(|tx| tx.summary()).losses, 0);
}

#[test]
fn a_backup_holds_what_is_ahead_of_a_backlog_and_programs_still_get_that_in_its_turn() {
    use crate::social::testing::{backup_of, take_backup};

    let [first, second, third] = [(); 3].map(|()| Device::new());
    first.keep(2, first.texts(3..=4));
    first.with(|tx| tx.mark_one_read(tx.rows_of(&peer().address().0)?[0]));
    for (old, new) in [(&first, &second), (&second, &third)] {
        let file = old.with(backup_of);
        assert_eq!(new.with(|tx| take_backup(tx, &file)).tally.messages, 2);
        assert_eq!((new.thread_texts(), new.shown().len()), (vec!["3".into(), "4".into()], 0));
    }
    third.keep(2, third.texts(3..=4));
    third.fill(Page { items: third.texts(1..=2), ..Page::default() });
    assert_eq!([third.thread_texts(), third.shown()], [["1", "2", "3", "4"]; 2]);
    assert_eq!(Vec::from_iter(third.thread().iter().map(|it| it.unread)), [true, true, false, true]);
}

#[test]
fn a_backup_holds_a_file_that_was_saved_ahead_of_a_backlog() {
    use crate::social::testing::{backup_of, take_backup};

    let [old, new] = [(); 2].map(|()| Device::new());
    let mut parts = old.letter(3, &photo());
    old.keep(2, vec![parts.pop().unwrap()]);
    let row = old.thread()[0].row;
    old.with(|tx| tx.request_attachment(row));
    old.download(row, &parts);
    let file = old.with(backup_of);
    assert_eq!(new.with(|tx| take_backup(tx, &file)).tally.files, 1);
    let row = new.thread()[0].row;
    assert!(new.with(|tx| tx.content(row)).data == photo().data && new.shown().is_empty());
}
