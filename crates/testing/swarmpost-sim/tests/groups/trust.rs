//! What members, former admins and strangers cannot make a device believe or do.

use swarmpost_base::{SigningKey, codec};
use swarmpost_client::social::testing;
use swarmpost_wire::mail::{Reply, Request};

use super::*;

/// A member of `group` posts under another key.
fn post_as(world: &mut World, member: Worker, group: PublicKey, author: &Identity, text: &str) {
    let signed = world.look(member, |tx| testing::post_as(tx, &group, author, text)).unwrap();
    store(world, signed);
}

fn store(world: &mut World, (request, key): (Request, SigningKey)) {
    let is_saved = world.nodes(NodeRole::Storage).into_iter().any(|node| {
        let exchange = world.ask(node, request.clone(), Some(&key));
        matches!(world.finish(exchange)[..], [Reply::Sent { saved: 1, .. }])
    });
    assert!(is_saved);
}

fn identity(world: &World, worker: Worker) -> Identity {
    world.look(worker, |tx| Ok(tx.identity().clone()))
}

/// A group of a stranger to the second worker.
fn strangers_group(world: &mut World, crowd: usize) -> (PublicKey, [Worker; 2]) {
    let [stranger, bob] = [(); 2].map(|()| world.add_worker());
    let people: Vec<_> = [world.address(bob)].into_iter().chain(strangers(crowd)).collect();
    world.set_online(bob, false);
    let group = world.command(stranger, |tx| tx.create_group("team")).unwrap();
    world.command(stranger, |tx| tx.add_members(&group, &people)).unwrap();
    world.sync(&[stranger]);
    (group, [stranger, bob])
}

fn mailboxes_written(world: &World, worker: Worker, since: usize) -> usize {
    std::collections::BTreeSet::from_iter(writes(world, worker, since).into_iter().map(|(_, to)| to)).len()
}

#[test]
fn only_members_posts_are_shown_and_those_of_members_since_removed() {
    for crowd in [0, 300] {
        let mut world = world(30);
        let (group, [admin, bob, carol, away]) = team(&mut world, crowd);
        world.set_online(away, false);
        post(&mut world, carol, group, "before her removal");
        world.sync(&[carol]);
        post_as(&mut world, bob, group, &Identity::from_seed([77; 32]), "under a throwaway key");
        remove(&mut world, admin, group, carol);
        world.sync(&[bob]);
        let [removed, own] = [carol, bob].map(|worker| identity(&world, worker));
        post_as(&mut world, bob, group, &removed, "for her, after it");
        post_as(&mut world, bob, group, &own, "his own");

        let restored = world.restore_from_phrase(away);
        for reader in [admin, away, restored] {
            world.sync(&[reader]);
            assert_eq!(texts(&world, reader, group), ["before her removal", "his own"], "among {crowd}");
        }
    }
}

#[test]
fn a_post_that_is_stored_after_its_authors_removal_is_not_shown_whatever_key_it_is_sealed_with() {
    let mut world = world(39);
    let (group, [admin, bob, carol, dan, away]) = team(&mut world, 0);
    world.set_online(away, false);
    let mut genuine = Vec::new();
    for (removed, posts) in [(carol, 5), (dan, 12)] {
        world.sync(&[removed]);
        for number in 0..posts {
            genuine.push(format!("{number} of {posts}"));
            post(&mut world, removed, group, &genuine[genuine.len() - 1]);
        }
        world.sync(&[removed]);
        world.set_receive(admin, Receive::Manual);
        remove(&mut world, admin, group, removed);
        world.sync(&[bob]);
        let author = identity(&world, removed);
        let forged =
            world.look(bob, |tx| testing::post_with_first_key(tx, &group, &author, "forged")).unwrap();
        store(&mut world, forged);
    }
    let restored = world.restore_from_phrase(away);
    for reader in [admin, bob, away, restored] {
        world.sync(&[reader]);
        assert_eq!(texts(&world, reader, group), genuine);
    }
}

/// Ann demotes Max, Bob sees it, the swarm loses it, and Max lets Eve in, removes Dan and renames the group.
fn usurp(world: &mut World) -> (PublicKey, [Worker; 5]) {
    let (group, [ann, max, bob, dan]) = team(world, 0);
    let eve = world.add_worker();
    let [former, outsider, victim] = [max, eve, dan].map(|worker| [world.address(worker)]);
    world.command(ann, |tx| tx.add_admins(&group, &former)).unwrap();
    world.sync(&[ann]);
    world.sync(&[max]);
    world.set_online(max, false);
    let backups = world.back_up_swarms();
    world.command(ann, |tx| tx.remove_admins(&group, &former)).unwrap();
    world.sync(&[ann]);
    world.sync(&[bob, dan]);
    [ann, bob, dan].into_iter().for_each(|worker| world.set_online(worker, false));
    world.restore_swarms(&backups);
    world.run(Duration::from_secs(60));
    let take_over = |tx: &Tx| {
        tx.add_members(&group, &outsider)?;
        tx.add_admins(&group, &outsider)?;
        tx.remove_members(&group, &victim)?;
        tx.rename_group(&group, "usurped")
    };
    world.command(max, take_over).unwrap();
    world.sync(&[max]);
    world.sync(&[eve]);
    assert_eq!(summaries(world, eve)[0].admins.len(), 3);
    (group, [ann, max, bob, dan, eve])
}

#[test]
fn members_refuse_a_former_admins_fork_until_an_admin_has_overruled_it() {
    let mut world = world(31);
    let (group, [ann, max, bob, dan, eve]) = usurp(&mut world);
    let before = summaries(&world, bob).remove(0);
    post(&mut world, bob, group, "not for eve");
    world.sync(&[bob, dan]);
    for member in [bob, dan] {
        let now = summaries(&world, member).remove(0);
        assert_eq!(
            (now.state, &now.admins, &now.members),
            (Membership::Active, &before.admins, &before.members)
        );
        assert!(now.waiting.unwrap().contains("former admin"));
    }

    world.sync(&[ann]);
    world.sync(&[bob, dan]);
    // Nobody has declared the loss, so those who saw it ask for the admin's word.
    [max, ann, bob].into_iter().for_each(|worker| losses::attend(&mut world, &[worker]));
    for member in [ann, max, bob, dan] {
        world.sync(&[member]);
        let now = summaries(&world, member).remove(0);
        assert_eq!((&now.admins, &now.members, now.waiting), (&before.admins, &before.members, None));
        assert_eq!(texts(&world, member, group), ["not for eve"]);
        assert_eq!(world.look(member, |tx| tx.resolve("team")), group);
    }
    world.sync(&[eve]);
    assert!(summaries(&world, eve)[0].state == Membership::Removed && texts(&world, eve, group).is_empty());
}

#[test]
fn a_member_can_accept_such_a_fork_if_no_admin_comes() {
    let mut world = world(32);
    let (group, [_, _, bob, _, eve]) = usurp(&mut world);
    post(&mut world, bob, group, "so be it");
    world.sync(&[bob]);
    world.sync(&[eve]);
    assert!(texts(&world, eve, group).is_empty());
    world.command(bob, |tx| tx.join_group(&group)).unwrap();
    world.sync(&[bob]);
    world.sync(&[eve]);
    assert_eq!(texts(&world, eve, group), ["so be it"]);
}

#[test]
fn leaves_by_outsiders_are_few_and_crowd_out_no_members() {
    let mut world = world(33);
    let (group, [admin, bob, carol]) = team(&mut world, 0);
    let leaver = world.address(bob);
    for worker in [admin, carol] {
        world.set_online(worker, false);
        let flood = |tx: &Tx| {
            for (number, from) in (0u32..).zip(strangers(300).chain([leaver; 301])) {
                let joined = if number < 600 { number } else { 1 };
                let notice = codec::encode(&(2u8, 1u8, group, joined, 1u16));
                testing::hear_notice(tx, from, &notice)?;
            }
            Ok(())
        };
        world.command(worker, flood).unwrap();
        assert!(summaries(&world, worker)[0].changes_waiting <= 65);
    }
    world.sync(&[admin]);
    assert_eq!(summaries(&world, admin)[0].member_count, 2);
}

#[test]
fn a_strangers_invitation_is_answered_only_once_the_worker_takes_it_up() {
    type TakeUp = fn(&Tx, &PublicKey, &Address) -> Result<(), Error>;
    let ways: [TakeUp; 3] = [
        |tx, group, _| tx.join_group(group),
        |tx, group, _| tx.post(group, Message::text("hello"), None).map(drop),
        |tx, _, inviter| tx.add_contact("Ann", inviter),
    ];
    for take_up in ways {
        let mut world = world(34);
        let (group, [stranger, bob]) = strangers_group(&mut world, 0);
        let inviter = world.address(stranger);
        world.sync(&[bob]);
        world.run(Duration::from_secs(10));
        // It is that of his own list.
        assert_eq!(mailboxes_written(&world, bob, 0), 1);

        world.command(bob, |tx| take_up(tx, &group, &inviter)).unwrap();
        world.sync(&[bob]);
        world.leap(8 * DAY);
        world.sync(&[stranger]);
        world.sync(&[bob]);
        let own = world.look(bob, |tx| tx.incoming().mailbox(&tx.identity().mailbox())).unwrap();
        assert_eq!(own.cursor.number, 1, "the invitation came again");
    }
}

#[test]
fn a_stranger_who_hands_a_group_over_gets_no_record_made_until_it_is_joined() {
    let mut world = world(35);
    let (group, [stranger, bob]) = strangers_group(&mut world, 0);
    world.sync(&[bob]);
    let (people, seen) = ([bob, stranger].map(|worker| [world.address(worker)]), world.events(bob).len());
    world.command(stranger, |tx| tx.add_admins(&group, &people[0])).unwrap();
    world.command(stranger, |tx| tx.remove_admins(&group, &people[1])).unwrap();
    world.sync(&[stranger]);
    world.command(stranger, |tx| tx.leave_group(&group)).unwrap();
    world.sync(&[stranger]);
    world.sync(&[bob]);
    let summary = summaries(&world, bob).remove(0);
    assert!(summary.you_are_admin && summary.member_count == 1 && writes(&world, bob, seen).is_empty());

    // The leave is only a rider so far. A device that starts from nothing shows which record the swarm has in force.
    let in_force = |world: &mut World| {
        let reader = world.restore_from_phrase(bob);
        world.sync(&[reader]);
        world.set_online(reader, false);
        let followed = world.look(reader, |tx| tx.incoming().mailboxes());
        followed.iter().find_map(|one| one.record).unwrap().id.number
    };
    let followed = world.look(bob, |tx| tx.incoming().mailboxes());
    let before = followed.iter().find_map(|one| one.record).unwrap().id.number;
    assert_eq!(in_force(&mut world), before);

    world.command(bob, |tx| tx.join_group(&group)).unwrap();
    world.sync(&[bob]);
    assert_eq!((in_force(&mut world), summaries(&world, bob)[0].member_count), (before + 1, 1));
}

#[test]
fn a_strangers_group_is_told_of_a_leave_once() {
    let mut world = world(36);
    let (group, [stranger, bob]) = strangers_group(&mut world, 0);
    world.set_online(stranger, false);
    world.sync(&[bob]);
    world.command(bob, |tx| tx.leave_group(&group)).unwrap();
    world.sync(&[bob]);
    let (inviter, seen) = (world.address(stranger).mailbox(), world.events(bob).len());
    assert!(writes(&world, bob, 0).iter().any(|(_, to)| *to == inviter));
    world.leap(8 * DAY);
    world.sync(&[bob]);
    assert!(writes(&world, bob, seen).iter().all(|(_, to)| *to != inviter));
    world.sync(&[stranger]);
    assert_eq!(summaries(&world, stranger)[0].member_count, 1);
}

#[test]
fn a_stranger_who_makes_a_worker_admin_of_thousands_costs_them_no_more_than_the_budget() {
    let mut world = world(37);
    let (group, [stranger, bob]) = strangers_group(&mut world, 5000);
    let person = [world.address(bob)];
    world.command(stranger, |tx| tx.add_admins(&group, &person)).unwrap();
    post(&mut world, stranger, group, "welcome");
    world.sync(&[stranger]);
    world.command(bob, |tx| tx.set_low_data(true)).unwrap();
    world.set_profile(bob, Profile::GEO);
    for _ in 0..3 {
        world.sync(&[bob]);
    }
    let traffic = world.traffic(bob);
    println!("the stranger's group took {} B down and {} B up", traffic.down_bytes, traffic.up_bytes);
    // The budget of 64 kB, and what a satellite link has in flight when it runs out.
    assert!(traffic.down_bytes + traffic.up_bytes < 64_000 + 256_000, "{traffic:?}");
    assert_eq!(summaries(&world, bob)[0].state, Membership::Invited);
    let events = world.look(bob, |tx| tx.group_events(&group, 10));
    assert!(events.iter().any(|event| event.text.contains("too much data")));

    world.command(bob, |tx| tx.join_group(&group)).unwrap();
    world.sync(&[bob]);
    assert!(summaries(&world, bob)[0].you_are_admin && texts(&world, bob, group) == ["welcome"]);
}

#[test]
fn a_removed_founder_cannot_bring_a_mailbox_of_the_first_release_into_the_group() {
    let mut world = world(38);
    let (group, [founder, bob]) = team(&mut world, 0);
    let [former, heir] = [founder, bob].map(|worker| world.address(worker));
    world.command(founder, |tx| tx.add_admins(&group, &[heir])).unwrap();
    world.sync(&[founder]);
    world.sync(&[bob]);
    remove(&mut world, bob, group, founder);
    let (keys, nonce) = ((1u32, [1u8; 32], [2u8; 32]), world.look(bob, |tx| testing::nonce(tx, &group)));
    let mailbox = Identity::from_seed(keys.1).mailbox();
    let welcome = codec::encode(&(1u8, 0u8, nonce.unwrap(), "team", keys, true));
    world.command(bob, |tx| testing::hear_notice(tx, former, &welcome)).unwrap();
    assert!(world.look(bob, |tx| tx.incoming().mailboxes()).iter().all(|one| one.mailbox != mailbox));
}

#[test]
fn a_file_of_a_group_that_waits_to_be_joined_holds_up_no_sync_and_comes_once_it_is() {
    let mut world = world(90);
    let (group, [stranger, bob]) = strangers_group(&mut world, 1);
    world.command(bob, |tx| tx.set_low_data(true)).unwrap();
    let file = Message::file("map", swarmpost_base::testing::noise(7, 100_000));
    world.command(stranger, |tx| tx.post(&group, file, None)).unwrap();
    world.sync(&[stranger]);
    world.sync(&[bob]);
    world.set_online(bob, false);
    let crowd = Vec::from_iter(strangers(600));
    world.command(stranger, |tx| tx.add_members(&group, &crowd[1..])).unwrap();
    world.command(stranger, |tx| tx.remove_members(&group, &crowd[..1])).unwrap();
    world.sync(&[stranger]);
    world.sync(&[bob]);
    assert_eq!(summaries(&world, bob)[0].state, Membership::Invited);

    let row = world.look(bob, |tx| tx.history(&group, None, 1))[0].row;
    world.command(bob, |tx| tx.request_attachment(row)).unwrap();
    world.sync(&[bob]);
    world.command(bob, |tx| tx.join_group(&group).and_then(|()| tx.request_attachment(row))).unwrap();
    world.sync(&[bob]);
    assert_eq!(world.look(bob, |tx| tx.entry(row)).state, State::Delivered);
}

#[test]
fn a_reader_who_missed_many_changes_shows_no_post_from_after_its_authors_removal() {
    let mut world = world(95);
    let (group, [admin, carol, away]) = team(&mut world, 0);
    world.set_online(away, false);
    // The first key is kept only while some post needs it.
    post(&mut world, admin, group, "early");
    world.sync(&[admin]);
    remove(&mut world, admin, group, carol);
    let author = identity(&world, carol);
    let forged = world.look(admin, |tx| testing::post_with_first_key(tx, &group, &author, "forged")).unwrap();
    store(&mut world, forged);
    for number in 0..270 {
        world.command(admin, |tx| tx.rename_group(&group, &format!("team {number}"))).unwrap();
        world.sync(&[admin]);
        post(&mut world, admin, group, "renamed");
        world.sync(&[admin]);
    }
    for reader in [away, world.restore_from_phrase(away)] {
        world.sync(&[reader]);
        let shown = world.look(reader, |tx| tx.history(&group, None, 1000));
        assert!(shown.iter().all(|entry| entry.message.text != "forged"), "a forged post is shown");
        assert_eq!(shown.len(), 271);
    }
}
