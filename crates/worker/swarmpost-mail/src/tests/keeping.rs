//! What the device keeps, in what order, and what it says of mail that it has given up.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use super::*;

struct FreeBytes(Arc<AtomicU64>);

impl Disk for FreeBytes {
    fn free_bytes(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

impl Device {
    /// A device, and a way to say how much room its disk has.
    fn on_disk() -> (Self, impl Fn(u64)) {
        let (free, mut device) = (Arc::new(AtomicU64::new(u64::MAX)), Self::new());
        device.store.disk = Some(Box::new(FreeBytes(free.clone())));
        (device, move |room| free.store(FREE_BYTES_MIN + room, Ordering::Relaxed))
    }

    pub(super) fn download(&self, row: Row, parts: &[Item]) {
        for (index, part) in (0..).zip(parts) {
            self.with(|tx| tx.downloading().store_part(row, index, Some(&part.body), false));
        }
    }
}

#[test]
fn a_file_that_the_disk_has_no_room_for_is_held_and_text_flows_past_it() {
    let (device, set_room) = Device::on_disk();
    let mut parts = device.letter(1, &photo());
    set_room(60_000);
    device.receive(0, &[parts.pop().unwrap(), device.text(2)]);
    assert!(matches!(device.state(Row(1)), State::Held { .. }) && device.shown() == ["2"]);
    assert!(matches!(device.refusal(|tx| tx.request_attachment(Row(1))), Error::NoRoom { .. }));
    assert!(matches!(
        device.refusal(|tx| tx.queue(&Draft::to(peer().address(), photo()))),
        Error::NoRoom { .. }
    ));
    device.queue(Message::text("text still goes"));

    // Something else fills the disk in mid-download. The parts give their room back.
    set_room(80_000);
    device.with(|tx| tx.request_attachment(Row(1)));
    device.download(Row(1), &parts[..1]);
    set_room(0);
    device.download(Row(1), &parts);
    let entry = device.with(|tx| tx.entry(Row(1)));
    assert!(matches!(entry.state, State::Held { .. }) && entry.parts_done == 0);
    assert!(device.with(|tx| tx.downloading().is_done()));

    set_room(80_000);
    device.with(|tx| tx.request_attachment(Row(1)));
    device.download(Row(1), &parts);
    assert_eq!(device.with(|tx| tx.content(Row(1))), photo());
}

#[test]
fn a_held_file_stops_a_drop_only_until_it_has_expired() {
    let device = Device::new();
    device.with(|tx| tx.set_low_data(true));
    device.receive(0, &[device.text(1), device.letter(2, &photo()).pop().unwrap(), device.text(3)]);
    assert_eq!([device.droppable(1), device.droppable(2)], [1, 3]);
}

#[test]
fn a_deleted_file_is_not_fetched_again_when_its_head_comes_again() {
    let device = Device::new();
    let head = [device.letter(1, &photo()).pop().unwrap()];
    device.receive(0, &head);
    device.with(|tx| tx.delete_file(Row(1)));
    device.receive(1, &head);
    assert_eq!((device.wanted(), device.with(|tx| tx.content(Row(1)))), (None, Message::text("photo")));
    assert_eq!(device.with(|tx| tx.summary()).file_bytes, 0);
}

#[test]
fn a_photo_that_text_overtook_is_stored_and_delivered_after_it_and_shown_where_it_was_written() {
    let device = Device::new();
    let mut parts = device.letter(2, &photo());
    device.receive(0, &[device.text(1), device.text(3), parts.pop().unwrap(), device.text(4)]);
    device.download(Row(3), &parts);
    let rows = |entries: Vec<Entry>| entries.iter().map(|entry| entry.row.0).collect::<Vec<_>>();
    let history = |before| rows(device.with(|tx| tx.history(&peer().address().0, before, 9)));
    assert_eq!((history(None), history(Some(Row(2)))), (vec![1, 3, 2, 4], vec![1, 3]));
    assert_eq!(rows(device.with(|tx| tx.delivered_after(0, 9))), [1, 2, 4, 3]);
    device.with(|tx| tx.mark_read(&peer().address().0, Row(2)));
    assert_eq!(
        [1, 2, 3, 4].map(|row| device.with(|tx| tx.entry(Row(row))).unread),
        [false, false, false, true]
    );
}

#[test]
fn a_message_is_called_cancelled_only_if_it_certainly_was_not_stored() {
    let cancelled_after = |attempts: &dyn Fn(&Device)| {
        let device = Device::new();
        let row = device.queue(Message::text("a"));
        attempts(&device);
        let (may_have_left, line) = device.with(|tx| Ok((tx.cancel_unsent(row)?, tx.line(tx.entry(row)?)?)));
        assert_eq!([may_have_left, line.reason.is_some()], [device.state(row) == State::Abandoned; 2]);
        device.state(row)
    };
    assert_eq!(cancelled_after(&|_| {}), State::Cancelled);
    assert_eq!(cancelled_after(&|device| device.attempt(Verdict::NotStored)), State::Cancelled);
    assert_eq!(cancelled_after(&|device| device.attempt(Verdict::Unknown)), State::Abandoned);
}

#[test]
fn a_message_that_is_cancelled_in_flight_turns_saved_when_the_answer_comes() {
    let device = Device::new();
    let (row, parcels) = (device.queue(Message::text("a")), device.ready());
    device.with(|tx| tx.outgoing().open_attempt(&parcels).and_then(|()| tx.cancel(row)));
    assert_eq!(device.state(row), State::Abandoned);
    device.with(|tx| tx.outgoing().mark_saved(&parcels[0]));
    assert_eq!(device.state(row), State::Saved);
}

#[test]
fn a_held_files_expiry_is_corrected_once_the_clock_has_been_set_right() {
    let (device, fast) = (Device::new(), WallTime(1_000_000_000));
    device.wall.set(fast);
    device.with(|tx| tx.set_low_data(true));
    let heads = [2, 3].map(|sequence| device.letter(sequence, &photo()).pop().unwrap());
    device.receive(0, &[&[device.text(1)][..], &heads].concat());
    let is_asked = || !device.with(|tx| tx.incoming().doubtful_files(true)).is_empty();
    assert_eq!([is_asked(), is_asked()], [true, false]);

    device.wall.set(WallTime(0));
    assert!(is_asked());
    let span = device.with(|tx| tx.incoming().span_of_held(&device.mailbox()));
    assert_eq!(span, swarmpost_wire::mail::Span::Newest(2));
    let look = Page { after: 1, age_seconds: 20, expires_in_seconds: 40, ..Page::default() };
    device.with(|tx| tx.incoming().take_look(&device.mailbox(), &look));
    let held = [40_000, 60_000].map(|at| State::Held { expires_at: WallTime(at) });
    assert_eq!([2, 3].map(|row| device.state(Row(row))), held);
}

#[test]
fn on_a_nearly_full_disk_strangers_text_waits_in_the_swarm_and_a_contacts_comes() {
    for expired in [0, 1100] {
        let (free, mut device) = (Arc::new(AtomicU64::new(FREE_BYTES_MIN - 1)), Device::new());
        device.store.disk = Some(Box::new(FreeBytes(free.clone())));
        let (contact, to) =
            (Identity::from_seed([3; 32]), Destination::Person(device.store.identity().address()));
        device.with(|tx| tx.post(&contact.address().0, Message::text("hello"), None));
        let letter = |from: &Identity, number: u128| {
            let (id, text) = (MessageId(number.to_le_bytes()), Message::text(format!("{number:8000}")));
            swarmpost_envelope::seal(from, &to, id, Stamp::default(), &text).unwrap().remove(0)
        };
        let all =
            Vec::from_iter((1..=1100).map(|number| letter(&peer(), number)).chain([letter(&contact, 0)]));
        let held = |from: &Identity| device.with(|tx| tx.rows_of(&from.address().0)).len() as u64;
        (0..2).for_each(|_| assert!(device.receive(0, &all)));
        let taken = held(&peer());
        assert!(taken * 8000 <= FREE_BYTES_MIN / 4 && taken > 800, "{taken}");
        assert_eq!((held(&contact), device.with(|tx| tx.crowded_out())), (2, 1100 - taken));
        assert_eq!(device.droppable(0), taken);

        free.store(2 * FREE_BYTES_MIN, Ordering::Relaxed);
        device.with(|tx| tx.incoming().open_kept());
        assert_eq!(device.cursor(), 0);
        device.with(|tx| device.page(tx, 0, expired, &all[expired as usize..]));
        assert_eq!(held(&peer()) + device.with(|tx| tx.summary()).expired, 1100);
        assert_eq!(held(&peer()), if expired == 0 { 1100 } else { taken });
        assert_eq!((held(&contact), device.with(|tx| tx.crowded_out()), device.droppable(0)), (2, 0, 1101));
    }
}

/// A device that had left some of 1,100 strangers' texts in the swarm, and now has room. Also how many it had taken.
fn with_room_again() -> (Device, Vec<Item>, u64) {
    let (free, mut device) = (Arc::new(AtomicU64::new(FREE_BYTES_MIN - 1)), Device::new());
    device.store.disk = Some(Box::new(FreeBytes(free.clone())));
    let to = Destination::Person(device.store.identity().address());
    let all = Vec::from_iter((1..=1100u128).map(|number| {
        let (id, text) = (MessageId(number.to_le_bytes()), Message::text(format!("{number:8000}")));
        swarmpost_envelope::seal(&peer(), &to, id, Stamp::default(), &text).unwrap().remove(0)
    }));
    device.receive(0, &all);
    let taken = 1100 - device.with(|tx| tx.crowded_out());
    assert!(taken < 1050);
    free.store(2 * FREE_BYTES_MIN, Ordering::Relaxed);
    device.with(|tx| tx.incoming().open_kept());
    (device, all, taken)
}

#[test]
fn text_that_waited_for_room_and_is_shown_ahead_is_not_called_expired() {
    for expired in [0, 1060] {
        let (device, all, taken) = with_room_again();
        assert!(device.keep(1050, all[1050..].to_vec()));
        device.fill(Page {
            expired,
            items: all[(expired as usize).min(1050)..1050].to_vec(),
            ..Page::default()
        });
        device.receive(device.cursor(), &all[device.cursor() as usize..]);
        let missed = if expired == 0 { 0 } else { 1050 - taken };
        assert_eq!(device.with(|tx| tx.summary()).expired, missed);
        assert_eq!(device.with(|tx| tx.rows_of(&peer().address().0)).len() as u64, 1100 - missed);
    }
}

#[test]
fn text_that_waited_for_room_and_was_dropped_by_another_device_is_not_called_expired() {
    let (device, _, taken) = with_room_again();
    device.fill(Page { dropped: 1100, end: true, ..Page::default() });
    let summary = device.with(|tx| tx.summary());
    assert_eq!((summary.expired, summary.dropped), (0, 1100 - taken));
}
