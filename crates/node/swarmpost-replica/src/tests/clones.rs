//! Two processes with one key, and watermarks that are left behind.

use super::cluster::{Cluster, GROUP, TWIN, ms, note, secs};
use crate::rule::Standing;
use crate::wire::{Body, Canvass, Note, Position};
use crate::{Freshness, Lead};

/// Node 1 is copied, and the copy is recorded while the original is cut off with nodes 2 and 3.
pub fn with_a_recorded_clone() -> Cluster {
    let mut cluster = Cluster::new(5, 5);
    cluster.plan(GROUP, 1..=5, Some(4));
    cluster.until("a handover", secs(2), |cluster| cluster.leader(GROUP) == Some(4));
    cluster.save();
    cluster.clone_node(1, &cluster.backup(1));
    cluster.isolate(&[1]);
    cluster.start([1 + TWIN]);
    cluster.until("the clone's incarnation", secs(2), |cluster| cluster.node(1 + TWIN).is_current(GROUP));
    cluster.heal();
    cluster
}

#[test]
fn an_original_and_its_clone_do_not_each_make_a_majority() {
    let mut cluster = with_a_recorded_clone();
    cluster.isolate(&[1, 2, 3]);
    cluster.save();
    cluster.assert_elects_nobody(&[1, 2, 3]);
    assert!([1, 2, 3].iter().all(|id| cluster.read(*id, GROUP) != Freshness::Fresh));
    cluster.destroy(1 + TWIN);
    cluster.heal();
    cluster.assert_heals();
}

#[test]
fn an_incarnation_that_is_not_known_to_be_committed_already_replaces() {
    let mut cluster = Cluster::new(5, 5);
    cluster.clone_node(5, &cluster.backup(5));
    cluster.isolate(&[5]);
    // Nodes 3 and 4 get the incarnation, but never hear that it is committed.
    let incarnation = cluster.node(1).last_index(GROUP).unwrap() + 1;
    cluster.lose(move |_, to, note| {
        let commit = match &note.body {
            Body::Commit(commit) => commit.index,
            Body::Heartbeat(heartbeat) => heartbeat.commit.index,
            Body::Append(append) => append.commit,
            _ => 0,
        };
        [3, 4].contains(&to) && commit >= incarnation
    });
    cluster.start([5 + TWIN]);
    cluster.until("the clone's incarnation", secs(2), |cluster| cluster.node(5 + TWIN).is_current(GROUP));
    assert!(
        cluster.node(3).last_index(GROUP) >= Some(incarnation)
            && cluster.node(3).committed(GROUP) < Some(incarnation)
    );
    cluster.heal();
    cluster.isolate(&[3, 4, 5]);
    cluster.save();
    cluster.assert_elects_nobody(&[3, 4, 5]);
}

#[test]
fn a_vote_is_not_repeated_to_another_campaign_of_the_same_node() {
    let mut cluster = Cluster::new(5, 5);
    let ballots = cluster.hold(|note| matches!(note.body, Body::Ballot(_)));
    let last = Position { index: cluster.node(3).last_index(GROUP).unwrap(), term: 2 };
    for round in [1, 2] {
        let canvass = Canvass { trial: false, term: 3, round, last, commit: last, config_index: 1 };
        cluster.deliver_note(2, 3, &note(Body::Canvass(canvass)));
        cluster.run(ms(10));
    }
    let answers = ballots.take().into_iter().filter_map(|(from, _, note)| match note.body {
        Body::Ballot(ballot) if from == 3 && !ballot.trial => Some((ballot.round, ballot.granted)),
        _ => None,
    });
    assert_eq!(answers.collect::<Vec<_>>(), [(1, true), (2, false)]);
}

#[test]
fn a_leftover_watermark_does_not_vouch_for_the_folder_that_a_node_has_moved_from() {
    let mut cluster = Cluster::new(5, 5);
    cluster.kill([3]);
    cluster.clone_node(3, &cluster.backup(3));
    cluster.start([3 + TWIN]);
    cluster.until("the move", secs(2), |cluster| cluster.node(3 + TWIN).is_current(GROUP));
    cluster.run(ms(10));
    cluster.kill([4, 5]);
    cluster.save();
    cluster.destroy(3 + TWIN);
    cluster.kill([1, 2]);
    cluster.start([3, 4, 5]);
    cluster.assert_elects_nobody(&[3, 4, 5]);
    cluster.start([2]);
    cluster.assert_heals();
}

#[test]
fn a_leader_whose_clone_was_recorded_is_recorded_again_before_it_counts() {
    let mut cluster = with_a_recorded_clone();
    cluster.destroy(1 + TWIN);
    cluster.plan(GROUP, 1..=5, Some(1));
    cluster.until("its lead", secs(5), |cluster| matches!(cluster.lead(1), Lead::Here { .. }));
    cluster.assert_heals();
    cluster.kill([4, 5]);
    cluster.save();
}

#[test]
fn what_one_process_acknowledged_does_not_count_for_the_next() {
    let mut cluster = Cluster::new(3, 3);
    let backup = cluster.backup(3);
    cluster.machine(1).sync_time = secs(1);
    cluster.kill([2]);
    let index = cluster.propose_at(1, GROUP, 0).unwrap();
    cluster.run(ms(20));
    cluster.power_off([2]);
    cluster.roll_back(3, &backup);
    cluster.lose(|_, to, note| to == 3 && matches!(note.body, Body::Append(_)));
    cluster.start([2, 3]);
    cluster.run(secs(5));
    assert!(!cluster.ledger.contains_key(&(GROUP, index)));
}

#[test]
fn a_vote_does_not_count_for_a_candidate_that_lacks_what_the_voter_has_committed() {
    let mut cluster = Cluster::new(5, 5);
    let votes = cluster.kill_leader_and_hold_votes();
    for (from, to, mut note) in votes {
        let Body::Ballot(ballot) = &mut note.body else { unreachable!() };
        ballot.commit.index += 10;
        cluster.deliver_note(from, to, &note);
    }
    cluster.run(ms(10));
    assert_eq!(cluster.total("elections_won_total"), 0);
}

#[test]
fn only_a_current_candidate_gets_an_unused_vote_in_the_voters_own_term() {
    let mut cluster = Cluster::new(5, 5);
    let ballots = cluster.hold(|note| matches!(note.body, Body::Ballot(_)));
    cluster.deliver_note(4, 3, &note(Body::Missing { term: 3 }));
    let last = Position { index: cluster.node(3).last_index(GROUP).unwrap(), term: 2 };
    let request =
        note(Body::Canvass(Canvass { trial: false, term: 3, round: 1, last, commit: last, config_index: 1 }));
    for request in [Note { standing: Standing::Suspect(1), ..request.clone() }, request] {
        cluster.deliver_note(2, 3, &request);
        cluster.run(ms(2));
    }
    let granted =
        |(_, _, note): (u32, u32, Note)| matches!(note.body, Body::Ballot(ballot) if ballot.granted);
    assert_eq!(ballots.take().into_iter().map(granted).collect::<Vec<_>>(), [false, true]);
}
