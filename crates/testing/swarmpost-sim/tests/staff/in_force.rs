//! A change to the staff that is neither owed nor reported as failed holds, on any of the registrar's devices and by any clock.

use rand::RngExt;
use swarmpost_client::social::testing::leave_regardless;
use swarmpost_client::social::{ColleagueState, Doubt, Enrolment, Rebuff};

use super::*;

const HOUR_MS: i64 = 3_600_000;

impl Org {
    fn set_clock(&mut self, device: Worker, hours_ahead: i64) {
        let now = clock(&self.world).0.saturating_add_signed(hours_ahead * HOUR_MS);
        self.world.set_device_clock(device, WallTime(now));
    }

    /// As the command line imports.
    fn check_and_import(&mut self) {
        self.order(|tx| tx.check_staff());
        self.import();
        self.settle(&[]);
    }

    /// Nothing may be left waiting.
    fn failures(&self) -> Vec<String> {
        let owed = self.world.look(self.registrar, |tx| tx.owed(None));
        assert!(owed.iter().all(|one| one.held), "{owed:?}");
        owed.into_iter().map(|one| one.text).collect()
    }

    fn enrolment_by(&mut self, invite: &Invite, registrars: &[Worker]) -> (Worker, Enrolment) {
        let worker = device(&mut self.world);
        self.world.command(worker, |tx| tx.enrol(invite)).unwrap();
        self.try_sync(worker);
        registrars.iter().chain([&worker]).for_each(|&one| self.try_sync(one));
        (worker, self.world.look(worker, |tx| tx.enrolment()))
    }
}

#[test]
fn another_device_withdraws_an_unused_invite() {
    for is_linked in [true, false] {
        let (mut org, [_]) = Org::of(300, 1);
        let (desk, sheet) = (org.registrar, org.sheet.clone());
        org.sheet += "1,Bosco,Goma,water\n";
        org.check_and_import();
        let invite = org.invite(1);
        org.registrar = if is_linked { devices::link(&mut org, desk).unwrap() } else { org.restore(desk) };
        org.sheet = sheet;
        org.check_and_import();
        assert_eq!(org.failures(), [""; 0]);
        let (_, enrolment) = org.enrolment_by(&invite, &[desk]);
        assert!(matches!(enrolment, Enrolment::Rebuffed { why: Rebuff::Withdrawn, .. }), "{enrolment:?}");
    }
}

#[test]
fn revoking_an_invite_that_another_device_has_seen_used_locks_the_mailbox() {
    let (mut org, [amina]) = Org::of(301, 1);
    org.sheet += "1,Bosco,Goma,water\n";
    org.check_and_import();
    let (laptop, invite) = (org.seize(org.registrar), org.invite(1));
    org.set_clock(laptop, 0);
    let (bosco, _) = org.enrolment_by(&invite, &[laptop]);
    org.order(|tx| tx.revoke_staff("1"));
    assert_eq!(org.failures(), [""; 0]);
    assert!(!org.can_fetch(bosco) && org.members(TEAM) == [org.world.address(amina)]);
}

#[test]
fn a_reinstatement_that_waited_on_a_fast_device_undoes_no_later_revocation() {
    let (mut org, [amina, _]) = Org::of(302, 1);
    org.order(|tx| tx.revoke_staff("0"));
    let laptop = org.seize(org.registrar);
    org.world.set_online(laptop, false);
    org.set_clock(laptop, 1);
    org.world.command(laptop, |tx| tx.reinstate_staff("0")).unwrap();
    org.order(|tx| tx.reinstate_staff("0"));
    org.order(|tx| tx.revoke_staff("0"));
    org.registrar = laptop;
    org.settle(&[]);
    assert!(!org.can_fetch(amina) && org.members(TEAM).len() == 1);
    assert!(org.failures()[0].starts_with("reinstating Amina (0) is not done"));
}

#[test]
fn a_change_to_a_team_in_other_hands_fails_until_the_registrar_is_its_admin_again() {
    for (has_left, revokes) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut org, [amina, bosco]) = Org::of(303, 1);
        let (team, registrar) = (org.key(amina, TEAM), org.world.address(org.registrar));
        // As 0.6.0 allowed.
        org.take_over(team, amina, has_left);
        org.sheet = org.sheet.replace("1,Bosco,Goma,water", if revokes { "" } else { "1,Bosco,Goma," });
        for _ in 0..2 {
            org.import();
            org.settle(&[]);
            let failure = org.failures().pop().unwrap();
            assert!(failure.starts_with("removing Bosco (1) from water is not done"), "{failure}");
        }
        org.try_sync(amina);
        if has_left {
            org.world.command(amina, |tx| tx.add_members(&team, &[registrar])).unwrap();
        }
        org.try_sync(amina);
        org.settle(&[]);
        assert_eq!(org.failures(), [""; 0]);
        assert!(!org.members(TEAM).contains(&org.world.address(bosco)));
    }
}

#[test]
fn somebody_who_becomes_an_admin_puts_out_those_who_were_revoked_before() {
    let (mut org, [amina, bosco]) = Org::of(304, 1);
    let (outsider, people) = (device(&mut org.world), [amina, bosco].map(|one| org.world.address(one)));
    let key = org.world.command(outsider, |tx| tx.create_group("partners")).unwrap();
    org.world.command(outsider, |tx| tx.add_members(&key, &people)).unwrap();
    org.try_sync(outsider);
    org.order(|tx| tx.revoke_staff("1"));
    org.try_sync(amina);
    org.world.command(amina, |tx| tx.join_group(&key)).unwrap();
    org.world.command(outsider, |tx| tx.add_admins(&key, &people[..1])).unwrap();
    [outsider, amina].into_iter().for_each(|one| org.try_sync(one));
    assert!(!org.world.look(amina, |tx| tx.members(&key, 9)).contains(&people[1]));
}

#[test]
fn nobody_leaves_all_staff_and_whoever_has_left_it_hears_of_revocations_and_is_put_back() {
    let (mut org, [amina, bosco]) = Org::of(305, 1);
    let (list, [to, from]) = (org.key(amina, "all-staff"), [amina, bosco].map(|one| org.world.address(one)));
    assert!(org.world.command(amina, |tx| tx.leave_group(&list)).is_err());
    assert!(org.world.command(org.registrar, |tx| tx.remove_members(&list, &[to])).is_err());
    assert!(org.world.command(org.registrar, |tx| tx.close_group(&list)).is_err());

    org.world.command(amina, |tx| leave_regardless(tx, &list)).unwrap();
    org.order(|tx| tx.revoke_staff("1"));
    org.try_sync(amina);
    org.world.run(Duration::from_secs(5));
    org.write(bosco, to.0, "come to the bridge");
    org.try_sync(amina);
    assert_eq!(org.world.look(amina, |tx| tx.membership(&list)), Some(Membership::Left));
    let line = org.line(amina, from.0, "come to the bridge").unwrap();
    assert_eq!((line.from_name, line.doubt), (None, Some(Doubt::Revoked)));

    org.settle(&[amina]);
    assert_eq!(org.world.look(amina, |tx| tx.membership(&list)), Some(Membership::Active));
}

/// `STAFF_SEEDS=0..500` runs more.
#[test]
fn random_orders_on_devices_with_wrong_clocks_hold_unless_they_are_said_to_have_failed() {
    let seeds = std::env::var("STAFF_SEEDS").unwrap_or("0..6".into());
    let (first, end) = seeds.split_once("..").expect("FIRST..END");
    for seed in first.parse::<u64>().unwrap()..end.parse().unwrap() {
        let (mut org, [reader, bosco, chantal]) = Org::of(400 + seed, 2);
        let desk = org.registrar;
        let registrars = [desk, devices::link(&mut org, desk).unwrap(), org.restore(desk)];
        for registrar in registrars {
            org.registrar = registrar;
            org.check_and_import();
        }
        // Each with whether they are revoked, and whether the file has them in the team.
        let (mut model, mut replaced) = ([(bosco, false, true), (chantal, false, true)], Vec::new());
        let mut told = format!("seed {seed}");
        for _ in 0..10 {
            let [which, hours, who, kind] = [3, 3, 2, 6].map(|end| org.world.random().random_range(0..end));
            told += &format!("; device {which} at {} h does {kind} to {who}", hours as i64 - 1);
            org.registrar = registrars[which];
            org.set_clock(org.registrar, hours as i64 - 1);
            let id = (who + 1).to_string();
            let has_failed = |org: &Org| {
                org.world.look(org.registrar, |tx| tx.staff_failures()).iter().any(|one| one.id == id)
            };
            match kind {
                0 | 1 => {
                    org.order(|tx| tx.revoke_staff(&id));
                    assert!(!has_failed(&org), "{told}");
                    model[who].1 = true;
                }
                2 | 3 => {
                    if kind == 3 {
                        org.order(|tx| tx.check_staff());
                    }
                    org.order(|tx| tx.reinstate_staff(&id));
                    let failures = org.world.look(org.registrar, |tx| tx.staff_failures());
                    match failures.iter().find(|one| one.id == id) {
                        Some(failure) if failure.text.contains("meanwhile") => assert_eq!(kind, 2, "{told}"),
                        Some(_) => {
                            org.check_and_import();
                            model[who].1 = false;
                        }
                        None => model[who].1 = false,
                    }
                }
                4 => {
                    org.check_and_import();
                    org.order(|tx| tx.replace_staff(&id));
                    assert!(!has_failed(&org), "{told}");
                    replaced.push(model[who].0);
                    let (successor, _) = org.enrolment_by(&org.invite(who + 1), &[org.registrar]);
                    (model[who].0, model[who].1) = (successor, false);
                }
                _ => {
                    let row = |is_in| format!("{},Goma,{}\n", NAMES[who + 1], if is_in { TEAM } else { "" });
                    org.sheet = org.sheet.replace(&row(model[who].2), &row(!model[who].2));
                    model[who].2 ^= true;
                    org.check_and_import();
                    assert_eq!(org.failures(), [""; 0], "{told}");
                }
            }
            org.try_sync(reader);
            let members = org.world.look(reader, |tx| tx.members(&tx.look_up(TEAM)?, 9));
            let former = replaced.iter().map(|&device| (device, true, false));
            for (device, is_revoked, is_in_team) in model.into_iter().chain(former) {
                let address = org.world.address(device);
                let state = org.world.look(reader, |tx| tx.colleague(&address)).unwrap().state;
                assert_eq!(
                    (state == ColleagueState::Revoked, !org.can_fetch(device), members.contains(&address)),
                    (is_revoked, is_revoked, is_in_team && !is_revoked),
                    "{told}"
                );
            }
        }
    }
}
