//! Parts that no head claims.

use swarmpost_base::NodeId;
use swarmpost_base::limits::{MESSAGE_BYTES_MAX, PART_BYTES_MAX};
use swarmpost_wire::mail::{Item, ItemKind, NotSaved, Op, Refusal, Reply, Room};

use crate::fleet::{DAY, Fleet, SECOND, nodes};
use crate::worker::{Mail, Owner, head, part, refused_after, saved, sized, text, texts};

const LEADER: NodeId = NodeId(1);

fn with_quota(bytes: u64) -> (Fleet, Owner) {
    let mut fleet = Fleet::new(5);
    fleet.change(|_, roster| roster.policy.mailbox_bytes_max = bytes);
    (fleet, Owner::new(1))
}

fn file(number: u32) -> Vec<Item> {
    (0..6).map(|index| part(number, index)).chain([head(number, 6)]).collect()
}

#[test]
fn of_two_files_that_together_pass_the_quota_one_is_saved_and_the_other_after_a_drop() {
    let (mut fleet, ada) = with_quota(10 * 4096);
    let interleaved = file(1).into_iter().zip(file(2)).flat_map(<[Item; 2]>::from).collect();
    assert_eq!(fleet.send(LEADER, &ada, interleaved), refused_after(13, Refusal::MailboxFull));
    assert_eq!(fleet.send(LEADER, &ada, vec![text(3)]), saved(1));
    assert_eq!(fleet.drop(LEADER, &ada, 2), Reply::Dropped);
    assert_eq!(fleet.send(LEADER, &ada, file(2)), saved(7));
    assert_eq!(fleet.has_parts(LEADER, &ada, 2, 6), [true; 6]);
}

/// Leaves each disk less room than two of those files take.
fn shrink_disks(fleet: &mut Fleet) {
    const RESERVE_BYTES: u64 = 64 << 20;
    for node in fleet.nodes.values() {
        node.data.set_capacity(Some(node.data.used_bytes() + RESERVE_BYTES + 11 * 4096));
    }
}

#[test]
fn a_drop_always_makes_room_while_the_disks_have_it() {
    let (mut fleet, ada) = with_quota(10 * 4096);
    for number in 1..=20 {
        assert_eq!(fleet.send(LEADER, &ada, file(number)), saved(7));
        assert_eq!(fleet.drop(LEADER, &ada, number.into()), Reply::Dropped);
    }
    assert_eq!(fleet.pages(NodeId(2), &ada, ada.fetch()).unwrap()[0].room, Room::Enough);

    shrink_disks(&mut fleet);
    assert_eq!(fleet.send(LEADER, &ada, file(21)), refused_after(1, Refusal::MailboxFull));
    assert_eq!(fleet.pages(NodeId(2), &ada, ada.fetch()).unwrap()[0].room, Room::OnlyShort);
    fleet.nodes.values().for_each(|node| node.data.set_capacity(None));
    assert_eq!(fleet.send(LEADER, &ada, file(21)), saved(7));
}

#[test]
fn on_half_full_disks_dropped_files_fill_twice_the_quota_until_they_expire_and_keep_no_text_out() {
    let (mut fleet, ada) = (Fleet::new(10), Owner::new(1));
    fleet.change(|_, roster| roster.policy.mailbox_bytes_max = 10 * 4096);
    let refused = |fleet: &mut Fleet, member| match fleet.send(member, &ada, file(9)) {
        Reply::Sent { rest, .. } => rest == Some(NotSaved::Refused(Refusal::MailboxFull)),
        _ => false,
    };
    // This expires first, so that a newcomer starts from a snapshot that already counts the files as gone.
    fleet.store(LEADER, &ada, &[text(100)]);
    fleet.age(DAY * 10);
    for number in 1..=3 {
        fleet.store(LEADER, &ada, &file(number));
        assert_eq!(fleet.drop(LEADER, &ada, u64::from(number) + 1), Reply::Dropped);
    }
    shrink_disks(&mut fleet);
    assert!(refused(&mut fleet, LEADER));
    assert_eq!(fleet.send(LEADER, &ada, vec![text(4)]), saved(1));
    fleet.age(DAY * 6);
    // A newcomer learns of them from the log alone.
    let newcomers = nodes([6, 7, 8, 9, 10]);
    fleet.nodes.values().for_each(|node| node.data.set_capacity(None));
    fleet.move_to(&newcomers);
    // This outlasts the dropped files, so the disks stay half full.
    let large = (0..4).map(|index| sized(1, ItemKind::Part { index }, PART_BYTES_MAX));
    fleet.change(|_, roster| roster.policy.mailbox_bytes_max = 40 * 4096);
    fleet.store(newcomers[0], &Owner::new(3), &Vec::from_iter(large.chain([head(1, 4)])));
    fleet.change(|_, roster| roster.policy.mailbox_bytes_max = 10 * 4096);
    shrink_disks(&mut fleet);
    assert!(refused(&mut fleet, newcomers[0]), "after a move");
    // One more text leaves the mailbox to the checkpoint, and many leave it to a batch of the index.
    for others in [200..=205, 300..=340] {
        fleet.store(newcomers[0], &ada, &[text(others.start() + 50)]);
        fleet.store(newcomers[0], &Owner::new(2), &texts(others));
        fleet.run_for(10 * SECOND);
        for member in newcomers {
            fleet.kill(member);
            fleet.start(member);
        }
        fleet.run_for(10 * SECOND);
        assert!(refused(&mut fleet, newcomers[0]), "after a restart");
    }
    assert_eq!(fleet.pages(newcomers[0], &ada, ada.fetch()).unwrap()[0].room, Room::Little);
    fleet.change(|_, roster| roster.policy.mailbox_bytes_max = 8 * 4096);
    fleet.run_for(SECOND);
    assert_eq!(fleet.pages(newcomers[0], &ada, ada.fetch()).unwrap()[0].room, Room::OnlyShort);
    assert_eq!(fleet.send(newcomers[0], &ada, vec![text(5)]), saved(1));
    fleet.age(DAY * 9);
    shrink_disks(&mut fleet);
    assert_eq!(fleet.send(newcomers[0], &ada, file(9)), saved(7));
}

#[test]
fn abandoned_uploads_keep_out_neither_a_text_nor_a_file() {
    let (mut fleet, ada) = with_quota(10 * 4096);
    (1..=5).for_each(|number| fleet.store(LEADER, &ada, &file(number)[..6]));
    fleet.store(LEADER, &ada, &[file(6), vec![text(7)]].concat());
    assert_eq!(fleet.read(LEADER, &ada, 0), Mail::of(vec![head(6, 6), text(7)]));
}

#[test]
fn an_upload_stops_as_soon_as_its_message_cannot_fit() {
    let (mut fleet, ada) = with_quota(4 * 4096);
    assert_eq!(fleet.send(LEADER, &ada, file(1)), refused_after(4, Refusal::MailboxFull));
}

#[test]
fn a_flood_of_parts_is_bounded_and_holds_up_only_files_for_a_day() {
    let (mut fleet, ada) = with_quota(1 << 20);
    let stray = |number| sized(number, ItemKind::Part { index: 0 }, PART_BYTES_MAX);
    let allowed = (10 * MESSAGE_BYTES_MAX / PART_BYTES_MAX) as u32;
    for first in (0..allowed).step_by(4) {
        assert_eq!(fleet.send(LEADER, &ada, (first..first + 4).map(stray).collect()), saved(4));
    }
    let next = vec![text(allowed), stray(allowed + 1)];
    assert_eq!(fleet.send(LEADER, &ada, next.clone()), refused_after(1, Refusal::MailboxFull));
    fleet.age(DAY);
    assert_eq!(fleet.send(LEADER, &ada, next), saved(2));
}

#[test]
fn a_drop_undoes_no_upload_that_is_under_way() {
    let (mut fleet, ada) = with_quota(1 << 20);
    fleet.store(LEADER, &ada, &[&file(1)[..3], &file(2)].concat());
    assert_eq!(fleet.drop(LEADER, &ada, 1), Reply::Dropped);
    assert_eq!(fleet.send(LEADER, &ada, file(1)[3..].to_vec()), saved(4));
    assert_eq!(fleet.has_parts(LEADER, &ada, 1, 6), [true; 6]);
    assert_eq!(fleet.has_parts(LEADER, &ada, 2, 6), [false; 6]);
}

#[test]
fn a_large_old_upload_is_renewed_in_steps_that_no_drop_undoes() {
    let (mut fleet, ada) = with_quota(1 << 24);
    fleet.store(LEADER, &ada, &Vec::from_iter((0..300).map(|index| part(1, index))));
    fleet.age(DAY * 3);
    for other in [2, 3] {
        let busy = refused_after(0, Refusal::Busy { retry_after_ms: 100 });
        assert_eq!(fleet.send(LEADER, &ada, vec![head(1, 300)]), busy);
        fleet.store(LEADER, &ada, &file(other));
        assert_eq!(fleet.drop(LEADER, &ada, u64::from(other) - 1), Reply::Dropped);
    }
    assert_eq!(fleet.send(LEADER, &ada, vec![head(1, 300)]), saved(1));
    assert_eq!(fleet.has_parts(LEADER, &ada, 1, 300), [true; 300]);
}

#[test]
fn a_late_head_keeps_no_expired_mail_on_the_disk() {
    let (mut fleet, ada) = with_quota(1 << 24);
    let is_on_disk = |fleet: &mut Fleet, item: Item| {
        let disk = &fleet.node(LEADER).data;
        let files = Vec::from_iter(disk.files().into_iter().map(|(path, _)| path));
        disk.any_durable(|path, bytes| {
            files.iter().any(|file| file == path) && bytes.windows(256).any(|it| it == &item.body[..256])
        })
    };
    fleet.store(LEADER, &ada, &file(1)[..6]);
    fleet.store(LEADER, &ada, &[text(2)]);
    // These close the segment that holds the text.
    fleet.store(LEADER, &ada, &Vec::from_iter((0..300).map(|index| part(3, index))));
    fleet.age(DAY * 13);
    assert!(is_on_disk(&mut fleet, text(2)));
    fleet.store(LEADER, &ada, &[head(1, 6)]);
    fleet.age(DAY * 3);
    fleet.run_for(120 * SECOND);
    assert!(!is_on_disk(&mut fleet, text(2)));
    assert_eq!(fleet.has_parts(LEADER, &ada, 1, 6), [true; 6]);
}

#[test]
fn an_old_part_that_no_disk_can_read_is_asked_of_its_sender() {
    let (mut fleet, ada) = with_quota(1 << 24);
    fleet.store(LEADER, &ada, &[part(1, 0)]);
    fleet.store(LEADER, &ada, &Vec::from_iter((0..300).map(|index| part(3, index))));
    fleet.age(DAY * 2);
    for node in fleet.nodes.values() {
        let mut place = None;
        node.data.any_durable(|path, bytes| {
            let offset = bytes.windows(4096).position(|it| it == part(1, 0).body);
            place = offset.map(|offset| (path.to_owned(), offset as u64));
            place.is_some()
        });
        let (path, offset) = place.unwrap();
        node.data.flip_bit(&path, offset + 100);
    }
    assert_eq!(fleet.send(LEADER, &ada, vec![head(1, 1)]), refused_after(0, Refusal::PartsMissing));
    assert_eq!(fleet.ask(LEADER, &ada, Op::Probe(vec![part(1, 0).item_id()])), Reply::Probed(vec![false]));
    assert_eq!(fleet.send(LEADER, &ada, vec![part(1, 0), head(1, 1)]), saved(2));
    assert_eq!(fleet.has_parts(LEADER, &ada, 1, 1), [true]);
}

#[test]
fn a_probe_for_missing_parts_says_when_those_before_them_could_not_fit() {
    let (mut fleet, ada) = with_quota(2 * PART_BYTES_MAX as u64);
    let mut probe = |index| fleet.ask(LEADER, &ada, Op::Probe(vec![part(1, index).item_id()]));
    assert_eq!([probe(2), probe(3)], [Reply::Probed(vec![false]), Reply::Declined(Refusal::MailboxFull)]);
}
