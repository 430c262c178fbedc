//! The order in which lost mail goes again.

use swarmpost_map::EpochName;
use swarmpost_wire::custody::Stub;

use super::urgent::long_text;
use super::*;

impl Device {
    /// Hears that saved messages are of an epoch which the map lacks.
    fn lose(&self, rows: &[Row]) {
        let (network, mailbox, mut stub) = (TestNetwork::new(4, 1, 5, 1), peer().mailbox(), Stub::default());
        stub.saved.epoch = EpochName([7; 4]);
        for &row in rows {
            self.with(|tx| {
                let Entry { id, parts, .. } = tx.entry(row)?;
                let item = Item { id, kind: ItemKind::Head { parts }, body: Bytes::new() };
                let head =
                    Parcel { place: 1, row, item, tried: true, is_labelled: false, is_question: false };
                // A stub is kept as its message is saved, which was before any repeat was queued.
                tx.db.messages().set_phase(row, swarmpost_store::Phase::Done)?;
                tx.custody(&network.network.map).keep(mailbox, mailbox, &head, stub)
            });
        }
    }

    /// Saves all that may go, in a swarm that holds none of it. Returns the order of the heads.
    fn heal(&self) -> Vec<Row> {
        let mut saved = Vec::new();
        loop {
            self.find_nothing();
            match self.send_all() {
                more if more.is_empty() => return saved,
                more => saved.extend(more),
            }
        }
    }

    fn find_nothing(&self) {
        self.with(|tx| {
            let questions = tx.outgoing().questions(&peer().mailbox())?;
            questions.iter().try_for_each(|question| tx.outgoing().take_answer(question, None))
        });
    }
}

#[test]
fn a_lost_long_text_keeps_its_place_and_waits_for_no_file_or_allowance() {
    for is_low_data in [false, true] {
        let device = Device::new();
        let large = Message::file("large.bin", swarmpost_base::testing::noise(3, 1_200_000));
        let lost = [large, Message::text("1"), long_text(2), Message::text("3")].map(|it| device.queue(it));
        device.send_all();
        device.with(|tx| tx.set_low_data(is_low_data));
        let new = [Message::text("4"), photo()].map(|it| device.queue(it));
        device.lose(&lost);
        assert_eq!(device.with(|tx| tx.outgoing().urgent()), []);
        assert_eq!(device.heal(), [&lost[1..], &new, &lost[..usize::from(!is_low_data)]].concat());
    }
}

#[test]
fn urgent_mail_follows_a_lost_long_text() {
    let device = Device::new();
    let lost = device.queue(long_text(1));
    device.lose(&device.send_all());
    let new = device.queue(Message { urgent: true, ..long_text(2) });
    assert_eq!(device.heal(), [lost, new]);
}

#[test]
fn no_text_waits_for_a_lost_long_one_that_has_no_room() {
    let device = Device::new();
    let [_, short] = [long_text(1), Message::text("2")].map(|it| device.queue(it));
    let mut lost = device.send_all();
    lost.sort();
    device.lose(&lost);
    device.find_nothing();
    assert!(device.ready().is_empty());
    device.refuse_part(Refusal::MailboxFull);
    assert_eq!(device.ready()[0].row, short);
}

#[test]
fn a_queued_repeat_of_a_lost_text_moves_up_to_its_place() {
    for first in [Message::text("1"), long_text(1)] {
        let (device, to) = (Device::new(), peer().address().0);
        let post = || device.with(|tx| tx.post(&to, first.clone(), Some("x")));
        let one = post();
        device.heal();
        let two = device.queue(Message::text("2"));
        device.heal();
        let new = device.queue(Message::text("3"));
        post();
        device.lose(&[one, two]);
        assert_eq!(device.heal(), [one, two, new]);
    }
}
