//! Whatever a file leaves out, it asks for what will free it, or says that only a link can.

use swarmpost_base::SigningKey;

use super::*;

/// Amina administers "medics", which has Bosco in it. There is no organisation, so a post takes one trip.
pub(super) fn friends(seed: u64) -> (Org, [Worker; 3]) {
    let mut world = World::for_groups(shifted(seed));
    let [amina, bosco, driver] = [(); 3].map(|()| device(&mut world));
    let mut org = Org { world, registrar: driver, sheet: String::new() };
    let [hers, his] = [amina, bosco].map(|worker| org.world.address(worker));
    org.world.command(amina, |tx| tx.add_contact("Bosco", &his)).unwrap();
    org.world.command(bosco, |tx| tx.add_contact("Amina", &hers)).unwrap();
    org.world.command(amina, |tx| tx.add_members(&tx.create_group("medics")?, &[his])).unwrap();
    org.settle(&[amina, bosco]);
    org.settle(&[amina, bosco]);
    (org, [amina, bosco, driver])
}

fn call_for_help(org: &mut Org, worker: Worker) {
    let help = Answer { needs_help: true, ..Answer::default() };
    org.world.command(worker, |tx| tx.safety_calls().answer(1, &help)).unwrap();
}

#[test]
fn a_sign_out_that_lost_its_link_holds_back_no_mail_and_no_call_for_help() {
    let (mut org, [amina, bosco, driver]) = Org::of(6086, 1);
    org.call_roll();
    org.try_sync(amina);
    org.world.command(amina, |tx| tx.sign_out_others(None)).unwrap();
    assert!(org.world.look(amina, |tx| tx.is_signing_out()));
    call_for_help(&mut org, amina);
    org.jot(amina, "Bosco", Message::text("two hurt"));
    let opened = org.round_trip(amina, driver);
    assert_eq!((opened.answers_saved, opened.saved), (1, 1));
    let first = org.board_on(org.registrar).people.remove(0);
    assert_eq!((first.name.as_deref(), first.state), (Some("Amina"), Safety::NeedsHelp));
    org.try_sync(bosco);
    let line = org.line(bosco, org.world.address(amina).0, "two hurt").unwrap();
    assert_eq!(line.doubt, None);
}

#[test]
fn a_call_for_help_that_has_not_left_counts_as_unsaved() {
    let (mut org, [amina, driver]) = Org::of(6186, 1);
    org.call_roll();
    org.round_trip(amina, driver);
    let packed = org.pack(amina, 2);
    let carried = org.carry(driver, &[packed]);
    call_for_help(&mut org, amina);
    assert!(org.open(amina, &carried[0]).delay.unconfirmed_since.is_some());
    assert_eq!(org.round_trip(amina, driver).delay.unconfirmed_since, None);
}

#[test]
fn posts_do_not_wait_for_a_timer_that_needs_a_link_and_bring_it_themselves() {
    let (mut org, [amina, bosco, driver]) = friends(6087);
    // Any change has the record read first. The second finds the first's upload in the way.
    for (seconds, text) in [(7200, "shelter"), (3600, "leave")] {
        org.world.command(amina, |tx| tx.set_timer(&tx.look_up("medics")?, seconds)).unwrap();
        org.jot(amina, "medics", Message::text(text));
        assert_eq!([(); 2].map(|()| org.round_trip(amina, driver).saved), [0, 1]);
    }
    org.try_sync(bosco);
    assert_eq!(org.heard(bosco, "medics"), ["shelter", "leave"]);
    org.world.command(bosco, |tx| tx.mark_read(&tx.look_up("medics")?, Row(i64::MAX))).unwrap();
    org.world.set_device_clock(bosco, clock(&org.world) + WEEK);
    org.try_sync(bosco);
    assert_eq!(org.heard(bosco, "medics"), [""; 0]);
}

#[test]
fn a_group_whose_record_was_lost_is_read_again_once_its_admin_has_put_that_back() {
    let (mut org, [amina, bosco, driver]) = friends(6083);
    let shard = org.world.network().map.shard_of(&org.world.address(amina).mailbox());
    org.world.burn_swarm(shard);
    org.world.run(PATIENCE);
    (0..3).for_each(|_| _ = org.round_trip(bosco, driver));
    org.try_sync(amina);
    org.world.command(amina, |tx| tx.vouch_for_group(&tx.look_up("medics")?)).unwrap();
    org.try_sync(amina);
    let order = org.jot(amina, "medics", Message::text("leave at once"));
    org.try_sync(amina);
    assert_eq!(org.state(amina, order), State::Saved);
    let saved_by = Some(org.world.wall());
    org.world.run(PATIENCE);
    assert!(org.round_trip(bosco, driver).delay.complete_to < saved_by);
    org.round_trip(bosco, driver);
    assert_eq!(org.heard(bosco, "medics"), ["leave at once"]);
    org.jot(bosco, "medics", Message::text("we are leaving"));
    assert_eq!(org.round_trip(bosco, driver).saved, 1);
}

#[test]
fn a_post_behind_a_removal_stays_and_is_said_to_need_a_link() {
    let (mut org, [amina, bosco, driver]) = friends(6187);
    let (key, his) = (org.key(amina, "medics"), org.world.address(bosco));
    org.world.command(amina, |tx| tx.remove_members(&key, &[his])).unwrap();
    org.jot(amina, "medics", Message::text("secret"));
    let packed = org.world.request(amina, ask::CourierPack { mebibytes: Some(2) }).unwrap();
    assert_eq!((packed.messages, packed.left, packed.needs_link), (0, 0, 1));
    assert_eq!(org.round_trip(amina, driver).delay.needs_link, 1);
    assert!(org.line(amina, key, "secret").unwrap().reason.unwrap().ends_with("wait for a link"));
}

#[test]
fn a_change_that_outgrows_a_quiet_groups_share_gets_a_larger_one() {
    let (mut org, [amina, bosco, driver]) = friends(6283);
    let his = org.world.address(bosco);
    for name in (0..8).map(|number| format!("team{number}")) {
        org.world.command(amina, |tx| tx.add_members(&tx.create_group(&name)?, &[his])).unwrap();
        org.jot(amina, &name, Message::text("hello"));
    }
    org.settle(&[amina, bosco]);
    org.settle(&[amina, bosco]);
    let seeds = (0..300).map(|_| org.world.random().random());
    let people = Vec::from_iter(seeds.map(|seed| Address(SigningKey::from_seed(seed).public())));
    org.world.command(amina, |tx| tx.add_members(&tx.look_up("medics")?, &people)).unwrap();
    org.jot(amina, "medics", Message::text("leave at once"));
    org.try_sync(amina);
    (0..3).for_each(|_| _ = org.round_trip(bosco, driver));
    assert_eq!(org.heard(bosco, "medics"), ["leave at once"]);
}

#[test]
fn twenty_new_groups_are_read_on_one_trip() {
    let (mut org, [amina, bosco, driver]) = friends(6095);
    let (his, names) =
        (org.world.address(bosco), Vec::from_iter((0..20).map(|number| format!("team{number}"))));
    for name in &names {
        org.world.command(amina, |tx| tx.add_members(&tx.create_group(name)?, &[his])).unwrap();
        org.jot(amina, name, Message::text("hello"));
    }
    org.try_sync(amina);
    (0..2).for_each(|_| _ = org.round_trip(bosco, driver));
    names.iter().for_each(|name| assert_eq!(org.heard(bosco, name), ["hello"], "{name}"));
}
