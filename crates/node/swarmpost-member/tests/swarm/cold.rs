//! Mail that is not in memory: it is read in jobs, in few reads, and whatever happens during one.

use swarmpost_base::NodeId;
use swarmpost_member::Index;
use swarmpost_wire::mail::{Item, Op, PartRange, Reply};
use swarmpost_wire::peer::CircuitId;

use crate::fleet::{DAY, Fleet, SECOND, nodes};
use crate::worker::{Mail, Owner, head, id, pages, part, text, texts};

const LEADER: NodeId = NodeId(1);
const FOLLOWER: NodeId = NodeId(2);
const COUNT: u32 = 96;

/// Ada's texts, far apart in the log, and then her file. All of it is in the index, and none in memory.
fn cold() -> (Fleet, Owner) {
    let (mut fleet, ada, bo) = (Fleet::new(6), Owner::new(1), Owner::new(2));
    for number in 1..COUNT {
        fleet.send(LEADER, &ada, vec![text(number)]);
        fleet.send(LEADER, &bo, vec![part(number, 0), head(number, 1)]);
    }
    fleet.store(LEADER, &ada, &Vec::from_iter((0..12).map(|index| part(COUNT, index))));
    fleet.store(LEADER, &ada, &[head(COUNT, 12)]);
    fleet.store(LEADER, &bo, &texts(1001..=1064));
    fleet.run_for(20 * SECOND);
    (fleet, ada)
}

fn heads() -> Vec<Item> {
    texts(1..=COUNT - 1).into_iter().chain([head(COUNT, 12)]).collect()
}

/// How many reads of the follower's log `work` makes: on its thread, and in all.
fn log_reads(fleet: &mut Fleet, work: impl FnOnce(&mut Fleet)) -> (u64, u64) {
    let count =
        |fleet: &mut Fleet| (fleet.node(FOLLOWER).inline_reads, fleet.node(FOLLOWER).data.read_count());
    let before = count(fleet);
    work(fleet);
    let after = count(fleet);
    (after.0 - before.0, after.1 - before.1)
}

/// Starts a read at the follower, and holds the job that follows its first `jobs`.
fn stuck(fleet: &mut Fleet, ada: &Owner, op: Op, jobs: u32) -> CircuitId {
    fleet.node(FOLLOWER).holds_job_after = Some(jobs);
    let circuit = fleet.begin(FOLLOWER, ada, op);
    fleet.run_until("a job is held", |fleet| fleet.nodes[&FOLLOWER].held_job.is_some());
    assert_eq!(fleet.stream(circuit).replies, []);
    circuit
}

fn file() -> Op {
    Op::Parts(vec![PartRange { id: id(COUNT), first: 0, count: 12, skip_bytes: 0 }])
}

#[test]
fn heads_come_from_their_files_and_not_from_the_log() {
    let (mut fleet, ada) = cold();
    let reads = log_reads(&mut fleet, |fleet| assert_eq!(fleet.read(FOLLOWER, &ada, 0), Mail::of(heads())));
    assert_eq!(reads, (0, 0));
}

#[test]
fn the_parts_of_a_file_are_read_as_a_range_and_off_the_thread() {
    let (mut fleet, ada) = cold();
    let (inline, all) =
        log_reads(&mut fleet, |fleet| assert_eq!(fleet.has_parts(FOLLOWER, &ada, COUNT, 12), [true; 12]));
    // They may lie in two segments, each with a table.
    assert!(inline == 0 && (1..=4).contains(&all), "{inline} of {all}");
}

#[test]
fn heads_whose_file_is_missing_spoiled_or_another_are_read_from_the_log_in_jobs() {
    let (mut fleet, ada) = cold();
    let index = fleet.node(FOLLOWER).index.clone();
    let files = index.files();
    let bytes = |file: usize| index.read_file(&files[file].0, 0..files[file].1).unwrap();
    let (other, mut spoiled) = (bytes(0), bytes(1));
    spoiled.iter_mut().step_by(100).for_each(|byte| *byte ^= 1);
    for (file, bytes) in [(1, spoiled), (2, other), (3, vec![0; 100])] {
        let mut bytes = Some(bytes);
        index
            .write_file(&files[file].0, &mut |buffer| bytes.take().map(|bytes| buffer.extend(bytes)))
            .unwrap();
    }
    index.retain_files(&|name| name != files[4].0).unwrap();
    let (inline, all) =
        log_reads(&mut fleet, |fleet| assert_eq!(fleet.read(FOLLOWER, &ada, 0), Mail::of(heads())));
    assert!(inline == 0 && all > 0, "{inline} of {all}");
}

#[test]
fn files_of_heads_expire_with_their_mail() {
    let (mut fleet, _) = cold();
    fleet.age(13 * DAY);
    assert_ne!(fleet.node(FOLLOWER).index.files(), []);
    fleet.age(2 * DAY);
    assert_eq!(fleet.node(FOLLOWER).index.files(), []);
}

#[test]
fn a_read_that_hangs_holds_up_neither_sends_nor_other_readers() {
    let (mut fleet, ada) = cold();
    let circuit = stuck(&mut fleet, &ada, file(), 1);
    fleet.store(FOLLOWER, &ada, &[text(COUNT + 1)]);
    assert_eq!(fleet.read(FOLLOWER, &ada, COUNT.into()), Mail::of(vec![text(COUNT + 1)]));
    fleet.release_job(FOLLOWER);
    assert_eq!(fleet.replies(circuit).len(), 12);
}

#[test]
fn what_is_dropped_during_a_read_is_not_served() {
    for jobs in 0..2 {
        let (mut fleet, ada) = cold();
        let circuit = stuck(&mut fleet, &ada, Op::Fetch(ada.fetch()), jobs);
        assert_eq!(fleet.drop(LEADER, &ada, 5), Reply::Dropped);
        fleet.run_for(3 * SECOND);
        fleet.release_job(FOLLOWER);
        let pages = pages(&fleet.replies(circuit), 0).unwrap();
        assert_eq!(pages[0].dropped, 5);
        assert_eq!(Vec::from_iter(pages.into_iter().flat_map(|page| page.items)), heads()[5..]);
    }
}

#[test]
fn what_expires_during_a_read_is_not_served_and_casts_no_doubt_on_the_index() {
    for (jobs, wants_parts) in [(0, false), (1, false), (0, true), (1, true)] {
        let (mut fleet, ada) = cold();
        let circuit =
            stuck(&mut fleet, &ada, if wants_parts { file() } else { Op::Fetch(ada.fetch()) }, jobs);
        fleet.age(16 * DAY);
        // The next batch deletes the rows that the job is about to read.
        fleet.store(LEADER, &Owner::new(2), &texts(2001..=2064));
        fleet.release_job(FOLLOWER);
        for reply in fleet.replies(circuit) {
            match reply {
                Reply::Page(page) => assert_eq!((page.expired, page.items), (COUNT.into(), vec![])),
                other => assert!(matches!(other, Reply::Part { body: None, .. }), "{other:?}"),
            }
        }
        assert_eq!(fleet.metric(FOLLOWER, "member_index_rebuilds_total"), 0);
    }
}

#[test]
fn a_reader_whose_shard_leaves_during_a_read_is_sent_on() {
    for jobs in 0..2 {
        let (mut fleet, ada) = cold();
        let circuit = stuck(&mut fleet, &ada, file(), jobs);
        fleet.move_to(&nodes([1, 3, 4, 5, 6]));
        fleet.run_until("the copy has gone", |fleet| fleet.copy(FOLLOWER).is_none());
        fleet.release_job(FOLLOWER);
        let replies = fleet.replies(circuit);
        assert!(matches!(replies[..], [Reply::Declined(_)]), "{replies:?}");
    }
}
