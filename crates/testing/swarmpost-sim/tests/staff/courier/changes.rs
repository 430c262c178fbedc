//! What may change in town, or on the device, while a shutdown lasts.

use super::*;

#[test]
fn a_new_team_is_read_on_the_trip_after_its_invitation_and_the_date_waits_for_it() {
    let (mut org, [amina, driver]) = Org::of(4673, 1);
    org.sheet = org.sheet.replace("Amina,Goma,water", "Amina,Goma,water;clinic");
    org.import();
    org.settle(&[]);
    org.jot(org.registrar, "clinic", Message::text("welcome"));
    org.settle(&[]);
    let written_by = org.world.wall();
    assert!(org.round_trip(amina, driver).delay.complete_to < Some(written_by));
    assert!(org.round_trip(amina, driver).delay.complete_to > Some(written_by));
    assert_eq!(org.heard(amina, "clinic"), ["welcome"]);
    org.jot(amina, "clinic", Message::text("thank you"));
    assert_eq!(org.round_trip(amina, driver).saved, 1);
}

#[test]
fn a_swarm_with_no_quorum_leaves_routes_for_two_more_tries() {
    let (mut org, [amina, _, driver]) = Org::of(4963, 1);
    org.jot(amina, "Bosco", Message::text("we are cut off"));
    let (packed, mut carried) = ([org.pack(amina, 2)], Vec::new());
    let members = org.world.network().map.swarms.values().next().unwrap()[..3].to_vec();
    members.iter().for_each(|member| org.world.kill(*member));
    for is_mended in [false, false, true] {
        if is_mended {
            members.iter().for_each(|member| org.world.start(*member));
        }
        org.world.run(PATIENCE);
        let mut trip = Trip::begin(&mut org.world, driver, &packed, carried);
        assert!(trip.run(&mut org.world, CARRY_TIME_MAX));
        carried = trip.end(&mut org.world);
        let opened = org.open(amina, &carried[0]);
        assert_eq!(
            (opened.saved == 1, opened.unanswered == 0, opened.is_damaged),
            (is_mended, is_mended, false)
        );
    }
}

#[test]
fn a_post_that_meets_a_removal_goes_on_the_next_trip() {
    let (mut org, [amina, bosco, driver, _]) = Org::of(4674, 1);
    let post = org.jot(amina, TEAM, Message::text("the well is dry"));
    org.order(|tx| tx.revoke_staff("3"));
    org.round_trip(amina, driver);
    assert_eq!(org.state(amina, post), State::Unknown);
    assert_eq!(org.round_trip(amina, driver).saved, 1);
    org.try_sync(bosco);
    assert_eq!(org.heard(bosco, TEAM), ["the well is dry"]);
}

#[test]
fn a_worker_who_was_revoked_by_mistake_comes_back_by_courier() {
    let (mut org, [amina, driver]) = Org::of(4675, 1);
    org.order(|tx| tx.revoke_staff("0"));
    org.round_trip(amina, driver);
    assert_eq!(org.access(amina), Access::Revoked);
    org.order(|tx| tx.reinstate_staff("0"));
    org.jot(org.registrar, ALL_STAFF, Message::text("welcome back"));
    org.settle(&[]);
    (0..4).for_each(|_| _ = org.round_trip(amina, driver));
    assert_eq!(
        (org.access(amina), org.heard(amina, ALL_STAFF)),
        (Access::SignedIn, vec!["welcome back".into()])
    );
}

#[test]
fn mail_that_a_swarm_loses_goes_again_by_courier_and_is_read_once() {
    let mut world = World::for_groups(shifted(4676));
    let [amina, bosco, driver] = [(); 3].map(|()| device(&mut world));
    let mut org = Org { world, registrar: driver, sheet: String::new() };
    org.settle(&[amina, bosco]);
    let [from, to] = [amina, bosco].map(|worker| org.world.address(worker).to_string());
    org.jot(amina, &to, Message::text("kept"));
    org.round_trip(amina, driver);
    let backups = org.world.back_up_swarms();
    org.jot(amina, &to, Message::text("read, then lost"));
    org.round_trip(amina, driver);
    org.round_trip(bosco, driver);
    org.jot(amina, &to, Message::text("lost"));
    assert_eq!(org.round_trip(amina, driver).saved, 1);
    org.world.restore_swarms(&backups);
    org.world.run(PATIENCE);
    for worker in [amina, amina, bosco, bosco] {
        org.round_trip(worker, driver);
    }
    assert_eq!(org.heard(bosco, &from), ["kept", "read, then lost", "lost"]);
}

#[test]
fn an_old_answer_saves_no_other_message_and_a_wrong_clock_claims_no_mail() {
    let (mut org, [amina, _, driver]) = Org::of(4677, 1);
    org.world.set_device_clock(amina, clock(&org.world) + 52 * WEEK);
    org.try_sync(amina);
    let first = org.jot(amina, "Bosco", Message::text("first"));
    let packed = org.pack(amina, 2);
    org.world.command(amina, |tx| tx.delete(first)).unwrap();
    let second = org.jot(amina, "Bosco", Message::text("second"));
    let carried = org.carry(driver, &[packed]);
    let opened = org.open(amina, &carried[0]);
    assert_eq!((opened.saved, org.state(amina, second)), (0, State::Queued));
    assert!(opened.delay.complete_to <= Some(org.world.wall()));
}
