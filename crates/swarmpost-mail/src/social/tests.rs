use proptest::prelude::*;
use rand::{RngExt, SeedableRng};
use swarmpost_base::{PublicKey, Random, codec};
use swarmpost_envelope::{Destination, GroupKeys, Message};

use super::notices::Notice;
use super::{InputError, Membership, listing::safe_file_name};
use crate::Draft;
use crate::toy_swarm::{Device, Swarm, sync_all};

impl Device<'_> {
    fn membership(&self, group: &PublicKey) -> Option<Membership> {
        self.run(|tx| tx.group(group)).map(|group| group.membership)
    }
}

/// An admin and two members, all in step.
fn team(swarm: &Swarm) -> (PublicKey, [Device<'_>; 3]) {
    let [admin, bob, carol] = [1, 2, 3].map(|seed| swarm.device(seed));
    let group = admin.run(|tx| tx.create_group("team"));
    admin.run(|tx| tx.add_members(&group, &[bob.address, carol.address]));
    sync_all(&[&admin, &bob, &carol]);
    (group, [admin, bob, carol])
}

#[test]
fn a_stranger_is_a_request_until_added_and_silent_while_blocked() {
    let swarm = Swarm::default();
    let [alice, bob] = [1, 2].map(|seed| swarm.device(seed));
    let say = |text| {
        alice.post(&bob.address.0, text);
        sync_all(&[&alice, &bob]);
        bob.run(|tx| tx.conversations()).remove(0)
    };
    assert!(say("one").request);
    bob.run(|tx| tx.add_contact("Alice", &alice.address));
    let conversation = say("two");
    assert_eq!((conversation.request, conversation.unread), (false, 2));
    bob.run(|tx| tx.set_blocked(&alice.address, true));
    say("three");
    bob.run(|tx| tx.set_blocked(&alice.address, false));
    say("four");
    assert_eq!(bob.texts(&bob.run(|tx| tx.resolve(" aLICE "))), ["one", "two", "four"]);
}

#[test]
fn withdrawing_a_post_says_whether_it_may_have_left_and_a_notice_cannot_be_withdrawn() {
    let swarm = Swarm::default();
    let [alice, bob] = [1, 2].map(|seed| swarm.device(seed));
    let [leaving, queued] =
        ["a", "b"].map(|text| alice.run(|tx| tx.post(&bob.address.0, Message::text(text), None)));
    alice.run(|tx| {
        tx.outgoing().open_attempt(tx.outgoing().head_parcel(&bob.address.mailbox(), 1)?.as_slice())
    });
    assert_eq!([leaving, queued].map(|row| alice.run(|tx| tx.withdraw(row))), [true, false]);
    assert_eq!(alice.refusal(|tx| tx.withdraw(queued)), InputError::NotInOutbox(queued));
    let notice = alice.run(|tx| tx.create_group("team").and_then(|_| tx.outbox(1)))[0].row;
    assert_eq!(alice.refusal(|tx| tx.withdraw(notice)), InputError::NoticeStays);
}

#[test]
fn an_invitation_never_takes_over_a_name() {
    let swarm = Swarm::default();
    let [stranger, bob, boss] = [1, 2, 3].map(|seed| swarm.device(seed));
    bob.run(|tx| tx.add_contact("Boss", &boss.address));
    stranger.run(|tx| tx.add_members(&tx.create_group("boss")?, &[bob.address]));
    sync_all(&[&stranger, &bob]);
    assert_eq!(bob.run(|tx| tx.resolve("boss")), boss.address.0);
    assert_eq!(bob.refusal(|tx| tx.resolve_person("boss-2")), InputError::NotAPerson);
    assert_eq!(
        bob.refusal(|tx| tx.add_contact("BOSS", &stranger.address)),
        InputError::NameTaken("BOSS".into())
    );
}

#[test]
fn strangers_can_add_a_device_to_only_a_few_groups() {
    let swarm = Swarm::default();
    let [stranger, bob] = [1, 2].map(|seed| swarm.device(seed));
    for number in 0..12 {
        stranger.run(|tx| tx.add_members(&tx.create_group(&format!("spam {number}"))?, &[bob.address]));
    }
    sync_all(&[&stranger, &bob]);
    assert_eq!(bob.run(|tx| tx.conversations()).iter().filter(|one| one.request).count(), 8);
}

#[test]
fn an_admin_who_skips_epochs_makes_a_device_read_only_the_newest_few() {
    let swarm = Swarm::default();
    let [stranger, bob] = [1, 2].map(|seed| swarm.device(seed));
    let mut random = Random::seed_from_u64(1);
    let epochs: Vec<_> = (0..40).map(|number| GroupKeys::generate(2 * number, &mut random)).collect();
    for keys in epochs.clone() {
        let welcome = Notice::Welcome { nonce: [0; 16], name: "many".into(), keys, joining: true };
        stranger.run(|tx| tx.notify(Destination::Person(bob.address), &welcome));
    }
    sync_all(&[&stranger, &bob]);
    let reading: Vec<_> =
        bob.run(|tx| tx.incoming().mailboxes()).iter().map(|mailbox| mailbox.mailbox).collect();
    assert_eq!(reading.len(), 1 + super::epochs::OPEN_EPOCHS_MAX);
    assert!(reading.contains(&epochs[39].mailbox()));
}

#[test]
fn a_removed_member_reads_nothing_new_and_is_not_heard() {
    let swarm = Swarm::default();
    let (group, [admin, bob, carol]) = team(&swarm);
    let carols_keys = carol.run(|tx| tx.newest_epoch(&group));
    admin.post(&group, "before");
    bob.post(&group, "written offline");
    admin.run(|tx| tx.remove_members(&group, &[carol.address]));
    admin.post(&group, "after");
    admin.sync();
    // Carol's software ignores the removal.
    carol.run(|tx| {
        tx.queue(&Draft::new(Destination::Group(carols_keys.clone()), Message::text("still here")))
    });
    carol.send();
    sync_all(&[&bob, &admin, &carol]);

    assert_eq!(swarm.readable_with(&carols_keys), ["before", "still here"]);
    assert_eq!(admin.texts(&group), ["before", "after", "written offline"]);
    assert_eq!(bob.texts(&group), ["written offline", "before", "after"]);
    assert_eq!(carol.texts(&group), ["before"]);
    assert_eq!(carol.membership(&group), Some(Membership::Removed));
    assert_eq!(carol.refusal(|tx| tx.post(&group, Message::text("x"), None)), InputError::NotInGroup);
}

#[test]
fn a_post_saved_after_the_close_is_sent_again_and_shown_once() {
    let swarm = Swarm::default();
    let (group, [admin, bob, carol]) = team(&swarm);
    bob.post(&group, "in time");
    bob.send();
    admin.run(|tx| tx.remove_members(&group, &[carol.address]));
    admin.sync();
    bob.post(&group, "too late");
    bob.send();
    sync_all(&[&bob, &admin]);
    assert_eq!(admin.texts(&group), ["in time", "too late"]);
}

#[test]
fn a_member_who_missed_several_changes_reads_them_in_order() {
    let swarm = Swarm::default();
    let (group, [admin, bob, carol]) = team(&swarm);
    let mut expected = Vec::new();
    for round in 0..4 {
        admin.run(|tx| tx.remove_members(&group, &[carol.address]));
        expected.push(format!("round {round}"));
        admin.post(&group, &expected[round]);
        admin.run(|tx| tx.add_members(&group, &[carol.address]));
        admin.sync();
    }
    sync_all(&[&bob, &carol]);
    assert_eq!(bob.texts(&group), expected);
    assert_eq!(bob.run(|tx| tx.incoming().mailboxes()).len(), 2);
    assert_eq!(carol.membership(&group), Some(Membership::Active));
}

#[test]
fn a_member_whose_notices_expired_gets_them_again_and_a_removed_one_does_not() {
    let swarm = Swarm::default();
    let (group, [admin, bob, carol]) = team(&swarm);
    admin.run(|tx| tx.remove_members(&group, &[carol.address]));
    admin.sync();
    swarm.expire_everything();
    admin.post(&group, "weeks later");
    sync_all(&[&admin, &bob, &carol]);
    assert_eq!(bob.texts(&group), ["weeks later"]);
    assert_eq!((carol.texts(&group).len(), carol.membership(&group)), (0, Some(Membership::Removed)));
}

#[test]
fn leaving_changes_the_keys_and_the_admin_leaving_closes_the_group() {
    let swarm = Swarm::default();
    let (group, [admin, bob, carol]) = team(&swarm);
    carol.run(|tx| tx.leave_group(&group));
    sync_all(&[&carol, &admin, &bob]);
    bob.post(&group, "two of us");
    sync_all(&[&bob, &admin, &carol]);
    assert!(swarm.readable_with(&carol.run(|tx| tx.newest_epoch(&group))).is_empty());
    assert_eq!(admin.texts(&group), ["two of us"]);
    assert_eq!(bob.run(|tx| tx.members(&group, 10)).len(), 2);

    admin.run(|tx| tx.leave_group(&group));
    sync_all(&[&admin, &bob]);
    assert_eq!(bob.membership(&group), Some(Membership::Closed));
}

#[test]
fn only_the_admin_changes_a_group() {
    let swarm = Swarm::default();
    let (group, [admin, bob, carol]) = team(&swarm);
    assert_eq!(bob.refusal(|tx| tx.remove_members(&group, &[carol.address])), InputError::NotAdmin);
    bob.run(|tx| {
        tx.notify(
            Destination::Group(tx.newest_epoch(&group)?),
            &Notice::Close { removed: vec![carol.address] },
        )?;
        let (nonce, keys) =
            (tx.active_group(&group)?.nonce, tx.random(|random| GroupKeys::generate(1, random)));
        tx.notify(
            Destination::Person(carol.address),
            &Notice::Welcome { nonce, name: "team".into(), keys, joining: true },
        )
    });
    bob.sync();
    admin.post(&group, "unchanged");
    sync_all(&[&admin, &carol]);
    assert_eq!(carol.texts(&group), ["unchanged"]);
    assert_eq!(carol.run(|tx| tx.newest_epoch(&group)).epoch(), 0);
    assert_eq!(carol.refusal(|tx| tx.resolve("team")), InputError::UnknownName("team".into()));
}

#[test]
fn an_admin_keeps_a_list_that_is_too_long_to_be_posted() {
    let swarm = Swarm::default();
    let (group, [admin, _bob, carol]) = team(&swarm);
    let more: Vec<_> =
        (10..=220).map(|seed| swarmpost_envelope::Identity::from_seed([seed; 32]).address()).collect();
    for people in more.chunks(100) {
        admin.run(|tx| tx.add_members(&group, people));
    }
    admin.sync();
    admin.run(|tx| tx.remove_members(&group, &[carol.address]));
    admin.sync();
    assert_eq!(admin.run(|tx| tx.members(&group, 1000)).len(), 2 + more.len());
}

#[test]
fn a_restored_admin_finds_the_group_and_can_still_change_it() {
    let swarm = Swarm::default();
    let (group, [_lost, bob, carol]) = team(&swarm);
    let restored = swarm.device(1);
    restored.sync();
    restored.run(|tx| tx.remove_members(&tx.resolve("team")?, &[carol.address]));
    restored.post(&group, "back");
    sync_all(&[&restored, &bob, &carol]);
    assert_eq!((bob.texts(&group), carol.texts(&group)), (vec!["back".to_owned()], vec![]));
}

#[test]
fn whatever_the_order_of_links_those_who_stay_see_every_post_once() {
    for seed in 0..20 {
        let (swarm, mut random) = (Swarm::default(), Random::seed_from_u64(seed));
        let (group, devices) = team(&swarm);
        let [admin, bob, carol] = &devices;
        let mut written = Vec::new();
        for step in 0..60 {
            let device = [admin, bob][random.random_range(0..2)];
            match random.random_range(0..6) {
                0 => drop(admin.attempt(|tx| tx.remove_members(&group, &[carol.address]))),
                1 => admin.run(|tx| tx.add_members(&group, &[carol.address])),
                2 => drop(device.send()),
                3 => drop(device.fetch()),
                _ => {
                    written.push(format!("{step:02}"));
                    device.post(&group, &written[written.len() - 1]);
                }
            }
        }
        sync_all(&[admin, bob, carol]);
        for device in [admin, bob] {
            let mut seen = device.texts(&group);
            seen.sort();
            assert_eq!(seen, written, "seed {seed}");
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn a_file_name_stays_in_its_folder(name in r"([./\\ \x00\x1b:a-]|\.\./|\u{202e}|é){0,300}") {
        let safe = safe_file_name(&name);
        let parts: Vec<_> = std::path::Path::new(&safe).components().collect();
        prop_assert!(matches!(parts[..], [std::path::Component::Normal(_)]), "{safe:?}");
        prop_assert!(!safe.starts_with(['.', '-']) && !safe.contains(['\\', '\0', '\x1b', '\u{202e}']), "{safe:?}");
    }

    #[test]
    fn a_malformed_notice_does_not_hold_up_later_mail(variant in 0..6u8, bytes in prop::collection::vec(any::<u8>(), 0..100)) {
        let swarm = Swarm::default();
        let [stranger, bob] = [1, 2].map(|seed| swarm.device(seed));
        let data = [codec::encode(&(1u8, variant)), bytes].concat().into();
        stranger.run(|tx| tx.queue_event(&bob.address.0, &Destination::Person(bob.address), data));
        stranger.post(&bob.address.0, "after");
        sync_all(&[&stranger, &bob]);
        prop_assert_eq!(bob.texts(&stranger.address.0), ["after"]);
    }
}
