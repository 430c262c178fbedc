//! Which messages a timer erases, and when.

use swarmpost_envelope::{Packed, Timer};
use swarmpost_store::{Phase, Preparation};

use super::*;

const DAY_MS: u64 = 86_400_000;

impl Device {
    /// Takes in a message's head, as if that had brought a timer of a minute. Returns its parts.
    fn receive_timed(&self, message: &Message) -> Vec<Item> {
        let mut items = self.letter(1, message);
        self.receive(0, &[items.pop().unwrap()]);
        let timer = Some(Timer { set_at: 0, seconds: 60 });
        self.with(|tx| {
            tx.timers().note_received(
                Row(1),
                &peer().address().0,
                (&tx.listed(Row(1))?.record, 1),
                timer,
                None,
            )
        });
        items
    }

    fn count_after(&self, days: u64) -> usize {
        self.wall.set(WallTime(self.wall.get().0 + days * DAY_MS));
        self.with(|tx| tx.erase_expired());
        self.thread().len()
    }
}

#[test]
fn a_reader_holds_a_message_for_two_weeks_at_most() {
    let device = Device::new();
    device.receive_timed(&Message::text("report"));
    device.with(|tx| tx.mark_shown(Row(1)));
    for (days, count) in [(13, 1), (2, 0)] {
        device.with(|tx| tx.note_reader("slow", 0));
        assert_eq!(device.count_after(days), count);
    }
}

#[test]
fn no_read_mark_starts_a_timer_before_the_text_or_a_wanted_file_has_come() {
    let long = Message::text(data_encoding::HEXLOWER.encode(&photo().data));
    for (message, is_text) in [(long, true), (photo(), false)] {
        let device = Device::new();
        device.with(|tx| tx.set_low_data(is_text));
        let parts = device.receive_timed(&message);
        device.with(|tx| tx.mark_one_read(Row(1)));
        assert_eq!(device.count_after(1), 1);
        device.wall.set(WallTime(0));
        device.with(|tx| tx.request_attachment(Row(1)));
        for (index, part) in (0..).zip(&parts) {
            device.with(|tx| tx.downloading().store_part(Row(1), index, Some(&part.body), false));
        }
        assert_eq!(device.count_after(1), usize::from(is_text));
        device.with(|tx| tx.mark_one_read(Row(1)));
        assert_eq!(device.count_after(1), 0);
    }
}

#[test]
fn a_letter_without_a_timer_gets_none_whatever_the_clocks_say() {
    let (device, key) = (Device::new(), peer().address().0);
    device.with(|tx| tx.set_timer(&key, 60));
    let to = Destination::Person(device.store.identity().address());
    let stamp = Stamp { written_at: WallTime(DAY_MS), ..Stamp::default() };
    let letter = swarmpost_envelope::seal(&peer(), &to, MessageId([1; 16]), stamp, &Message::text("stays"));
    device.receive(0, &letter.unwrap());
    device.with(|tx| tx.mark_one_read(Row(1)));
    assert_eq!(device.count_after(2), 1);
}

#[test]
fn a_message_that_is_packed_later_has_the_timer_that_it_was_written_under() {
    for (then, now) in [(None, 60), (Some(0), 60), (Some(60), 0)] {
        let (device, key, message) = (Device::new(), peer().address().0, Message::text("waits"));
        let sent = device.with(|tx| {
            then.map_or(Ok(()), |seconds| tx.set_timer(&key, seconds))?;
            tx.keep_unqueued(&key, &message, Preparation::Original).and_then(|_| tx.set_timer(&key, now))?;
            tx.queue_prepared(&tx.unqueued()?[0], Packed::new(&message)?)?;
            tx.timers().to_send(Row(1), &tx.listed(Row(1))?.record)
        });
        assert_eq!(sent.map(|timer| timer.seconds), then.or(Some(0)));
    }
}

#[test]
fn a_message_that_has_failed_stays_until_its_sender_has_been_told() {
    let device = Device::new();
    device.with(|tx| tx.set_timer(&peer().address().0, 60));
    let row = device.queue(Message::text("fails"));
    device.with(|tx| tx.outgoing().end(row, Phase::Failed, State::Failed));
    assert_eq!(device.count_after(1), 1);
    device.with(|tx| tx.mark_failure_reported(row));
    assert_eq!(device.count_after(1), 0);
}

#[test]
fn word_that_a_bare_file_waits_starts_no_timer() {
    let device = Device::new();
    device.with(|tx| tx.set_low_data(true));
    let parts = device.receive_timed(&Message { text: String::new(), ..photo() });
    device.with(|tx| tx.note_text_shown(Row(1)).and_then(|()| tx.mark_one_read(Row(1))));
    assert_eq!(device.count_after(1), 1);
    device.wall.set(WallTime(0));
    device.with(|tx| tx.request_attachment(Row(1)));
    device.download(Row(1), &parts);
    assert_eq!(device.count_after(1), 0);
}

/// Gives `to` all that waits in the outbox of `from`.
fn carry(from: &Device, to: &Device) {
    let mailbox = to.mailbox();
    let items = from.with(|tx| {
        let (out, mut items) = (tx.outgoing(), Vec::new());
        for place in out.ready_heads(&mailbox, 9)? {
            let parcel = out.head_parcel(&mailbox, place)?.unwrap();
            out.mark_saved(&parcel)?;
            items.push(parcel.item);
        }
        Ok(items)
    });
    let page =
        Page { after: to.cursor(), saved_at: vec![WallTime(1); items.len()], items, ..Page::default() };
    to.with(|tx| tx.incoming().take_page(&mailbox, &page));
}

#[test]
fn a_colleague_is_told_of_a_change_at_once_and_it_is_unconfirmed_until_they_write_under_it() {
    let (ann, bob) = (Device::new(), Device::of(peer()));
    let [anns, bobs] = [&ann, &bob].map(|it| it.store.identity().address());
    ann.with(|tx| tx.add_contact("Bob", &bobs));
    let is_unconfirmed = || ann.with(|tx| tx.conversations())[0].timer_unconfirmed;
    let answer = || {
        bob.with(|tx| tx.post(&anns.0, Message::text("hello"), None));
        carry(&bob, &ann);
        ann.with(|tx| tx.line(tx.history(&bobs.0, None, 1)?.remove(0))).disappears_after
    };
    let mut before = None;
    for seconds in [Some(60), None] {
        ann.with(|tx| tx.set_timer(&bobs.0, seconds.unwrap_or(0)));
        assert_eq!((answer(), is_unconfirmed()), (before, true));
        carry(&ann, &bob);
        assert_eq!(
            bob.with(|tx| Ok((tx.timer(&anns.0)?, tx.is_timer_unconfirmed(&anns.0)?))),
            (seconds, false)
        );
        assert_eq!((answer(), is_unconfirmed()), (seconds, false));
        before = seconds;
    }
    assert_eq!((ann.thread().len(), bob.shown().len()), (4, 0));
    assert_eq!(bob.with(|tx| Ok((tx.db.messages().count()?, tx.missing_from(&anns)?))), (4, 0));
}

#[test]
fn a_stranger_is_not_told_of_a_change_and_a_revoked_contact_is_given_up() {
    let (device, key) = (Device::new(), peer().address());
    let waiting = || device.with(|tx| tx.outbox_rows()).len();
    device.receive(0, &[device.text(1)]);
    device.with(|tx| tx.set_timer(&key.0, 60));
    assert_eq!(waiting(), 0);
    device.with(|tx| tx.add_contact("Bob", &key).and_then(|()| tx.set_timer(&key.0, 0)));
    let parcels = device.ready();
    device.with(|tx| tx.outgoing().mark_refused(&key.mailbox(), &parcels, &Refusal::Revoked));
    assert_eq!((parcels.len(), waiting()), (1, 0));
}

#[test]
fn a_message_that_was_written_before_any_timer_stays_though_a_timed_one_overtakes_it() {
    // Sealed before the timer was set, as one that a member hands over is; and after, within the same second.
    for (is_sealed_first, later) in [(true, 5000), (false, 0)] {
        let (ann, bob) = (Device::of(peer()), Device::new());
        let key = bob.store.identity().address().0;
        let seal = |place| ann.with(|tx| tx.outgoing().head_parcel(&bob.mailbox(), place)).unwrap().item;
        ann.wall.set(WallTime(DAY_MS));
        ann.with(|tx| tx.post(&key, Message::text("stays"), None));
        let early = seal(1);
        ann.wall.set(WallTime(DAY_MS + later));
        ann.with(|tx| tx.set_timer(&key, 60));
        let items = vec![seal(2), if is_sealed_first { early } else { seal(1) }];
        let page = Page { items, saved_at: vec![WallTime(1), WallTime(2)], ..Page::default() };
        bob.with(|tx| tx.incoming().take_page(&bob.mailbox(), &page));
        bob.with(|tx| tx.mark_one_read(tx.rows_of(&peer().address().0)?[0]));
        assert_eq!((bob.with(|tx| tx.timer(&peer().address().0)), bob.count_after(2)), (Some(60), 1));
    }
}
