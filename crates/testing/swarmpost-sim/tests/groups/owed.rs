//! Work that waits is shown, and is not called done before it is.

use swarmpost_client::social::{OwedKind, TaskName};

use swarmpost_wire::mail::{Refusal, Reply};

use super::*;

#[test]
fn all_that_is_owed_is_listed_and_counted_until_it_is_done() {
    let mut world = world(40);
    let (group, [admin, bob]) = team(&mut world, 0);
    let owed = |world: &World| {
        let (owed, progress) = world.look(admin, |tx| Ok((tx.owed(None)?, tx.progress()?)));
        assert_eq!(owed.iter().map(|one| one.count).sum::<u64>(), progress.queued);
        Vec::from_iter(owed.into_iter().map(|one| (one.kind, one.people.len())))
    };
    world.set_online(admin, false);
    let person = world.address(bob);
    world.command(admin, |tx| tx.remove_members(&group, &[person])).unwrap();
    world.command(admin, |tx| tx.add_members(&group, &Vec::from_iter(strangers(8)))).unwrap();
    assert_eq!(owed(&world), [(OwedKind::Change, 1), (OwedKind::Change, 8)]);
    world.set_online(admin, true);
    world.wait_for("the changes", Duration::from_secs(10), |world| {
        summaries(world, admin)[0].changes_waiting == 0
    });
    assert_eq!(owed(&world), [(OwedKind::Invitations, 8)]);
    world.sync(&[admin]);
    assert_eq!(owed(&world), []);
}

#[test]
fn a_restored_device_has_not_synced_while_its_list_of_groups_is_out_of_reach() {
    let mut world = World::new(shifted(41), Layout { storage: 10, shards: 2, ..World::layout_for_groups() });
    world.allow_groups();
    let (bob, down) = loop {
        let bob = world.add_worker();
        world.command(bob, |tx| tx.create_group("team")).unwrap();
        world.sync(&[bob]);
        world.command(bob, |tx| tx.groups().read_list_again()).unwrap();
        let list = world.look(bob, |tx| tx.jobs().task(TaskName::List)).unwrap().request.mailbox;
        let map = world.engine(bob).map().map().unwrap();
        let [lists, own] = [list, world.address(bob).mailbox()].map(|mailbox| map.shard_of(&mailbox));
        if lists != own {
            break (bob, map.members(lists).to_vec());
        }
    };
    // Only the list is then left to find the group by.
    world.sync(&[bob]);
    world.with_engine(bob, |engine, _| engine.drop_fetched());
    world.wait_for("the drop", Duration::from_secs(10), |world| world.engine(bob).is_dropped().unwrap());
    down.iter().for_each(|&node| world.kill(node));

    let restored = world.restore_from_phrase(bob);
    world.with_engine(restored, |engine, now| engine.fetch(now.moment));
    let says_done = |world: &mut World| world.engine(restored).is_fetched().unwrap();
    assert!(
        !world.run_until(Duration::from_secs(60), says_done) && !world.engine(restored).is_flushed().unwrap()
    );
    assert_eq!(
        Vec::from_iter(world.look(restored, |tx| tx.owed(None)).iter().map(|one| one.kind)),
        [OwedKind::List]
    );
    down.iter().for_each(|&node| world.start(node));
    world.sync(&[restored]);
    assert_eq!(summaries(&world, restored).len(), 1);
}

#[test]
fn a_change_whose_swarm_is_out_of_reach_is_never_called_flushed() {
    let mut world = world(42);
    let (group, [admin]) = team(&mut world, 0);
    let members = world.nodes(NodeRole::Storage);
    members.iter().for_each(|&node| world.kill(node));
    world.command(admin, |tx| tx.rename_group(&group, "wells")).unwrap();
    assert!(!world.run_until(Duration::from_secs(60), |world| world.engine(admin).is_flushed().unwrap()));
    members.iter().for_each(|&node| world.start(node));
    world.sync(&[admin]);
    assert_eq!(world.look(admin, |tx| tx.owed(None)), []);
}

#[test]
fn many_refused_invitations_each_back_off_and_a_sync_ends() {
    let policy = Policy { mailbox_bytes_max: 1, ..Policy::default() };
    let mut world = World::new(shifted(43), Layout { policy, ..World::layout_for_groups() });
    world.allow_groups();
    let admin = world.add_worker();
    world
        .command(admin, |tx| tx.add_members(&tx.create_group("team")?, &Vec::from_iter(strangers(100))))
        .unwrap();
    world.sync(&[admin]);
    let owed = world.look(admin, |tx| tx.owed(None)).remove(0);
    assert_eq!(owed.people.len(), 100);
    assert!(owed.refused && owed.text.ends_with("(refused: the recipient's mailbox is full)"), "{owed:?}");
    let seen = world.events(admin).len();
    world.run(Duration::from_secs(60));
    // A full mailbox is left alone for 2 s at least.
    assert!(writes(&world, admin, seen).len() <= 101 * 30);

    let group = world.look(admin, |tx| tx.resolve("team"));
    world.command(admin, |tx| tx.remove_members(&group, &Vec::from_iter(strangers(99)))).unwrap();
    world.sync(&[admin]);
    assert_eq!(world.look(admin, |tx| tx.owed(None))[0].people.len(), 1);
}

#[test]
fn a_device_that_was_restored_while_the_list_was_lost_finds_its_groups_once_that_is_put_back() {
    let mut world = world(44);
    let backups = world.back_up_swarms();
    let (_, [admin, bob]) = team(&mut world, 0);
    [admin, bob].into_iter().for_each(|worker| world.set_online(worker, false));
    world.restore_swarms(&backups);
    let restored = world.restore_from_phrase(bob);
    world.sync(&[restored]);
    assert!(summaries(&world, restored).is_empty());
    world.sync(&[bob]);
    world.sync(&[restored]);
    assert_eq!(summaries(&world, restored)[0].member_count, 2);
}

#[test]
fn only_a_full_mailbox_excuses_an_invitation() {
    let mut world = world(126);
    let (group, [admin]) = team(&mut world, 0);
    world.set_online(admin, false);
    world.command(admin, |tx| tx.add_members(&group, &Vec::from_iter(strangers(1)))).unwrap();
    world.set_online(admin, true);
    world.wait_for("the change", Duration::from_secs(10), |world| {
        world.look(admin, |tx| tx.unfinished_changes(&group)) == [0, 1, 0]
    });
    for (refusal, excused) in
        [(Refusal::MailboxFull, 1), (Refusal::DiskFull, 0), (Refusal::TooManyMailboxes, 0)]
    {
        let refuse = |tx: &Tx| {
            let (name, _) = tx.jobs().tasks(1)?.pop().unwrap();
            tx.jobs().take_reply(&tx.jobs().task(name)?.unwrap(), &Reply::Declined(refusal.clone()))
        };
        world.command(admin, refuse).unwrap();
        assert_eq!(world.look(admin, |tx| tx.unfinished_changes(&group)), [0, 1, excused]);
        assert!(world.look(admin, |tx| tx.owed(None))[0].text.contains(&refusal.to_string()));
    }
}

#[test]
fn a_drop_takes_no_invitation_before_its_group_is_on_the_list() {
    for are_disks_full in [false, true] {
        let mut world = world(44);
        let (admin, laptop) = (world.add_worker(), world.add_worker());
        world.set_online(laptop, false);
        let person = world.address(laptop);
        world.command(admin, |tx| tx.add_members(&tx.create_group("team")?, &[person])).unwrap();
        world.sync(&[admin]);
        let set_room = |world: &mut World, bytes| {
            world.nodes(NodeRole::Storage).into_iter().for_each(|node| world.set_free_space(node, bytes));
            world.run(Duration::from_secs(30));
        };
        let drop = |world: &mut World| {
            world.with_engine(laptop, |engine, _| engine.drop_fetched());
            world.wait_for("the drop's end", Duration::from_secs(30), |world| {
                !matches!(world.engine(laptop).is_dropped(), Ok(false))
            });
            world.engine(laptop).is_dropped()
        };
        set_room(&mut world, are_disks_full.then_some(0));
        world.set_online(laptop, true);
        world.wait_for("the invitation", Duration::from_secs(30), |world| {
            !summaries(world, laptop).is_empty()
        });
        if are_disks_full {
            let refused = drop(&mut world);
            assert!(matches!(refused, Err(Error::ListRefused(Refusal::DiskFull))), "{refused:?}");
            set_room(&mut world, None);
        }
        assert!(drop(&mut world).unwrap());
        super::standing::go_offline(&mut world, &[admin, laptop]);
        let phone = world.restore_from_phrase(laptop);
        world.sync(&[phone]);
        assert_eq!(summaries(&world, phone).len(), 1, "{are_disks_full}");
    }
}
