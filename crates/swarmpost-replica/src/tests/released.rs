//! What release 0.1.0 stored: a log with no identity, a watermark with no seat, and a tombstone with no holder.

use swarmpost_base::{ShardId, codec};
use swarmpost_disk::MemoryDisk;
use swarmpost_log::{Config, HardState, Log, Snapshot, with_checksum};

use super::cluster::{Cluster, GROUP, ids, ms, note, secs};
use crate::membership::Membership;
use crate::wire::{Body, Note};
use crate::{Entry, KIND_DATA};

const MOVED: ShardId = ShardId(1);

fn write_released_files(data: &MemoryDisk, runtime: &MemoryDisk) {
    let extra = codec::encode_versioned(1, &(Membership::founding(&ids(1..=5)), false)).into();
    let state = HardState { term: 2, vote: 1, commit: 2, extra };
    let snapshot = Snapshot { index: 1, term: 1, data: Default::default() };
    let mut log =
        Log::create(data.shared(), "groups/0", Config::default(), 7, snapshot, state.clone()).unwrap();
    log.append(&[Entry { index: 2, term: 2, kind: KIND_DATA, data: "old mail".into() }], state).unwrap();
    log.begin_sync().unwrap()().unwrap();

    let moved_to = Membership { index: 9, ..Membership::founding(&ids(6..=10)) };
    let tombstone = with_checksum(codec::encode_versioned(1, &(moved_to, (9u64, 2u64))));
    data.shared().replace("tombstones/1", &tombstone).unwrap();

    // The version; the term and vote; the last index and term; the configuration.
    let mut slot = vec![1, 2, 1, 2, 2, 1];
    slot.resize(60, 0);
    runtime
        .shared()
        .replace("watermarks", &[&crc32fast::hash(&slot).to_le_bytes(), &slot[..]].concat())
        .unwrap();
}

fn released() -> Cluster {
    let mut cluster = Cluster::empty(1, 6, 5);
    cluster.kill(1..=6);
    (1..=5).for_each(|id| write_released_files(&cluster.machines[&id].data, &cluster.machines[&id].runtime));
    cluster
}

fn assert_has_all(cluster: &mut Cluster, id: u32) {
    cluster.assert_heals();
    assert_eq!(cluster.node(id).log(GROUP).unwrap().entry(2).unwrap().data, "old mail");
    assert_eq!(cluster.total("snapshots_installed_total"), 0);
    let answers = cluster.hold(|note| note.group == MOVED);
    cluster.deliver_note(2, id, &Note { group: MOVED, ..note(Body::AskWhere(Default::default())) });
    cluster.run(ms(5));
    assert!(
        matches!(&answers.take()[..], [(.., Note { body: Body::Where(to), .. })] if to.membership.index == 9)
    );
}

#[test]
fn released_watermarks_count_as_notes_so_four_members_serve_and_three_wait() {
    let mut cluster = released();
    cluster.start(1..=3);
    cluster.assert_waits();
    cluster.start([4]);
    assert_has_all(&mut cluster, 1);
}

#[test]
fn a_power_cut_at_any_step_of_the_migration_loses_nothing() {
    for steps in 0..20 {
        let mut cluster = released();
        cluster.machines[&1].data.stop_after(Some(steps));
        cluster.start([1]);
        cluster.run(ms(20));
        cluster.power_off([1]);
        cluster.start(1..=5);
        assert_has_all(&mut cluster, 1);
    }
}

#[test]
fn a_migrated_log_and_tombstone_name_their_holder() {
    let mut cluster = released();
    cluster.start([1]);
    cluster.run(secs(1));
    cluster.roll_back(6, &cluster.backup(1));
    cluster.start([6]);
    cluster.act(6, |replicas, _| replicas.found(MOVED, &ids([6]), Default::default()));
    cluster.run(ms(20));
    assert!(cluster.metric(6, "copies_set_aside") == 1 && cluster.report(6, MOVED).is_some());
}
