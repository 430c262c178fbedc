//! Changes that were made on old news, and posts behind removals that fail.

use swarmpost_client::social::Leaving;

use super::*;

type Change = fn(&Tx, &PublicKey, &[Address]) -> Result<(), Error>;
const ADD: Change = |tx, group, people| tx.add_members(group, people);
const REMOVE: Change = |tx, group, people| tx.remove_members(group, people);
const PROMOTE: Change = |tx, group, people| tx.add_admins(group, people);
const DEMOTE: Change = |tx, group, people| tx.remove_admins(group, people);

fn queue(world: &mut World, admin: Worker, change: Change, group: PublicKey, whom: &[Worker]) {
    let people = Vec::from_iter(whom.iter().map(|&worker| world.address(worker)));
    world.command(admin, |tx| change(tx, &group, &people)).unwrap();
}

fn make(world: &mut World, admin: Worker, change: Change, group: PublicKey, whom: Worker) {
    queue(world, admin, change, group, &[whom]);
    world.sync(&[admin]);
}

/// A team whose first two are admins. The first is offline.
fn two_admins(seed: u64) -> (World, PublicKey, [Worker; 4]) {
    let mut world = world(seed);
    let (group, workers) = team::<4>(&mut world, 0);
    let [ann, bob, ..] = workers;
    make(&mut world, ann, PROMOTE, group, bob);
    world.sync(&workers);
    world.set_online(ann, false);
    (world, group, workers)
}

fn summary(world: &World, worker: Worker) -> GroupSummary {
    summaries(world, worker).remove(0)
}

#[test]
fn a_stale_addition_brings_nobody_back_until_it_is_confirmed_and_adds_the_others_at_once() {
    let (mut world, group, [ann, bob, carol, _]) = two_admins(20);
    let newcomer = world.add_worker();
    queue(&mut world, ann, ADD, group, &[carol, newcomer]);
    make(&mut world, bob, REMOVE, group, carol);
    post(&mut world, bob, group, "while carol is out");
    world.sync(&[bob]);
    world.sync(&[ann]);
    world.sync(&[carol, newcomer]);
    assert_eq!([carol, newcomer].map(|worker| texts(&world, worker, group).len()), [0, 1]);
    let question = summary(&world, ann).questions.remove(0);
    assert!(
        question
            .starts_with(&format!("adding {}", world.look(ann, |tx| tx.address_text(&world.address(carol)))))
    );

    world.command(ann, |tx| tx.confirm_changes(&group)).unwrap();
    world.sync(&[ann]);
    world.sync(&[carol]);
    assert_eq!((summary(&world, carol).state, summary(&world, ann).questions.len()), (Membership::Active, 0));
}

#[test]
fn no_stale_change_undoes_a_later_one_of_any_kind() {
    // What Ann queues about Carol, what Bob then does to her, and whether she must end as a member and as an admin.
    type Case<'a> = (&'a [Change], Change, &'a [Change], [bool; 2]);
    let cases: [Case; 5] = [
        (&[], PROMOTE, &[PROMOTE, DEMOTE], [true, false]),
        (&[], PROMOTE, &[REMOVE, ADD], [true, false]),
        (&[], REMOVE, &[REMOVE, ADD], [true, false]),
        (&[], REMOVE, &[PROMOTE], [true, true]),
        (&[PROMOTE], DEMOTE, &[DEMOTE, PROMOTE], [true, true]),
    ];
    for (seed, (before, stale, later, wanted)) in (21..).zip(cases) {
        let (mut world, group, [ann, bob, carol, _]) = two_admins(seed);
        before.iter().for_each(|&change| make(&mut world, ann, change, group, carol));
        world.sync(&[bob]);
        world.set_online(ann, false);
        queue(&mut world, ann, stale, group, &[carol]);
        let backup = world.back_up_home(ann);
        later.iter().for_each(|&change| make(&mut world, bob, change, group, carol));
        for device in [ann, world.restore_home(&backup)] {
            world.sync(&[device]);
            let lists = world.look(device, |tx| Ok([tx.members(&group, 9)?, tx.admins(&group)?]));
            assert_eq!(lists.map(|list| list.contains(&world.address(carol))), wanted, "{seed}");
            assert_eq!(summary(&world, device).questions.len(), 1, "{seed}");
        }
    }
}

#[test]
fn nothing_is_asked_about_ones_own_changes_or_what_is_so_already() {
    let (mut world, group, [ann, bob, carol, dan]) = two_admins(26);
    for change in [PROMOTE, DEMOTE, REMOVE, ADD].repeat(20) {
        queue(&mut world, ann, change, group, &[carol]);
    }
    queue(&mut world, ann, REMOVE, group, &[dan]);
    post(&mut world, ann, group, "behind it");
    make(&mut world, bob, REMOVE, group, dan);
    world.sync(&[ann]);
    world.sync(&[carol]);
    assert_eq!((world.look(ann, |tx| tx.owed(None)), texts(&world, carol, group).len()), (Vec::new(), 1));
}

#[test]
fn a_removal_waits_for_neither_a_question_nor_a_large_change() {
    let (mut world, group, [ann, bob, carol, dan]) = two_admins(27);
    queue(&mut world, ann, ADD, group, &[carol]);
    make(&mut world, bob, REMOVE, group, carol);
    world.command(ann, |tx| tx.add_members(&group, &Vec::from_iter(strangers(3000)))).unwrap();
    world.set_profile(ann, Profile::GEO);
    world.set_online(ann, true);
    let sent = world.traffic(ann).up_bytes;
    world
        .wait_for("the upload", Duration::from_secs(60), |world| world.traffic(ann).up_bytes > sent + 80_000);
    queue(&mut world, ann, REMOVE, group, &[dan]);
    world.wait_for("a change", Duration::from_secs(60), |world| summary(world, bob).member_count != 3);
    assert_eq!((summary(&world, bob).member_count, summary(&world, ann).questions.len()), (2, 1));
}

#[test]
fn a_post_behind_a_removal_that_fails_is_held_until_its_author_answers_or_the_person_is_out() {
    for (seed, ousting) in [(28, DEMOTE), (29, REMOVE), (30, DEMOTE)] {
        let (mut world, group, [ann, bob, carol, dan]) = two_admins(seed);
        queue(&mut world, ann, REMOVE, group, &[carol]);
        let row = post(&mut world, ann, group, "not for carol");
        make(&mut world, bob, ousting, group, ann);
        world.sync(&[ann]);
        make(&mut world, bob, ADD, group, ann);
        world.sync(&[ann]);
        world.sync(&[carol]);
        let reason = world.look(ann, |tx| tx.line(tx.entry(row)?)).reason.unwrap();
        assert!(texts(&world, carol, group).is_empty() && reason.contains("removing"), "{reason}");

        let is_given_up = seed == 30;
        match is_given_up {
            true => world.command(ann, |tx| tx.cancel_changes(&group)).unwrap(),
            false => make(&mut world, bob, REMOVE, group, carol),
        }
        world.sync(&[ann]);
        if seed == 29 {
            // Her post was refused while she was out, so she is asked about that too.
            world.command(ann, |tx| tx.confirm_changes(&group)).unwrap();
            world.sync(&[ann]);
        }
        world.sync(&[carol, dan]);
        assert_eq!([carol, dan].map(|worker| texts(&world, worker, group).len()), [is_given_up.into(), 1]);
    }
}

#[test]
fn a_post_stays_held_when_damage_has_lost_the_removal_before_it() {
    let (mut world, group, [ann, _, carol, _]) = two_admins(31);
    queue(&mut world, ann, REMOVE, group, &[carol]);
    post(&mut world, ann, group, "not for carol");
    world.engine(ann).store().database().connection().execute("DELETE FROM group_archives", []).unwrap();
    world.sync(&[ann]);
    world.sync(&[carol]);
    assert!(texts(&world, carol, group).is_empty() && summary(&world, ann).questions.len() == 1);
    make(&mut world, ann, REMOVE, group, carol);
    assert!(world.look(ann, |tx| tx.outbox_rows()).is_empty());
}

#[test]
fn of_two_admins_who_each_leave_the_second_stays_and_is_asked() {
    let (mut world, group, [ann, bob, carol, _]) = two_admins(32);
    let other_device = world.restore_from_phrase(ann);
    world.sync(&[other_device]);
    [ann, bob].into_iter().for_each(|admin| world.command(admin, |tx| tx.leave_group(&group)).unwrap());
    for worker in [bob, ann, other_device, carol] {
        world.sync(&[worker]);
    }
    assert_eq!(
        [ann, other_device, carol].map(|worker| summary(&world, worker).state),
        [Membership::Active; 3]
    );
    assert!(summary(&world, ann).questions[0].contains("would close it"));

    world.command(ann, |tx| tx.confirm_changes(&group)).unwrap();
    world.sync(&[ann]);
    world.sync(&[carol]);
    assert_eq!(summary(&world, carol).state, Membership::Closed);
}

#[test]
fn handing_over_to_a_member_who_has_just_left_changes_nothing() {
    for (seed, steps_down) in [(33, false), (34, true)] {
        let mut world = world(seed);
        let (group, [ann, bob, carol]) = team(&mut world, 0);
        world.set_receive(ann, Receive::Manual);
        world.set_online(ann, false);
        world.command(bob, |tx| tx.leave_group(&group)).unwrap();
        world.sync(&[bob]);
        queue(&mut world, ann, PROMOTE, group, &[bob]);
        match steps_down {
            true => queue(&mut world, ann, DEMOTE, group, &[ann]),
            false => world.command(ann, |tx| tx.leave_group(&group)).unwrap(),
        }
        // As a command does, which fetches nothing of its own accord.
        world.set_online(ann, true);
        world.run(Duration::from_secs(20));
        world.sync(&[ann, bob, carol]);
        let states = [ann, bob, carol].map(|worker| summary(&world, worker).state);
        assert_eq!(states, [Membership::Active, Membership::Left, Membership::Active]);
        assert_eq!(world.look(carol, |tx| tx.admins(&group)), [world.address(ann)]);
    }
}

#[test]
fn what_leaving_would_do_reckons_with_the_changes_that_wait() {
    let (mut world, group, [ann, bob, carol, dan]) = two_admins(35);
    assert_eq!([ann, dan].map(|worker| summary(&world, worker).leaving), [Leaving::Leaves; 2]);
    queue(&mut world, ann, DEMOTE, group, &[bob]);
    assert_eq!(summary(&world, ann).leaving, Leaving::Closes);
    let refusal = world.command(ann, |tx| tx.leave_group(&group));
    assert!(matches!(refusal, Err(Error::Input(InputError::WouldClose))));
    queue(&mut world, ann, PROMOTE, group, &[carol]);
    assert_eq!(summary(&world, ann).leaving, Leaving::Leaves);
    world.command(ann, |tx| tx.leave_group(&group)).unwrap();
    world.sync(&[ann]);
    world.sync(&[dan]);
    assert_eq!(world.look(dan, |tx| tx.admins(&group)), [world.address(carol)]);
}

#[test]
fn a_name_shows_only_once_it_is_in_force_and_a_stale_one_is_held() {
    let (mut world, group, [ann, bob, ..]) = two_admins(36);
    let name = |world: &World| world.look(ann, |tx| tx.conversations()).remove(0).name.unwrap();
    world.command(ann, |tx| tx.rename_group(&group, "stale")).unwrap();
    assert_eq!(name(&world), "team");
    world.command(bob, |tx| tx.rename_group(&group, "later")).unwrap();
    world.sync(&[bob]);
    world.sync(&[ann]);
    assert_eq!((name(&world), summary(&world, ann).questions.len()), ("later".into(), 1));
    world.command(ann, |tx| tx.confirm_changes(&group)).unwrap();
    world.sync(&[ann]);
    assert_eq!(name(&world), "stale");

    world.set_online(ann, false);
    world.command(ann, |tx| tx.rename_group(&group, "rejected")).unwrap();
    make(&mut world, bob, DEMOTE, group, ann);
    world.sync(&[ann]);
    assert_eq!(name(&world), "stale");
}

type Queue = Vec<(&'static str, Change)>;

/// Every queue of two or three changes that can be made to somebody who starts as a member or not, and as an admin or not,
/// with how it leaves them.
fn queues(start: [bool; 2]) -> Vec<(Queue, [bool; 2])> {
    let mut all = vec![(Vec::new(), start)];
    for length in 0..3 {
        for (queue, [is_member, is_admin]) in all.clone().into_iter().filter(|one| one.0.len() == length) {
            let steps = [
                (("add", ADD), true, [true, is_admin]),
                (("remove", REMOVE), is_member, [false, false]),
                (("promote", PROMOTE), is_member && !is_admin, [true, true]),
                (("demote", DEMOTE), is_admin, [true, false]),
            ];
            let possible = steps.into_iter().filter(|(_, is_possible, _)| *is_possible);
            all.extend(possible.map(|(step, _, end)| ([&queue[..], &[step]].concat(), end)));
        }
    }
    all.retain(|(queue, _)| queue.len() > 1);
    all
}

fn confirm_if_asked(world: &mut World, admin: Worker, group: PublicKey) {
    world.sync(&[admin]);
    if !summary(world, admin).questions.is_empty() {
        world.command(admin, |tx| tx.confirm_changes(&group)).unwrap();
        world.sync(&[admin]);
    }
}

fn note_copied(world: &mut World, worker: Worker) {
    world.command(worker, |tx| tx.groups().note_copied()).unwrap();
}

/// Ann queues each of [`queues`] about a person of its own, and `between` is called before each change and after the last.
fn check_queues(between: impl Fn(&mut World, PublicKey, [Worker; 2], Address, [usize; 2], [bool; 2])) {
    let (mut world, group, [ann, bob, ..]) = two_admins(37);
    let starts = [[false, false], [true, false], [true, true]];
    let cases = starts.into_iter().flat_map(|start| queues(start).into_iter().map(move |one| (start, one)));
    for ((start, (changes, end)), person) in cases.zip(strangers(999)) {
        let change = |world: &mut World, change: Change| {
            world.command(ann, |tx| change(tx, &group, &[person])).unwrap()
        };
        world.sync(&[ann]);
        [ADD, PROMOTE].into_iter().zip(start).filter(|one| one.1).for_each(|one| change(&mut world, one.0));
        world.sync(&[ann]);
        world.set_online(ann, false);
        for (place, (_, step)) in changes.iter().enumerate() {
            change(&mut world, *step);
            between(&mut world, group, [ann, bob], person, [place + 1, changes.len()], start);
        }
        confirm_if_asked(&mut world, ann, group);
        let lists = world.look(ann, |tx| Ok([tx.members(&group, 9)?, tx.admins(&group)?]));
        let names = Vec::from_iter(changes.iter().map(|(name, _)| name));
        assert_eq!(lists.map(|list| list.contains(&person)), end, "{names:?} from {start:?}");
        if end[0] {
            change(&mut world, REMOVE);
        }
    }
}

#[test]
fn a_queue_that_a_copy_holds_ends_as_it_was_written_once_it_is_confirmed() {
    check_queues(|world, _, [ann, _], _, [made, all], _| {
        if made == all {
            note_copied(world, ann);
        }
    });
}

#[test]
fn a_queue_that_is_overtaken_ends_as_it_was_written_once_it_is_confirmed() {
    check_queues(|world, group, [_, bob], person, [made, all], start| {
        let there_and_back = match start {
            _ if made < all => return,
            [false, _] => [ADD, REMOVE],
            [true, false] => [PROMOTE, DEMOTE],
            [true, true] => [DEMOTE, PROMOTE],
        };
        world.sync(&[bob]);
        for change in there_and_back {
            world.command(bob, |tx| change(tx, &group, &[person])).unwrap();
            world.sync(&[bob]);
        }
    });
}

#[test]
fn a_change_that_is_made_on_a_copy_takes_the_place_of_the_one_that_it_undoes() {
    let (mut world, group, [ann, _, carol, _]) = two_admins(38);
    let newcomer = world.add_worker();
    queue(&mut world, ann, ADD, group, &[newcomer]);
    queue(&mut world, ann, PROMOTE, group, &[carol]);
    world.command(ann, |tx| tx.rename_group(&group, "other")).unwrap();
    note_copied(&mut world, ann);
    queue(&mut world, ann, REMOVE, group, &[newcomer]);
    queue(&mut world, ann, DEMOTE, group, &[carol]);
    world.command(ann, |tx| tx.rename_group(&group, "team")).unwrap();
    world.sync(&[ann]);
    let summary = summary(&world, ann);
    assert_eq!((summary.questions, summary.member_count, summary.admins.len()), (Vec::new(), 4, 2));
}

#[test]
fn a_copy_that_holds_a_newcomers_addition_still_gives_a_member_their_new_seat() {
    let (mut world, group, [ann, _, carol, _]) = two_admins(39);
    let (newcomer, seen) = (world.add_worker(), world.events(ann).len());
    queue(&mut world, ann, ADD, group, &[carol, newcomer]);
    note_copied(&mut world, ann);
    world.sync(&[ann]);
    let is_invited =
        |worker| writes(&world, ann, seen).iter().any(|(_, to)| *to == world.address(worker).mailbox());
    assert_eq!([carol, newcomer].map(is_invited), [true, false]);
}
