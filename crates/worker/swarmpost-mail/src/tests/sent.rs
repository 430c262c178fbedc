//! An ID keeps its meaning, whatever becomes of its message.

use super::*;

impl Device {
    fn post(&self, message: &Message) -> Result<Row> {
        let posted =
            self.store.write(WallTime(0), |tx| tx.post(&peer().address().0, message.clone(), Some("x")));
        posted.map(|(row, _)| row)
    }

    /// Has the swarm acknowledge all that waits. Returns the IDs and bodies of the parts.
    pub(super) fn save_all(&self) -> Vec<Item> {
        self.answer(|_| None);
        let parts = self.with(|tx| {
            let waiting = tx.outgoing().unsaved_parts(&peer().mailbox(), 100)?.into_iter();
            waiting.filter_map(|part| tx.outgoing().part_parcel(part.place, part.index).transpose()).collect()
        });
        let save = |parcels: &Vec<Parcel>| {
            self.with(|tx| parcels.iter().try_for_each(|parcel| tx.outgoing().mark_saved(parcel)))
        };
        save(&parts);
        save(&self.ready());
        parts.into_iter().map(|part| part.item).collect()
    }
}

fn long_text() -> Message {
    Message::text(data_encoding::HEXLOWER.encode(&swarmpost_base::testing::noise(1, 40_000)))
}

/// Pairs that differ, of which some are of one size.
fn pairs() -> [(Message, Message); 5] {
    let other_photo = Message { data: swarmpost_base::testing::noise(8, 70_000).into(), ..photo() };
    [
        (Message::text("10 doses"), Message::text("90 doses")),
        (photo(), other_photo),
        (photo(), Message::text("photo")),
        (Message::text("photo"), photo()),
        (long_text(), Message::text(long_text().text.to_uppercase())),
    ]
}

#[test]
fn a_different_message_is_refused_under_an_id_whatever_was_deleted() {
    type Fate = fn(&Device, Row);
    let fates: [Fate; 3] = [
        |device, row| device.with(|tx| tx.cancel(row).and_then(|_| tx.delete(row))),
        |device, _| device.with(|tx| tx.delete_conversation(&peer().address().0).map(drop)),
        |device, row| {
            device.save_all();
            device.store.write(WallTime(0), |tx| tx.delete_file(row)).ok();
        },
    ];
    for (fate, (first, second)) in fates.into_iter().flat_map(|fate| pairs().map(|pair| (fate, pair))) {
        let device = Device::new();
        let row = device.post(&first).unwrap();
        fate(&device, row);
        assert!(matches!(device.post(&second), Err(Error::Input(InputError::IdReused(used))) if used == row));
    }
}

#[test]
fn the_same_message_really_goes_again_as_it_went_and_is_never_called_refused() {
    for (is_deleted, (message, _)) in
        [false, true].into_iter().flat_map(|way| pairs().map(|pair| (way, pair)))
    {
        let device = Device::new();
        let packed = swarmpost_envelope::Packed::with_compression(&message, false).unwrap();
        let first = device.with(|tx| tx.post_packed(&peer().address().0, packed, Some("x")));
        let (before, parts) = (device.with(|tx| tx.entry(first)), device.save_all());
        if is_deleted {
            device.with(|tx| tx.delete(first));
        }
        let again = device.post(&message).unwrap();
        let entry = device.with(|tx| tx.entry(again));
        assert_eq!((entry.id, entry.stamp, entry.latest_state()), (before.id, before.stamp, &State::Unknown));
        // No part goes to a swarm that still has the head.
        device.answer(|id| Some(Found { id, is_dropped: false }));
        let heads = device.ready();
        assert_eq!(heads.len(), 1);
        device.with(|tx| tx.outgoing().upload_again(&heads[0]));
        assert_eq!(device.save_all(), parts);
        assert_eq!((device.state(again), again == first), (State::Saved, !is_deleted));
    }
}

#[test]
fn an_id_that_an_earlier_release_used_keeps_its_meaning_too() {
    for is_deleted_by_it in [false, true] {
        let (device, (first, second)) = (Device::new(), pairs()[1].clone());
        let row = device.post(&first).unwrap();
        let forget = |tx: &Tx| Ok(tx.db.execute("DELETE FROM sent", []).map(drop)?);
        device.with(|tx| forget(tx).and_then(|()| tx.delete(row)));
        if is_deleted_by_it {
            device.with(forget);
        }
        assert!(matches!(
            device.post(&second),
            Err(Error::Input(InputError::IdReused(_) | InputError::IdRetired))
        ));
        device.post(&first).unwrap();
    }
}

#[test]
fn a_long_text_is_no_file_to_delete_and_programs_get_all_of_it() {
    let device = Device::new();
    let mut parts = device.letter(1, &long_text());
    device.receive(0, &[parts.pop().unwrap()]);
    device.download(Row(1), &parts);
    assert!(matches!(device.refusal(|tx| tx.delete_file(Row(1))), Error::Input(InputError::NoFile(_))));
    assert_eq!(device.shown(), [long_text().text]);
    assert_eq!(device.with(|tx| tx.delivered_after(0, 9))[0].message.text, long_text().text);
}

#[test]
fn a_file_is_not_deleted_while_its_long_caption_is_still_in_the_swarm() {
    let device = Device::new();
    let mut parts = device.letter(1, &Message { text: long_text().text, ..photo() });
    device.receive(0, &[parts.pop().unwrap()]);
    device.refusal(|tx| tx.delete_file(Row(1)));
    device.download(Row(1), &parts);
    device.with(|tx| tx.delete_file(Row(1)));
    assert_eq!(device.with(|tx| tx.content(Row(1))), long_text());
}

#[test]
fn a_lost_file_keeps_its_size_when_it_is_deleted() {
    let device = Device::new();
    let mut parts = device.letter(1, &Message { text: long_text().text, ..photo() });
    device.receive(0, &[parts.pop().unwrap()]);
    device.with(|tx| tx.lose(Row(1), crate::Loss::Expired));
    device.with(|tx| tx.delete_file(Row(1)));
    assert_eq!(device.with(|tx| tx.entry(Row(1))).bytes, photo().data.len() as u64);
}

#[test]
fn an_urgent_file_that_is_refused_lets_the_file_that_it_overtook_go_in_every_round() {
    let (device, mailbox) = (Device::new(), peer().mailbox());
    let rows = [photo(), Message { urgent: true, ..photo() }].map(|message| device.queue(message));
    let refuse_next = || {
        device.with(|tx| {
            let next = tx.outgoing().unsaved_parts(&mailbox, 1)?.remove(0);
            let parcel = tx.outgoing().part_parcel(next.place, next.index)?.unwrap();
            tx.outgoing().mark_refused(&mailbox, std::slice::from_ref(&parcel), &Refusal::MailboxFull)?;
            Ok((parcel.row, tx.outgoing().is_settled()?))
        })
    };
    for _ in 0..2 {
        assert_eq!([refuse_next(), refuse_next()], [(rows[1], false), (rows[0], true)]);
        device.with(|tx| tx.retry_refused());
    }
    refuse_next();
    device.save_all();
    assert_eq!(rows.map(|row| device.state(row)), [State::Saved, State::Refused(Refusal::MailboxFull)]);
}

#[test]
fn a_message_that_one_unanswered_attempt_keeps_unknown_still_says_what_holds_it_up() {
    let device = Device::new();
    let row = device.queue(Message::text("hello"));
    device.with(|tx| tx.outgoing().doubt(row));
    let reason = || device.with(|tx| tx.line(tx.entry(row)?)).reason;
    assert_eq!(reason(), None);
    device.attempt(Verdict::NotStored);
    assert_eq!((device.state(row), reason()), (State::Unknown, Some(Refusal::NoQuorum.to_string())));
}
