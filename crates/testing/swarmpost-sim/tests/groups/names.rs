//! A name never leads to another recipient on a restored or second device.

use super::standing::go_offline;
use super::*;

fn named(world: &World, worker: Worker, name: &str) -> Option<PublicKey> {
    world.look(worker, |tx| Ok(tx.resolve(name).ok()))
}

#[test]
fn a_name_that_a_colleague_gave_to_a_group_cannot_be_taken_from_it() {
    let mut world = world(71);
    let (theirs, [_, bob]) = team(&mut world, 0);
    let (own, person) =
        (world.command(bob, |tx| tx.create_group("doctors")).unwrap(), Identity::from_seed([3; 32]));
    let restored = world.restore_from_phrase(bob);
    for device in [bob, restored] {
        world.sync(&[device]);
        assert!(world.command(device, |tx| tx.add_contact("team", &person.address())).is_err());
        assert!(world.command(device, |tx| tx.create_group("team")).is_err());
        assert!(world.command(device, |tx| tx.rename_group(&own, "team")).is_err());
        assert_eq!(named(&world, device, "team"), Some(theirs));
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
    let other = world.add_worker();
    let theirs = world.address(other);
    world.command(bob, |tx| tx.add_contact("Other", &theirs)).unwrap();
    world.command(other, |tx| tx.add_members(&tx.create_group("team")?, &[person])).unwrap();
    world.sync(&[other]);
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
fn the_name_of_a_group_that_is_over_goes_to_no_other() {
    let mut world = world(125);
    let (old, [admin, _]) = team(&mut world, 0);
    world.command(admin, |tx| tx.close_group(&old)).unwrap();
    world.sync(&[admin]);
    let restored = world.restore_from_phrase(admin);
    for device in [admin, restored] {
        world.sync(&[device]);
        let refusal = world.command(device, |tx| tx.create_group("team")).unwrap_err();
        assert!(refusal.to_string().contains("such as \"team 2\""), "{refusal}");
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
