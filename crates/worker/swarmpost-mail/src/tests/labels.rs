//! A label's ID belongs to the bytes that are queued.

use super::*;

fn report(seed: u8) -> Message {
    Message::file("stock.csv", data_encoding::HEXLOWER.encode(&swarmpost_base::testing::noise(seed, 40_000)))
}

/// Takes the ID in a transaction for reading, as a program may.
fn draft(device: &Device, message: Message) -> Draft {
    let id = device.store.read(WallTime(0), |tx| tx.labelled_id(&peer().address().0, "stock", &message));
    Draft::to(peer().address(), message).with_id(id.unwrap())
}

#[test]
fn parts_that_are_packed_differently_never_share_an_id() {
    let [packed, plain] = [true, false].map(|compress| {
        let device = Device::new();
        let draft = Draft { compress, ..draft(&device, report(1)) };
        let row = device.with(|tx| tx.queue(&draft));
        assert_eq!(device.with(|tx| tx.queue(&Draft { compress: !compress, ..draft })), row);
        device.save_all().remove(0)
    });
    assert!(packed.body != plain.body && packed.id != plain.id);
    assert!(packed.id.under_same_label().contains(&plain.id));
}

#[test]
fn a_label_is_tied_to_the_first_message_that_is_queued_whenever_the_ids_were_taken() {
    let device = Device::new();
    let [first, early] = [1, 2].map(|seed| draft(&device, report(seed)));
    let row = device.with(|tx| tx.queue(&first));
    for second in [early, draft(&device, report(2)), draft(&device, Message::text("short"))] {
        let refusal = device.refusal(|tx| tx.queue(&second));
        assert!(matches!(refusal, Error::Input(InputError::IdReused(used)) if used == row));
    }
}

#[test]
fn the_id_that_is_printed_names_the_same_message_as_a_label() {
    for label in [None, Some("long ".repeat(40))] {
        let (device, to) = (Device::new(), peer().address().0);
        let row = device.with(|tx| tx.post(&to, Message::text("pay 200"), label.as_deref()));
        let printed = device.with(|tx| tx.line(tx.entry(row)?)).id;
        assert_eq!(device.with(|tx| tx.post(&to, Message::text("pay 200"), Some(&printed))), row);
        device.refusal(|tx| tx.post(&to, Message::text("pay 900"), Some(&printed)));
    }
}

#[test]
fn a_label_that_an_earlier_release_used_keeps_its_id() {
    let (device, to) = (Device::new(), peer().address().0);
    let released = device.store.identity().message_id(&to, "x");
    let row = device.with(|tx| tx.queue(&Draft::to(peer().address(), Message::text("a")).with_id(released)));
    assert_eq!(device.with(|tx| tx.post(&to, Message::text("a"), Some("x"))), row);
    device.refusal(|tx| tx.post(&to, Message::text("b"), Some("x")));

    // Another device hears of it from the swarm.
    let other = Device::new();
    let row = other.with(|tx| tx.post(&to, Message::text("a"), Some("x")));
    let head = other.ready().remove(0);
    other.with(|tx| tx.outgoing().mark_taken(&head, released));
    assert_eq!(other.state(row), State::Unknown, "that ID says nothing of the text");
    other.save_all();
    assert_eq!(other.state(row), State::Saved);
}

#[test]
fn what_an_earlier_release_sent_is_known_under_any_label_and_packing() {
    use swarmpost_envelope::Packed;
    let to = peer().address().0;
    for label in ["x".to_owned(), "long ".repeat(40)] {
        for (message, is_same) in [(report(1), true), (report(2), false)] {
            for (then, now) in [(true, true), (true, false), (false, true)] {
                let first = if is_same { message.clone() } else { report(1) };
                let digest = Packed::with_compression(&first, then).unwrap().parts_digest();
                let (device, packed) = (Device::new(), Packed::with_compression(&message, now).unwrap());
                let row = device.with(|tx| tx.post_packed(&to, packed, Some(&label)));
                device.with(|tx| {
                    let released = tx.released_id(tx.identity().message_id(&to, &label), digest);
                    let head = tx.outgoing().head_parcel(&peer().mailbox(), 1)?.unwrap();
                    tx.outgoing().mark_taken(&head, released)
                });
                assert_eq!(device.state(row), if is_same { State::Saved } else { State::Failed });
            }
        }
    }
}

#[test]
fn a_message_that_another_device_sends_again_under_its_printed_id_is_shown_once() {
    let printed = data_encoding::HEXLOWER.encode(&[1; 16]);
    for (order, shown) in [([0, 1, 2], ["pay 400", "pay 900"]), ([2, 1, 0], ["pay 900", "pay 400"])] {
        let device = Device::new();
        let heads = [
            device.letter(1, &Message::text("pay 400")),
            device.letter(2, &Message::text("pay 400").with_label(&printed)),
            device.letter(3, &Message::text("pay 900").with_label(&printed)),
        ];
        device.receive(0, &order.map(|place| heads[place][0].clone()));
        assert_eq!(device.shown(), shown);
    }
}

#[test]
fn it_is_shown_once_too_if_the_first_has_been_deleted() {
    let (device, printed) = (Device::new(), data_encoding::HEXLOWER.encode(&[1; 16]));
    device.receive(0, &[device.text(1)]);
    device.with(|tx| tx.delete(Row(1)));
    device.receive(1, &device.letter(2, &Message::text("1").with_label(&printed)));
    assert!(device.shown().is_empty(), "it has come back");
    device.receive(2, &device.letter(3, &Message::text("other words").with_label(&printed)));
    assert_eq!(device.shown(), ["other words"]);
}

#[test]
fn a_repeat_that_is_urgent_makes_a_queued_message_so() {
    let (device, to) = (Device::new(), peer().address().0);
    let post = |urgent| device.with(|tx| tx.post(&to, Message { urgent, ..Message::text("a") }, Some("x")));
    let row = post(false);
    assert_eq!([post(true), post(false)], [row; 2]);
    assert_eq!(device.with(|tx| tx.outgoing().urgent()).len(), 1);
    let opened = swarmpost_envelope::open(
        &swarmpost_envelope::MailboxKeys::Person(peer().keys().clone()),
        &device.ready()[0].item,
    );
    assert!(
        matches!(opened.unwrap().content, swarmpost_envelope::Content::Chat { message, .. } if message.urgent)
    );
}

#[test]
fn a_message_that_was_cancelled_too_late_is_announced_when_it_proves_saved() {
    let device = Device::new();
    let (row, heads) = (device.queue(Message::text("a")), device.ready());
    device.with(|tx| tx.outgoing().open_attempt(&heads).and_then(|()| tx.cancel(row)));
    device.with(|tx| tx.outgoing().mark_saved(&heads[0]));
    let last = device.events.borrow_mut().pop();
    assert!(matches!(last, Some(Event::Outcome { row: of, state: State::Saved, .. }) if of == row));
}

#[test]
fn a_file_that_the_second_release_packed_is_known_on_another_device_or_once_it_is_deleted() {
    let to = peer().address().0;
    let id_then = |device: &Device, message: &Message| {
        let digest = blake3::hash(&swarmpost_pack::Codec::Zstd.pack(&message.data).unwrap());
        device.with(|tx| Ok(tx.released_id(tx.identity().message_id(&to, "x"), Some(digest.into()))))
    };
    let lines =
        |seed| swarmpost_base::testing::noise(seed, 9000).into_iter().map(|level| format!("level {level}\n"));
    let [survey, other] = [1, 2].map(|seed| Message::file("survey.txt", String::from_iter(lines(seed))));
    assert_eq!(swarmpost_pack::Codec::smallest(&survey.data).unwrap().0, swarmpost_pack::Codec::Ppmd);
    for (sent_then, state) in [(&survey, State::Saved), (&other, State::Failed)] {
        let restored = Device::new();
        let (then, row) =
            (id_then(&restored, sent_then), restored.with(|tx| tx.post(&to, survey.clone(), Some("x"))));
        restored.with(|tx| {
            tx.outgoing().mark_taken(&tx.outgoing().head_parcel(&peer().mailbox(), 1)?.unwrap(), then)
        });
        assert_eq!(restored.state(row), state);

        let upgraded = Device::new();
        upgraded.with(|tx| Ok(tx.db.seen().add_label(tx.identity().message_id(&to, "x"), then)?));
        let again = upgraded.store.write(WallTime(0), |tx| tx.post(&to, survey.clone(), Some("x")));
        assert_eq!(again.is_ok(), state == State::Saved);
    }
}
