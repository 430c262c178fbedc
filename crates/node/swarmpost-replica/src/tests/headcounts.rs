//! The proof that a fetch needs for its first page.

use rand::{RngExt, SeedableRng};
use swarmpost_base::{Moment, Random, ShardId};

use super::clones::with_a_recorded_clone;
use super::cluster::{Cluster, GROUP, ms, secs};
use crate::wire::Body;
use crate::{Freshness, GroupId};

fn is_proven(cluster: &mut Cluster, id: u32, group: GroupId, since: Moment) -> bool {
    is_proven_for(cluster, id, group, since, |_| true)
}

fn is_proven_for(
    cluster: &mut Cluster,
    id: u32,
    group: GroupId,
    since: Moment,
    wants: fn(&[u8]) -> bool,
) -> bool {
    let applied = cluster.machines[&id].applied[&group];
    cluster.act(id, |replicas, now| replicas.freshness_since(now, group, applied, since, wants))
        == Freshness::Fresh
}

/// Saves an entry, and then fetches at `id`, which has been kept from it.
fn assert_no_proof_misses_a_save(cluster: &mut Cluster, id: u32) {
    let (index, since) = (cluster.save(), cluster.now);
    assert_no_proof(cluster, id, index, since);
}

fn assert_no_proof(cluster: &mut Cluster, id: u32, index: u64, since: Moment) {
    for _ in 0..300 {
        assert!(cluster.machines[&id].applied[&GROUP] < index, "the set-up let the entry through");
        assert!(!is_proven(cluster, id, GROUP, since), "a fetch missed what was saved before it");
        cluster.run(ms(5));
    }
}

fn swarm() -> Cluster {
    let mut cluster = Cluster::new(5, 5);
    cluster.run(secs(3));
    cluster
}

/// Frames for each fetch above those of an idle swarm of six, and the mean wait in ms, 40 ms each way.
fn load(groups: u32, fetches_per_second: u32, sends_per_second: u32) -> (f64, u128) {
    let (mut cluster, mut random) = (Cluster::empty(1, 6, 5), Random::seed_from_u64(1));
    (0..groups).for_each(|group| cluster.found(ShardId(group), 1..=6));
    cluster.run(secs(3));
    cluster.one_way = ms(40);
    cluster.run(secs(8));
    let mut run = |fetches_per_second| {
        let before = cluster.total("frames_sent_total");
        let (mut waiting, mut waits, mut sends) = (Vec::new(), Vec::new(), Random::seed_from_u64(2));
        for _ in 0..5000 {
            let group = ShardId(sends.random_range(0..groups));
            if sends.random_ratio(sends_per_second, 1000) {
                cluster.propose_at(cluster.leader(group).unwrap(), group, 40).unwrap();
            }
            if random.random_ratio(fetches_per_second, 1000) {
                waiting.push((
                    random.random_range(1..=6),
                    ShardId(random.random_range(0..groups)),
                    cluster.now,
                ));
            }
            waiting.retain(|&(id, group, since)| {
                let is_done = is_proven_for(&mut cluster, id, group, since, |_| false);
                waits.extend(is_done.then(|| (cluster.now - since).as_millis()));
                !is_done
            });
            cluster.run(ms(1));
        }
        (cluster.total("frames_sent_total") - before, waits)
    };
    let ((idle, _), (busy, waits)) = (run(0), run(fetches_per_second));
    ((busy - idle) as f64 / waits.len() as f64, waits.iter().sum::<u128>() / waits.len() as u128)
}

#[test]
fn fetches_share_one_round_trip_and_its_frames() {
    let costs = [load(14, 25, 8), load(14, 150, 8), load(14, 1000, 8), load(1, 1000, 1), load(1, 1000, 200)];
    println!(
        "frames and ms, when calm, in a storm, in a flood, in a hot group, and beside many sends: {costs:.2?}"
    );
    let limits = [(9.5, 85), (7.0, 90), (2.2, 95), (2.2, 95), (1.2, 165)];
    assert!(costs.iter().zip(limits).all(|(cost, limit)| cost.0 <= limit.0 && cost.1 <= limit.1));
}

#[test]
fn a_quiet_shard_needs_no_round_of_the_leader() {
    let mut cluster = swarm();
    cluster.lose(|_, _, note| matches!(note.body, Body::AskRead { .. }));
    let since = cluster.now;
    cluster.until("a proof", ms(3), |cluster| is_proven(cluster, 2, GROUP, since));
}

#[test]
fn the_leader_is_asked_if_the_voters_do_not_answer_or_are_ahead() {
    let mut cluster = swarm();
    let (held, since) = (cluster.hold(|note| matches!(note.body, Body::LastAt { .. })), cluster.now);
    cluster.until("a proof", ms(80), |cluster| is_proven(cluster, 2, GROUP, since));
    assert!(!held.take().is_empty());

    let mut cluster = swarm();
    cluster.lose(|_, to, note| to == 2 && matches!(note.body, Body::Append(_)));
    let (_, since) = (cluster.save(), cluster.now);
    cluster.until("a read index", ms(80), |cluster| {
        !is_proven(cluster, 2, GROUP, since) && cluster.node(2).read_index(GROUP).is_some()
    });
}

#[test]
fn answers_that_come_after_the_leader_was_asked_still_prove() {
    let mut cluster = swarm();
    cluster.one_way = ms(400);
    let since = cluster.now;
    cluster.until("a proof", ms(810), |cluster| is_proven(cluster, 2, GROUP, since));
}

/// Member 2 holds a saved entry of 40 bytes, and cannot learn that it is committed.
fn with_an_undecided_entry() -> (Cluster, u64, Moment) {
    let mut cluster = swarm();
    cluster.lose(|_, to, note| {
        to == 2 && matches!(note.body, Body::Commit(_) | Body::Heartbeat(_) | Body::ReadAt { .. })
    });
    let (index, since) = (cluster.save_many(GROUP, 1, 40), cluster.now);
    (cluster, index, since)
}

#[test]
fn an_undecided_entry_holds_up_only_the_readers_who_want_it() {
    let (mut cluster, index, since) = with_an_undecided_entry();
    cluster.until("a proof", ms(3), |cluster| {
        is_proven_for(cluster, 2, GROUP, since, |entry| entry.len() != 40)
    });
    assert_no_proof(&mut cluster, 2, index, since);
}

#[test]
fn an_entry_here_does_not_stand_for_a_voters_of_another_term() {
    let is_proven_with = |later_terms| {
        let (mut cluster, _, since) = with_an_undecided_entry();
        let answers = cluster.hold(|note| !matches!(note.body, Body::AskLast { .. }));
        is_proven_for(&mut cluster, 2, GROUP, since, |_| false);
        cluster.run(ms(3));
        cluster.lose(|_, _, note| !matches!(note.body, Body::LastAt { .. }));
        for (from, to, mut note) in answers.take() {
            if let Body::LastAt { last, .. } = &mut note.body {
                last.term += later_terms;
                cluster.deliver_note(from, to, &note);
            }
        }
        cluster.run(ms(1));
        is_proven_for(&mut cluster, 2, GROUP, since, |_| false)
    };
    assert_eq!([0, 1].map(is_proven_with), [true, false]);
}

#[test]
fn a_member_that_lacks_a_saved_entry_gets_no_proof() {
    let mut cluster = swarm();
    cluster.lose(|_, to, note| to == 2 && matches!(note.body, Body::Append(_)));
    assert_no_proof_misses_a_save(&mut cluster, 2);
}

#[test]
fn a_check_that_began_before_the_fetch_proves_nothing_for_it() {
    let mut cluster = swarm();
    let (answers, since) = (cluster.hold(|note| matches!(note.body, Body::LastAt { .. })), cluster.now);
    is_proven(&mut cluster, 2, GROUP, since);
    cluster.run(ms(5));
    cluster.lose(|_, to, _| to == 2);
    let (index, since) = (cluster.save(), cluster.now);
    cluster.heal();
    answers.take().iter().for_each(|(from, to, note)| cluster.deliver_note(*from, *to, note));
    cluster.lose(|_, to, note| to == 2 && matches!(note.body, Body::Append(_)));
    assert_no_proof(&mut cluster, 2, index, since);
}

#[test]
fn a_minority_proves_nothing() {
    let mut cluster = swarm();
    // Pulses still pass.
    cluster.lose(|from, to, _| [2, 3].contains(&from) != [2, 3].contains(&to));
    assert_no_proof_misses_a_save(&mut cluster, 2);
}

#[test]
fn a_voter_with_an_old_disk_proves_nothing() {
    let mut cluster = swarm();
    // The lowest numbers are asked, and the leader must not be among them.
    cluster.plan(GROUP, 1..=5, Some(5));
    cluster.until("the lead to move", secs(30), |cluster| cluster.leader(GROUP) == Some(5));
    cluster.run(secs(3));
    let backup = cluster.backup(3);
    cluster.lose(|_, to, _| to < 3);
    let index = cluster.save();
    cluster.roll_back(3, &backup);
    cluster.lose(|from, to, _| (from > 3) != (to > 3));
    cluster.start([3]);
    cluster.run(ms(300));
    let since = cluster.now;
    assert_no_proof(&mut cluster, 1, index, since);
}

#[test]
fn a_voter_whose_clone_has_taken_its_incarnation_proves_nothing() {
    let mut cluster = with_a_recorded_clone();
    cluster.isolate(&[1, 2, 3]);
    cluster.cut.retain(|pair| ![(2, 4), (4, 2)].contains(pair));
    cluster.lose(|from, to, _| [(2, 4), (4, 2)].contains(&(from, to)));
    assert_no_proof_misses_a_save(&mut cluster, 2);
}

#[test]
fn readers_who_leave_before_their_proofs_come_get_no_later_reader_refused() {
    let mut cluster = swarm();
    for _ in 0..30 {
        let (applied, since) = (cluster.machines[&2].applied[&GROUP], cluster.now);
        let first_word =
            cluster.act(2, |replicas, now| replicas.freshness_since(now, GROUP, applied, since, |_| true));
        assert_eq!(first_word, Freshness::Checking);
        cluster.run(ms(250));
    }
}
