//! Posting is not administering, and a registrar's groups stay the registrar's.

use swarmpost_client::social::testing::{close_unchecked, demote_unchecked, post_keys, promote_unchecked};
use swarmpost_client::social::{ColleagueState, GroupEventKind};

use super::*;

impl Org {
    /// Has the registrar carry out what `order` queues, and go before it can undo that.
    fn slip_in(
        &mut self,
        key: PublicKey,
        order: impl FnOnce(&Tx) -> Result<(), Error>,
        is_done: impl Fn(&[Address]) -> bool,
    ) {
        let registrar = self.registrar;
        self.world.command(registrar, order).unwrap();
        self.world.set_online(registrar, true);
        self.world
            .wait_for("the change", PATIENCE, |world| is_done(&world.look(registrar, |tx| tx.admins(&key))));
        self.world.set_online(registrar, false);
    }

    /// Leaves a registrar's group with `deputy` as its only admin, as 0.6.0 could.
    pub fn take_over(&mut self, key: PublicKey, deputy: Worker, has_left: bool) {
        let [own, address] = [self.registrar, deputy].map(|one| self.world.address(one));
        let hand_over = |tx: &Tx| {
            promote_unchecked(tx, &key, address)?;
            if has_left { close_unchecked(tx, &key) } else { demote_unchecked(tx, &key, own) }
        };
        self.world.command(self.registrar, hand_over).unwrap();
        self.settle(&[]);
    }

    fn admins(&self, worker: Worker, key: PublicKey) -> Vec<Address> {
        self.world.look(worker, |tx| tx.admins(&key))
    }

    fn row(&self, id: &str) -> swarmpost_client::social::Colleague {
        self.world
            .look(self.registrar, |tx| tx.colleagues("", 9))
            .into_iter()
            .find(|row| row.id == id)
            .unwrap()
    }
}

#[test]
fn a_poster_announces_and_changes_nothing_until_that_is_ended() {
    let (mut org, [amina, bosco]) = Org::of(430, 1);
    let (key, her) = (org.key(amina, "all-staff"), org.world.address(amina));
    let post = |org: &mut Org, by| org.world.command(by, |tx| tx.post(&key, Message::text("late"), None));
    assert!(post(&mut org, amina).is_err());
    org.order(|tx| tx.add_posters(&key, &[her]));
    org.try_sync(amina);
    assert_eq!(org.post(amina, key, "evacuate"), State::Saved);
    assert!(
        org.world.look(amina, |tx| tx.may_call_roll(&key))
            && !org.world.look(bosco, |tx| tx.may_call_roll(&key))
    );
    assert!(org.world.command(amina, |tx| tx.rename_group(&key, "mine")).is_err());
    assert!(post(&mut org, bosco).is_err());

    org.order(|tx| tx.remove_posters(&key, &[her]));
    // The posting key follows from the group's, so an altered program gains nothing by keeping it.
    let [hers, new] = [amina, org.registrar].map(|one| org.world.look(one, |tx| post_keys(tx, &key)).pop());
    assert_ne!(hers, new);
    // Her device has not heard, so it is the swarm that refuses.
    let row = post(&mut org, amina).unwrap();
    org.flush(amina);
    assert!(matches!(org.state(amina, row), State::Refused(_)));
    assert!(org.reads(bosco, key, "evacuate") && !org.reads(bosco, key, "late"));
}

#[test]
fn a_poster_keeps_that_place_through_new_keys_and_a_sign_out_which_the_thief_does_not() {
    let (mut org, [amina, bosco, _]) = Org::of(431, 1);
    let (key, her) = (org.key(amina, "all-staff"), org.world.address(amina));
    org.order(|tx| tx.add_posters(&key, &[her]));
    org.order(|tx| tx.revoke_staff("2"));
    org.try_sync(amina);
    let thief = org.shut_out(amina, false);
    org.settle(&[amina]);
    assert_eq!(org.post(amina, key, "real"), State::Saved);
    assert_ne!(org.post(thief, key, "forged"), State::Saved);
    assert!(org.reads(bosco, key, "real") && !org.reads(bosco, key, "forged"));
}

#[test]
fn the_end_of_a_posters_place_that_every_swarm_has_lost_is_made_again() {
    let (mut org, [amina, zoe, third], key) = cases::friends(432);
    let [her, his] = [amina, third].map(|one| org.world.address(one));
    org.world.command(zoe, |tx| tx.add_admins(&key, &[his]).and(tx.add_posters(&key, &[her]))).unwrap();
    [zoe, third].into_iter().for_each(|one| org.try_sync(one));
    let backups = org.world.back_up_swarms();
    org.world.command(zoe, |tx| tx.remove_posters(&key, &[her])).unwrap();
    org.try_sync(zoe);
    org.world.restore_swarms(&backups);
    org.world.run(Duration::from_secs(60));
    org.world.command(third, |tx| tx.rename_group(&key, "pals")).unwrap();
    org.try_sync(third);
    assert_eq!(org.world.look(third, |tx| tx.posters(&key)), [her]);
    [zoe, third].into_iter().for_each(|one| org.try_sync(one));
    assert_eq!(org.world.look(third, |tx| tx.posters(&key)), []);
}

#[test]
fn a_registrar_cannot_give_its_groups_away() {
    let (mut org, [amina]) = Org::of(433, 1);
    let (registrar, her) = (org.registrar, org.world.address(amina));
    for key in [TEAM, "all-staff"].map(|name| org.key(registrar, name)) {
        org.order(|tx| tx.add_admins(&key, &[her]));
        assert_eq!(org.world.look(registrar, |tx| tx.posters(&key)), [her]);
        assert_eq!(org.admins(registrar, key), [org.world.address(registrar)]);
        assert!(org.world.command(registrar, |tx| tx.close_group(&key)).is_err());
        assert!(org.world.command(registrar, |tx| tx.leave_group(&key)).is_err());
    }
}

#[test]
fn an_admin_from_an_earlier_release_cannot_demote_the_registrar_and_becomes_a_poster() {
    for (name, has_taken_it) in [(TEAM, false), ("all-staff", false), (TEAM, true), ("all-staff", true)] {
        let (mut org, [amina, bosco]) = Org::of(434, 1);
        let (registrar, key) = (org.registrar, org.key(amina, name));
        let [own, her] = [registrar, amina].map(|one| org.world.address(one));
        match has_taken_it {
            true => org.take_over(key, amina, false),
            false => org.slip_in(key, |tx| promote_unchecked(tx, &key, her), |admins| admins.contains(&her)),
        }
        org.try_sync(amina);
        assert!(org.world.command(amina, |tx| tx.remove_admins(&key, &[own])).is_err());
        // As 0.6.0 may have left it in her outbox.
        org.world.command(amina, |tx| demote_unchecked(tx, &key, own)).ok();
        org.try_sync(amina);
        org.settle(&[amina, bosco]);
        assert_eq!(org.admins(bosco, key), [own], "{name} {has_taken_it}");
        assert_eq!(org.world.look(bosco, |tx| tx.posters(&key)), [her]);
        assert_eq!(org.post(amina, key, "still here"), State::Saved);
        org.order(|tx| tx.revoke_staff("0"));
        assert_eq!(org.post(registrar, key, "evacuate"), State::Saved);
        assert!(org.reads(bosco, key, "evacuate") && !org.reads(amina, key, "evacuate"));
    }
}

#[test]
fn a_team_that_an_earlier_release_closed_is_made_again() {
    let (mut org, [amina]) = Org::of(435, 1);
    let (registrar, key) = (org.registrar, org.key(amina, TEAM));
    org.order(|tx| close_unchecked(tx, &key));
    org.try_sync(amina);
    assert_eq!(org.world.look(amina, |tx| tx.membership(&key)), Some(Membership::Closed));
    org.import();
    org.settle(&[amina]);
    assert_eq!(org.post(registrar, key, "open again"), State::Saved);
    assert!(org.reads(amina, key, "open again"));
}

#[test]
fn every_member_can_list_a_team_with_those_who_have_not_enrolled_or_have_left() {
    let (mut org, [amina, bosco, _]) = Org::of(436, 1);
    org.sheet += &format!("3,Dede,Goma,{TEAM}\n4,Esther,Goma,health\n");
    org.import();
    org.order(|tx| tx.revoke_staff("2"));
    let key = org.key(amina, TEAM);
    org.world.command(bosco, |tx| tx.leave_group(&key)).unwrap();
    org.try_sync(bosco);
    org.settle(&[amina]);
    let restored = org.restore(org.registrar);
    for device in [org.registrar, restored, amina] {
        let list = org.world.look(device, |tx| tx.team_list(&key)).unwrap();
        let mut names = Vec::from_iter(list.into_iter().map(|one| one.name));
        names.sort();
        assert_eq!(names, ["Amina", "Bosco", "Dede"]);
    }
}

#[test]
fn the_list_shows_who_has_left_a_team_and_an_import_puts_them_back() {
    for has_heard in [true, false] {
        let (mut org, [amina]) = Org::of(437, 1);
        let key = org.key(amina, TEAM);
        org.world.command(amina, |tx| tx.leave_group(&key)).unwrap();
        org.try_sync(amina);
        if has_heard {
            org.settle(&[]);
            assert_eq!(org.row("0").missing_from, [TEAM]);
        }
        org.import();
        org.flush(org.registrar);
        assert_eq!(org.members(TEAM), [org.world.address(amina)], "{has_heard}");
        org.settle(&[amina]);
        assert_eq!(org.post(org.registrar, key, "welcome back"), State::Saved);
        assert!(org.reads(amina, key, "welcome back") && org.row("0").missing_from.is_empty());
    }
}

#[test]
fn an_order_is_not_listed_as_done_until_it_is_in_force() {
    use ColleagueState::*;
    let (mut org, [amina]) = Org::of(438, 2);
    let (registrar, her) = (org.registrar, org.world.address(amina));
    type Order = fn(&Tx) -> Result<swarmpost_client::social::Colleague, Error>;
    let orders: [(Order, _, _); 3] = [
        (|tx| tx.revoke_staff("0"), Revoking, Revoked),
        (|tx| tx.reinstate_staff("0"), Reinstating, Enrolled),
        (|tx| tx.replace_staff("0"), Replacing, Invited),
    ];
    for (order, queued, done) in orders {
        assert_eq!(org.world.command(registrar, order).unwrap().state, queued);
        org.world.set_online(registrar, true);
        for _ in 0..6000 {
            if org.row("0").state != queued {
                break;
            }
            org.world.run(Duration::from_millis(5));
        }
        org.world.set_online(registrar, false);
        assert_eq!((org.row("0").state, org.row("0").queued), (done, false));
        let is_in = done == Enrolled;
        assert_eq!([TEAM, "all-staff"].map(|name| org.members(name).contains(&her)), [is_in; 2]);
        assert_eq!(org.can_fetch(amina), is_in);
    }
}

#[test]
fn an_admin_who_overrules_a_sign_out_is_not_told_of_a_removal() {
    let (mut org, [_, zoe, _], key) = cases::friends(439);
    let thief = org.seize(zoe);
    assert!(org.sign_out(thief, false));
    org.try_sync(zoe);
    let removals = |org: &Org| {
        let log = org.world.look(zoe, |tx| tx.group_events(&key, 99)).into_iter();
        Vec::from_iter(log.filter(|it| it.event == GroupEventKind::YouWereRemoved).map(|it| it.text))
    };
    assert!(matches!(&removals(&org)[..], [text] if text.contains("signed out")), "{:?}", removals(&org));
    assert!(org.sign_out(zoe, true));
    assert_eq!(org.post(zoe, key, "back"), State::Saved);
    assert_eq!(removals(&org), [""; 0]);
}

#[test]
fn every_member_has_a_groups_timer_though_its_admin_is_removed_before_they_fetch() {
    let (mut org, [amina, zoe, third], key) = cases::friends(440);
    let [hers, his] = [zoe, third].map(|one| org.world.address(one));
    org.world.command(zoe, |tx| tx.add_admins(&key, &[his]).and(tx.set_timer(&key, 3600))).unwrap();
    [zoe, third].into_iter().for_each(|one| org.try_sync(one));
    // She sets another with no link, and is no admin by the time that she connects.
    org.world.command(zoe, |tx| tx.set_timer(&key, 60)).unwrap();
    assert!(org.world.look(zoe, |tx| tx.is_timer_unconfirmed(&key)));
    org.world.command(third, |tx| tx.remove_admins(&key, &[hers])).unwrap();
    [third, zoe, amina].into_iter().for_each(|one| org.try_sync(one));
    assert_eq!([amina, zoe, third].map(|one| org.world.look(one, |tx| tx.timer(&key))), [Some(3600); 3]);
}

#[test]
fn a_post_that_is_moved_before_the_list_has_come_keeps_its_timer() {
    let (mut org, [amina, zoe, _], old) = cases::friends(441);
    let new = claims::found(&mut org, zoe, "pals", amina);
    org.world.command(zoe, |tx| tx.set_timer(&old, 60)).unwrap();
    org.try_sync(zoe);
    let phone = org.seize(zoe);
    org.world.set_online(phone, false);
    org.world.command(zoe, |tx| tx.set_timer(&new, 3600)).unwrap();
    org.try_sync(zoe);
    org.world.set_device_clock(phone, clock(&org.world) + Duration::from_secs(5));
    org.world.command(phone, |tx| tx.groups().note_restored()).unwrap();
    org.world.command(phone, |tx| tx.post(&old, Message::text("timed"), None)).unwrap();
    let place = if org.world.command(phone, |tx| tx.move_posts(&old, &new)).is_ok() { new } else { old };
    org.try_sync(phone);
    assert!(org.reads(amina, place, "timed"));
    assert_eq!(org.line(amina, place, "timed").unwrap().disappears_after, Some(60));
}
