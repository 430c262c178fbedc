//! Clean stops. Each schedule that waits loses an entry under some weaker rule.

use super::cluster::{Cluster, GROUP, TWIN, ms, secs};

#[test]
fn with_one_of_five_dead_any_number_of_the_rest_may_reboot_cleanly() {
    for rebooted in 1..=4 {
        let mut cluster = Cluster::new(5, 5);
        cluster.save();
        cluster.kill([5]);
        cluster.reboot_cleanly(1..=rebooted);
        cluster.until("a leader", secs(1), |cluster| cluster.leader(GROUP).is_some());
        cluster.assert_heals();
    }
}

#[test]
fn with_two_of_five_dead_the_rest_may_restart_one_at_a_time() {
    let mut cluster = Cluster::new(5, 5);
    cluster.kill([4, 5]);
    for id in [1, 2, 3, 1] {
        cluster.stop([id]);
        cluster.start([id]);
        cluster.assert_heals();
    }
}

#[test]
fn a_note_outlasts_a_second_stop_and_a_kill_while_nobody_leads() {
    let mut cluster = Cluster::new(5, 5);
    cluster.kill([5]);
    cluster.stop(1..=4);
    for _ in 0..2 {
        cluster.start([1, 2]);
        cluster.run(secs(1));
        cluster.kill([1]);
        cluster.stop([2]);
        cluster.power_off(1..=4);
    }
    cluster.start(1..=4);
    cluster.assert_heals();
}

#[test]
fn a_clean_member_does_not_complete_a_bare_majority_since_its_copy_could_complete_another() {
    let mut cluster = Cluster::new(5, 5);
    cluster.stop([1]);
    cluster.clone_node(1, &cluster.backup(1));
    cluster.power_off([1]);
    cluster.isolate(&[1, 2, 3]);
    cluster.start([1, 1 + TWIN]);
    cluster.run(secs(5));
    cluster.assert_waits();
}

#[test]
fn two_resumed_members_do_not_complete_a_bare_majority_since_both_could_be_restored() {
    let mut cluster = Cluster::new(5, 5);
    cluster.kill([3, 4]);
    cluster.stop([1, 2]);
    let backups = [1, 2].map(|id| cluster.backup(id));
    cluster.start([1, 2]);
    cluster.run(secs(5));
    // Whatever they saved now would be lost in what follows, which is only a failure and two clean reboots.
    cluster.assert_waits();
    cluster.kill([5]);
    cluster.power_off([1, 2]);
    [1, 2].iter().zip(&backups).for_each(|(id, backup)| cluster.roll_back(*id, backup));
    cluster.start(1..=4);
    cluster.assert_heals();
}

#[test]
fn an_incarnation_spends_a_note_so_a_backup_of_it_is_a_suspect_even_to_refilled_peers() {
    let mut cluster = Cluster::new(5, 5);
    cluster.stop([1, 2]);
    let backups = [1, 2].map(|id| cluster.backup(id));
    cluster.start([1, 2]);
    cluster.assert_heals();
    // The incarnations reach nodes 3 and 4 only with a snapshot.
    let index = cluster.save();
    cluster.run(ms(10));
    (1..=5).for_each(|id| cluster.act(id, |replicas, _| replicas.compact(GROUP, index, "state".into())));
    cluster.wipe([3, 4]);
    cluster.start([3, 4]);
    cluster.assert_heals();
    cluster.kill([3, 4]);
    cluster.save();
    cluster.kill([5]);
    cluster.power_off([1, 2]);
    [1, 2].iter().zip(&backups).for_each(|(id, backup)| cluster.roll_back(*id, backup));
    cluster.start(1..=4);
    cluster.assert_waits();
    cluster.start([5]);
    cluster.assert_heals();
}

#[test]
fn a_suspect_is_not_the_one_more_beside_a_majority_that_stopped_cleanly() {
    let mut cluster = Cluster::new(5, 5);
    cluster.power_off([4, 5]);
    cluster.reboot_cleanly(1..=3);
    cluster.start([4]);
    cluster.assert_waits();
}

#[test]
fn a_note_does_not_vouch_for_a_log_that_is_older_than_it() {
    let mut cluster = Cluster::new(5, 5);
    let backup = cluster.backup(1);
    cluster.kill([5]);
    cluster.save();
    cluster.stop([1]);
    let note = cluster.machines[&1].data.shared().read("stopped").unwrap().unwrap();
    cluster.power_off([1]);
    cluster.roll_back(1, &backup);
    cluster.machines[&1].data.shared().replace("stopped", &note).unwrap();
    cluster.reboot_cleanly([2]);
    cluster.start([1]);
    cluster.assert_waits();
}

#[test]
fn a_suspects_acknowledgment_does_not_count_once_it_has_fallen_silent() {
    let mut cluster = Cluster::new(3, 3);
    cluster.machine(1).sync_time = secs(3);
    cluster.power_off([2, 3]);
    let index = cluster.node(1).last_index(GROUP).unwrap() + 1;
    cluster.start([2, 3]);
    cluster.until("their incarnations", secs(1), |cluster| cluster.node(3).last_index(GROUP) > Some(index));
    cluster.run(ms(20));
    cluster.wipe([3]);
    cluster.run(secs(10));
    assert!(!cluster.ledger.contains_key(&(GROUP, index)));
}
