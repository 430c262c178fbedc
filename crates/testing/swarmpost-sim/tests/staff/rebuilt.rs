//! A fire takes the book with its mirrors, and a device of the registrar's that is behind writes it back.

use swarmpost_base::ShardId;
use swarmpost_client::social::ColleagueState;

use super::*;

impl Org {
    /// The network has one swarm. `spare` is the registrar from now on.
    fn burn_and_turn_to(&mut self, spare: Worker) {
        self.world.run(Duration::from_secs(5));
        self.world.burn_swarm(ShardId(0));
        self.world.run(Duration::from_secs(60));
        self.registrar = spare;
    }

    fn spare(&mut self) -> Worker {
        let spare = self.restore(self.registrar);
        self.try_sync(spare);
        spare
    }

    fn add_row(&mut self, place: usize) {
        self.sheet += &format!("{place},{},Goma,{TEAM}\n", NAMES[place]);
        self.import();
        self.settle(&[]);
    }

    fn take_turns(&mut self, workers: &[Worker]) {
        for _ in 0..3 {
            workers.iter().for_each(|one| self.try_sync(*one));
            self.try_sync(self.registrar);
        }
    }

    fn enrolled(&mut self, place: usize) -> Worker {
        let worker = self.join(place);
        self.take_turns(&[worker]);
        worker
    }

    fn state_of(&self, place: usize) -> ColleagueState {
        self.world.look(self.registrar, |tx| tx.colleagues(NAMES[place], 1))[0].state
    }

    fn hears_all_staff(&mut self, worker: Worker) -> bool {
        let list = self.key(self.registrar, "all-staff");
        assert_eq!(self.post(self.registrar, list, "for staff only"), State::Saved);
        self.try_sync(worker);
        self.reads(worker, list, "for staff only")
    }
}

#[test]
fn a_registrar_that_is_restored_from_its_backup_can_revoke_its_staff() {
    let (mut org, [seized, _]) = Org::of(6026, 1);
    let backup = org.world.look(org.registrar, |tx| tx.devices().opened_backup());
    let restored = org.world.restore_from_phrase(org.registrar);
    org.world.set_receive(restored, Receive::Manual);
    org.world.set_online(restored, false);
    org.burn_and_turn_to(restored);
    org.world.command(restored, |tx| tx.devices().take_opened(&backup)).unwrap();
    org.try_sync(restored);
    org.import();
    org.vouch();
    assert_eq!(org.state_of(0), ColleagueState::Enrolled);
    org.order(|tx| tx.revoke_staff("0"));
    assert!(!org.can_fetch(seized) && !org.hears_all_staff(seized));
}

#[test]
fn a_spare_that_has_missed_an_enrolment_calls_no_revocation_in_force_until_that_device_is_shut_out() {
    let (mut org, [colleague]) = Org::of(6028, 1);
    org.add_row(1);
    let spare = org.spare();
    let seized = org.enrolled(1);
    // Its request has expired, so no resend brings that back.
    org.pass(Duration::from_hours(20 * 24));
    org.take_turns(&[seized, colleague]);
    org.burn_and_turn_to(spare);
    org.vouch();
    org.order(|tx| tx.revoke_staff("1"));
    assert_eq!(org.world.look(spare, |tx| tx.staff_failures()).len(), 1);
    org.take_turns(&[seized, colleague]);
    assert!(!org.can_fetch(seized));
    assert_eq!(org.world.look(spare, |tx| tx.staff_failures()), []);
}

#[test]
fn a_spare_enrols_nobody_again_who_was_revoked_or_replaced() {
    for (seed, is_replaced) in [(6027, false), (6029, true)] {
        let (mut org, [colleague]) = Org::of(seed, 1);
        org.add_row(1);
        let spare = org.spare();
        let revoked = org.enrolled(1);
        org.order(|tx| if is_replaced { tx.replace_staff("1") } else { tx.revoke_staff("1") });
        org.burn_and_turn_to(spare);
        org.try_sync(revoked);
        org.vouch();
        org.take_turns(&[revoked, colleague]);
        assert_ne!(org.state_of(1), ColleagueState::Enrolled);
        assert!(!org.hears_all_staff(revoked));
    }
}

#[test]
fn a_spare_honours_no_invite_that_was_revoked_or_replaced_and_every_other() {
    let (mut org, [colleague]) = Org::of(6030, 1);
    (1..5).for_each(|place| org.add_row(place));
    let (spare, invites) = (org.spare(), [1, 2, 3, 4].map(|place| org.invite(place)));
    org.order(|tx| tx.revoke_staff("1"));
    org.order(|tx| tx.replace_staff("2"));
    org.order(|tx| tx.revoke_staff("3"));
    org.order(|tx| tx.reinstate_staff("3"));
    org.burn_and_turn_to(spare);
    org.vouch();
    let users = invites.map(|invite| {
        let user = device(&mut org.world);
        org.world.command(user, |tx| tx.enrol(&invite)).unwrap();
        user
    });
    org.take_turns(&[&users[..], &[colleague]].concat());
    assert_eq!(users.map(|user| org.hears_all_staff(user)), [false, false, true, true]);
}

#[test]
fn no_private_post_reaches_somebody_revoked_whom_the_spare_never_saw() {
    for (seed, is_outsider) in [(6031, false), (6032, true)] {
        let (mut org, [colleague]) = Org::of(seed, 1);
        let admin = if is_outsider { device(&mut org.world) } else { colleague };
        let spare = org.spare();
        org.add_row(1);
        let revoked = org.enrolled(1);
        org.try_sync(admin);
        let key = claims::found(&mut org, admin, "drivers", revoked);
        assert!(org.post(admin, key, "hello") == State::Saved && org.reads(revoked, key, "hello"));
        org.order(|tx| tx.revoke_staff("1"));
        org.burn_and_turn_to(spare);
        org.vouch();
        [admin; 2].into_iter().for_each(|one| org.try_sync(one));
        org.world.command(admin, |tx| tx.vouch_for_group(&key)).unwrap();
        org.try_sync(admin);
        assert_eq!(org.post(admin, key, "secret"), State::Saved);
        assert!(!org.reads(revoked, key, "secret"), "the revoked member reads: {is_outsider}");
    }
}

#[test]
fn a_new_registrar_with_two_devices_suspects_no_loss() {
    let (mut org, [_]) = Org::of(6033, 1);
    org.registrar = device(&mut org.world);
    org.try_sync(org.registrar);
    org.spare();
    org.try_sync(org.registrar);
    org.world.command(org.registrar, |tx| tx.check_staff()).unwrap();
    org.try_sync(org.registrar);
    assert!(org.world.look(org.registrar, |tx| tx.has_other_devices()));
    org.import();
    org.order(|tx| tx.revoke_staff("0"));
    assert_eq!(org.world.look(org.registrar, |tx| tx.staff_failures()), []);
}
