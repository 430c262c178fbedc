//! What earlier releases stored. Release 0.1.0 has a log with no identity, a watermark with no incarnation, and a tombstone with no holder.

use swarmpost_base::{NodeId, ShardId, codec};
use swarmpost_disk::MemoryDisk;
use swarmpost_log::{Config, HardState, Log, Snapshot, with_checksum};

use super::cluster::{Cluster, GROUP, ids, ms, note, secs};
use crate::identity::Identity;
use crate::incarnations::Incarnations;
use crate::membership::Membership;
use crate::recorded::Recorded;
use crate::wire::{Body, Note};
use crate::{Entry, KIND_DATA};

const MOVED: ShardId = ShardId(1);

const OURS: &str = "a letter that was saved in this network";
const THEIRS: &str = "a letter that was saved in another network";

/// A log whose entries are all committed, in term 2.
fn write_log(data: &MemoryDisk, extra: Vec<u8>, entries: &[&'static str]) {
    write_log_in_term(data, extra, entries, 2, 1 + entries.len() as u64);
}

fn write_log_in_term(data: &MemoryDisk, extra: Vec<u8>, entries: &[&'static str], term: u64, commit: u64) {
    let state = HardState { term, vote: 1, commit: 1, extra: extra.into() };
    let snapshot = Snapshot { index: 1, term: 1, data: Default::default() };
    let mut log =
        Log::create(data.shared(), "groups/0", Config::default(), 7, snapshot, state.clone()).unwrap();
    let entry =
        |(index, data): (u64, &&'static str)| Entry { index, term, kind: KIND_DATA, data: (*data).into() };
    let entries: Vec<_> = (2..).zip(entries).map(entry).collect();
    log.append(&entries, HardState { commit, ..state }).unwrap();
    log.begin_sync().unwrap()().unwrap();
}

fn unnamed() -> Vec<u8> {
    codec::encode_versioned(1, &(Membership::founding(&ids(1..=5)), false))
}

/// Five stopped members of release 0.1.0 with these logs.
fn with_logs(logs: [&[&'static str]; 5]) -> Cluster {
    let mut cluster = Cluster::empty(1, 5, 5);
    cluster.kill(1..=5);
    cluster.plan(GROUP, 1..=5, Some(1));
    (1..).zip(logs).for_each(|(id, log)| write_log(&cluster.machines[&id].data, unnamed(), log));
    cluster
}

fn write_released_files(data: &MemoryDisk, runtime: &MemoryDisk) {
    write_log(data, unnamed(), &["old mail"]);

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
fn released_watermarks_may_be_leftovers_so_four_members_wait_for_the_fifth() {
    let mut cluster = released();
    cluster.start(1..=4);
    cluster.assert_waits();
    cluster.start([5]);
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
    cluster.start(1..=5);
    cluster.run(secs(1));
    cluster.kill(2..=5);
    cluster.roll_back(6, &cluster.backup(1));
    cluster.start([6]);
    cluster.act(6, |replicas, _| replicas.found(MOVED, &ids([6]), Default::default()));
    cluster.run(ms(20));
    assert!(cluster.metric(6, "copies_set_aside") == 1 && cluster.report(6, MOVED).is_some());
}

#[test]
fn a_longer_log_of_another_network_is_set_aside_though_its_terms_agree() {
    for foreign in [1, 2] {
        let mut logs = [&[OURS][..]; 5];
        logs[..foreign].fill(&[THEIRS; 3]);
        let mut cluster = with_logs(logs);
        cluster.start(1..=5);
        cluster.assert_heals();
        assert!((1..=5).all(|id| cluster.node(id).log(GROUP).unwrap().entry(2).unwrap().data == OURS));
        assert_eq!(cluster.total("copies_set_aside"), foreign as u64);
    }
}

#[test]
fn where_the_others_have_nothing_to_compare_the_owner_tells_a_foreign_log_from_the_one_good_copy() {
    for letter in [OURS, THEIRS] {
        let mut cluster = with_logs([&["rules", letter], &["rules"], &["rules"], &["rules"], &["rules"]]);
        cluster.start([1]);
        cluster.run(ms(20));
        let belongs = |entry: &[u8]| (entry != b"rules").then(|| entry == OURS.as_bytes());
        cluster.act(1, |replicas, _| replicas.vet_unnamed(GROUP, belongs));
        cluster.start(2..=5);
        cluster.assert_heals();
        assert_eq!(cluster.ledger[&(GROUP, 3)].data == letter, letter == OURS);
    }
}

#[test]
fn a_log_without_mail_is_judged_by_its_terms() {
    for (foreign, ours) in [(1, OURS), (2, OURS), (2, "rules")] {
        let mut cluster = Cluster::empty(1, 5, 5);
        cluster.kill(1..=5);
        cluster.plan(GROUP, 1..=5, Some(1));
        for id in 1..=5 {
            let (term, entry) = if id <= foreign { (3, "rules") } else { (2, ours) };
            write_log_in_term(&cluster.machines[&id].data, unnamed(), &[entry], term, 1);
        }
        cluster.start(1..=5);
        cluster.run(ms(20));
        for id in 1..=5 {
            let belongs = |entry: &[u8]| (entry != b"rules").then_some(true);
            cluster.act(id, |replicas, _| replicas.vet_unnamed(GROUP, belongs));
        }
        cluster.assert_heals();
        assert_eq!(cluster.ledger[&(GROUP, 2)].data, ours);
        assert_eq!(cluster.total("copies_set_aside"), u64::from(foreign));
    }
}

#[test]
fn logs_that_nodes_wrote_under_their_former_numbers_go_on_as_suspects() {
    let mut cluster = Cluster::empty(1, 6, 5);
    cluster.kill(1..=6);
    for id in 1..=6 {
        let identity = Identity {
            network: cluster.network,
            group: GROUP,
            history: Default::default(),
            holder: NodeId(7 - id),
        };
        let extra = codec::encode_versioned(
            2,
            &(identity, Membership::founding(&ids(1..=5)), Incarnations::default(), false),
        );
        write_log(&cluster.machines[&id].data, extra, &[OURS]);
    }
    cluster.start(1..=4);
    cluster.assert_waits();
    cluster.start([5]);
    cluster.assert_heals();
    cluster.reboot_cleanly(1..=5);
    cluster.assert_heals();
    assert_eq!(cluster.ledger[&(GROUP, 2)].data, OURS);
    // No member wrote this one.
    cluster.start([6]);
    cluster.run(ms(20));
    assert_eq!((cluster.total("copies_set_aside"), cluster.metric(6, "copies_set_aside")), (1, 1));
}

#[test]
fn a_log_that_recorded_no_gaps_keeps_its_former_holders_and_its_mail() {
    let mut cluster = Cluster::empty(1, 5, 5);
    cluster.kill(1..=5);
    cluster.plan(GROUP, 1..=5, Some(1));
    for id in 1..=5 {
        let identity = Identity {
            network: cluster.network,
            group: GROUP,
            history: Default::default(),
            holder: NodeId(id),
        };
        let fields = (identity, Membership::founding(&ids(1..=5)), Incarnations::default(), false, ids([9]));
        let extra = codec::encode_versioned(3, &fields);
        assert_eq!(Vec::from_iter(Recorded::decode(&extra, identity).unwrap().former_holders), ids([9]));
        write_log(&cluster.machines[&id].data, extra, &[OURS]);
    }
    cluster.start(1..=5);
    cluster.assert_heals();
    cluster.reboot_cleanly(1..=5);
    cluster.assert_heals();
    assert_eq!(cluster.ledger[&(GROUP, 2)].data, OURS);
    assert_eq!(cluster.total("copies_set_aside"), 0);
}

#[test]
fn a_record_without_marks_keeps_its_gaps() {
    let identity = Identity {
        network: Default::default(),
        group: GROUP,
        history: Default::default(),
        holder: NodeId(1),
    };
    let gaps = crate::gaps::Gaps::among(&[1, 900]);
    let fields =
        (identity, Membership::founding(&ids(1..=5)), Incarnations::default(), true, ids([9]), &gaps);
    let read = Recorded::decode(&codec::encode_versioned(4, &fields), identity).unwrap();
    assert_eq!((read.gaps, read.refilling, Vec::from_iter(read.former_holders)), (gaps, true, ids([9])));
}
