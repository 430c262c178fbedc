//! What others can put in a mailbox, and what a person can take out of the outbox.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use swarmpost_base::codec;
use swarmpost_envelope::Content;
use swarmpost_group::{Charter, MembershipId};
use swarmpost_wire::held::Held;
use swarmpost_wire::mail::{Op, Reply};
use swarmpost_wire::record::RecordPage;

use super::*;
use crate::social::TaskName;

impl Device {
    fn notice(&self, number: u8, data: Vec<u8>) -> Item {
        let (to, content) =
            (Destination::Person(self.store.identity().address()), Content::Group(data.into()));
        swarmpost_envelope::seal_head(&peer(), &to, MessageId([number; 16]), Stamp::default(), &content)
            .unwrap()
    }
}

#[test]
fn withdrawing_a_post_says_whether_it_may_have_left() {
    let device = Device::new();
    let [leaving, queued] = ["a", "b"].map(|text| device.queue(Message::text(text)));
    let parcels = device.ready();
    device.with(|tx| tx.outgoing().open_attempt(&parcels[..1]));
    assert_eq!([leaving, queued].map(|row| device.with(|tx| tx.cancel_unsent(row))), [true, false]);
    assert!(
        matches!(device.refusal(|tx| tx.cancel_unsent(queued)), Error::Input(InputError::NotInOutbox(row)) if row == queued)
    );
}

#[test]
fn an_invitation_never_takes_over_a_name_or_a_group_that_its_founder_did_not_sign() {
    let (device, boss) = (Device::new(), Identity::from_seed([7; 32]).address());
    device.with(|tx| tx.add_contact("Boss", &boss));
    let charter = Charter::new(&peer(), [1; 16]);
    let mut forged = Charter::new(&peer(), [2; 16]);
    forged.founder = boss;
    let invite = |number, charter| {
        device.notice(number, codec::encode(&(2u8, 0u8, charter, "boss", MembershipId::FIRST, None::<()>)))
    };
    device.receive(0, &[invite(1, charter), invite(2, forged)]);
    assert_eq!(device.with(|tx| tx.resolve("boss")), boss.0);
    assert_eq!(device.with(|tx| tx.look_up("boss-2")), charter.conversation());
    assert_eq!(device.with(|tx| tx.conversations()).len(), 2);
    let refusal = device.refusal(|tx| tx.add_contact("BOSS", &peer().address()));
    assert!(matches!(refusal, Error::Input(InputError::NameTaken { name, .. }) if name == "BOSS"));
}

#[test]
fn released_keys_are_read_one_set_at_a_time_however_many_come() {
    let (device, mut random) = (Device::new(), Random::seed_from_u64(1));
    let welcome = |number: u8| {
        let keys = swarmpost_envelope::GroupKeys::generate(2 * u32::from(number), &mut random);
        device.notice(number, codec::encode(&(1u8, 0u8, [0u8; 16], "many", keys, true)))
    };
    device.receive(0, &Vec::from_iter((0..40).map(welcome)));
    assert_eq!(device.with(|tx| tx.incoming().mailboxes()).len(), 2);
}

/// Answers every request for a lock, the list or a group's record.
fn serve_records(device: &Device, swarm: &mut BTreeMap<MailboxId, Held>) {
    let mut serve = |tx: &Tx| {
        let mut names = tx.jobs().tasks(0)?.into_iter().map(|(name, _)| name);
        let Some(name) =
            names.find(|name| matches!(name, TaskName::Group(_) | TaskName::List | TaskName::Lock(_)))
        else {
            return Ok(false);
        };
        let Some(task) = tx.jobs().task(name)? else { return Ok(true) };
        let held = swarm.entry(task.request.mailbox).or_default();
        match &task.request.op {
            Op::GetRecord(known) => tx.jobs().take_record(&task, held.pages(known, 0).collect())?,
            Op::PutRecord(put) | Op::PutIn(_, put) => {
                held.apply(put);
                tx.jobs().take_reply(&task, &Reply::RecordPut)?
            }
            other => panic!("{other:?}"),
        };
        Ok(true)
    };
    assert!((0..50).any(|_| !device.with(&mut serve)));
}

#[test]
fn a_restored_device_reads_a_moved_groups_mailboxes_in_order_though_the_list_comes_first() {
    let (old, mut swarm) = (Device::new(), BTreeMap::new());
    let (me, own) = (Identity::from_seed([1; 32]), old.mailbox());
    let keys = swarmpost_envelope::GroupKeys::generate(0, &mut Random::seed_from_u64(1));
    let nonce = old.with(|tx| tx.group(&tx.create_group("old")?)).unwrap().nonce;
    let (released, moved) = (keys.mailbox(), Charter::new(&me, nonce).mailbox);
    let content = Content::Group(codec::encode(&(1u8, 0u8, nonce, "old", keys, true)).into());
    let to = Destination::Person(me.address());
    let welcome =
        [swarmpost_envelope::seal_head(&me, &to, MessageId([1; 16]), Stamp::default(), &content).unwrap()];
    let read_out = |device: &Device| {
        device.with(|tx| tx.incoming().take_page(&released, &Page { end: true, ..Page::default() }))
    };
    let reading = |device: &Device| {
        BTreeSet::from_iter(device.with(|tx| tx.incoming().mailboxes()).iter().map(|one| one.mailbox))
    };
    old.with(|tx| tx.create_group("never moved"));
    serve_records(&old, &mut swarm);
    let others = &reading(&old) - &[moved].into();
    assert!(others.len() == 2 && others.contains(&own));
    old.receive(0, &welcome);
    read_out(&old);
    serve_records(&old, &mut swarm);

    for has_expired in [false, true] {
        let new = Device::new();
        new.with(|tx| tx.groups().note_restored());
        serve_records(&new, &mut swarm);
        assert_eq!(reading(&new), others);
        new.receive(0, if has_expired { &[] } else { &welcome });
        if !has_expired {
            assert_eq!(&reading(&new) - &others, [released].into());
            read_out(&new);
        }
        assert_eq!(&reading(&new) - &others, [moved].into());
    }
}

#[test]
fn whoever_has_lost_a_group_that_was_carried_over_is_not_told_that_they_are_no_admin() {
    let (device, keys) =
        (Device::new(), swarmpost_envelope::GroupKeys::generate(0, &mut Random::seed_from_u64(1)));
    device.receive(0, &[device.notice(1, codec::encode(&(1u8, 0u8, [0u8; 16], "old", keys, true)))]);
    let group = device.with(|tx| tx.look_up("old"));
    let refusal = || device.refusal(|tx| tx.remove_members(&group, &[peer().address()]));
    assert!(matches!(refusal(), Error::Input(InputError::NotAdmin)));
    // Its new mailbox is all that damage has left of the move.
    let moved = swarmpost_store::Mailbox::new(peer().mailbox(), swarmpost_store::Keys::Group(group));
    device.with(|tx| Ok(tx.db.mailboxes().start(&moved)?));
    assert!(matches!(refusal(), Error::Input(InputError::KeysLost)));
}

#[test]
fn a_post_that_was_held_counts_as_untried_once_its_group_is_in_order() {
    let device = Device::new();
    let group = device.with(|tx| tx.create_group("team"));
    // The swarm has no record, and no room for one.
    let answer = || {
        device.with(|tx| {
            let task = tx.jobs().task(TaskName::Group(group))?.unwrap();
            let none =
                RecordPage { record: None, lacking: Default::default(), oldest: 0, slots: vec![], end: true };
            match task.request.op.is_read() {
                true => tx.jobs().take_record(&task, vec![none]).map(drop),
                false => tx.jobs().take_reply(&task, &Reply::Declined(Refusal::RecordFull)).map(drop),
            }
        })
    };
    let is_held = || matches!(device.with(|tx| tx.outgoing().way(&MailboxId(group))), Way::Held);
    let is_settled = || device.with(|tx| tx.outgoing().is_settled());
    device.with(|tx| tx.post(&group, Message::text("post"), None));
    (0..2).take_while(|_| !is_held()).for_each(|_| answer());
    device.with(|tx| tx.outgoing().hold(&MailboxId(group)));
    assert_eq!((is_held(), is_settled()), (true, true));
    answer();
    assert_eq!((is_held(), is_settled()), (false, false), "a sync would end before the post has gone");
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn a_malformed_notice_does_not_hold_up_later_mail(
        start in (1..3u8, 0..6u8),
        bytes in prop::collection::vec(any::<u8>(), 0..200),
    ) {
        let device = Device::new();
        device.receive(0, &[device.notice(1, [codec::encode(&start), bytes].concat()), device.text(2)]);
        prop_assert_eq!(device.shown(), ["2"]);
    }
}

#[test]
fn a_groups_rows_stay_set_aside_while_it_waits_for_its_record() {
    let (device, charter) = (Device::new(), Charter::new(&peer(), [1; 16]));
    device.with(|tx| tx.add_contact("Ann", &peer().address()));
    device.receive(
        0,
        &[device.notice(1, codec::encode(&(2u8, 0u8, charter, "team", MembershipId::FIRST, None::<()>)))],
    );
    let (name, keys) = (charter.mailbox, swarmpost_store::Keys::Group(charter.conversation()));
    device.with(|tx| {
        tx.db.mailboxes().start(&swarmpost_store::Mailbox::new(name, keys))?;
        tx.db.ahead().reserve(&name, 0, 300)?;
        tx.stop_reading(&name).and_then(|()| tx.incoming().deliver_stranded())
    });
    assert!(device.with(|tx| Ok(tx.db.ahead().is_awaited(&name)?)));
}

#[test]
fn posts_that_expired_before_one_joined_are_not_counted() {
    // The invitation has a minute left. One that follows mail which expired may be a repeat.
    for (own_expired, seconds_later, counted) in [(0, 0, 0), (0, 61, 5), (1, 0, 6)] {
        let (device, charter) = (Device::new(), Charter::new(&peer(), [1; 16]));
        let invitation =
            device.notice(1, codec::encode(&(2u8, 0u8, charter, "team", MembershipId::FIRST, None::<()>)));
        device.with(|tx| device.page(tx, 0, own_expired, &[invitation]));
        device.wall.set(WallTime(1000 * seconds_later));
        let (name, keys) = (charter.mailbox, swarmpost_store::Keys::Group(charter.conversation()));
        let expired = |after, expired| {
            device.with(|tx| {
                tx.db.mailboxes().start(&swarmpost_store::Mailbox::new(name, keys))?;
                tx.incoming().take_page(&name, &Page { after, expired, ..Page::default() })?;
                Ok(tx.summary()?.expired)
            })
        };
        assert_eq!([expired(0, 5), expired(5, 2)], [counted, counted + 2]);
    }
}

#[test]
fn posts_that_were_missed_are_counted_though_a_sync_came_before_the_second_invitation() {
    assert_eq!(missed_after(Page { expired: 1, ..Page::default() }), 4);
    assert_eq!(missed_after(Page { dropped: 1, ..Page::default() }), 3);
}

/// What counts as expired if the first invitation went as `gone` says, and three posts expired before the second.
fn missed_after(gone: Page) -> u64 {
    let (device, charter) = (Device::new(), Charter::new(&peer(), [1; 16]));
    device.fill(Page { end: true, ..gone });
    let invitation =
        device.notice(1, codec::encode(&(2u8, 0u8, charter, "team", MembershipId::FIRST, None::<()>)));
    device.receive(1, &[invitation]);
    let (name, keys) = (charter.mailbox, swarmpost_store::Keys::Group(charter.conversation()));
    device.with(|tx| {
        tx.db.mailboxes().start(&swarmpost_store::Mailbox::new(name, keys))?;
        tx.incoming().take_page(&name, &Page { expired: 3, ..Page::default() })
    });
    device.with(|tx| tx.summary()).expired
}
