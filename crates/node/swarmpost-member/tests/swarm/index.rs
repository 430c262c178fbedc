//! Whatever is wrong with the index, the answers are the log's.

use std::sync::Arc;

use swarmpost_base::NodeId;
use swarmpost_member::{Index, MemoryIndex};
use swarmpost_service::Event;
use swarmpost_wire::mail::{Fetch, Item, ItemKind, Op, Refusal, Reply};

use crate::fleet::{Fleet, SECOND, nodes};
use crate::worker::{Mail, Owner, sized, text, texts};

const LEADER: NodeId = NodeId(1);
const REBUILDS: &str = "member_index_rebuilds_total";

fn filled(first: u32) -> (Fleet, Owner) {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    fleet.store(LEADER, &ada, &texts(first..=first + 199));
    (fleet, ada)
}

fn restart_with(fleet: &mut Fleet, index: MemoryIndex) {
    fleet.kill(LEADER);
    fleet.node(LEADER).index = Arc::new(index);
    fleet.start(LEADER);
    fleet.settle(&nodes([1, 2, 3, 4, 5]));
}

/// The leader knows every ID, numbers the next message rightly, and serves them all.
#[track_caller]
fn assert_whole(fleet: &mut Fleet, ada: &Owner, count: u32) {
    fleet.store(LEADER, ada, &texts(1..=count + 1));
    for member in nodes([1, 2]) {
        assert_eq!(fleet.read(member, ada, 0), Mail::of(texts(1..=count + 1)));
    }
}

#[test]
fn a_clean_stop_leaves_an_index_that_is_used_again() {
    let (mut fleet, ada) = filled(1);
    fleet.post(LEADER, Event::Stop);
    fleet.run_until("it exits", |fleet| fleet.nodes[&LEADER].exit.is_some());
    fleet.start(LEADER);
    fleet.settle(&[LEADER]);
    assert_eq!(fleet.metric(LEADER, REBUILDS), 0);
    assert_whole(&mut fleet, &ada, 200);
}

#[test]
fn an_index_that_is_missing_or_behind_is_brought_up_to_date() {
    let (mut fleet, ada) = filled(1);
    let old = MemoryIndex::clone(&fleet.node(LEADER).index);
    restart_with(&mut fleet, MemoryIndex::default());
    assert_whole(&mut fleet, &ada, 200);
    fleet.store(LEADER, &ada, &texts(202..=300));
    restart_with(&mut fleet, old);
    assert_eq!(fleet.metric(LEADER, REBUILDS), 0);
    assert_whole(&mut fleet, &ada, 300);
}

#[test]
fn an_index_that_is_ahead_of_a_rolled_back_log_is_rebuilt() {
    let (mut fleet, ada) = filled(1);
    let old_disk = fleet.node(LEADER).data.copy();
    fleet.store(LEADER, &ada, &texts(201..=300));
    fleet.power_off(LEADER);
    fleet.node(LEADER).data.restore(&old_disk);
    fleet.start(LEADER);
    fleet.settle(&[LEADER]);
    assert_whole(&mut fleet, &ada, 300);
}

#[test]
fn an_index_from_another_log_with_the_same_terms_is_rebuilt() {
    let (mut fleet, ada) = filled(1);
    let (mut other, _) = filled(5001);
    restart_with(&mut fleet, MemoryIndex::clone(&other.node(LEADER).index));
    assert_eq!(fleet.metric(LEADER, REBUILDS), 1);
    assert_whole(&mut fleet, &ada, 200);
}

#[test]
fn an_index_that_turns_unreadable_is_cleared_and_no_duplicate_slips_in() {
    let (mut fleet, ada) = filled(1);
    fleet.node(LEADER).index.damage();
    fleet.store(LEADER, &ada, &[text(1)]);
    fleet.settle(&[LEADER]);
    assert_eq!(fleet.metric(LEADER, REBUILDS), 1);
    assert_whole(&mut fleet, &ada, 200);
    let damaged = MemoryIndex::clone(&fleet.node(LEADER).index);
    damaged.damage();
    restart_with(&mut fleet, damaged);
    assert_whole(&mut fleet, &ada, 201);
}

#[test]
fn a_missing_run_of_slots_is_noticed_and_never_shortens_a_list() {
    let (mut fleet, ada) = filled(1);
    let (index, mut runs) = (fleet.node(LEADER).index.clone(), Vec::new());
    index
        .scan(&[0, 0, 0, 1, 2][..]..=&[0, 0, 0, 1, 3][..], &mut |key, _| (runs.push(key.to_vec()), true).1)
        .unwrap();
    let lost = runs.swap_remove(2);
    index.forget(Arc::new(move |key, _| key == lost));
    assert_eq!(fleet.read(LEADER, &ada, 0), Err(Refusal::Damaged));
    fleet.run_for(SECOND);
    assert_whole(&mut fleet, &ada, 200);
}

#[test]
fn a_subscriber_that_is_ahead_of_a_rebuild_is_not_told_that_its_cursor_is_wrong() {
    let (mut fleet, ada) = filled(1);
    let cursor = fleet.cursor(&ada, 200);
    let subscription = fleet.begin(LEADER, &ada, Op::Fetch(Fetch { cursor, follow: true, ..ada.fetch() }));
    fleet.run_for(SECOND / 10);
    // More than one step of a replay, all within the life of one read index.
    let mail: Vec<_> = (201..=700).map(|number| sized(number, ItemKind::Head { parts: 0 }, 8192)).collect();
    fleet.store(LEADER, &ada, &mail);
    fleet.node(LEADER).index.damage();
    assert_eq!(fleet.read(LEADER, &ada, 0), Err(Refusal::Damaged));
    assert_eq!(fleet.replies(subscription).last(), Some(&Reply::Declined(Refusal::Damaged)));
}

#[test]
fn a_member_with_no_room_for_an_index_serves_from_memory_and_writes_one_later() {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    // Many batches, and more log than one step of a replay.
    let mail: Vec<_> = (1..=360).map(|number| sized(number, ItemKind::Head { parts: 0 }, 8192)).collect();
    fleet.store(LEADER, &ada, &mail);
    let index = MemoryIndex::default();
    index.damage();
    index.set_full(true);
    restart_with(&mut fleet, index);
    fleet.run_for(12 * SECOND);
    assert_eq!(fleet.read(LEADER, &ada, 0), Mail::of(mail.clone()));
    fleet.node(LEADER).index.set_full(false);
    fleet.run_for(6 * SECOND);
    assert!(fleet.node(LEADER).index.row_count() > mail.len());
    assert_eq!(fleet.read(LEADER, &ada, 0), Mail::of(mail));
}

/// A batch, and then less than one more, in several segments. A checkpoint has all but the last item.
fn checkpointed() -> (Fleet, Owner, Vec<Item>) {
    let (mut fleet, ada) = (Fleet::new(5), Owner::new(1));
    let mail: Vec<_> = (1..=34).map(|number| sized(number, ItemKind::Head { parts: 0 }, 8192)).collect();
    for run in [&mail[..4], &mail[4..33], &mail[33..]] {
        fleet.store(LEADER, &ada, run);
        fleet.run_for(6 * SECOND);
    }
    (fleet, ada, mail)
}

#[test]
fn a_restart_replays_only_what_follows_the_checkpoint_and_a_spoiled_one_costs_only_time() {
    let replayed = |spoil: fn(&mut Vec<u8>)| {
        let (mut fleet, ada, mail) = checkpointed();
        let index = MemoryIndex::clone(&fleet.node(LEADER).index);
        let mut checkpoint = index.read_checkpoint().unwrap().unwrap();
        spoil(&mut checkpoint);
        index.write_checkpoint(&checkpoint).unwrap();
        restart_with(&mut fleet, index);
        let replayed = fleet.metric(LEADER, "member_applied_bytes_total") / 8192;
        // Resends are known, and the next batch has what the checkpoint had.
        let all = [mail, texts(35..=120)].concat();
        fleet.store(LEADER, &ada, &all);
        let index = MemoryIndex::clone(&fleet.node(LEADER).index);
        assert_eq!(fleet.metric(LEADER, REBUILDS), 0);
        restart_with(&mut fleet, index);
        assert_eq!((fleet.read(LEADER, &ada, 0), fleet.metric(LEADER, REBUILDS)), (Mail::of(all), 0));
        replayed
    };
    assert_eq!(replayed(|_| {}), 1);
    assert_eq!(replayed(|bytes| bytes[100] ^= 1), 30);
    assert_eq!(replayed(|bytes| bytes.truncate(100)), 30);
}

#[test]
fn a_checkpoint_that_follows_another_batch_is_ignored() {
    let (mut fleet, ada, mail) = checkpointed();
    let old = MemoryIndex::clone(&fleet.node(LEADER).index);
    let all = [mail, texts(35..=110)].concat();
    fleet.store(LEADER, &ada, &all);
    fleet.run_for(6 * SECOND);
    let new = MemoryIndex::clone(&fleet.node(LEADER).index);
    let checkpoints = [&old, &new].map(|index| index.read_checkpoint().unwrap().unwrap());
    assert_ne!(checkpoints[0], checkpoints[1]);
    for (index, checkpoint) in [new, old].into_iter().zip(checkpoints) {
        index.write_checkpoint(&checkpoint).unwrap();
        restart_with(&mut fleet, index);
        assert_eq!((fleet.read(LEADER, &ada, 0), fleet.metric(LEADER, REBUILDS)), (Mail::of(all.clone()), 0));
    }
}
