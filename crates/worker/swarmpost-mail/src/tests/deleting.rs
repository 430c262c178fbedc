//! What is deleted leaves no copy in the store.

use super::*;

#[test]
fn a_deleted_message_leaves_the_page_that_was_kept_ahead_and_the_rest_is_delivered() {
    let device = Device::new();
    let items = device.texts(2..=4);
    device.keep(1, items.clone());
    device.with(|tx| tx.delete(device_row(tx, 3)));
    let kept = device.with(|tx| Ok(tx.db.ahead().last(&device.mailbox())?)).unwrap().page;
    assert_eq!(
        kept.items,
        [items[0].clone(), Item { body: Bytes::new(), ..items[1].clone() }, items[2].clone()]
    );

    device.fill(Page { items: device.texts(1..=1), ..Page::default() });
    assert_eq!((device.shown(), device.cursor()), (["1", "2", "4"].map(String::from).into(), 4));
    let summary = device.with(|tx| tx.summary());
    assert_eq!((summary.unreadable, summary.losses), (0, 0));
}

fn device_row(tx: &Tx, sequence: u8) -> Row {
    tx.find(&peer().address().0, MessageId([sequence; 16]), false).unwrap().unwrap()
}

#[test]
fn a_write_in_a_read_is_an_error() {
    let device = Device::new();
    assert!(matches!(device.store.read(WallTime(0), |tx| tx.set_low_data(true)), Err(Error::WriteInRead)));
    assert!(!device.store.read(WallTime(0), |tx| tx.low_data()).unwrap());
}

#[test]
fn an_owner_can_empty_a_mailbox_of_mail_that_poses_as_a_later_releases() {
    let posing = |id: u32, parts| Item {
        id: MessageId(u128::from(id).to_le_bytes()),
        kind: swarmpost_wire::mail::ItemKind::Head { parts },
        body: vec![0x22; 256].into(),
    };
    let too_many = Vec::from_iter((0..=crate::UNOPENED_HEADS_MAX).map(|id| posing(id, 0)));
    for (heads, kept) in [(vec![posing(0, 0), posing(1, 1)], 1), (too_many, crate::UNOPENED_HEADS_MAX)] {
        let (device, count) = (Device::new(), heads.len() as u64);
        device.receive(0, &heads);
        device.receive(count, &[device.text(1)]);
        let point = || device.with(|tx| tx.incoming().drop_point(&device.mailbox(), 0));
        assert_eq!((point().through, point().left), (count - 1, 1));
        device.with(|tx| tx.give_up_unopened());
        assert_eq!((point().through, point().left), (count + 1, 0));
        let summary = device.with(|tx| tx.summary());
        assert_eq!(
            (summary.unopened, summary.unreadable, device.shown()),
            (kept.into(), 1, vec!["1".into()])
        );
    }
}

#[test]
fn a_note_to_oneself_is_once_in_its_thread_whichever_half_comes_first() {
    let (first, second) = (Device::new(), Device::new());
    let own = first.mailbox();
    let write = |device: &Device| device.with(|tx| tx.post(&own.0, Message::text("note"), Some("n")));
    write(&first);
    let head = first.with(|tx| tx.outgoing().head_parcel(&own, 1)).unwrap().item;
    for device in [&first, &second] {
        device.receive(0, std::slice::from_ref(&head));
        write(device);
        assert_eq!(device.with(|tx| tx.thread(&own.0, None, 9)).len(), 1);
        assert_eq!(device.with(|tx| tx.history(&own.0, None, 9)).len(), 2);
    }
}

#[test]
fn a_note_whose_file_is_deleted_comes_back_as_text_unless_all_of_it_is_deleted() {
    for (is_ahead, is_all_deleted) in [(false, false), (true, false), (false, true), (true, true)] {
        let device = Device::new();
        let row = device.with(|tx| tx.post(&device.mailbox().0, photo(), None));
        let head = device.with(|tx| {
            let place = tx.db.outbox().get(row)?.unwrap().place;
            let head = tx.outgoing().head_parcel(&device.mailbox(), place)?.unwrap();
            tx.outgoing().mark_saved(&head).map(|()| head.item)
        });
        device.with(|tx| tx.delete_file(row));
        if is_all_deleted {
            device.with(|tx| tx.delete(row));
        }
        if is_ahead {
            device.keep(1, vec![head]);
            device.fill(Page { items: vec![device.text(1)], ..Page::default() });
        } else {
            device.receive(0, &[device.text(1), head]);
        }
        assert_eq!(device.shown(), ["1", "photo"][..if is_all_deleted { 1 } else { 2 }]);
        assert_eq!(device.wanted(), None);
    }
}

#[test]
fn a_message_that_is_gone_counts_as_saved_only_if_it_was() {
    let device = Device::new();
    let rows = ["saved", "unsent"].map(|text| device.queue(Message::text(text)));
    let head = device.ready().remove(0);
    device.with(|tx| tx.outgoing().mark_saved(&head));
    let outcomes = rows.map(|row| device.with(|tx| tx.delete(row).and_then(|()| tx.outcome(row))));
    assert_eq!(outcomes, [State::Saved, State::Cancelled]);
}
