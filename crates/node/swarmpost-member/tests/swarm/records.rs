//! Mailboxes with a record: changing it, posting under it, reading by it, and keeping it.

use std::sync::Arc;

use bytes::Bytes;
use swarmpost_base::{NodeId, codec};
use swarmpost_service::Event;
use swarmpost_wire::held::Held;
use swarmpost_wire::mail::{Fetch, Item, Op, PartRange, Refusal, Reply};
use swarmpost_wire::peer::CircuitId;
use swarmpost_wire::record::{
    HISTORY, Known, LEASE, Put, Record, SLOT_BYTES_MAX, SUMS, ShelfSum, Shelves, SignedRecord, Slot,
};

use crate::fleet::{DAY, Fleet, SECOND, nodes};
use crate::worker::{Owner, head, id, part, refused_after, saved, text, texts};

const LEADER: NodeId = NodeId(1);
const FOLLOWER: NodeId = NodeId(2);
const KEYS: u8 = 3;

/// One state of a group, as a member's device holds it.
#[derive(Clone)]
struct Group {
    admin: Owner,
    /// Its read key and its posting key.
    keys: [Owner; 2],
    held: Held,
}

impl Group {
    fn new(seed: u8) -> Self {
        Self { admin: Owner::new(seed), keys: [0, 0].map(Owner::new), held: Held::default() }
    }

    /// The next record, with keys made from `seed`, and its first `slots` slots written.
    fn changed(&self, seed: u8, slots: u32) -> Self {
        let (parent, keys) = (self.held.id(), [seed, !seed].map(Owner::new));
        let slot = |shelf, index, data: Bytes| Slot { shelf, index, written: parent.number + 1, data };
        let data = Bytes::from(vec![seed; SLOT_BYTES_MAX]);
        let mut changed: Vec<_> = (0..slots).map(|index| slot(KEYS, index, data.clone())).collect();
        changed.push(slot(HISTORY, parent.number, parent.tag.to_vec().into()));
        let mut all = self.held.slots().clone();
        changed.iter().cloned().for_each(|slot| all.put(slot));
        for shelf in [HISTORY, KEYS] {
            let sum =
                slot(SUMS, shelf.into(), codec::encode(&ShelfSum { first: 0, hash: all.hash(shelf) }).into());
            all.put(sum.clone());
            changed.push(sum);
        }
        let (number, reader, poster) = (parent.number + 1, keys[0].0.public(), Some(keys[1].0.public()));
        let record =
            Record { number, reader, poster, sums: all.hash(SUMS), body: Bytes::new(), extras: vec![] };
        let record = SignedRecord::new(&self.admin.mailbox(), record, &self.admin.0);
        Self { admin: self.admin.clone(), keys, held: self.held.clone().followed_by(record, changed) }
    }

    fn pieces(&self, base: u32) -> Vec<Put> {
        self.held.upload(base, Shelves::default())
    }

    fn begin(&self, fleet: &mut Fleet, member: NodeId, signer: &Owner, op: Op) -> CircuitId {
        fleet.open(member, self.admin.mailbox(), signer, op)
    }

    fn ask(&self, fleet: &mut Fleet, signer: &Owner, op: Op) -> Reply {
        let circuit = self.begin(fleet, FOLLOWER, signer, op);
        fleet.replies(circuit).remove(0)
    }

    fn put_pieces(&self, fleet: &mut Fleet, pieces: &[Put]) -> Result<(), Refusal> {
        pieces.iter().try_for_each(|put| {
            match self.ask(fleet, &self.keys[0], Op::PutRecord(put.clone().into())) {
                Reply::RecordPut => Ok(()),
                Reply::Declined(refusal) => Err(refusal),
                other => panic!("{other:?}"),
            }
        })
    }

    /// Sends what this record changed.
    fn put(&self, fleet: &mut Fleet) -> Result<(), Refusal> {
        self.put_pieces(fleet, &self.pieces(self.held.id().number - 1))
    }

    fn post(&self, fleet: &mut Fleet, items: Vec<Item>) -> Reply {
        self.ask(
            fleet,
            &self.keys[1],
            Op::PostIn {
                era: Default::default(),
                is_exact: true,
                books: None,
                record: self.held.id(),
                items,
            },
        )
    }

    fn known(&self) -> Known {
        Known { id: self.held.id(), shelves: Shelves::ALL }
    }

    fn fetch(&self, fleet: &mut Fleet, member: NodeId, follow: bool) -> CircuitId {
        let fetch = Fetch { follow, record: Some(self.known()), ..Fetch::default() };
        self.begin(fleet, member, &self.keys[0], Op::Fetch(fetch))
    }

    /// The mail in a stream, and what its pages of the record make of this state.
    fn learn(&self, replies: Vec<Reply>) -> (Vec<Item>, Held) {
        let (mut items, mut record, mut slots) = (Vec::new(), None, Vec::new());
        for reply in replies {
            match reply {
                Reply::Page(page) => items.extend(page.items),
                Reply::Record(page) => {
                    record = record.or(page.record);
                    slots.extend(page.slots);
                }
                other => panic!("{other:?}"),
            }
        }
        (items, record.map_or(self.held.clone(), |record| self.held.clone().followed_by(record, slots)))
    }

    /// The record in force, as anyone may get it.
    fn in_force(&self, fleet: &mut Fleet, member: NodeId) -> Held {
        let blank = Self { held: Held::default(), ..self.clone() };
        let circuit = self.begin(fleet, member, &Owner::new(0), Op::GetRecord(blank.known()));
        blank.learn(fleet.replies(circuit)).1
    }
}

fn founded(node_count: u32) -> (Fleet, Group) {
    let (mut fleet, group) = (Fleet::new(node_count), Group::new(1).changed(10, 2));
    group.put(&mut fleet).unwrap();
    (fleet, group)
}

#[test]
fn of_two_changes_made_at_once_one_is_in_force_and_the_other_is_stale() {
    let (mut fleet, first) = founded(5);
    let rivals = [11, 12].map(|seed| first.changed(seed, 1));
    let circuits = rivals.each_ref().map(|rival| {
        rival.begin(&mut fleet, LEADER, &rival.keys[0], Op::PutRecord(rival.pieces(1).remove(0).into()))
    });
    let replies = circuits.map(|circuit| fleet.replies(circuit).remove(0));
    assert_eq!(replies, [Reply::RecordPut, Reply::Declined(Refusal::Stale)]);
    assert_eq!(rivals[0].put(&mut fleet), Ok(()), "the answer may have been lost");
    assert_eq!(
        rivals[1].changed(13, 1).put_pieces(&mut fleet, &rivals[1].changed(13, 1).pieces(1)),
        Err(Refusal::Stale)
    );
    for member in nodes([1, 2, 3, 4, 5]) {
        assert_eq!(first.in_force(&mut fleet, member), rivals[0].held);
    }
}

#[test]
fn a_post_needs_the_record_in_force_and_its_key_but_a_resend_needs_neither() {
    let (mut fleet, old) = founded(5);
    let new = old.changed(11, 1);
    assert_eq!(old.post(&mut fleet, vec![text(1)]), saved(1));
    assert_eq!(new.post(&mut fleet, vec![text(2)]), refused_after(0, Refusal::Behind));
    // The post comes while the change is not yet committed.
    new.begin(&mut fleet, LEADER, &new.keys[0], Op::PutRecord(new.pieces(1).remove(0).into()));
    let late = old.begin(
        &mut fleet,
        LEADER,
        &old.keys[1],
        Op::PostIn {
            era: Default::default(),
            is_exact: true,
            books: None,
            record: old.held.id(),
            items: texts(1..=2),
        },
    );
    assert_eq!(fleet.replies(late), [refused_after(1, Refusal::Stale)]);
    for op in [
        Op::PostIn {
            era: Default::default(),
            is_exact: true,
            books: None,
            record: new.held.id(),
            items: vec![text(3)],
        },
        Op::Send(vec![text(3)]),
    ] {
        assert_eq!(old.ask(&mut fleet, &old.keys[1], op), refused_after(0, Refusal::NotOwner));
    }
    assert_eq!(new.post(&mut fleet, vec![text(2)]), saved(1));
    let circuit = new.fetch(&mut fleet, NodeId(3), false);
    assert_eq!(new.learn(fleet.replies(circuit)).0, texts(1..=2));
    let Reply::Record(page) = old.ask(&mut fleet, &old.keys[0], Op::GetRecord(old.known())) else { panic!() };
    assert_eq!(page.oldest, 1);
}

#[test]
fn only_the_admin_changes_the_record_or_drops_and_only_the_read_key_reads() {
    let (mut fleet, group) = founded(5);
    assert_eq!(group.post(&mut fleet, vec![part(1, 0), head(1, 1)]), saved(2));
    let forged = Group { admin: group.keys[0].clone(), ..group.clone() }.changed(11, 1);
    let parts = Op::Parts(vec![PartRange { id: id(1), first: 0, count: 1, skip_bytes: 0 }]);
    let Reply::Page(page) = group.ask(&mut fleet, &group.keys[0], Op::Fetch(Fetch::default())) else {
        panic!()
    };
    let drop = Op::Drop { through: 1, cursor: page.cursor() };
    for (signer, op) in [
        (&forged.keys[0], Op::PutRecord(forged.pieces(1).remove(0).into())),
        (&group.keys[1], Op::PutRecord(group.pieces(0).remove(0).into())),
        (&group.keys[0], drop.clone()),
        (&group.admin, Op::Fetch(Fetch::default())),
        (&group.keys[1], parts.clone()),
    ] {
        assert_eq!(group.ask(&mut fleet, signer, op), Reply::Declined(Refusal::NotOwner));
    }
    assert!(matches!(group.ask(&mut fleet, &group.keys[0], parts), Reply::Part { body: Some(_), .. }));
    assert_eq!(group.ask(&mut fleet, &group.admin, drop), Reply::Dropped);
}

#[test]
fn an_open_stream_gets_the_new_record_and_no_later_post() {
    let (mut fleet, old) = founded(5);
    let new = old.changed(11, 1);
    let told = old.fetch(&mut fleet, NodeId(3), true);
    let plain =
        old.begin(&mut fleet, NodeId(4), &old.keys[0], Op::Fetch(Fetch { follow: true, ..Fetch::default() }));
    assert_eq!(old.post(&mut fleet, vec![text(1)]), saved(1));
    fleet.run_for(SECOND);
    // Both entries are applied in one step.
    new.begin(&mut fleet, LEADER, &new.keys[0], Op::PutRecord(new.pieces(1).remove(0).into()));
    new.begin(
        &mut fleet,
        LEADER,
        &new.keys[1],
        Op::PostIn {
            era: Default::default(),
            is_exact: true,
            books: None,
            record: new.held.id(),
            items: vec![text(2)],
        },
    );
    assert_eq!(old.learn(fleet.replies(told)), (vec![text(1)], new.held));
    let mut replies = fleet.replies(plain);
    assert_eq!(replies.pop(), Some(Reply::Declined(Refusal::NotOwner)));
    assert_eq!(old.learn(replies).0, [text(1)]);
}

#[test]
fn a_fetch_with_an_old_record_gets_the_new_one_and_then_mail_only_under_the_same_read_key() {
    let (mut fleet, old) = founded(5);
    assert_eq!(old.post(&mut fleet, vec![text(1)]), saved(1));
    let same_keys = old.changed(10, 1);
    same_keys.put(&mut fleet).unwrap();
    let circuit = old.fetch(&mut fleet, NodeId(3), false);
    let replies = fleet.replies(circuit);
    assert!(matches!(replies[..], [Reply::Record(_), .., Reply::Page(_)]), "{replies:?}");
    assert_eq!(old.learn(replies), (vec![text(1)], same_keys.held.clone()));

    let stranger = Group { keys: [20, 21].map(Owner::new), ..old.clone() };
    let circuit = stranger.fetch(&mut fleet, NodeId(3), false);
    assert_eq!(old.learn(fleet.replies(circuit)), (vec![], same_keys.held.clone()));
    let new_keys = same_keys.changed(11, 1);
    new_keys.put(&mut fleet).unwrap();
    let circuit = old.fetch(&mut fleet, NodeId(3), false);
    assert_eq!(old.learn(fleet.replies(circuit)), (vec![], new_keys.held));
}

#[test]
fn a_copy_that_lags_neither_refuses_a_new_member_nor_gives_out_its_old_record() {
    let ((mut fleet, old), lagging) = (founded(5), NodeId(3));
    assert_eq!(old.in_force(&mut fleet, lagging), old.held);
    fleet.isolated.insert(lagging);
    let new = old.changed(11, 1);
    new.put(&mut fleet).unwrap();
    assert_eq!(new.post(&mut fleet, vec![text(1)]), saved(1));
    let streams = [
        new.fetch(&mut fleet, lagging, false),
        new.begin(&mut fleet, lagging, &new.keys[0], Op::Fetch(Fetch::default())),
    ];
    fleet.run_for(SECOND / 10);
    fleet.isolated.clear();
    for circuit in streams {
        assert_eq!(new.learn(fleet.replies(circuit)), (vec![text(1)], new.held.clone()));
    }
}

#[test]
fn a_full_mailbox_blocks_no_change_and_takes_posts_again_under_a_new_posting_key() {
    let (mut fleet, old) = founded(10);
    fleet.change(|_, roster| roster.policy.mailbox_bytes_max = 3 * 256);
    assert_eq!(old.post(&mut fleet, texts(1..=4)), refused_after(3, Refusal::MailboxFull));
    let new = old.changed(11, 1);
    new.put(&mut fleet).unwrap();
    fleet.age(DAY * 2);
    assert_eq!(new.post(&mut fleet, texts(4..=7)), refused_after(3, Refusal::MailboxFull));
    fleet.age(DAY * 13 + DAY / 2);
    fleet.move_to(&nodes([6, 2, 3, 4, 5]));
    assert_eq!(new.post(&mut fleet, vec![text(7)]), refused_after(0, Refusal::MailboxFull));
}

#[test]
fn a_large_change_is_staged_across_leaders_and_is_in_force_only_when_whole() {
    let (mut fleet, old) = founded(5);
    let new = old.changed(11, 40);
    let pieces = new.pieces(1);
    let (first, rest) = pieces.split_at(pieces.len() / 2);
    assert_eq!(new.put_pieces(&mut fleet, rest), Err(Refusal::SlotsMissing));
    new.put_pieces(&mut fleet, first).unwrap();
    assert_eq!(old.post(&mut fleet, vec![text(1)]), saved(1));
    assert_eq!(old.in_force(&mut fleet, FOLLOWER), old.held);
    fleet.kill(LEADER);
    fleet.run_for(SECOND);
    new.put_pieces(&mut fleet, rest).unwrap();
    assert_eq!(old.in_force(&mut fleet, NodeId(5)), new.held);
}

#[test]
fn the_pieces_of_a_first_record_wait_a_retention_for_the_rest() {
    for (days, outcome) in [(14, Ok(())), (17, Err(Refusal::SlotsMissing))] {
        let (mut fleet, group) = (Fleet::new(5), Group::new(1).changed(2, 40));
        let pieces = group.pieces(0);
        let (first, rest) = pieces.split_at(pieces.len() / 2);
        group.put_pieces(&mut fleet, first).unwrap();
        fleet.age(DAY * days);
        assert_eq!(group.put_pieces(&mut fleet, rest), outcome);
    }
}

#[test]
fn a_record_outlives_its_log_a_restart_a_lost_index_and_a_move_until_its_lease_ends() {
    let (mut fleet, first) = founded(10);
    fleet.age(DAY * 10);
    let group = first.changed(11, 3);
    group.put(&mut fleet).unwrap();
    // The snapshot now holds the second record, and the log holds its entry too.
    fleet.age(DAY * 10);
    for (member, keeps_index) in [(LEADER, true), (FOLLOWER, false)] {
        fleet.post(member, Event::Stop);
        fleet.run_until("it exits", |fleet| fleet.nodes[&member].exit.is_some());
        if !keeps_index {
            fleet.node(member).index = Arc::default();
        }
        fleet.start(member);
        fleet.settle(&nodes([1, 2, 3, 4, 5]));
        assert_eq!(group.in_force(&mut fleet, member), group.held);
        assert_eq!(fleet.metric(member, "member_index_rebuilds_total"), 0);
    }
    fleet.age(DAY * 380);
    group.put(&mut fleet).unwrap();
    fleet.age(DAY * 390);
    assert_eq!(group.post(&mut fleet, vec![text(1)]), saved(1));
    fleet.age(DAY * 100);
    fleet.move_to(&nodes([6, 7, 8, 9, 10]));
    fleet.age(LEASE - DAY * 101);
    assert_eq!(group.in_force(&mut fleet, NodeId(7)), group.held);
    fleet.age(DAY * 3);
    assert_eq!(group.in_force(&mut fleet, NodeId(7)), Held::default());

    assert_eq!(group.post(&mut fleet, vec![text(2)]), refused_after(0, Refusal::Behind));
    group.put_pieces(&mut fleet, &group.pieces(0)).unwrap();
    assert_eq!(group.post(&mut fleet, vec![text(2)]), saved(1));
}

#[test]
fn a_shard_that_is_full_of_records_refuses_new_ones_and_still_changes_those_it_has() {
    let (mut fleet, group) = founded(5);
    let outcomes: Vec<_> = (2..=7).map(|seed| Group::new(seed).changed(seed, 1500).put(&mut fleet)).collect();
    // Each has 12 MB and reserves twice that. The pieces of the sixth take what is left.
    assert_eq!(outcomes, [vec![Ok(()); 5], vec![Err(Refusal::RecordFull)]].concat());
    assert_eq!(Group::new(8).changed(8, 1).put(&mut fleet), Err(Refusal::RecordFull));
    assert_eq!(group.changed(11, 8).put(&mut fleet), Err(Refusal::RecordFull));
    assert_eq!(group.changed(12, 2).put(&mut fleet), Ok(()));
}

#[test]
fn a_reader_that_is_removed_while_its_mail_is_read_from_the_disk_gets_none() {
    for jobs in 0..2 {
        let (mut fleet, group) = (Fleet::new(5), Group::new(1).changed(2, 1));
        group.put(&mut fleet).unwrap();
        assert_eq!(group.post(&mut fleet, texts(1..=64)), saved(64));
        fleet.run_for(SECOND);
        fleet.node(FOLLOWER).holds_job_after = Some(jobs);
        let circuit = group.fetch(&mut fleet, FOLLOWER, false);
        fleet.run_until("a job is held", |fleet| fleet.nodes[&FOLLOWER].held_job.is_some());
        let next = group.changed(3, 1);
        next.put(&mut fleet).unwrap();
        fleet.run_for(SECOND);
        fleet.release_job(FOLLOWER);
        let (items, held) = group.learn(fleet.replies(circuit));
        assert_eq!((items, held.id()), (vec![], next.held.id()));
    }
}

/// A shard whose room for records one person has taken.
fn filled_with_records() -> Fleet {
    let mut fleet = Fleet::new(5);
    (2..=7).for_each(|seed| _ = Group::new(seed).changed(seed, 1500).put(&mut fleet));
    fleet
}

#[test]
fn a_shard_that_a_flood_has_filled_with_records_takes_new_groups_again_one_by_one() {
    let mut fleet = filled_with_records();
    for seed in 8..12 {
        let group = Group::new(seed).changed(seed, 1);
        assert_eq!(group.put(&mut fleet), Err(Refusal::RecordFull));
        fleet.age(600 * SECOND);
        assert_eq!(group.put(&mut fleet), Ok(()));
        assert_eq!(group.post(&mut fleet, vec![text(1)]), saved(1));
    }
}

#[test]
#[should_panic(expected = "a flood keeps a large group out")]
fn open_k32_a_large_group_can_be_made_after_a_flood_of_records() {
    let mut fleet = filled_with_records();
    fleet.age(600 * SECOND);
    assert_eq!(Group::new(8).changed(8, 100).put(&mut fleet), Ok(()), "a flood keeps a large group out");
}

/// They would count for nothing against the shard's room, and still take memory and a place in its snapshot.
#[test]
fn an_upload_cannot_be_made_of_empty_pieces() {
    let (mut fleet, group) = (Fleet::new(5), Group::new(1).changed(2, 0));
    let whole = group.pieces(0).remove(0);
    let empty =
        Vec::from_iter((0..100).map(|piece| Put { piece, last: false, slots: Vec::new(), ..whole.clone() }));
    assert_eq!(group.put_pieces(&mut fleet, &empty), Err(Refusal::Malformed));
    assert_eq!(group.put(&mut fleet), Ok(()));
}
