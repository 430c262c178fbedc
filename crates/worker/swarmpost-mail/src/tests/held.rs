//! Files that wait in the swarm: whose they are, and what their reader is told.

use super::*;

fn holding() -> (Device, Item, Row) {
    let device = Device::new();
    let head = device.letter(1, &photo()).pop().unwrap();
    device.with(|tx| tx.set_low_data(true));
    device.receive(0, std::slice::from_ref(&head));
    let row = device.with(|tx| tx.unnoted_files(9))[0].row;
    (device, head, row)
}

#[test]
fn a_blocked_senders_files_are_fetched_only_on_request() {
    let (device, _, row) = holding();
    let block = |blocked| device.with(|tx| tx.set_blocked(&peer().address(), blocked));
    block(true);
    device.with(|tx| tx.set_low_data(false).and_then(|()| tx.set_disk_budget(DiskBudget::default())));
    assert_eq!(device.wanted(), None);
    block(false);
    assert_eq!(device.wanted(), Some(row));
    block(true);
    assert_eq!(device.wanted(), None);
    device.with(|tx| tx.request_attachment(row));
    assert_eq!(device.wanted(), Some(row));
}

#[test]
fn a_lost_file_that_is_sent_again_is_announced_again() {
    let (device, head, _) = holding();
    let announce = || {
        let entry = device.with(|tx| tx.unnoted_files(9)).pop()?;
        device.with(|tx| tx.note_file(&entry));
        Some(entry.state == State::Lost)
    };
    let expire = |after| device.with(|tx| device.page(tx, after, 1, &[]));
    assert_eq!([announce(), announce()], [Some(false), None]);
    expire(0);
    assert_eq!([announce(), announce()], [Some(true), None]);
    device.receive(1, &[head]);
    assert_eq!([announce(), announce()], [Some(false), None]);
    expire(1);
    assert_eq!([announce(), announce()], [Some(true), None]);
}

#[test]
fn somebody_written_to_by_a_draft_is_no_stranger() {
    let device = Device::new();
    device.with(|tx| tx.set_disk_budget(DiskBudget { stranger_bytes: 0, ..DiskBudget::default() }));
    device.queue(Message::text("reports?"));
    device.receive(0, &[device.letter(1, &photo()).pop().unwrap()]);
    assert!(device.wanted().is_some());
}

#[test]
fn strangers_unseen_text_keeps_to_its_budget_and_the_rest_comes_once_that_is_read() {
    let (device, spam) = (Device::new(), Message::text("spam ".repeat(1600)));
    let (peer, to) = (peer(), Destination::Person(device.store.identity().address()));
    let letter = |number: u128| {
        swarmpost_envelope::seal(&peer, &to, MessageId(number.to_le_bytes()), Stamp::default(), &spam)
    };
    let letters = Vec::from_iter((0..1500).flat_map(|number| letter(number).unwrap()));
    let fetch = || {
        device.with(|tx| tx.incoming().open_kept());
        for page in letters[device.cursor() as usize..].chunks(100) {
            device.receive(device.cursor(), page);
        }
        device.with(|tx| Ok((tx.db.messages().count()?, tx.crowded_out()?)))
    };
    let (stored, waiting) = fetch();
    assert!(stored * 9000 <= crate::letters::crowding::UNSEEN_BYTES_MAX && stored + waiting == 1500);
    assert_eq!((fetch(), device.droppable(0)), ((stored, waiting), stored));
    device.with(|tx| tx.mark_read(&peer.address().0, Row(stored as i64)));
    assert_eq!(fetch(), (1500, 0));
}

#[test]
fn no_cause_is_named_for_a_part_that_the_swarm_only_lacks() {
    let (device, _, row) = holding();
    device.with(|tx| tx.request_attachment(row));
    device.with(|tx| tx.downloading().store_part(row, 0, None, false));
    let file = device.with(|tx| tx.line(tx.entry(row)?)).file.unwrap();
    assert_eq!(file.reason.as_deref(), Some("its swarm no longer has it"));
}

#[test]
fn a_held_file_that_may_have_expired_before_a_drop_is_not_said_to_have_been_dropped() {
    for (seconds, reason) in [(59, "another of your devices dropped it"), (60, "its swarm no longer has it")]
    {
        let (device, _, row) = holding();
        device.wall.set(WallTime(1000 * seconds));
        device.with(|tx| tx.incoming().take_look(&device.mailbox(), &Page { dropped: 2, ..Page::default() }));
        assert_eq!(device.with(|tx| tx.line(tx.entry(row)?)).file.unwrap().reason.as_deref(), Some(reason));
    }
}
