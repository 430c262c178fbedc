//! Receipts, between two stores.

use rand::RngExt;

use super::revisions::{author, reader, reader_key, urgent};
use super::*;
use crate::social::Receipt::{self, *};

const DAY: u64 = 86_400_000;

impl Device {
    fn receipts(&self) -> Vec<Option<Receipt>> {
        self.lines().into_iter().filter(|line| line.to.is_some()).map(|line| line.receipt).collect()
    }

    fn tell(&self, text: &str) -> Vec<Item> {
        self.write(Message::text(text));
        self.heads_sent()
    }

    fn pass_days(&self, days: u64) {
        self.wall.set(WallTime(self.wall.get().0 + days * DAY));
    }
}

#[test]
fn only_a_letter_that_goes_anyway_confirms_and_only_what_has_come_whole() {
    let (author, reader) = (author(), reader());
    for message in [urgent("1"), Message::text("never comes"), photo(), Message::text("4")] {
        author.write(message);
    }
    let heads = author.heads_sent();
    reader.get(&[3, 0, 2].map(|place| heads[place].clone()));
    reader.with(|tx| tx.mark_read(&reader.other(), Row(3)));
    assert_eq!((reader.heads_sent(), author.receipts()), (vec![], vec![None; 4]));
    author.get(&reader.tell("hello"));
    assert_eq!(author.receipts(), [Some(Delivered), None, None, Some(Delivered)]);

    let part = |index| author.with(|tx| Ok(tx.db.files().part(Row(3), index)?));
    let parts =
        (0..3).map(|index| Item { body: part(index), kind: ItemKind::Part { index }, ..heads[2].clone() });
    reader.download(reader.wanted().unwrap(), &Vec::from_iter(parts));
    author.get(&reader.tell("nice photo"));
    assert_eq!(author.receipts()[1..3], [None, Some(Delivered)]);
}

#[test]
fn receipts_outlast_their_letters_and_come_through_a_backup_and_to_a_new_device() {
    let (author, reader) = (author(), reader());
    reader.get(&author.tell("report"));
    let restored_reader = Device::new();
    restored_reader.take_backup_of(&reader);
    restored_reader.with(|tx| tx.set_timer(&peer().address().0, 60));
    author.get(&restored_reader.tell("thanks"));
    author.with(|tx| tx.mark_read(&reader_key(), tx.history(&reader_key(), None, 1)?[0].row));
    author.pass_days(1);
    author.with(|tx| tx.erase_expired());
    let [restored, linked] = [self::author(), self::author()];
    restored.take_backup_of(&author);
    linked.with(|tx| author.with(|from| Ok(from.devices().hand_history(tx.devices()))));
    for device in [author, restored, linked] {
        assert_eq!((device.lines().len(), device.receipts()), (1, vec![Some(Delivered)]));
    }
}

#[test]
fn a_receipt_rides_once_a_day_and_again_when_its_letter_or_its_message_goes_again() {
    let (author, reader) = (author(), reader());
    let keys = swarmpost_envelope::MailboxKeys::Person(peer().keys().clone());
    let runs = |heads: Vec<Item>| swarmpost_envelope::open(&keys, &heads[0]).unwrap().receipts.len();
    let heads = [author.tell("1"), author.tell("2"), author.tell("3")].concat();
    reader.get(&[2, 0, 1].map(|place| heads[place].clone()));
    assert_eq!([runs(reader.tell("a")), runs(reader.tell("b"))], [1, 0]);
    reader.with(|tx| tx.resend(Row(4)));
    assert_eq!(runs(reader.heads_sent()), 1);
    reader.pass_days(1);
    assert_eq!([runs(reader.tell("c")), runs(reader.tell("d"))], [1, 0]);
    reader.get(&heads[..1]);
    assert_eq!(runs(reader.tell("e")), 1);
}

#[test]
fn got_it_is_sent_once_and_only_for_urgent_mail_from_a_person() {
    let (author, reader) = (author(), reader());
    author.write(Message::text("report"));
    author.write(urgent("leave"));
    reader.get(&author.heads_sent());
    let offers = || Vec::from_iter(reader.lines().iter().map(|line| line.may_acknowledge));
    assert_eq!(offers(), [false, true]);
    for (device, row) in [(&reader, 1), (&author, 2)] {
        assert!(matches!(
            device.refusal(|tx| tx.acknowledge(Row(row))),
            Error::Input(InputError::NeedsNoReceipt(_))
        ));
    }
    assert_eq!(reader.with(|tx| tx.acknowledge(Row(2))), reader.with(|tx| tx.acknowledge(Row(2))));
    assert_eq!((offers(), reader.with(|tx| tx.needs())), (vec![false; 2], vec![]));
    author.get(&reader.heads_sent());
    assert_eq!((author.receipts(), author.shown()), (vec![Some(Delivered), Some(Acknowledged)], vec![]));
}

#[test]
fn expired_mail_is_named_if_it_is_urgent_or_passed_by_and_goes_again_unless_it_is_timed() {
    let (author, reader) = (author(), reader());
    let [passed, _, _] =
        [Message::text("passed"), urgent("urgent"), Message::text("last")].map(|it| author.write(it));
    author.with(|tx| tx.set_timer(&reader_key(), 100 * 86_400));
    let timed = author.write(urgent("timed"));
    author.pass_days(10);
    let heads = author.heads_sent();
    author.pass_days(14);
    assert_eq!(author.receipts(), [None; 4]);
    author.refusal(|tx| tx.resend_lost(passed));
    author.pass_days(1);
    assert_eq!(author.receipts(), [None, Some(Expired), None, Some(Expired)]);
    reader.get(&heads[1..2]);
    author.get(&reader.tell("hello"));
    assert_eq!(author.receipts(), [Some(Expired), Some(Delivered), None, Some(Expired)]);
    assert_eq!(Vec::from_iter(author.lines().iter().filter(|it| it.may_resend).map(|it| it.row)), [passed]);
    author.refusal(|tx| tx.resend_lost(timed));

    author.with(|tx| tx.resend_lost(passed));
    reader.get(&author.heads_sent());
    assert_eq!(author.receipts()[0], None);
    author.get(&reader.tell("thanks"));
    assert_eq!(author.receipts()[0], Some(Delivered));
}

#[test]
fn a_device_that_uses_its_numbers_again_takes_no_old_receipt_for_new_mail() {
    let (author, copy, reader) = (author(), author(), reader());
    reader.get(&[author.tell("1"), author.tell("2")].concat());
    let old = reader.tell("hello");
    copy.pass_days(1);
    // Both stores have drawn the same numbers so far.
    copy.with(|tx| Ok([tx.random_id(), tx.random_id(), tx.random_id()]));
    let heads = ["1 again", "2 again", "3"].map(|text| copy.tell(text));
    reader.get(&[heads[0].clone(), heads[2].clone()].concat());
    copy.get(&[old, reader.tell("thanks")].concat());
    assert_eq!(copy.receipts(), [Some(Delivered), None, Some(Delivered)]);
}

#[test]
fn under_random_losses_and_orders_delivered_means_stored_and_is_seldom_missed() {
    let (mut stored_count, mut confirmed_count) = (0, 0);
    for seed in 0..8 {
        let (mut random, author, mut reader) = (Random::seed_from_u64(seed), author(), reader());
        let (mut waiting, mut stored) = (Vec::new(), Vec::new());
        for step in 0..150 {
            [&author, &reader].iter().for_each(|it| it.wall.set(WallTime(step * DAY / 20)));
            match random.random_range(0..20) {
                0..9 => waiting.extend(author.tell(&step.to_string())),
                9..16 if !waiting.is_empty() => {
                    let head = waiting.remove(random.random_range(0..waiting.len().min(3)));
                    stored.push(head.id);
                    reader.get(&[head]);
                }
                16 => _ = waiting.pop(),
                17 => author.get(&reader.tell("hello")),
                18 => _ = reader.tell("this expires"),
                _ if step % 3 == 0 => {
                    let restored = Device::new();
                    restored.wall.set(reader.wall.get());
                    restored.with(|tx| Ok(Vec::from_iter((0..step * 150).map(|_| tx.random_id()))));
                    restored.take_backup_of(&reader);
                    reader = restored;
                }
                _ => {}
            }
        }
        author.get(&reader.tell("goodbye"));
        for entry in
            author.with(|tx| tx.history(&reader_key(), None, 999)).into_iter().filter(|it| it.outgoing)
        {
            let is_stored = stored.contains(&entry.id);
            let is_confirmed = author.with(|tx| tx.line(entry)).receipt == Some(Delivered);
            assert!(is_stored || !is_confirmed, "seed {seed}");
            (stored_count, confirmed_count) =
                (stored_count + u32::from(is_stored), confirmed_count + u32::from(is_confirmed));
        }
    }
    println!("{confirmed_count} of {stored_count}");
    assert!(confirmed_count * 10 >= stored_count * 9, "{confirmed_count} of {stored_count}");
}

#[test]
fn a_cancelled_message_is_not_delivered_though_a_copy_of_the_home_has_used_its_number() {
    let (author, copy, reader) = (author(), author(), reader());
    reader.get(&author.tell("1"));
    copy.pass_days(1);
    copy.with(|tx| tx.cancel(tx.post(&reader_key(), Message::text("1 again"), None)?));
    reader.get(&copy.tell("2"));
    copy.get(&reader.tell("thanks"));
    assert_eq!(copy.receipts(), [None, Some(Delivered)]);
}

#[test]
fn saved_mail_that_never_came_is_not_delivered_though_a_copy_of_the_home_has_used_its_number() {
    let (author, copy, reader) = (author(), author(), reader());
    reader.get(&author.tell("1"));
    copy.pass_days(1);
    copy.with(|tx| Ok([tx.random_id(), tx.random_id(), tx.random_id()]));
    copy.tell("never fetched");
    reader.get(&copy.tell("2"));
    copy.get(&reader.tell("thanks"));
    assert_eq!(copy.receipts(), [None, Some(Delivered)]);

    reader.get(&[copy.tell("3"), copy.tell("4")].concat());
    copy.get(&reader.tell("thanks again"));
    assert_eq!(copy.receipts(), [None, Some(Delivered), Some(Delivered), Some(Delivered)]);
}

#[test]
fn a_home_takes_no_receipt_for_what_its_copy_wrote_later() {
    let (author, copy, reader) = (author(), author(), reader());
    author.tell("never fetched");
    copy.pass_days(1);
    copy.with(|tx| Ok([tx.random_id(), tx.random_id(), tx.random_id()]));
    reader.get(&copy.tell("1 again"));
    author.get(&reader.tell("thanks"));
    assert_eq!(author.receipts(), [None]);
}

#[test]
fn a_long_run_is_confirmed_though_some_of_its_messages_are_deleted() {
    let (author, reader) = (author(), reader());
    (0..70).for_each(|turn| reader.get(&author.tell(&turn.to_string())));
    author.with(|tx| tx.delete(Row(40)));
    author.get(&reader.tell("thanks"));
    assert_eq!(author.receipts(), [Some(Delivered); 69]);
}

#[test]
fn a_run_that_ends_with_an_old_letter_confirms_no_new_one_of_the_same_second() {
    let (author, copy, reader) = (author(), author(), reader());
    author.tell("expires");
    reader.get(&author.tell("2"));
    copy.pass_days(1);
    copy.with(|tx| Ok([(); 9].map(|()| tx.random_id())));
    reader.get(&copy.tell("1 again"));
    copy.tell("never fetched");
    copy.get(&reader.tell("thanks"));
    assert_eq!(copy.receipts()[1], None);
}

#[test]
fn a_linked_device_counts_a_receipt_that_came_before_its_messages() {
    let (author, linked, reader) = (author(), author(), reader());
    reader.get(&[author.tell("1"), author.tell("2")].concat());
    linked.get(&reader.tell("thanks"));
    linked.with(|tx| author.with(|from| Ok(from.devices().hand_history(tx.devices()))));
    assert_eq!(linked.receipts(), [Some(Delivered); 2]);
}
