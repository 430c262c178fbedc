//! Posts from camp to groups that change meanwhile.

use super::*;

/// Amina may post to all the staff, and has a private group with Bosco. Chantal drives.
fn camp(seed: u64) -> (Org, [Worker; 4]) {
    let (mut org, [amina, bosco, driver, dede]) = Org::of(seed, 1);
    let (list, [her, him]) = (org.key(amina, ALL_STAFF), [amina, bosco].map(|one| org.world.address(one)));
    org.order(|tx| tx.add_posters(&list, &[her]));
    org.world
        .command(amina, |tx| tx.add_admins(&add(tx, &tx.create_group("medics")?, him)?, &[him]))
        .unwrap();
    org.settle(&[amina, bosco]);
    org.settle(&[amina, bosco]);
    (org, [amina, bosco, driver, dede])
}

fn add(tx: &Tx, group: &PublicKey, person: Address) -> Result<PublicKey, Error> {
    tx.add_members(group, &[person]).map(|_| *group)
}

#[test]
fn an_announcement_takes_one_trip_while_people_enrol() {
    let (mut org, [amina, bosco, driver, _]) = camp(6084);
    org.jot(amina, ALL_STAFF, Message::text("shelter"));
    org.sheet += "4,Esther,Goma,water\n";
    org.import();
    let esther = org.join(4);
    org.try_sync(esther);
    org.settle(&[]);
    assert_eq!(org.round_trip(amina, driver).saved, 1);
    org.try_sync(bosco);
    assert_eq!(org.heard(bosco, ALL_STAFF), ["shelter"]);
}

#[test]
fn a_private_post_that_waits_keeps_no_announcement_out_of_a_later_file() {
    let (mut org, [amina, _, driver, _]) = camp(6085);
    let private = org.jot(amina, "medics", Message::text("insulin"));
    // The engine tries the link first.
    org.world.run(Duration::from_secs(4));
    let order = org.jot(amina, ALL_STAFF, Message::text("shelter"));
    org.pack(amina, 2);
    org.round_trip(amina, driver);
    assert_eq!(org.state(amina, order), State::Saved);
    org.pack(amina, 2);
    org.round_trip(amina, driver);
    assert_eq!(org.state(amina, private), State::Saved);
}

#[test]
fn a_carried_post_passes_by_a_revoked_newcomer() {
    let (mut org, [amina, bosco, driver, dede]) = camp(6086);
    let (key, newcomer) = (org.key(bosco, "medics"), org.world.address(dede));
    org.world.command(bosco, |tx| add(tx, &key, newcomer)).unwrap();
    [bosco, dede].into_iter().for_each(|one| org.try_sync(one));
    org.order(|tx| tx.revoke_staff("3"));
    org.jot(amina, "medics", Message::text("secret"));
    for _ in 0..3 {
        org.round_trip(amina, driver);
        assert!(!org.reads(dede, key, "secret"), "the revoked member reads");
    }
    [amina, bosco].into_iter().for_each(|one| org.try_sync(one));
    assert_eq!(org.heard(bosco, "medics"), ["secret"]);
}

#[test]
fn a_post_that_meets_a_removal_is_counted() {
    let (mut org, [amina, _, driver, _]) = camp(6087);
    org.jot(amina, ALL_STAFF, Message::text("shelter"));
    org.order(|tx| tx.revoke_staff("3"));
    let trips = [(); 2].map(|()| org.round_trip(amina, driver)).map(|it| (it.groups_changed, it.saved));
    assert_eq!(trips, [(1, 0), (0, 1)]);
}
