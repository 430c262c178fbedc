//! Corrections, replies and receipts, beside second devices, thieves and losses.

use swarmpost_client::Event;
use swarmpost_client::social::Receipt::{self, *};
use swarmpost_client::social::testing::{backup_of, take_backup};

use super::devices::link;
use super::*;

impl Org {
    pub(super) fn lines(&self, worker: Worker, conversation: PublicKey) -> Vec<Line> {
        let all = |tx: &Tx| tx.history(&conversation, None, 99)?.into_iter().map(|it| tx.line(it)).collect();
        self.world.look(worker, all)
    }

    /// The texts that stand under their author's name.
    pub(super) fn standing(&self, worker: Worker, conversation: PublicKey) -> Vec<String> {
        let lines = self.lines(worker, conversation).into_iter();
        lines.filter(|it| it.doubt.is_none() && !it.text.is_empty()).map(|it| it.text).collect()
    }

    fn receipts(&self, worker: Worker, conversation: PublicKey) -> Vec<Option<Receipt>> {
        self.lines(worker, conversation)
            .into_iter()
            .filter(|it| it.to.is_some())
            .map(|it| it.receipt)
            .collect()
    }

    fn act<T>(&mut self, worker: Worker, act: impl FnOnce(&Tx) -> Result<T, Error>) -> T {
        let done = self.world.command(worker, act).unwrap();
        self.try_sync(worker);
        done
    }

    /// What each of two people calls their conversation, or their team.
    pub(super) fn keys(&self, [one, other]: [Worker; 2], is_post: bool) -> [PublicKey; 2] {
        if is_post { [self.key(one, TEAM); 2] } else { [other, one].map(|it| self.world.address(it).0) }
    }

    pub(super) fn lose_all_since(&mut self, swarms: impl FnOnce(&mut World)) {
        swarms(&mut self.world);
        self.world.run(Duration::from_mins(1));
        self.world.start_new_history();
        self.vouch();
    }
}

#[test]
fn either_device_corrects_what_the_other_wrote() {
    for is_post in [false, true] {
        let (mut org, [laptop, zoe]) = Org::of(4420, 1);
        let (phone, [hers, his]) = (link(&mut org, laptop).unwrap(), org.keys([laptop, zoe], is_post));
        let row = org.write(laptop, hers, "north");
        [laptop, phone].into_iter().for_each(|it| org.try_sync(it));
        let copy = org.lines(phone, hers)[0].row;
        org.act(phone, |tx| tx.correct(copy, "south"));
        [phone, laptop, zoe].into_iter().for_each(|it| org.try_sync(it));
        assert_eq!([org.standing(laptop, hers), org.standing(zoe, his)], [["south"]; 2]);
        org.act(laptop, |tx| tx.withdraw(row));
        [laptop, phone, zoe].into_iter().for_each(|it| org.try_sync(it));
        assert!(org.standing(phone, hers).is_empty() && org.standing(zoe, his).is_empty());
    }
}

#[test]
fn what_a_thief_has_changed_stands_again_and_what_its_author_changed_before_does_not() {
    for (is_post, is_revoked) in [(false, false), (false, true), (true, false)] {
        let (mut org, [amina, zoe]) = Org::of(4421, 1);
        let [hers, his] = org.keys([amina, zoe], is_post);
        let row = org.write(amina, hers, "north");
        org.act(amina, |tx| tx.correct(row, "south"));
        let thief = org.seize(amina);
        org.world.set_online(thief, false);
        org.world.command(thief, |tx| tx.withdraw(row)).unwrap();
        org.world.run(Duration::from_mins(2));
        if is_revoked {
            org.order(|tx| tx.revoke_staff("0"))
        } else {
            assert!(org.sign_out(amina, false))
        }
        org.world.run(Duration::from_mins(2));
        org.try_sync(thief);
        org.settle(&[zoe]);
        assert_eq!(org.standing(zoe, his), ["south"], "{is_post} {is_revoked}");
        assert!(is_post || org.lines(zoe, his).last().unwrap().doubt.is_some());
        assert!(org.lines(zoe, his).iter().all(|line| line.doubt.is_none() || line.revises.is_none()));
    }
}

#[test]
fn a_loss_brings_no_words_back_without_their_correction() {
    for (is_post, is_deleted) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut org, [amina, zoe]) = Org::of(4422, 1);
        let ([hers, his], swarms) = (org.keys([amina, zoe], is_post), org.world.back_up_swarms());
        let row = org.write(amina, hers, "north");
        let correction = org.act(amina, |tx| tx.correct(row, "south"));
        if is_deleted {
            org.act(amina, |tx| tx.delete(correction));
        }
        org.lose_all_since(|world| world.restore_swarms(&swarms));
        [amina, amina, zoe].into_iter().for_each(|it| org.try_sync(it));
        assert_eq!(org.standing(zoe, his), (!is_deleted).then_some("south").as_slice(), "{is_post}");
    }
}

#[test]
fn a_reply_finds_its_message_on_every_device_after_a_loss_and_never_names_a_thief() {
    for is_post in [false, true] {
        let (mut org, [laptop, zoe]) = Org::of(4423, 1);
        let (phone, [hers, his]) = (link(&mut org, laptop).unwrap(), org.keys([laptop, zoe], is_post));
        let swarms = org.world.back_up_swarms();
        let reply = |org: &mut Org| {
            org.try_sync(zoe);
            let row = org.lines(zoe, his).pop().unwrap().row;
            org.act(zoe, |tx| {
                tx.post(&his, Message { about: Some(tx.reply_to(&his, row)?), ..Message::text("yes") }, None)
            });
        };
        org.write(laptop, hers, "fuel?");
        reply(&mut org);
        org.lose_all_since(|world| world.restore_swarms(&swarms));
        [zoe, zoe, laptop, laptop, phone, laptop, phone].into_iter().for_each(|it| org.try_sync(it));
        let quote = |org: &Org, device, key| {
            org.lines(device, key).into_iter().rev().find_map(|it| it.reply_to).unwrap()
        };
        assert_eq!([laptop, phone].map(|device| quote(&org, device, hers).text), ["fuel?"; 2]);
        assert_eq!(quote(&org, zoe, his).from_name.as_deref(), Some("Amina"));
        if !is_post {
            org.world.command(phone, |tx| tx.post(&hers, Message::text("forged"), None)).unwrap();
            assert!(org.sign_out(laptop, false));
            org.world.run(Duration::from_mins(2));
            org.try_sync(phone);
            reply(&mut org);
            let quote = quote(&org, zoe, his);
            assert_eq!((&*quote.text, quote.from_name), ("forged", None));
        }
    }
}

#[test]
fn mail_causes_no_request_and_got_it_reaches_every_device_after_a_loss() {
    let (mut org, [laptop, zoe]) = Org::of(4424, 1);
    let (phone, [hers, his]) = (link(&mut org, laptop).unwrap(), org.keys([laptop, zoe], false));
    org.world.set_receive(zoe, Receive::Push);
    org.world.set_online(zoe, true);
    org.write(laptop, hers, "report");
    org.write(laptop, hers, "leave");
    org.world.command(zoe, |tx| tx.mark_read(&his, tx.history(&his, None, 1)?[0].row)).unwrap();
    org.world.run(Duration::from_hours(1));
    let is_to_him = |event: &Event| matches!(event, Event::Path { mailbox, .. } if mailbox.0 == his);
    assert!(!org.world.events(zoe).iter().any(is_to_him));

    let (row, swarms) = (org.lines(zoe, his)[1].row, org.world.back_up_swarms());
    org.act(zoe, |tx| tx.acknowledge(row));
    assert!(org.world.events(zoe).iter().any(is_to_him));
    org.lose_all_since(|world| world.restore_swarms(&swarms));
    [zoe, zoe, phone, laptop, laptop, phone].into_iter().for_each(|it| org.try_sync(it));
    assert_eq!([laptop, phone].map(|it| org.receipts(it, hers)), [[Some(Delivered), Some(Acknowledged)]; 2]);
}

#[test]
fn a_thief_confirms_nothing() {
    for is_revoked in [false, true] {
        let (mut org, [amina, zoe]) = Org::of(4425, 1);
        let [hers, his] = org.keys([amina, zoe], false);
        org.write(amina, hers, "before");
        org.try_sync(zoe);
        org.write(zoe, his, "thanks");
        let order = org.write(amina, hers, "leave");
        let thief = org.seize(zoe);
        org.try_sync(thief);
        let row = org.line(thief, his, "leave").unwrap().row;
        org.world.command(thief, |tx| tx.acknowledge(row)).unwrap();
        org.world.run(Duration::from_mins(2));
        if is_revoked {
            org.order(|tx| tx.revoke_staff("1"))
        } else {
            assert!(org.sign_out(zoe, false))
        }
        org.world.run(Duration::from_mins(2));
        org.try_sync(thief);
        org.settle(&[amina]);
        assert_eq!(org.world.look(amina, |tx| tx.letters_about(order)).len(), 1);
        assert_eq!(org.receipts(amina, hers), [Some(Delivered), None]);
    }
}

#[test]
fn mail_that_has_expired_unread_is_named_by_the_networks_retention_and_goes_again() {
    let policy =
        swarmpost_map::Policy { retention: Duration::from_hours(1), ..World::layout_for_groups().policy };
    let (mut org, [amina, zoe]) = Org::with_policy(4426, 1, policy);
    let [hers, his] = org.keys([amina, zoe], false);
    let row = org.write(amina, hers, "leave");
    for (minutes, receipt) in [(55, None), (30, Some(Expired))] {
        org.world.run(Duration::from_mins(minutes));
        assert_eq!(org.world.command(amina, |tx| tx.line(tx.entry(row)?)).unwrap().receipt, receipt);
    }
    org.try_sync(zoe);
    assert!(org.lines(zoe, his).is_empty());
    org.act(amina, |tx| tx.resend_lost(row));
    org.try_sync(zoe);
    org.write(zoe, his, "leaving");
    org.try_sync(amina);
    assert_eq!(org.receipts(amina, hers), [Some(Delivered)]);
}

#[test]
fn a_correction_and_a_reply_follow_their_post_to_another_group() {
    let (mut org, [amina]) = Org::of(4480, 1);
    let team = org.key(amina, TEAM);
    let write = |tx: &Tx| {
        let (row, other) = (tx.post(&team, Message::text("north"), None)?, tx.create_group("other")?);
        let about = Some(tx.reply_to(&team, tx.correct(row, "south")?)?);
        tx.post(&team, Message { about, ..Message::text("at dawn") }, None)?;
        tx.move_posts(&team, &other).map(|_| other)
    };
    let other = org.act(amina, write);
    assert_eq!(org.standing(amina, other), ["south", "at dawn"]);
    assert_eq!(org.lines(amina, other)[2].reply_to.as_ref().unwrap().text, "south");
}

#[test]
fn a_loss_brings_no_words_back_that_another_device_has_withdrawn() {
    let (mut org, [laptop, zoe]) = Org::of(4485, 1);
    let (phone, [hers, his]) = (link(&mut org, laptop).unwrap(), org.keys([laptop, zoe], false));
    let swarms = org.world.back_up_swarms();
    let row = org.write(laptop, hers, "north");
    [laptop, phone].into_iter().for_each(|it| org.try_sync(it));
    let copy = org.lines(phone, hers)[0].row;
    org.act(phone, |tx| tx.withdraw(copy));
    [phone, laptop].into_iter().for_each(|it| org.try_sync(it));
    assert!(org.world.look(laptop, |tx| tx.line(tx.entry(row)?)).withdrawn);
    org.lose_all_since(|world| world.restore_swarms(&swarms));
    org.write(laptop, hers, "last");
    [laptop, zoe].into_iter().for_each(|it| org.try_sync(it));
    assert_eq!(org.standing(zoe, his), ["last"]);
}

#[test]
fn a_lost_file_goes_again_with_the_text_that_another_device_gave_it_and_nothing_else_has_failed() {
    for is_post in [false, true] {
        let (mut org, [laptop, zoe]) = Org::of(5020, 1);
        let (phone, [hers, his]) = (link(&mut org, laptop).unwrap(), org.keys([laptop, zoe], is_post));
        let swarms = org.world.back_up_swarms();
        let data = Vec::from_iter((0..20_000).map(|_| rand::RngExt::random::<u8>(org.world.random())));
        let file =
            Message { file_name: Some("map.bin".into()), data: data.into(), ..Message::text("the mop") };
        for message in [Message::text("north"), Message::text("at none"), file.clone()] {
            org.act(laptop, |tx| tx.post(&hers, message, None));
        }
        [laptop, phone].into_iter().for_each(|it| org.try_sync(it));
        let copies = org.lines(phone, hers);
        org.act(phone, |tx| tx.withdraw(copies[0].row));
        org.act(phone, |tx| tx.correct(copies[1].row, "at noon"));
        org.act(phone, |tx| tx.correct(copies[2].row, "the map"));
        [phone, laptop].into_iter().for_each(|it| org.try_sync(it));
        org.lose_all_since(|world| world.restore_swarms(&swarms));

        [laptop, laptop, zoe].into_iter().for_each(|it| org.try_sync(it));
        assert_eq!(org.standing(zoe, his), ["at noon", "the map"], "{is_post}");
        let row = org.lines(zoe, his).into_iter().find(|it| it.file.is_some()).unwrap().row;
        assert_eq!(org.world.look(zoe, |tx| tx.content(row)).data, file.data);

        [phone, phone, laptop, zoe].into_iter().for_each(|it| org.try_sync(it));
        assert_eq!(org.standing(zoe, his), ["at noon", "the map"], "{is_post}");
        for device in [laptop, phone] {
            let lines = org.lines(device, hers);
            assert!(lines.len() == 6 && lines.iter().all(|it| it.resend.is_none()), "{lines:#?}");
        }
    }
}

#[test]
fn a_lost_text_arrives_as_another_device_corrected_it_though_that_device_never_returns() {
    for (is_post, was_read) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut org, [laptop, zoe]) = Org::of(5090, 1);
        let (phone, [hers, his]) = (link(&mut org, laptop).unwrap(), org.keys([laptop, zoe], is_post));
        let swarms = org.world.back_up_swarms();
        org.write(laptop, hers, "north");
        [laptop, phone].into_iter().for_each(|it| org.try_sync(it));
        let copy = org.lines(phone, hers)[0].row;
        org.act(phone, |tx| tx.correct(copy, "south"));
        [phone, laptop].into_iter().chain(was_read.then_some(zoe)).for_each(|it| org.try_sync(it));
        org.lose_all_since(|world| world.restore_swarms(&swarms));

        [laptop, laptop, zoe].into_iter().for_each(|it| org.try_sync(it));
        assert_eq!(org.standing(zoe, his), ["south"], "{is_post} {was_read}");
        let lines = org.lines(laptop, hers);
        assert!(lines.len() == 2 && lines.iter().all(|it| it.resend.is_none()), "{lines:#?}");
    }
}

#[test]
fn a_lost_file_is_given_up_openly_if_its_correction_has_been_deleted() {
    let (mut org, [laptop, zoe]) = Org::of(5091, 1);
    let (phone, [hers, his]) = (link(&mut org, laptop).unwrap(), org.keys([laptop, zoe], false));
    let swarms = org.world.back_up_swarms();
    let file =
        Message { file_name: Some("map.bin".into()), data: vec![7; 99].into(), ..Message::text("the mop") };
    let row = org.act(laptop, |tx| tx.post(&hers, file, None));
    [laptop, phone].into_iter().for_each(|it| org.try_sync(it));
    let copy = org.lines(phone, hers)[0].row;
    org.act(phone, |tx| tx.correct(copy, "the map"));
    [phone, laptop].into_iter().for_each(|it| org.try_sync(it));
    let correction = org.lines(laptop, hers)[1].row;
    org.act(laptop, |tx| tx.delete(correction));
    org.lose_all_since(|world| world.restore_swarms(&swarms));

    [laptop, laptop, zoe].into_iter().for_each(|it| org.try_sync(it));
    assert!(org.lines(zoe, his).is_empty());
    let line = org.lines(laptop, hers).remove(0);
    assert!(line.resend.is_some() && !line.may_resend, "{line:#?}");
    assert!(org.world.command(laptop, |tx| tx.resend_lost(row)).is_err());
}

/// What a device shows that is restored from a backup, and what its reader does, once it has tried to correct a message
/// that was withdrawn after that backup.
fn correct_from_an_older_backup(has_phone: bool) -> [Vec<String>; 2] {
    let (mut org, [laptop, zoe]) = Org::of(5092, 1);
    let (phone, [hers, his]) =
        (has_phone.then(|| link(&mut org, laptop).unwrap()), org.keys([laptop, zoe], false));
    let row = org.write(laptop, hers, "north");
    let backup = org.world.command(laptop, backup_of).unwrap();
    org.act(laptop, |tx| tx.withdraw(row));
    [laptop, zoe].into_iter().chain(phone).for_each(|it| org.try_sync(it));

    let restored = org.world.restore_from_phrase(laptop);
    org.world.command(restored, |tx| take_backup(tx, &backup)).unwrap();
    [restored, restored].into_iter().for_each(|it| org.try_sync(it));
    let row = org.lines(restored, hers)[0].row;
    org.world.command(restored, |tx| tx.correct(row, "south")).ok();
    [restored, zoe, restored].into_iter().for_each(|it| org.try_sync(it));
    [org.standing(restored, hers), org.standing(zoe, his)]
}

#[test]
fn a_restored_device_learns_of_a_later_withdrawal_from_its_copy() {
    assert!(correct_from_an_older_backup(true).iter().all(Vec::is_empty));
}

#[test]
fn an_only_device_that_is_restored_agrees_with_its_reader_on_a_later_withdrawal() {
    let [hers, his] = correct_from_an_older_backup(false);
    assert!(hers.is_empty() && his.is_empty());
}
