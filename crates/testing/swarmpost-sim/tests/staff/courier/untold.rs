//! What a trip leaves open must not be shown as settled.

use swarmpost_client::social::Doubt;

use super::*;

#[test]
fn mail_from_a_contact_who_has_signed_out_has_no_name_until_their_lock_has_come() {
    let mut world = World::for_groups(shifted(4840));
    let [amina, bosco, driver] = [(); 3].map(|()| device(&mut world));
    let mut org = Org { world, registrar: driver, sheet: String::new() };
    let [hers, his] = [amina, bosco].map(|worker| org.world.address(worker));
    org.world.command(amina, |tx| tx.add_contact("Bosco", &his)).unwrap();
    org.world.command(bosco, |tx| tx.add_contact("Amina", &hers)).unwrap();
    org.settle(&[amina, bosco]);
    let write = |org: &mut Org, from, text: &str| {
        org.jot(from, "Amina", Message::text(text));
        org.try_sync(from);
        org.world.run(PATIENCE);
    };
    write(&mut org, bosco, "earlier");
    org.round_trip(amina, driver);
    let thief = org.seize(bosco);
    assert!(org.sign_out(bosco, false));
    org.settle(&[bosco]);
    org.world.run(PATIENCE);
    write(&mut org, thief, "forged");
    write(&mut org, bosco, "true");

    for expected in
        [[None, Some(Doubt::Unchecked), Some(Doubt::Unchecked)], [None, Some(Doubt::SignedOut), None]]
    {
        org.round_trip(amina, driver);
        let doubts = ["earlier", "forged", "true"].map(|text| org.line(amina, his.0, text).unwrap().doubt);
        assert_eq!(doubts, expected);
    }
}

#[test]
fn a_file_that_is_larger_than_its_share_is_told_of_until_it_has_come() {
    let (mut org, [amina, bosco, driver]) = Org::of(4841, 1);
    let scan = file_of(&mut org.world, 700_000);
    org.jot(bosco, "Amina", scan);
    org.world.sync(&[bosco]);
    assert_eq!([(); 2].map(|()| org.round_trip(amina, driver).files_left), [1, 0]);
}

#[test]
#[should_panic(expected = "an order is missing from mail that is called complete")]
fn open_n4842_a_sync_that_was_cut_vouches_for_no_group_that_it_had_not_read() {
    let (mut org, [amina]) = Org::of(4842, 1);
    for _ in 0..200 {
        let text = String::from_iter((0..2000).map(|_| org.world.random().random_range('0'..='z')));
        org.jot(org.registrar, ALL_STAFF, Message::text(text));
    }
    org.world.sync(&[org.registrar]);
    let saved_by = org.world.wall();
    org.world.run(PATIENCE);
    org.world.set_device_clock(amina, clock(&org.world));

    let last_sync = |world: &World| world.look(amina, |tx| tx.summary()).last_sync;
    let before = last_sync(&org.world);
    org.world.set_online(amina, true);
    org.world.with_engine(amina, |engine, now| engine.fetch(now.moment));
    org.world.wait_for("her own mailbox's end", PATIENCE, |world| last_sync(world) != before);
    org.world.set_online(amina, false);

    org.pack(amina, 2);
    let delay = org.world.request(amina, ask::GetCourier {}).unwrap().unwrap();
    assert!(
        delay.complete_to < Some(saved_by) || org.heard(amina, ALL_STAFF).len() == 200,
        "an order is missing from mail that is called complete"
    );
}
