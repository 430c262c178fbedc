//! Readers who hear of a sign-out before they reach what was saved ahead of it.

use swarmpost_client::social::{Doubt, TaskName};

use super::*;

pub fn found(org: &mut Org, admin: Worker, name: &str, member: Worker) -> PublicKey {
    let member = org.world.address(member);
    let key = org.world.command(admin, |tx| tx.create_group(name)).unwrap();
    org.world.command(admin, |tx| tx.add_members(&key, &[member])).unwrap();
    org.try_sync(admin);
    key
}

/// Puts word of an earlier move first in the reader's mailbox, so that they read the lock before they act on what follows.
fn forewarn(org: &mut Org, mover: Worker, reader: Worker) {
    org.write(mover, org.world.address(reader).0, "hello");
    assert!(org.sign_out(mover, false));
    org.settle(&[mover]);
}

#[test]
fn what_was_saved_before_a_sign_out_counts_and_a_thiefs_later_letters_do_not() {
    let (mut org, [amina, zoe]) = Org::of(21, 1);
    let [owner, reader] = [amina, zoe].map(|worker| org.world.address(worker));
    let [left, kept] = ["left", "kept"].map(|name| found(&mut org, zoe, name, amina));
    org.settle(&[amina]);
    org.settle(&[zoe]);
    forewarn(&mut org, amina, zoe);
    let thief = org.seize(amina);
    let friends = found(&mut org, amina, "friends", zoe);
    org.write(amina, friends, "welcome");
    org.write(amina, reader.0, "real");
    org.world.command(amina, |tx| tx.leave_group(&left)).unwrap();
    org.try_sync(amina);
    // All this is queued before the thief's device can hear that it is out.
    let mischief =
        |tx: &Tx| tx.post(&reader.0, Message::text("forged"), None).and_then(|_| tx.leave_group(&kept));
    org.world.command(thief, mischief).unwrap();
    assert!(org.sign_out(amina, false));
    org.settle(&[amina]);
    org.world.run(Duration::from_secs(5));
    // Until an admin has sealed her leaf anew, the thief could leave by a note in the record, which is no notice.
    org.settle(&[zoe]);
    org.try_sync(thief);
    org.settle(&[zoe]);

    let [real, forged] = ["real", "forged"].map(|text| org.line(zoe, owner.0, text).unwrap());
    assert_eq!((real.from_name.as_deref(), real.doubt), (Some("Amina"), None));
    assert_eq!((forged.from_name, forged.doubt), (None, Some(Doubt::SignedOut)));
    assert!(!org.line(zoe, friends, "welcome").unwrap().request);
    let has_her = |group| org.world.look(zoe, |tx| tx.members(group, 1000)).contains(&owner);
    assert_eq!((has_her(&left), has_her(&kept)), (false, true));
}

#[test]
fn a_restored_device_stands_for_the_lost_ones_invitation() {
    let (mut org, [amina, zoe]) = Org::of(22, 1);
    forewarn(&mut org, amina, zoe);
    let friends = found(&mut org, amina, "friends", zoe);
    org.write(amina, friends, "welcome");
    let restored = org.restore(amina);
    assert!(org.sign_out(restored, true));
    org.settle(&[]);
    org.settle(&[zoe]);
    assert!(!org.line(zoe, friends, "welcome").unwrap().request);
}

#[test]
fn an_invitation_that_nobody_stands_for_is_only_a_request() {
    let (mut org, [amina, zoe]) = Org::of(23, 1);
    forewarn(&mut org, amina, zoe);
    let thief = org.seize(amina);
    let trap = found(&mut org, thief, "trap", zoe);
    org.write(thief, trap, "early");
    org.world.command(thief, |tx| tx.post(&trap, Message::text("bait"), None)).unwrap();
    org.world.command(amina, |tx| tx.sign_out_others(None)).unwrap();
    // Only the move reaches the swarm before the thief posts. The owner's device would change the group's keys too.
    let name = TaskName::Lock(org.world.address(amina));
    let offer = org.world.command(amina, |tx| tx.jobs().task(name)).unwrap().unwrap();
    let leader = org.world.leader(org.world.network().map.shard_of(&offer.request.mailbox)).unwrap();
    let exchange = org.world.ask(leader, offer.request, offer.key.as_ref());
    assert_eq!(org.world.finish(exchange), [Reply::RecordPut]);
    // It goes as an altered program would send it, since an admin's device first hears that it is out.
    let seal = |tx: &Tx| {
        let (outgoing, queue) = (tx.outgoing(), swarmpost_base::MailboxId(trap));
        let parcel = outgoing.head_parcel(&queue, outgoing.ready_heads(&queue, 1)?[0])?;
        outgoing.request(&queue, parcel.as_slice(), false)
    };
    let (post, key) = org.world.command(thief, seal).unwrap();
    let leader = org.world.leader(org.world.network().map.shard_of(&post.mailbox)).unwrap();
    let exchange = org.world.ask(leader, post, key.as_ref());
    assert!(matches!(org.world.finish(exchange)[..], [Reply::Sent { saved: 1, .. }]));
    org.try_sync(amina);
    org.settle(&[]);
    org.settle(&[zoe]);
    assert!(org.line(zoe, trap, "early").unwrap().request);
    let bait = org.line(zoe, trap, "bait").unwrap();
    assert_eq!((bait.request, bait.from_name), (true, None));
}
