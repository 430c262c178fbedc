//! What a trip leaves open must not be shown as settled.

use swarmpost_client::social::{Doubt, Preparation};

use super::*;

impl Org {
    /// What a worker is told once they have packed a file.
    fn complete_to(&mut self, worker: Worker) -> Option<WallTime> {
        self.pack(worker, 2);
        self.world.request(worker, ask::GetCourier {}).unwrap().unwrap().complete_to
    }
}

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
fn a_sync_that_was_cut_vouches_for_no_group_that_it_had_not_read() {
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

    assert!(org.heard(amina, ALL_STAFF).len() < 200);
    assert!(org.complete_to(amina).is_some_and(|date| date < saved_by));
}

#[test]
fn an_end_that_is_taken_late_vouches_only_for_when_it_was_asked_for() {
    let mut world = World::for_groups(shifted(4960));
    let amina = device(&mut world);
    let mut org = Org { world, registrar: amina, sheet: String::new() };
    org.world.set_profile(amina, swarmpost_radio::Profile::GEO);
    org.try_sync(amina);
    org.world.set_online(amina, true);
    org.world.run(PATIENCE);
    org.world.with_engine(amina, |engine, now| engine.fetch(now.moment));
    org.world.run(Duration::from_millis(100));
    // The lid is closed while the answer is on its way.
    let closed_at = org.world.wall();
    org.world.set_device_clock(amina, clock(&org.world) + WEEK);
    org.world.wait_for("the answer", PATIENCE, |world| world.engine(amina).is_fetched().unwrap());
    org.world.set_online(amina, false);
    assert!(org.complete_to(amina).is_some_and(|date| date <= closed_at));
}

#[test]
fn a_date_by_a_clock_that_has_since_been_put_back_is_not_shown() {
    let (mut org, [amina]) = Org::of(4961, 1);
    org.world.set_device_clock(amina, clock(&org.world) + WEEK);
    org.try_sync(amina);
    org.world.set_device_clock(amina, clock(&org.world));
    assert_eq!(org.complete_to(amina), None);
}

#[test]
fn a_group_that_another_device_has_founded_holds_the_date_back_until_it_is_read() {
    let (mut org, [amina, bosco, driver]) = Org::of(4962, 1);
    let (laptop, member) = (org.restore(amina), org.world.address(bosco));
    org.world.command(laptop, |tx| tx.add_members(&tx.create_group("friends")?, &[member])).unwrap();
    org.settle(&[laptop, bosco]);
    org.settle(&[laptop, bosco]);
    org.jot(bosco, "friends", Message::text("hello"));
    org.settle(&[bosco]);
    let saved_by = Some(org.world.wall());
    assert!(org.round_trip(amina, driver).delay.complete_to < saved_by);
    assert!(org.round_trip(amina, driver).delay.complete_to > saved_by);
    assert_eq!(org.heard(amina, "friends"), ["hello"]);
}

#[test]
fn a_file_that_has_all_come_is_not_said_to_wait_while_its_host_unpacks_it() {
    let (mut org, [amina, bosco, driver]) = Org::of(6094, 1);
    let rows = (0..20_000).map(|_| format!("well,{}\n", org.world.random().random::<u16>()));
    let table = Message { data: String::from_iter(rows).into(), ..file_of(&mut org.world, 0) };
    org.jot(bosco, "Amina", table);
    org.world.sync(&[bosco]);
    org.world.with_engine(amina, |engine, _| engine.store().trials.take_over_all());
    let packed = org.pack(amina, 2);
    let carried = org.carry(driver, &[packed]);
    assert_eq!(org.open(amina, &carried[0]).files_left, 0);
}

#[test]
fn a_message_that_is_still_being_prepared_counts_as_left_out() {
    let (mut org, [amina]) = Org::of(6194, 1);
    let photo = file_of(&mut org.world, 1000);
    org.world.command(amina, |tx| tx.keep_unqueued(&tx.look_up(TEAM)?, &photo, Preparation::Photo)).unwrap();
    assert_eq!(org.world.request(amina, ask::CourierPack { mebibytes: Some(2) }).unwrap().left, 1);
}
