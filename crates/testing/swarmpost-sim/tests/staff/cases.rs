//! One rule each.

use swarmpost_client::social::{Doubt, Enrolment, Rebuff};
use swarmpost_sim::Profile;
use swarmpost_wire::mail::Cursor;

use super::*;

#[test]
fn a_follower_on_a_satellite_link_loses_a_revoked_persons_name_within_ten_seconds() {
    let (mut org, [amina, bosco]) = Org::of(1, 2);
    let leaver = org.world.address(amina);
    for worker in [org.registrar, bosco] {
        org.world.set_profile(worker, Profile::GEO);
    }
    org.world.set_receive(bosco, Receive::Push);
    org.world.sync(&[bosco]);
    let start = org.world.time();
    org.world.command(org.registrar, |tx| tx.revoke_staff("0")).unwrap();
    org.world.set_online(org.registrar, true);
    org.world
        .wait_for("the name to go", PATIENCE, |world| world.look(bosco, |tx| tx.name_of(&leaver)).is_none());
    let named = org.world.time() - start;
    org.world
        .wait_for("all of it", PATIENCE, |world| world.look(org.registrar, |tx| tx.owed(None)).is_empty());
    println!("the name went in {named:?}, and all was in force in {:?}", org.world.time() - start);
    assert!(org.world.time() - start < Duration::from_secs(10));
    assert!(!org.can_fetch(amina) && org.members(TEAM) == [org.world.address(bosco)]);
}

#[test]
fn a_leavers_later_names_stay_shut_and_colleagues_own_groups_put_them_out() {
    let (mut org, [amina, bosco]) = Org::of(2, 1);
    let leaver = org.world.address(amina);
    let own = org.world.command(bosco, |tx| tx.create_group("friends")).unwrap();
    org.world.command(bosco, |tx| tx.add_members(&own, &[leaver])).unwrap();
    org.settle(&[bosco]);
    org.settle(&[amina]);
    assert_eq!(org.world.look(amina, |tx| tx.resolve("friends")), own);
    org.order(|tx| tx.revoke_staff("0"));
    org.sheet += "2,Chantal,Goma,\n";
    org.import();
    let chantal = org.join(2);
    org.world.sync(&[chantal]);
    org.settle(&[bosco, chantal]);
    org.try_sync(amina);
    assert_eq!(org.key(bosco, "Chantal"), org.world.address(chantal).0);
    assert!(org.world.look(amina, |tx| tx.colleagues("Chantal", 9)).is_empty());
    assert_eq!(org.world.look(amina, |tx| tx.membership(&own)), Some(Membership::Removed));
}

#[test]
fn a_thief_can_drop_nothing_and_the_phrase_reads_what_came_before_a_revocation() {
    let (mut org, [amina, bosco]) = Org::of(3, 1);
    let [to, from] = [amina, bosco].map(|worker| org.world.address(worker).0);
    org.write(bosco, to, "before");
    assert!(!org.swarm_lets(amina, Op::Drop { through: 0, cursor: Cursor::default() }));
    org.order(|tx| tx.revoke_staff("0"));
    let late = org.write(bosco, to, "after");
    assert_eq!(org.state(bosco, late), State::Refused(Refusal::Revoked));
    org.try_sync(amina);
    let restored = org.restore(amina);
    assert!(org.line(amina, from, "before").is_none() && org.line(restored, from, "before").is_some());

    // What waited goes once the ruling is undone.
    org.order(|tx| tx.reinstate_staff("0"));
    org.settle(&[bosco]);
    org.settle(&[amina]);
    assert!(org.line(amina, from, "after").is_some());
    assert_eq!(org.world.look(amina, |tx| tx.membership(&tx.look_up(TEAM)?)), Some(Membership::Active));
}

#[test]
fn the_phrase_takes_back_a_group_whose_only_admins_thief_was_first() {
    let (mut org, [amina, bosco]) = Org::of(4, 1);
    let [owner, member] = [amina, bosco].map(|worker| org.world.address(worker));
    let own = org.world.command(amina, |tx| tx.create_group("friends")).unwrap();
    org.world.command(amina, |tx| tx.add_members(&own, &[member])).unwrap();
    org.settle(&[amina]);
    org.settle(&[bosco]);
    let thief = org.seize(amina);
    assert!(org.sign_out(thief, false) && !org.sign_out(amina, false));
    org.settle(&[bosco]);
    assert!(org.sign_out(amina, true));
    org.settle(&[amina, bosco]);
    org.write(bosco, own, "between us");
    org.write(amina, own, "I am back");
    org.settle(&[amina, bosco]);
    org.try_sync(thief);
    assert!(org.line(amina, own, "between us").is_some() && org.line(thief, own, "between us").is_none());
    assert_eq!(org.line(bosco, own, "I am back").unwrap().from_name.as_deref(), Some("Amina"));
    assert_eq!(org.world.look(bosco, |tx| tx.admins(&own)), [owner]);
}

#[test]
fn a_device_that_was_signed_out_neither_writes_under_the_name_nor_leaves_nor_changes_contacts() {
    let (mut org, [amina, bosco, chantal]) = Org::of(5, 1);
    let [owner, reader, other] = [amina, bosco, chantal].map(|worker| org.world.address(worker));
    org.world.command(amina, |tx| tx.add_contact("Boss", &reader)).unwrap();
    org.settle(&[amina]);
    let (thief, team) = (org.seize(amina), org.key(amina, TEAM));
    // All this is queued before the thief's device can hear that it is out.
    let mischief = |tx: &Tx| {
        tx.remove_contact(&reader).and_then(|()| tx.add_contact("Boss 2", &other))?;
        tx.post(&reader.0, Message::text("forged"), None).and_then(|_| tx.leave_group(&team))
    };
    org.world.command(thief, mischief).unwrap();
    assert!(org.sign_out(amina, false));
    org.settle(&[amina]);
    org.world.run(Duration::from_secs(5));
    org.try_sync(thief);
    org.write(amina, reader.0, "real");
    org.settle(&[bosco]);
    let [forged, real] = ["forged", "real"].map(|text| org.line(bosco, owner.0, text).unwrap());
    assert_eq!((forged.from_name, forged.doubt), (None, Some(Doubt::SignedOut)));
    assert_eq!((real.from_name.as_deref(), real.doubt), (Some("Amina"), None));
    assert!(org.members(TEAM).contains(&owner));
    let restored = org.restore(amina);
    assert_eq!((org.access(restored), org.key(restored, "Boss")), (Access::SignedIn, reader.0));
}

#[test]
fn an_old_backup_of_the_registrar_neither_lets_a_leaver_back_nor_takes_a_spent_invite() {
    let (mut org, [amina, bosco]) = Org::of(6, 1);
    org.sheet += "2,Chantal,Goma,\n3,Dede,Goma,\n";
    org.import();
    let (old, [used, withdrawn]) = (org.seize(org.registrar), [2, 3].map(|place| org.invite(place)));
    let chantal = org.join(2);
    org.world.sync(&[chantal]);
    org.order(|tx| tx.revoke_staff("0").and_then(|_| tx.revoke_staff("3")));
    org.world.with_engine(org.registrar, |engine, _| engine.drop_fetched());
    org.settle(&[]);
    org.registrar = old;
    org.world.set_device_clock(old, clock(&org.world));
    org.import();
    let late = [used, withdrawn].map(|invite| {
        let worker = device(&mut org.world);
        org.world.command(worker, |tx| tx.enrol(&invite)).map(|()| worker).unwrap()
    });
    org.world.sync(&late);
    org.settle(&[bosco, late[0], late[1]]);
    let rebuff = |worker| match org.world.look(worker, |tx| tx.enrolment()) {
        Enrolment::Rebuffed { why, .. } => why,
        other => panic!("{other:?}"),
    };
    assert_eq!(late.map(rebuff), [Rebuff::Used, Rebuff::Withdrawn]);
    assert_eq!(org.key(bosco, "Chantal"), org.world.address(chantal).0);
    assert!(!org.can_fetch(amina) && org.members(TEAM) == [org.world.address(bosco)]);
}

#[test]
fn a_request_that_expired_while_the_registrar_was_away_comes_again() {
    let (mut org, [amina]) = Org::of(7, 1);
    org.sheet += "1,Bosco,Goma,\n";
    org.import();
    let bosco = org.join(1);
    for _ in 0..2 {
        org.world.sync(&[bosco]);
        org.world.disconnect_workers();
        org.world.run(Duration::from_secs(5));
        org.world.leap(Duration::from_hours(20 * 24));
    }
    org.world.sync(&[bosco]);
    org.settle(&[amina, bosco]);
    assert_eq!(org.key(amina, "Bosco"), org.world.address(bosco).0);
}

#[test]
fn a_restore_of_every_node_from_before_enrolment_leaves_no_lock_lost() {
    let (mut org, [amina]) = Org::of(8, 1);
    let backups = org.world.back_up_swarms();
    org.sheet += "1,Bosco,Goma,\n";
    org.import();
    let bosco = org.join(1);
    org.world.sync(&[bosco]);
    org.settle(&[amina, bosco]);
    org.order(|tx| tx.revoke_staff("1"));
    org.world.restore_swarms(&backups);
    org.world.run(Duration::from_secs(60));
    assert!(org.can_fetch(bosco));
    org.settle(&[amina]);
    assert!(!org.can_fetch(bosco));
}

#[test]
fn an_old_backup_of_the_registrar_puts_nobody_in_a_team_that_they_have_left() {
    let (mut org, [amina, bosco, chantal]) = Org::of(9, 1);
    org.sheet += &format!("3,Dede,Goma,{TEAM}\n");
    org.import();
    let old = org.seize(org.registrar);
    org.sheet = org.sheet.replace(TEAM, "").replace("Bosco,Goma,", &format!("Bosco,Goma,{TEAM}"));
    org.import();
    org.order(|tx| tx.revoke_staff("2"));
    org.registrar = old;
    org.world.set_device_clock(old, clock(&org.world));
    // It has not synced for the first of these.
    org.order(|tx| tx.revoke_staff("2").and_then(|_| tx.reinstate_staff("2")));
    assert!(org.sign_out(amina, false));
    let dede = org.join(3);
    org.world.sync(&[dede]);
    org.settle(&[amina, bosco, chantal, dede]);
    assert_eq!(org.members("all-staff").len(), 4);
    assert!(org.members(TEAM) == [org.world.address(bosco)]);
}

#[test]
fn an_old_backup_of_the_registrar_takes_people_out_of_teams_that_it_never_knew() {
    let (mut org, [_, bosco, chantal]) = Org::of(10, 1);
    let (old, sheet) = (org.seize(org.registrar), org.sheet.clone());
    org.sheet = sheet.replace(TEAM, &format!("{TEAM};health"));
    org.import();
    org.settle(&[]);
    org.registrar = old;
    org.world.set_device_clock(old, clock(&org.world));
    org.order(|tx| tx.revoke_staff("0"));
    assert_eq!(org.members("health").len(), 2);
    org.sheet = sheet.replace("Bosco,Goma,", "Bosco,Goma,health;");
    org.import();
    org.settle(&[chantal]);
    assert!(org.members("health") == [org.world.address(bosco)]);
}

#[test]
fn posts_wait_while_every_admin_is_revoked() {
    let (mut org, [amina, bosco]) = Org::of(11, 1);
    let member = org.world.address(bosco);
    let own = org.world.command(amina, |tx| tx.create_group("convoy")).unwrap();
    org.world.command(amina, |tx| tx.add_members(&own, &[member])).unwrap();
    org.settle(&[amina]);
    org.order(|tx| tx.revoke_staff("0"));
    org.settle(&[bosco]);
    let post = org.write(bosco, own, "secret");
    org.try_sync(amina);
    assert!(org.state(bosco, post) != State::Saved && org.line(amina, own, "secret").is_none());
    assert!(org.world.look(bosco, |tx| tx.groups_in_trouble())[0].1.contains("revoked"));
    org.order(|tx| tx.reinstate_staff("0"));
    org.try_sync(bosco);
    org.try_sync(bosco);
    assert_eq!(org.state(bosco, post), State::Saved);
}

/// Zoe's group, with Amina and a third member.
pub fn friends(seed: u64) -> (Org, [Worker; 3], PublicKey) {
    let (mut org, all @ [amina, zoe, third]) = Org::of(seed, 1);
    let members = [amina, third].map(|worker| org.world.address(worker));
    let key = org.world.command(zoe, |tx| tx.create_group("friends")).unwrap();
    org.world.command(zoe, |tx| tx.add_members(&key, &members)).unwrap();
    org.settle(&[zoe]);
    org.settle(&all);
    (org, all, key)
}

#[test]
fn a_thief_who_is_signed_out_cannot_take_the_owner_out_of_a_group() {
    for (seed, tells_admins) in [(40, true), (41, true), (42, false), (43, false)] {
        let (mut org, [amina, zoe, third], key) = friends(seed);
        let (owner, thief) = (org.world.address(amina), org.seize(amina));
        org.world.set_online(thief, false);
        org.world.command(thief, |tx| tx.leave_group(&key)).unwrap();
        org.world.command(amina, |tx| tx.sign_out_others(None)).unwrap();
        org.world.set_online(amina, true);
        org.world.wait_for("the lock", PATIENCE, |world| !world.look(amina, |tx| tx.is_lock_open()));
        if tells_admins {
            org.settle(&[amina]);
        }
        org.world.set_online(amina, false);
        org.try_sync(thief);
        org.write(third, key, "meanwhile");
        let state = |org: &Org| {
            let all = org.world.look(amina, |tx| tx.conversations()).into_iter();
            all.filter(|one| one.name.as_deref() == Some("friends")).find_map(|one| one.group).unwrap().state
        };
        if tells_admins {
            org.try_sync(amina);
            assert_eq!(state(&org), Membership::Active, "{seed}");
        }
        org.world.sync(&[zoe]);
        assert!(org.world.look(zoe, |tx| tx.members(&key, 10)).contains(&owner), "{seed}");
        org.write(third, key, "later");
        org.settle(&[amina]);
        org.write(amina, key, "still here");
        org.settle(&[zoe, third, amina]);
        org.try_sync(thief);
        assert!(["meanwhile", "later"].iter().all(|text| org.line(amina, key, text).is_some()), "{seed}");
        assert!(org.line(third, key, "still here").is_some() && org.line(thief, key, "later").is_none());
        assert_eq!(state(&org), Membership::Active);
    }
}

#[test]
fn the_owners_own_leave_holds_on_either_side_of_a_sign_out_and_from_a_lost_device() {
    for (seed, is_before, is_lost) in [(44, true, false), (45, false, false), (46, true, true)] {
        let (mut org, [mut amina, zoe, _], key) = friends(seed);
        let leave = |org: &mut Org, device| {
            org.world.command(device, |tx| tx.leave_group(&key)).unwrap();
            org.try_sync(device);
        };
        if is_before {
            leave(&mut org, amina);
        }
        if is_lost {
            amina = org.restore(amina);
        }
        assert!(org.sign_out(amina, is_lost));
        if !is_before {
            leave(&mut org, amina);
        }
        org.settle(&[zoe]);
        if is_lost {
            // Nobody stands for that leave until the restored device is asked.
            org.settle(&[amina]);
            org.settle(&[zoe]);
        }
        assert!(
            !org.world.look(zoe, |tx| tx.members(&key, 10)).contains(&org.world.address(amina)),
            "{seed}"
        );
    }
}
