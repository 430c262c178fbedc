//! Passing the lead on costs sends as little as it can.

use super::cluster::{Cluster, GROUP, ms, secs};
use crate::Lead;
use crate::wire::Body;

/// Node 1 leads. It is 2 ms from `near`, and every other round trip is 40 ms.
fn with_a_near_member(near: u32) -> Cluster {
    let mut cluster = Cluster::new(5, 5);
    cluster.one_way = ms(1);
    let pairs = (1..=5).flat_map(|from| (1..=5).map(move |to| (from, to)));
    cluster.detours =
        pairs.filter(|pair| ![(1, near), (near, 1)].contains(pair)).map(|pair| (pair, ms(19))).collect();
    cluster.run(secs(10));
    cluster
}

fn hand_over(cluster: &mut Cluster) -> u32 {
    cluster.act(1, |replicas, _| replicas.decline_lead(GROUP, true));
    cluster.until("the heir", secs(1), |cluster| cluster.leader(GROUP).is_some_and(|leader| leader != 1));
    cluster.leader(GROUP).unwrap()
}

#[test]
fn the_nearest_member_inherits_the_lead() {
    for near in 2..=5 {
        assert_eq!(hand_over(&mut with_a_near_member(near)), near);
    }
}

#[test]
fn a_leader_commits_its_last_entry_in_its_own_term_and_its_heir_takes_the_next_after_one_round_trip() {
    let mut cluster = with_a_near_member(2);
    let (last, started) = (cluster.propose_at(1, GROUP, 0).unwrap(), cluster.now);
    hand_over(&mut cluster);
    assert!(cluster.is_acknowledged(GROUP, last));
    assert!(cluster.now - started < ms(50));
    assert!(
        matches!(cluster.lead(2), Lead::Here { start, .. } if cluster.node(2).committed(GROUP) < Some(start))
    );
    let next = cluster.propose_at(2, GROUP, 0).unwrap();
    cluster.until("one more round trip", ms(45), |cluster| cluster.is_acknowledged(GROUP, next));
}

#[test]
fn a_leader_whose_last_entry_cannot_commit_votes_for_its_heir_all_the_same() {
    let mut cluster = with_a_near_member(2);
    cluster.kill([4, 5]);
    cluster.lose(|from, to, note| (from, to) == (3, 1) && matches!(note.body, Body::Appended { .. }));
    let last = cluster.propose_at(1, GROUP, 0).unwrap();
    assert_eq!(hand_over(&mut cluster), 2);
    assert!(cluster.ledger.contains_key(&(GROUP, last)));
}

#[test]
fn a_voter_that_lacks_the_last_entries_is_sent_only_those_by_the_new_leader() {
    let mut cluster = Cluster::new(5, 5);
    cluster.save_many(GROUP, 1000, 2048);
    cluster.run(secs(2));
    cluster.plan(GROUP, 1..=5, None);
    cluster.lose(|from, to, note| from == 1 && to > 3 && matches!(note.body, Body::Append(_)));
    cluster.save_many(GROUP, 10, 2048);
    cluster.sent_bytes.clear();
    cluster.kill([1, 3]);
    cluster.save();
    assert!(cluster.sent_bytes.values().sum::<u64>() < 30 * 2048, "{:?}", cluster.sent_bytes);
}

#[test]
fn old_members_delete_their_copies_as_soon_as_the_new_voters_have_the_last_step() {
    let mut cluster = Cluster::new(5, 10);
    cluster.one_way = ms(20);
    cluster.detours = (6..=10).flat_map(|from| (6..=10).map(move |to| ((from, to), ms(60)))).collect();
    cluster.plan(GROUP, 6..=10, None);
    cluster.until("the last step", secs(5), |cluster| {
        (6..=10).all(|id| {
            cluster.report(id, GROUP).is_some_and(|copy| copy.voters.len() == 5 && copy.learners.is_empty())
        })
    });
    cluster.until("the deletions", ms(30), |cluster| (1..=5).all(|id| cluster.lead(id) == Lead::Absent));
}

#[test]
fn a_leader_whose_disk_stays_hung_gives_way_to_members_whose_disks_have_only_just_recovered() {
    let mut cluster = Cluster::new(5, 5);
    (2..=5).for_each(|id| cluster.machine(id).sync_time = secs(3));
    cluster.machine(1).sync_time = secs(1000);
    cluster.propose_at(1, GROUP, 0).unwrap();
    cluster.run(ms(10));
    (2..=5).for_each(|id| cluster.machine(id).sync_time = ms(1));
    cluster.run(secs(3));
    cluster.until("an heir", ms(1500), |cluster| cluster.leader(GROUP).is_some_and(|leader| leader != 1));
    cluster.save();
}

#[test]
fn a_leader_keeps_the_lead_from_a_preferred_member_that_reaches_no_majority() {
    for is_one_way in [false, true] {
        let mut cluster = Cluster::new(5, 5);
        cluster.kill([1]);
        cluster.save();
        let leader = cluster.leader(GROUP).unwrap();
        for other in (2..=5).filter(|id| *id != leader) {
            cluster.cut.extend([(1, other)].into_iter().chain((!is_one_way).then_some((other, 1))));
        }
        cluster.start([1]);
        cluster.run(secs(30));
        assert_eq!(cluster.total("handovers_total"), 0);
        cluster.heal();
        cluster.until("the preferred leader", secs(3), |cluster| cluster.leader(GROUP) == Some(1));
    }
}
