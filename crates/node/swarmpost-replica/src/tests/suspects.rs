//! Members that come back with an old or empty disk. Each schedule loses an entry under some weaker rule.

use std::{cell::RefCell, rc::Rc};

use swarmpost_disk::MemoryDisk;
use swarmpost_wire::report::CopyHealth;

use super::cluster::{Cluster, GROUP, ids, ms, secs};
use crate::wire::{Body, Note};
use crate::{Freshness, Lead};

/// Node 1 still believes that it leads, beside node 2. The other three have saved an entry under a new leader, and
/// `rolled_back` of them have then forgotten all that, and are cut off with the old leader.
fn stale_leader(rolled_back: &[u32]) -> Cluster {
    let mut cluster = Cluster::new(5, 5);
    let backups: Vec<_> = rolled_back.iter().map(|id| cluster.backup(*id)).collect();
    cluster.isolate(&[1, 2]);
    cluster.until("a new leader", secs(2), |cluster| cluster.leader(GROUP).is_some_and(|leader| leader > 2));
    cluster.save();
    rolled_back.iter().zip(&backups).for_each(|(id, backup)| cluster.roll_back(*id, backup));
    cluster.heal();
    cluster.isolate(&[&[1, 2], rolled_back].concat());
    cluster.start(rolled_back.iter().copied());
    cluster.run(ms(300));
    assert!(rolled_back.iter().all(|id| cluster.lead(*id) == Lead::At(swarmpost_base::NodeId(1))));
    cluster
}

#[test]
fn a_rolled_back_member_cannot_elect_a_leader_that_lacks_saved_entries() {
    let mut cluster = Cluster::new(5, 5);
    let backup = cluster.backup(3);
    cluster.kill([4, 5]);
    cluster.save_many(GROUP, 50, 0);
    cluster.kill([1, 2]);
    cluster.roll_back(3, &backup);
    cluster.start([3, 4, 5]);
    cluster.assert_waits();
    let CopyHealth::Waiting(reason) = cluster.report(4, GROUP).unwrap().health else {
        panic!("it does not say why")
    };
    assert!(reason.to_string().contains("n1, n2"), "{reason}");
    cluster.start([2]);
    cluster.assert_heals();
}

#[test]
fn a_power_cut_in_the_whole_group_heals_by_itself_even_with_two_bad_disks() {
    for (voters, returning) in [(5, 5), (6, 5), (7, 6)] {
        let mut cluster = Cluster::new(voters, voters);
        let backup = cluster.backup(1);
        cluster.kill(voters / 2 + 2..=voters);
        cluster.save_many(GROUP, 50, 0);
        cluster.power_off(1..=voters);
        cluster.roll_back(1, &backup);
        cluster.wipe([2]);
        cluster.start((1..=voters).filter(|id| *id != 3).take(returning - 1));
        cluster.assert_waits();
        cluster.start([3]);
        cluster.until("a leader", secs(2), |cluster| cluster.leader(GROUP).is_some());
        cluster.assert_heals();
    }
}

#[test]
fn three_voters_survive_a_power_cut_with_one_bad_disk() {
    let mut cluster = Cluster::new(3, 3);
    let backup = cluster.backup(1);
    cluster.kill([3]);
    cluster.save();
    cluster.power_off(1..=3);
    cluster.roll_back(1, &backup);
    cluster.start([1, 3]);
    cluster.assert_waits();
    cluster.start([2]);
    cluster.assert_heals();
}

#[test]
fn a_node_that_fails_to_boot_stalls_its_group_only_until_it_is_declared_lost() {
    let mut cluster = Cluster::new(5, 5);
    cluster.save();
    cluster.power_off(1..=5);
    cluster.start(1..=4);
    cluster.assert_waits();
    cluster.declare_lost([5]);
    cluster.assert_heals();
}

#[test]
fn an_empty_member_votes_and_is_not_silent_while_it_refills() {
    let mut cluster = Cluster::new(5, 5);
    cluster.save_many(GROUP, 20, 2048);
    cluster.power_off(1..=5);
    cluster.wipe([4, 5]);
    cluster.lose(|_, _, note| matches!(note.body, Body::SnapshotPart(_)));
    cluster.start(1..=5);
    cluster.save();
    assert_eq!(cluster.node(4).committed(GROUP), None);
    cluster.heal();
    cluster.assert_heals();
}

#[test]
fn an_empty_node_never_starts_a_group_because_the_plan_names_it() {
    let mut cluster = Cluster::new(5, 5);
    cluster.wipe(1..=5);
    cluster.start(1..=5);
    cluster.run(secs(20));
    assert!((1..=5).all(|id| cluster.lead(id) == Lead::Absent));
}

#[test]
fn a_founding_order_repeated_after_a_wipe_loses_nothing() {
    let mut cluster = Cluster::new(5, 5);
    cluster.kill([4, 5]);
    cluster.save();
    cluster.wipe([1, 2]);
    cluster.start([1, 2, 4, 5]);
    cluster.isolate(&[3]);
    cluster.found(GROUP, 1..=5);
    cluster.assert_waits();
    cluster.heal();
    cluster.assert_heals();
}

#[test]
fn current_members_earn_no_discount_so_a_stale_leader_with_two_suspects_commits_nothing() {
    let mut cluster = stale_leader(&[3, 4]);
    assert_eq!(cluster.lead(1), Lead::NoQuorum);
    assert!(
        cluster.node(1).committed(GROUP) < cluster.node(1).last_index(GROUP),
        "its barriers are not committed"
    );
    cluster.assert_waits();
    cluster.heal();
    cluster.assert_heals();
}

#[test]
fn catching_up_with_a_leader_is_not_enough_without_a_committed_barrier() {
    let mut cluster = stale_leader(&[3]);
    assert_eq!(cluster.node(3).last_index(GROUP), cluster.node(1).last_index(GROUP));
    assert!(!cluster.node(3).is_current(GROUP));
    assert_eq!(cluster.read(3, GROUP), Freshness::Unavailable);
    cluster.assert_waits();
    cluster.heal();
    cluster.assert_heals();
}

#[test]
fn suspects_never_confirm_reads() {
    let mut cluster = stale_leader(&[3, 4]);
    for _ in 0..300 {
        assert!(![cluster.read(1, GROUP), cluster.read(2, GROUP)].contains(&Freshness::Fresh));
        cluster.run(ms(10));
    }
}

#[test]
fn a_member_that_answers_but_lacks_the_entry_is_silent_among_seven() {
    // Node 6 could still vote for an unheard node 7, which 4 and 5 may have done and forgotten.
    let mut cluster = Cluster::new(7, 7);
    cluster.lose(|_, to, note| to == 6 && matches!(note.body, Body::Append(_)));
    cluster.kill([7]);
    cluster.power_off([4, 5]);
    let index = cluster.propose_at(1, GROUP, 0).unwrap();
    cluster.start([4, 5]);
    cluster.run(secs(10));
    assert!(!cluster.ledger.contains_key(&(GROUP, index)));
    cluster.heal();
    cluster.assert_heals();
}

#[test]
fn a_suspect_gets_a_vote_only_by_raising_the_voters_term() {
    // Node 1 wins a term, and is rolled back. Its request is then made again, to voters that chose it in that term.
    let mut cluster = Cluster::empty(1, 5, 5);
    let seen = Rc::new(RefCell::new(Vec::new()));
    let record = seen.clone();
    cluster.lose(move |from, _, note| {
        record.borrow_mut().push((from, note.clone()));
        matches!(note.body, Body::Append(_) | Body::Heartbeat(_))
    });
    cluster.plan(GROUP, 1..=5, Some(1));
    cluster.found(GROUP, 1..=5);
    cluster.until("a win", secs(1), |cluster| cluster.metric(1, "elections_won_total") == 1);
    let is_request = |(from, note): &(u32, Note)| {
        *from == 1 && matches!(note.body, Body::Canvass(canvass) if !canvass.trial)
    };
    let (_, request) = seen.take().into_iter().find(is_request).unwrap();
    cluster.kill([1]);
    (2..=5).for_each(|voter| cluster.deliver_note(1, voter, &request));
    cluster.run(ms(4));
    let ballot = |(_, note): (u32, Note)| {
        if let Body::Ballot(ballot) = note.body { Some(ballot.granted) } else { None }
    };
    assert_eq!(seen.take().into_iter().filter_map(ballot).collect::<Vec<_>>(), [false; 4]);
}

#[test]
fn votes_expire_with_the_campaign_that_asked_for_them() {
    let mut cluster = Cluster::new(5, 5);
    let votes = cluster.kill_leader_and_hold_votes();
    // Nothing else gets through, so the candidate's term stays the one that those votes name.
    cluster.lose(|_, _, _| true);
    cluster.run(secs(5));
    for (from, to, note) in votes {
        cluster.deliver_note(from, to, &note);
    }
    cluster.run(ms(100));
    assert_eq!(cluster.total("elections_won_total"), 0);
}

#[test]
fn votes_for_a_candidates_earlier_life_do_not_elect_it() {
    let mut cluster = Cluster::empty(1, 5, 5);
    let held = cluster.hold(|note| matches!(note.body, Body::Ballot(_)));
    cluster.plan(GROUP, 1..=5, Some(1));
    cluster.found(GROUP, 1..=5);
    let mut old_ballots = Vec::new();
    for _trial_and_then_real in 0..2 {
        cluster.until("four ballots", secs(1), |_| {
            held.borrow_mut().retain(|(_, to, _)| *to == 1);
            held.borrow().len() == 4
        });
        let ballots = held.take();
        ballots.iter().for_each(|(from, to, note)| cluster.deliver_note(*from, *to, note));
        old_ballots.extend(ballots);
    }
    cluster.run(ms(1));
    assert_eq!(cluster.metric(1, "elections_won_total"), 1);
    cluster.lose(|_, _, _| true);
    cluster.wipe([1]);
    cluster.start([1]);
    cluster.found(GROUP, 1..=5);
    cluster
        .until("a campaign for the same term", secs(1), |cluster| cluster.metric(1, "campaigns_total") == 1);
    for (from, to, note) in old_ballots {
        cluster.deliver_note(from, to, &note);
        cluster.run(ms(2));
    }
    assert_eq!(cluster.metric(1, "elections_won_total"), 0);
}

#[test]
fn an_old_disk_does_not_pass_the_watermark_on_its_second_start() {
    let mut cluster = Cluster::new(5, 5);
    let backup = cluster.backup(2);
    cluster.save();
    cluster.run(ms(10));
    cluster.roll_back(2, &backup);
    // It catches up, and writes, but never hears that it is past its barrier.
    let mut nonce = None;
    cluster.lose(move |from, to, note| {
        nonce = if from == 2 { Some(note.standing.nonce()) } else { nonce };
        let Body::Heartbeat(heartbeat) = note.body else { return false };
        to == 2
            && heartbeat.cleared.is_some()
            && heartbeat.cleared.map(|incarnation| incarnation.nonce) == nonce
    });
    for _ in 0..2 {
        cluster.start([2]);
        cluster.run(secs(1));
        assert!(cluster.has_everything(2, GROUP) && !cluster.node(2).is_current(GROUP));
        cluster.kill([2]);
    }
}

#[test]
fn the_watermark_covers_a_vote_as_well_as_the_log() {
    let mut cluster = Cluster::new(5, 5);
    let backups = [2, 3, 4, 5].map(|id| cluster.backup(id));
    cluster.lose(|_, _, note| matches!(note.body, Body::Append(_)));
    cluster.kill([1]);
    cluster.until("a win", secs(1), |cluster| cluster.total("elections_won_total") == 1);
    cluster.run(ms(10));
    let voter = (2..=5).find(|id| cluster.metric(*id, "elections_won_total") == 0).unwrap();
    cluster.roll_back(voter, &backups[voter as usize - 2]);
    cluster.isolate(&[voter]);
    cluster.start([voter]);
    cluster.run(ms(10));
    assert!(cluster.node(voter).committed(GROUP).is_some() && !cluster.node(voter).is_current(GROUP));
}

#[test]
fn a_start_fsyncs_the_tail_before_acknowledging_it() {
    let mut cluster = Cluster::new(5, 5);
    cluster.kill([4, 5]);
    cluster.machine(3).sync_time = secs(1);
    let index = cluster.propose_at(1, GROUP, 0).unwrap();
    cluster.run(ms(10));
    cluster.kill([3]);
    cluster.machine(3).sync_time = ms(1);
    cluster.start([3]);
    cluster.until("three fsynced copies", secs(1), |cluster| cluster.is_acknowledged(GROUP, index));
}

#[test]
fn a_follower_with_a_shorter_or_different_log_takes_no_commit_index_on_trust() {
    let mut cluster = Cluster::new(5, 5);
    cluster.isolate(&[1, 2]);
    (0..5).for_each(|_| assert!(cluster.propose_at(1, GROUP, 0).is_ok()));
    cluster.run(ms(10));
    let divergent = cluster.backup(2);
    cluster.run(secs(2));
    cluster.save_many(GROUP, 20, 0);
    cluster.heal();
    cluster.assert_heals();
    cluster.roll_back(2, &divergent);
    cluster.start([2]);
    cluster.assert_heals();
}

#[test]
fn past_two_bad_disks_a_group_waits_for_the_operator_and_then_keeps_the_best_log() {
    for leader_survives in [false, true] {
        let mut cluster = Cluster::new(5, 5);
        cluster.kill([2]);
        cluster.save();
        cluster.wipe(3..=5);
        cluster.kill((!leader_survives).then_some(1));
        cluster.start(if leader_survives { 2..=5 } else { 1..=5 });
        cluster.assert_waits();
        let CopyHealth::Waiting(reason) = cluster.report(2, GROUP).unwrap().health else {
            panic!("it does not say why")
        };
        assert!(reason.to_string().contains("accept the loss"), "{reason}");
        (1..=5).for_each(|id| cluster.act(id, |replicas, _| replicas.accept_loss(GROUP, 1)));
        cluster.assert_heals();

        cluster.run(secs(10));
        cluster.power_off([1, 2, 3, 4, 5]);
        cluster.start([1, 2, 3]);
        cluster.assert_waits();
    }
}

#[test]
fn accepting_a_loss_rebuilds_a_group_whose_majority_is_gone_for_good() {
    let mut cluster = Cluster::new(5, 8);
    cluster.save();
    cluster.kill([1, 4, 5]);
    cluster.declare_lost([1, 4, 5]);
    cluster.plan(GROUP, [2, 3, 6, 7, 8], None);
    cluster.assert_waits();
    [2, 3].into_iter().for_each(|id| cluster.act(id, |replicas, _| replicas.accept_loss(GROUP, 1)));
    cluster.assert_heals();
}

#[test]
fn accepting_a_loss_in_a_sound_group_does_nothing() {
    let mut cluster = Cluster::new(5, 5);
    (1..=5).for_each(|id| cluster.act(id, |replicas, _| replicas.accept_loss(GROUP, 1)));
    cluster.run(secs(1));
    cluster.kill([1, 2]);
    cluster.power_off([3]);
    cluster.start([3]);
    cluster.assert_waits();
}

/// Moves their copies to 6 and 7, and saves an entry that 4 and 5 never see.
fn replace_4_and_5(cluster: &mut Cluster) {
    cluster.plan(GROUP, [1, 2, 3, 6, 7], None);
    let has_moved =
        |cluster: &mut Cluster| cluster.report(4, GROUP).is_none() && cluster.report(5, GROUP).is_none();
    cluster.until("the move", secs(3), has_moved);
    cluster.save();
    cluster.report_to_map(GROUP);
}

/// Node 1 sleeps through a move from 4 and 5 to 6 and 7. Then 2 and 3 go back in time: the swarm's only two bad disks.
/// `spoil` acts on the disks of 4 and 5, which are in other swarms by then. Every node has the newest map.
fn assert_deposed_leader_commits_nothing(spoil: impl Fn(&mut Cluster, u32, &MemoryDisk)) {
    let mut cluster = Cluster::new(5, 7);
    let backups = [2, 3, 4, 5].map(|id| cluster.backup(id));
    cluster.isolate(&[1]);
    replace_4_and_5(&mut cluster);
    [2, 3].iter().zip(&backups).for_each(|(id, backup)| cluster.roll_back(*id, backup));
    cluster.heal();
    cluster.isolate(&[1, 2, 3, 4, 5]);
    [4, 5].iter().zip(&backups[2..]).for_each(|(id, backup)| spoil(&mut cluster, *id, backup));
    cluster.start([2, 3]);
    cluster.run(ms(300));
    assert_eq!(cluster.node(2).last_index(GROUP), cluster.node(1).last_index(GROUP));
    assert!(cluster.propose_at(1, GROUP, 0).is_err() && !cluster.node(2).is_current(GROUP));
    cluster.heal();
    cluster.until("the move", secs(20), |cluster| cluster.is_settled(GROUP, &ids([1, 2, 3, 6, 7])));
    cluster.save();
}

#[test]
fn a_deposed_leader_does_not_take_lost_members_that_have_left_for_the_two_bad_disks() {
    assert_deposed_leader_commits_nothing(|cluster, id, _| {
        cluster.power_off([id]);
        cluster.declare_lost([id]);
    });
}

#[test]
fn a_deposed_leader_does_not_take_emptied_members_that_have_left_for_the_two_bad_disks() {
    assert_deposed_leader_commits_nothing(|cluster, id, _| {
        cluster.wipe([id]);
        cluster.start([id]);
    });
}

#[test]
fn a_deposed_leader_does_not_count_restored_members_that_have_left() {
    assert_deposed_leader_commits_nothing(|cluster, id, backup| {
        cluster.roll_back(id, backup);
        cluster.start([id]);
    });
}

/// Node 1 was off through the move, and 2 and 3 went back in time with their maps. Only 4 and 5 have the newest map.
#[test]
fn emptied_members_that_have_left_elect_nobody_under_the_old_configuration() {
    let mut cluster = Cluster::new(5, 7);
    let (backups, old_plans) = ([2, 3].map(|id| cluster.backup(id)), cluster.plans.clone());
    cluster.kill([1]);
    replace_4_and_5(&mut cluster);
    [2, 3].iter().zip(&backups).for_each(|(id, backup)| cluster.roll_back(*id, backup));
    cluster.wipe([4, 5]);
    cluster.isolate(&[1, 2, 3, 4, 5]);
    cluster.start(1..=5);
    for id in 1..=3 {
        cluster.act(id, |replicas, _| replicas.set_plan(GROUP, old_plans[&GROUP].clone()));
    }
    cluster.run(secs(10));
    assert!(!cluster.node(2).is_current(GROUP));
}
