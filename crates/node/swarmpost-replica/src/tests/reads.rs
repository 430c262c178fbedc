//! When a member may say "that is the end".

use swarmpost_base::ShardId;

use super::cluster::{Cluster, GROUP, ms, secs};
use crate::wire::Body;
use crate::{Freshness, ReadError};

fn await_fresh(cluster: &mut Cluster, id: u32) {
    cluster.until("a read index", secs(2), |cluster| cluster.read(id, GROUP) == Freshness::Fresh);
}

#[test]
fn one_check_serves_all_readers_and_is_renewed_before_it_is_stale() {
    let mut cluster = Cluster::new(5, 5);
    cluster.one_way = ms(80);
    assert_eq!(cluster.read(2, GROUP), Freshness::Checking);
    await_fresh(&mut cluster, 2);
    let before = cluster.sent_notes;
    for _ in 0..10_000 {
        assert_eq!(cluster.read(2, GROUP), Freshness::Fresh);
        cluster.run(ms(1));
    }
    assert!(cluster.sent_notes - before < 200, "{} notes", cluster.sent_notes - before);
}

#[test]
fn checks_for_many_groups_share_frames() {
    let mut cluster = Cluster::empty(1, 5, 5);
    (0..100).for_each(|group| cluster.found(ShardId(group), 1..=5));
    cluster.run(secs(3));
    let before = cluster.total("frames_sent_total");
    cluster.until("read indexes", ms(10), |cluster| {
        let answers: Vec<_> =
            (0..500).map(|number| cluster.read(1 + number % 5, ShardId(number / 5))).collect();
        answers.iter().all(|answer| *answer == Freshness::Fresh)
    });
    assert!(cluster.total("frames_sent_total") - before <= 20 * 6);
}

#[test]
fn a_member_that_is_cut_off_stops_vouching_within_two_seconds_and_says_so() {
    for id in [1, 2] {
        let mut cluster = Cluster::new(5, 5);
        await_fresh(&mut cluster, id);
        cluster.isolate(&[id]);
        cluster.run(ms(1500));
        cluster.save();
        cluster.run(ms(2010));
        assert_eq!(cluster.read(id, GROUP), Freshness::Unavailable);
    }
}

#[test]
fn an_answer_that_waited_while_the_member_was_suspended_is_stale() {
    let mut cluster = Cluster::new(5, 5);
    cluster.read(2, GROUP);
    cluster.run(ms(1));
    cluster.pause(2);
    cluster.run(ms(10));
    cluster.isolate(&[2]);
    cluster.save();
    cluster.run(secs(3));
    cluster.resume(2);
    cluster.run(ms(1));
    assert!(cluster.node(2).read_index(GROUP).is_some(), "the answer did arrive");
    assert_ne!(cluster.read(2, GROUP), Freshness::Fresh);
}

#[test]
fn a_member_that_is_behind_a_readers_cursor_waits_and_in_the_end_says_that_it_cannot() {
    let mut cluster = Cluster::new(5, 5);
    await_fresh(&mut cluster, 2);
    cluster.lose(|_, to, note| to == 2 && matches!(note.body, Body::Append(_)));
    let cursor = cluster.save();
    let since = cluster.now;
    let ask = |cluster: &mut Cluster| {
        let applied = cluster.machines[&2].applied[&GROUP];
        cluster.act(2, |replicas, now| replicas.freshness_since(now, GROUP, applied, since, |_| true))
    };
    cluster.until("a refusal", secs(4), |cluster| {
        let freshness = ask(cluster);
        assert_ne!(freshness, Freshness::Fresh);
        freshness == Freshness::Unavailable
    });
    assert_eq!(
        cluster.act(2, |replicas, _| replicas.entries(GROUP, cursor, cursor, 0)),
        Err(ReadError::Absent)
    );
    cluster.heal();
    cluster.until("a fresh answer", secs(1), |cluster| ask(cluster) == Freshness::Fresh);
    assert!(cluster.machines[&2].applied[&GROUP] >= cursor);
}

#[test]
fn an_answer_to_an_earlier_process_is_not_taken_for_a_new_one() {
    let mut cluster = Cluster::new(5, 5);
    let held = cluster.hold(|note| matches!(note.body, Body::ReadAt { .. }));
    cluster.read(2, GROUP);
    cluster.run(ms(10));
    let (from, to, old_answer) = held.take().pop().unwrap();
    cluster.kill([2]);
    cluster.start([2]);
    cluster.run(ms(10));
    cluster.read(2, GROUP);
    cluster.run(ms(10));
    cluster.deliver_note(from, to, &old_answer);
    cluster.run(ms(10));
    assert_eq!((held.take().len(), cluster.read(2, GROUP)), (1, Freshness::Checking));
}

#[test]
fn a_check_outlives_the_leader_that_it_was_sent_to() {
    let mut cluster = Cluster::new(5, 5);
    cluster.kill([1]);
    cluster.read(2, GROUP);
    cluster.run(ms(200));
    assert_eq!(cluster.read(2, GROUP), Freshness::Fresh);
}
