//! Notes that arrive late, and fsyncs that end late, at the worst moment.

use swarmpost_base::ShardId;

use super::cluster::{Cluster, GROUP, ids, ms, note, secs};
use crate::wire::{Append, Body, Position, WireEntry};
use crate::{KIND_EMPTY, Lead};

#[test]
fn a_late_note_from_a_members_earlier_life_does_not_vouch_for_what_it_acknowledged_as_a_suspect() {
    let mut cluster = Cluster::new(5, 5);
    let backup = cluster.backup(3);
    let held = cluster.hold(|note| matches!(note.body, Body::Appended { .. }));
    cluster.propose_at(1, GROUP, 0).unwrap();
    cluster.run(ms(10));
    let (_, _, late) = held.take().into_iter().find(|(from, ..)| *from == 3).unwrap();
    cluster.heal();
    cluster.isolate(&[1, 2]);
    cluster.until("a new leader", secs(2), |cluster| cluster.leader(GROUP).is_some_and(|leader| leader > 2));
    cluster.save();
    cluster.roll_back(3, &backup);
    cluster.heal();
    cluster.isolate(&[1, 2, 3]);
    cluster.start([3]);
    cluster.run(ms(300));
    assert_eq!(cluster.node(3).last_index(GROUP), cluster.node(1).last_index(GROUP));
    cluster.deliver_note(3, 1, &late);
    cluster.run(ms(300));
    assert!(!cluster.node(3).is_current(GROUP));
    cluster.heal();
    cluster.run(secs(2));
    cluster.save();
}

#[test]
fn votes_that_waited_for_a_suspended_candidate_have_expired() {
    let mut cluster = Cluster::new(5, 5);
    let votes = cluster.kill_leader_and_hold_votes();
    let candidate = votes[0].1;
    cluster.pause(candidate);
    cluster.lose(|_, _, _| true);
    // Pulses come first, so that it wakes to find the voters live.
    cluster.run(ms(500));
    votes.iter().for_each(|(from, to, note)| cluster.deliver_note(*from, *to, note));
    cluster.run(secs(60));
    cluster.resume(candidate);
    cluster.run(ms(100));
    assert_eq!(cluster.total("elections_won_total"), 0);
}

#[test]
fn a_snapshot_brings_every_configuration_that_it_covers() {
    let mut cluster = Cluster::new(5, 6);
    cluster.kill([5, 6]);
    cluster.machine(1).sync_time = ms(300);
    let change = cluster.node(1).last_index(GROUP).unwrap() + 1;
    cluster.plan(GROUP, 1..=6, Some(1));
    // The others commit it a moment after the leader's own fsync, so recording that takes the leader another.
    (2..=4).for_each(|id| cluster.machine(id).sync_time = ms(310));
    cluster.until("the change", secs(1), |cluster| cluster.node(1).committed(GROUP) == Some(change));
    cluster.act(1, |replicas, _| replicas.compact(GROUP, change, "state".into()));
    cluster.start([5]);
    cluster.run(secs(5));
    assert_eq!(cluster.node(5).snapshot(GROUP).unwrap().index, change);
    assert_eq!(cluster.report(5, GROUP).unwrap().config_index, change);
}

#[test]
fn a_deposed_leaders_uncommitted_entry_does_not_halt_a_copy_that_knows_better() {
    // A commit index comes without a term, so a copy can know of a commit by a leader two terms ahead of its own.
    let mut cluster = Cluster::new(5, 5);
    let index = cluster.save();
    cluster.run(ms(10));
    let term = cluster.node(5).term(GROUP, index).unwrap();
    let entries = vec![WireEntry { term: term + 1, kind: KIND_EMPTY, data: Default::default() }];
    let mut append =
        Append { term: term + 1, previous: Position { index: index - 1, term }, commit: 0, entries };
    cluster.deliver_note(2, 5, &note(Body::Append(append.clone())));
    cluster.run(ms(10));
    assert_eq!(cluster.node(5).term(GROUP, index), Some(term));

    append.commit = index;
    cluster.deliver_note(2, 5, &note(Body::Append(append)));
    cluster.run(ms(10));
    assert_eq!(cluster.lead(5), Lead::Absent, "two committed entries at one index do halt it");
}

#[test]
fn a_copy_that_is_never_answered_does_not_hold_up_other_groups_copies_to_that_node() {
    let mut cluster = Cluster::empty(1, 6, 5);
    let other = ShardId(1);
    for group in [GROUP, other] {
        cluster.found(group, 1..=5);
        cluster.plan(group, 1..=5, Some(1));
        cluster.run(secs(1));
        cluster.save_many(group, 120, 50_000);
    }
    cluster.run(secs(2));
    cluster.plan(GROUP, 1..=6, Some(1));
    cluster.until("a first entry", secs(2), |cluster| cluster.node(6).last_index(GROUP) > Some(1));
    // As when that one log can no longer be opened.
    cluster.lose(|from, _, note| from == 6 && note.group == GROUP);
    cluster.run(secs(1));
    cluster.plan(other, 1..=6, Some(1));
    cluster.until("the other copy", secs(10), |cluster| cluster.is_settled(other, &ids(1..=6)));
}

#[test]
fn old_members_that_may_yet_delete_their_copies_are_not_made_voters_again() {
    let mut cluster = Cluster::new(5, 10);
    let held = cluster.hold(|note| matches!(note.body, Body::Where(_)));
    cluster.plan(GROUP, 6..=10, Some(6));
    cluster.until("the move", secs(5), |cluster| {
        cluster.leader(GROUP) == Some(6) && cluster.node(6).voters(GROUP) == ids(6..=10)
    });
    cluster.run(secs(2));
    let word_to_leave = held.take();
    // The group is sent back. The old members catch up on a large entry, but do not hear that they are members again.
    let large = cluster.save_many(GROUP, 1, 300_000);
    cluster.lose(move |_, to, note| match &note.body {
        Body::Append(append) => to <= 5 && !append.entries.is_empty() && append.previous.index >= large,
        body => matches!(body, Body::Where(_)),
    });
    cluster.plan(GROUP, 1..=5, None);
    cluster.run(secs(1));
    word_to_leave.iter().for_each(|(from, to, note)| cluster.deliver_note(*from, *to, note));
    cluster.run(ms(10));
    assert_eq!(cluster.total("copies_deleted_total"), 5);
    cluster.heal();
    cluster.until("the move back", secs(20), |cluster| cluster.is_settled(GROUP, &ids(1..=5)));
}
