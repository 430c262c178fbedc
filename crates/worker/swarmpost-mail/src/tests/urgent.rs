//! Urgent mail, and the long texts that were written before it.

use super::*;

pub(super) fn long_text(seed: u8) -> Message {
    Message::text(data_encoding::HEXLOWER.encode(&swarmpost_base::testing::noise(seed, 20_000)))
}

fn urgent(message: Message) -> Message {
    Message { urgent: true, ..message }
}

impl Device {
    fn next_part(&self) -> Option<Parcel> {
        self.with(|tx| {
            let next = tx.outgoing().unsaved_parts(&peer().mailbox(), 1)?.pop();
            next.map_or(Ok(None), |part| tx.outgoing().part_parcel(part.place, part.index))
        })
    }

    /// Saves everything, heads as soon as they may go. Returns their order.
    pub(super) fn send_all(&self) -> Vec<Row> {
        let mut saved = Vec::new();
        while let Some(parcel) = self.ready().into_iter().next().or_else(|| self.next_part()) {
            self.with(|tx| tx.outgoing().mark_saved(&parcel));
            saved.extend(matches!(parcel.item.kind, ItemKind::Head { .. }).then_some(parcel.row));
        }
        saved
    }

    pub(super) fn refuse_part(&self, refusal: Refusal) {
        let part = self.next_part().unwrap();
        self.with(|tx| tx.outgoing().mark_refused(&peer().mailbox(), &[part], &refusal));
    }
}

#[test]
fn urgent_mail_overtakes_files_and_no_earlier_text() {
    for last in [Message::text("now"), long_text(9), photo()] {
        let device = Device::new();
        let written = [photo(), long_text(7), Message::text("short"), long_text(8), urgent(last)];
        let mut rows = written.map(|message| device.queue(message));
        rows.rotate_left(1);
        assert_eq!(device.send_all(), rows);
    }
}

#[test]
fn a_repeat_that_is_urgent_takes_only_the_long_texts_before_it_along() {
    let (device, to) = (Device::new(), peer().address().0);
    let post = |message| device.with(|tx| tx.post(&to, message, Some("x")));
    let (before, text, after) =
        (device.queue(long_text(7)), post(Message::text("a")), device.queue(long_text(8)));
    let last = device.queue(Message::text("b"));
    post(urgent(Message::text("a")));
    assert_eq!(device.send_all(), [before, text, last, after]);
}

#[test]
fn urgent_mail_shares_a_long_texts_refusal_and_keeps_its_place() {
    let device = Device::new();
    let rows = [long_text(7), urgent(Message::text("now"))].map(|message| device.queue(message));
    device.refuse_part(Refusal::NoQuorum);
    assert!(device.with(|tx| tx.outgoing().is_settled()));
    assert_eq!(device.send_all(), rows);
}

#[test]
fn urgent_mail_does_not_wait_for_a_long_text_that_has_no_room_or_is_cancelled() {
    for is_cancelled in [false, true] {
        let device = Device::new();
        let [long, short] = [long_text(7), urgent(Message::text("now"))].map(|message| device.queue(message));
        assert!(device.ready().is_empty());
        match is_cancelled {
            true => assert!(device.with(|tx| tx.cancel(long))),
            false => device.refuse_part(Refusal::MailboxFull),
        }
        assert_eq!(device.ready()[0].row, short);
    }
}
