//! People from outside the organisation, who cannot open its book, post to nobody whom it has revoked.

use super::*;

/// The admin's group has Amina and an outsider, who is returned.
fn mixed(org: &mut Org, admin: Worker, amina: Worker) -> (Worker, PublicKey) {
    let (outsider, key) = (device(&mut org.world), claims::found(org, admin, "friends", amina));
    let address = org.world.address(outsider);
    org.world.command(admin, |tx| tx.add_members(&key, &[address])).unwrap();
    for member in [admin, amina, outsider] {
        org.try_sync(member);
        org.world.command(member, |tx| tx.join_group(&key)).unwrap();
    }
    (outsider, key)
}

#[test]
fn no_post_of_an_outsider_reaches_the_revoked() {
    let (mut org, [amina]) = Org::of(329, 1);
    let outsider = device(&mut org.world);
    let key = claims::found(&mut org, outsider, "friends", amina);
    org.try_sync(amina);
    org.world.command(amina, |tx| tx.join_group(&key)).unwrap();
    let revoked = org.shut_out(amina, true);
    assert_eq!(org.post(outsider, key, "secret"), State::Saved);
    assert!(!org.reads(revoked, key, "secret"), "the revoked member reads");
}

#[test]
fn an_outsider_who_is_no_admin_waits_for_one() {
    for is_admin_outside in [false, true] {
        let (mut org, [amina, zoe]) = Org::of(350, 1);
        let admin = if is_admin_outside { device(&mut org.world) } else { zoe };
        let (outsider, key) = mixed(&mut org, admin, amina);
        assert_eq!(org.post(outsider, key, "hello"), State::Saved);
        let revoked = org.shut_out(amina, true);
        org.post(outsider, key, "secret");
        assert!(!org.reads(revoked, key, "secret"), "the revoked member reads: {is_admin_outside}");
        [admin, outsider].into_iter().for_each(|one| org.try_sync(one));
        assert!(org.reads(admin, key, "secret") && !org.reads(revoked, key, "secret"));
    }
}

#[test]
fn a_reinstatement_ends_that_wait() {
    let (mut org, [amina, zoe]) = Org::of(351, 1);
    let (outsider, key) = mixed(&mut org, zoe, amina);
    org.shut_out(amina, true);
    assert!(matches!(org.post(outsider, key, "hello"), State::Refused(_)));
    org.order(|tx| tx.reinstate_staff("0"));
    org.try_sync(outsider);
    assert!(org.reads(amina, key, "hello"));
}

#[test]
fn so_it_is_for_a_member_who_enrols_after_joining() {
    let (mut org, [_]) = Org::of(352, 1);
    let [admin, bosco] = [(); 2].map(|()| device(&mut org.world));
    let (outsider, key) = mixed(&mut org, admin, bosco);
    org.sheet += "1,Bosco,Goma,\n";
    org.import();
    let invite = org.invite(1);
    org.world.command(bosco, |tx| tx.enrol(&invite)).unwrap();
    org.try_sync(bosco);
    org.settle(&[]);
    org.try_sync(admin);
    let revoked = org.seize(bosco);
    org.order(|tx| tx.replace_staff("1"));
    org.post(outsider, key, "secret");
    assert!(!org.reads(revoked, key, "secret"), "the revoked member reads");
}

#[test]
fn no_post_of_an_outsider_reaches_the_revoked_in_a_large_group() {
    let (mut org, [amina, zoe]) = Org::of(353, 1);
    let (outsider, key) = mixed(&mut org, zoe, amina);
    let crowd = Vec::from_iter((0..200).map(|seed| Identity::from_seed([seed; 32]).address()));
    org.world.command(zoe, |tx| tx.add_members(&key, &crowd)).unwrap();
    [zoe, amina, outsider].into_iter().for_each(|one| org.try_sync(one));
    let revoked = org.shut_out(amina, true);
    org.post(outsider, key, "secret");
    assert!(!org.reads(revoked, key, "secret"), "the revoked member reads");
}
