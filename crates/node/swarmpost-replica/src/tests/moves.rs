//! Changing members: joint consensus, copies, the wait before deleting, and tombstones.

use bytes::Bytes;
use swarmpost_base::{NodeId, ShardId};
use swarmpost_wire::peer::Channel;

use super::cluster::{Cluster, GROUP, ids, ms, note, secs};
use crate::membership::Membership;
use crate::wire::{Append, Body, Canvass, Position};
use crate::{KIND_MEMBERSHIP, Lead};

fn changes(cluster: &Cluster) -> Vec<Membership> {
    let entries = cluster.ledger.values().filter(|entry| entry.kind == KIND_MEMBERSHIP);
    entries.map(|entry| Membership::decode(entry.index, &entry.data).unwrap()).collect()
}

fn settle_on(cluster: &mut Cluster, voters: impl IntoIterator<Item = u32>) {
    let voters = ids(voters);
    cluster.until("the move", secs(20), |cluster| cluster.is_settled(GROUP, &voters));
    cluster.save();
}

fn has_files(cluster: &Cluster, id: u32) -> bool {
    cluster.machines[&id].data.files().iter().any(|(path, _)| path.starts_with("groups/"))
}

#[test]
fn a_group_moves_to_another_swarm_under_load_and_every_proposal_is_answered() {
    let mut cluster = Cluster::new(5, 10);
    cluster.one_way = ms(5);
    cluster.save_many(GROUP, 1000, 2048);
    cluster.run(secs(2));
    cluster.plan(GROUP, 6..=10, Some(8));
    let (mut taken, mut refused_ms) = (1000, 0);
    for _ in 0..3000 {
        match cluster.leader(GROUP) {
            Some(leader) => taken += usize::from(cluster.propose_at(leader, GROUP, 40).is_ok()),
            None => refused_ms += 1,
        }
        cluster.run(ms(1));
    }
    cluster.run(ms(100));
    assert!(cluster.is_settled(GROUP, &ids(6..=10)) && cluster.leader(GROUP) == Some(8));
    assert_eq!(cluster.acknowledged.len(), taken, "the leader hands over before it leaves");
    assert!(refused_ms < 35, "one handover, of under three round trips and their fsyncs: {refused_ms} ms");
    assert!((1..=5).all(|id| !has_files(&cluster, id)));
    assert_eq!(changes(&cluster).iter().map(Membership::is_joint).collect::<Vec<_>>(), [false, true, false]);
    assert!(cluster.sent_bytes[&Channel::Copy] < 5 * 1100 * 2048, "each new member is sent the log once");
}

#[test]
fn a_voter_that_is_away_for_a_minute_is_demoted_by_joint_consensus_while_five_remain() {
    let mut cluster = Cluster::new(7, 7);
    for (away, voters) in [(7, 6), (6, 5), (5, 5), (4, 5)] {
        cluster.kill([away]);
        cluster.run(secs(55));
        assert!(cluster.node(1).voters(GROUP).contains(&NodeId(away)), "a restart moves nothing");
        cluster.run(secs(10));
        assert_eq!(cluster.node(1).voters(GROUP), ids(1..=voters));
        cluster.save();
    }
    cluster.start(4..=7);
    settle_on(&mut cluster, 1..=7);
    let changes = changes(&cluster);
    let founding = Membership::founding(&ids(1..=7));
    for (before, after) in [&founding].into_iter().chain(&changes).zip(&changes) {
        assert!(before.voters == after.voters || (after.outgoing == before.voters && !before.is_joint()));
    }
}

#[test]
fn a_plan_that_changes_during_a_joint_configuration_waits_its_turn() {
    let mut cluster = Cluster::new(5, 10);
    cluster.one_way = ms(20);
    cluster.plan(GROUP, 3..=7, None);
    cluster.until("the joint configuration", secs(5), |cluster| cluster.report(3, GROUP).unwrap().joint);
    cluster.plan(GROUP, [1, 2, 8, 9, 10], None);
    settle_on(&mut cluster, [1, 2, 8, 9, 10]);
}

#[test]
fn a_new_leader_that_has_not_heard_of_the_move_does_not_undo_it() {
    let mut cluster = Cluster::new(5, 10);
    let plan = crate::Plan { target: ids(6..=10), ..crate::Plan::default() };
    cluster.act(1, |replicas, _| {
        replicas.set_plan_version(2);
        replicas.set_plan(GROUP, plan);
    });
    cluster.run(secs(10));
    assert!(cluster.is_settled(GROUP, &ids(6..=10)));
    assert_eq!(changes(&cluster).len(), 3);
}

#[test]
fn a_new_member_with_a_full_disk_does_not_hold_up_a_move() {
    let mut cluster = Cluster::new(5, 11);
    cluster.machine(11).data.set_capacity(Some(0));
    cluster.plan(GROUP, 6..=11, None);
    cluster.until("the move", secs(2), |cluster| cluster.node(6).voters(GROUP) == ids(6..=10));
    cluster.machine(11).data.set_capacity(None);
    settle_on(&mut cluster, 6..=11);
}

#[test]
fn old_members_keep_their_copies_until_a_majority_of_the_new_know_that_the_move_is_over() {
    let mut cluster = Cluster::new(5, 10);
    cluster.one_way = ms(5);
    cluster.plan(GROUP, 6..=10, Some(6));
    cluster.until("the last change", secs(5), |cluster| {
        let last = cluster.node(6).last_index(GROUP).unwrap_or(0);
        let entry = cluster
            .act(6, |replicas, _| replicas.entries(GROUP, last, last, 0))
            .ok()
            .and_then(|mut entries| entries.pop());
        entry
            .and_then(|entry| Membership::decode(last, &entry.data))
            .is_some_and(|change| change.voters.contains(&NodeId(6)) && !change.is_joint())
    });
    // The other new members have been sent it, but never hear that it is committed. The old ones do.
    cluster.lose(|_, to, note| to > 6 && !matches!(note.body, Body::AskWhere(_)));
    cluster.run(secs(1));
    assert!(!cluster.report(6, GROUP).unwrap().joint && cluster.report(7, GROUP).unwrap().joint);
    assert!((1..=5).all(|id| has_files(&cluster, id)));
    cluster.wipe([6]);
    cluster.heal();
    cluster.start([6]);
    settle_on(&mut cluster, 6..=10);
}

#[test]
fn a_configuration_comes_into_force_only_once_its_commit_is_fsynced() {
    let mut cluster = Cluster::new(5, 6);
    cluster.machine(2).sync_time = ms(300);
    cluster.plan(GROUP, 1..=6, Some(1));
    cluster.until("a change", secs(5), |cluster| cluster.report(2, GROUP).unwrap().config_index > 1);
    let in_force = cluster.report(2, GROUP).unwrap().config_index;
    cluster.kill([2]);
    cluster.machine(2).data.power_cut();
    cluster.isolate(&[2]);
    cluster.start([2]);
    cluster.run(ms(310));
    assert!(cluster.report(2, GROUP).unwrap().config_index >= in_force);
}

#[test]
fn no_fsync_is_spent_on_an_ordinary_commit() {
    let mut cluster = Cluster::new(5, 5);
    let before = cluster.total("syncs_total");
    cluster.save();
    cluster.run(secs(5));
    assert_eq!(cluster.total("syncs_total") - before, 5);
}

#[test]
fn tombstones_keep_rolled_back_disks_from_reviving_a_group_that_has_moved() {
    let mut cluster = Cluster::new(5, 10);
    cluster.save();
    // Node 3 misses the whole move, and the disks of 1 and 2 are later put back. Were 4 and 5 empty, they would vote.
    let backups = [cluster.backup(1), cluster.backup(2)];
    cluster.power_off([3]);
    cluster.plan(GROUP, 6..=10, None);
    settle_on(&mut cluster, 6..=10);
    cluster.plans.clear();
    cluster.power_off([4, 5]);
    (1..=2).zip(&backups).for_each(|(id, backup)| cluster.roll_back(id, backup));
    cluster.isolate(&[1, 2, 3, 4, 5]);
    cluster.start(1..=5);
    cluster.run(secs(10));
    assert!((1..=5).all(|id| cluster.metric(id, "elections_won_total") == 0));
    cluster.heal();
    cluster.until("the old copies to go", secs(3), |cluster| (1..=5).all(|id| !has_files(cluster, id)));
    cluster.found(GROUP, 1..=5);
    cluster.run(secs(1));
    assert!((1..=5).all(|id| cluster.lead(id) == Lead::Absent), "nor does a repeated order revive it");
}

#[test]
fn a_copy_older_than_the_maps_configuration_never_campaigns() {
    let mut cluster = Cluster::new(5, 10);
    let backups: Vec<_> = (1..=5).map(|id| cluster.backup(id)).collect();
    cluster.plan(GROUP, 6..=10, None);
    settle_on(&mut cluster, 6..=10);
    cluster.report_to_map(GROUP);
    (1..=5).zip(&backups).for_each(|(id, backup)| cluster.roll_back(id, backup));
    cluster.isolate(&[1, 2, 3, 4, 5]);
    cluster.start(1..=5);
    cluster.run(secs(10));
    assert!((1..=5).all(|id| cluster.metric(id, "campaigns_total") == 0));
    cluster.heal();
    cluster.until("the old copies to go", secs(3), |cluster| (1..=5).all(|id| !has_files(cluster, id)));
}

#[test]
fn a_new_member_starts_from_an_old_snapshot_with_todays_configuration() {
    let mut cluster = Cluster::new(5, 7);
    let index = cluster.save();
    cluster.run(ms(10));
    let state = Bytes::from_iter((0..3_000_000u32).map(|number| (number % 251) as u8));
    (1..=5).for_each(|id| cluster.act(id, |replicas, _| replicas.compact(GROUP, index, state.clone())));
    // Replayed over today's configuration, these would remove node 5, and leave node 7 out.
    for voters in [[1, 2, 3, 4, 6], [1, 2, 3, 4, 5]] {
        cluster.plan(GROUP, voters, Some(1));
        settle_on(&mut cluster, voters);
        cluster.save_many(GROUP, 300, 2048);
    }
    cluster.run(secs(2));
    cluster.lose(|_, to, note| to == 7 && matches!(note.body, Body::Append(_)));
    cluster.plan(GROUP, [1, 2, 3, 4, 5, 7], Some(1));
    cluster.until("the snapshot", secs(2), |cluster| cluster.node(7).snapshot(GROUP).is_some());
    assert_eq!(
        (cluster.node(7).snapshot(GROUP).unwrap().index, &cluster.node(7).snapshot(GROUP).unwrap().data),
        (index, &state)
    );
    cluster.heal();
    cluster.act(1, |replicas, _| replicas.set_copy_pace(500_000));
    cluster.until("node 7's vote", secs(10), |cluster| {
        assert!(cluster.node(7).voters(GROUP).starts_with(&ids(1..=5)));
        cluster.node(7).voters(GROUP).len() == 6
    });
}

#[test]
fn a_refilling_voter_does_not_campaign_before_its_log_reaches_its_configuration() {
    let mut cluster = Cluster::new(5, 6);
    cluster.plan(GROUP, 1..=6, Some(1));
    settle_on(&mut cluster, 1..=6);
    cluster.wipe([6]);
    cluster.lose(|_, to, note| {
        to == 6 && matches!(&note.body, Body::Append(append) if !append.entries.is_empty())
    });
    cluster.start([6]);
    cluster.until("the snapshot", secs(2), |cluster| cluster.node(6).snapshot(GROUP).is_some());
    cluster.lose(|_, _, _| true);
    cluster.kill([1]);
    cluster.run(secs(10));
    assert_eq!(cluster.metric(6, "campaigns_total"), 0);

    // Nor does it vote for a copy from before that configuration, although that copy's log is longer than its own.
    let ballots = cluster.hold(|_| true);
    let (last, commit) = (Position { index: 2, term: 2 }, Position::default());
    let canvass = Canvass { trial: false, term: 99, round: 1, last, commit, config_index: 1 };
    cluster.deliver_note(1, 6, &note(Body::Canvass(canvass)));
    cluster.run(ms(10));
    assert!(ballots.take().iter().any(
        |(_, _, note)| matches!(note.body, Body::Ballot(ballot) if ballot.round == 1 && !ballot.granted)
    ));
}

#[test]
fn a_copy_that_holds_two_changes_knows_that_the_first_is_committed() {
    let mut cluster = Cluster::new(5, 6);
    let previous = Position { index: cluster.node(5).last_index(GROUP).unwrap(), term: 2 };
    cluster.isolate(&[5]);
    cluster.plan(GROUP, 1..=6, Some(1));
    cluster.until("the changes", secs(5), |cluster| changes(cluster).len() == 3);
    let entries =
        cluster.ledger.range((GROUP, previous.index + 1)..).map(|(_, entry)| entry.clone().into()).collect();
    cluster.deliver_note(1, 5, &note(Body::Append(Append { term: 2, previous, commit: 0, entries })));
    cluster.run(ms(10));
    assert_eq!(cluster.report(5, GROUP).unwrap().config_index, changes(&cluster)[1].index);
}

#[test]
fn a_member_that_was_away_through_a_compaction_is_sent_the_snapshot() {
    let mut cluster = Cluster::new(5, 5);
    cluster.kill([5]);
    let index = cluster.save_many(GROUP, 200, 2048);
    cluster.save();
    cluster.act(1, |replicas, _| replicas.compact(GROUP, index, "state".into()));
    cluster.start([5]);
    cluster.until("node 5", secs(1), |cluster| cluster.has_everything(5, GROUP));
    assert_eq!(cluster.node(5).snapshot(GROUP).unwrap().data, "state");
    assert!(cluster.report(1, GROUP).unwrap().bytes < 100 * 2048);
}

#[test]
fn copies_keep_to_one_pace_for_all_groups_and_resume_after_either_side_restarts() {
    let mut cluster = Cluster::empty(1, 6, 5);
    let groups = [0, 1, 2, 3].map(ShardId);
    for group in groups {
        cluster.found(group, 1..=5);
        cluster.plan(group, 1..=5, Some(1));
        cluster.run(secs(1));
        cluster.save_many(group, 100, 50_000);
    }
    cluster.run(secs(2));
    let pace = |cluster: &mut Cluster| {
        cluster
            .running()
            .into_iter()
            .for_each(|id| cluster.act(id, |replicas, _| replicas.set_copy_pace(2_000_000)))
    };
    pace(&mut cluster);
    cluster.sent_bytes.clear();
    groups.into_iter().for_each(|group| cluster.plan(group, 1..=6, Some(1)));
    cluster.run(secs(4));
    assert!((7_500_000..8_600_000).contains(&cluster.sent_bytes[&Channel::Copy]), "{:?}", cluster.sent_bytes);
    cluster.power_off([6]);
    cluster.start([6]);
    cluster.run(secs(2));
    cluster.kill([1]);
    cluster.start([1]);
    pace(&mut cluster);
    cluster.until("the copies", secs(10), |cluster| {
        groups.iter().all(|group| cluster.is_settled(*group, &ids(1..=6)))
    });
    assert!(
        cluster.sent_bytes[&Channel::Copy] < 22_000_000 && cluster.sent_bytes[&Channel::Live] < 500_000,
        "{:?}",
        cluster.sent_bytes
    );
}

#[test]
fn a_copy_finishes_under_steady_load_far_away_with_slow_disks() {
    let mut cluster = Cluster::new(5, 6);
    cluster.save_many(GROUP, 500, 2048);
    cluster.one_way = ms(80);
    cluster.machines.values_mut().for_each(|machine| machine.sync_time = ms(200));
    cluster.run(secs(2));
    cluster.plan(GROUP, 2..=6, Some(6));
    for _ in 0..1500 {
        cluster.leader(GROUP).map(|leader| cluster.propose_at(leader, GROUP, 2048));
        cluster.run(ms(10));
    }
    assert_eq!((cluster.leader(GROUP), cluster.node(6).voters(GROUP)), (Some(6), ids(2..=6)));
}

#[test]
fn a_lost_member_is_replaced_and_deletes_its_copy_if_it_returns() {
    let mut cluster = Cluster::new(5, 6);
    cluster.save();
    cluster.power_off([1]);
    cluster.declare_lost([1]);
    cluster.plan(GROUP, 2..=6, None);
    settle_on(&mut cluster, 2..=6);
    cluster.start([1]);
    cluster.until("the old copy to go", secs(2), |cluster| !has_files(cluster, 1));
}

#[test]
fn a_move_survives_a_power_cut_and_two_wiped_disks_at_every_stage() {
    for stage in 0..60 {
        let mut cluster = Cluster::new(5, 10);
        cluster.one_way = ms(2);
        cluster.save();
        cluster.plan(GROUP, 6..=10, Some(6));
        cluster.run(ms(stage * 2));
        cluster.power_off(1..=10);
        cluster.wipe([1, 6 + stage as u32 % 2]);
        cluster.start(1..=10);
        settle_on(&mut cluster, 6..=10);
    }
}

#[test]
fn a_successor_on_the_same_host_gets_no_vote_beside_the_node_that_it_replaces() {
    let mut cluster = Cluster::new(5, 6);
    cluster.kill([5]);
    cluster.declare_lost([5]);
    for id in cluster.running() {
        cluster.act(id, |replicas, _| replicas.set_hosts(ids([4, 6]).into_iter().zip([1, 1]).collect()));
    }
    cluster.plan(GROUP, [1, 2, 3, 5, 6], Some(1));
    cluster.run(secs(5));
    let voters = cluster.node(1).voters(GROUP);
    assert!(voters.len() == 5 && !ids([4, 6]).iter().all(|id| voters.contains(id)), "{voters:?}");
    cluster.start([5]);
    cluster.until("the move", secs(10), |cluster| cluster.is_settled(GROUP, &ids([1, 2, 3, 5, 6])));
}
