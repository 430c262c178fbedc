//! Parts that no head claims.

use swarmpost_base::NodeId;
use swarmpost_base::limits::{MESSAGE_BYTES_MAX, PART_BYTES_MAX};
use swarmpost_wire::mail::{Item, ItemKind, Refusal, Reply};

use crate::fleet::{DAY, Fleet};
use crate::worker::{Mail, Owner, head, part, refused_after, saved, sized, text};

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
