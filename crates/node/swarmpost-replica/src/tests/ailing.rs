//! Members that answer, but whose disks are hung, full or unreadable. Each costs only itself.

use swarmpost_wire::report::CopyHealth;

use super::cluster::{Cluster, GROUP, ids, ms, secs};

const HUNG: std::time::Duration = secs(100_000);

fn fill(cluster: &mut Cluster, id: u32) {
    let disk = &cluster.machines[&id].data;
    disk.set_capacity(Some(disk.used_bytes()));
}

#[test]
fn a_voter_whose_disk_has_hung_for_a_minute_becomes_a_learner() {
    let mut cluster = Cluster::new(6, 6);
    cluster.machine(6).sync_time = HUNG;
    cluster.save();
    cluster.run(secs(65));
    assert_eq!(cluster.node(1).voters(GROUP), ids(1..=5));
    cluster.kill([4, 5]);
    cluster.save();
}

#[test]
fn a_hung_member_that_is_declared_lost_is_not_waited_for() {
    let mut cluster = Cluster::new(5, 5);
    cluster.machine(5).sync_time = HUNG;
    cluster.save();
    cluster.declare_lost([5]);
    cluster.power_off([3, 4]);
    cluster.start([3, 4]);
    cluster.run(secs(1));
    cluster.save();
}

#[test]
fn a_swarm_recovers_from_a_power_cut_though_one_disk_is_full_and_behind() {
    let mut cluster = Cluster::with_reserve_file();
    fill(&mut cluster, 5);
    cluster.save_many(GROUP, 20, 3000);
    cluster.power_off(1..=5);
    fill(&mut cluster, 5);
    cluster.start(1..=5);
    cluster.save();
}

#[test]
fn full_disks_elect_a_leader_and_serve_reads() {
    let mut cluster = Cluster::with_reserve_file();
    cluster.save();
    cluster.run(secs(2));
    for _ in 0..5 {
        (1..=5).for_each(|id| fill(&mut cluster, id));
        let leader = cluster.leader(GROUP).unwrap();
        cluster.kill([leader]);
        let reader = leader % 5 + 1;
        cluster.run(secs(3));
        cluster.until("a read", secs(3), |cluster| cluster.read(reader, GROUP) == crate::Freshness::Fresh);
        cluster.start([leader]);
        cluster.run(secs(1));
    }
}

#[test]
fn a_full_disk_with_one_segment_frees_what_has_expired() {
    let mut cluster = Cluster::with_reserve_file();
    let index = cluster.save_many(GROUP, 10, 3000);
    cluster.run(secs(2));
    fill(&mut cluster, 5);
    cluster.act(5, |replicas, _| replicas.compact(GROUP, index, "state".into()));
    cluster.run(ms(100));
    assert!(cluster.report(5, GROUP).unwrap().bytes < 3000);
}

#[test]
fn a_learner_catches_up_with_a_group_that_is_written_faster_than_the_pace() {
    let mut cluster = Cluster::new(5, 6);
    cluster.save_many(GROUP, 100, 10_000);
    cluster.run(secs(2));
    cluster.act(1, |replicas, _| replicas.set_copy_pace(100_000));
    cluster.plan(GROUP, 1..=6, Some(1));
    let began = cluster.now;
    while cluster.node(1).voters(GROUP).len() < 6 {
        assert!(cluster.now - began < secs(20), "a backlog of 10 s is not copied in 20");
        cluster.save_many(GROUP, 3, 10_000);
        cluster.run(ms(100));
    }
    assert!(cluster.now - began > secs(4), "the backlog was not paced");
}

/// Flips a bit in the entry at `index`, on each of `nodes`.
fn damage(cluster: &mut Cluster, nodes: impl IntoIterator<Item = u32>, index: u64) {
    let data = cluster.ledger[&(GROUP, index)].data.clone();
    for id in nodes {
        let (disk, mut place) = (&cluster.machines[&id].data, None);
        disk.any_durable(|path, bytes| {
            place =
                bytes.windows(data.len()).position(|window| window == data).map(|at| (path.to_owned(), at));
            place.is_some()
        });
        let (path, at) = place.unwrap();
        disk.flip_bit(&path, at as u64);
    }
    cluster.counts_copies = false;
}

#[test]
fn a_copy_that_an_entry_damaged_everywhere_holds_up_says_so() {
    let mut cluster = Cluster::new(5, 6);
    let index = cluster.save();
    cluster.save();
    cluster.run(secs(2));
    damage(&mut cluster, 1..=5, index);
    cluster.plan(GROUP, 1..=6, Some(1));
    cluster.run(secs(20));
    let health = cluster.report(6, GROUP).unwrap().health;
    assert!(matches!(&health, CopyHealth::Waiting(why) if why.to_string().contains("damaged")), "{health:?}");
    cluster.save();
}

#[test]
fn a_leader_whose_new_entries_keep_going_bad_is_failing_and_hands_over() {
    let mut cluster = Cluster::new(5, 5);
    let is_failing =
        |cluster: &Cluster| matches!(cluster.report(1, GROUP).unwrap().health, CopyHealth::Failing(_));
    for round in 0..5 {
        assert!(round > 2 || !is_failing(&cluster));
        let index = cluster.save();
        cluster.run(ms(5));
        damage(&mut cluster, [1], index);
        cluster.node(1).log(GROUP).unwrap().entry(index).unwrap_err();
        cluster.run(secs(1));
    }
    assert!(is_failing(&cluster) && cluster.leader(GROUP).is_some_and(|leader| leader != 1));
    cluster.until("it to be trusted again", secs(130), |cluster| cluster.leader(GROUP) == Some(1));
}

#[test]
fn three_sound_members_replace_a_leader_that_leans_on_a_hung_one() {
    let mut cluster = Cluster::new(5, 5);
    cluster.cut.extend([(1, 4), (4, 1), (1, 5), (5, 1)]);
    cluster.run(secs(5));
    cluster.save();
    cluster.machine(3).sync_time = HUNG;
    cluster.propose_at(1, GROUP, 0).unwrap();
    cluster.until("another leader", secs(6), |cluster| cluster.leader(GROUP) == Some(2));
    for _ in 0..10 {
        cluster.save();
        cluster.run(secs(2));
    }
}

#[test]
fn a_new_member_is_filled_though_one_entry_is_damaged_everywhere() {
    let mut cluster = Cluster::new(5, 6);
    let index = cluster.save();
    cluster.save();
    cluster.run(secs(2));
    damage(&mut cluster, 1..=5, index);
    cluster.plan(GROUP, 1..=6, Some(1));
    cluster.until("the refill", secs(60), |cluster| cluster.node(1).voters(GROUP).len() == 6);
}

#[test]
fn a_copied_hole_outlasts_a_power_cut_holds_a_move_back_and_is_mended_by_a_member_that_returns() {
    let mut cluster = Cluster::new(5, 7);
    let holes = [cluster.save(), cluster.save()];
    let last = cluster.save();
    cluster.run(secs(2));
    cluster.kill([5]);
    holes.into_iter().for_each(|index| damage(&mut cluster, 1..=4, index));
    cluster.plan(GROUP, [1, 2, 3, 6, 7], Some(1));
    cluster.run(secs(80));
    let votes = |cluster: &Cluster, id| cluster.node(1).voters(GROUP).iter().any(|voter| voter.0 == id);
    assert_eq!(cluster.node(1).voters(GROUP), ids(1..=5));
    cluster.declare_lost([5]);
    cluster.run(secs(5));
    assert!(votes(&cluster, 4) && votes(&cluster, 6) && !votes(&cluster, 5));

    cluster.power_off([6]);
    cluster.start([6]);
    cluster.run(secs(5));
    let reads = |cluster: &Cluster, index| cluster.node(6).log(GROUP).unwrap().entry(index).is_ok();
    assert!(reads(&cluster, last) && !holes.iter().any(|index| reads(&cluster, *index)));
    cluster.kill([2, 3]);
    cluster.save();

    cluster.start([2, 3, 5]);
    cluster.until("the repair and the move", secs(60), |cluster| {
        holes.iter().all(|index| reads(cluster, *index)) && !votes(cluster, 4)
    });
}

#[test]
fn an_idle_copy_whose_entries_all_go_bad_is_reported() {
    let mut cluster = Cluster::new(5, 5);
    let indexes = [(); 20].map(|()| cluster.save());
    cluster.run(secs(2));
    indexes.into_iter().for_each(|index| damage(&mut cluster, [1], index));
    cluster.until("a report of it", secs(90), |cluster| {
        cluster.report(1, GROUP).unwrap().health != CopyHealth::Current
    });
}

fn is_current(cluster: &Cluster, id: u32) -> bool {
    cluster.report(id, GROUP).unwrap().health == CopyHealth::Current
}

/// Once the copy counts again, every entry up to `last` can be read.
fn assert_counts_only_once_mended(cluster: &mut Cluster, id: u32, last: u64) {
    cluster.counts_copies = false;
    cluster.act(id, |replicas, _| replicas.check_files());
    assert!(!is_current(cluster, id), "a damaged copy is counted on");
    cluster.until("its repair", secs(5), |cluster| is_current(cluster, id));
    let log = cluster.node(id).log(GROUP).unwrap();
    assert!((log.first_index()..=last).all(|index| log.entry(index).is_ok()));
}

#[test]
fn a_copy_that_another_program_has_written_to_counts_only_once_it_is_mended() {
    for (is_newest, is_busy) in [(false, false), (true, false), (true, true)] {
        let mut cluster = Cluster::new(5, 5);
        let mut last = cluster.save_many(GROUP, 100, 3000);
        cluster.run(secs(12));
        let disk = cluster.machines[&2].data.shared();
        let mut segments = cluster.machines[&2].data.files();
        segments.retain(|(path, bytes)| path.ends_with(".segment") && *bytes > 8000);
        let (path, _) = if is_newest { segments.last() } else { segments.first() }.unwrap();
        disk.open(path).unwrap().write_at(&[0; 4000], 1000).unwrap();
        if is_busy {
            last = cluster.save();
        }
        assert_counts_only_once_mended(&mut cluster, 2, last);
    }
}

#[test]
fn a_copy_whose_old_segment_is_deleted_or_was_spoilt_while_it_was_stopped_counts_only_once_it_is_mended() {
    for (is_deleted, is_stopped) in [(true, false), (true, true), (false, true)] {
        let mut cluster = Cluster::new(5, 5);
        let last = (0..100).map(|_| cluster.save_many(GROUP, 1, 3000)).last().unwrap();
        cluster.run(secs(12));
        cluster.kill(is_stopped.then_some(2));
        let (disk, mut segments) = (cluster.machines[&2].data.shared(), cluster.machines[&2].data.files());
        segments.retain(|(path, bytes)| path.ends_with(".segment") && *bytes > 8000);
        match &segments[1] {
            (path, _) if is_deleted => disk.remove(path).unwrap(),
            (path, _) => disk.open(path).unwrap().write_at(&[0; 4000], 1000).unwrap(),
        }
        // Applying the log again would meet the damage, but a member has its index.
        (cluster.counts_copies, cluster.applies) = (false, false);
        if is_stopped {
            cluster.start([2]);
        } else {
            cluster.act(2, |replicas, _| replicas.check_files());
        }
        cluster.until("it to count", secs(8), |cluster| is_current(cluster, 2));
        let log = cluster.node(2).log(GROUP).unwrap();
        assert!(
            (log.first_index()..=last).all(|index| log.entry(index).is_ok()),
            "{is_deleted} {is_stopped}"
        );
    }
}

#[test]
fn an_idle_copy_whose_segments_cannot_be_read_counts_only_once_it_is_mended() {
    let mut cluster = Cluster::new(5, 5);
    let last = cluster.save_many(GROUP, 100, 3000);
    cluster.run(secs(12));
    let disk = &cluster.machines[&2].data;
    for (path, bytes) in disk.files().into_iter().filter(|(path, _)| path.ends_with(".segment")) {
        (0..bytes).step_by(512).for_each(|offset| disk.break_sector(&path, offset));
    }
    assert_counts_only_once_mended(&mut cluster, 2, last);
}

#[test]
fn a_copy_counts_though_it_lacks_an_entry_that_every_other_lacks_too() {
    let mut cluster = Cluster::new(5, 5);
    let index = cluster.save();
    cluster.save();
    cluster.run(secs(2));
    damage(&mut cluster, 1..=5, index);
    cluster.run(secs(25));
    assert!((1..=5).all(|id| cluster.metric(id, "damaged_entries") == 1 && is_current(&cluster, id)));
}

#[test]
fn beside_two_full_disks_an_entry_that_may_have_been_committed_holds_up_only_its_own_readers() {
    let mut cluster = Cluster::with_reserve_file();
    [4, 5].into_iter().for_each(|id| fill(&mut cluster, id));
    cluster.save_many(GROUP, 20, 3000);
    cluster.run(secs(2));
    cluster.lose(|from, _, note| from == 1 && !matches!(note.body, crate::wire::Body::Append(_)));
    let index = cluster.save();
    cluster.kill([1]);
    cluster.run(secs(3));
    let (applied, since) = (cluster.machines[&2].applied[&GROUP], cluster.now);
    assert!(applied < index, "the schedule needs an entry that nobody knows to be committed");
    let ask = |cluster: &mut Cluster, is_wanted: bool| {
        cluster.act(2, |replicas, now| replicas.freshness_since(now, GROUP, applied, since, |_| is_wanted))
    };
    cluster
        .until("another reader's proof", secs(2), |cluster| ask(cluster, false) == crate::Freshness::Fresh);
    assert_ne!(ask(&mut cluster, true), crate::Freshness::Fresh);
}

#[test]
fn beside_two_full_disks_the_last_mail_of_a_leader_that_crashes_can_be_read() {
    let mut cluster = Cluster::with_reserve_file();
    [4, 5].into_iter().for_each(|id| fill(&mut cluster, id));
    cluster.save_many(GROUP, 20, 3000);
    cluster.run(secs(3));
    let (mail, topic) = (bytes::Bytes::from_static(b"mail"), Some(crate::Topics::of(1)));
    let index = cluster.act(1, |replicas, now| replicas.propose_about(now, GROUP, mail, topic)).unwrap();
    cluster.until("its commit", secs(1), |cluster| cluster.node(1).committed(GROUP) == Some(index));
    cluster.run(secs(1) / 100);
    cluster.kill([1]);
    cluster.run(secs(3));
    cluster.until("its reader's proof", secs(2), |cluster| freshness(cluster, 2) == crate::Freshness::Fresh);
    assert_eq!(cluster.machines[&2].applied[&GROUP], index);
    assert_eq!(freshness(&mut cluster, 4), crate::Freshness::Unavailable, "a full member keeps a reader");
}

#[test]
fn an_entry_that_three_full_disks_have_refused_holds_up_no_reader_under_the_next_leader() {
    let mut cluster = Cluster::with_reserve_file();
    cluster.save();
    cluster.run(secs(2));
    (3..=5).for_each(|id| fill(&mut cluster, id));
    cluster.propose_at(1, GROUP, 30_000).unwrap();
    cluster.run(secs(1));
    cluster.kill([1]);
    cluster.run(secs(3));
    cluster.until("its reader's proof", secs(3), |cluster| freshness(cluster, 2) == crate::Freshness::Fresh);
}

#[test]
fn a_poll_awaits_no_notice_of_one_wanted_entry_that_three_full_disks_have_refused() {
    poll_past_refused_entries(1, true, false);
}

#[test]
fn a_poll_awaits_no_notice_of_more_refused_entries_than_it_searches() {
    poll_past_refused_entries(100, false, false);
}

#[test]
fn a_poll_awaits_no_notice_of_a_refused_entry_that_has_left_memory() {
    poll_past_refused_entries(1, false, true);
}

fn poll_past_refused_entries(count: usize, is_wanted: bool, restarts: bool) {
    let mut cluster = Cluster::with_reserve_file();
    cluster.save();
    cluster.run(secs(2));
    (3..=5).for_each(|id| fill(&mut cluster, id));
    for _ in 0..count {
        cluster.propose_at(1, GROUP, 30_000).unwrap();
    }
    cluster.run(secs(1));
    cluster.kill([1]);
    if restarts {
        cluster.kill([2]);
        cluster.start([2]);
    }
    cluster.run(secs(3));
    cluster.until("the end", secs(3), |cluster| {
        let (applied, topic) = (cluster.machines[&2].applied[&GROUP], crate::Topics::of(1));
        let freshness = cluster
            .act(2, |replicas, now| replicas.freshness_about(now, GROUP, applied, topic, |_| is_wanted));
        freshness == crate::Freshness::Fresh
    });
}

#[test]
fn a_full_member_that_is_behind_sends_its_readers_on_at_once() {
    let mut cluster = Cluster::with_reserve_file();
    fill(&mut cluster, 4);
    cluster.save_many(GROUP, 20, 3000);
    cluster.run(secs(3));
    cluster.until("a refusal", secs(1) / 4, |cluster| freshness(cluster, 4) == crate::Freshness::Unavailable);
}

fn freshness(cluster: &mut Cluster, id: u32) -> crate::Freshness {
    let (applied, since) = (cluster.machines[&id].applied[&GROUP], Default::default());
    cluster.act(id, |replicas, now| replicas.freshness_since(now, GROUP, applied, since, |_| true))
}

#[test]
fn silent_damage_in_every_copy_that_runs_costs_nothing_once_the_stopped_members_return() {
    let mut cluster = Cluster::new(5, 5);
    let [_, middle, _] = [(); 3].map(|()| cluster.save());
    cluster.run(secs(12));
    damage(&mut cluster, 1..=3, middle);
    cluster.stop(4..=5);
    cluster.save();
    cluster.run(secs(120));
    assert!((1..=3).all(|id| cluster.node(id).log(GROUP).unwrap().is_damaged(middle)));
    cluster.start(4..=5);
    cluster.until("its repair", secs(10), |cluster| {
        (1..=5).all(|id| cluster.node(id).log(GROUP).is_some_and(|log| log.entry(middle).is_ok()))
    });
}

#[test]
fn a_member_that_was_left_out_gives_the_last_sound_copy_of_an_entry_before_it_deletes_its_log() {
    let mut cluster = Cluster::new(6, 7);
    let [_, middle, _] = [(); 3].map(|()| cluster.save());
    cluster.run(secs(2));
    cluster.power_off([6]);
    damage(&mut cluster, 1..=5, middle);
    cluster.declare_lost([6]);
    let members = [1, 2, 3, 4, 5, 7];
    cluster.plan(GROUP, members, Some(1));
    cluster.run(secs(30));
    cluster.report_to_map(GROUP);
    assert_eq!(cluster.node(1).voters(GROUP), ids(members));
    cluster.start([6]);
    cluster.until("the repair", secs(30), |cluster| {
        let is_mended = |id| cluster.node(id).log(GROUP).unwrap().entry(middle).is_ok();
        members.into_iter().all(is_mended) && cluster.is_settled(GROUP, &ids(members))
    });
}

#[test]
#[should_panic(expected = "a damaged copy is counted on")]
fn open_k15_a_copy_whose_medium_has_changed_a_bit_counts_only_once_it_is_mended() {
    let mut cluster = Cluster::new(5, 5);
    let index = (0..50).map(|_| cluster.save_many(GROUP, 1, 3000)).last().unwrap();
    let last = cluster.save_many(GROUP, 100, 3000);
    cluster.run(secs(12));
    damage(&mut cluster, [2], index);
    assert_counts_only_once_mended(&mut cluster, 2, last);
}
