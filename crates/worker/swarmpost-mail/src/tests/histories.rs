//! A swarm whose history changes, and mail from a later release.

use swarmpost_wire::mail::{Cursor, LossMark, Tag};

use super::*;
use crate::letters::incoming::FORMATS_TRIED;

impl Device {
    fn take(&self, page: Page) {
        assert!(self.with(|tx| tx.incoming().take_page(&self.mailbox(), &page)).is_some());
    }

    fn place(&self) -> Cursor {
        self.with(|tx| tx.incoming().mailbox(&self.mailbox())).unwrap().cursor
    }

    /// Stands in for an upgrade, by undoing what [`later`] did to the kept heads.
    fn upgrade(&self) {
        self.with(|tx| {
            tx.db.execute("UPDATE unopened SET head = unhex('21' || substr(hex(head), 3))", [])?;
            tx.set_setting(FORMATS_TRIED, &[0x11u8, 2])?;
            tx.incoming().open_kept()
        });
    }
}

/// A head as it would be if its suite were the next.
fn later(head: Item) -> Item {
    Item { body: [&[0x22], &head.body[1..]].concat().into(), ..head }
}

#[test]
fn after_a_divergence_all_is_read_again_and_only_what_is_new_is_shown() {
    let device = Device::new();
    let [one, two, three, four] = [1, 2, 3, 4].map(|sequence| device.text(sequence));
    device.take(Page { items: vec![one, two.clone(), three], tag: Tag([1; 8]), ..Page::default() });
    let old = device.place();
    assert_eq!(old, Cursor { number: 3, tag: Tag([1; 8]) });
    // The second is another process's, and comes late.
    (0..2).for_each(|_| device.with(|tx| tx.incoming().diverged(&device.mailbox(), old)));
    assert_eq!((device.place(), device.droppable(0)), (Cursor::default(), 0));
    device.take(Page { expired: 1, items: vec![two, four], tag: Tag([2; 8]), ..Page::default() });
    assert_eq!(device.shown(), ["1", "2", "3", "4"]);
    let summary = device.with(|tx| tx.summary());
    assert_eq!((summary.losses, summary.expired), (1, 0));
}

#[test]
fn new_mail_that_is_missed_after_a_loss_is_counted_though_its_numbers_were_used_before() {
    let device = Device::new();
    device.receive(0, &device.texts(1..=9));
    let old = device.place();
    device.with(|tx| tx.incoming().diverged(&device.mailbox(), old));
    device.receive(0, &device.texts(1..=2));
    device.take(Page { after: 2, dropped: 3, expired: 1, ..Page::default() });
    let summary = device.with(|tx| tx.summary());
    assert_eq!((summary.dropped, summary.expired), (3, 1));
}

#[test]
fn a_page_of_a_new_history_is_not_skipped_where_it_overlaps_the_old_one() {
    let device = Device::new();
    device.receive(0, &[device.text(1), device.text(2)]);
    device.receive(1, &[device.text(3), device.text(4)]);
    assert_eq!(device.shown(), ["1", "2", "3", "4"]);
}

#[test]
fn each_new_mark_of_loss_is_told_once() {
    let device = Device::new();
    for (mark, told) in [(None, 0), (Some(1), 1), (Some(1), 1), (None, 1), (Some(2), 2)] {
        device.take(Page { loss: mark.map(|mark| LossMark([mark; 8])), ..Page::default() });
        assert_eq!(device.with(|tx| tx.summary()).losses, told);
    }
    assert!(device.events.borrow().contains(&Event::Loss { mailbox: device.mailbox() }));
}

#[test]
fn mail_from_a_later_release_is_kept_and_opened_after_an_upgrade() {
    let device = Device::new();
    let heads = [later(device.text(1)), later(device.letter(2, &photo()).pop().unwrap()), device.text(3)];
    (0..2).for_each(|_| _ = device.receive(0, &heads));
    let summary = device.with(|tx| tx.summary());
    assert_eq!((device.shown(), summary.unopened, summary.unreadable), (vec!["3".into()], 2, 0));
    // The text is safe on the device. The photo's parts are not.
    assert_eq!(device.droppable(0), 1);
    device.upgrade();
    assert_eq!((device.shown(), device.wanted()), (vec!["3".into(), "1".into()], Some(Row(3))));
    assert_eq!(device.with(|tx| tx.summary()).unopened, 0);
}

#[test]
fn past_the_bound_it_stays_in_the_swarm_until_it_expires_or_an_upgrade_fetches_it() {
    for upgrades in [false, true] {
        let (device, most) = (Device::new(), u64::from(UNOPENED_HEADS_MAX));
        let filler = later(device.text(1));
        let filler: Vec<_> = (0..most)
            .map(|id| Item { id: MessageId(u128::from(id).to_le_bytes()), ..filler.clone() })
            .collect();
        device.receive(0, &filler);
        device.receive(most, &[later(device.text(2)), device.text(3)]);
        assert_eq!((device.with(|tx| tx.summary()).left_in_swarm, device.droppable(most)), (1, most));
        if upgrades {
            device.upgrade();
            assert_eq!(device.cursor(), 0);
            device.with(|tx| device.page(tx, 0, most, &[device.text(2), device.text(3)]));
            assert_eq!(
                (device.shown(), device.with(|tx| tx.summary()).expired),
                (vec!["3".into(), "2".into()], 0)
            );
        }
        assert_eq!(device.droppable(if upgrades { 0 } else { most + 1 }), most + 2);
    }
}

#[test]
fn after_a_divergence_a_held_file_stops_a_drop_only_if_the_swarm_still_has_it() {
    let device = Device::new();
    let [lost, kept] = [1, 2].map(|sequence| device.letter(sequence, &photo()).pop().unwrap());
    device.with(|tx| tx.set_low_data(true));
    device.receive(0, &[lost, kept.clone()]);
    let old = device.place();
    device.with(|tx| tx.incoming().diverged(&device.mailbox(), old));
    device.receive(0, &[device.text(3), device.text(4), kept]);
    assert_eq!(device.droppable(0), 2);
}

#[test]
fn a_late_page_does_not_bring_what_was_counted_as_dropped_unless_the_history_has_changed() {
    for (loss, shown) in [(None, &["2", "3"][..]), (Some(LossMark([1; 8])), &["2", "1", "3"])] {
        let device = Device::new();
        device.take(Page { dropped: 1, items: vec![device.text(2)], ..Page::default() });
        device.take(Page { items: device.texts(1..=3), loss, ..Page::default() });
        assert_eq!(device.shown(), shown);
        assert_eq!(device.with(|tx| tx.summary()).dropped, 1);
    }
}

/// The third message is shown at noon, and the swarm then goes back. Also another sender's, which is now its second.
fn gone_back(written_at: u64) -> (Device, Item) {
    let device = Device::new();
    device.wall.set(WallTime(NOON));
    device.keep(2, device.texts(3..=3));
    device.with(|tx| tx.incoming().diverged(&device.mailbox(), Cursor::default()));
    let (other, to) = (Identity::from_seed([3; 32]), Destination::Person(device.store.identity().address()));
    let stamp = Stamp { written_at: WallTime(written_at), ..Stamp::default() };
    let second = swarmpost_envelope::seal(&other, &to, MessageId([9; 16]), stamp, &Message::text("other"));
    (device, second.unwrap().remove(0))
}

fn after_going_back(written_at: u64, has_third: bool) -> Vec<String> {
    let (device, second) = gone_back(written_at);
    let third = if has_third { device.texts(3..=3) } else { Vec::new() };
    device.receive(0, &[vec![device.text(1), second], third].concat());
    device.shown()
}

const NOON: u64 = 12 * 3_600_000;

#[test]
fn after_a_loss_new_mail_from_anybody_follows_what_was_shown() {
    assert_eq!(after_going_back(NOON + 1000, false), ["1", "3", "other"]);
}

#[test]
fn mail_that_outlived_a_loss_keeps_its_place() {
    assert_eq!(after_going_back(NOON - 1000, false), ["1", "other", "3"]);
    // A fast clock moves nothing among mail that the swarm has.
    assert_eq!(after_going_back(2 * NOON, true), ["1", "other", "3"]);
}

/// Only the second page shows that the swarm lacks the third message.
#[test]
fn so_does_new_mail_that_comes_before_a_page_proves_the_loss() {
    let (device, other) = gone_back(NOON + 1000);
    device.with(|tx| tx.incoming().note_fork(&device.mailbox(), Some(2)));
    device.fill(Page { items: vec![device.text(1), other], remaining: 1, ..Page::default() });
    device.receive(2, &[device.text(4)]);
    assert_eq!(device.shown(), ["1", "3", "other", "4"], "new mail took a row before mail that was shown");
}
