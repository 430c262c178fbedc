//! Groups on real engines. `cargo run --release -p swarmpost-sim --example seeds -- groups FIRST END` runs more stories.

mod account;
mod behind;
mod intents;
mod losses;
mod members;
mod mirrors;
mod names;
mod owed;
mod requests;
mod standing;
mod trust;
mod undeclared;
mod vouching;

use std::time::Duration;

use swarmpost_base::{MailboxId, Moment, PublicKey};
use swarmpost_client::social::{GROUPS_MAX, GroupEventKind, GroupSummary, InputError, Membership};
use swarmpost_client::{Address, Error, Event, Identity, Message, Receive, Row, State, Tx};
use swarmpost_map::{Duty, NodeRole, Policy};
use swarmpost_sim::{Layout, Profile, Worker, World, run_group_seeds, shifted};

const DAY: Duration = Duration::from_hours(24);

fn world(seed: u64) -> World {
    World::for_groups(shifted(seed))
}

/// A group that the first of `N` workers made, who is a contact of the others, with `crowd` more members who never connect.
fn team<const N: usize>(world: &mut World, crowd: usize) -> (PublicKey, [Worker; N]) {
    let workers = [(); N].map(|()| world.add_worker());
    let people: Vec<_> =
        workers.iter().map(|&worker| world.address(worker)).chain(strangers(crowd)).collect();
    for &worker in &workers[1..] {
        world.command(worker, |tx| tx.add_contact("founder", &people[0])).unwrap();
    }
    let group = world.command(workers[0], |tx| tx.create_group("team")).unwrap();
    world.command(workers[0], |tx| tx.add_members(&group, &people)).unwrap();
    world.sync(&workers[..1]);
    world.sync(&workers);
    (group, workers)
}

fn strangers(count: usize) -> impl Iterator<Item = Address> {
    (0..count).map(|number| {
        let mut seed = [9; 32];
        seed[..8].copy_from_slice(&(number as u64).to_le_bytes());
        Identity::from_seed(seed).address()
    })
}

fn post(world: &mut World, from: Worker, to: PublicKey, text: &str) -> Row {
    world.command(from, |tx| tx.post(&to, Message::text(text), None)).unwrap()
}

fn remove(world: &mut World, admin: Worker, group: PublicKey, member: Worker) {
    let person = world.address(member);
    world.command(admin, |tx| tx.remove_members(&group, &[person])).unwrap();
    world.sync(&[admin]);
}

fn texts(world: &World, worker: Worker, conversation: PublicKey) -> Vec<String> {
    world
        .look(worker, |tx| tx.history(&conversation, None, 100))
        .into_iter()
        .map(|entry| entry.message.text)
        .collect()
}

fn summaries(world: &World, worker: Worker) -> Vec<GroupSummary> {
    world.look(worker, |tx| tx.conversations()).into_iter().filter_map(|one| one.group).collect()
}

fn await_saved(world: &mut World, worker: Worker, row: Row) -> Duration {
    let start = world.time();
    let is_saved =
        |event: &Event| matches!(event, Event::Outcome { row: of, state: State::Saved, .. } if *of == row);
    world.wait_for("a message to be saved", Duration::from_secs(120), |world| {
        world.events(worker).iter().any(is_saved)
    });
    world.time() - start
}

/// When each write that a worker has made after `since` began, and its mailbox.
fn writes(world: &World, worker: Worker, since: usize) -> Vec<(Moment, MailboxId)> {
    let write = |event: &Event| match *event {
        Event::Path { mailbox, duty: Duty::Send, started, .. } => Some((started, mailbox)),
        _ => None,
    };
    world.events(worker)[since..].iter().filter_map(write).collect()
}

#[test]
fn random_stories_keep_every_requirement() {
    let summary = run_group_seeds(shifted(0)..shifted(40), |_| {});
    assert!(summary.failures.is_empty(), "{}", summary.failures[0]);
}

#[test]
fn a_post_is_saved_by_one_request_with_no_read_of_a_busy_group() {
    assert_eq!(requests_for_a_post(), [swarmpost_map::Duty::Send]);
}

fn requests_for_a_post() -> Vec<swarmpost_map::Duty> {
    let mut world = world(1);
    let (group, [admin, bob]) = team(&mut world, 0);
    world.set_receive(bob, Receive::Manual);
    world.set_online(bob, false);
    (0..50).for_each(|_| _ = post(&mut world, admin, group, "busy"));
    world.sync(&[admin]);
    let (before, row) = (world.events(bob).len(), post(&mut world, bob, group, "urgent"));
    world.set_online(bob, true);
    await_saved(&mut world, bob, row);
    assert_eq!(texts(&world, bob, group), ["urgent"]);
    let duty = |event: &Event| if let Event::Path { duty, .. } = event { Some(*duty) } else { None };
    world.events(bob)[before..].iter().filter_map(duty).collect()
}

#[test]
fn a_post_written_ten_minutes_after_a_removal_is_sealed_for_those_who_stay() {
    for receive in [Receive::Manual, Receive::Poll(DAY)] {
        let mut world = world(2);
        let (group, [admin, bob, carol]) = team(&mut world, 0);
        world.set_receive(bob, receive);
        remove(&mut world, admin, group, carol);
        world.leap(Duration::from_mins(10));
        let row = post(&mut world, bob, group, "private");
        await_saved(&mut world, bob, row);
        world.sync(&[admin, carol]);
        assert_eq!(texts(&world, admin, group), ["private"]);
        let stored = world.stored_posts(admin);
        assert!(
            stored.len() == 1
                && !world.look(carol, |tx| swarmpost_client::social::testing::opens(tx, &group, &stored[0]))
        );
    }
}

#[test]
fn one_leaver_of_5000_costs_the_admin_little_and_housekeeping_holds_up_no_mail() {
    let mut world = world(3);
    let [admin, bob, carol, far] = [(); 4].map(|()| world.add_worker());
    let people: Vec<_> = [bob, carol]
        .map(|worker| world.address(worker))
        .into_iter()
        .chain(strangers(5000))
        .chain([world.address(far)])
        .collect();
    let group = world
        .command(admin, |tx| {
            tx.create_group("team").and_then(|key| tx.add_members(&key, &people).map(|()| key))
        })
        .unwrap();
    let unfinished = |world: &World| world.look(admin, |tx| tx.unfinished_changes(&group));
    while unfinished(&world)[0] > 0 {
        world.run(Duration::from_millis(100));
    }
    let urgent = post(&mut world, admin, people[0].0, "urgent");
    assert!(await_saved(&mut world, admin, urgent) < Duration::from_secs(3) && unfinished(&world)[1] > 3000);
    world.sync(&[admin]);
    world.sync(&[bob, carol, far]);

    for worker in [admin, carol, far] {
        world.set_online(worker, false);
        world.run(Duration::from_secs(1));
        // One lost packet would be most of a limit below.
        world.set_profile(worker, Profile { loss: 0.0, ..Profile::GEO });
        world.sync(&[worker]);
    }
    world.run(Duration::from_secs(10));
    let before = [admin, carol, far].map(|worker| world.traffic(worker));
    world.command(bob, |tx| tx.leave_group(&group)).unwrap();
    world.wait_for("the leave to be in force", Duration::from_secs(60), |world| {
        summaries(world, carol)[0].member_count == 5003
    });
    world.run(Duration::from_secs(3));
    let after = [admin, carol, far].map(|worker| world.traffic(worker));
    let [admins, near, others] = [0, 1, 2].map(|one| {
        [after[one].up_bytes - before[one].up_bytes, after[one].down_bytes - before[one].down_bytes]
    });
    println!("up and down: the admin {admins:?}, a reader in the leaver's run {near:?}, another {others:?}");
    assert!(admins[0] + admins[1] < 20_000 && others[1] < 2000, "{admins:?} {others:?}");
    // This reader misses the 2 kB, since an answer of over 1 KiB is padded to 2 KiB. Nothing else may put them over.
    assert!(near[1] < 2600, "{near:?}");
    assert_eq!(unfinished(&world), [0; 3]);

    // Demoting an admin writes the whole tree again.
    world.command(admin, |tx| tx.add_admins(&group, &people[1..2])).unwrap();
    world.sync(&[admin]);
    world.command(admin, |tx| tx.remove_admins(&group, &people[1..2])).unwrap();
    world.run(Duration::from_secs(10));
    let urgent = post(&mut world, admin, people[0].0, "urgent again");
    assert!(await_saved(&mut world, admin, urgent) < Duration::from_secs(3) && unfinished(&world)[0] == 1);
}

#[test]
fn an_invitation_that_expired_unread_comes_again_and_an_answered_one_does_not() {
    let mut world = world(4);
    let (group, [admin, bob]) = team(&mut world, 0);
    let late = world.add_worker();
    world.set_online(late, false);
    let person = world.address(late);
    world.command(admin, |tx| tx.add_members(&group, &[person])).unwrap();
    for _ in 0..3 {
        world.sync(&[admin]);
        world.run(Duration::from_secs(5));
        world.leap(8 * DAY);
    }
    world.sync(&[admin]);
    world.sync(&[bob, late]);
    assert_eq!(summaries(&world, late)[0].member_count, 3);
    let invitations = |worker| {
        world.look(worker, |tx| tx.incoming().mailbox(&tx.identity().mailbox())).unwrap().cursor.number
    };
    assert_eq!([invitations(bob), invitations(late)], [1, 4]);
}

#[test]
fn groups_past_a_limit_wait_to_be_joined_and_a_restored_device_gets_all_that_were() {
    let mut world = world(5);
    let [stranger, bob] = [(); 2].map(|()| world.add_worker());
    let person = world.address(bob);
    for number in 0..52 {
        world
            .command(stranger, |tx| tx.add_members(&tx.create_group(&format!("site {number}"))?, &[person]))
            .unwrap();
    }
    world.sync(&[stranger]);
    world.sync(&[bob]);
    let count = |world: &World, worker, state| {
        summaries(world, worker).iter().filter(|one| one.state == state).count()
    };
    assert_eq!([Membership::Active, Membership::Invited].map(|state| count(&world, bob, state)), [50, 2]);
    let mut told = world.command(bob, |tx| tx.take_group_events()).unwrap();
    told.retain(|event| event.event == GroupEventKind::Invited);
    for event in &told {
        world.command(bob, |tx| tx.join_group(&swarmpost_client::social::parse_key(&event.key)?)).unwrap();
    }
    for number in 52..GROUPS_MAX {
        world.command(bob, |tx| tx.create_group(&format!("own {number}"))).unwrap();
    }
    let refusal = world.command(bob, |tx| tx.create_group("one too many"));
    assert!(matches!(refusal, Err(Error::Input(InputError::TooManyGroups))));
    world.sync(&[bob]);
    world.run(Duration::from_secs(5));
    world.leap(365 * DAY);
    [stranger, bob].into_iter().for_each(|worker| world.set_online(worker, false));
    world.run(Duration::from_secs(5));
    let restored = world.restore_from_phrase(bob);
    world.sync(&[restored]);
    assert_eq!(
        summaries(&world, restored).iter().filter(|one| one.may_post && !one.members.is_empty()).count(),
        GROUPS_MAX
    );
}

#[test]
fn a_member_holds_their_posts_until_a_removal_that_a_fork_lost_is_made_again() {
    (0..8).for_each(hold_posts_through_a_fork);
}

fn hold_posts_through_a_fork(seed: u64) {
    let mut world = world(seed);
    let (group, [ann, unaware, bob, carol]) = team(&mut world, 0);
    let second = world.address(unaware);
    world.command(ann, |tx| tx.add_admins(&group, &[second])).unwrap();
    world.sync(&[ann]);
    world.sync(&[unaware]);
    world.set_online(unaware, false);
    let backups = world.back_up_swarms();
    remove(&mut world, ann, group, carol);
    world.sync(&[bob]);
    [ann, bob, carol].into_iter().for_each(|worker| world.set_online(worker, false));
    world.restore_swarms(&backups);
    world.command(unaware, |tx| tx.rename_group(&group, "forked")).unwrap();
    world.sync(&[unaware]);

    let row = post(&mut world, bob, group, "not for carol");
    world.sync(&[bob]);
    let reason = world.look(bob, |tx| tx.line(tx.entry(row)?)).reason.unwrap();
    assert!(reason.contains("lost the removal of"), "{reason}");
    world.sync(&[ann]);
    world.sync(&[bob]);
    // The loss may have taken a later removal too.
    assert!(losses::is_held(&world, bob, row));
    [ann, unaware, bob].into_iter().for_each(|worker| losses::attend(&mut world, &[worker]));
    world.sync(&[unaware, carol]);
    assert_eq!([unaware, carol].map(|worker| texts(&world, worker, group).len()), [1, 0]);
}

#[test]
fn a_fetch_is_not_done_until_a_removal_that_the_swarm_lost_has_been_put_back() {
    let mut world = world(10);
    let (group, [ann, bob, carol]) = team(&mut world, 0);
    let backups = world.back_up_swarms();
    remove(&mut world, ann, group, carol);
    world.sync(&[bob]);
    [ann, bob].into_iter().for_each(|worker| world.set_online(worker, false));
    world.restore_swarms(&backups);
    world.run(Duration::from_secs(60));

    // The swarm goes down once Bob has read his own mail and found the loss, and before he has made it good.
    let seen = world.events(bob).len();
    world.set_online(bob, true);
    world.with_engine(bob, |engine, now| engine.fetch(now.moment));
    world.wait_for("the loss to be found", Duration::from_secs(60), |world| {
        world.look(bob, |tx| tx.incoming().mailboxes()).iter().all(|one| one.record.is_none())
            && world.events(bob)[seen..].iter().any(|event| matches!(event, Event::Page(page) if page.end))
    });
    let members = world.nodes(NodeRole::Storage);
    members.iter().for_each(|&node| world.kill(node));
    let is_fetched = |world: &mut World| world.engine(bob).is_fetched().unwrap();
    assert!(!world.run_until(Duration::from_secs(60), is_fetched));

    members.iter().for_each(|&node| world.start(node));
    world.wait_for("the fetch to end", Duration::from_secs(30), is_fetched);
    let restored = world.restore_from_phrase(carol);
    world.sync(&[restored]);
    assert_eq!(summaries(&world, restored)[0].state, Membership::Removed);
}

#[test]
fn an_admin_who_is_ousted_before_hearing_that_an_addition_was_taken_still_sends_the_invitation() {
    for is_removed in [false, true] {
        let mut world = world(11);
        let (group, [ann, bob]) = team(&mut world, 0);
        let carol = world.add_worker();
        let [first, second, newcomer] = [ann, bob, carol].map(|worker| [world.address(worker)]);
        world.command(ann, |tx| tx.add_admins(&group, &second)).unwrap();
        world.sync(&[ann]);
        world.set_online(ann, false);
        world.sync(&[bob]);
        world.set_profile(ann, Profile::GEO);
        world.sync(&[ann]);

        world.command(ann, |tx| tx.add_members(&group, &newcomer)).unwrap();
        world.wait_for("the addition", Duration::from_secs(60), |world| {
            summaries(world, bob)[0].member_count == 3
        });
        world.set_online(ann, false);
        assert_eq!(summaries(&world, ann)[0].changes_waiting, 1);
        let oust = |tx: &Tx| {
            if is_removed { tx.remove_members(&group, &first) } else { tx.remove_admins(&group, &first) }
        };
        world.command(bob, oust).unwrap();
        world.sync(&[bob]);
        world.sync(&[ann]);
        world.sync(&[carol]);
        assert_eq!(
            Vec::from_iter(summaries(&world, carol).iter().map(|one| one.state)),
            [Membership::Active]
        );
        let events = world.look(ann, |tx| tx.group_events(&group, u32::MAX));
        assert!(events.iter().all(|event| event.event != GroupEventKind::Rejected));
    }
}

#[test]
fn an_invitation_and_the_list_that_takes_it_in_are_each_put_off_at_random() {
    let mut world = world(12);
    let (group, [ann]) = team(&mut world, 0);
    let mut gaps = [Vec::new(), Vec::new()];
    for _ in 0..12 {
        let newcomer = world.add_worker();
        let person = world.address(newcomer);
        world.run(Duration::from_secs(10));
        let seen = world.events(ann).len();
        world.command(ann, |tx| tx.add_members(&group, &[person])).unwrap();
        world
            .wait_for("the command", Duration::from_secs(4), |world| world.engine(ann).is_flushed().unwrap());
        let [(record_at, _), (invited_at, mailbox)] = writes(&world, ann, seen)[..] else {
            panic!("two writes")
        };
        assert_eq!(mailbox, person.mailbox());
        gaps[0].push(invited_at - record_at);

        // Each device has a clock of its own.
        let saved_at = world.time();
        world.wait_for("the list", Duration::from_secs(4), |world| !writes(world, newcomer, 0).is_empty());
        gaps[1].push(world.time() - saved_at);
    }
    for mut gaps in gaps {
        gaps.sort();
        assert!(
            gaps[0] >= Duration::from_millis(300) && gaps[11] - gaps[0] > Duration::from_secs(1),
            "{gaps:?}"
        );
    }
}

#[test]
fn a_leave_holds_though_the_member_had_not_heard_that_they_were_added_again() {
    let mut world = world(9);
    let (group, [admin, bob]) = team(&mut world, 0);
    world.set_online(bob, false);
    let person = world.address(bob);
    world.command(admin, |tx| tx.add_members(&group, &[person])).unwrap();
    world.sync(&[admin]);
    world.command(bob, |tx| tx.leave_group(&group)).unwrap();
    world.sync(&[bob]);
    world.sync(&[admin]);
    assert_eq!(
        (summaries(&world, bob)[0].state, summaries(&world, admin)[0].member_count),
        (Membership::Left, 1)
    );
}

#[test]
fn a_list_of_groups_that_a_swarm_lost_is_put_back_at_the_next_sync() {
    let mut world = world(8);
    let backups = world.back_up_swarms();
    let (_, [admin, bob]) = team(&mut world, 0);
    [admin, bob].into_iter().for_each(|worker| world.set_online(worker, false));
    world.restore_swarms(&backups);
    world.sync(&[bob]);
    let restored = world.restore_from_phrase(bob);
    world.sync(&[restored]);
    assert_eq!(summaries(&world, restored).iter().map(|one| one.members.len()).collect::<Vec<_>>(), [2]);
}

#[test]
fn a_strangers_mail_is_a_request_until_they_are_added_and_unheard_in_groups_too_while_blocked() {
    let mut world = world(7);
    let (group, [alice, bob]) = team(&mut world, 0);
    let [sender, reader] = [alice, bob].map(|worker| world.address(worker));
    world.command(bob, |tx| tx.remove_contact(&sender)).unwrap();
    let say = |world: &mut World, text| {
        [reader.0, group].into_iter().for_each(|to| _ = post(world, alice, to, text));
        world.sync(&[alice]);
        world.sync(&[bob]);
        world
            .look(bob, |tx| tx.conversations())
            .into_iter()
            .map(|one| (one.request, one.unread))
            .collect::<Vec<_>>()
    };
    assert_eq!(say(&mut world, "one"), [(true, 1); 2]);
    world.command(bob, |tx| tx.add_contact("Alice", &sender)).unwrap();
    assert_eq!(say(&mut world, "two"), [(false, 2); 2]);
    for (blocked, text) in [(true, "three"), (false, "four")] {
        world.command(bob, |tx| tx.set_blocked(&sender, blocked)).unwrap();
        say(&mut world, text);
    }
    for conversation in [world.look(bob, |tx| tx.resolve(" aLICE ")), group] {
        assert_eq!(texts(&world, bob, conversation), ["one", "two", "four"]);
    }
}
