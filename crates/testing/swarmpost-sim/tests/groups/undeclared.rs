//! After a restore that nobody declares or proves, whoever has seen it holds their posts, and asks the admins to vouch.

use swarmpost_client::social::Word;

use super::losses::{attend, is_held, network};
use super::standing::{PROMOTE, go_offline, make};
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
