//! A name never leads to another recipient on a restored or second device.

use super::standing::go_offline;
use super::*;

fn named(world: &World, worker: Worker, name: &str) -> Option<PublicKey> {
    world.look(worker, |tx| Ok(tx.resolve(name).ok()))
}

/// Bob takes the name "team" from a colleague's group, for a person or for a group of his own.
fn take_name(world: &mut World, bob: Worker, is_for_person: bool) -> PublicKey {
    let person = Identity::from_seed([3; 32]).address();
    if is_for_person {
        world.command(bob, |tx| tx.add_contact("team", &person)).unwrap();
        world.sync(&[bob]);
        return person.0;
    }
    let own = world.command(bob, |tx| tx.create_group("doctors")).unwrap();
    world.sync(&[bob]);
    world.command(bob, |tx| tx.rename_group(&own, "team")).unwrap();
    world.sync(&[bob]);
    own
}

#[test]
fn a_name_that_the_worker_took_from_a_group_does_not_go_back_to_it() {
    let cases = [(71, true), (72, false), (73, true), (74, false)];
    for ((seed, is_for_person), is_second_away) in
        cases.into_iter().flat_map(|case| [(case, false), (case, true)])
    {
        let mut world = world(seed);
        let (theirs, [colleague, bob]) = team(&mut world, 0);
        let second = world.restore_from_phrase(bob);
        world.sync(&[second]);
        assert_eq!(named(&world, second, "team"), Some(theirs));
        go_offline(&mut world, is_second_away.then_some(second).as_slice());
        let meant = take_name(&mut world, bob, is_for_person);

        let [restored, trusting] = [(); 2].map(|()| world.restore_from_phrase(bob));
        let address = world.address(colleague);
        world.command(trusting, |tx| tx.add_contact("Ann", &address)).unwrap();
        world.sync(&[second, restored, trusting]);
        world.sync(&[bob]);
        for device in [bob, second, restored, trusting] {
            assert_eq!(named(&world, device, "team"), Some(meant));
            assert_eq!(["team-2", "team-3"].map(|name| named(&world, device, name)), [Some(theirs), None]);
        }
    }
}

#[test]
fn a_contacts_name_goes_to_no_later_group_on_a_restored_device() {
    let mut world = world(75);
    let (group, [colleague, bob]) = team(&mut world, 0);
    let person = Identity::from_seed([3; 32]).address();
    world.command(bob, |tx| tx.add_contact("clinic", &person)).unwrap();
    world.sync(&[bob]);
    go_offline(&mut world, &[bob]);
    world.command(colleague, |tx| tx.rename_group(&group, "clinic")).unwrap();
    world.sync(&[colleague]);

    let restored = world.restore_from_phrase(bob);
    world.sync(&[restored]);
    assert_eq!(
        [named(&world, restored, "clinic"), named(&world, restored, "clinic-2")],
        [Some(person.0), Some(group)]
    );
}

#[test]
fn a_groups_old_name_goes_to_no_other_group_even_a_contacts() {
    let mut world = world(76);
    let (group, [lead, bob]) = team(&mut world, 0);
    let person = world.address(bob);
    world.command(lead, |tx| tx.rename_group(&group, "north")).unwrap();
    world.sync(&[lead]);
    world.sync(&[bob]);
    world.command(lead, |tx| tx.add_members(&tx.create_group("team")?, &[person])).unwrap();
    world.sync(&[lead]);
    world.sync(&[bob]);
    let restored = world.restore_from_phrase(bob);
    world.sync(&[restored]);
    for device in [bob, restored] {
        assert_eq!([named(&world, device, "team"), named(&world, device, "north")], [None, Some(group)]);
    }
}

#[test]
fn a_post_that_is_moved_keeps_its_label() {
    let mut world = world(77);
    let (group, [admin, bob]) = team(&mut world, 0);
    let order = |tx: &Tx, to: &PublicKey| tx.post(to, Message::text("pay"), Some("order-17"));
    let old = world.command(admin, |tx| tx.create_group("old")).unwrap();
    let moved = world.command(admin, |tx| order(tx, &old).and_then(|_| tx.move_posts(&old, &group))).unwrap();
    assert_eq!(moved, [world.command(admin, |tx| order(tx, &group)).unwrap()]);
    world.sync(&[admin]);
    world.sync(&[bob]);
    assert_eq!(texts(&world, bob, group), ["pay"]);
}

#[test]
fn a_groups_old_numbered_name_goes_to_no_other_group() {
    let mut world = world(99);
    let (_, [lead, bob]) = team(&mut world, 0);
    let [second, third] = [(); 2].map(|()| world.add_worker());
    let person = world.address(bob);
    for (admin, name) in [(second, "second"), (third, "third")] {
        let address = world.address(admin);
        world.command(bob, |tx| tx.add_contact(name, &address)).unwrap();
        world.command(admin, |tx| tx.add_members(&tx.create_group("team")?, &[person])).unwrap();
        [admin, bob].into_iter().for_each(|worker| world.sync(&[worker]));
        if admin == second {
            let group = named(&world, bob, "team-2").unwrap();
            world.command(second, |tx| tx.rename_group(&group, "north")).unwrap();
            [second, lead, bob].into_iter().for_each(|worker| world.sync(&[worker]));
        }
    }
    assert!(named(&world, bob, "team-2").is_none() && named(&world, bob, "team-3").is_some());
}

#[test]
fn a_post_whose_label_is_taken_in_the_other_group_is_moved_without_it() {
    let mut world = world(101);
    let (group, [admin, bob]) = team(&mut world, 0);
    let move_one = |tx: &Tx| {
        let old = tx.create_group("old")?;
        tx.post(&group, Message::text("first"), Some("monday"))?;
        tx.post(&old, Message::text("second"), Some("monday"))?;
        tx.move_posts(&old, &group)
    };
    world.command(admin, move_one).unwrap();
    [admin, bob].into_iter().for_each(|worker| world.sync(&[worker]));
    assert_eq!(texts(&world, bob, group), ["first", "second"]);
}

#[test]
fn a_moved_post_is_known_by_a_label_that_is_too_long_to_travel() {
    let mut world = world(122);
    let (group, [admin]) = team(&mut world, 0);
    let label = "x".repeat(129);
    let order = |tx: &Tx, to: &PublicKey, text| tx.post(to, Message::text(text), Some(&label));
    let old = world.command(admin, |tx| tx.create_group("old")).unwrap();
    world.command(admin, |tx| order(tx, &old, "pay")).unwrap();
    let moved = world.command(admin, |tx| tx.move_posts(&old, &group)).unwrap();
    for _ in 0..2 {
        assert_eq!(moved, [world.command(admin, |tx| order(tx, &group, "pay")).unwrap()]);
        assert!(world.command(admin, |tx| order(tx, &group, "do not pay")).is_err());
    }
}

fn rename(world: &mut World, admin: Worker, group: PublicKey, name: &str) {
    world.command(admin, |tx| tx.rename_group(&group, name)).unwrap();
    world.sync(&[admin]);
}

#[test]
fn a_name_that_a_group_had_on_one_device_goes_to_no_other_group_on_the_second() {
    for is_renamed_again in [true, false] {
        let mut world = world(123);
        let (group, [north, laptop]) = team(&mut world, 0);
        let (vendor, phone) = (world.add_worker(), world.restore_from_phrase(laptop));
        let [seller, worker] = [vendor, laptop].map(|one| world.address(one));
        for device in [laptop, phone] {
            world.command(device, |tx| tx.add_contact("vendor", &seller)).unwrap();
            world.sync(&[device]);
        }
        go_offline(&mut world, &[phone]);
        for name in ["clinic", "north clinic"].into_iter().take(1 + usize::from(is_renamed_again)) {
            rename(&mut world, north, group, name);
            world.sync(&[laptop]);
        }
        world.command(vendor, |tx| tx.add_members(&tx.create_group("clinic")?, &[worker])).unwrap();
        [vendor, laptop, phone, laptop].into_iter().for_each(|one| world.sync(&[one]));
        for device in [laptop, phone] {
            assert!(named(&world, device, "clinic").is_none_or(|key| key == group), "{is_renamed_again}");
        }
    }
}

#[test]
fn another_group_keeps_its_name_until_a_rename_to_it_is_in_force() {
    for is_given_up in [true, false] {
        let mut world = world(124);
        let (theirs, [colleague, bob]) = team(&mut world, 0);
        let other = [world.address(colleague)];
        let own = world.command(bob, |tx| tx.create_group("mine")).unwrap();
        world
            .command(bob, |tx| tx.add_members(&own, &other).and_then(|()| tx.add_admins(&own, &other)))
            .unwrap();
        [bob, colleague].into_iter().for_each(|one| world.sync(&[one]));
        go_offline(&mut world, &[bob]);
        world.command(bob, |tx| tx.rename_group(&own, "team")).unwrap();
        assert_eq!((world.look(bob, |tx| tx.look_up("team")), named(&world, bob, "team")), (theirs, None));
        if is_given_up {
            rename(&mut world, colleague, own, "ours");
            world.sync(&[bob]);
            world.command(bob, |tx| tx.cancel_changes(&own)).unwrap();
        }
        world.sync(&[bob]);
        let expected = if is_given_up { [Some(theirs), None] } else { [Some(own), Some(theirs)] };
        assert_eq!([named(&world, bob, "team"), named(&world, bob, "team-2")], expected);
    }
}

#[test]
fn the_name_of_a_group_that_is_over_can_be_chosen_again() {
    let mut world = world(125);
    let (old, [admin, _]) = team(&mut world, 0);
    world.command(admin, |tx| tx.close_group(&old)).unwrap();
    assert!(world.command(admin, |tx| tx.create_group("team")).is_err(), "the close is only queued");
    world.sync(&[admin]);
    let new = world.command(admin, |tx| tx.create_group("team")).unwrap();
    world.sync(&[admin]);
    let restored = world.restore_from_phrase(admin);
    for device in [restored, admin, restored] {
        world.sync(&[device]);
        assert_eq!([named(&world, device, "team"), named(&world, device, "team-2")], [Some(new), Some(old)]);
    }
}

#[test]
fn a_worker_with_no_contacts_keeps_a_joined_groups_name_on_a_restored_device() {
    let mut world = world(79);
    let (group, [admin]) = team(&mut world, 0);
    let bob = world.add_worker();
    super::standing::make(&mut world, admin, super::standing::ADD, group, &[bob]);
    world.sync(&[bob]);
    world.command(bob, |tx| tx.join_group(&group)).unwrap();
    world.sync(&[bob]);
    let restored = world.restore_from_phrase(bob);
    world.sync(&[restored]);
    assert_eq!(named(&world, restored, "team"), Some(group));
}
