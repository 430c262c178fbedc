//! What members read and cannot read, as the keys change.

use rand::{RngExt, SeedableRng};
use swarmpost_base::Random;
use swarmpost_client::social::testing::opens;

use super::*;

fn add(world: &mut World, admin: Worker, group: PublicKey, member: Worker) {
    let person = world.address(member);
    world.command(admin, |tx| tx.add_members(&group, &[person])).unwrap();
}

fn refusal<T>(world: &mut World, worker: Worker, work: impl FnOnce(&Tx) -> Result<T, Error>) -> InputError {
    let Err(Error::Input(refusal)) = world.command(worker, work) else { panic!("it was not refused") };
    refusal
}

/// Which of the group's stored posts a worker's keys open.
fn readable(world: &mut World, reader: Worker, group: PublicKey, worker: Worker) -> Vec<bool> {
    world.stored_posts(reader).iter().map(|item| world.look(worker, |tx| opens(tx, &group, item))).collect()
}

#[test]
fn a_removed_member_reads_nothing_new_and_is_not_heard() {
    let mut world = world(50);
    let (group, [admin, bob, carol]) = team(&mut world, 0);
    post(&mut world, admin, group, "before");
    world.sync(&[admin]);
    world.sync(&[carol]);
    [bob, carol].into_iter().for_each(|worker| world.set_online(worker, false));
    post(&mut world, bob, group, "written offline");
    post(&mut world, carol, group, "still here");
    remove(&mut world, admin, group, carol);
    post(&mut world, admin, group, "after");
    for worker in [admin, carol, bob, admin] {
        world.sync(&[worker]);
    }
    assert_eq!(texts(&world, admin, group), ["before", "after", "written offline"]);
    assert_eq!(readable(&mut world, admin, group, carol), [true, false, false]);
    assert_eq!(summaries(&world, carol)[0].state, Membership::Removed);
    assert_eq!(
        refusal(&mut world, carol, |tx| tx.post(&group, Message::text("x"), None)),
        InputError::NotInGroup
    );
}

#[test]
fn a_member_who_missed_several_changes_reads_them_in_order() {
    let mut world = world(51);
    let (group, [admin, bob, carol]) = team(&mut world, 0);
    [bob, carol].into_iter().for_each(|worker| world.set_online(worker, false));
    let expected = Vec::from_iter((0..4).map(|round| format!("round {round}")));
    for text in &expected {
        remove(&mut world, admin, group, carol);
        post(&mut world, admin, group, text);
        add(&mut world, admin, group, carol);
        world.sync(&[admin]);
    }
    world.sync(&[bob, carol]);
    assert_eq!(texts(&world, bob, group), expected);
    assert_eq!(world.look(bob, |tx| tx.incoming().mailboxes()).len(), 2);
    assert_eq!(summaries(&world, carol)[0].state, Membership::Active);
}

#[test]
fn after_everything_has_expired_a_member_reads_on_and_a_removed_one_does_not() {
    let mut world = world(52);
    let (group, [admin, bob, carol]) = team(&mut world, 0);
    [bob, carol].into_iter().for_each(|worker| world.set_online(worker, false));
    remove(&mut world, admin, group, carol);
    world.run(Duration::from_secs(5));
    world.leap(30 * DAY);
    world.run(Duration::from_secs(5));
    post(&mut world, admin, group, "weeks later");
    world.sync(&[admin]);
    world.sync(&[bob, carol]);
    assert_eq!(texts(&world, bob, group), ["weeks later"]);
    assert_eq!(
        (texts(&world, carol, group).len(), summaries(&world, carol)[0].state),
        (0, Membership::Removed)
    );
}

#[test]
fn leaving_changes_the_keys_and_the_last_admin_can_close_the_group() {
    let mut world = world(53);
    let (group, [admin, bob, carol]) = team(&mut world, 0);
    world.command(carol, |tx| tx.leave_group(&group)).unwrap();
    world.sync(&[carol]);
    world.sync(&[admin]);
    post(&mut world, bob, group, "two of us");
    world.sync(&[bob]);
    assert_eq!(readable(&mut world, admin, group, carol), [false]);
    assert_eq!(
        (texts(&world, admin, group), summaries(&world, bob)[0].members.len()),
        (vec!["two of us".into()], 2)
    );
    world.command(admin, |tx| tx.close_group(&group)).unwrap();
    world.sync(&[admin]);
    world.sync(&[bob]);
    assert_eq!(summaries(&world, bob)[0].state, Membership::Closed);
}

#[test]
fn an_ordinary_member_is_refused_every_change() {
    let mut world = world(54);
    let (group, [_, bob, carol]) = team(&mut world, 0);
    let people = &[world.address(carol)];
    let refusals = [
        refusal(&mut world, bob, |tx| tx.add_members(&group, people)),
        refusal(&mut world, bob, |tx| tx.remove_members(&group, people)),
        refusal(&mut world, bob, |tx| tx.add_admins(&group, people)),
        refusal(&mut world, bob, |tx| tx.remove_admins(&group, people)),
        refusal(&mut world, bob, |tx| tx.rename_group(&group, "mine")),
    ];
    assert!(refusals.iter().all(|refusal| *refusal == InputError::NotAdmin), "{refusals:?}");
}

#[test]
fn whatever_the_order_of_links_those_who_stay_see_every_post_once() {
    for seed in 60..80 {
        let (mut world, mut random) = (world(seed), Random::seed_from_u64(shifted(seed)));
        let (group, [admin, bob, carol]) = team(&mut world, 0);
        let (mut written, mut is_in, person) = (Vec::new(), true, world.address(carol));
        for step in 0..60 {
            let device = [admin, bob][random.random_range(0..2)];
            match random.random_range(0..6) {
                0 if std::mem::take(&mut is_in) => {
                    world.command(admin, |tx| tx.remove_members(&group, &[person])).unwrap()
                }
                0 | 1 => {
                    add(&mut world, admin, group, carol);
                    is_in = true;
                }
                2 | 3 => world.set_online(device, random.random()),
                _ => {
                    written.push(format!("{step:02}"));
                    post(&mut world, device, group, &written[written.len() - 1]);
                }
            }
            world.run(Duration::from_millis(random.random_range(0..200)));
        }
        (0..2).for_each(|_| world.sync(&[admin, bob, carol]));
        for device in [admin, bob] {
            let mut seen = texts(&world, device, group);
            seen.sort();
            assert_eq!(seen, written, "seed {seed}");
        }
    }
}
