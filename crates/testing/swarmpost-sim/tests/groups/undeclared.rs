//! After a restore that nobody declares or proves, whoever has seen it holds their posts, and asks the admins to vouch.

use swarmpost_client::social::Word;
use swarmpost_sim::NetworkBackup;

use super::losses::{Loss, attend, is_held, lose, network};
use super::standing::{ADD, LEAVE, PROMOTE, go_offline, make};
use super::*;

/// Bob sees what `seen` does, and not the removal of Carol after it. Both are lost, and Bob has no mail to prove that.
fn lose_unproved(seed: u64, seen: fn(&mut World, Worker, PublicKey)) -> (World, PublicKey, [Worker; 4]) {
    let mut world = network(seed);
    world.run(Duration::from_secs(120));
    let (group, all @ [ann, bob, carol, dan]) = team(&mut world, 0);
    make(&mut world, ann, PROMOTE, group, &[dan]);
    world.sync(&all);
    let backup = world.backup_everything();
    seen(&mut world, ann, group);
    world.sync(&[ann]);
    world.sync(&[bob]);
    go_offline(&mut world, &[bob, carol, dan]);
    remove(&mut world, ann, group, carol);
    world.disconnect_workers();
    world.restore_everything(&backup);
    world.run(Duration::from_secs(60));
    (world, group, all)
}

fn rename(world: &mut World, admin: Worker, group: PublicKey) {
    world.command(admin, |tx| tx.rename_group(&group, "wells")).unwrap();
}

fn has_secret(world: &World, worker: Worker, group: PublicKey) -> bool {
    texts(world, worker, group).iter().any(|text| text == "secret")
}

#[test]
fn a_member_who_has_seen_a_lost_record_posts_only_once_every_admin_has_answered() {
    let (mut world, group, [ann, bob, carol, dan]) = lose_unproved(191, rename);
    let row = post(&mut world, bob, group, "secret");
    [bob, carol].into_iter().for_each(|worker| world.sync(&[worker]));
    assert!(!has_secret(&world, carol, group) && is_held(&world, bob, row));

    world.sync(&[dan]);
    assert_eq!(world.look(dan, |tx| tx.own_word(&group)), Word::Asked);
    [dan, bob, carol].into_iter().for_each(|worker| attend(&mut world, &[worker]));
    assert!(is_held(&world, bob, row), "one admin of two was enough");

    [ann, dan, bob, bob, ann, carol].into_iter().for_each(|worker| attend(&mut world, &[worker]));
    assert_eq!([ann, carol].map(|worker| has_secret(&world, worker, group)), [true, false]);
    assert_eq!([ann, dan].map(|admin| world.look(admin, |tx| tx.own_word(&group))), [Word::NotNeeded; 2]);
}

#[test]
fn a_member_who_has_read_a_lost_post_holds_their_own_until_they_go_on() {
    let (mut world, group, [_, bob, carol, _]) =
        lose_unproved(192, |world, admin, group| _ = post(world, admin, group, "lost"));
    world.sync(&[bob]);
    let row = post(&mut world, bob, group, "secret");
    [bob, carol].into_iter().for_each(|worker| world.sync(&[worker]));
    assert!(!has_secret(&world, carol, group) && is_held(&world, bob, row));
    world.command(bob, |tx| tx.join_group(&group)).unwrap();
    await_saved(&mut world, bob, row);
}

#[test]
fn a_new_history_takes_the_place_of_the_members_request() {
    let (mut world, group, [ann, bob, carol, dan]) = lose_unproved(193, rename);
    post(&mut world, bob, group, "secret");
    world.sync(&[bob]);
    world.disconnect_workers();
    world.start_new_history();
    world.run(Duration::from_secs(60));
    [ann, dan, ann, bob, ann, carol].into_iter().for_each(|worker| attend(&mut world, &[worker]));
    assert_eq!([ann, carol].map(|worker| has_secret(&world, worker, group)), [true, false]);
}

/// Restores `backup` unannounced, once Ann has removed Carol unseen. Bob's next post must wait for Ann's word.
fn assert_held_after(
    world: &mut World,
    backup: &NetworkBackup,
    group: PublicKey,
    [ann, bob, carol]: [Worker; 3],
) {
    world.disconnect_workers();
    remove(world, ann, group, carol);
    world.disconnect_workers();
    world.restore_everything(backup);
    world.run(Duration::from_secs(60));
    world.sync(&[bob]);
    let row = post(world, bob, group, "secret");
    [bob, carol].into_iter().for_each(|worker| world.sync(&[worker]));
    assert!(!has_secret(world, carol, group) && is_held(world, bob, row));
    [ann, bob, ann, bob, ann, carol].into_iter().for_each(|worker| attend(world, &[worker]));
    assert_eq!([ann, carol].map(|worker| has_secret(world, worker, group)), [true, false]);
}

#[test]
fn a_declared_loss_in_the_backup_does_not_explain_a_later_one() {
    let mut world = network(195);
    let (group, all @ [ann, bob, _]) = team(&mut world, 0);
    lose(&mut world, Loss::Accepted, |_| {});
    all.into_iter().for_each(|worker| attend(&mut world, &[worker]));
    let backup = world.backup_everything();
    rename(&mut world, ann, group);
    [ann, bob].into_iter().for_each(|worker| world.sync(&[worker]));
    assert_held_after(&mut world, &backup, group, all);
}

#[test]
fn an_era_that_comes_back_holds_posts() {
    let mut world = network(196);
    let (group, all @ [ann, bob, _]) = team(&mut world, 0);
    let backup = world.backup_everything();
    lose(&mut world, Loss::Accepted, |_| {});
    // Bob sees the new era and no record of it, so nothing else tells him of the restore.
    [bob, ann].into_iter().for_each(|worker| {
        world.disconnect_workers();
        attend(&mut world, &[worker]);
    });
    assert_held_after(&mut world, &backup, group, all);
}

#[test]
fn a_lost_post_of_somebody_who_is_out_is_kept_and_counts_against_no_sync() {
    let mut world = network(194);
    world.run(Duration::from_secs(120));
    let (group, [admin, bob]) = team(&mut world, 0);
    let backup = world.backup_everything();
    post(&mut world, bob, group, "secret");
    world.sync(&[bob]);
    remove(&mut world, admin, group, bob);
    world.sync(&[bob]);
    world.disconnect_workers();
    world.restore_everything(&backup);
    world.run(Duration::from_secs(60));
    [admin, bob, bob].into_iter().for_each(|worker| attend(&mut world, &[worker]));
    let (left, kept) = world.look(bob, |tx| Ok((tx.progress()?, tx.summary()?.outbox)));
    assert_eq!((left.queued + left.refused + left.unknown, kept), (0, 1));

    make(&mut world, admin, ADD, group, &[bob]);
    [bob, admin, bob].into_iter().for_each(|worker| attend(&mut world, &[worker]));
    assert_eq!(world.stored_posts(admin).len(), 1);
}

#[test]
fn a_leave_does_not_wait_for_an_announcement_that_its_author_may_no_longer_send() {
    let mut world = network(198);
    world.run(Duration::from_secs(120));
    let [ann, bob] = [(); 2].map(|()| world.add_worker());
    let [own, other] = [ann, bob].map(|worker| world.address(worker));
    world.command(bob, |tx| tx.add_contact("Ann", &own)).unwrap();
    let group = world.command(ann, |tx| tx.create_announcement_group("news")).unwrap();
    [ADD, PROMOTE].into_iter().for_each(|change| make(&mut world, ann, change, group, &[bob]));
    let backup = world.backup_everything();
    rename(&mut world, ann, group);
    [ann, bob].into_iter().for_each(|worker| world.sync(&[worker]));
    world.disconnect_workers();
    world.restore_everything(&backup);
    world.run(Duration::from_secs(60));
    post(&mut world, bob, group, "held");
    world.sync(&[bob]);
    world.command(ann, |tx| tx.remove_admins(&group, &[other])).unwrap();
    world.sync(&[ann]);
    // She is asked first, if she has noticed the loss by the time that change leaves.
    if !summaries(&world, ann)[0].questions.is_empty() {
        world.command(ann, |tx| tx.confirm_changes(&group)).unwrap();
        world.sync(&[ann]);
    }
    world.sync(&[bob]);
    assert!(!summaries(&world, bob)[0].may_post);
    make(&mut world, bob, LEAVE, group, &[]);
    world.sync(&[ann]);
    assert_eq!(summaries(&world, ann)[0].member_count, 1);
}

/// Carol's removal is lost, and Bob has seen nothing of the group since the backup. Returns whether his next post reaches her.
fn leaks_after_restore(seed: u64, has_later_map: bool, is_proved_elsewhere: bool) -> bool {
    let mut world = World::new(shifted(seed), Layout { shards: 4, ..World::layout_for_groups() });
    world.allow_groups();
    world.run(Duration::from_secs(120));
    let (group, [ann, bob, carol]) = team(&mut world, 0);
    let (backup, outsider, map) =
        (world.backup_everything(), world.add_worker(), world.network().map.clone());
    let shard = map.shard_of(&MailboxId(group));
    let stranger = strangers(20).find(|one| map.shard_of(&one.mailbox()) != shard).unwrap();
    post(&mut world, outsider, stranger.0, "lost");
    world.sync(&[outsider]);
    world.disconnect_workers();
    if has_later_map {
        for number in 0..40 {
            let name = Some(format!("relays{number}.example.org:443"));
            world.insist(world.setting(swarmpost_facts::Setting::DnsName(name)));
        }
        world.sync(&[bob]);
        world.disconnect_workers();
    }
    remove(&mut world, ann, group, carol);
    world.disconnect_workers();
    world.restore_everything(&backup);
    world.run(Duration::from_secs(180));
    if is_proved_elsewhere {
        world.sync(&[outsider]);
        world.run(Duration::from_secs(10));
    }
    post(&mut world, bob, group, "secret");
    [bob, carol].into_iter().for_each(|worker| world.sync(&[worker]));
    [ann, bob, ann, bob, ann, carol].into_iter().for_each(|worker| attend(&mut world, &[worker]));
    assert!(has_secret(&world, ann, group));
    has_secret(&world, carol, group)
}

#[test]
fn a_restore_that_a_stranger_proves_to_another_shard_holds_posts() {
    assert!(!leaks_after_restore(231, false, true));
}

#[test]
fn a_member_who_holds_a_lost_map_holds_their_posts() {
    assert!(!leaks_after_restore(232, true, false));
}

#[test]
#[should_panic(expected = "the removed member reads")]
fn open_k4_a_restore_that_no_device_in_touch_can_see_leaks_no_post() {
    assert!(!leaks_after_restore(233, false, false), "the removed member reads");
}
