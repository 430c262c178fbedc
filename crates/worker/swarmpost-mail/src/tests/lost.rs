//! The order in which lost mail goes again, and the posts that it holds.

use swarmpost_group::{Charter, MembershipId};
use swarmpost_map::{Date, Epoch, EpochName, Epochs, Kept, LossKind};
use swarmpost_wire::custody::Stub;

use super::urgent::long_text;
use super::*;

impl Device {
    /// Hears that saved messages are of an epoch which the map lacks.
    pub(super) fn lose(&self, rows: &[Row]) {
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

    fn hear_of_group(&self) {
        let invite =
            (0u8, Charter::new(&peer(), [3; 16]), "team", MembershipId { joined: 1, leaf: 1 }, None::<()>);
        let notice = swarmpost_base::codec::encode_versioned(2, &invite);
        self.with(|tx| crate::social::testing::hear_notice(tx, peer().address(), &notice));
    }

    fn holds_posts(&self) -> bool {
        self.with(|tx| tx.conversations()).into_iter().find_map(|one| one.group).unwrap().awaits_admins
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

#[test]
fn a_group_that_is_first_heard_of_after_an_unproved_loss_is_held() {
    for is_lost in [false, true] {
        let device = Device::new();
        device.queue(Message::text("1"));
        device.lose(&device.send_all()[..usize::from(is_lost)]);
        device.hear_of_group();
        assert_eq!(device.holds_posts(), is_lost);
    }
}

#[test]
fn a_loss_that_the_shard_lists_does_not_explain_lost_mail_to_a_group_that_has_not_had_it() {
    let (device, map, mut epochs) =
        (Device::new(), TestNetwork::new(4, 1, 5, 1).network.map.clone(), Epochs::default());
    let (name, kept, loss) = (EpochName([1; 4]), Kept::new(1, None), Some(LossKind::Proven));
    epochs
        .begin(Epoch { name, kept, began: Date(1), loss, start: None }, std::time::Duration::from_hours(24));
    let mut stub = Stub::default();
    stub.saved.epoch = EpochName([7; 4]);
    assert!(epochs.has_lost(stub.saved, &Default::default()) && !epochs.is_news_of_loss(stub.saved));
    device.hear_of_group();
    assert!(!device.holds_posts());
    device.with(|tx| tx.groups().hear_of_lost_mail(&map, swarmpost_base::ShardId(0), &epochs, &[stub]));
    assert!(device.holds_posts());
}

#[test]
fn new_mail_is_not_taken_for_forgotten_by_disks_that_are_months_later_than_those_which_saved_it() {
    for loss in [None, Some(LossKind::Restored)] {
        let (device, mailbox, mut stub) = (Device::new(), peer().mailbox(), Stub::default());
        let (mut map, mut epochs) =
            (swarmpost_map::Map::clone(&TestNetwork::new(4, 1, 5, 1).network.map), Epochs::default());
        for day in [1, 2, 200] {
            let (name, began) = (EpochName([day; 4]), Date(1_700_000_000 + u32::from(day) * 86_400));
            let start = Some(swarmpost_map::Start { at: began, ..Default::default() });
            epochs.begin(
                Epoch { name, kept: Kept::new(1, None), began, loss, start },
                std::time::Duration::from_hours(24),
            );
        }
        map.set_epochs(map.shard_of(&mailbox), &epochs);
        (stub.saved.epoch, stub.saved.time) = (EpochName([7; 4]), Date(1_700_000_000 + 200 * 86_400));
        let row = device.queue(Message::text("1"));
        device.send_all();
        device.with(|tx| {
            let item = Item { id: tx.entry(row)?.id, kind: ItemKind::Head { parts: 0 }, body: Bytes::new() };
            let head = Parcel { place: 1, row, item, tried: true, is_labelled: false, is_question: false };
            tx.custody(&map).keep(mailbox, mailbox, &head, stub)
        });
        assert_eq!(device.heal(), [row]);
    }
}
