//! What waits for the next frame, what does not, and when the voters' word stands in for the leader's.

use super::clones::with_a_recorded_clone;
use super::cluster::{Cluster, GROUP, TWIN, ms, secs};
use crate::wire::Body;
use crate::{Freshness, Topics};

/// An entry's size is its topic.
const FOLLOWED: usize = 40;
const OTHER: usize = 41;

fn swarm() -> Cluster {
    let mut cluster = Cluster::new(5, 5);
    cluster.has_topics = true;
    cluster.run(secs(3));
    cluster
}

/// No other comes for four seconds.
fn pass_routine_heartbeat(cluster: &mut Cluster) {
    let heartbeats = cluster.hold(|note| matches!(note.body, Body::Heartbeat(_)));
    cluster.until("a routine heartbeat", secs(6), |_| !heartbeats.borrow().is_empty());
    cluster.heal();
    cluster.run(secs(1));
}

/// Does for `ticks` what an owner with a subscriber does, and says whether it could always vouch for the end.
fn subscribe(cluster: &mut Cluster, id: u32, ticks: u32) -> bool {
    let tick = |_| {
        cluster.act(id, |replicas, now| replicas.follow(now, GROUP, Topics::of(FOLLOWED as u8)));
        let freshness = cluster.read(id, GROUP);
        cluster.run(ms(250));
        freshness == Freshness::Fresh
    };
    Vec::from_iter((0..ticks).map(tick)).iter().all(|is_fresh| *is_fresh)
}

/// Polls the topic of the entry at `index`, which was just acknowledged, and must be found.
fn poll_for(cluster: &mut Cluster, id: u32, index: u64) {
    cluster.until("the end", ms(10), |cluster| {
        let applied = cluster.machines[&id].applied[&GROUP];
        let topic = Topics::of(OTHER as u8);
        let freshness = cluster.act(id, |replicas, now| {
            replicas.freshness_about(now, GROUP, applied, topic, |data| data.len() == OTHER)
        });
        assert!(freshness != Freshness::Fresh || applied >= index, "a poll missed what had just been saved");
        freshness == Freshness::Fresh
    });
}

#[test]
fn an_entry_that_nobody_follows_costs_an_append_and_an_answer_for_each_member() {
    let mut cluster = swarm();
    cluster.one_way = ms(40);
    pass_routine_heartbeat(&mut cluster);
    let before = cluster.total("frames_sent_total");
    for _ in 0..30 {
        cluster.propose_at(1, GROUP, OTHER).unwrap();
        cluster.run(ms(100));
    }
    // The four followers pulse each other meanwhile.
    let frames = cluster.total("frames_sent_total") - before;
    assert!(frames <= 30 * 8 + 12 * 12, "{frames} frames");
    cluster.until("every copy", ms(375 + 80), |cluster| (1..=5).all(|id| cluster.has_everything(id, GROUP)));
}

#[test]
fn a_subscriber_hears_of_its_mail_at_once_from_its_first_moment_and_under_a_new_leader() {
    let mut cluster = swarm();
    for round in 0..24 {
        cluster.act(5, |replicas, now| replicas.follow(now, GROUP, Topics::of(FOLLOWED as u8)));
        if round == 12 {
            cluster.kill([1]);
        }
        cluster.save_many(GROUP, 1, FOLLOWED);
        cluster.until("the commit", ms(2), |cluster| cluster.has_everything(5, GROUP));
        cluster.run(ms(240));
    }
}

#[test]
fn subscribers_need_no_round_of_the_leader_unless_the_voters_do_not_answer() {
    let mut cluster = swarm();
    cluster.one_way = ms(80);
    subscribe(&mut cluster, 2, 8);
    let asked = cluster.hold(|note| matches!(note.body, Body::AskRead { .. }));
    for _ in 0..40 {
        cluster.propose_at(1, GROUP, OTHER).unwrap();
        assert!(subscribe(&mut cluster, 2, 1));
    }
    assert_eq!(asked.take().len(), 0);

    // As among nodes of release 0.2.0.
    cluster.one_way = ms(1);
    cluster.lose(|_, _, note| note.body.is_for_readers());
    for _ in 0..10 {
        assert!(subscribe(&mut cluster, 2, 3));
        cluster.save_many(GROUP, 1, FOLLOWED);
        cluster.until("the commit", ms(3), |cluster| cluster.has_everything(2, GROUP));
    }
}

#[test]
fn a_poll_finds_what_was_saved_just_before_it_while_the_voters_vouch() {
    let mut cluster = swarm();
    subscribe(&mut cluster, 2, 16);
    let index = cluster.save_many(GROUP, 1, OTHER);
    cluster.run(ms(2));
    assert!(!cluster.has_everything(2, GROUP));
    poll_for(&mut cluster, 2, index);
}

#[test]
fn a_poll_finds_what_was_saved_just_before_it_while_a_read_index_lasts() {
    let mut cluster = swarm();
    poll_for(&mut cluster, 2, 0);
    let index = cluster.save_many(GROUP, 1, OTHER);
    cluster.run(ms(2));
    poll_for(&mut cluster, 2, index);
}

#[test]
fn a_lost_append_is_sent_again_within_two_ticks() {
    let mut cluster = swarm();
    pass_routine_heartbeat(&mut cluster);
    cluster.lose(|_, to, note| to == 2 && matches!(note.body, Body::Append(_)));
    let index = cluster.save_many(GROUP, 1, OTHER);
    cluster.heal();
    cluster.until("the entry", ms(510), |cluster| cluster.node(2).last_index(GROUP) == Some(index));
}

#[test]
fn a_subscriber_whose_commit_notice_is_lost_has_its_mail_within_two_seconds() {
    let mut cluster = swarm();
    subscribe(&mut cluster, 2, 16);
    cluster.lose(|_, to, note| to == 2 && matches!(note.body, Body::Commit(_)));
    cluster.save_many(GROUP, 1, FOLLOWED);
    assert!(subscribe(&mut cluster, 2, 8) && cluster.has_everything(2, GROUP));
}

/// [`Cluster::read`] fails on a stale answer.
fn assert_stops_vouching(cluster: &mut Cluster, id: u32) {
    cluster.save();
    subscribe(cluster, id, 24);
    assert_ne!(cluster.read(id, GROUP), Freshness::Fresh);
}

#[test]
fn a_member_that_hears_every_voter_but_is_sent_no_entries_stops_vouching() {
    let mut cluster = swarm();
    subscribe(&mut cluster, 2, 8);
    cluster.lose(|_, to, note| to == 2 && matches!(note.body, Body::Append(_)));
    assert_stops_vouching(&mut cluster, 2);
}

#[test]
fn a_minority_does_not_vouch_for_itself() {
    let mut cluster = swarm();
    // It still hears the leader's pulses, so only the count protects it.
    cluster.lose(|from, to, _| (from < 4) != (to < 4));
    assert_stops_vouching(&mut cluster, 4);
}

#[test]
fn a_voter_with_an_old_disk_does_not_vouch() {
    let mut cluster = swarm();
    let backup = cluster.backup(3);
    cluster.lose(|_, to, _| to > 3);
    cluster.save();
    cluster.roll_back(3, &backup);
    // The leader's pulses still pass.
    cluster.lose(|from, to, _| (from < 3) != (to < 3));
    cluster.start([3]);
    subscribe(&mut cluster, 4, 24);
    assert_ne!(cluster.read(4, GROUP), Freshness::Fresh);
}

#[test]
fn a_voter_whose_clone_has_taken_its_incarnation_does_not_vouch() {
    let mut cluster = with_a_recorded_clone();
    cluster.isolate(&[1, 2, 3]);
    // Node 2 still hears the leader's pulses.
    cluster.cut.retain(|pair| ![(2, 4), (4, 2)].contains(pair));
    cluster.lose(|from, to, _| [(2, 4), (4, 2)].contains(&(from, to)));
    assert!(cluster.node(1).is_current(GROUP) && cluster.node(1 + TWIN).is_current(GROUP));
    assert_stops_vouching(&mut cluster, 2);
}

#[test]
fn answers_that_were_long_on_their_way_vouch_for_nothing() {
    let mut cluster = swarm();
    let answers = cluster.hold(|note| matches!(note.body, Body::Last { .. }));
    subscribe(&mut cluster, 5, 4);
    cluster.lose(|_, to, _| to == 5);
    cluster.save();
    subscribe(&mut cluster, 5, 10);
    // With its own word, they would make a majority.
    assert!(
        std::collections::BTreeSet::from_iter(answers.borrow().iter().map(|(from, ..)| *from)).len() >= 2
    );
    answers.take().iter().for_each(|(from, to, note)| cluster.deliver_note(*from, *to, note));
    cluster.run(ms(1));
    assert_ne!(cluster.read(5, GROUP), Freshness::Fresh);
}

#[test]
fn a_busy_node_gathers_its_fsyncs_and_a_quiet_one_does_not() {
    let mut cluster = swarm();
    cluster.counts_copies = false;
    let before = cluster.metric(2, "syncs_total");
    for _ in 0..2000 {
        let index = cluster.propose_at(1, GROUP, OTHER).unwrap();
        cluster.run(ms(1));
        assert!(
            cluster.node(1).committed(GROUP) >= Some(index.saturating_sub(2 * 16)),
            "entry {index} waited long"
        );
    }
    let syncs = cluster.metric(2, "syncs_total") - before;
    assert!(syncs <= 1200, "{syncs} fsyncs");
    cluster.run(secs(1));
    let start = cluster.now;
    cluster.save();
    assert!(cluster.now - start <= ms(3));
}
