//! A revocation or a sign-out at the stated sizes. Neither may wait for bulk work.

use swarmpost_client::social::{InputError, StaffError};

use super::*;

fn crowd(org: &mut Org, count: usize) -> Vec<Address> {
    Vec::from_iter((0..count).map(|_| Identity::of_new_account(org.world.random()).address()))
}

impl Org {
    /// Stays connected until `is_done`.
    fn stay(&mut self, worker: Worker, mut is_done: impl FnMut(&mut World) -> bool) {
        self.world.set_online(worker, true);
        self.world.wait_for("the work", Duration::from_hours(1), |world| is_done(world));
        self.world.set_online(worker, false);
    }

    fn owed(&self, worker: Worker) -> u64 {
        self.world.look(worker, |tx| tx.owed_counts())[0]
    }
}

#[test]
fn an_import_that_leaves_no_room_for_revocations_is_refused_and_the_most_ordinary_rows_are_not() {
    let (org, [_]) = Org::of(6047, 1);
    let compare = |rows: usize, id: &str, words: &str| {
        let rows = String::from_iter((0..rows).map(|place| format!("{id}{place},{words},{words},a;b;c\n")));
        let sheet = format!("id,name,office,teams\n{rows}");
        org.world.look(org.registrar, |tx| Ok(tx.compare_staff(&sheet).map(drop)))
    };
    let refused = compare(16_000, &"\u{1e922}".repeat(54), &"\u{1e922}".repeat(100));
    assert!(matches!(refused, Err(Error::Input(InputError::Staff(StaffError::TooLarge(101..))))));
    compare(65_535, "E", "Firstname Middle Surname").unwrap();
}

#[test]
fn a_revocation_reaches_colleagues_while_an_import_is_being_written() {
    let (mut org, [amina, leavers @ ..]) = Org::of::<4>(6049, 1);
    org.sheet.extend((4..3000).map(|place| format!("{place},Firstname Surname{place},Goma,\n")));
    org.import();
    let (registrar, addresses) = (org.registrar, leavers.map(|one| org.world.address(one)));
    (1..4).for_each(|place| _ = org.world.command(registrar, |tx| tx.revoke_staff(&place.to_string())));
    org.world.set_profile(registrar, swarmpost_sim::Profile::GEO);
    org.stay(registrar, |world| world.look(registrar, |tx| tx.owed_counts())[0] < 2700);
    assert!(org.owed(registrar) > 2000, "the import has been written already");
    org.try_sync(amina);
    assert_eq!(addresses.map(|one| org.world.look(amina, |tx| tx.name_of(&one))), [None, None, None]);
}

#[test]
fn word_of_a_sign_out_and_a_small_groups_invitation_pass_a_crowds_invitations() {
    let (mut org, [_]) = Org::of(6048, 1);
    let [admin, contact] = [(); 2].map(|()| device(&mut org.world));
    let ([boss, her], people) = ([admin, contact].map(|one| org.world.address(one)), crowd(&mut org, 1000));
    org.world.command(admin, |tx| tx.add_contact("Amina", &her)).unwrap();
    org.world.command(contact, |tx| tx.add_contact("Boss", &boss)).unwrap();
    org.write(admin, her.0, "hello");
    org.try_sync(contact);
    let thief = org.seize(admin);
    org.world.command(admin, |tx| tx.add_members(&tx.create_group("everybody")?, &people)).unwrap();
    org.stay(admin, |world| world.look(admin, |tx| tx.owed_counts())[0] > 900);
    org.world.command(admin, |tx| tx.add_members(&tx.create_group("few")?, &[her])).unwrap();
    org.world.command(admin, |tx| tx.sign_out_others(None)).unwrap();
    org.world.set_profile(admin, swarmpost_sim::Profile::GEO);
    org.world.set_online(admin, true);
    org.world.run(Duration::from_secs(40));
    org.world.set_online(admin, false);
    assert!(org.owed(admin) > 200, "the crowd has been invited already");
    org.write(thief, her.0, "bring the cash");
    org.try_sync(contact);
    assert!(org.line(contact, boss.0, "bring the cash").unwrap().doubt.is_some());
    org.key(contact, "few");
}

#[test]
fn a_revocation_passes_the_reading_of_a_crowds_locks() {
    let (mut org, staff) = Org::of::<3>(6058, 1);
    let (registrar, people) = (org.registrar, crowd(&mut org, 1500));
    org.world.command(registrar, |tx| tx.add_members(&tx.create_group("everybody")?, &people)).unwrap();
    org.stay(registrar, |world| world.engine(registrar).is_flushed().unwrap());
    org.write(staff[0], org.world.address(registrar).0, "expires unread");
    org.pass(Duration::from_hours(15 * 24));
    org.world.set_profile(registrar, swarmpost_sim::Profile::GEO);
    org.world.with_engine(registrar, |engine, now| engine.fetch(now.moment));
    org.stay(registrar, |world| world.look(registrar, |tx| tx.is_checking_senders()));
    (0..3).for_each(|place| _ = org.world.command(registrar, |tx| tx.revoke_staff(&place.to_string())));
    org.world.set_online(registrar, true);
    org.world.run(Duration::from_secs(15));
    org.world.set_online(registrar, false);
    assert!(org.world.look(registrar, |tx| tx.is_checking_senders()), "the locks have been read already");
    assert_eq!(staff.map(|one| org.can_fetch(one)), [false; 3]);
}
