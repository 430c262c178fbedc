//! Electing, replicating, restarting and resting, with good disks.

use std::time::Duration;

use bytes::Bytes;
use swarmpost_base::{NodeId, ShardId};
use swarmpost_service::Event;
use swarmpost_wire::peer::Channel;

use super::cluster::{Cluster, GROUP, ms, secs};
use crate::{ENTRY_BYTES_MAX, Lead, ProposeError};

/// The longest wait between acknowledgments of a steady stream of proposals, while `fault` happens.
fn gap(cluster: &mut Cluster, time: Duration, mut fault: impl FnMut(&mut Cluster, u32)) -> Duration {
    let first = cluster.acknowledged.len();
    for step in 0..time.as_millis() as u32 / 5 {
        fault(cluster, step);
        if let Some(leader) = cluster.leader(GROUP) {
            cluster.propose_at(leader, GROUP, 40).unwrap();
        }
        cluster.run(ms(5));
    }
    let times: Vec<_> =
        cluster.acknowledged[first..].iter().map(|(at, ..)| *at).chain([cluster.now]).collect();
    let gap = times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap();
    println!("gap: {gap:?}");
    gap
}

fn stop(cluster: &mut Cluster, id: u32, step: u32) {
    if step == 100 {
        cluster.act(id, |replicas, now| replicas.handle(now, Event::Stop));
    } else if cluster.running().contains(&id) && cluster.node(id).is_stopped() {
        cluster.kill([id]);
    }
}

fn slow(one_way: Duration, sync_time: Duration) -> Cluster {
    let mut cluster = Cluster::new(5, 5);
    cluster.one_way = one_way;
    cluster.machines.values_mut().for_each(|machine| machine.sync_time = sync_time);
    cluster.run(secs(10));
    cluster
}

#[test]
fn groups_of_every_size_elect_at_once_and_replicate() {
    for voters in [1, 3, 5, 6, 7] {
        let mut cluster = Cluster::empty(7, voters, voters.min(5) as usize);
        cluster.found(GROUP, 1..=voters);
        cluster.until("a leader", ms(500), |cluster| cluster.leader(GROUP).is_some());
        cluster.save_many(GROUP, 20, 0);
        cluster.until("every copy", ms(20), |cluster| {
            (1..=voters).all(|id| cluster.has_everything(id, GROUP) && cluster.node(id).is_current(GROUP))
        });
    }
}

#[test]
fn refuses_at_once_with_two_members_reachable_and_resumes_with_three() {
    let mut cluster = Cluster::new(5, 5);
    cluster.kill([4, 5]);
    cluster.save();
    cluster.kill([3]);
    cluster.run(ms(1));
    assert_eq!(cluster.propose_at(1, GROUP, 0), Err(ProposeError::NotLeading));
    assert_eq!(cluster.lead(1), Lead::NoQuorum);
    cluster.run(secs(10));
    assert_eq!([cluster.lead(1), cluster.lead(2)], [Lead::NoQuorum; 2]);
    cluster.start([4]);
    cluster.until("a leader", secs(1), |cluster| cluster.leader(GROUP).is_some());
    cluster.save();
}

#[test]
fn only_fsynced_copies_count_the_leaders_own_included() {
    for slow_node in [1, 3] {
        let mut cluster = Cluster::new(5, 5);
        cluster.kill([4, 5]);
        cluster.machine(slow_node).sync_time = ms(900);
        let index = cluster.propose_at(1, GROUP, 0).unwrap();
        cluster.run(ms(850));
        assert!(!cluster.ledger.contains_key(&(GROUP, index)));
        cluster.until("the acknowledgment", ms(100), |cluster| cluster.is_acknowledged(GROUP, index));
    }
}

#[test]
fn an_acknowledgment_takes_one_round_trip_and_one_fsync_however_many_are_in_flight() {
    let mut cluster = slow(ms(80), ms(20));
    let mut proposed = Vec::new();
    for _ in 0..400 {
        proposed.push(cluster.now);
        cluster.propose_at(1, GROUP, 2048).unwrap();
        cluster.run(ms(1));
    }
    cluster.run(secs(1));
    let waits: Vec<_> =
        cluster.acknowledged.iter().zip(proposed).map(|((at, ..), since)| *at - since).collect();
    assert_eq!((waits.len(), waits[0]), (400, ms(180)));
    assert!(waits.iter().all(|wait| *wait <= ms(200)), "at most one fsync is waited out");
    assert!(cluster.metric(2, "syncs_total") < 30, "writes share fsyncs");
}

#[test]
fn followers_hear_of_a_commit_half_a_round_trip_later() {
    let mut cluster = slow(ms(10), ms(1));
    cluster.save();
    cluster.run(ms(10));
    assert!((2..=5).all(|id| cluster.has_everything(id, GROUP)));
}

#[test]
fn a_killed_leader_is_replaced_within_half_a_second() {
    assert!(
        gap(&mut Cluster::new(5, 5), secs(3), |cluster, step| cluster.kill((step == 100).then_some(1)))
            < ms(500)
    );
}

#[test]
fn a_paused_leader_is_replaced_within_two_seconds() {
    let pause = |cluster: &mut Cluster, step| match step {
        100 => cluster.pause(1),
        800 => cluster.resume(1),
        _ => {}
    };
    let mut cluster = Cluster::new(5, 5);
    assert!(gap(&mut cluster, secs(6), pause) < secs(2));
    assert_eq!(cluster.leader(GROUP), Some(1), "the preferred leader takes the lead back");
}

#[test]
fn a_stopping_leader_hands_over_within_a_tenth_of_a_second_and_answers_all_that_it_took() {
    let mut cluster = Cluster::new(5, 5);
    assert!(gap(&mut cluster, secs(2), |cluster, step| stop(cluster, 1, step)) < ms(100));
    cluster.run(ms(10));
    assert!(!cluster.running().contains(&1));
    assert_eq!(
        cluster.acknowledged.len(),
        cluster.ledger.values().filter(|entry| entry.kind == crate::KIND_DATA).count()
    );
}

#[test]
fn far_members_and_slow_disks_keep_one_leader_and_replace_it_in_one_election() {
    for (one_way, sync_time) in [(ms(80), ms(1)), (ms(1), ms(500)), (ms(80), ms(500))] {
        let mut cluster = slow(one_way, sync_time);
        let campaigns = cluster.total("campaigns_total");
        gap(&mut cluster, secs(15), |_, _| {});
        assert_eq!(cluster.total("campaigns_total"), campaigns);
        let won = cluster.total("elections_won_total") - cluster.metric(1, "elections_won_total");
        assert!(
            gap(&mut cluster, secs(10), |cluster, step| cluster.kill((step == 400).then_some(1))) < secs(4)
        );
        assert_eq!(cluster.total("elections_won_total"), won + 1);
    }
}

#[test]
fn a_member_that_cannot_hear_the_leader_does_not_depose_it() {
    let mut cluster = Cluster::new(5, 5);
    let before = cluster.lead(1);
    cluster.cut.extend([(1, 2), (2, 1)]);
    cluster.run(secs(20));
    cluster.heal();
    cluster.run(secs(2));
    assert_eq!((cluster.lead(1), cluster.lead(2)), (before, Lead::At(NodeId(1))));
}

#[test]
fn a_leader_that_hears_nobody_makes_way() {
    let mut cluster = Cluster::new(5, 5);
    cluster.cut.extend((2..=5).map(|id| (id, 1)));
    cluster
        .until("another leader", secs(5), |cluster| cluster.leader(GROUP).is_some_and(|leader| leader != 1));
}

#[test]
fn a_restarted_process_is_current_at_once_and_is_sent_only_what_it_missed() {
    let mut cluster = Cluster::new(5, 5);
    cluster.save_many(GROUP, 1000, 2048);
    cluster.run(ms(10));
    cluster.kill([2]);
    cluster.save_many(GROUP, 300, 2048);
    cluster.run(secs(5));
    cluster.sent_bytes.clear();
    cluster.isolate(&[2]);
    cluster.start([2]);
    cluster.run(ms(5));
    assert!(cluster.node(2).is_current(GROUP));
    cluster.heal();
    cluster.until("node 2", secs(2), |cluster| cluster.has_everything(2, GROUP));
    assert!(cluster.sent_bytes.values().sum::<u64>() < 310 * 2048, "{:?}", cluster.sent_bytes);
}

#[test]
fn idle_groups_fall_quiet_and_all_wake_when_their_leaders_node_is_lost() {
    let mut cluster = Cluster::empty(3, 5, 5);
    let groups = || (0..240).map(ShardId);
    for group in groups() {
        cluster.found(group, 1..=5);
        cluster.plans.entry(group).or_default().preferred = Some(NodeId(1 + group.0 % 5));
    }
    cluster.publish();
    cluster.run(secs(5));
    assert!(groups().all(|group| cluster.leader(group) == Some(1 + group.0 % 5)));
    let (frames, syncs, notes) =
        (cluster.total("frames_sent_total"), cluster.total("syncs_total"), cluster.sent_notes);
    cluster.run(secs(20));
    assert!(
        cluster.total("frames_sent_total") - frames <= 20 * 5 * 4 * 5,
        "five frames a second for each pair"
    );
    assert!(cluster.sent_notes - notes <= 240 * 8 * 4, "one heartbeat in five seconds");
    assert_eq!((cluster.total("syncs_total"), cluster.sent_bytes.get(&Channel::Copy)), (syncs, None));
    cluster.pause(3);
    cluster.until("new leaders", secs(2), |cluster| groups().all(|group| cluster.leader(group).is_some()));
}

#[test]
fn a_node_that_declines_leads_again_only_when_it_is_willing() {
    let mut cluster = Cluster::new(5, 5);
    cluster.act(1, |replicas, _| replicas.decline_lead(GROUP, true));
    cluster.run(secs(20));
    assert!(cluster.leader(GROUP).is_some_and(|leader| leader != 1));
    cluster.act(1, |replicas, _| replicas.decline_lead(GROUP, false));
    cluster.until("node 1", ms(500), |cluster| cluster.leader(GROUP) == Some(1));
}

#[test]
fn proposals_are_bounded_in_size_and_in_bytes_waiting() {
    let mut cluster = Cluster::new(5, 5);
    assert_eq!(
        cluster.act(1, |replicas, now| replicas.propose(now, GROUP, Bytes::new())),
        Err(ProposeError::BadSize)
    );
    assert_eq!(cluster.propose_at(1, GROUP, ENTRY_BYTES_MAX + 1), Err(ProposeError::BadSize));
    let results = [(); 3].map(|()| cluster.propose_at(1, GROUP, ENTRY_BYTES_MAX).err());
    assert_eq!(results, [None, None, Some(ProposeError::Busy)]);
    cluster.run(ms(100));
    cluster.save();
}

#[test]
fn all_groups_together_keep_32_mib_of_saved_entries_in_memory() {
    const ENTRY_BYTES: usize = 256 * 1024;
    let (mut cluster, groups) = (Cluster::empty(1, 3, 3), [0, 1, 2, 3].map(ShardId));
    for group in groups {
        cluster.found(group, 1..=3);
        cluster.plan(group, 1..=3, Some(1));
    }
    cluster.run(secs(2));
    // The ledger would hold every entry too.
    cluster.applies = false;

    // 12 MiB for each group, which is under its own limit, and too quickly for ticks to drop any.
    let mut proposed = Vec::new();
    for group in groups.repeat(6) {
        let mut last = None;
        for _ in 0..8 {
            let data = Bytes::from(vec![7; ENTRY_BYTES]);
            last = Some(cluster.act(1, |replicas, now| replicas.propose(now, group, data.clone())).unwrap());
            proposed.push(data);
        }
        cluster.until("the commit", ms(10), |cluster| cluster.node(1).committed(group) == last);
    }
    let kept = proposed.iter().filter(|data| !data.is_unique()).count();
    assert_eq!(kept * ENTRY_BYTES, 32 << 20);
}
